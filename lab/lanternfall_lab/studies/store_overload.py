"""Asks more of a store of five nodes than its links can carry, and reports whether it kept its majority.

    python -m lanternfall_lab.studies.store_overload --resumed 0.07
    python -m lanternfall_lab.studies.store_overload --link-mbps 5
    python -m lanternfall_lab.studies.store_overload --quota-mbps 5

The fleet is that of `settling_afar`, with a connection for each node. By default it has a seventh of the target's
requests, and its links have a seventh of the store's quota. `--resumed` of the requests are looked up by another
scheduler, as a resume does. The links are narrow for `--seconds`, and the load then goes on for `--after`.
With `--quota-mbps` the store's quota is narrow instead, so that its queues are in its own nodes.
"""

import argparse
import asyncio
import gc
import logging
import multiprocessing
import random
import re
import tempfile
import time
from collections import Counter, deque
from contextlib import AsyncExitStack, ExitStack, suppress
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import uvloop
from nats.aio.client import Client

from lanternfall.cluster.local.layout import read_secret
from lanternfall.cluster.manifest import StoreAccess, read_manifest
from lanternfall.cluster.store.quota import PUBLISHED_FILE
from lanternfall.protocol.node import ClusterConfig, Member, Node, store_regions
from lanternfall.records.facts import RequestRef, Resumes
from lanternfall.records.live import live_records
from lanternfall.records.service import Records
from lanternfall.runtime.node import CONTROL_TABLE
from lanternfall.runtime.process import allow_many_files, write_atomically
from lanternfall.runtime.rpc import SocketIO
from lanternfall.runtime.store import RelayedConnection, StoreAway, StoreConnection, Table
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.captured import TICK_MS, Traffic, write
from lanternfall_lab.studies.settling_afar import FULL_SIZE, Meter, Players, hosting_fleet, set_links

_REPORT_S, _CALM_S = 10.0, 20.0
_KINDS = ("appends", "empty commits", "questions", "reads", "messages read", "kB read", "kB appended")
_TROUBLES = {
    "routes closed": "Router connection closed",
    "new leaders": "new stream leader",
    "quorums lost": "NO quorum",
}
_NO_STORE: Any = None


class Crowd(Players):
    def __init__(self, cluster: Cluster, disks: Path, options: argparse.Namespace) -> None:
        super().__init__(cluster, disks, options)
        self._counts = multiprocessing.RawArray("d", len(self.processes) * len(_KINDS))

    def counts(self) -> Any:
        """Returns what all have asked of the store, in the order of `_KINDS`."""
        return np.array(self._counts).reshape(-1, len(_KINDS)).sum(axis=0)

    def _count_calls(self, number: int) -> None:
        send, take = Client._send_publish, Client._process_msg

        def count(kind: str, amount: float = 1) -> None:
            self._counts[number * len(_KINDS) + _KINDS.index(kind)] += amount

        def counted_send(client: Client, subject: str, reply: str, body: bytes, *rest: Any) -> Any:
            if not subject.startswith("$"):
                count("appends")
                count("kB appended", len(body) / 1000)
            else:
                count(
                    "reads" if "DIRECT" in subject else "empty commits" if "PURGE" in subject else "questions"
                )
            return send(client, subject, reply, body, *rest)

        def counted_take(
            client: Client, sid: int, subject: bytes, reply: bytes, body: bytes, head: Any
        ) -> Any:
            count("messages read")
            count("kB read", (len(body) + len(head or b"")) / 1000)
            return take(client, sid, subject, reply, body, head)

        Client._send_publish, Client._process_msg = counted_send, counted_take  # type: ignore[method-assign, assignment]

    async def _play(self, number: int, members: list[Member]) -> None:
        self._count_calls(number)
        region = members[0].region.removeprefix("played-")
        distances = [FULL_SIZE.rtt_s(region, each) for each in store_regions(FULL_SIZE)]
        access = StoreAccess([self._stores[distances.index(min(distances))]], self._secret, None)
        config = ClusterConfig(self._fleet, self._secret, np.arange(1, dtype=np.uint32))
        nodes: dict[str, Records] = {}
        async with AsyncExitStack() as stack, asyncio.TaskGroup() as group:
            for me in members:
                await stack.enter_async_context((main := access.connection(FULL_SIZE.stores)).kept())
                connection = RelayedConnection(main, self._secret, None)
                node = Node(io := SocketIO(me, config, _NO_STORE, self._members), config)
                nodes[me.name] = live_records(node, connection, self._disks / me.name)
                await io.open(node, "127.0.0.1")
                group.create_task(nodes[me.name].run())
            recorders = [each.recorder for each in nodes.values() if each.recorder]
            while not self.began_s.value:
                self.is_ready[number] = all(each.is_caught_up for each in recorders)
                await asyncio.sleep(0.1)
            if schedulers := {each.name: nodes[each.name] for each in members if each.role == "scheduler"}:
                group.create_task(self._serve(number, schedulers))
            while True:
                self.unshipped_bytes[number] = sum(each.unshipped_bytes for each in recorders)
                await asyncio.sleep(1)

    async def _serve(self, number: int, schedulers: dict[str, Records]) -> None:
        options, begun = self._options, 0
        rate = options.rate / len(FULL_SIZE.regions) / options.schedulers
        traffics = {
            records: Traffic(Resumes.SAME_REPLY, [name], 100 * number + place)
            for place, (name, records) in enumerate(schedulers.items())
        }
        recent, everyone = deque[RequestRef](maxlen=1000), list(traffics)
        async with asyncio.TaskGroup() as group:
            while True:
                before, begun = begun, int(rate * (time.monotonic() - self.began_s.value))
                for records, traffic in traffics.items():
                    traffic.begin(begun - before, now_ms := records.clock.now_ms())
                    write(records.writer, facts := traffic.due(now_ms), lambda: None)
                    for fact in (each for each in facts if not each.step):
                        recent.append(fact.request)
                        if random.random() < options.resumed:
                            group.create_task(
                                random.choice(everyone).views.view(random.choice(recent), _never)
                            )
                await asyncio.sleep(TICK_MS / 1000)


