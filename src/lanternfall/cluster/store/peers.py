"""What store nodes say of themselves, and whose turn that makes it to vote. `rejoin` has the argument.

A waiting node sends its `PeerStatus` on its client port, where a running one sends `INFO`.
"""

import asyncio
import logging
from collections.abc import Collection, Sequence
from contextlib import closing, suppress
from enum import StrEnum
from statistics import median_high

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.cluster.store.disk import META_GROUP, LogPosition
from lanternfall.cluster.store.roster import Roster
from lanternfall.runtime.store import TIMEOUT_S

log = logging.getLogger(__name__)

OWN_DISK = "its own disk to be read"  # What a node first waits for.


class DiskStatus(StrEnum):
    RUNNING = "running"  # It votes in every group, though it may not be open to clients yet.
    OLD = "old"  # It may be out of date. Every disk with data starts as this.
    DAMAGED = "damaged"  # It lacks a message that the others have, or NATS cannot read it.
    BLANK = "blank"  # It is empty, or was and has not finished catching up.


class PeerStatus(Struct):
    """What a node says of itself."""

    disk_status: DiskStatus = msgspec.field(name="standing")
    rank: int = 0
    positions: dict[str, LogPosition] = {}  # By Raft group, as they were when it started.
    # Whether it has compared its tables with its peers'. Until then its positions may fall.
    has_compared: bool = False
    has_counted_votes: bool = False  # Before that, it has found that no majority is of another history.
    joined: set[str] = set()  # The groups in which it may already be voting.
    is_learning: bool = False  # A blank node, while its restricted server runs and so may vote.
    has_leftovers: bool = False  # It has set messages aside, which no store is yet known to have.
    has_seed: bool = False  # `store restore` has written to its disk, and it has yet to found the new store.
    waits_for: str = ""  # For an operator.
    absent: list[str] = []  # The same: the peers that do not answer it.
    server_name: str = ""  # Only from a server that is open to clients.
    roster: Roster = Roster()  # As it was when it started.
    name: str = ""  # Only from one that waits.
    era: int = 0  # The same: by its clock, when it started.
    last_writes: dict[str, int] = {}  # See `disk.last_writes`.
    committed: dict[str, int] = {}  # See `disk.committed_indexes`. Empty if it is of a history that was left.
    can_lend: bool = False  # A node of 0.4.0 merges only with peers that set this.
    is_lending: bool = False  # It is ready to send its files to the node that merges.
    is_merging: bool = False  # It wants its peers' files. With `has_seed`, it has all that they held.
    takes_summaries: bool = False  # A waiting node of 0.4.0 always lists every key.

    def __bytes__(self) -> bytes:
        return b"%s %s\r\n" % (self.disk_status.encode(), msgspec.json.encode(self))

    @staticmethod
    def parse(line: bytes) -> "PeerStatus":
        first, _, details = line.partition(b" ")
        if first == b"INFO":
            return PeerStatus(DiskStatus.RUNNING, server_name=msgspec.json.decode(details)["server_name"])
        return msgspec.json.decode(details, type=PeerStatus)

    def wait_for(self, what: str) -> None:
        if what != self.waits_for:
            self.waits_for = what
            log.info("waiting for %s", what)

    def wait_for_operator(self, why: str) -> None:
        if (what := f"an operator to run `lanternfall store restore`, since {why}") != self.waits_for:
            self.waits_for = what
            log.error("waiting for %s", what)

    def note_absent(self, addresses: list[str]) -> None:
        if addresses and addresses != self.absent:
            log.warning("no answer from the store node at %s", ", ".join(addresses))
        self.absent = addresses

    @property
    def explanation(self) -> str:
        silence = f", and has no answer from {', '.join(self.absent)}" if self.absent else ""
        return f"waits for {self.waits_for or 'the other store nodes'}{silence}"

    @property
    def runs(self) -> bool:
        return self.disk_status == DiskStatus.RUNNING

    @property
    def may_be_outvoted(self) -> bool:
        return self.disk_status == DiskStatus.OLD and not (self.has_counted_votes or self.has_compared)

    @property
    def logs(self) -> dict[str, LogPosition]:
        """The positions that are not empty."""
        return {group: each for group, each in self.positions.items() if each.last_index}

    def forget_data(self) -> None:
        """Call once its data has been set aside."""
        self.positions, self.last_writes, self.committed = {}, {}, {}
        self.roster = Roster(self.roster.addresses)

    def mark_suspect(self, groups: set[str]) -> None:
        for group in groups & self.positions.keys():
            self.positions[group] = self.positions[group]._replace(looks_whole=False)

    def order_in(self, group: str) -> tuple[LogPosition, LogPosition, int]:
        """Who joins first. Between two that have never seen the stream, it is the one that can learn of it."""
        return (
            self.positions.get(group, LogPosition()),
            self.positions.get(META_GROUP, LogPosition()),
            self.rank,
        )


