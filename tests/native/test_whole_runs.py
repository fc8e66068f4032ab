import os
import subprocess
import sys

import pytest

from lanternfall.native import FALLBACK_OF
from lanternfall.native.mixing import compute

RUN = """
from lanternfall_lab.options import Options
from lanternfall_lab.sim.run import simulate

result = simulate(Options(seconds=4, warmup_s=1))
assert result.good > 100
print(result)
"""


@pytest.mark.skipif(
    compute not in FALLBACK_OF, reason="the native modules are not built, or are switched off"
)
def test_a_simulation_gives_the_same_result_without_them():
    native, pure = (
        subprocess.check_output([sys.executable, "-c", RUN], env=os.environ | {"LANTERNFALL_PURE": pure})
        for pure in "01"
    )
    assert native == pure
