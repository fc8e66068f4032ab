"""Flex work with a distant deadline waits for idle pods, and no pod is rented for it."""

import json

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Region, Sizing
from lanternfall.protocol.serving import DeclineReason
from lanternfall.protocol.sizing import Demand, Prices
from lanternfall.scheduler.admission import flex
from lanternfall_lab.options import Options
from lanternfall_lab.sim.run import simulate
from lanternfall_lab.workloads.herding import RECEIVER
from tests.link.transports.rig import split_fleet
from tests.scheduler.rig import Rig, pod_of, text

CAN_WAIT = {"flex": True, "deadline_s": 3600}


def keep_busy(rig, seconds, region="r0"):
    """Urgent prompts that would take a little more than all of one lane's time."""
    clients = []
    for _ in range(round(seconds / 0.25)):
        clients.append(rig.ask(3000, 1, region=region))
        rig.run_for(0.25)
    return clients


def busy_rig(**more):
    rig = Rig(decode=1, lanes=1, engine="server", **more)
    keep_busy(rig, 6)
    return rig


def demand_of(rig):
    reports, io = [], rig.schedulers()[0].io
    broadcast = io.broadcast
    io.broadcast = lambda to, message: (reports.append(message), broadcast(to, message))
    return lambda: [report for report in reports if isinstance(report, Demand)][-1]


def test_it_starts_at_once_on_an_idle_fleet():
    rig = Rig()
    client = rig.ask(3000, **CAN_WAIT)
    rig.finish()
    assert client.outcome == "length" and client.deliveries_s[0] - client.sent_s < 0.5


@pytest.mark.parametrize("is_alone", [False, True], ids=["beside another", "alone"])
def test_a_pod_that_cannot_serve_it_is_asked_again_only_if_no_other_is_left(is_alone):
    """Campaign seed 13003465: the cheapest pod had lost its gate, and was given every offer."""
    rig = Rig(decode=1 if is_alone else 2)
    first = rig.ask(text(3000))
    rig.finish()
    rig.run_for(1)
    admission, refusals = rig.pod(pod_of(first)).jobs._admission, iter(range(2 if is_alone else 1000))
    admit = admission.reason_to_decline

    def reason_to_decline(job, *more, **named):
        is_refused = not job.only_supplies and next(refusals, None) is not None
        return DeclineReason.LINK if is_refused else admit(job, *more, **named)

    admission.reason_to_decline = reason_to_decline
    client = rig.ask(text(3000), 2, **CAN_WAIT)
    rig.run_for(3)
    assert client.outcome == "length"


def test_it_waits_unaccepted_while_urgent_work_needs_the_lanes_and_runs_when_that_ends():
    rig = busy_rig()
    waiting = [rig.ask(3000, **CAN_WAIT) for _ in range(50)]
    keep_busy(rig, 30)
    assert not any(client.accepted or client.outcome for client in waiting)
    rig.finish()
    assert {client.outcome for client in waiting} == {"length"}
    rig.run_for(600)
    assert rig.held() == {}


def test_flex_work_with_the_default_deadline_is_not_kept_waiting():
    rig = busy_rig()
    client = rig.ask(300, flex=True, deadline_s=600)
    keep_busy(rig, 2)
    assert client.accepted


def test_it_leaves_a_busy_regions_last_lanes_to_urgent_work_although_they_are_cheaper():
    rig = Rig(decode=1, regions=2, lanes=40, prefill_b_ms=2.0)
    rig.schedulers()[0].pool.cluster_state.set_prices(Prices(0, {"r0": 0.05, "r1": 20}))
    for _ in range(37):
        rig.ask(10_000, 1, flex=True)
    rig.run_for(10)
    deferred, at_once = rig.ask(300, **CAN_WAIT), rig.ask(300, flex=True)
    rig.run_for(3)
    assert "r1" in pod_of(deferred) and "r0" in pod_of(at_once)


@pytest.mark.parametrize(("waited_s", "fewest", "most"), [(1, 0, 0), (25, 8, 32), (50, 40, 40)])
def test_the_longer_it_has_waited_the_more_of_it_counts_as_demand(monkeypatch, waited_s, fewest, most):
    monkeypatch.setattr(flex, "_DEMAND_AGES_S", (15, 50))
    rig = busy_rig()
    demand = demand_of(rig)
    waiting = [rig.ask(100, 1, **CAN_WAIT) for _ in range(40)]
    keep_busy(rig, waited_s)
    rig.finish()
    rig.run_for(1.1)
    urgent = rig.clients.seen["requests"] - len(waiting)
    assert fewest <= demand().offered - urgent <= most


def test_on_a_fleet_that_is_never_idle_it_stops_giving_way_in_time_for_its_deadline():
    rig = Rig(decode=1, lanes=1, engine="server", prefill_b_ms=1.0)
    waiting = []
    for second in range(0, 700, 2):
        rig.ask(1950, 1)
        rig.run_for(2)
        if second == 10:
            waiting = [rig.ask(20, 1, flex=True, deadline_s=900) for _ in range(10)]
    assert all(client.outcome == "length" and client.ended_s - client.sent_s > 450 for client in waiting)


