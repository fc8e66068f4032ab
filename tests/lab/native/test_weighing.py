import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfall.engine.simulated.prefix_cache import RadixNode
from lanternfall_lab.native.weighing import total_length
from tests.native.fallbacks import fallback_of


@given(st.integers(0, 300), st.sets(st.integers(0, 300)))
def test_a_cache_with_holes_weighs_what_the_fallback_says(count, evicted):
    extents = {n: RadixNode(b"", bytes(n), 0, None) for n in range(count)}
    for n in evicted:
        extents.pop(n, None)
    assert total_length(extents, RadixNode, "rows") == fallback_of(total_length)(extents, RadixNode, "rows")


@pytest.mark.parametrize("stranger", [7, RadixNode(b"", None, 0, None), RadixNode.__new__(RadixNode)])
def test_what_cannot_be_weighed_is_an_error(stranger):
    with pytest.raises((TypeError, AttributeError)):
        total_length({0: stranger}, RadixNode, "rows")
