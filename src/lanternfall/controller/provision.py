"""Gets each need the pods that it lacks, before any other step may use the room.

It rents one where it can. Where it cannot, it takes a pod that no need relies on. If every pod that would do is
relied on, it first gets one of those a successor in the same way, and takes it at a later decision.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence

from lanternfall.controller.inventory import Inventory, Rented
from lanternfall.controller.needs import Cover, Owed
from lanternfall.controller.policy import RegionObservation, Source
from lanternfall.controller.reconciler import Reconciler
from lanternfall.protocol.needs import Need


class Provisioner:
    def __init__(
        self,
        cover: Cover,
        reconciler: Reconciler,
        inventory: Inventory,
        seen: Mapping[str, RegionObservation],
        sizes: Mapping[str, Mapping[str, int]],
        *,
        may_rent: bool,
        changes_in_place: bool,
    ) -> None:
        """`sizes` are the sizer's, for each region that is seen. Only with `may_rent` are they exceeded."""
        self._cover, self._reconciler, self._inventory = cover, reconciler, inventory
        self._seen, self._sizes = seen, sizes
        self._may_rent, self._changes_in_place = may_rent, changes_in_place
        self._ordered: Counter[tuple[str, str]] = Counter()  # By region and pool.
        self._ordered_in: Counter[str] = Counter()  # By region, from pools that are not reserved.
        self._taken: set[str] = set()

    def provide(self, lacked_before: Collection[Need]) -> set[Need]:
        """Returns the needs that still lack a pod. The dealer has a slot to find one, before one is taken here."""
        cover, mistaken = self._cover, set(self._inventory.mistaken.values())
        table = [
            owed
            for owed in sorted(cover.table, key=lambda owed: len(cover.sources_of(owed)))
            if owed.need.model not in mistaken
            and all(each.region.name in self._sizes for each in cover.sources_of(owed))
        ]
        # Otherwise the place that a model has given up for another's turn could be rented for it again.
        is_short = sum([cover.lacks(owed, 1) for owed in table]) > self._room()
        for most in (1, math.inf):
            for owed in sorted(table, key=lambda owed: -owed.claim_s) if is_short else table:
                while cover.lacks(owed, most) and self._rent(owed):
                    pass
        lacking = [owed for owed in table if cover.may_claim(owed)]
        for owed in lacking:
            if owed.need in lacked_before and cover.may_claim(owed):
                self._take(owed, set())
        return {owed.need for owed in lacking}

    def _room(self) -> int:
        """How many pods could be ordered now, in the pools that some need can use."""
        sources = {each.key: each for owed in self._cover.table for each in self._cover.sources_of(owed)}
        rooms: Counter[str] = Counter()
        for each in sources.values():
            rooms[each.region.name] += each.room * (not each.pool.is_reserved)
        reserved = sum([each.room for each in sources.values() if each.pool.is_reserved])
        return reserved + sum([min(rooms[name], seen.room_pods) for name, seen in self._seen.items()])

    def _rent(self, owed: Owed) -> bool:
        """Among sound pools the sizer's choice comes first. One that has failed waits until the others have too."""

        def reluctance(source: Source) -> tuple[float, ...]:
            usd = 0.0 if source.pool.is_reserved else source.usd_for_work
            return source.failed_s, not self._is_planned(source), usd

        sources = [each for each in self._cover.sources_of(owed) if self._has_room(each)]
        sources = [each for each in sources if self._may_rent or self._is_planned(each)]
        if source := min(sources, key=reluctance, default=None):
            self._order(source, owed)
        return source is not None

    def _order(self, source: Source, owed: Owed) -> None:
        self._reconciler.launch(source.region, source.pool, "decode", owed.need.model)
        self._ordered[source.key] += 1
        self._ordered_in[source.region.name] += not source.pool.is_reserved

    def _is_planned(self, source: Source) -> bool:
        region, pool = source.key
        return (
            self._sizes[region][pool] > self._seen[region].supplies[pool].rented + self._ordered[source.key]
        )

    def _has_room(self, source: Source) -> bool:
        region = source.region.name
        fits_region = source.pool.is_reserved or self._ordered_in[region] < self._seen[region].room_pods
        return fits_region and self._ordered[source.key] < source.room

    def _take(self, owed: Owed, tried: set[tuple[str, str, str]]) -> bool:
        """Returns whether a pod is now on its way to it. `tried` has each region, pool and model that was asked."""
        cover, ranks = self._cover, self._reconciler.ranks
        if any(each.awaits_stop and each.in_stock for each in cover.sources_of(owed)):
            return True
        options = sorted(
            self._in_the_way(owed),
            key=lambda each: (
                each[0].phase != "leaving",
                each[1].failed_s,
                -cover.idle_pods(each[0].model),
                ranks.get(each[0].order.name, math.inf),
            ),
        )
        for pod, source in options:
            if not cover.relying_on(pod):
                self._give_way(pod, source, owed)
                return True
        for pod, _ in options:
            if (kind := (pod.order.region, pod.pool.name, pod.model)) not in tried:
                tried.add(kind)
                others = sorted(cover.relying_on(pod), key=lambda other: len(cover.sources_of(other)))
                if all(self._gets_spare(other, tried) for other in others):
                    return True
        return False

    def _gets_spare(self, owed: Owed, tried: set[tuple[str, str, str]]) -> bool:
        is_seen = all(each.region.name in self._sizes for each in self._cover.sources_of(owed))
        return self._cover.awaits_spare(owed) or (is_seen and (self._rent(owed) or self._take(owed, tried)))

    def _in_the_way(self, owed: Owed) -> Iterator[tuple[Rented, Source]]:
        """Each pod that could give its place to one that would serve the need, with the pool of that one."""
        for source in self._cover.sources_of(owed):
            region = source.region
            pods: Sequence[Rented] = list(self._inventory.by_region[region.name].values())
            in_pool = sum([pod.pool == source.pool for pod in pods]) + self._ordered[source.key]
            takes_any = (
                self._may_rent and in_pool < region.quota_of(source.pool) and not source.pool.is_reserved
            )
            spares_prefill = sum([pod.role == "prefill" for pod in pods]) > region.min_prefill_pods
            for pod in pods:
                is_free = not (pod.is_owned or pod.is_changing_model or pod.phase == "booting")
                if (
                    not is_free
                    or pod.order.name in self._taken
                    or (pod.role == "prefill" and not spares_prefill)
                ):
                    continue
                if pod.role == "decode" and pod.phase != "leaving" and self._cover.serves(owed, pod):
                    continue
                makes_room = pod.pool == source.pool or (takes_any and not pod.pool.is_reserved)
                if self._can_change(pod, source) or (makes_room and source.in_stock):
                    yield pod, source

    def _can_change(self, pod: Rented, source: Source) -> bool:
        is_fit = pod.role == "decode" and pod.phase == "serving" and pod.takes_work
        return self._changes_in_place and is_fit and pod.pool == source.pool

    def _give_way(self, pod: Rented, source: Source, owed: Owed) -> None:
        """With no room for a successor yet, a later decision orders it."""
        self._taken.add(pod.order.name)
        if self._can_change(pod, source):
            self._reconciler.change_model(pod, owed.need.model)
        elif pod.phase != "leaving":
            self._reconciler.retire(pod)
            if self._has_room(source):
                self._order(source, owed)
