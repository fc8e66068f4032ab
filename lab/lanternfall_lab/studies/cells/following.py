"""Measures what following the fleet costs one scheduler, at any size, and prints a line of JSON.

    python -m lanternfall_lab.studies.cells.following --scale 4

The scheduler is the product's, in virtual time, with no requests. All other nodes are played: it is handed their
encoded messages, with keys at the rate of a busy fleet. Decoding and encoding are counted, and sockets are not.
"""

import gc
import json
import resource
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from random import Random
from unittest.mock import Mock

import msgspec
import typer
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import load_fleet, with_models
from lanternfall.protocol.cells import CellDigest, RelayedReports, Room, cell_of
from lanternfall.protocol.control import (
    Follow,
    Holder,
    KeyChanges,
    Load,
    PassedOnSummary,
    PodTable,
    Status,
    Summary,
    Unshown,
)
from lanternfall.protocol.message import Message
from lanternfall.protocol.node import POD_ROLES, ClusterConfig, Member, starting_model, starting_nodes
from lanternfall.protocol.pod_rows import pack_row
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall.protocol.versions import message_decoder
from lanternfall.scheduler.cells.regions import MIN_SHOWN_PODS
from lanternfall.scheduler.cells.siblings import ticks_per_digest
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.state.decode_pool import CurrentRole
from lanternfall_lab.native.clock import Clock
from lanternfall_lab.sim.host import Host

_TICK_S = 0.2
_WARM_UP_TICKS = 50
_TIMED_TICKS = 100
_BATCHES_A_TICK = 5
_CHANGE_ODDS = 0.8  # That a status has key changes. With the next, a pod has 40 keys a second, as on `peak`.
_KEY_BYTES = 40  # Added, and as many removed.
_FORWARDED_SHARE = 0.02  # Of a region's work, for each other region.


