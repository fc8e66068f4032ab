"""Which recorders a scheduler writes to, given which of them have been answering."""

from collections import defaultdict
from collections.abc import Collection, Iterable

from lanternfall.config.fleet import SCHEDULERS_PER_TRIO
from lanternfall.protocol.node import Node
from lanternfall.records.retirements import tag_of
from lanternfall.records.trios import Trio, nearest_first

_SCHEDULERS_PER_RECORDER = SCHEDULERS_PER_TRIO // 3
_PROBE_EVERY_S = 1.0
_PROBED_AT_ONCE = 16
_SLACK_S = 0.1  # For gathering and syncing, on top of a round trip.


class Reach:
    """A recorder is *silent* from when it misses a batch until it next takes one. So is the store.

    One that has not caught up refuses only stamped batches, and so is avoided only by those.
    """

    def __init__(self, node: Node, trios: list[Trio]) -> None:
        self._io = node.io
        fleet, me = node.config.fleet, node.io.me
        self._trios = nearest_first(trios, fleet, me)
        # A scheduler that the fleet file does not name, such as an interim, has the place of the first.
        here = [name for trio in trios if trio.region == me.region for name in trio.schedulers]
        self._place = here.index(me.name) if me.name in here else 0
        far_trios = [trio for trio in self._trios if trio.region != me.region]
        self._far_rtt_s = {
            name: fleet.rtt_s(me.region, region)
            for region in dict.fromkeys(trio.region for trio in far_trios)
            for name in self._in_turn([trio for trio in far_trios if trio.region == region])
        }
        self._neighbours = {name for trio in trios if trio.region == me.region for name in trio.recorders}
        self._neighbours.discard(me.name)
        self.far_recorders = tuple(self._far_rtt_s)
        self.far_schedulers = {name for trio in far_trios for name in trio.schedulers}
        self.has_lone_recorder = not far_trios and any(trio.quorum == 1 for trio in trios)
        # Whether an end needs a copy beyond its trio. A lone recorder has one disk, so the store takes that copy.
        self._needs_copy = bool(far_trios) or self.has_lone_recorder
        self.has_one_trio = len(trios) <= 1
        self._last_far: tuple[str, ...] = ()  # The one of another region that answered last.
        self._silent: set[str] = set()
        self._refusing: set[str] = set()
        self._overloaded: set[str] = set()
        self.is_store_silent = False
        self.has_log_worked = False  # As far as this node knows.
        self.listed: Collection[str] = ()  # The trios that the log had a mark of, when it was last read.
        self._store_probed_at_s = -_PROBE_EVERY_S
        self._probed_at_s = [-_PROBE_EVERY_S] * 2  # By unstamped batches, and by stamped ones.
        self._choose()

    @property
    def has_trio(self) -> bool:
        return self._trio is not None

    @property
    def has_trio_for_stamps(self) -> bool:
        return any(map(self._takes_stamps, self._trios))

    @property
    def far_recorder(self) -> str:
        """The nearest of another region that answers, or else the nearest. A fleet of one region has none."""
        return self._far or next(iter(self._far_rtt_s), "")

    @property
    def can_leave_region(self) -> bool:
        """A region counts as cut off only once the store and all far recorders are silent."""
        return bool(self._far or (self._needs_copy and not self.is_store_silent))

    def trio_of_each_region(self) -> tuple[str, ...]:
        """Returns their recorders. To send every late batch to every trio would add to an overload."""
        by_region: defaultdict[str, list[Trio]] = defaultdict(list)
        for trio in sorted(self._trios, key=lambda trio: not self._answers(trio)):
            by_region[trio.region].append(trio)
        able = ([*filter(self._answers, trios)] or trios for trios in by_region.values())
        chosen = (trios[0] if trios[0] is self._trio else trios[self._place % len(trios)] for trios in able)
        return tuple(name for trio in chosen for name in self._in_turn([trio]))

    def needs_store_for_far_copy(self) -> bool:
        """The store stands in while no far recorder answers. If it is silent too, it is tried now and then."""
        if self._far or not self._needs_copy:
            return False
        if self.is_store_silent and self._io.now_s() < self._store_probed_at_s + _PROBE_EVERY_S:
            return False
        self._store_probed_at_s = self._io.now_s()
        return True

    def hold_s(self, usual_s: float) -> float:
        """Returns how long to wait for a batch, which is longer only if the nearest region is very far."""
        return max(usual_s, self._far_rtt_s.get(self._far, 0.0) + _SLACK_S)

    @property
    def nearest_trio(self) -> str:
        return self._trios[0].name if self._trios else ""

    def holders(self, *, is_stamped: bool = False) -> tuple[str, ...]:
        """Returns whom to send a batch to, its shipper first. Now and then that includes those that it avoids."""
        holders = self._for_stamps if is_stamped else self._with_far_copy
        avoided = self._silent | self._refusing if is_stamped else self._silent
        if avoided and self._io.now_s() >= self._probed_at_s[is_stamped] + _PROBE_EVERY_S:
            self._probed_at_s[is_stamped] = self._io.now_s()
            probed = sorted(avoided)
            if len(probed) > _PROBED_AT_ONCE:
                probed = self._io.rng.sample(probed, _PROBED_AT_ONCE)
            return tuple(dict.fromkeys([*holders, *probed]))
        return holders

    def best_known(self, *, with_trio: bool) -> tuple[str, ...]:
        """Returns whom to send a late batch to, going by what other batches have found."""
        return (*(self._holders if with_trio else ()), *self._last_far)

    def another_trio(self, tried: Collection[str], barred: Collection[int]) -> tuple[str, ...]:
        """Returns the recorders of the nearest trio that takes stamps, has not been tried and has no such tag."""
        untried = (trio for trio in self._trios if not all(name in tried for name in trio.recorders))
        allowed = (trio for trio in untried if tag_of(trio.name) not in barred)
        return next((trio.recorders for trio in allowed if self._takes_stamps(trio)), ())

    def are_enough(self, names: set[str]) -> bool:
        """Whether a batch would be saved, and have its far copy, if those took it."""
        has_copy = not self._needs_copy or not names.isdisjoint(self._far_rtt_s)
        return has_copy and any(
            len(names.intersection(trio.recorders)) >= trio.quorum for trio in self._trios
        )

    def note_answer(self, name: str, is_overloaded: bool) -> bool:
        """Returns whether that recorder is in another region."""
        if name in self._silent or is_overloaded != (name in self._overloaded):
            self._silent.discard(name)
            (self._overloaded.add if is_overloaded else self._overloaded.discard)(name)
            self._choose()
        if is_far := name in self._far_rtt_s:
            self._last_far = (name,)
        return is_far

    def note_silent(self, names: Iterable[str]) -> None:
        if added := set(names) - self._silent:
            self._silent |= added
            self._choose()

    def note_stamp(self, name: str, *, is_taken: bool) -> None:
        if is_taken == (name in self._refusing):
            self._refusing ^= {name}
            self._choose()

    def _in_turn(self, trios: list[Trio]) -> list[str]:
        """Orders their recorders so that each gets an equal load, even once one of them has died.

        All of a scheduler's batches have one shipper, since a page's facts then make few entries. Each trio's last
        recorder carries no requests, so in a small region it is everyone's first choice.
        """
        names = [
            name for rank in zip(*(trio.recorders[::-1] for trio in trios), strict=True) for name in rank
        ]
        first = self._place // _SCHEDULERS_PER_RECORDER % len(names)
        rest = names[first + 1 :] + names[:first]
        return [names[first], *(rest[::-1] if self._place % _SCHEDULERS_PER_RECORDER >= 2 else rest)]

    def _answers(self, trio: Trio) -> bool:
        return sum(name not in self._silent for name in trio.recorders) >= trio.quorum

    def _takes_stamps(self, trio: Trio) -> bool:
        return len(set(trio.recorders) - self._silent - self._refusing) >= trio.quorum

    def _choose(self) -> None:
        self._trio = next(filter(self._answers, self._trios), None)
        self._far = next((name for name in self._far_rtt_s if name not in self._silent), "")
        self._holders = self._holders_for(self._trio, self._silent)
        able = (name for name in self._holders if name in self._neighbours and name not in self._silent)
        self.note_holder = next(able, "")  # For `positions`, if there is one.
        self._with_far_copy = tuple(dict.fromkeys(filter(None, [*self._holders, self._far])))
        for_stamps = next(filter(self._takes_stamps, self._trios), None)
        self._for_stamps = self._holders_for(for_stamps, self._silent | self._refusing)

    def _holders_for(self, best: Trio | None, avoided: set[str]) -> tuple[str, ...]:
        """The nearest trio is always sent a batch, so that it is used again as soon as it can be."""
        trios = [trio for trio in (best, *self._trios[:1]) if trio]
        names = dict.fromkeys(name for trio in trios for name in self._in_turn([trio]))
        return tuple(sorted(names, key=lambda name: (name in avoided, name in self._overloaded)))
