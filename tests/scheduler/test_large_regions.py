"""A region of 1,440 servers, as one scheduler sees it."""

from random import Random

import msgspec
from msgspec.structs import replace

from lanternfall.config.loader import load_fleet
from lanternfall.link.pacer import Pacer
from lanternfall.protocol.control import Load, Summary
from lanternfall.protocol.node import Member
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import Urgency
from lanternfall.scheduler.routing.plan import RoutingRequest
from lanternfall.scheduler.routing.planner import JointPlanner
from lanternfall.scheduler.routing.scoring import OverlapScores
from lanternfall.scheduler.state.decode_pool import CurrentRole
from lanternfall.scheduler.state.pods import ClusterState, PodState
from lanternfall.scheduler.state.prefix_index import PrefixIndex
from lanternfall_lab.fuzz.run import cpu_limit
from lanternfall_lab.native.clock import Clock
from lanternfall_lab.sim.host import Host

FLEET = load_fleet("servers")


def load_of(number, decode_fill=0.0, memory_fill=0.0):
    lanes = int(not decode_fill)
    queue = 0.1, 0.0  # A batch is about to end, and nothing waits.
    name = f"us-east-pod-{number}"
    return Load(name, 1, True, True, lanes, lanes, *queue, decode_fill, memory_fill, 1.0, 0, 0, 0, 0)


def planner_with_a_pool(decode_fill, memory_fill):
    cluster_state = ClusterState(FLEET, "us-east")
    loads = [load_of(n, decode_fill, memory_fill) if n < 360 else load_of(n) for n in range(1440)]
    pods = [cluster_state.report(cluster_state.local, load, 0.0) for load in loads]
    for _ in range(40):  # The share of idle servers is smoothed.
        cluster_state.rank(cluster_state.local, pods)
    return JointPlanner(cluster_state, Random(0))


def routing_for(tokens):
    request = Request("id", "default", bytes(4 * tokens), b"", b"", 300, 0.0, 600.0)
    return RoutingRequest(request, tokens, b"", FLEET.ttft_s("default", tokens), Urgency.NEW, set(), 300)


def test_a_long_prompt_does_not_spend_its_offers_on_servers_that_only_just_seem_to_have_room():
    planner, routing = planner_with_a_pool(0.9, 0.89), routing_for(64_000)
    for pod in planner.cluster_state.local.decode_pool:  # As in a burst, before the pool has grown.
        pod.load = replace(pod.load, memory_fill=0.89)
    first = planner.cluster_state.pods[planner.plan(routing).route[0].pod]
    assert first.current_role is CurrentRole.DECODE
    routing.avoid.add(first.name)
    assert planner.cluster_state.pods[planner.plan(routing).route[0].pod].current_role is CurrentRole.STANDBY


def test_a_full_pool_is_not_searched_whole_and_overflows_to_several_servers(monkeypatch):
    planner, looks, has_room = planner_with_a_pool(0.9, 0.89), [], PodState.has_room
    for pod in planner.cluster_state.local.light_decoders:
        pod.decode_fill = 1.0
    monkeypatch.setattr(PodState, "has_room", lambda pod, tokens: looks.append(pod) or has_room(pod, tokens))
    decoders = {planner.plan(routing_for(8000)).route[0].pod for _ in range(30)}
    assert len(looks) < 30 * 100
    assert len(decoders) > 3


def test_a_scheduler_can_inform_all_the_schedulers_of_two_remote_cells():
    pods = 2 * FLEET.cell_pods + 11 * 12  # A cell at its quota, and a few pods of each other model.
    size_bytes = len(msgspec.msgpack.encode(Summary(1, [load_of(n) for n in range(pods)], [], [])))
    host = Host(Member("me", "scheduler", "us-east", 1), Clock(), None, Random(0))
    followers, summaries_per_s = 2 * FLEET.regions[1].schedulers / FLEET.cells_in("eu-west"), 2.5
    assert Pacer(host, FLEET, "eu-west", print).bytes_per_s > size_bytes * followers * summaries_per_s


def test_the_smallest_context_window_follows_the_pods_that_come_and_go():
    cluster_state = ClusterState(FLEET, "us-east")
    cluster_state.report(cluster_state.local, replace(load_of(0), window_tokens=32_000), 0.0)
    cluster_state.report(cluster_state.local, load_of(1), 0.0)
    assert cluster_state.window_tokens() == 32_000
    cluster_state.report(cluster_state.local, replace(load_of(1), window_tokens=8000), 0.0)
    assert cluster_state.window_tokens() == 8000
    restarted = cluster_state.report(
        cluster_state.local, replace(load_of(1), incarnation=2, window_tokens=16_000), 0.0
    )
    assert cluster_state.window_tokens() == 16_000
    cluster_state.drop(restarted)
    assert cluster_state.window_tokens() == 32_000


def key_of(number):
    return Random(number).randbytes(8)


def test_the_caches_of_35000_pods_are_all_followed():
    cluster_state = ClusterState(FLEET, "us-east")
    with cpu_limit(10):
        pods = [cluster_state.report(cluster_state.local, load_of(number), 0.0) for number in range(35_000)]
    for number, pod in enumerate(pods):
        cluster_state.prefix_index.note(pod.number + number % 2, key_of(number), b"")
    cluster_state.prefix_index.apply()
    for number, pod in enumerate(pods):
        assert OverlapScores(cluster_state, key_of(number)).blocks == {pod: 1}


def test_long_churn_neither_fills_the_prefix_index_nor_credits_a_pod_with_anothers_keys():
    cluster_state = ClusterState(FLEET, "us-east")
    cluster_state.prefix_index = index = PrefixIndex(4000)
    steady, steady_keys = cluster_state.report(cluster_state.local, load_of(0), 0.0), Random(0).randbytes(800)
    index.note(steady.number, steady_keys, b"")
    for incarnation in range(1, 40_000):
        pod = cluster_state.report(cluster_state.local, replace(load_of(1), incarnation=incarnation), 0.0)
        index.note(pod.number + incarnation % 2, key_of(incarnation), b"")
        if incarnation % 100 == 0:
            index.apply()
            older = b"".join([key_of(incarnation - back) for back in range(1, 200)])
            assert pod not in OverlapScores(cluster_state, older).blocks
            assert OverlapScores(cluster_state, key_of(incarnation)).blocks == {pod: 1}
    assert pod.number < 1000
    for at in range(0, len(steady_keys), 8):
        assert OverlapScores(cluster_state, steady_keys[at : at + 8]).blocks == {steady: 1}
