"""`cluster.json`, and the other things that a cluster says about itself."""

from pathlib import Path

import msgspec
from msgspec import Struct

from lanternfall.model.fleet import Fleet
from lanternfall.model.node import POD_ROLES, Role
from lanternfall.runtime.files import read_if_present, write_atomically
from lanternfall.runtime.tls import Tls

ROSTER_FILE = "cluster.json"
TARGETS_FILE = "targets.json"  # For Prometheus's `file_sd_configs`.


class NodeEntry(Struct, frozen=True):
    name: str
    role: Role
    region: str
    pid: int  # On its own machine.
    url: str
    machine: int = 0
    running: bool = (
        True  # False while a fault holds it down, or its machine is silent; `pid` is then its last.
    )

    def as_target(self) -> dict[str, object]:
        """A pod's role is left to its own metrics, so that a change does not start new series."""
        scheme, _, address = self.url.partition("://")
        role = "pod" if self.role in POD_ROLES else self.role
        labels = {"__scheme__": scheme, "instance": self.name, "role": role, "region": self.region}
        return {"targets": [address], "labels": labels}

    @property
    def is_wire(self) -> bool:
        return self.role == "world" and self.name.startswith("wire-")


class Roster(Struct, frozen=True):
    api_key: str
    dashboard: str
    nodes: list[NodeEntry]
    operator_key: str
    world: str  # The URL that takes events.
    supervisors: list[str]  # A URL for each machine.
    stores: list[str]  # Addresses, for `lanternfall node`.
    ca_file: str | None
    fleet: Fleet

    @property
    def tls(self) -> Tls | None:
        return Tls(Path(self.ca_file).parent) if self.ca_file else None

    def write(self, state: Path) -> None:
        write_atomically(state / TARGETS_FILE, msgspec.json.encode([node.as_target() for node in self.nodes]))
        write_atomically(state / ROSTER_FILE, msgspec.json.format(msgspec.json.encode(self)) + b"\n")


def read_roster(path: Path) -> Roster:
    return msgspec.json.decode(path.read_bytes(), type=Roster)


class Tally(Struct):
    """What one node has counted, over all its incarnations."""

    violations: int = 0
    egress_usd: float = 0.0

    def write(self, path: Path) -> None:
        write_atomically(path, msgspec.json.encode(self))


def read_tally(path: Path) -> Tally:
    return msgspec.json.decode(read_if_present(path) or b"{}", type=Tally)


class Usage(Struct):
    """One machine's totals, by node. Nodes that have ended stay listed."""

    cpu_s: dict[str, float]
    rss_bytes: dict[str, int]
    tallies: dict[str, Tally]
