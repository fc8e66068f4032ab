"""Decides which of a region's servers decode, from their load reports alone."""

from collections.abc import Mapping
from enum import IntEnum, auto
from functools import partial
from math import ceil, inf

from lanternfall.protocol.control import MEMORY_BINDS_FROM, Load

_TARGET_FILL = 0.98  # The rest absorbs the streams that schedulers send before the next report.
FULL_MEMORY = 0.95  # A pod takes no new stream beyond this.
_BUSY_FABRIC = 0.6  # Beyond this, transfers slow each other enough to make first tokens late.

# Packing streams tightly is worth its risks only while prefill could use the servers that it frees. If a greater
# share of those is idle than this, the pool is left looser, which also makes tokens come sooner.
BUSY_IDLE = 0.12
_MIN_TARGET_FILL = 0.8
_LOOSENING = (
    0.25  # Slight, since a few prefill servers are often all idle a moment before they are all needed.
)
_IDLE_POOL_SHARE = 0.12  # Of idle servers, so that traffic which starts at once does not swamp one fabric.

_STANDBY_SHARE = 0.15  # Of the pool. In a burst it must grow by about this much in a few seconds.
_NEARLY_FULL = 0.85
_SHORT_QUEUE_S = 1.0  # A server with more prefill queued than this could not start decoding soon.

# The rest are for a pool that is bound by memory.
_MIN_SERVERS = 8  # A smaller region cannot afford to keep whole servers from decoding.
_AVERAGE_S = 30.0
# In a fuller pool, many turns find no room on the server that has their context.
_GROW_ABOVE_FILL, _SHRINK_BELOW_FILL = 0.75, 0.67
# If waiting prompts add more than this to the streams' memory, it is prefill that is short.
_MAX_WAITING_MEMORY = 0.1
# So many servers are left to prefill if it can use them, since a cold prompt needs one. Each that is left makes the
# others fuller, and a full server can neither take its own conversations' turns nor export them.
_PREFILL_SHARE = 0.15
_IN_PLACE_SHARE = 0.6  # Of a server's time, while it prefills in place. Its streams' steps take the rest.
_BUSY_PREFILL, _SATURATED_PREFILL = 0.8, 0.95


class CurrentRole(IntEnum):
    """Which of a region's servers decode, and so which are left to prefill.

    A server with any stream pays a decode step's fixed cost twenty times a second, which is about half of its
    time. So streams are packed onto as few servers as can keep them on time: the *decode pool*. The others hold
    no stream, and prefill at full speed. A server can do either job, so nothing is reconfigured and nobody is
    told. The pool is simply the fullest servers, as many as the region's streams need now, and every scheduler
    works out much the same one from the same reports. A server that has dropped out of it gets no new streams,
    and its others migrate once the pool has room for them.

    The next servers in line are on *standby*. While the pool is nearly full they are given only short prefills,
    so that they can take the streams that it has no room for, and so join it. No other server may take a new
    stream, since one stray stream would halve its prefill speed for as long as it ran.
    """

    BOTH = auto()  # A rack divides its own lanes, and a pod that cannot transfer KV cache has no choice.
    DECODE = auto()
    STANDBY = auto()
    PREFILL = auto()

    @property
    def decodes(self) -> bool:
        return self in (CurrentRole.BOTH, CurrentRole.DECODE)


