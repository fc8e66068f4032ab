"""Several prompts in one call to `/v1/completions`.

Each prompt is a request of its own, with its own id, plan, failover and bill. They share a connection and a fate:
none is accepted until all are granted and on record, and if one fails, the unfinished ones are cancelled. So they
enter each stage together, except that streamed replies end one by one. A stream is resumed as one call too, which
resumes each of its requests from that request's own last event.
"""

import asyncio
import re
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import cast

from msgspec import structs

from lanternfall.api.dialects.base import to_json
from lanternfall.api.dialects.completions import CompletionsEncoder
from lanternfall.api.errors import DEADLINE, DRAINING, SUPERSEDED, UNREAD, ApiError, invalid, unsupported
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.http.request import HttpRequest
from lanternfall.api.http.response import Responder
from lanternfall.api.intake import ParsedRequest
from lanternfall.api.options.body import read_fields
from lanternfall.api.options.sizes import MIN_BODY_LIMIT_BYTES
from lanternfall.api.reply.services import ReplyServices
from lanternfall.api.reply.stages import Stage
from lanternfall.api.reply.stream import ResponseStream, StreamOwner
from lanternfall.api.reply.writer import EventWriter
from lanternfall.protocol.reply import Usage, WholeReply
from lanternfall.protocol.request import PromptGroup, Request
from lanternfall.protocol.tokens import TOKEN_BYTES

MAX_PROMPTS = 128
BATCH_PREFIX = "batch-"
_LIST_OF_PROMPTS = re.compile(rb'"prompt"\s*:\s*\[\s*["\[]')
_FOR_RESUMING = ("X-Resumable", "X-Resumable-Whole")
_EVENT_IDS = "last_event_ids"

MakeStream = Callable[[StreamOwner, ReplyServices, HttpConnection, ParsedRequest], ResponseStream]


def may_be_batch(http: HttpRequest) -> bool:
    is_utf_16 = 0 in http.body[:4]
    return is_utf_16 or _LIST_OF_PROMPTS.search(http.body) is not None


def split_batch(http: HttpRequest, max_streams: int | None) -> list[HttpRequest]:
    """Returns a request for each prompt."""
    fields = read_fields(http.body, http.window_tokens)
    prompts = fields.pop("prompt", None)
    if not (isinstance(prompts, list) and len(prompts) > 1 and isinstance(prompts[0], str | list)):
        return [http]
    event_ids = _event_ids_in(http, fields.pop(_EVENT_IDS, None), len(prompts))
    if len(prompts) > (most := min(MAX_PROMPTS, MAX_PROMPTS if event_ids else max_streams or MAX_PROMPTS)):
        raise invalid("prompt", f"may hold at most {most} prompts for this key")
    if len(to_json(fields)) * len(prompts) > MIN_BODY_LIMIT_BYTES:
        raise invalid("prompt", "holds too many prompts for other fields that are so large")
    for header in _FOR_RESUMING:
        if http.headers.get(header.lower().encode(), b"0").strip() != b"0":
            raise unsupported(header, "only a stream with several prompts resumes, by X-Resumable-Prompts")
    parts = []
    for number, prompt in enumerate(prompts):
        headers = http.headers | {b"x-resumable": http.headers.get(b"x-resumable-prompts", b"0")}
        if event_ids:
            headers[b"last-event-id"] = event_ids[number]
        if key := headers.get(
            b"x-call-key"
        ):  # Or two equal prompts would be billed as two tries of one call.
            headers = headers | {b"x-call-key": b"%b\n%d" % (key, number)}
        parts.append(replace(http, headers=headers, body=bytearray(to_json(fields | {"prompt": prompt}))))
    return parts


def _event_ids_in(http: HttpRequest, given: object, prompts: int) -> list[bytes]:
    """Returns those of a resume. Its header makes it one from the start, before its body has been read."""
    if not (header := http.headers.get(b"last-event-id")) and given is None:
        return []
    event_ids = [str(each).encode(errors="replace") for each in given] if isinstance(given, list) else []
    if len(event_ids) != prompts or len({each.partition(b".")[0] for each in event_ids}) != prompts:
        raise invalid(_EVENT_IDS, "must have the last event id of each prompt, in order", "invalid_event_id")
    if header not in event_ids:
        raise invalid("Last-Event-ID", f"must be one of `{_EVENT_IDS}`. A proxy may have dropped it")
    return event_ids


