"""Divides each link's reserved share among the nodes that may send on it."""

from collections.abc import Iterable
from dataclasses import dataclass, replace

from lanternfall.config.fleet import Fleet, Link

_USUAL_FIXED_FRACTION = 0.15
# Added to the senders' minimums. Without it, a large region's schedulers have too little to report on its pods.
_MIN_SPARE_FRACTION = 0.05
_MAX_FIXED_FRACTION = 0.75
# The minimum sender quota is this many of the sender's largest messages: two for bursts, one for the steady rate.
_MIN_MESSAGES = 3
# Pods all have that minimum only while every sender's comes to no more than this fraction of the share.
_MAX_MINIMUM_FRACTION = 0.5
# Beyond that, a link must have room for this many pods' minimums for each cell, whose pods share them. A cell is
# counted at its usual largest size, so that splitting or merging the real ones changes no quota.
_MINIMUMS_PER_CELL = 32
_CELL_QUOTA_PODS = 288
_BURST_FRACTION = 0.1  # Of whatever part of a quota is not sized by the largest message.
# A large region's minimums leave the store and the records too little for its requests. So each counts as several
# senders, whose quotas it adds up. They grow by a step for each cell, if every link has this much for each step.
_MAX_STEPS, _STEP_BYTES_PER_S = 5, 500e6
# A few racks serve as many requests as many cells of servers, and only the fleet's schedulers show that.
_SCHEDULERS_PER_STEP = 60
# Five steps are for 50,000 requests/s, each with 670 bytes of facts and 230 of verdict in the log. The busiest
# region then ships 8 MB/s, each settler appends 3, and the leader of two partitions sends each peer 23.
_SENDERS_PER_STEP = {"store": 5, "records": 40}


@dataclass(frozen=True)
class _SenderKind:
    largest_message_bytes: int
    weight: float  # This kind's claim on what is left once every sender has its minimum.


_KINDS = {
    "scheduler": _SenderKind(600_000, 45),  # The longest prompt is 512 KB.
    "pod": _SenderKind(128_000, 40),
    "control": _SenderKind(32_000, 2),  # Gates, controllers and the cloud.
    # Started by hand, in any role. It sends only while it holds a quota lease.
    "guest": _SenderKind(600_000, 10),
    "store": _SenderKind(300_000, 13),  # What one store node sends to another.
    # What the region's recorders and settlers append to a store node, which may be in another region.
    "records": _SenderKind(50_000, 10),
}
_KIND_OF_ROLE = {
    "scheduler": "scheduler",
    "prefill": "pod",
    "decode": "pod",
    "guest": "guest",
    "store": "store",
    "records": "records",
}


@dataclass(frozen=True)
class SenderQuota:
    bytes_per_s: float  # In any one second.
    burst_bytes: float  # At one instant.
    largest_bytes: float  # Of any message. One that is larger than the burst is sent in pieces.


