"""Lists the trios that settlers wait for, and retires one whose recorders are gone for good."""

from msgspec import Struct

from lanternfall.config.errors import InputError
from lanternfall.records.marks import OPERATOR, Coverage, Mark, recorders_of
from lanternfall.records.shipping import Shipper

_SILENT_FOR_MS = 60_000  # A trio whose marks are less far behind than this is taken to be running.


class ListedTrio(Struct, frozen=True):
    recorders: list[str]
    behind_s: float  # How far its coverage is behind the newest mark.


def listed_trios(coverage: Coverage) -> list[ListedTrio]:
    return [
        ListedTrio(recorders_of(trio), _behind_ms(coverage, trio) / 1000)
        for trio in sorted(coverage.open_trios())
    ]


def retirement(trio: str, at_ms: int) -> Mark:
    """Returns the mark after which a trio is not waited for. Requests since its own last marks settle in doubt."""
    return Mark(trio, OPERATOR, at_ms, at_ms, at_ms, at_ms, is_closing=True)


async def retire(shipper: Shipper, coverage: Coverage, recorder: str) -> list[str]:
    """Retires the silent trios that have that recorder, and returns their names."""
    trios = [trio for trio in coverage.open_trios() if recorder in recorders_of(trio)]
    if not trios:
        raise InputError(f"{recorder} is in no trio that is waited for; `lanternfall recorders` lists them")
    silent = [trio for trio in trios if _behind_ms(coverage, trio) > _SILENT_FOR_MS]
    if not silent:
        raise InputError(
            f"the trio of {recorder} has marked within {_SILENT_FOR_MS // 1000} s, so it is not gone"
        )
    for trio in silent:
        await shipper.mark(retirement(trio, coverage.newest_ms))
    return silent


def _behind_ms(coverage: Coverage, trio: str) -> int:
    return max(coverage.newest_ms - coverage.reached_ms(trio), 0)
