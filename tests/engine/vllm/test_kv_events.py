"""A pod's picture of its engine's cache, from a publisher that drops, forgets and restarts as vLLM's can."""

import asyncio
import subprocess
import sys
import time
from array import array
from collections.abc import AsyncIterator
from tempfile import TemporaryDirectory
from typing import Any

import msgspec
import pytest
import zmq
import zmq.asyncio

from lanternfall.config.cost_model import Profile
from lanternfall.config.engines import endpoints_in
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.remote.cache_index import CacheIndex
from lanternfall.engine.vllm import kv_events
from lanternfall.engine.vllm.kv_events import BlockIndex
from lanternfall.protocol.images import mark
from lanternfall.protocol.tokens import BLOCK_BYTES, PrefixHasher
from tests.api.rig import eventually
from tests.engine.vllm.rig import wrapping

HASHER = PrefixHasher(b"secret")
ROOT, OTHER_ROOT = HASHER.root("ours"), HASHER.root("theirs")
SIZE = 16  # The engine's blocks, as on a GPU. Eight make one of ours.


def packed(prompt: int) -> bytes:
    return array("I", range(1000 * prompt, 1000 * prompt + 512)).tobytes()


def stored(prompt: int, first: int = 0, end: int = 32, root: bytes = ROOT) -> dict[str, Any]:
    return {
        "type": "BlockStored",
        "block_hashes": [100 * prompt + block for block in range(first, end)],
        "parent_block_hash": 100 * prompt + first - 1 if first else None,
        "token_ids": array("I", packed(prompt)).tolist()[first * SIZE : end * SIZE],
        "block_size": SIZE,
        "medium": "GPU",
        "extra_keys": [None if block else [root.hex()] for block in range(first, end)],
    }


def in_group(event: dict[str, Any], group: int, kind: str, kept_blocks: int = 32) -> dict[str, Any]:
    """A group that keeps only its last blocks still sends all the tokens."""
    kept = {name: event[name][-kept_blocks:] for name in ("block_hashes", "extra_keys")}
    return event | kept | {"group_idx": group, "kv_cache_spec_kind": kind}


def removed(prompt: int, first: int, medium: str = "GPU") -> list[Any]:
    """In the older form."""
    return ["BlockRemoved", [100 * prompt + block for block in range(31, first - 1, -1)], medium]


