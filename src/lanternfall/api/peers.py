"""Asks a few named API servers a question, and gives their answers as they come."""

import asyncio
import random
from collections.abc import Callable, Iterable
from hashlib import blake2s
from heapq import nlargest
from typing import Generic, Protocol, TypeVar

from lanternfall.protocol.message import Message
from lanternfall.protocol.node import Node


class Answer(Protocol):
    @property
    def question(self) -> int: ...


A = TypeVar("A", bound=Answer)


def arbiters_of(key: str, names: Iterable[str], count: int) -> list[str]:
    """Every scheduler chooses the same names, and still does when any other name comes or goes."""
    return nlargest(count, names, key=lambda name: blake2s(f"{key} {name}".encode()).digest())


class Questions(Generic[A]):
    """The open questions whose answers are of one kind."""

    def __init__(self, node: Node, kind: type[A]) -> None:
        self._node = node
        self.silent: set[str] = set()  # Those that have not answered since they let a question's time pass.
        self._open: dict[int, asyncio.Queue[tuple[str, A]]] = {}
        node.handlers[kind] = self._on_answer

    async def ask(
        self,
        peers: Iterable[str],
        question: Callable[[int], Message],
        within_s: float,
        is_enough: Callable[[A], bool] = lambda answer: False,
    ) -> dict[str, A]:
        """Returns the answers by peer, once all have come, one is enough, or the time is up."""
        io, number = self._node.io, random.getrandbits(63)
        silent = {peer for peer in peers if peer in self._node.members and peer != io.me.name}
        answers: dict[str, A] = {}
        queue = self._open[number] = asyncio.Queue()
        try:
            for peer in sorted(silent):
                io.send(peer, question(number))
            try:
                async with asyncio.timeout(within_s):
                    while silent:
                        peer, answer = await queue.get()
                        answers[peer] = answer
                        silent.discard(peer)
                        if is_enough(answer):
                            break
            except TimeoutError:
                self.silent |= silent if within_s else set()
        finally:
            del self._open[number]
        return answers

    def _on_answer(self, sender: str, answer: A) -> None:
        self.silent.discard(sender)
        if queue := self._open.get(answer.question):
            queue.put_nowait((sender, answer))
