"""The campaign notices a resume that hears no ending by its deadline, in a fleet whose log has never worked."""

from lanternfall.api.reply.stream import ResponseStream
from lanternfall.api.resume.resolver import Resolver
from lanternfall_lab.fuzz.api.run import SEEDS_OF_OUTAGES, run_api_seed


def test_a_resume_that_is_neither_served_nor_timed_out_is_caught(monkeypatch):
    fail = ResponseStream.fail
    monkeypatch.setattr(Resolver, "begin", lambda *_: None)
    monkeypatch.setattr(
        ResponseStream, "fail", lambda stream, *how: stream.parsed.resume_token or fail(stream, *how)
    )
    breaches = (breach for seed in SEEDS_OF_OUTAGES[:8:2] for breach in run_api_seed(seed).breaches)
    assert any("before the log worked, a resumable stream ended with lost" in breach for breach in breaches)