class Rig:
    def __init__(self, folder: str) -> None:
        self.endpoints = endpoints_in(f"http://engine?kv_events=ipc://{folder}/e&kv_replay=ipc://{folder}/r")
        self.kv_publisher = KvEventPublisher("pod", "us-east", wrapping(["http://engine"], Profile()))
        self.cache_index = CacheIndex(self.kv_publisher, capacity_blocks=1000)
        self.index = BlockIndex(self.cache_index, HASHER, self.kv_publisher.local_bit)
        self.kept, self.number, self.tasks = dict[int, bytes](), 0, [asyncio.create_task(self._replay())]
        self.socket = zmq.asyncio.Context.instance().socket(zmq.XPUB)
        self.socket.bind(self.endpoints.events)

    async def subscribe(self) -> None:
        subscriber = kv_events.EventSubscriber(self.endpoints, self.index.apply)
        self.tasks.append(asyncio.create_task(subscriber.keep_receiving()))
        await self.socket.recv()

    async def publish(self, *events: Any, is_dropped: bool = False) -> None:
        payload = self.kept[self.number] = msgspec.msgpack.encode([0.0, events, 0])
        if not is_dropped:
            await self.socket.send_multipart([b"", self.number.to_bytes(8, "big"), payload])
        self.number += 1

    async def shows(self, *blocks_of_each_prompt: int) -> None:
        def seen() -> tuple[int, ...]:
            hashes = [HASHER.chain(ROOT, packed(prompt)) for prompt in range(len(blocks_of_each_prompt))]
            return tuple(len(self.cache_index.prefix(each)) // BLOCK_BYTES for each in hashes)

        await eventually(lambda: seen() == blocks_of_each_prompt)

    async def _replay(self) -> None:
        with zmq.asyncio.Context.instance().socket(zmq.ROUTER) as socket:
            socket.bind(self.endpoints.replay)
            while True:
                client, _, first = await socket.recv_multipart()
                later = [each for each in self.kept.items() if each[0] >= int.from_bytes(first, "big")]
                for number, payload in [*later, (-1, b"")]:
                    await socket.send_multipart(
                        [client, b"", b"", number.to_bytes(8, "big", signed=True), payload]
                    )


@pytest.fixture
async def rig(monkeypatch) -> AsyncIterator[Rig]:
    monkeypatch.setattr(kv_events, "SILENCE_S", 600)
    with TemporaryDirectory() as folder:  # A socket's path must be short.
        rig = Rig(folder)
        yield rig
        for task in rig.tasks:
            task.cancel()
        await asyncio.gather(*rig.tasks, return_exceptions=True)
        rig.socket.close(0)


async def test_blocks_come_and_go_as_the_engine_says_and_tenants_stay_apart(rig):
    await rig.subscribe()
    await rig.publish(stored(0, 0, 13), stored(1, root=OTHER_ROOT), stored(0, 13))
    await rig.shows(4, 0)
    assert rig.cache_index.prefix(HASHER.chain(OTHER_ROOT, packed(1))) == packed(1)
    await rig.publish(removed(0, 0, medium="CPU"), stored(0, 16, 24), removed(0, 15))
    await rig.shows(1, 0)
    await rig.publish(stored(0, 15, 16))  # The third block was stored twice, and removed once.
    await rig.shows(3, 0)
    await rig.publish({"type": "SomethingNewer"}, {"type": "AllBlocksCleared"})
    await rig.shows(0, 0)


async def test_a_prefix_is_held_until_it_has_left_host_memory_too(rig):
    offloaded = stored(0, 0, 24) | {"medium": "CPU", "token_ids": [], "block_size": 0, "extra_keys": None}
    await rig.subscribe()
    await rig.publish(stored(0), offloaded, removed(0, 0))
    await rig.shows(3)
    await rig.publish(stored(0, 0, 8), removed(0, 0, medium="CPU"))  # Its first block was loaded again.
    await rig.shows(1)


async def test_what_came_before_the_pod_and_what_was_dropped_are_replayed(rig):
    await rig.publish(stored(0))
    await rig.subscribe()
    await rig.shows(4)
    await rig.publish(removed(0, 8), is_dropped=True)
    await rig.publish(stored(1), is_dropped=True)
    await rig.publish(stored(2))
    await rig.shows(1, 4, 4)


async def test_a_last_batch_that_was_dropped_is_found_after_a_silence(rig, monkeypatch):
    monkeypatch.setattr(kv_events, "SILENCE_S", 0.05)
    await rig.subscribe()
    await rig.publish(stored(0))
    await rig.shows(4)
    await rig.publish(removed(0, 0), is_dropped=True)
    await rig.shows(0)


@pytest.mark.parametrize("skipped", [1, -1], ids=["too old to replay", "a restart"])
async def test_after_a_loss_for_good_nothing_older_is_believed(rig, skipped):
    await rig.subscribe()
    await rig.publish(stored(0))
    await rig.shows(4)
    rig.number += skipped
    await rig.publish(stored(1))
    await rig.shows(0, 4)


async def test_a_socket_that_dies_without_a_word_is_replaced(rig, monkeypatch):
    """As when a machine on the way has forgotten the connection."""
    monkeypatch.setattr(kv_events, "SILENCE_S", 0.05)
    path, relays = rig.endpoints.events.removeprefix("ipc://"), list[asyncio.Task[Any]]()
    writers = list[asyncio.StreamWriter]()

    async def copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while data := await reader.read(2**16):
            writer.write(data)

    async def relay(from_pod: asyncio.StreamReader, to_pod: asyncio.StreamWriter) -> None:
        from_engine, to_engine = await asyncio.open_unix_connection(path)
        writers.extend([to_pod, to_engine])
        relays.extend(map(asyncio.create_task, [copy(from_pod, to_engine), copy(from_engine, to_pod)]))

    server = await asyncio.start_unix_server(relay, path + "2")
    rig.endpoints = rig.endpoints._replace(events=f"ipc://{path}2", replay=None)
    try:
        await rig.subscribe()
        for task in relays:
            task.cancel()
        before = len(relays)
        await eventually(lambda: len(relays) > before)
    finally:
        rig.tasks += relays
        for each in (server, *writers):
            each.close()


async def stand_still_behind_a_backlog(folder: str) -> None:
    rig = Rig(folder)
    rig.socket.sndhwm = 0
    await rig.subscribe()
    for _ in range(5000):
        await rig.publish(stored(0, end=1))
    time.sleep(13)  # Longer than any silence that is put up with.
    await rig.publish(stored(1))
    await rig.shows(0, 4)


def test_a_backlog_of_events_does_not_kill_the_pod():
    """In a process of its own, since ZeroMQ aborts if a socket that is full misses a heartbeat."""
    program = (
        f"import asyncio, sys, {__name__} as t; asyncio.run(t.stand_still_behind_a_backlog(sys.argv[1]))"
    )
    with TemporaryDirectory() as folder:
        subprocess.run([sys.executable, "-c", program, folder], check=True, timeout=60)


async def test_blocks_after_a_prefix_from_before_the_events_are_still_followed(rig):
    await rig.subscribe()
    rig.index.note_prompt(ROOT, packed(0))
    rig.cache_index.add(HASHER.chain(ROOT, packed(0)), packed(0), rig.kv_publisher.local_bit)
    await rig.publish(stored(0, 11), removed(0, 20))
    await rig.shows(2)


async def test_a_key_that_goes_and_comes_back_between_reports_is_not_withdrawn(rig):
    await rig.subscribe()
    await rig.publish(stored(0), removed(0, 0), stored(0, 0, 24))
    await rig.shows(3)
    (change,), hashes = rig.kv_publisher.take_changes(), HASHER.chain(ROOT, packed(0))
    assert (len(change.added), change.removed) == (24, hashes[24:])


async def test_where_engines_hand_off_only_blocks_of_the_present_era_are_followed(rig):
    await rig.subscribe()
    await rig.publish(stored(0))
    await rig.shows(4)
    rig.index.start_era(b"new")
    await rig.publish(stored(1, root=ROOT + b"old"), stored(2, root=ROOT + b"new"))
    await rig.shows(0, 0, 4)


@pytest.mark.parametrize("kept_blocks", [2, 32])
@pytest.mark.parametrize("kind", ["sliding_window", "mamba"])
async def test_of_several_kinds_of_layer_those_that_keep_every_block_are_followed(rig, kind, kept_blocks):
    await rig.subscribe()
    for prompt in (0, 1):
        sparse = in_group(stored(prompt), 0, kind, kept_blocks)
        await rig.publish(sparse, *[in_group(stored(prompt), group, "full_attention") for group in (1, 2)])
    await rig.shows(4, 4)
    await rig.publish([*removed(0, 0), 0], [*removed(1, 16), 1])
    await rig.shows(4, 2)
    await rig.publish([*removed(0, 0), 1])
    await rig.shows(0, 2)


async def test_a_prompt_stays_in_the_index_when_a_sliding_window_leaves_its_first_blocks(rig, caplog):
    """The engine still has the blocks at its end, which are all that the next turn needs."""
    await rig.subscribe()
    rig.cache_index.add(HASHER.chain(ROOT, packed(0)), packed(0), rig.kv_publisher.local_bit)
    await rig.publish(in_group(stored(0), 0, "sliding_window"))
    await rig.publish(
        ["BlockRemoved", [0, 1, 2, 3, 4, 5, 6, 7], "GPU", 0], in_group(stored(1), 0, "sliding_window", 2)
    )
    await eventually(lambda: "no full attention" in caplog.text)
    await rig.shows(4)


@pytest.mark.parametrize("start", [0, 14, 200])
async def test_blocks_with_an_image_are_known_by_its_hash_and_never_by_its_placeholders(rig, start):
    def event_with(image, first=0):
        event = stored(0, first)
        for block in range(max(start // SIZE, first), 32):
            keys = event["extra_keys"][block - first] or []
            event["extra_keys"][block - first] = [[image, start - block * SIZE], *keys]
        return msgspec.convert(event, kv_events.BlockStored)

    def prompt_with(image):
        mark(tokens := array("I", packed(0)).tolist(), image, start, range(512))
        return array("I", tokens).tobytes()

    def blocks_of(prompt):
        return len(rig.cache_index.prefix(HASHER.chain(ROOT, prompt))) // BLOCK_BYTES

    rig.index.note_prompt(ROOT, prompt_with("dog"))
    rig.index.apply(event_with("cat", first=16))  # Its parent is not known.
    assert not len(rig.cache_index)
    rig.index.apply(event_with("cat"))
    found = [blocks_of(each) for each in (prompt_with("cat"), prompt_with("dog"), packed(0))]
    assert found == [4, start // 128, start // 128]
