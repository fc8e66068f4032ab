"""`drain` takes a node only if it sees another that serves."""

import asyncio
from contextlib import aclosing, nullcontext
from math import inf
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from lanternfall.cluster.admin import Unreachable
from lanternfall.cluster.manifest import ClusterManifest, NodeEntry
from lanternfall.cluster.tenants.service import Listed
from lanternfall.config.errors import InputError
from lanternfall.config.models import Model
from lanternfall.config.settings import SettingsStatus
from lanternfall.config.tenants import Tenant
from lanternfall.dashboard import drain
from lanternfall.dashboard.drain import check_drain, drain_node, narrow_needs
from lanternfall.dashboard.poller import Poller
from lanternfall.protocol.node import starting_nodes
from lanternfall.records.live import RecordsStatus
from tests.cluster.live import small_fleet
from tests.dashboard.rig import answers_of

FIRST, SECOND = "us-east-scheduler-0", "us-east-scheduler-1"

CASES = {  # How many decode pods there are, which schedulers are silent, and whether the first pod may go.
    "the last pod, with a scheduler silent": (1, {FIRST}, False),
    "one of two, with a scheduler silent": (2, {FIRST}, True),
    "one of two, with nobody to say so": (2, {FIRST, SECOND}, False),
}


def poller_of(pods: int, silent: set[str]) -> aclosing[Poller]:
    async def read_manifest():
        return manifest

    async def call(url, name, body, reply_type):
        await asyncio.sleep(0)
        if url in silent:
            raise Unreachable(may_have_acted=False)
        if name == "leaving":
            leaving[url] = leaving.get(url, False) if body is None else body > 0
            return leaving[url]
        if name == "records":
            return RecordsStatus([], False)
        if name == "settings":
            return SettingsStatus(0)
        return replace(stats, regions={region: stats.regions[region] for region in body.regions})

    fleet, leaving = small_fleet(regions=1), {}
    fleet = replace(
        fleet, regions=(replace(fleet.regions[0], decode_pods=pods, schedulers=2),), controllers=0
    )
    stats = next(each for each in answers_of(fleet, 1).snapshots.values() if each.regions)
    nodes = [NodeEntry(name, role, region, 0, name) for name, role, region in starting_nodes(fleet)]
    manifest = ClusterManifest("", "", nodes, "", "", [], [], None, fleet)
    poller = Poller(Path(), manifest, read_manifest)
    poller.admin.call = call
    return aclosing(poller)


@pytest.mark.parametrize(("pods", "silent", "may_go"), CASES.values(), ids=CASES)
async def test_a_pod_is_drained_only_if_another_is_seen_to_serve(pods, silent, may_go):
    async with poller_of(pods, silent) as poller:
        if may_go:
            assert await check_drain(poller, "us-east-pod-0", force=False)
        else:
            with pytest.raises(InputError, match="last of its kind"):
                await check_drain(poller, "us-east-pod-0", force=False)


@pytest.mark.parametrize("pair", [("us-east-pod-0", "us-east-pod-1"), (FIRST, SECOND)])
async def test_two_drains_at_once_do_not_take_the_last_two(pair):
    async with poller_of(2, set()) as poller:
        checks = (check_drain(poller, name, force=False) for name in pair)
        outcomes = await asyncio.gather(*checks, return_exceptions=True)
        refused = [name for name, each in zip(pair, outcomes, strict=True) if isinstance(each, InputError)]
        assert refused
        assert len(refused) == 1 or await check_drain(poller, pair[0], force=False)  # No claim is left.


@pytest.mark.parametrize("node", ["us-east-pod-0", FIRST])
@pytest.mark.parametrize("geos", [None, ("us-east",)])
async def test_the_last_node_that_a_bound_tenant_can_use_is_not_drained(node, geos):
    async with poller_hearing({}, geos) as poller:
        with pytest.raises(InputError, match="last of its kind") if geos else nullcontext():
            await check_drain(poller, node, force=False)


