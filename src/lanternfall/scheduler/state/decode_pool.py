"""Decides which of a region's servers decode, from their load reports alone."""

from enum import Enum, auto
from math import ceil

from lanternfall.protocol.control import Load

_TARGET_FILL = 0.98  # The rest absorbs the streams that schedulers send before the next report.
FULL_MEMORY = 0.95  # A pod takes no new stream beyond this.
_BUSY_FABRIC = 0.6  # Beyond this, transfers slow each other enough to make first tokens late.

# Packing streams tightly is worth its risks only while prefill could use the servers that it frees. If a greater
# share of those is idle than this, the pool is left looser, which also makes tokens come sooner.
_BUSY_IDLE = 0.12
_MIN_TARGET_FILL = 0.8
_IDLE_POOL_SHARE = 0.12  # Of idle servers, so that traffic which starts at once does not swamp one fabric.

_STANDBY_SHARE = 0.15  # Of the pool. In a burst it must grow by about this much in a few seconds.
_SHORT_QUEUE_S = 1.0  # A server with more prefill queued than this could not start decoding soon.


class CurrentRole(Enum):
    """Which of a region's servers decode, and so which are left to prefill.

    A server with any stream pays a decode step's fixed cost twenty times a second, which is about half of its
    time. So streams are packed onto as few servers as can keep them on time: the *decode pool*. The others hold
    no stream, and prefill at full speed. A server can do either job, so nothing is reconfigured and nobody is
    told. The pool is simply the fullest servers, as many as the region's streams need now, and every scheduler
    works out much the same one from the same reports. A server that has dropped out of it gets no new streams,
    and so soon has none.

    The next servers in line are on *standby*. They are given only short prefills, so that they can take the streams
    that the pool has no room for, and so join it. No other server may take a new stream, since one stray stream
    would halve its prefill speed for as long as it ran.
    """

    BOTH = auto()  # A rack divides its own lanes, and a pod that cannot transfer KV cache has no choice.
    DECODE = auto()
    STANDBY = auto()
    PREFILL = auto()

    @property
    def decodes(self) -> bool:
        return self in (CurrentRole.BOTH, CurrentRole.DECODE)


def current_roles(loads: list[Load], idle: float) -> dict[str, CurrentRole]:
    """The roles of the servers that can decode, in the order in which they take streams.

    `idle` is the share of the servers with no stream that have nothing to do.
    """
    target_fill = max(_TARGET_FILL - max(idle - _BUSY_IDLE, 0.0), _MIN_TARGET_FILL)
    size = ceil(_servers_needed([load for load in loads if load.decode_fill]) / target_fill)
    size = max(size, round(len(loads) * idle * _IDLE_POOL_SHARE), 1)
    standby_end = size + ceil(size * _STANDBY_SHARE)
    ranked = sorted([(-load.decode_fill, load.queued_s > _SHORT_QUEUE_S, load.pod) for load in loads])
    return {
        name: CurrentRole.DECODE
        if place < size
        else CurrentRole.STANDBY
        if place < standby_end
        else CurrentRole.PREFILL
        for place, (_, _, name) in enumerate(ranked)
    }


def _servers_needed(decoding: list[Load]) -> float:
    """Streams take time, memory and the fabric, and any of the three can be the scarcest."""
    memory = sum([load.memory_fill for load in decoding])
    time, fabric = sum([load.decode_fill for load in decoding]), sum([load.fabric_fill for load in decoding])
    return max(time, memory / FULL_MEMORY, fabric / _BUSY_FABRIC)
