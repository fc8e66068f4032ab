"""The two simulated engines: a stock server, and a rack.

The server can do only what vLLM can, so a gain that is measured on it can be had on a real engine. The rack shows
what many lanes over one memory, and full control of the prefix cache, would add.
"""

from collections.abc import Callable

from lanternfall.config.cost_model import Profile
from lanternfall.engine.interface import ALL_LAYERS, Capabilities, Occupancy, PrefillChunk, Replication
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.simulated import kv_chunks
from lanternfall.engine.simulated.engine import SimulatedEngine, SimulatedSequence
from lanternfall.engine.simulated.kv_cache_manager import Allocation
from lanternfall.engine.simulated.kv_chunks import ROW_BYTES
from lanternfall.engine.simulated.prefix_cache import LearnedEviction, Lru, RadixNode
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.protocol.serving import DeclineReason, Keep, KvChunk
from lanternfall.protocol.tokens import BLOCK_TOKENS, HASH_BYTES, blocks_for, reusable_blocks

_SUBMIT_S = 0.001  # The agent sees a batch end only when its requests return, so the lane idles for a moment.


class ServerEngine(SimulatedEngine):
    """A stock server's engine: what vLLM offers with a connector that sends by layer, and no more.

    Everything that it does is a request, and costs what a request costs:

    - A chunk is a one-token request on the start of a prompt. Its blocks are held while it runs, and are then
      left to the prefix cache, which evicts the least recently used and takes no advice.
    - What it evicts is demoted to host memory, unless every request that used it asked otherwise.
    - A prefix is held only by a request that is running on it, or waiting for its KV cache to be loaded,
      received or sent. The agent can refresh one with a one-token request, but may still find it gone.
    - Only a finished request's KV cache is exported. A reply is stored by a one-token request that receives it.
    - With any stream decoding, a prefill shares a decode step and slows it.

    Memory that the agent has promised to waiting work is only counted here, and not allocated, as with a real
    engine.
    """

    capabilities = Capabilities(transfers=True, by_layer=True, exports_at_once=False)

    def __init__(
        self, io: NodeIO, config: ClusterConfig, profile: Profile, kv_publisher: KvEventPublisher
    ) -> None:
        super().__init__(io, config, profile, kv_publisher)
        # Sequences with no request in the engine, each with how many unshared blocks it was promised.
        self.waiting: dict[SimulatedSequence, int] = {}
        self._owed_s = 0.0  # The work of one-token requests that will join the next prefill.

    def _allocate_on_open(self, last_node: RadixNode, now_s: float) -> Allocation:
        return Allocation(self.memory.cache.root)

    def skip_offload(self, sequence: SimulatedSequence) -> None:
        sequence.offloads = False

    def allow_offload(self, sequence: SimulatedSequence) -> None:
        sequence.allocation.offloads = True
        self._owed_s += self.profile.request_s + self.profile.work_s(1, sequence.context_tokens)

    def reserve(
        self, sequence: SimulatedSequence, end_block: int, max_fraction: float, *, receives: bool
    ) -> bool:
        memory, sequence.promised_blocks = self.memory, end_block
        max_fraction -= self._noted_fraction()
        if receives and sequence.host_blocks and sequence.reply:  # One request loads, and the next receives.
            self._owed_s += self.profile.request_s + self.profile.work_s(1, sequence.context_tokens)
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
        for chunk in chunks:
            sequence = chunk.sequence
            if self.waiting.pop(sequence, None) is not None:
                limit_blocks = min(chunk.end_tokens // BLOCK_TOKENS, reusable_blocks(sequence.context_tokens))
                end_block = blocks_for(chunk.end_tokens)
                if chunk.is_last or chunk.on_layer:
                    end_block = max(end_block, sequence.promised_blocks)
                if not self._submit(sequence, limit_blocks, end_block, 1.0):
                    sequence.failure = DeclineReason.MEMORY
                    continue
            work_s += self._compute(chunk)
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
        self._owed_s += self.profile.request_s  # Some server rendered its prompt, so charge that here.
        return super().decode(sequence, owner, ahead, ahead_kv, on_first_token)

    def receive(self, sequence: SimulatedSequence, kv_chunk: KvChunk, fabric_s: float | None) -> bool:
        if self.profile.request_s and sequence.kv_receiver is None:
            self._owed_s += self.profile.request_s
        return super().receive(sequence, kv_chunk, fabric_s)

    def _after_chunk(self, chunk: PrefillChunk[SimulatedSequence]) -> None:
        sequence = chunk.sequence
        if sequence.failure is None:
            self.memory.commit(sequence.allocation, sequence.hashes, sequence.rows)
            sequence.cached_blocks = sequence.allocation.last_node.end
            if not (chunk.is_last or chunk.on_layer):  # KV cache that is being sent stays until it has gone.
                self._leave(sequence)

    def occupancy(self) -> Occupancy:
        (held, cached, host, _), planned = super().occupancy(), self._noted_fraction()
        return Occupancy(held + planned, cached, host, planned)

    def _noted_fraction(self) -> float:
        return sum(self.waiting.values()) / max(self.memory.capacity_blocks, 1)

    def _submit(
        self, sequence: SimulatedSequence, limit_blocks: int, end_block: int, max_fraction: float
    ) -> bool:
        """A request starts: it holds whatever is cached of its prefix now, and takes memory for the rest."""
        memory, now_s = self.memory, self.io.now_s()
        last_node, host_blocks = memory.find(sequence.hashes, limit_blocks, now_s, is_hit=True)
        sequence.allocation, sequence.cached_blocks = (
            memory.pin(last_node, now_s),
            last_node.end + host_blocks,
        )
        sequence.allocation.offloads = sequence.offloads
        return super().reserve(sequence, end_block, max_fraction, receives=False)

    def _leave(self, sequence: SimulatedSequence) -> None:
        """Frees a sequence's memory between its requests: one has finished, and the next is not yet submitted."""
        path = sequence.allocation.last_node.path()
        # A stream will hold its prefix for long, so it counts only on what running requests hold already.
        shared_blocks = next((n.end for n in path if (n.pins if sequence.reply else n.children) > 1), 0)
        self.waiting[sequence] = max(sequence.promised_blocks - shared_blocks, 0)
        self.memory.release(sequence.allocation, self.io.now_s())
        sequence.rows = b""


_MAX_SHARE_OF_HOST = 0.7  # Shared blocks count once for each replica, so the true share is lower.


class HostReplicas(Replication[SimulatedSequence]):
    """A rack's part in replicating running contexts: it exports its own, and holds its neighbours' in host memory.

    A replica is an ordinary cached prefix that may not be dropped yet, so blocks that the pod already has are not
    stored twice, and a failover finds it as it would find any prefix. It is never announced, and what nothing
    else wants goes as soon as its stream ends. Replicas may take only part of host memory, so the cache can
    always make room.
    """

    def __init__(self, engine: SimulatedEngine) -> None:
        self.last_nodes: dict[int, RadixNode] = {}
        self._engine, self._cache = engine, engine.memory.cache
        self._blocks = 0

    def export(self, sequence: SimulatedSequence, first_block: int | None) -> tuple[Keep, float]:
        engine, prompt_blocks = self._engine, sequence.context_tokens // BLOCK_TOKENS
        hashes, rows = engine.blocks_made_by(sequence)
        if first_block is None or sequence.allocation.last_node.end != prompt_blocks:
            first_block = len(hashes) // HASH_BYTES
        if first_block < prompt_blocks:
            rows = self._cache.rows_to(sequence.allocation.last_node)[first_block * ROW_BYTES :] + rows
        else:
            rows = rows[(first_block - prompt_blocks) * ROW_BYTES :]
        lands_s = engine.send_on_fabric(sequence, len(rows) // ROW_BYTES * engine.memory.block_bytes)
        return Keep(hashes, kv_chunks.cut(rows, hashes, first_block)), lands_s

    def hold(self, key: int, blocks: Keep) -> int | None:
        cache, hashes, kv_chunk = self._cache, blocks.hashes, blocks.kv_chunk
        end_block, old = len(hashes) // HASH_BYTES, self.last_nodes.get(key)
        old_blocks = old.end if old else 0
        if self._blocks + end_block - old_blocks > _MAX_SHARE_OF_HOST * cache.host_capacity_blocks:
            return None
        if old and old.hashes != hashes[old.start * HASH_BYTES : old.end * HASH_BYTES]:
            return old.end  # This message was overtaken by a later one.
        last_node = cache.match(hashes, end_block, old, host=True)
        rows = kv_chunk.data[max(last_node.end - kv_chunk.first_block, 0) * ROW_BYTES :]
        rows = rows[: (end_block - last_node.end) * ROW_BYTES]
        if (
            rows
            and kv_chunk.first_block <= last_node.end
            and kv_chunk.layer_group == ALL_LAYERS
            and kv_chunks.is_sound(kv_chunk, hashes)
            and kv_chunks.state_before(rows)
            == kv_chunks.state_after(last_node.rows or last_node.host_rows or self._engine.root_row)
        ):
            last_node = self._engine.add_to_host(last_node, hashes, rows)
        now_s = self._engine.io.now_s()
        self.last_nodes[key], self._blocks = last_node, self._blocks + last_node.end - old_blocks
        last_node.replicas += 1
        if old:
            cache.release_replica(old, now_s)
        cache.evict_from_host(cache.host_blocks - cache.host_capacity_blocks, now_s)
        return last_node.end

    def release(self, key: int) -> None:
        if last_node := self.last_nodes.pop(key, None):
            self._blocks -= last_node.end
            self._cache.release_replica(last_node, self._engine.io.now_s())


class RackEngine(SimulatedEngine):
    """A rack's engine: many lanes over one memory, and full control of its prefix cache.

    It pins a prefix as soon as it is asked about it, exports without running anything, and evicts by what it has
    learned. No stock engine can do these things, so nothing that the agent relies on may need them.
    """

    capabilities = Capabilities(transfers=True, by_layer=True, exports_at_once=True)
    eviction_kind: type[Lru] = LearnedEviction

    def __init__(
        self, io: NodeIO, config: ClusterConfig, profile: Profile, kv_publisher: KvEventPublisher
    ) -> None:
        super().__init__(io, config, profile, kv_publisher)
        self._replicas = self.replication = HostReplicas(self)

    def refit(self, profile: Profile) -> None:
        """Drops all replicas, since the other role may have less host memory. Running streams send theirs again."""
        for key in list(self._replicas.last_nodes):
            self._replicas.release(key)
        super().refit(profile)

    def disown(self, sequence: SimulatedSequence) -> None:
        self.memory.cache.disown(sequence.allocation.last_node)


def simulated_engine(
    io: NodeIO,
    config: ClusterConfig,
    profile: Profile,
    kv_publisher: KvEventPublisher,
    rack: type[RackEngine] = RackEngine,
) -> SimulatedEngine:
    kind = ServerEngine if profile.engine == "server" else rack
    return kind(io, config, profile, kv_publisher)
