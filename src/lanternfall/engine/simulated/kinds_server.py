"""A stock server's engine: what vLLM offers with a connector that sends by layer, and no more.

Everything that it does is a request, and costs what a request costs:

- A chunk is a one-token request on the start of a prompt. Its blocks are held while it runs, and are then left to
  the prefix cache, which evicts the least recently used and takes no advice.
- What it evicts is demoted to host memory, unless every request that used it asked otherwise.
- A prefix is held only by a request that is running on it, or waiting for its KV cache to be loaded, received or
  sent. The agent can refresh one with a one-token request, but may still find it gone.
- Only a finished request's KV cache is exported. A reply is stored by a one-token request that receives it.
- With any stream decoding, a prefill shares a decode step and slows it.

Memory that the agent has counted on for waiting work is only noted here, as its adapter for a real engine would.
"""

from collections.abc import Callable

from lanternfall.config.cost_model import Profile
from lanternfall.engine.interface import Capabilities, Occupancy, PrefillChunk
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.simulated.engine import SimulatedEngine, SimulatedSequence
from lanternfall.engine.simulated.kv_cache_manager import Allocation
from lanternfall.engine.simulated.prefix_cache_extent import RadixNode
from lanternfall.protocol.messages import DeclineReason, Keep, KvChunk
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.protocol.request_blocks import BLOCK_TOKENS, HASH_BYTES, blocks_for, reusable_blocks

_SUBMIT_S = 0.001  # The agent sees a batch end only when its requests return, so the lane idles for a moment.


