"""Where everything in a cluster is: each node's machine, ports and files, and the route between any two regions.

A layout follows from the fleet, the machines and the first port alone. So every machine works out the same
one for itself, and none has to be up for another to start.

A node keeps its ports across restarts, so clients can keep its URL.
"""

import dataclasses
import fcntl
import ipaddress
import os
import secrets
import socket
import sys
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cached_property, partial
from itertools import combinations
from math import comb
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.cluster.stopping import DRAIN_S
from lanternfall.config.catalog import Catalog
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.config.overrides import Overrides
from lanternfall.config.quotas import store_calls_bytes_per_s
from lanternfall.config.settings import Settings, digest, model_digest
from lanternfall.config.tenants import key_digest
from lanternfall.protocol.node import (
    POD_ROLES,
    ClusterConfig,
    Role,
    paced_regions,
    starting_nodes,
    store_regions,
)
from lanternfall.protocol.reference import Tokens
from lanternfall.protocol.sizing import CLOUD_NODE, PodRole
from lanternfall.providers.notices import NoticeSource
from lanternfall.runtime.cores import Cores
from lanternfall.runtime.node import Site
from lanternfall.runtime.process import write_atomically
from lanternfall.runtime.relays import Relays
from lanternfall.runtime.tls import Tls, key_for

DASHBOARD_NODE = "dashboard"


LOOPBACK = "127.0.0.1"
EVERY_ADDRESS = "0.0.0.0"
_MIN_SECRET_BYTES = 16
_MAX_PODS_WITH_OWN_PORTS = 3000


class PortsInUse(Struct, frozen=True):
    """The state of `FreePorts` or of `CountedPorts`, for a supervisor's successor."""

    held: list[int] = []  # Descriptors.
    following: int = 0
    step: int = 0
    returned: list[int] = []

    def restored(self, host: str) -> "FreePorts | CountedPorts":
        return (
            CountedPorts(self.following, self.step, self.returned)
            if self.step
            else FreePorts(host, self.held)
        )


class FreePorts:
    """Ports that the system picks.

    On Linux each stays bound here without listening. Its node can still listen on it, callers are refused
    while the node is down, and no outgoing connection can take it meanwhile.
    """

    def __init__(self, host: str, held: Sequence[int] = ()) -> None:
        self._host = host
        sockets = [socket.socket(fileno=descriptor) for descriptor in held]
        self._held: dict[int, socket.socket] = {each.getsockname()[1]: each for each in sockets}

    def in_use(self) -> PortsInUse:
        return PortsInUse(held=[each.fileno() for each in self._held.values()])

    def take(self, preferred: int = 0) -> int:
        while True:
            sock = socket.socket()
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            try:
                sock.bind((self._host, 0 if preferred in self._held else preferred))
            except OSError:
                sock.bind((self._host, 0))
            port: int = sock.getsockname()[1]
            if port in self._held or sys.platform != "linux":
                sock.close()
            if port not in self._held:
                self._held[port] = sock
                return port

    def give_back(self, port: int) -> None:
        self._held.pop(port).close()


class CountedPorts:
    """Ports counted up from a base, which every machine can work out and a firewall can be told of."""

    def __init__(self, base: int, step: int = 1, returned: Sequence[int] = ()) -> None:
        self._following = base
        self._step = step
        self._returned = list(returned)

    def in_use(self) -> PortsInUse:
        return PortsInUse(following=self._following, step=self._step, returned=self._returned)

    def take(self) -> int:
        if self._returned:
            return self._returned.pop(0)
        if (port := self._following) > 65535:
            raise InputError("--base-port leaves too few ports for this fleet")
        self._following += self._step
        return port

    def give_back(self, port: int) -> None:
        self._returned.append(port)

    def keep_share(self, machine: int, machines: int) -> None:
        """From now on each machine counts different ports, in case two of them are one host."""
        self._following = self.take() + machine
        self._step = machines


class Spec(Struct, frozen=True):
    """One process."""

    name: str
    role: Role
    region: str
    machine: int
    port: int  # For other nodes. On a store node, for NATS clients.
    http_port: int
    route_port: int = 0  # On a store node, for the other store nodes.
    # Set only for a link emulator (a `wire-` node), which carries both directions between `region` and this one.
    far_region: str | None = None
    model: str = ""  # For a pod that was launched, or restarted, to run that model.
    relieves: str = ""  # For an interim scheduler: the one whose port it serves for a while.


class PodOrder(Struct, frozen=True):
    """A pod that the emulated cloud wants a machine to run."""

    name: str
    role: PodRole
    region: str
    model: str


