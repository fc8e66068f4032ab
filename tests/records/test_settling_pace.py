"""Each append is synced by every store node, so a busy settler decides less often."""

import asyncio
from itertools import pairwise

import pytest

from lanternfall.records.log import PARTITIONS, Kind
from lanternfall_lab.emulation.memory_log import MemoryLog
from tests.records.rig import ended, request
from tests.records.test_backlog import far as far


@pytest.mark.parametrize(("pages", "pause_s"), [(1, 0.5), (8, 1.0), (40, 2.0)])
def test_a_running_settler_pauses_longer_after_it_has_appended_to_many_pages(
    far, monkeypatch, pages, pause_s
):
    append, appended_s = MemoryLog.append, []

    async def note(log, kind, page, *more, **options):
        if (kind, page) == (Kind.VERDICTS, 0):
            appended_s.append(far.clock.now_s)
        return await append(log, kind, page, *more, **options)

    async def ship():
        for number in range(200):
            await far.ship(*(ended(request(number, page * PARTITIONS)) for page in range(pages)))
            await asyncio.sleep(0.1)

    monkeypatch.setattr(MemoryLog, "append", note)
    far.outside.enter(far.outside.loop.create_task, ship())
    far.outside.enter(far.outside.loop.create_task, far.runner().run())
    far.clock.run_until(20)
    pauses_s = [later - earlier for earlier, later in pairwise(appended_s)]
    assert len(pauses_s) > 5 and all(pause_s - 0.01 <= each <= pause_s + 0.51 for each in pauses_s), pauses_s
