"""Asks whether a connection with no recorded ending is still being served, which only its scheduler knows."""

from collections.abc import Callable

from lanternfall.api.peers import Questions
from lanternfall.protocol.node import Node
from lanternfall.protocol.peers import AskRunning, TellRunning
from lanternfall.records.facts import Fact, decode_facts, pack

_ASK_S = 0.75


class RunningLegs:
    def __init__(self, node: Node, running_here: Callable[[str], list[Fact]]) -> None:
        self._io = node.io
        self._running_here = running_here
        self._questions = Questions(node, TellRunning)
        node.handlers[AskRunning] = self._on_ask

    async def ask(self, open_legs: list[Fact]) -> list[Fact]:
        """Returns the present state of the request's connections, here and at those legs' schedulers."""
        request_id = open_legs[0].request.id
        schedulers = {leg.scheduler for leg in open_legs}
        answers = await self._questions.ask(schedulers, lambda number: AskRunning(number, request_id), _ASK_S)
        running = self._running_here(request_id)
        for tell in answers.values():
            running += decode_facts(tell.facts)
        return running

    def _on_ask(self, sender: str, ask: AskRunning) -> None:
        self._io.send(sender, TellRunning(ask.question, pack(self._running_here(ask.request_id))))
