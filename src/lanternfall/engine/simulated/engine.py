"""What the simulated engines share: KV cache that really decides the tokens, and the cost model's times.

A sequence's KV cache comes from the prefix cache, from another engine, or from prefill, and decode starts from
that alone. So a missing layer or an evicted block gives wrong tokens, as it would on real hardware.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from lanternfall.config.cost_model import Profile
from lanternfall.engine.interface import ALL_LAYERS, Engine, Occupancy, PrefillChunk, Progress, Sequence
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.simulated import kv_chunks
from lanternfall.engine.simulated.executor import (
    EARLIER_LAYERS,
    CopyChannel,
    DecodeBatch,
    Lanes,
    SharedCopyChannel,
)
from lanternfall.engine.simulated.kv_cache_manager import Allocation, KvCacheManager
from lanternfall.engine.simulated.kv_chunks import ROW_BYTES
from lanternfall.engine.simulated.prefix_cache import Lru, RadixNode
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.protocol.serving import DeclineReason, Keep, KvChunk, Offer, Reply
from lanternfall.protocol.tokens import (
    BLOCK_TOKENS,
    GOES_ON,
    HASH_BYTES,
    LAYER_GROUPS,
    TOKEN_BYTES,
    PrefixHasher,
    blocks_for,
    pack_row,
    reusable_blocks,
)

_GROW_BLOCKS = 2  # A stream's memory grows by this much at a time, or else by one block.
_STORE_MAX_FRACTION = 0.95
_LAYER_LEAD_S = 0.002  # Layers are exported this early, so that the last has left when its job ends.
_STEP_TOLERANCE = 0.1  # A first token waits again only if its step has slipped by more than this share.
_MAX_UNWATCHED_S = 0.25


@dataclass(slots=True, eq=False, kw_only=True)
class SimulatedSequence(Sequence):
    root: bytes
    hashes: bytes
    context_tokens: int
    tokens: bytes  # The end of the context. Once it decodes, only what follows the last whole block.
    reply: Reply | None
    allocation: Allocation
    is_open: bool = True
    offloads: bool = True  # Until `skip_offload`.
    promised_blocks: int = 0  # How far its memory must reach, on an engine that allocates it only at prefill.

    rows: bytes = b""  # Its KV cache from the start. Once it decodes, only the last block's.
    computed_tokens: int = 0  # How many tokens `rows` covers.
    kv_receiver: kv_chunks.KvReceiver | None = None
    streamed_s: float = 0.0  # As in `KvChunk`, while a chunk of its prefill is being exported.

    early: bytes | None = None  # The reply up to this engine's first token, from when decode is asked for.
    owner: int = 0
    slot: int = -1  # Its place in the decode batch, from its first token on.

    @property
    def settled_s(self) -> float:
        """When all that is being loaded or received for it will be in GPU memory."""
        return (
            max(self.allocation.settled_s, self.kv_receiver.lands_s)
            if self.kv_receiver
            else self.allocation.settled_s
        )


class SimulatedEngine(Engine[SimulatedSequence]):
    eviction_kind: type[Lru] = Lru
    kv_receiver_kind = kv_chunks.KvReceiver

    def __init__(
        self, io: NodeIO, config: ClusterConfig, profile: Profile, kv_publisher: KvEventPublisher
    ) -> None:
        self.io, self.profile = io, profile
        self.memory = KvCacheManager(profile, self.eviction_kind(config.fleet.default_profile), kv_publisher)
        self.lanes = Lanes(io, profile)
        self.contexts: dict[SimulatedSequence, None] = {}  # Those that are open, in a stable order.
        self._kv_publisher, self._hasher = kv_publisher, PrefixHasher(config.secret)
        self._batch = DecodeBatch(config.alphabet)
        self.root_row = kv_chunks.root_row(config.fleet.default_model.salt)
        self._by_slot: dict[int, SimulatedSequence] = {}
        self._fabric_in = SharedCopyChannel(profile.fabric_bytes_per_s)
        self._fabric_out = CopyChannel(profile.fabric_bytes_per_s)

    # Memory.

    def open(self, offer: Offer, *, prefix_is_used: bool) -> SimulatedSequence:
        now_s, limit_blocks = self.io.now_s(), reusable_blocks(offer.context_tokens)
        last_node, host_blocks = self.memory.find(offer.hashes, limit_blocks, now_s, is_hit=prefix_is_used)
        sequence = SimulatedSequence(
            offer.attempt,
            last_node.end + host_blocks,
            host_blocks,
            root=offer.root,
            hashes=offer.hashes,
            context_tokens=offer.context_tokens,
            tokens=offer.tokens,
            reply=offer.reply,
            allocation=self._allocate_on_open(last_node, now_s),
        )
        self.contexts[sequence] = None
        return sequence

    def _allocate_on_open(self, last_node: RadixNode, now_s: float) -> Allocation:
        return self.memory.pin(last_node, now_s)

    def reserve(
        self, sequence: SimulatedSequence, end_block: int, max_fraction: float, *, receives: bool
    ) -> bool:
        allocation = sequence.allocation
        is_on_host = sequence.cached_blocks > allocation.last_node.end
        load = sequence.hashes[: sequence.cached_blocks * HASH_BYTES] if is_on_host else b""
        if not self.memory.reserve_to(allocation, end_block, self.io.now_s(), max_fraction, load):
            return False
        sequence.ready_s = allocation.first_layer_s
        return True

    def catch_up(self, sequence: SimulatedSequence) -> None:
        self.memory.catch_up(sequence.allocation, sequence.hashes, reusable_blocks(sequence.context_tokens))
        sequence.cached_blocks = sequence.allocation.last_node.end

    def publish(self, sequence: SimulatedSequence, subscribers: int) -> None:
        self.memory.keep(sequence.allocation, subscribers, self.io.now_s())

    def close(self, sequence: SimulatedSequence, subscribers: int) -> None:
        kv_receiver, allocation = sequence.kv_receiver, sequence.allocation
        if kv_receiver and not sequence.rows and (rows := kv_receiver.whole_rows()):
            # What did arrive is valid KV cache, and the next attempt need not transfer or compute it again.
            self.memory.commit(allocation, sequence.hashes, rows, kv_receiver.first_block)
            self.publish(sequence, subscribers)
        self.memory.release(allocation, self.io.now_s())
        sequence.is_open = False
        del self.contexts[sequence]

    # Transfers.

    def export(
        self, sequence: SimulatedSequence, first_block: int, end_block: int, layer_group: int
    ) -> tuple[KvChunk, int]:
        rows = sequence.rows or self.memory.cache.rows_to(sequence.allocation.last_node)
        rows = rows[first_block * ROW_BYTES : end_block * ROW_BYTES]
        kv_chunk = kv_chunks.cut(rows, sequence.hashes, first_block, layer_group, sequence.streamed_s)
        return kv_chunk, self._size_bytes(kv_chunk)

    def send_on_fabric(self, sequence: SimulatedSequence, size_bytes: int) -> float:
        start_s = max(self.io.now_s(), sequence.allocation.settled_s)
        return self._fabric_out.carry(size_bytes, start_s, sequence.streamed_s)

    def receive(self, sequence: SimulatedSequence, kv_chunk: KvChunk, fabric_s: float | None) -> bool:
        now_s = self.io.now_s()
        size_bytes = self._size_bytes(kv_chunk)
        transfer = None if fabric_s is None else self._fabric_in.carry(size_bytes, now_s, kv_chunk.streamed_s)
        earliest_s = max(now_s + (fabric_s or 0.0), sequence.allocation.settled_s)
        return self._kv_receiver_of(sequence).take(kv_chunk, earliest_s, transfer)

    def has_received(self, sequence: SimulatedSequence, end_block: int) -> bool:
        kv_receiver = self._kv_receiver_of(sequence)
        if (rows := kv_receiver.rows_if_complete(end_block)) is None:
            return False
        sequence.rows = self.memory.cache.rows_to(sequence.allocation.last_node) + rows
        sequence.cached_blocks = end_block
        sequence.computed_tokens = min(end_block * BLOCK_TOKENS, sequence.context_tokens)
        sequence.ready_s = max(sequence.ready_s, kv_receiver.lands_s)
        if sequence.computed_tokens == sequence.context_tokens:
            self.memory.commit(sequence.allocation, sequence.hashes, sequence.rows)
        return True

    def store(self, reply: Keep, subscribers: int) -> int:
        memory, kv_chunk, now_s = self.memory, reply.kv_chunk, self.io.now_s()
        self._fabric_in.carry(self._size_bytes(kv_chunk), now_s)
        allocation = memory.pin(
            memory.find(reply.hashes, kv_chunk.first_block, now_s, is_hit=False)[0], now_s
        )
        missing_blocks = kv_chunk.first_block - allocation.last_node.end
        if (
            not missing_blocks
            and kv_chunk.layer_group == ALL_LAYERS
            and kv_chunks.is_sound(kv_chunk, reply.hashes)
            and kv_chunks.state_before(kv_chunk.data)
            == kv_chunks.state_after(allocation.last_node.rows or self.root_row)
            and memory.reserve_to(allocation, len(reply.hashes) // HASH_BYTES, now_s, _STORE_MAX_FRACTION)
        ):
            subscribers |= allocation.last_node.subscribers
            memory.commit(allocation, reply.hashes, kv_chunk.data, kv_chunk.first_block)
            memory.keep(allocation, subscribers, now_s)
        memory.release(allocation, now_s)
        return missing_blocks

    def add_to_host(self, last_node: RadixNode, hashes: bytes, rows: bytes) -> RadixNode:
        """Takes the blocks that follow `last_node` from the fabric. The caller then evicts to make up for them."""
        size_bytes = len(rows) // ROW_BYTES * self.memory.block_bytes
        self.memory.host_write.carry(size_bytes, self.io.now_s())
        self._fabric_in.carry(size_bytes, self.io.now_s())
        return self.memory.cache.extend_on_host(last_node, hashes, rows)

    def _kv_receiver_of(self, sequence: SimulatedSequence) -> kv_chunks.KvReceiver:
        if sequence.kv_receiver is None:
            max_blocks = blocks_for(sequence.context_tokens)
            sequence.kv_receiver = self.kv_receiver_kind(
                sequence.hashes, sequence.allocation.last_node.end, max_blocks
            )
        return sequence.kv_receiver

    def _size_bytes(self, kv_chunk: KvChunk) -> int:
        return int(kv_chunks.share_of_blocks(kv_chunk) * self.memory.block_bytes)

    # Prefill.

    def prefill(
        self, chunks: list[PrefillChunk[SimulatedSequence]], on_done: Callable[[], None], *, mixed: bool
    ) -> None:
        self._run(chunks, sum([self._compute(each) for each in chunks]), on_done, mixed=mixed)

    def _compute(self, chunk: PrefillChunk[SimulatedSequence]) -> float:
        """Makes the chunk's KV cache, which nothing may use until its iteration ends. Returns the work."""
        sequence = chunk.sequence
        if not sequence.rows:
            sequence.rows = self.memory.cache.rows_to(sequence.allocation.last_node)
            sequence.computed_tokens = sequence.allocation.last_node.end * BLOCK_TOKENS
        position, new_tokens = sequence.computed_tokens, chunk.end_tokens - sequence.computed_tokens
        if new_tokens <= 0:
            return self.profile.work_s(max(chunk.end_tokens % BLOCK_TOKENS, 1), chunk.end_tokens)
        start = len(sequence.tokens) - (sequence.context_tokens - position) * TOKEN_BYTES
        if start < 0:  # The offer left out these tokens, counting on their being cached.
            sequence.failure = DeclineReason.STALE
            return 0.0
        tokens = sequence.tokens[start : start + new_tokens * TOKEN_BYTES]
        sequence.rows += kv_chunks.compute(tokens, position, sequence.rows or self.root_row)
        sequence.computed_tokens = chunk.end_tokens
        sequence.prefilled_tokens += new_tokens
        return self.profile.work_s(new_tokens, position)

    def _run(
        self,
        chunks: list[PrefillChunk[SimulatedSequence]],
        work_s: float,
        on_done: Callable[[], None],
        *,
        mixed: bool,
    ) -> None:
        now_s = self.io.now_s()
        # Loads overlap with the work by layer, so only the last layer's work must follow them.
        settled_s = max([each.sequence.settled_s for each in chunks])
        wait_s = max(settled_s - now_s - work_s * (1 - 1 / LAYER_GROUPS), 0.0)
        on_computed = partial(self._on_computed, chunks, now_s, on_done)
        ends_s = self.lanes.run(work_s, wait_s, on_computed, mixed=mixed)
        for chunk in chunks:
            if chunk.on_layer and chunk.crosses_link and not chunk.sequence.failure:
                for group in range(LAYER_GROUPS):
                    at_s = now_s + (ends_s - now_s) * (group + 1) / LAYER_GROUPS - _LAYER_LEAD_S
                    self.io.call_at(at_s, chunk.on_layer, chunk.end_tokens, group)

    def _on_computed(
        self, chunks: list[PrefillChunk[SimulatedSequence]], began_s: float, on_done: Callable[[], None]
    ) -> None:
        for chunk in chunks:
            if chunk.on_layer and not (chunk.crosses_link or chunk.sequence.failure):
                # One message stands for all its layers. See journal/what-a-wake-up-costs.md.
                chunk.sequence.streamed_s = (self.io.now_s() - began_s) * EARLIER_LAYERS
                chunk.on_layer(chunk.end_tokens, ALL_LAYERS)
                chunk.sequence.streamed_s = 0.0
            chunk.sequence.kv_receiver = None
            if chunk.sequence.is_open:
                self._after_chunk(chunk)
        on_done()

    def _after_chunk(self, chunk: PrefillChunk[SimulatedSequence]) -> None:
        if chunk.is_last and (sequence := chunk.sequence).failure is None:
            self.memory.commit(sequence.allocation, sequence.hashes, sequence.rows)

    # Decode.

    def decode(
        self,
        sequence: SimulatedSequence,
        owner: int,
        ahead: bytes,
        ahead_kv: bytes,
        on_first_token: Callable[[SimulatedSequence, bytes, int], None],
    ) -> DeclineReason | None:
        assert sequence.reply is not None
        context_tokens, rows, lanes = sequence.context_tokens, sequence.rows, self.lanes
        length, now_s = context_tokens + len(ahead) // TOKEN_BYTES, self.io.now_s()
        ahead_blocks = blocks_for(length) - context_tokens // BLOCK_TOKENS if ahead else 0
        if len(ahead_kv) != ahead_blocks * ROW_BYTES:
            return DeclineReason.BROKEN
        if not self.memory.reserve_to(sequence.allocation, blocks_for(length + 1), now_s):
            return DeclineReason.MEMORY
        tail_bytes = context_tokens % BLOCK_TOKENS * TOKEN_BYTES
        sequence.tokens, sequence.rows = (
            sequence.tokens[len(sequence.tokens) - tail_bytes :],
            rows[-ROW_BYTES:],
        )
        sequence.early, sequence.owner = sequence.reply.so_far + ahead, owner
        if ahead:
            rows = kv_chunks.continued(rows, context_tokens, ahead_kv)
        state = kv_chunks.state_from(self.root_row + rows)
        lanes.add_decode(1, length)
        step = lanes.step_ending_after(self._step_after_landing(sequence))
        self.io.call_at(
            self._look_again_s(step), self._make_first_token, sequence, state, step, on_first_token
        )
        return None

    def _look_again_s(self, step: int) -> float:
        """When that step ends, unless that is far off: the engine may be quicker by then."""
        return min(self.lanes.end_of(step), self.io.now_s() + _MAX_UNWATCHED_S)

    def _step_after_landing(self, sequence: SimulatedSequence) -> float:
        """A step can take each layer as it lands, but can begin on a whole KV chunk only once that has landed."""
        if not (kv_receiver := sequence.kv_receiver):
            return 0.0
        return kv_receiver.lands_s + self.lanes.step_s / (LAYER_GROUPS if kv_receiver.is_by_layer else 1)

    def _make_first_token(
        self,
        sequence: SimulatedSequence,
        state: int,
        step: int,
        on_made: Callable[[SimulatedSequence, bytes, int], None],
    ) -> None:
        if sequence.early is None or sequence.reply is None:
            return
        # Other transfers may have delayed its KV cache.
        late_s = self._step_after_landing(sequence) - self.lanes.end_of(step)
        step += max(math.ceil(late_s / self.lanes.step_s - _STEP_TOLERANCE), 0)
        if self.lanes.steps() < step - _STEP_TOLERANCE:
            self.io.call_at(self._look_again_s(step), self._make_first_token, sequence, state, step, on_made)
            return
        sequence.kv_receiver = None
        position, length = len(sequence.early) // TOKEN_BYTES, self.length_of(sequence)
        token, end, state = self._batch.first_token(state, length, position, sequence.reply)
        packed = token.to_bytes(TOKEN_BYTES, "little")
        sequence.early += packed
        self.lanes.context_tokens += 1
        if end == GOES_ON:
            sequence.slot = self._batch.add(
                sequence.attempt, sequence.owner, state, length + 1, sequence.early, sequence.reply, step
            )
            self._batch.set_room(sequence.slot, sequence.allocation.end_block * BLOCK_TOKENS)
            self._by_slot[sequence.slot] = sequence
        on_made(sequence, pack_row(sequence.attempt, position, packed, end), end)

    def poll(self, only: list[SimulatedSequence] | None = None) -> Progress[SimulatedSequence]:
        by_slot = self._by_slot
        if only:
            frames, made_tokens, endings = self._batch.step_some_to(
                [each.slot for each in only], int(self.lanes.steps())
            )
            self.lanes.context_tokens += made_tokens
            return Progress(frames, [], [(by_slot[slot], end) for slot, end in endings])
        starved = [by_slot[slot] for slot in self._batch.short_of_room() if not self._grow(by_slot[slot])]
        frames, made_tokens, endings = self._batch.step_to(int(self.lanes.steps()))
        self.lanes.add_decode(0, made_tokens)
        return Progress(frames, starved, [(by_slot[slot], end) for slot, end in endings])

    def _grow(self, sequence: SimulatedSequence) -> bool:
        allocation, now_s = sequence.allocation, self.io.now_s()
        if not any(
            self.memory.reserve_to(allocation, allocation.end_block + more, now_s)
            for more in (_GROW_BLOCKS, 1)
        ):
            return False
        self._batch.set_room(sequence.slot, allocation.end_block * BLOCK_TOKENS)
        return True

    def reply_of(self, sequence: SimulatedSequence) -> bytes:
        return self._batch.reply(sequence.slot) if sequence.slot >= 0 else sequence.early or b""

    def reassign(self, sequence: SimulatedSequence, attempt: int, owner: int) -> None:
        sequence.attempt, sequence.owner = attempt, owner
        if sequence.slot >= 0:
            self._batch.reassign(sequence.slot, attempt, owner)

    def hand_over(
        self, running: SimulatedSequence, successor: SimulatedSequence
    ) -> tuple[bytes, bytes] | None:
        made, start_tokens = self._made_by(running), running.context_tokens
        known_bytes = (successor.context_tokens - start_tokens) * TOKEN_BYTES
        is_pinned = running.allocation.last_node.end == start_tokens // BLOCK_TOKENS
        if not is_pinned or not 0 <= known_bytes <= len(made):
            return None
        rows = self.memory.cache.rows_to(running.allocation.last_node) + (
            running.rows if running.tokens else b""
        )
        if known := made[:known_bytes]:
            rows = kv_chunks.continued(rows, start_tokens, kv_chunks.compute(known, start_tokens, rows))
        self._leave_batch(running)
        successor.rows, successor.computed_tokens = rows, successor.context_tokens
        successor.allocation, running.allocation = running.allocation, successor.allocation
        ahead = made[known_bytes:]
        return ahead, kv_chunks.compute(ahead, successor.context_tokens, rows) if ahead else b""

    def stop_decoding(self, sequence: SimulatedSequence, *, finished: bool, export: bool) -> Keep | None:
        (hashes, rows), first_block = self.blocks_made_by(sequence), sequence.context_tokens // BLOCK_TOKENS
        self._leave_batch(sequence)
        if not rows:
            return None
        if sequence.allocation.last_node.end == first_block:
            self.memory.commit(sequence.allocation, hashes, rows, first_block)
        if not (export and (finished or self.capabilities.exports_at_once)):
            return None
        kv_chunk = kv_chunks.cut(rows, hashes, first_block)
        self.send_on_fabric(sequence, self._size_bytes(kv_chunk))
        return Keep(hashes, kv_chunk)

    def blocks_made_by(self, sequence: SimulatedSequence) -> tuple[bytes, bytes]:
        """The hashes of all of a decoding context's whole blocks, and the rows of those that it has completed."""
        made = self._made_by(sequence)
        added = self._hasher.chain(sequence.hashes[-HASH_BYTES:] or sequence.root, sequence.tokens + made)
        rows = kv_chunks.compute(made, sequence.context_tokens, sequence.rows) if added else b""
        return sequence.hashes + added, rows[: len(added) // HASH_BYTES * ROW_BYTES]

    def _leave_batch(self, sequence: SimulatedSequence) -> None:
        self.lanes.add_decode(-1, -self.length_of(sequence))
        if sequence.slot >= 0:
            del self._by_slot[sequence.slot]
            self._batch.remove(sequence.slot)
        sequence.early, sequence.slot = None, -1

    def _made_by(self, sequence: SimulatedSequence) -> bytes:
        """The part of the reply that was not in the offered context."""
        assert sequence.reply is not None
        return self.reply_of(sequence)[len(sequence.reply.so_far) :]

    def length_of(self, sequence: SimulatedSequence) -> int:
        if sequence.slot >= 0:
            return self._batch.context_tokens(sequence.slot)
        return sequence.context_tokens + len(self._made_by(sequence)) // TOKEN_BYTES

    # Load.

    def decode_batch(self) -> tuple[int, int]:
        return self.lanes.streams, self.lanes.context_tokens

    def steps(self) -> float:
        return self.lanes.steps()

    def occupancy(self) -> Occupancy:
        memory, cache = self.memory, self.memory.cache
        cached = (cache.blocks - cache.pinned_blocks) / max(memory.capacity_blocks, 1)
        return Occupancy(memory.held_fraction, cached, cache.host_blocks / max(cache.host_capacity_blocks, 1))

    def receiving_s(self) -> float:
        return self._fabric_in.busy_s

    def published_keys(self) -> tuple[bytes, bytes]:
        keys: tuple[list[bytes], list[bytes]] = [], []
        for node in self.memory.cache.nodes.values():
            if node.subscribers:
                keys[node.on_host].append(self._kv_publisher.keys_in(node.hashes, node.start))
        return b"".join(keys[False]), b"".join(keys[True])

    def refit(self, profile: Profile) -> None:
        self.profile = self.lanes.profile = profile
        self._fabric_in.bytes_per_s = self._fabric_out.bytes_per_s = profile.fabric_bytes_per_s
        self.memory.refit(profile, self.io.now_s())

    # Faults, which only the lab calls.

    def set_slowdown(self, factor: float) -> None:
        self.lanes.set_slowdown(factor)

    def evict(self, fraction: float) -> None:
        """Drops that share of what is not pinned, from host memory first. Replicas there stay."""
        cache, now_s = self.memory.cache, self.io.now_s()
        blocks = round(fraction * (cache.blocks - cache.pinned_blocks + cache.host_blocks))
        host_blocks = cache.host_blocks
        cache.evict_from_host(blocks, now_s)
        cache.evict(blocks - (host_blocks - cache.host_blocks), now_s, offload=False)
