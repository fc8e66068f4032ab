"""Says which cell a node belongs to, and defines what cells tell each other.

A *cell* is a part of a region: about `cell_pods` pods, and the few schedulers that they report to. The fleet file
fixes how many cells a region has, and a node's name picks one. So no node changes cell while it runs, however many
pods come and go. A node states its cell in its `Member`, and others believe that, so nodes that started under
different fleet files still agree. See journal/cells.md.
"""

from collections.abc import Iterable
from typing import Annotated
from zlib import crc32

import msgspec
from msgspec import Meta, Struct

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.control import KeyChanges, Load, PodTable, Status
from lanternfall.protocol.message import Amount, Id, Message, Quantity
from lanternfall.protocol.node import Member
from lanternfall.protocol.sizing import Usage

EXCUSED_S = 30.0  # How long a `ReportVia` lasts. Renewing it keeps the connections open both ways.


def cell_of(fleet: Fleet, region: str, name: str) -> int:
    """Deals numbered names out in turn, which keeps cells even. Any other name is hashed."""
    if region not in fleet.region_named:
        return 0
    suffix = name.rpartition("-")[2]
    number = int(suffix) if suffix.isdecimal() else crc32(name.encode())
    return number % fleet.cells_in(region)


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


class RelayedLoad(Struct, frozen=True, array_like=True, gc=False):
    load: Load
    role: Annotated[int, Meta(ge=1, le=4)]  # Its `CurrentRole`, which only its own cell can work out.
    age_s: Quantity


class Room(Struct, frozen=True, array_like=True):
    """Where a cell has room for one model's work. Pods are given by their places in the digest."""

    occupancy: Quantity
    for_prefills: list[Amount]
    for_streams: list[Amount]


class CellDigest(Message, tag="CellDigest"):
    """The pods that report to the sender, for its followers in the other cells of its region."""

    number: Id
    cell: Amount
    pods: list[str]  # This and the next two are in place of `table`, for a follower that does not read one.
    stamps: list[Id]  # A pod's stamp changes when its load must be read at once, as when it closes.
    loads: list[bytes]  # Each is a packed `RelayedLoad`.
    changes: list[KeyChanges]
    rooms: dict[str, Room]  # By model.
    decoders: Amount
    lacks_pods: bool  # Some of the cell's pods do not report to the sender, so another may know more.
    table: PodTable | None = None


class MissedKeys(Message, tag="MissedKeys"):
    """The key changes of one earlier digest, packed, for a new follower."""

    changes: bytes


_LOADS = msgspec.msgpack.Decoder(RelayedLoad)
_KEYS = msgspec.msgpack.Decoder(list[KeyChanges])


def pack_load(load: Load, role: int, age_s: float) -> bytes:
    return msgspec.msgpack.encode((load, role, max(age_s, 0.0)))


def unpack_load(packed: bytes) -> RelayedLoad | None:
    """Returns None if it is malformed."""
    try:
        return _LOADS.decode(packed)
    except (ValueError, RecursionError):
        return None


def unpack_keys(packed: bytes) -> list[KeyChanges]:
    """Returns nothing if they are malformed, since keys are only hints."""
    try:
        return _KEYS.decode(packed)
    except (ValueError, RecursionError):
        return []
