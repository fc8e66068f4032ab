from random import Random

import pytest

from lanternfall.native.highway import highway_hash
from tests.native.fallbacks import fallback_of

in_python = fallback_of(highway_hash)


@pytest.mark.parametrize("size_bytes", [*range(66), 1000])
def test_it_hashes_as_the_fallback_does(size_bytes):
    random = Random(size_bytes)
    key, content = random.randbytes(32), random.randbytes(size_bytes)
    assert highway_hash(key, content) == in_python(key, content)
