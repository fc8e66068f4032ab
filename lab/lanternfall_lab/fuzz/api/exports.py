"""Holds exports of random moments to their rule: a request that had completed by `counted_through` is in the rows
or in a hole."""

import asyncio
from collections.abc import Iterator
from datetime import datetime
from random import Random

import msgspec

from lanternfall.records.usage import Query, export_usage
from lanternfall_lab.emulation.memory_log import MemoryTable
from lanternfall_lab.fuzz.api.bills import Answer, is_in, totals_in, totals_of
from lanternfall_lab.fuzz.api.world import World

_MEAN_GAP_S = 1.5


async def read(world: World) -> Answer:
    """It reads the store as a scheduler does, and so sees it even while faults keep every scheduler from it."""
    export = await export_usage(MemoryTable(world.store), Query())
    return msgspec.json.decode(msgspec.json.encode(export), type=Answer)


async def keep_exporting(world: World, rng: Random, exports: list[Answer]) -> None:
    while True:
        await asyncio.sleep(rng.uniform(0, 2 * _MEAN_GAP_S))
        export = await read(world)
        if export["counted_through"] and export not in exports[-1:]:
            exports.append(export)


def judge(exports: list[Answer], finals: list[Answer]) -> Iterator[str]:
    for export in exports:
        through_s = datetime.fromisoformat(export["counted_through"]).timestamp()
        owed = [
            each for each in finals if _completed_s(each) <= through_s and not is_in(export["holes"], each)
        ]
        if lacking := totals_of(owed) - totals_in(export["data"]):
            said = {name: export[name] for name in ("counted_through", "holes")}
            yield f"usage: an export with {said} lacks {dict(lacking)}"
            return


def _completed_s(final: Answer) -> float:
    steps = final["timeline"] if final["status"] == "completed" else ()
    return min((step["at"] for step in steps if step["event"] == "completed"), default=float("inf"))
