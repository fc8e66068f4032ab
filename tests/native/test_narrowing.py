from array import array

from hypothesis import given
from hypothesis import strategies as st

from lanternfall.native.narrowing import narrow
from lanternfall.protocol.tokens import PackedPrompt
from tests.native.fallbacks import fallback_of

IDS = st.integers(0, 32).flatmap(lambda width: st.lists(st.integers(0, 2**width - 1), max_size=200))
TOKENS = IDS.map(lambda ids: array("I", ids).tobytes())


@given(TOKENS, st.binary(max_size=3))
def test_ids_are_narrowed_as_by_the_fallback(tokens, stray):
    assert narrow(tokens + stray) == fallback_of(narrow)(tokens + stray)


@given(TOKENS)
def test_a_shelved_prompt_comes_back_as_it_was(tokens):
    packed = PackedPrompt(tokens)
    assert (bytes(packed), len(packed)) == (tokens, len(tokens))
