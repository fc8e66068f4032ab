"""A pod joins a frame's deltas only where a client would have joined them."""

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfall.engine.remote.joining import joined
from lanternfall.protocol.reply import Delta


def call(arguments, index=0, **more):
    return {"delta": {"tool_calls": [{"index": index, **more, "function": {"arguments": arguments}}]}}


def delta(choice, tokens=b"1234"):
    return Delta(tokens, msgspec.json.encode({"index": 0} | choice))


SHAPES = [call, lambda text: {"text": text}, lambda text: {"delta": {"content": None, "reasoning": text}}]
TEXT = st.text(max_size=5) | st.sampled_from(['"', "\\", '","content":"', '"}}'])


@given(st.sampled_from(SHAPES), st.lists(TEXT, min_size=1, max_size=9))
def test_a_run_of_one_field_becomes_one_delta(shape, texts):
    whole = delta(shape("".join(texts)), b"1234" * len(texts))
    assert joined([delta(shape(text)) for text in texts]) == [whole]


APART = {
    "fields": [{"delta": {"reasoning": "a"}}, {"delta": {"content": "b"}}],
    "two fields in each": [{"delta": {"reasoning": "a", "content": "b"}}] * 2,
    "calls": [call("a"), call("b", 1)],
    "ids": [call("a", id="x")] * 2,
    "choices": [{"text": "a"}, {"text": "b", "index": 1}],
    "an ending": [{"text": "a"}, {"text": "b", "finish_reason": "stop"}],
    "logprobs": [{"text": "a", "logprobs": {"token_logprobs": [-1.0]}}] * 2,
}


@pytest.mark.parametrize("choices", APART.values(), ids=APART)
def test_other_deltas_stay_apart(choices):
    assert joined(deltas := list(map(delta, choices))) == deltas


def test_a_long_run_is_joined_in_small_pieces():
    pieces = joined([delta({"text": "word"})] * 5000)
    assert "".join(msgspec.json.decode(each.choice)["text"] for each in pieces) == "word" * 5000
    assert len(pieces) < 50 and max(len(each.choice) for each in pieces) < 2048