def _never(_: object) -> bool:
    """As for a resume that nothing has overtaken."""
    return False


def _troubles(cluster: Cluster) -> Counter[str]:
    text = "".join(path.read_text() for path in cluster.state.glob("logs/*.nats.log"))
    return Counter({name: len(re.findall(line, text)) for name, line in _TROUBLES.items()})


def _set_quotas(cluster: Cluster, mbps: float) -> None:
    for disk in cluster.state.glob("disks/store-*"):
        write_atomically(disk / PUBLISHED_FILE, b"%d" % (mbps * 1e6 / 8))


async def _keep_writing(connection: StoreConnection, delays_s: list[float]) -> None:
    """Notes how long each small write took, with its retries, as a lease's would."""
    while True:
        began_s = time.monotonic()
        while True:
            with suppress(StoreAway):
                await Table(connection, CONTROL_TABLE).put(f"probe-{connection.name}", b"")
                break
            await asyncio.sleep(0.2)
        delays_s.append(time.monotonic() - began_s)
        await asyncio.sleep(0.5)


async def watch(cluster: Cluster, crowd: Crowd, options: argparse.Namespace) -> bool:
    secret, meter, delays_s = read_secret(cluster.state / "secret"), Meter(), list[float]()
    stores = [StoreAccess([each], secret, None).connection(5) for each in read_manifest(cluster.path).stores]
    servers = [psutil.Process(each.pid) for each in cluster.nodes("store")]
    async with AsyncExitStack() as stack, asyncio.TaskGroup() as group:
        while not all(crowd.is_ready):
            await asyncio.sleep(0.5)
        crowd.began_s.value = time.monotonic()
        for connection in stores:
            await stack.enter_async_context(connection.kept())
        probes = [group.create_task(_keep_writing(each, delays_s)) for each in stores]
        narrow = _set_quotas if options.quota_mbps else set_links
        changes = {_CALM_S: options.quota_mbps or options.link_mbps, _CALM_S + options.seconds: 10_000}
        counts, at_s, calm = crowd.counts(), 0.0, Counter[str]()
        while at_s < _CALM_S + options.seconds + options.after:
            if at_s == _CALM_S:
                calm = _troubles(cluster)
            if at_s in changes:
                await asyncio.to_thread(narrow, cluster, changes[at_s])
            await asyncio.sleep(crowd.began_s.value + (at_s := at_s + _REPORT_S) - time.monotonic())
            before, counts = counts, crowd.counts()
            print(
                f"{at_s:.0f} s: {len(delays_s)} small writes, the slowest in {max(delays_s, default=0):.1f} s.",
                f"Recorders hold {sum(crowd.unshipped_bytes) / 1e6:.0f} MB. NATS {meter.read(servers)}.",
                dict(_troubles(cluster) - calm) if calm else "",
                "Each second:",
                ", ".join(
                    f"{n / _REPORT_S:.0f} {kind}" for kind, n in zip(_KINDS, counts - before, strict=True)
                ),
                flush=True,
            )
            delays_s.clear()
        for probe in probes:
            probe.cancel()
    return not (_troubles(cluster) - calm)["quorums lost"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rate", type=float, default=3000)
    parser.add_argument("--schedulers", type=int, default=10, help="In each region.")
    parser.add_argument("--resumed", type=float, default=0)
    parser.add_argument("--link-mbps", type=float, default=40)
    parser.add_argument("--quota-mbps", type=float, default=0)
    parser.add_argument("--seconds", type=int, default=60, help="A multiple of 10.")
    parser.add_argument("--after", type=int, default=30)
    parser.add_argument("--state", type=Path, help="Keeps the cluster's disks and logs there.")
    parser.set_defaults(live_gib=2)
    options = parser.parse_args()
    logging.disable(logging.WARNING)
    allow_many_files()
    Traffic(Resumes.NEVER, [])  # The players share what this loads.
    gc.freeze()
    with Cluster.start(hosting_fleet(), options.state) as cluster, ExitStack() as stack:
        crowd = Crowd(cluster, Path(stack.enter_context(tempfile.TemporaryDirectory())), options)
        for process in crowd.processes:
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        raise SystemExit(not uvloop.run(watch(cluster, crowd, options)))


if __name__ == "__main__":
    main()
