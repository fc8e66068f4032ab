"""A rival with no prefix index: rendezvous hashing gives each prefix a home pod in each region.

The key is a prompt's first block that is not hot, so a popular system prompt spreads its conversations over
all pods. Nobody knows what the home really has, so a plan guesses, and counts on nothing.
"""

import dataclasses
from collections import Counter
from random import Random
from zlib import crc32

from msgspec.structs import replace

from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.pod.agent import Pod
from lanternfall.protocol.control import KeyChanges
from lanternfall.protocol.reference import mix
from lanternfall.scheduler.routing.plan import Plan, RoutingRequest
from lanternfall.scheduler.routing.planner import JointPlanner
from lanternfall.scheduler.state.pods import ClusterState
from lanternfall.scheduler.state.prefix_index import PrefixIndex

_HOT_SHARE = 0.5  # Of one pod's fair share of requests.
_HALVE_AFTER = 20_000  # Requests.


class _Mute(KvEventPublisher):
    def take_changes(self) -> list[KeyChanges]:
        self._added.clear()
        self._removed.clear()
        return []


class MutePod(Pod):
    kv_publisher_kind = _Mute


class Homes(PrefixIndex):
    def __init__(self, cluster_state: ClusterState) -> None:
        super().__init__(0)
        self._cluster_state = cluster_state
        self._uses: Counter[int] = Counter()
        self._requests = 0

    def holders(self, hashes: bytes) -> dict[int, int]:
        keys, local = memoryview(hashes).cast("Q"), self._cluster_state.local
        hot_blocks = self._count(keys)
        key, found = keys[min(hot_blocks, len(keys) - 1)], {}
        for region in self._cluster_state.regions.values():
            if region.pods:
                pod = max(region.pods, key=lambda pod: mix(key ^ crc32(pod.name.encode())))
                cold_blocks = len(keys) - hot_blocks
                found[pod.number] = hot_blocks + (
                    -(-cold_blocks // 2) if region is local else min(cold_blocks, 1)
                )
        return found

    def _count(self, keys: memoryview) -> int:
        """Returns how many leading blocks are hot."""
        self._requests += 1
        if self._requests > _HALVE_AFTER:
            self._requests //= 2
            self._uses = Counter({key: uses // 2 for key, uses in self._uses.items() if uses > 1})
        hot_uses = max(self._requests * _HOT_SHARE / max(len(self._cluster_state.local.pods), 1), 10)
        for blocks, key in enumerate(keys):
            self._uses[key] += 1
            if self._uses[key] < hot_uses:
                return blocks
        return len(keys)


class HomePlanner(JointPlanner):
    def __init__(self, cluster_state: ClusterState, rng: Random) -> None:
        super().__init__(cluster_state, rng)
        cluster_state.prefix_index = Homes(cluster_state)

    def plan(self, routing: RoutingRequest) -> Plan | None:
        """A home never gives a conversation up, since nobody would know where it had gone."""
        plan = super().plan(routing)
        return plan and dataclasses.replace(
            plan, route=tuple(replace(hop, gives_up=False) for hop in plan.route), first_block=0
        )
