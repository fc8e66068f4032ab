"""The Kubernetes provider, against an API test server for each of two regions."""

import asyncio
import time
from copy import deepcopy
from types import SimpleNamespace

import kmock
import pytest
from msgspec.structs import replace

from lanternfall.config.pools import Pool
from lanternfall.protocol.sizing import LaunchOrder, Listing
from lanternfall.providers import kubernetes, kubernetes_api
from lanternfall.providers.kubernetes import AWAIT_FENCE_S, KubernetesProvider
from tests.api.rig import eventually
from tests.cluster.live import small_fleet
from tests.deploy.api_server import NAMESPACE, SERVERS, TEMPLATES, api_server

FLEET = small_fleet(2)  # Each region's quota is two pods.


def order(number: int, region: str = "us-east", spot: bool = True) -> LaunchOrder:
    return LaunchOrder(f"{region}-pod-{number}", region, "decode", spot)


class Leader:
    def __init__(self, places: dict, term: int, fleet=FLEET) -> None:
        self.term, self.now_s, self.listing = term, 0.0, None
        node = SimpleNamespace(
            config=SimpleNamespace(fleet=fleet), io=SimpleNamespace(now_s=lambda: self.now_s)
        )
        self.provider = KubernetesProvider(places, node)

    def ask(self, *launches: LaunchOrder, end: str | None = None) -> None:
        for each in launches:
            self.provider.launch(self.term, each)
        if end:
            self.provider.terminate(self.term, end)
        self.provider.ask_listing(self.term, lambda listing: setattr(self, "listing", listing))

    async def settle(self, *launches: LaunchOrder, end: str | None = None) -> Listing:
        """Gives the orders once, and then as many rounds as it takes for all that follows from them."""
        for first in (True, False, False, False):
            await eventually(self.has_caught_up)
            self.ask(*launches, end=end) if first else self.ask()
            await eventually(lambda: not self.provider._rounds)
        return self.listing

    def has_caught_up(self) -> bool:
        return all(
            pool.pods.objects == {name: kubernetes_api.outline_of(pod) for name, pod in server.pods().items()}
            for pool in self.provider._pools.values()
            if pool.pods.is_following and not (server := SERVERS[pool._place.server]).watch_lags
        )

    async def wait_a_while(self) -> None:
        await self.settle()
        self.now_s += 2 * FLEET.sizing.slot_s + 1
        await self.settle()

    @property
    def states(self) -> dict[str, str]:
        return {instance.order.name: instance.state for instance in self.listing.instances}


async def relisted(server) -> None:
    """The second list of Nodes begins only once the first has been taken in."""
    enough = server.node_lists + 2
    await eventually(lambda: server.node_lists >= enough)


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    monkeypatch.setattr(kubernetes_api, "_RELIST_S", 0.05)
    async with (
        api_server("us-east", tmp_path) as (east, here),
        api_server("eu-west", tmp_path) as (west, there),
    ):

        async def lead(term: int) -> Leader:
            leader = Leader({"us-east": here, "eu-west": there}, term)
            await leader.settle()
            return leader

        yield SimpleNamespace(east=east, west=west, lead=lead, places={"us-east": here})


async def test_an_order_becomes_one_pod_in_its_region_and_its_name_is_never_used_again(rig):
    leader = await rig.lead(1)
    await leader.settle(order(0), order(1, "eu-west", spot=False))
    await leader.settle(order(0))
    assert rig.east.pods()["us-east-pod-0"]["spec"]["nodeSelector"] == {"market": "spot"}
    assert rig.west.pods()["eu-west-pod-1"]["metadata"]["labels"]["lanternfall/rented"] == "on-demand"
    rig.east.set_ready("us-east-pod-0")
    await leader.settle()
    assert leader.states == {"us-east-pod-0": "running", "eu-west-pod-1": "booting"}

    await leader.settle(end="us-east-pod-0")
    assert "deletionTimestamp" in rig.east.pods()["us-east-pod-0"]["metadata"]
    rig.east.remove("us-east-pod-0")
    assert (await leader.settle(order(0))).endings == {"us-east-pod-0": "ended"}
    assert not rig.east.pods()


