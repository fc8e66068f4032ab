"""The campaigns with bound tenants and requests, and leaks that they must catch."""

import pytest
from msgspec import structs

from lanternfall.api.prompt.workers import EngineRendering
from lanternfall.api.resume.kept import CompletedReplies
from lanternfall.protocol.versions import all_kinds
from lanternfall_lab.fuzz.api.run import SEEDS_OF_IMAGES, run_api_seed
from lanternfall_lab.fuzz.geos import FIRST_GEOS_SEED
from lanternfall_lab.fuzz.run import run_seed

SEEDS = range(FIRST_GEOS_SEED + 1, FIRST_GEOS_SEED + 60)


@pytest.mark.parametrize("seed", [*SEEDS[:3], 300_001_858])
def test_bound_content_stays_inside(seed):
    for report in (run_seed(seed), run_api_seed(seed)):
        assert report.breaches == []
        assert report.seen["bound requests"] or report.seen["bound calls"]


def has_escape(reports):
    return any(breach.startswith("escaped") for report in reports for breach in report.breaches)


@pytest.mark.parametrize("policy", ["failover-abroad", "shared-blocks"])
def test_a_planted_leak_is_caught(policy):
    assert has_escape(run_seed(seed, policy) for seed in SEEDS)


def test_a_reply_that_is_kept_abroad_is_caught(monkeypatch):
    choose = CompletedReplies._choose_keeper
    monkeypatch.setattr(CompletedReplies, "_choose_keeper", lambda self, _: choose(self, None))
    assert has_escape(map(run_api_seed, SEEDS))


@pytest.mark.parametrize("seeds", [SEEDS, SEEDS_OF_IMAGES[:20]], ids=["text", "images"])
def test_a_prompt_that_is_rendered_abroad_is_caught(monkeypatch, seeds):
    usable_pods = EngineRendering._usable_pods
    monkeypatch.setattr(EngineRendering, "_usable_pods", lambda self, model, _: usable_pods(self, model))
    assert has_escape(map(run_api_seed, seeds))


def test_each_kind_of_message_with_bytes_of_its_own_is_known_to_hold_content_or_not():
    """A new one must be added to `Borders` if it can hold content."""
    judged = "Offer OfferPiece Granted TokenFrame Replay Keep Render KeepReply TellUnfinished RemoteBlocks"
    without_content = "AllKeys KeepWanted CellDigest MissedKeys TellSettings AskTenants TellTenants"
    without_content += " TellRunning TellFacts AskStore"
    kinds = {
        kind.__name__
        for kind in all_kinds()
        if any("bytes" in str(each.type) for each in structs.fields(kind))
    }
    assert kinds == {*judged.split(), *without_content.split()}
