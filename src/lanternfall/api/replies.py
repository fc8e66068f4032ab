"""The tokens of replies that were lately completed, for a client that lost the end and is nearly out of time.

A resume usually gets its tokens from a pod. That takes a place under its tenant's `max_streams`, a trip to the pod,
and if the pod has gone, the time to make the reply again. So a scheduler keeps each resumable reply that it has
completed, and so does its neighbour. The few that complete just in time go to every scheduler, since a resume
of one would have no time to ask. They are kept only in memory, since no log may hold a reply, and only while there
is room, since a pod can make one again.
"""

import asyncio
import random
import time
from collections import OrderedDict
from contextlib import suppress
from dataclasses import dataclass, field

from lanternfall.protocol.messages import AskReply, KeepReply, TellReply
from lanternfall.protocol.node import Node

_ASK_S = 0.75
_JUST_IN_TIME_S = 0.5
_KEPT_S = 120.0  # A resume with longer than this to go has time for a pod.
_MAX_KEPT_BYTES, _MAX_REPLY_BYTES = 32 * 1024 * 1024, 64 * 1024
_OVERHEAD_BYTES = 400  # Of the Python objects around a reply's tokens.


@dataclass
class _Question:
    silent: set[str]
    reply: KeepReply | None = None
    settled: asyncio.Event = field(default_factory=asyncio.Event)


class CompletedReplies:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._kept: OrderedDict[str, tuple[float, KeepReply]] = OrderedDict()  # By request, with since when.
        self._size_bytes = 0
        self._questions: dict[int, _Question] = {}
        node.handlers |= {KeepReply: self._on_keep, AskReply: self._on_ask, TellReply: self._on_tell}

    def keep(self, reply: KeepReply, neighbour: str | None, give_up_s: float) -> None:
        if len(reply.tokens) <= _MAX_REPLY_BYTES:
            self._on_keep("", reply)
            if give_up_s - time.monotonic() < _JUST_IN_TIME_S:
                self._node.io.broadcast(sorted(self._others()), reply)
            elif neighbour:
                self._node.io.send(neighbour, reply)

    async def find(self, request_id: str) -> KeepReply | None:
        number = random.getrandbits(63)
        question = _Question(self._others(), self._recall(request_id))
        if question.silent and not question.reply:
            self._questions[number] = question
            try:
                self._node.io.broadcast(sorted(question.silent), AskReply(number, request_id))
                with suppress(TimeoutError):
                    await asyncio.wait_for(question.settled.wait(), _ASK_S)
            finally:
                del self._questions[number]
        return question.reply

    def _others(self) -> set[str]:
        return set(self._node.names_of("scheduler")) - {self._node.io.me.name}

    def _recall(self, request_id: str) -> KeepReply | None:
        return self._kept.get(request_id, (0.0, None))[1]

    def _on_keep(self, _: str, reply: KeepReply) -> None:
        kept, now_s = self._kept, time.monotonic()
        if reply.request_id not in kept:
            kept[reply.request_id] = now_s, reply
            self._size_bytes += len(reply.tokens) + _OVERHEAD_BYTES
        while kept and (self._size_bytes > _MAX_KEPT_BYTES or next(iter(kept.values()))[0] < now_s - _KEPT_S):
            self._size_bytes -= len(kept.popitem(last=False)[1][1].tokens) + _OVERHEAD_BYTES

    def _on_ask(self, sender: str, ask: AskReply) -> None:
        self._node.io.send(sender, TellReply(ask.question, self._recall(ask.request_id)))

    def _on_tell(self, sender: str, tell: TellReply) -> None:
        if question := self._questions.get(tell.question):
            question.silent.discard(sender)
            question.reply = question.reply or tell.reply
            if question.reply or not question.silent:
                question.settled.set()
