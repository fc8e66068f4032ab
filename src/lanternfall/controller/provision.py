"""Gets each need the pods that it lacks, before any other step may use the room.

It rents one where it can. Where it cannot, it takes a pod that no need relies on. If every pod that would do is
relied on, it first gets one of those a successor in the same way, and takes it at a later decision. If
that cannot be done either, the needs take long turns on the pod. A floor never yields, so it is first given the pod
of a need whose turn is over. A floor that lacks a pod ends a turn at once.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence

from lanternfall.controller.inventory import Inventory, Rented
from lanternfall.controller.needs import Cover, Owed
from lanternfall.controller.policy import RegionObservation, Source
from lanternfall.controller.reconciler import Reconciler
from lanternfall.protocol.needs import WANTED_S, Need

_TURN_S = WANTED_S  # A need that has lacked a pod for longer is still being asked for.
_RETRY_S = 3600.0  # So seldom does a need give up its pod for a start in a pool that has failed.


class History:
    """What one term's earlier decisions have seen of each need."""

    def __init__(self, now_s: Callable[[], float]) -> None:
        self.claiming: set[Need] = set()  # Those that could claim a pod at the last decision.
        # Each of these has the time at which it lapses.
        self.moving: dict[
            Need, float
        ] = {}  # The floors that keep a second pod, so as to give up their first.
        self.promised: dict[tuple[Need, tuple[str, str]], float] = {}  # A place in that pool is being freed.
        self._now_s = now_s
        self._served_s: dict[Need, float] = {}  # Since when each has had a pod that serves,
        self._lacked_s: dict[Need, float] = {}  # or none even on its way.

    def note(self, cover: Cover) -> None:
        now_s, rows = self._now_s(), cover.table
        self._served_s = {o.need: self._served_s.get(o.need, now_s) for o in rows if cover.is_served(o)}
        self._lacked_s = {o.need: self._lacked_s.get(o.need, now_s) for o in rows if cover.lacks(o, 1)}
        self.promised = {what: until_s for what, until_s in self.promised.items() if now_s < until_s}
        for need in [need for need, until_s in self.moving.items() if until_s < now_s]:
            del self.moving[need]

    def promise(self, need: Need, pool: tuple[str, str]) -> None:
        self.promised[need, pool] = self.lapses_s()

    def lapses_s(self) -> float:
        return self._now_s() + 2 * _TURN_S

    def are_turns_stuck(self) -> bool:
        """Whether no need has lately been given its first pod."""
        return self._now_s() - max(self._served_s.values(), default=math.inf) > _TURN_S

    def overdue_s(self, owed: Owed) -> float:
        return max(self._now_s() - self._lacked_s.get(owed.need, math.inf) - _TURN_S, 0.0)

    def may_try(self, source: Source) -> bool:
        return self._now_s() - source.failed_s > _RETRY_S

    def turn_s(self, owed: Owed) -> float:
        return self._now_s() - self._served_s.get(owed.need, math.inf)