async def test_the_tenants_are_listed_if_a_scheduler_of_the_last_release_names_no_bindings():
    async def call(url, operation, body, reply_type, **_):
        if operation == "tenants/list":
            return [] if body.after else [Listed(Tenant(name="acme", geos=("us-east",)), False, [])]
        return replace(stats, bindings=None)

    async with poller_hearing({}, None) as poller:
        snapshot = await poller.snapshot()
        stats = next(iter(answers_of(poller.manifest.fleet, 1).snapshots.values()))
        poller.admin.call = call
        schedulers = [node for node in poller.manifest.nodes if node.role == "scheduler"]
        assert "a scheduler in us-east" in await narrow_needs(poller, snapshot, schedulers)


@pytest.mark.parametrize("is_in_file", [True, False])
@pytest.mark.parametrize(
    ("names", "needed"),
    [(None, "abc"), (("b",), "b"), (("lora",), "a"), (("alias",), "ab"), (("c", "b"), "b"), (("a",), "a")],
)
async def test_a_bound_tenant_needs_only_the_models_that_it_may_name(names, needed, is_in_file):
    async def call(*_):
        return SimpleNamespace(needs=[], bindings=set() if is_in_file else {(("us-east",), names)})

    async with poller_hearing({}, ("us-east",) if is_in_file else None) as poller:
        snapshot, fleet = await poller.snapshot(), poller.manifest.fleet
        fleet = replace(
            fleet,
            models=(Model(name="a", adapters=("lora",)), Model(name="b"), Model(name="c")),
            aliases={"alias": {"a": 1, "b": 1, "c": 0}, "c": {"b": 1}},
            tenants=(replace(fleet.tenants[0], models=names),),
        )
        poller.manifest, poller.admin.call = replace(poller.manifest, fleet=fleet), call
        needs = await narrow_needs(poller, snapshot, poller.manifest.nodes[:1])
    assert set(needs) == {
        "a scheduler in us-east",
        *[f"a decode pod of {each} in us-east" for each in needed],
    }


def poller_hearing(heard: dict[str, set[str]], geos: tuple[str, ...] | None = None) -> aclosing[Poller]:
    """Two regions of one pod each. A scheduler in `heard` hears only the pods of those regions."""

    async def read_manifest():
        return manifest

    async def call(url, name, body=None, reply_type=None):
        if name == "records":
            return RecordsStatus([], False)
        if name == "granted":
            return {}
        if name != "glance":
            return False if name == "leaving" else SettingsStatus(0)
        regions = set(body.regions) & heard.get(url, set(views))
        return replace(snapshots[0], regions={region: views[region] for region in regions})

    fleet = small_fleet(regions=2)
    fleet = replace(
        fleet,
        regions=tuple(replace(each, decode_pods=1, schedulers=1, geo=each.name) for each in fleet.regions),
        tenants=(replace(fleet.tenants[0], geos=geos), *fleet.tenants[1:]),
        controllers=0,
    )
    snapshots = list(answers_of(fleet, 1).snapshots.values())
    views = {region: view for each in snapshots for region, view in each.regions.items()}
    nodes = [NodeEntry(name, role, region, 0, name) for name, role, region in starting_nodes(fleet)]
    manifest = ClusterManifest("", "", nodes, "", "", [], [], None, fleet)
    poller = Poller(Path(), manifest, read_manifest)
    poller.admin.call = call
    return aclosing(poller)


FAR = "eu-west-scheduler-0"
HEARD = {  # What the schedulers hear, the node to drain, and whether it may go.
    "a pod whose streams can cross a link": ({}, "us-east-pod-0", True),
    "a pod whose scheduler does not know the other region": ({FIRST: {"us-east"}}, "us-east-pod-0", False),
    "a pod that such a scheduler does not use": ({FIRST: {"us-east"}}, "eu-west-pod-0", True),
    "a scheduler beside one that hears no pod": ({FAR: set()}, FIRST, False),
    "the one that hears no pod": ({FAR: set()}, FAR, True),
    "a scheduler of a fleet with no pod": ({FIRST: set(), FAR: set()}, FIRST, True),
}


