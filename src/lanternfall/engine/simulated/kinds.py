"""Picks the simulated engine that a profile names."""

from lanternfall.config.cost_model import Profile
from lanternfall.engine.kv_events import Announcer
from lanternfall.engine.simulated.engine import SimulatedEngine
from lanternfall.engine.simulated.kinds_rack import RackEngine
from lanternfall.engine.simulated.kinds_server import ServerEngine
from lanternfall.protocol.node import Charter, Port


def simulated_engine(
    port: Port, charter: Charter, profile: Profile, announcer: Announcer, rack: type[RackEngine] = RackEngine
) -> SimulatedEngine:
    kind = ServerEngine if profile.engine == "server" else rack
    return kind(port, charter, profile, announcer)
