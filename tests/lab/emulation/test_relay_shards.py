"""An emulator whose sockets are in several processes still has one rate, one cut and one meter."""

import asyncio
import os
import signal
import time

import pytest
from msgspec.structs import replace

from lanternfall.config.loader import load_fleet
from lanternfall_lab.emulation.relay_shards import shards_for
from tests.lab.emulation.test_link_emulator import SHRINK, Path

pytestmark = pytest.mark.live

CALLS = 48  # The chance that one of two relay shards gets none is 2 ** -47.


async def until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.02)


async def ping(reader, writer):
    writer.write(b"ping")
    return await asyncio.wait_for(reader.read(4), 30)


async def open_calls(path, weight=1):
    calls = [await path.dial(path.line(weight)) for _ in range(CALLS)]
    assert await asyncio.gather(*(ping(*call) for call in calls)) == [b"pong"] * CALLS
    path.reads.clear()
    return calls


def test_only_a_large_fleet_has_relay_shards():
    full = load_fleet("lanternfall", 1.1)
    crowded = replace(full, regions=tuple(replace(region, schedulers=44) for region in full.regions))
    assert shards_for(load_fleet("lanternfall", 0.1), "us-east", "eu-west") == 0
    assert shards_for(crowded, "us-east", "eu-west") == 8


@pytest.mark.parametrize("weight", [1, SHRINK])
async def test_relay_shards_share_the_sockets_and_together_go_no_faster_than_the_link(weight):
    async with Path(0.1, shards=2) as path:
        calls = await open_calls(path, weight)
        await until(lambda: sum(count.open_sockets for count in path.emulator.counts()) == 2 * CALLS)
        assert [count.open_sockets > 0 for count in path.emulator.counts()] == [False, True, True]

        size_bytes, started_s = 12_500_000 // weight // CALLS, time.monotonic()  # A second's worth in all.
        for _, writer in calls:
            writer.write(bytes(size_bytes))
        await path.until_read(CALLS * size_bytes)
        assert path.reads[-1][0] - started_s > 1.03  # With the delay of 40 ms.
        assert path.emulator.readings()[0].carried_bytes == CALLS * (size_bytes + 4) * weight


async def test_a_cut_holds_every_relay_shard_and_one_meter_sees_what_they_read():
    async with Path(40, shards=2) as path:
        calls = await open_calls(path, SHRINK)
        path.emulator.set_cut("a", "b", True)
        for _, writer in calls:
            writer.write(bytes(10_000))
        await until(lambda: path.emulator.readings()[0].queued_bytes == CALLS * 10_000 * SHRINK)
        assert not path.reads
        assert not path.emulator.readings()[0].violations

        path.emulator.set_cut("a", "b", False)
        for _, writer in calls:
            writer.write(bytes(300_000))  # In all, nearly six seconds of the share.
        await until(lambda: path.emulator.readings()[0].violations)


async def test_a_killed_relay_shard_breaks_only_its_own_calls_and_is_replaced():
    async with Path(1, shards=2) as path:
        calls = await open_calls(path)
        await until(lambda: sum(count.open_sockets for count in path.emulator.counts()) == 2 * CALLS)
        spared = path.emulator.shards[1].count.open_sockets // 2
        os.kill(path.emulator.shards[0].pid, signal.SIGKILL)
        answers = await asyncio.gather(*(ping(*call) for call in calls), return_exceptions=True)
        assert answers.count(b"pong") == spared
        await open_calls(path)


async def test_an_emulator_short_of_files_refuses_new_calls_keeps_the_old_and_says_so(monkeypatch, caplog):
    monkeypatch.setattr("lanternfall_lab.emulation.exchange.resource.getrlimit", lambda _: (4, 4))
    async with Path(1) as path:
        calls = []
        for _ in range(2):
            calls.append(await path.dial(path.line(1)))
            assert await ping(*calls[-1]) == b"pong"
        reader, _ = await path.dial(b"")
        await until(lambda: "out of open files" in caplog.text)
        assert await reader.read() == b""
        assert [await ping(*call) for call in calls] == [b"pong", b"pong"]
