"""Messages and Responses keep every promise through the API campaign's faults."""

from lanternfall.api.dialects.blocks import BlockEncoder
from lanternfall_lab.fuzz.api.run import SEEDS_OF_DIALECTS, run_api_seed


def test_a_short_campaign_keeps_every_promise():
    reports = list(map(run_api_seed, SEEDS_OF_DIALECTS[:8]))
    assert {report.seed: report.breaches for report in reports if report.breaches} == {}
    assert sum(report.seen["completed"] for report in reports) > 30


def test_a_resume_that_forgets_its_open_block_is_caught(monkeypatch):
    monkeypatch.setattr(BlockEncoder, "mark", "")
    breaches = (breach for seed in SEEDS_OF_DIALECTS[:20] for breach in run_api_seed(seed).breaches)
    assert any(breach.startswith("wrong") for breach in breaches)
