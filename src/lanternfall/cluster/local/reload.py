"""Lets `up` become the release that is now installed, while its nodes run on.

Nodes are forked from the supervisor, so they can have no other code than it has. The supervisor therefore runs its
own command line again, by `exec`. That keeps its pid, its children, its lock and the descriptors that it passes on.
Its nodes would die with it, so the new release must first pass a trial, in a process of its own.
"""

import atexit
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path
from time import monotonic
from typing import NoReturn

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.cluster.local.layout import LOOPBACK, Layout, PortsInUse, Setup
from lanternfall.cluster.local.supervisor import HANDLED, InheritedChild, fork, in_a_child
from lanternfall.config.errors import InputError
from lanternfall.runtime.process import write_atomically

_VARIABLE = "LANTERNFALL_INHERITANCE"
_TRIAL_S = 120.0
RELOAD_S = 2 * _TRIAL_S
ROLL_LEASE_S = 10.0
KEEPS_RESTRICTIONS = "keeps restrictions"  # A trial prints this. That of release 0.3.1 does not.
# Whatever is in force now, since a tenant could be bound at any moment of the roll.
_TOO_OLD = b"it is older than 0.4.0, and would ignore tenants' `geos`, `models` and `may_act_for`"


class Inheritance(Struct, frozen=True, kw_only=True):
    """What a supervisor cannot work out again from its command line, since files may have changed since."""

    layout: Layout
    model_digest: str
    operator_key: str
    published: bytes
    launched_ms: int
    started_s: float
    reloads: int
    ports: PortsInUse
    children: list[InheritedChild]
    spent_cpu_s: dict[str, float]
    is_trial: bool = False
    roll_holder: str = ""  # Of the `RollLease`.
    # Those of the model that the cluster began with, whose files may have been deleted since it was removed.
    alphabet: bytes = b""
    text_digest: str = ""


class Release(Struct, frozen=True):
    version: str
    reloads: int


class RollLease:
    """Lets one `roll` run at a time. The lease of one that was killed runs out."""

    def __init__(self, holder: str = "") -> None:
        self.holder, self._until_s = holder, monotonic() + ROLL_LEASE_S

    def claim(self, claimant: str) -> bool:
        if self.holder in ("", claimant) or monotonic() > self._until_s:
            self.holder, self._until_s = claimant, monotonic() + ROLL_LEASE_S
        return self.holder == claimant

    def release(self, claimant: str) -> None:
        if self.holder == claimant:
            self.holder = ""


def take_inheritance() -> Inheritance | None:
    """Returns `None` unless a supervisor started this process."""
    if not (name := os.environ.pop(_VARIABLE, "")):
        return None
    try:
        inheritance = msgspec.msgpack.decode(content := Path(name).read_bytes(), type=Inheritance)
        if "kv_crosses_regions" not in msgspec.msgpack.decode(content)["layout"]["fleet"]:  # New in 0.4.0.
            raise InputError("the running cluster is older than 0.4.0; roll to that first, or stop it")
        return inheritance
    except msgspec.DecodeError as error:
        raise InputError(f"the running cluster is of no neighbouring release: {error}") from None
    finally:
        Path(name).unlink()


async def try_installed_release(inheritance: Inheritance, setup: Setup) -> str:
    """Returns why it could not take over, or nothing."""
    state = setup.state

    def run() -> bytes:
        environment = _environment_with(replace(inheritance, is_trial=True), state)
        trial = subprocess.run(_command(), env=environment, capture_output=True, timeout=_TRIAL_S)
        if trial.returncode:
            return (trial.stderr.strip().splitlines() or [b"it failed"])[-1]
        return b"" if KEEPS_RESTRICTIONS.encode() in trial.stdout else _TOO_OLD

    try:
        async with in_a_child(run, state / "logs" / "supervisor.stderr") as problem:
            return (await problem).decode(errors="replace").removeprefix("lanternfall: ")
    except InputError as error:
        return str(error)


def with_stand_ins(inheritance: Inheritance, state: Path) -> Inheritance:
    """Returns what a trial can adopt. It has none of the real nodes' pipes or ports, and must not signal them."""
    pid, pipe = fork(lambda _: signal.pause(), state / "logs" / "supervisor.stderr")
    atexit.register(os.kill, pid, signal.SIGKILL)
    with pipe:
        children = [replace(child, pid=pid, pipe=os.dup(pipe.fileno())) for child in inheritance.children]
    held = [socket.create_server((LOOPBACK, 0)).detach() for _ in inheritance.ports.held[:1]]
    return replace(inheritance, children=children, ports=replace(inheritance.ports, held=held))


def become_installed_release(inheritance: Inheritance, state: Path) -> NoReturn:
    environment, command = _environment_with(inheritance, state), _command()
    pipes = [child.pipe for child in inheritance.children if child.pipe is not None]
    for descriptor in [*inheritance.ports.held, *pipes]:
        os.set_inheritable(descriptor, True)
    signal.pthread_sigmask(signal.SIG_BLOCK, HANDLED)  # They wait until the new program has its handlers.
    try:
        os.execve(command[0], command, environment)
    finally:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, HANDLED)


def _environment_with(inheritance: Inheritance, state: Path) -> dict[str, str]:
    path = state / ("inheritance-on-trial" if inheritance.is_trial else "inheritance")
    write_atomically(path, msgspec.msgpack.encode(inheritance))
    return {**os.environ, _VARIABLE: str(path)}


def _command() -> list[str]:
    """A script is run by its own path, which may be a link that now leads to another environment."""
    is_script = sys.orig_argv[1:] == sys.argv and os.access(sys.argv[0], os.X_OK)
    return sys.argv if is_script else [sys.executable, *sys.orig_argv[1:]]
