"""`lanternfall front` before a live cluster. Run this file to count the streams that it saves, and its CPU time."""

import asyncio
import os
import signal
import subprocess
import sys
import time
from contextlib import contextmanager
from random import Random

import aiohttp
import psutil
import pytest
from msgspec.structs import replace

from lanternfall_lab.emulation.live_cluster import Cluster
from tests.cluster.bare import hold_ports
from tests.cluster.live import eventually, patient_fleet, serves_exactly, small_fleet
from tests.cluster.stock_load import EndlessStream, stock_load

pytestmark = [pytest.mark.live, pytest.mark.filterwarnings("ignore:deprecated")]


def with_two_schedulers(fleet):
    return replace(fleet, stores=1, controllers=0, regions=(replace(fleet.regions[0], schedulers=2),))


@contextmanager
def front(port, *words):
    command = [sys.executable, "-m", "lanternfall", "front", f"--port={port}", *words]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline(), "it exited"
            yield process
        finally:
            process.kill()


def test_a_stock_stream_outlasts_a_kill_a_freeze_and_the_fronts_own_replacement(start_cluster):
    cluster = start_cluster(with_two_schedulers(patient_fleet()))
    first, second = cluster.nodes("scheduler")
    for node in first, second:
        eventually(lambda node=node: serves_exactly(cluster, node.url))
    url = f"http://127.0.0.1:{(port := hold_ports([0]))}"
    with front(port, first.url, second.url) as old:
        stream = EndlessStream(url, cluster.api_key)
        stream.read_exactly(5)
        os.kill(first.pid, signal.SIGKILL)
        stream.read_exactly(30)
        eventually(lambda: serves_exactly(cluster, first.url))
        os.kill(second.pid, signal.SIGSTOP)
        with front(port, "--replace", second.url, first.url):
            assert eventually(lambda: serves_exactly(cluster, url))
            stream.read_exactly(200)
            assert old.poll() is None
            stream.close()
            assert old.wait(60) == 0


@pytest.mark.parametrize("url", ["127.0.0.1:8000", "http://127.0.0.1:99999", "http://127.0.0.1:1,"])
def test_a_bad_url_is_refused_in_one_line(url):
    done = subprocess.run(
        [sys.executable, "-m", "lanternfall", "front", url], capture_output=True, timeout=120
    )
    assert (done.returncode, done.stderr.count(b"\n")) == (2, 1)


async def count_events(url, key, per_s, seconds):
    """Returns the number of events in each of so many replies of 300 tokens."""

    async def ask():
        body = {"prompt": rng.choices(range(1000, 9000), k=300), "max_tokens": 300, "ignore_eos": True}
        await asyncio.sleep(rng.uniform(0, seconds))
        async with session.post(f"{url}/v1/completions", json=body | {"stream": True}) as response:
            stream = await response.read()
            assert stream.endswith(b"[DONE]\n\n"), stream[-200:]
            return stream.count(b"data: ")

    rng, connector = Random(), aiohttp.TCPConnector(limit=2000)
    async with aiohttp.ClientSession(
        headers={"Authorization": f"Bearer {key}"}, connector=connector
    ) as session:
        return await asyncio.gather(*(ask() for _ in range(per_s * seconds)))


def measure():
    url = f"http://127.0.0.1:{(port := hold_ports([0]))}"
    with Cluster.start(with_two_schedulers(small_fleet(1))) as cluster:
        urls = [node.url for node in cluster.nodes("scheduler")]
        for per_s in (100,) * 3:
            with front(port, ",".join(urls)) as process:
                before_s = sum(psutil.Process(process.pid).cpu_times()[:2])
                events = asyncio.run(count_events(url, cluster.api_key, per_s, 40))
                cpu_ms = 1000 * (sum(psutil.Process(process.pid).cpu_times()[:2]) - before_s) / len(events)
                print(
                    f"{per_s}/s: {cpu_ms:.2f} ms and {sum(events) / len(events):.0f} events a reply",
                    flush=True,
                )
        for target, fault in [(urls[0], signal.SIGKILL), (url, signal.SIGKILL), (url, signal.SIGSTOP)] * 3:
            eventually(lambda: serves_exactly(cluster, urls[0]))
            victim = cluster.nodes("scheduler")[0].pid
            with front(port, *urls), stock_load([target], cluster.api_key, 20, 600) as tally:
                time.sleep(6)
                os.kill(victim, fault)
            if fault == signal.SIGSTOP:
                os.kill(victim, signal.SIGCONT)
            counts = (
                f"{len(tally.is_good)} exact, {len(tally.errors)} errors, gap {tally.longest_gap_s:.2f} s"
            )
            print("front" if target == url else "direct", fault.name, counts, flush=True)


if __name__ == "__main__":
    measure()
