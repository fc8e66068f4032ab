"""Leaders manage one region's pods through a model of the API server, whose faults a seed draws.

Its watches lag, are too old or break, and reorder the events of different objects, as a real server's two watches
may. It restarts, and its calls are slow or lose their answers. `WATCH_SEEDS=2000` runs more seeds.
"""

import asyncio
import os
from collections import defaultdict
from contextlib import suppress
from copy import deepcopy
from datetime import UTC, datetime
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lanternfall.protocol.sizing import LaunchOrder
from lanternfall.providers import kubernetes, kubernetes_api
from lanternfall.providers.kubernetes import RegionPool
from lanternfall.providers.kubernetes_api import ApiFailure, Mirror, Place, is_terminating
from tests.cluster.live import small_fleet

FLEET = replace(small_fleet(2), boot_s=10**6)
REGION = replace(FLEET.regions[0], max_pods=1000)
TEMPLATE = {"apiVersion": "v1", "kind": "PodTemplate", "metadata": {"name": "pod", "uid": "1"}}
TEMPLATE["template"] = {"spec": {"containers": []}}
SEEDS = range(int(os.environ.get("WATCH_SEEDS", 25)))


class Server:
    def __init__(self, rng: Random) -> None:
        self.rng, self.now, self.is_calm, self.is_down, self.restarts = rng, 0.0, False, False, 0
        self.objects = defaultdict(dict, podtemplates={"pod": TEMPLATE})
        self.log, self.oldest = [], 0
        self.doomed = set()  # The pods that were ended, evicted or lost, or whose Nodes are going.
        self.tainted_at, self.wrongs = {}, []

    def put(self, kind: str, body: dict, event: str = "MODIFIED") -> None:
        body = deepcopy(body)
        body["metadata"]["resourceVersion"] = str(len(self.log) + 1)
        self.objects[kind][body["metadata"]["name"]] = body
        if event == "DELETED":
            del self.objects[kind][body["metadata"]["name"]]
        self.log.append((kind, event, body))

    async def travel(self) -> None:
        for _ in range(1 if self.is_calm else self.rng.choice((1, 1, 1, 3, 10, 200))):
            await asyncio.sleep(0)
        if not self.is_calm and (self.is_down or self.rng.random() < 0.02):
            raise ApiFailure(0, "no answer")

    async def call(self, act):
        await self.travel()
        answer = deepcopy(act())
        await self.travel()
        return answer

    def found(self, kind: str, name: str) -> dict:
        if name not in self.objects[kind]:
            raise ApiFailure(404, "not found")
        return self.objects[kind][name]

    async def get(self, kind, name):
        return await self.call(lambda: self.found(kind, name))

    async def snapshot(self, kind, labels):
        return await self.call(lambda: (list(self.objects[kind].values()), str(len(self.log))))

    async def watch(self, kind, labels, version, take):
        at, restarts = int(version), self.restarts
        while True:
            await self.travel()
            if at < self.oldest or restarts != self.restarts:
                raise ApiFailure(410 if at < self.oldest else 0, "the watch has ended")
            batch, at = [each for each in self.log[at:] if each[0] == kind], len(self.log)
            turn = {body["metadata"]["name"]: self.rng.random() for _, _, body in batch}
            for _, event, body in sorted(batch, key=lambda each: turn[each[2]["metadata"]["name"]]):
                take(event, deepcopy(body))
                await self.travel()

    async def create(self, kind, body):
        def act():
            if body["metadata"]["name"] in self.objects[kind]:
                raise ApiFailure(409, "it exists")
            self.put(kind, body, "ADDED")

        await self.call(act)

    async def patch(self, kind, name, body):
        def act():
            if body["metadata"]["resourceVersion"] != self.found(kind, name)["metadata"]["resourceVersion"]:
                raise ApiFailure(409, "it has changed")
            self.put(kind, body | {"metadata": {"name": name}})

        await self.call(act)

    async def delete(self, kind, name):
        await self.call(lambda: self.evict(self.found(kind, name)))

    def evict(self, pod: dict) -> None:
        if pod["metadata"]["name"] not in self.doomed:
            self.wrongs.append(f"{pod['metadata']['name']} was deleted for no reason")
        deletion = {"deletionTimestamp": "soon", "deletionGracePeriodSeconds": 10**6}
        self.put("pods", pod | {"metadata": pod["metadata"] | deletion})

    def strike(self) -> None:
        """Does one thing, as the cluster or its cloud would."""
        rng, pods = self.rng, self.objects["pods"]
        name = rng.choice(sorted(pods)) if pods else ""
        match rng.choices(("boot", "evict", "lose", "taint", "compact", "restart"), (8, 1, 2, 1, 1, 1))[0]:
            case "boot" if name and "nodeName" not in pods[name]["spec"]:
                status = {"conditions": [{"type": "Ready", "status": "True"}]}
                self.put("pods", pods[name] | {"spec": {"nodeName": name}, "status": status})
            case "evict" if name:
                self.doomed.add(name)
                self.evict(pods[name])
            case "lose" if name:
                self.doomed.add(name)
                self.put("pods", pods[name], "DELETED")
            case "taint" if name and "nodeName" in pods[name]["spec"] and name not in self.tainted_at:
                self.doomed.add(name)
                self.tainted_at[name] = self.now
                at = datetime.fromtimestamp(self.now, UTC).isoformat()
                metadata = {
                    "name": name,
                    "deletionTimestamp": at,
                    "managedFields": [{"time": at, "fieldsV1": {"f:spec": {"f:taints": {}}}}],
                }
                self.put(
                    "nodes", {"metadata": metadata, "spec": {"taints": [{"key": "karpenter.sh/disrupted"}]}}
                )
            case "compact":
                self.oldest = len(self.log)
            case "restart":
                self.is_down, self.restarts = True, self.restarts + 1
        self.is_down &= rng.random() < 0.7


