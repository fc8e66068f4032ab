"""One scheduler with a pool for each model."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Link, Region
from lanternfall.config.models import Model
from lanternfall.protocol.sizing import Prices
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.admission import unserved
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.fuzz.traffic import Ask
from tests.scheduler.rig import Rig, memory_of, pod_of, stall_s, text

MODELS = tuple(Model(name=name, max_context_tokens=256_000) for name in "abc")


def ask(rig, name, prompt=300, max_tokens=20, **more):
    return rig.ask(prompt, max_tokens, model=rig.cluster.config.fleet.model_named[name], **more)


def test_the_same_prompt_gets_each_models_own_reply_and_none_of_the_others_cache():
    rig, clients = Rig(models=MODELS[:2]), []
    for name in "aba":
        clients.append(ask(rig, name, text(2000)))
        rig.finish()
    assert [pod_of(client) for client in clients] == ["r0-pod-0", "r0-pod-1", "r0-pod-0"]
    assert [bool(client.cached_tokens) for client in clients] == [False, False, True]
    assert clients[0].tokens == clients[2].tokens != clients[1].tokens


def test_the_longest_prompt_reaches_a_model_in_another_region_over_a_narrow_link():
    rig = Rig(models=MODELS[:2], regions=2, decode=1, gbps=0.2)
    client = ask(rig, "b", 255_900, 100)
    rig.finish()
    assert (client.outcome, pod_of(client), rig.schedulers()[0].counters.offers) == ("length", "r1-pod-0", 1)


def test_a_model_with_no_server_is_waited_for_only_while_one_is_promised(monkeypatch):
    monkeypatch.setattr(unserved, "MAX_WAITING", 100)
    rig = Rig(models=MODELS)
    (scheduler,) = rig.schedulers()
    queue = scheduler.pools["c"].unserved
    queue.promised_until_s = scheduler.io.now_s() + 10
    disappointed = ask(rig, "c")
    rig.run_for(9)
    assert not disappointed.outcome
    rig.run_for(3)
    assert disappointed.outcome == "no_pods"

    queue.promised_until_s = float("inf")
    clients = [ask(rig, "c", 3000) for _ in range(101)]
    rig.run_for(120)
    assert len(queue) == 100
    rig.pod_models["new"] = "c"
    rig.world.boot("new", "decode", "r0")
    rig.finish()
    assert [client.outcome for client in clients] == ["length"] * 100 + ["no_pods"]


def test_requests_stop_waiting_for_a_model_that_is_removed_before_it_has_a_server():
    rig = Rig(models=MODELS)
    (scheduler,) = rig.schedulers()
    scheduler.every(1.0, lambda: scheduler.on_message("controller-0", Prices(1 << 20, {}, deals=True)))
    rig.run_for(2)
    client = ask(rig, "c")
    rig.run_for(20)
    assert not client.outcome
    scheduler.reconfigure(replace(scheduler.config.fleet, models=MODELS[:2]))
    rig.run_for(3)
    assert client.outcome == "no_pods"


def test_a_removed_model_finishes_its_streams_and_is_forgotten_after_its_last_pod():
    rig = Rig(models=MODELS[:2], decode=4)
    (scheduler,) = rig.schedulers()
    client = ask(rig, "b", max_tokens=400)
    rig.run_for(1)
    scheduler.reconfigure(replace(scheduler.config.fleet, models=MODELS[:1]))
    rig.run_for(2)
    rig.cluster.kill(pod_of(client))
    rig.finish()
    assert client.outcome == "length"
    rig.cluster.kill(pod_of(client))
    rig.run_for(200)
    assert list(scheduler.pools) == list(scheduler.fleet_state.of_model) == ["a"]


def test_the_controller_is_told_of_each_models_open_requests(monkeypatch):
    rig, reports = Rig(models=MODELS[:2]), []
    (scheduler,) = rig.schedulers()
    ask(rig, "b", max_tokens=400)
    rig.run_for(1)
    monkeypatch.setattr(scheduler.io, "broadcast", lambda to, message: reports.append(message))
    scheduler.demand.report(1.0)
    assert {name: each.open_requests for name, each in reports[0].models.items()} == {"b": 1}


def test_a_region_that_can_have_no_pod_does_not_count_towards_the_largest_one():
    edge = Region(name="edge", cloud="any", prefill_pods=0, decode_pods=0, decode_profile="large")
    (scheduler,) = Rig(memory_bytes=memory_of(100)).schedulers()
    fleet = scheduler.config.fleet
    links = [Link(source=a, target=b, reserved_gbps=10, rtt_ms=40) for a, b in permutations(("r0", "edge"))]
    profiles = fleet.profiles | {"large": Profile()}
    fleet = replace(fleet, regions=(*fleet.regions, edge), links=tuple(links), profiles=profiles)
    stage = Stage(fleet, Cores(), 0)
    stage.run_for(2.5)
    client = stage.clients.send(Ask(0.0, "r0", "large", text(20_000), 5))
    stage.run_for(1)
    assert client.outcome == "context_length_exceeded"


def test_a_request_that_is_abandoned_after_its_slo_while_it_waits_for_a_pod_counts_as_refused():
    rig = Rig(models=MODELS)
    (scheduler,) = rig.schedulers()
    scheduler.pools["c"].unserved.promised_until_s = float("inf")
    for waited_s, refused in (0.1, 0), (5, 1):
        ask(rig, "c")
        rig.run_for(waited_s)
        scheduler.cancel(list(scheduler.sequencer.by_request)[-1])
        assert scheduler.counters.refused == refused


@pytest.mark.parametrize(("streams", "tokens"), [(1, 900_000), (3, 900_000), (40, 140_000)])
def test_a_very_long_context_fails_over_across_a_narrow_link(streams, tokens):
    model = Model(name="a", max_context_tokens=2**20)
    quick = {"kv_bytes_per_token": 70_000, "prefill_b_ms": 0.002, "prefill_c_ms": 1e-9}
    rig = Rig(models=(model,), regions=2, decode=1, schedulers=4, gbps=1, **quick)
    clients = []
    for _ in range(streams):
        clients.append(
            ask(rig, "a", tokens, 400 + 20 * (streams - 1), deadline_s=75, scheduler="r0-scheduler-0")
        )
        rig.run_for(0.2)
    rig.run_for(6)
    assert set(map(pod_of, clients)) == {"r0-pod-0"}
    rig.cluster.kill("r0-pod-0")
    rig.finish()
    assert [client.outcome for client in clients] == ["length"] * streams


def test_a_long_recovery_crosses_a_link_before_the_new_requests_that_wait_for_it():
    model = Model(name="a", max_context_tokens=2**20)
    quick = {"kv_bytes_per_token": 70_000, "prefill_b_ms": 0.002, "prefill_c_ms": 1e-9}
    rig = Rig(models=(model,), regions=2, decode=1, schedulers=4, gbps=1, **quick)
    client = ask(rig, "a", 140_000, 400, scheduler="r0-scheduler-0")
    rig.run_for(2)
    rig.pod("r0-pod-0").open = False
    rig.run_for(0.5)
    for _ in range(30):
        ask(rig, "a", 140_000, 1, flex=True, scheduler="r0-scheduler-0")
    rig.run_for(0.1)
    rig.cluster.kill(pod_of(client))
    rig.finish()
    assert client.outcome == "length" and stall_s(client) < 4


def test_one_tenant_cannot_fill_the_queue_of_a_model_with_no_server(monkeypatch):
    monkeypatch.setattr(unserved, "MAX_WAITING", 20)
    rig = Rig(models=MODELS)
    rig.schedulers()[0].pools["c"].unserved.promised_until_s = float("inf")
    many = [ask(rig, "c") for _ in range(20)]
    rig.run_for(1)
    few = [ask(rig, "c", tenant="small") for _ in range(5)]
    rig.run_for(5)
    rig.pod_models["new"] = "c"
    rig.world.boot("new", "decode", "r0")
    rig.finish()
    assert [client.outcome for client in many + few] == ["length"] * 15 + ["no_pods"] * 5 + ["length"] * 5


def with_small_pods_in_r1(models, decode=1):
    fleet = Rig(models=models, regions=2, decode=decode).cluster.config.fleet
    regions = fleet.regions[0], replace(fleet.regions[1], decode_profile="small")
    profiles = fleet.profiles | {"small": Profile(memory_bytes=memory_of(100))}
    return Stage(replace(fleet, regions=regions, profiles=profiles), Cores(), 0)


def outcome_of_a_long_prompt(stage, region, model):
    spec = stage.cluster.config.fleet.model_named[model]
    client = stage.clients.send(Ask(0.0, region, "large", text(20_000), 5, model=spec))
    stage.run_for(20)
    return client.outcome


@pytest.mark.parametrize("region", ["r0", "r1"])
def test_a_prompt_that_none_of_its_models_pods_could_hold_is_not_told_to_try_again(region):
    stage = with_small_pods_in_r1(MODELS[:2])
    stage.run_for(2.5)
    assert outcome_of_a_long_prompt(stage, region, "b") == "context_length_exceeded"
    assert outcome_of_a_long_prompt(stage, region, "a") == "length"


@pytest.mark.parametrize("seen_for_s", [0, 2.5])
def test_but_it_is_while_a_larger_pod_is_only_away(seen_for_s):
    stage = with_small_pods_in_r1(MODELS[:1])
    stage.run_for(seen_for_s)
    stage.cluster.kill("r0-pod-0")
    stage.run_for(60)
    assert outcome_of_a_long_prompt(stage, "r1", "a") == "busy"


def test_or_while_a_new_scheduler_has_yet_to_see_some_of_the_larger_pods():
    stage = with_small_pods_in_r1(MODELS[:2], decode=2)
    models = {host.me.name: pod.model.name for host, pod in stage.world.pods()}
    assert models["r0-pod-0"] != models["r0-pod-1"]
    stage.cluster.kill("r0-pod-0")
    stage.run_for(60)
    assert outcome_of_a_long_prompt(stage, "r1", models["r0-pod-0"]) == "busy"


def test_one_ping_does_for_all_the_models_that_are_waiting_for_a_pod():
    def pings(waiting):
        rig = Rig(models=tuple(Model(name=name) for name in "abcdefgh"), schedulers=2)
        for scheduler in rig.schedulers():
            for pool in scheduler.pools.values():
                pool.unserved.promised_until_s = float("inf")
        for name in waiting:
            ask(rig, name, scheduler="r0-scheduler-0")
        rig.run_for(5)
        return rig.sent["Ping"]

    assert 0 < pings("cdefgh") == pings("c")
