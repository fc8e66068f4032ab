"""Watches a running store node's replicas, and ends its server as soon as one has lost something.

NATS takes a message that it cannot read for one that does not exist, often with no word in its log. So a process
beside it reads the files every second, and compares each replica with what it was a moment ago, and with the
peers'. It condemns nothing: the node starts again, its checksums are verified, and `rejoin` decides. It also
describes the replicas to the peers, through the server, which only those who hold the secret can reach.
"""

import asyncio
import gc
import logging
import os
import shutil
import signal
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec import Struct
from nats.aio.msg import Msg
from nats.errors import Error as NatsError
from nats.errors import NoRespondersError

from lanternfall.cluster.local.supervisor import die_with
from lanternfall.cluster.store import disk, eras, salvage
from lanternfall.cluster.store.peers import PeerStatus, ask_status, keeps_out, superseded_from
from lanternfall.cluster.store.queries import add_copies, step_down_if_mute, until_level
from lanternfall.cluster.store.replicas import Reader, Replica, Replicas, key_digest, streams_lacking
from lanternfall.cluster.store.roster import Roster, read_roster
from lanternfall.cluster.store.server import StoreSite, allow_direct_reads, lifelines
from lanternfall.cluster.store.streams import open_all
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import DISK_SIZES, StoreAway
from lanternfall.runtime.tls import key_for

_LOOK_S, _LOOK_AGAIN_S, _POLL_S = 1.0, 0.3, 0.1
_CPU_SHARE = 0.1
_EXCHANGE_S, _EXCHANGE_BYTES_PER_S = 2.0, 10_000
_STARTING_S, _ANSWER_S, _BEHIND_S = 2.0, 15.0, 3.0
_ASKING_S, _TWIN_LOOKS = 5.0, 30
_EVERY_KEEPER, _WITH_LOGS = "replicas.all", b"logs"


class Report(Struct):
    name: str = ""
    replicas: Replicas = {}
    roster: Roster = Roster()  # Only to one who asks this keeper alone.
    logs: dict[str, disk.LogPosition] = {}  # If asked: by Raft group.
    term_starts: dict[str, dict[int, int]] = {}  # The same.
    term_ends: dict[str, dict[int, int]] = {}
    dates: dict[str, tuple[int, int]] = {}  # See `Reader.dates_up_to`.
    notes: eras.Notes = {}  # With its logs, or to a keeper that lacks them.
    # From a node that waits, and votes on the list of streams. Its `logs` are those of its start.
    logs_now: dict[str, disk.LogPosition] = {}


def add_logs(report: Report, root: Path, reader: Reader, seqs: dict[str, int]) -> None:
    """As they are now, to a report whose replicas have just been read."""
    report.notes, report.dates = eras.read(root), reader.dates_up_to(seqs)
    last_seqs = {name: replica.last_seq for name, replica in report.replicas.items()}
    positions = disk.read_positions(root, last_seqs)
    report.term_starts, report.term_ends = disk.term_starts(root), disk.term_ends(root)
    in_use = disk.groups_of(root, set(last_seqs))
    report.logs = {group: each for group, each in positions.items() if each.last_index or group in in_use}


async def ask(
    site: StoreSite, address: str, name: str, *, with_logs: bool = False, seqs: dict[str, int] | None = None
) -> Report:
    """An empty report if that node has no keeper, as under 0.2.0."""
    connection = site.connection_to([address])
    question = (_WITH_LOGS + msgspec.msgpack.encode(seqs or {})) * with_logs
    async with connection.kept():
        while not connection.is_up:
            await rest(_POLL_S)
        for _ in range(round(_STARTING_S / _POLL_S)):
            with suppress(NoRespondersError):
                reply = await connection.client.request(_subject(name), question, _ANSWER_S)
                return msgspec.msgpack.decode(reply.data, type=Report)
            await rest(_POLL_S)
    return Report()


def report_request(site: StoreSite) -> bytes:
    """For a closed node's own port. A line of numbers follows."""
    return f"{key_for('store-replicas', site.secret)}?\n".encode()


