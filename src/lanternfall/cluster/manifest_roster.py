"""`cluster.json`: who is running, where, and the keys to reach them."""

from pathlib import Path

import msgspec
from msgspec import Struct

from lanternfall.config.fleet import Fleet
from lanternfall.config.fleet_errors import InputError
from lanternfall.protocol.node import POD_ROLES, Role
from lanternfall.runtime.process_files import write_atomically
from lanternfall.runtime.tls import Tls

MANIFEST_FILE = "cluster.json"
TARGETS_FILE = "targets.json"  # For Prometheus's `file_sd_configs`.


class NodeEntry(Struct, frozen=True):
    """One process."""

    name: str
    role: Role
    region: str
    pid: int  # On its own machine.
    url: str
    machine: int = 0
    # False while a fault holds it down, or its machine is silent; `pid` is then its last.
    running: bool = True
    # These two are known only of a node that was found through the store, whose `pid` is not.
    incarnation: int = 0
    needs_restart: bool = False  # It started before a change that nodes read only as they start.

    def as_target(self) -> dict[str, object]:
        """A pod's role is left to its own metrics, so that a change does not start new series."""
        scheme, _, address = self.url.partition("://")
        role = "pod" if self.role in POD_ROLES else self.role
        labels = {"__scheme__": scheme, "instance": self.name, "role": role, "region": self.region}
        return {"targets": [address], "labels": labels}

    @property
    def is_wire(self) -> bool:
        return self.role == "world" and self.name.startswith("wire-")


class ClusterManifest(Struct, frozen=True):
    api_key: str
    dashboard: str
    nodes: list[NodeEntry]
    operator_key: str
    world: str  # The URL that takes events. Empty if nothing is emulated.
    supervisors: list[str]  # A URL for each machine.
    stores: list[str]  # Addresses, for `lanternfall node`.
    ca_file: str | None
    fleet: Fleet

    @property
    def is_emulated(self) -> bool:
        return bool(self.world)

    @property
    def is_supervised(self) -> bool:
        """Whether `up` runs it."""
        return bool(self.supervisors)

    @property
    def tls(self) -> Tls | None:
        return Tls(Path(self.ca_file).parent) if self.ca_file else None

    def write(self, state: Path) -> None:
        write_atomically(state / TARGETS_FILE, msgspec.json.encode([node.as_target() for node in self.nodes]))
        write_atomically(state / MANIFEST_FILE, msgspec.json.format(msgspec.json.encode(self)) + b"\n")


def read_manifest(path: Path) -> ClusterManifest:
    return msgspec.json.decode(path.read_bytes(), type=ClusterManifest)


def read_users_manifest(path: Path) -> ClusterManifest:
    """From a path that the user gave, so whatever is wrong with it is an `InputError`."""
    try:
        return read_manifest(path)
    except FileNotFoundError:
        raise InputError(
            f"no cluster is running: there is no {path}. Start one with `lanternfall up`"
        ) from None
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"cluster {path}: {getattr(error, 'strerror', error)}") from None