async def test_quiet_rounds_list_nothing_until_the_watch_is_too_old_or_the_server_restarts(rig):
    leader = await rig.lead(1)
    await leader.settle(order(0), order(1))
    lists = rig.east.pod_lists
    rig.east.set_ready("us-east-pod-0")
    await leader.settle()
    assert (rig.east.pod_lists, leader.states["us-east-pod-0"]) == (lists, "running")
    rig.east.shown.clear()
    rig.east.set_ready("us-east-pod-1")
    await leader.settle()
    assert rig.east.pod_lists > lists and leader.states["us-east-pod-1"] == "running"
    rig.east.down = True
    assert not (await leader.settle()).endings
    rig.east.remove("us-east-pod-0")
    rig.east.down = False
    assert (await leader.settle()).endings == {"us-east-pod-0": "preempted"}


async def test_rounds_with_no_news_read_the_book_only_now_and_then(rig):
    leader = await rig.lead(1)
    await leader.settle(order(0))
    rig.east.held["get", "configmaps"] = release = asyncio.Event()
    release.set()
    await leader.settle()
    assert rig.east.held
    leader.now_s += 6
    await leader.settle()
    assert not rig.east.held


async def test_a_pod_that_only_another_leader_has_seen_is_not_taken_for_lost(rig):
    lagging = await rig.lead(1)
    await eventually(lambda: lagging.provider._pools["us-east"].pods.is_following)
    rig.east.watch_lags = True
    other = Leader({n: p._place for n, p in lagging.provider._pools.items()}, 2)
    await other.settle()
    await other.settle(order(0))
    lagging.term = 3
    assert not (await lagging.settle()).endings
    assert lagging.states == {"us-east-pod-0": "booting"}


async def test_a_pod_that_is_lost_while_the_watch_lags_is_not_made_again(rig):
    leader = await rig.lead(1)
    rig.east.watch_lags = True
    await leader.settle(order(0))
    rig.east.remove("us-east-pod-0")
    await leader.settle()
    assert not rig.east.pods()
    rig.east.watch_lags = False
    assert (await leader.settle()).endings == {"us-east-pod-0": "preempted"}


async def test_without_the_right_to_watch_only_a_round_lists_pods(rig):
    rig.east.allows_watch = False
    leader = await rig.lead(1)
    lists = rig.east.pod_lists
    await leader.settle(order(0))
    await relisted(rig.east)
    assert rig.east.pod_lists - lists <= 4 and leader.states == {"us-east-pod-0": "booting"}


async def test_a_book_too_large_for_a_config_map_is_compressed_and_plain_again_once_it_fits(rig, monkeypatch):
    monkeypatch.setattr(kubernetes, "_MAX_PLAIN_BYTES", 150)
    await (await rig.lead(1)).settle(order(0), order(1))
    book = rig.east.objects[kmock.resource("", "v1", "configmaps"), NAMESPACE, "pod-book"]
    assert not book["data"]["book"]
    monkeypatch.setattr(kubernetes, "_MAX_PLAIN_BYTES", 10_000)
    assert len((await rig.lead(2)).states) == 2
    assert "us-east-pod-1" in book["data"]["book"] and not book["binaryData"]["packed"]


async def test_an_eviction_is_a_notice_and_then_a_preemption(rig):
    leader = await rig.lead(1)
    await leader.settle(order(0))
    rig.east.evict("us-east-pod-0")
    await leader.settle()
    assert leader.states == {"us-east-pod-0": "noticed"}
    rig.east.remove("us-east-pod-0")
    assert (await leader.settle()).endings == {"us-east-pod-0": "preempted"}
    assert not rig.east.pods()


