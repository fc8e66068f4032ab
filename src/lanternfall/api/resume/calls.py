"""Finds the request that a call already became, if its client never heard the `200`.

Such a client has no id to resume by, and cannot tell a lost answer from a frozen scheduler, so it sends the call
again. A short reply may by then be complete, and billed. So it gives every try of a call the same key, and says
when one may have got through. The scheduler then asks the others for the id that went with that `200`, and treats
the request as a resume from there. A key is also copied with the request's records, so that it outlasts its
scheduler, and its region.

An earlier try may not have been accepted yet, and a proxy may keep it open. So the question also ends such tries.
Tries may arrive in any order, so each says how many went before it.
"""

import asyncio
import random
import time
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from hashlib import blake2s

from lanternfall.api.http.connection import HttpRequest
from lanternfall.api.resume.ids import allowed_s
from lanternfall.protocol.node import Node
from lanternfall.protocol.peers import AskCall, TellCall

_ASK_S = 0.3  # A round trip across the world. A scheduler that takes longer is probably why the client left.
_ASK_SHARE = 0.1  # Of the time that the request has left.
_ANSWER_S = 0.05  # Beyond the longest round trip. With less, a silence would show nothing.
_MIN_KEPT_S = 600.0  # Otherwise until its deadline. A first try may be held up until after that.
_MAX_KEPT = 75_000  # Two thirds are peers' keys.
_SWEEP_S = 10.0
_MAX_SENT_AGAIN = 20_000


def call_key(tenant: str, http: HttpRequest) -> bytes:
    """Empty if the request has none. One tenant's keys say nothing of another's."""
    # Gain: a call whose `200` was lost is not run and billed twice; not measured. Why off: only the client knows
    # which tries are one call. Turn on: in a client that retries resumable requests, as the shipped one does.
    # See journal/bugs/bug-new-lost-status-line.md.
    key = http.headers.get(b"x-call-key")
    return blake2s(b"%b\n%b" % (tenant.encode(), key), digest_size=16).digest() if key else b""


def tries_before(http: HttpRequest) -> int:
    count = http.headers.get(b"x-sent-before", b"0").strip()
    return int(count) if count.isdigit() and len(count) < 10 else 1


Try = tuple[int, float]  # How many went before it, and when it was heard of. A later one is greater.


@dataclass
class _Question:
    silent: set[str]
    event_id: bytes = b""
    settled: asyncio.Event = field(default_factory=asyncio.Event)


class Calls:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._accepted: OrderedDict[bytes, tuple[float, bytes]] = OrderedDict()  # Until when, and which id.
        self._sweep_at_s = 0.0
        self._sent_again: OrderedDict[bytes, Try] = OrderedDict()  # The latest.
        self.end_waiting_tries: Callable[[bytes], None] = lambda key: None
        self._questions: dict[int, _Question] = {}
        node.handlers |= {AskCall: self._on_ask, TellCall: self._on_tell}

    def note(self, key: bytes, event_id: bytes) -> None:
        accepted, now_s = self._accepted, time.monotonic()
        kept_s = max(allowed_s(event_id.partition(b".")[0].decode(errors="replace")), _MIN_KEPT_S)
        accepted.setdefault(key, (now_s + kept_s, event_id))
        if now_s > self._sweep_at_s:
            self._sweep_at_s = now_s + _SWEEP_S
            for old in [each for each, (until_s, _) in accepted.items() if until_s < now_s]:
                del accepted[old]
        while len(accepted) > _MAX_KEPT:
            accepted.popitem(last=False)

    def has_heard_of(self, key: bytes) -> bool:
        return key in self._accepted or key in self._sent_again

    def was_sent_again(self, key: bytes, since: Try) -> bool:
        return self._sent_again.get(key, since) > since

    def _note_try(self, key: bytes, heard: Try) -> None:
        self._sent_again[key] = max(self._sent_again.pop(key, heard), heard)
        if len(self._sent_again) > _MAX_SENT_AGAIN:
            self._sent_again.popitem(last=False)
        self.end_waiting_tries(key)

    async def find(self, key: bytes, asking: Try, left_s: float) -> bytes:
        """The id to resume from, a space, and which try it was given to. Empty if none who answers has one."""
        self._note_try(key, asking)
        io, number = self._node.io, random.getrandbits(63)
        question = _Question(set(self._node.names_of("scheduler")) - {io.me.name}, self.recall(key))
        if question.silent and not question.event_id:
            self._questions[number] = question
            try:
                io.broadcast(sorted(question.silent), AskCall(number, key, asking[0]))
                wait_s = max(min(_ASK_S, _ASK_SHARE * left_s), self._rtt_s(question.silent) + _ANSWER_S)
                with suppress(TimeoutError):
                    await asyncio.wait_for(question.settled.wait(), wait_s)
            finally:
                del self._questions[number]
        return question.event_id

    def _rtt_s(self, peers: set[str]) -> float:
        node, here = self._node, self._node.io.me.region
        regions = {node.members[peer].region for peer in peers} - {here}
        return max((node.config.fleet.rtt_s(here, there) for there in regions), default=0.0)

    def recall(self, key: bytes) -> bytes:
        return self._accepted.get(key, (0.0, b""))[1]

    def _on_ask(self, sender: str, ask: AskCall) -> None:
        self._note_try(ask.key, (ask.tries_before, time.monotonic()))
        self._node.io.send(sender, TellCall(ask.question, self.recall(ask.key)))

    def _on_tell(self, sender: str, tell: TellCall) -> None:
        if question := self._questions.get(tell.question):
            question.silent.discard(sender)
            question.event_id = question.event_id or tell.event_id
            if question.event_id or not question.silent:
                question.settled.set()