class Forward(Struct, frozen=True):
    """A link emulator's port that leads to one fixed address, since NATS cannot name its destination to one."""

    source: str
    port: int
    target: str


class Layout(Struct, frozen=True, dict=True):
    fleet: Fleet
    hosts: tuple[str, ...]  # One for each machine.
    supervisor_ports: tuple[int, ...]
    nodes: tuple[Spec, ...]
    forwards: dict[str, list[Forward]]  # By link emulator.
    # This many hosts, at the end, run the link emulators, and the store too if there are enough.
    wire_machines: int = 0
    basis: str = ""  # It is stored, since a release with a new key gives one fleet another digest.

    @cached_property
    def stores(self) -> list[Spec]:
        return [spec for spec in self.nodes if spec.role == "store"]

    @cached_property
    def link_emulators(self) -> list[Spec]:
        return [spec for spec in self.nodes if spec.far_region]

    @cached_property
    def world(self) -> Spec:
        """The emulated cloud's node."""
        return next(spec for spec in self.nodes if spec.name == CLOUD_NODE)

    @cached_property
    def dashboard(self) -> Spec:
        return next(spec for spec in self.nodes if spec.name == DASHBOARD_NODE)

    @cached_property
    def settings_basis(self) -> str:
        """As in `Settings`. Only a layout that `up` made has nodes."""
        return self.basis or (digest(self.fleet) if self.nodes else "")

    def address(self, spec: Spec, port: int | None = None) -> str:
        return f"{self.hosts[spec.machine]}:{port or spec.port}"

    def emulator_between(self, one: str, other: str) -> Spec:
        return next(
            emulator
            for emulator in self.link_emulators
            if {emulator.region, emulator.far_region} == {one, other}
        )

    def via(self, region: str) -> dict[str, str]:
        others = self.fleet.region_named.keys() - {region} if self.link_emulators else set()
        return {other: self.address(self.emulator_between(region, other)) for other in others}

    def route_to_store(self, region: str, store: Spec, port: int) -> str:
        address = self.address(store, port)
        if store.region == region or not self.link_emulators:
            return address
        emulator = self.emulator_between(region, store.region)
        ports = {(forward.source, forward.target): forward.port for forward in self.forwards[emulator.name]}
        return self.address(emulator, ports[region, address])

    def stores_from(self, region: str, node: str = "") -> list[str]:
        """Nearest first. A node's name picks among those that are equally near, so that they share the readers."""
        turn = zlib.crc32(node.encode()) % max(len(self.stores), 1)
        stores = self.stores[turn:] + self.stores[:turn]
        stores.sort(key=lambda store: self.fleet.rtt_s(region, store.region))
        return [self.route_to_store(region, store, store.port) for store in stores]

    def store_relays_from(self, region: str) -> Relays:
        """Only a layout that `up` made has store nodes."""
        route = partial(self.route_to_store, region)
        far = [store for store in self.stores if store.region != region]
        known = {route(store, store.port): route(store, store.route_port) for store in far}
        pace = paced_regions(self.fleet).index(region)
        return Relays(known, pace, store_calls_bytes_per_s(self.fleet)) if self.stores else Relays()