class Split:
    """Sizes one region's decode pool by whichever resource binds, and gives each server its role.

    While time binds, the pool is as small as its streams allow, and follows them at once. Memory binds when the
    streams' contexts need more servers than either their steps or all prefill does, as agents' do. A change of role
    is then dear: a server that joins the pool loses the conversations that it prefilled, and one that leaves has
    replies that run for minutes. So that pool follows an average, and is roomy. Its spare time is not lost, since
    its servers prefill warm turns in place.
    """

    def __init__(self) -> None:
        self.is_bound_by_memory = False
        self.memory_fill = 0.0  # It is 0 unless memory binds, and prefill has no server to spare.
        self.is_nearly_full = True  # Whether the decode pool may soon need the servers on standby.
        self._size = 0
        self._reviewed_s = -inf
        # These are averages, in servers.
        self._memory = 0.0
        self._prefilling = 0.0
        self._memory_excess = 0.0

    def roles(
        self, loads: list[Load], servers: int, idle: float, now_s: float, speeds: Mapping[str, float] = {}
    ) -> dict[str, CurrentRole]:
        """Gives the roles of the servers that can decode, in the order in which they take streams.

        `servers` also counts those that can only prefill. `idle` is the share of the servers with no stream that
        have nothing to do. If they differ in their `speeds` of prefill, the slowest decode first, since only the
        quickest can give a long prompt its first token in time.
        """
        decoding = [load for load in loads if load.decode_fill]
        least = max(round(len(loads) * idle * _IDLE_POOL_SHARE), 1)
        self._review(decoding, servers, idle, now_s)
        self.memory_fill, self.is_nearly_full = 0.0, True
        if self.is_bound_by_memory:
            standby = self._follow_slowly(decoding, servers, least)
        else:
            standby = self._follow_at_once(decoding, idle, least)
        self._size = min(self._size, len(loads))
        ranked = sorted(loads, key=partial(_place_in_line, speeds))
        return {
            load.pod: CurrentRole.DECODE
            if place < self._size
            else CurrentRole.STANDBY
            if place < self._size + standby
            else CurrentRole.PREFILL
            for place, load in enumerate(ranked)
        }

    def _review(self, decoding: list[Load], servers: int, idle: float, now_s: float) -> None:
        weight = min(max(now_s - self._reviewed_s, 0.0) / _AVERAGE_S, 1.0)
        self._reviewed_s = max(self._reviewed_s, now_s)
        self._memory += weight * (_memory_needed(decoding) - self._memory)
        in_place = _IN_PLACE_SHARE * sum([load.busy_lanes for load in decoding if load.lent_s])
        prefilling = (1 - idle) * max(servers - self._size, 0) + in_place
        self._prefilling += weight * (prefilling - self._prefilling)
        # One slow server may need many times its own time.
        time = max(sum([min(load.decode_fill, 1.0) for load in decoding]), self._prefilling)
        excess = _memory_held(decoding) - time * (1.0 if self.is_bound_by_memory else MEMORY_BINDS_FROM)
        self._memory_excess += weight * (excess - self._memory_excess)
        self.is_bound_by_memory = self._memory_excess > 0 and self._memory > 1 and servers >= _MIN_SERVERS

    def _follow_at_once(self, decoding: list[Load], idle: float, least: int) -> int:
        """Sets the pool's size, and returns how many servers are to be on standby."""
        target_fill = max(_TARGET_FILL - _LOOSENING * max(idle - BUSY_IDLE, 0.0), _MIN_TARGET_FILL)
        needed = _servers_needed(decoding)
        self._size = max(ceil(needed / target_fill), least)
        self.is_nearly_full = needed > _NEARLY_FULL * self._size
        return ceil(self._size * _STANDBY_SHARE)

    def _follow_slowly(self, decoding: list[Load], servers: int, least: int) -> int:
        """Does the same where memory binds. Only servers that prefill can spare are on standby."""
        kept = ceil(_PREFILL_SHARE * servers)
        spare = max(servers - self._size - max(ceil(self._prefilling / _BUSY_PREFILL), 1), 0)
        wanted = max(self._memory / _GROW_ABOVE_FILL, least)
        if spare:
            wanted = max(wanted, _servers_needed(decoding) / _TARGET_FILL)
        can_grow = spare > 0 or servers - self._size > kept
        self._size = min(
            self._size + (can_grow and wanted > self._size),
            ceil(max(max(self._memory, _memory_needed(decoding)) / _SHRINK_BELOW_FILL, wanted)),
            servers - min(max(ceil(self._prefilling / _SATURATED_PREFILL), 1), kept),
        )
        if not spare:
            self.memory_fill = max(_memory_held(decoding), self._memory) / self._size
        return min(ceil(self._size * _STANDBY_SHARE), spare)


def _place_in_line(speeds: Mapping[str, float], load: Load) -> tuple[float | str, ...]:
    return -load.decode_fill, speeds[load.pod] if speeds else 0.0, load.queued_s > _SHORT_QUEUE_S, load.pod


def _servers_needed(decoding: list[Load]) -> float:
    """Streams take time, memory and the fabric, and any of the three can be the scarcest."""
    time = sum([load.decode_fill for load in decoding])
    fabric = sum([load.fabric_fill for load in decoding])
    return max(time, _memory_held(decoding), fabric / _BUSY_FABRIC)


def _memory_held(decoding: list[Load]) -> float:
    return sum([load.memory_fill for load in decoding]) / FULL_MEMORY


def _memory_needed(decoding: list[Load]) -> float:
    """Leaves out most of a backlog of prompts, or the pool would take servers from prefill and so lengthen it."""
    running = sum([load.streams_memory for load in decoding])
    return min(_memory_held(decoding), (1 + _MAX_WAITING_MEMORY) * running)