@pytest.mark.parametrize(
    ("taint", "market", "is_notice"),
    [
        ("karpenter.sh/disrupted", "spot", True),
        ("karpenter.sh/disrupted", "on-demand", False),
        ("aws-node-termination-handler/spot-itn", "spot", True),
        ("aws-node-termination-handler/rebalance-recommendation", "spot", False),
        ("cloud.google.com/impending-node-termination", "on-demand", True),
        ("node.kubernetes.io/unschedulable", "spot", False),
    ],
)
async def test_a_nodes_taint_puts_its_pods_under_notice_with_a_deadline_that_stands(
    rig, taint, market, is_notice
):
    leader, going, staying = await rig.lead(1), "us-east-pod-0", "us-east-pod-1"
    await leader.settle(order(0), order(1))
    rig.east.place(going, "a", taint, labels={"karpenter.sh/capacity-type": market})
    rig.east.place(staying, "b")
    await relisted(rig.east)
    await leader.settle()
    assert leader.states == {going: "noticed" if is_notice else "booting", staying: "booting"}
    assert ("deletionTimestamp" in rig.east.pods()[going]["metadata"]) == is_notice
    leader.now_s += 10
    left_s = FLEET.region_named["us-east"].preemption_notice_s - 12
    listing = await leader.settle()
    assert (listing.notices, listing.troubles) == ({going: left_s} if is_notice else {}, ())


async def test_a_plan_of_karpenters_is_no_notice(rig):
    leader, pod = await rig.lead(1), "us-east-pod-0"
    await leader.settle(order(0))
    rig.east.place(pod, "a", "karpenter.sh/disrupted", is_deleted=False)
    await relisted(rig.east)
    await leader.settle()
    assert leader.states == {pod: "booting"} and "deletionTimestamp" not in rig.east.pods()[pod]["metadata"]


@pytest.mark.parametrize("reads", [False, True])
async def test_a_watch_that_is_always_refused_is_tried_ever_more_seldom(monkeypatch, reads):
    async def refuse(*_):
        raise kubernetes_api.ApiFailure(403, "no `watch`")

    async def pause(seconds):
        pauses.append(seconds)
        await sleep(0)

    api, pauses, sleep = (
        SimpleNamespace(snapshot=lambda *_: sleep(0, ([], "1")), watch=refuse),
        [],
        asyncio.sleep,
    )
    monkeypatch.setattr(
        kubernetes_api, "asyncio", SimpleNamespace(sleep=pause, create_task=asyncio.create_task)
    )
    monkeypatch.setattr(kubernetes_api, "_RELIST_S", 1.0)
    mirror = kubernetes_api.Mirror(api, "pods", {}, dict)
    while len(pauses) < 6:
        await mirror.read() if reads else mirror.keep_following()
        await sleep(0)
    mirror.close()
    assert pauses[:6] == ([0, 1, 3, 7, 15, 15] if reads else [1, 2, 4, 8, 16, 16])


async def test_a_taint_that_was_lifted_while_nodes_could_not_be_watched_ends_no_pod(rig):
    leader, pod = await rig.lead(1), "us-east-pod-0"
    await leader.settle(order(0))
    rig.east.place(pod, "a", "karpenter.sh/disrupted")
    await relisted(rig.east)  # No round runs meanwhile, as on a standby.
    rig.east.hides_nodes = True
    rig.east.place(pod, "a")
    await relisted(rig.east)
    (trouble,) = (await leader.settle()).troubles
    assert leader.states == {pod: "booting"} and "notices in us-east go unseen" in trouble
    rig.east.hides_nodes = False
    await relisted(rig.east)
    assert not (await leader.settle()).troubles


async def test_a_taint_that_is_seen_late_gives_its_pods_only_the_time_that_is_left(rig):
    leader, pod = await rig.lead(1), "us-east-pod-0"
    await leader.settle(order(0))
    rig.east.hides_nodes = True
    await relisted(rig.east)
    rig.east.place(pod, "a", "karpenter.sh/disrupted")
    leader.now_s += 10
    rig.east.hides_nodes = False
    await relisted(rig.east)
    assert (await leader.settle()).notices[pod] <= FLEET.region_named["us-east"].preemption_notice_s - 10


async def test_a_new_leader_times_a_notice_from_the_writing_of_its_taint(rig):
    old, pod = await rig.lead(1), "us-east-pod-0"
    await old.settle(order(0))
    rig.east.place(pod, "a", "karpenter.sh/disrupted", age_s=10)
    new = await rig.lead(2)
    await eventually(lambda: new.provider._pools["us-east"].reclaimed_nodes.objects)
    assert (await new.settle()).notices[pod] <= FLEET.region_named["us-east"].preemption_notice_s - 12