async def wrongs_of(seed: int, monkeypatch) -> list[str]:
    server = Server(rng := Random(seed))
    monkeypatch.setattr(kubernetes, "time", SimpleNamespace(time=lambda: server.now))
    monkeypatch.setattr(kubernetes_api, "_RELIST_S", 0)
    pools = [RegionPool(server, Place(), FLEET, REGION, lambda: server.now) for _ in range(2)]
    rounds, term, accepted = {}, 1, set()

    async def lead(pool: RegionPool, term: int, launches: list, terminations: list) -> None:
        with suppress(ApiFailure):
            await pool.round(term, launches, terminations)
        accepted.update(each.order.name for each in pool.instances)
        server.wrongs += [
            f"{name} ended as {how}" for name, how in pool.endings.items() if name not in server.doomed
        ]
        for name, at_s in pool.reclaimed_at_s.items():
            if at_s > server.tainted_at[name] + REGION.preemption_notice_s:
                server.wrongs.append(f"{name} was given too late a deadline")

    for step in range(150):
        server.now += 1
        server.strike()
        term += rng.random() < 0.05  # The last leader's round goes on.
        if (pool := pools[term % 2]) not in rounds or rounds[pool].done():
            launches = [
                LaunchOrder(f"pod-{step}-{n}", REGION.name, "decode", True) for n in range(rng.randrange(3))
            ]
            terminations = [each.order.name for each in pool.instances if rng.random() < 0.03]
            server.doomed.update(terminations)
            if pool in rounds:
                rounds[pool].result()
            rounds[pool] = asyncio.create_task(lead(pool, term, launches, terminations))
        for _ in range(rng.choice((5, 30, 100))):
            await asyncio.sleep(0)

    server.is_calm = True
    await asyncio.gather(*rounds.values())
    for _ in range(4):
        for _ in range(300):
            await asyncio.sleep(0)
        await lead(pool, term, [], [])
    for each in pools:
        each.close()
    pods, listed = server.objects["pods"], {each.order.name: each.state for each in pool.instances}
    staying = {name for name, pod in pods.items() if not is_terminating(pod)}
    assert accepted
    checks = {
        "runs, and is not counted on": staying - {name for name in listed if listed[name] != "noticed"},
        "is counted on, and does not run": {name for name in listed if listed[name] != "noticed"} - staying,
        "stays on a Node that is going": {
            n for n in staying if pods[n]["spec"].get("nodeName") in server.tainted_at
        },
        "vanished with no ending": accepted - listed.keys() - pool.endings.keys(),
    }
    return server.wrongs + [f"{name} {what}" for what, names in checks.items() for name in names]


@pytest.mark.parametrize("seed", SEEDS)
async def test_no_pod_is_ended_without_cause_and_the_listing_comes_true(seed, monkeypatch):
    assert not await wrongs_of(seed, monkeypatch)


@pytest.mark.parametrize("bug", ["trusts a lagging watch", "ignores deletions"])
async def test_a_planted_bug_is_found(bug, monkeypatch):
    read, take = Mirror.read, Mirror._take
    if bug == "ignores deletions":
        monkeypatch.setattr(Mirror, "_take", lambda self, event, changed: take(self, "MODIFIED", changed))
    else:
        monkeypatch.setattr(Mirror, "read", lambda self, expected: read(self))
    for seed in range(100):
        if await wrongs_of(seed, monkeypatch):
            return
    pytest.fail("no seed found it")
