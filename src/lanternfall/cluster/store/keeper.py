"""Watches a running store node's replicas, and ends its server as soon as one has lost something.

NATS takes a message that it cannot read for one that does not exist, often with no word in its log. So a process
beside it reads the files every second, and compares each replica with what it was a moment ago, and with the
peers'. It condemns nothing: the node starts again, its checksums are verified, and `rejoin` or `lone_disk` decides.
It also describes the replicas to the peers, through the server, which only those who hold the secret can reach.
"""

import asyncio
import gc
import logging
import os
import shutil
import signal
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec
from nats.aio.msg import Msg
from nats.errors import Error as NatsError

from lanternfall.cluster.store import backlog, disk, eras, leftovers, quota, tails
from lanternfall.cluster.store.archive.service import ask_to_flush
from lanternfall.cluster.store.lookout import LOOK_AGAIN_S, Lookout
from lanternfall.cluster.store.pacer import say
from lanternfall.cluster.store.peers import PeerStatus, ask_status, keeps_out
from lanternfall.cluster.store.queries import add_copies, step_down, step_down_if_mute, until_level
from lanternfall.cluster.store.replicas import Reader, Replica
from lanternfall.cluster.store.reports import (
    SUMMARY_HEADER,
    WITH_LOGS,
    Report,
    add_logs,
    headers_with,
    subject_of,
    superseded_tails,
)
from lanternfall.cluster.store.roster import read_roster
from lanternfall.cluster.store.server import (
    ROUTES_ABOVE,
    StoreSite,
    allow_direct_reads,
    end_only_with,
    lifelines,
)
from lanternfall.cluster.store.streams import open_all
from lanternfall.cluster.store.summaries import Summary, abridged, summary_of
from lanternfall.config.fleet import Fleet
from lanternfall.runtime.process import rest
from lanternfall.runtime.relays import RelayNotice, notice_subject
from lanternfall.runtime.store import DISK_SIZES, TIMEOUT_S, StoreAway
from lanternfall.runtime.store_connection import StoreConnection, until_answered

_LOOK_S, _POLL_S = 1.0, 0.1
_CPU_SHARE = 0.1
_ARCHIVING_S = 10.0
_EXCHANGE_S, _EXCHANGE_BYTES_PER_S = 2.0, 10_000
_BEHIND_S = 3.0
_STALLED_S = TIMEOUT_S / 2  # A call waits for its own sync, and for the one that is under way.
_HOPELESS_S, _LONG_STALL_S = 3.0, 12.0
_SLOW_S, _SLOWER_BY, _SYNCS_KEPT = 0.2, 3, 3
_FIRST_SWEEP_S, _LAST_SWEEP_S = 2.0, 3600.0
_ASKING_S, _TWIN_LOOKS = 5.0, 30
_EVERY_KEEPER = "replicas.all"


def start(
    site: StoreSite,
    reader: Reader,
    *,
    may_be_behind: bool,
    unheard: Sequence[str],
    replays: int | None = None,
) -> None:
    """Call just before this process becomes the server. It forks, so that nothing need be read again."""
    keeper = Keeper(site, reader, os.getpid(), unheard, replays)
    with lifelines():  # Or the node would run on, and serve whatever became of its files.
        if os.fork() == 0:
            keeper.become(may_be_behind)


