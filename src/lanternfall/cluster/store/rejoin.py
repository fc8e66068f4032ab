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
`journal/why-the-promises-hold.md` has the whole argument.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Collection
from contextlib import suppress

from lanternfall.cluster.store import disk, merging, seed
from lanternfall.cluster.store.comparison import Comparison
from lanternfall.cluster.store.disk import ERA_TERMS, META_GROUP, LogPosition
from lanternfall.cluster.store.learning import Learner, drop_superseded
from lanternfall.cluster.store.peers import (
    OWN_DISK,
    DiskStatus,
    PeerStatus,
    ask_status,
    damaged_last_copy,
    groups_that_need,
    groups_to_join,
    holds_all,
    known_groups,
    need_a_damaged_vote,
    restarts_before,
    terms_of_learners,
)
from lanternfall.cluster.store.queries import commit_to_all, others_have_any
from lanternfall.cluster.store.replicas import Reader, Replicas, sole_copies
from lanternfall.cluster.store.roster import objection, read_roster, voter_id
from lanternfall.cluster.store.server import (
    RestrictedServer,
    StoreSite,
    restricted_server,
    verify_checksums,
    was_run_by_older_release,
)
from lanternfall.cluster.store.survey import POLL_S, Survey, first_of
from lanternfall.cluster.store.waiting_port import WaitingPort
from lanternfall.config.errors import InputError
from lanternfall.runtime.process import rest

log = logging.getLogger(__name__)

_ASK_LOGS_S, _DECIDING_S = 3.0, 2.0
_TURN_S, _REDIAL_S = 5.0, 1.5  # NATS dials a peer that has restarted within about a second.
_IS_DAMAGED = "this disk is damaged; it will be replaced by a copy of the others"


