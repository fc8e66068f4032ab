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

from opentelemetry.proto.common.v1.common_pb2 import AnyValue, KeyValue
from opentelemetry.proto.trace.v1.trace_pb2 import Span, Status

from lanternfall.api.witness.context import context_of
from lanternfall.api.witness.visit import Visit
from lanternfall.model.request import Placement

Facts = Mapping[str, str | int | float | None]

_MOST_PLANS = 32  # A stream that moved more often shows its last span for the rest.


def spans_of(visit: Visit, model: str, epoch_s: float) -> list[Span]:
    """`epoch_s` is the Unix time at which the monotonic clock read 0."""
    trace_id, parent_id = context_of(visit.request_id, visit.traceparent)

    def span(name: str, start_s: float, end_s: float, facts: Facts, parent: bytes) -> Span:
        return Span(
            trace_id=trace_id,
            span_id=os.urandom(8),
            parent_span_id=parent,
            name=name,
            kind=Span.SPAN_KIND_INTERNAL,
            start_time_unix_nano=int((epoch_s + start_s) * 1e9),
            end_time_unix_nano=int((epoch_s + end_s) * 1e9),
            attributes=attributes(facts),
        )

    operation = "chat" if visit.chat else "text_completion"
    facts = {"gen_ai.operation.name": operation, "gen_ai.request.model": model, **_of_request(visit)}
    root = span(f"{operation} {model}", visit.arrived_s, visit.ended_s, facts, parent_id)
    root.kind = Span.SPAN_KIND_SERVER
    if visit.event == "failed":
        root.status.code, root.status.message = Status.STATUS_CODE_ERROR, visit.reason
    return [root, *(span(*phase, root.span_id) for phase in _phases(visit))]


def attributes(facts: Facts) -> list[KeyValue]:
    def wrap(value: str | int | float) -> AnyValue:
        if isinstance(value, str):
            return AnyValue(string_value=value)
        return AnyValue(int_value=value) if isinstance(value, int) else AnyValue(double_value=value)

    return [KeyValue(key=key, value=wrap(value)) for key, value in facts.items() if value is not None]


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
