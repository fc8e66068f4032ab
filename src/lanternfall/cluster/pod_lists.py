"""Asks schedulers for the pods that have registered with them, since the store does not list pods."""

import asyncio
from collections.abc import Sequence
from contextlib import aclosing, suppress

import msgspec

from lanternfall.cluster.admin import AdminClient, Operator, Unreachable
from lanternfall.config.fleet import MIN_CELL_SCHEDULERS
from lanternfall.protocol.node import Member
from lanternfall.runtime.members import MemberRecord, read_named
from lanternfall.runtime.store import Table

_STAGGER_S = 0.3  # Then the cell's next scheduler is asked too, so a frozen one holds nothing up for long.


async def with_pods(
    records: Sequence[MemberRecord], operator: Operator, *, asks_all: bool = False
) -> list[MemberRecord]:
    """Adds the running pods to the store's records. One scheduler answers for each cell, unless it `asks_all`."""
    cells: dict[tuple[str, int], list[Member]] = {}
    for record in records:
        if record.member.role == "scheduler" and record.state == "joined":
            cells.setdefault((record.member.region, record.member.cell), []).append(record.member)
    groups = [[each] for cell in cells.values() for each in cell] if asks_all else list(cells.values())
    async with aclosing(AdminClient(operator)) as client:
        lists = await asyncio.gather(*(_first_answer(client, each, None) for each in groups))
    pods = sorted((pod for each in lists for pod in each), key=lambda pod: pod.incarnation)
    by_name = {record.member.name: record for record in records}
    return list((by_name | {pod.name: MemberRecord(pod, "joined") for pod in pods}).values())


async def last_pod_incarnation(members: Table, name: str, region: str, operator: Operator) -> int:
    """Returns the highest incarnation under which the store or a scheduler of its region lists a pod, or 0."""
    records = await read_named(
        members, [name, *(f"{region}-scheduler-{n}" for n in range(MIN_CELL_SCHEDULERS))]
    )
    schedulers = [each.member for each in records if each.member.name != name and each.state == "joined"]
    async with aclosing(AdminClient(operator)) as client:
        found = [*(each.member for each in records), *await _first_answer(client, schedulers, name)]
    return max((member.incarnation for member in found if member.name == name), default=0)


async def _first_answer(client: AdminClient, schedulers: Sequence[Member], name: str | None) -> list[Member]:
    async def ask(turn: int, scheduler: Member) -> list[Member]:
        await asyncio.sleep(turn * _STAGGER_S)
        return list(await client.call(scheduler.url, "pods", name, list[Member]))

    calls = [asyncio.create_task(ask(turn, scheduler)) for turn, scheduler in enumerate(schedulers)]
    try:
        for call in asyncio.as_completed(calls):
            with suppress(Unreachable, msgspec.DecodeError):
                return await call
        return []
    finally:
        for task in calls:
            task.cancel()
        await asyncio.gather(*calls, return_exceptions=True)
