"""A look-up whose store has its leaders on another continent, in virtual time."""

import asyncio
from random import Random

import pytest

from lanternfall.protocol.node import Member
from lanternfall.records.lookups import Lookups
from lanternfall.records.reading import PageCache
from lanternfall_lab.emulation.memory_log import MemoryLog
from lanternfall_lab.fuzz.api.loop import LoopHost
from lanternfall_lab.native.clock import Clock
from tests.records.rig import Rig, View, ended, request


@pytest.mark.parametrize(("read_s", "view_s"), [(0.2, 0.4), (0.9, 2.0)])
def test_a_verdict_that_is_stored_after_a_second_is_shown_within_three(read_s, view_s):
    """The times of a read and a view span those of journal/what-the-store-spends.md."""
    rig, clock, fact = Rig(), Clock(), ended(request())
    log = MemoryLog(rig.store, lambda: asyncio.sleep(read_s / 2))
    log.peek_page = rig.log.peek_page  # The nearest replica answers at once.

    async def view(_):
        await asyncio.sleep(view_s)
        return View([fact])

    async def settle():
        await rig.ship(fact)
        await asyncio.sleep(1)
        await rig.settle()

    async def look_up():
        lookups = Lookups(PageCache(log, rig.table), view, rig)
        answer, _ = await asyncio.gather(lookups.describe(fact.request, ask_running=None), settle())
        return answer["final"], clock.now_s

    host = LoopHost(Member("scheduler", "scheduler", "far", 1), clock, None, Random(0))
    task = host.enter(host.loop.create_task, look_up())
    clock.run_until(10)
    is_final, at_s = task.result()
    assert is_final and at_s < 3