def lay_out(
    fleet: Fleet,
    hosts: Sequence[str],
    next_port: Callable[[], int],
    wire_machines: int = 0,
    *,
    emulates_links: bool = True,
) -> Layout:
    """Each region has machines of its own if there are enough, and spreads its nodes over them in turn."""
    placed: Counter[str] = Counter()
    first_for_emulators = len(hosts) - wire_machines
    machines_in = {region: machines_of(region, fleet, first_for_emulators) for region in fleet.region_named}

    for_emulators = list(range(first_for_emulators, len(hosts)))

    # A store node is as busy as a scheduler, so stores take any of those machines that the link emulators leave.
    stores_stand_apart = wire_machines >= comb(len(fleet.regions), 2) + fleet.stores

    # Ports of their own would take a large fleet's pods into the range that systems give to outgoing connections.
    pods_share_ports = sum(region.pods for region in fleet.regions) > _MAX_PODS_WITH_OWN_PORTS and len(
        {host for host in hosts if bind_host_for(host) == "0.0.0.0"}
    ) == len(hosts)
    pods_on: Counter[int] = Counter()
    ports_of_nth_pod: defaultdict[int, tuple[int, int]] = defaultdict(lambda: (next_port(), next_port()))

    def place(name: str, role: Role, region: str, far_region: str | None = None) -> Spec:
        is_apart = for_emulators and (far_region or (role == "store" and stores_stand_apart))
        machines, group = (for_emulators, "") if is_apart else (machines_in[region], region)
        machine = machines[placed[group] % len(machines)]
        placed[group] += 1
        if pods_share_ports and role in POD_ROLES:
            pods_on[machine] += 1
            return Spec(name, role, region, machine, *ports_of_nth_pod[pods_on[machine]])
        route_port = next_port() if role == "store" else 0
        return Spec(name, role, region, machine, next_port(), next_port(), route_port, far_region)

    supervisor_ports = tuple(next_port() for _ in hosts)
    # The emulated cloud, the link emulators and the dashboard all have the role `world`.
    cloud = place(CLOUD_NODE, "world", fleet.regions[0].name)
    stores = [place(f"store-{n}", "store", region) for n, region in enumerate(store_regions(fleet))]
    link_emulators, forwards = [], dict[str, list[Forward]]()
    for index, pair in enumerate(combinations(fleet.region_named if emulates_links else (), 2)):
        one, other = pair if index % 2 == 0 else pair[::-1]
        emulator = place(f"wire-{pair[0]}--{pair[1]}", "world", one, other)
        link_emulators.append(emulator)
        forwards[emulator.name] = [
            Forward(source, next_port(), f"{hosts[store.machine]}:{port}")
            for source, target in ((one, other), (other, one))
            for store in stores
            if store.region == target
            for port in (store.port, store.route_port)
        ]
    cores = [place(*node) for node in starting_nodes(fleet)]
    dashboard = place(DASHBOARD_NODE, "world", min(fleet.region_named, key=placed.__getitem__))
    return Layout(
        fleet,
        tuple(hosts),
        supervisor_ports,
        (*cores, *stores, cloud, *link_emulators, dashboard),
        forwards,
        wire_machines,
    )


def with_api_ports(layout: Layout, first: int) -> Layout:
    """Gives each machine's schedulers the HTTP ports from that one up."""
    placed: Counter[str] = Counter()
    nodes = list(layout.nodes)
    taken = {*layout.supervisor_ports, *(each.port for ports in layout.forwards.values() for each in ports)}
    taken |= {port for spec in nodes for port in (spec.port, spec.http_port, spec.route_port)}
    for index, spec in enumerate(nodes):
        if spec.role == "scheduler":
            port = first + placed[layout.hosts[spec.machine]]
            placed[layout.hosts[spec.machine]] += 1
            if port > 65535 or port in taken:
                raise InputError(
                    f"--port {first}: each scheduler needs a port, and {spec.name} cannot have {port}"
                )
            nodes[index] = replace(spec, http_port=port)
    return replace(layout, nodes=tuple(nodes))


def check_can_listen(host: str, port: int) -> None:
    try:
        socket.create_server((host, port)).close()
    except (OSError, UnicodeError, TypeError) as error:
        why = os.strerror(code) if (code := getattr(error, "errno", 0)) > 0 else "No host has that name"
        raise InputError(
            f"cannot listen on {host}:{port or 'any port'}: {why}; choose another --host or --port"
        ) from None


def machines_of(region: str, fleet: Fleet, machines: int) -> list[int]:
    """After one each, regions get machines in proportion to their schedulers, which take most of the CPU."""
    owners = list(fleet.regions)
    if machines <= len(owners):
        return [list(fleet.region_named).index(region) % machines]
    while len(owners) < machines:
        owners.append(max(fleet.regions, key=lambda each: each.schedulers / (owners.count(each) + 1)))
    return [machine for machine, owner in enumerate(owners) if owner.name == region]


