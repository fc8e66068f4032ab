"""Keeps the tokens of replies whose clients have left, for resumes that have lost their pod too.

The loss of a busy pod can stall its schedulers, whose clients then resume elsewhere. If they send no text back, the
scheduler that they left has the only copy of their tokens, and to decode those again may take longer than is left.
No resume names that scheduler, so one that is far behind asks its witnesses.

A client may leave just as its reply ends, and tokens do not show that. So the last token is never kept or taken.
It is made again, and if it ends the reply then the engine says so.

Where attempts may differ, a resume takes only the tokens that its client has, whose event id says whether they end
the reply. They stand in for a text that was not sent back, or that does not tokenise as it was made.
"""

from collections import OrderedDict
from dataclasses import replace
from typing import NamedTuple

from lanternfall.protocol.attempts import KEPT_FOR_S
from lanternfall.protocol.peers import MAX_UNFINISHED, AskUnfinished, TellUnfinished
from lanternfall.protocol.request import Resume
from lanternfall.protocol.residency import Residency
from lanternfall.protocol.tokens import GOES_ON, TOKEN_BYTES
from lanternfall.scheduler.cells.witnesses import Witnesses
from lanternfall.scheduler.dispatcher import Dispatcher
from lanternfall.scheduler.pool import Shared
from lanternfall.scheduler.streams.stream import Stream

_WORTH_ASKING_TOKENS = 40  # Fewer are decoded in about the time that asking takes.
_MAX_KEPT_BYTES = 32 * 2**20
_ANSWER_BYTES = 2**18  # An answer takes no further reply beyond this. The rest are asked for again.


class _Kept(NamedTuple):
    until_s: float = 0.0
    tokens: bytes = b""
    residency: Residency | None = None
    may_differ: bool = False  # Then no engine could make them again, so even a few are worth sending.


_NOTHING = _Kept()


class UnfinishedReplies:
    def __init__(self, shared: Shared, dispatcher: Dispatcher) -> None:
        self._node, self._io = shared.node, shared.node.io
        self._sequencer = shared.sequencer
        self._dispatcher = dispatcher
        self._witnesses = Witnesses(shared.node)
        self._kept = OrderedDict[str, _Kept]()  # By request. Oldest first.
        self._kept_bytes = 0
        self._wanted: dict[str, int] = {}  # The slot of each request that was last asked for.
        self._lacking: dict[str, Stream] = {}  # By request: the resumes that lack their clients' tokens.

    def keep(self, stream: Stream) -> None:
        """Call before a stream whose client has hung up is closed."""
        request, position = stream.request, self._sequencer.position(stream)
        if may_differ := stream.rules.attempts_may_differ:
            if not (position and request.may_resume) or stream.silent_until:
                return
            self._forget(request.id)
            tokens = self._sequencer.reply(stream)
        elif position >= _WORTH_ASKING_TOKENS:
            tokens = max(self._sequencer.reply(stream)[:-TOKEN_BYTES], self._forget(request.id), key=len)
        else:
            return
        self._kept[request.id] = _Kept(self._io.now_s() + KEPT_FOR_S, tokens, request.residency, may_differ)
        self._kept_bytes += len(tokens)
        self._trim()

    def seek_clients_tokens(self, stream: Stream, resume: Resume) -> None:
        """Call before a resume begins. Only one that could go on from those tokens asks for them."""
        request = stream.request
        may_go_on = resume.is_sure and resume.position and not (resume.sent or resume.has_ended)
        if not (stream.rules.attempts_may_differ and may_go_on) or resume.tokens:
            return
        ask, self._lacking[request.id] = AskUnfinished({request.id: 0}), stream
        self.on_tell(self._io.me.name, self._answer(ask, self._io.me.region))
        if request.id in self._lacking:
            self._io.broadcast(self._witnesses.names(), ask)

    def review(self) -> None:
        """Called each second."""
        self._trim()
        self._lacking = {name: each for name, each in self._lacking.items() if not each.has_ended}
        behind = [each for each in self._sequencer.by_request.values() if self._is_far_behind(each)]
        if len(behind) > MAX_UNFINISHED:
            behind = self._io.rng.sample(behind, MAX_UNFINISHED)
        self._wanted = {each.request.id: each.slot for each in behind}
        if behind:
            ask = AskUnfinished({each.request.id: self._sequencer.position(each) for each in behind})
            self._io.broadcast(self._witnesses.names(), ask)
            self.on_tell(self._io.me.name, self._answer(ask, self._io.me.region))

    def on_ask(self, sender: str, ask: AskUnfinished) -> None:
        if (tell := self._answer(ask, self._node.region_of(sender))).replies:
            self._io.send(sender, tell)

    def on_tell(self, _: str, tell: TellUnfinished) -> None:
        """The sequencer checks the tokens against the client's digest, as it does a pod's."""
        for request_id, tokens in tell.replies.items():
            if (lacking := self._lacking.get(request_id)) and (resume := lacking.request.resume):
                if resume.matches(delivered := tokens[: resume.position * TOKEN_BYTES]):
                    lacking.request.resume = replace(resume, tokens=delivered)
                    del self._lacking[request_id]
                continue
            slot = self._wanted.get(request_id)
            stream = None if slot is None else self._sequencer.streams[slot]
            if not (stream and stream.request.id == request_id and self._is_far_behind(stream)):
                continue
            if len(tokens) % TOKEN_BYTES or not _is_far_beyond(tokens, self._sequencer.position(stream)):
                continue
            # A scheduler of 0.4.0 sends the last token too.
            self._sequencer.take(stream, 0, tokens[:-TOKEN_BYTES], GOES_ON, self._io.now_s())
            if self._sequencer.holds(stream):
                self._dispatcher.fail_over(stream, None)

    def _is_far_behind(self, stream: Stream) -> bool:
        """One that has made no offer may still get its tokens from its old pod."""
        if not (stream.silent_until and stream.offers) or stream.rules.attempts_may_differ:
            return False
        return stream.silent_until >= self._sequencer.position(stream) + _WORTH_ASKING_TOKENS

    def _answer(self, ask: AskUnfinished, region: str) -> TellUnfinished:
        replies, size_bytes = dict[str, bytes](), 0
        for request_id, position in ask.positions.items():
            _, tokens, residency, may_differ = self._kept.get(request_id, _NOTHING)
            if residency and not residency.allows(region, is_caller=True):
                continue
            if (may_differ or _is_far_beyond(tokens, position)) and (
                not replies or size_bytes + len(tokens) <= _ANSWER_BYTES
            ):
                replies[request_id] = tokens
                size_bytes += len(tokens)
        return TellUnfinished(replies)

    def _trim(self) -> None:
        while self._kept:
            request_id, (until_s, *_) = next(iter(self._kept.items()))
            if until_s > self._io.now_s() and self._kept_bytes <= _MAX_KEPT_BYTES:
                return
            self._forget(request_id)

    def _forget(self, request_id: str) -> bytes:
        tokens = self._kept.pop(request_id, _NOTHING).tokens
        self._kept_bytes -= len(tokens)
        return tokens


def _is_far_beyond(tokens: bytes, position: int) -> bool:
    return len(tokens) // TOKEN_BYTES >= position + _WORTH_ASKING_TOKENS
