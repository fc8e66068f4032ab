"""Weighs a pod's whole cache for the memory audit, which does so four times a second.

By then every radix node has left the processor's cache. The C asks for many at once instead of waiting for each.
"""

from collections.abc import Mapping
from typing import Any

from lanternfall.native import compiled


@compiled
def total_length(holders: Mapping[Any, Any], kind: type, slot: str) -> int:
    """Of the `bytes` in that slot of each value of a `dict`, all of which are of that kind."""
    return sum([len(getattr(holder, slot)) for holder in holders.values()])
