"""Packs the parts of a pod's `Load` that change all the time into a row of 46 bytes. A whole one takes about 220.

The row is part of the wire format, so its fields never change. A field that is added to `Load` counts as *steady*.
Fractions and times keep three digits, which is finer than a load that is a tenth of a second old can be trusted.
"""

import struct
from math import inf
from operator import attrgetter, itemgetter

from msgspec.structs import astuple

from lanternfall.protocol.control import Load

_FIGURES = (
    *("prefill_lanes", "busy_lanes", "waiting", "streams", "queued_tokens", "context_tokens"),
    *("is_hurried", "is_recovering", "is_resting", "next_lane_s", "queued_s", "decode_fill", "memory_fill"),
    *(
        "slowdown",
        "turned_away",
        "deferrable_s",
        "slack_s",
        "host_fill",
        "fabric_fill",
        "lent_s",
        "streams_memory",
    ),
)
_ROW = struct.Struct("<4H2I3?12eeB")  # Those, and then its age in seconds and its `CurrentRole`.
_SLOWDOWN, _MIN_SLOWDOWN = _FIGURES.index("slowdown"), 1e-6
_figures_of = attrgetter(*_FIGURES)
# Picks a load's fields from a row and an earlier load, end to end. Passing them by name takes three times as long.
_fields_of = itemgetter(
    *map((*_FIGURES, "age", "role", *Load.__struct_fields__).index, Load.__struct_fields__)
)

ROW_BYTES = _ROW.size
NO_ROW = bytes(ROW_BYTES)  # For a load that does not fit, and must be sent whole.
steady_part_of = attrgetter(*[name for name in Load.__struct_fields__ if name not in _FIGURES])


def pack_row(load: Load, age_s: float, role: int) -> bytes:
    try:
        return _ROW.pack(*_figures_of(load), age_s, role)
    except (struct.error, OverflowError):
        return NO_ROW


def unpack_row(earlier: Load, rows: bytes, place: int) -> tuple[Load, float, int]:
    """Brings a load up to date, and gives its age and role. A row that cannot be true changes nothing."""
    row = _ROW.unpack_from(rows, place * ROW_BYTES)
    if not (sum(row) < inf and min(row) >= 0 and row[_SLOWDOWN] >= _MIN_SLOWDOWN):
        return earlier, 0.0, 0
    return Load(*_fields_of(row + astuple(earlier))), row[-2], row[-1]
