"""Divides one engine's memory among the agents that drive it, so that together they promise no more than it has.

An engine that was discovered has two agents while it passes from one replica to another. Each claims a share in one
record of the store, by compare-and-set. It takes only what no other claims, and stops using a share before it gives
that up. So the new agent serves before the old one stops, and while the store is away each keeps what it has.

An agent that is cut off from the store looks dead there, though a scheduler may still give it work. It can use its
share only if it reaches the engine, so the engine is the witness: such an agent waves to it, and no claim lapses
while the engine counts waves. One that is frozen cannot wave, so it claims afresh when it wakes. If it then
cannot reach the store, it keeps its share only if nobody has told the engine of taking a claim.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Coroutine
from contextlib import suppress
from hashlib import sha256
from math import ceil

import msgspec
from msgspec import Struct

from lanternfall.engine.remote.client import EngineClient, Wave
from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.remote.memory import MemoryAccount
from lanternfall.protocol.node import NodeIO, StoreEntry

log = logging.getLogger(__name__)

_POLL_S, _TICK_S = 1.0, 0.1
_UNLISTED_POLLS = 10  # In a row. Member lists lag, so an agent that has just started may be missing from one.


class Claim(Struct, frozen=True):
    percent: int
    takes_work: bool


class MemoryShare:
    """Keeps `memory.share_percent` at what this agent may promise."""

    def __init__(
        self,
        io: NodeIO,
        engine_name: str,
        memory: MemoryAccount,
        client: EngineClient,
        takes_work: Callable[[], bool],
        is_member: Callable[[str], bool],
    ) -> None:
        self._io = io
        self._key = f"shares.{sha256(engine_name.encode()).hexdigest()[:32]}"
        self._memory = memory
        self._client = client
        self._calling: asyncio.Task[None] | None = None  # To wave, or to count waves.
        self._waves: float | None = None
        self._takes_work = takes_work
        self._is_member = is_member
        self._others: dict[str, Claim] = {}  # By agent. They outlast a store that loses the record.
        self._unlisted_polls = Counter[str]()
        self._was_drained = False  # At the last read.
        self._lapses: float | None = None  # The engine's figure for waves of those who took a claim.
        self._freezes = 0
        # Its share, and whether it was alone, if it has been frozen since it last wrote its claim.
        self._before_freeze: tuple[int, bool] | None = None
        memory.share_percent = 0

    def start(self) -> None:
        self._poll_by(self._io.now_s())

    def on_waking(self) -> None:
        """Its claim may have lapsed, so it has no share until the store or the engine shows otherwise."""
        self._before_freeze = self._before_freeze or (self._memory.share_percent, self._client.is_alone)
        self._memory.share_percent, self._client.is_alone = 0, False
        self._freezes += 1
        if self._calling:
            self._calling.cancel()  # Its answer may be from before the freeze.

    def _poll_later(self) -> None:
        self._poll_by(self._io.now_s() + _POLL_S * self._io.rng.uniform(0.8, 1.2))

    def _poll_by(self, due_s: float) -> None:
        """An agent that has drained exits before its next poll is due, and should not leave a claim behind."""
        is_drained = not (self._takes_work() or self._memory.reserved_blocks)
        if self._io.now_s() < due_s and is_drained == self._was_drained:
            self._io.call_at(self._io.now_s() + _TICK_S, self._poll_by, due_s)
        else:
            self._was_drained = is_drained
            self._io.store.read(self._key, self._on_read)

    def _on_read(self, entry: StoreEntry | None) -> None:
        if entry is None:
            self._call_engine(lambda: self._wave("cut off"))
            self._poll_later()
            return
        memory, stored = self._memory, self._claims_in(entry)
        self._note_others(stored)
        self._client.is_alone = not any(claim.percent or claim.takes_work for claim in self._others.values())
        share_percent, freezes = self._due_percent(), self._freezes
        if self._before_freeze:
            self._before_freeze = min(self._before_freeze[0], share_percent), self._client.is_alone
        memory.share_percent = min(memory.share_percent, share_percent)
        held_percent = ceil(100 * memory.reserved_blocks / memory.capacity_blocks)
        own = Claim(max(share_percent, held_percent), self._takes_work())
        claims = self._others | {self._io.me.name: own}
        if claims == stored and memory.share_percent == share_percent:
            self._poll_later()
            return

        def on_written(revision: int | None) -> None:
            if revision and freezes == self._freezes:
                memory.share_percent, self._before_freeze = share_percent, None
            self._poll_later()

        self._io.store.swap(self._key, msgspec.json.encode(claims), entry.revision, on_written)

    def _claims_in(self, entry: StoreEntry) -> dict[str, Claim]:
        try:
            return msgspec.json.decode(entry.value or b"{}", type=dict[str, Claim])
        except ValueError as error:
            log.warning("the store's record %s cannot be read, so it is made again: %s", self._key, error)
            return {}

    def _note_others(self, stored: dict[str, Claim]) -> None:
        """An agent's claim lapses once it has left the cluster, and the engine has not heard from it either."""
        known = {name: claim for name, claim in (self._others | stored).items() if name != self._io.me.name}
        unlisted = [name for name in known if not self._is_member(name)]
        self._unlisted_polls = Counter({name: self._unlisted_polls[name] for name in unlisted})
        self._others = {n: claim for n, claim in known.items() if self._unlisted_polls[n] < _UNLISTED_POLLS}
        if self._others != known:
            self._call_engine(lambda: self._wave("took a claim"))
        elif unlisted:
            self._call_engine(self._count_waves)
        elif self._lapses is None:
            self._call_engine(self._count_lapses)

    def _call_engine(self, call: Callable[[], Coroutine[None, None, None]]) -> None:
        if not self._calling or self._calling.done():
            self._calling = asyncio.create_task(call())

    async def _wave(self, kind: Wave) -> None:
        await self._client.wave(kind)
        await self._count_lapses()

    async def _count_lapses(self) -> None:
        with suppress(EngineError):
            lapses = await self._client.waves("took a claim")
            if not self._before_freeze:
                self._lapses = lapses
            elif lapses == self._lapses:
                (self._memory.share_percent, self._client.is_alone), self._before_freeze = (
                    self._before_freeze,
                    None,
                )

    async def _count_waves(self) -> None:
        with suppress(EngineError):
            before, self._waves = self._waves, await self._client.waves("cut off")
            for name, polls in self._unlisted_polls.items():
                self._unlisted_polls[name] = polls + 1 if self._waves == before else 0

    def _due_percent(self) -> int:
        """Those that take work get equal shares. If none does, none gives way, since the store may then go."""
        free_percent = max(100 - sum(claim.percent for claim in self._others.values()), 0)
        rivals = sum(claim.takes_work for claim in self._others.values())
        if self._takes_work():
            return min(100 // (rivals + 1), free_percent)
        return 0 if rivals else min(self._memory.share_percent, free_percent)