@pytest.mark.parametrize(("heard", "name", "may_go"), HEARD.values(), ids=HEARD)
async def test_a_node_is_drained_only_if_its_streams_could_use_another(heard, name, may_go):
    async with poller_hearing(heard) as poller:
        if may_go:
            assert await check_drain(poller, name, force=False)
        else:
            with pytest.raises(InputError, match="nowhere to go"):
                await check_drain(poller, name, force=False)


CUTS = {  # A scheduler, the pods that it hears of but cannot reach, the node to drain, and whether it may go.
    "the other scheduler reaches no pod": (FAR, {"us-east-pod-0", "eu-west-pod-0"}, FIRST, False),
    "the other scheduler reaches one": (FAR, {"us-east-pod-0"}, FIRST, True),
    "the other pod is out of reach": (FIRST, {"eu-west-pod-0"}, "us-east-pod-0", False),
    "the pod itself is out of reach": (FIRST, {"eu-west-pod-0"}, "eu-west-pod-0", True),
}


@pytest.mark.parametrize(("scheduler", "cut", "name", "may_go"), CUTS.values(), ids=CUTS)
async def test_a_pod_that_is_only_heard_of_is_no_heir(scheduler, cut, name, may_go):
    async def call(url, name, body=None, reply_type=None):
        reply = await uncut(url, name, body, reply_type)
        is_cut = name == "glance" and url == scheduler
        return replace(reply, unreached=list(cut & set(body.probed))) if is_cut else reply

    async with poller_hearing({}) as poller:
        uncut, poller.admin.call = poller.admin.call, call
        with nullcontext() if may_go else pytest.raises(InputError, match="nowhere to go"):
            await check_drain(poller, name, force=False)


async def test_a_pod_that_is_between_two_schedulers_is_not_called_stopped():
    async with poller_of(2, {FIRST}) as poller:
        nodes = poller.manifest.nodes
        index, pod = next((n, node) for n, node in enumerate(nodes) if node.name == "us-east-pod-0")
        nodes[index] = replace(pod, running=False)
        asyncio.get_running_loop().call_later(0.5, nodes.__setitem__, index, pod)
        assert await check_drain(poller, pod.name, force=False) == pod


@pytest.mark.parametrize(("within_s", "ordered_s"), [(None, 300.0), (5.0, 5.0)])
async def test_a_pods_streams_have_as_long_as_after_sigterm_unless_the_operator_says(within_s, ordered_s):
    async def call(url, name, body=None, reply_type=None):
        if name == "drain":
            orders.append(body)
            poller.manifest.nodes.remove(pod)
        return 300.0 if name == "drain_s" else None

    async with poller_of(2, set()) as poller:
        poller.admin.call, orders = call, []
        pod = next(node for node in poller.manifest.nodes if node.role == "decode")
        assert (await drain_node(poller, pod, within_s, force=False)).outcome == "stopped"
    assert orders == [ordered_s]


@pytest.mark.parametrize(("empty_after_s", "cut"), [(20, 0), (inf, 3)])
async def test_a_simulated_pods_streams_are_cut_if_they_found_no_room_in_all_that_time(
    monkeypatch, empty_after_s, cut
):
    async def call(url, name, body=None, reply_type=None):
        if name == "drain":
            return None
        return 3 * (clock.now_s < empty_after_s)

    async def read_manifest():
        clock.now_s += 1
        if clock.now_s == 30:
            poller.manifest.nodes.remove(pod)

    clock = SimpleNamespace(now_s=0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(drain, "time", clock)
    monkeypatch.setattr(drain, "_POLL_S", 0)
    monkeypatch.setattr(drain, "_is_leaving", AsyncMock(return_value=False))
    async with poller_of(2, set()) as poller:
        poller.admin.call, poller.refresh_manifest = call, read_manifest
        pod = next(node for node in poller.manifest.nodes if node.role == "decode")
        assert await drain_node(poller, pod, 30, force=False) == ("stopped", cut)