async def test_a_look_at_the_nodes_in_an_earlier_term_shortens_no_notice(rig):
    leader, pod = await rig.lead(1), "us-east-pod-0"
    await leader.settle(order(0))
    leader.now_s, leader.term = 3600, 3
    rig.east.place(pod, "a", "karpenter.sh/disrupted")
    await relisted(rig.east)
    assert (await leader.settle()).notices[pod] == FLEET.region_named["us-east"].preemption_notice_s - 2


async def test_a_machine_that_is_lost_ends_the_pod_that_boots_on_it_but_not_one_that_may_still_serve(rig):
    leader, serving, booting = await rig.lead(1), "us-east-pod-0", "us-east-pod-1"
    await leader.settle(order(0), order(1))
    rig.east.set_ready(serving)
    await leader.settle()
    for pod in (serving, booting):
        rig.east.place(pod, "a", "node.kubernetes.io/unreachable")
    await relisted(rig.east)
    listing = await leader.settle()
    assert (leader.states, listing.endings, listing.notices) == (
        {serving: "running"},
        {booting: "preempted"},
        {},
    )


async def test_each_way_of_not_getting_a_pod_is_named(rig, monkeypatch):
    leader, rig.west.quota_pods = await rig.lead(1), 0
    await leader.settle(order(0), order(1), order(2), order(3, "eu-west"))
    rig.east.set_status("us-east-pod-0", phase="Failed")
    rig.east.set_status(
        "us-east-pod-1", phase="Pending", conditions=[{"type": "PodScheduled", "status": "False"}]
    )
    await leader.settle()
    assert leader.states == {"us-east-pod-1": "booting"}
    monkeypatch.setattr(kubernetes, "time", SimpleNamespace(time=lambda: time.time() + 3600))
    await leader.settle()
    assert leader.states == {"us-east-pod-1": "booting"}  # A wall clock proves nothing.
    leader.now_s += 150
    assert (await leader.settle()).endings == {
        "us-east-pod-0": "boot-failure",
        "us-east-pod-1": "stock-out",
        "us-east-pod-2": "quota",  # The fleet file's,
        "eu-west-pod-3": "quota",  # and the namespace's.
    }


async def test_a_changed_template_replaces_pods_one_at_a_time_and_only_if_new_ones_start(rig):
    leader, first, second = await rig.lead(1), "us-east-pod-0", "us-east-pod-2"
    await leader.settle(order(0))
    (owner,) = rig.east.pods()[first]["metadata"]["ownerReferences"]
    assert (owner["uid"], owner["controller"]) == ("the-template", True)  # Or `kubectl drain` would refuse.
    rig.east.set_ready(first)
    await leader.wait_a_while()
    assert leader.states == {first: "running"}

    def change_template(version: str) -> None:
        rig.east.objects[TEMPLATES, NAMESPACE, "pod"].patch(template={"metadata": {"labels": {"v": version}}})

    change_template("bad")
    await leader.wait_a_while()
    await leader.settle(order(1))
    await leader.wait_a_while()
    rig.east.set_status("us-east-pod-1", phase="Failed")
    await leader.settle()
    rig.east.remove("us-east-pod-1")
    await leader.wait_a_while()
    assert leader.states == {first: "noticed"}
    assert "deletionTimestamp" not in rig.east.pods()[first]["metadata"]

    change_template("good")
    await leader.settle(order(2))
    rig.east.set_ready(second)
    await leader.wait_a_while()
    assert leader.states == {second: "running"}
    rig.east.remove(first)

    await leader.settle(order(3))
    rig.east.set_ready("us-east-pod-3")
    change_template("at the quota")
    await leader.wait_a_while()
    assert leader.states == {second: "noticed", "us-east-pod-3": "running"}
    await leader.wait_a_while()
    await leader.wait_a_while()  # The last one stays while the other drains.
    assert list(leader.states) == ["us-east-pod-3"]


async def test_a_pod_that_never_started_does_not_hold_up_its_mended_template(rig):
    leader = await rig.lead(1)
    await leader.settle(order(0))
    rig.east.objects[TEMPLATES, NAMESPACE, "pod"].patch(template={"metadata": {"labels": {"v": "2"}}})
    await leader.wait_a_while()
    assert leader.listing.endings == {"us-east-pod-0": "boot-failure"}


