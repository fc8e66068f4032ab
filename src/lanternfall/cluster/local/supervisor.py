"""Forks one machine's nodes, restarts those that exit, and injects the faults that an operator asks for.

A fork starts in milliseconds and shares the imported libraries and the tokenizer's tables, where a new
interpreter would spend seconds of CPU and its own copy of each. The price is that the supervisor must run no
threads.

Parent and child hold the two ends of a socket. The child reports on it, and each learns from its closing that
the other has died.
"""

import asyncio
import ctypes
import dataclasses
import gc
import logging
import os
import resource
import shutil
import signal
import socket
import sys
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from pathlib import Path
from time import monotonic
from typing import Literal, NoReturn

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.cluster.handover import interim_name
from lanternfall.cluster.local.layout import DASHBOARD_NODE, CountedPorts, FreePorts, Setup, Spec
from lanternfall.cluster.manifest import NodeEntry
from lanternfall.config.errors import InputError
from lanternfall.protocol.node import POD_ROLES

log = logging.getLogger(__name__)

HURRY = signal.SIGUSR1  # Like SIGTERM, but the whole machine is stopping, so there is nowhere to drain to.

_PR_SET_PDEATHSIG = 1
_PIPE_FD = 3
HANDLED = {signal.SIGINT, signal.SIGTERM, signal.SIGHUP}


_AFTER_FAILURE_S = 1.0  # A node that was killed restarts at once; one that failed might only fail again.


class SupervisorPipe:
    """The child's end of its socket to the supervisor. For a node that was started by hand, it does nothing."""

    def __init__(self, sock: socket.socket | None = None) -> None:
        self._sock = sock

    def report(self, kind: str, detail: str = "") -> bool:
        """Returns whether a supervisor was told."""
        if self._sock:
            with suppress(OSError):
                self._sock.sendall(f"{kind} {detail}\n".encode())
                return True
        return False

    def exit_when_closed(self, on_no_successor: Callable[[], None] = lambda: None) -> None:
        """All that a supervisor ever says is that no process will take over this one's port."""

        def read(sock: socket.socket) -> None:
            with suppress(OSError):
                if sock.recv(64):
                    return on_no_successor()
            os._exit(1)

        if self._sock:
            asyncio.get_running_loop().add_reader(self._sock, read, self._sock)


def deny_successor(pipe: socket.socket | None) -> None:
    if pipe:
        with suppress(OSError):
            pipe.send(b"-")


def read_reports(pipe: socket.socket) -> bytes:
    """Returns nothing once the child has exited."""
    try:
        return pipe.recv(65536)
    except ConnectionResetError:  # It left our last word unread.
        return b""


def fork(run: Callable[[SupervisorPipe], object], stderr: Path) -> tuple[int, socket.socket]:
    """The child's pid, and the parent's end of the socket."""
    ours, theirs = socket.socketpair()
    parent = os.getpid()
    # Until it has dropped our handlers, a signal for the child would be taken for one of ours.
    signal.pthread_sigmask(signal.SIG_BLOCK, HANDLED)
    try:
        pid = os.fork()
        if pid == 0:
            _run_child(run, theirs, parent, stderr)
    finally:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, HANDLED)
        theirs.close()
    ours.setblocking(False)
    return pid, ours


def _run_child(
    run: Callable[[SupervisorPipe], object], end: socket.socket, parent: int, stderr: Path
) -> NoReturn:
    status = 1
    try:
        gc.freeze()  # The parent's objects must never be finalised here: they would close our descriptors.
        die_with(parent)
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        for number in (signal.SIGINT, signal.SIGHUP):  # A terminal sends them to all; the supervisor acts.
            signal.signal(number, signal.SIG_IGN)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, HANDLED)
        pipe = SupervisorPipe(_keep_only(end, stderr))
        try:
            run(pipe)
            status = 0
        except Exception as error:
            log.exception("the node failed")
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            pipe.report("failed", (str(error) if isinstance(error, InputError) else repr(error))[:500])
    finally:
        os._exit(status)


@asynccontextmanager
async def in_a_child(act: Callable[[], bytes], stderr: Path) -> AsyncIterator[asyncio.Task[bytes]]:
    """Runs `act` in a forked process, where it may use threads. The task fails with an `InputError`."""
    pid, pipe = fork(lambda pipe: pipe.report("result", act().hex()), stderr)

    async def result() -> bytes:
        report = bytearray()
        while piece := await asyncio.get_running_loop().sock_recv(pipe, 2**20):
            report += piece
        kind, _, detail = report.decode().strip().partition(" ")
        if kind != "result":
            raise InputError(f"{detail or 'a process was killed'} (see {stderr})")
        return bytes.fromhex(detail)

    reading = asyncio.create_task(result())
    try:
        yield reading
    finally:
        reading.cancel()
        await asyncio.wait([reading])
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        pipe.close()


