"""The controller on real processes. Pods are tiny, so that a surge is a few requests a second."""

import asyncio
import json
import os
import re
import signal
import time
from collections import Counter
from http.client import HTTPException
from random import Random

import aiohttp
import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.cluster.manifest import read_manifest
from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Link, Region, Sizing
from lanternfall.protocol.reference import reply
from lanternfall_lab.emulation.events import Kill, Pause, Preempt, SetPrice
from tests.cluster.live import fetch, named

pytestmark = pytest.mark.live

FLEET = Fleet(
    name="tiny",
    regions=tuple(
        Region(name=name, cloud="aws", prefill_pods=0, decode_pods=1, schedulers=1, gates=1, max_pods=5)
        for name in ("east", "west")
    ),
    links=tuple(
        Link(source=a, target=b, reserved_gbps=10, rtt_ms=20) for a, b in [("east", "west"), ("west", "east")]
    ),
    profiles={"default": Profile(lanes=3, prefill_b_ms=1.0)},  # A prompt keeps a lane busy for half a second.
    stores=1,
    boot_s=1,
    sizing=Sizing(slot_s=2, preemptions_per_pod_hour=0),
)
PROMPT_TOKENS, REPLY_TOKENS = 500, 120
SURGE_PER_S, LULL_PER_S = 18, 2


class Clients:
    """Open-loop load, to each region in turn. Every reply is compared with the reference."""

    def __init__(self, cluster):
        self.cluster, self.per_s, self.outcomes = cluster, 0, Counter()
        self.breaks = []  # What became of each request that was broken.
        self._alphabet, self._rng = load_tokenizer(None).alphabet, Random(0)

    async def run(self):
        urls = [node.url for node in self.cluster.nodes("scheduler")]
        headers = {"Authorization": f"Bearer {self.cluster.api_key}", "X-Deadline-Ms": "60000"}
        async with (
            aiohttp.ClientSession(headers=headers, connector=aiohttp.TCPConnector(limit=0)) as session,
            asyncio.TaskGroup() as requests,
        ):
            while self.per_s:
                urls.reverse()
                requests.create_task(self._ask(session, urls[0]))
                await asyncio.sleep(1 / self.per_s)

    async def _ask(self, session, url):
        prompt = [self._rng.randrange(1000, 50_000) for _ in range(PROMPT_TOKENS)]
        body = {"model": "lanternfall", "prompt": prompt, "max_tokens": REPLY_TOKENS, "stream": True}
        body |= {"ignore_eos": True, "return_token_ids": True}
        async with session.post(f"{url}/v1/completions", json=body) as response:
            lines = (await response.text()).splitlines()
        events = [json.loads(line[6:]) for line in lines if line.startswith("data: {")]
        tokens = [t for event in events for c in event.get("choices", []) for t in c.get("token_ids") or []]
        expected = reply(np.array(prompt, np.uint32), self._alphabet, REPLY_TOKENS, ignore_eos=True)[0]
        exact = "data: [DONE]" in lines and tokens == list(expected)
        outcome = "refused" if response.status == 429 else "exact" if exact else "broken"
        self.outcomes[outcome] += 1
        if outcome == "broken":
            right = "right" if tokens == list(expected[: len(tokens)]) else "WRONG"
            self.breaks.append(
                f"{time.time():.3f} {url}: {response.status}, {len(tokens)} {right} tokens, then {lines[-2:]}"
            )

    def pods(self, region=None):
        return [node for node in self.cluster.nodes(region=region) if node.role in ("prefill", "decode")]

    def names(self, region=None):
        return {pod.name for pod in self.pods(region)}

    def terms(self):
        """Each term of leadership so far, with its leader's region."""
        logs = {r: self.cluster.state / f"logs/controller-{n}.log" for n, r in enumerate(FLEET.region_named)}
        return sorted(
            (int(term), r)
            for r, log in logs.items()
            for term in re.findall(r"in term (\d+)", log.read_text())
        )

    async def until(self, condition, what):
        give_up_at_s = time.monotonic() + 90
        while not condition():
            assert time.monotonic() < give_up_at_s, f"{what}: {[p.name for p in self.pods()]} {self.outcomes}"
            await asyncio.sleep(0.25)

    async def happen(self, event):
        return await asyncio.to_thread(self.cluster.apply, event)


@pytest.fixture
async def clients(start_cluster, request):
    fleet, sizer = getattr(request, "param", (FLEET, "dpp"))
    clients = Clients(start_cluster(fleet, sizer=sizer))
    clients.per_s = LULL_PER_S
    load = asyncio.create_task(clients.run())
    yield clients
    clients.per_s = 0
    await load
    assert clients.outcomes["exact"] and not clients.outcomes["broken"], (clients.outcomes, clients.breaks)
    assert clients.cluster.violations() == 0


