"""Chooses the nodes that settle.

Each node works out from the membership which partitions are its own. But a node that cannot reach the store stays
in the member lists of the peers that still hear it. So others watch its checkpoints, and stand in if they stop.

Two settlers can do no harm (see `settler`), but each reads the whole log and appends every verdict. So a stand-in
first claims its turn in the table, and leaves once the owner or another stand-in has replaced that claim.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from math import inf

from lanternfall.protocol.node import Member, Node, recording_gates, store_regions
from lanternfall.records.checkpoint import checkpoint_key
from lanternfall.records.log import PARTITIONS, Table
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway

log = logging.getLogger(__name__)

SETTLING_ROLES = ("controller", "link", "scheduler")
# These count looks at the table, of which there are two for each checkpoint of an idle settler.
_FIRST_TURN_LOOKS = 3
_LAST_TURN = 3  # Stand-ins try in turn, so that the cheapest goes first, but all within two minutes.
_START_LOOKS = (
    12  # A stand-in that has saved nothing for so long gives way. On a slow store a start takes minutes.
)


def partitions_of(name: str, members: Collection[Member], store_regions: Collection[str]) -> set[int]:
    """Returns that node's share."""
    lines = lines_of_settlers(members, store_regions)
    return {partition for partition, line in enumerate(lines) if line[0] == name}


def lines_of_settlers(members: Collection[Member], store_regions: Collection[str]) -> list[list[str]]:
    """Returns each partition's owner, and then its stand-ins: its neighbour, and one of each role and region.

    Nodes that carry no requests go first, and then those beside a store node.
    """

    def cost(member: Member) -> tuple[bool, bool]:
        return member.role == "scheduler", member.region not in store_regions

    able = sorted(
        (each for each in members if each.role in SETTLING_ROLES), key=lambda each: (cost(each), each.name)
    )
    cheapest = sum(cost(each) == cost(able[0]) for each in able)
    unlike = {(each.role, each.region): each.name for each in able}.values()
    firsts = [
        [able[(n % cheapest + rank) % len(able)].name for rank in (0, 1)] for n in range(PARTITIONS) if able
    ]
    return [list(dict.fromkeys([*first, *unlike])) for first in firsts]


async def follow_own_share(
    node: Node,
    table: Table,
    settle: Callable[[Callable[[], set[int]]], Awaitable[None]],
    ages_s: Callable[[], dict[int, float]],
    idle_s: float,
) -> None:
    """Runs `settle`, and gives it a function that returns the partitions which are now this node's.

    `ages_s` gives the time since each of the node's running settlers last worked. An idle one saves each `idle_s`.
    """
    fleet, me = node.config.fleet, node.io.me.name
    beside_store = set(store_regions(fleet))
    only_recording = {name for region in fleet.region_named for name in recording_gates(fleet, region)}
    adopted: set[int] = set()

    def able() -> Collection[Member]:
        members = node.members.values()
        return [each for each in members if each.name not in only_recording] if only_recording else members

    async def saves(partition: int) -> int:
        return (await table.get_from_nearest(checkpoint_key(partition))).revision

    async def stand_in(partition: int, key: str) -> None:
        """Renews its claim at each look, for which the others wait."""
        saved, looks = -1, 0
        while looks < _START_LOOKS:
            await rest(idle_s / 2)
            looks += 1
            with suppress(StoreAway):
                if (claim := await table.get(key)).value != me.encode():
                    return
                await table.put(key, claim.value, revision=claim.revision)
                if saved != (saved := await saves(partition)):
                    looks = 0

    async def stand_by(partition: int) -> None:
        key, seen, looks = f"stand-in.{partition}", (-1, -1), 0
        while True:
            await rest(idle_s / 2)
            lines = lines_of_settlers(able(), beside_store)
            if me not in (line := lines[partition] if lines else []):
                looks = 0
                continue
            with suppress(StoreAway):
                claim = await table.get_from_nearest(key)
                if me == line[0]:
                    if claim.value and ages_s().get(partition, inf) < 1.5 * idle_s:
                        await table.put(key, b"", revision=claim.revision)
                    continue
                before, seen = seen, (await saves(partition), claim.revision)
                looks = looks + 1 if seen == before else min(looks, 0)
                is_due = looks >= _FIRST_TURN_LOOKS + min(line.index(me) - 1, _LAST_TURN)
                if is_due and await table.put(key, me.encode(), revision=claim.revision):
                    log.warning(
                        "standing in for a settler that saves nothing", extra={"partition": partition}
                    )
                    adopted.add(partition)
                    await stand_in(partition, key)
                    adopted.remove(partition)
                    looks = -_LAST_TURN - 1  # The others go first.

    async with asyncio.TaskGroup() as group:
        for partition in range(PARTITIONS):
            group.create_task(stand_by(partition))
        await settle(lambda: partitions_of(me, able(), beside_store) | adopted)
