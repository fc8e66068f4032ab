"""Looking up a scheduler's name, which the HTTP library does as part of connecting.

When it blocks, it gives the look-up no limit, and each address a whole timeout, so a call could outlast its
deadline. Under asyncio the look-up counts towards the timeout, so with a slow name server no probe would ever pass.
Neither remedy lengthens a timeout, which would make every search wait longer for a machine that is gone.
"""

import asyncio
import ipaddress
import math
import socket
import sys
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from functools import lru_cache
from time import monotonic
from typing import Any

import httpx2

from lanternfall.client.wire import Wire, current_wire

_LONGEST_LOOK_UP_S = 300.0  # A resolver gives up sooner, so a call with more time left needs no thread.
_SLOW_LOOK_UP_S = 0.5
_KEPT_S = 30.0


def connect_by_the_deadline(inner: httpx2.BaseTransport) -> bool:
    """The library has no public way in. Returns False for a transport of another kind, which is left as it is."""
    backend: Any = getattr(getattr(inner, "_pool", None), "_network_backend", None)
    with suppress(AttributeError):
        if not isinstance(backend.connect_tcp, _TimelyConnect):
            backend.connect_tcp = _TimelyConnect(backend.connect_tcp)
        return True
    return False


def looking_up_first(request: httpx2.Request) -> httpx2.Request:
    """For a tapped request through a transport of another kind, which can be given only one address or a name."""
    theirs = request.extensions["trace"]

    def trace(event: str, info: dict[str, Any]) -> None:
        if event.endswith("connect_tcp.started") and (wire := _hurried_wire(info["host"])):
            first, *others = _look_up(info["host"], info["port"], wire.left_s()) or [info["host"]]
            info["host"] = info["host"] if others else first
            info["timeout"] = min(info["timeout"] or math.inf, max(wire.left_s(), 0.001) / (1 + len(others)))
        theirs(event, info)

    request.extensions["trace"] = trace
    return request


def _hurried_wire(host: str) -> Wire | None:
    """The current try's, if a look-up could outlast its deadline."""
    wire = current_wire()
    return wire if wire and wire.left_s() <= _LONGEST_LOOK_UP_S and not is_address(host) else None


@dataclass
class _TimelyConnect:
    connect: Callable[..., Any]

    def __call__(self, host: str, port: int, timeout: float | None = None, **options: Any) -> Any:
        if not (wire := _hurried_wire(host)):
            return self.connect(host, port, timeout=timeout, **options)
        *others, last = _look_up(host, port, wire.left_s()) or [host]
        for address in others:
            with suppress(Exception):
                return self.connect(address, port, timeout=wire.limit_s(timeout), **options)
        return self.connect(last, port, timeout=wire.limit_s(timeout), **options)


def _look_up(host: str, port: int, wait_s: float) -> list[str]:
    """Only this is left to a thread. Under gevent a socket belongs to the thread that made it."""
    addresses, errors, done = list[str](), list[Exception](), threading.Event()

    def ask() -> None:
        try:
            addresses.extend(addresses_in(socket.getaddrinfo(host, port, 0, socket.SOCK_STREAM)))
        except Exception as error:
            errors.append(error)
        done.set()

    try:
        if library := _half_green_library():
            with library.Timeout(max(wait_s, 0.0), False):
                ask()
            wait_s = 0.0
        else:
            threading.Thread(target=ask, name="lanternfall-look-up", daemon=True).start()
    except RuntimeError:  # There are no more threads, or the program is ending.
        ask()
    if not done.wait(max(wait_s, 0.0)):
        raise httpx2.ConnectTimeout(f"time ran out while {host} was being looked up")
    if errors:
        raise httpx2.ConnectError(str(errors[0])) from errors[0]
    return addresses