class Provisioner:
    def __init__(
        self,
        cover: Cover,
        reconciler: Reconciler,
        inventory: Inventory,
        seen: Mapping[str, RegionObservation],
        sizes: Mapping[str, Mapping[str, int]],
        history: History,
        *,
        may_rent: bool,
        changes_in_place: bool,
    ) -> None:
        """`sizes` are the sizer's, for each region that is seen. Only with `may_rent` are they exceeded."""
        self._cover, self._reconciler, self._inventory = cover, reconciler, inventory
        self._seen, self._sizes, self._history = seen, sizes, history
        self._may_rent, self._changes_in_place = may_rent, changes_in_place
        self._ordered: Counter[tuple[str, str]] = Counter()  # By region and pool.
        self._ordered_in: Counter[str] = Counter()  # By region, from pools that are not reserved.
        self._taken: set[str] = set()

    def provide(self) -> None:
        """The dealer has a slot to find a need its pod, before one is taken here."""
        cover, mistaken = self._cover, set(self._inventory.mistaken.values())
        self._history.note(cover)
        table = [
            owed
            for owed in sorted(cover.table, key=lambda owed: len(cover.sources_of(owed)))
            if owed.need.model not in mistaken
            and all(each.region.name in self._sizes for each in cover.sources_of(owed))
        ]
        self._keep_promises(table)
        # An order that will probably fail must not hold the only place, and keep out one that would not.
        hopeful = [owed for owed in table if any(each.is_sound for each in cover.sources_of(owed))]
        hopeless = [owed for owed in table if not any(each.is_sound for each in cover.sources_of(owed))]
        for rows in *(self._by_claim(hopeful) if self._is_short(table) else [hopeful]), hopeless:
            for most in (1, math.inf):
                for owed in rows:
                    while cover.lacks(owed, most) and self._rent(owed):
                        pass
        lacking = [owed for owed in table if cover.may_claim(owed)]
        for owed in sorted(lacking, key=self._history.overdue_s, reverse=True):
            is_due = owed.need in self._history.claiming and cover.may_claim(owed)
            if is_due and not self._take(owed, set()):
                if self._history.overdue_s(owed):
                    self._take_a_turn(owed)
                elif cover.is_under_its_floor(owed) and not self._history.moving:
                    self._end_a_turn(owed)
        self._history.claiming = {owed.need for owed in lacking}
        # The dealer weighs only the time that requests wait, which is little if their deadlines are short.
        left_out = [owed for owed in table if not owed.is_in_turn and self._history.overdue_s(owed)]
        if left_out and self._history.are_turns_stuck() and not (self._taken or self._inventory.unsettled):
            self._take_a_turn(max(left_out, key=self._history.overdue_s))
        for region in () if self._may_rent else self._sizes:
            self._release_stand_in(region)

    def _release_stand_in(self, region: str) -> None:
        """A fixed fleet goes back to its counts, even if needs have come to rely on every pod."""
        sizes, supplies = self._sizes[region], self._seen[region].supplies
        pods = [pod for pod in self._inventory.staying(region) if pod.takes_work]
        if len(pods) > sum(sizes.values()):
            holders = [(pod, self._cover.relying_on(pod)) for pod in pods if pod.role == "decode"]
            for pod, needs in holders if all(needs for _, needs in holders) else ():
                if supplies[pod.pool.name].rented > sizes[pod.pool.name]:
                    self._cover.end_turns(needs)
                    break

    def _keep_promises(self, table: Sequence[Owed]) -> None:
        """Otherwise the place that one need has given up for another could be rented for it again."""
        cover = self._cover
        for owed in table:
            for source in cover.sources_of(owed) if self._history.promised else ():
                if (owed.need, source.key) in self._history.promised and self._has_room(source):
                    del self._history.promised[owed.need, source.key]
                    if cover.lacks(owed) or owed.need in self._history.moving or self._is_planned(source):
                        self._order(source, owed)
            if owed.need in self._history.moving and not cover.is_at_its_floor(owed):
                del self._history.moving[owed.need]

    def _by_claim(self, table: Sequence[Owed]) -> list[list[Owed]]:
        ranked = sorted(
            table, key=lambda owed: (-self._history.overdue_s(owed) * owed.is_in_turn, -owed.claim_s)
        )
        return [[owed for owed in ranked if owed.is_in_turn is side] for side in (True, False)]

    def _is_short(self, table: Sequence[Owed]) -> bool:
        """Whether some set of pools has too little room for the needs that can use no other."""
        cover = self._cover
        lacking = {
            owed: frozenset([s.key for s in cover.sources_of(owed)]) for owed in table if cover.lacks(owed)
        }
        sources = {each.key: each for owed in lacking for each in cover.sources_of(owed)}
        return any(
            len({owed.need.model for owed, own in lacking.items() if own and own <= keys})
            > self._room([sources[key] for key in keys])
            for keys in {*lacking.values(), frozenset(sources)}
        )

    def _room(self, sources: Sequence[Source]) -> int:
        """How many pods could be ordered from those now."""
        rooms: Counter[str] = Counter()
        for each in sources:
            rooms[each.region.name] += each.room * (not each.pool.is_reserved)
        reserved = sum([each.room for each in sources if each.pool.is_reserved])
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

    def _take_a_turn(self, owed: Owed) -> None:
        """The dealer's turns go by models and regions. These settle whatever those leave, such as large pods."""
        if self._history.moving or self._end_a_turn(owed):
            return
        for pod, source in self._worth_a_turn(owed):
            floors = list(filter(self._cover.is_at_its_floor, self._cover.relying_on(pod)))
            if floors and self._end_a_turn(floors[0], away_from=source):
                self._history.moving[floors[0].need] = self._history.lapses_s()
                return

    def _end_a_turn(self, owed: Owed, away_from: Source | None = None) -> bool:
        """Gives it the pod whose turn has lasted longest, if that is long enough. A floor waits for no turn."""
        cover, options = self._cover, []
        least_s = -math.inf if cover.is_under_its_floor(owed) else _TURN_S
        for pod, source in self._worth_a_turn(owed):
            holders = cover.relying_on(pod)
            if source != away_from and holders and not any(map(cover.is_at_its_floor, holders)):
                options.append((min(map(self._history.turn_s, holders)), pod, source, holders))
        if not options or (longest := max(options, key=lambda each: each[0]))[0] <= least_s:
            return False
        _, pod, source, holders = longest
        cover.end_turns(holders)
        if not self._give_way(pod, source, owed):
            self._history.promise(owed.need, source.key)
        return True

    def _worth_a_turn(self, owed: Owed) -> list[tuple[Rented, Source]]:
        return [
            (p, s) for p, s in self._in_the_way(owed) if self._can_change(p, s) or self._history.may_try(s)
        ]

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
                if self._can_change(pod, source) or (makes_room and source.in_stock and self._may_end(pod)):
                    yield pod, source

    def _may_end(self, pod: Rented) -> bool:
        """A reserved pod is started anew only for another model, and only if that is how models are changed."""
        is_for_its_model = pod.role == "decode" and not self._changes_in_place
        return not pod.pool.is_reserved or pod.phase == "leaving" or is_for_its_model

    def _can_change(self, pod: Rented, source: Source) -> bool:
        is_fit = pod.role == "decode" and pod.phase == "serving" and pod.takes_work
        return self._changes_in_place and is_fit and pod.pool == source.pool

    def _give_way(self, pod: Rented, source: Source, owed: Owed) -> bool:
        """Returns whether a pod is on its way. With no room for a successor yet, a later decision orders it."""
        self._taken.add(pod.order.name)
        if self._can_change(pod, source):
            self._reconciler.change_model(pod, owed.need.model)
            return True
        if pod.phase == "leaving":
            return False
        self._reconciler.retire(pod)
        if has_room := self._has_room(source):
            self._order(source, owed)
        return has_room
