"""Passes a scheduler's listening socket to another process on its machine, so that no connection is refused.

A name owns a recorder's disk, a quota on each link, and the address to which pods send its tokens. So two processes
never run under one name. An *interim* scheduler, with a name and a disk of its own, serves the port while the old
process finishes its streams. The new process starts once the old one has exited, and takes the port back.

Whoever has the port offers it on a Unix socket, and every scheduler asks there before it binds. Only Linux has the
abstract sockets that this uses. Like a port, they vanish with their process.
"""

import asyncio
import ctypes
import hmac
import logging
import os
import re
import socket
import struct
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from time import monotonic

from lanternfall.cluster.local.layout import Setup, Spec
from lanternfall.cluster.tenants.copy import SUFFIX
from lanternfall.config.errors import InputError
from lanternfall.runtime.node import MEMBERS_FILE
from lanternfall.runtime.process import write_atomically

log = logging.getLogger(__name__)

_CREDENTIALS = struct.Struct("iII")  # A pid, a user and a group.
_INTERIM = re.compile(r"^interim[0-9]+-")
_MFD_CLOEXEC = 1
_POLL_S = 0.01
_RETRY_S = 1.0
_AWAIT_HOLDER_S = 60.0
_AWAIT_MEMORY_S = 3.0


def interim_name(name: str, number: int) -> str:
    """The name keeps its ending, which chooses the cell."""
    return f"interim{number}-{name}"


def port_owner(name: str) -> str:
    """Returns the name of the scheduler that an interim stands in for, and any other name as it is."""
    return _INTERIM.sub("", name)


def copy_what_is_known(setup: Setup, interim: Spec) -> None:
    """Gives an interim the members, settings and keys of its predecessor, in case the store is away."""
    for pattern in f"disks/{{}}/{MEMBERS_FILE}", "settings/{}", f"tenants/{{}}{SUFFIX}":
        source, target = (setup.state / pattern.format(name) for name in (interim.relieves, interim.name))
        with suppress(OSError):
            target.parent.mkdir(parents=True, exist_ok=True)
            write_atomically(target, source.read_bytes())


class PortHandover:
    """Both sides of the exchange, for one HTTP port."""

    def __init__(self, name: str, host: str, port: int, secret: bytes = b"") -> None:
        digest = hmac.new(secret, f"port {name} {host} {port}".encode(), "sha256").hexdigest()
        self._address = f"\0lanternfall-{digest[:32]}"
        self._offering: socket.socket | None = None  # It is passed on too, so the offer has no gap.

    def is_offered(self) -> bool:
        with socket.socket(socket.AF_UNIX) as channel:
            return _connect(channel, self._address)

    @asynccontextmanager
    async def taking(self) -> AsyncIterator[socket.socket | None]:
        """Yields the listening socket, if it is offered. Its holder goes on accepting until this is left."""
        with socket.socket(socket.AF_UNIX) as channel:
            if not (_connect(channel, self._address) and (files := await _receive_files(channel))):
                yield None
                return
            listening, self._offering = (socket.socket(fileno=each) for each in files)
            yield listening
            log.info("took over the port")
            with suppress(OSError):
                channel.send(b"!")

    async def offer(self, listening: socket.socket) -> None:
        """Returns once another process is accepting on the socket."""
        with self._offering or socket.socket(socket.AF_UNIX) as offering:
            await _offer(listening.fileno(), offering, self._address)

    @asynccontextmanager
    async def sharing_memory(self) -> AsyncIterator[int | None]:
        """Yields a file in memory that all the port's processes have. Each gives it to newcomers until it exits."""
        if sys.platform != "linux":
            yield None
            return
        address, files = f"{self._address}-memory", []
        with socket.socket(socket.AF_UNIX) as channel, suppress(TimeoutError):  # The others may be frozen.
            if _connect(channel, address):
                files = await asyncio.wait_for(_receive_files(channel), _AWAIT_MEMORY_S)
        memory = files[0] if files else _file_in_memory()
        offering = socket.socket(fileno=files[1]) if files else socket.socket(socket.AF_UNIX)

        async def keep_giving() -> None:
            with offering:
                await _offer(memory, offering, address)  # No newcomer says that it has taken over.

        giving = asyncio.create_task(keep_giving())
        try:
            yield memory
        finally:
            giving.cancel()
            os.close(memory)


def port_of(setup: Setup, scheduler: Spec) -> PortHandover:
    return PortHandover(
        scheduler.relieves or scheduler.name, setup.api_bind_host, scheduler.http_port, setup.secret
    )


def _file_in_memory() -> int:
    """Calls the C library, since some builds of Python, such as conda-forge's, leave this out of `os`."""
    file: int = ctypes.CDLL(None, use_errno=True).memfd_create(b"lanternfall-port", _MFD_CLOEXEC)
    if file < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return file


def _connect(channel: socket.socket, address: str) -> bool:
    channel.setblocking(False)
    return sys.platform == "linux" and not channel.connect_ex(address) and _is_same_user(channel)


def _is_same_user(channel: socket.socket) -> bool:
    credentials = channel.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    return bool(_CREDENTIALS.unpack(credentials)[1] == os.geteuid())


async def _offer(file: int, offering: socket.socket, address: str) -> None:
    offering.setblocking(False)
    while True:
        with suppress(OSError):  # Descriptors may have run out for a while.
            if not offering.getsockname():
                offering.bind(address)
                offering.listen()
            while not await _is_taken(file, offering):
                pass
            return
        await asyncio.sleep(_RETRY_S)


async def _is_taken(file: int, offering: socket.socket) -> bool:
    """Serves one caller, which may only be asking whether there is an offer."""
    loop = asyncio.get_running_loop()
    channel, _ = await loop.sock_accept(offering)
    with channel, suppress(ConnectionError):
        if _is_same_user(channel):
            socket.send_fds(channel, [b"?"], [file, offering.fileno()])
            return bool(await loop.sock_recv(channel, 1))
    return False


async def _receive_files(channel: socket.socket) -> list[int]:
    """Returns none if their holder closes them first."""
    give_up_s = monotonic() + _AWAIT_HOLDER_S
    while True:
        try:
            return socket.recv_fds(channel, 1, 2)[1]
        except BlockingIOError:
            if monotonic() > give_up_s:
                raise InputError("the process that holds its HTTP port does not answer") from None
            await asyncio.sleep(_POLL_S)
        except ConnectionError:
            return []
