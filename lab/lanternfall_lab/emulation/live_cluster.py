"""A live cluster, as a benchmark or a test holds it. Every call blocks, and any thread may make one."""

import http.client
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlsplit
from urllib.request import HTTPSHandler, ProxyHandler, build_opener

import msgspec
from msgspec import Struct
from prometheus_client.parser import text_string_to_metric_families

from lanternfall.cluster.local.layout import lock_for_up, make_state_directory
from lanternfall.cluster.manifest import MANIFEST_FILE, NodeEntry, read_manifest, read_users_manifest
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.protocol import sizing
from lanternfall.protocol.links import Reading
from lanternfall.protocol.node import POD_ROLES
from lanternfall.runtime.process import read_if_present
from lanternfall_lab.emulation.accounts import MachineUsage
from lanternfall_lab.emulation.events import Event

_START_S, _STOP_S, _CALL_S = 180.0, 20.0, 90.0
_BAD_INPUT_STATUS = 2


class ClusterError(Exception):
    """The cluster did not start, or a process that was needed stayed away."""


class Bill(Struct, frozen=True):
    """Since the cluster started."""

    pods_usd: float
    egress_usd: float


class Cluster:
    def __init__(self, path: Path) -> None:
        self._manifest = read_users_manifest(path)
        self.path, self.state = path, path.parent
        self.api_key, self.ca_file = self._manifest.api_key, self._manifest.ca_file
        self.fleet = self._manifest.fleet
        self.process: subprocess.Popen[bytes] | None = None  # `lanternfall up`, if this started it.
        self._erase_state = False
        self._last_usage: dict[str, MachineUsage] = {}

    @classmethod
    def attach(cls, path: Path) -> Self:
        """To one that is running already, by its `cluster.json`. Stopping the handle leaves it running."""
        return cls(Path(path))

    @classmethod
    def start(
        cls,
        fleet: Fleet,
        state: Path | None = None,
        *,
        policy: str = "lanternfall",
        sizer: str = "fixed",
        tls: bool = False,
        options: Sequence[str] = (),
        within_s: float = _START_S,
    ) -> Self:
        """Runs `lanternfall up`, and returns once it serves. The cluster cannot outlive this process."""
        directory = state or Path(tempfile.mkdtemp(prefix="lanternfall-"))
        os.close(lock_for_up(make_state_directory(directory)))  # Or we would spoil a running cluster's files.
        (directory / MANIFEST_FILE).unlink(missing_ok=True)
        fleet_file, complaints = directory / "up.fleet.json", directory / "up.stderr"
        if read_if_present(fleet_file) != (content := msgspec.json.encode(fleet)):
            fleet_file.write_bytes(
                content
            )  # A newer file takes the place of the settings that were published.
        command = [sys.executable, "-m", "lanternfall", "up", "--until-stdin-closes", *options]
        command += [f"--fleet={fleet_file}", f"--state={directory}", f"--policy={policy}", f"--sizer={sizer}"]
        command += [f"--tls={directory / 'tls'}"] if tls else []
        with complaints.open("wb") as stderr:
            # In the caller's process group, the kernel would wake paused nodes whenever that was orphaned.
            process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=stderr, process_group=0
            )
        try:
            _await_manifest(process, directory, complaints, within_s)
            cluster = cls(directory / MANIFEST_FILE)
        except BaseException:
            _end(process)
            raise
        cluster.process, cluster._erase_state = process, state is None
        return cluster

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def stop(self) -> None:
        if self.process:
            _end(self.process)
        if self._erase_state:
            shutil.rmtree(self.state, ignore_errors=True)

    def nodes(self, role: str | None = None, region: str | None = None) -> list[NodeEntry]:
        nodes = read_manifest(self.path).nodes
        return [node for node in nodes if role in (None, node.role) and region in (None, node.region)]

    def apply(self, event: Event) -> list[str]:
        """Acts now, whatever `at_s` says, or once the `world` process is back. Returns the nodes it picked."""
        names: list[str] = self._call(self._manifest.world, "event", event, list[str])
        return names

    def drain(self, name: str, within_s: float = 30.0) -> NodeEntry:
        """Begins to. A pod is given up after `within_s`; any other node stops cleanly and is started again."""
        node = next((node for node in self.nodes() if node.name == name), None)
        if node is None:
            raise InputError(f"no node is named {name}")
        if node.role in POD_ROLES:
            self._call(self._manifest.world, "preempt", {"pod": name, "notice_s": within_s})
        else:
            fault = {"act": "drain", "names": [name], "for_s": 0}
            self._call(self._manifest.supervisors[node.machine], "fault", fault)
        return node

    def seed_faults(self, seed: int) -> None:
        self._call(self._manifest.world, "seed", seed)

    def cpu_s(self) -> dict[str, float]:
        """By node, over all its incarnations."""
        return {name: spent for usage in self._usage() for name, spent in usage.cpu_s.items()}

    def rss_bytes(self) -> dict[str, int]:
        return {name: size for usage in self._usage() for name, size in usage.rss_bytes.items()}

    def violations(self) -> int:
        """Of pods' memory and links' shares, since the start."""
        return sum(counters.violations for usage in self._usage() for counters in usage.tallies.values())

    def bill(self) -> Bill:
        egress_usd = sum(
            counters.egress_usd for usage in self._usage() for counters in usage.tallies.values()
        )
        return Bill(sum(self._call(self._manifest.world, "bill").values()), egress_usd)

    def links(self) -> list[Reading]:
        wires = [node for node in self.nodes() if node.is_link_emulator]
        return [
            reading for wire in wires for reading in self._call(wire.url, "readings", None, list[Reading])
        ]

    def pod_usage(self) -> dict[str, sizing.Usage]:
        """Of each pod that answers at once."""

        def ask(pod: NodeEntry) -> Any:
            with suppress(ClusterError):
                return self._call(pod.url, "usage", None, sizing.Usage, timeout_s=0.5)

        pods = [node for node in self.nodes() if node.role in POD_ROLES and node.running]
        with ThreadPoolExecutor(16) as threads:
            return {pod.name: usage for pod, usage in zip(pods, threads.map(ask, pods), strict=True) if usage}

    def scheduler_metrics(self) -> list[tuple[NodeEntry, dict[str, float]]]:
        """Of each scheduler that answers soon, by the metrics' names. Those with labels are left out."""
        context = ssl.create_default_context(cafile=self.ca_file)
        opener = build_opener(ProxyHandler({}), HTTPSHandler(context=context))

        def ask(node: NodeEntry) -> dict[str, float]:
            with (
                suppress(OSError, http.client.HTTPException),
                opener.open(f"{node.url}/metrics", timeout=3) as reply,
            ):
                families = text_string_to_metric_families(reply.read().decode())
                return {
                    each.name: each.value for family in families for each in family.samples if not each.labels
                }
            return {}

        nodes = self.nodes("scheduler")
        with ThreadPoolExecutor(16) as threads:
            return [
                (node, values) for node, values in zip(nodes, threads.map(ask, nodes), strict=True) if values
            ]

    def _usage(self) -> list[MachineUsage]:
        """A machine that has been lost counts for what it last said."""

        def ask(url: str) -> None:
            is_needed = url not in self._last_usage or len(self._manifest.supervisors) == 1
            try:
                timeout_s = _CALL_S if is_needed else 5.0
                self._last_usage[url] = self._call(url, "usage", None, MachineUsage, timeout_s)
            except ClusterError:
                if is_needed:
                    raise

        with ThreadPoolExecutor(16) as threads:
            list(threads.map(ask, self._manifest.supervisors))
        return list(self._last_usage.values())

    def _call(
        self, url: str, name: str, body: Any = None, reply_type: Any = Any, timeout_s: float = _CALL_S
    ) -> Any:
        give_up_at_s, address = time.monotonic() + timeout_s, urlsplit(url).netloc
        headers = {"Authorization": f"Bearer {self._manifest.operator_key}"}
        while True:
            connection = http.client.HTTPConnection(address, timeout=timeout_s)
            if self.ca_file:
                context = ssl.create_default_context(cafile=self.ca_file)
                connection = http.client.HTTPSConnection(address, timeout=timeout_s, context=context)
            try:
                connection.request("POST", f"/admin/{name}", msgspec.json.encode(body), headers)
                response = connection.getresponse()
                reply = response.read()
                break
            except (OSError, http.client.HTTPException) as error:
                if time.monotonic() > give_up_at_s:
                    raise ClusterError(f"{url} does not answer: {error}") from None
                time.sleep(0.1)
            finally:
                connection.close()
        if response.status == 400:
            raise InputError(msgspec.json.decode(reply)["error"])
        if response.status != 200:
            raise ClusterError(f"{url} answered {response.status} to {name}")
        return msgspec.json.decode(reply, type=reply_type)


def _await_manifest(up: subprocess.Popen[bytes], directory: Path, complaints: Path, within_s: float) -> None:
    give_up_at_s = time.monotonic() + within_s
    while not (directory / MANIFEST_FILE).exists():
        if up.poll() == _BAD_INPUT_STATUS:
            raise InputError(complaints.read_text().strip().removeprefix("lanternfall: "))
        if up.poll() is not None or time.monotonic() > give_up_at_s:
            raise ClusterError(f"the cluster in {directory} did not start. {complaints.read_text()}")
        time.sleep(0.05)


def _end(process: subprocess.Popen[bytes]) -> None:
    process.terminate()
    try:
        process.communicate(timeout=_STOP_S)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()
    except ValueError:  # Stopped before.
        process.wait()
