"""Writes `cluster.json`, from what every machine of a cluster reports."""

import asyncio
import logging
import zlib
from collections.abc import Callable
from contextlib import aclosing, suppress
from time import monotonic

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.cluster.admin import AdminClient, Unreachable
from lanternfall.cluster.local.layout import Setup
from lanternfall.cluster.manifest import ClusterManifest, NodeEntry
from lanternfall.cluster.roles import find_emulation
from lanternfall.config.catalog import Catalog
from lanternfall.runtime.tls import key_for

log = logging.getLogger(__name__)

AWAIT_OTHERS_S = 30.0  # Then the cluster manifest is written without the machines that are missing.
REPORT_S, LOST_S = 1.0, 5.0
_REST_S_PER_NODE = 1e-4  # Between writes. In a large cluster, some machine always has a change to report.


class MachineReport(Struct):
    machine: int
    nodes: list[NodeEntry]
    # By machine: a checksum of the nodes that the sender lists there. The answer leaves out what it has already.
    known: dict[int, int] = {}


class ManifestWriter:
    """Keeps this machine's `cluster.json` current.

    Each machine reports its nodes to the first, which answers with the others' changes. So every machine's file
    lists the whole cluster, and nothing but the emulation's events depends on the first being up.
    """

    def __init__(
        self,
        setup: Setup,
        own_nodes: Callable[[], list[NodeEntry]],
        on_serving: Callable[[ClusterManifest], None],
    ) -> None:
        """`on_serving` is given the first cluster manifest that is written."""
        self.serving = False  # From `run` until the machine starts to stop. The file is written only then.
        self._fleet = setup.layout.fleet
        self._setup, self._own_nodes = setup, own_nodes
        self._on_serving: Callable[[ClusterManifest], None] | None = on_serving
        self._elsewhere: dict[int, list[NodeEntry]] = {}  # By machine.
        self._checksums: dict[int, int] = {}  # Of each of those lists.
        self._reported_at_s: dict[int, float] = {}  # By machine.
        self._await_others_until_s = 0.0
        self._is_due = False
        self._rests_until_s = 0.0

    async def run(self) -> None:
        """Call once this machine's nodes all serve. It runs until it is cancelled."""
        self.serving, self._await_others_until_s = True, monotonic() + AWAIT_OTHERS_S
        self._write()
        asyncio.get_running_loop().call_later(AWAIT_OTHERS_S + 0.1, self.write_soon)
        await (self._keep_reporting() if self._setup.machine else self._notice_lost_machines())

    def write_soon(self) -> None:
        """Changes that come together make one write."""
        if not self._is_due:
            self._is_due = True
            wait_s = max(self._rests_until_s - monotonic(), 0)
            asyncio.get_running_loop().call_later(wait_s, self._write_until_written)

    def on_report(self, report: MachineReport) -> dict[int, list[NodeEntry]]:
        """Called on the first machine, which answers with each machine's nodes that the sender lacks."""
        self._reported_at_s[report.machine] = monotonic()
        self._note(report.machine, report.nodes)
        news = {
            machine: nodes
            for machine, nodes in self._elsewhere.items()
            if report.known.get(machine) != self._checksums[machine]
        }
        if self.serving and report.known.get(0) != _checksum(own := self._own_nodes()):
            news[0] = own
        return news

    def _note(self, machine: int, nodes: list[NodeEntry]) -> None:
        if self._elsewhere.get(machine) != nodes:
            self._elsewhere[machine], self._checksums[machine] = nodes, _checksum(nodes)
            self.write_soon()

    async def _notice_lost_machines(self) -> None:
        while True:
            await asyncio.sleep(REPORT_S)
            for machine, nodes in self._elsewhere.items():
                if monotonic() > self._reported_at_s[machine] + LOST_S and any(n.running for n in nodes):
                    self._note(machine, [replace(node, running=False) for node in nodes])

    async def _keep_reporting(self) -> None:
        setup, reply_type = self._setup, dict[int, list[NodeEntry]]
        async with aclosing(AdminClient(setup, may_use_threads=False)) as client:
            while True:
                with suppress(Unreachable):
                    own = self._own_nodes()
                    report = MachineReport(
                        setup.machine, own, self._checksums | {setup.machine: _checksum(own)}
                    )
                    news = await client.call(setup.supervisor_urls[0], "nodes", report, reply_type)
                    for machine in news.keys() - {setup.machine}:
                        self._note(machine, news[machine])
                await asyncio.sleep(REPORT_S)

    def _write_until_written(self) -> None:
        """A disk that is full for a while must neither stop the machine nor leave the file stale for good."""
        try:
            self._write()
            self._is_due = False
        except OSError as error:
            log.error("could not write cluster.json: %s", error)
            asyncio.get_running_loop().call_later(REPORT_S, self._write_until_written)

    def show_models_of(self, catalog: Catalog) -> None:
        """The models that are in force at the start may have been published since the file was written."""
        if (in_force := catalog.over(self._fleet)).model_named != self._fleet.model_named:
            self._fleet = in_force

    def _write(self) -> None:
        setup, layout = self._setup, self._setup.layout
        by_machine = self._elsewhere | {setup.machine: self._own_nodes()}
        is_waiting = len(by_machine) < len(layout.hosts) and monotonic() < self._await_others_until_s
        if is_waiting or not self.serving:
            return
        manifest = ClusterManifest(
            api_key=key_for("api", setup.secret),
            dashboard=f"{setup.url_of(layout.dashboard)}/#key={key_for('dashboard', setup.secret)}",
            nodes=[node for _, nodes in sorted(by_machine.items()) for node in nodes],
            operator_key=setup.operator_key,
            world=setup.url_of(layout.world) if find_emulation() else "",
            supervisors=setup.supervisor_urls,
            stores=[layout.address(store) for store in layout.stores],
            ca_file=str(setup.tls.ca_file) if setup.tls else None,
            fleet=self._fleet,
            overrides=setup.overrides,
        )
        manifest.write(setup.state)
        self._rests_until_s = monotonic() + _REST_S_PER_NODE * sum(map(len, self._elsewhere.values()))
        on_serving, self._on_serving = self._on_serving, None
        if on_serving:
            on_serving(manifest)


def _checksum(nodes: list[NodeEntry]) -> int:
    return zlib.crc32(msgspec.msgpack.encode(nodes))
