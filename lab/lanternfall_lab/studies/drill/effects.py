"""Makes a drill's events happen, and proves what each did.

To have been sent is no proof. A node's end and its return are read from the lists that the machines' supervisors
keep, a link's state from its emulator, and what a pod or a scheduler did from its own count.
No event waits for another.
"""

import asyncio
import math
import sys
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from contextlib import aclosing, asynccontextmanager, suppress
from itertools import starmap
from pathlib import Path
from typing import Any, Self

import msgspec
from msgspec import Struct

from lanternfall.cluster.admin import AdminClient, Unreachable
from lanternfall.cluster.local.supervisor import Fault
from lanternfall.cluster.manifest import NodeEntry, read_manifest
from lanternfall.protocol.links import Reading
from lanternfall.protocol.node import POD_ROLES
from lanternfall_lab.emulation.events import (
    DrainNodes,
    Event,
    Evict,
    Kill,
    Partition,
    Preempt,
    SetLink,
    Wipe,
    links_cut_by,
)
from lanternfall_lab.emulation.faults import Notice, Outcome
from lanternfall_lab.emulation.node_list import NodeList
from lanternfall_lab.emulation.pod_auditor import Holding
from lanternfall_lab.workloads.drill import STRAGGLES_ON_S, Cue, MidTransfer, Roll
from lanternfall_lab.workloads.herding import SLOW_GBPS

Act = Event | Cue | MidTransfer | Roll
PROVABLE = SetLink, Partition, Evict, Preempt, Kill, Wipe, DrainNodes

_LOOK_S, _METER_S = 0.25, 3.0
_ANSWER_S, _OUTCOME_S = 8.0, 90.0
_LISTED_S = 30.0  # For a node that was killed to be listed as gone, or as started again.
# On one machine. With fewer, most machines' lists would change each second, and the first sends each change to all.
_PODS_AT_ONCE = 16
_MOST_SILENT = 0.1  # With more of the pods silent, a share of "those that decode" would not be that share.


class Effect(Struct):
    """What one event was seen to do."""

    event: dict[str, Any]  # As in an events file.
    at_s: float  # When it was due.
    is_proved: bool = False
    seen: str = ""
    seen_at_s: float = 0.0
    nodes: dict[str, tuple[int, int | None]] = {}  # The process id before, and after unless it was gone.


class _NoEffect(Exception):
    """Its text says what was seen instead."""


