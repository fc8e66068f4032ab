"""What a caller with no secret can make a store node hold."""

import signal
import socket
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from typing import NamedTuple

import psutil
import pytest

from lanternfall.cluster.local.layout import FreePorts
from lanternfall.cluster.store import server
from lanternfall.cluster.store.pacer import MAX_STRANGERS
from tests.cluster.live import eventually

pytestmark = pytest.mark.live


class Running(NamedTuple):
    process: psutil.Process
    ports: dict[str, int]

    def status_of(self, path: str) -> int:
        try:
            with urllib.request.urlopen(
                f"http://127.0.0.1:{self.ports['monitor']}{path}", timeout=10
            ) as answer:
                return answer.status
        except urllib.error.HTTPError as refusal:
            return refusal.code


@pytest.fixture
def node(tmp_path) -> Iterator[Running]:
    free = FreePorts("127.0.0.1")
    ports = {"clients": free.take(), "monitor": free.take()}
    (secret := tmp_path / "secret").write_text("0123456789abcdef" * 4)
    command = [sys.executable, "-m", "lanternfall", "store", "--name=s", f"--secret-file={secret}"]
    command += [f"--store=127.0.0.1:{ports['clients']}", f"--monitor-port={ports['monitor']}"]
    with subprocess.Popen([*command, f"--state={tmp_path / 'disk'}"]) as process:
        try:
            running = Running(psutil.Process(process.pid), ports)
            eventually(lambda: running.status_of("/healthz") == 200)
            yield running
        finally:
            process.kill()


def flood(node: Running, port: str, callers: int, said: bytes, slack_bytes: int) -> None:
    def held_bytes() -> int:
        return sum(each.memory_info().rss for each in processes)

    processes = node.process, *node.process.children()
    limit_bytes = held_bytes() + slack_bytes
    with ExitStack() as stack:
        for _ in range(callers):
            with suppress(OSError):
                stack.enter_context(socket.create_connection(("127.0.0.1", node.ports[port]), 10)).sendall(
                    said
                )
            assert held_bytes() < limit_bytes
        for _ in range(50):
            time.sleep(0.1)
            assert held_bytes() < limit_bytes


def test_strangers_cannot_make_a_store_node_grow_with_their_number(node):
    flood(node, "monitor", 200, b"GET / HTTP/1.1\r\nA: " + b"a" * 1_000_000, 32 * 2**20)


def test_the_monitor_tells_only_of_health_has_room_for_a_probe_and_ends_with_the_server(node):
    with ExitStack() as stack:
        address = "127.0.0.1", node.ports["monitor"]
        idle = [stack.enter_context(socket.create_connection(address, 3)) for _ in range(100)]
        assert (node.status_of("/healthz"), node.status_of("/connz")) == (200, 404)
        assert node.status_of("/metrics") == 200
        with suppress(ConnectionResetError):
            assert idle[0].recv(1) == b""
    children = node.process.children()
    node.process.kill()

    def have_ended() -> bool:
        with suppress(psutil.NoSuchProcess):
            return all(each.status() == psutil.STATUS_ZOMBIE for each in children if each.is_running())
        return False

    eventually(have_ended)


def test_a_node_whose_monitor_dies_ends_so_that_it_is_started_again(node):
    (monitor,) = (each for each in node.process.children() if "monitor.py" in " ".join(each.cmdline()))
    monitor.kill()
    eventually(lambda: node.process.status() == psutil.STATUS_ZOMBIE, within_s=15)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP], ids=["TERM", "HUP"])
def test_a_signal_to_all_of_a_nodes_processes_does_not_end_it_through_its_monitor(node, number):
    for child in node.process.children():
        child.send_signal(number)
    time.sleep(1)
    assert node.process.status() != psutil.STATUS_ZOMBIE and node.status_of("/healthz") == 200
    node.process.terminate()
    assert node.process.wait(15) == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="NATS bounds each such connection, but not their number"
)
async def test_nor_can_they_at_the_port_for_clients(tmp_path, monkeypatch):
    """No caller is timed out here, so the result does not depend on how fast they come."""

    def without_timeout(site):
        return (usual := settings(site)) | {"authorization": usual["authorization"] | {"timeout": 3600}}

    settings, greeted = server._settings, 0
    monkeypatch.setattr(server, "_settings", without_timeout)
    site = server.StoreSite("a", 0, "a", "a", "127.0.0.1", 0, 0, tmp_path, b"secret")
    async with server.private_server(site) as running:
        with ExitStack() as stack, suppress(ConnectionError):
            for _ in range(2 * MAX_STRANGERS):
                caller = stack.enter_context(socket.create_connection(running.address.split(":"), 60))
                greeted += caller.recv(4) == b"INFO"
    assert greeted <= MAX_STRANGERS
