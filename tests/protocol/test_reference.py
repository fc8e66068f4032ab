import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfall.native.mixing import mix_words
from lanternfall.protocol.reference import STAND_IN_ALPHABET, mix, reply, state_of

VECTORS = {
    "three tokens": ([1, 2, 3], 0xEDBE5CA3654F5804, [1074, 2312, 3022, 2468, 4246, 2870]),
    "six thousand": (list(range(6000)), 0x5E15ABE91F93436D, [3106, 4384, 3319, 1333, 3002, 2330]),
}


@pytest.mark.parametrize(("prompt", "state", "tokens"), VECTORS.values(), ids=VECTORS)
def test_the_published_vectors(prompt, state, tokens):
    assert state_of(np.array(prompt, np.uint32)) == state
    assert reply(prompt, STAND_IN_ALPHABET, 6, ignore_eos=True) == (tokens, "length")


@given(st.integers(0, 2**64 - 1))
def test_both_mixers_agree(word):
    assert int(mix_words(np.array([word], np.uint64))[0]) == mix(word)


def test_a_reply_stops_after_the_first_draw_that_is_a_multiple_of_300():
    tokens, reason = reply([1, 2, 3], STAND_IN_ALPHABET, 10_000)
    draws = [mix(state_of(np.array([1, 2, 3, *tokens[:n]], np.uint32))) for n in range(len(tokens))]
    assert reason == "stop"
    assert [(draw >> 32) % 300 == 0 for draw in draws] == [False] * (len(tokens) - 1) + [True]


def test_a_simulated_length_replaces_the_natural_stop_and_yields_to_max_tokens():
    natural = len(reply([1, 2, 3], STAND_IN_ALPHABET, 10_000)[0])
    tokens, reason = reply([1, 2, 3], STAND_IN_ALPHABET, 10_000, sim_output_tokens=natural + 5)
    assert (len(tokens), reason) == (natural + 5, "stop")
    assert reply([1, 2, 3], STAND_IN_ALPHABET, 4, sim_output_tokens=4)[1] == "length"
