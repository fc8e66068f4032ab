"""Streams whose pods are in another region. Clients come to `b`, and only `a` has pods."""

from collections import Counter
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Link, Region
from lanternfall.config.quotas import LinkQuotas
from lanternfall.config.settings import KNOWS_GEOS, KNOWS_POOLS
from lanternfall.link.trunk.relay import DIRECT
from lanternfall.protocol.node import ClusterConfig, Node
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall.protocol.serving import Attach, Cancel, Declined, DeclineReason, Replay
from lanternfall.protocol.trunks import FromRelay, ToRelay, TrunkBatch
from lanternfall.runtime.cores import Cores
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.fuzz.traffic import Ask
from lanternfall_lab.sim.cluster import VirtualCluster
from lanternfall_lab.sim.connections import Connections
from tests.scheduler.rig import Rig, pod_of, stall_s, text

CALLER = "b-scheduler-2"  # It is a relay of neither trunk.
NEAR, FAR = "b-scheduler-0", "a-scheduler-1"
STANDBY = "b-scheduler-1", "a-scheduler-2"


def fleet_of(pods=4, schedulers=3, rtt_ms=255, gbps=20):
    b = Region(name="b", geo="b", cloud="any", prefill_pods=0, decode_pods=0, schedulers=schedulers)
    return Fleet(
        name="pair",
        regions=(replace(b, name="a", geo="a", decode_pods=pods, schedulers=3), b),
        links=tuple(
            Link(source=one, target=other, reserved_gbps=gbps, rtt_ms=rtt_ms) for one, other in ("ab", "ba")
        ),
        profiles={"default": Profile()},
        controllers=0,
    )


def stage_of(fleet=None, *, has_trunks=True, older=()):
    stage = Stage(fleet := fleet or fleet_of(), Cores())
    stage.network.connections = Connections(fleet, stage.clock)
    if not has_trunks:
        stage.cluster.go_without_trunks()
    for host in map(stage.cluster.hosts.get, older):
        host.me, host.trunk_end = replace(host.me, fleet_digest=KNOWS_GEOS + KNOWS_POOLS), None
        for kind in ToRelay, TrunkBatch, FromRelay:
            host.node.handlers.pop(kind, None)
    stage.run_for(6)
    return stage


def ask(stage, tokens=200, scheduler=CALLER, **more):
    prompt = text(300, stage.clients.seen["requests"])
    return stage.clients.send(Ask(0.0, "b", "default", prompt, tokens, scheduler=scheduler, **more))


def finish(stage):
    while stage.clients.open:
        stage.run_for(0.1)
    assert (stage.clients.breaches, stage.world.limit_violations) == ([], 0)


def path_of(stage):
    return stage.cluster.hosts[CALLER].trunk_end.choosers["a"].path


def crossings(*, has_trunks):
    """For 400 requests at 12 schedulers and 24 pods: the new connections, and the messages for each."""
    stage = stage_of(fleet_of(pods=24, schedulers=12, rtt_ms=80), has_trunks=has_trunks)
    connections, rng = stage.network.connections, Random(0)
    stage.run_for(4)
    dials, idle = connections.counts["dials"], -connections.counts["messages"]
    stage.run_for(4)
    idle += (before := connections.counts["messages"])
    for _ in range(400):
        ask(stage, 120, f"b-scheduler-{rng.randrange(12)}")
        stage.run_for(0.02)
    messages = connections.counts["messages"] - before - 2 * idle
    finish(stage)
    return connections.counts["dials"] - dials, messages / 400


def test_what_crosses_a_link_does_not_grow_with_its_streams():
    opened, messages = crossings(has_trunks=True)
    assert opened < 10 and messages < 4
    opened, messages = crossings(has_trunks=False)
    assert opened > 100 and messages > 10


@pytest.mark.parametrize("relay", [NEAR, FAR])
@pytest.mark.parametrize("fault", ["kill", "vanish", "freeze"])
def test_a_relays_failure_only_delays_its_streams(relay, fault):
    stage = stage_of()
    scheduler, clients = stage.cluster.hosts[CALLER].node, []
    assert path_of(stage) == (NEAR, FAR)
    for step in range(40):  # So that offers, grants, first tokens and last ones are all on their way.
        clients.append(ask(stage, 10 + 5 * step))
        stage.run_for(0.1)
        if step == 25 and fault == "freeze":
            stage.faults.pause([relay], 2.5)
        elif step == 25:
            stage.cluster.kill(relay, silently=fault == "vanish")
        assert not any(pod.is_deaf or not pod.up for pod in scheduler.fleet_state.pods.values())
    assert len(path_of(stage)) == 2 and relay not in path_of(stage)
    finish(stage)
    served = [client for client in clients if client.outcome != "busy"]  # A first token may now be too late.
    assert served[:22] == clients[:22] and len(served) >= (40 if fault == "kill" else 28)
    assert {client.outcome for client in served} == {"length"}
    assert max(map(stall_s, served)) < 1.3 and scheduler.counters.failovers == 0
    assert stage.network.connections.open(of_pods=True) == 0


