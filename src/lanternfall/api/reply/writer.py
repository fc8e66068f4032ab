"""One reply on one connection: its stop strings, its JSON, and its server-sent events.

Nothing that a client has been sent is ever taken back, and the text does not depend on how the tokens were
batched. So a stream can be cut after any event, and resumed by a scheduler that has no memory of it.
"""

import asyncio
import dataclasses
import logging
import time
from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate
from typing import Any, Protocol, cast

import msgspec
from msgspec.structs import astuple, replace

from lanternfall.api.errors import BUG, DEADLINE, HUNG_UP, UNREAD, ApiError
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.intake import ParsedRequest
from lanternfall.api.prompt.tokenizer import IncrementalDetokenizer, Tokenizer
from lanternfall.api.request_log.records import (
    ENDINGS,
    LAST_WORDS,
    Event,
    Outline,
    Record,
    Status,
    outline_after_moves,
)
from lanternfall.api.request_log.resumes import ResumeLog
from lanternfall.api.request_log.writer import Writer
from lanternfall.api.resume.ids import IdSigner, event_stem
from lanternfall.native.events import HOLE, SseEncoder, digest_of
from lanternfall.protocol.peers import KeepReply
from lanternfall.protocol.placement import Placement
from lanternfall.protocol.tokens import AT_LENGTH, FINISH_REASON_OF, GOES_ON, STOPPED, TOKEN_BYTES

log = logging.getLogger(__name__)

DONE = b"data: [DONE]\n\n"
# No blank line follows: after any `id:`, openai-python would take that for an event and fail to parse it.
KEEP_ALIVE = b": keep-alive\n"
# vLLM's benchmark strips the line ends from each read, and so would read all that follows a comment as part of
# it. So where there are no ids, the next event is written together with this, which ends the comment.
END_OF_COMMENT = b":\n\n"

StopReason = str | int | None  # As in vLLM: the stop string or token, unless it was the tokenizer's own EOS.

to_json = msgspec.json.encode


def escape_vocabulary(detokenizer: IncrementalDetokenizer) -> list[bytes | None]:
    """Each token's text as a piece of JSON, or `None` if it holds only part of a character."""
    fragments = detokenizer.fragments
    return [
        None if token in fragments else to_json(text)[1:-1] for token, text in enumerate(detokenizer.texts)
    ]


def id_line(stem: bytes) -> bytes:
    return stem and b"id: %b%b\n" % (stem, HOLE)


def usage(prompt_tokens: int, cached_tokens: int | None, completion_tokens: int) -> dict[str, Any]:
    return {
        "prompt_tokens": prompt_tokens,
        "completion_tokens": completion_tokens,
        "total_tokens": prompt_tokens + completion_tokens,
        "prompt_tokens_details": {"cached_tokens": cached_tokens},
    }


class ResponseFormatter:
    """Writes one reply in OpenAI's JSON. Text is passed in already escaped, and token ids already joined.

    A stream's events differ only in their id and their tokens, so the rest is rendered once, as a pattern with
    holes, and each token's JSON is rendered once for the whole process.
    """

    __slots__ = ("_chat", "_head", "_role", "_token_ids")

    def __init__(self, parsed: ParsedRequest, model: str) -> None:
        chat_kind = "chat.completion.chunk" if parsed.streamed else "chat.completion"
        head = {
            "id": parsed.signed_id.id,
            "object": chat_kind if parsed.chat else "text_completion",
            "created": parsed.signed_id.arrived_ms // 1000,
            "model": parsed.request.adapter or model,
        }
        self._head, self._chat = to_json(head)[:-1], parsed.chat
        self._role = b'"role":"%b",' % (parsed.role or "assistant").encode()
        # `%.0b` takes the ids, and omits them.
        self._token_ids = b',"token_ids":[%b]' if parsed.with_token_ids else b"%.0b"

    def event_pattern(self, stem: bytes, *, with_role: bool = False) -> bytes:
        """For an `SseEncoder`. With no stem, events have no id."""
        role = self._role * with_role
        content = b'"delta":{%b"content":"%b"}' % (role, HOLE) if self._chat else b'"text":"%b"' % HOLE
        pattern = b'%bdata: %b,"choices":[{"index":0,%b%b,"finish_reason":null}]}\n\n'
        return pattern % (id_line(stem), self._head, content, self._token_ids % HOLE)

    def finish_event(self, reason: str, stop_reason: StopReason = None) -> bytes:
        content = b'"delta":{}' if self._chat else b'"text":""'
        return b"data: %b,%b}\n\n" % (self._head, self._choices(content, b"", reason, stop_reason))

    def usage_event(self, used: dict[str, Any]) -> bytes:
        return b'data: %b,"choices":[],"usage":%b}\n\n' % (self._head, to_json(used))

    def of(self, choices: list[dict[str, Any]]) -> bytes:
        """For a passthrough reply, whose choices have whatever the engine put in them."""
        return b'%b,"choices":%b}' % (self._head, to_json(choices))

    def whole(
        self, text: bytes, token_ids: bytes, reason: str, stop_reason: StopReason, used: dict[str, Any]
    ) -> bytes:
        content = (
            b'"message":{%b"content":"%b"}' % (self._role, text) if self._chat else b'"text":"%b"' % text
        )
        return b'%b,%b,"usage":%b}' % (
            self._head,
            self._choices(content, token_ids, reason, stop_reason),
            to_json(used),
        )

    def _choices(self, content: bytes, token_ids: bytes, reason: str, stop_reason: StopReason) -> bytes:
        pattern = b'"choices":[{"index":0,%b%b,"logprobs":null,"finish_reason":"%b"%b}]'
        stopped_by = b"" if stop_reason is None else b',"stop_reason":%b' % to_json(stop_reason)
        return pattern % (content, self._token_ids % token_ids, reason.encode(), stopped_by)