def die_with(parent: int) -> None:
    """Has the kernel kill this process when its parent dies, even while it is paused or after an `exec`."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)


def _keep_only(end: socket.socket, stderr: Path) -> socket.socket:
    logging.root.handlers = []
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    output = os.open(stderr, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
    os.dup2(output, 1)
    os.dup2(output, 2)
    os.dup2(end.fileno(), _PIPE_FD)
    os.closerange(_PIPE_FD + 1, resource.getrlimit(resource.RLIMIT_NOFILE)[0])
    return socket.socket(fileno=_PIPE_FD)


class Fault(Struct, frozen=True):
    act: Literal["kill", "pause", "wipe", "drain"]  # `kill` sends SIGKILL, and `drain` SIGTERM.
    names: list[str]
    for_s: float


class Progress(Struct, frozen=True):
    """How far a node's restart has come."""

    pid: int
    is_ready: bool
    has_interim: bool
    streams_cut: int


class InheritedChild(Struct, frozen=True):
    """A `Child`, as a supervisor passes it to its successor. Faults that were injected end then."""

    spec: Spec
    pid: int
    pipe: int | None
    ready: bool
    is_stopping: bool
    wanted: bool
    is_dynamic: bool
    drain_s: float


@dataclass(eq=False)
class Child:
    spec: Spec
    pid: int = 0
    pipe: socket.socket | None = None  # None while it is down.
    ready: bool = False
    is_stopping: bool = False
    failure: str | None = None
    wanted: bool = True
    wipe: bool = False
    down_until_s: float = 0.0
    paused_until_s: float = 0.0
    streams_cut: int = 0  # By a scheduler's latest drain, and by that of its interim.
    is_dynamic: bool = False  # As in `Setup`.
    drain_s: float = 0.0  # An interim has as long as the scheduler that it relieved.
    exited: asyncio.Event = field(default_factory=asyncio.Event)

    def signal(self, number: int) -> None:
        if self.pipe:  # Not yet reaped, so the pid is still its own.
            os.kill(self.pid, number)