def test_a_scheduler_goes_back_to_the_first_trunk_once_that_answers():
    stage = stage_of()
    client = ask(stage, 800)
    stage.run_for(1)
    stage.faults.pause([FAR], 2)
    stage.run_for(2)
    assert path_of(stage) == STANDBY
    stage.run_for(12)
    assert path_of(stage) == (NEAR, FAR) and not client.outcome
    finish(stage)


def test_streams_go_directly_if_no_relay_answers():
    stage = stage_of(fleet_of(rtt_ms=80))
    client = ask(stage)
    stage.run_for(1)
    stage.faults.pause([NEAR, STANDBY[0]], 30)
    finish(stage)
    assert path_of(stage) == DIRECT and stall_s(client) < 2


def test_a_cut_link_is_not_taken_for_a_failed_relay():
    stage = stage_of()
    ask(stage, 400)
    stage.run_for(1)
    stage.network.cut |= {("a", "b"), ("b", "a")}
    stage.run_for(4)
    assert path_of(stage) == (NEAR, FAR)
    stage.network.cut.clear()
    finish(stage)


def test_a_collapsed_link_makes_a_scheduler_dial_only_one_pod_now_and_then():
    stage = stage_of(fleet_of(pods=12, rtt_ms=80))
    for _ in range(40):
        ask(stage, 1500)
        stage.run_for(0.05)
    stage.run_for(1)
    for pair in "ab", "ba":
        stage.network.set_capacity(*pair, 1e-5)
    stage.run_for(14)
    assert stage.network.connections.open(of_pods=True) <= 4


def test_streams_go_directly_if_both_far_relays_die():
    stage = stage_of(fleet_of(rtt_ms=80))
    client = ask(stage)
    stage.run_for(1)
    stage.cluster.store.down = set(stage.cluster.store.regions)  # So that they stay listed.
    batches = stage.sent["TrunkBatch"]
    for name in FAR, STANDBY[1]:
        stage.cluster.kill(name)
    finish(stage)
    assert path_of(stage) == DIRECT and stall_s(client) < 2 and stage.sent["TrunkBatch"] - batches < 100


@pytest.mark.parametrize("rtt_ms", [80, 255])
@pytest.mark.parametrize("relays", [(NEAR, STANDBY[0]), (FAR, STANDBY[1]), (FAR, STANDBY[0])])
@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_the_loss_of_both_trunks_soon_after_a_links_stall_is_a_short_pause(fault, relays, rtt_ms):
    stage = stage_of(fleet_of(rtt_ms=rtt_ms))
    stage.cluster.store.down = set(stage.cluster.store.regions)  # So that they stay listed.
    ask(stage, 600)
    stage.run_for(1)
    stage.network.cut |= {("a", "b"), ("b", "a")}
    stage.run_for(1.2)
    stage.network.cut.clear()
    stage.run_for(3)
    client = ask(stage)
    stage.run_for(1.5)
    if fault == "freeze":
        stage.faults.pause(list(relays), 30)
    else:
        for name in relays:
            stage.cluster.kill(name)
    finish(stage)
    assert client.outcome == "length" and stall_s(client) < 2


@pytest.mark.parametrize(
    ("survivor", "others"),
    [
        *((n, []) for n in range(3)),
        pytest.param(
            2,
            ["a-scheduler-0"],
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="No node that it asks answers."
            ),
        ),
    ],
)
def test_a_pod_that_freezes_with_both_far_relays_does_not_hide_the_direct_path(survivor, others):
    cluster, received = bare_cluster(fleet_of(pods=3, rtt_ms=80))
    clock, hosts = cluster.clock, cluster.hosts
    for name in FAR, STANDBY[1], *others, *(f"a-pod-{n}" for n in range(3) if n != survivor):
        hosts[name].pause()
    for n in range(3):
        hosts[CALLER].send(f"a-pod-{n}", Cancel(n))
    clock.run_until(5)
    assert received == [Cancel(survivor)]


