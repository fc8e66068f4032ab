"""Ours in two steps: pods are chosen by what each holds and how busy it is, and then how KV cache moves."""

from operator import attrgetter

from lanternfall.scheduler.routing.plan import RoutingRequest
from lanternfall.scheduler.routing.scoring import Option, OverlapScores, PrefillOption
from lanternfall.scheduler.routing.search import PlanSearch
from lanternfall.scheduler.state.pods import PodState


class PlacementFirst(PlanSearch):
    def _prefills(
        self, routing: RoutingRequest, overlap: OverlapScores, pods: list[PodState], *, across: bool
    ) -> list[PrefillOption]:
        if across:
            return super()._prefills(routing, overlap, pods, across=True)
        usable = [pod for pod in dict.fromkeys(pods) if pod.usable and pod.name not in routing.avoid]
        return [way for pod in usable if (way := self.pricing.prefill(routing, overlap, pod, None))]

    def _options(
        self, routing: RoutingRequest, overlap: OverlapScores, pods: list[PodState], *, across: bool
    ) -> list[Option]:
        unmoved = super()._options(routing, overlap, pods, across=False)
        placed = min(unmoved, key=attrgetter("cost_usd"), default=None)
        if placed is None:  # Only moving KV cache can make it on time, and refusing it would be unkind.
            return super()._options(routing, overlap, pods, across=True)
        pod, pricing = placed.prefill.pod, self.pricing
        sources = [*overlap.by_region.get(pod.region, ())[:1], *list(overlap.blocks)[:across]]
        fetches = [way for source in sources if (way := pricing.prefill(routing, overlap, pod, source))]
        return [
            placed,
            *filter(None, [pricing.join(routing, overlap, way, placed.decode) for way in fetches]),
        ]
