"""Checks from outside that a simulated engine keeps within its memory."""

from lanternfall.engine.simulated.engine import SimulatedEngine
from lanternfall.engine.simulated.kv_chunks import ROW_BYTES
from lanternfall.engine.simulated.prefix_cache import RadixNode
from lanternfall.protocol.tokens import blocks_for
from lanternfall_lab.native.weighing import total_length


def is_over_its_memory(engine: SimulatedEngine) -> bool:
    """Counts the data that is really in each memory, without trusting the accounts that should bound it."""
    nodes, block_bytes = engine.memory.cache.nodes, engine.memory.block_bytes
    blocks = total_length(nodes, RadixNode, "rows") / ROW_BYTES + _uncached_blocks(engine)
    host_blocks = total_length(nodes, RadixNode, "host_rows") / ROW_BYTES
    return (
        blocks * block_bytes > engine.profile.memory_bytes
        or host_blocks * block_bytes > engine.profile.host_memory_bytes
    )


def _uncached_blocks(engine: SimulatedEngine) -> float:
    """Counts the blocks that running contexts hold outside the prefix cache."""
    blocks = 0.0
    for sequence in engine.contexts:
        if sequence.early is not None:
            blocks += blocks_for(engine.length_of(sequence)) - sequence.allocation.last_node.end
        elif sequence.rows:
            blocks += max(len(sequence.rows) / ROW_BYTES - sequence.allocation.last_node.end, 0)
        elif sequence.kv_receiver:
            blocks += sequence.kv_receiver.arrived_blocks
    return blocks
