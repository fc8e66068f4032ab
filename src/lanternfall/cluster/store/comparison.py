"""Compares a waiting store node's disk with its peers', to find out if it must be copied again.

It must if it lacks a message that a peer has, or if it is of a history that the store has left.
"""

import asyncio
import logging
from collections.abc import Sequence
from pathlib import Path

from lanternfall.cluster.store import disk, eras
from lanternfall.cluster.store.disk import META_GROUP
from lanternfall.cluster.store.eras import Logs, era_of
from lanternfall.cluster.store.peers import DiskStatus, PeerStatus, cold_era, groups_gone_on, superseded_from
from lanternfall.cluster.store.replicas import (
    STEADY_TABLES,
    Reader,
    Replica,
    Replicas,
    sole_copies,
    streams_doubled,
    streams_lacking,
)
from lanternfall.cluster.store.reports import Report, ask_closed, reports_with_logs
from lanternfall.cluster.store.server import StoreSite
from lanternfall.cluster.store.summaries import Summary, summary_of
from lanternfall.cluster.store.survey import Survey

log = logging.getLogger(__name__)

_IS_OF_ANOTHER_HISTORY = "this disk has writes that the others do not know, as if they had been restored"


class Comparison:
    def __init__(self, site: StoreSite, me: PeerStatus, reader: Reader, survey: Survey) -> None:
        self._site = site
        self._me = me
        self._reader = reader
        self._survey = survey
        self.replicas: Replicas | None = None  # As they were at the start, once they have been read.
        self.has_lost = False  # Something that a peer has, and that its own Raft logs cannot give it again.
        self.was_left = False  # This disk is of a history that the store has left.
        self._strays: set[str] = set()  # Then, its Raft groups that are no part of the store's history.
        self.is_outvoted = False  # Most nodes are of another history, so the store owes this disk nothing.
        self._left_behind: set[str] = set()  # The peers that waited with disks of a history that was left.
        self._summarised: tuple[Replicas | None, Summary] = None, {}
        self._answers: list[Replicas] = []  # At the last comparison.

    def owed(self, logs: Logs) -> Logs:
        """Returns those of this disk's logs that may hold a write which the store has confirmed."""
        return {group: each for group, each in logs.items() if group not in self._strays}

    async def compare(self, peers: dict[str, PeerStatus]) -> bool:
        """Compares this disk with those peers'. Returns False if it must be done again."""
        summary = await self._summary()
        asked = {
            address: self._survey.replicas_of(address, peer, summary)
            for address, peer in peers.items()
            if self.replicas and peer.disk_status in (DiskStatus.RUNNING, DiskStatus.OLD)
        }
        answers = dict(zip(asked, await asyncio.gather(*asked.values()), strict=True))
        if None in answers.values():  # That one may be needed to tell which of the rest count.
            return False
        self._answers = list(filter(None, answers.values()))
        if not self._me.has_compared and not await self._compare_histories(peers):
            return False
        logs = self._survey.logs_seen
        if any(streams_lacking(self.replicas or {}, theirs or {}) for theirs in answers.values()):
            logs.update(await self._survey.logs_of_running())
        everyone = [self._me.logs, *(logs.get(address, {}) for address in self._site.peers)]
        for address, theirs in answers.items():
            if address in self._left_behind and peers[address].disk_status == DiskStatus.OLD:
                continue
            gone_on = groups_gone_on(logs.get(address, {}), everyone)
            left = {
                stream for group, stream in disk.groups_in(self._site.disk).items() if group.name in gone_on
            }
            self.compare_with({name: each for name, each in (theirs or {}).items() if name not in left})
        if not self.has_lost and any(each.has_doubles for each in (self.replicas or {}).values()):
            self._me.wait_for_operator(
                "a backup was copied over this disk's files, and no peer has a better disk"
            )
            return False
        return True

    async def _summary(self) -> Summary:
        if (replicas := self.replicas) is not self._summarised[0]:
            self._summarised = replicas, await asyncio.to_thread(summary_of, replicas or {})
        return self._summarised[1]

    def doubtful_gaps(self, table: Replica) -> list[range]:
        """Returns those that may hide a lost key. Where a peer has the same keys of a steady table, none does."""
        copies = [each[table.name] for each in self._answers if table.name in each.keys() & STEADY_TABLES]
        return [gap for gap in table.gaps if not any(each.shares(gap.start, gap.stop - 1) for each in copies)]

    async def _compare_histories(self, peers: dict[str, PeerStatus]) -> bool:
        """Finds out if this disk or a peer's is of a history that the store has left.

        That must be known before it votes, since NATS would keep the messages under the numbers that it has. A
        disk was left if most nodes have other messages under its numbers. Failing that, of two disks whose
        histories have parted, that of the earlier era was left. But eras come from clocks, so if most nodes
        are of the earlier, only an operator can tell. Returns False if this must be done again.
        """
        site, me, reports = self._site, self._me, []
        if any(peer.era and peer.disk_status == DiskStatus.OLD and not peer.logs for peer in peers.values()):
            return False  # It has yet to read its disk.
        if any(peer.server_name for peer in peers.values()):
            reports = await reports_with_logs(site, self._last_seqs())
        are_most_open = 2 * len(reports) > len(site.client_addresses)
        for address, peer in peers.items():
            if peer.logs and peer.disk_status != DiskStatus.BLANK:
                if (report := await ask_closed(site, address, self._last_seqs())) is None:
                    return False
                reports.append(report)
                if era_of(peer.logs) < era_of(me.logs) and (
                    eras.left_at(peer.logs, me.logs, eras.read(site.disk)) is not None
                    or has_other_dates(self._reader, report.dates)
                ):
                    self._left_behind.add(address)
        if 2 * sum(map(self._would_overrule, reports)) > len(site.client_addresses) and not are_most_open:
            me.wait_for_operator("this disk and most others are of different histories")
            return False
        if 2 * sum(has_other_dates(self._reader, each.dates) for each in reports) > len(
            site.client_addresses
        ):
            log.error(_IS_OF_ANOTHER_HISTORY)
            self.is_outvoted, me.committed = True, {}
            return False
        me.has_counted_votes = True
        if any(peer.may_be_outvoted for peer in peers.values()):
            return False  # Its era and its messages would count against this disk.
        self._see_if_left(reports)
        # No peer can join before this one has compared, unless it did so before this one restarted.
        all_wait = len(peers) == len(site.peers) and not any(peer.joined for peer in peers.values())
        if all_wait and (era := cold_era(me, list(peers.values()))):
            eras.begin(site.disk, era, [each.logs for each in (me, *peers.values())])
        return True

    def _would_overrule(self, peer: Report) -> bool:
        logs = self._me.logs
        if era_of(peer.logs) < era_of(logs) and has_other_dates(self._reader, peer.dates):
            return True
        return eras.would_overrule(logs, eras.read(self._site.disk), peer.logs, peer.notes)

    def _see_if_left(self, reports: Sequence[Report]) -> None:
        logs = self._me.logs
        for report in reports:
            if era_of(report.logs) > era_of(logs) and has_left(report, logs, self._reader):
                if not self.was_left:
                    log.error(_IS_OF_ANOTHER_HISTORY)
                self.has_lost = self.was_left = True
                self._me.committed = {}
                if (ends := eras.left_at(logs, report.logs, report.notes)) is not None:
                    self._strays = logs.keys() - ends.keys() - report.logs.keys()

    def compare_with(self, theirs: Replicas) -> None:
        """Lowers the rank of each replica that lacks something of theirs."""
        self.has_lost |= bool(streams_lacking(self.up_to_snapshots(), theirs))
        self.has_lost |= bool(streams_doubled(self.replicas or {}, theirs))
        # This disk is from before the stream was given more copies. Its server would confirm writes by itself.
        self.has_lost |= any(theirs[name].runs for name in sole_copies(self.replicas or {}) & theirs.keys())
        if not self._me.has_compared:  # Afterwards, peers rely on its rank.
            self._me.mark_suspect(
                disk.groups_of(self._site.disk, streams_lacking(self.replicas or {}, theirs))
            )

    def _last_seqs(self) -> dict[str, int]:
        return {name: each.last_seq for name, each in (self.replicas or {}).items()}

    def up_to_snapshots(self) -> Replicas:
        return {name: replica.up_to_snapshot() for name, replica in (self.replicas or {}).items()}

    async def is_of_another_history(self, committed: set[str]) -> bool:
        """Whether it has writes that the peers which have just committed never had."""
        site, me = self._site, self._me
        groups = (disk.groups_of(site.disk, committed) | {META_GROUP}) - me.joined
        streams = {stream for group, stream in disk.groups_in(site.disk).items() if group.name in groups}
        replicas = {name: each for name, each in (self.replicas or {}).items() if name in streams}
        seqs = {name: each.last_seq for name, each in replicas.items()}
        reports = await reports_with_logs(site, seqs, await self._summary())
        logs = {group: position for group, position in me.logs.items() if group in groups}
        # In a store that was made anew its streams have other groups, so it may have joined its own.
        strays = {
            group
            for group in disk.groups_of(site.disk, committed) & me.logs.keys()
            if all(group not in each.logs for each in reports)
        }
        logs |= {group: me.logs[group] for group in strays}
        is_other = has_what_they_never_had(replicas, logs, self._reader, reports, len(site.peers))
        is_other = is_other or any(has_left(each, me.logs, self._reader) for each in reports)
        if is_other := is_other or has_replaced_commits(site.disk, logs, reports):
            log.error(_IS_OF_ANOTHER_HISTORY)
        return is_other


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
    """Judges the streams and groups in which those peers have just committed without this node.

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
