"""Chooses listening ports. A node keeps its ports across restarts, so clients can keep its URL."""

import socket
import sys
from collections.abc import Iterator

from lanternfall.config.fleet_errors import InputError


class FreePorts:
    """Ports that the system picks.

    On Linux each stays bound here without listening. Its node can still listen on it, callers are refused
    while the node is down, and no outgoing connection can take it meanwhile.
    """

    def __init__(self, host: str) -> None:
        self._host = host
        self._held: dict[int, socket.socket] = {}

    def take(self) -> int:
        while True:
            sock = socket.socket()
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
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

    def __init__(self, base: int) -> None:
        self._ports: Iterator[int] = iter(range(base, 65536))
        self._returned: list[int] = []

    def take(self) -> int:
        port = self._returned.pop(0) if self._returned else next(self._ports, None)
        if port is None:
            raise InputError("--base-port leaves too few ports for this fleet")
        return port

    def give_back(self, port: int) -> None:
        self._returned.append(port)

    def keep_share(self, machine: int, machines: int) -> None:
        """From now on each machine counts different ports, in case two of them are one host."""
        self._ports = iter(range(self.take() + machine, 65536, machines))
