"""Counts each request once in the metrics and in its tenant's totals, however many connections it has."""

import asyncio
import time
from functools import partial

from msgspec.structs import replace

from lanternfall.api import errors
from lanternfall.api.observe.metrics import ModelMetrics
from lanternfall.api.reply.claims import EndingClaims
from lanternfall.api.reply.stream import ResponseStream
from lanternfall.api.tenants.accounts import Account
from lanternfall.records.facts import RESUMABLE_FOR_MS, Ending, Fact

_LEFT_BY_CLIENT = (errors.HUNG_UP.code, errors.SUPERSEDED.code)
_RESUME_CPU_S = 0.001  # To place a resume, end it and record it.
_MAX_UNCOUNTED = 20_000


class ReplyCounter:
    def __init__(self, claims: EndingClaims) -> None:
        self._claims = claims
        self._uncounted: set[asyncio.Task[None]] = set()

    def count_acceptance(self, stream: ResponseStream) -> None:
        stream.metrics.queue_s.observe(stream.accepted_s - stream.parsed.request.arrived_s)
        stream.metrics.prompt_tokens += stream.outcome.prompt_tokens
        stream.parsed.account.totals.prompt_tokens += stream.outcome.prompt_tokens

    def count_first_token(self, stream: ResponseStream) -> None:
        if not stream.parsed.resume_token:
            self.count_cache_hit(stream)
            ttft_s = max(stream.outcome.first_token_s, stream.accepted_s) - stream.parsed.request.arrived_s
            stream.metrics.first_token_s.observe(ttft_s)
            stream.parsed.account.totals.first_tokens += 1
            stream.parsed.account.totals.ttft_s += ttft_s

    def count_cache_hit(self, stream: ResponseStream) -> None:
        """Counters cannot fall, so this waits for the prefill. An unknown hit adds to neither hits nor queries."""
        outcome, metrics = stream.outcome, stream.metrics
        if (cached_tokens := outcome.cached_tokens) is None or stream.is_hit_counted:
            return
        stream.is_hit_counted = True
        placement = outcome.plans[-1][1]
        metrics.cache_queries += outcome.prompt_tokens
        metrics.cache_hits += cached_tokens
        if placement.host_tokens is not None:
            metrics.host_queries += outcome.prompt_tokens
            metrics.host_hits += min(placement.host_tokens, cached_tokens)
        metrics.transports[placement.transport] += 1

    def count_ending(self, stream: ResponseStream, ending: Ending, reason: str) -> None:
        if not stream.accepted:
            stream.parsed.account.totals.refused += 1
        elif stream.parsed.resume_token:
            self._count_resume(stream, ending, reason)
        else:
            self._count_first_leg(stream, ending, reason)

    def close(self) -> None:
        for task in self._uncounted:
            task.cancel()

    def _count_first_leg(self, stream: ResponseStream, ending: Ending, reason: str) -> None:
        account, request, outcome = stream.parsed.account, stream.parsed.request, stream.outcome
        metrics, position, now_s = stream.metrics, stream.sse_encoder.position, time.monotonic()
        if not stream.is_hit_counted:
            self.count_cache_hit(stream)
        if outcome.cached_tokens is None:
            metrics.transports[outcome.plans[0][1].transport] += 1
        account.totals.output_tokens += position
        if ending == "completed":
            metrics.completed_late += request.started_late
            metrics.whole_s.observe(now_s - request.arrived_s)
            if position > 1:  # To its ending, as `vllm bench` counts.
                metrics.token_s.observe((now_s - outcome.first_token_s) / (position - 1))
        if stream.parsed.is_resumable and ending == "cancelled":
            left_s = min(request.deadline_s - now_s, RESUMABLE_FOR_MS / 1000)
            self._claims.note_left(request.id, left_s, partial(metrics.count_ending, False, reason))
            return
        if stream.parsed.is_resumable:
            self._claims.note_ending(request.id, 0, has_failed=ending == "failed")
        _count_request(metrics, account, ending, reason)

    def _count_resume(self, stream: ResponseStream, ending: Ending, reason: str) -> None:
        account, outcome, metrics = stream.parsed.account, stream.outcome, stream.metrics
        own = replace(outcome.leg, ending=ending, reason=reason, position=stream.sse_encoder.position)
        came_late = own.opened_ms >= own.request.deadline_ms
        if reason in _LEFT_BY_CLIENT or came_late or not outcome.is_recorded:
            _charge_for_resume(account)
        if ending != "completed":
            _count_tokens(metrics, account, own)
        if ending == "cancelled":  # That ends a connection, and not its request.
            return
        if len(self._uncounted) < _MAX_UNCOUNTED:
            task = asyncio.create_task(self._count_if_first(metrics, account, own))
            self._uncounted.add(task)
            task.add_done_callback(self._uncounted.discard)
        else:
            _count_as_ending(metrics, account, own)

    async def _count_if_first(self, metrics: ModelMetrics, account: Account, own: Fact) -> None:
        if await self._claims.is_first(own):
            _count_as_ending(metrics, account, own)
        elif own.ending == "completed":
            _charge_for_resume(account)


def _count_as_ending(metrics: ModelMetrics, account: Account, resume: Fact) -> None:
    if resume.ending == "completed":
        _count_tokens(metrics, account, resume)
    _count_request(metrics, account, resume.ending, resume.reason)


def _count_tokens(metrics: ModelMetrics, account: Account, resume: Fact) -> None:
    account.totals.output_tokens += resume.position - resume.start_position
    metrics.generation_tokens += resume.position - resume.start_position


def _count_request(metrics: ModelMetrics, account: Account, ending: Ending | None, reason: str) -> None:
    account.totals.completed += ending == "completed"
    metrics.count_ending(ending == "completed", reason)


def _charge_for_resume(account: Account) -> None:
    """Charges for a resume that was left, came too late or repeated a completion. That is rare after a fault."""
    account.quota.cpu.charge(time.monotonic(), _RESUME_CPU_S)