async def test_a_pod_that_never_started_goes_with_its_template(rig):
    leader = await rig.lead(1)
    await leader.settle(order(0))
    del rig.east.objects[TEMPLATES, NAMESPACE, "pod"]
    await leader.wait_a_while()
    assert leader.listing.endings == {"us-east-pod-0": "boot-failure"}


async def test_a_model_with_no_template_fails_only_its_own_pods(rig):
    leader = await rig.lead(1)
    rig.places["us-east"].templates["coder"] = "missing"
    listing = await leader.settle(replace(order(0), model="coder"), order(1))
    assert (listing.endings, listing.unseen) == ({"us-east-pod-0": "boot-failure"}, ())
    assert list(rig.east.pods()) == ["us-east-pod-1"]


async def leader_of_pools(rig, reserved: int) -> Leader:
    pools = Pool(name="own", market="reserved", pods=reserved), Pool(name="l4", market="spot")
    region = replace(FLEET.region_named["us-east"], pools=pools, max_pods=6)
    for pool in pools:
        template = deepcopy(rig.east.objects[TEMPLATES, NAMESPACE, "pod"].raw)
        template["template"]["spec"]["nodeSelector"] = {"gpu": pool.name}
        rig.east.objects[TEMPLATES, NAMESPACE, f"pod.{pool.name}"] = template
    leader = Leader(rig.places, 1, replace(FLEET, regions=(region,)))
    await leader.settle()
    return leader


async def test_each_pool_has_its_own_template_and_its_markets_nodes(rig):
    leader = await leader_of_pools(rig, reserved=1)
    await leader.settle(own := order("own-0", spot=False), rented := order("l4-1"))
    assert {name: pod["spec"]["nodeSelector"] for name, pod in rig.east.pods().items()} == {
        own.name: {"gpu": "own"},
        rented.name: {"gpu": "l4", "market": "spot"},
    }
    for name in rig.east.pods():
        rig.east.set_ready(name)
    rig.east.objects[TEMPLATES, NAMESPACE, "pod.l4"].patch(template={"metadata": {"labels": {"v": "2"}}})
    await leader.wait_a_while()
    assert leader.states == {own.name: "running", rented.name: "noticed"}


async def start(rig, leader: Leader, *names: str, fails: bool = False) -> None:
    for each in map(order, names):
        await leader.settle(each)
        rig.east.set_status(each.name, phase="Failed") if fails else rig.east.set_ready(each.name)
        await leader.settle()
        if fails:
            rig.east.remove(each.name)
    await leader.wait_a_while()


async def change_pool(rig, leader: Leader, pool: str) -> None:
    rig.east.objects[TEMPLATES, NAMESPACE, f"pod.{pool}"].patch(template={"metadata": {"labels": {"v": "2"}}})
    await leader.wait_a_while()


async def test_one_pools_broken_template_ends_no_pod_because_another_pool_serves(rig):
    leader = await leader_of_pools(rig, reserved=1)
    await start(rig, leader, "own-0", "l4-1")
    await change_pool(rig, leader, "l4")
    await start(rig, leader, "l4-2", fails=True)
    assert leader.states == {"us-east-pod-own-0": "running", "us-east-pod-l4-1": "noticed"}


async def test_a_reserved_pools_broken_template_costs_one_pod_though_rented_pods_stand_in(rig):
    leader = await leader_of_pools(rig, reserved=2)
    await start(rig, leader, "own-0", "own-1")
    await change_pool(rig, leader, "own")
    await start(rig, leader, "l4-2")
    rig.east.remove("us-east-pod-own-0")
    await start(rig, leader, "own-3", fails=True)
    await start(rig, leader, "l4-4")
    assert leader.listing.endings == {"us-east-pod-own-0": "ended", "us-east-pod-own-3": "boot-failure"}


