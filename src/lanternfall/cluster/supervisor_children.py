"""Forks a node from the supervisor, and ties its life to the supervisor's.

A fork starts in milliseconds and shares the imported libraries and the tokenizer's tables, where a new
interpreter would spend seconds of CPU and its own copy of each. The price is that the supervisor must run no
threads.

Parent and child hold the two ends of a socket. The child reports on it, and each learns from its closing that
the other has died.
"""

import asyncio
import ctypes
import gc
import logging
import os
import resource
import signal
import socket
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from lanternfall.config.fleet_errors import InputError

log = logging.getLogger(__name__)

HURRY = signal.SIGUSR1  # As SIGTERM, but the whole machine is stopping, so there is nowhere to drain to.

_PR_SET_PDEATHSIG = 1
_LINE_FD = 3
_HANDLED = {signal.SIGINT, signal.SIGTERM, signal.SIGHUP}


class Line:
    """The child's end. A node that was started by hand has a line to nowhere."""

    def __init__(self, sock: socket.socket | None = None) -> None:
        self._sock = sock

    def report(self, word: str, detail: str = "") -> None:
        if self._sock:
            with suppress(OSError):
                self._sock.send(f"{word} {detail}\n".encode())

    def exit_when_cut(self) -> None:
        if self._sock:
            asyncio.get_running_loop().add_reader(self._sock, os._exit, 1)


def fork(run: Callable[[Line], None], stderr: Path) -> tuple[int, socket.socket]:
    """The child's pid, and the parent's end of the line."""
    ours, theirs = socket.socketpair()
    parent = os.getpid()
    # Until it has dropped our handlers, a signal for the child would be taken for one of ours.
    signal.pthread_sigmask(signal.SIG_BLOCK, _HANDLED)
    try:
        pid = os.fork()
        if pid == 0:
            _live(run, theirs, parent, stderr)
    finally:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _HANDLED)
        theirs.close()
    ours.setblocking(False)
    return pid, ours


def _live(run: Callable[[Line], None], end: socket.socket, parent: int, stderr: Path) -> NoReturn:
    status = 1
    try:
        gc.freeze()  # The parent's objects must never be finalised here: they would close our descriptors.
        die_with(parent)
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        for number in (signal.SIGINT, signal.SIGHUP):  # A terminal sends them to all; the supervisor acts.
            signal.signal(number, signal.SIG_IGN)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _HANDLED)
        line = Line(_keep_only(end, stderr))
        try:
            run(line)
            status = 0
        except Exception as error:
            log.exception("the node failed")
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            line.report("failed", (str(error) if isinstance(error, InputError) else repr(error))[:500])
    finally:
        os._exit(status)


def die_with(parent: int) -> None:
    """The kernel does this even for a child that is paused, or has become another program."""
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
    os.dup2(end.fileno(), _LINE_FD)
    os.closerange(_LINE_FD + 1, resource.getrlimit(resource.RLIMIT_NOFILE)[0])
    return socket.socket(fileno=_LINE_FD)
