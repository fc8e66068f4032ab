"""Ours in two steps: pods are chosen by what each holds and how busy it is, and then how cache moves."""

from operator import attrgetter

from lanternfall.scheduler.options import Option, PrefillOption
from lanternfall.scheduler.plan import Need
from lanternfall.scheduler.planner import Holdings, JointPlanner
from lanternfall.scheduler.view import PodView


class PlacementFirst(JointPlanner):
    _placing = False

    def _prefill(
        self, need: Need, held: Holdings, pod: PodView, source: PodView | None
    ) -> PrefillOption | None:
        return super()._prefill(need, held, pod, None if self._placing else source)

    def _options(self, need: Need, held: Holdings, pods: list[PodView], *, across: bool) -> list[Option]:
        self._placing = True
        placed = min(
            super()._options(need, held, pods, across=False), key=attrgetter("cost_usd"), default=None
        )
        self._placing = False
        if placed is None:  # Only moving cache can make it on time, and refusing it would be unkind.
            return super()._options(need, held, pods, across=across)
        pod = placed.prefill.pod
        sources = [*held.by_region.get(pod.region, ())[:1], *list(held.blocks)[:across]]
        fetches = [way for source in sources if (way := self._prefill(need, held, pod, source))]
        return [placed, *filter(None, [self._join(need, held, way, placed.decode) for way in fetches])]