class StopMatcher:
    """Finds stop strings in a reply as its tokens arrive.

    A token is held back, whole, for as long as any of its text could be the start of a stop string. So nothing
    delivered is ever taken back, and a resumed stream needs no memory of what the matcher had seen. The result
    is the same however the tokens are batched.
    """

    def __init__(self, stops: list[str], detokenizer: IncrementalDetokenizer) -> None:
        self._stops, self._detokenizer = stops, detokenizer
        self._held: list[int] = []
        self.matched: str | None = None
        self.cut_characters = 0  # Once a stop has matched: how much of the released text is not to be shown.

    def release(self, tokens: list[int], last: bool) -> list[int]:
        """The tokens that can now be sent. After a match, they run to the one that completed it."""
        held = self._held + tokens
        pieces = self._detokenizer.pieces(held)
        text, ends = "".join(pieces), list(accumulate(map(len, pieces)))
        if found := {stop: at + len(stop) for stop in self._stops if (at := text.find(stop)) >= 0}:
            # As in vLLM, the one that is completed first wins, and then the one that was listed first.
            self.matched = stop = min(found, key=found.__getitem__)
            final = bisect_left(ends, found[stop])
            self.cut_characters = ends[final] - found[stop] + len(stop)
            return held[: final + 1]
        clear = bisect_right(ends, min(_partial_match_at(text, stop) for stop in self._stops))
        clear = len(held) if last else self._detokenizer.whole(held[:clear])
        self._held = held[clear:]
        return held[:clear]


def _partial_match_at(text: str, stop: str) -> int:
    """The start of the longest suffix of `text` that is a prefix of `stop`."""
    at = text.find(stop[0], max(0, len(text) - len(stop)))
    while at >= 0 and not stop.startswith(text[at:]):
        at = text.find(stop[0], at + 1)
    return len(text) if at < 0 else at


_EVENT_TOKENS = 512
# An ending must arrive by the deadline: across the world, and if there is time, from a busy scheduler too.
_TRAVEL_S, LATE_MARGIN_S = 0.3, 0.6
_WITNESS_POLL_S = 0.1
_RETRANSMITTED_BY_S, _ACKNOWLEDGED_POLL_S = 0.5, 0.01
_MAX_TRIES = 1000  # So that a connection's number fits an event id.


class StreamOwner(Protocol):
    """What a stream needs of the `OutputProcessor` that holds it."""

    name: str
    model: str
    tokenizer: Tokenizer
    id_signer: IdSigner
    request_log: Writer
    records: ResumeLog
    health_headers: bytes

    def engines_repeat_themselves(self) -> bool: ...
    def reply_so_far(self, stream: "ResponseStream") -> bytes: ...
    def withdraw(self, stream: "ResponseStream") -> None: ...
    def forget(self, stream: "ResponseStream", event: Event, reason: str) -> None: ...
    def note_ending_sent(self, stream: "ResponseStream") -> None: ...
    def ask_for_billed_hit(self, stream: "ResponseStream") -> None: ...
    def new_connection_id(self) -> int: ...


