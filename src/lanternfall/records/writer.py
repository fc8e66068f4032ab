"""A scheduler's side of recording: it sends facts to recorders in batches, and says when they are saved.

A fact is *saved* once two recorders of one trio have it, or the log does. The log is the last resort, for a
scheduler that reaches no trio. No export waits for a trio that the log has never listed, so that counts only while
the log is not known to have worked at all.

Facts that tokens wait for carry a stamp, which recorders refuse once their marks have passed it. The others, ends
above all, are taken at any time. They are sent again until they are saved, and one copy goes to another region,
or to the store if the fleet has a lone recorder. None is ever dropped: a scheduler takes no new work while too
many are unsaved. Even once they are saved, it keeps them until the log has them (see `unshipped`).
Those that nobody takes outlast its process (see `overdue`).

No timer stands in for a save. One decides only that the region is cut off, after every other region and the store
have missed that batch, or those just before it. Endings then stop waiting for the far copy. Those copies are made
up for once another region answers (see `relay`).
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import groupby
from math import inf
from operator import attrgetter

from lanternfall.protocol.node import Node
from lanternfall.protocol.records import (
    FactsRefused,
    FactsSaved,
    FactsShipped,
    FactsStranded,
    PackedFact,
    SaveFacts,
)
from lanternfall.records.facts import Fact, pack
from lanternfall.records.interfaces import Clock, MarkSource, Slots
from lanternfall.records.log import partition_of
from lanternfall.records.marks import quorum_of, recorders_of
from lanternfall.records.overdue import OverdueFacts
from lanternfall.records.plain import decode_outline
from lanternfall.records.positions import NoteSender
from lanternfall.records.reach import Reach
from lanternfall.records.relay import FarCopies
from lanternfall.records.retirements import tag_of
from lanternfall.records.shipping import Shipper
from lanternfall.records.tasks import in_batches
from lanternfall.records.unshipped import Unshipped
from lanternfall.runtime.store import StoreAway

log = logging.getLogger(__name__)

HOLD_S = 0.25  # How long a batch's first holders have to answer, before all regions and the store are tried.
CUT_OFF_AFTER_S = 0.5  # How long those then have.
# So many late batches may try everyone, which covers a sudden failure. Then one may do so every two seconds.
_SEARCHES, _SEARCHES_PER_S = 32, 0.5
MAX_UNSAVED_FACTS = 100_000
# A batch costs five processes a message each way, whatever its size. So opens and ends go once in each slot of the
# fleet's time. Busy schedulers then send together, and a recorder takes their batches with one sync.
SLOT_S = 0.05
_BUSY_FACTS = 6  # After a smaller batch, a slot is half as long.
_EARLY_S = 0.002  # A batch that is sent this long before a slot counts as that slot's.
_PATIENCE_S = 1.5  # For holders that are late, but keep answering earlier batches.
_GATHER_STAMPED_S = 0.002
_LINGER_S = 0.1  # How long a fact that no token waits for may wait for company.
_SECOND_TRIO_AFTER_S = 0.05
_RESTAMP_AFTER_S = 0.5
_FORGET_AFTER_S = 2.0  # An unsaved batch is then made anew, and late answers to it are ignored.
_BATCH_BYTES = 96 * 1024
# Several schedulers send these to one recorder, which must ship them beside its own.
_MAX_OWED_COPIES = 2000
_retired_of = attrgetter("retired")


@dataclass(eq=False, slots=True)
class _Save:
    """A fact that tokens wait for. Its stamp must lie between the two times."""

    fact: PackedFact
    not_before_ms: int
    not_after_ms: int
    is_saved: asyncio.Future[bool]
    retired: tuple[int, ...]  # The trios whose word does not count. It is the same throughout a batch.


@dataclass(eq=False, slots=True)
class Wait:
    """A `200` or an ending that waits for its fact."""

    then: Callable[[], None] | None
    far_copy: PackedFact | None = None  # What another region must have.
    is_saved: bool = False
    may_linger: bool = False

    def cancel(self) -> None:
        """Nothing will be called. The fact is saved all the same."""
        self.then = None


@dataclass(eq=False, slots=True)
class _Sent:
    message: SaveFacts
    sent_s: float
    waits: list[Wait] = field(default_factory=list)
    saves: list[_Save] = field(default_factory=list)
    takers: dict[str, FactsSaved] = field(default_factory=dict)  # Each recorder that has it, and its answer.
    refusers: set[str] = field(default_factory=set)  # Of its stamp.
    is_saved: bool = False
    went_to_log: bool = False  # It has been sent straight to the store.
    has_left_region: bool = False
    has_tried_all: bool = False  # Every region and the store have had their time to answer.
    is_kept: bool = False  # For the next run.

    def has_quorum(self, trio: str) -> bool:
        """For a stamped batch, a recorder does not count if another that answered knows of a later run of it."""
        if self.saves and tag_of(trio) in self.saves[0].retired:
            return False
        names = recorders_of(trio)
        runs = {
            place: answer.runs
            for place, name in enumerate(names)
            if (answer := self.takers.get(name)) and answer.trio == trio
        }
        if self.message.stamp_ms:
            runs = {
                place: own
                for place, own in runs.items()
                if all(own[place] >= each[place] for each in runs.values())
            }
        return len(runs) >= quorum_of(trio)


class Writer:
    def __init__(
        self, node: Node, clock: Clock, reach: Reach, shipper: Shipper, source: MarkSource, slots: Slots
    ) -> None:
        self._io = node.io
        self._clock = clock
        self._reach = reach
        self._shipper = shipper
        self._source = source
        self.unsaved_facts = 0
        self.is_stuck = False  # A batch was given up, and none has been saved since it was sent.
        self._facts: list[PackedFact] = []
        self._facts_bytes = 0
        self._waits: list[Wait] = []
        self._send_at_s = inf
        self._next_slot_s = self._saved_at_s = -inf  # The first is when the next batch may go.
        self._slot_s = 0.0
        self._searches_spent_until_s = -inf
        self._lingering: list[
            Wait
        ] = []  # They are safe, and go with the next batch, which takes their receipts.
        self._answers: dict[str, tuple[float, float]] = {}  # Each recorder's last: its time, and its batch's.
        self._saves: list[_Save] = []
        # While nobody takes stamps, one save at a time looks for a taker, and the rest wait here.
        self._parked: list[_Save] | None = None
        self._stamp_saved_at_s = self._next_try_s = -inf
        self._sent: dict[int, _Sent] = {}
        self._overdue: deque[_Sent] = deque()
        self._retry: _Sent | None = None  # Overdue facts go one batch at a time.
        self._withdrawals: dict[str, PackedFact] = {}  # The unsaved ones, by request.
        self.kept = OverdueFacts(slots)
        self.unshipped = Unshipped()
        self.notes = NoteSender(node.io, reach)
        self._all_far_copies: list[FarCopies] = []
        self.far_copies = self.new_far_copies(_MAX_OWED_COPIES)
        self._appends: set[asyncio.Task[None]] = set()
        node.handlers |= {FactsSaved: self._on_saved, FactsRefused: self._on_refused}

    @property
    def is_full(self) -> bool:
        return self.unsaved_facts >= MAX_UNSAVED_FACTS

    @property
    def overdue_facts(self) -> int:
        """How many are unsaved after their first batch was given up."""
        return sum(len(sent.message.facts) for sent in (*self._overdue, self._retry) if sent)

    def record(self, fact: Fact) -> None:
        """Saves a fact that nothing waits for: a position, a receipt, a hang-up, or an error that cannot wait."""
        now_s = self._io.now_s()
        if fact.ending == "cancelled":
            self._add(packed_fact(fact), self._next_slot_s)
        else:  # Any other end leaves with what its client is told, so that a crash can hardly come between the two.
            self._add(packed_fact(fact), now_s if fact.ending else now_s + _LINGER_S)

    def open(self, fact: Fact, then: Callable[[], None]) -> Wait:
        """Calls `then` once a first leg's open is saved, and in the store too if it would be on only one disk."""
        packed = packed_fact(fact)
        self._waits.append(wait := Wait(then, packed if self._reach.has_lone_recorder else None))
        self._add(packed, self._next_slot_s)
        return wait

    def end(self, fact: Fact, then: Callable[[], None], *, may_linger: bool = False) -> Wait:
        """Calls `then` once the end is saved, and in another region too unless this one is cut off.

        An end may linger if its client has every token already. A batch costs four recorders a sync each.
        """
        self._waits.append(wait := Wait(then, packed := packed_fact(fact), may_linger=may_linger))
        self._add(packed, self._next_slot_s + (_LINGER_S - self._slot_s if may_linger else 0))
        return wait

    def withdraw(self, withdrawal: PackedFact, then: Callable[[], None]) -> None:
        """Calls `then` once the withdrawal of a completion is saved."""

        def on_saved() -> None:
            if self._withdrawals.get(withdrawal.request_id) is withdrawal:
                del self._withdrawals[withdrawal.request_id]
            then()

        self._withdrawals[withdrawal.request_id] = withdrawal
        self._waits.append(Wait(on_saved))
        self._add(withdrawal, self._io.now_s())

    def inherit(self, facts: list[PackedFact]) -> None:
        """Saves facts that an earlier run could not."""
        self.kept.keep(facts)
        self.unsaved_facts += len(facts)
        self._overdue.append(_Sent(SaveFacts(0, 0, (), facts), self._io.now_s()))
        if not self._retry:
            self._send_overdue()

    async def save(self, fact: Fact, not_after_ms: int) -> bool:
        """Waits until a resume's open, or a move, is saved. Returns False if that cannot be done by that time.

        The fact may reach the log even then, or if this is cancelled.
        """
        is_saved: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._queue(
            [_Save(packed_fact(fact), fact.request.arrived_ms, not_after_ms, is_saved, fact.retired or ())]
        )
        return await is_saved

    async def flush(self, within_s: float) -> None:
        """Waits until all facts are saved, or that long."""
        until_s = self._io.now_s() + within_s
        self._send_gathered()
        while self.unsaved_facts and self._io.now_s() < until_s:
            await asyncio.sleep(SLOT_S / 2)

    def new_far_copies(self, max_facts: int | None = None) -> FarCopies | None:
        """Returns a sender that hears the recorders' answers to this node. A fleet of one region needs none."""
        if not self._reach.far_recorders:
            return None
        self._all_far_copies.append(copies := FarCopies(self._io, self._reach, max_facts))
        return copies

    def close(self) -> None:
        for task in self._appends:
            task.cancel()

    def unsaved_of(self, request_ids: Collection[str]) -> list[PackedFact]:
        return [fact for fact in self.unsaved() if fact.request_id in request_ids]

    def unsaved(self) -> list[PackedFact]:
        batches = (sent.message.facts for sent in (*self._sent.values(), *self._overdue) if not sent.is_saved)
        return [fact for group in (self._facts, *batches, *self.unshipped.lost) for fact in group]

    def _add(self, packed: PackedFact, send_by_s: float) -> None:
        self.unsaved_facts += 1
        self._facts.append(packed)
        self._facts_bytes += len(packed.packed)
        if self._facts_bytes >= _BATCH_BYTES:
            self._send_gathered()
        else:
            self._send_at(send_by_s)

    def _send_at(self, at_s: float) -> None:
        if at_s < self._send_at_s:
            self._send_at_s = at_s
            self._io.call_at(max(at_s, self._io.now_s()), self._send_if_due, at_s)

    def _send_if_due(self, at_s: float) -> None:
        if at_s == self._send_at_s:
            self._tell_lingering()
            self._send_gathered()

    def _tell_lingering(self) -> None:
        lingering, self._lingering = self._lingering, []
        for wait in lingering:
            _tell(wait)

    def _send_gathered(self) -> None:
        facts, waits = self._facts, self._waits
        self._facts, self._waits = [], []
        self._facts_bytes = 0
        self._send_at_s = inf
        if facts:
            slot_s = self._slot_s = SLOT_S if len(facts) >= _BUSY_FACTS else SLOT_S / 2
            self._next_slot_s = (
                self._io.now_s() + slot_s + _EARLY_S - (self._clock.now_s() + _EARLY_S) % slot_s
            )
            self._send_unstamped(facts, waits)

    def _send_unstamped(self, facts: list[PackedFact], waits: list[Wait]) -> _Sent:
        sent = self._send(facts, 0, self._reach.holders())
        sent.waits = waits
        if any(wait.far_copy for wait in waits) and self._reach.needs_store_for_far_copy():
            self._append_to_log(sent)
        self._look_again(sent, self._reach.hold_s(HOLD_S))
        return sent

    def _send(self, facts: list[PackedFact], stamp_ms: int, holders: tuple[str, ...]) -> _Sent:
        message = SaveFacts(self._io.rng.getrandbits(63), stamp_ms, holders, facts)
        sent = self._sent[message.batch] = _Sent(message, self._io.now_s())
        self._io.broadcast(holders, message)
        if not self._reach.has_trio:
            self._append_to_log(sent)
        return sent

    def _widen(self, sent: _Sent, holders: tuple[str, ...]) -> None:
        """Sends the batch to those of the holders that have not had it, and tells its shipper of them."""
        old = sent.message
        if added := tuple(name for name in holders if name not in old.holders):
            sent.message = SaveFacts(old.batch, old.stamp_ms, old.holders + added, old.facts)
            self._io.broadcast(old.holders[:1] + added, sent.message)

    def _look_again(self, sent: _Sent, after_s: float) -> None:
        self._io.call_at(due_s := self._io.now_s() + after_s, self._on_late, sent, due_s)

    def _is_only_slow(self, sent: _Sent, due_s: float) -> bool:
        """Whether enough holders are working their way to the batch, or this node has yet to read their answers.

        To try everyone makes five times the work. Where work is what makes batches late, they would all stay late.
        """
        now_s = self._io.now_s()
        if self._is_safe(sent) or now_s > sent.sent_s + _PATIENCE_S:
            return False
        coming = set(sent.takers)
        for name in sent.message.holders:
            heard_s, its_sent_s = self._answers.get(name, (-inf, 0))
            if heard_s > now_s - HOLD_S / 2 and its_sent_s <= sent.sent_s:
                coming.add(name)
        return now_s > due_s + SLOT_S or self._reach.are_enough(coming)

    def _on_late(self, sent: _Sent, due_s: float) -> None:
        """Tries a trio of every region, and the store."""
        self._reach.is_store_silent &= not sent.has_left_region  # The next cut has to be proved anew.
        if self._is_only_slow(sent, due_s):
            if sent.is_saved:  # Later batches try another far recorder.
                self._reach.note_silent(set(self._reach.far_recorders).intersection(sent.message.holders))
            self._look_again(sent, SLOT_S)
            return
        self._note_silent(sent)
        has_copy_on_way = self._reach.far_recorders or sent.went_to_log
        if self._is_safe(sent) or (sent.is_saved and not has_copy_on_way):
            self._finish(sent)
            return
        if self._may_search():
            self._widen(sent, self._reach.trio_of_each_region())
            self._append_to_log(sent)
        else:
            best = self._reach.best_known(with_trio=not sent.is_saved)
            if sent.is_saved and self._io.now_s() > sent.sent_s + HOLD_S + CUT_OFF_AFTER_S:
                # Links that are only slow get no further copy. One that has answered a later batch is quicker.
                best = tuple(name for name in best if self._answers.get(name, (0, -inf))[1] > sent.sent_s)
            self._widen(sent, best)
        self._io.call_at(self._io.now_s() + self._reach.hold_s(CUT_OFF_AFTER_S), self._on_all_tried, sent)

    def _may_search(self) -> bool:
        """Without this bound, jammed links got 45 KB for each request, and stayed jammed."""
        now_s = self._io.now_s()
        until_s = max(self._searches_spent_until_s, now_s) + 1 / _SEARCHES_PER_S
        if until_s > now_s + _SEARCHES / _SEARCHES_PER_S:
            return self._reach.has_one_trio  # It has only the store to try.
        self._searches_spent_until_s = until_s
        return True

    def _on_all_tried(self, sent: _Sent) -> None:
        """A batch that could not try everyone goes round again, unless another that did has found nobody."""
        self._note_silent(sent)
        now_s = self._io.now_s()
        if not (sent.is_saved or sent.is_kept or sent is self._retry):
            sent.is_kept = True  # An ending that waits has its withdrawal standing by instead.
            self.kept.keep(fact for fact in sent.message.facts if not decode_outline(fact.packed).is_unsent)
        if sent.went_to_log or self._reach.is_store_silent or self._is_safe(sent):
            sent.has_tried_all = True
            self._reach.is_store_silent |= sent.went_to_log and not sent.has_left_region
            self._release(sent)
            self._io.call_at(now_s + _FORGET_AFTER_S - CUT_OFF_AFTER_S, self._forget, sent)
        elif sent.is_saved or now_s < sent.sent_s + _FORGET_AFTER_S:
            self._on_late(sent, now_s)
        else:
            self._forget(sent)

    def _note_silent(self, sent: _Sent) -> None:
        self._reach.note_silent({*sent.message.holders} - sent.takers.keys() - sent.refusers)

    def _forget(self, sent: _Sent) -> None:
        self._sent.pop(sent.message.batch, None)
        if not sent.is_saved and not sent.message.stamp_ms:
            self.is_stuck = self._saved_at_s < self._io.now_s() - _FORGET_AFTER_S
            self._overdue.append(sent)
            if self._retry in (None, sent):
                self._send_overdue()

    def _send_overdue(self) -> None:
        facts, waits, size_bytes = list[PackedFact](), list[Wait](), 0
        while self._overdue:
            size_bytes += sum(len(fact.packed) for fact in self._overdue[0].message.facts)
            if facts and size_bytes > _BATCH_BYTES:
                break
            sent = self._overdue.popleft()
            facts += sent.message.facts
            waits += [wait for wait in sent.waits if wait.then]
        if (
            self._withdrawals
        ):  # A completion that is sent again must not get to the log before its withdrawal.
            ahead = {self._withdrawals.get(fact.request_id): None for fact in facts}.keys() - facts
            facts[:0] = added = sorted(filter(None, ahead), key=attrgetter("request_id"))
            self.unsaved_facts += len(added)
        self._retry = self._send_unstamped(facts, waits) if facts else None

    def _queue(self, saves: list[_Save]) -> None:
        if saves and not self._saves:
            self._io.call_at(self._io.now_s() + _GATHER_STAMPED_S, self._send_stamped)
        self._saves += saves

    def _send_stamped(self) -> None:
        stamp_ms = self._clock.now_ms()
        saves, self._saves = [save for save in self._saves if not save.is_saved.done()], []
        for save in saves:
            if stamp_ms > save.not_after_ms:
                save.is_saved.set_result(False)
        if early := [save for save in saves if stamp_ms < save.not_before_ms <= save.not_after_ms]:
            self._io.call_at(self._io.now_s() + _SECOND_TRIO_AFTER_S, self._queue, early)
        timely = [save for save in saves if save.not_before_ms <= stamp_ms <= save.not_after_ms]
        if self._parked is not None:
            tries = int(self._io.now_s() >= self._next_try_s)
            self._parked += timely[tries:]
            del timely[tries:]
        for retired, alike in groupby(sorted(timely, key=_retired_of), _retired_of):
            allowed = self._reach.another_trio((), retired) if retired else ()
            for some in in_batches(alike, lambda save: len(save.fact.packed), _BATCH_BYTES):
                holders = tuple(dict.fromkeys(self._reach.holders(is_stamped=True) + allowed))
                sent = self._send([save.fact for save in some], stamp_ms, holders)
                sent.saves, self._next_try_s = some, sent.sent_s + _RESTAMP_AFTER_S
                self._io.call_at(sent.sent_s + _SECOND_TRIO_AFTER_S, self._try_elsewhere, sent)

    def _try_elsewhere(self, sent: _Sent) -> None:
        if sent.is_saved:
            return
        self._widen(sent, other := self._reach.another_trio(sent.message.holders, sent.saves[0].retired))
        if not other or self._may_search():
            self._append_to_log(sent)
        self._io.call_at(self._io.now_s() + _RESTAMP_AFTER_S, self._restamp, sent)

    def _restamp(self, sent: _Sent) -> None:
        self._note_silent(sent)
        is_shut_out = self._stamp_saved_at_s < sent.sent_s and not self._reach.has_trio_for_stamps
        self._queue([save for save in (*(self._parked or ()), *sent.saves) if not save.is_saved.done()])
        self._parked = [] if is_shut_out else None
        self._io.call_at(self._io.now_s() + _FORGET_AFTER_S, self._forget, sent)

    def _append_to_log(self, sent: _Sent) -> None:
        if sent.went_to_log:
            return
        sent.went_to_log = True
        task = asyncio.ensure_future(self._save_in_log(sent))
        self._appends.add(task)
        task.add_done_callback(self._appends.discard)

    async def _save_in_log(self, sent: _Sent) -> None:
        """A stamped fact is saved there only if it lies ahead of every mark that has passed its stamp."""
        message = sent.message
        with suppress(StoreAway, TimeoutError):
            async with asyncio.timeout(_FORGET_AFTER_S):
                await self._shipper.ship(message.facts)
                self._reach.is_store_silent = False
                self._io.broadcast(sent.message.holders, FactsShipped([message.batch]))
                partitions = {partition_of(fact.page) for fact in message.facts if message.stamp_ms}
                for partition in partitions:
                    if (await self._source.coverage(partition)).newest_ms >= message.stamp_ms:
                        return
            if message.batch in self._sent:
                sent.has_left_region = True
                self._note_saved(sent)

    def _on_saved(self, sender: str, saved: FactsSaved) -> None:
        self._reach.has_log_worked |= not saved.is_unlisted
        is_unlisted = saved.is_unlisted and saved.trio not in self._reach.listed
        if is_unlisted and self._reach.has_log_worked:
            self._reach.note_silent([sender])
            return
        is_far = self._reach.note_answer(sender, saved.is_overloaded)
        for batch in saved.batches:
            if sent := self._sent.get(batch):
                sent.takers[sender], self._answers[sender] = saved, (self._io.now_s(), sent.sent_s)
                sent.has_left_region |= is_far
                if sent.message.stamp_ms:
                    self._reach.note_stamp(sender, is_taken=True)
                if sent.is_saved:
                    self._note_saved(sent)
                elif (
                    trio := self._new_fleets_saver(sent) if is_unlisted else saved.trio
                ) and sent.has_quorum(trio):
                    now_ms, age_ms = self._clock.now_ms(), int(1000 * (self._io.now_s() - sent.sent_s))
                    self.unshipped.add(trio, now_ms - age_ms, now_ms, sent.message.facts)
                    self._note_saved(sent)
        for copies in self._all_far_copies:
            copies.note_saved(saved)

    def _new_fleets_saver(self, sent: _Sent) -> str:
        """A region that hears no other cannot tell whether its fleet is new, or only itself."""
        if self._reach.far_recorders and not sent.has_left_region:
            return ""
        return next((each.trio for each in sent.takers.values() if sent.has_quorum(each.trio)), "")

    def _on_refused(self, sender: str, refused: FactsRefused) -> None:
        if (sent := self._sent.get(refused.batch)) and not sent.message.stamp_ms:
            self._reach.note_silent([sender])
            return
        self._reach.note_stamp(sender, is_taken=False)  # A batch is forgotten soon after it is saved.
        if sent:
            sent.refusers.add(sender)

    def _note_saved(self, sent: _Sent) -> None:
        if not sent.is_saved:
            sent.is_saved = True
            self.is_stuck, self._saved_at_s = False, self._io.now_s()
            if not sent.message.stamp_ms:
                self.unsaved_facts -= len(sent.message.facts)
            for save in sent.saves:
                if not save.is_saved.done():
                    save.is_saved.set_result(True)
            if sent is self._retry:
                self._send_overdue()
            if self.kept and not (
                self._retry or any(each.is_kept and not each.is_saved for each in self._sent.values())
            ):
                self.kept.forget()
        if sent.message.stamp_ms:
            self._queue(self._parked or [])
            self._parked, self._stamp_saved_at_s = None, self._io.now_s()
            self._finish(sent)
        else:
            self._release(sent)

    def _is_safe(self, sent: _Sent) -> bool:
        return sent.is_saved and (
            sent.has_left_region or sent.has_tried_all or not self._reach.can_leave_region
        )

    def _finish(self, sent: _Sent) -> None:
        self._sent.pop(sent.message.batch, None)
        self._release(sent)

    def _owe_far_copies(self, sent: _Sent) -> None:
        if self.far_copies and (
            ends := [wait.far_copy for wait in sent.waits if wait.then and wait.far_copy]
        ):
            self.far_copies.owed.extend(ends)
            self._io.broadcast(sent.message.holders, FactsStranded(sent.message.batch))

    def _release(self, sent: _Sent) -> None:
        if not sent.is_saved:
            return
        is_safe = self._is_safe(sent)
        if is_safe and not sent.has_left_region:
            self._owe_far_copies(sent)
        waits, sent.waits = sent.waits, []
        for wait in waits:
            wait.is_saved = True
            if wait.far_copy and not is_safe:
                sent.waits.append(wait)
            elif wait.may_linger and self._slot_s == SLOT_S:
                if not self._lingering:
                    self._io.call_at(max(self._next_slot_s, self._io.now_s()), self._tell_lingering)
                self._lingering.append(wait)
            else:
                _tell(wait)


def _tell(wait: Wait) -> None:
    if then := wait.then:
        wait.then = None
        try:
            then()
        except Exception:  # The batch's other clients must still be told.
            log.exception("a client could not be told what is on record")


def packed_fact(fact: Fact) -> PackedFact:
    return PackedFact(fact.request.id, fact.request.page, pack(fact))