async def ask_closed(site: StoreSite, address: str, seqs: dict[str, int]) -> Report | None:
    """A node that is not open has no keeper, and answers for itself. `None` if it could not be asked."""
    with suppress(OSError, msgspec.DecodeError):
        async with asyncio.timeout(_ANSWER_S):
            reader, writer = await asyncio.open_connection(*address.rsplit(":", 1))
            with closing(writer):
                await reader.readline()
                writer.write(report_request(site) + msgspec.json.encode(seqs) + b"\n")
                answer = await reader.read()  # 0.2.0 gives none.
                return msgspec.json.decode(answer or b"{}", type=Report)
    return None


async def reports_with_logs(site: StoreSite, seqs: dict[str, int] | None = None) -> list[Report]:
    """Of the peers that are open, and answer."""

    async def report_of(address: str) -> Report:
        with suppress(OSError, NatsError, StoreAway, msgspec.DecodeError):
            async with asyncio.timeout(_ANSWER_S):
                if (peer := await ask_status(address)) and peer.server_name:
                    return await ask(site, address, peer.server_name, with_logs=True, seqs=seqs)
        return Report()

    return [report for report in await asyncio.gather(*map(report_of, site.peers)) if report.name]


def has_other_dates(reader: Reader, theirs: dict[str, tuple[int, int]]) -> bool:
    """Whether a peer has another message under one of this disk's numbers. No one history has both."""
    mine = reader.dates_up_to({name: seq for name, (seq, _) in theirs.items()})
    return any(seq == theirs[name][0] and at_ns != theirs[name][1] for name, (seq, at_ns) in mine.items())


def has_left(report: Report, logs: eras.Logs, reader: Reader) -> bool:
    """Whether that peer's history and this disk's have parted. Dates tell where a note is missing."""
    is_noted = eras.left_at(logs, report.logs, report.notes) is not None
    return is_noted or has_other_dates(reader, report.dates)


def has_what_they_never_had(
    replicas: Replicas,
    logs: dict[str, disk.LogPosition],
    reader: Reader,
    reports: Sequence[Report],
    peers: int,
) -> bool:
    """For the streams and groups in which those peers have just committed without this node.

    Its disk may be of a history that the store has left, by being restored or made anew. A needless doubt costs
    only a copy.
    """
    if any(has_other_dates(reader, report.dates) for report in reports):
        return True
    if 2 * len(reports) < peers:  # None of these need have been among those that committed.
        return False
    for group, position in logs.items():
        if all(position.is_past(report.logs.get(group, disk.LogPosition())) for report in reports):
            return True
    return len(reports) > 1 and any(
        all(
            (theirs := report.replicas.get(name))
            and (theirs.last_seq < replica.last_seq or theirs.lacks_any(replica))
            for report in reports
        )
        for name, replica in replicas.items()
    )


def has_replaced_commits(root: Path, logs: dict[str, disk.LogPosition], reports: Sequence[Report]) -> bool:
    """Whether a peer has a later term where this disk has a confirmed entry. No one history has both."""
    committed = disk.committed_indexes(root)
    return any(
        (index := superseded_from(position, [report.term_starts.get(group, {}) for report in reports]))
        and index <= committed.get(group, 0)
        for group, position in logs.items()
    )


async def superseded_tails(site: StoreSite) -> dict[str, int]:
    """By Raft group, where a long run of entries begins that a later leader has replaced. Open peers say so."""
    tails = disk.long_tails(site.disk)
    reports = await reports_with_logs(site) if tails else []
    return {
        group: index
        for group, tail in tails.items()
        if (index := superseded_from(tail, [report.term_starts.get(group, {}) for report in reports]))
        and tail.last_index - index >= disk.LONG_TAIL
    }


