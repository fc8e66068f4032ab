from hypothesis import given
from hypothesis import strategies as st

from lanternfall.native.chaining import chain_hashes
from tests.native.fallbacks import fallback_of


@given(st.binary(), st.binary(), st.binary(max_size=200), st.integers(32, 600), st.integers(1, 32))
def test_a_chain_is_its_fallbacks(key, previous, tokens, block_bytes, hash_bytes):
    given = key, previous, tokens * 37, block_bytes, hash_bytes
    assert chain_hashes(*given) == fallback_of(chain_hashes)(*given)