@pytest.mark.parametrize(
    ("fault", "relays"),
    [
        ("kill", [FAR]),
        ("freeze", [FAR]),
        ("kill", [FAR, STANDBY[1]]),
        ("freeze", [FAR, STANDBY[1]]),
        ("freeze", [NEAR, STANDBY[0]]),
    ],
)
def test_a_claim_comes_once_and_at_once_though_relays_of_an_idle_trunk_have_failed(fault, relays):
    cluster, received = bare_cluster(fleet_of(rtt_ms=80))
    for name in relays:
        cluster.kill(name) if fault == "kill" else cluster.hosts[name].pause()
    cluster.hosts[CALLER].send("a-pod-0", claim := Attach(1, "request", 0, claim=True))
    for until_s in 3.25, 10:
        cluster.clock.run_until(until_s)
        assert received == [claim]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="On a full link, each would be one more dial.")
def test_so_do_further_claims_while_both_trunks_are_frozen():
    cluster, received = bare_cluster(fleet_of(rtt_ms=80))
    for name in FAR, STANDBY[1]:
        cluster.hosts[name].pause()
    for n in range(2):
        cluster.hosts[CALLER].send(f"a-pod-{n}", Attach(n, "request", 0, claim=True))
    cluster.clock.run_until(3.25)
    assert len(received) == 2


def test_a_scheduler_goes_back_to_a_trunk_whose_dead_relay_answers_again():
    stage = stage_of()
    for name in FAR, STANDBY[1]:
        stage.cluster.hosts[CALLER].trunk_end.on_peer_down(name)
    assert path_of(stage) == DIRECT
    stage.run_for(12)
    assert path_of(stage) == (NEAR, FAR)


def test_a_scheduler_dials_a_pod_that_its_relay_has_lost_and_so_finds_it_dead():
    stage = stage_of()
    client, downs = ask(stage), []
    stage.run_for(1)
    stage.cluster.hosts[CALLER].node.on_peer_down = downs.append
    stage.cluster.kill(dead := pod_of(client))
    stage.run_for(0.3)
    assert not downs
    finish(stage)
    assert set(downs) == {dead} and client.outcome == "length"


def test_a_pod_that_only_its_relay_has_lost_goes_on():
    stage = stage_of()
    client, hosts = ask(stage), stage.cluster.hosts
    stage.run_for(1)
    hosts[FAR].trunk_end.on_peer_down(pod_of(client))
    finish(stage)
    assert hosts[CALLER].node.counters.failovers == 0 and stall_s(client) < 1


@pytest.mark.parametrize("older", [[NEAR], [FAR], [FAR, STANDBY[1]], ["a-pod-0", "a-pod-1"], [CALLER]])
def test_nodes_of_an_older_release_are_sent_nothing_of_trunks(older):
    stage, kinds = stage_of(fleet_of(rtt_ms=80), older=older), Counter()
    stage.witnesses.append(lambda _, to, message: kinds.update([type(message)] * (to in older)))
    clients = [ask(stage, 20) for _ in range(12)]
    finish(stage)
    assert {client.outcome for client in clients} == {"length"}
    assert not kinds.keys() & {ToRelay, TrunkBatch, FromRelay}
    assert stage.cluster.hosts[CALLER].node.counters.failovers == 0


def escapes():
    """One stream is bound to `a`, though its client called `b`. Another is not, and shares its frames."""
    stage = stage_of(fleet_of(pods=1))
    ask(stage, 300)
    stage.run_for(1)
    ask(stage, inference_geo="a")
    stage.run_for(1)
    stage.faults.pause([FAR], 2)
    while stage.clients.open:
        stage.run_for(0.1)
    assert stage.clients.borders.seen["bound messages on trunks"]
    return stage.clients.borders.breaches


def test_content_that_is_bound_elsewhere_passes_no_neighbour_of_its_scheduler(monkeypatch):
    assert escapes() == []
    monkeypatch.setattr(Node, "note_content", lambda *_: None)
    assert any(NEAR in breach for breach in escapes())


