"""The campaign of needs, its oracle, and faults that it must catch."""

import pytest

from lanternfall.controller import needs, provision
from lanternfall.controller.controller import Leader
from lanternfall.controller.observation import Observer
from lanternfall.controller.reconciler import Reconciler
from lanternfall.protocol import needs as rule
from lanternfall_lab.fuzz.needs import run
from lanternfall_lab.fuzz.needs.oracle import Machine, Place, Want, can_all_be_met
from lanternfall_lab.fuzz.needs.run import run_needs_seed
from tests.known_issues import failing

LARGE, SMALL = Place("eu", "large", 9000, 1, 2), Place("eu", "small", 4000, 2, 2)
LONG, OTHER = Want("chat", frozenset({"eu"}), 5000), Want("coder", frozenset({"eu"}))


@pytest.mark.parametrize(
    "seed", [*range(24), 117, 139, 370, 455, 612, 2687, 3078, 4217, 5234, failing(7076), failing(7138)]
)
def test_every_kind_of_request_gets_a_pod(seed):
    assert run_needs_seed(seed).breaches == []


@pytest.mark.parametrize("seed", [372, 609, 1132])
def test_requests_that_cannot_all_have_pods_get_their_turns(seed, monkeypatch):
    monkeypatch.setattr(run, "_PATIENT_SHARE", 1.0)
    assert run_needs_seed(seed).breaches == []


def test_so_does_one_whose_turn_takes_two_steps(monkeypatch):
    """A floor must first move to the small pod that the request's own model has."""
    monkeypatch.setattr(run, "_PATIENT_SHARE", 1.0)
    monkeypatch.setattr(
        run, "could_have_a_turn", lambda want, owed, *rest: can_all_be_met([*owed, want], *rest)
    )
    assert run_needs_seed(609).breaches == []


def test_the_place_of_a_pod_that_is_retired_for_another_model_goes_to_that_model(monkeypatch):
    def replace(self, region, pod, model, machines, original=Reconciler.replace):
        if waits := original(self, region, pod, model, machines):
            meant[region.name, pod.pool] = model
        return waits

    def launch(self, region, pool, role, model, original=Reconciler.launch):
        if (region.name, pool) in meant:
            kept.append(meant.pop((region.name, pool)) == model)
        return original(self, region, pool, role, model)

    meant, kept = {}, []
    monkeypatch.setattr(Reconciler, "replace", replace)
    monkeypatch.setattr(Reconciler, "launch", launch)
    assert run_needs_seed(39).breaches == [] and set(kept) == {True}


def test_the_oracle_frees_a_large_pod_only_if_its_model_has_somewhere_else_to_go():
    assert can_all_be_met([LONG, OTHER], [Machine(LARGE, "coder")], [LARGE, SMALL])
    assert not can_all_be_met([LONG, OTHER], [Machine(LARGE, "coder")], [LARGE])


def is_caught(*checks):
    return any(breach.startswith(checks) for seed in range(200) for breach in run_needs_seed(seed).breaches)


def test_a_model_outside_its_regions_is_caught(monkeypatch):
    monkeypatch.setattr(rule, "can_serve", lambda fleet, need, model, *_: model == need.model)
    monkeypatch.setattr(needs, "can_serve", rule.can_serve)
    assert is_caught("barred")


def test_a_need_for_which_nothing_is_rented_is_caught(monkeypatch):
    monkeypatch.setattr(provision.Provisioner, "provide", lambda *_: None)
    assert is_caught("unordered", "unmet")


def test_a_bound_request_that_may_not_wait_for_its_pod_is_caught(monkeypatch):
    monkeypatch.setattr(Leader, "changing_in", lambda _: ())
    assert is_caught("turned away")


def test_a_failing_pool_that_keeps_every_order_is_caught(monkeypatch):
    monkeypatch.setattr(Observer, "note_refusals", lambda *_: None)
    assert is_caught("unordered", "unmet")
