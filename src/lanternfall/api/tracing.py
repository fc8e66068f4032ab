"""OpenTelemetry traces and log lines for single requests, made after each has ended.

No span is open while a request runs. A stream notes a few times as it goes, and when it ends the `Tracer` decides
whether to report it. Once a second, a bounded number become log lines and spans. Nothing on the request path
waits for any of it. The spans follow the GenAI conventions, where those have a name:

    chat MODEL   |--------------------------------------------------|
      admission  |----|
      prefill         |--------|
      decode                   |---------------|
      decode                                   |--------------------|    after a failover or a migration

All times are the scheduler's, so no two clocks are compared. `prefill` includes the KV transfer.
"""

import asyncio
import logging
import os
import re
import time
from collections.abc import Iterator, Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from functools import cached_property
from hashlib import blake2s
from itertools import pairwise
from threading import Thread
from typing import Any, NamedTuple
from urllib.parse import urlsplit
from zlib import crc32

import requests
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import ReadableSpan
from opentelemetry.sdk.trace.export import SpanExportResult
from opentelemetry.sdk.util.instrumentation import InstrumentationScope
from opentelemetry.trace import SpanContext, SpanKind, Status, StatusCode

from lanternfall.api.metrics import Metrics
from lanternfall.api.request_log.records import Event
from lanternfall.api.stream import ResponseStream
from lanternfall.config.fleet import InputError
from lanternfall.protocol.node import Member
from lanternfall.protocol.request import Placement

log = logging.getLogger("lanternfall.requests")


@dataclass(slots=True)
class RequestTrace:
    """What happened to one request on one connection. It holds no prompt, reply or key."""

    request_id: str
    tenant: str
    traceparent: bytes
    chat: bool
    connection_number: int  # How many times it had been resumed.
    event: Event
    reason: str
    prompt_tokens: int
    cached_tokens: int | None
    completion_tokens: int
    arrived_s: float  # Times are monotonic, and 0 for what never happened.
    accepted_s: float
    first_token_s: float
    ended_s: float
    plans: list[tuple[float, Placement]]  # The first, and one for each failover or migration.

    @property
    def status(self) -> str:
        return "refused" if self.event == "failed" and not self.accepted_s else self.event


# W3C Trace Context. A later version may add fields, and ids of all zeros mean nothing.
_TRACEPARENT = re.compile(
    rb"(?!ff)(?P<version>[0-9a-f]{2})-(?!0{32})(?P<trace>[0-9a-f]{32})-(?!0{16})(?P<parent>[0-9a-f]{16})"
    rb"-(?P<flags>[0-9a-f]{2})(?P<more>-.*)?"
)


class TraceContext(NamedTuple):
    """The trace that a request belongs to.

    A caller's `traceparent` decides that, and whether it is sampled. Otherwise both follow from the request's id,
    so every scheduler that a stream is resumed at comes to the same answer without being told.
    """

    trace_id: bytes
    parent_id: bytes  # Empty if the trace starts here.


def is_sampled(request_id: str, traceparent: bytes, ratio: float) -> bool:
    if traceparent and (header := _read(traceparent)):
        return bool(int(header["flags"], 16) & 1)
    return crc32(request_id.encode()) < ratio * 2**32


def context_of(request_id: str, traceparent: bytes) -> TraceContext:
    if header := _read(traceparent):
        return TraceContext(bytes.fromhex(header["trace"].decode()), bytes.fromhex(header["parent"].decode()))
    return TraceContext(blake2s(request_id.encode(), digest_size=16).digest(), b"")


def _read(traceparent: bytes) -> re.Match[bytes] | None:
    header = _TRACEPARENT.fullmatch(traceparent.strip())
    return None if header and header["version"] == b"00" and header["more"] else header


Attributes = Mapping[str, str | int | float | None]

_SCOPE = InstrumentationScope("lanternfall")
_MAX_PLANS = 32  # If a stream had more plans, its last span covers the rest.


def spans_of(trace: RequestTrace, model: str, resource: Resource, epoch_s: float) -> list[ReadableSpan]:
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

    operation = "chat" if trace.chat else "text_completion"
    attributes = {"gen_ai.operation.name": operation, "gen_ai.request.model": model, **_of_request(trace)}
    whole = span(f"{operation} {model}", trace.arrived_s, trace.ended_s, attributes, is_root=True)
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
_DEFAULT_RATIO = "0.01"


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

    def resource_for(self, me: Member) -> Resource:
        return Resource(
            {"service.name": self.service, "service.instance.id": me.name, "cloud.region": me.region}
        )

    async def post(self, spans: list[ReadableSpan]) -> bool:
        """Whether the collector took them."""
        exporter, result = self._exporter, Future[SpanExportResult]()
        result.set_running_or_notify_cancel()  # A drain may stop waiting, but it cannot stop the thread.
        Thread(target=lambda: result.set_result(exporter.export(spans)), daemon=True).start()
        return await asyncio.wrap_future(result) is SpanExportResult.SUCCESS

    @cached_property
    def _exporter(self) -> OTLPSpanExporter:
        session = _Session()
        session.trust_env = False
        return OTLPSpanExporter(self.url, timeout=_POST_S, session=session)


