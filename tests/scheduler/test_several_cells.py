"""Regions of several cells: who hears what, where requests run, and what a cell's failure costs."""

from collections import Counter
from math import inf

import numpy as np
import pytest
from msgspec.structs import replace

from lanternfall.protocol.cells import CellDigest
from lanternfall.protocol.control import Ping, Status, Summary
from lanternfall.protocol.identity import Identity, ServedModel
from lanternfall.protocol.links import LinkReport
from lanternfall.protocol.pod_rows import ROW_BYTES
from lanternfall.scheduler.state.pods import Knowledge
from lanternfall_lab.emulation.events import Kill, Partition, Pause, Preempt, Slow
from lanternfall_lab.fuzz.run import run_seed
from tests.scheduler.rig import Rig, pod_of, stall_s, text

SERVER = {"engine": "server", "lanes": 1, "memory_bytes": 516 * 10**9, "fabric_bytes_per_s": 100e9}
CELL_PODS = 6


def cells(count=3, **more):
    return Rig(decode=count * CELL_PODS, schedulers=2 * count, cell_pods=CELL_PODS, **SERVER, **more)


def cell_of(rig, name):
    return rig.cluster.hosts[name].me.cell


def scheduler(rig, number, region="r0"):
    return rig.cluster.hosts[f"{region}-scheduler-{number}"].node


def seen_by(node):
    return {name for name, pod in node.fleet_state.pods.items() if pod.up}


def next_turn(client):
    return np.concatenate([client.ask.prompt, np.array(client.tokens, np.uint32), text(200, seed=7)])


def messages(rig, seconds):
    sent = []
    rig.tamper = lambda sender, to, message: sent.append((sender, to, message)) or message
    rig.run_for(seconds)
    return sent


def lose_pods_of(rig, region):
    rig.faults.apply(Preempt(region=region, role="prefill", fraction=1.0, notice_s=0))
    rig.run_for(3)


def test_a_pod_reports_only_to_its_own_cell_and_yet_every_scheduler_knows_it():
    rig = cells()
    reports = [(sender, to) for sender, to, message in messages(rig, 15) if type(message) is Status]
    assert {cell_of(rig, sender) == cell_of(rig, to) for sender, to in reports} == {True}
    assert {len(seen_by(node)) for node in rig.schedulers()} == {3 * CELL_PODS}


