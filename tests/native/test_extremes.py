import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfall.native import extremes
from tests.native.twins import twin_of

PAIRS = [(each, twin_of(each)) for each in (extremes.max, extremes.min)]


@given(
    st.lists(
        st.floats() | st.integers() | st.sampled_from([0, 0.0, -0.0, 1, 1.0, True]), min_size=2, max_size=3
    )
)
def test_the_very_same_object_is_picked(numbers):
    for ours, builtin in PAIRS:
        assert ours(*numbers) is builtin(*numbers)
        assert ours(numbers, default=0) is builtin(numbers)
        assert ours(*numbers, key=abs) is builtin(*numbers, key=abs)


def test_what_cannot_be_compared_is_an_error():
    with pytest.raises(TypeError):
        extremes.max(1.0, None)
