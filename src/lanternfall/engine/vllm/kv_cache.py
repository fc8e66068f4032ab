"""Receives a vLLM server's KV events, in order and with none missing, or else says that some were lost.

vLLM numbers its batches of events and publishes them over ZeroMQ, which drops them whenever it likes. It also keeps
the last 10,000, and replays them on request. So a gap is filled by a replay, and so is a silence, since the last
batch may be the one that was dropped. A pod that starts after its engine learns the whole cache in the same way.
"""

import asyncio
import logging
from collections.abc import Callable
from typing import Any

import msgspec
import zmq
import zmq.asyncio
from msgspec import Struct

from lanternfall.config.fleet_engine_url import EngineEndpoints

log = logging.getLogger(__name__)

SILENCE_S = 2.0
_REPLAY_S = 1.0  # For each batch of a replay. vLLM looks for requests ten times a second.

BlockHash = int | bytes


class BlockStored(Struct, tag=True):
    block_hashes: list[BlockHash]
    parent_block_hash: BlockHash | None
    token_ids: list[int]
    block_size: int
    lora_id: int | None = None
    medium: str | None = None
    lora_name: str | None = None
    extra_keys: list[list[Any] | None] | None = None  # A prompt's first block has the cache salt here.
    group_idx: int | None = None


class BlockRemoved(Struct, tag=True):
    block_hashes: list[BlockHash]
    medium: str | None = None
    group_idx: int | None = None


class AllBlocksCleared(Struct, tag=True):
    """Also stands for events that were lost for good, after which nothing that was known can be trusted."""


Event = BlockStored | BlockRemoved | AllBlocksCleared
_KINDS: dict[str, type[Event]] = {
    kind.__name__: kind for kind in (BlockStored, BlockRemoved, AllBlocksCleared)
}


def events_in(payload: bytes) -> list[Event]:
    """Older versions send each event as an array that starts with its kind, and newer ones as a map."""
    events = []
    for sent in msgspec.msgpack.decode(payload)[1]:
        is_map = isinstance(sent, dict)
        if kind := _KINDS.get(sent["type"] if is_map else sent[0]):
            fields = sent if is_map else dict(zip(kind.__struct_fields__, sent[1:], strict=False))
            events.append(msgspec.convert(fields, kind))
    return events


class EventSubscriber:
    def __init__(self, endpoints: EngineEndpoints, on_event: Callable[[Event], None]) -> None:
        self._endpoints, self._on_event = endpoints, on_event
        self._next_number = 0
        self._last_published = -1  # A lower number than this shows that the engine has restarted.

    def start_again(self) -> None:
        """The engine may have restarted, so its cache is learned afresh."""
        self._next_number, self._last_published = 0, -1
        self._on_event(AllBlocksCleared())

    async def keep_receiving(self) -> None:
        if not self._endpoints.events:
            return
        with _connected(zmq.SUB, self._endpoints.events) as socket:
            socket.subscribe(b"")
            await self._replay()
            while True:
                if not await socket.poll(int(1000 * SILENCE_S)):
                    await self._replay()
                    continue
                number, payload = _numbered(await socket.recv_multipart())
                if number <= self._last_published:
                    self.start_again()
                self._last_published = number
                while self._next_number < number and await self._replay():
                    pass
                self._take(number, payload)
                await asyncio.sleep(0)  # A backlog must not hold up tokens.

    async def _replay(self) -> bool:
        """Whether it brought any batch. A long replay can have gaps of its own, and then stops at the first."""
        if not self._endpoints.replay:
            return False
        first_number = self._next_number
        with _connected(zmq.DEALER, self._endpoints.replay) as socket:
            await socket.send_multipart([b"", first_number.to_bytes(8, "big")])
            while await socket.poll(int(1000 * _REPLAY_S)):
                number, payload = _numbered(await socket.recv_multipart())
                if number < 0 or first_number != self._next_number != number:
                    break
                self._take(number, payload)
                await asyncio.sleep(0)
        return self._next_number > first_number

    def _take(self, number: int, payload: bytes) -> None:
        if number < self._next_number:
            return
        events: list[Event] = []
        if number > self._next_number:
            log.warning(
                "KV events %d to %d are lost, so the cache is forgotten", self._next_number, number - 1
            )
            events.append(AllBlocksCleared())
        self._next_number = number + 1
        try:
            events += events_in(payload)
        except (ValueError, LookupError, TypeError) as error:
            log.warning("a batch of KV events cannot be read, so the cache is forgotten: %s", error)
            events.append(AllBlocksCleared())
        for event in events:
            self._on_event(event)


def _connected(kind: int, address: str) -> zmq.asyncio.Socket:
    socket = zmq.asyncio.Context.instance().socket(kind)
    socket.linger, socket.ipv6 = 0, "[" in address
    socket.connect(address)
    return socket


def _numbered(frames: list[bytes]) -> tuple[int, bytes]:
    """The topic comes first, and some versions leave it out of a replay."""
    return int.from_bytes(b"".join(frames[-2:-1]), "big", signed=True), frames[-1]