def known_groups(*statuses: PeerStatus) -> set[str]:
    return {group for status in statuses for group in status.positions}


def groups_to_join(me: PeerStatus, peers: Sequence[PeerStatus], heard_of: Collection[str] = ()) -> set[str]:
    """The groups in which the others cannot commit without this node, and it leaves no later log outside.

    An open peer names no groups, so `heard_of` has those that peers named while they waited.
    """

    def is_out_and_behind(peer: PeerStatus, group: str) -> bool:
        if peer.disk_status == DiskStatus.OLD:
            return group not in peer.joined and peer.order_in(group) < me.order_in(group)
        return peer.disk_status != DiskStatus.RUNNING

    if any(peer.is_learning for peer in peers):  # That one votes, and these two could elect each other.
        return set()
    if not all(status.has_compared for status in (me, *peers) if status.disk_status == DiskStatus.OLD):
        return set()
    return {
        group
        for group in known_groups(me, *peers).union(heard_of)
        if 2 * sum(is_out_and_behind(peer, group) for peer in peers) >= len(peers)
    }


def groups_that_need(mine: dict[str, LogPosition], running: Sequence[dict[str, LogPosition]]) -> set[str]:
    """Where too few of its peers, which all run, have a whole replica, and none has a write that this node lacks.

    That happens while a stream that had one copy is being given more.
    """

    def is_needed(group: str) -> bool:
        theirs = [logs.get(group, LogPosition()) for logs in running]
        are_few = 2 * sum(each.looks_whole for each in theirs) <= len(theirs)
        return are_few and not any(each.is_past(mine[group]) for each in theirs)

    whole_or_empty = (group for group, each in mine.items() if each.looks_whole or not each.last_index)
    return set(filter(is_needed, whole_or_empty))


def restarts_before(peer: PeerStatus, me: PeerStatus) -> bool:
    """Of two restricted servers that need each other's votes, whether the peer's is the first to be replaced."""
    return peer.rank < me.rank and bool(peer.joined & me.joined) and peer.joined < known_groups(peer, me)


def holds_all(theirs: dict[str, LogPosition], mine: dict[str, LogPosition]) -> bool:
    """Whether each of their replicas looks whole, and has a log no earlier than mine."""
    return bool(theirs) and all(
        theirs.get(group, LogPosition()) >= position._replace(looks_whole=True)
        for group, position in mine.items()
        if position.last_index
    )


def may_learn_first(peers: Sequence[PeerStatus]) -> bool:
    """Whether the others need this blank node before they can commit. Any disk with data goes before it."""
    running = sum(peer.disk_status == DiskStatus.RUNNING for peer in peers)
    return 2 * running <= len(peers) and not any_waits_with_data(peers)


def keeps_out(logs: dict[str, LogPosition], peer: PeerStatus) -> set[str]:
    """The groups in which that peer waits for a commit, with a log of a later term than a running node's."""
    if peer.disk_status != DiskStatus.OLD or not peer.has_compared:
        return set()
    return {
        group
        for group in peer.positions.keys() & logs.keys() - peer.joined
        if peer.positions[group].looks_whole and peer.positions[group].term > logs[group].term > 0
    }


def superseded_from(mine: LogPosition, term_starts: Sequence[dict[int, int]]) -> int | None:
    """Where the latest of the peers' logs pass this one's term. What it has from there on was never confirmed."""
    latest_term = max((term for starts in term_starts for term in starts), default=0)
    latest = (starts for starts in term_starts if latest_term in starts)
    return min((index for each in latest for term, index in each.items() if term > mine.term), default=None)


def need_a_damaged_vote(peers: Sequence[PeerStatus]) -> bool:
    """Whether too few of them run, or are about to, for a majority."""
    voters = sum(
        peer.disk_status in (DiskStatus.RUNNING, DiskStatus.OLD) or peer.is_learning for peer in peers
    )
    return 2 * voters <= len(peers)


def any_waits_with_data(peers: Sequence[PeerStatus]) -> bool:
    return any(peer.disk_status in (DiskStatus.OLD, DiskStatus.DAMAGED) for peer in peers)


