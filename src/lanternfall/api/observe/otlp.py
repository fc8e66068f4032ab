"""Turns requests' traces into OpenTelemetry spans, and posts them to a collector.

OpenTelemetry's libraries take 17 MB, so this module is imported only where a collector is set. The spans follow
the GenAI conventions, where those have a name:

    chat MODEL   |--------------------------------------------------|
      admission  |----|
      prefill         |--------|
      decode                   |---------------|
      decode                                   |--------------------|    after a failover or a migration

All times are the scheduler's, so no two clocks are compared. `prefill` includes the KV transfer.
"""

import asyncio
import os
import time
from collections.abc import Iterator, Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from threading import Thread
from typing import Any

import requests
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import ReadableSpan
from opentelemetry.sdk.trace.export import SpanExportResult
from opentelemetry.sdk.util.instrumentation import InstrumentationScope
from opentelemetry.trace import SpanContext, SpanKind, Status, StatusCode

from lanternfall.api.observe.traces import RequestTrace, context_of
from lanternfall.protocol.node import Member
from lanternfall.protocol.placement import Placement

Attributes = Mapping[str, str | int | float | None]

_SCOPE = InstrumentationScope("lanternfall")
_MAX_PLANS = 32  # If a stream had more plans, its last span covers the rest.


def spans_of(trace: RequestTrace, resource: Resource, epoch_s: float) -> list[ReadableSpan]:
    """`epoch_s` is the Unix time at which the monotonic clock read 0."""
    trace_id, parent_id = context_of(trace.request_id, trace.traceparent)

    def context(span_id: bytes) -> SpanContext:
        return SpanContext(int.from_bytes(trace_id), int.from_bytes(span_id), is_remote=False)

    root = context(os.urandom(8))

    def span(
        name: str, start_s: float, end_s: float, attributes: Attributes, is_root: bool = False
    ) -> ReadableSpan:
        has_failed = is_root and trace.event == "failed"
        return ReadableSpan(
            name,
            context=root if is_root else context(os.urandom(8)),
            parent=(context(parent_id) if parent_id else None) if is_root else root,
            resource=resource,
            attributes={key: value for key, value in attributes.items() if value is not None},
            kind=SpanKind.SERVER if is_root else SpanKind.INTERNAL,
            status=Status(StatusCode.ERROR, trace.reason) if has_failed else Status(),
            start_time=int((epoch_s + start_s) * 1e9),
            end_time=int((epoch_s + end_s) * 1e9),
            instrumentation_scope=_SCOPE,
        )

    operation = trace.operation
    attributes = {
        "gen_ai.operation.name": operation,
        "gen_ai.request.model": trace.model,
        **_of_request(trace),
    }
    whole = span(f"{operation} {trace.model}", trace.arrived_s, trace.ended_s, attributes, is_root=True)
    return [whole, *(span(*phase) for phase in _phases(trace))]


def _phases(trace: RequestTrace) -> Iterator[tuple[str, float, float, Attributes]]:
    yield "admission", trace.arrived_s, trace.accepted_s or trace.ended_s, {}
    if not trace.accepted_s:
        return
    plans = {max(at_s, trace.accepted_s): plan for at_s, plan in trace.plans[:_MAX_PLANS]}
    first_token_s = trace.first_token_s or trace.ended_s
    attributes: Attributes = {}  # A resume that finds its pod still decoding needs no plan.
    for start_s, end_s in pairwise(sorted({trace.accepted_s, first_token_s, trace.ended_s, *plans})):
        attributes = _of_plan(plans[start_s]) if start_s in plans else attributes
        yield "prefill" if start_s < first_token_s else "decode", start_s, end_s, attributes


def _of_request(trace: RequestTrace) -> Attributes:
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


def _of_plan(plan: Placement) -> Attributes:
    shown = ("source_pod", "prefill_pod", "decode_pod", "transport", "moved_tokens", "predicted_s", "offers")
    return {f"lanternfall.{name}": getattr(plan, name) for name in shown}


_POST_S = 5.0  # For one batch, which is sent again only if the collector says that it is busy.


class _Session(requests.Session):
    """By default the exporter would read an answer of any length, and keep dialling a collector that is dead."""

    def send(self, request: requests.PreparedRequest, **options: Any) -> requests.Response:
        try:
            response = super().send(request, **options | {"stream": True})
        except requests.ConnectionError as error:
            raise OSError(str(error)) from None
        response.close()
        return response


@dataclass(frozen=True)
class Collector:
    """Hands spans to OpenTelemetry's exporter, which posts them by OTLP over HTTP as the `OTEL_` variables say.

    The exporter blocks, so it runs on a thread that nothing waits for. One batch is in flight at most, and the
    answer's body is never read. So a collector that is dead, slow or misbehaving costs a few traces and nothing
    else.
    """

    url: str
    service: str
    ratio: float  # The share that is sampled of the requests that bring no `traceparent`.

    async def post(self, traces: list[RequestTrace], me: Member) -> bool:
        """Whether the collector took them."""
        spans, epoch_s = [], time.time() - time.monotonic()
        resource = Resource(
            {"service.name": self.service, "service.instance.id": me.name, "cloud.region": me.region}
        )
        for trace in traces:
            spans += spans_of(trace, resource, epoch_s)
            await asyncio.sleep(0)  # Lets tokens be delivered between traces.
        exporter, result = self._exporter, Future[SpanExportResult]()
        result.set_running_or_notify_cancel()  # A drain may stop waiting, but it cannot stop the thread.
        Thread(target=lambda: result.set_result(exporter.export(spans)), daemon=True).start()
        return await asyncio.wrap_future(result) is SpanExportResult.SUCCESS

    @cached_property
    def _exporter(self) -> OTLPSpanExporter:
        session = _Session()
        session.trust_env = False
        return OTLPSpanExporter(self.url, timeout=_POST_S, session=session)