class Supervisor:
    """Keeps one machine's nodes running, and injects faults into them."""

    def __init__(
        self,
        setup: Setup,
        run_node: Callable[[Setup, Spec, SupervisorPipe], None],
        on_change: Callable[[], None],
        ports: FreePorts | CountedPorts,
    ) -> None:
        self.ports = ports
        self.setup, self._run_node, self._on_change = setup, run_node, on_change
        self._loop = asyncio.get_running_loop()
        # By node, over its processes that have exited.
        self.spent_cpu_s: defaultdict[str, float] = defaultdict(float)
        self.children: dict[str, Child] = {}

    def entries(self) -> list[NodeEntry]:
        def entry(child: Child) -> NodeEntry:
            spec, url = child.spec, self.setup.url_of(child.spec)
            return NodeEntry(
                spec.name, spec.role, spec.region, child.pid, url, spec.machine, bool(child.pipe)
            )

        # An interim is left out, since its URL is listed already.
        return [
            entry(child)
            for _, child in sorted(self.children.items())
            if child.pid and not child.spec.relieves
        ]

    def interims_of(self, name: str) -> list[Child]:
        return [child for child in self.children.values() if child.spec.relieves == name]

    def progress(self, name: str) -> Progress | None:
        if not (child := self.children.get(name)):
            return None
        never_reports = child.spec.role == "store" or name == DASHBOARD_NODE
        is_ready = bool(child.pipe) and (child.ready or never_reports)
        return Progress(child.pid, is_ready, bool(self.interims_of(name)), child.streams_cut)

    def bequest(self) -> list[InheritedChild]:
        return [
            msgspec.convert(vars(child) | {"pipe": child.pipe and child.pipe.fileno()}, InheritedChild)
            for child in self.children.values()
        ]

    def adopt(self, inherited: InheritedChild) -> None:
        pipe = None if inherited.pipe is None else socket.socket(fileno=inherited.pipe)
        child = self.children[inherited.spec.name] = Child(
            inherited.spec,
            inherited.pid,
            pipe,
            inherited.ready,
            inherited.is_stopping,
            wanted=inherited.wanted,
            is_dynamic=inherited.is_dynamic,
            drain_s=inherited.drain_s,
        )
        if pipe:
            pipe.setblocking(False)
            self._loop.add_reader(pipe, self._on_report, child, pipe)
            child.signal(signal.SIGCONT)
        else:
            self._restart(child)

    def start(self, spec: Spec) -> None:
        child = self.children[spec.name] = Child(spec)
        self._restart(child)

    def end(self, name: str) -> None:
        """Kills the node, erases its disk, and never restarts it."""
        child = self.children.pop(name)
        child.wanted, child.wipe = False, True
        child.signal(signal.SIGKILL)
        self._on_change()

    def retire(self, name: str) -> None:
        """The node is not started again once it has exited."""
        if child := self.children.get(name):
            child.wanted = False

    def inject(self, fault: Fault) -> None:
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
        """Signals the nodes to stop, and kills any that is still running after `within_s`."""
        children = list(children)
        for child in children:
            child.wanted = False
            child.signal(HURRY if child.spec.role in ("scheduler", *POD_ROLES) else signal.SIGTERM)
            child.signal(signal.SIGCONT)
        exits = [asyncio.create_task(child.exited.wait()) for child in children if child.pipe]
        if exits:
            await asyncio.wait(exits, timeout=within_s)
            for child in children:
                child.signal(signal.SIGKILL)
            await asyncio.wait(exits)

    def _wake(self, child: Child, until_s: float) -> None:
        if child.paused_until_s == until_s:
            child.signal(signal.SIGCONT)

    def _restart(self, child: Child) -> None:
        setup, spec = self.setup, child.spec
        if spec.relieves:
            setup = dataclasses.replace(setup, is_dynamic=child.is_dynamic, drain_s=child.drain_s)
        elif not child.pid and len(setup.layout.hosts) == 1:  # We have just started every other node too.
            setup = dataclasses.replace(setup, is_founding=spec.role in ("link", "controller", "scheduler"))
        if child.wipe:
            child.wipe = False
            shutil.rmtree(setup.directory("disks", spec.name), ignore_errors=True)
        if not child.wanted:
            if spec.relieves:
                del self.children[spec.name]
                self.ports.give_back(spec.port)
            self._on_change()
            return
        if (wait_s := child.down_until_s - monotonic()) > 0:
            self._loop.call_later(wait_s, self._restart, child)
        else:
            try:
                stderr = setup.directory("logs") / f"{spec.name}.stderr"
                child.pid, child.pipe = fork(partial(self._run_node, setup, spec), stderr)
            except OSError as error:
                log.error("could not start a node: %s", error, extra={"target": spec.name})
                child.failure = repr(error)
                self._loop.call_later(_AFTER_FAILURE_S, self._restart, child)
                return
            child.ready = child.is_stopping = False
            child.exited.clear()
            self._loop.add_reader(child.pipe, self._on_report, child, child.pipe)
        self._on_change()

    def _on_report(self, child: Child, pipe: socket.socket) -> None:
        reports = read_reports(pipe)
        if not reports:
            self._reap(child, pipe)
        for report in reports.decode(errors="replace").splitlines():
            match report.split(" ", 1):
                case ["ready", _]:
                    child.ready = True
                    if not child.is_stopping:  # One may have been too slow to get the port at all.
                        for interim in self.interims_of(child.spec.name):
                            interim.signal(signal.SIGTERM)
                case ["stopping", within_s]:
                    child.is_stopping, child.streams_cut = True, 0
                    if not self._start_interim(child, float(within_s)):
                        deny_successor(pipe)
                case ["cut", streams]:
                    self.children.get(child.spec.relieves, child).streams_cut += int(streams)
                case ["role", "prefill" | "decode" as role]:
                    child.spec = replace(child.spec, role=role)
                    self._on_change()
                case ["failed", why]:
                    child.failure = why

    def _start_interim(self, child: Child, drain_s: float) -> bool:
        """Returns False if the scheduler is not coming back, or the links have no quota for another."""
        spec, layout = child.spec, self.setup.layout
        if spec.relieves or not child.wanted:
            return False
        # A link's spare quota is for a name that runs twice, which none can where one supervisor runs them all.
        is_spare_free = len(layout.hosts) == 1 and not any(
            each.spec.relieves and each.spec.region == spec.region and not each.is_dynamic
            for each in self.children.values()
        )
        is_dynamic = bool(layout.fleet.links) and not is_spare_free
        if is_dynamic and not layout.fleet.region_named[spec.region].guests:
            return False
        name = next(name for n in count(1) if (name := interim_name(spec.name, n)) not in self.children)
        own = replace(spec, name=name, port=self.ports.take(), relieves=spec.name)
        self.children[name] = Child(own, is_dynamic=is_dynamic, drain_s=drain_s)
        self._restart(self.children[name])
        return True

    def _reap(self, child: Child, pipe: socket.socket) -> None:
        self._loop.remove_reader(pipe)
        pipe.close()
        _, status, spent = os.wait4(child.pid, 0)
        self.spent_cpu_s[child.spec.relieves or child.spec.name] += spent.ru_utime + spent.ru_stime
        child.pipe = None
        child.exited.set()
        code = os.waitstatus_to_exitcode(status)
        for interim in self.interims_of(child.spec.name):
            interim.wanted = False  # It exits once the next process has taken the port.
        if child.wanted:
            log.warning("a node exited", extra={"target": child.spec.name, "status": code})
        if code > 0:
            child.failure = child.failure or f"exit status {code}"
            child.down_until_s = max(child.down_until_s, monotonic() + _AFTER_FAILURE_S)
        self._restart(child)