class Batch:
    """Owes the connection one response, which it makes from its members' replies."""

    def __init__(self, connection: HttpConnection, requests: list[ParsedRequest]) -> None:
        self.id = BATCH_PREFIX + requests[0].request.id.removeprefix("req-")
        self.members: list[_Member] = []
        self.last_due = max((each.request for each in requests), key=lambda request: request.deadline_s)
        self._connection = connection
        self._requests = requests
        self._ended = 0  # The members that have no more to send.
        self._ready: dict[Stage, list[Callable[[], None]]] = {}  # What takes each member into that stage.
        self._has_begun = False
        self._error: ApiError | None = None
        self._body = b""
        sampling = requests[0].request.sampling
        group = PromptGroup(len(requests), sum(len(each.request.tokens) for each in requests) // TOKEN_BYTES)
        for number, parsed in enumerate(requests):
            parsed.request.group = None if parsed.resume_token else group
            first_choice = number * (sampling.choices if sampling else 1)
            parsed.reply_options = structs.replace(
                parsed.reply_options, batch_id=self.id, first_choice=first_choice
            )

    def start(self, begin: Callable[[HttpConnection, ParsedRequest, MakeStream], None]) -> None:
        for parsed in self._requests:
            try:
                begin(self._connection, parsed, partial(_Member, self))
            except ApiError as error:
                if self._has_begun:  # Its resume must go elsewhere, and only a broken connection says so.
                    self.break_off(error.code)
                    return
                self.fail(replace(error))
            if self._error or self._connection.transport.is_closing():
                return

    def on_flow(self) -> None:
        for member in self.members:
            member.on_flow()

    def on_disconnect(self) -> None:
        members, self.members = self.members, []
        self._ready.clear()
        for member in members:
            member.on_disconnect()

    def break_off(self, reason: str) -> None:
        members, self.members = self.members, []
        self._ready.clear()
        for member in members:
            if member.stage is not Stage.ENDED:
                ResponseStream.break_off(member, reason)

    def enter_together(self, stage: Stage, enter: Callable[[], None]) -> None:
        if self._error:
            return
        self._ready.setdefault(stage, []).append(enter)
        if len(self._ready[stage]) < len(self._requests):
            return
        if stage is Stage.SAVING_END and not self._reserve_body():
            self.fail(UNREAD)
            return
        for each in self._ready.pop(stage):
            each()

    def begin_events(self, request_id: str, headers: bytes, data: bytes) -> None:
        if not self._has_begun:
            self._has_begun = True
            self._connection.begin_events(self.id, headers, data)
        elif data:
            self._connection.send(data)

    def end_events(self, data: bytes) -> None:
        if data:
            self._connection.send(data)
        self.note_ended()

    def _reserve_body(self) -> bool:
        """No reply is recorded as completed before there is room to send them all."""
        choices = b",".join([each.encoder.whole_choices(each.whole) for each in self.members if each.whole])
        self._body = self.members[0].encoder.body_with(choices, self._usage())
        return self._connection.reserve_unread(len(self._body))

    def fail(self, error: ApiError) -> None:
        if not self._error:  # Not at once: the core may be in the middle of its queue.
            asyncio.get_running_loop().call_soon(self._cancel_the_rest, error)
            self._error = error
            self._ready.clear()

    def note_ended(self) -> None:
        self._ended += 1
        self._respond_if_ended()

    def _cancel_the_rest(self, error: ApiError) -> None:
        if not (self.members or self._ended):
            self._connection.refuse(error)
        have_all_failed = error.code == DEADLINE.code and not self.last_due.has_default_deadline
        for member in self.members:
            if not (member.stage is Stage.ENDED or (member.closed and member.parsed.streamed)):
                member.parsed.request.may_resume &= error.code in (DRAINING.code, SUPERSEDED.code)
                member.fail(error, "failed" if have_all_failed and member.accepted else "cancelled")

    def _respond_if_ended(self) -> None:
        connection, error = self._connection, self._error
        if not self.members or self._ended < len(self.members if error else self._requests):
            return
        first = self.members[0]
        if error and first.accepted:
            error = replace(error, request_ids=tuple(each.request.id for each in self._requests))
        if error and first.parsed.resume_token:
            error = error.for_a_resume()
        if self._has_begun:
            last = first.parsed.dialect.errors.event(error) if error else first.encoder.closing(self._usage())
            connection.end_events(last)
        elif error:
            connection.refuse(error, self.id if first.accepted else "")
        else:
            connection.respond(200, self._body, self.id, first.deadline_header)
        self.members = []  # They point back here, and the garbage collector seldom runs.

    def _usage(self) -> Usage:
        """A count that is not known for one prompt is not known for the call."""
        cached = [member.outcome.cached_tokens for member in self.members]
        return Usage(
            sum(member.outcome.prompt_tokens for member in self.members),
            None if None in cached else sum(filter(None, cached)),
            sum(len(each.whole.tokens) if each.whole else each.sse_encoder.position for each in self.members),
        )


class _Member(ResponseStream):
    """Writes its own events, and leaves the start and the end of the response to its batch."""

    def __init__(
        self,
        batch: Batch,
        owner: StreamOwner,
        services: ReplyServices,
        connection: HttpConnection,
        parsed: ParsedRequest,
    ) -> None:
        self.whole: WholeReply | None = None
        self._batch = batch
        super().__init__(
            owner, services, connection, parsed, EventWriter(connection, parsed, services.id_signer, batch)
        )
        self.encoder = cast(CompletionsEncoder, self._encoder)
        batch.members.append(self)

    @property
    def responder(self) -> Responder:
        return self._batch

    @property
    def awaits_others(self) -> bool:
        return self.whole is not None

    def _together(self, stage: Stage, enter: Callable[[], None]) -> None:
        self._batch.enter_together(stage, enter)

    @property
    def _last_due(self) -> Request:
        return self._batch.last_due

    def break_off(self, reason: str) -> None:
        self._batch.break_off(reason)

    def pad(self) -> None:
        self.connection.pad(self._batch.id, self.deadline_header)

    def _write_whole(self) -> None:
        if not self.whole:
            self.whole = self.source.whole()
            self._together(Stage.SAVING_END, partial(self._complete_whole, self.whole))

    def _complete_whole(self, reply: WholeReply) -> None:
        self.writer.count_whole(reply.tokens)
        self._complete(reply.finish.reason, self._batch.note_ended)

    def _send_error(self, error: ApiError) -> None:
        self._batch.fail(error)
        self._batch.note_ended()

    def _reply_headers(self) -> bytes:
        return self.deadline_header
