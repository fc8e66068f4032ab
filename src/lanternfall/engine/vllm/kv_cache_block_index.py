"""Translates a vLLM server's KV events into changes to the pod's `CacheIndex`.

The engine has hashes and a block size of its own. An event gives each stored block's tokens and its parent, and the
first block of a prompt carries the cache salt, which is our root. That is enough to follow each chain in our own
hashes. A block of ours is in the cache for as long as the engine's block that holds its last token is.

A parent may be unknown, because it was stored before the events that we have. A popular system prompt is never
stored again, so its descendants would stay unknown for ever. They are looked for in the latest prompts instead.
"""

from array import array
from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

from lanternfall.engine.vllm.kv_cache import BlockHash, BlockRemoved, BlockStored, Event
from lanternfall.engine.vllm.kv_cache_mirror import CacheIndex
from lanternfall.protocol.request_blocks import BLOCK_BYTES, HASH_BYTES, TOKEN_BYTES, PrefixHasher

_RECENT_PROMPTS = 64


class BlockPosition(NamedTuple):
    """A place in a prompt."""

    previous: bytes  # Our hash of the last whole block before it, or the root.
    tail: bytes  # The tokens since that block.


@dataclass(slots=True)
class EngineBlock:
    end: BlockPosition
    hashes: bytes  # Of our blocks that end in it.
    copies: int = 1  # vLLM stores a block again whenever it has computed it again.


class BlockIndex:
    def __init__(self, cache_index: CacheIndex, hasher: PrefixHasher, subscribers: int) -> None:
        self._cache_index, self._hasher, self._subscribers = cache_index, hasher, subscribers
        self._blocks: dict[BlockHash, EngineBlock] = {}
        self._recent: deque[tuple[bytes, bytes]] = deque(maxlen=_RECENT_PROMPTS)

    def note_prompt(self, root: bytes, tokens: bytes) -> None:
        self._recent.appendleft((root, tokens))

    def apply(self, event: Event) -> None:
        if not isinstance(event, BlockStored | BlockRemoved):
            self._blocks.clear()
            self._cache_index.clear()
        elif event.medium not in (None, "GPU") or event.group_idx:
            return  # An offloaded copy, or a second group of layers. The CPU build says "GPU" too.
        elif isinstance(event, BlockStored):
            self._store(event)
        else:
            for block_hash in event.block_hashes:
                self._remove(block_hash)

    def _store(self, event: BlockStored) -> None:
        tokens, size_bytes = array("I", event.token_ids).tobytes(), event.block_size * TOKEN_BYTES
        is_whole = size_bytes > 0 and len(tokens) == size_bytes * len(event.block_hashes)
        if not is_whole or event.lora_id or event.lora_name or not (at := self._start_of(event, tokens)):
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

    def _start_of(self, event: BlockStored, tokens: bytes) -> BlockPosition | None:
        if event.parent_block_hash is None:
            root = _root_in(event)
        elif parent := self._blocks.get(event.parent_block_hash):
            return parent.end
        else:
            root = None
        return BlockPosition(root, b"") if root else self._find(tokens, event)

    def _find(self, tokens: bytes, event: BlockStored) -> BlockPosition | None:
        for root, prompt in self._recent:
            start = prompt.find(tokens)
            is_first = event.parent_block_hash is None
            if start >= 0 and start % (event.block_size * TOKEN_BYTES) == 0 and is_first == (start == 0):
                previous = self._hasher.chain(root, prompt[:start])[-HASH_BYTES:] or root
                return BlockPosition(previous, prompt[start - start % BLOCK_BYTES : start])
        return None

    def _remove(self, block_hash: BlockHash) -> None:
        if block := self._blocks.get(block_hash):
            block.copies -= 1
            if not block.copies:
                del self._blocks[block_hash]
                self._cache_index.remove(block.hashes)


def _root_in(event: BlockStored) -> bytes | None:
    """`None` for another client's request, and for a version of vLLM that does not give the salt."""
    match event.extra_keys:
        case [[str(salt)], *_] if len(salt) == 2 * HASH_BYTES:
            try:
                return bytes.fromhex(salt)
            except ValueError:
                return None
    return None
