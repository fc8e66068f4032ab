"""A model that has only a few servers in a region, and clients far from them."""

from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.protocol.serving import Offer
from lanternfall.protocol.sizing import Drain
from lanternfall.scheduler.routing.planner import JointPlanner
from lanternfall.scheduler.state.pods import ClusterState
from tests.scheduler.rig import Rig, pod_of
from tests.scheduler.test_large_regions import FLEET, load_of, routing_for

SERVER = {"engine": "server", "lanes": 1, "memory_bytes": 516 * 10**9, "fabric_bytes_per_s": 1e11}


def planner_of(loads, at="us-east"):
    cluster_state = ClusterState(FLEET, at)
    region = cluster_state.regions["us-east"]
    cluster_state.rank(region, [cluster_state.report(region, load, 0.0) for load in loads])
    return JointPlanner(cluster_state, Random(0))


def queued(number, queued_s, slack_s):
    return replace(load_of(number), queued_s=queued_s, slack_s=slack_s)


def test_a_short_prompt_finds_the_one_server_whose_long_queue_it_may_overtake():
    loads = [load_of(0, 0.9), *[queued(n, 2.0, 0.0) for n in range(1, 5)], queued(5, 9.0, 3.0)]
    assert planner_of(loads).plan(routing_for(1500)).route[-1].pod == "us-east-pod-5"


@pytest.mark.parametrize(("decode_fill", "is_taken"), [(0.6, True), (0.9, False)])
def test_the_server_on_standby_takes_a_long_prompt_unless_the_pool_is_nearly_full(decode_fill, is_taken):
    loads = [load_of(0, decode_fill), load_of(1), *[queued(n, 9.0, 0.0) for n in range(2, 7)]]
    assert (planner_of(loads).plan(routing_for(20_000)) is not None) == is_taken


def only_in_the_second_region(servers, rtt_ms=40):
    rig = Rig(decode=6, regions=2, rtt_ms=rtt_ms, **SERVER)
    for host, _ in rig.world.pods():
        if host.me.region == "r0" or int(host.me.name.rpartition("-")[2]) >= servers:
            rig.cluster.kill(host.me.name)
    rig.run_for(5)
    return rig


def test_a_short_prompt_is_on_time_from_the_far_side_of_the_world():
    rig = only_in_the_second_region(6, rtt_ms=300)
    offers = []
    rig.tamper = lambda sender, to, message: (
        (isinstance(message, Offer) and offers.append(message)) or message
    )
    rig.ask(500)
    rig.finish()
    assert {offer.urgency.name for offer in offers} == {"NEW"}


def test_a_short_prompt_from_afar_names_three_more_servers_to_try():
    loads = [load_of(0, 0.9), *[queued(n, 0.1 * n, 3.0) for n in range(1, 6)]]
    plan = planner_of(loads, "us-west").plan(routing_for(1500))
    assert len({plan.route[-1].pod, *plan.alternates}) == 4


def test_streams_of_another_region_leave_a_server_that_has_dropped_out_of_the_decode_pool():
    rig, clients = only_in_the_second_region(6), []
    for number in range(300):
        clients.append(rig.ask(4000 * (number % 2) + 100, 1200 if number % 10 == 0 else 500))
        rig.run_for(0.06)
    lasting = clients[::10]
    assert len({pod_of(client) for client in lasting}) > 1
    rig.run_for(25)
    assert len({pod_of(client) for client in lasting if not client.outcome}) == 1
    rig.finish()


def test_a_models_only_server_in_a_large_region_lends_its_streams_slack_to_a_long_prompt():
    rig = only_in_the_second_region(1)
    for _ in range(30):
        rig.ask(2000, 1500, region="r1")
        rig.run_for(0.5)
    rig.run_for(5)
    client = rig.ask(20_000, region="r1")
    began_s = rig.clock.now_s
    rig.run_for(8)
    assert client.deliveries_s[0] - began_s < rig.cluster.config.fleet.ttft_s("default", 20_000)


def test_the_streams_of_a_pool_that_the_controller_closes_are_computed_again_only_near_its_end():
    rig = Rig(decode=1, regions=2, **SERVER)
    short, long = rig.ask(500, 400), rig.ask(500, 2500)
    rig.run_for(2)
    assert pod_of(short) == pod_of(long) == "r0-pod-0"
    host = rig.cluster.hosts["r0-pod-0"]
    host.run(host.node.on_message, ("r0-scheduler-0", Drain(1, 45.0, None, "another")))
    rig.finish()
    assert (pod_of(short), pod_of(long)) == ("r0-pod-0", "r1-pod-0")
