"""Counts the registry's traffic in a large fleet, in virtual time: at rest, and then while schedulers are slow.

    python -m lanternfall_lab.studies.registry_storm [CELLS]

Each of six regions has that many cells, of 144 pods and 6 schedulers. Three take a minute and 2 GB.
"""

import sys
from collections import Counter
from random import Random

import msgspec
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import load_fleet
from lanternfall.protocol.members import TellMembers
from lanternfall.protocol.message import Message
from lanternfall.protocol.node import POD_ROLES
from lanternfall_lab.sim.host import Host
from lanternfall_lab.sim.registry import RegistryCluster

_STALLS_PER_S, _LONGEST_STALL_S = 0.1, 6.0  # Of each scheduler.
_STORELESS_SHARE = 0.2  # Of schedulers' polls.


class CountedRegistry(RegistryCluster):
    def __init__(self, fleet: Fleet) -> None:
        self.messages = Counter[str]()  # By type.
        self.reset_counts()
        super().__init__(fleet)

    def _carry(self, sender: Host, to: str, message: Message) -> None:
        self.messages[type(message).__name__] += 1
        if isinstance(message, TellMembers) and "-pod-" in to:
            self.told_to_pods += len(message.changes)
        self.size_bytes += len(msgspec.msgpack.encode(message))
        self.crossings += to in self.hosts and self.hosts[to].me.region != sender.me.region
        super()._carry(sender, to, message)

    def reset_counts(self) -> None:
        self.messages.clear()
        self.told_to_pods = self.size_bytes = self.crossings = 0

    def run_with_slow_schedulers(self, seconds: int, rng: Random) -> None:
        schedulers = [host for host in self.hosts.values() if host.me.role == "scheduler"]
        for _ in range(seconds):
            for host in schedulers:
                host.has_store &= rng.random() > _STORELESS_SHARE
                if host.running and rng.random() < _STALLS_PER_S:
                    host.pause()
                    self.clock.call_at(self.clock.now_s + rng.uniform(0, _LONGEST_STALL_S), host.wake)
            self.run(1)


def main() -> None:
    cells, servers = int(sys.argv[1]) if sys.argv[1:] else 3, load_fleet("servers")
    regions = tuple(replace(each, decode_pods=144 * cells, schedulers=6 * cells) for each in servers.regions)
    fleet = CountedRegistry(replace(servers, regions=regions))

    def report(title: str, seconds: float) -> None:
        each = seconds * 6 * cells * len(regions)
        kinds = ", ".join(f"{kind} {count / each:.1f}" for kind, count in fleet.messages.most_common())
        print(
            f"{title}, for each scheduler and second: {fleet.size_bytes / each:,.0f} bytes,",
            f"{fleet.told_to_pods / each:,.0f} members told to pods,",
            f"{fleet.crossings / each:.1f} messages across links; {kinds}",
            flush=True,
        )
        fleet.reset_counts()

    fleet.run(20)
    report("Starting", 20)
    fleet.run(20)
    report("At rest", 20)
    fleet.run_with_slow_schedulers(30, Random(1))
    report("Slow", 30)
    fleet.run(90)
    report("Afterwards", 90)
    strays = sum(
        not getattr(host.registry, "registrar", "")
        for host in fleet.hosts.values()
        if host.me.role in POD_ROLES
    )
    print(f"{len(fleet.misinformed())} nodes have a wrong list, and {strays} pods no registrar")


if __name__ == "__main__":
    main()
