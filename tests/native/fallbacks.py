import pytest

from lanternfall.native import FALLBACK_OF


def fallback_of(compiled):
    """The Python that `compiled` stands in for. Call it at the top of a test module, which it may skip."""
    if compiled not in FALLBACK_OF:
        pytest.skip("the native modules are not built, or are switched off", allow_module_level=True)
    return FALLBACK_OF[compiled]