def senders_in(fleet: Fleet, name: str) -> dict[str, int]:
    """How many of each kind could ever send from that region."""
    region = fleet.region_named[name]
    narrowest = min((link.reserved_bytes_per_s for link in fleet.links if link.source == name), default=0)
    schedulers = sum(each.schedulers for each in fleet.regions)
    prompts_bytes = (region.schedulers + region.guests) * _KINDS["scheduler"].largest_message_bytes
    has_room = _MIN_MESSAGES * prompts_bytes < narrowest * _MAX_MINIMUM_FRACTION
    needed = max(region.quota_pods // _CELL_QUOTA_PODS, has_room * schedulers // _SCHEDULERS_PER_STEP)
    steps = min(needed, int(narrowest // _STEP_BYTES_PER_S), _MAX_STEPS)
    return {
        "scheduler": region.schedulers,
        "pod": region.quota_pods,
        "control": region.gates + fleet.controllers + 1,
        "guest": region.guests,
        **{kind: 1 + steps * senders for kind, senders in _SENDERS_PER_STEP.items()},
    }


class LinkQuotas:
    """How a link's reserved share is divided, by the fleet file alone.

    A fixed part goes to everything that could ever send from the link's region, each with its own quota. That
    needs no lease, so prompts and tokens flow with every gate and the store gone. The rest is the gate's to lease
    out for KV cache, less one spare quota. The parts add up to the share, so the link stays within it as long as
    every sender keeps to its part.

    A quota usually has room to send a whole message at once. Thousands of pods cannot all have that, so each cell's
    pods then share a part equally, and send a large message in pieces.

    The spare is for a node that runs twice under one name, as when a machine that was given up for dead is only cut
    off. Nothing can tell that one to stop, and it must be free to send without the store. It also carries calls
    to a far store node.
    """

    def __init__(
        self,
        fleet: Fleet,
        link: Link,
        stated_counts: Iterable[tuple[int, ...]] = (),
        *,
        counts_file: bool = True,
    ) -> None:
        """Room is made for the most senders of each kind that any of `stated_counts` has, or the fleet file."""
        self._senders = {kind: count * counts_file for kind, count in senders_in(fleet, link.source).items()}
        for counts in stated_counts:
            for kind, count in zip(self._senders, counts, strict=False):
                self._senders[kind] = max(self._senders[kind], count)
        share = link.reserved_bytes_per_s
        minimums = {k: _MIN_MESSAGES * n * _KINDS[k].largest_message_bytes for k, n in self._senders.items()}
        for_all_pods = minimums.pop("pod")
        for_others = sum(minimums.values())
        for_cells = for_all_pods * _MINIMUMS_PER_CELL / min(self._senders["pod"] or 1, _CELL_QUOTA_PODS)
        for_pods = min(for_all_pods, max(for_cells, share * _MAX_MINIMUM_FRACTION - for_others))
        self._pods_fraction = for_pods / for_all_pods if for_all_pods else 1.0  # Of each one's usual minimum.
        minimum = for_others + for_pods
        self.min_reserved_bytes_per_s = (for_others + min(for_all_pods, for_cells)) / _MAX_FIXED_FRACTION
        wanted = max(minimum + share * _MIN_SPARE_FRACTION, share * _USUAL_FIXED_FRACTION)
        self.fixed_bytes_per_s = min(wanted, share * _MAX_FIXED_FRACTION)
        self._squeeze = min(1.0, self.fixed_bytes_per_s / minimum)  # Below 1 only while counts change.
        weights = sum(_KINDS[kind].weight for kind, senders in self._senders.items() if senders)
        self._spare_per_weight = max(0.0, self.fixed_bytes_per_s - minimum) / weights
        spare_quota = max(self._whole_quota_of(kind).bytes_per_s for kind in self._senders if kind != "guest")
        self.spare_bytes_per_s = spare_quota
        self.leased_bytes_per_s = max(share - self.fixed_bytes_per_s - spare_quota, 0.0)

    def sender_quota(self, role: str) -> SenderQuota:
        """What one node of that role may send without a lease. Nothing, if the fleet file has none there."""
        return self._whole_quota_of(_KIND_OF_ROLE.get(role, "control"))

    def _whole_quota_of(self, name: str) -> SenderQuota:
        quota = self._quota_of(name)
        if name not in _SENDERS_PER_STEP:
            return quota
        return replace(quota, bytes_per_s=quota.bytes_per_s * self._senders[name])

    def _quota_of(self, name: str) -> SenderQuota:
        kind, senders = _KINDS[name], self._senders[name]
        if not senders:
            return SenderQuota(0.0, 0.0, 0.0)
        largest_bytes = kind.largest_message_bytes * self._squeeze
        spare = self._spare_per_weight * kind.weight / senders
        if name == "pod" and self._pods_fraction < 1:
            bytes_per_s = _MIN_MESSAGES * largest_bytes * self._pods_fraction + spare
            burst_bytes = bytes_per_s * _BURST_FRACTION
            return SenderQuota(bytes_per_s, burst_bytes, max(burst_bytes, kind.largest_message_bytes))
        burst_bytes = largest_bytes + spare * _BURST_FRACTION
        return SenderQuota(_MIN_MESSAGES * largest_bytes + spare, burst_bytes, burst_bytes)

    def by_kind(self) -> list[tuple[float, int]]:
        """The rate and the number of each kind's quotas."""
        return [(self._quota_of(kind).bytes_per_s, count) for kind, count in self._senders.items()]


def store_calls_bytes_per_s(fleet: Fleet) -> int:
    """How fast one scheduler or command may write to a far store node, or 0 for no limit.

    One more part of the spare quota is left for the other nodes' heartbeats and leases.
    """

    def on(link: Link) -> float:
        region = fleet.region_named[link.source]
        return LinkQuotas(fleet, link).spare_bytes_per_s / (region.schedulers + region.guests + 2)

    return int(min(map(on, fleet.links), default=0))


def can_be_mixed(fleet: Fleet, link: Link, stated_counts: Iterable[tuple[int, ...]]) -> bool:
    """Whether the link's share holds however nodes of this fleet and of those counts replace each other.

    Nodes that hear of each other make room by themselves. This is for those that do not.
    """
    divisions = [LinkQuotas(fleet, link, [counts], counts_file=False) for counts in set(stated_counts)]
    most_bytes_per_s = 0.0
    for quotas in zip(*(each.by_kind() for each in (LinkQuotas(fleet, link), *divisions)), strict=True):
        running = 0
        for bytes_per_s, count in sorted(quotas, reverse=True):  # At worst, each name has its largest quota.
            most_bytes_per_s += bytes_per_s * max(count - running, 0)
            running = max(running, count)
    return most_bytes_per_s <= link.reserved_bytes_per_s
