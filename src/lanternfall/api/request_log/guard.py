"""Keeps a resume from adding to a reply behind the back of a watermark.

A reader makes `cancelled` or `failed` final on every scheduler's word that the store has all that it wrote. In two
rare cases a resume would break that word, and is checked before it is served:

- **The store may still list this scheduler as stopped.** Its next process vouches for the time since that stop, and
  could not tell if this one's records were lost to a disk that was rolled back. So another scheduler must first
  leave a gap in its own watermark. If the disk shows no such stop, it is enough to wait until the stop would be
  too long ago to be vouched for. After a crash, the `CrashNote` can show that there was none.
- **This scheduler has vouched for a time after the deadline,** and the fleet's clock has gone back since. Only the
  store knows whether the request is already final.
"""

import asyncio
import random
from contextlib import suppress
from dataclasses import replace

from lanternfall.api.errors import DEADLINE, ApiError
from lanternfall.api.request_log.archive import Archive
from lanternfall.api.request_log.records import decisive
from lanternfall.api.request_log.writer import WatermarkReporter
from lanternfall.api.resume.ids import FleetClock, RequestId
from lanternfall.protocol.interfaces import ANY_OTHER
from lanternfall.protocol.node import Node
from lanternfall.protocol.peers import AskWitness, Witnessed
from lanternfall.runtime.store import StoreAway

_ASK_S = 0.5
_UNSURE = ApiError(
    503, "ledger_unavailable", "This scheduler cannot record a resume yet. Try again.", move_to=ANY_OTHER
)


class ResumeGuard:
    def __init__(self, node: Node, archive: Archive, watermark: WatermarkReporter, clock: FleetClock) -> None:
        self._node, self._archive, self._watermark, self._clock = node, archive, watermark, clock
        self._asked: dict[int, asyncio.Event] = {}
        node.handlers |= {AskWitness: self._on_ask, Witnessed: self._on_witnessed}

    def has_doubt(self, signed_id: RequestId) -> bool:
        """A resume that is past its deadline adds nothing in any case."""
        return self._has_time(signed_id) and (self._watermark.needs_witness or self._may_be_final(signed_id))

    async def check(self, signed_id: RequestId) -> None:
        """Raises the resume's refusal, unless it may be served."""
        while self._watermark.needs_witness and not await self._find_witness(signed_id):
            if self._watermark.is_listed_as_stopped or not self._has_time(signed_id, _ASK_S):
                raise replace(_UNSURE)
        with suppress(StoreAway, TimeoutError):
            async with asyncio.timeout(_ASK_S):
                if self._may_be_final(signed_id):
                    await self._check_outcome(signed_id)
                return
        raise replace(_UNSURE)

    def _has_time(self, signed_id: RequestId, for_s: float = 0.0) -> bool:
        return 1000 * (self._clock.now_s() + for_s) < signed_id.deadline_ms

    def _may_be_final(self, signed_id: RequestId) -> bool:
        return self._watermark.may_have_vouched_past(signed_id.deadline_ms)

    async def _check_outcome(self, signed_id: RequestId) -> None:
        is_vouched_for = signed_id.deadline_ms < self._watermark.through_ms  # It could still become final.
        outcome = decisive(await self._archive.read(signed_id.page, signed_id.id))
        if outcome and outcome.status != "completed":
            raise replace(DEADLINE.for_a_resume(), ends_stream_of=signed_id.id)
        if is_vouched_for and not outcome:
            raise replace(_UNSURE)

    async def _find_witness(self, signed_id: RequestId) -> bool:
        io, question = self._node.io, random.getrandbits(63)
        others = [name for name in self._node.names_of("scheduler") if name != io.me.name]
        self._asked[question] = asyncio.Event()
        try:
            io.broadcast(others, AskWitness(question, signed_id.deadline_ms))
            with suppress(TimeoutError):
                async with asyncio.timeout(_ASK_S):
                    await self._asked[question].wait()
            return self._asked[question].is_set()
        finally:
            del self._asked[question]

    def _on_ask(self, sender: str, ask: AskWitness) -> None:
        if self._watermark.try_to_leave_gap(before_ms=ask.deadline_ms):
            self._node.io.send(sender, Witnessed(ask.question))

    def _on_witnessed(self, _: str, witnessed: Witnessed) -> None:
        if asked := self._asked.get(witnessed.question):
            asked.set()
