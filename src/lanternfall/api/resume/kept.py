"""The tokens of replies that were lately completed, for a client that lost the end and is nearly out of time.

A resume usually gets its tokens from a pod. That takes a place under its tenant's `max_streams`, a trip to the pod,
and if the pod has gone, the time to make the reply again. So a scheduler keeps each resumable reply that it has
completed, and so does its neighbour. The few that complete just in time go to every scheduler, since a resume
of one would have no time to ask. They are kept only in memory, since no log may hold a reply, until their
deadlines, and only while there is room, since a pod can make one again.

A scheduler that restarts is sent its replies again by those that shared them. One that drains hands its own to the
nearest other, so restarts that come one after another lose none.

A long reply goes only to a neighbour, and never on request, or any tenant could fill a link by asking for it.
"""

import asyncio
import random
import time
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from lanternfall.api.resume.ids import allowed_s
from lanternfall.protocol.node import Node
from lanternfall.protocol.peers import AskReply, KeepReply, TellReply

_ASK_S = 0.75
_JUST_IN_TIME_S = 0.5
_SWEEP_S = 10.0
_MAX_KEPT_BYTES, MAX_SHORT_BYTES = 32 * 1024 * 1024, 64 * 1024
_OVERHEAD_BYTES = 400  # Of the Python objects around a reply's tokens.
_NEAR_PAUSE_S, _FAR_PAUSE_S = 0.01, 0.05  # After each `MAX_SHORT_BYTES` of replies that are passed on.
_HAND_OVER_S = 1.0


@dataclass
class _Question:
    silent: set[str]
    fits: Callable[[KeepReply], bool]
    reply: KeepReply | None = None
    settled: asyncio.Event = field(default_factory=asyncio.Event)


def _is_short(reply: KeepReply) -> bool:
    return max(len(reply.tokens), len(reply.deltas)) <= MAX_SHORT_BYTES


def _size_bytes(reply: KeepReply) -> int:
    return len(reply.tokens) + len(reply.deltas) + _OVERHEAD_BYTES


class CompletedReplies:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._kept: OrderedDict[str, tuple[float, KeepReply]] = OrderedDict()  # By request, with until when.
        self._shared_with: dict[str, str] = {}  # By request: the other scheduler that has it, if any.
        self._size_bytes, self._sweep_at_s = 0, 0.0
        self._questions: dict[int, _Question] = {}
        node.handlers |= {KeepReply: self._on_keep, AskReply: self._on_ask, TellReply: self._on_tell}

    def keep(self, reply: KeepReply, neighbour: str | None, give_up_s: float) -> None:
        self._on_keep(neighbour or "", reply)
        if give_up_s - time.monotonic() < _JUST_IN_TIME_S and _is_short(reply):
            self._node.io.broadcast(sorted(self._others()), reply)
        elif neighbour:
            self._node.io.send(neighbour, reply)

    async def refill(self, peer: str) -> None:
        """For a scheduler that has just started. A neighbour also gets those that had nobody to go to."""
        holders = (peer, "") if self._is_neighbour(peer) else (peer,)
        await self._pass_on(peer, [name for name, holder in self._shared_with.items() if holder in holders])

    async def hand_over(self, peer: str) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(_HAND_OVER_S):
                await self._pass_on(peer, list(self._kept))

    async def _pass_on(self, peer: str, request_ids: list[str]) -> None:
        """The newest first, since their clients are the likeliest to come back."""
        is_near, sent_bytes = self._is_neighbour(peer), 0
        pause_s = _NEAR_PAUSE_S if is_near else _FAR_PAUSE_S
        for request_id in reversed(request_ids):
            until_s, reply = self._kept.get(request_id, (0.0, None))
            if reply and until_s > time.monotonic() and (is_near or _is_short(reply)):
                self._node.io.send(peer, reply)
                self._shared_with[request_id] = peer
                if (sent_bytes := sent_bytes + _size_bytes(reply)) > MAX_SHORT_BYTES:
                    await asyncio.sleep(pause_s * sent_bytes / MAX_SHORT_BYTES)
                    sent_bytes = 0
        if sent_bytes:
            await asyncio.sleep(pause_s)  # For the last to leave.

    def _is_neighbour(self, peer: str) -> bool:
        return peer in self._node.names_of("scheduler", self._node.io.me.region)

    async def find(self, request_id: str, fits: Callable[[KeepReply], bool] = bool) -> KeepReply | None:
        number, own = random.getrandbits(63), self._recall(request_id)
        question = _Question(self._others(), fits, own if own and fits(own) else None)
        if question.silent and not question.reply:
            self._questions[number] = question
            try:
                self._node.io.broadcast(sorted(question.silent), AskReply(number, request_id))
                with suppress(TimeoutError):
                    await asyncio.wait_for(question.settled.wait(), _ASK_S)
            finally:
                del self._questions[number]
            if question.reply:
                self._on_keep("", question.reply)  # So that it crosses a link only once.
        return question.reply

    def _others(self) -> set[str]:
        return set(self._node.names_of("scheduler")) - {self._node.io.me.name}

    def _recall(self, request_id: str) -> KeepReply | None:
        return self._kept.get(request_id, (0.0, None))[1]

    def _on_keep(self, holder: str, reply: KeepReply) -> None:
        kept, now_s = self._kept, time.monotonic()
        self._shared_with[reply.request_id] = holder
        if reply.request_id not in kept:
            kept[reply.request_id] = now_s + allowed_s(reply.request_id), reply
            self._size_bytes += _size_bytes(reply)
        if now_s > self._sweep_at_s:
            self._sweep_at_s = now_s + _SWEEP_S
            for request_id in [name for name, (until_s, _) in kept.items() if until_s < now_s]:
                self._forget(request_id)
        while self._size_bytes > _MAX_KEPT_BYTES:
            self._forget(next(iter(kept)))

    def _forget(self, request_id: str) -> None:
        self._size_bytes -= _size_bytes(self._kept.pop(request_id)[1])
        del self._shared_with[request_id]

    def _on_ask(self, sender: str, ask: AskReply) -> None:
        reply = self._recall(ask.request_id)
        self._node.io.send(sender, TellReply(ask.question, reply if reply and _is_short(reply) else None))

    def _on_tell(self, sender: str, tell: TellReply) -> None:
        if question := self._questions.get(tell.question):
            question.silent.discard(sender)
            if tell.reply and not question.reply and question.fits(tell.reply):
                question.reply = tell.reply
            if question.reply or not question.silent:
                question.settled.set()