async def test_a_failure_that_was_made_good_long_ago_does_not_stop_a_full_pools_upgrade(rig):
    leader = await leader_of_pools(rig, reserved=1)
    await start(rig, leader, "own-0", fails=True)
    await start(rig, leader, "own-1")
    await change_pool(rig, leader, "own")
    await leader.wait_a_while()
    assert leader.listing.endings.get("us-east-pod-own-1") == "ended"


async def test_a_deposed_leaders_orders_have_no_effect_and_it_learns_why(rig):
    old = await rig.lead(1)
    await old.settle(order(0))
    new = await rig.lead(2)
    assert (await old.settle(order(1), end="us-east-pod-0")).term == 2
    await new.settle()
    assert (new.states, list(rig.east.pods())) == ({"us-east-pod-0": "booting"}, ["us-east-pod-0"])


async def test_a_write_that_was_on_its_way_when_the_leader_changed_is_refused(rig):
    old = await rig.lead(1)
    release = rig.east.held["patch", "configmaps"] = asyncio.Event()
    old.ask(order(0))
    await eventually(lambda: not rig.east.held)
    new = await rig.lead(2)
    release.set()
    await eventually(lambda: not old.provider._rounds)
    assert ((await new.settle()).instances, rig.east.pods()) == ([], {})


async def test_a_pod_that_a_deposed_leader_makes_late_is_deleted(rig):
    old = await rig.lead(1)
    release = rig.east.held["create", "pods"] = asyncio.Event()
    old.ask(order(0))
    await eventually(lambda: not rig.east.held)
    new = await rig.lead(2)
    await new.settle(end="us-east-pod-0")
    rig.east.remove("us-east-pod-0")
    release.set()
    await eventually(rig.east.pods)
    await new.settle()
    assert "deletionTimestamp" in rig.east.pods()["us-east-pod-0"]["metadata"]


async def test_a_region_that_stays_away_delays_a_new_leader_but_does_not_stop_the_others_growing(rig):
    await (await rig.lead(1)).settle(order(0, "eu-west"))
    rig.west.down = True
    new = await rig.lead(2)
    assert new.listing is None
    new.now_s += AWAIT_FENCE_S + 1
    assert list((await new.settle(order(1))).quotes) == ["us-east"]
    assert new.listing.unseen == ("eu-west",) and "rented or ended in eu-west (503" in new.listing.troubles[0]
    rig.west.down = False
    await new.settle(order(2, "eu-west"))  # Ordered in ignorance of the pod that is there.
    assert new.states == {"us-east-pod-1": "booting", "eu-west-pod-0": "booting"}
    assert not new.listing.unseen


async def test_a_pod_that_outlasts_its_grace_period_holds_up_neither_a_successor_nor_an_upgrade(rig):
    leader = await rig.lead(1)
    await leader.settle(order(0), order(1))
    rig.east.evict("us-east-pod-0")
    await leader.settle()
    leader.now_s += 300
    assert not (await leader.settle()).endings
    rig.east.set_ready("us-east-pod-1")
    leader.now_s += 11
    assert (await leader.settle()).endings == {"us-east-pod-0": "preempted"}
    await leader.settle(order(2))
    rig.east.set_ready("us-east-pod-2")
    rig.east.objects[TEMPLATES, NAMESPACE, "pod"].patch(template={"metadata": {"labels": {"new": "yes"}}})
    await leader.wait_a_while()
    assert sorted(leader.states.values()) == ["noticed", "running"]


async def test_a_long_listing_has_its_time_for_each_page(monkeypatch):
    async def slowly(kind, labels, chunk_size=None):
        assert chunk_size
        for number in range(3):
            skipped_s.append(400)
            await asyncio.sleep(0.01)
            yield number

    loop, skipped_s, api = asyncio.get_running_loop(), [], kubernetes_api.Api(kubernetes_api.Place())
    monkeypatch.setattr(kubernetes_api, "_CALL_S", 500)

    class Listing:
        resourceVersion = "7"

        def __init__(self, *arguments, **options):
            self.items = slowly(*arguments, **options)

        def __aiter__(self):
            return self.items

    api._client = SimpleNamespace(list=Listing)
    monkeypatch.setattr(loop, "time", lambda: time.monotonic() + sum(skipped_s))
    assert await api.snapshot("pods", {}) == ([0, 1, 2], "7")
