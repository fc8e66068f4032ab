"""Follows a vLLM server's KV events into the pod's `CacheIndex`."""

import asyncio
import logging
from array import array
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec
import zmq
import zmq.asyncio
from msgspec import Struct

from lanternfall.config.engines import EngineEndpoints
from lanternfall.engine.remote.cache_index import CacheIndex
from lanternfall.protocol.images import mark
from lanternfall.protocol.tokens import BLOCK_BYTES, HASH_BYTES, TOKEN_BYTES, PrefixHasher

log = logging.getLogger(__name__)

SILENCE_S = 2.0
_SILENCES_TO_RECONNECT = 5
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
    extra_keys: list[list[Any] | None] | None = None  # Each block's images, and then a first one's salt.
    group_idx: int | None = None
    kv_cache_spec_kind: str | None = None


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
    """Receives a vLLM server's KV events, in order and with none missing, or else says that some were lost.

    vLLM numbers its batches of events and publishes them over ZeroMQ, which drops them whenever it likes. It
    also keeps the last 10,000, and replays them on request. So a gap is filled by a replay, and so is a silence,
    since the last batch may be the one that was dropped. A pod that starts after its engine learns the whole
    cache in the same way.
    """

    def __init__(self, endpoints: EngineEndpoints, on_event: Callable[[Event], None]) -> None:
        self._endpoints, self._on_event = endpoints, on_event
        self._next_number = 0
        self._last_published = -1  # A lower number than this shows that the engine has restarted.

    def start_again(self) -> None:
        """The engine may have restarted, so its cache is learned afresh."""
        self._next_number, self._last_published = 0, -1
        self._on_event(AllBlocksCleared())

    async def keep_receiving(self) -> None:
        """A subscriber sends nothing, so it cannot tell a dead connection from a quiet one, and replaces both.

        ZeroMQ's own heartbeats would abort the process if one were missed behind a backlog.
        """
        while self._endpoints.events:
            with _connected(zmq.SUB, self._endpoints.events) as socket:
                socket.subscribe(b"")
                await self._replay()
                while await self._await_batch(socket):
                    number, payload = _numbered(await socket.recv_multipart())
                    if number <= self._last_published:
                        self.start_again()
                    self._last_published = number
                    while self._next_number < number and await self._replay():
                        pass
                    self._take(number, payload)
                    await asyncio.sleep(0)  # A backlog must not hold up tokens.

    async def _await_batch(self, socket: zmq.asyncio.Socket) -> bool:
        for _ in range(_SILENCES_TO_RECONNECT):
            if await socket.poll(int(1000 * SILENCE_S)):
                return True
            await self._replay()
        return bool(await socket.poll(0))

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


_RECENT_PROMPTS = 64
# The kinds of layer that keep every block of a prompt. Sliding windows and Mamba states keep only a few.
# Older versions name no kind.
_DENSE_KINDS = ("full_attention", "mla_attention", "sink_full_attention", None)


class BlockPosition(NamedTuple):
    """A place in a prompt."""

    previous: bytes  # Our hash of the last whole block before it, or the root.
    tail: bytes  # The tokens since that block.


@dataclass(slots=True)
class EngineBlock:
    end: BlockPosition
    hashes: bytes  # Of our blocks that end in it.
    copies: int = 1  # vLLM stores a block again whenever it has computed it again.
    host_copies: int = 0


