"""What a store node tells its peers of its disk, and how they ask for it.

An open node's keeper answers through the server. A waiting node answers on its client port (`waiting_port`).
"""

import asyncio
from contextlib import closing, suppress
from pathlib import Path

import msgspec
from msgspec import Struct
from nats.errors import Error as NatsError
from nats.errors import NoRespondersError

from lanternfall.cluster.store import disk, eras
from lanternfall.cluster.store.peers import ask_status, of_whole_logs, superseded_from
from lanternfall.cluster.store.replicas import Reader, Replicas, key_digest
from lanternfall.cluster.store.roster import Roster
from lanternfall.cluster.store.server import StoreSite
from lanternfall.cluster.store.summaries import Summary
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway
from lanternfall.runtime.tls import key_for

WITH_LOGS = b"logs"
SUMMARY_HEADER = (
    "Lanternfall-Summary"  # A keeper of 0.4.0 neither sends nor reads it, and so lists every key.
)
ANSWER_S = 15.0  # To fetch a peer's replicas across a slow link.
_POLL_S = 0.1
_STARTING_S = 2.0


class Report(Struct):
    name: str = ""
    replicas: Replicas = {}
    roster: Roster = Roster()  # Only to one who asks this keeper alone.
    logs: dict[str, disk.LogPosition] = {}  # If asked: by Raft group.
    term_starts: dict[str, dict[int, int]] = {}  # The same.
    term_ends: dict[str, dict[int, int]] = {}
    dates: dict[str, tuple[int, int]] = {}  # See `Reader.dates_up_to`.
    notes: eras.Notes = {}  # With its logs, or to a keeper that lacks them.
    last_writes: dict[str, int] = {}  # With its logs, for those that look whole. See `disk.last_writes`.
    sync_s: float = 0.0  # The longest of its disk's last few syncs.


def add_logs(report: Report, root: Path, reader: Reader, seqs: dict[str, int]) -> None:
    """Adds the Raft logs as they are now, to a report whose replicas have just been read."""
    report.notes, report.dates = eras.read(root), reader.dates_up_to(seqs)
    last_seqs = {name: replica.last_seq for name, replica in report.replicas.items()}
    positions = disk.read_positions(root, last_seqs)
    report.term_starts, report.term_ends = disk.term_starts(root), disk.term_ends(root)
    report.last_writes = of_whole_logs(disk.last_writes(root), positions)
    in_use = disk.groups_of(root, set(last_seqs))
    report.logs = {group: each for group, each in positions.items() if each.last_index or group in in_use}


def headers_with(summary: Summary) -> dict[str, str]:
    return {SUMMARY_HEADER: msgspec.json.encode(summary).decode()}


async def ask(
    site: StoreSite,
    address: str,
    name: str,
    *,
    with_logs: bool = False,
    seqs: dict[str, int] | None = None,
    summary: Summary | None = None,
) -> Report:
    """Asks an open node's keeper. The report is empty if that has yet to start, and has keys only for a summary."""
    headers = headers_with(summary or {})
    connection = site.connection_to([address])
    question = (WITH_LOGS + msgspec.msgpack.encode(seqs or {})) * with_logs
    async with connection.kept():
        while not connection.is_up:
            await rest(_POLL_S)
        for _ in range(round(_STARTING_S / _POLL_S)):
            with suppress(NoRespondersError):
                reply = await connection.client.request(subject_of(name), question, ANSWER_S, headers=headers)
                return msgspec.msgpack.decode(reply.data, type=Report)
            await rest(_POLL_S)
    return Report()


def report_request(site: StoreSite) -> bytes:
    """Returns the line that asks a waiting node for its report. A line of sequence numbers follows it."""
    return f"{key_for('store-replicas', site.secret)}?\n".encode()


async def ask_closed(site: StoreSite, address: str, seqs: dict[str, int]) -> Report | None:
    """Asks a waiting node, which has no keeper and answers for itself. `None` if it could not be asked."""
    with suppress(OSError, msgspec.DecodeError):
        async with asyncio.timeout(ANSWER_S):
            reader, writer = await asyncio.open_connection(*address.rsplit(":", 1))
            with closing(writer):
                await reader.readline()
                writer.write(report_request(site) + msgspec.json.encode(seqs) + b"\n")
                return msgspec.json.decode(await reader.read(), type=Report)
    return None


async def reports_with_logs(
    site: StoreSite, seqs: dict[str, int] | None = None, summary: Summary | None = None
) -> list[Report]:
    """Returns the reports of the peers that are open, and answer."""

    async def report_of(address: str) -> Report:
        with suppress(OSError, NatsError, StoreAway, msgspec.DecodeError):
            async with asyncio.timeout(ANSWER_S):
                if (peer := await ask_status(address)) and peer.server_name:
                    return await ask(
                        site, address, peer.server_name, with_logs=True, seqs=seqs, summary=summary
                    )
        return Report()

    return [report for report in await asyncio.gather(*map(report_of, site.peers)) if report.name]


async def superseded_tails(site: StoreSite) -> dict[str, disk.LogPosition]:
    """By Raft group, the last term and first index of a long run of entries that open peers have replaced."""
    tails = disk.long_tails(site.disk)
    reports = await reports_with_logs(site) if tails else []
    return {
        group: tail._replace(last_index=index)
        for group, tail in tails.items()
        if (index := superseded_from(tail, [report.term_starts.get(group, {}) for report in reports]))
        and tail.last_index - index >= disk.LONG_TAIL
    }


def subject_of(name: str) -> str:
    return f"replicas.{key_digest(name.encode())}"


def abridged_request(site: StoreSite) -> bytes:
    """Returns the line that asks for less than `replicas_request` does. A line with a summary follows it."""
    return f"{key_for('store-replicas', site.secret)}!\n".encode()


def replicas_request(site: StoreSite) -> bytes:
    """Returns the line that asks a waiting node for the replicas that it had at its start."""
    return f"{key_for('store-replicas', site.secret)}\r\n".encode()
