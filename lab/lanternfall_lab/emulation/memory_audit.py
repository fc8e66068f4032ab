"""Checks from outside that a simulated engine keeps within its memory."""

from lanternfall.engine.simulated.engine import SimulatedEngine
from lanternfall.engine.simulated.kv_chunks import ROW_BYTES
from lanternfall.engine.simulated.prefix_cache import RadixNode
from lanternfall_lab.native.weighing import total_length


def is_over_its_memory(engine: SimulatedEngine) -> bool:
    """Counts the data that is really in each memory, without trusting the accounts that should bound it."""
    nodes, block_bytes = engine.memory.cache.nodes, engine.memory.block_bytes
    blocks = total_length(nodes, RadixNode, "rows") / ROW_BYTES + engine.count_uncached_blocks()
    host_blocks = total_length(nodes, RadixNode, "host_rows") / ROW_BYTES
    return (
        blocks * block_bytes > engine.profile.memory_bytes
        or host_blocks * block_bytes > engine.profile.host_memory_bytes
    )
