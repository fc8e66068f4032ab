"""Each tenant's limits on its open streams, and on their tokens."""

import asyncio
import time
from collections import defaultdict
from dataclasses import replace
from functools import partial

from lanternfall.api import errors
from lanternfall.api.errors import ApiError
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.intake import ParsedRequest
from lanternfall.api.reply.stages import Stage
from lanternfall.api.reply.stream import ResponseStream
from lanternfall.api.tenants.accounts import Account
from lanternfall.api.tenants.port_usage import PortUsage
from lanternfall.api.tenants.token_claims import TokenClaims
from lanternfall.api.tenants.token_limits import TokenLimits, taken_elsewhere
from lanternfall.protocol.interfaces import SchedulerInterface
from lanternfall.protocol.peers import ClaimTokens
from lanternfall.protocol.reply import TAKEN_OVER
from lanternfall.protocol.tokens import TOKEN_BYTES
from lanternfall.records.facts import Resumes


class StreamLimits:
    """Limits each tenant to its `max_streams`, and to its part of the memory that open streams' prompts take.

    A new request beyond either is refused. A resume is owed an ending, so beyond `max_streams` it gets its `200`
    and keep-alives, and waits for one of its tenant's streams to end. The scheduler core hears nothing of it
    until then, so hanging up and resuming buys no more work than the limit allows. A request that waits for
    admission could hold its place for hours, and was promised nothing, so it is refused to make way for a resume.

    An attempt that runs on for a client that has left keeps its place and its meter. It holds up new requests,
    but resumes only beyond twice the limit, or those that swap two schedulers would all wait for each other.
    """

    def __init__(
        self, scheduler: SchedulerInterface, tokens: TokenLimits, claims: TokenClaims, port: PortUsage
    ) -> None:
        self._claims = claims
        self._port = port
        self.tokens = tokens
        self._scheduler = scheduler
        self._latest: dict[str, ResponseStream] = {}  # The last of each request's connections to start.
        self._waiting: defaultdict[Account, dict[ResponseStream, None]] = defaultdict(
            dict
        )  # Resumes, oldest first.
        self._held: set[ResponseStream] = (
            set()
        )  # Those among them that had started, and that the core still has.
        # The requests that may still be waiting for admission, oldest first.
        self._new: defaultdict[Account, dict[ResponseStream, None]] = defaultdict(dict)
        self._left: dict[Account, list[ResponseStream]] = {}  # Closed ones, whose attempts may be running on.

    def open(self, connection: HttpConnection, parsed: ParsedRequest) -> None:
        """Counts a stream until `close`, or raises its refusal."""
        self._count(parsed.account, 1)  # First, or two processes at one port could both take the last place.
        try:
            self._take_room(connection, parsed)
        except ApiError:
            self._count(parsed.account, -1)
            raise

    def _count(self, account: Account, change: int = 0) -> None:
        account.count_streams(change, len(self._waiting.get(account, ())))

    def _take_room(self, connection: HttpConnection, parsed: ParsedRequest) -> None:
        account, size_bytes = parsed.account, parsed.held_bytes
        if not parsed.resume_token:
            # Again, since others may have opened while it was being tokenised.
            account.check_streams(more=len(self._running_on(account)))
            if account.has_token_limits:
                self.check_tokens(connection, parsed)
        if not account.quota.prompt_bytes.has_room(size_bytes):
            if parsed.resume_token:
                raise errors.no_room_to_resume(parsed.request.id, parsed.request.give_up_s - time.monotonic())
            raise replace(errors.OVER_QUOTA)
        account.quota.prompt_bytes.add(size_bytes)

    def _running_on(self, account: Account) -> set[str]:
        """The requests whose attempts run with no connection, if its tenant has a limit on streams."""
        left, now_s = self._left.get(account, ()) if account.tenant.max_streams else (), time.monotonic()
        return {each.parsed.request.id for each in left if now_s < each.parsed.request.runs_on_until_s}

    def check_tokens(self, connection: HttpConnection, parsed: ParsedRequest, *others: ParsedRequest) -> None:
        """Raises unless its tenant may send that prompt now, and the others of the same call."""
        if limits := parsed.account.token_limits(parsed.request.model):
            try:
                self.tokens.check(
                    limits, sum([len(each.request.tokens) for each in (parsed, *others)]) // TOKEN_BYTES
                )
            except ApiError:
                parsed.account.totals.rate_limited += 1
                connection.limit_headers = self.tokens.headers(limits)
                raise

    def count_tokens_of(self, stream: ResponseStream) -> None:
        """Charges its prompt now, and its reply from now on. A resume's prompt has been charged already.

        Where tokens can be made without being sent, each is charged to the connection that it was made for.
        """
        request = stream.parsed.request
        if not (limits := stream.parsed.account.token_limits(request.model)):
            return

        def made() -> tuple[int, int]:
            position = stream.sse_encoder.position
            if not stream.source.has_matched_stop:
                unsent = b"" if stream.parsed.streamed else self._scheduler.reply_so_far(request)
                position = max(position, len(unsent) // TOKEN_BYTES, request.made_tokens)
            # An engine never says how much it made of an unstreamed passthrough that was abandoned.
            lost_tokens = request.estimated_tokens if stream.is_over and not stream.source.end else 0
            return request.inherited_tokens, position or lost_tokens

        def sent() -> tuple[int, int]:
            return 0, stream.sse_encoder.position

        may_run_unsent = not stream.parsed.streamed or (request.sampling and request.may_resume)
        prompt_tokens = 0 if request.resume else len(request.tokens) // TOKEN_BYTES
        asked_tokens = prompt_tokens
        if request.group:  # The first prompt claims for its whole call, since they are accepted together.
            asked_tokens = 0 if stream.parsed.reply_options.first_choice else request.group.tokens
        if asked_tokens and (claims := self.tokens.claims(self._claims, limits, asked_tokens)):
            stream.accept_after(partial(self._confirm, stream, claims))
        self.tokens.open(stream, limits, prompt_tokens, made if may_run_unsent else sent)
        stream.connection.limit_headers = self.tokens.headers(limits)

    async def _confirm(self, stream: ResponseStream, claims: list[ClaimTokens]) -> ApiError | None:
        for claim in claims:
            if wait_s := await self._claims.wait_s(claim, stream.parsed.request.give_up_s - time.monotonic()):
                stream.parsed.account.totals.rate_limited += 1
                return taken_elsewhere(claim.limit, wait_s)
        return None

    def submit(self, stream: ResponseStream) -> None:
        account, request = stream.parsed.account, stream.parsed.request
        if not request.resume:
            self._new[account][stream] = None
        if (
            stream in self._held
        ):  # Its resolver is trying again, and its hold already keeps it within the limit.
            self._scheduler.submit(request)
            return
        is_within_limit = account.tenant.max_streams is None or self._has_place_for(stream, 0)
        # A resume must not wait for its own earlier connection, which another process at this port may have.
        if (
            is_within_limit
            or account.has_earlier_try_elsewhere(request.id, stream.parsed.tries_known)
            or self._refuse_newest_unadmitted(account)
        ):
            self._start(stream)
        else:
            self._queue(stream)

    def _queue(self, stream: ResponseStream) -> None:
        self._waiting[stream.parsed.account][stream] = None
        self._count(stream.parsed.account)

    def is_waiting(self, stream: ResponseStream) -> bool:
        return stream in self._waiting.get(stream.parsed.account, ())

    def has_free_place(self, account: Account) -> bool:
        return self._free_places(account) > 0

    def _free_places(self, account: Account) -> float:
        return account.stream_limit - account.open_streams + len(self._waiting.get(account, ()))

    def _has_place_for(self, stream: ResponseStream, places: int) -> bool:
        account, request = stream.parsed.account, stream.parsed.request
        if (spare := self._free_places(account) - places) < 0:
            return False
        running_on = self._running_on(account) if request.resume else set()
        return request.id in running_on or len(running_on) <= spare + account.stream_limit

    def _start(self, stream: ResponseStream) -> None:
        if stream in self._held:
            self._held.remove(stream)
            stream.release()
            return
        parsed, request = stream.parsed, stream.parsed.request
        self._latest[request.id] = stream
        parsed.account.note_request(request.id, request.arrived_s, parsed.tries_known, is_running=True)
        self._scheduler.submit(request)

    def end_superseded(self) -> None:
        """Ends each connection whose place a resume has taken, at another process of this port.

        If such a process has woken from a pause, this one also takes back the places that it gave away meanwhile.
        """
        accounts = {stream.parsed.account for stream in self._latest.values()}
        over_limit = {account for account in accounts if self._free_places(account) < 0}
        for stream in [each for each in self._latest.values() if each.parsed.account in over_limit]:
            account, request = stream.parsed.account, stream.parsed.request
            is_one_too_many = self._free_places(account) < 0 and not stream.closed
            if is_one_too_many and account.has_newer_connection_elsewhere(request.id, request.arrived_s):
                stream.fail(errors.SUPERSEDED, "cancelled")
        if self._port.has_another_woken():
            for account in over_limit:
                self._take_back_places(account)

    def _take_back_places(self, account: Account) -> None:
        """The newest streams wait, as resumes do. The other process ends any connection that one has superseded."""
        started = [each for each in self._latest.values() if each.parsed.account is account]
        streams = [
            each
            for each in started
            if not account.has_earlier_try_elsewhere(each.parsed.request.id, each.parsed.tries_known)
        ]
        # Beyond what the other has, it is over the limit only because that was lowered.
        excess = min(-self._free_places(account), account.streams_elsewhere) - len(started) + len(streams)
        while excess > 0 and self._refuse_newest_unadmitted(account):
            excess -= 1
        running = [each for each in reversed(streams) if not (each.is_over or self.is_waiting(each))]
        for stream in running[: max(int(excess), 0)]:
            if stream.accepted and stream.outcome.leg.resumes is Resumes.SAME_REPLY:
                stream.break_off(TAKEN_OVER)  # Its resume will wait, and its pod is free meanwhile.
            else:  # It might never be made again, so its pod goes on, and only its client waits.
                stream.hold()
                self._held.add(stream)
                self._queue(stream)

    def close(self, stream: ResponseStream) -> None:
        account = stream.parsed.account
        account.quota.prompt_bytes.add(-stream.parsed.held_bytes)
        self._waiting.get(account, {}).pop(stream, None)
        self._held.discard(stream)
        self._count(account, -1)
        if self._latest.get(request_id := stream.parsed.request.id) is stream:
            del self._latest[request_id]
            account.note_request(request_id, 0.0, 0, is_running=False)
        stream.parsed.request.image_chat = b""
        if time.monotonic() < stream.parsed.request.runs_on_until_s:
            self.tokens.charge_reply(stream)
            self._left.setdefault(account, []).append(stream)
        else:
            self.tokens.close(stream, was_accepted=stream.accepted)
        if not stream.accepted and (limits := account.token_limits(stream.parsed.request.model)):
            stream.connection.limit_headers = self.tokens.headers(limits)
        self._new[account].pop(stream, None)
        if not account.open_streams:
            del self._new[account]
            self._waiting.pop(account, None)
        elif self._waiting.get(account):
            # Not at once: the caller may be in the middle of a delivery.
            asyncio.get_running_loop().call_soon(self._start_next, account)

    def withdraw(self, stream: ResponseStream) -> None:
        """Takes back a request that the core may be serving, or that waits here."""
        if (waiting := self._waiting.get(stream.parsed.account)) and stream not in self._held:
            waiting.pop(stream, None)
            self._count(stream.parsed.account)
        self._scheduler.cancel(stream.parsed.request)

    def review(self) -> None:
        """Starts the waiting resumes that changed limits, or the other processes at this port, now allow."""
        left, self._left, now_s = self._left, {}, time.monotonic()
        for account, streams in left.items():
            for stream in streams:
                if now_s < stream.parsed.request.runs_on_until_s:
                    self._left.setdefault(account, []).append(stream)
                else:
                    self.tokens.close(stream, was_accepted=True)
        for account in list(self._waiting):
            self._start_next(account)

    def _refuse_newest_unadmitted(self, account: Account) -> bool:
        while self._new[account]:
            newest, _ = self._new[account].popitem()
            if newest.stage is Stage.WAITING:
                problem = (
                    "This key is at its limit of open requests here, and one that was under way came first."
                )
                newest.refuse(ApiError(429, "rate_limit_exceeded", problem))
                return True
        return False

    def _start_next(self, account: Account) -> None:
        waiting = self._waiting.get(account)
        while waiting and self._has_place_for(stream := next(iter(waiting)), 1):
            del waiting[stream]
            self._count(account)
            if not stream.is_over or stream in self._held:
                self._start(stream)
