"""What a caller with no secret can make a store node hold."""

import socket
import subprocess
import time
from contextlib import ExitStack, suppress

import psutil
import pytest

from lanternfall.cluster.layout import FreePorts
from lanternfall.cluster.store import server
from tests.cluster.live import eventually

pytestmark = pytest.mark.live


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="NATS bounds each such connection, but not their number"
)
def test_strangers_cannot_make_a_store_node_grow_with_their_number(tmp_path):
    ports = FreePorts("127.0.0.1")
    port, route, monitor = ports.take(), ports.take(), ports.take()
    places = [f"127.0.0.1:{port}"], [f"127.0.0.1:{route}"]
    site = server.StoreSite("s", 0, *places, "127.0.0.1", port, route, tmp_path, b"s", monitor_port=monitor)
    with ExitStack() as stack:
        nats = stack.enter_context(subprocess.Popen(server._command(site, server._settings(site))))
        stack.callback(nats.kill)
        eventually(lambda: socket.create_connection(("127.0.0.1", monitor))).close()
        memory = psutil.Process(nats.pid).memory_info
        limit_bytes = memory().rss + 32 * 2**20
        for _ in range(200):
            with suppress(OSError):
                caller = stack.enter_context(socket.create_connection(("127.0.0.1", monitor), 10))
                caller.sendall(b"GET / HTTP/1.1\r\nA: " + b"a" * 1_000_000)
            assert memory().rss < limit_bytes
        for _ in range(50):
            time.sleep(0.1)
            assert memory().rss < limit_bytes
