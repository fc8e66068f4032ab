from array import array

from hypothesis import given
from hypothesis import strategies as st

from lanternfall.native.narrowing import narrow
from lanternfall.protocol.request import Shelved
from tests.native.fallbacks import twin_of

IDS = st.integers(0, 32).flatmap(lambda width: st.lists(st.integers(0, 2**width - 1), max_size=200))
TOKENS = IDS.map(lambda ids: array("I", ids).tobytes())


@given(TOKENS, st.binary(max_size=3))
def test_ids_are_narrowed_as_by_the_twin(tokens, stray):
    assert narrow(tokens + stray) == twin_of(narrow)(tokens + stray)


@given(TOKENS)
def test_a_shelved_prompt_comes_back_as_it_was(tokens):
    shelved = Shelved(tokens)
    assert (bytes(shelved), len(shelved)) == (tokens, len(tokens))
