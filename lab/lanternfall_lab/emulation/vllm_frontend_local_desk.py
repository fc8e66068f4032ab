"""The smallest possible scheduler: it lives in a pod's process, and offers every request to that pod.

It uses the pod's own name, and takes the messages that the pod addresses to itself. So the pod's core cannot
tell these requests from a real scheduler's. Like a stock server it queues rather than refuses, within bounds.
"""

import asyncio
from collections.abc import AsyncGenerator, Callable, Iterable
from contextlib import aclosing
from typing import Any, NamedTuple

from lanternfall.engine.simulated import kv_chunks_shares as shares
from lanternfall.protocol import reference
from lanternfall.protocol.messages import (
    Blocks,
    Cancel,
    Declined,
    DeclineReason,
    Granted,
    Hop,
    Listening,
    Offer,
    Reply,
    TokenFrame,
    Urgency,
)
from lanternfall.protocol.messages_base import Message
from lanternfall.protocol.node import ClusterConfig, Node, NodeIO, Store
from lanternfall.protocol.request import Request
from lanternfall.protocol.request_blocks import TOKEN_BYTES, blocks_for, reusable_blocks
from lanternfall.protocol.request_token_rows import AT_LENGTH, GOES_ON, TOKENS, unpack_rows

_SLOT = 2**31 - 1  # No real scheduler has so many streams, so attempts cannot clash with theirs.
_MAX_QUEUED_S = 20.0
_OFFER_AGAIN_S = 0.05
_TIMEOUT_S = 5.0
_SILENT_S = 60.0


class Unserved(Exception):
    """The pod had no room for too long, is closed, or gave the request up."""


class LocalProgress(NamedTuple):
    cached_tokens: int
    tokens: list[int]
    end: int = GOES_ON