@dataclass(frozen=True)
class Setup:
    """What every process on one machine is told, and where it keeps its files.

    STATE/cluster.json    who is running, for clients and operators
    STATE/targets.json    the same, for Prometheus
    STATE/secret          what all keys are derived from
    STATE/disks/NAME/     each node's own disk, which a `wipe` erases
    STATE/logs/NAME.log
    STATE/settings/NAME   the tenants and objectives that a node last took up
    STATE/tenants/        each scheduler's copy of what `lanternfall tenants` has done
    STATE/tallies/NAME    the lab's counters for a node, which its faults cannot erase
    STATE/world/          the state of the emulation, which is new at each `up` that does not follow a crash
    """

    layout: Layout
    secret: bytes
    alphabet: Tokens
    cores: Cores
    state: Path
    machine: int
    tls: Tls | None = None
    outside_stores: Sequence[str] = ()  # For a layout that has none of its own.
    is_dynamic: bool = False
    settings_serial: int = 0  # As in `BootstrapConfig`.
    # The settings of that serial under `up`, or those that a scheduler gave a new pod.
    published: bytes = b""
    text_digest: str = ""
    engine_url: str = ""  # For a pod whose engine the fleet file does not list.
    is_founding: bool = False  # As in `ClusterConfig`.
    incarnation: int = 0  # As in `Site`.
    launched_ms: int = 0  # When `up` started, in Unix time, if it runs the whole fleet on this machine.
    pod_model: str = ""  # As in `ClusterConfig`.
    drain_s: float = DRAIN_S  # How long streams have after SIGTERM.
    notices: NoticeSource | None = None  # Where a pod learns that its machine is being taken back.
    api_host: str = ""  # Where schedulers listen for clients, if not where they listen for other nodes.
    overrides: Overrides = field(default_factory=Overrides)

    @cached_property
    def config(self) -> ClusterConfig:
        fleet = self.layout.fleet
        model = model_digest(fleet, self.alphabet.tobytes(), self.text_digest)
        fleet = with_cluster_key(fleet, self.secret)
        return ClusterConfig(fleet, self.secret, self.alphabet, model, self.is_founding, self.pod_model)

    @property
    def published_catalog(self) -> Catalog | None:
        return msgspec.msgpack.decode(self.published, type=Settings).catalog if self.published else None

    @property
    def operator_key(self) -> str:
        return key_for("operator", self.secret)

    @property
    def bind_host(self) -> str:
        return bind_host_for(self.layout.hosts[self.machine])

    @property
    def api_bind_host(self) -> str:
        return self.api_host or self.bind_host

    def url(self, machine: int, port: int, host: str = "") -> str:
        return f"{'https' if self.tls else 'http'}://{host or self.layout.hosts[machine]}:{port}"

    def url_of(self, spec: Spec) -> str:
        has_own_host = spec.role == "scheduler" and self.api_host != EVERY_ADDRESS
        return self.url(spec.machine, spec.http_port, self.api_host if has_own_host else "")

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
            layout.stores_from(region, spec.name) or self.outside_stores,
            layout.via(region),
            self.tls,
            self.is_dynamic,
            self.url_of(spec),
            0 if spec.relieves else self.incarnation,
            dataclasses.replace(layout.store_relays_from(region), writes_much=spec.role == "scheduler"),
        )


def with_cluster_key(fleet: Fleet, secret: bytes) -> Fleet:
    """The API key that is derived from the secret belongs to the first tenant, unless the fleet revokes it."""
    first, *others = fleet.tenants
    if first.has_cluster_key is False:
        return fleet
    digest = key_digest(key_for("api", secret).encode())
    return replace(fleet, tenants=(replace(first, key_sha256=(*first.key_sha256, digest)), *others))


def bind_host_for(host: str) -> str:
    """Only a machine that is known to others by a real name or address listens beyond loopback."""
    if ":" in host:
        raise InputError(f"a node's host must be a name or an IPv4 address, with no port, not {host}")
    try:
        return host if ipaddress.ip_address(host).is_loopback else EVERY_ADDRESS
    except ValueError:
        return LOOPBACK if host == "localhost" else EVERY_ADDRESS


def make_state_directory(state: Path) -> Path:
    try:
        state.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"--state {state}: {error.strerror}") from None
    return state.resolve()


def lock(path: Path, if_taken: str) -> int:
    if (descriptor := try_lock(path)) is None:
        raise InputError(if_taken)
    return descriptor


def try_lock(path: Path) -> int | None:
    """Held until this process ends, or closes the descriptor that is returned. `None` if another process has it."""
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
    except OSError as error:
        raise InputError(f"--state {path.parent}: {error.strerror}") from None
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        os.close(descriptor)
        if isinstance(error, BlockingIOError):
            return None
        raise InputError(f"--state {path.parent}: {error.strerror}") from None
    return descriptor


def lock_for_up(state: Path) -> int:
    return lock(state / "up.lock", f"another cluster is running in {state}; choose another --state")


@contextmanager
def saying_why_it_cannot_run(name: str) -> Iterator[None]:
    """Turns the first failure of a node's tasks into one line for the operator."""
    cause: BaseException | None = None
    try:
        yield
    except* (OSError, InputError) as errors:
        cause = errors
    while isinstance(cause, BaseExceptionGroup):
        cause = cause.exceptions[0]
    if cause:  # Python 3.11.2 would wrap it in a group if it were raised in the clause above.
        raise InputError(f"{name} could not run: {cause}")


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
