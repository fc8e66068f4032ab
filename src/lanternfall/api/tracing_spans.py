"""A trace as OpenTelemetry spans, under the GenAI conventions' names where those have one.

    chat MODEL   |--------------------------------------------------|
      admission  |----|
      prefill         |--------|
      decode                   |---------------|
      decode                                   |--------------------|    after a failover or a move

All times are the scheduler's, so no two clocks are compared. `prefill` includes moving the cache.
"""

import os
from collections.abc import Iterator, Mapping
from itertools import pairwise

from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import ReadableSpan
from opentelemetry.sdk.util.instrumentation import InstrumentationScope
from opentelemetry.trace import SpanContext, SpanKind, Status, StatusCode

from lanternfall.api.tracing_context import context_of
from lanternfall.api.tracing_visit import RequestTrace
from lanternfall.protocol.request import Placement

Facts = Mapping[str, str | int | float | None]

_SCOPE = InstrumentationScope("lanternfall")
_MAX_PLANS = 32  # A stream that moved more often shows its last span for the rest.


def spans_of(trace: RequestTrace, model: str, resource: Resource, epoch_s: float) -> list[ReadableSpan]:
    """`epoch_s` is the Unix time at which the monotonic clock read 0."""
    trace_id, parent_id = context_of(trace.request_id, trace.traceparent)

    def context(span_id: bytes) -> SpanContext:
        return SpanContext(int.from_bytes(trace_id), int.from_bytes(span_id), is_remote=False)

    root = context(os.urandom(8))

    def span(name: str, start_s: float, end_s: float, facts: Facts, is_root: bool = False) -> ReadableSpan:
        has_failed = is_root and trace.event == "failed"
        return ReadableSpan(
            name,
            context=root if is_root else context(os.urandom(8)),
            parent=(context(parent_id) if parent_id else None) if is_root else root,
            resource=resource,
            attributes={key: value for key, value in facts.items() if value is not None},
            kind=SpanKind.SERVER if is_root else SpanKind.INTERNAL,
            status=Status(StatusCode.ERROR, trace.reason) if has_failed else Status(),
            start_time=int((epoch_s + start_s) * 1e9),
            end_time=int((epoch_s + end_s) * 1e9),
            instrumentation_scope=_SCOPE,
        )

    operation = "chat" if trace.chat else "text_completion"
    facts = {"gen_ai.operation.name": operation, "gen_ai.request.model": model, **_of_request(trace)}
    whole = span(f"{operation} {model}", trace.arrived_s, trace.ended_s, facts, is_root=True)
    return [whole, *(span(*phase) for phase in _phases(trace))]


def _phases(trace: RequestTrace) -> Iterator[tuple[str, float, float, Facts]]:
    yield "admission", trace.arrived_s, trace.accepted_s or trace.ended_s, {}
    if not trace.accepted_s:
        return
    plans = {max(at_s, trace.accepted_s): plan for at_s, plan in trace.plans[:_MAX_PLANS]}
    first_token_s = trace.first_token_s or trace.ended_s
    facts: Facts = {}  # A resume that finds its pod still decoding needs no plan.
    for start_s, end_s in pairwise(sorted({trace.accepted_s, first_token_s, trace.ended_s, *plans})):
        facts = _of_plan(plans[start_s]) if start_s in plans else facts
        yield "prefill" if start_s < first_token_s else "decode", start_s, end_s, facts


def _of_request(trace: RequestTrace) -> Facts:
    return {
        "gen_ai.response.id": trace.request_id,
        "gen_ai.usage.input_tokens": trace.prompt_tokens,
        "gen_ai.usage.cache_read.input_tokens": trace.cached_tokens,
        "gen_ai.usage.output_tokens": trace.completion_tokens,
        "error.type": trace.reason if trace.event == "failed" else None,
        "lanternfall.status": trace.status,
        "lanternfall.reason": trace.reason,
        "lanternfall.tenant": trace.tenant,
        "lanternfall.leg": trace.connection_number,
    }


def _of_plan(plan: Placement) -> Facts:
    shown = ("source_pod", "prefill_pod", "decode_pod", "transport", "moved_tokens", "predicted_s", "offers")
    return {f"lanternfall.{name}": getattr(plan, name) for name in shown}