class BlockIndex:
    """Translates a vLLM server's KV events into changes to the pod's `CacheIndex`.

    The engine has hashes and a block size of its own. An event gives each stored block's tokens and its parent,
    and the first block of a prompt carries the cache salt, which is our root. That is enough to follow each
    chain in our own hashes. A block of ours is in the cache for as long as the engine's block that holds its
    last token is.

    A parent may be unknown, because it was stored before the events that we have. A popular system prompt is never
    stored again, so its descendants would stay unknown for ever. They are looked for in the latest prompts instead.

    A block that was offloaded to host memory stays until that copy goes too, since the engine loads it by itself.

    A model with several kinds of layer has a group of blocks for each, and events for every group. The first group
    that keeps all its blocks is followed. The others drop early blocks that a later hit does not need, and their
    events do not say which blocks they name.
    """

    def __init__(
        self, cache_index: CacheIndex, hasher: PrefixHasher, subscribers: int, follows_host: bool = True
    ) -> None:
        self._media = (None, "GPU", "CPU") if follows_host else (None, "GPU")  # The CPU build says "GPU" too.
        self._cache_index, self._hasher, self._subscribers = cache_index, hasher, subscribers
        self._blocks: dict[BlockHash, EngineBlock] = {}
        self._era = b""
        self._group: int | None = None  # The one that is followed.
        self._sparse_events = Counter[int]()  # By group, until then.
        self._recent: deque[tuple[bytes, bytes]] = deque(maxlen=_RECENT_PROMPTS)

    def start_era(self, era: bytes) -> None:
        """From now on cache salts end with that, so nothing that is cached can be hit. See `leases`."""
        self._era = era
        self.apply(AllBlocksCleared())

    def note_prompt(self, root: bytes, tokens: bytes) -> None:
        self._recent.appendleft((root, tokens))

    def apply(self, event: Event) -> None:
        if not isinstance(event, BlockStored | BlockRemoved):
            self._blocks.clear()
            self._cache_index.clear()
        elif not self._is_followed(event):
            return
        elif isinstance(event, BlockStored) and event.medium != "CPU":
            self._store(event)
        else:  # An event about host memory may have no tokens, but its blocks were in GPU memory first.
            for block_hash in event.block_hashes:
                self._count(
                    block_hash, 1 if isinstance(event, BlockStored) else -1, on_host=event.medium == "CPU"
                )

    def _is_followed(self, event: BlockStored | BlockRemoved) -> bool:
        if event.medium not in self._media:
            return False
        group = event.group_idx or 0
        if isinstance(event, BlockStored) and self._group is None and event.medium != "CPU":
            if event.kv_cache_spec_kind in _DENSE_KINDS:
                self._group = group
            else:
                self._sparse_events[group] += 1
                if group == 0 and self._sparse_events[group] == 2:
                    log.warning("the model has no full attention, so its cache is assumed and not followed")
        return group == self._group

    def _store(self, event: BlockStored) -> None:
        is_whole = 0 < len(event.token_ids) == event.block_size * len(event.block_hashes)
        if not is_whole or event.lora_id or event.lora_name:
            return
        has_images = _mark_images(event)
        tokens, size_bytes = array("I", event.token_ids).tobytes(), event.block_size * TOKEN_BYTES
        at = self._start_of(event) or (None if has_images else self._find(tokens, event))
        if not at:  # An event with images cannot be searched for, since placeholders are all alike.
            return
        all_hashes, all_tokens = [], at.tail + tokens
        for index, block_hash in enumerate(event.block_hashes):
            run = at.tail + tokens[index * size_bytes : (index + 1) * size_bytes]
            hashes = self._hasher.chain(at.previous, run)
            at = BlockPosition(
                hashes[-HASH_BYTES:] or at.previous, run[len(hashes) // HASH_BYTES * BLOCK_BYTES :]
            )
            if block := self._blocks.get(block_hash):
                block.copies += 1
            else:
                self._blocks[block_hash] = EngineBlock(at, hashes)
            all_hashes.append(hashes)
        self._cache_index.add(b"".join(all_hashes), all_tokens, self._subscribers, is_tracked=True)

    def _start_of(self, event: BlockStored) -> BlockPosition | None:
        if event.parent_block_hash is not None:
            return parent.end if (parent := self._blocks.get(event.parent_block_hash)) else None
        return BlockPosition(root, b"") if (root := _root_in(event, self._era.hex())) else None

    def _find(self, tokens: bytes, event: BlockStored) -> BlockPosition | None:
        for root, prompt in self._recent:
            start = prompt.find(tokens)
            is_first = event.parent_block_hash is None
            if start >= 0 and start % (event.block_size * TOKEN_BYTES) == 0 and is_first == (start == 0):
                previous = self._hasher.chain(root, prompt[:start])[-HASH_BYTES:] or root
                return BlockPosition(previous, prompt[start - start % BLOCK_BYTES : start])
        return None

    def _count(self, block_hash: BlockHash, change: int, *, on_host: bool) -> None:
        if block := self._blocks.get(block_hash):
            block.copies = max(block.copies + change * (not on_host), 0)
            block.host_copies = max(block.host_copies + change * on_host, 0)
            if not (block.copies or block.host_copies):
                del self._blocks[block_hash]
                self._cache_index.remove(block.hashes)


def _mark_images(event: BlockStored) -> bool:
    """Marks its tokens as the pod marked the prompt. A block names each image in it, and where that begins."""
    starts, has_images = range(0, len(event.token_ids), event.block_size), False
    for start, keys in zip(starts, event.extra_keys or (), strict=False):
        for key in keys or ():
            match key:
                case [str(image), int(offset)]:
                    mark(event.token_ids, image, start + offset, range(start, start + event.block_size))
                    has_images = True
    return has_images


def _root_in(event: BlockStored, era: str) -> bytes | None:
    """`None` for another client's request, and for a version of vLLM that does not give the salt."""
    match event.extra_keys:
        case [[*_, str(salt)], *_] if len(salt) == 2 * HASH_BYTES + len(era) and salt.endswith(era):
            try:
                return bytes.fromhex(salt)[:HASH_BYTES]
            except ValueError:
                return None
    return None
