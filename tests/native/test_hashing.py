from random import Random

from hypothesis import given
from hypothesis import strategies as st

from lanternfall.native.hashing import chain
from tests.native.twins import twin_of

slow_chain = twin_of(chain)


@given(st.binary(max_size=64), st.binary(max_size=32), st.integers(0, 3000))
def test_the_chain_is_the_librarys_sha256(key, previous, size):
    tokens = Random(size).randbytes(size)
    assert chain(key, previous, tokens) == slow_chain(key, previous, tokens)