class LocalScheduler:
    def __init__(
        self, io: NodeIO, config: ClusterConfig, build_pod: Callable[[NodeIO, ClusterConfig], Node]
    ) -> None:
        self.pod = build_pod(_TappedIO(io, self._on_message), config)
        self._io, self._name = io, io.me.name
        # An inbox holds at most one reply, which `max_tokens` bounds.
        self._inboxes: dict[int, asyncio.Queue[Message | list[int]]] = {}
        self._serial = io.rng.randrange(1, 2**31)

    async def serve(self, request: Request, source: str | None) -> AsyncGenerator[LocalProgress, None]:
        """Yields no tokens on each grant, then the reply. `source` is a pod to fetch the prompt's cache from.

        A reply of one token needs no decoding, so a prefill pod can give that too.
        """
        give_up_s, is_first = self._io.now_s() + _MAX_QUEUED_S, True
        while self._io.now_s() < give_up_s:
            try:
                async with aclosing(self._attempt(self._offer(request, source, is_first))) as attempt:
                    async for progress in attempt:
                        give_up_s = 0.0 if progress.tokens else give_up_s
                        yield progress
                return
            except _Refused as refused:
                pod, decline_reason = refused.declined.pod, refused.declined.decline_reason
                if pod == self._name and decline_reason is DeclineReason.CLOSED:
                    break
                if pod == source and decline_reason in (DeclineReason.CLOSED, DeclineReason.BROKEN):
                    source = None  # As vLLM can, it recomputes what it could not fetch.
            await asyncio.sleep(0 if is_first else _OFFER_AGAIN_S)
            is_first = False
        raise Unserved

    def _offer(self, request: Request, source: str | None, is_first: bool) -> Offer:
        """The first offer asks to be on time, and later ones only for a place in the queue."""
        length, now_s = len(request.tokens) // TOKEN_BYTES, self._io.now_s()
        limit_s = request.arrived_s + self.pod.config.fleet.ttft_s(request.tenant, length)
        due_s = limit_s - self.pod.config.fleet.objectives.delivery_interval_s
        route = [Hop(self._name, True)]
        if source and request.max_tokens > 1 and source != self._name and source in self.pod.members:
            # Pods keep only whole blocks, so the source makes the last again. Lanes here are the scarcer.
            route = [Hop(self._name, False), Hop(source, True, reusable_blocks(length))]
        ending = request.max_tokens, request.ignore_eos, request.sim_output_tokens
        reply = Reply(request.id, b"", *ending, request.deadline_s - now_s, self._name)
        self._serial = self._serial % (2**31 - 1) + 1
        return Offer(
            attempt=self._serial << 32 | _SLOT,
            scheduler=self._name,
            route=tuple(route),
            root=request.root,
            hashes=request.hashes,
            context_tokens=length,
            first_block=0,
            tokens=bytes(request.tokens),
            urgency=Urgency.NEW,
            due_in_s=due_s - now_s + (0 if is_first else _MAX_QUEUED_S),
            timeout_s=_TIMEOUT_S,
            reply=reply if request.max_tokens > 1 else None,
            have_blocks=blocks_for(length) - 1,  # The last block says that a prefill is done, and its token.
        )

    async def _attempt(self, offer: Offer) -> AsyncGenerator[LocalProgress, None]:
        inbox = self._inboxes[offer.attempt] = asyncio.Queue()
        cached_tokens, end = 0, GOES_ON
        try:
            self.pod.on_message(self._name, offer)
            while end == GOES_ON:
                try:
                    async with asyncio.timeout(_SILENT_S):
                        news = await inbox.get()
                except TimeoutError:
                    raise Unserved from None
                if isinstance(news, list):
                    *tokens, end = news
                elif isinstance(news, Granted):
                    cached_tokens, tokens = news.cached_tokens, []
                elif isinstance(news, Blocks):
                    tokens, end = [self._token_after(news.kv_chunk.data, offer.context_tokens)], AT_LENGTH
                else:
                    assert isinstance(news, Declined)
                    raise _Refused(news)
                yield LocalProgress(cached_tokens, tokens, end)
        finally:
            del self._inboxes[offer.attempt]
            if end == GOES_ON:
                self.pod.on_message(self._name, Cancel(offer.attempt))

    def _token_after(self, last_row: bytes, length: int) -> int:
        return next(reference.continuation(shares.state_after(last_row), length, self.pod.config.alphabet))[0]

    def _on_message(self, message: Message) -> None:
        if isinstance(message, TokenFrame):
            if message.wants_answer:
                self._io.call_at(0, self.pod.on_message, self._name, Listening())
            for row in unpack_rows(message.rows).tolist():
                slot, serial, _, count, end = row[:TOKENS]
                self._post(serial << 32 | slot, [*row[TOKENS : TOKENS + count], end])
        elif isinstance(message, Granted | Declined | Blocks):
            self._post(message.attempt, message)

    def _post(self, attempt: int, news: Message | list[int]) -> None:
        if inbox := self._inboxes.get(attempt):
            inbox.put_nowait(news)


class _Refused(Exception):
    def __init__(self, declined: Declined) -> None:
        self.declined = declined


class _TappedIO:
    """Hands what a node sends to its own name to `take`, and leaves the rest alone."""

    def __init__(self, io: NodeIO, take: Callable[[Message], None]) -> None:
        self.me, self.rng, self._io, self._take = io.me, io.rng, io, take

    @property
    def store(self) -> Store:
        return self._io.store

    def now_s(self) -> float:
        return self._io.now_s()

    def send(self, to: str, message: Message) -> None:
        if to == self.me.name:
            self._take(message)
        else:
            self._io.send(to, message)

    def broadcast(self, to: Iterable[str], message: Message) -> None:
        self._io.broadcast(to, message)

    def ready_for_bulk(self, to: str) -> bool:
        return self._io.ready_for_bulk(to)

    def call_at(self, at_s: float, callback: Callable[..., None], *args: Any) -> None:
        self._io.call_at(at_s, callback, *args)
