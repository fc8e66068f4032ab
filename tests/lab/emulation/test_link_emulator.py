"""Real bytes through real sockets."""

import asyncio
import socket
import threading
import time

import pytest

from lanternfall_lab.emulation.link_emulator import Emulator
from tests.link.rig import two_regions

pytestmark = pytest.mark.live

HOST = "127.0.0.1"
SHRINK = 1000


class Path:
    """An emulator, and a far end that notes when bytes come and answers `ping`."""

    def __init__(self, gbps, shards=0, **saving):
        self.shards = shards
        self.emulator = Emulator(two_regions(gbps), "a", "b", **saving)
        self.reads, self.writers = [], []

    async def __aenter__(self):
        self.server = await asyncio.start_server(self.sink, HOST, 0)
        self.far_port = self.server.sockets[0].getsockname()[1]
        self.port = await self.emulator.listen(HOST, 0, self.shards)
        return self

    async def __aexit__(self, *_):
        for closable in (*self.writers, self.emulator, self.server):
            closable.close()
        await asyncio.sleep(0.01)

    async def sink(self, reader, writer):
        self.writers.append(writer)
        while data := await reader.read(1 << 20):
            self.reads.append((time.monotonic(), len(data)))
            if data == b"ping":
                writer.write(b"pong")

    def line(self, weight, port=None):
        return f"a {HOST} {port or self.far_port} {weight}\n".encode()

    async def dial(self, line):
        reader, writer = await asyncio.open_connection(HOST, self.port)
        self.writers.append(writer)
        writer.write(line)
        return reader, writer

    async def until_read(self, size_bytes):
        async with asyncio.timeout(20):
            while sum(size for _, size in self.reads) < size_bytes:
                await asyncio.sleep(0.02)


async def note_stalls(stalls_s):
    while True:
        due_s = time.monotonic() + 0.005
        await asyncio.sleep(0.005)
        if (late_s := time.monotonic() - due_s) > 0.005:
            stalls_s.append(late_s)


async def transfer(gbps, weight):
    """Two seconds' worth. Returns how long it took, and for how long this process stood still meanwhile."""
    stalls_s = []
    async with Path(10) as path:
        path.emulator.set_capacity("a", "b", gbps)
        size_bytes = int(2 * gbps * 125e6 / weight)
        payload = bytes(size_bytes)
        _, writer = await path.dial(path.line(weight))
        watch = asyncio.create_task(note_stalls(stalls_s))
        await asyncio.sleep(0.1)
        started_s = time.monotonic()
        for start in range(0, size_bytes, 1 << 20):
            writer.write(payload[start : start + (1 << 20)])
            await writer.drain()
        await path.until_read(size_bytes)
        await asyncio.sleep(0.01)  # So that a last stall is noted.
        watch.cancel()
        assert path.emulator.readings()[0].carried_bytes == size_bytes * weight
    return path.reads[-1][0] - started_s - 0.04, sum(stalls_s)


@pytest.mark.usefixtures("steady_clock")
@pytest.mark.parametrize(("gbps", "weight"), [(0.4, 1), (0.4, SHRINK), (2, SHRINK), (20, SHRINK)])
async def test_a_link_delivers_within_five_percent_of_its_setting(gbps, weight):
    """A busy machine only slows a transfer. One of three must be right, and the rest late only by their stalls."""
    transfers = [await transfer(gbps, weight) for _ in range(3)]
    assert 2 / min(took_s for took_s, _ in transfers) == pytest.approx(1, rel=0.05), transfers
    assert all(took_s - stalled_s <= 2 / 0.95 for took_s, stalled_s in transfers), transfers


async def test_a_forward_takes_a_round_trip_and_stalls_while_the_way_back_is_cut():
    async with Path(1) as path:
        port = await path.emulator.forward(HOST, 0, "a", HOST, path.far_port)
        reader, writer = await asyncio.open_connection(HOST, port)
        path.writers.append(writer)
        started_s = time.monotonic()
        writer.write(b"ping")
        assert await reader.readexactly(4) == b"pong"
        assert time.monotonic() - started_s >= 0.08

        path.emulator.set_cut("b", "a", True)
        writer.write(b"ping")
        await path.until_read(8)
        answer = asyncio.ensure_future(reader.readexactly(4))
        await asyncio.sleep(0.3)
        assert not answer.done()
        path.emulator.set_cut("b", "a", False)
        assert await answer == b"pong"


async def test_a_refusing_target_or_a_bad_line_closes_the_connection():
    async with Path(1) as path:
        with socket.socket() as deaf:
            deaf.bind((HOST, 0))
            for line in (path.line(1, deaf.getsockname()[1]), b"nowhere x 1 1\n", b"x" * 600, path.line(7)):
                reader, _ = await path.dial(line)
                assert await asyncio.wait_for(reader.read(), 5) == b""


async def test_a_connection_that_never_says_where_it_leads_is_closed(monkeypatch):
    monkeypatch.setattr("lanternfall_lab.emulation.relay.LINE_S", 0.1)
    async with Path(1) as path:
        reader, _ = await path.dial(b"")
        assert await asyncio.wait_for(reader.read(), 5) == b""


@pytest.mark.parametrize(("times_the_share", "caught"), [(0.8, False), (2.0, True)])
async def test_a_frozen_emulator_neither_invents_a_violation_nor_misses_one(times_the_share, caught):
    saves, sent = [], 0
    async with Path(40, save=saves.append) as path:
        piece = bytes(int(times_the_share * 20 * 125e6 / SHRINK / 20))

        def write_for(pieces):
            """A full socket holds a flood up. It makes up for that, or it would not be twice the share."""
            nonlocal sent
            started_s = time.monotonic()
            while sent < pieces or (caught and started_s + sent * 0.05 < time.monotonic() - 0.05):
                sender.sendall(piece)
                sent += 1
                if not caught or started_s + sent * 0.05 > time.monotonic():
                    time.sleep(0.05)

        with socket.create_connection((HOST, path.port)) as sender:
            sender.sendall(path.line(SHRINK))
            await asyncio.sleep(0.2)
            writing = threading.Thread(target=write_for, args=(36,))
            writing.start()
            time.sleep(1.8)  # Freezes the emulator, which shares this loop.
            await asyncio.to_thread(writing.join, 20)
            await path.until_read(max(sent, 36) * len(piece))
        path.emulator.set_capacity("a", "b", 3)
    restarted = Emulator(two_regions(40), "a", "b", saved=saves[-1]).readings()[0]
    assert (restarted.gbps, bool(restarted.violations)) == (3, caught)
    assert restarted.blurred_bytes
