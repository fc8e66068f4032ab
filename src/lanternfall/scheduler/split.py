"""Which of a region's servers decode, and so which are left to prefill.

A server with any stream pays a decode step's fixed cost twenty times a second, which is about half of its time. So
streams are packed onto as few servers as can keep them on time: the *decode pool*. The others hold no stream, and
prefill at full speed. A server can do either job, so nothing is reconfigured and nobody is told. The pool is simply
the fullest servers, as many as the region's streams need now, and every scheduler works out much the same one from
the same reports. A server that has dropped out of it is asked to hand its last streams to the others.

The next servers in line are on *standby*. They are given only short prefills, so that they can take the streams
that the pool has no room for, and so join it. No other server may take a new stream, since one stray stream would
halve its prefill speed for as long as it ran.
"""

from enum import Enum, auto
from math import ceil

from lanternfall.model.cost import Profile
from lanternfall.model.messages.status import Load
from lanternfall.model.objectives import Objectives

_TARGET_FILL = 0.98  # The rest absorbs the streams that schedulers send before the next report.
_STANDBY_SHARE = 0.1  # Of the pool. In a burst it must grow by about this much in a few seconds.
_SHORT_QUEUE_S = 1.0  # A server with more prefill queued than this could not start decoding soon.
_FULL_MEMORY = 0.95  # A pod takes no new stream beyond this.


class Duty(Enum):
    BOTH = (
        auto()
    )  # A rack parts the two jobs among its own lanes, and a pod that cannot move KV cache does both.
    DECODE = auto()
    STANDBY = auto()
    PREFILL = auto()


def pays_to_split(profile: Profile, objectives: Objectives, servers: int) -> bool:
    """Only if the fixed costs of all the servers' decode steps add up to at least one server's time.

    That is the most that a split can save, and it has costs of its own: transfers, second copies, and shorter lists
    of servers to choose from. Otherwise each server does both jobs, and KV cache moves only when that is cheaper.
    """
    return servers * profile.step_s(0, 0) >= objectives.step_target_s


def stream_fill(load: Load) -> float:
    """The share of a server that its streams take: of its time or of its memory, whichever is greater."""
    return max(load.decode_fill, load.memory_fill / _FULL_MEMORY) if load.decode_fill else 0.0


def duties(loads: list[Load]) -> dict[str, Duty]:
    """For servers that can decode, in the order in which they take streams."""
    ranked = sorted([(-stream_fill(load), load.queued_s > _SHORT_QUEUE_S, load.pod) for load in loads])
    size = max(ceil(-sum([rank[0] for rank in ranked]) / _TARGET_FILL), 1)
    standby_end = size + ceil(size * _STANDBY_SHARE)
    return {
        name: Duty.DECODE if place < size else Duty.STANDBY if place < standby_end else Duty.PREFILL
        for place, (_, _, name) in enumerate(ranked)
    }
