"""What a node still holds when it should hold nothing.

It searches everything that the node can reach, rather than a list of tables, so a table added later is
covered without anyone remembering to add it here.
"""

import gc
from collections import Counter, deque
from collections.abc import Iterator
from functools import partial
from types import MethodType

from lanternfall.engine.simulated.engine import SimulatedSequence
from lanternfall.engine.simulated.kv_cache_manager import Allocation
from lanternfall.link.backlog import Transfer
from lanternfall.pod.agent import Pod
from lanternfall.pod.prefill_queue import Prefill
from lanternfall.pod.state import DecodeStream as PodStream
from lanternfall.pod.state import Job, RemoteTransfer
from lanternfall.protocol.node import Node
from lanternfall.scheduler.streams.stream import Stream

_PER_REQUEST = (Stream, PodStream, Job, SimulatedSequence, Allocation, Prefill, RemoteTransfer, Transfer)
_CONTAINERS = (dict, list, tuple, set, deque, MethodType, partial)
_CORES = (
    *(f"lanternfall.{package}." for package in ("scheduler", "pod", "engine", "link")),
    "lanternfall_lab.policies.",
)


def leftovers(node: Node) -> dict[str, float]:
    found: dict[str, float] = dict(Counter(type(each).__name__ for each in _per_request_objects(node)))
    if isinstance(node, Pod):
        memory, lanes = node.hardware.memory, node.hardware.lanes
        nodes = memory.cache.nodes.values()
        found |= {
            "reserved blocks": memory.reserved_blocks,
            "pinned blocks": memory.cache.pinned_blocks,
            "pins": sum(abs(radix_node.pins) for radix_node in nodes),
            "replicas": sum(abs(radix_node.replicas) for radix_node in nodes),
            "uncounted blocks": sum(radix_node.end - radix_node.start for radix_node in nodes)
            - memory.cache.blocks
            - memory.cache.host_blocks,
            "streams on lanes": lanes.streams,
            "tokens on lanes": lanes.context_tokens,
            "promised seconds": node.prefills.promised_s,
            "queued seconds": node.prefills.queued_s(),
        }
    return {what: amount for what, amount in found.items() if amount}


def _per_request_objects(node: Node) -> Iterator[object]:
    seen, waiting = {id(node)}, gc.get_referents(node)
    while waiting:
        each = waiting.pop()
        if isinstance(each, _CONTAINERS) or type(each).__module__.startswith(_CORES):
            if id(each) in seen:
                continue
            seen.add(id(each))
            if isinstance(each, _PER_REQUEST):
                yield each
            else:
                waiting += gc.get_referents(each)