def test_with_a_long_default_deadline_it_competes_before_it_would_end_for_want_of_a_token(monkeypatch):
    defers = flex.FlexQueue.defers

    def with_default_deadline(queue, stream):
        stream.request.may_defer = stream.request.has_default_deadline = True
        return defers(queue, stream)

    monkeypatch.setattr(flex.FlexQueue, "defers", with_default_deadline)
    rig = Rig(decode=1, lanes=1, engine="server", prefill_b_ms=1.0)
    for second in range(0, 590, 2):
        rig.ask(1950, 1)
        rig.run_for(2)
        if second == 10:
            waiting = [rig.ask(20, 1, flex=True, deadline_s=2000) for _ in range(10)]
    assert all(client.outcome == "length" and client.ended_s - client.sent_s > 300 for client in waiting)


def test_a_full_queue_admits_at_once_and_those_who_hang_up_leave_it(monkeypatch):
    monkeypatch.setattr(flex, "_MAX_WAITING", 2)
    rig = busy_rig()
    clients = [rig.ask(100, 1, cancels_after_s=3, **CAN_WAIT) for _ in range(3)]
    keep_busy(rig, 5)
    assert [client.outcome for client in clients] == ["cancelled", "cancelled", "length"]
    later = rig.ask(100, 1, **CAN_WAIT)
    keep_busy(rig, 2)
    assert not later.accepted


def test_one_tenants_batch_takes_neither_the_whole_queue_nor_every_turn(monkeypatch):
    monkeypatch.setattr(flex, "_MAX_WAITING", 40)
    rig = busy_rig()
    batch = [rig.ask(3000, 1, **CAN_WAIT) for _ in range(40)]
    other = rig.ask(3000, 1, tenant="small", **CAN_WAIT)
    assert len(rig.schedulers()[0].pool.flex.waiting) == 31
    rig.finish()
    assert other.outcome == "length" and sum(each.ended_s < other.ended_s for each in batch[:30]) < 5


def test_once_accepted_it_survives_its_pod():
    rig = Rig()
    client = rig.ask(3000, 200, **CAN_WAIT)
    rig.run_for(3)
    rig.cluster.kill(pod_of(client))
    rig.finish()
    assert client.outcome == "length" and len(client.placements) == 2


def replay(directory, fleet, lines, **options):
    """Each line's prompt is its own."""
    fleet_file, trace = directory / "fleet.json", directory / "trace.jsonl"
    fleet_file.write_bytes(msgspec.json.encode(fleet))
    with trace.open("w") as file:
        for n, line in enumerate(sorted(lines, key=lambda line: line["timestamp"])):
            hash_ids = [1000 * n + k for k in range(-(-line["input_length"] // 512))]
            print(json.dumps(line | {"hash_ids": hash_ids}), file=file)
    return simulate(Options(fleet=str(fleet_file), trace=str(trace), **options))


def flex_line(at_ms, prompt_tokens, deadline_s):
    shape = {"timestamp": at_ms, "input_length": prompt_tokens, "output_length": 1}
    return shape | {"service_tier": "flex", "deadline_ms": 1000 * deadline_s}


@pytest.mark.parametrize("sizer", ["dpp", "threshold,target=0.5"])
def test_no_sizer_rents_pods_for_flex_work_that_fits_in_its_reserve(tmp_path, sizer):
    fleet = Fleet(
        name="small",
        regions=(Region(name="r0", cloud="aws", prefill_pods=0, decode_pods=8, schedulers=1, max_pods=30),),
        profiles={"default": Profile(lanes=4, prefill_b_ms=4.0)},
        boot_s=5,
        sizing=Sizing(slot_s=5, preemptions_per_pod_hour=0),
    )
    urgent = [{"timestamp": ms, "input_length": 200, "output_length": 1} for ms in range(0, 80_000, 50)]

    def run(*deadlines_s):
        more = [flex_line(ms, 200, each) for each in deadlines_s for ms in range(0, 80_000, 200)]
        return replay(tmp_path, fleet, urgent + more, sizer=sizer, warmup_s=40)

    alone, deferred, at_once = run(), run(3600), run(600)
    assert deferred.usd - alone.usd < 0.4 * (at_once.usd - alone.usd)
    assert deferred.flex.good == deferred.flex.offered and deferred.flex.ttft_max_ms < 10_000
    assert deferred.flex.urgent_good_share > 0.99


def test_it_pays_to_have_its_kv_cache_sent_from_another_region_only_to_avoid_a_refusal(tmp_path):
    """The only pod that can decode would take over a minute to prefill this."""
    fleet = split_fleet()
    profiles = fleet.profiles | {"decoder": replace(fleet.profiles["decoder"], prefill_b_ms=3.0)}
    links = tuple(replace(link, egress_usd_per_gb=0.09) for link in fleet.links)

    def run(deadline_s):
        # The bill runs until the trace's last line.
        lines = [flex_line(0, 20_000, deadline_s) | {"region": RECEIVER}, flex_line(30_000, 10, 600)]
        result = replay(tmp_path, replace(fleet, profiles=profiles, links=links), lines)
        assert result.good == 2
        return result

    at_once, deferred = run(600), run(900)
    assert deferred.egress_usd < at_once.egress_usd - 0.1
    assert deferred.flex.ttft_max_ms > 450_000
