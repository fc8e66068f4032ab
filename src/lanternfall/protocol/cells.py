"""Says which cell a node belongs to, and which schedulers serve a cell.

A *cell* is a part of a region: about `cell_pods` pods, and the few schedulers that they report to. The fleet file
fixes how many cells a region has, and a node's name picks one. So no node changes cell while it runs, however many
pods come and go. A node states its cell in its `Member`, and others believe that, so nodes that started under
different fleet files still agree. See docs/cells.md.
"""

from collections.abc import Iterable
from zlib import crc32

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.node import Member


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
