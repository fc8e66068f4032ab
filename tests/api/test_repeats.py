"""The tries of a stream with several prompts, each of which may cut its choices into other events."""

import json
from itertools import product

import pytest

from lanternfall.client.repeats import Mismatch, RepeatedChoices


def passed_on(repeats, pieces, reason=None):
    repeats.begin_try()
    choices = [{"index": 0, "text": text, "logprobs": {"tokens": list(text)}} for text in pieces]
    choices[-1]["finish_reason"] = reason
    events = [repeats.new_part(json.dumps({"choices": [choice]}).encode()) for choice in choices]
    return [json.loads(event[6:])["choices"][0] for event in events if event]


@pytest.mark.parametrize(("first", "second"), list(product([["a"], ["ab", "c"], ["abcd"]], repeat=2)))
def test_each_part_of_a_choice_is_passed_on_once(first, second):
    repeats = RepeatedChoices()
    tries = [(first, None), (second, None), (["a", "bcd"], "stop"), (["abcd", ""], "stop")]
    choices = [choice for each in tries for choice in passed_on(repeats, *each)]
    assert "".join(choice["text"] for choice in choices) == "abcd"
    assert [token for choice in choices for token in choice["logprobs"]["tokens"]] == list("abcd")
    assert [reason for choice in choices if (reason := choice.get("finish_reason"))] == ["stop"]


@pytest.mark.parametrize(
    ("ended", "pieces", "reason"),
    [(None, ["a", "xc"], None), (None, ["a"], "stop"), ("stop", ["abc"], None), ("stop", ["ab"], "length")],
)
def test_a_try_that_differs_adds_nothing(ended, pieces, reason):
    passed_on(repeats := RepeatedChoices(), ["ab"], ended)
    with pytest.raises(Mismatch):
        passed_on(repeats, pieces, reason)
