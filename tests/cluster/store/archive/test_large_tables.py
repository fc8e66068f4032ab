"""An archive that lacks much of a table takes it from its node's own files."""

import shutil
from random import Random
from unittest.mock import AsyncMock

import pytest

from lanternfall.cluster.store import disk
from lanternfall.cluster.store.archive import tables
from lanternfall.records.jetstream import UsageTable, stream_configs
from lanternfall.runtime.archive import LiveLog
from tools.audit.store.harm import HARMS

pytestmark = pytest.mark.live


@pytest.mark.parametrize("is_damaged", [False, True])
async def test_it_gets_what_the_server_would_give_it(start_rig, monkeypatch, tmp_path, is_damaged):
    async def read(node_disk):
        sent.clear()
        return await tables.read_keys(live, node_disk, 0, await live.state(), AsyncMock())

    async def ask_server(after):
        messages, pending = await LiveLog.read(live, after)
        sent.extend(messages)
        return messages, pending

    rig, rng, sent = await start_rig("node"), Random(0), []
    await rig.create(stream_configs()[-1])
    for _ in range(150):
        await UsageTable(rig.connection).put(f"totals.{rng.randrange(100)}", rng.randbytes(100_000))
    monkeypatch.setattr(tables, "_MANY_WRITES", 0)
    live = LiveLog(rig.connection, "usage", tables.TABLE_BATCH_BYTES)
    live.read = ask_server
    expected, copy = await read(tmp_path), shutil.copytree(rig.disk, tmp_path / "copy")
    first, *_ = disk.blocks_in(copy / "jetstream/$G/streams/usage")
    if is_damaged:
        HARMS["flipped"](first, first.stat().st_size // 2)
    assert await read(copy) == expected
    assert (len(sent) == len(expected[0])) == is_damaged
