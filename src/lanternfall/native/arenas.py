"""Puts Python's small objects on huge pages, for a process that keeps many and seldom looks at one twice."""

from lanternfall.native import compiled


@compiled
def use_huge_pages() -> None:
    """Applies to memory that is taken from now on, and only on Linux. Python alone cannot do it."""
