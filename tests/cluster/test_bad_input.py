"""Bad input leaves nothing behind, on any port of any node."""

import asyncio
import gc
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from random import Random

import psutil
import pytest

from lanternfall.api.options.sizes import MIN_BODY_LIMIT_BYTES
from lanternfall.cluster.manifest import MANIFEST_FILE, read_users_manifest
from lanternfall.runtime.process import MIN_ALLOWANCE_BYTES, GrowthWatch
from tests.cluster.live import eventually, serves_exactly, small_fleet

MIB = 2**20


def post(path: str, body: bytes, key: str = "", more: str = "") -> bytes:
    head = f"POST {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {key}\r\nConnection: close\r\n"
    return f"{head}{more}Content-Length: {len(body)}\r\n\r\n".encode() + body


def bad_inputs(api_key: str, operator_key: str) -> list[bytes]:
    """Each is large, so that a leak of any one of them shows."""
    noise, long = Random(1).randbytes(250_000), b"x" * 250_000
    chunked = b"POST /tokenize HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n"
    return [
        noise,
        b"\x01" * len(noise),
        b"\x00\x00\x01\x00" + noise,
        b"\x00\x01\x00\x00" + noise,
        b"GET /" + long + b" HTTP/1.1\r\n\r\n",
        b"GET /live HTTP/1.1\r\nHost: x\r\nX: " + long + b"\r\n\r\n",
        b"GET /live HTTP/1.1\r\nHost: x\r\n\r\n" + noise,
        b"GET /live HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: h2c\r\n\r\n" + noise,
        chunked + b"%x\r\n%b\r\nnot a chunk" % (len(long), long),
        post("/nowhere", long),
        post("/tokenize", noise, api_key, "Content-Encoding: deflate\r\n"),
        post("/tokenize", long + long, api_key),
        post("/tokenize", b"x" * (MIN_BODY_LIMIT_BYTES + 1), api_key),
        post("/v1/completions", long, "a wrong key"),
        post("/v1/completions", b'{"prompt": "%b", "max_tokens": -1}' % long, api_key),
        post("/v1/completions", b'{"prompt": "%b", "max_tokens": -1}' % (long + long), api_key),
        post("/v1/completions", long + long, api_key)[:-1],
        post("/admin/drain", noise, operator_key),
    ]


def send(address: tuple[str, int], data: bytes) -> None:
    with socket.create_connection(address, timeout=5) as connection, suppress(OSError):
        connection.sendall(data)
        connection.settimeout(0.02)  # Some of these are owed no answer, and leaving early is bad input too.
        connection.recv(100)


@pytest.mark.live
def test_after_a_soak_of_bad_input_on_every_port_each_nodes_memory_is_flat(start_cluster):
    cluster = start_cluster(small_fleet(2))
    supervisor = psutil.Process(cluster.nodes("scheduler")[0].pid).parent()
    processes = [supervisor, *supervisor.children(recursive=True)]
    sockets = [each for process in processes for each in process.net_connections("tcp")]
    addresses = [tuple(each.laddr) for each in sockets if each.status == psutil.CONN_LISTEN]
    inputs = bad_inputs(cluster.api_key, read_users_manifest(cluster.state / MANIFEST_FILE).operator_key)

    def soak(rounds: int) -> list[int]:
        with ThreadPoolExecutor(len(addresses)) as threads:
            list(threads.map(lambda address: [send(address, data) for data in rounds * inputs], addresses))
        return [process.memory_info().rss // MIB for process in processes]

    assert len(addresses) > 2 * len(cluster.nodes("decode") + cluster.nodes("scheduler"))
    before_mib, after_mib = soak(5), soak(25)  # Every port is sent 200 MB more.
    grown_mib = {p.pid: b - a for p, a, b in zip(processes, before_mib, after_mib, strict=True)}
    assert max(grown_mib.values()) < 2 * MIN_ALLOWANCE_BYTES // MIB, (grown_mib, cluster.nodes())
    for scheduler in cluster.nodes("scheduler"):
        eventually(lambda url=scheduler.url: serves_exactly(cluster, url))


async def test_cycles_that_nobody_has_found_are_collected_once_they_take_memory():
    def leak() -> None:
        cycle: list[object] = [b"x" * MIB]
        cycle.append(cycle)

    gc.collect()
    gc.freeze()
    gc.disable()
    try:
        GrowthWatch().keep_checking()
        process, sizes_mib = psutil.Process(), []
        for _ in range(12):
            for _ in range(25):
                leak()
            await asyncio.sleep(0.3)
            sizes_mib.append(process.memory_info().rss // MIB)
    finally:
        gc.unfreeze()
    assert max(sizes_mib) - sizes_mib[0] < 100  # Of the 300 that were leaked.


def test_a_node_that_grows_with_its_load_is_not_stopped_for_a_collection(monkeypatch):
    gc.collect()  # Garbage from earlier tests, freed midway, would cancel out the objects that this one adds.
    watch, streams, collections = GrowthWatch(), [], []
    monkeypatch.setattr(gc, "collect", lambda: collections.append(len(streams)))
    for _ in range(50):  # Each stream has about the objects and the bytes of a real one, and all take 100 MB.
        streams += [(bytearray(15_000), [[] for _ in range(70)]) for _ in range(100)]
        watch.check()
    assert not collections
