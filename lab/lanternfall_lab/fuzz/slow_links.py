"""Makes one region's summaries queue on a link that stalls, or is too slow for them, and then mends it.

The queue must stay short however long that lasts. Afterwards every scheduler must soon see the region again, by
little more than the usual number of summaries.
"""

from math import inf
from random import Random

import msgspec

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Link, Region
from lanternfall.protocol.control import Summary
from lanternfall.protocol.message import Message
from lanternfall.runtime.cores import Cores
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.sim.host import Host

_TROUBLE_S = 120
_MAX_QUEUED_S = 30.0  # Of the usual traffic.
_MENDED_WITHIN_S = 10.0
_COUNTED_S = 4.0


class _SlowLink(Stage):
    bytes_per_s = inf
    free_s = 0.0
    summaries = sent_bytes = queued_bytes = most_queued_bytes = 0

    def send(self, sender: Host, to: str, message: Message) -> None:
        if type(message) is not Summary or sender.me.region != "far":
            super().send(sender, to, message)
            return
        size_bytes = len(msgspec.msgpack.encode(message))
        self.summaries += 1
        self.sent_bytes += size_bytes
        self.queued_bytes += size_bytes
        self.most_queued_bytes = max(self.most_queued_bytes, self.queued_bytes)
        self.free_s = max(self.free_s, self.clock.now_s) + size_bytes / self.bytes_per_s
        self.clock.call_at(self.free_s, self._arrive, sender, to, message, size_bytes)

    def _arrive(self, sender: Host, to: str, message: Message, size_bytes: int) -> None:
        self.queued_bytes -= size_bytes
        super().send(sender, to, message)

    def count(self) -> tuple[int, int]:
        self.summaries = self.sent_bytes = 0
        self.run_for(_COUNTED_S)
        return self.summaries, self.sent_bytes


def breaches_on_a_slow_link(rng: Random) -> list[str]:
    names, rtt_ms = ("near", "far"), rng.uniform(10, 250)
    sizes = {"prefill_pods": 0, "decode_pods": 8, "schedulers": rng.choice([4, 8])}
    fleet = Fleet(
        name="slow link",
        regions=tuple(Region(name=name, cloud="any", **sizes) for name in names),  # type: ignore[arg-type]
        links=tuple(
            Link(source=a, target=b, reserved_gbps=10, rtt_ms=rtt_ms) for a, b in (names, names[::-1])
        ),
        profiles={"default": Profile()},
        controllers=0,
        cell_pods=4,
    )
    link = _SlowLink(fleet, Cores(), rng.getrandbits(32))
    link.run_for(8)
    usual, usual_bytes = link.count()
    share, stall_s = rng.choice([0.6, 0.8, 2, 3]), rng.choice([0.5, 1.3, 3, 6])
    link.bytes_per_s = share * usual_bytes / _COUNTED_S
    for _ in range(_TROUBLE_S // 30):
        link.free_s = max(link.free_s, link.clock.now_s + stall_s)
        link.run_for(30)
    link.bytes_per_s = inf
    link.run_for(max(link.free_s - link.clock.now_s, 0) + _MENDED_WITHIN_S)
    queued_s, (after, _) = link.most_queued_bytes / usual_bytes * _COUNTED_S, link.count()
    blind = [each for each in link.schedulers() if not each.fleet_state.regions["far"].pods]
    faults = {
        f"held {queued_s:.0f} s of summaries": queued_s > _MAX_QUEUED_S,
        f"carried {after} summaries for {usual}, once it was mended": after > 1.5 * usual,
        f"left {len(blind)} schedulers blind": bool(blind),
    }
    story = f"a link with room for {share} times its summaries, and stalls of {stall_s} s,"
    return [f"gossip: {story} {fault}" for fault, is_so in faults.items() if is_so]
