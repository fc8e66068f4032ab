"""Puts the heap on huge pages.

A simulation touches gigabytes of small objects at random. On 4 KB pages most touches miss the processor's
table of translations, which costs most in a virtual machine.
"""

from lanternfall.native import compiled


@compiled
def use_huge_pages() -> None:
    """For what this process allocates from now on, little of which is given back. Only C can do it."""