class ResponseStream:
    """One reply on one connection, from submission to its last byte.

    Most tokens never pass through here: while `sse_encoder.write` is set, `OutputProcessor.deliver` writes them
    natively. Everything else (the first token, an ending, stop strings, part of a character, a reply that is not
    streamed, a slow reader) goes by way of a backlog of bare ids, four bytes each. So a slow reader holds up no
    pod, and still gets its whole reply.
    """

    def __init__(self, owner: StreamOwner, connection: HttpConnection, parsed: ParsedRequest) -> None:
        self.parsed, self.connection = parsed, connection
        self.slot: int | None = None
        self.accepted = self.closed = self._is_held = False
        self.accepted_s = self.first_token_s = 0.0
        self._unsafe_moves = 0
        self.move_to = ""  # The hint that goes with its refusal, if it is refused.
        resumed = parsed.resume_token
        position, digest, self.end = (
            (resumed.position, resumed.digest, resumed.end) if resumed else (0, 0, GOES_ON)
        )
        self.sse_encoder = SseEncoder(
            position, digest, owner.id_signer.digest_key(parsed.signed_id.id), parsed.request.deadline_s
        )
        self.connection_number, self.cached_tokens = 0, resumed.cached_tokens if resumed else None
        self._turn = self.reply_turn = 0  # See `records`.
        self.is_latest = False
        if resumed and (resume := parsed.request.resume):
            # Of two tries from one event, only their client can say which it sent later.
            self.connection_number = resumed.connection_number + 1 + min(parsed.tries_before, _MAX_TRIES)
            self.reply_turn, self.is_latest = resumed.reply_turn, resume.is_sure
            self._turn = max(int(1000 * resume.spent_s), resumed.reply_turn + 1)
        self._next_reply_turn = self.reply_turn  # From its first token on.
        self._known_turn = self.reply_turn
        self.is_hit_counted = resumed is not None  # In the metrics, by this connection or an earlier one.
        # After a token, the pod that a resume attaches to may be running a later attempt, with another hit.
        self._is_first_prefill = not position
        self._is_hit_planned = False  # Its attempt has made no token, and may never.
        self.is_hit_final = False  # It is that of another connection, which was ahead of this one.
        self.is_hit_billed = False  # And that one has completed.
        self.is_hit_stale = False  # It has run for so long that its ending must ask for a completion again.
        self.completed_tokens: int | None = None  # Of the completion that counts, if one is known.
        self.awaits_hit: set[object] = (
            set()
        )  # Its ending waits for the answers to these questions about its hit.
        self._owner, self._number = owner, owner.new_connection_id()
        self._epoch_s = time.time() - time.monotonic()  # Its records stay in order if the clock is set.
        self._formatter = ResponseFormatter(parsed, owner.model)
        self._detokenizer = owner.tokenizer.detokenizer
        self._stop_tokens = owner.tokenizer.stop_tokens
        self._matcher = StopMatcher(parsed.stops, self._detokenizer) if parsed.stops else None
        self._backlog = array("I")
        self._reply = b""  # All of it, from its last token until it is on record, if it can be resumed.
        self._preamble = b""  # What must be written together with the next event.
        self.plans: list[tuple[float, Placement]] = []  # Each with the time that it took over.
        self._placement: Placement | None = None
        self._outline = resumed.plan if resumed else Outline("", "", "", "")
        self._stop_mark = resumed.transcript if resumed else ""  # See `_mark_stop`.

    @property
    def prompt_tokens(self) -> int:
        return len(self.parsed.request.tokens) // TOKEN_BYTES

    def place(self, placement: Placement) -> None:
        # The request's hit is that of the attempt which makes its first token. A later one would hit the KV cache
        # that this one computed, and so does a pod that is handed the whole context.
        has_begun = self.first_token_s or self.sse_encoder.position
        self._is_first_prefill = not has_begun and placement.cached_tokens < self.prompt_tokens
        if self._is_first_prefill and not self.is_hit_final:
            self.cached_tokens = placement.cached_tokens if placement.is_hit_known else None
            self._is_hit_planned = placement.is_hit_known
        self._placement = placement
        is_guess = placement.awaits_prefix and not placement.is_disaggregated
        transport = "unknown" if is_guess else placement.transport
        self._outline = Outline(placement.prefill_pod, placement.decode_pod, transport, placement.reason)
        self.plans.append((time.monotonic(), placement))
        if self.accepted:
            self._owner.records.write(move := self.record("moved", placement=placement))
            self._renew_id()
            if self.parsed.is_resumable and self.parsed.request.sampling:
                self._hold_until_safe(move)

    def _hold_until_safe(self, move: Record) -> None:
        """The old attempt may be running on with other tokens, and only that record keeps a resume from those.

        So it must be known somewhere else, however long that takes, and a resume can then do without any one
        scheduler. A client with call keys is spared the wait, since its resumes can be expected not to need that.
        """
        owner, give_up_s = self._owner, self.parsed.request.give_up_s
        owner.records.show_move(move)
        is_witnessed = owner.request_log.witness()

        def go_on() -> None:
            if self.closed:
                return
            if is_witnessed() or self.parsed.signed_id.has_call_key or owner.engines_repeat_themselves():
                self._unsafe_moves -= 1
                self.on_flow()
            elif (left_s := give_up_s - time.monotonic()) > 0:
                asyncio.get_running_loop().call_later(min(_WITNESS_POLL_S, left_s), go_on)
            else:
                self.fail(DEADLINE)

        self._unsafe_moves, self.sse_encoder.write = self._unsafe_moves + 1, None
        owner.request_log.when_safe(go_on, give_up_s, can_resume=True)

    def note_cache_hit(self, cached_tokens: int) -> None:
        """The engine's own figure. After a failover it may include some of the reply, which is left out."""
        if (self._is_first_prefill or self.cached_tokens is None) and not self.is_hit_final:
            self.cached_tokens, self._is_hit_planned = min(cached_tokens, self.prompt_tokens), False
        self._correct_plan(cached_tokens)

    def note_first_token(self, now_s: float) -> None:
        """Only now do ids carry a plan's hit. A resume from an earlier one may be served by another attempt."""
        self.first_token_s = now_s
        if self._is_hit_planned and self.parsed.is_resumable:
            self._is_hit_planned = False
            self._renew_id()

    def note_recomputed(self) -> None:
        if self._placement and self._placement.is_disaggregated:
            self._placement = plan = self._placement.without_hand_off()
            self._outline = replace(self._outline, prefill_pod=plan.prefill_pod, transport=plan.transport)
            self.plans[-1] = self.plans[-1][0], plan
            self._owner.records.write(self.record("measured", placement=plan))
            self._renew_id()

    def note_final_hit(self, cached_tokens: int | None) -> None:
        """A completion is final, and a reply that is made again would find the KV cache that it computed itself."""
        self.cached_tokens, self.is_hit_final, self.is_hit_billed = cached_tokens, True, True
        self._sign()

    def note_hit_of(self, found: Record | None) -> None:
        """That is a completion, or the open connection with the earliest first token that is known so far."""
        if found and found.event == "completed":
            self.note_final_hit(found.cached_tokens)
        elif found and not (self.is_hit_billed or self.wrote(found)):
            self.cached_tokens, self.is_hit_final = found.cached_tokens, True
            self._sign()

    def note_sent(self, records: list[Record], *, is_all: bool) -> None:
        """Holds a resume to the most that those records show was sent, and points it to the pod that made that."""
        request = self.parsed.request
        assert request.resume is not None
        if not request.resume.is_sure:
            sent = [record.inherited.sent for record in records if record.inherited]
            later = frozenset(each for each in sent if each and each[0] > request.resume.position)
            request.resume = dataclasses.replace(request.resume, each_sent=later)
        if is_all:
            request.resume = dataclasses.replace(request.resume, is_sure=True)
        if any(record.event in ("completed", "failed") for record in records):
            request.resume = dataclasses.replace(request.resume, has_ended=True)
        if request.sampling:
            self._known_turn = max([self._known_turn, *(record.reply_turn for record in records)])
            self._turn = self._next_reply_turn = max([self._turn, *(record.turn + 1 for record in records)])
        if completions := [record for record in records if record.event == "completed"]:
            self.note_final_hit(completions[0].cached_tokens)
            self._next_reply_turn = max(self.reply_turn, min(record.turn for record in completions))
        for outline in [record.inherited for record in records]:
            if outline and outline.sent and outline.sent[0] > request.resume.furthest[0]:
                request.resume = dataclasses.replace(
                    request.resume, sent=outline.sent, decode_pod=outline.decode_pod
                )
                self._outline = Outline(*astuple(outline)[:4])
        if not request.resume.is_sure and (moved := outline_after_moves(records)):
            request.resume = dataclasses.replace(request.resume, decode_pod=moved.decode_pod)
            self._outline = moved if moved.decode_pod else self._outline
        self._sign()

    def _correct_plan(self, cached_tokens: int) -> None:
        """Puts the measured hit in the current plan. The first needs no new record: its hit is the request's."""
        if granted := self._placement:
            self._placement = granted.with_cache_hit(cached_tokens)
            self._outline = replace(self._outline, transport=self._placement.transport)
            self.plans[-1] = self.plans[-1][0], self._placement
            if self._placement != granted and (len(self.plans) > 1 or self.parsed.resume_token):
                self._owner.records.write(self.record("measured", placement=self._placement))
        self._renew_id()

    def _renew_id(self) -> None:
        """A reply that is not streamed has no tokens to carry its new id, so an empty event does."""
        self._sign()
        is_waiting = self.accepted and not (self.parsed.streamed or self.closed)
        if is_waiting and self.parsed.is_resumable and not self.connection.congested:
            self.connection.send(self._event(0, GOES_ON))

    def accept(self) -> None:
        parsed, resumed, plan = self.parsed, self.parsed.resume_token, self._placement
        self.accepted, self.accepted_s = True, time.monotonic()
        self.connection.owed_until_s = parsed.request.deadline_s
        self._owner.records.write(self.record("resumed" if resumed else "accepted", placement=plan))
        if parsed.has_events:
            stem, with_role = self._sign(), not resumed or resumed.is_unopened
            # SDKs add up the deltas, so a second role would be appended to the first.
            usual, self.sse_encoder.pattern = (
                self.sse_encoder.pattern,
                self._formatter.event_pattern(stem, with_role=with_role),
            )
            opening, self.sse_encoder.pattern = self._event(0, self.end), usual
            headers = self._plan_header() + self._owner.health_headers
            headers += b"X-Heartbeat-Ms: %d\r\n" % round(parsed.request.heartbeat_s * 1000)
            if parsed.is_resumable:  # A client that has its `200` can then resume, whatever else is lost.
                first_id = opening[len(b"id: ") : opening.index(b"\n")] + b"-" * with_role
                headers += b"X-Resume-From: %b\r\n" % first_id
                if parsed.call_key:
                    self._owner.request_log.note_call(
                        parsed.call_key, b"%b %d" % (first_id, parsed.tries_before)
                    )
            else:
                # Benchmarks time TTFT to the first event, so the role waits for the first token, as in vLLM.
                self._preamble, opening = opening if parsed.chat else b"", b""
            self.connection.begin_events(parsed.signed_id.id, headers, opening)
        self.on_flow()

    def take(self, tokens: list[int], end: int) -> None:
        if self.end or self.closed:
            return
        if end and time.monotonic() > self.parsed.request.deadline_s:
            # This process was frozen. Its client may have been told elsewhere that the request failed.
            self.fail(DEADLINE)
            return
        if self.reply_turn != self._next_reply_turn:
            self.reply_turn = self._next_reply_turn
            self._sign()
        if matcher := self._matcher:
            # As in vLLM, no stop string is looked for in the token that a real engine stopped on.
            unspoken = tokens[-1:] if end == STOPPED and self.parsed.request.sampling else []
            tokens = matcher.release(tokens[: len(tokens) - len(unspoken)], last=bool(end))
            tokens += [] if matcher.cut_characters else unspoken
            end = STOPPED if matcher.cut_characters else end
        if end and self.parsed.is_resumable:
            self._reply = self._owner.reply_so_far(self)
        if matcher and matcher.cut_characters:
            self._withdraw_for_good()
        self._backlog.extend(tokens)
        self.end = end
        if end and self.is_hit_stale and not self.is_hit_billed:
            self._owner.ask_for_billed_hit(self)
        self.on_flow()

    def can_finish_from(self, reply: KeepReply) -> bool:
        """A request on a real engine may have several."""
        resume = self.parsed.request.resume
        return (
            self.completed_tokens in (None, len(reply.tokens) // TOKEN_BYTES)
            and self._has_sent_start_of(reply.tokens)
            and (not resume or resume.is_met_by(reply.tokens))
        )

    def finish_from(self, reply: KeepReply) -> None:
        """Sends the rest of a reply that another connection completed, whatever a pod may be doing for this one."""
        if not (self.end or self.closed) and self.can_finish_from(reply) and self._load_deltas(reply):
            self._withdraw_for_good()
            self.start_afresh()
            # This ending may reach the store first, and an old event id names old pods.
            self._outline = Outline(*reply.plan)
            self.note_final_hit(reply.cached_tokens)
            self.take(array("I", reply.tokens)[self.sse_encoder.position :].tolist(), reply.end)

    def _load_deltas(self, reply: KeepReply) -> bool:
        """Only a passthrough needs more than the tokens. False if it cannot go on from these."""
        return True

    def _packed_deltas(self) -> bytes | None:
        """For `_load_deltas`. None if they were not all kept."""
        return b""

    def _has_sent_start_of(self, reply: bytes) -> bool:
        sent_bytes = self.sse_encoder.position * TOKEN_BYTES
        if len(reply) < sent_bytes or len(reply) % TOKEN_BYTES:
            return False
        digest_key = self._owner.id_signer.digest_key(self.parsed.signed_id.id)
        return digest_of(reply[:sent_bytes], digest_key) == self.sse_encoder.digest

    def _withdraw_for_good(self) -> None:
        self.parsed.request.may_resume = False
        self._owner.withdraw(self)

    def start_afresh(self) -> None:
        del self._backlog[:]
        self._matcher = self._matcher and StopMatcher(self.parsed.stops, self._detokenizer)

    def send_keep_alive(self) -> None:
        self.connection.send(KEEP_ALIVE)
        if not (self.parsed.is_resumable or self._preamble.startswith(END_OF_COMMENT)):
            self._preamble, self.sse_encoder.write = END_OF_COMMENT + self._preamble, None

    def pad(self) -> None:
        self.connection.pad(self.parsed.signed_id.id, self._plan_header())

    def fail(self, error: ApiError, event: Event = "failed") -> None:
        self._owner.withdraw(self)
        self._close(event, error.code)
        if not self.accepted:
            self.connection.refuse(error)
        elif self.parsed.has_events:
            told = error.for_a_resume() if self.parsed.resume_token else error
            status = b"" if self.parsed.streamed else b"status: %d\n" % told.status
            self._end_events(b"%bdata: %b\n\n" % (status, told.body))
        else:
            self.connection.refuse(error, self.parsed.signed_id.id)

    def fail_for_a_bug(self) -> None:
        """After an exception. The core never delivers a token twice, so to carry on would leave a hole."""
        log.exception("a reply could not be written", extra={"request": self.parsed.signed_id.id})
        if not self.closed:
            self.fail(BUG)
        elif self.connection.responder is self:
            self.connection.transport.abort()

    def on_flow(self) -> None:
        awaits_hit = self.end and self.awaits_hit and not self.is_hit_billed
        if self.closed or self._unsafe_moves or not self.accepted or awaits_hit:
            return
        if self.end and self._may_have_lost_status_line():
            asyncio.get_running_loop().call_later(_ACKNOWLEDGED_POLL_S, self.on_flow)
            return
        try:
            if self.end:  # A reply is not completed into a connection that has died.
                self.connection.check_path()
            self._write_backlog()
        except Exception:
            self.fail_for_a_bug()

    def _may_have_lost_status_line(self) -> bool:
        """A short reply would complete here and at its hedge. Later on, `check_path` shows such a loss."""
        is_young = self.parsed.may_be_hedged and time.monotonic() < self.accepted_s + _RETRANSMITTED_BY_S
        return is_young and not self.connection.is_all_acknowledged

    def break_off(self, reason: str) -> None:
        """Ends the connection, and not the request."""
        self._owner.withdraw(self)
        self._close("cancelled", reason)
        self.connection.responder = None
        self.connection.transport.abort()

    def on_disconnect(self) -> None:
        if not self.closed:  # Otherwise only its ending was still held.
            self._owner.withdraw(self)
            self._close("cancelled", "client_disconnected")

    def record(self, event: Event, reason: str = "", placement: Placement | None = None) -> Record:
        resumed = self.parsed.resume_token
        # Even a resume from the start may follow tokens on another connection, which no record need show.
        is_first = not resumed or (event == "progress" and not resumed.position)  # That is only compared.
        first_token_s = self.first_token_s if is_first else 0.0
        is_ending = event in ENDINGS
        # So that an answer names the right pods even if the record of a move, or of the acceptance, is lost.
        outline, request = self._outline if is_ending or event == "resumed" else None, self.parsed.request
        if is_ending and request.sampling and self.parsed.is_resumable:
            own = self.sse_encoder.position, self.sse_encoder.digest
            outline = replace(
                self._outline,
                sent=max(own, request.resume.furthest) if request.resume else own,
                # An error that ends its client's call counts as a token does.
                reply_turn=self._next_reply_turn if reason in LAST_WORDS else self.reply_turn,
            )
        if outline and request.sampling:
            outline = replace(outline, turn=self._turn, is_latest=self.is_latest, known_turn=self._known_turn)
        return Record(
            id=self.parsed.signed_id.id,
            page=self.parsed.signed_id.page,
            event=event,
            at_ms=int(1000 * (self._epoch_s + time.monotonic())),
            scheduler=self._owner.name,
            connection_number=self.connection_number,
            prompt_tokens=self.prompt_tokens,
            cached_tokens=self.cached_tokens,
            completion_tokens=self.sse_encoder.position,
            first_token_ms=int(1000 * (self._epoch_s + first_token_s)) if first_token_s else 0,
            reason=reason,
            placement=placement,
            verdict=cast(Status, event) if is_ending and not self.parsed.is_resumable else None,
            inherited=outline,
            connection=self._number,
        )

    def wrote(self, record: Record) -> bool:
        return (record.scheduler, record.connection) == (self._owner.name, self._number)

    def _write_backlog(self) -> None:
        connection = self.connection
        if self.end and connection.has_hung_up():
            # Its client may have been told elsewhere that the request failed, and a completion is final.
            self.fail(HUNG_UP, "cancelled")
            return
        if not self.parsed.streamed:
            if self.end and not connection.is_unheard:
                self._answer_whole()
            return
        while len(self._backlog) >= 2 * _EVENT_TOKENS and not connection.congested:
            if not (count := self._first_part()):
                break
            connection.send(self._event(count, GOES_ON))
        if not connection.congested:
            if self.end:
                self._finish_events()
            elif count := self._whole_tokens():
                connection.send(self._event(count, GOES_ON))
        if self.end and connection.congested and not self.closed:
            self._reserve_unread(len(self._backlog) * TOKEN_BYTES)
        is_held_up = connection.congested or self._matcher or self._backlog or self._preamble
        is_direct = self.first_token_s and connection.chunked and not self.parsed.with_running_usage
        self.sse_encoder.write = (
            connection.transport.write if is_direct and not (is_held_up or self.end) else None
        )

    def _first_part(self) -> int:
        """How many tokens of a long backlog can go as one event, with no change to the text."""
        detokenizer, first = self._detokenizer, self._backlog[:_EVENT_TOKENS]
        cut = self._matcher.cut_characters if self._matcher else 0
        if cut and len(detokenizer.text(self._backlog[-_EVENT_TOKENS:]).lstrip("\ufffd")) < cut:
            return 0  # The stop string must be all in the last event.
        return detokenizer.whole(first) or detokenizer.last_start(first)

    def _whole_tokens(self) -> int:
        if len(self._backlog) >= 2 * _EVENT_TOKENS and self._detokenizer.ends_unfinished(self._backlog):
            return 0  # It could not be parted, and is too long to read again for each token.
        return self._detokenizer.whole(self._backlog)

    def _reserve_unread(self, size_bytes: int) -> bool:
        """If its tenant has no room, the reply ends with an error, before it is on record as completed."""
        if not (has_room := self.connection.reserve_unread(size_bytes)):
            self.fail(UNREAD, "cancelled")
        return has_room

    def _finish_events(self) -> None:
        reason = FINISH_REASON_OF[self.end]
        self._mark_stop()
        finish = self._formatter.finish_event(reason, self._stop_reason())
        tokens = self._event(len(self._backlog), self.end) if self._backlog else b""
        last = self._with_preamble(self._with_running_usage(finish))
        if self.parsed.with_usage:
            last += self._formatter.usage_event(
                usage(self.prompt_tokens, self.cached_tokens, self.sse_encoder.position)
            )
        self._complete(reason, partial(self._end_events, last + DONE), tokens)

    def _answer_whole(self) -> None:
        reason = FINISH_REASON_OF[self.end]
        text, token_ids = self._text(self._backlog, self.end), to_json(self._backlog.tolist())[1:-1]
        position = self.sse_encoder.position + len(self._backlog)
        used = usage(self.prompt_tokens, self.cached_tokens, position)
        self._mark_stop()
        body = self._formatter.whole(text, token_ids, reason, self._stop_reason(), used)
        if self._reserve_unread(len(body)):
            self.sse_encoder.position = position
            self._send_whole(body, reason)

    def _send_whole(self, body: bytes, reason: str) -> None:
        if self.parsed.is_resumable:
            digest_key = self._owner.id_signer.digest_key(self.parsed.signed_id.id)
            self.sse_encoder.digest = digest_of(self._backlog.tobytes(), digest_key)
            send = partial(self.connection.end_events, b"status: 200\ndata: %b\n\n%b" % (body, DONE))
        else:
            headers = self._plan_header() + self._owner.health_headers
            send = partial(self.connection.respond, 200, body, self.parsed.signed_id.id, headers)
        self._complete(reason, send)

    def _complete(self, reason: str, send_ending: Callable[[], None], last_tokens: bytes = b"") -> None:
        """No client sees an ending that is not safely on record. Its tokens need not wait for that."""

        def send() -> None:
            self._is_held = False
            self._owner.note_ending_sent(self)
            if not self.connection.transport.is_closing():
                send_ending()

        self._close("completed", reason)
        if last_tokens:
            self.connection.send(last_tokens)
        request, request_log = self.parsed.request, self._owner.request_log
        if (
            self._reply
            and self._has_sent_start_of(self._reply)
            and (deltas := self._packed_deltas()) is not None
        ):
            tokens = self._reply[: self.sse_encoder.position * TOKEN_BYTES]
            plan = astuple(self._outline)[:4]
            # A resume finds the stop string again, and must not take its last token for a stop token.
            end = AT_LENGTH if self._matcher and self._matcher.matched else self.end
            request_log.note_reply(
                KeepReply(request.id, tokens, end, plan, self.cached_tokens, deltas), request.give_up_s
            )
        margin_s = min(max(request.deadline_s - request.give_up_s, _TRAVEL_S), LATE_MARGIN_S)
        self._is_held = self.parsed.has_events
        request_log.when_safe(send, request.deadline_s - margin_s, can_resume=self.parsed.is_resumable)
        self._keep_alive_while_held()

    def _keep_alive_while_held(self) -> None:
        """The sweep no longer sees this stream, and silence would send its client elsewhere."""
        if not self._is_held or self.connection.transport.is_closing():
            return
        interval_s, now_s = self.parsed.request.heartbeat_s / 2, time.monotonic()
        if now_s > self.sse_encoder.written_s + interval_s / 2:
            self.sse_encoder.written_s = now_s
            self.send_keep_alive()
        wait_s = self.sse_encoder.written_s + interval_s - now_s
        asyncio.get_running_loop().call_later(wait_s, self._keep_alive_while_held)

    def _end_events(self, ending: bytes) -> None:
        self.connection.end_events(self._with_preamble(ending))

    def _plan_header(self) -> bytes:
        if not (plan := self._placement):
            return b""
        fields = plan.transport.encode(), b"true" if plan.is_disaggregated else b"false"
        return b"X-Lanternfall-Transport: %b\r\nX-Lanternfall-Disaggregated: %b\r\n" % fields

    def _event(self, count: int, end: int) -> bytes:
        tokens = self._backlog[:count]
        del self._backlog[:count]
        event = self.sse_encoder.event(tokens, self._text(tokens, end), end, time.monotonic())
        return self._with_preamble(self._with_running_usage(event))

    def _with_preamble(self, event: bytes) -> bytes:
        preamble, self._preamble = self._preamble, b""
        return preamble + event

    def _with_running_usage(self, event: bytes) -> bytes:
        if not self.parsed.with_running_usage:
            return event
        used = usage(self.prompt_tokens, self.cached_tokens, self.sse_encoder.position)
        return b'%b,"usage":%b}\n\n' % (event.removesuffix(b"}\n\n"), to_json(used))

    def _text(self, tokens: "array[int]", end: int) -> bytes:
        if end and self._matcher and (cut := self._matcher.cut_characters):
            return to_json("".join(self._detokenizer.pieces(tokens))[:-cut])[1:-1]
        if self._ends_in_stop_token(tokens, end):
            tokens = tokens[:-1]
        if end:
            tokens = tokens[: self._detokenizer.whole(tokens)]
        return to_json(self._detokenizer.text(tokens))[1:-1]

    def _ends_in_stop_token(self, tokens: Sequence[int], end: int) -> bool:
        """A real engine is not sent the stop strings, and may have stop tokens that the model's files lack."""
        is_real = self.parsed.request.sampling is not None
        return end == STOPPED and len(tokens) > 0 and (is_real or tokens[-1] in self._stop_tokens)

    def _reason_for(self, stop_token: int) -> int | None:
        is_eos_known = None in self._stop_tokens.values()
        return self._stop_tokens.get(stop_token, stop_token if is_eos_known else None)

    def _mark_stop(self) -> None:
        """Puts the stop string's index, or the stop token, in the last id. A resume from there sees neither."""
        if self._matcher and self._matcher.matched:
            self._stop_mark = f"s{self.parsed.stops.index(self._matcher.matched)}"
        elif (
            self._ends_in_stop_token(self._backlog, self.end)
            and self._reason_for(self._backlog[-1]) is not None
        ):
            self._stop_mark = f"t{self._backlog[-1]}"
        if self._stop_mark:
            self._sign()

    def _stop_reason(self) -> StopReason:
        if not self._stop_mark:
            return None
        number = int(self._stop_mark[1:])
        return self.parsed.stops[number] if self._stop_mark[0] == "s" else self._reason_for(number)

    def _sign(self) -> bytes:
        stem = b""
        if self.parsed.is_resumable:
            stem = event_stem(
                self.parsed.signed_id.id,
                self.connection_number,
                None if self._is_hit_planned and not self.is_hit_final else self.cached_tokens,
                self._outline,
                self._transcript_mark(),
                self.reply_turn,
            )
        self.sse_encoder.key = stem and self._owner.id_signer.event_key(self.parsed.fingerprint, stem)
        self.sse_encoder.pattern = self._formatter.event_pattern(stem)
        return stem

    def _transcript_mark(self) -> str:
        """Here the token position says how much the client has. For a passthrough it does not."""
        return self._stop_mark

    def _close(self, event: Event, reason: str) -> None:
        self.closed, self.sse_encoder.write = True, None
        self._owner.forget(self, event, reason)
