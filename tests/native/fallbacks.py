import pytest

from lanternfall.native import TWIN_OF


def twin_of(compiled):
    """The Python that `compiled` stands in for. Call it at the top of a test module, which it may skip."""
    if compiled not in TWIN_OF:
        pytest.skip("the native modules are not built, or are switched off", allow_module_level=True)
    return TWIN_OF[compiled]
