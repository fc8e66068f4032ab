"""What the simulated engines share: KV cache that really decides the tokens, and the cost model's times.

A sequence's KV cache comes from the prefix cache, from another engine, or from prefill, and decode starts from
that alone. So a missing layer or an evicted block gives wrong tokens, as it would on real hardware.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from lanternfall.config.cost_model import Profile
from lanternfall.engine.interface import ALL_LAYERS, Engine, Occupancy, Progress, Sequence, Slice
from lanternfall.engine.kv_events import Announcer
from lanternfall.engine.simulated import kv_chunks
from lanternfall.engine.simulated import kv_chunks_shares as shares
from lanternfall.engine.simulated.executor import Lanes
from lanternfall.engine.simulated.executor_batch import Batch
from lanternfall.engine.simulated.executor_channel import Channel, SharedChannel
from lanternfall.engine.simulated.kv_cache_manager import Hold, Memory
from lanternfall.engine.simulated.kv_chunks_shares import ROW_BYTES
from lanternfall.engine.simulated.prefix_cache_extent import Extent
from lanternfall.engine.simulated.prefix_cache_retention import Lru
from lanternfall.protocol.messages import Keep, Offer, Piece, Reply, Shortage
from lanternfall.protocol.node import Charter, Port
from lanternfall.protocol.request_blocks import (
    BLOCK_TOKENS,
    HASH_BYTES,
    LAYER_GROUPS,
    TOKEN_BYTES,
    PrefixHasher,
    blocks_for,
    reusable_blocks,
)
from lanternfall.protocol.request_token_rows import GOES_ON, pack_row

_GROW_BLOCKS = 2  # A stream's memory grows by this much at a time, or else by one block.
_STORE_MAX_FRACTION = 0.95
_LAYER_LEAD_S = 0.002  # Layers are exported this much early, so that the last has left when its job ends.
_STEP_TOLERANCE = 0.1  # A first token waits again only if its step has slipped by more than this share.


@dataclass(slots=True, eq=False, kw_only=True)
class Context(Sequence):
    root: bytes
    hashes: bytes
    context_tokens: int
    tokens: bytes  # The end of the context. Once it decodes, only what follows the last whole block.
    reply: Reply | None
    hold: Hold
    is_open: bool = True
    offloads: bool = True  # Until `skip_offload`.
    promised_blocks: int = 0  # How far its memory must reach, for an engine that takes it late.

    rows: bytes = b""  # Its KV cache from the start. Once it decodes, only the last block's.
    computed_tokens: int = 0  # How far that reaches.
    inbound: kv_chunks.Inbound | None = None

    early: bytes | None = None  # The reply up to this engine's first token, from when decode is asked for.
    owner: int = 0
    slot: int = -1  # In the batch, from its first token on.

    @property
    def settled_s(self) -> float:
        """When all that is being loaded or received for it will be in GPU memory."""
        return max(self.hold.settled_s, self.inbound.lands_s) if self.inbound else self.hold.settled_s


class SimulatedEngine(Engine[Context]):
    retention_kind: type[Lru] = Lru
    inbound_kind = kv_chunks.Inbound

    def __init__(self, port: Port, charter: Charter, profile: Profile, announcer: Announcer) -> None:
        self.port, self.profile = port, profile
        self.memory = Memory(profile, self.retention_kind(charter.fleet.default_profile), announcer)
        self.lanes = Lanes(port, profile)
        self.contexts: dict[Context, None] = {}  # Those that are open, in a stable order.
        self._announcer, self._hasher = announcer, PrefixHasher(charter.secret)
        self._batch = Batch(charter.alphabet)
        self._by_slot: dict[int, Context] = {}
        self._fabric_in = SharedChannel(profile.fabric_bytes_per_s)
        self._fabric_out = Channel(profile.fabric_bytes_per_s)

    # Memory.

    def open(self, offer: Offer, *, prefix_is_used: bool) -> Context:
        now_s, limit_blocks = self.port.now_s(), reusable_blocks(offer.context_tokens)
        tip, host_blocks = self.memory.find(offer.hashes, limit_blocks, now_s, is_hit=prefix_is_used)
        context = Context(
            offer.attempt,
            tip.end + host_blocks,
            host_blocks,
            root=offer.root,
            hashes=offer.hashes,
            context_tokens=offer.context_tokens,
            tokens=offer.tokens,
            reply=offer.reply,
            hold=self._hold_on_open(tip, now_s),
        )
        self.contexts[context] = None
        return context

    def _hold_on_open(self, tip: Extent, now_s: float) -> Hold:
        return self.memory.pin(tip, now_s)

    def reserve(self, sequence: Context, end_block: int, max_fraction: float, *, receives: bool) -> bool:
        hold = sequence.hold
        is_on_host = sequence.cached_blocks > hold.tip.end
        load = sequence.hashes[: sequence.cached_blocks * HASH_BYTES] if is_on_host else b""
        if not self.memory.reserve_to(hold, end_block, self.port.now_s(), max_fraction, load):
            return False
        sequence.ready_s = hold.first_layer_s
        return True

    def catch_up(self, sequence: Context) -> None:
        self.memory.catch_up(sequence.hold, sequence.hashes, reusable_blocks(sequence.context_tokens))
        sequence.cached_blocks = sequence.hold.tip.end

    def publish(self, sequence: Context, audience: int) -> None:
        self.memory.keep(sequence.hold, audience, self.port.now_s())

    def close(self, sequence: Context, audience: int) -> None:
        inbound, hold = sequence.inbound, sequence.hold
        if inbound and not sequence.rows and (rows := inbound.whole_rows()):
            # What did arrive is good cache, and the next attempt need not move or compute it again.
            self.memory.commit(hold, sequence.hashes, rows, inbound.first_block)
            self.publish(sequence, audience)
        self.memory.release(hold, self.port.now_s())
        sequence.is_open = False
        del self.contexts[sequence]

    # Transfers.

    def export(
        self, sequence: Context, first_block: int, end_block: int, layer_group: int
    ) -> tuple[Piece, int]:
        rows = sequence.rows or self.memory.cache.rows_to(sequence.hold.tip)
        rows = rows[first_block * ROW_BYTES : end_block * ROW_BYTES]
        piece = kv_chunks.cut(rows, sequence.hashes, first_block, layer_group)
        return piece, self._size_bytes(piece)

    def send_on_fabric(self, sequence: Context, size_bytes: int) -> float:
        return self._fabric_out.carry(size_bytes, max(self.port.now_s(), sequence.hold.settled_s))

    def receive(self, sequence: Context, piece: Piece, fabric_s: float | None) -> bool:
        now_s = self.port.now_s()
        transfer = None if fabric_s is None else self._fabric_in.carry(self._size_bytes(piece), now_s)
        earliest_s = max(now_s + (fabric_s or 0.0), sequence.hold.settled_s)
        return self._inbound_of(sequence).take(piece, earliest_s, transfer)

    def has_received(self, sequence: Context, end_block: int) -> bool:
        inbound = self._inbound_of(sequence)
        if (rows := inbound.rows_if_complete(end_block)) is None:
            return False
        sequence.rows = self.memory.cache.rows_to(sequence.hold.tip) + rows
        sequence.cached_blocks = end_block
        sequence.computed_tokens = min(end_block * BLOCK_TOKENS, sequence.context_tokens)
        sequence.ready_s = max(sequence.ready_s, inbound.lands_s)
        if sequence.computed_tokens == sequence.context_tokens:
            self.memory.commit(sequence.hold, sequence.hashes, sequence.rows)
        return True

    def store(self, reply: Keep, audience: int) -> int:
        memory, piece, now_s = self.memory, reply.piece, self.port.now_s()
        self._fabric_in.carry(self._size_bytes(piece), now_s)
        hold = memory.pin(memory.find(reply.hashes, piece.first_block, now_s, is_hit=False)[0], now_s)
        missing_blocks = piece.first_block - hold.tip.end
        if (
            not missing_blocks
            and piece.layer_group == ALL_LAYERS
            and kv_chunks.is_sound(piece, reply.hashes)
            and shares.state_before(piece.data) == shares.state_after(hold.tip.rows)
            and memory.reserve_to(hold, len(reply.hashes) // HASH_BYTES, now_s, _STORE_MAX_FRACTION)
        ):
            audience |= hold.tip.audience
            memory.commit(hold, reply.hashes, piece.data, piece.first_block)
            memory.keep(hold, audience, now_s)
        memory.release(hold, now_s)
        return missing_blocks

    def add_to_host(self, tip: Extent, hashes: bytes, rows: bytes) -> Extent:
        """Takes the blocks that follow `tip` from the fabric. The caller then evicts to make up for them."""
        size_bytes = len(rows) // ROW_BYTES * self.memory.block_bytes
        self.memory.host_write.carry(size_bytes, self.port.now_s())
        self._fabric_in.carry(size_bytes, self.port.now_s())
        return self.memory.cache.extend_on_host(tip, hashes, rows)

    def _inbound_of(self, context: Context) -> kv_chunks.Inbound:
        if context.inbound is None:
            most_blocks = blocks_for(context.context_tokens)
            context.inbound = self.inbound_kind(context.hashes, context.hold.tip.end, most_blocks)
        return context.inbound

    def _size_bytes(self, piece: Piece) -> int:
        return int(kv_chunks.share_of_blocks(piece) * self.memory.block_bytes)

    # Prefill.

    def prefill(self, slices: list[Slice[Context]], on_done: Callable[[], None], *, mixed: bool) -> None:
        self._run(slices, sum([self._compute(each) for each in slices]), on_done, mixed=mixed)

    def _compute(self, part: Slice[Context]) -> float:
        """Makes the slice's KV cache, which nothing may use until its iteration ends. Returns the work."""
        context = part.sequence
        if not context.rows:
            context.rows = self.memory.cache.rows_to(context.hold.tip)
            context.computed_tokens = context.hold.tip.end * BLOCK_TOKENS
        position, new_tokens = context.computed_tokens, part.end_tokens - context.computed_tokens
        if new_tokens <= 0:
            return self.profile.work_s(max(part.end_tokens % BLOCK_TOKENS, 1), part.end_tokens)
        start = len(context.tokens) - (context.context_tokens - position) * TOKEN_BYTES
        if start < 0:  # The offer left out these tokens, counting on their being cached.
            context.failure = Shortage.STALE
            return 0.0
        tokens = context.tokens[start : start + new_tokens * TOKEN_BYTES]
        context.rows += shares.compute(tokens, position, context.rows)
        context.computed_tokens = part.end_tokens
        context.prefilled_tokens += new_tokens
        return self.profile.work_s(new_tokens, position)

    def _run(
        self, slices: list[Slice[Context]], work_s: float, on_done: Callable[[], None], *, mixed: bool
    ) -> None:
        now_s = self.port.now_s()
        # Loads overlap with the work by layer, so only the last layer's work must follow them.
        settled_s = max([each.sequence.settled_s for each in slices])
        wait_s = max(settled_s - now_s - work_s * (1 - 1 / LAYER_GROUPS), 0.0)
        ends_s = self.lanes.run(work_s, wait_s, partial(self._on_computed, slices, on_done), mixed=mixed)
        for part in slices:
            if part.on_layer and not part.sequence.failure:
                for group in range(LAYER_GROUPS):
                    at_s = now_s + (ends_s - now_s) * (group + 1) / LAYER_GROUPS - _LAYER_LEAD_S
                    self.port.call_at(at_s, part.on_layer, part.end_tokens, group)

    def _on_computed(self, slices: list[Slice[Context]], on_done: Callable[[], None]) -> None:
        for part in slices:
            part.sequence.inbound = None
            if part.sequence.is_open:
                self._after_slice(part)
        on_done()

    def _after_slice(self, part: Slice[Context]) -> None:
        if part.is_last and (context := part.sequence).failure is None:
            self.memory.commit(context.hold, context.hashes, context.rows)

    # Decode.

    def decode(
        self,
        sequence: Context,
        owner: int,
        ahead: bytes,
        ahead_kv: bytes,
        on_first_token: Callable[[Context, bytes, int], None],
    ) -> Shortage | None:
        assert sequence.reply is not None
        context_tokens, rows, lanes = sequence.context_tokens, sequence.rows, self.lanes
        length, now_s = context_tokens + len(ahead) // TOKEN_BYTES, self.port.now_s()
        ahead_blocks = blocks_for(length) - context_tokens // BLOCK_TOKENS if ahead else 0
        if len(ahead_kv) != ahead_blocks * ROW_BYTES:
            return Shortage.BROKEN
        if not self.memory.reserve_to(sequence.hold, blocks_for(length + 1), now_s):
            return Shortage.MEMORY
        tail_bytes = context_tokens % BLOCK_TOKENS * TOKEN_BYTES
        sequence.tokens, sequence.rows = (
            sequence.tokens[len(sequence.tokens) - tail_bytes :],
            rows[-ROW_BYTES:],
        )
        sequence.early, sequence.owner = sequence.reply.so_far + ahead, owner
        state = shares.state_from(shares.continued(rows, context_tokens, ahead_kv) if ahead else rows)
        lanes.add_decode(1, length)
        step = lanes.step_ending_after(self._step_after_landing(sequence))
        self.port.call_at(lanes.end_of(step), self._make_first_token, sequence, state, step, on_first_token)
        return None

    def _step_after_landing(self, context: Context) -> float:
        """A step can take each layer as it lands, but can begin on a whole piece only once that has landed."""
        if not (inbound := context.inbound):
            return 0.0
        return inbound.lands_s + self.lanes.step_s / (LAYER_GROUPS if inbound.is_by_layer else 1)

    def _make_first_token(
        self, context: Context, state: int, step: int, on_made: Callable[[Context, bytes, int], None]
    ) -> None:
        if context.early is None or context.reply is None:
            return
        late_s = self._step_after_landing(context) - self.lanes.end_of(
            step
        )  # Other transfers may have slowed it.
        step += max(math.ceil(late_s / self.lanes.step_s - _STEP_TOLERANCE), 0)
        if self.lanes.steps() < step - _STEP_TOLERANCE:
            self.port.call_at(self.lanes.end_of(step), self._make_first_token, context, state, step, on_made)
            return
        context.inbound = None
        position, length = len(context.early) // TOKEN_BYTES, self._length_of(context)
        token, end, state = self._batch.first_token(state, length, position, context.reply)
        packed = token.to_bytes(TOKEN_BYTES, "little")
        context.early += packed
        self.lanes.context_tokens += 1
        if end == GOES_ON:
            context.slot = self._batch.add(
                context.attempt, context.owner, state, length + 1, context.early, context.reply, step
            )
            self._batch.set_room(context.slot, context.hold.end_block * BLOCK_TOKENS)
            self._by_slot[context.slot] = context
        on_made(context, pack_row(context.attempt, position, packed, end), end)

    def poll(self, only: list[Context] | None = None) -> Progress[Context]:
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

    def _grow(self, context: Context) -> bool:
        hold, now_s = context.hold, self.port.now_s()
        if not any(self.memory.reserve_to(hold, hold.end_block + more, now_s) for more in (_GROW_BLOCKS, 1)):
            return False
        self._batch.set_room(context.slot, hold.end_block * BLOCK_TOKENS)
        return True

    def reply_of(self, sequence: Context) -> bytes:
        return self._batch.reply(sequence.slot) if sequence.slot >= 0 else sequence.early or b""

    def reassign(self, sequence: Context, attempt: int, owner: int) -> None:
        sequence.attempt, sequence.owner = attempt, owner
        if sequence.slot >= 0:
            self._batch.reassign(sequence.slot, attempt, owner)

    def hand_over(self, running: Context, successor: Context) -> tuple[bytes, bytes] | None:
        made, start_tokens = self._made_by(running), running.context_tokens
        known_bytes = (successor.context_tokens - start_tokens) * TOKEN_BYTES
        if running.hold.tip.end != start_tokens // BLOCK_TOKENS or not 0 <= known_bytes <= len(made):
            return None
        rows = self.memory.cache.rows_to(running.hold.tip) + (running.rows if running.tokens else b"")
        if known := made[:known_bytes]:
            rows = shares.continued(rows, start_tokens, shares.compute(known, start_tokens, rows))
        self._leave_batch(running)
        successor.rows, successor.computed_tokens = rows, successor.context_tokens
        successor.hold, running.hold = running.hold, successor.hold
        ahead = made[known_bytes:]
        return ahead, shares.compute(ahead, successor.context_tokens, rows) if ahead else b""

    def stop_decoding(self, sequence: Context, *, finished: bool, export: bool) -> Keep | None:
        (hashes, rows), first_block = self.blocks_made_by(sequence), sequence.context_tokens // BLOCK_TOKENS
        self._leave_batch(sequence)
        if not rows:
            return None
        if sequence.hold.tip.end == first_block:
            self.memory.commit(sequence.hold, hashes, rows, first_block)
        if not (export and (finished or self.capabilities.exports_at_once)):
            return None
        piece = kv_chunks.cut(rows, hashes, first_block)
        self.send_on_fabric(sequence, self._size_bytes(piece))
        return Keep(hashes, piece)

    def blocks_made_by(self, sequence: Context) -> tuple[bytes, bytes]:
        """The hashes of all of a decoding context's whole blocks, and the rows of those that it has completed."""
        made = self._made_by(sequence)
        added = self._hasher.chain(sequence.hashes[-HASH_BYTES:] or sequence.root, sequence.tokens + made)
        rows = shares.compute(made, sequence.context_tokens, sequence.rows) if added else b""
        return sequence.hashes + added, rows[: len(added) // HASH_BYTES * ROW_BYTES]

    def _leave_batch(self, context: Context) -> None:
        self.lanes.add_decode(-1, -self._length_of(context))
        if context.slot >= 0:
            del self._by_slot[context.slot]
            self._batch.remove(context.slot)
        context.early, context.slot = None, -1

    def _made_by(self, context: Context) -> bytes:
        """The part of the reply that was not in the offered context."""
        assert context.reply is not None
        return self.reply_of(context)[len(context.reply.so_far) :]

    def _length_of(self, context: Context) -> int:
        if context.slot >= 0:
            return self._batch.context_tokens(context.slot)
        return context.context_tokens + len(self._made_by(context)) // TOKEN_BYTES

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
        for extent in self.memory.cache.extents.values():
            if extent.audience:
                keys[extent.on_host].append(self._announcer.keys_in(extent.hashes, extent.start))
        return b"".join(keys[False]), b"".join(keys[True])

    def refit(self, profile: Profile) -> None:
        self.profile = self.lanes.profile = profile
        self._fabric_in.bytes_per_s = self._fabric_out.bytes_per_s = profile.fabric_bytes_per_s
        self.memory.refit(profile, self.port.now_s())

    # What only the emulated world may do.

    def set_slowdown(self, factor: float) -> None:
        self.lanes.set_slowdown(factor)

    def evict(self, fraction: float) -> None:
        """Drops that share of what is not pinned, from host memory first."""
        cache, now_s = self.memory.cache, self.port.now_s()
        blocks = round(fraction * (cache.blocks - cache.pinned_blocks + cache.host_blocks))
        gpu_blocks = blocks - cache.host_blocks
        cache.evict_from_host(blocks, now_s)
        cache.evict(gpu_blocks, now_s, offload=False)

    def count_uncached_blocks(self) -> float:
        """Counts the data that running contexts hold outside the prefix cache, without asking any ledger."""
        blocks = 0.0
        for context in self.contexts:
            if context.early is not None:
                blocks += blocks_for(self._length_of(context)) - context.hold.tip.end
            elif context.rows:
                blocks += max(len(context.rows) / ROW_BYTES - context.hold.tip.end, 0)
            elif context.inbound:
                blocks += context.inbound.arrived_blocks
        return blocks