class EventProver:
    def __init__(self, manifest: Path, client: AdminClient, start_unix_s: float, load_s: float) -> None:
        self._manifest, self._nodes, self._client = read_manifest(manifest), NodeList(manifest), client
        self._start_unix_s, self._load_s = start_unix_s, load_s
        self.effects: list[Effect] = []  # Of the events that are over.

    @classmethod
    @asynccontextmanager
    async def open(cls, manifest: Path, start_unix_s: float, load_s: float) -> AsyncIterator[Self]:
        async with aclosing(AdminClient(read_manifest(manifest))) as client:
            yield cls(manifest, client, start_unix_s, load_s)

    async def prove_all(self, acts: Sequence[Act]) -> list[Effect]:
        kills_s = [act.at_s for act in acts if isinstance(act, Kill | Wipe)]
        # A restart after the load would show nothing, and a node that is new after a kill was not drained.
        ends_s = [min([self._load_s, *(at_s for at_s in kills_s if at_s > act.at_s)]) for act in acts]
        return await asyncio.gather(*map(self._prove, acts, ends_s))

    async def _prove(self, act: Act, drained_by_s: float) -> Effect:
        """Waits until the event is due, makes it happen, and watches."""
        effect = Effect(msgspec.json.decode(msgspec.json.encode(act)), act.at_s)
        await self._until(act.at_s)
        try:
            effect.seen, effect.is_proved = await self._watch(act, drained_by_s, effect), True
        except _NoEffect as instead:
            effect.seen = str(instead)
        except Unreachable:
            effect.seen = "a process that it needed did not answer"
        except Exception as error:  # The other events, and the load, must go on.
            effect.seen = f"it raised {error!r}"
        effect.seen_at_s = round(self._now_s(), 1)
        self.effects.append(effect)
        if not effect.is_proved:
            print(f"No effect: {effect.event}: {effect.seen}.", file=sys.stderr, flush=True)
        return effect

    async def _watch(self, act: Act, drained_by_s: float, effect: Effect) -> str:
        if isinstance(act, Cue):
            return await self._cue(act)
        if isinstance(act, MidTransfer):
            return await self._preempt_mid_transfer(act, effect)
        if isinstance(act, Roll):
            return await self._roll(act, drained_by_s, effect)
        outcome: Outcome = await self._client.call(
            self._manifest.world, "event/outcome", act, Outcome, takes_s=_OUTCOME_S
        )
        if len(outcome.silent) > _MOST_SILENT * outcome.asked:
            raise _NoEffect(f"{len(outcome.silent)} of {outcome.asked} pods did not say what they were doing")
        match act:
            case SetLink():
                _require(bool(outcome.answers), "the link's emulator did not answer")
                seen = f"{act.source} to {act.target} was set to {act.gbps:g} Gb/s"
                return f"{seen}, and {await self._see_slow(act)}" if act.gbps <= SLOW_GBPS else seen
            case Partition():
                return await self._see_cut(act)
            case Evict():
                blocks, pods = sum(outcome.answers), len(outcome.answers)
                seen = f"{pods} of {len(outcome.picked)} pods dropped {blocks:,} blocks"
                _require(blocks > 0 and not outcome.unanswered, seen)
                return seen
            case Preempt():
                return await self._see_gone(outcome.picked, act.notice_s, effect)
            case Kill() | Wipe():
                until_s = self._now_s() + act.for_s + _LISTED_S
                return await self._see_restarted(outcome.picked, until_s, effect)
            case DrainNodes():
                _require(
                    len(outcome.picked) >= (act.count or 0), f"it found only {len(outcome.picked)} nodes"
                )
                return await self._see_restarted(outcome.picked, drained_by_s, effect)
        raise TypeError(f"{act} is not provable")

    async def _roll(self, roll: Roll, until_s: float, effect: Effect) -> str:
        """No batch waits for another, so a slow machine cannot lengthen the phase."""
        picked: list[NodeEntry] = []

        async def drain(share: float, batch: list[NodeEntry]) -> None:
            await self._until(roll.at_s + share * roll.for_s)
            names = [node.name for node in batch]
            picked.extend(filter(None, map(self._nodes.by_name().get, names)))
            url, fault = self._manifest.supervisors[batch[0].machine], Fault("drain", names, 0)
            with suppress(Unreachable):  # Its nodes will be seen not to have come back.
                await self._client.call(url, "fault", fault, takes_s=_LISTED_S)

        await asyncio.gather(*starmap(drain, timetable(list(self._nodes.by_name().values()))))
        return await self._see_restarted(picked, until_s, effect)

    async def _see_gone(self, picked: list[NodeEntry], notice_s: float, effect: Effect) -> str:
        until_s = self._now_s() + notice_s + _LISTED_S
        return await self._see(picked, until_s, effect, "ended for good", lambda _, new: new is None)

    async def _see_restarted(self, picked: list[NodeEntry], until_s: float, effect: Effect) -> str:
        def is_new(old: NodeEntry, new: NodeEntry | None) -> bool:
            return new is not None and new.running and new.pid != old.pid

        return await self._see(picked, until_s, effect, "came back as new processes", is_new)

    async def _see(
        self,
        picked: list[NodeEntry],
        until_s: float,
        effect: Effect,
        what: str,
        has_happened: Callable[[NodeEntry, NodeEntry | None], bool],
    ) -> str:
        _require(bool(picked), "it picked no node")
        waiting = picked
        while True:
            nodes = self._nodes.by_name()
            effect.nodes |= {
                old.name: (old.pid, new.pid if (new := nodes.get(old.name)) else None) for old in waiting
            }
            waiting = [old for old in waiting if not has_happened(old, nodes.get(old.name))]
            if not waiting:
                return f"{len(picked)} of {len(picked)} nodes {what}"
            if self._now_s() > until_s:
                others = ", ".join(node.name for node in waiting[:3])
                raise _NoEffect(
                    f"only {len(picked) - len(waiting)} of {len(picked)} nodes {what} (not {others})"
                )
            await asyncio.sleep(_LOOK_S)

    async def _see_cut(self, partition: Partition) -> str:
        links = links_cut_by(partition, self._manifest.fleet)
        _require(bool(links), "it cut no link")
        carried_bytes = []
        for share in (0.1, 0.8):
            await self._until(partition.at_s + share * partition.for_s)
            cut = [
                reading for link, reading in (await self._readings()).items() if reading.cut and link in links
            ]
            _require(len(cut) == len(links), f"only {len(cut)} of {len(links)} links were cut")
            carried_bytes.append(sum(reading.carried_bytes for reading in cut))
        return f"{len(links)} links were cut, and carried {carried_bytes[1] - carried_bytes[0]:,} bytes meanwhile"

    async def _see_slow(self, fall: SetLink) -> str:
        before = (await self._readings()).get((fall.source, fall.target))
        await asyncio.sleep(_METER_S)
        after = (await self._readings()).get((fall.source, fall.target))
        if not (before and after and before.gbps == fall.gbps):
            raise _NoEffect("the link's emulator does not show that rate")
        gbps = 8e-9 * (after.carried_bytes - before.carried_bytes) / _METER_S
        return f"then carried {gbps:.3f} Gb/s, with {after.queued_bytes:,} bytes queued"

    async def _readings(self) -> dict[tuple[str, str], Reading]:
        wires = [node for node in self._nodes.by_name().values() if node.is_link_emulator]
        answers = await self._ask_each(wires, "readings", None, list[Reading])
        return {(each.source, each.target): each for readings in answers for each in readings or ()}

    async def _cue(self, cue: Cue) -> str:
        schedulers = [node for node in self._nodes.by_name().values() if node.role == "scheduler"]
        took = await self._ask_each(schedulers, "cue", cue, int)
        _require(None not in took, f"{took.count(None)} of {len(took)} schedulers did not take it")
        await self._until(cue.at_s + cue.for_s)
        count = sum(each or 0 for each in await self._ask_each(schedulers, "cue", cue, int))
        what = "updates were applied late" if cue.staging == "lag" else "streams were sent to one pod"
        _require(count > 0, f"no {what}")
        return f"{len(took)} schedulers took it, and {count:,} {what}"

    async def _preempt_mid_transfer(self, strike: MidTransfer, effect: Effect) -> str:
        nodes = self._nodes.by_name().values()
        pods = [node for node in nodes if node.role in POD_ROLES and node.region == strike.region]
        holdings = await self._ask_each(pods, "holding", None, Holding)
        answered = [(pod, holding) for pod, holding in zip(pods, holdings, strict=True) if holding]
        _require(bool(answered), "no pod answered")
        pod, _ = max(answered, key=lambda each: each[1].streams)
        holding: Holding = await self._client.call(pod.url, "holding", None, Holding, takes_s=_ANSWER_S)
        while not holding.partial_transfers and self._now_s() < strike.at_s + STRAGGLES_ON_S:
            await asyncio.sleep(0.01)
            holding = await self._client.call(pod.url, "holding", None, Holding, takes_s=_ANSWER_S)
        await self._client.call(self._manifest.world, "preempt", Notice(pod.name), takes_s=_ANSWER_S)
        await self._see_gone([pod], 0.0, effect)
        seen = (
            f"{pod.name} vanished, just after it had {holding.streams:,} streams and "
            f"{holding.partial_transfers} transfers that had partly arrived"
        )
        _require(holding.streams >= strike.least_streams and holding.partial_transfers > 0, seen)
        return seen

    def _ask_each(
        self, nodes: Sequence[NodeEntry], name: str, body: object, reply_type: Any
    ) -> Awaitable[list[Any]]:
        """A node that does not answer gives `None`."""

        async def ask(node: NodeEntry) -> Any:
            with suppress(Unreachable):
                return await self._client.call(node.url, name, body, reply_type, takes_s=_ANSWER_S)
            return None

        return asyncio.gather(*map(ask, nodes))

    def _now_s(self) -> float:
        return time.time() - self._start_unix_s

    async def _until(self, at_s: float) -> None:
        await asyncio.sleep(at_s - self._now_s())


def timetable(nodes: list[NodeEntry]) -> Iterator[tuple[float, list[NodeEntry]]]:
    """Yields the batches of a `Roll`, each on one machine, with how far into the roll it is due."""
    schedulers, pods = defaultdict[str, list[NodeEntry]](list), defaultdict[int, list[NodeEntry]](list)
    for node in sorted(nodes, key=lambda node: (len(node.name), node.name)):  # So that cells take turns.
        if node.role == "scheduler":
            schedulers[node.region].append(node)
        elif node.role in POD_ROLES:
            pods[node.machine].append(node)
    for group in schedulers.values():
        yield from ((number / len(group), [node]) for number, node in enumerate(group))
    size = min(max(sum(map(len, pods.values())) // 100, 1), _PODS_AT_ONCE)
    for number, (_, group) in enumerate(sorted(pods.items())):
        count = math.ceil(len(group) / size)
        yield from (((turn + number / len(pods)) / count, group[turn::count]) for turn in range(count))


def _require(holds: bool, otherwise: str) -> None:
    if not holds:
        raise _NoEffect(otherwise)