def test_a_summary_is_no_larger_in_a_region_of_more_cells():
    def shown(count):
        sent = messages(cells(count, regions=2), 2)
        return {len(message.table.rows) // ROW_BYTES for _, _, message in sent if type(message) is Summary}

    assert shown(1) == shown(5) == {CELL_PODS}


def test_a_scheduler_with_no_pod_asks_only_a_few_others_whether_they_have_one():
    rig = cells(8)
    rig.ask(100, 2000, scheduler="r0-scheduler-0")
    rig.run_for(1)
    for host, _ in rig.world.pods():
        rig.faults.strike(host.me.name, Kill(for_s=inf))
    assert len({to for _, to, message in messages(rig, 3) if type(message) is Ping}) < 8


def test_a_conversation_is_prefilled_where_its_cache_is_and_decoded_in_its_schedulers_cell():
    rig = cells()
    client = rig.ask(20_000, scheduler="r0-scheduler-0")
    for number in (1, 2, 3, 4):
        rig.finish()
        rig.run_for(1)
        client = rig.ask(next_turn(client), scheduler=f"r0-scheduler-{number}")
        rig.finish()
        assert client.cached_tokens > 19_800
        assert cell_of(rig, pod_of(client)) == number % 3


def test_a_scheduler_that_has_just_started_finds_an_earlier_conversation_in_another_cell():
    rig = cells()
    first = rig.ask(20_000, scheduler="r0-scheduler-0")
    rig.finish()
    holders = {cell_of(rig, first.placements[-1].prefill_pod), cell_of(rig, pod_of(first))}
    name = f"r0-scheduler-{min({0, 1, 2} - holders)}"
    rig.run_for(5)
    rig.faults.strike(name, Kill(for_s=0.5))
    rig.run_for(4)
    second = rig.ask(next_turn(first), scheduler=name)
    rig.finish()
    assert second.cached_tokens > 19_800


def test_one_schedulers_clients_can_use_the_whole_region():
    rig = cells()
    clients = []
    for _ in range(150):
        clients.append(rig.ask(6000, scheduler="r0-scheduler-0"))
        rig.run_for(0.08)  # That is more prefill than all the servers of a cell could do.
    rig.finish()
    assert {client.outcome for client in clients} == {"length"}
    assert {cell_of(rig, each.placements[-1].prefill_pod) for each in clients} == {0, 1, 2}


def test_every_cell_soon_hears_that_a_pod_has_gone_silent():
    rig = cells()
    rig.faults.strike("r0-pod-1", Pause(for_s=5))
    rig.run_for(0.6)
    assert not any("r0-pod-1" in seen_by(node) for node in rig.schedulers())
    rig.run_for(6)
    assert all("r0-pod-1" in seen_by(node) for node in rig.schedulers())


def test_a_stream_fails_over_to_another_cell_when_its_own_loses_every_pod():
    rig = cells()
    client = rig.ask(3000, 200, scheduler="r0-scheduler-0")
    rig.run_for(2)
    for host, _ in rig.world.pods():
        if host.me.cell == 0:
            rig.faults.strike(host.me.name, Kill(for_s=inf))
    rig.finish()
    assert client.outcome == "length"
    assert stall_s(client) < 2


@pytest.mark.parametrize(("fault", "within_s"), [(Kill, 2), (Pause, 12)])
@pytest.mark.parametrize("has_store", [True, False])
def test_the_pods_of_a_cell_without_schedulers_are_adopted_and_later_given_back(fault, within_s, has_store):
    rig = cells()
    for name in () if has_store else rig.cluster.store.regions:
        rig.faults.strike(name, Pause(for_s=25))
    for number in (1, 4):
        rig.faults.strike(f"r0-scheduler-{number}", fault(for_s=30))
    rig.run_for(within_s)
    others = [scheduler(rig, number) for number in (0, 2)]
    assert [len(seen_by(node)) for node in others] == [3 * CELL_PODS] * 2
    assert sum(len(node.state_sync.own_pods()) for node in others) == 3 * CELL_PODS
    clients = [rig.ask(30_000, 1200, scheduler=node.io.me.name) for node in others * 4]
    rig.finish()
    rig.run_for(15)
    assert {client.outcome for client in clients} == {"length"}
    assert sum(node.counters.failovers for node in others) == 0
    assert {len(node.state_sync.own_pods()) for node in rig.schedulers()} == {CELL_PODS}
    assert {len(seen_by(node)) for node in rig.schedulers()} == {3 * CELL_PODS}


def test_a_follower_leaves_a_scheduler_that_is_cut_off_from_its_own_pods():
    rig = cells()
    for pod in ("r0-pod-1", "r0-pod-4"):
        rig.faults.cut(pod, "r0-scheduler-1", inf)
    rig.run_for(4)
    assert len(seen_by(scheduler(rig, 0))) == 3 * CELL_PODS


def test_no_work_is_planned_on_a_cell_whose_digests_have_stopped():
    rig = cells()
    rig.tamper = lambda sender, to, message: None if type(message) is CellDigest else message
    rig.run_for(3)
    assert {cell_of(rig, name) for name in seen_by(scheduler(rig, 0))} == {0}


def test_a_conversation_in_another_region_is_found_by_a_scheduler_that_is_shown_other_pods():
    rig = cells(regions=2)
    lose_pods_of(rig, "r0")
    first = rig.ask(20_000, scheduler="r0-scheduler-0")
    rig.finish()
    rig.run_for(2)
    holder = scheduler(rig, 1).fleet_state.pods[first.placements[-1].prefill_pod]
    assert holder.knowledge is Knowledge.HEARSAY
    second = rig.ask(next_turn(first), scheduler="r0-scheduler-1")
    rig.finish()
    assert second.cached_tokens > 19_800


def test_a_resume_claims_its_attempt_from_a_remote_pod_that_its_scheduler_has_never_heard_of():
    rig = cells(regions=2)
    client = rig.ask(50, 200, region="r0", scheduler="r1-scheduler-1")
    for number in (1, 4):  # The only ones that are shown that cell.
        rig.faults.strike(f"r0-scheduler-{number}", Kill(for_s=inf))
    rig.run_for(2)
    offers = rig.sent["Offer"]
    rig.faults.strike("r1-scheduler-1", Pause(for_s=60))
    rig.finish()
    assert client.outcome == "length"
    assert rig.sent["Offer"] == offers


def test_no_prefix_is_awaited_from_a_region_that_is_cut_off():
    rig = cells(regions=2)
    first = rig.ask(20_000, region="r1", scheduler="r1-scheduler-1")
    rig.finish()
    rig.run_for(2)
    rig.faults.apply(Partition(regions=("r1",), for_s=60))
    rig.run_for(4)
    second = rig.ask(next_turn(first), scheduler="r0-scheduler-0")
    rig.run_for(0.1)
    assert second.accepted


def test_every_scheduler_has_pods_for_every_model_though_most_cells_lack_most_models():
    rig = cells(4, regions=2, models=12)
    rig.run_for(2)
    for region in ("r0", "r1"):
        running = Counter(pod.model.name for host, pod in rig.world.pods() if host.me.region == region)
        for node in rig.schedulers():
            views = {model: state.regions[region] for model, state in node.fleet_state.of_model.items()}
            assert {model: view.size for model, view in views.items() if view.decoders} == running


def test_an_adapter_that_one_pod_has_is_in_reach_of_every_cell_and_region():
    rig = cells(4, regions=2)
    identity = Identity(1, (1, 1, 1))

    def with_served_model(sender, to, message):
        if type(message) is not Status:
            return message
        model = ServedModel(
            "lanternfall", identity, True, None, {"rare": identity} if sender == "r0-pod-7" else {}
        )
        return replace(message, load=replace(message.load, model=model))

    rig.tamper = with_served_model
    rig.run_for(2)
    for node in rig.schedulers():
        assert "r0-pod-7" in [pod.name for pod in node.fleet_state.regions["r0"].pods]


def test_a_gate_reports_only_to_schedulers_and_every_pod_hears_of_it_though_a_cell_has_lost_its_own():
    rig = cells(regions=2)
    for number in 0, 3, 1:
        rig.faults.strike(f"r0-scheduler-{number}", Kill(for_s=inf))
    rig.run_for(3)
    reports = [each for each in messages(rig, 1.4) if type(each[2]) is LinkReport and "r0-pod" in each[1]]
    assert len({to for _, to, _ in reports}) == 3 * CELL_PODS
    assert all("scheduler" in sender and report.gate.startswith("r0-gate") for sender, _, report in reports)


def test_a_stream_leaves_a_crawling_server_for_the_only_other_which_decodes_in_another_cell():
    rig = Rig(decode=6, schedulers=4, cell_pods=3, **SERVER)
    client = rig.ask(100, 400, deadline_s=60, scheduler="r0-scheduler-0")
    rig.run_for(1)
    names = [host.me.name for host, _ in rig.world.pods()]
    slow = pod_of(client)
    far = next(name for name in names if cell_of(rig, name) != cell_of(rig, slow))
    for name in sorted({*names} - {slow, far}):
        rig.cluster.kill(name)
    rig.run_for(3)
    rig.faults.strike(slow, Slow(factor=1000, for_s=inf))
    rig.finish()
    assert (client.outcome, pod_of(client)) == ("length", far)


@pytest.mark.parametrize("count", [2, 3])
def test_a_scheduler_that_is_cut_off_from_another_cells_schedulers_still_uses_its_pods(count):
    rig = cells(count)
    for other in (1, 1 + count):
        rig.faults.cut(f"r0-scheduler-{other}", "r0-scheduler-0", 30)
    rig.run_for(14)
    for _ in range(15):
        rig.run_for(1)
        assert {len(seen_by(node)) for node in rig.schedulers()} == {count * CELL_PODS}
    clients = [rig.ask(2000, 600, scheduler="r0-scheduler-0") for _ in range(12)]
    rig.finish()
    assert {client.outcome for client in clients} == {"length"}
    assert sum(node.counters.failovers for node in rig.schedulers()) == 0
    reports = [(sender, to) for sender, to, message in messages(rig, 1) if type(message) is Status]
    assert {cell_of(rig, sender) == cell_of(rig, to) for sender, to in reports} == {True}
    assert {len(seen_by(node)) for node in rig.schedulers()} == {count * CELL_PODS}


def test_it_also_serves_a_model_whose_only_pod_starts_in_that_cell_later():
    assert run_seed(200_002_899).breaches == []


def test_a_cell_whose_only_decode_pod_crawls_joins_its_neighbour_and_leaves_it_again():
    rig = Rig(decode=2, schedulers=4, cell_pods=1, **SERVER)
    (slow,) = [pod for host, pod in rig.world.pods() if host.me.cell == 0]
    slow.prefills.measure_slowdown = lambda: None
    for slowdown, group_pods in ((1000.0, 2), (1.0, 1)):
        slow.prefills.slowdown = slowdown
        rig.run_for(2)
        assert [len(node.pool.cluster_state.local.pods) for node in rig.schedulers()] == [group_pods] * 4
