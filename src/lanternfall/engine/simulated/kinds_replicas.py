"""A rack's part in replicating running contexts: it exports its own, and holds its neighbours' in host memory.

A replica is ordinary prefix cache that may not be dropped yet, so blocks that the pod already has are not stored
twice, and a failover finds it as it would find any prefix. It is never announced, and what nothing else wants goes
as soon as its stream ends. Replicas may take only part of host memory, so the cache can always make room.
"""

from lanternfall.engine.interface import ALL_LAYERS, Replication
from lanternfall.engine.simulated import kv_chunks
from lanternfall.engine.simulated import kv_chunks_shares as shares
from lanternfall.engine.simulated.engine import SimulatedEngine, SimulatedSequence
from lanternfall.engine.simulated.kv_chunks_shares import ROW_BYTES
from lanternfall.engine.simulated.prefix_cache_extent import RadixNode
from lanternfall.protocol.messages import Keep
from lanternfall.protocol.request_blocks import BLOCK_TOKENS, HASH_BYTES

_MAX_SHARE_OF_HOST = 0.7  # Shared blocks count once for each replica, so the true share is lower.


class HostReplicas(Replication[SimulatedSequence]):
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
            return old.end  # It is a late message, from before the last.
        last_node = cache.match(hashes, end_block, old, host=True)
        rows = kv_chunk.data[max(last_node.end - kv_chunk.first_block, 0) * ROW_BYTES :]
        rows = rows[: (end_block - last_node.end) * ROW_BYTES]
        if (
            rows
            and kv_chunk.first_block <= last_node.end
            and kv_chunk.layer_group == ALL_LAYERS
            and kv_chunks.is_sound(kv_chunk, hashes)
            and shares.state_before(rows) == shares.state_after(last_node.rows or last_node.host_rows)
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
