"""A reply ends where the engine ends it, however close to that ending its pod is lost."""

from typing import Any

import pytest

from lanternfall.protocol.serving import PassthroughDeltas, TokenFrame
from lanternfall_lab.emulation.fake_vllm import WINDOW_TOKENS, ending_after, ending_of, reply_to
from tests.api.rig import completion
from tests.engine.vllm.test_real_engine_paths import SAMPLED, LoopIO
from tests.engine.vllm.test_real_engine_paths import rig as rig

GREEDY = {"temperature": 0, "ignore_eos": False}
FIRST_TOKEN = reply_to(completion(**GREEDY))[0]
CASES = {
    "EOS at once": (completion(prompt=ending_after(1), **GREEDY), 1),
    "EOS later": (completion(prompt=ending_after(9), **GREEDY), 9),
    "EOS at once, sampled": (completion(prompt=ending_after(1), ignore_eos=False, **SAMPLED), 1),
    "EOS that is ignored": (completion(prompt=ending_after(1), temperature=0), 20),
    "EOS before min_tokens": (completion(prompt=ending_after(3), min_tokens=5, **GREEDY), 20),
    "max_tokens of 1": (completion(1, **GREEDY), 1),
    "the window": (completion(prompt=[5] * (WINDOW_TOKENS - 1), **GREEDY), 1),
    "a stop token": (completion(stop_token_ids=[FIRST_TOKEN], **GREEDY), 1),
    "a stop string": (completion(stop=[str(FIRST_TOKEN)], include_stop_str_in_output=True, **GREEDY), 1),
    "repetition": (completion(repetition_detection={"min_count": 4}, **GREEDY), 4),
}


@pytest.mark.parametrize(("body", "length"), CASES.values(), ids=CASES)
async def test_a_pod_that_is_lost_after_its_first_tokens_changes_no_ending(rig, monkeypatch, body, length):
    site, send, lost = await rig.start(), LoopIO.send, []

    def send_and_die(io: LoopIO, to: str, message: Any) -> None:
        send(io, to, message)
        if isinstance(message, TokenFrame | PassthroughDeltas) and not lost:
            lost.append(rig.nodes.pop(io.me.name))

    monkeypatch.setattr(LoopIO, "send", send_and_die)
    rig.set_all(token_s=0.005)
    heard, tokens = await site.run(body, x_deadline_ms="8000"), reply_to(body)
    assert (heard.tokens, heard.ending, len(tokens)) == (tokens, ending_of(body, tokens)[0], length)
    assert lost


@pytest.mark.parametrize("ending", ["abort", "error"])
async def test_a_reply_that_the_engine_cuts_short_is_finished_by_another_attempt(rig, ending):
    site, body = await rig.start(), completion(prompt=ending_after(9), **GREEDY)
    rig.set_all(breaks_after=8, breaks_with=ending)
    heard = await site.run(body)
    assert (heard.tokens, heard.ending, len(rig.calls)) == (
        reply_to(body),
        "stop",
        3,
    )  # Each engine fails once.
