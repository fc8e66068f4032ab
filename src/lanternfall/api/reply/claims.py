"""Lets the scheduler that accepted a request say which of its connections completed it first.

The record log could say so too, but only at the price of a whole page. Resumes come when a fleet is short of CPU.
"""

from collections import OrderedDict
from collections.abc import Callable

from lanternfall.api.peers import Questions
from lanternfall.protocol.node import Node
from lanternfall.protocol.peers import ClaimCompletion, TellCompletion
from lanternfall.records.facts import Fact
from lanternfall.records.log import is_page_of

_ASK_S = 5.0  # No client waits for the answer, and that scheduler may have been left for being slow.
_MAX_REMEMBERED = 30_000


class CompletionClaims:
    def __init__(self, node: Node, running_here: Callable[[str], list[Fact]]) -> None:
        self._node = node
        self._running_here = running_here
        # By request whose first leg has ended here: the leg that completed it, if any has.
        self._first_to_complete: OrderedDict[str, int | None] = OrderedDict()
        self._questions = Questions(node, TellCompletion)
        node.handlers[ClaimCompletion] = lambda sender, claim: node.io.send(sender, self._answer(claim))

    def note_first_leg_ended(self, request_id: str, *, has_completed: bool) -> None:
        self._first_to_complete[request_id] = 0 if has_completed else None
        if len(self._first_to_complete) > _MAX_REMEMBERED:
            self._first_to_complete.popitem(last=False)

    async def claim(self, own: Fact) -> TellCompletion | None:
        """Returns None if the scheduler that accepted the request is silent, or has forgotten it."""

        def question(number: int) -> ClaimCompletion:
            return ClaimCompletion(number, own.request.id, own.leg)

        def knows(answer: TellCompletion) -> bool:
            return answer.is_first_leg_open or answer.leg is not None

        if knows(here := self._answer(question(0))):
            return here
        answers = await self._questions.ask(self._accepters(own), question, _ASK_S, knows)
        return next(filter(knows, answers.values()), None)

    def withdraw(self, own: Fact) -> None:
        """A claim that went unanswered may still arrive, and would keep another resume from being counted."""
        claim = ClaimCompletion(0, own.request.id, own.leg, is_withdrawn=True)
        self._node.io.broadcast(self._accepters(own), claim)

    def _accepters(self, own: Fact) -> list[str]:
        """An id has only some bits of its scheduler's name, so several may match."""
        others = (name for name in self._node.names_of("scheduler") if name != self._node.io.me.name)
        return [name for name in others if is_page_of(own.request.page, name)]

    def _answer(self, claim: ClaimCompletion) -> TellCompletion:
        legs, request_id = self._first_to_complete, claim.request_id
        before, after = (claim.leg, None) if claim.is_withdrawn else (None, claim.leg)
        if request_id in legs and legs[request_id] == before:
            legs[request_id] = after
        is_open = any(not each.leg for each in self._running_here(request_id))
        return TellCompletion(claim.question, legs.get(request_id), is_open)
