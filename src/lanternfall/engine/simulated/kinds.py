"""Picks the simulated engine that a profile names."""

from lanternfall.engine.announcer import Announcer
from lanternfall.engine.simulated.engine import SimulatedEngine
from lanternfall.engine.simulated.rack import RackEngine
from lanternfall.engine.simulated.server import ServerEngine
from lanternfall.model.cost import Profile
from lanternfall.model.node import Charter, Port


def simulated_engine(
    port: Port, charter: Charter, profile: Profile, announcer: Announcer, rack: type[RackEngine] = RackEngine
) -> SimulatedEngine:
    kind = ServerEngine if profile.engine == "server" else rack
    return kind(port, charter, profile, announcer)
