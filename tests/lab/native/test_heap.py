import subprocess
import sys

CHURN = """
from lanternfall_lab.native.heap import use_huge_pages

def descend(depth):
    return descend(depth - 1) + 1 if depth else 0

kept = [str(n) for n in range(100_000)]
for _ in range(3):
    use_huge_pages()
    assert descend(900) == 900
    kept = [str(n) for n in range(300_000)]
    assert descend(900) == 900 and all(int(text) == n for n, text in enumerate(kept))
"""


def test_objects_and_deep_stacks_never_share_memory():
    """The interpreter asks one allocator for both, in different sizes."""
    subprocess.run([sys.executable, "-c", CHURN], check=True)