def collector_from(environment: Mapping[str, str] = os.environ) -> Collector | None:
    """None unless an endpoint is set."""
    base = environment.get("OTEL_EXPORTER_OTLP_ENDPOINT", "").rstrip("/")
    url = environment.get("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT") or (base and f"{base}/v1/traces")
    if not url or environment.get("OTEL_SDK_DISABLED", "").lower() == "true":
        return None
    if urlsplit(url).scheme not in ("http", "https"):
        raise InputError(f"OTEL_EXPORTER_OTLP_ENDPOINT must begin with http:// or https://, not {url}")
    try:
        ratio = float(environment.get("OTEL_TRACES_SAMPLER_ARG") or _DEFAULT_RATIO)
    except ValueError:
        ratio = -1.0
    if not 0 <= ratio <= 1:
        raise InputError("OTEL_TRACES_SAMPLER_ARG must be a number from 0 to 1")
    return Collector(url, environment.get("OTEL_SERVICE_NAME") or "lanternfall", ratio)


FLUSH_S = 1.0
MAX_LINES, MAX_TRACES = 50, 25
_MAX_TRACEPARENT_BYTES = 256


class Tracer:
    """Chooses the requests to log and trace, and reports them later, off the request path.

    Each queue is emptied at most once a second, so its bound is also a rate. That matters most when every request
    fails or every caller asks for a trace, which is when a scheduler has least time to spare.
    """

    def __init__(self, me: Member, model: str, metrics: Metrics, collector: Collector | None) -> None:
        self._me, self._model, self._metrics, self._collector = me, model, metrics, collector
        self._to_log: list[RequestTrace] = []
        self._to_trace: list[RequestTrace] = []

    def note(self, stream: ResponseStream, event: Event, reason: str) -> None:
        """The only part that is on the request path."""
        parsed, collector = stream.parsed, self._collector
        traced = collector is not None and is_sampled(
            parsed.signed_id.id, parsed.traceparent, collector.ratio
        )
        if traced and len(self._to_trace) >= MAX_TRACES:
            self._metrics.skipped_traces += 1
            traced = False
        if traced:
            self._to_trace.append(_trace(stream, event, reason))
        if not traced and event == "completed" and not stream.connection_number and len(stream.plans) < 2:
            return
        if len(self._to_log) < MAX_LINES:
            self._to_log.append(_trace(stream, event, reason))
        else:
            self._metrics.dropped_lines += 1

    async def keep_logging(self) -> None:
        while True:
            await asyncio.sleep(FLUSH_S)
            self.write_lines()

    def write_lines(self) -> None:
        traces, self._to_log = self._to_log, []
        for trace in traces:
            log.log(
                logging.WARNING if trace.status == "failed" else logging.INFO, "request", extra=_line(trace)
            )

    async def keep_exporting(self) -> None:
        while True:
            await asyncio.sleep(FLUSH_S)
            await self._export()

    async def close(self, within_s: float) -> None:
        """Reports the streams that a drain has just ended."""
        self.write_lines()
        exporting = asyncio.create_task(self._export())
        await asyncio.wait([exporting], timeout=within_s)
        exporting.cancel()

    async def _export(self) -> None:
        traces, self._to_trace = self._to_trace, []
        if not (traces and self._collector):
            return
        spans, epoch_s = [], time.time() - time.monotonic()
        resource = self._collector.resource_for(self._me)
        for trace in traces:
            spans += spans_of(trace, self._model, resource, epoch_s)
            await asyncio.sleep(0)  # Lets tokens be delivered between traces.
        if await self._collector.post(spans):
            self._metrics.exported_traces += len(traces)
        else:
            self._metrics.lost_traces += len(traces)


def _trace(stream: ResponseStream, event: Event, reason: str) -> RequestTrace:
    parsed = stream.parsed
    return RequestTrace(
        request_id=parsed.signed_id.id,
        tenant=parsed.account.name,
        traceparent=parsed.traceparent[:_MAX_TRACEPARENT_BYTES],
        chat=parsed.chat,
        connection_number=stream.connection_number,
        event=event,
        reason=reason,
        prompt_tokens=stream.prompt_tokens,
        cached_tokens=stream.cached_tokens,
        completion_tokens=stream.sse_encoder.position,
        arrived_s=parsed.request.arrived_s,
        accepted_s=stream.accepted_s,
        first_token_s=stream.first_token_s,
        ended_s=time.monotonic(),
        plans=stream.plans,
    )


def _line(trace: RequestTrace) -> dict[str, object]:
    def since_arrival_ms(at_s: float) -> int | None:
        return round((at_s - trace.arrived_s) * 1000) if at_s else None

    return {
        "request_id": trace.request_id,
        "trace_id": context_of(trace.request_id, trace.traceparent).trace_id.hex(),
        "tenant": trace.tenant,
        "status": trace.status,
        "reason": trace.reason,
        "leg": trace.connection_number,
        "decode_pods": [plan.decode_pod for _, plan in trace.plans],
        "prompt_tokens": trace.prompt_tokens,
        "cached_tokens": trace.cached_tokens,
        "completion_tokens": trace.completion_tokens,
        "first_token_ms": since_arrival_ms(trace.first_token_s),
        "duration_ms": since_arrival_ms(trace.ended_s),
    }