def bare_cluster(fleet):
    """Its nodes have no cores, and note what they are sent."""
    cluster, received = VirtualCluster(ClusterConfig(fleet, b"", STAND_IN_ALPHABET), 0), []

    def build(io, config):
        node = Node(io, config)
        kinds = Attach, Cancel, Declined, Replay
        node.handlers = dict.fromkeys(kinds, lambda _, message: received.append(message))
        return node

    for region in fleet.regions:
        for n in range(region.schedulers):
            cluster.add(f"{region.name}-scheduler-{n}", "scheduler", region.name, build)
        for n in range(region.decode_pods):
            cluster.add(f"{region.name}-pod-{n}", "decode", region.name, build)
    cluster.clock.run_until(3)
    return cluster, received


@pytest.mark.parametrize("relay", [NEAR, FAR])
@pytest.mark.parametrize("frozen_s", [0.2, 1.0, 2.5, 25.0])
def test_each_message_comes_once_and_in_order_though_a_relay_wakes_with_copies(relay, frozen_s):
    cluster, received = bare_cluster(fleet_of())
    clock, hosts = cluster.clock, cluster.hosts
    for number in range(60):
        clock.call_at(3 + number / 20, hosts[CALLER].send, "a-pod-0", Cancel(number))
    clock.call_at(4, hosts[relay].pause)
    clock.call_at(4 + frozen_s, hosts[relay].wake)
    clock.run_until(40)
    assert [each.attempt for each in received] == list(range(60))


def test_a_relay_that_wakes_keeps_its_own_messages():
    cluster, received = bare_cluster(fleet_of())
    clock, hosts = cluster.clock, cluster.hosts
    hosts[NEAR].send("a-pod-0", Cancel(0))
    clock.run_until(3.5)
    hosts["a-pod-0"].send(NEAR, Cancel(1))
    hosts[NEAR].send("a-pod-0", Cancel(2))
    hosts[NEAR].pause()
    clock.call_at(7.5, hosts[NEAR].wake)
    clock.call_at(7.51, hosts[NEAR].send, "a-pod-0", Cancel(3))
    clock.run_until(7.7)
    assert sorted(each.attempt for each in received) == [0, 1, 2, 3]


def test_a_decline_does_not_wait_for_the_trunks_next_regular_write():
    cluster, received = bare_cluster(fleet_of())
    clock, caller = cluster.clock, cluster.hosts[CALLER]
    caller.send("a-pod-0", Cancel(1))
    clock.call_at(3.002, caller.send, "a-pod-0", Cancel(2))
    clock.call_at(3.1, caller.send, "a-pod-0", Cancel(3))
    clock.call_at(3.102, caller.send, "a-pod-0", Declined(4, "", DeclineReason.PREFILL))
    for until_s, count in (3.14, 1), (3.15, 2), (3.24, 4):
        clock.run_until(until_s)
        assert len(received) == count


def test_a_pod_that_the_scheduler_does_not_list_needs_no_look_up():
    cluster, received = bare_cluster(fleet_of())
    caller = cluster.hosts[CALLER]
    caller.node.members = {name: each for name, each in caller.node.members.items() if name != "a-pod-0"}
    assert caller.trunk_end.take("a-pod-0", Cancel(1))
    cluster.clock.run_until(4)
    assert received == [Cancel(1)]


@pytest.mark.parametrize("frozen_s", [0.0, 0.09, 0.3, 0.9, 2.5])
def test_senders_keep_to_their_quotas_together_though_their_relay_stands_still(frozen_s):
    fleet = fleet_of(schedulers=9, rtt_ms=1000, gbps=1)  # So far that nobody has left the relay by then.
    cluster, received = bare_cluster(fleet)
    clock, hosts = cluster.clock, cluster.hosts
    quota = LinkQuotas(fleet, fleet.link_between["b", "a"]).sender_quota("scheduler")
    message = Replay(0, 0, bytes(int(quota.bytes_per_s / 50)), 0, True)
    clock.run_until(5)
    for step in range(250):
        for n in range(9):
            host = hosts[f"b-scheduler-{n}"]
            clock.call_at(5 + step / 50, host.run, host.send, ("a-pod-0", message))
    clock.call_at(7, hosts[NEAR].pause)
    clock.call_at(7 + frozen_s, hosts[NEAR].wake)
    clock.run_until(11)
    assert 0.5 < cluster.network.links["b", "a"].reading().peak_bytes_per_s / (9 * quota.bytes_per_s) <= 1
    assert len(received) * len(msgspec.msgpack.encode(message)) > 9 * quota.bytes_per_s


def test_a_fleet_of_one_region_has_no_trunks():
    assert not any(host.trunk_end for host in Rig(schedulers=2).cluster.hosts.values())
