"""One direction of a pod's fabric or host link, which all of its transfers share.

Where one party issues the transfers, as a sender or the host link's driver does, they take turns. What arrives from
many senders at once is interleaved by the network, so each gets an equal share and a newcomer delays the others.
"""

from dataclasses import dataclass, field
from operator import attrgetter


@dataclass(slots=True)
class CopyChannel:
    bytes_per_s: float
    free_s: float = 0.0

    def carry(self, size_bytes: float, start_s: float) -> float:
        """When a transfer that is ready at `start_s` will be through."""
        self.free_s = max(self.free_s, start_s) + size_bytes / self.bytes_per_s
        return self.free_s


@dataclass(slots=True)
class Copy:
    ends_s: float  # It moves later whenever another transfer joins.


@dataclass(slots=True)
class SharedCopyChannel:
    bytes_per_s: float
    transfers: list[Copy] = field(default_factory=list)  # Soonest to end first.
    busy_s: float = 0.0  # In all.

    def carry(self, size_bytes: float, now_s: float) -> Copy:
        """Two transfers share the channel until the shorter is done, so each delays the other by that much."""
        own_s, others = (
            size_bytes / self.bytes_per_s,
            [each for each in self.transfers if each.ends_s > now_s],
        )
        transfer, left_s, since_s = Copy(now_s + own_s), 0.0, now_s
        for index, other in enumerate(others):
            left_s += (other.ends_s - since_s) / (len(others) - index)
            since_s = other.ends_s
            other.ends_s += min(left_s, own_s)
            transfer.ends_s += min(left_s, own_s)
        self.busy_s += own_s
        self.transfers = sorted([*others, transfer], key=attrgetter("ends_s"))
        return transfer