# With room for a second surge, one region's quota could not hold the whole load. And a region keeps its pods if its
# requests miss, as a few do here whenever the machine is busy. So the defaults are tested in virtual time.
BEST_EFFORT = replace(FLEET, sizing=replace(FLEET.sizing, surge_share=0, miss_share_in_a_minute=0.5))


@pytest.mark.parametrize("clients", [(BEST_EFFORT, "dpp")], indirect=True, ids=["best-effort"])
async def test_pods_follow_a_surge_then_a_price_spike_then_a_lull_and_no_stream_breaks(clients):
    clients.per_s = SURGE_PER_S
    await clients.until(lambda: min(len(clients.pods(r)) for r in FLEET.region_named) >= 2, "a surge")
    await clients.happen(SetPrice(region="east", factor=2.8))
    await clients.until(lambda: len(clients.pods("east")) == 1 and len(clients.pods("west")) >= 3, "a spike")
    clients.per_s = LULL_PER_S
    await clients.until(lambda: len(clients.pods()) == 2, "a lull")


async def test_clients_see_nothing_of_a_leader_paused_or_killed_and_a_lost_pod_is_replaced_once(clients):
    await clients.until(lambda: clients.terms() and clients.outcomes["exact"] >= 5, "a leader")
    _, first = clients.terms()[-1]
    await clients.happen(Pause(role="controller", region=first, for_s=12))  # Twice the lease.
    [lost] = await clients.happen(Preempt(region="east", notice_s=20))
    await clients.until(lambda: clients.names("east") - {lost}, "a replacement")
    replaced = clients.names() - {lost}
    term, second = clients.terms()[-1]
    assert second != first
    await clients.happen(Kill(role="controller", region=second, for_s=2))
    await clients.until(lambda: clients.terms()[-1][0] > term, "a third leader")
    await asyncio.sleep(2 * FLEET.sizing.slot_s)
    assert clients.names() == replaced and len(replaced) == 2
    assert not clients.outcomes["refused"]


async def test_clients_see_nothing_of_every_controller_dying_and_a_lost_pod_is_replaced_once(clients):
    await clients.until(lambda: clients.outcomes["exact"] >= 5, "serving")
    await clients.happen(Kill(role="controller", count=2, for_s=2))
    [lost] = await clients.happen(Preempt(region="east", notice_s=20))
    await clients.until(lambda: clients.names("east") - {lost}, "a replacement")
    replaced = clients.names() - {lost}
    await clients.happen(Pause(role="controller", count=2, for_s=8))  # Longer than the lease.
    await asyncio.sleep(14)
    assert clients.names() == replaced and len(replaced) == 2
    assert not clients.outcomes["refused"]


@pytest.mark.parametrize("clients", [(replace(FLEET, boot_s=5), "fixed")], ids=["fixed"], indirect=True)
async def test_no_pod_leaks_or_is_launched_twice_whenever_the_cloud_is_killed(clients):
    cluster, processes = clients.cluster, set()

    def rented():
        """Each pod's state by name, or nothing while the cloud is down. It notes the processes too."""
        processes.update((pod.name, pod.pid) for pod in clients.pods())
        manifest = read_manifest(cluster.path)
        try:
            listing = json.loads(fetch(cluster, f"{manifest.world}/admin/listing", {}, manifest.operator_key))
        except (OSError, HTTPException):
            return {}
        return {name: state for (name, *_), state in listing["instances"]}

    def kill_the_cloud():
        os.kill(named(cluster, "world").pid, signal.SIGKILL)

    def settled_without(lost):
        states = rented()
        return (
            lost not in states and list(states.values()) == ["running"] * 2 and clients.names() == {*states}
        )

    await clients.until(lambda: rented() and clients.terms() and clients.outcomes["exact"] >= 5, "a leader")
    [east] = await clients.happen(Preempt(region="east", notice_s=15))
    kill_the_cloud()  # With a notice running, and as the order for a replacement is on its way.
    await clients.until(lambda: "booting" in rented().values(), "an order")
    kill_the_cloud()
    await clients.until(lambda: len({*rented()} & clients.names("east") - {east}) == 1, "a replacement")
    kill_the_cloud()
    await clients.until(lambda: settled_without(east), "the east")

    [west] = await clients.happen(Preempt(region="west", notice_s=0))
    kill_the_cloud()  # Perhaps before the machine has been told.
    await clients.until(lambda: settled_without(west), "the west")
    await asyncio.sleep(FLEET.sizing.slot_s * 2)
    assert settled_without(west)
    assert len(processes) == len(dict(processes)) == 4, processes
    children = psutil.Process(cluster.process.pid).children()
    assert {child.pid for child in children} == {node.pid for node in cluster.nodes()}
