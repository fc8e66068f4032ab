"""Keeps a store node that has just started out of Raft elections, for as long as its vote could lose a write.

A write is confirmed once two of three nodes have it. If one of those loses it, its vote can elect the third,
which never had it. No node can tell whether its disk has lost writes, so none is trusted at the start. In each
Raft group, a node stays out until one of two things is true:

- The others have committed without it. They then both hold all that was ever confirmed.
- Every node has answered, and one that is still out has a log no later than its own. The two that are in then
  hold whatever the third does, and neither can be elected without the other.

(A node also joins where its peers all run, have too few whole replicas to commit, and have nothing that it lacks.)

The second rule lets in all but one node of each group, so the first soon holds for that one. Five nodes work alike,
with two left out. A node that is in only some groups runs a restricted server, which is deaf to the rest (its
routes drop their messages), and which no client can find. A node with a blank disk, or with one that lacks messages
which another has, copies everything before it counts as in. A store that starts from cold takes its terms from
the clock, so that if it was restored, no disk of the history that it has left has a later log.
`docs/guarantees.md` has the whole argument.
"""

import asyncio
import hmac
import logging
import os
import secrets
import signal
import sys
import time
from collections.abc import Callable, Collection, Coroutine, Sequence
from contextlib import closing, nullcontext, suppress
from dataclasses import replace
from pathlib import Path
from typing import NoReturn

import msgspec
from nats.errors import Error as NatsError

from lanternfall.cluster.local.layout import bind_host_for, lock, saying_why_it_cannot_run
from lanternfall.cluster.store import disk, eras, keeper, room, salvage
from lanternfall.cluster.store.archive import process as archiver
from lanternfall.cluster.store.archive.options import ArchiveOptions
from lanternfall.cluster.store.disk import ERA_TERMS, META_GROUP, LogPosition, require_capacity, wait_for_room
from lanternfall.cluster.store.eras import era_of
from lanternfall.cluster.store.monitor import hang_up
from lanternfall.cluster.store.peers import (
    DiskStatus,
    Loan,
    PeerStatus,
    any_waits_with_data,
    ask_status,
    awaits_leftovers,
    choose_loan,
    cold_era,
    groups_gone_on,
    groups_that_need,
    groups_to_join,
    holds_all,
    keep_clients_out,
    known_groups,
    may_have_to_lend,
    may_learn_first,
    may_need_a_lender,
    most_run,
    must_start_again,
    need_a_damaged_vote,
    restarts_before,
    stand_in_for_running,
    terms_of_learners,
)
from lanternfall.cluster.store.queries import commit_to_all, list_streams, others_have_any, until_level
from lanternfall.cluster.store.replicas import Reader, Replicas, sole_copies, streams_doubled, streams_lacking
from lanternfall.cluster.store.roster import Roster, objection, read_roster, voter_id
from lanternfall.cluster.store.server import (
    RestrictedServer,
    StoreSite,
    become_server,
    behind_our_monitor,
    catch_up_bytes_in,
    relay,
    restricted_server,
    stores_served_by,
    verify_checksums,
    was_run_by_older_release,
)
from lanternfall.cluster.store.watchdog import watch_this_process
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import STORE_COUNTS, Fleet
from lanternfall.records.jetstream import MIN_LIVE_BYTES, disk_bytes
from lanternfall.runtime.process import log_to, rest
from lanternfall.runtime.store import TIMEOUT_S, StoreAway, StoreConnection
from lanternfall.runtime.tls import Tls, key_for

log = logging.getLogger(__name__)

_POLL_S = 0.2
MAX_CALLERS = 64
_COMPARING_S = 15.0  # To fetch a peer's replicas across a slow link.
_STRANDED_S, _LENDING_S, _DECIDING_S, _ELECTING_S = 3.0, 30.0, 2.0, 6.0
_TURN_S, _REDIAL_S = 5.0, 1.5  # NATS dials a peer that has restarted within about a second.
_LEAP_TERMS = 2**30
_IS_DAMAGED = "this disk is damaged; it will be replaced by a copy of the others"
_IS_OF_ANOTHER_HISTORY = "this disk has writes that the others do not know, as if they had been restored"
_ROUTES_ABOVE = 2000  # As NATS's usual 6222 is above its 4222.


def become_store(site: StoreSite) -> NoReturn:
    lock_disk(site.disk)
    room.make_if_full(site.disk)
    wait_for_room(site.disk)
    replays = watch_this_process(site.log_file, disk.damage_note(site.disk) if site.peers else None)
    disk.drop_old_voucher(site.disk)
    disk.lift_nested_leftovers(site.disk)
    admission = Admission(site)
    if site.peers and not disk.is_vouched_for(site.disk):
        asyncio.run(admission.run())
    elif site.peers and (era := disk.found_if_vouched_for(site.disk)):
        eras.begin(site.disk, era, [])
    disk.seal(site.disk)
    archiver.start(site)
    site = behind_our_monitor(site)
    if site.peers:
        reached_seqs = sum(replica.last_seq for replica in admission.reader.read().values())
        site = replace(site, admitted_at=(reached_seqs, time.time_ns()))
        keeper.start(
            site,
            admission.reader,
            may_be_behind=admission.may_be_behind,
            unheard=admission.me.absent,
            replays=replays,
        )
    become_server(site, may_be_behind=admission.may_be_behind)


