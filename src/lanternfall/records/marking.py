"""What one recorder may promise: which stamps it takes, and the marks that it puts in the log.

A *run* speaks only for the time since it started, so a restart with an old or empty disk is like any other. Before
it takes a stamp, it catches up: it learns its trio's highest mark, from the log or from both peers, and has a peer
confirm the time.

The lock on a disk shows that the last run has ended. A run on a new or doubtful disk has no such proof, since the
machine that it replaces may only be cut off. So it counts for nothing until both peers know of it.

A run that stops in order ships all that it has, and says so on its disk. The next then speaks for the pause too,
if a peer confirms that no run came between them. One that the log lacks needed both peers, so either would know.

A pod may never come back, so it also closes as it stops (see `closures`). So does the second of a trio to stop, the
last if the operator drained it, and any node of a trio that a peer has left, or that the operator is removing. The
others tell the log that they have stopped, by which a trio that leaves the fleet file is retired (see `roster`).
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.protocol.node import POD_ROLES, NodeIO
from lanternfall.protocol.records import RecorderBeat
from lanternfall.records.closures import Closures
from lanternfall.records.interfaces import Clock, Disk, MarkSource
from lanternfall.records.marks import FOREVER_MS, OPERATOR, Coverage, Mark, recorders_of
from lanternfall.records.shipping import Shipper
from lanternfall.runtime.store import StoreAway

log = logging.getLogger(__name__)

MARK_FILE = "mark"
TRAIL_MS = 2000  # How far a mark stays behind the time, and so how old a stamp may be when it arrives.
CLOCK_ERROR_MS = 500  # How far a stamp, or a peer's clock, may be from this node's clock.
# An earlier run may have taken a stamp ahead of its clock, and its clock may have been ahead of this one's.
_HAND_OVER_MS = 2 * CLOCK_ERROR_MS
MARK_EVERY_S = 2.0
BEAT_EVERY_S = 0.5
_RETRY_S = 0.1
_AWAIT_VOTE_S = _AWAIT_MARKS_S = 1.0
_FRESH_BEAT_S = 3 * BEAT_EVERY_S

Progress = tuple[int, int]  # A mark's `started_ms` and `through_ms`, which order one recorder's marks.
_NONE: Progress = (0, 0)


class _Stop(Struct, frozen=True):
    """What a run knew as it stopped in order. The fields are those of `RecorderBeat`."""

    runs: tuple[int, ...]
    remembers_from: int


class _OnDisk(Struct, frozen=True, tag=1):
    """Written before each mark is sent. Against the log, it shows whether the disk or the log has gone back."""

    mark: Mark
    confirmed: Progress  # Of the last mark that the log had confirmed.
    highest_mark_ms: int  # Of its trio. A new run's first mark says nothing of that.
    stop: _Stop | None = None  # The next run removes it as it starts.


def _progress(mark: Mark | None) -> Progress:
    return (mark.started_ms, mark.through_ms) if mark else _NONE


def _believing_disk(run: Mark, intact_from_ms: int) -> Mark:
    """Returns the run as it is if its disk has been intact since then. `FOREVER_MS` says that it is not."""
    if intact_from_ms == FOREVER_MS:
        return run
    from_ms = run.started_ms + _HAND_OVER_MS
    return replace(run, from_ms=from_ms, intact_from_ms=min(intact_from_ms, from_ms))


class Marker:
    def __init__(
        self,
        io: NodeIO,
        trio: str,
        clock: Clock,
        disk: Disk,
        shipper: Shipper,
        source: MarkSource,
        shipped_through_ms: Callable[[], int],
        has_backlog: Callable[[], bool],
    ) -> None:
        """`shipped_through_ms` gives the time up to which the log has all that was taken, or 0 if none is known."""
        self._has_backlog = has_backlog
        self._io = io
        self._shipped_through_ms = shipped_through_ms
        self._trio = trio
        self._clock = clock
        self._disk = disk
        self._shipper = shipper
        self._source = source
        self._peers = [name for name in recorders_of(trio) if name != io.me.name]
        self._beats: dict[str, tuple[RecorderBeat, float]] = {}  # Each peer's last, and when it came.
        self._listed: set[str] = set()  # The recorders that the log is known to have an open mark of.
        self._never_listed: list[str] = []  # The peers that the log has no mark of.
        self._closures = Closures(disk)
        self._asks_to_close = False
        self._is_dissolving = False  # A peer has left the trio.
        self._highest_mark_ms = 0
        self._newest_in_log_ms = 0  # Of any trio.
        self._number = 0  # Of its run. It is the run's start, unless an earlier run's clock was ahead.
        self._numbers = dict.fromkeys(recorders_of(trio), 0)  # The highest that is known of each.
        self._inherited: _OnDisk | None = None  # Until it has been compared with the log.
        self._has_read_log = False
        self._remembers_from = 0
        self._has_stopped = False
        self._kept: _OnDisk | None = None  # What this process last wrote.
        self._writing = asyncio.Lock()
        self._is_pause_witnessed = False
        self._confirmed = _NONE  # This recorder's last mark that the log is known to have.
        self._last_sent: tuple[Mark, int] | None = None  # By this process, with its sequence number.
        self._reading: asyncio.Task[Coverage | None] | None = None
        self._run: Mark | None = None  # None until it has caught up.
        self._refuses_through_ms = FOREVER_MS

    @property
    def is_caught_up(self) -> bool:
        return self._refuses_through_ms < FOREVER_MS

    @property
    def is_unlisted(self) -> bool:
        return not (
            self._highest_mark_ms or self._listed or any(beat.listed for beat, _ in self._beats.values())
        )

    @property
    def highest_mark_ms(self) -> int:
        return self._highest_mark_ms

    @property
    def runs(self) -> tuple[int, ...]:
        return tuple((self._numbers | {self._io.me.name: self._number}).values())

    def takes(self, stamp_ms: int) -> bool:
        """A batch with no stamp has 0. An export does not wait for a closed recorder, so that takes none either."""
        if not stamp_ms:
            return not self._has_stopped and (self.is_caught_up or not self._is_closed())
        is_sole_run = bool(self._run and self._run.from_ms < FOREVER_MS) or self._is_known_to_peers()
        return (
            is_sole_run
            and not self._has_stopped
            and self._refuses_through_ms < stamp_ms <= self._confirmed_now_ms() + CLOCK_ERROR_MS
        )

    def answer(self) -> Mark | None:
        """Returns the stamps for which the log and this recorder's memory together have all that it has taken."""
        return replace(self._run, through_ms=FOREVER_MS) if self._run and self.is_caught_up else None

    def on_loss(self) -> None:
        """The disk has lost facts, so this recorder no longer speaks for the past."""
        self._inherited = None
        if self._run:
            self._start_run()

    async def load(self) -> None:
        await self._closures.load()
        try:
            kept = self._inherited = msgspec.msgpack.decode(await self._disk.read(MARK_FILE), type=_OnDisk)
        except FileNotFoundError:
            return
        except (OSError, msgspec.DecodeError) as error:
            log.error("the recorder's last mark cannot be read, so its disk counts as new: %s", error)
            return
        self._learn_of_mark(kept.highest_mark_ms)
        if kept.mark.is_closing:
            self._closures.note_closed(self._io.me.name, kept.mark.started_ms)
        elif kept.confirmed != _NONE:
            self._listed.add(self._io.me.name)
        if kept.stop:
            with suppress(OSError):
                await self._write(replace(kept, stop=None))
                self._numbers = dict(zip(self._numbers, kept.stop.runs, strict=True))
                self._remembers_from = kept.stop.remembers_from

    def beat(self) -> None:
        listed = tuple(sorted(self._listed.difference(self._closures.names)))
        beat = RecorderBeat(
            self._trio,
            self._clock.now_ms(),
            self._highest_mark_ms,
            listed,
            self.runs,
            self._has_backlog(),
            self._remembers_from,
            tuple(sorted(self._closures.names)),
            min(self._clock.now_ms(), self._shipped_through_ms()),
            self._asks_to_close,
            self._has_stopped,
        )
        self._io.broadcast(self._peers, beat)

    def on_beat(self, sender: str, beat: RecorderBeat) -> None:
        if sender not in self._peers:
            return
        is_news = self._beats.get(sender, (beat, -_FRESH_BEAT_S))[1] + _FRESH_BEAT_S <= self._io.now_s()
        self._beats[sender] = beat, self._io.now_s()
        self._note_closures(sender, beat)
        if self._has_stopped:  # Its disk would not remember a run that it acknowledged now.
            return
        self._learn_of_mark(beat.highest_mark_ms)
        self._is_pause_witnessed |= self._witnesses_pause(sender, beat)
        for name, number in zip(self._numbers, beat.runs, strict=True):
            is_news |= number > self._numbers[name]
            self._numbers[name] = max(self._numbers[name], number)
        if self._run and self.is_caught_up and self._numbers[self._io.me.name] > self._number:
            # Another run may be taking stamps under this name. That says nothing against this one's disk.
            intact_from_ms = self._run.intact_from_ms
            self._run = replace(self._start_run(), intact_from_ms=intact_from_ms)
        self._vouch_once_known()
        if is_news:
            self.beat()
        self._catch_up_from_peers()

    def _note_closures(self, sender: str, beat: RecorderBeat) -> None:
        run = beat.runs[list(self._numbers).index(sender)]
        if beat.asks_to_close and not self._asks_to_close:
            self._closures.ask(sender, run)
        elif sender in beat.listed and not beat.asks_to_close:
            self._closures.note_listed(sender, run)

    async def keep_voting(self) -> None:
        await self._closures.keep_saving(self.beat)

    async def keep_marking(self) -> None:
        try:
            await self._mark_in_turns()
        finally:
            if self._reading:
                self._reading.cancel()

    async def _mark_in_turns(self) -> None:
        while not self._has_stopped:
            self._catch_up_from_peers()
            try:
                await self._check_log()
                self._vouch_once_known()
                await self._mark()
                await self._vouch_for_absent()
            except (StoreAway, OSError):
                await asyncio.sleep(BEAT_EVERY_S)
                continue
            # Requests that span a restart of the whole trio wait for its first marks, so those come sooner.
            has_marked = self._run and self._confirmed >= (
                self._run.started_ms,
                self._run.started_ms + TRAIL_MS,
            )
            await asyncio.sleep(
                self._until_turn_s() if has_marked else BEAT_EVERY_S if self._run else _RETRY_S
            )

    def _until_turn_s(self) -> float:
        """A trio's recorders take turns, since a completed try of a call waits for the next mark of any."""
        names = recorders_of(self._trio)
        turn_s = MARK_EVERY_S * names.index(self._io.me.name) / len(names)
        shortest_s = MARK_EVERY_S / 10
        return shortest_s + (turn_s - shortest_s - self._clock.now_s()) % MARK_EVERY_S

    def stop_taking(self) -> None:
        self._has_stopped = True
        self.beat()

    async def end_run(self, *, is_drained: bool) -> None:
        """Notes an orderly stop, after `stop_taking`. All that it took with a stamp must have been shipped."""
        if self._kept and self._run and self._kept.mark.key == self._run.key:
            await self._write(replace(self._kept, stop=_Stop(self.runs, self._remembers_from)))
            if (has_vouched := self._run.from_ms < FOREVER_MS) or self._has_read_log:
                is_closing = has_vouched and await self._may_close(is_drained)
                last = replace(self._run, is_closing=is_closing, has_stopped=True)
                await self._write(replace(self._kept, mark=last))
                await self._shipper.mark(last)

    async def _may_close(self, is_drained: bool) -> bool:
        coverage = await self._source.coverage(0)
        self._compare_with_log(coverage.marks_of(self._trio))
        if self._is_dissolving or coverage.is_being_removed(self._trio):
            return True
        since_s = self._io.now_s() - _FRESH_BEAT_S
        running = [
            beat for beat, heard_s in self._beats.values() if heard_s > since_s and not beat.has_stopped
        ]
        if is_drained and self._peers and not running and len(coverage.open_trios()) > 1:
            return True
        is_needed = self._io.me.role in POD_ROLES or len(running) == 1
        if not (is_needed and self._peer_times_ms()) or self._closures.names:
            return False
        self._asks_to_close, asked_s = True, self._io.now_s()
        self.beat()
        while self._io.now_s() < asked_s + _AWAIT_VOTE_S:
            await asyncio.sleep(_RETRY_S / 5)
            answers = [beat for beat, heard_s in self._beats.values() if heard_s >= asked_s]
            if any(self._io.me.name in beat.closed for beat in answers):
                return True
            if all(beat.asks_to_close or beat.closed for beat, _ in self._beats.values()):
                break
        return False

    async def leave(self) -> None:
        """Tells the log that this recorder takes nothing more. Its disk must have been shipped."""
        coverage = await self._source.coverage(0)
        marks = coverage.marks_of(self._trio)
        last, kept = self._compare_with_log(marks), self._inherited
        if last and not (last.is_closing and last.from_ms < FOREVER_MS):
            run = self._start_run(self._intact_from_ms(last), after_ms=last.started_ms)
            left_ms = run.started_ms + _HAND_OVER_MS
            # On a new disk it says only that it has nothing to ship, unless a restore has stopped every node.
            is_sole_run = (kept and kept.mark.from_ms < FOREVER_MS) or coverage.has_void(max(_progress(last)))
            from_ms = left_ms if is_sole_run else FOREVER_MS
            closing = replace(run, from_ms=from_ms, through_ms=left_ms, is_closing=True, has_left=True)
            self._is_pause_witnessed = True  # Its trio no longer beats, so its disk's word must do.
            await self._send(self._spanning_pause(closing, last))
        elif last and not last.has_left:
            await self._shipper.mark(replace(last, through_ms=last.through_ms + 1, has_left=True))

    def _witnesses_pause(self, peer: str, beat: RecorderBeat) -> bool:
        """Whether that peer shows that this recorder has not run since the orderly stop on its disk."""
        if not (self._inherited and (stop := self._inherited.stop)):
            return False
        own, its = map(list(self._numbers).index, (self._io.me.name, peer))
        return 0 < beat.remembers_from <= stop.runs[its] and beat.runs[own] == stop.runs[own]

    def _spanning_pause(self, run: Mark, last: Mark | None) -> Mark:
        kept = self._inherited
        if kept and kept.stop and self._is_pause_witnessed and self._intact_from_ms(last) < FOREVER_MS:
            return replace(run, from_ms=min(run.from_ms, kept.mark.from_ms))
        return run

    def _learn_of_mark(self, through_ms: int) -> None:
        self._highest_mark_ms = max(self._highest_mark_ms, through_ms)
        if through_ms:
            self._clock.keep_after((through_ms + TRAIL_MS) / 1000)

    def _peer_times_ms(self) -> list[int]:
        """Returns the peers' times, of those that have been heard lately and agree with this node's clock."""
        now_s, now_ms = self._io.now_s(), self._clock.now_ms()
        ages = [(beat, now_s - heard_s) for beat, heard_s in self._beats.values()]
        times_ms = [beat.now_ms + int(age_s * 1000) for beat, age_s in ages if age_s < _FRESH_BEAT_S]
        return [time_ms for time_ms in times_ms if abs(time_ms - now_ms) <= CLOCK_ERROR_MS]

    def _confirmed_now_ms(self) -> int:
        """Returns a time that this clock and a peer's have both reached, or 0 if no peer agrees with it."""
        return min(self._clock.now_ms(), max(self._peer_times_ms(), default=0 if self._peers else FOREVER_MS))

    def _is_time_confirmed(self) -> bool:
        return self._confirmed_now_ms() > 0

    def _is_known_as_listed(self) -> bool:
        me = self._io.me.name
        return me in self._listed or any(me in beat.listed for beat, _ in self._beats.values())

    def _is_ahead(self, run: Mark) -> bool:
        """Whether the clock has been corrected since that run started, which can happen until it is settled."""
        return run.started_ms > self._clock.now_ms() + TRAIL_MS

    def _is_closed(self) -> bool:
        me = self._io.me.name
        return me in self._closures.names or any(me in beat.closed for beat, _ in self._beats.values())

    def _catch_up_from_peers(self) -> None:
        if self._has_read_log or self._is_closed():
            return
        if self._run and not (self.is_caught_up and self._is_ahead(self._run)):
            return
        if len(self._beats) == len(self._peers) and self._is_known_as_listed() and self._is_time_confirmed():
            self._refuses_through_ms = self._start_run().started_ms

    def _start_run(self, intact_from_ms: int = FOREVER_MS, *, after_ms: int = 0) -> Mark:
        me = self._io.me.name
        times_ms = [self._clock.now_ms(), self._highest_mark_ms, *self._peer_times_ms()]
        started_ms = max(*times_ms, after_ms + 1, self._confirmed[0] + 1)
        self._number = self._numbers[me] = max(started_ms, self._numbers[me] + 1)
        self._remembers_from = self._remembers_from or self._number
        self._run = _believing_disk(
            Mark(self._trio, me, started_ms, FOREVER_MS, FOREVER_MS, 0), intact_from_ms
        )
        self._refuses_through_ms = max(self._refuses_through_ms, started_ms)
        return self._run

    def _is_known_to_peers(self) -> bool:
        place = list(self._numbers).index(self._io.me.name)
        return sum(beat.runs[place] == self._number for beat, _ in self._beats.values()) == len(self._peers)

    def _vouch_once_known(self) -> None:
        """A peer that knows of this run, and has shipped its backlog, hides nothing that it saved with another."""
        run, beats = self._run, [beat for beat, _ in self._beats.values()]
        if not run or run.from_ms < FOREVER_MS or self._confirmed[0] != run.started_ms:
            return
        if self._is_known_to_peers() and not any(beat.has_backlog for beat in beats):
            times_ms = [run.started_ms, self._clock.now_ms(), *(beat.now_ms for beat in beats)]
            from_ms = max(times_ms) + _HAND_OVER_MS
            self._run = replace(run, from_ms=from_ms, intact_from_ms=min(run.intact_from_ms, from_ms))

    def _compare_with_log(self, marks: list[Mark]) -> Mark | None:
        """Notes who is listed and how far they have marked, and returns this recorder's last mark."""
        last = {mark.recorder: mark for mark in sorted(marks, key=_progress)}
        for name in self._peers:
            self._numbers[name] = max(self._numbers[name], _progress(last.get(name))[0])
        self._never_listed = [name for name in self._peers if name not in last]
        self._is_dissolving = any(last[name].has_left for name in self._peers if name in last)
        for name in self._numbers.keys() & last:
            note = self._closures.note_closed if last[name].is_closing else self._closures.note_listed
            note(name, last[name].started_ms)
        retired_ms = last[OPERATOR].started_ms if OPERATOR in last else 0
        self._listed = {
            name for name, mark in last.items() if not mark.is_closing and mark.started_ms > retired_ms
        }
        self._learn_of_mark(max((mark.through_ms for mark in marks if not mark.is_closing), default=0))
        return last.get(self._io.me.name)

    def _intact_from_ms(self, last: Mark | None) -> int:
        """Believes the disk if it knows the log's last mark, and the log has kept all that it confirmed."""
        kept = self._inherited
        is_intact = kept and kept.confirmed <= _progress(last) <= _progress(kept.mark)
        return kept.mark.intact_from_ms if kept and is_intact else FOREVER_MS

    async def _read_unless_slow(self) -> Coverage | None:
        """Returns `None` if the marks are slow to read, and a listed run's last mark shows that it may go on.

        Every recorder's marks would otherwise stand still just when there are most to read.
        """
        me = self._io.me.name
        if self._reading and self._reading.done():
            if late := self._reading.result():
                self._compare_with_log(late.marks_of(self._trio))
                self._newest_in_log_ms = late.newest_ms
            self._reading = None
        if self._last_sent and self._has_read_log and self.is_caught_up and me in self._listed:
            if not self._reading:
                reading = self._reading = asyncio.create_task(self._read_marks())
                await asyncio.wait([reading], timeout=_AWAIT_MARKS_S)
                if reading.done() and (coverage := reading.result()):
                    self._reading = None
                    return coverage
            if await self._shipper.has_kept(*self._last_sent):
                return None
        if self._reading:
            self._reading.cancel()
        self._reading = None
        return await self._source.coverage(0)

    async def _read_marks(self) -> Coverage | None:
        with suppress(StoreAway):
            return await self._source.coverage(0)
        return None

    async def _check_log(self) -> None:
        """Lists a new run, unless the log lists the present one and has kept its marks."""
        me = self._io.me.name
        coverage = await self._read_unless_slow()
        if self._has_stopped or not coverage:
            return
        marks, self._newest_in_log_ms = coverage.marks_of(self._trio), coverage.newest_ms
        was_listed = self._is_known_as_listed() or self.is_caught_up
        last = self._compare_with_log(marks)
        run = self._run
        if run and last and self.is_caught_up and me in self._listed and _progress(last) >= self._confirmed:
            if self._has_read_log:
                return
            if last.started_ms < run.started_ms and not self._is_ahead(run):  # It caught up from its peers.
                self._run = self._spanning_pause(_believing_disk(run, self._intact_from_ms(last)), last)
                self._confirmed = _progress(last)
                self._has_read_log = True
                return
        if not (self._clock.is_settled and (self._is_time_confirmed() or self._is_dissolving)):
            return
        if not run or self.is_caught_up:  # Otherwise the store did not answer the last try at listing it.
            runs_ms = [mark.started_ms for mark in marks if mark.recorder in (me, OPERATOR)]
            run = self._start_run(self._intact_from_ms(last), after_ms=max(runs_ms, default=0))
            run = self._run = self._spanning_pause(run, last)
            ends = [each for each in marks if each.is_closing and each.recorder in (me, OPERATOR)]
            end = max(ends, key=lambda each: each.through_ms, default=None)
            if not (last or was_listed):  # So no earlier run has taken a stamp.
                run = self._run = replace(run, from_ms=0, intact_from_ms=0)
            elif end and end.from_ms < FOREVER_MS and not (was_listed or me in self._listed):
                # Nor has one since it closed, or was retired.
                intact_from_ms = min(run.intact_from_ms, end.through_ms)
                run = self._run = replace(run, from_ms=end.through_ms, intact_from_ms=intact_from_ms)
            self._confirmed = _progress(last)
        self._refuses_through_ms = FOREVER_MS
        self._has_read_log = False
        await self._send(run)
        # Settlers may not have waited for this trio until now, so it takes no stamp that any mark has passed.
        newest_ms = (await self._source.coverage(0)).newest_ms
        self._refuses_through_ms = max(run.started_ms, newest_ms, self._clock.now_ms() - CLOCK_ERROR_MS)
        self._has_read_log = True
        self._listed.add(me)
        self._closures.note_listed(me, run.started_ms)

    async def _mark(self) -> None:
        if not (self._run and self._has_read_log and self._clock.is_settled) or self._has_stopped:
            return
        # With no peer to confirm the time, it goes only as far as other marks have.
        now_ms = self._confirmed_now_ms() or min(self._clock.now_ms(), self._newest_in_log_ms + TRAIL_MS)
        shipped_ms = self._shipped_through_ms()
        through_ms = min(now_ms - TRAIL_MS, shipped_ms)
        if through_ms > self._run.through_ms:
            shipped_ms = self._shipped_by_trio_ms(min(now_ms, shipped_ms))
            self._run = replace(self._run, through_ms=through_ms, shipped_ms=shipped_ms)
            self._refuses_through_ms = max(self._refuses_through_ms, through_ms)
            self._learn_of_mark(through_ms)
            await self._send(self._run)

    def _shipped_by_trio_ms(self, own_ms: int) -> int:
        """Any two recorders have each saved fact between them. One that hears no peer holds up no call."""
        since_s = self._io.now_s() - _FRESH_BEAT_S
        words_ms = [beat.shipped_ms for beat, heard_s in self._beats.values() if heard_s > since_s]
        if not words_ms:
            return FOREVER_MS
        furthest_ms = sorted(each for each in (own_ms, *words_ms) if each is not None)[-2:]
        return max(furthest_ms[0], 1)  # A mark with 0 says nothing of it.

    async def _vouch_for_absent(self) -> None:
        """One that is left alone says that a peer with no mark has taken nothing, which holds until its first."""
        if self._has_read_log and not self._is_time_confirmed():
            for peer in self._never_listed:
                await self._shipper.mark(Mark(self._trio, peer, 0, 0, 0, 0, is_closing=True))

    async def _send(self, mark: Mark) -> None:
        """The disk must have a mark first, since a trio that restarts without the store has only its disks."""
        await self._write(_OnDisk(mark, self._confirmed, self._highest_mark_ms))
        self._last_sent = mark, await self._shipper.mark(mark)
        self._confirmed = _progress(mark)
        self._inherited = None

    async def _write(self, kept: _OnDisk) -> None:
        self._kept = kept
        async with self._writing:
            await self._disk.replace(MARK_FILE, msgspec.msgpack.encode(kept))
