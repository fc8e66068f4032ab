"""Picks the simulated engine that a profile names."""

from lanternfall.config.cost_model import Profile
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.simulated.engine import SimulatedEngine
from lanternfall.engine.simulated.kinds_rack import RackEngine
from lanternfall.engine.simulated.kinds_server import ServerEngine
from lanternfall.protocol.node import ClusterConfig, NodeIO


def simulated_engine(
    io: NodeIO,
    config: ClusterConfig,
    profile: Profile,
    kv_publisher: KvEventPublisher,
    rack: type[RackEngine] = RackEngine,
) -> SimulatedEngine:
    kind = ServerEngine if profile.engine == "server" else rack
    return kind(io, config, profile, kv_publisher)
