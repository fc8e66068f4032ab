"""Keeps one machine's nodes running, and does to them what a fault says."""

import asyncio
import logging
import os
import shutil
import signal
import socket
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from time import monotonic
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from lanternfall.cluster.layout import Spec
from lanternfall.cluster.layout_setup import Setup
from lanternfall.cluster.manifest_roster import NodeEntry
from lanternfall.cluster.supervisor_children import HURRY, Line, fork
from lanternfall.protocol.node import POD_ROLES

log = logging.getLogger(__name__)

_AFTER_FAILURE_S = 1.0  # A node that was killed restarts at once; one that failed might only fail again.


class Fault(Struct, frozen=True):
    act: Literal["kill", "pause", "wipe", "drain"]  # The last asks where the first insists.
    names: list[str]
    for_s: float


@dataclass(eq=False)
class Child:
    spec: Spec
    pid: int = 0
    line: socket.socket | None = None  # None while it is down.
    ready: bool = False
    failure: str | None = None
    wanted: bool = True
    wipe: bool = False
    down_until_s: float = 0.0
    paused_until_s: float = 0.0
    exited: asyncio.Event = field(default_factory=asyncio.Event)

    def signal(self, number: int) -> None:
        if self.line:  # Not yet reaped, so the pid is still its own.
            os.kill(self.pid, number)


class Supervisor:
    def __init__(
        self, setup: Setup, run_node: Callable[[Setup, Spec, Line], None], on_change: Callable[[], None]
    ) -> None:
        self._setup, self._run_node, self._on_change = setup, run_node, on_change
        self._loop = asyncio.get_running_loop()
        self.spent_cpu_s: defaultdict[str, float] = defaultdict(float)  # By incarnations that have ended.
        self.children: dict[str, Child] = {}

    def entries(self) -> list[NodeEntry]:
        def entry(child: Child) -> NodeEntry:
            spec, url = child.spec, self._setup.url_of(child.spec)
            return NodeEntry(
                spec.name, spec.role, spec.region, child.pid, url, spec.machine, bool(child.line)
            )

        return [entry(child) for _, child in sorted(self.children.items()) if child.pid]

    def start(self, spec: Spec) -> None:
        child = self.children[spec.name] = Child(spec)
        self._revive(child)

    def end(self, name: str) -> None:
        """At once, and for good."""
        child = self.children.pop(name)
        child.wanted, child.wipe = False, True
        child.signal(signal.SIGKILL)
        self._on_change()

    def retire(self, name: str) -> None:
        """The node is not started again once it has exited."""
        if child := self.children.get(name):
            child.wanted = False

    def inflict(self, fault: Fault) -> None:
        until_s = monotonic() + fault.for_s
        for child in filter(None, map(self.children.get, fault.names)):
            log.info("fault", extra={"act": fault.act, "target": child.spec.name, "for_s": fault.for_s})
            if fault.act == "pause":
                child.paused_until_s = max(child.paused_until_s, until_s)
                child.signal(signal.SIGSTOP)
                self._loop.call_later(fault.for_s, self._wake, child, until_s)
            else:
                child.down_until_s = max(child.down_until_s, until_s)
                child.wipe |= fault.act == "wipe"
                child.signal(signal.SIGTERM if fault.act == "drain" else signal.SIGKILL)

    async def stop(self, children: Iterable[Child], within_s: float) -> None:
        """Asks first, and then insists."""
        children = list(children)
        for child in children:
            child.wanted = False
            child.signal(HURRY if child.spec.role in ("scheduler", *POD_ROLES) else signal.SIGTERM)
            child.signal(signal.SIGCONT)
        exits = [asyncio.create_task(child.exited.wait()) for child in children if child.line]
        if exits:
            await asyncio.wait(exits, timeout=within_s)
            for child in children:
                child.signal(signal.SIGKILL)
            await asyncio.wait(exits)

    def _wake(self, child: Child, until_s: float) -> None:
        if child.paused_until_s == until_s:
            child.signal(signal.SIGCONT)

    def _revive(self, child: Child) -> None:
        setup, spec = self._setup, child.spec
        if child.wipe:
            child.wipe = False
            shutil.rmtree(setup.directory("disks", spec.name), ignore_errors=True)
        if not child.wanted:
            self._on_change()
            return
        if (wait_s := child.down_until_s - monotonic()) > 0:
            self._loop.call_later(wait_s, self._revive, child)
        else:
            try:
                stderr = setup.directory("logs") / f"{spec.name}.stderr"
                child.pid, child.line = fork(lambda line: self._run_node(setup, spec, line), stderr)
            except OSError as error:
                log.error("could not start a node: %s", error, extra={"target": spec.name})
                child.failure = repr(error)
                self._loop.call_later(_AFTER_FAILURE_S, self._revive, child)
                return
            child.exited.clear()
            self._loop.add_reader(child.line, self._hear, child, child.line)
        self._on_change()

    def _hear(self, child: Child, line: socket.socket) -> None:
        reports = line.recv(65536)
        if not reports:
            self._bury(child, line)
        for report in reports.decode(errors="replace").splitlines():
            match report.split(" ", 1):
                case ["ready", _]:
                    child.ready = True
                case ["role", "prefill" | "decode" as role]:
                    child.spec = replace(child.spec, role=role)
                    self._on_change()
                case ["failed", why]:
                    child.failure = why

    def _bury(self, child: Child, line: socket.socket) -> None:
        self._loop.remove_reader(line)
        line.close()
        _, status, spent = os.wait4(child.pid, 0)
        self.spent_cpu_s[child.spec.name] += spent.ru_utime + spent.ru_stime
        child.line = None
        child.exited.set()
        code = os.waitstatus_to_exitcode(status)
        if child.wanted:
            log.warning("a node exited", extra={"target": child.spec.name, "status": code})
        if code > 0:
            child.failure = child.failure or f"exit status {code}"
            child.down_until_s = max(child.down_until_s, monotonic() + _AFTER_FAILURE_S)
        self._revive(child)
