"""Lets the scheduler that accepted a request say which of its connections ended it, for the metrics.

The first completion counts, and a failure only if nothing ended the request before it.

The record log could say so too, but only at the price of a whole page, and resumes come by the thousand when a
fleet is in trouble. That scheduler may restart or be gone, so a resume's ending that it allows is then claimed at a
second one too.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress

from lanternfall.api.peers import Questions, arbiters_of
from lanternfall.protocol.node import Node
from lanternfall.protocol.peers import ClaimCompletion, TellCompletion
from lanternfall.records.facts import Fact
from lanternfall.records.log import is_page_of

_ASK_S = 5.0  # No client waits for the answer, and that scheduler may have been left for being slow.
_WITNESS_S = 1.0
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.3, 5.0
_GONE_AFTER_S = 180.0
_MAX_REMEMBERED = 30_000


class EndingClaims:
    def __init__(self, node: Node, running_here: Callable[[str], list[Fact]]) -> None:
        self._node = node
        self._running_here = running_here
        # By request: the leg whose ending counts, and whether it failed.
        self._endings: OrderedDict[str, tuple[int, bool]] = OrderedDict()
        # The requests whose first connections were left, and that nothing has ended since.
        self._left: OrderedDict[str, tuple[asyncio.TimerHandle, Callable[[], None]]] = OrderedDict()
        self._questions = Questions(node, TellCompletion)
        node.handlers[ClaimCompletion] = lambda sender, claim: node.io.send(sender, self._answer(claim))

    def note_ending(self, request_id: str, leg: int, *, has_failed: bool) -> int:
        """Returns the leg whose ending counts."""
        if left := self._left.pop(request_id, None):
            left[0].cancel()
        first, had_failed = self._endings.setdefault(request_id, (leg, has_failed))
        if had_failed and not has_failed:
            first, self._endings[request_id] = leg, (leg, False)
        if len(self._endings) > _MAX_REMEMBERED:
            self._endings.popitem(last=False)
        return first

    def note_left(self, request_id: str, left_s: float, count: Callable[[], None]) -> None:
        """Calls `count` if no resume ends the request in the time that it has left."""
        timer = asyncio.get_running_loop().call_later(left_s + _ASK_S, self._give_up_on, request_id)
        self._left[request_id] = timer, count
        if len(self._left) > _MAX_REMEMBERED:
            self._give_up_on(next(iter(self._left)))

    def _give_up_on(self, request_id: str) -> None:
        _, count = self._left[request_id]
        self.note_ending(request_id, 0, has_failed=True)
        count()

    async def is_first(self, own: Fact) -> bool:
        """Waits while the request's first connection is open, or its scheduler is silent."""
        pause_s = _FIRST_PAUSE_S
        with suppress(TimeoutError):
            async with asyncio.timeout(_GONE_AFTER_S):
                while (first := await self._claim(own)) is None:
                    await asyncio.sleep(pause_s)
                    pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)
                if first != own.leg:
                    return False
        others = [name for name in self._node.names_of("scheduler") if not is_page_of(own.request.page, name)]
        answers = await self._ask(set(arbiters_of(own.request.id, others, 1)), own, _WITNESS_S)
        return all(each.leg == own.leg for each in answers.values())

    async def _claim(self, own: Fact) -> int | None:
        """An id has only some bits of its scheduler's name, so several schedulers may have to be asked."""
        me = self._node.io.me.name
        names = {
            name for name in (me, *self._node.names_of("scheduler")) if is_page_of(own.request.page, name)
        }
        answers = await self._ask(names, own, _ASK_S)
        legs = [answer.leg for answer in answers.values() if answer.leg is not None]
        return min(legs, default=None) if len(legs) == len(names) else None

    async def _ask(self, names: set[str], own: Fact, within_s: float) -> dict[str, TellCompletion]:
        def claim(number: int) -> ClaimCompletion:
            return ClaimCompletion(number, own.request.id, own.leg, own.ending != "completed")

        answers = await self._questions.ask(names, claim, within_s)
        if (me := self._node.io.me.name) in names:
            answers[me] = self._answer(claim(0))
        return answers

    def _answer(self, claim: ClaimCompletion) -> TellCompletion:
        if any(not each.leg for each in self._running_here(claim.request_id)):
            return TellCompletion(claim.question, None)
        first = self.note_ending(claim.request_id, claim.leg, has_failed=claim.has_failed)
        return TellCompletion(claim.question, first)
