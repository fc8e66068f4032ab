"""Turns offers into calls to a real engine.

Two routes are possible. The engine does everything; or, if the engines can hand cache over, one prefills and
another decodes:

    scheduler ─ Offer ─▶ decode pod ─ Offer ─▶ prefill pod ─ one token, please ─▶ its engine
                         decode pod ◀ Prefilled ─ prefill pod
    scheduler ◀ tokens ─ decode pod ─ the prompt and kv_transfer_params ─▶ its engine, which fetches the cache

A job leaves through `_close` alone, which hangs up on the engine, and expires if nothing else closes it.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import aclosing

from msgspec.structs import replace

from lanternfall.engines.vllm.client import Engine
from lanternfall.engines.vllm.errors import EngineError
from lanternfall.engines.wrapper.continuation import Continuation, given_in_context, window_failure
from lanternfall.engines.wrapper.health import EngineHealth
from lanternfall.engines.wrapper.mirror import Mirror
from lanternfall.engines.wrapper.outflow import FLUSH_INTERVAL_S, Outflow
from lanternfall.engines.wrapper.work import Job, Work
from lanternfall.model.blocks import (
    BLOCK_BYTES,
    BLOCK_TOKENS,
    TOKEN_BYTES,
    PrefixHasher,
    blocks_for,
    reusable_blocks,
)
from lanternfall.model.generation import EngineFailure
from lanternfall.model.messages.engines import CacheHit, Prefilled, Regenerating
from lanternfall.model.messages.serving import EXPIRY_GRACE_S, Cancel, Declined, Granted, Offer, Shortage
from lanternfall.model.node import Node
from lanternfall.model.token_rows import GOES_ON
from lanternfall.pod.scrutiny import is_whole

log = logging.getLogger(__name__)

# A grant becomes the client's `200`, so it waits this long for the engine to accept or reject the request.
_AWAIT_ACCEPTANCE_S = 0.25


class Jobs:
    def __init__(self, pod: Node, engine: Engine, mirror: Mirror, health: EngineHealth) -> None:
        self._pod, self._port, self._engine, self._mirror = pod, pod.port, engine, mirror
        self._profile = pod.charter.fleet.profile_of(pod.port.me.region, pod.port.me.role)
        self._hasher, self._health = PrefixHasher(pod.charter.secret), health
        self.open = False
        self.work = Work(self._profile, pod.charter.fleet.objectives)
        self.outflow = Outflow(pod, self.work)
        pod.handlers |= {
            Offer: self._on_offer,
            Granted: self._on_granted,
            Prefilled: self._on_prefilled,
            Declined: self._on_declined,
            Cancel: self._on_cancel,
        }

    def expire(self) -> None:
        now_s, gone = self._port.now_s(), self.outflow.owners.take_silent()
        self.outflow.lingering.expire(now_s)
        for job in [
            job for job in self.work.by_attempt.values() if job.expires_s < now_s or job.asker in gone
        ]:
            self._fail(job)

    def on_peer_down(self, name: str) -> None:
        """A reply outlives its scheduler for a while, since its client may come back through another."""
        for job in list(self.work.by_attempt.values()):
            if name == job.supplier or (name == job.asker and not job.offer.reply):
                self._fail(job, blame=name)

    def _on_offer(self, asker: str, offer: Offer) -> None:
        if offer.attempt in self.work.by_attempt or not is_whole(offer):
            return
        if self.open and (failure := window_failure(offer.context_tokens, self._engine.window_tokens)):
            self._port.send(
                asker, Declined(offer.attempt, self._port.me.name, Shortage.BROKEN, failure=failure)
            )
            return
        length, computes = offer.context_tokens, offer.route[0].computes
        cached = self._mirror.prefix(offer.hashes)[: reusable_blocks(length) * BLOCK_BYTES]
        cached_tokens = len(cached) // TOKEN_BYTES
        prefill_s = self._profile.prefill_s(length - cached_tokens, cached_tokens) if computes else 0.0
        if (shortage := self._shortage(offer, cached_tokens, prefill_s)) is not None:
            self._port.send(
                asker, Declined(offer.attempt, self._port.me.name, shortage, cached_tokens // BLOCK_TOKENS)
            )
            return
        ready_in_s = self.work.quote_s(prefill_s)
        wait_s = max(offer.due_in_s, 1.5 * ready_in_s) + offer.patience_s + EXPIRY_GRACE_S
        job = Job(offer, asker, offer.attempt, self._port.now_s() + wait_s, prefill_s)
        job.reply = offer.reply.so_far if offer.reply else b""
        job.sent_bytes = len(job.reply)
        self.work.by_attempt[offer.attempt] = job
        if computes:
            job.grant = Granted(
                offer.attempt, ready_in_s, blocks_for(length), cached_tokens, cached_tokens, estimated=True
            )
            if offer.reply:
                self._port.call_at(self._port.now_s() + _AWAIT_ACCEPTANCE_S, self._grant, job)
            else:
                self._grant(job)
        else:
            job.supplier = offer.route[1].pod
            self._port.send(job.supplier, replace(offer, route=offer.route[1:], reply=None))
        omitted = cached[: offer.first_block * BLOCK_BYTES]
        job.task = asyncio.create_task(self._run(job, omitted, ready_in_s))

    def _shortage(self, offer: Offer, cached_tokens: int, prefill_s: float) -> Shortage | None:
        computes = [leg.computes for leg in offer.route]
        if not self.open or computes not in ([True], [False, True]):
            return Shortage.CLOSED
        if computes[0] and cached_tokens < offer.first_block * BLOCK_TOKENS:
            return Shortage.STALE
        if not self._health.hands_off and not (computes[0] and offer.reply):
            return Shortage.CLOSED
        return self.work.shortage(offer, prefill_s)

    def _grant(self, job: Job) -> None:
        if job.grant and self.work.by_attempt.get(job.attempt) is job:
            self._port.send(job.asker, job.grant)
            job.grant = None

    async def _run(self, job: Job, omitted: bytes, quoted_s: float) -> None:
        offer, started_s = job.offer, self._port.now_s()

        def note_prefilled() -> None:
            if job.prefill_s:
                self.work.note_prefill(quoted_s, self._port.now_s() - started_s)
                job.prefill_s = 0.0

        prefilled = await job.prefilled if job.supplier else None
        context = (prefilled.omitted if prefilled else omitted) + offer.tokens
        self._remember(offer, context)  # At once, so that requests which share it come here too.
        try:
            if offer.reply:
                await self._decode(job, context, prefilled, note_prefilled)
                self._remember(offer, context + job.reply[len(given_in_context(offer.reply)) :])
            else:
                params, cached_tokens = await self._engine.prefill(context, offer.root)
                if params is None:
                    raise EngineError("it gave no `kv_transfer_params` for a prefill")
                note_prefilled()
                self._port.send(job.asker, Prefilled(job.attempt, params, omitted, cached_tokens))
        except EngineError as error:
            log.warning("the engine failed a request: %s", error)
            if not error.failure.is_permanent:
                self._health.note_failure(error)
            self._fail(job, failure=error.failure)
        self._close(job)

    async def _decode(
        self, job: Job, context: bytes, prefilled: Prefilled | None, note_prefilled: Callable[[], None]
    ) -> None:
        reply, told_s = job.offer.reply, float("-inf")
        assert reply is not None
        continuation = Continuation(reply, context, job.offer.root, self._engine.window_tokens)
        generation = continuation.generation._replace(
            transfer_params=prefilled.transfer_params if prefilled else None
        )
        job.expires_s = self._port.now_s() + reply.deadline_in_s
        async with aclosing(self._engine.generate(generation)) as outputs:
            async for output in outputs:
                self._grant(job)
                tokens = continuation.new_tokens(output)
                is_first = bool(tokens) and len(job.reply) == len(reply.so_far)
                job.reply, job.end = job.reply + tokens, output.end
                if output.tokens:
                    note_prefilled()
                if output.tokens and not tokens and self._port.now_s() - told_s > FLUSH_INTERVAL_S:
                    told_s = self._port.now_s()
                    self._port.send(job.asker, Regenerating(job.attempt))
                # A decode engine may count what it fetched as cached, though another has just computed it.
                cached_tokens = prefilled.cached_tokens if prefilled else output.cached_tokens
                if job.end != GOES_ON and cached_tokens is not None:
                    self._port.send(job.asker, CacheHit(job.attempt, cached_tokens))
                if is_first or job.end != GOES_ON:
                    self.outflow.flush(job)

    def _remember(self, offer: Offer, tokens: bytes) -> None:
        client = self._pod.members.get(offer.scheduler, self._port.me)
        self._mirror.add(self._hasher.extend(offer.root, offer.hashes, tokens), tokens, client.region)

    def _on_granted(self, sender: str, granted: Granted) -> None:
        if job := self._supplied_by(sender, granted.attempt):
            job.expires_s += 1.5 * granted.ready_in_s
            self._port.send(job.asker, replace(granted, reused_tokens=0))

    def _on_prefilled(self, sender: str, prefilled: Prefilled) -> None:
        job = self._supplied_by(sender, prefilled.attempt)
        if job and len(prefilled.omitted) == job.offer.first_block * BLOCK_BYTES:
            job.supplier = None
            job.prefilled.set_result(prefilled)

    def _on_declined(self, sender: str, declined: Declined) -> None:
        if job := self._supplied_by(sender, declined.attempt):
            self._port.send(job.asker, declined)
            self._close(job)

    def _on_cancel(self, _: str, cancel: Cancel) -> None:
        if job := self.work.by_attempt.get(cancel.attempt):
            self._close(job)

    def _supplied_by(self, sender: str, attempt: int) -> Job | None:
        job = self.work.by_attempt.get(attempt)
        return job if job and job.supplier == sender else None

    def _fail(self, job: Job, blame: str | None = None, failure: EngineFailure | None = None) -> None:
        if job.end == GOES_ON:
            self.outflow.flush(job)
            self._port.send(
                job.asker,
                Declined(job.attempt, blame or self._port.me.name, Shortage.BROKEN, failure=failure),
            )
        self._close(job)

    def _close(self, job: Job) -> None:
        if self.work.by_attempt.get(job.attempt) is not job:
            return
        del self.work.by_attempt[job.attempt]
        if job.supplier:
            self._port.send(job.supplier, Cancel(job.offer.attempt))
        if job.task and job.task is not asyncio.current_task():
            job.task.cancel()
        job.task = None
        if job.offer.reply:
            self.outflow.lingering.keep(job.offer.reply.request_id, job.reply, job.end, self._port.now_s())
