"""The emulated cost since midnight UTC. Each run of `up` opens a new bill, so a file adds them up."""

from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from lanternfall.runtime.process import read_if_present, write_if_room

_DAY_S = 86_400


class _LastSeen(Struct, frozen=True):
    at_s: float = 0.0
    account: int | None = None
    billed_usd: float = 0.0  # On that account, since it was opened.
    today_usd: float = 0.0


class CostToday:
    def __init__(self, file: Path) -> None:
        self._file, self._last = file, _LastSeen()
        with suppress(msgspec.DecodeError):  # The count then starts with the present bill.
            self._last = msgspec.json.decode(read_if_present(file) or b"", type=_LastSeen)

    def add(self, at_s: float, account: int, billed_usd: float) -> float:
        """Takes an account's whole bill, and returns today's cost."""
        last, midnight_s = self._last, at_s // _DAY_S * _DAY_S
        added_usd = billed_usd
        if account == last.account:
            # A process that was killed comes back with the total that it last saved.
            billed_usd = max(billed_usd, last.billed_usd)
            added_usd = billed_usd - last.billed_usd
            if last.at_s < midnight_s:
                added_usd *= (at_s - midnight_s) / (at_s - last.at_s)
        today_usd = added_usd + (last.today_usd if last.at_s >= midnight_s else 0)
        self._last = _LastSeen(at_s, account, billed_usd, today_usd)
        write_if_room(self._file, msgspec.json.encode(self._last))
        return today_usd