@dataclass
class _LookUp:
    task: asyncio.Task[list[str]] | None = None
    addresses: list[str] = field(default_factory=list)
    until_s: float = math.inf
    # The application may fill the loop's own pool, and uvloop runs only two look-ups at a time.
    thread: ThreadPoolExecutor = field(default_factory=lambda: ThreadPoolExecutor(1))

    def ask(self, name: tuple[str, int]) -> asyncio.Task[list[str]]:
        if not self.task or self.task.done():
            self.task = asyncio.create_task(_keep_if_slow(name, self))
        return self.task

    async def host_for(self, name: tuple[str, int], within_s: float | None) -> str:
        """The library can be given only one address, so a name with several is left to it."""
        task = self.ask(name)
        await asyncio.wait([task], timeout=within_s)
        if not task.done() or task.cancelled() or not (found := task.result()):
            raise httpx2.ConnectTimeout(f"time ran out while {name[0]} was being looked up")
        return found[0] if len(found) == 1 else name[0]


class SlowNames:
    """For asyncio. Connections to a name share one look-up, which their timeouts cannot cut off.

    If the answer is slow, and nothing has connected by that name meanwhile, connections go straight to its
    addresses for a while: to each in turn, until it fails. One that accepts and is then silent keeps a later turn.
    """

    def __init__(self) -> None:
        self._look_ups: dict[tuple[str, int], _LookUp] = {}

    def spared(self, request: httpx2.Request) -> httpx2.Request:
        """For a request that has been tapped."""
        theirs, name, address = request.extensions["trace"], ("", 0), None

        async def trace(event: str, info: dict[str, Any]) -> None:
            nonlocal name, address
            if event.endswith("connect_tcp.started"):
                name = info["host"], info["port"]
                if address := self._address_of(name):
                    info["host"] = address
                elif not is_address(name[0]):
                    look_up = self._look_ups.setdefault(name, _LookUp())
                    info["host"] = await look_up.host_for(name, info.get("timeout"))
                    address = None if info["host"] == name[0] else info["host"]
                    if wire := current_wire():
                        info["timeout"] = wire.limit_s(info.get("timeout"))
            elif event.endswith("connect_tcp.complete") and not address:
                self._look_ups.get(name, _LookUp()).addresses.clear()
            # At any step, since a frozen scheduler's kernel still accepts.
            elif event.endswith(".failed") and isinstance(info["exception"], Exception):
                known = self._look_ups.get(name)
                if known and address and address in known.addresses:
                    known.addresses.remove(address)
                    if not event.endswith("connect_tcp.failed"):  # It may only have paused.
                        known.addresses.append(address)
                        known.ask(name)
            await theirs(event, info)

        request.extensions["trace"] = trace
        return request

    def close(self) -> None:
        for known in self._look_ups.values():
            if known.task:
                known.task.cancel()

    def _address_of(self, name: tuple[str, int]) -> str | None:
        known = self._look_ups.get(name)
        return known.addresses[0] if known and known.addresses and monotonic() < known.until_s else None


async def _keep_if_slow(name: tuple[str, int], look_up: _LookUp) -> list[str]:
    """After a quick failure it returns the name, for the library to fail on, or to look up in its own way."""
    began_s, found = monotonic(), []
    with suppress(Exception):
        ask = look_up.thread.submit(socket.getaddrinfo, *name, type=socket.SOCK_STREAM)
        found = addresses_in(await asyncio.wrap_future(ask))
    is_slow = monotonic() - began_s > _SLOW_LOOK_UP_S
    if found:
        kept = found if is_slow else []
        tried = [address for address in look_up.addresses if address in kept]  # The last to fail is last.
        look_up.addresses = [address for address in kept if address not in tried] + tried
        look_up.until_s = monotonic() + _KEPT_S
    return found if found or is_slow else [name[0]]


def addresses_in(found: Sequence[tuple[Any, ...]]) -> list[str]:
    """A link-local IPv6 address means nothing without its interface."""
    return [f"{at[0]}%{at[3]}" if any(at[3:]) and "%" not in at[0] else at[0] for *_, at in found]


def _half_green_library() -> Any:
    """gevent or eventlet, if it has replaced sockets but not threads. Each real thread would leave a loop open."""
    name = socket.socket.__module__.partition(".")[0]
    is_half_green = name in ("gevent", "eventlet") and threading.get_ident.__module__ == "_thread"
    return sys.modules[name] if is_half_green else None


@lru_cache(1024)
def is_address(host: str) -> bool:
    with suppress(ValueError):
        ipaddress.ip_address(host)
        return True
    return False