class _PlayedFleet:
    def __init__(self, fleet: Fleet) -> None:
        self.members = {
            name: Member(name, role, region, 1, cell=cell_of(fleet, region, name))
            for name, role, region in starting_nodes(fleet)
        }
        self._fleet = fleet
        self._here = fleet.regions[0].name
        self._rng = Random(0)
        self._numbers: Counter[object] = Counter()
        self._loads: dict[str, dict[int, list[Load]]] = defaultdict(lambda: defaultdict(list))
        for pod in self.members.values():
            if pod.role in POD_ROLES:
                self._loads[pod.region][pod.cell].append(self._load_of(pod.name))

    def messages(self, tick: int, *, is_watcher: bool) -> Iterator[tuple[str, Message]]:
        cells, watcher = self._loads[self._here], f"{self._here}-scheduler-0"
        statuses = [Status(tick, load, self._local_changes([load], 1)) for load in cells[0]]
        if is_watcher or tick == 1:
            yield from ((status.load.pod, status) for status in statuses)
        else:
            batches = (statuses[first::_BATCHES_A_TICK] for first in range(_BATCHES_A_TICK))
            yield from ((watcher, RelayedReports([(0.0, each) for each in batch], {})) for batch in batches)
        for cell in range(1, len(cells)):
            if not (tick + cell) % ticks_per_digest(len(cells)):
                yield f"{self._here}-scheduler-{cell}", self._digest(tick, cell)
        remote = [name for name in self._loads if name != self._here]
        for region in remote if tick % 2 else ():
            sender, summary = f"{region}-scheduler-0", self._summary(tick, region)
            yield (sender, summary) if is_watcher else (watcher, PassedOnSummary(sender, summary))
        if not tick % 5:
            follow = Follow()
            for cell in range(1, len(cells)):  # About half pass on keys to another region.
                follow = Follow(keys_for=(self._here, *remote[cell // 2 :][: cell % 2]))
                yield f"{self._here}-scheduler-{cell}", follow
            yield from ((f"{region}-scheduler-0", follow) for region in remote[: 2 - is_watcher])

    def _table(self, source: object, tick: int, loads: list[Load]) -> tuple[int, PodTable]:
        """Gives a message's number and table. One pod is news in every tenth, and the first few are whole."""
        self._numbers[source] += 1
        rows = b"".join([pack_row(load, 0.1, CurrentRole.PREFILL) for load in loads])
        whole = PodTable([load.pod for load in loads], loads, rows)
        news = [self._rng.choice(loads)] * (self._rng.random() < 0.1)
        return self._numbers[source], whole if tick < _WARM_UP_TICKS else PodTable(None, news, whole.rows)

    def _load_of(self, pod: str) -> Load:
        fill = 0.95 * (self._rng.random() < 0.28)
        load = Load(
            pod, 1, True, True, int(not fill), 1, self._rng.random(), 0.1, fill, 0.5, 1.0, 1, 900, 0, 0
        )
        return replace(load, model_name=starting_model(self._fleet, pod).name)

    def _changes(self, loads: list[Load], subscribers: str, per_pod: float) -> list[KeyChanges]:
        rng = self._rng
        return [
            KeyChanges(load.pod, subscribers, rng.randbytes(_KEY_BYTES), rng.randbytes(_KEY_BYTES))
            for load in rng.choices(loads, k=int(len(loads) * per_pod + rng.random()))
        ]

    def _local_changes(self, loads: list[Load], ticks: int) -> list[KeyChanges]:
        shares = dict.fromkeys(self._loads, _FORWARDED_SHARE) | {self._here: 1.0}
        return [
            each
            for name, share in shares.items()
            for each in self._changes(loads, name, ticks * share * _CHANGE_ODDS)
        ]

    def _digest(self, tick: int, cell: int) -> CellDigest:
        cells = self._loads[self._here]
        loads = cells[cell]
        places = defaultdict(list)
        for place, load in enumerate(loads):
            places[load.model_name].append(place)
        number, table = self._table(cell, tick, loads)
        changes = self._local_changes(loads, ticks_per_digest(len(cells)))
        return CellDigest(
            number=number,
            cell=cell,
            pods=[],
            stamps=[],
            loads=[],
            table=table,
            changes=[each for each in changes if each.subscribers in list(self._loads)[:2]],
            rooms={model: Room(1.0, each[::4], each[1::8]) for model, each in places.items()},
            decoders=len(loads),
            lacks_pods=False,
        )

    def _summary(self, tick: int, region: str) -> Summary:
        cells = self._loads[region]
        everyone = {load.pod: load for loads in cells.values() for load in loads}
        changes = self._changes(list(everyone.values()), self._here, 2 * _FORWARDED_SHARE * _CHANGE_ODDS)
        if len(cells) == 1:
            number, table = self._table(region, tick, cells[0])
            return Summary(number, [], changes, [], None, table, len(cells[0]))
        shown: dict[str, Load] = {}
        counts: Counter[str] = Counter()
        for place, load in enumerate(everyone.values()):
            counts[load.model_name] += 1
            if place < len(cells[0]) or counts[load.model_name] <= MIN_SHOWN_PODS:
                shown[load.pod] = load
        holders = [
            Holder(each.pod, 1, everyone[each.pod].model_name) for each in changes if each.pod not in shown
        ]
        rests = {model: (count, 1.0) for model, count in counts.items()}
        number, table = self._table(region, tick, list(shown.values()))
        return Summary(
            number, [], changes, [], Unshown((len(everyone), len(everyone)), rests, holders, []), table
        )


def measure(scale: float = 1.0, models: int = 12, cells: bool = True, watcher: bool = True) -> None:
    """With --no-cells, each region is one pool. With --no-watcher, it is one of its cell's other schedulers."""
    fleet = with_models(load_fleet("servers-tiered", scale), models)
    fleet = fleet if cells else replace(fleet, cell_pods=fleet.regions[0].pods)
    played = _PlayedFleet(fleet)
    clock = Clock()
    totals: Counter[str] = Counter()
    last_sent: list[tuple[Message | None, int]] = [(None, 0)]

    def carry(_: Host, __: str, message: Message) -> None:
        if last_sent[0][0] is not message:  # A broadcast is encoded once.
            last_sent[0] = message, len(msgspec.msgpack.encode(message))
        totals["messages_out"] += 1
        totals["bytes_out"] += last_sent[0][1]

    here = fleet.regions[0].name
    me = played.members[f"{here}-scheduler-{0 if watcher else fleet.cells_in(here)}"]
    host = Host(me, clock, carry, Random(0))
    host.node = scheduler = Scheduler(host, ClusterConfig(fleet, b"study", STAND_IN_ALPHABET))
    scheduler.api_server = Mock()  # It has no requests, but says how patient clients should be.
    scheduler.on_members(played.members)
    scheduler.start()
    gc.freeze()  # As a node does, in `tune_garbage_collector`.
    gc.set_threshold(50_000, 20, 100)
    decode = message_decoder().decode
    for tick in range(1, _WARM_UP_TICKS + _TIMED_TICKS + 1):
        if tick == _WARM_UP_TICKS + 1:
            totals.clear()
        messages = played.messages(tick, is_watcher=watcher)
        frames = [(sender, msgspec.msgpack.encode(message)) for sender, message in messages]
        started_ns = time.process_time_ns()
        for sender, frame in frames:
            scheduler.on_message(sender, decode(frame))
        clock.run_until(tick * _TICK_S)
        totals["cpu_us"] += (time.process_time_ns() - started_ns) // 1000
        totals.update(messages_in=len(frames), bytes_in=sum(len(frame) for _, frame in frames))
    figures = {
        "servers": sum(region.pods for region in fleet.regions),
        "per_second": {name: round(total / _TIMED_TICKS / _TICK_S) for name, total in sorted(totals.items())},
        "pods_known_by": Counter(
            pod.knowledge.name.lower() for pod in scheduler.fleet_state.pods.values() if pod.up
        ),
        "peak_mb": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024,
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    typer.run(measure)
