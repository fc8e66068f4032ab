"""How a store node with a blank disk copies the store from its peers, or founds one with them if all are blank.

A disk counts as blank until it is sealed, so it may have data: a copy that was interrupted, or a part of a backup.
If that may be the last copy of a write, no blank node makes a majority without it. They wait for `merging`,
or else for an operator.
"""

import logging
from collections.abc import Sequence

from lanternfall.cluster.store import disk, eras, leftovers, merging, seed
from lanternfall.cluster.store.peers import (
    DiskStatus,
    PeerStatus,
    any_waits_with_data,
    cold_era,
    has_last_copy,
    may_learn_first,
    must_start_again,
)
from lanternfall.cluster.store.queries import commit_to_all, until_level
from lanternfall.cluster.store.replicas import Reader
from lanternfall.cluster.store.reports import reports_with_logs, superseded_tails
from lanternfall.cluster.store.server import RestrictedServer, StoreSite, private_server, restricted_server
from lanternfall.cluster.store.streams import open_all
from lanternfall.cluster.store.survey import POLL_S, Survey, first_of
from lanternfall.config.errors import InputError
from lanternfall.runtime.process import rest

log = logging.getLogger(__name__)


class Learner:
    def __init__(self, site: StoreSite, me: PeerStatus, reader: Reader, survey: Survey) -> None:
        self._site = site
        self._me = me
        self._reader = reader
        self._survey = survey
        self._short_logs: list[str] = []  # Those that began later than their leader's, when it last settled.

    async def run(self) -> None:
        """Returns once this disk has all that the store has. Until then, peers do not count on it."""
        while True:
            if self._me.has_seed:
                await self._until_all_are_empty()
            is_needed = self._me.has_seed or await first_of(self.commit_through_peers(), self._until_needed())
            if await self._learn(is_needed=bool(is_needed)):
                return

    async def commit_through_peers(self) -> None:
        """Returns once the others have committed to every stream without this node."""
        connection = self._site.connection_to(self._site.peers)
        async with connection.kept():
            await commit_to_all(connection, self._me.wait_for)

    async def settle(self, server: RestrictedServer) -> None:
        """Returns once this node has all that the store had confirmed."""
        connection = server.connection()
        async with connection.kept():
            self._short_logs = await until_level(
                connection, self._site.name, self._reader.read, self._me.wait_for
            )
            await server.until_caught_up()

    def note_what_is_left(self) -> None:
        """Tells the peers what this blank disk has."""
        root = self._site.disk
        self._me.has_leftovers = leftovers.have_messages(root)
        self._me.positions, self._me.last_writes = disk.read_positions(root, {}), disk.last_writes(root)

    def set_aside(self, label: str) -> None:
        disk.set_aside(self._site.disk, label)
        self._me.forget_data()
        self.note_what_is_left()

    async def _until_all_are_empty(self) -> None:
        """For the node that `store restore` has written to, since a restore always founds a new store."""
        self._me.wait_for("the other store nodes, on empty disks")
        while any(
            each.disk_status == DiskStatus.OLD and not each.logs for each in await self._survey.hear_all()
        ):
            await rest(POLL_S)  # That one has yet to read its disk.
        for peer in self._survey.last_heard:
            has_other_data = peer.roster.store_id and not disk.has_data(self._site.disk)
            if peer.disk_status != DiskStatus.BLANK or peer.has_seed or has_other_data:
                raise InputError(
                    f"this disk was restored, but that of {peer.name or peer.server_name} is not empty; "
                    "stop the other store nodes, and start them on empty disks"
                )

    async def _until_needed(self) -> None:
        while True:
            peers = await self._survey.hear_all()
            if any(peer.is_merging for peer in peers):
                if await merging.lend(self._site, self._me, self._survey):
                    self.set_aside("half-learned")
            elif may_learn_first(peers) and await self._none_is_owed(peers):
                return
            await rest(POLL_S)

    async def _none_is_owed(self, peers: Sequence[PeerStatus]) -> bool:
        """Whether the store that this node would complete has all that any blank disk has."""
        self._me.has_leftovers = leftovers.have_messages(self._site.disk)
        everyone = [self._me, *peers]
        if any(each.has_seed for each in everyone):
            return True
        reports = []
        if any(each.disk_status == DiskStatus.BLANK and each.logs for each in everyone):
            reports = await reports_with_logs(self._site)
            if len(reports) < sum(bool(peer.server_name) for peer in peers):
                return False
        ends, writes = [each.term_ends for each in reports], [each.last_writes for each in reports]
        holders = [
            each.name
            for each in everyone
            if has_last_copy(each, [other for other in everyone if other is not each], ends, writes)
        ]
        if holders:
            self._me.wait_for_operator(f"{', '.join(sorted(holders))} may have the last copy of a write")
        return not holders

    async def _learn(self, *, is_needed: bool) -> bool:
        """Returns False if it had to stop, and must start again."""
        site, me = self._site, self._me
        peers = list((await self._survey.ask()).values())
        if is_needed and not (len(peers) == len(site.peers) and await self._none_is_owed(peers)):
            return False
        founds = _are_all_blank(peers, site)
        is_restored = founds and any(each.has_seed for each in (me, *peers))
        if me.has_seed and not founds:
            return False

        async def until_overtaken() -> None:
            while True:
                await rest(POLL_S)
                peers = list((await self._survey.ask()).values())
                if any_waits_with_data(peers) or (_are_all_blank(peers, site) and not founds):
                    return

        log.info("catching up")
        me.is_learning = True
        if not is_restored and not await self._clear_the_way(peers):
            me.is_learning = False
            return False
        if founds:
            disk.found_in(site.disk, era := cold_era(me, peers))
            eras.begin(site.disk, era, [])
        else:
            disk.note_learning(site.disk)
        me.positions = {}
        async with restricted_server(site, can_be_dialled=founds) as server:
            work = self._restore(server) if is_restored else self.settle(server)
            ending = await first_of(work, until_overtaken(), server.raise_on_exit())
            if is_restored and not ending:
                await server.hand_over()
        if ending:
            self.note_what_is_left()
        elif self._short_logs:  # A damaged node may lead for as long as only it has the latest writes.
            log.error("this disk was copied from a damaged one; it starts again")
            self.set_aside("half-learned")
        me.is_learning = False
        return not (ending or self._short_logs)

    async def _clear_the_way(self, peers: Sequence[PeerStatus]) -> bool:
        """Sets aside any data that NATS could not build on. Returns False if a teacher must be asked again."""
        site = self._site
        if disk.lacks_seal(site.disk):  # It was never compared, so it may be anything.
            log.error("this disk has data but no seal; it will be replaced by a copy of the others")
            self.set_aside("damaged")
        elif disk.is_sealed(site.disk):  # It has lost only its list of streams.
            await drop_superseded(site)
            self.note_what_is_left()
        if self._me.logs:  # The others may have elected a leader without what only it has.
            ends = [report.term_ends for report in await reports_with_logs(site)]
            if must_start_again(self._me, peers, ends):
                if not ends and (len(peers) < len(site.peers) or any(peer.server_name for peer in peers)):
                    return False  # Its teacher may just be opening.
                log.error("the disks that this one was copying may have gone back; it starts again")
                self.set_aside("half-learned")
        return True

    async def _restore(self, server: RestrictedServer) -> None:
        """No node opens before the seed is planted, or clients would find a store without its keys."""
        if self._me.has_seed:
            self._me.wait_for("the new store to take what was restored")
            await _plant(server)
        else:
            self._me.wait_for("another node to write what was restored")
            while any(peer.has_seed for peer in await self._survey.hear_all()):
                await rest(POLL_S)
        await self.settle(server)


def _are_all_blank(peers: Sequence[PeerStatus], site: StoreSite) -> bool:
    return [peer.disk_status for peer in peers] == [DiskStatus.BLANK] * len(site.peers)


async def _plant(server: RestrictedServer) -> None:
    connection = server.connection()
    async with connection.kept():
        await seed.plant(connection, server.site.disk)
        await open_all(connection)


async def plant_alone(site: StoreSite) -> None:
    """Founds a store of one node on what was restored."""
    async with private_server(site) as server:
        await first_of(_plant(server), server.raise_on_exit())


async def drop_superseded(site: StoreSite) -> None:
    """Cuts off the entries that a later leader has replaced. NATS would take two seconds for each."""
    for group, (_, _, index) in (await superseded_tails(site)).items():
        log.warning("dropping writes that were never confirmed", extra={"group": group, "index": index})
        disk.cut_log(site.disk, group, index)