def must_start_again(
    me: PeerStatus, peers: Sequence[PeerStatus], open_ends: Sequence[dict[str, dict[int, int]]]
) -> bool:
    """Whether this half-learned node may have an entry that its teachers lack. `open_ends` are `disk.term_ends`.

    A log that has an entry of the same term, at the same index or a later one, has all of this one.
    """
    waiting = [
        {group: {each.term: each.last_index} for group, each in peer.logs.items()}
        for peer in peers
        if peer.disk_status != DiskStatus.BLANK
    ]

    def is_held(group: str, mine: LogPosition) -> bool:
        logs = [each.get(group, {}) for each in (*waiting, *open_ends)]
        latest_term = max((term for ends in logs for term in ends), default=0)
        return any(latest_term in ends and ends.get(mine.term, 0) >= mine.last_index for ends in logs)

    return not all(is_held(group, mine) for group, mine in me.logs.items())


def of_whole_logs(last_writes: dict[str, int], logs: dict[str, LogPosition]) -> dict[str, int]:
    return {
        group: at_ns
        for group, at_ns in last_writes.items()
        if logs.get(group, LogPosition()).looks_whole or not at_ns
    }


def has_last_copy(
    node: PeerStatus,
    others: Sequence[PeerStatus],
    open_ends: Sequence[dict[str, dict[int, int]]],
    open_writes: Sequence[dict[str, int]] = (),
) -> bool:
    """Whether that node is blank, and yet may have a write that no disk which can teach has."""
    if node.disk_status != DiskStatus.BLANK:
        return False
    if node.has_leftovers and all(each.disk_status == DiskStatus.BLANK for each in others):
        return True
    # An election lengthens a log too, but only writes can be lost.
    waiting = [
        of_whole_logs(each.last_writes, each.logs) for each in others if each.disk_status != DiskStatus.BLANK
    ]
    level = {
        group for writes in (*waiting, *open_writes) for group, _ in writes.items() & node.last_writes.items()
    }
    streams = {group: each for group, each in node.positions.items() if group not in {META_GROUP, *level}}
    return must_start_again(replace(node, positions=streams), others, open_ends)


def damaged_last_copy(everyone: Sequence[PeerStatus]) -> PeerStatus | None:
    """In a cold store, the damaged node that saw a commit which the whole disks lack, though they are most.

    One of any majority had each commit, so those disks must have gone back.
    """
    if any(each.runs or each.joined for each in everyone):
        return None
    for group in known_groups(*everyone):
        logs = (each.positions.get(group) for each in everyone if each.disk_status == DiskStatus.OLD)
        ends = [each.last_index for each in logs if each and each.looks_whole]
        for each in everyone if 2 * len(ends) > len(everyone) else ():
            if each.committed.get(group, 0) > max(ends):
                return each
    return None


def terms_of_learners(peers: Sequence[PeerStatus], groups: Collection[str]) -> dict[str, int]:
    """The latest in each group. Disks that were restored must not use them again, or logs could not be compared."""
    logs = [peer.positions for peer in peers if peer.disk_status == DiskStatus.BLANK]
    return {group: max((each.get(group, LogPosition()).term for each in logs), default=0) for group in groups}


def cold_era(me: PeerStatus, peers: Sequence[PeerStatus]) -> int:
    """The one that a store begins if no node runs, or else 0. All take the same, to waste no election.

    It may have been restored. What it then confirms must outrank the history that it has left.
    The latest clock would not do: one that was ahead would put that history out of a restored store's reach.
    """
    are_cold = all(peer.disk_status != DiskStatus.RUNNING for peer in peers)
    return median_high(each.era for each in (me, *peers)) if are_cold else 0


def groups_gone_on(theirs: dict[str, LogPosition], everyone: Sequence[dict[str, LogPosition]]) -> set[str]:
    """Where most nodes have whole logs of a later era than that one, which so has nothing that they are owed.

    What it has and they lack is no sign of damage, since the store may have been restored or made anew.
    """

    def has_gone_on(group: str) -> bool:
        era = theirs[group].era if group in theirs else -1
        held = [logs[group] for logs in everyone if group in logs]
        return 2 * sum(each.looks_whole and each.era > era for each in held) > len(everyone)

    if META_GROUP not in theirs or not has_gone_on(META_GROUP):
        return set()
    return set(filter(has_gone_on, set().union(*everyone)))


async def ask_status(address: str, within_s: float = TIMEOUT_S) -> PeerStatus | None:
    """`None` if that node is down, frozen or cut off."""
    host, _, port = address.rpartition(":")
    with suppress(OSError, ValueError, KeyError, msgspec.DecodeError):
        async with asyncio.timeout(within_s):
            reader, writer = await asyncio.open_connection(host, port)
            with closing(writer):
                return PeerStatus.parse(await reader.readline())
    return None