class Admission:
    """One node's way from its start to its place in the store."""

    def __init__(self, site: StoreSite) -> None:
        has_merged = merging.keep_if_done(site.disk)
        self.site = site
        self.reader = Reader(site.disk)
        self.me = PeerStatus(
            DiskStatus.OLD if disk.has_data(site.disk) else DiskStatus.BLANK,
            site.rank,
            has_leftovers=bool(disk.leftovers(site.disk)),
            has_seed=seed.is_present(site.disk) and not disk.is_sealed(site.disk),
            roster=read_roster(site.disk, site.client_addresses),
            name=site.name,
            era=disk.current_era(),
            can_lend=True,
            takes_summaries=True,
            is_merging=has_merged,
        )
        self.may_be_behind = False  # When it is let in.
        self._merges_left = 5
        self._survey = Survey(site, self.me)
        self._learner = Learner(site, self.me, self.reader, self._survey)
        self.comparison = Comparison(site, self.me, self.reader, self._survey)
        self.port = WaitingPort(site, self.me, self.reader, self.comparison)

    async def run(self) -> None:
        site = self.site
        # The port is open from the first, or a liveness probe would kill a node that has much to read.
        async with await asyncio.start_server(self.port.greet, site.bind_host, site.port, reuse_address=True):
            await self.examine()
            log.warning("waiting for the other store nodes, since this disk may be %s", self.me.disk_status)
            await self._require_a_place()
            await self._rejoin_or_copy()
            self.reader.accept(await asyncio.to_thread(self.reader.read))
            disk.seal(site.disk)
            seed.finish(site.disk)
        log.info("admitted")

    async def examine(self) -> None:
        site, me, status = self.site, self.me, DiskStatus.BLANK
        me.wait_for(OWN_DISK)
        replicas: Replicas = {}
        if disk.is_half_learned(site.disk) and disk.damage_note(site.disk).exists():
            log.error(_IS_DAMAGED)
            disk.set_aside(site.disk, "half-learned")
        elif disk.has_data(site.disk) and disk.damage_note(site.disk).exists():
            status = DiskStatus.DAMAGED
            me.committed = await asyncio.to_thread(disk.committed_indexes, site.disk)
        elif disk.is_sealed(site.disk):
            if was_run_by_older_release(site.disk):  # It noted no floors, so what has gone is taken on trust.
                self.reader.accept(await asyncio.to_thread(Reader(site.disk, is_checked=False).read))
            disk.drop_indexes(site.disk)
            await asyncio.to_thread(disk.mend_header_lengths, site.disk)
            await verify_checksums(site)
            found = await asyncio.to_thread(self.reader.read_with_logs)
            positions = await asyncio.to_thread(self._read_positions, found)
            committed = await asyncio.to_thread(disk.committed_indexes, site.disk)
            last_writes = await asyncio.to_thread(disk.last_writes, site.disk)
            if positions.get(META_GROUP, LogPosition()).last_index:
                status, me.positions, replicas = DiskStatus.OLD, positions, found
                me.last_writes, me.committed = last_writes, committed
        if status == DiskStatus.BLANK:
            self._learner.note_what_is_left()
        me.disk_status = status
        self.comparison.replicas = replicas

    async def _require_a_place(self) -> None:
        """Returns once this node and the peers that answer are of one store.

        If most nodes are of another, this disk's data is set aside. NATS would otherwise delete the streams of
        whichever store lost the election.
        """
        site, me = self.site, self.me
        me.wait_for("most of the other store nodes")
        while True:
            rosters = await self._survey.rosters()
            ids = Counter(each.store_id for each in (me.roster, *rosters.values()) if each.store_id)
            agreed = next((each for each, count in ids.items() if 2 * count > len(site.client_addresses)), "")
            is_known = bool(agreed) and voter_id(site.name) in me.roster.voters
            if agreed and me.roster.store_id not in ("", agreed):
                log.error("this disk is of another store; it will be replaced by a copy of the others")
                self._become_blank()
            elif len(ids) > 1:
                if not agreed and len(rosters) == len(site.peers):
                    me.wait_for_operator("the nodes' disks are of different stores")
                await rest(POLL_S)
            elif is_known or 2 * len(rosters) > len(site.peers):
                break
            else:
                await rest(POLL_S)
        is_new = site.is_by_hand and voter_id(site.name) not in me.roster.voters
        if is_new and (why := objection(site.name, site.rank, site.client_addresses, rosters)):
            raise InputError(why)

    def _become_blank(self) -> None:
        self._learner.set_aside("damaged")
        self.me.disk_status = DiskStatus.BLANK
        self.comparison.replicas = {}

    async def _rejoin_or_copy(self) -> None:
        me, learner = self.me, self._learner
        if me.disk_status == DiskStatus.DAMAGED:  # NATS cannot read its logs, so they cannot be compared.
            log.error(_IS_DAMAGED)
            await learner.commit_through_peers()
        while me.disk_status == DiskStatus.OLD:
            if await self._rejoin():
                await self._catch_up()
                return
            if me.is_merging:
                may_retry = await merging.merge(self.site, me, self._survey)
                self._merges_left = (self._merges_left - 1) * may_retry
                if me.has_seed:
                    self._become_blank()
                continue
            log.error(_IS_DAMAGED)
            me.disk_status, me.positions, me.joined = DiskStatus.DAMAGED, {}, set()
            if self.comparison.is_outvoted:
                break
            if (
                await first_of(self._until_stuck(), learner.commit_through_peers(), self._until_superfluous())
                == 0
            ):
                me.disk_status, me.has_compared = DiskStatus.OLD, False
                self.comparison.replicas = await asyncio.to_thread(self.reader.read_with_logs)
                me.positions = await asyncio.to_thread(self._read_positions, self.comparison.replicas)
        if me.disk_status == DiskStatus.DAMAGED:
            self._become_blank()
        if me.is_merging:
            await merging.until_peers_make_way(self.site.disk, me, self._survey)
        await learner.run()

    async def _rejoin(self) -> bool:
        """Returns once the node may vote in every group, or with False if it turns out to have lost messages."""
        site, me, replicas = self.site, self.me, self.comparison.up_to_snapshots()
        groups, heard_of, makes_way = known_groups(me), set[str](), False
        used_terms: dict[str, int] = {}

        async def until_more_to_join() -> None:
            nonlocal makes_way
            ask_at_s = time.monotonic() + _ASK_LOGS_S
            while True:
                peers = await self._survey.hear_all()
                heard_of.update(known_groups(*peers))
                if not me.has_compared:
                    me.has_compared = await self.comparison.compare(dict(zip(site.peers, peers, strict=True)))
                    if makes_way := self.comparison.is_outvoted:
                        return
                    await rest(0 if me.has_compared else POLL_S)
                    continue
                if holder := damaged_last_copy([me, *peers]):
                    me.wait_for_operator(f"{holder.name} may have the last copy of a write")
                    await rest(POLL_S)
                    continue
                if self._merges_left and merging.must_merge(site.disk, me, peers):
                    makes_way = me.is_merging = True
                    return
                more, running = groups_to_join(me, peers, heard_of), sum(peer.runs for peer in peers)
                if time.monotonic() > ask_at_s and running and not self.comparison.has_lost:
                    if 2 * running <= len(peers):  # They may have a stream that this disk has never seen.
                        heard_of.update(*(await self._survey.logs_of_running()).values())
                    elif running == len(peers) == len(logs := await self._survey.logs_of_running()):
                        more |= groups_that_need(me.positions, list(logs.values()))
                    ask_at_s = time.monotonic() + _ASK_LOGS_S
                more -= me.joined
                # If it joined, it might lead, and deny what it has lost.
                if (more or self.comparison.was_left) and await self._can_make_way(peers):
                    makes_way = True
                    return
                if more:
                    groups.update(heard_of)
                    for group, term in terms_of_learners(peers, more).items():
                        used_terms[group] = max(term, self._survey.cold_era * ERA_TERMS)
                    me.joined |= more
                    log.info("joining these Raft groups first", extra={"groups": sorted(me.joined)})
                    return
                await rest(POLL_S)

        async def commit_and_compare(server: RestrictedServer | None) -> None:
            connection = server.connection() if server else site.connection_to(site.peers)
            async with connection.kept():
                streams = await commit_to_all(connection, me.wait_for, sole_copies(replicas))
                while not await self.comparison.compare(await self._survey.ask()):
                    if self.comparison.is_outvoted:
                        return
                    await rest(POLL_S)
            self.comparison.has_lost = (
                self.comparison.has_lost or await self.comparison.is_of_another_history(streams)
            )
            # In a table, comparing cannot tell a key that was lost from one whose successor has expired.
            tables = [each for each in replicas.values() if each.name in streams and each.limits.is_table]
            doubtful = {
                each.name: await asyncio.to_thread(self.comparison.doubtful_gaps, each) for each in tables
            }
            gaps = [(name, gap) for name, some in doubtful.items() for gap in some]
            connection = server.system_connection() if server else connection
            async with connection.kept():
                self.comparison.has_lost = self.comparison.has_lost or any(
                    await asyncio.gather(*(others_have_any(connection, *gap) for gap in gaps))
                )
            # A peer that has its snapshot but not yet its messages could neither lead nor vote for another.
            if self.comparison.has_lost and groups <= me.joined:
                await self._until_superfluous()

        while not makes_way and (groups - me.joined or self.comparison.has_lost):
            if not me.joined:
                if await first_of(commit_and_compare(None), until_more_to_join()) == 0:
                    break
                continue
            deaf_to = groups - me.joined
            disk.pass_terms(site.disk, used_terms)
            async with restricted_server(site, can_be_dialled=True, deaf_to=deaf_to) as server:
                waits = [commit_and_compare(server), until_more_to_join()]
                if META_GROUP in deaf_to:
                    waits.append(server.until_it_obstructs())
                is_done = await first_of(*waits, server.raise_on_exit()) == 0
                # A damaged node may be leading, so it does not linger.
                if is_done and not self.comparison.has_lost:
                    await self._until_its_turn()
                await server.hand_over()
            if is_done:
                break
        disk.pass_terms(site.disk, used_terms)
        return not (self.comparison.has_lost or self.comparison.is_outvoted or me.is_merging)

    async def _until_its_turn(self) -> None:
        """Waits briefly for the peers of lower rank to open, since two that restart at once cannot hand over."""
        known = zip(self.site.peers, self._survey.last_heard, strict=False)
        if ahead := [address for address, peer in known if restarts_before(peer, self.me)]:
            with suppress(TimeoutError):
                async with asyncio.timeout(_TURN_S * len(ahead)):
                    for address in ahead:
                        while not ((peer := await ask_status(address)) and peer.server_name):
                            await rest(POLL_S)
                    await rest(_REDIAL_S)

    async def _until_superfluous(self) -> None:
        """Returns once a running peer has all of this disk's logs.

        With a second bad disk, the others cannot commit before this one has begun to copy.
        """
        positions = self.comparison.owed(await asyncio.to_thread(self._read_positions, {}))
        while not any(holds_all(logs, positions) for logs in (await self._survey.logs_of_running()).values()):
            await rest(_DECIDING_S)

    async def _until_stuck(self) -> None:
        """Returns if the nodes that are open have no majority, and lack a write of this one. It must vote again."""
        while True:
            await rest(3 * _DECIDING_S)
            peers = await self._survey.hear_all()
            if any(peer.server_name for peer in peers) and need_a_damaged_vote(peers):
                return

    async def _can_make_way(self, peers: Collection[PeerStatus]) -> bool:
        """Whether it must be copied again, and a peer has every confirmed write that it owes the store."""
        if not self.comparison.has_lost or self.me.joined:
            return False
        waiting = [peer.positions for peer in peers if peer.disk_status == DiskStatus.OLD]
        running = (await self._survey.logs_of_running()).values()
        positions = self.comparison.owed(self.me.positions)
        return any(holds_all(logs, positions) for logs in (*waiting, *running))

    def _read_positions(self, replicas: Replicas) -> dict[str, LogPosition]:
        return disk.read_positions(self.site.disk, {name: each.last_seq for name, each in replicas.items()})

    async def _catch_up(self) -> None:
        """Brings an old disk that may now vote up to date.

        One that the others need for a majority does not stop its server twice, at the price of an election each
        time. It starts for good, and answers no read from its own replicas until `keeper` has seen it catch up.
        """
        self.me.disk_status = DiskStatus.RUNNING
        await drop_superseded(self.site)
        if self.me.joined:
            self.may_be_behind = True
            return
        async with restricted_server(self.site, can_be_dialled=True) as server:
            await first_of(self._learner.settle(server), server.raise_on_exit())
