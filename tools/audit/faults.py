"""Strikes at a steady beat, dealing from a shuffled deck so that every kind comes up on every role.

Signals go straight to the pids in `cluster.json`; the rest goes to the world's door. Single kills spare the last
region, so that some processes live long enough to show a leak.
"""

import asyncio
import json
import os
import signal
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import Random
from time import monotonic, time

from tools.audit.record import Fault, Json, Record
from tools.audit.site import Site

ROLES = ("scheduler", "prefill", "decode", "link", "controller", "store", "world")
BLACKOUT = "kill every store and controller"
BLACKOUT_S = 60
Blow = Callable[[], Awaitable[None]]


class Faults:
    def __init__(self, site: Site, record: Record, rng: Random) -> None:
        self.site, self.record, self.rng = site, record, rng
        self.regions = [region["name"] for region in site.listing["fleet"]["regions"]]
        self.exposed = self.regions[:-1] or self.regions

    async def strike(self, every_s: float) -> None:
        deck: list[Blow] = []
        async with asyncio.TaskGroup() as blows:
            while monotonic() + every_s < self.record.until_s:
                await asyncio.sleep(every_s)
                deck = deck or self.shuffled()
                blow = deck.pop()
                if blow != self.blackout or monotonic() + BLACKOUT_S < self.record.until_s:
                    blows.create_task(blow())  # type: ignore[arg-type]

    def shuffled(self) -> list[Blow]:
        rng, event = self.rng, self.event
        region, (source, target) = partial(rng.choice, self.exposed), rng.choices(self.regions, k=2)
        deck: list[Blow] = [
            *(partial(self.signal, signal.SIGKILL, role) for role in ROLES),
            *(partial(self.signal, signal.SIGSTOP, role) for role in ROLES),
            *(partial(event, "wipe", role=role, region=region(), for_s=3) for role in ROLES[:-1]),
            *(partial(event, "slow", role=role, fraction=0.5, factor=20, for_s=9) for role in ROLES[1:3]),
            partial(self.signal, signal.SIGTERM, "scheduler"),
            partial(self.signal, signal.SIGSTOP, "decode", whole="fleet"),
            partial(self.signal, signal.SIGSTOP, "scheduler", whole="region"),
            partial(event, "preempt", role="decode", region=region(), notice_s=0, pick="busiest"),
            partial(event, "preempt", role=rng.choice(ROLES[1:3]), region=region(), notice_s=5),
            partial(event, "partition", regions=[rng.choice(self.regions)], for_s=15, one_way=True),
            partial(event, "evict", region=rng.choice(self.regions), fraction=1.0),
        ]
        if source != target:
            deck.append(
                partial(event, "link", gbps=rng.choice((0.05, 0.4, 10)), to=target, **{"from": source})
            )
        rng.shuffle(deck)
        return [  # The heaviest are dealt first, so that a short run has them too.
            *deck,
            partial(event, "partition", regions=[rng.choice(self.regions)], for_s=15),
            partial(event, "kill", role="decode", fraction=1.0, for_s=5),
            self.blackout,
            partial(self.signal, signal.SIGKILL, "decode"),
            partial(self.signal, signal.SIGKILL, "scheduler", whole="region"),
        ]

    async def signal(self, number: signal.Signals, role: str, whole: str | None = None) -> None:
        self.site.refresh()
        nodes = [node for node in self.site.nodes(role) if node["pid"] and node.get("running", True)]
        if number != signal.SIGSTOP:
            nodes = [node for node in nodes if node["region"] in self.exposed]
        if not nodes:
            return
        one = self.rng.choice(nodes)
        victims = {None: [one], "fleet": nodes, "region": [n for n in nodes if n["region"] == one["region"]]}
        for_s = {signal.SIGSTOP: self.rng.choice((1, 4, 8, 25)), signal.SIGTERM: 20}.get(number, 5)
        if whole:
            for_s = min(for_s, 8)
        self.note(f"{number.name} {role}", for_s, [node["name"] for node in victims[whole]])
        send(victims[whole], number)
        if number == signal.SIGSTOP:
            try:
                await asyncio.sleep(for_s)
            finally:
                send(victims[whole], signal.SIGCONT)

    async def blackout(self) -> None:
        for role in ("store", "controller"):
            await self.event("kill", role=role, fraction=1.0, for_s=BLACKOUT_S)
        self.note(BLACKOUT, BLACKOUT_S, [])

    async def event(self, kind: str, **fields: object) -> None:
        listing, asked_s = self.site.listing, monotonic()
        key = {"Authorization": "Bearer " + listing["operator_key"]}
        body: Json = {"event": kind, **fields}
        status, text = await self.site.fetch(listing["world"] + "/admin/event", body, key, within_s=30)
        if status is not None and 400 <= status < 500:
            self.record.probes[f"the world takes the event {kind}"] = f"{body} got {status}: {text}"
        victims = json.loads(text) if status == 200 else []
        self.note(f"{kind} {fields.get('role', '')}".strip(), body.get("for_s", 0), victims, asked_s)

    def note(self, what: str, for_s: float, victims: list[str], from_s: float | None = None) -> None:
        self.record.faults.append(Fault(what, from_s or monotonic(), monotonic() + for_s, victims))
        print(f"{monotonic() - self.record.from_s:7.1f} s  {what} for {for_s} s: {victims}", flush=True)


def read_faults(file: Path) -> list[Fault]:
    """Those that came from outside, one a line: `FROM UNTIL KIND ROLE NODE...`, with the times in Unix seconds."""
    epoch_s, lines = time() - monotonic(), map(str.split, file.read_text().splitlines())
    return [
        Fault(" ".join(words[2:4]), float(words[0]) - epoch_s, float(words[1]) - epoch_s, words[4:])
        for words in lines
        if words
    ]


def send(nodes: list[Json], number: signal.Signals) -> None:
    for node in nodes:
        with suppress(ProcessLookupError):
            os.kill(node["pid"], number)
