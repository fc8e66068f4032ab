"""Measures what one machine did with its time: computing, sending, waiting for the disk or a core, or nothing."""

import os
import time
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import psutil
from msgspec import Struct

_LEAST_CORES = 0.005  # Smaller kinds of process are left out.


class ProcessLoad(Struct):
    """Of all processes of one kind, in cores."""

    computing: float = 0.0
    kernel: float = 0.0
    queued: float = 0.0  # Their main threads were ready to run, and had no core.


class Spending(Struct):
    kinds: dict[str, ProcessLoad]
    # The rest are for each second. Packets and bytes are of the busiest network card but loopback, since a
    # tunnel's packets pass through several.
    packets_sent: float
    bytes_sent: float
    retransmissions: float
    disk_bytes_written: float


class Meter(NamedTuple):
    """Totals since boot, or since each process started."""

    at_s: float
    processes: dict[tuple[str, int], tuple[float, float, float]]  # By kind and pid, as in `ProcessLoad`.
    counts: tuple[int, int, int, int]  # As in `Spending`.

    @classmethod
    def read(cls, kinds_of_nodes: Mapping[int, str]) -> "Meter":
        """A node's children count as the node. Any process that the drill did not start goes by its own name."""
        everyone = {each.pid: each.info for each in psutil.process_iter(["ppid", "name", "cpu_times"])}
        kinds = {os.getpid(): "load and supervisor", **kinds_of_nodes}

        def kind(pid: int) -> str | None:
            return kinds.get(pid) or (kind(everyone[pid]["ppid"]) if pid and pid in everyone else None)

        processes = {
            (kind(pid) or info["name"].partition("/")[0], pid): (times.user, times.system, _queued_s(pid))
            for pid, info in everyone.items()
            if (times := info["cpu_times"])
        }
        cards = [card for name, card in psutil.net_io_counters(pernic=True).items() if name != "lo"]
        disks = psutil.disk_io_counters()
        sent = max(((card.packets_sent, card.bytes_sent) for card in cards), default=(0, 0))
        return cls(
            time.monotonic(), processes, (*sent, _retransmissions(), disks.write_bytes if disks else 0)
        )

    def since(self, earlier: "Meter") -> Spending:
        """The time of a process that ended in between is lost."""
        seconds = self.at_s - earlier.at_s
        kinds = defaultdict[str, ProcessLoad](ProcessLoad)
        for key, now in self.processes.items():
            then = earlier.processes.get(key, (0.0, 0.0, 0.0))
            load = kinds[key[0]]
            load.computing += (now[0] - then[0]) / seconds
            load.kernel += (now[1] - then[1]) / seconds
            load.queued += (now[2] - then[2]) / seconds
        return Spending(
            {kind: load for kind, load in kinds.items() if load.computing + load.kernel >= _LEAST_CORES},
            *((now - then) / seconds for now, then in zip(self.counts, earlier.counts, strict=True)),
        )


def _queued_s(pid: int) -> float:
    with suppress(OSError):
        return int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
    return 0.0


def _retransmissions() -> int:
    with suppress(OSError):
        lines = Path("/proc/net/snmp").read_text().splitlines()
        names, values = (line.split() for line in lines if line.startswith("Tcp:"))
        return int(values[names.index("RetransSegs")])
    return 0
