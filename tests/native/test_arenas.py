"""Objects on huge pages behave as any others, and their memory is given back."""

import subprocess
import sys

SCRIPT = """
import psutil
from lanternfall.native.arenas import use_huge_pages
earlier = [str(n) for n in range(200_000)]
use_huge_pages()
use_huge_pages()
for _ in range(3):
    many = [str(n) for n in range(2_000_000)]
    assert many[:200_000] == earlier and many[-1] == "1999999"
    full_bytes = psutil.Process().memory_info().rss
    del many
    assert psutil.Process().memory_info().rss < full_bytes - 80e6
del earlier
"""


def test_arenas_of_both_kinds_are_used_and_freed():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True)
