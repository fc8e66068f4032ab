"""Counts each request once in the metrics and in its tenant's totals, however many connections it has."""

import asyncio
import time

from lanternfall.api import errors
from lanternfall.api.observe.metrics import Metrics, ModelMetrics
from lanternfall.api.reply.claims import CompletionClaims
from lanternfall.api.reply.stream import ResponseStream
from lanternfall.api.tenants.accounts import Account
from lanternfall.records.facts import Ending, Fact

_LEFT_BY_CLIENT = (errors.HUNG_UP.code, errors.SUPERSEDED.code)
_RESUME_CPU_S = 0.001  # To place a resume, end it and record it.
_MAX_UNCOUNTED = 20_000


class ReplyCounter:
    def __init__(self, metrics: Metrics, claims: CompletionClaims) -> None:
        self._metrics = metrics
        self._claims = claims
        self._uncounted: set[asyncio.Task[None]] = set()

    def _of(self, stream: ResponseStream) -> ModelMetrics:
        return self._metrics.of_model[stream.parsed.request.model]

    def count_acceptance(self, stream: ResponseStream) -> None:
        self._of(stream).queue_s.observe(stream.accepted_s - stream.parsed.request.arrived_s)
        self._of(stream).prompt_tokens += stream.outcome.prompt_tokens
        stream.parsed.account.totals.prompt_tokens += stream.outcome.prompt_tokens

    def count_first_token(self, stream: ResponseStream) -> None:
        if not stream.parsed.resume_token:
            self.count_cache_hit(stream)
            ttft_s = stream.outcome.first_token_s - stream.parsed.request.arrived_s
            self._of(stream).first_token_s.observe(ttft_s)
            stream.parsed.account.totals.first_tokens += 1
            stream.parsed.account.totals.ttft_s += ttft_s

    def count_cache_hit(self, stream: ResponseStream) -> None:
        """Counters cannot fall, so this waits for the prefill. An unknown hit adds to neither hits nor queries."""
        outcome, metrics = stream.outcome, self._of(stream)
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
        account, outcome, position = stream.parsed.account, stream.outcome, stream.sse_encoder.position
        if not stream.accepted:
            account.totals.refused += 1
        elif stream.parsed.resume_token:
            if ending != "completed":  # A completion is counted once its ending is on record.
                self._count(
                    self._of(stream),
                    account,
                    ending,
                    reason,
                    position - outcome.leg.start_position,
                    is_resume=True,
                )
            if reason in _LEFT_BY_CLIENT or not outcome.is_recorded:
                _charge_for_resume(account)
        else:
            if stream.parsed.is_resumable and ending == "completed":
                self._claims.note_completion(stream.parsed.request.id, outcome.leg.leg)
            self.count_cache_hit(stream)
            self._count(self._of(stream), account, ending, reason, position, is_resume=False)
            if outcome.cached_tokens is None:
                self._of(stream).transports[outcome.plans[0][1].transport] += 1

    def count_completion_sent(self, stream: ResponseStream) -> None:
        account, token = stream.parsed.account, stream.parsed.resume_token
        if not token:
            now_s = time.monotonic()
            self._of(stream).whole_s.observe(now_s - stream.parsed.request.arrived_s)
            if (position := stream.sse_encoder.position) > 1:  # To its ending, as `vllm bench` counts.
                self._of(stream).token_s.observe((now_s - stream.outcome.first_token_s) / (position - 1))
        elif len(self._uncounted) < _MAX_UNCOUNTED:
            task = asyncio.create_task(
                self._count_if_first(self._of(stream), account, stream.outcome.last_fact)
            )
            self._uncounted.add(task)
            task.add_done_callback(self._uncounted.discard)
        else:
            self._count_completion(self._of(stream), account, stream.outcome.last_fact)

    def close(self) -> None:
        for task in self._uncounted:
            task.cancel()

    async def _count_if_first(self, metrics: ModelMetrics, account: Account, own: Fact) -> None:
        if await self._claims.is_first(own):
            self._count_completion(metrics, account, own)
        else:
            _charge_for_resume(account)

    def _count_completion(self, metrics: ModelMetrics, account: Account, own: Fact) -> None:
        self._count(
            metrics, account, "completed", own.reason, own.position - own.start_position, is_resume=True
        )

    def _count(
        self,
        metrics: ModelMetrics,
        account: Account,
        ending: Ending,
        reason: str,
        tokens: int,
        *,
        is_resume: bool,
    ) -> None:
        account.totals.completed += ending == "completed"
        account.totals.output_tokens += tokens
        metrics.generation_tokens += tokens if is_resume else 0
        metrics.count_ending(ending == "completed", reason)


def _charge_for_resume(account: Account) -> None:
    """Charges for a resume that was left, came too late or repeated a completion. That is rare after a fault."""
    account.quota.cpu.charge(time.monotonic(), _RESUME_CPU_S)