def _subject(name: str) -> str:
    return f"replicas.{key_digest(name.encode())}"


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
        self._at_start = self._good = reader.read()  # The latest in which nothing was wrong.
        self._spoiled_at_start: set[Path] = set()
        self._reports: list[Report] = []  # The peers' answers to the last round.

    def become(self, may_be_behind: bool) -> NoReturn:
        try:
            for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):  # Its end would kill the server.
                signal.signal(number, signal.SIG_IGN)
            gc.freeze()
            die_with(self._server_pid)
            logging.disable()  # The threads that write the log were not forked.
            asyncio.run(self._keep(may_be_behind))
        except Exception as error:
            self._end_server(f"its keeper failed: {error!r}")
        finally:
            os._exit(0)

    def look(self) -> set[str]:
        """The streams that seem to have lost something. A server that is at work can make one seem so, briefly."""
        now = self._reader.read()
        spoiled = self._reader.spoiled_files() - self._spoiled_at_start
        spoiled |= self._reader.files_with_bad_checksums()
        suspects = {path.parents[1].name for path in spoiled} | streams_lacking(now, self._good)
        suspects |= {
            name for name, was in self._good.items() if now.get(name, Replica()).last_seq < was.last_seq
        }
        for report in self._reports:
            suspects |= streams_lacking(now, report.replicas)
        for name, replica in now.items():
            others = [report.replicas[name] for report in self._reports if name in report.replicas]
            if replica.is_outvoted(others, after_seq=self._at_start.get(name, Replica()).last_seq):
                suspects.add(name)
        # To catch up, NATS first deletes what the leader has deleted, and then fetches what has replaced it.
        behind = {name for name in suspects & now.keys() if self._is_catching_up(now[name])}
        if suspects == behind:
            self._good = now | {name: self._good[name] for name in behind & self._good.keys()}
            self._reader.accept(self._good)
        return suspects - behind

    def _is_catching_up(self, replica: Replica) -> bool:
        reached_seq = max(replica.last_seq, self._good.get(replica.name, replica).last_seq)
        groups = disk.groups_in(self._site.disk).items()
        return any(
            stream == replica.name and disk.snapshot_seq(group) > reached_seq for group, stream in groups
        )

    async def _keep(self, may_be_behind: bool) -> None:
        while os.getppid() == self._server_pid and not await ask_status(self._site.own_address):
            await rest(_POLL_S)  # A client that is refused waits two seconds.
        async with self._connection.kept(), asyncio.TaskGroup() as group:
            chores = (
                self._keep_exchanging,
                self._end_if_a_twin,
                self._make_way_if_behind,
                self._restart_if_superseded,
                self._restart_if_replayed,
                self._keep_every_stream_on_every_node,
                self._open_streams,
            )
            jobs = [group.create_task(chore()) for chore in chores]
            # After a crash NATS cuts each stream back to its snapshot, and replays the rest once there is a leader.
            await until_level(self._connection, self._site.name, self._reader.read, lambda _: None)
            self._spoiled_at_start = self._reader.spoiled_files()
            if may_be_behind:
                allow_direct_reads(self._site, self._server_pid)
            jobs.append(group.create_task(self._give_back()))
            await self._keep_looking()
            for job in jobs:
                job.cancel()

    async def _give_back(self) -> None:
        """Only a node that was vouched for gets this far with data that it has set aside."""
        if disk.leftovers(self._site.disk):
            await salvage.give_back(self._connection, self._site.disk, self._reader.read())

    async def _open_streams(self) -> None:
        """Makes the streams that the store lacks, and stamps the disk with the store's id."""
        await rest(self._site.rank * _LOOK_S)  # Any node may, but two at once only hinder each other.
        await open_all(self._connection)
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
                while True:
                    with suppress(StoreAway):
                        return self._site.admitted_at < await connection.ask_admitted_at()
                    await rest(_POLL_S)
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

    async def _restart_if_superseded(self) -> None:
        """Or the store would have no node to spare for minutes. `rejoin` drops all of those writes at once."""
        site, settled, before = self._site, dict[str, int](), set[str]()
        while True:
            await rest(_BEHIND_S)
            groups = set[str]()
            if (terms := disk.terms_heard_of(site.disk)) != settled:
                if all(tail.term >= terms.get(name, 0) for name, tail in disk.long_tails(site.disk).items()):
                    settled = terms
                elif all(await self._ask_peers()):  # Otherwise it could not come back.
                    groups = set(await superseded_tails(site))
            if groups & before:
                self._end_server("it has many writes that were never confirmed", "makes way")
            before = groups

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
                self._is_catching_up(replicas.get(name, Replica(name))) for name in streams
            ):
                continue  # The next server would replay it too.
            if all(await self._ask_peers()):  # Otherwise it could not come back.
                self._end_server(f"it has replayed a snapshot of {', '.join(sorted(streams))}", "makes way")
                return
            for name in streams:
                with suppress(StoreAway):
                    await step_down_if_mute(self._connection, name, self._site.name)

    async def _keep_every_stream_on_every_node(self) -> None:
        """0.2.0 made as many copies as the fleet said, and `rejoin` counts on one at every node."""
        count = len(self._site.client_addresses)
        while True:
            await rest(_LOOK_S)
            few = [name for name, each in self._good.items() if 0 < each.limits.num_replicas < count]
            if few and all(each and each.server_name for each in await self._ask_peers()):
                for name in few:
                    with suppress(StoreAway):
                        await add_copies(self._connection, name, count)

    async def _ask_peers(self) -> list[PeerStatus | None]:
        return await asyncio.gather(*map(ask_status, self._site.peers))

    async def _keep_looking(self) -> None:
        while os.getppid() == self._server_pid:
            started_s = time.thread_time()
            if suspects := self.look():
                await rest(_LOOK_AGAIN_S)
                if (suspects := suspects & self.look()) and await self._server_answers():
                    self._end_server(f"its copy of {', '.join(sorted(suspects))} has lost messages")
                    return
            await rest(max(_LOOK_S, (time.thread_time() - started_s) / _CPU_SHARE))

    async def _server_answers(self) -> bool:
        """One that is frozen denies nothing, and may have been frozen so that its disk can be worked on."""
        with suppress(StoreAway, NatsError, OSError):
            await self._connection.client.flush(timeout=1)
            return True
        return False

    async def _keep_exchanging(self) -> None:
        heard: list[Report] = []

        async def answer(request: Msg) -> None:
            report = Report(
                self._site.name, self._good if request.subject == _EVERY_KEEPER else self._reader.read()
            )
            if request.subject != _EVERY_KEEPER:
                report.roster = read_roster(self._site.disk, self._site.client_addresses)
            elif request.data:
                known = msgspec.msgpack.decode(request.data, type=set[int])
                report.notes = {
                    era: ends for era, ends in eras.read(self._site.disk).items() if era not in known
                }
            if request.data.startswith(_WITH_LOGS):
                seqs = msgspec.msgpack.decode(request.data.removeprefix(_WITH_LOGS), type=dict[str, int])
                add_logs(report, self._site.disk, self._reader, seqs)
            await request.respond(msgspec.msgpack.encode(report))

        async def tell_size(request: Msg) -> None:
            await request.respond(
                msgspec.json.encode({"size_bytes": shutil.disk_usage(self._site.disk).total})
            )

        async def hear(reply: Msg) -> None:
            if (report := msgspec.msgpack.decode(reply.data, type=Report)).name != self._site.name:
                heard.append(report)
                with suppress(OSError):
                    eras.add(self._site.disk, report.notes)

        while True:
            with suppress(StoreAway, NatsError, OSError):
                client = self._connection.client
                for subject in (_EVERY_KEEPER, _subject(self._site.name)):
                    await client.subscribe(subject, cb=answer)
                await client.subscribe(f"{DISK_SIZES}.{self._site.rank}", cb=tell_size)
                inbox = await client.subscribe(client.new_inbox(), cb=hear)
                while client.is_connected:
                    known = msgspec.msgpack.encode(list(eras.read(self._site.disk)))
                    await client.publish(_EVERY_KEEPER, known, inbox.subject)
                    size_bytes = len(msgspec.msgpack.encode(self._good))
                    await rest(max(_EXCHANGE_S, size_bytes / _EXCHANGE_BYTES_PER_S))
                    self._reports, heard[:] = heard[:], []
            await rest(_POLL_S)

    def _end_server(self, why: str, act: str = "stops") -> None:
        line = f"This store node {act}, to start again and be compared with the others: {why}\n"
        with suppress(OSError):
            os.write(2, line.encode())
        if os.getppid() == self._server_pid:
            os.kill(self._server_pid, signal.SIGKILL)
            os.kill(
                self._server_pid, signal.SIGTERM
            )  # A container's first process is immune to that SIGKILL.
