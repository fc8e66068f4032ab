"""A rack's engine: many lanes over one memory, and full control of its prefix cache.

It pins a prefix as soon as it is asked about it, exports without running anything, and evicts by what it has
learned. No stock engine can do these things, so nothing that the agent relies on may need them.
"""

from lanternfall.config.cost_model import Profile
from lanternfall.engine.interface import Capabilities
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.simulated.engine import SimulatedEngine, SimulatedSequence
from lanternfall.engine.simulated.kinds_replicas import HostReplicas
from lanternfall.engine.simulated.prefix_cache_retention import LearnedEviction, Lru
from lanternfall.protocol.node import ClusterConfig, NodeIO


class RackEngine(SimulatedEngine):
    capabilities = Capabilities(transfers=True, by_layer=True, exports_at_once=True)
    eviction_kind: type[Lru] = LearnedEviction

    def __init__(
        self, io: NodeIO, config: ClusterConfig, profile: Profile, kv_publisher: KvEventPublisher
    ) -> None:
        super().__init__(io, config, profile, kv_publisher)
        self._replicas = self.replication = HostReplicas(self)

    def refit(self, profile: Profile) -> None:
        """The other role may have less host memory. A stream that runs on sends its replica again."""
        for key in list(self._replicas.last_nodes):
            self._replicas.release(key)
        super().refit(profile)

    def disown(self, sequence: SimulatedSequence) -> None:
        self.memory.cache.disown(sequence.allocation.last_node)
