"""What every process on one machine is told, and where it keeps its files.

STATE/cluster.json    who is running, for clients and operators
STATE/targets.json    the same, for Prometheus
STATE/secret          what all keys are derived from
STATE/disks/NAME/     each node's own disk, which a `wipe` erases
STATE/logs/NAME.log
STATE/settings/NAME   the tenants and objectives that a node last took up
STATE/tallies/NAME    what was counted about a node, out of reach of its faults
STATE/world/          the state of the emulated world, which is new at each `up` that does not follow a crash
"""

import fcntl
import hashlib
import ipaddress
import os
import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from msgspec.structs import replace

from lanternfall.cluster.layout import Layout, Spec
from lanternfall.config.fleet import Fleet
from lanternfall.config.fleet_errors import InputError
from lanternfall.protocol.node import ClusterConfig
from lanternfall.protocol.reference import Tokens
from lanternfall.runtime.cores import Cores
from lanternfall.runtime.node import Site
from lanternfall.runtime.process_files import write_atomically
from lanternfall.runtime.tls import Tls
from lanternfall.runtime.tls_keys import key_for

LOOPBACK = "127.0.0.1"
_MIN_SECRET_BYTES = 16


@dataclass(frozen=True)
class Setup:
    layout: Layout
    secret: bytes
    alphabet: Tokens
    cores: Cores
    state: Path
    machine: int
    tls: Tls | None = None
    outside_stores: Sequence[str] = ()  # For a layout that has none of its own.
    is_dynamic: bool = False
    settings_serial: int = 0  # Of the live settings in the layout's fleet.

    @cached_property
    def config(self) -> ClusterConfig:
        return ClusterConfig(self.with_api_key(self.layout.fleet), self.secret, self.alphabet)

    def with_api_key(self, fleet: Fleet) -> Fleet:
        """The key that follows from the secret belongs to the first tenant."""
        first, *others = fleet.tenants
        digest = hashlib.sha256(key_for("api", self.secret).encode()).hexdigest()
        return replace(fleet, tenants=(replace(first, key_sha256=(*first.key_sha256, digest)), *others))

    @property
    def operator_key(self) -> str:
        return key_for("operator", self.secret)

    @property
    def bind_host(self) -> str:
        return bind_host_for(self.layout.hosts[self.machine])

    def url(self, machine: int, port: int) -> str:
        return f"{'https' if self.tls else 'http'}://{self.layout.hosts[machine]}:{port}"

    def url_of(self, spec: Spec) -> str:
        return self.url(spec.machine, spec.http_port)

    @property
    def supervisor_urls(self) -> list[str]:
        return [self.url(machine, port) for machine, port in enumerate(self.layout.supervisor_ports)]

    def directory(self, *names: str) -> Path:
        path = self.state.joinpath(*names)
        path.mkdir(parents=True, exist_ok=True)
        return path

    def site(self, spec: Spec) -> Site:
        layout, region = self.layout, spec.region
        return Site(
            spec.name,
            spec.role,
            region,
            layout.address(spec),
            self.bind_host,
            spec.http_port,
            self.directory("disks", spec.name),
            layout.stores_from(region) or self.outside_stores,
            layout.via(region),
            self.tls,
            self.is_dynamic,
            self.url_of(spec),
        )


def bind_host_for(host: str) -> str:
    """Only a machine that is known to others by a real name or address listens beyond loopback."""
    try:
        return host if ipaddress.ip_address(host).is_loopback else "0.0.0.0"
    except ValueError:
        return LOOPBACK if host == "localhost" else "0.0.0.0"


def make_state_directory(state: Path) -> Path:
    try:
        state.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"--state {state}: {error.strerror}") from None
    return state.resolve()


def lock(path: Path, if_taken: str) -> int:
    """Held until this process ends, or closes the descriptor that is returned."""
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
    except OSError as error:
        raise InputError(f"--state {path.parent}: {error.strerror}") from None
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        os.close(descriptor)
        is_taken = isinstance(error, BlockingIOError)
        raise InputError(if_taken if is_taken else f"--state {path.parent}: {error.strerror}") from None
    return descriptor


def lock_for_up(state: Path) -> int:
    return lock(state / "up.lock", f"another cluster is running in {state}; choose another --state")


def read_secret(path: Path) -> bytes:
    try:
        secret = path.read_bytes().strip()
    except OSError as error:
        raise InputError(f"--secret-file {path}: {error.strerror}") from None
    if len(secret) < _MIN_SECRET_BYTES:
        raise InputError(f"--secret-file {path} must hold at least {_MIN_SECRET_BYTES} characters")
    return secret


def own_secret(state: Path) -> bytes:
    """Made once for each state directory, so keys and resume ids outlast a restart."""
    path = state / "secret"
    if not path.exists():
        write_atomically(path, secrets.token_hex(32).encode(), durably=True)
    return read_secret(path)