class Keeper:
    def __init__(
        self,
        site: StoreSite,
        reader: Reader,
        server_pid: int,
        unheard: Sequence[str] = (),
        replays: int | None = None,
    ) -> None:
        self._site, self._reader, self._server_pid = site, reader, server_pid
        self._unheard = unheard  # The peers that were silent when this node was let in.
        self._replays = replays  # The pipe from `watchdog`.
        self._connection = site.local_connection(site.own_address)
        self._lookout = Lookout(site.disk, reader)
        self._reports: list[Report] = []  # The peers' answers to the last round.
        self._syncs_s = deque([0.0], maxlen=_SYNCS_KEPT)  # How long the last few took.

    def become(self, may_be_behind: bool) -> NoReturn:
        try:
            end_only_with(self._server_pid)
            gc.freeze()
            logging.disable()  # The threads that write the log were not forked.
            asyncio.run(self._keep(may_be_behind))
        except Exception as error:
            self._end_server(f"its keeper failed: {error!r}")
        finally:
            os._exit(0)

    def look(self) -> set[str]:
        """The streams that seem to have lost something. A server that is at work can make one seem so, briefly."""
        return self._lookout.look([report.replicas for report in self._reports])

    async def _keep(self, may_be_behind: bool) -> None:
        while os.getppid() == self._server_pid and not await ask_status(self._site.own_address):
            await rest(_POLL_S)  # A client that is refused waits two seconds.
        if not self._site.peers:
            self._reader.read()  # NATS has just cut off any write that a crash left unfinished.
            self._lookout.excuse_recovery()
            async with self._connection.kept(), asyncio.TaskGroup() as group:
                pacing = group.create_task(self._follow_published_quota())
                await self._keep_looking()
                pacing.cancel()
            return
        async with self._connection.kept(), asyncio.TaskGroup() as group:
            chores = (
                self._keep_exchanging,
                self._end_if_a_twin,
                self._make_way_if_behind,
                self._drop_superseded,
                self._restart_if_replayed,
                self._step_down_if_stalled,
                self._keep_every_stream_on_every_node,
                self._open_streams,
                self._follow_published_quota,
            )
            jobs = [group.create_task(chore()) for chore in chores]
            if self._site.pacer_pid:
                jobs.append(group.create_task(backlog.keep_bounded(self._site, self._server_pid)))
            # After a crash NATS cuts each stream back to its snapshot, and replays the rest once there is a leader.
            await until_level(self._connection, self._site.name, self._reader.read, lambda _: None)
            self._lookout.excuse_recovery()
            if may_be_behind:
                allow_direct_reads(self._site, self._server_pid)
            jobs.append(group.create_task(self._sweep_leftovers()))
            await self._keep_looking()
            for job in jobs:
                job.cancel()

    async def _sweep_leftovers(self) -> None:
        """Deletes the data that was set aside, once it is known to be kept elsewhere, and warns of the rest."""
        wait_s = _FIRST_SWEEP_S
        while disk.leftovers(self._site.disk):
            with suppress(OSError):  # The server or the archiver may have removed a file that was being read.
                kept = await asyncio.to_thread(leftovers.sweep, self._site.disk)
                for folder, counts in kept.items():
                    say(leftovers.warning(self._site.disk / folder, counts))
            await rest(wait_s)
            wait_s = min(2 * wait_s, _LAST_SWEEP_S)

    async def _follow_published_quota(self) -> None:
        """Under `up` the links are those of the layout, and do not change."""
        site, notice = self._site, RelayNotice()

        def note(fleet: Fleet) -> None:
            nonlocal notice
            notice = quota.relay_notice(fleet, site.port + ROUTES_ABOVE)

        async def tell(request: Msg) -> None:
            await request.respond(msgspec.json.encode(notice))

        async def keep_telling() -> None:
            while True:
                with suppress(StoreAway, NatsError, OSError):
                    await (client := self._connection.client).subscribe(notice_subject(site.name), cb=tell)
                    while client.is_connected:
                        await rest(_LOOK_S)
                await rest(_POLL_S)

        if site.is_by_hand:
            await asyncio.gather(quota.follow_published(self._connection, site.disk, note), keep_telling())

    async def _open_streams(self) -> None:
        """Makes the streams that the store lacks, and stamps the disk with the store's id."""
        await rest(self._site.rank * _LOOK_S)  # Any node may, but two at once only hinder each other.
        await open_all(self._connection, lambda name: say(f"The stream {name} takes no writes yet"))
        while not disk.store_id(self._site.disk):
            await rest(_POLL_S)
        with suppress(OSError):
            disk.stamp(self._site.disk)

    async def _end_if_a_twin(self) -> None:
        """NATS takes two servers of one name for one voter. The later ends, and `rejoin` will refuse it."""
        site, unheard, looks_left = self._site, list(self._unheard), _TWIN_LOOKS
        while unheard and site.is_by_hand:
            answers = dict(zip(unheard, await asyncio.gather(*map(ask_status, unheard)), strict=True))
            unheard = [address for address, peer in answers.items() if not (peer and peer.server_name)]
            for address, peer in answers.items():
                if peer and peer.server_name == site.name:  # One that only waits refuses itself.
                    if not looks_left or not await self._was_first(address):  # The other may never ask.
                        self._end_server(f"the node at {address} is named {site.name} too")
                        return
                    looks_left -= 1
                    unheard.append(address)
            await rest(_LOOK_S)

    async def _was_first(self, address: str) -> bool:
        """False if the namesake there is still open and does not say."""
        connection = self._site.connection_to([address])
        with suppress(TimeoutError):
            async with asyncio.timeout(_ASKING_S), connection.kept():
                return self._site.admitted_at < await until_answered(connection.ask_admitted_at)
        return not ((peer := await ask_status(address)) and peer.server_name)

    async def _make_way_if_behind(self) -> None:
        """NATS takes two seconds to undo each unconfirmed write of a deposed leader, which meanwhile confirms none.

        A peer that waits for it to commit would wait as long. Once both wait, the later log goes first.
        """
        site, before = self._site, set[str]()
        while True:
            await rest(_BEHIND_S)
            groups = set[str]()
            if len(self._reports) < len(site.peers):
                answers = await asyncio.gather(*map(ask_status, [site.own_address, *site.peers]))
                statuses = [status for status in answers if status]
                if len(statuses) == len(answers) and not all(status.server_name for status in statuses):
                    logs = disk.read_positions(site.disk, {})
                    groups = groups.union(*(keeps_out(logs, status) for status in statuses))
            if groups & before:
                self._end_server("it is a term behind a node that waits for it", "makes way")
            before = groups

    async def _drop_superseded(self) -> None:
        """Or the store would have no node to spare for minutes. If `tails` fails, `rejoin` drops those writes."""
        site, settled = self._site, dict[str, int]()
        while True:
            await rest(_BEHIND_S)
            if (terms := disk.terms_heard_of(site.disk)) == settled:
                continue
            if all(tail.term >= terms.get(name, 0) for name, tail in disk.long_tails(site.disk).items()):
                settled = terms
            elif replaced := await superseded_tails(site):
                await tails.drop(site, replaced)
                # With a peer away, it could not come back.
                if replaced.keys() & await superseded_tails(site) and all(await self._ask_peers()):
                    self._end_server("it has many writes that were never confirmed", "makes way")

    async def _restart_if_replayed(self) -> None:
        """NATS replays a snapshot that it has no leader to catch up from, and may then never end its recovery.

        As that stream's leader it would answer no purge, which every read and every waiting peer needs.
        """
        told = b""
        while self._replays is not None:
            await rest(_LOOK_S)
            with suppress(BlockingIOError):
                told += os.read(self._replays, 2**16)
            if not (groups := told.decode().split()):
                continue
            held = disk.groups_in(self._site.disk).items()
            streams = {stream for group, stream in held if stream and group.name in groups}
            replicas = self._reader.read()
            if not streams or any(
                self._lookout.is_catching_up(replicas.get(name, Replica(name))) for name in streams
            ):
                continue  # The next server would replay it too.
            if all(await self._ask_peers()):  # Otherwise it could not come back.
                self._end_server(f"it has replayed a snapshot of {', '.join(sorted(streams))}", "makes way")
                return
            for name in streams:
                with suppress(StoreAway):
                    await step_down_if_mute(self._connection, name, self._site.name)

    async def _step_down_if_stalled(self) -> None:
        """An idle leader sends heartbeats without touching its disk, so no election comes if that disk stalls."""
        while True:
            await rest(_BEHIND_S)
            began_s = time.monotonic()
            syncing = asyncio.create_task(asyncio.to_thread(_sync, self._site.disk))
            leaving = asyncio.create_task(self._leave_peers_after(_LONG_STALL_S))
            syncing.add_done_callback(leaving.cancel)
            while not (await asyncio.wait([syncing], timeout=_STALLED_S))[0]:
                waited_s = time.monotonic() - began_s
                say(f"This store node's disk has not synced for {waited_s:.0f} s")
                if waited_s > _HOPELESS_S or self._is_slower_than_peers(waited_s):
                    await self._in_every_stream(step_down_if_mute)
            self._syncs_s.append(syncing.result())
            if (
                (least_s := min(self._syncs_s)) > _SLOW_S
                and self._reports
                and self._is_slower_than_peers(least_s)
            ):
                say(
                    f"This store node's syncs take {least_s:.1f} s, so it leaves the lead to its faster peers"
                )
                await self._in_every_stream(step_down)

    def _is_slower_than_peers(self, sync_s: float) -> bool:
        """Not if half of those that answer are about as slow, since an election would then gain nothing."""
        alike = sum(_SLOWER_BY * each.sync_s > sync_s for each in self._reports)
        return not alike or 2 * alike < len(self._reports)

    async def _in_every_stream(self, step: Callable[[StoreConnection, str, str], Awaitable[None]]) -> None:
        steps = (step(self._connection, name, self._site.name) for name in self._lookout.good)
        await asyncio.gather(*steps, return_exceptions=True)

    async def _leave_peers_after(self, wait_s: float) -> None:
        """A leader that is stuck in a write may answer no call to step down, and yet send heartbeats."""
        await rest(wait_s)
        while self._site.pacer_pid:
            os.kill(self._site.pacer_pid, signal.SIGUSR1)
            await rest(_LOOK_S)

    async def _keep_every_stream_on_every_node(self) -> None:
        """0.2.0 made as many copies as the fleet said, and `rejoin` counts on one at every node."""
        count = len(self._site.client_addresses)
        while True:
            await rest(_LOOK_S)
            few = [name for name, each in self._lookout.good.items() if 0 < each.limits.num_replicas < count]
            if few and all(each and each.server_name for each in await self._ask_peers()):
                for name in few:
                    with suppress(StoreAway):
                        await add_copies(self._connection, name, count)

    async def _ask_peers(self) -> list[PeerStatus | None]:
        return await asyncio.gather(*map(ask_status, self._site.peers))

    async def _keep_looking(self) -> None:
        def timed_look() -> tuple[set[str], float]:
            began_s = time.thread_time()
            return self.look(), time.thread_time() - began_s

        while os.getppid() == self._server_pid:
            suspects, took_s = await asyncio.to_thread(timed_look)
            if suspects:
                await rest(LOOK_AGAIN_S)
                await asyncio.to_thread(self.look)
                if (losses := self._lookout.losses()) and await self._server_answers():
                    if not self._site.peers:
                        await self._archive_what_it_has()
                    self._end_server("; ".join(losses))
                    return
            await rest(max(_LOOK_S, took_s / _CPU_SHARE))

    async def _archive_what_it_has(self) -> None:
        """A lone server's memory may hold the last copy of what its disk has lost."""
        with suppress(TimeoutError):
            async with asyncio.timeout(_ARCHIVING_S):
                await until_answered(ask_to_flush, self._connection, self._site.rank)

    async def _server_answers(self) -> bool:
        """One that is frozen denies nothing, and may have been frozen so that its disk can be worked on."""
        with suppress(StoreAway, NatsError, OSError):
            await self._connection.client.flush(timeout=1)
            return True
        return False

    async def _keep_exchanging(self) -> None:
        heard: list[Report] = []
        inbox = ""

        async def answer(request: Msg) -> None:
            if request.reply.startswith(inbox):  # It is this keeper's own round.
                return
            report = Report(self._site.name, self._lookout.good, sync_s=max(self._syncs_s))
            if request.subject != _EVERY_KEEPER:
                report.replicas = await asyncio.to_thread(self._reader.read)
                report.roster = read_roster(self._site.disk, self._site.client_addresses)
            elif request.data:
                known = msgspec.msgpack.decode(request.data, type=set[int])
                report.notes = {
                    era: ends for era, ends in eras.read(self._site.disk).items() if era not in known
                }
            if request.data.startswith(WITH_LOGS):
                seqs = msgspec.msgpack.decode(request.data.removeprefix(WITH_LOGS), type=dict[str, int])
                add_logs(report, self._site.disk, self._reader, seqs)
            if theirs := (request.headers or {}).get(SUMMARY_HEADER):
                summary = msgspec.json.decode(theirs, type=Summary)
                report.replicas = await asyncio.to_thread(abridged, report.replicas, summary)
            else:
                report.replicas = {name: each.merged() for name, each in report.replicas.items()}
            # `respond` would send the summary back.
            await self._connection.client.publish(request.reply, msgspec.msgpack.encode(report))

        async def tell_size(request: Msg) -> None:
            await request.respond(
                msgspec.json.encode({"size_bytes": shutil.disk_usage(self._site.disk).total})
            )

        async def hear(reply: Msg) -> None:
            if (report := msgspec.msgpack.decode(reply.data, type=Report)).name != self._site.name:
                heard.append(report)
                if (trip_s := time.monotonic() - int(reply.subject.rpartition(".")[2]) / 1000) > TIMEOUT_S:
                    say(f"A round trip to {report.name} took {trip_s:.1f} s, so calls time out")
                with suppress(OSError):
                    eras.add(self._site.disk, report.notes)

        while True:
            with suppress(StoreAway, NatsError, OSError):
                inbox = (client := self._connection.client).new_inbox()
                for subject in (_EVERY_KEEPER, subject_of(self._site.name)):
                    await client.subscribe(subject, cb=answer)
                await client.subscribe(f"{DISK_SIZES}.{self._site.rank}", cb=tell_size)
                await client.subscribe(f"{inbox}.*", cb=hear)
                while client.is_connected:
                    known = msgspec.msgpack.encode(list(eras.read(self._site.disk)))
                    began_s = time.process_time()
                    headers = headers_with(await asyncio.to_thread(summary_of, self._lookout.good))
                    await client.publish(
                        _EVERY_KEEPER, known, f"{inbox}.{1000 * time.monotonic():.0f}", headers
                    )
                    # Each peer does as much work to answer.
                    await rest(
                        max(_EXCHANGE_S, len(self._site.peers) * (time.process_time() - began_s) / _CPU_SHARE)
                    )
                    size_bytes = max(map(len, map(msgspec.msgpack.encode, [headers, *heard])))
                    await rest(max(size_bytes / _EXCHANGE_BYTES_PER_S - _EXCHANGE_S, 0))
                    self._reports, heard[:] = heard[:], []
            await rest(_POLL_S)

    def _end_server(self, why: str, act: str = "stops") -> None:
        say(f"This store node {act}, to start again and be compared with the others: {why}")
        if os.getppid() == self._server_pid:
            os.kill(self._server_pid, signal.SIGKILL)
            os.kill(self._server_pid, signal.SIGTERM)  # A container's first process ignores SIGKILL.


def _sync(root: Path) -> float:
    """Returns its time. It writes in place, since a draft that came and went would fail a copy of the disk."""
    began_s = time.monotonic()
    with suppress(OSError), open(os.open(root / "synced", os.O_WRONLY | os.O_CREAT, 0o600), "wb", 0) as file:
        file.write(b"\n")
        os.fsync(file.fileno())
    return time.monotonic() - began_s
