"""Ours in two steps: pods are chosen by what each holds and how busy it is, and then how cache moves."""

from operator import attrgetter

from lanternfall.scheduler.cluster_state import PodView
from lanternfall.scheduler.planner import JointPlanner
from lanternfall.scheduler.scoring_holdings import Holdings
from lanternfall.scheduler.scoring_options import Option, PrefillOption
from lanternfall.scheduler.stream_plan import Need


class PlacementFirst(JointPlanner):
    def _prefills(
        self, need: Need, held: Holdings, pods: list[PodView], *, across: bool
    ) -> list[PrefillOption]:
        if across:
            return super()._prefills(need, held, pods, across=True)
        usable = [pod for pod in dict.fromkeys(pods) if pod.usable and pod.name not in need.avoid]
        return [way for pod in usable if (way := self.pricing.prefill(need, held, pod, None))]

    def _options(self, need: Need, held: Holdings, pods: list[PodView], *, across: bool) -> list[Option]:
        unmoved = super()._options(need, held, pods, across=False)
        placed = min(unmoved, key=attrgetter("cost_usd"), default=None)
        if placed is None:  # Only moving cache can make it on time, and refusing it would be unkind.
            return super()._options(need, held, pods, across=True)
        pod, pricing = placed.prefill.pod, self.pricing
        sources = [*held.by_region.get(pod.region, ())[:1], *list(held.blocks)[:across]]
        fetches = [way for source in sources if (way := pricing.prefill(need, held, pod, source))]
        return [placed, *filter(None, [pricing.join(need, held, way, placed.decode) for way in fetches])]
