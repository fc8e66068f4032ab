"""Says which cell a node belongs to, and defines what cells tell each other.

A *cell* is a part of a region: about `cell_pods` pods, and the few schedulers that they report to. The fleet file
fixes how many cells a region has, and a node's name picks one. So no node changes cell while it runs, however many
pods come and go. A node states its cell in its `Member`, and others believe that, so nodes that started under
different fleet files still agree. See journal/cells.md.
"""

from collections.abc import Iterable
from zlib import crc32

import msgspec
from msgspec import Struct

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.control import KeyChanges, PodTable, Status
from lanternfall.protocol.message import Amount, Id, Message, Quantity
from lanternfall.protocol.node import Member
from lanternfall.protocol.sizing import Usage

EXCUSED_S = 30.0  # How long a `ReportVia` lasts. Renewing it keeps the connections open both ways.


def cell_of(fleet: Fleet, region: str, name: str) -> int:
    """Deals numbered names out in turn, which keeps cells even. Any other name is hashed."""
    if region not in fleet.region_named:
        return 0
    return number_of(name) % fleet.cells_in(region)


def number_of(name: str) -> int:
    suffix = name.rpartition("-")[2]
    return int(suffix) if suffix.isdecimal() else crc32(name.encode())


def schedulers_by_cell(members: Iterable[Member], region: str) -> dict[int, list[str]]:
    """Lists a region's schedulers, with the cells and the names in order. A cell that has none is left out."""
    found = sorted(
        (each.cell, each.name) for each in members if each.role == "scheduler" and each.region == region
    )
    cells: dict[int, list[str]] = {}
    for cell, name in found:
        cells.setdefault(cell, []).append(name)
    return cells


def nearest_schedulers(members: Iterable[Member], node: Member) -> list[list[str]]:
    """Lists the schedulers of the node's cell, and then those of each other cell of its region.

    The other cells come in an order of the node's own, so the pods of a cell that has lost its schedulers spread
    over all the rest.
    """
    cells = schedulers_by_cell(members, node.region)
    own = cells.pop(node.cell, None)
    others = list(cells.values())
    first = crc32(node.name.encode()) % max(len(others), 1)
    return ([own] if own else []) + others[first:] + others[:first]


def counterparts(members: Iterable[Member], node: Member) -> list[str]:
    """Lists the schedulers of one cell in every region: if it can, the cell with the node's own number."""
    schedulers = [each for each in members if each.role == "scheduler"]
    names = []
    for region in {each.region for each in schedulers}:
        cells = schedulers_by_cell(schedulers, region)
        names += cells.get(node.cell) or list(cells.values())[node.cell % len(cells)]
    return sorted(names)


class RelayedReports(Message, tag="RelayedReports"):
    """What a cell's pods have just sent its watcher, for the cell's other schedulers."""

    statuses: list[tuple[Quantity, Status]]  # Each with how long the watcher has held it.
    usages: dict[str, Usage]  # By pod.


class ReportVia(Message, tag="ReportVia"):
    """Tells a pod to leave the sender out of its reports, since that watcher relays them. Or, with none, not to."""

    watcher: str = ""
    heard: Id = 0  # With none: the number of the last status that the sender has. It wants the later ones.


class Room(Struct, frozen=True, array_like=True):
    """Where a cell has room for one model's work. Pods are given by their places in the digest."""

    occupancy: Quantity
    for_prefills: list[Amount]
    for_streams: list[Amount]


class CellDigest(Message, tag="CellDigest"):
    """The pods that report to the sender, for its followers in the other cells of its region."""

    number: Id
    cell: Amount
    pods: list[str]  # This and the next two are empty, and only keep the later fields in their places.
    stamps: list[Id]
    loads: list[bytes]
    changes: list[KeyChanges]
    rooms: dict[str, Room]  # By model.
    decoders: Amount
    lacks_pods: bool  # Some of the cell's pods do not report to the sender, so another may know more.
    table: PodTable | None = None


class MissedKeys(Message, tag="MissedKeys"):
    """The key changes of one earlier digest, packed, for a new follower."""

    changes: bytes


_KEYS = msgspec.msgpack.Decoder(list[KeyChanges])


def unpack_keys(packed: bytes) -> list[KeyChanges]:
    """Returns nothing if they are malformed, since keys are only hints."""
    try:
        return _KEYS.decode(packed)
    except (ValueError, RecursionError):
        return []
