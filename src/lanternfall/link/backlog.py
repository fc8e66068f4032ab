"""The transfers that a gate has promised to carry over one link, earliest deadline first.

One test both admits and revokes: lay the transfers end to end at the link's present rate, and see whether
each arrives in time. A new transfer is admitted only if it does and makes nobody else late.
"""

import math
from bisect import bisect_right
from collections.abc import Iterator
from dataclasses import dataclass

from lanternfall.protocol.links import CREDIT_VALID_S, MAX_BACKLOG_S

_MAX_TRANSFERS = 512
_SILENT_S = 3.0
_DOOMED_S = 0.35  # A transfer that is late for this long is not just the victim of a noisy estimate.
_ASK_FRESH_S = 0.9 * CREDIT_VALID_S


@dataclass(slots=True, eq=False)
class Transfer:
    sender: str
    id: int
    size_bytes: int
    ready_at_s: float
    due_at_s: float
    heard_at_s: float
    # The plan was chosen for the wait that was promised. After a far longer wait it is better to plan again.
    timeout_s: float = MAX_BACKLOG_S
    late_since_s: float = math.inf
    sent_bytes: int = 0  # The last send credit counts as spent, until the sender says otherwise.
    last_credit: int = -1  # The number of the last send credit.
    ask_number: int = -1
    asked_bytes: int = 0  # What its sender last asked for, or 0 once that is answered.


class Backlog:
    def __init__(self) -> None:
        self._transfers: list[Transfer] = []

    def admit(self, new: Transfer, now_s: float, bytes_per_s: float, lead_s: float) -> float | None:
        """Queues the transfer, and returns how long until its last byte arrives, or `None` if it is refused.

        Any byte takes `lead_s` to arrive once it has a send credit.
        """
        if not bytes_per_s or len(self._transfers) >= _MAX_TRANSFERS:
            return None
        place = bisect_right(self._transfers, new.due_at_s, key=lambda transfer: transfer.due_at_s)
        transfers = [*self._transfers[:place], new, *self._transfers[place:]]
        waits_s = list(_waits_s(transfers, now_s, bytes_per_s, lead_s))
        behind = zip(transfers[place:], waits_s[place:], strict=True)
        if any(t.sent_bytes < t.size_bytes and _is_late(t, wait_s, now_s) for t, wait_s in behind):
            return None
        self._transfers = transfers
        new.timeout_s = 2 * waits_s[place] + 2.0
        return waits_s[place]

    def wait_s(self, transfer: Transfer, now_s: float, bytes_per_s: float, lead_s: float) -> float:
        return list(_waits_s(self._transfers, now_s, bytes_per_s, lead_s))[self._transfers.index(transfer)]

    def remove(self, transfer: Transfer) -> None:
        self._transfers.remove(transfer)

    def next_to_serve(self, now_s: float) -> Transfer | None:
        """The most urgent transfer with bytes ready. One that is waiting for its prefill holds up nobody."""
        for transfer in self._transfers:
            if transfer.asked_bytes and now_s < transfer.heard_at_s + _ASK_FRESH_S:
                return transfer
        return None

    def unsent_bytes(self, due_by_s: float = math.inf) -> int:
        return sum(t.size_bytes - t.sent_bytes for t in self._transfers if t.due_at_s <= due_by_s)

    def hopeless(self, now_s: float, bytes_per_s: float, lead_s: float) -> list[Transfer]:
        """The transfers whose senders have gone silent, and those that can no longer arrive in time.

        One that is all sent counts too, since its last bytes may be stuck in the link's queue.
        """
        found, ahead_s = [], 0.0
        for transfer in self._transfers:
            unsent_bytes = transfer.size_bytes - transfer.sent_bytes
            own_s = unsent_bytes / bytes_per_s if bytes_per_s else math.inf
            wait_s = _wait_s(transfer, now_s, ahead_s if unsent_bytes else 0.0, own_s) + lead_s
            if _is_late(transfer, wait_s, now_s):
                transfer.late_since_s = min(transfer.late_since_s, now_s)
            else:
                transfer.late_since_s = math.inf
                ahead_s += own_s
            if now_s > transfer.heard_at_s + _SILENT_S or now_s > transfer.late_since_s + _DOOMED_S:
                found.append(transfer)
        return found


def _waits_s(transfers: list[Transfer], now_s: float, bytes_per_s: float, lead_s: float) -> Iterator[float]:
    ahead_s = 0.0
    for transfer in transfers:
        own_s = (transfer.size_bytes - transfer.sent_bytes) / bytes_per_s
        yield _wait_s(transfer, now_s, ahead_s, own_s) + lead_s
        ahead_s += own_s


def _wait_s(transfer: Transfer, now_s: float, ahead_s: float, own_s: float) -> float:
    return max(ahead_s, transfer.ready_at_s - now_s) + own_s


def _is_late(transfer: Transfer, wait_s: float, now_s: float) -> bool:
    return wait_s > min(transfer.timeout_s, transfer.due_at_s - now_s)
