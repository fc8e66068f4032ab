"""Gives every request of the old log a verdict, whose answer is the one that the old release gave or would give.

It may be killed at any point, and run again or on several machines at once. Only a request's first verdict counts,
for look-ups and for usage, and every run works out the same verdict from what is in the store. But the log may
have dropped that first verdict, so a run also leaves out what earlier ones are known to have copied. Nothing old is
deleted.

A request with no final answer is settled only once the store has the leftovers of every scheduler that was killed,
since one of them may hold its completion. Until then only the final answers are copied.
"""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.config.errors import InputError
from lanternfall.migrations.request_log import answers, leftovers, watermarks
from lanternfall.migrations.request_log.fleet import NOT_KNOWN, read_fleet
from lanternfall.migrations.request_log.ids import Owners, RequestId
from lanternfall.migrations.request_log.pages import STREAM, Page, Shard, has_messages_after, patiently
from lanternfall.migrations.request_log.records import decisive
from lanternfall.migrations.request_log.watermarks import Watermark, Watermarks
from lanternfall.records.facts import pack
from lanternfall.records.log import Log
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.verdicts import Verdict, append_verdicts
from lanternfall.runtime.archive import stream_names
from lanternfall.runtime.node import CONTROL_TABLE
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreConnection, Table

_PROGRESS = "migrated/request-log"
_PAGES_AT_ONCE = 16
_CONNECTING_S = 30.0  # A wrong address or secret should not take minutes to show.


@dataclass
class Report:
    statuses: Counter[str] = field(default_factory=Counter)  # Of the verdicts that this run wrote.
    leftover_records: int = 0
    expired: int = 0  # Requests whose first records the store had dropped. Their look-ups already failed.
    without_tenant: int = 0
    awaited: list[str] = field(default_factory=list)  # Killed schedulers whose disks have not been read.


class _Progress(Struct, tag=1):
    """It is stored, and its tag is the format's version. It holds for runs with the same first two fields."""

    leftovers_through: int = 0
    settles_all: bool = False
    through: dict[str, int] = {}  # By stream: every page that ends by this number has been copied.
    is_done: bool = False
    earlier: list["_Progress"] = []  # What other runs had copied before.

    def then(self, leftovers_through: int = 0, *, settles_all: bool = False) -> "_Progress":
        """Returns the progress of a pass that starts afresh."""
        last = [replace(self, earlier=[])] if self.through or self.is_done else []
        return _Progress(leftovers_through, settles_all, earlier=self.earlier + last)


async def migrate(
    connection: StoreConnection,
    records: Log,
    secret: bytes,
    disks: Path | None,
    *,
    give_up_on: Collection[str] = (),
) -> Report:
    """`disks` holds this machine's nodes' folders. Raises `StoreAway` if the store stays away for two minutes."""
    report, control = Report(), Table(connection, CONTROL_TABLE)
    names = await patiently(partial(stream_names, connection), _CONNECTING_S)
    streams = [name for name in names if STREAM.fullmatch(name)]
    here = {disk.name: disk for disk in disks.glob("*")} if disks else {}
    with_files = {name for name, disk in here.items() if leftovers.files_on(disk)}
    if not (streams or with_files or leftovers.STREAM in names):
        return report
    stored = (await patiently(partial(control.get, _PROGRESS))).value
    progress = msgspec.json.decode(stored, type=_Progress) if stored else _Progress()
    copied = {stream: progress.through.get(stream, 0) for stream in streams}
    if leftovers.STREAM in names:
        copied[leftovers.STREAM] = progress.leftovers_through
    for stream, through in copied.items():  # The old release may have run again, or a run have been killed.
        if progress.is_done and await has_messages_after(connection, stream, through):
            progress = progress.then()
    marks = await patiently(partial(Watermarks.read, connection))
    if progress.is_done and progress.settles_all and not (with_files or await _awaited(connection, marks)):
        return report
    fleet = await patiently(partial(read_fleet, control))
    if marks.unstopped():
        await _refuse_if_running(connection, marks)
    marks.entries |= dict.fromkeys(fleet.schedulers - marks.entries.keys(), Watermark())
    if strangers := {*give_up_on} - marks.entries.keys():
        raise InputError(f"the old request log knows no scheduler named {min(strangers)}")
    for name in sorted(with_files | (marks.unstopped() & here.keys())):
        run = marks.entries.get(name, Watermark())
        report.leftover_records += await leftovers.ship(connection, here[name], run)
    for name in give_up_on:
        await patiently(partial(leftovers.note_taken, connection, name, marks.entries[name]))
    report.awaited = await _awaited(connection, marks)
    await _Run(connection, records, fleet.model, Owners(secret, fleet.tenants), marks, report).copy(
        streams, progress
    )
    return report


async def _awaited(connection: StoreConnection, marks: Watermarks) -> list[str]:
    return [
        name
        for name in sorted(marks.unstopped())
        if not await patiently(partial(leftovers.is_taken, connection, name, marks.entries[name]))
    ]


