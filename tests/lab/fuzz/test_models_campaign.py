"""Both campaigns keep every promise with several models, and notice a reply that comes from the wrong one."""

import pytest

from lanternfall.api.intake import Preprocessor
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.fuzz.api.run import run_api_seed
from lanternfall_lab.fuzz.models import FIRST_MODELS_SEED, has_several_models
from lanternfall_lab.fuzz.run import run_seed

SEEDS = list(filter(has_several_models, range(FIRST_MODELS_SEED, FIRST_MODELS_SEED + 400)))


def shows(check, reports):
    return any(breach.startswith(check) for report in reports for breach in report.breaches)


@pytest.mark.parametrize(("run", "count"), [(run_seed, 16), (run_api_seed, 4)], ids=["cores", "api"])
def test_a_short_campaign_keeps_every_promise(run, count):
    assert {report.seed: report.breaches for report in map(run, SEEDS[:count]) if report.breaches} == {}


def test_a_pod_that_takes_offers_for_any_model_is_caught():
    assert shows("wrong", (run_seed(seed, "any-model") for seed in SEEDS))


@pytest.mark.parametrize("engines", range(3), ids=["simulated", "repeating engines", "other engines"])
def test_a_scheduler_that_sends_all_to_one_model_is_caught(monkeypatch, engines):
    def submit_to_the_first(scheduler, request, submit=Scheduler.submit):
        request.model = scheduler.pool.model.name
        submit(scheduler, request)

    monkeypatch.setattr(Scheduler, "submit", submit_to_the_first)
    assert shows("wrong", map(run_api_seed, SEEDS[engines::4]))


def test_a_resume_that_follows_its_alias_to_another_model_is_caught(monkeypatch):
    monkeypatch.setattr(Preprocessor, "_resumed_model", lambda *_: None)
    assert shows("failed", map(run_api_seed, SEEDS[::4]))
