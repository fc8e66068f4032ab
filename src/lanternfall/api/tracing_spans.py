"""A visit as OpenTelemetry spans, under the GenAI conventions' names where those have one.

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
from lanternfall.api.tracing_visit import Visit
from lanternfall.protocol.request import Placement

Facts = Mapping[str, str | int | float | None]

_SCOPE = InstrumentationScope("lanternfall")
_MOST_PLANS = 32  # A stream that moved more often shows its last span for the rest.


def spans_of(visit: Visit, model: str, resource: Resource, epoch_s: float) -> list[ReadableSpan]:
    """`epoch_s` is the Unix time at which the monotonic clock read 0."""
    trace_id, parent_id = context_of(visit.request_id, visit.traceparent)

    def context(span_id: bytes) -> SpanContext:
        return SpanContext(int.from_bytes(trace_id), int.from_bytes(span_id), is_remote=False)

    root = context(os.urandom(8))

    def span(name: str, start_s: float, end_s: float, facts: Facts, is_root: bool = False) -> ReadableSpan:
        has_failed = is_root and visit.event == "failed"
        return ReadableSpan(
            name,
            context=root if is_root else context(os.urandom(8)),
            parent=(context(parent_id) if parent_id else None) if is_root else root,
            resource=resource,
            attributes={key: value for key, value in facts.items() if value is not None},
            kind=SpanKind.SERVER if is_root else SpanKind.INTERNAL,
            status=Status(StatusCode.ERROR, visit.reason) if has_failed else Status(),
            start_time=int((epoch_s + start_s) * 1e9),
            end_time=int((epoch_s + end_s) * 1e9),
            instrumentation_scope=_SCOPE,
        )

    operation = "chat" if visit.chat else "text_completion"
    facts = {"gen_ai.operation.name": operation, "gen_ai.request.model": model, **_of_request(visit)}
    whole = span(f"{operation} {model}", visit.arrived_s, visit.ended_s, facts, is_root=True)
    return [whole, *(span(*phase) for phase in _phases(visit))]


def _phases(visit: Visit) -> Iterator[tuple[str, float, float, Facts]]:
    yield "admission", visit.arrived_s, visit.accepted_s or visit.ended_s, {}
    if not visit.accepted_s:
        return
    plans = {max(at_s, visit.accepted_s): plan for at_s, plan in visit.plans[:_MOST_PLANS]}
    first_token_s = visit.first_token_s or visit.ended_s
    facts: Facts = {}  # A resume that finds its pod still decoding needs no plan.
    for start_s, end_s in pairwise(sorted({visit.accepted_s, first_token_s, visit.ended_s, *plans})):
        facts = _of_plan(plans[start_s]) if start_s in plans else facts
        yield "prefill" if start_s < first_token_s else "decode", start_s, end_s, facts


def _of_request(visit: Visit) -> Facts:
    return {
        "gen_ai.response.id": visit.request_id,
        "gen_ai.usage.input_tokens": visit.prompt_tokens,
        "gen_ai.usage.cache_read.input_tokens": visit.cached_tokens,
        "gen_ai.usage.output_tokens": visit.completion_tokens,
        "error.type": visit.reason if visit.event == "failed" else None,
        "lanternfall.status": visit.status,
        "lanternfall.reason": visit.reason,
        "lanternfall.tenant": visit.tenant,
        "lanternfall.leg": visit.leg,
    }


def _of_plan(plan: Placement) -> Facts:
    shown = ("source_pod", "prefill_pod", "decode_pod", "transport", "moved_tokens", "predicted_s", "offers")
    return {f"lanternfall.{name}": getattr(plan, name) for name in shown}