async def _refuse_if_running(connection: StoreConnection, before: Watermarks) -> None:
    await rest(1.5 * watermarks.REPORT_S)
    after = await patiently(partial(Watermarks.read, connection))
    if running := sorted(name for name, entry in after.entries.items() if entry != before.entries.get(name)):
        raise InputError(f"{running[0]} still runs the earlier release; stop every scheduler, and try again")


class _Run:
    def __init__(
        self,
        connection: StoreConnection,
        records: Log,
        model: str,
        owners: Owners,
        marks: Watermarks,
        report: Report,
    ) -> None:
        self._connection, self._records, self._marks, self._report = connection, records, marks, report
        self._model = model
        self._owners = owners
        self._left: dict[int, list[bytes]] = {}
        self._earlier: list[
            tuple[_Progress, dict[int, list[bytes]]]
        ] = []  # Each with the leftovers that it had.

    async def copy(self, streams: list[str], earlier: _Progress) -> None:
        connection = self._connection
        progress = earlier.then(settles_all=not self._report.awaited)
        if leftovers.STREAM in await patiently(partial(stream_names, connection)):
            progress.leftovers_through, self._left = await leftovers.read(connection)
        if (earlier.leftovers_through, earlier.settles_all) == (
            progress.leftovers_through,
            progress.settles_all,
        ):
            progress = earlier
        if progress.is_done:
            return
        for each in progress.earlier:
            left = (
                (await leftovers.read(connection, each.leftovers_through))[1]
                if each.leftovers_through
                else {}
            )
            self._earlier.append((each, left))
        shards = [await Shard.survey(connection, stream, self._marks) for stream in streams]
        for shard in shards:
            async for through, pages in shard.pages(connection, progress.through.get(shard.stream, 0)):
                await map_concurrently(partial(self._copy_page, shard), pages, _PAGES_AT_ONCE)
                progress.through[shard.stream] = through
                await self._save(progress)
        # Nothing shows which shard a page that is only in the leftovers belongs to, so each one's doubts count.
        any_shard = Shard("", whole_since_ms=max((shard.whole_since_ms for shard in shards), default=0))
        any_shard.unbacked = set().union(*(shard.unbacked for shard in shards))
        unstored = [Page(n) for n in self._left if not any(n in shard.last_seqs for shard in shards)]
        await map_concurrently(partial(self._copy_page, any_shard), unstored, _PAGES_AT_ONCE)
        progress.is_done = True
        await self._save(progress)

    async def _save(self, progress: _Progress) -> None:
        control = Table(self._connection, CONTROL_TABLE)
        await patiently(partial(control.put, _PROGRESS, msgspec.json.encode(progress)))

    async def _copy_page(self, shard: Shard, page: Page) -> None:
        verdicts = [self._verdict(*each) for each in self._answers(shard, page)]
        await patiently(partial(append_verdicts, self._records, page.number, list(map(pack, verdicts))))
        self._report.statuses.update(verdict.status for verdict in verdicts)

    def _answers(self, shard: Shard, page: Page) -> list[tuple[RequestId, answers.Answer]]:
        stored, is_intact = page.requests()
        left, _ = Page(page.number, self._left.get(page.number, [])).requests()
        found = []
        copied = self._copied(shard, page)
        for request in (RequestId.read(each) for each in stored | left if each not in copied):
            is_whole = is_intact and request.arrived_ms >= shard.whole_since_ms
            # Nothing that comes after an outcome counts, so the leftovers' outcomes go last.
            more = sorted(left.get(request.id, ()), key=lambda record: decisive([record]) is not None)
            records = [*stored.get(request.id, ()), *more]
            if not is_whole and answers.is_cut_short(records):
                self._report.expired += 1
            elif answer := answers.given_answer(request, stored.get(request.id, [])):
                found.append((request, answer))
            elif not self._report.awaited:
                doubted = self._marks.unaccounted_for(request) | shard.unbacked
                found.append((request, answers.last_answer(request, records, doubted, is_whole)))
        return found

    def _copied(self, shard: Shard, page: Page) -> set[str]:
        """Returns the page's requests that earlier passes gave their verdicts."""
        copied: set[str] = set()
        for progress, left in self._earlier:
            through = progress.through.get(shard.stream, 0)
            if progress.is_done or 0 < shard.last_seqs.get(page.number, 0) <= through:
                stored, _ = page.as_of(through).requests()
                if progress.settles_all:
                    copied |= {*stored, *Page(page.number, left.get(page.number, [])).requests()[0]}
                else:
                    copied |= {
                        each for each in stored if answers.given_answer(RequestId.read(each), stored[each])
                    }
        return copied

    def _verdict(self, request: RequestId, answer: answers.Answer) -> Verdict:
        tenant, usage = self._owners.of(request.id), answer["usage"]
        self._report.without_tenant += tenant is None
        return Verdict(
            id=request.id,
            arrived_ms=request.arrived_ms,
            tenant=tenant or NOT_KNOWN,
            model=self._model,
            status=answer["status"],
            reason=answer["finish_reason"] or answer["error"] or "",
            prompt_tokens=usage["prompt_tokens"],
            cached_tokens=usage["prompt_tokens_details"]["cached_tokens"],
            completion_tokens=usage["completion_tokens"],
            is_in_doubt=answer.get("usage_in_doubt", False),
            answer=msgspec.json.encode(answer),
        )