class ServerEngine(SimulatedEngine):
    capabilities = Capabilities(transfers=True, by_layer=True, exports_at_once=False)

    def __init__(
        self, io: NodeIO, config: ClusterConfig, profile: Profile, kv_publisher: KvEventPublisher
    ) -> None:
        super().__init__(io, config, profile, kv_publisher)
        # Sequences with no request in the engine, and their own blocks.
        self.waiting: dict[SimulatedSequence, int] = {}
        self._owed_s = 0.0  # The work of one-token requests that will join the next prefill.

    def _allocate_on_open(self, last_node: RadixNode, now_s: float) -> Allocation:
        return Allocation(self.memory.cache.root)

    def skip_offload(self, sequence: SimulatedSequence) -> None:
        sequence.offloads = False

    def reserve(
        self, sequence: SimulatedSequence, end_block: int, max_fraction: float, *, receives: bool
    ) -> bool:
        memory, sequence.promised_blocks = self.memory, end_block
        max_fraction -= self._noted_fraction()
        if receives or sequence.host_blocks:
            return self._submit(sequence, sequence.cached_blocks, end_block, max_fraction)
        if not self._submit(sequence, sequence.cached_blocks, 0, max_fraction):
            return False
        new_fraction = (end_block - sequence.allocation.last_node.end) / max(memory.capacity_blocks, 1)
        fits = memory.held_fraction + new_fraction <= max_fraction
        self._owed_s += self.profile.work_s(1, sequence.cached_blocks * BLOCK_TOKENS)
        self._leave(sequence)
        return fits

    def catch_up(self, sequence: SimulatedSequence) -> None:
        if sequence in self.waiting:
            limit_blocks = reusable_blocks(sequence.context_tokens)
            sequence.cached_blocks = self.memory.cache.match(sequence.hashes, limit_blocks, host=True).end
        else:
            super().catch_up(sequence)

    def refresh(self, sequence: SimulatedSequence) -> None:
        if sequence in self.waiting:
            last_node = self.memory.cache.match(sequence.hashes, sequence.cached_blocks, host=False)
            allocation = self.memory.pin(last_node, self.io.now_s())
            allocation.offloads = sequence.offloads
            self.memory.release(allocation, self.io.now_s())
            self._owed_s += self.profile.work_s(1, last_node.end * BLOCK_TOKENS)

    def publish_end(self, sequence: SimulatedSequence, subscribers: int) -> None:
        if not (last_node := sequence.allocation.last_node).children and last_node.parent:
            self._kv_publisher.announce(last_node, subscribers, self.io.now_s())

    def disown(self, sequence: SimulatedSequence) -> None:
        """It cannot be told what to evict."""

    def close(self, sequence: SimulatedSequence, subscribers: int) -> None:
        self.waiting.pop(sequence, None)
        super().close(sequence, subscribers)

    def store(self, reply: Keep, subscribers: int) -> int:
        self._owed_s += self.profile.work_s(1, len(reply.hashes) // HASH_BYTES * BLOCK_TOKENS)
        return super().store(reply, subscribers)

    def prefill(
        self, chunks: list[PrefillChunk[SimulatedSequence]], on_done: Callable[[], None], *, mixed: bool
    ) -> None:
        work_s, self._owed_s = self._owed_s + _SUBMIT_S * (not mixed), 0.0
        for part in chunks:
            context = part.sequence
            if self.waiting.pop(context, None) is not None:
                limit_blocks = min(part.end_tokens // BLOCK_TOKENS, reusable_blocks(context.context_tokens))
                end_block = blocks_for(part.end_tokens)
                if part.is_last or part.on_layer:
                    end_block = max(end_block, context.promised_blocks)
                if not self._submit(context, limit_blocks, end_block, 1.0):
                    context.failure = DeclineReason.MEMORY
                    continue
            work_s += self._compute(part)
        is_mixed = self.lanes.streams > 0
        # The fixed cost of a prefill that runs alone has one request in it.
        work_s += self.profile.request_s * (len(chunks) - (not is_mixed))
        self._run(chunks, work_s, on_done, mixed=is_mixed)

    def decode(
        self,
        sequence: SimulatedSequence,
        owner: int,
        ahead: bytes,
        ahead_kv: bytes,
        on_first_token: Callable[[SimulatedSequence, bytes, int], None],
    ) -> DeclineReason | None:
        self._owed_s += self.profile.request_s  # Some server rendered its prompt, and this one stands for it.
        return super().decode(sequence, owner, ahead, ahead_kv, on_first_token)

    def receive(self, sequence: SimulatedSequence, kv_chunk: KvChunk, fabric_s: float | None) -> bool:
        if self.profile.request_s and sequence.kv_receiver is None:
            self._owed_s += self.profile.request_s
        return super().receive(sequence, kv_chunk, fabric_s)

    def _after_chunk(self, part: PrefillChunk[SimulatedSequence]) -> None:
        context = part.sequence
        if context.failure is None:
            self.memory.commit(context.allocation, context.hashes, context.rows)
            context.cached_blocks = context.allocation.last_node.end
            if not (part.is_last or part.on_layer):  # KV cache that is being sent stays until it has gone.
                self._leave(context)

    def occupancy(self) -> Occupancy:
        (held, cached, host, _), planned = super().occupancy(), self._noted_fraction()
        return Occupancy(held + planned, cached, host, planned)

    def _noted_fraction(self) -> float:
        return sum(self.waiting.values()) / max(self.memory.capacity_blocks, 1)

    def _submit(
        self, context: SimulatedSequence, limit_blocks: int, end_block: int, max_fraction: float
    ) -> bool:
        """A request starts: it holds whatever is cached of its prefix now, and takes memory for the rest."""
        memory, now_s = self.memory, self.io.now_s()
        last_node, host_blocks = memory.find(context.hashes, limit_blocks, now_s, is_hit=True)
        context.allocation, context.cached_blocks = memory.pin(last_node, now_s), last_node.end + host_blocks
        context.allocation.offloads = context.offloads
        return super().reserve(context, end_block, max_fraction, receives=False)

    def _leave(self, context: SimulatedSequence) -> None:
        """Its request has finished, and the next is not yet submitted."""
        shared_blocks = next(
            (each.end for each in context.allocation.last_node.path() if each.children > 1), 0
        )
        self.waiting[context] = max(context.promised_blocks - shared_blocks, 0)
        self.memory.release(context.allocation, self.io.now_s())
        context.rows = b""
