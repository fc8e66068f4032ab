"""Bound requests in the cores. The clients' `borders` judge every message of every story."""

import pytest
from msgspec.structs import replace

from lanternfall.protocol.residency import Residency
from lanternfall.protocol.serving import Attach, Declined, DeclineReason, Offer, Replay
from lanternfall.protocol.sizing import Prices
from lanternfall.scheduler.routing import constraints
from lanternfall_lab.emulation.events import Kill
from lanternfall_lab.policies import cores_for
from tests.scheduler.rig import Rig, text

EU = {"geos": ("eu",), "region": "r1"}


def rig_of(**options):
    return Rig(regions=3, geos=("us", "eu", "eu"), **options)


def finish(rig):
    rig.finish()
    assert rig.clients.borders.breaches == rig.clients.breaches == []


def regions_of(client):
    return {
        pod.partition("-")[0] for each in client.placements for pod in (each.prefill_pod, each.decode_pod)
    }


def kill_pods(rig, *regions):
    for region in regions:
        rig.faults.apply(Kill(role="decode", region=region, fraction=1.0, for_s=1000))


@pytest.mark.parametrize("policy", ["lanternfall", "round-robin", "llm-d", "placement-first"])
def test_a_narrowed_request_leaves_the_idle_pods_beside_its_scheduler(policy):
    rig = rig_of(cores=cores_for(policy))
    clients = [rig.ask(500, inference_geo="eu") for _ in range(6)]
    finish(rig)
    assert all(each.outcome == "length" and "r0" not in regions_of(each) for each in clients)


def test_a_stream_outlives_one_region_inside_and_ends_with_an_error_when_all_are_lost():
    rig = rig_of()
    first, second = rig.ask(500, 200, **EU), rig.ask(500, 1500, deadline_s=22, **EU)
    rig.run_for(1)
    kill_pods(rig, "r1")
    rig.run_for(12)
    assert (first.outcome, regions_of(first)) == ("length", {"r1", "r2"})
    kill_pods(rig, "r2")
    rig.run_for(3)
    new, unbound = rig.ask(500, **EU), rig.ask(500, region="r1")
    finish(rig)
    assert [each.outcome for each in (second, new, unbound)] == ["deadline_exceeded", "no_pods", "length"]
    assert new.ended_s - new.sent_s < 1


@pytest.mark.parametrize(("changing_in", "outcome"), [("r1", "length"), ("r0", "no_pods")])
def test_a_bound_request_waits_while_the_only_pods_inside_are_changing_model(changing_in, outcome):
    rig = rig_of()
    kill_pods(rig, "r1", "r2")  # A pod that is loading a model is as silent.
    rig.run_for(30)
    for scheduler in rig.schedulers():
        scheduler.handlers[Prices]("controller", Prices(1, {}, deals=True, changing_in=(changing_in,)))
    client = rig.ask(500, **EU)
    rig.run_for(5)
    rig.world.boot("loaded", "decode", "r1")
    finish(rig)
    assert client.outcome == outcome


def test_a_full_geography_refuses_its_own_requests_and_no_others():
    rig = rig_of(decode=1, lanes=1)
    bound, unbound = [], []
    for _ in range(100):
        bound += [rig.ask(6000, **EU) for _ in range(3)]
        unbound.append(rig.ask(100, tenant="small"))
        rig.run_for(0.2)
    finish(rig)
    assert {each.outcome for each in bound} == {"length", "busy"}
    assert {each.outcome for each in unbound} == {"length"}


def test_a_resume_after_its_tenant_was_bound_does_not_go_on_outside():
    rig = rig_of()
    client = rig.ask(500, 200)
    rig.run_for(1)
    client.residency = Residency(("r1", "r2"), ("r1", "r2"))
    rig.clients.reconnect(client)
    finish(rig)
    assert client.outcome == "length"
    assert not client.placements[-1].decode_pod.startswith("r0")


def test_a_scheduler_that_is_cut_off_from_a_streams_regions_sends_its_client_there():
    rig = rig_of()
    client = rig.ask(500, 200, inference_geo="eu")
    rig.run_for(1)
    for pod in ("r1-pod-0", "r1-pod-1", "r2-pod-0", "r2-pod-1"):
        rig.faults.cut("r0-scheduler-0", pod, 1000)
        rig.faults.cut(pod, "r0-scheduler-0", 1000)
    finish(rig)
    assert client.outcome == "length"


def test_no_offer_is_made_of_a_plan_that_forgot(monkeypatch):
    monkeypatch.setattr(constraints, "_room_tokens", lambda *_: {})
    rig = rig_of()
    client = rig.ask(500, inference_geo="eu")
    finish(rig)
    assert "r0" not in regions_of(client)


def heard_from(rig, pod, sender, message):
    answers = []
    rig.tamper = lambda source, to, each: answers.append(each) if (source, to) == (pod, sender) else each
    rig.pod(pod).on_message(sender, message)
    return answers


def test_a_pod_sends_no_bound_cache_or_tokens_to_a_node_outside():
    rig, offers = rig_of(), []
    rig.tamper = lambda sender, to, each: offers.extend([each] * isinstance(each, Offer)) or each
    client = rig.ask(text(1000), 200, **EU)
    rig.run_for(1)
    pod, offer = client.placements[-1].decode_pod, replace(offers[0], attempt=7)
    for sender, message in (("r0-pod-0", replace(offer, reply=None)), ("r0-scheduler-0", offer)):
        assert heard_from(rig, pod, sender, message) == [Declined(7, pod, DeclineReason.CLOSED)]
    for _ in ("while it runs", "once it has ended"):
        attach = Attach(9, client.id, 0, claim=True)
        assert heard_from(rig, pod, "r0-scheduler-0", attach) == [
            Replay(9, 0, b"", 0, running=False, incarnation=rig.pod(pod).io.me.incarnation)
        ]
        rig.tamper = lambda sender, to, each: each
        finish(rig)
    assert heard_from(rig, pod, "r2-scheduler-0", attach)[0].tokens


def test_requests_for_a_geography_that_is_lost_throttle_no_other_tenant():
    rig = rig_of()
    kill_pods(rig, "r1", "r2")
    rig.run_for(3)
    for _ in range(30):
        rig.ask(3000)
        for _ in range(3):
            rig.ask(50, tenant="small", inference_geo="eu")
        rig.run_for(0.2)
        assert not rig.schedulers()[0].pool.fairness.is_over_share("large")
    finish(rig)