def lock_disk(folder: Path) -> None:
    """The server that this process becomes holds the lock too."""
    os.set_inheritable(lock(folder / "lock", f"a store node is already running on {folder}"), True)


class Admission:
    """One node's way from its start to its place in the store."""

    def __init__(self, site: StoreSite) -> None:
        self.site, self.reader = site, Reader(site.disk)
        self.me = PeerStatus(DiskStatus.OLD if disk.has_data(site.disk) else DiskStatus.BLANK, site.rank)
        self.me.name, self.me.roster = site.name, read_roster(site.disk, site.client_addresses)
        self.me.era, self._cold_era = disk.current_era(), 0
        self.replicas: Replicas | None = None  # As they were at the start, once they have been read.
        self.may_be_behind = False  # When it is let in.
        self._has_lost = False  # Something that a peer has, and that its own Raft logs cannot give it again.
        self._peers: list[PeerStatus] = []  # As all last answered.
        self._logs_seen: dict[str, dict[str, LogPosition]] = {}  # By address: the last that each has shown.
        self._callers: list[asyncio.StreamWriter] = []  # Oldest first.
        self._left_behind: set[str] = set()  # The peers that waited with disks of a history that was left.
        self._was_left = False  # This is such a disk.
        self._strays: set[str] = set()  # Then, its Raft groups that are no part of the store's history.
        self._has_lent = False  # Its vote. What the others have just committed may have needed it.
        self._on_routes = asyncio.Lock()  # For a relay or a loan. Peers refuse a second server of one name.
        self._replicas_request = f"{key_for('store-replicas', site.secret)}\r\n".encode()
        self._dates_request = keeper.report_request(site)  # As long.

    async def run(self) -> None:
        site = self.site
        # The port is open from the first, or a liveness probe would kill a node that has much to read.
        async with await asyncio.start_server(self._greet, site.bind_host, site.port, reuse_address=True):
            await self.examine()
            log.warning("waiting for the other store nodes, since this disk may be %s", self.me.disk_status)
            if await _first_of(self._rejoin_or_copy(), self._until_vouched_for()):
                # The operator may be wrong, and a peer that is away may have used the terms that come next.
                terms, leap = disk.terms_heard_of(site.disk), _LEAP_TERMS + secrets.randbelow(_LEAP_TERMS)
                floor = self.me.era * ERA_TERMS
                disk.pass_terms(site.disk, {group: max(term, floor) + leap for group, term in terms.items()})
            self.reader.accept(await asyncio.to_thread(self.reader.read))
            disk.seal(site.disk)
        log.info("admitted")

    async def examine(self) -> None:
        site, me, status = self.site, self.me, DiskStatus.BLANK
        me.wait_for("its own disk to be read")
        replicas: Replicas = {}
        if disk.is_half_learned(site.disk) and disk.damage_note(site.disk).exists():
            log.error(_IS_DAMAGED)
            disk.set_aside(site.disk, "half-learned")
        elif disk.has_data(site.disk) and disk.damage_note(site.disk).exists():
            status = DiskStatus.DAMAGED
        elif disk.is_sealed(site.disk):
            if was_run_by_older_release(site.disk):  # It noted no floors, so what has gone is taken on trust.
                self.reader.accept(await asyncio.to_thread(Reader(site.disk).read))
            disk.drop_indexes(site.disk)
            await asyncio.to_thread(disk.mend_header_lengths, site.disk)
            await verify_checksums(site)
            found = await asyncio.to_thread(self.reader.read_with_logs)
            positions = await asyncio.to_thread(self._read_positions, found)
            if positions.get(META_GROUP, LogPosition()).last_index:
                status, me.positions, replicas = DiskStatus.OLD, positions, found
        self._note_what_is_left()
        me.disk_status, self.replicas = status, replicas

    async def _greet(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Anyone may call, so only a few may stay, and not for long. The oldest makes way."""
        if len(self._callers) >= MAX_CALLERS:
            hang_up(self._callers.pop(0))
        self._callers.append(writer)
        # Python 3.11 logs an exception for each handler that is cancelled, as these are on admission.
        with suppress(OSError, asyncio.CancelledError):
            writer.write(bytes(self.me))
            async with asyncio.timeout(TIMEOUT_S):
                request = await reader.read(len(self._replicas_request))
                if hmac.compare_digest(request, self._dates_request):
                    seqs = msgspec.json.decode(await reader.readline() or b"{}", type=dict[str, int])
                    writer.write(b" ")  # If the rest fails, it must not pass for the silence of 0.2.0.
                    writer.write(msgspec.json.encode(await self._report(seqs)))
                    request = b""
            if request:  # 0.2.0 asks for something else.
                is_ours = hmac.compare_digest(request, self._replicas_request)
                writer.write(msgspec.json.encode(self.replicas if is_ours else {}))
            writer.close()
            async with asyncio.timeout(_COMPARING_S):
                await writer.wait_closed()
        hang_up(writer)
        self._callers = [each for each in self._callers if each is not writer]

    async def _report(self, seqs: dict[str, int]) -> keeper.Report:
        """Once it runs, its logs grow, so it says what a keeper would. Only then does it give its name."""
        root = self.site.disk
        if not self.me.runs:
            report = keeper.Report(
                logs=self.me.logs, dates=self.reader.dates_up_to(seqs), notes=eras.read(root)
            )
            if self.me.votes_on_streams:
                report.logs_now = await asyncio.to_thread(self._read_logs_now)
            return report
        report = keeper.Report(self.site.name, await asyncio.to_thread(self.reader.read))
        keeper.add_logs(report, root, self.reader, seqs)
        report.replicas = {name: each for name, each in report.replicas.items() if not each.limits.is_table}
        return report

    def _read_logs_now(self) -> dict[str, LogPosition]:
        """Its replicas were whole at its start. To say so still can only keep a vote from an earlier log."""
        root = self.site.disk
        in_use = disk.groups_of(root, {folder.name for folder in disk.streams_in(root)})
        return {
            group: each._replace(looks_whole=bool(each.last_index))
            for group, each in self._read_positions({}).items()
            if each.last_index or group in in_use
        }

    async def _until_vouched_for(self) -> None:
        while not (disk.is_vouched_for(self.site.disk) and await self._may_take_the_word()):
            await rest(_POLL_S)
        self.may_be_behind = True

    async def _may_take_the_word(self) -> bool:
        """Not if a peer shows that the operator is wrong, or will be able to tell once it is open."""
        site, me = self.site, self.me
        if META_GROUP not in me.logs or me.disk_status != DiskStatus.OLD:
            return True
        if reports := await keeper.reports_with_logs(site, self._last_seqs()):
            logs = {group: position for group, position in me.logs.items() if group not in me.joined}
            is_wrong = any(keeper.has_left(each, me.logs, self.reader) for each in reports)
            if is_wrong or keeper.has_replaced_commits(site.disk, logs, reports):
                log.error(
                    "`vouched` is refused: the store was restored or made anew since this disk was in it"
                )
                disk.drop_old_voucher(site.disk)
                return False
        else:
            for peer in (await self._ask_peers()).values():
                if peer.disk_status == DiskStatus.OLD and era_of(peer.logs) > era_of(me.logs):
                    me.wait_for(f"{peer.name} to open or be vouched for too, since its disk is later")
                    return False
        voters = [me.logs, *(each.logs for each in reports)]
        eras.amend(site.disk, {era for each in reports for era in each.notes}, voters, len(site.peers) + 1)
        eras.begin(site.disk, me.era, [*voters, *self._logs_seen.values()])
        return True

    async def _require_a_place(self) -> None:
        """It could get no further without most of its peers, so it costs nothing to wait for their word."""
        site = self.site

        async def roster_of(address: str, peer: PeerStatus) -> Roster:
            with suppress(OSError, NatsError, StoreAway, msgspec.DecodeError):
                async with asyncio.timeout(_COMPARING_S):
                    if peer.server_name:
                        return (await keeper.ask(site, address, peer.server_name)).roster
            return peer.roster

        self.me.wait_for("most of the other store nodes")
        while 2 * len(peers := await self._ask_peers()) <= len(site.peers):
            await rest(_POLL_S)
        rosters = dict(zip(peers, await asyncio.gather(*map(roster_of, peers, peers.values())), strict=True))
        if why := objection(site.name, site.rank, site.client_addresses, rosters):
            raise InputError(why)

    async def _rejoin_or_copy(self) -> None:
        me = self.me
        if self.site.is_by_hand and voter_id(self.site.name) not in me.roster.voters:
            await self._require_a_place()
        if me.disk_status == DiskStatus.DAMAGED:  # NATS cannot read its logs, so they cannot be compared.
            log.error(_IS_DAMAGED)
            await self._commit_through_peers()
        while me.disk_status == DiskStatus.OLD:
            if await self._rejoin():
                return await self._catch_up()
            log.error(_IS_DAMAGED)
            me.disk_status, me.positions, me.joined = DiskStatus.DAMAGED, {}, set()
            waits = self._until_stuck(), self._commit_through_peers(), self._until_superfluous()
            if await _first_of(*waits) == 0:
                me.disk_status, me.has_compared = DiskStatus.OLD, False
                self.replicas = await asyncio.to_thread(self.reader.read_with_logs)
                me.positions = await asyncio.to_thread(self._read_positions, self.replicas)
        if me.disk_status == DiskStatus.DAMAGED:
            await self._set_aside("damaged")
            me.disk_status = DiskStatus.BLANK
        while True:
            self._has_lent = False
            waits = self._commit_through_peers(), self._until_needed(), self._rescue_stranded()
            if await _first_of(*waits) == 0:
                if self._has_lent and disk.lacks_seal(self.site.disk):
                    continue  # They must commit once more, without its vote.
                await self._set_aside_unsealed()
            if await self._learn():  # Until then, peers must not count on it for a majority.
                return None

    async def _rejoin(self) -> bool:
        """Returns once the node may vote in every group, or with False if it turns out to have lost messages."""
        site, me, replicas = self.site, self.me, self._up_to_snapshots()
        groups, heard_of, makes_way = known_groups(me), set[str](), False
        used_terms: dict[str, int] = {}

        async def until_more_to_join() -> None:
            nonlocal makes_way
            ask_at_s = time.monotonic() + _STRANDED_S
            while True:
                peers = await self._hear_all()
                heard_of.update(known_groups(*peers))
                if not me.has_compared:
                    me.has_compared = await self._compare(dict(zip(site.peers, peers, strict=True)))
                    await rest(0 if me.has_compared else _POLL_S)
                    continue
                more, running = groups_to_join(me, peers, heard_of), sum(peer.runs for peer in peers)
                if time.monotonic() > ask_at_s and running and not self._has_lost:
                    if 2 * running <= len(peers):  # Too few for a lender. They may have a stream that is new.
                        heard_of.update(*(await self._logs_of_open_peers()).values())
                    elif running == len(peers) == len(logs := await self._logs_of_open_peers()):
                        more |= groups_that_need(me.positions, list(logs.values()))
                    ask_at_s = time.monotonic() + _STRANDED_S
                more -= me.joined
                # If it joined, it might lead, and deny what it has lost.
                if (more or self._was_left) and await self._can_make_way(peers):
                    makes_way = True
                    return
                if more:
                    groups.update(heard_of)
                    for group, term in terms_of_learners(peers, more).items():
                        used_terms[group] = max(term, self._cold_era * ERA_TERMS)
                    me.joined |= more
                    log.info("joining these Raft groups first", extra={"groups": sorted(me.joined)})
                    return
                await rest(_POLL_S)

        async def until_asked_to_lend() -> None:
            await rest(_ELECTING_S)
            await self._find_stranded()

        async def commit_where_needed(connection: StoreConnection) -> set[str]:
            """A group in which it votes already may be waiting for a lender, which needs this one open."""
            spared, committed = sole_copies(replicas), set[str]()
            if not self._has_lost and any(may_have_to_lend(peer, me.joined) for peer in self._peers):
                with suppress(TimeoutError):
                    async with asyncio.timeout(2 * _ELECTING_S):
                        return await commit_to_all(connection, me.wait_for, spared, committed)
                groups_here = disk.groups_in(site.disk).items()
                spared |= {stream for group, stream in groups_here if stream and group.name in me.joined}
            return await commit_to_all(connection, me.wait_for, spared, committed)

        async def commit_and_compare(server: RestrictedServer | None) -> None:
            connection = server.connection() if server else site.connection_to(site.peers)
            async with connection.kept():
                streams = await commit_where_needed(connection)
                while not await self._compare(await self._ask_peers()):
                    await rest(_POLL_S)
            self._has_lost = self._has_lost or await self._is_of_another_history(streams)
            # In a table, comparing cannot tell a key that was lost from one whose successor has expired.
            tables = [each for each in replicas.values() if each.name in streams and each.limits.is_table]
            gaps = [(table.name, gap) for table in tables for gap in table.gaps]
            connection = server.system_connection() if server else connection
            async with connection.kept():
                self._has_lost = self._has_lost or any(
                    await asyncio.gather(*(others_have_any(connection, *gap) for gap in gaps))
                )
            # A peer that has its snapshot but not yet its messages could neither lead nor vote for another.
            if self._has_lost and groups <= me.joined:
                await self._until_superfluous()

        lends = False
        while not makes_way and (groups - me.joined or self._has_lost):
            if lends or not me.joined:
                waits = [
                    self._through_peers(commit_and_compare),
                    until_more_to_join(),
                    self._rescue_stranded(),
                ]
                if lends:  # For one turn, since its own groups may need it again.
                    waits.append(rest(_LENDING_S))
                if await _first_of(*waits) == 0:
                    break
                lends = False
                groups.update(known_groups(me))  # It has not joined those of which it learned as it lent.
                continue
            deaf_to = groups - me.joined
            disk.pass_terms(site.disk, used_terms)
            async with restricted_server(site, can_be_dialled=True, deaf_to=deaf_to) as server:
                waits = [commit_and_compare(server), until_asked_to_lend(), until_more_to_join()]
                if META_GROUP in deaf_to:
                    waits.append(server.until_it_obstructs())
                ending = await _first_of(*waits, server.raise_on_exit())
                is_done, lends = ending == 0, ending == 1
                if is_done and not self._has_lost:  # A damaged node may be leading, so it does not linger.
                    await self._until_its_turn()
                await server.hand_over()
            if is_done:
                break
        disk.pass_terms(site.disk, used_terms)
        return not self._has_lost

    async def _is_of_another_history(self, committed: set[str]) -> bool:
        """It could then be elected, and write over what the others have confirmed."""
        site, me = self.site, self.me
        groups = (disk.groups_of(site.disk, committed) | {META_GROUP}) - me.joined
        streams = {stream for group, stream in disk.groups_in(site.disk).items() if group.name in groups}
        replicas = {name: each for name, each in (self.replicas or {}).items() if name in streams}
        reports = await keeper.reports_with_logs(
            site, {name: each.last_seq for name, each in replicas.items()}
        )
        logs = {group: position for group, position in me.logs.items() if group in groups}
        # In a store that was made anew its streams have other groups, so it may have joined its own.
        strays = {
            group
            for group in disk.groups_of(site.disk, committed) & me.logs.keys()
            if all(group not in each.logs for each in reports)
        }
        logs |= {group: me.logs[group] for group in strays}
        is_other = keeper.has_what_they_never_had(replicas, logs, self.reader, reports, len(site.peers))
        is_other = is_other or any(keeper.has_left(each, me.logs, self.reader) for each in reports)
        if is_other := is_other or keeper.has_replaced_commits(site.disk, logs, reports):
            log.error(_IS_OF_ANOTHER_HISTORY)
        return is_other

    async def _until_its_turn(self) -> None:
        """Two that restart together cannot hand over to each other. Only time is at stake, so it waits little."""
        known = zip(self.site.peers, self._peers, strict=False)
        if ahead := [address for address, peer in known if restarts_before(peer, self.me)]:
            with suppress(TimeoutError):
                async with asyncio.timeout(_TURN_S * len(ahead)):
                    for address in ahead:
                        while not ((peer := await ask_status(address)) and peer.server_name):
                            await rest(_POLL_S)
                    await rest(_REDIAL_S)

    async def _until_superfluous(self) -> None:
        """With a second bad disk, the others cannot commit before this one has begun to copy."""
        positions = await asyncio.to_thread(self._read_positions, {})
        positions = {group: each for group, each in positions.items() if group not in self._strays}
        while not any(holds_all(logs, positions) for logs in (await self._logs_of_open_peers()).values()):
            await rest(_DECIDING_S)

    async def _until_stuck(self) -> None:
        """Returns if the nodes that are open have no majority, and lack a write of this one. It must vote again."""
        while True:
            await rest(3 * _DECIDING_S)
            peers = await self._hear_all()
            if any(peer.server_name for peer in peers) and need_a_damaged_vote(peers):
                return

    async def _can_make_way(self, peers: Collection[PeerStatus]) -> bool:
        """Whether it must be copied again, and a peer has every confirmed write that it owes the store."""
        if not self._has_lost or self.me.joined:
            return False
        waiting = [peer.positions for peer in peers if peer.disk_status == DiskStatus.OLD]
        running = (await self._logs_of_open_peers()).values()
        positions = {group: each for group, each in self.me.positions.items() if group not in self._strays}
        return any(holds_all(logs, positions) for logs in (*waiting, *running))

    def _read_positions(self, replicas: Replicas) -> dict[str, LogPosition]:
        return disk.read_positions(self.site.disk, {name: each.last_seq for name, each in replicas.items()})

    async def _compare(self, peers: dict[str, PeerStatus]) -> bool:
        """False if one of them could not be asked yet."""
        asked = {
            address: self._replicas_of(address, peer)
            for address, peer in peers.items()
            if self.replicas and peer.disk_status in (DiskStatus.RUNNING, DiskStatus.OLD)
        }
        answers = dict(zip(asked, await asyncio.gather(*asked.values()), strict=True))
        if None in answers.values():  # That one may be needed to tell which of the rest count.
            return False
        if not self.me.has_compared and not await self._compare_histories(peers):
            return False
        logs = self._logs_seen
        if any(streams_lacking(self.replicas or {}, theirs or {}) for theirs in answers.values()):
            logs.update(await self._logs_of_open_peers())
        everyone = [self.me.logs, *(logs.get(address, {}) for address in self.site.peers)]
        for address, theirs in answers.items():
            if address in self._left_behind and peers[address].disk_status == DiskStatus.OLD:
                continue
            gone_on = groups_gone_on(logs.get(address, {}), everyone)
            left = {
                stream for group, stream in disk.groups_in(self.site.disk).items() if group.name in gone_on
            }
            self.compare_with({name: each for name, each in (theirs or {}).items() if name not in left})
        return True

    async def _compare_histories(self, peers: dict[str, PeerStatus]) -> bool:
        """Before it may be needed for a majority, since NATS would keep the messages under the numbers that it has.

        Of two disks whose histories have parted, that of the earlier era was left. False if a peer could not be
        asked yet.
        """
        site, me, reports = self.site, self.me, []
        if any(peer.era and peer.disk_status == DiskStatus.OLD and not peer.logs for peer in peers.values()):
            return False  # It has yet to read its disk.
        if any(peer.server_name for peer in peers.values()):
            reports = await keeper.reports_with_logs(site, self._last_seqs())
        for address, peer in peers.items():
            if peer.logs and peer.disk_status != DiskStatus.BLANK and era_of(peer.logs) != era_of(me.logs):
                if (report := await self._history_of(address)) is None:
                    return False
                reports.append(report)
                if era_of(peer.logs) < era_of(me.logs) and (
                    eras.left_at(peer.logs, me.logs, eras.read(site.disk)) is not None
                    or keeper.has_other_dates(self.reader, report.dates)
                ):
                    self._left_behind.add(address)
        self._see_if_left(reports)
        # No peer can join before this one has compared, unless it did so before this one restarted.
        all_wait = len(peers) == len(site.peers) and not any(peer.joined for peer in peers.values())
        if all_wait and (era := cold_era(me, list(peers.values()))):
            eras.begin(site.disk, era, [each.logs for each in (me, *peers.values())])
        return True

    def _see_if_left(self, reports: Sequence[keeper.Report]) -> None:
        logs = self.me.logs
        for report in reports:
            if era_of(report.logs) > era_of(logs) and keeper.has_left(report, logs, self.reader):
                if not self._was_left:
                    log.error(_IS_OF_ANOTHER_HISTORY)
                self._has_lost = self._was_left = True
                if (ends := eras.left_at(logs, report.logs, report.notes)) is not None:
                    self._strays = logs.keys() - ends.keys() - report.logs.keys()

    async def _history_of(self, address: str) -> keeper.Report | None:
        return await keeper.ask_closed(self.site, address, self._last_seqs())

    def compare_with(self, theirs: Replicas) -> None:
        """Lowers the rank of each replica that lacks something of theirs."""
        self._has_lost |= bool(streams_lacking(self._up_to_snapshots(), theirs))
        self._has_lost |= bool(streams_doubled(self.replicas or {}, theirs))
        # This disk is from before the stream was given more copies. Its server would confirm writes by itself.
        self._has_lost |= any(theirs[name].runs for name in sole_copies(self.replicas or {}) & theirs.keys())
        if not self.me.has_compared:  # Afterwards, peers rely on its rank.
            self.me.mark_suspect(disk.groups_of(self.site.disk, streams_lacking(self.replicas or {}, theirs)))

    def _last_seqs(self) -> dict[str, int]:
        return {name: each.last_seq for name, each in (self.replicas or {}).items()}

    def _up_to_snapshots(self) -> Replicas:
        return {name: replica.up_to_snapshot() for name, replica in (self.replicas or {}).items()}

    async def _replicas_of(self, address: str, peer: PeerStatus) -> Replicas | None:
        with suppress(OSError, NatsError, StoreAway, msgspec.DecodeError):
            async with asyncio.timeout(_COMPARING_S):
                if peer.server_name:
                    return (await keeper.ask(self.site, address, peer.server_name)).replicas
                reader, writer = await asyncio.open_connection(*address.rsplit(":", 1))
                with closing(writer):
                    await reader.readline()
                    writer.write(self._replicas_request)
                    answer = await reader.read()  # 0.2.0 gives none.
                    return msgspec.json.decode(answer or b"{}", type=Replicas | None)
        return None

    async def _catch_up(self) -> None:
        """For an old disk that may now vote.

        One that the others need for a majority does not stop its server twice, at the price of an election each
        time. It starts for good, and answers no read from its own replicas until `keeper` has seen it catch up.
        """
        site, me = self.site, self.me
        me.disk_status = DiskStatus.RUNNING
        await self._drop_superseded()
        if me.joined and not me.has_leftovers and not awaits_leftovers(me, self._peers):
            self.may_be_behind = True
            return
        async with restricted_server(site, can_be_dialled=True) as server:
            waits = [self._settle(server), server.raise_on_exit()]
            if me.joined and not me.has_leftovers:
                waits.append(self._until_most_run())
            self.may_be_behind = await _first_of(*waits) == 2
            if me.joined:  # It may be leading, and the others may have no majority without it.
                await server.hand_over()

    async def _until_most_run(self) -> None:
        """It then waits for nobody's leftovers."""
        while not most_run(self.me, await self._hear_all()):
            await rest(_POLL_S)

    async def _drop_superseded(self) -> None:
        """NATS would take two seconds for each entry."""
        for group, index in (await keeper.superseded_tails(self.site)).items():
            log.warning("dropping writes that were never confirmed", extra={"group": group, "index": index})
            disk.cut_log(self.site.disk, group, index)

    async def _until_needed(self) -> None:
        while not may_learn_first(await self._hear_all()):
            await rest(_POLL_S)

    async def _learn(self) -> bool:
        """For a blank disk. False if it had to stop, and must start again."""
        site, me = self.site, self.me

        def all_are_blank(peers: list[PeerStatus]) -> bool:
            return [peer.disk_status for peer in peers] == [DiskStatus.BLANK] * len(site.peers)

        async def until_overtaken() -> None:
            while True:
                await rest(_POLL_S)
                peers = list((await self._ask_peers()).values())
                if any_waits_with_data(peers) or (all_are_blank(peers) and not founds):
                    return

        log.info("catching up")
        me.is_learning = True
        if not disk.is_half_learned(site.disk):  # One that has lost only its list of streams counts as blank.
            await self._drop_superseded()
        peers = list((await self._ask_peers()).values())
        if me.logs:  # The others may have elected a leader without what only it has.
            ends = [report.term_ends for report in await keeper.reports_with_logs(site)]
            if must_start_again(me, peers, ends):
                if not ends and (len(peers) < len(site.peers) or any(peer.server_name for peer in peers)):
                    me.is_learning = False  # Its teacher may just be opening.
                    return False
                await self._start_again()
        await room.make_before_copying(site)
        if not (founds := all_are_blank(peers)):
            disk.note_learning(site.disk)
        else:
            disk.found_in(site.disk, era := cold_era(me, peers))
            eras.begin(site.disk, era, [])
        me.positions = {}
        async with restricted_server(site, can_be_dialled=founds) as server:
            ending = await _first_of(self._settle(server), until_overtaken(), server.raise_on_exit())
        if ending:
            self._note_what_is_left()
        me.is_learning = False
        return not ending

    async def _settle(self, server: RestrictedServer) -> None:
        """Until this node has all that the store has, and the store all that was set aside, here or at a peer."""
        site, me, connection = self.site, self.me, server.connection()
        async with connection.kept():
            copying = until_level(connection, site.name, self.reader.read, me.wait_for)
            await _first_of(copying, room.make_while_copying(server))
            await server.until_caught_up()
            if me.has_leftovers:
                me.wait_for("the store to take back what was set aside")
                await salvage.give_back(connection, site.disk, await asyncio.to_thread(self.reader.read))
                me.has_leftovers = False
            while awaits_leftovers(me, self._peers):
                me.wait_for("another node to give back what it has set aside")
                await rest(_POLL_S)
                await self._hear_all()

    async def _rescue_stranded(self) -> None:
        """Lends a vote where the others cannot commit because too few of them have any log. It never returns.

        That happens if nodes went away as a stream was made, and NATS then wants every vote. Two empty logs
        could elect each other, as could two that were half filled. So this node first learns of the stream while it
        is deaf to all streams, and then votes. Each time it has routes only to the holders of the latest log.
        """
        site, me = self.site, self.me

        async def lend(loan: Loan) -> None:
            is_open = any(peer.server_name for peer in (await self._ask_peers()).values())
            async with nullcontext() if is_open else relay(site) as server:
                connection = server.connection() if server else site.connection_to(site.peers)
                async with connection.kept():
                    await list_streams(connection)
            async with restricted_server(
                site, can_be_dialled=False, deaf_to=loan.groups - {META_GROUP}, only=loan.teachers
            ):
                give_up_at_s = time.monotonic() + _LENDING_S  # Another peer may have come to lead.
                while not loan.stranded <= {folder.name for folder in disk.groups_in(site.disk)}:
                    if time.monotonic() > give_up_at_s:
                        return
                    await rest(_POLL_S)
            async with restricted_server(
                site, can_be_dialled=False, deaf_to=loan.groups - loan.stranded, only=loan.holders
            ):
                await rest(_LENDING_S)

        async def until_one_restarts(addresses: Collection[str]) -> None:
            while all(
                peer.runs or peer.votes_on_streams
                for at, peer in (await self._ask_peers()).items()
                if at in addresses
            ):
                await rest(_POLL_S)

        while True:
            loan = await self._find_stranded()
            log.warning("too few nodes have these Raft groups", extra={"groups": sorted(loan.stranded)})
            if disk.lacks_seal(site.disk):  # It may be another store's, whose streams a lender deletes.
                disk.link_aside(site.disk)
            disk.note_learning(site.disk)
            me.is_learning = self._has_lent = True
            try:
                async with self._on_routes:
                    await _first_of(lend(loan), until_one_restarts(loan.running))
            finally:
                if me.disk_status == DiskStatus.OLD:  # It may have confirmed writes.
                    now = self._read_positions(self.reader.read())
                    unchanged = me.positions.keys() - {META_GROUP, *loan.stranded}
                    me.positions |= {group: now[group] for group in now.keys() - unchanged}
                else:
                    self._note_what_is_left()
                me.is_learning = False

    async def _find_stranded(self) -> Loan:
        """Waits until it can lend a vote."""
        me = self.me
        while True:
            await rest(_STRANDED_S)
            peers = await self._ask_peers()
            if len(peers) < len(self.site.peers) or not may_need_a_lender(me, list(peers.values())):
                continue
            present, stand_ins = await self._logs_of_open_peers(), stand_in_for_running(me, peers.values())
            for at, peer in peers.items():
                if peer in stand_ins and (report := await self._history_of(at)) and report.logs_now:
                    present[at] = report.logs_now
            if not (loan := choose_loan(me, peers, present)):
                continue
            if me.disk_status != DiskStatus.OLD and not me.logs:
                return loan
            # A lender hears the store's list of streams, and NATS deletes each of its own that is not in that.
            reports = await keeper.reports_with_logs(self.site, self._last_seqs())
            closed = [await self._history_of(at) for at in loan.running if not peers[at].server_name]
            if None in closed:
                continue
            reports = [*reports, *filter(None, closed)]
            if me.disk_status == DiskStatus.OLD:
                self._see_if_left(reports)
                if not (self._was_left and await self._can_make_way(peers.values())):
                    return loan
            elif must_start_again(me, list(peers.values()), [report.term_ends for report in reports]):
                await self._start_again()
            else:
                return loan

    async def _logs_of_open_peers(self) -> dict[str, dict[str, LogPosition]]:
        """By address, and then by Raft group. Also of any that runs closed, but of none that does not say."""
        logs = {}
        for address, peer in (await self._ask_peers()).items():
            with suppress(OSError, NatsError, StoreAway, msgspec.DecodeError):
                async with asyncio.timeout(_COMPARING_S):
                    if peer.server_name:
                        report = await keeper.ask(self.site, address, peer.server_name, with_logs=True)
                        logs[address] = report.logs
                    elif peer.runs and (history := await self._history_of(address)) and history.name:
                        logs[address] = history.logs
        return {address: each for address, each in logs.items() if each}

    async def _start_again(self) -> None:
        log.error(
            "the disks that this one was copying may have gone back; it starts again, and keeps what it had"
        )
        await self._set_aside("half-learned")
        self.me.positions = {}

    async def _set_aside_unsealed(self) -> None:
        """Data with no seal was never compared. If it is another store's, NATS would delete it or stall on it.

        It may hold a confirmed write, so call this only once the others have committed without it.
        """
        if self.me.disk_status == DiskStatus.BLANK and disk.lacks_seal(self.site.disk):
            log.error("this disk has data but no seal; it will be replaced by a copy of the others")
            await self._set_aside("damaged")

    async def _set_aside(self, label: str) -> None:
        disk.set_aside(self.site.disk, label)
        self._note_what_is_left()

    def _note_what_is_left(self) -> None:
        self.me.has_leftovers = bool(disk.leftovers(self.site.disk))
        if disk.is_half_learned(self.site.disk):
            self.me.positions = disk.read_positions(self.site.disk, {})

    async def _commit_through_peers(self) -> None:
        async def commit(server: RestrictedServer | None) -> None:
            connection = server.connection() if server else self.site.connection_to(self.site.peers)
            async with connection.kept():
                await commit_to_all(connection, self.me.wait_for)

        await self._through_peers(commit)

    async def _through_peers(
        self, act: Callable[[RestrictedServer | None], Coroutine[None, None, None]]
    ) -> None:
        """By their ports, or by a relay while they keep those shut to give back. That may need every node."""

        async def until_shut_out(wanted: bool) -> None:
            while True:
                await rest(_STRANDED_S if wanted else _POLL_S)
                is_shut_out = keep_clients_out((await self._ask_peers()).values(), len(self.site.peers))
                if (is_shut_out and not self.me.is_learning) == wanted:  # A relay makes way for a loan.
                    return

        while await _first_of(act(None), until_shut_out(True)):
            async with self._on_routes, relay(self.site) as server:
                if await _first_of(act(server), until_shut_out(False), server.raise_on_exit()) == 0:
                    return

    async def _hear_all(self) -> list[PeerStatus]:
        while len(peers := await self._ask_peers()) < len(self.site.peers):
            await rest(_POLL_S)
        return list(peers.values())

    async def _ask_peers(self) -> dict[str, PeerStatus]:
        """By address. It leaves out each that is down, frozen or cut off."""
        addresses = self.site.peers
        answers = zip(addresses, await asyncio.gather(*map(ask_status, addresses)), strict=True)
        peers = {address: peer for address, peer in answers if peer}
        for address, peer in peers.items():  # NATS would take the two for one voter.
            if self.site.is_by_hand and self.site.name in (peer.name, peer.server_name):
                raise InputError(
                    f"the node at {address} is named {self.site.name} too; "
                    "give a replacement the --name of the node that it replaces"
                )
        self._logs_seen |= {address: peer.logs for address, peer in peers.items() if peer.logs}
        self.me.note_absent([address for address in addresses if address not in peers])
        if len(peers) == len(addresses):
            self._peers = list(peers.values())
            self._cold_era = max(self._cold_era, cold_era(self.me, self._peers))
        return peers


async def _first_of(*waits: Coroutine[None, None, None]) -> int:
    """Which of them ended first. The rest are cancelled."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(wait) for wait in waits]
        done, pending = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in pending:
            task.cancel()
    return min(map(tasks.index, done))


def run_alone(
    name: str,
    stores: Sequence[str],
    disk: Path,
    secret: bytes,
    tls: Tls | None,
    monitor_port: int | None,
    fleet: Fleet | None = None,
    archive: ArchiveOptions | None = None,
) -> NoReturn:
    """The first of `stores` is this node."""
    places = [(host, int(port)) for host, _, port in (address.rpartition(":") for address in stores)]
    if len(set(places)) < len(places) or max(port for _, port in places) + _ROUTES_ABOVE > 65535:
        raise InputError(f"--store must name each node once, at a port of {65535 - _ROUTES_ABOVE} or less")
    if len(places) not in STORE_COUNTS:
        raise InputError(f"--store names {len(places)} nodes, and a store must have 1, 3 or 5")
    (own_host, own_port), in_order = places[0], sorted(places)
    site = StoreSite(
        name,
        in_order.index(places[0]),
        [f"{host}:{port}" for host, port in in_order],
        [f"{host}:{port + _ROUTES_ABOVE}" for host, port in in_order],
        bind_host_for(own_host),
        own_port,
        own_port + _ROUTES_ABOVE,
        disk,
        secret,
        tls,
        monitor_port=monitor_port,
        catch_up_bytes=catch_up_bytes_in(fleet),
        is_by_hand=True,
        archive=archive or ArchiveOptions(),
    )
    if (served := stores_served_by(disk)) not in (None, len(places)):
        raise InputError(
            f"{disk} belongs to a store of {served}, and a store of {len(places)} would lose its data"
        )
    lock_disk(disk)
    if not (disk / "nats.conf").exists():  # Once it has run here, a disk that has filled up is waited for.
        require_capacity(disk, disk_bytes(MIN_LIVE_BYTES))
    log_to(disk / "admission.log", name, and_stdout=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())  # A container's first process ignores it by default.
    with saying_why_it_cannot_run(name):
        become_store(site)
