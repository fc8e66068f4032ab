"""OpenTelemetry traces and log lines for single requests, made after each has ended.

No span is open while a request runs. A stream notes a few times as it goes, and when it ends the `Tracer` decides
whether to report it. Once a second, a bounded number become log lines and spans. Nothing on the request path
waits for any of it. `otlp.py` makes the spans.
"""

import asyncio
import logging
import os
import re
import time
from collections.abc import Mapping
from dataclasses import dataclass
from hashlib import blake2s
from typing import TYPE_CHECKING, NamedTuple
from urllib.parse import urlsplit
from zlib import crc32

from lanternfall.api.observe.metrics import Metrics
from lanternfall.api.reply.writer import ResponseStream
from lanternfall.api.request_log.records import Event
from lanternfall.config.errors import InputError
from lanternfall.protocol.node import Member
from lanternfall.protocol.placement import Placement

if TYPE_CHECKING:
    from lanternfall.api.observe.otlp import Collector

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


_DEFAULT_RATIO = "0.01"


def collector_from(environment: Mapping[str, str] = os.environ) -> "Collector | None":
    """None unless an endpoint is set."""
    # Traces. Gain: a timeline of each sampled request; not measured. Live, the exporter costs 0.1 to 0.3% of a
    # core. Why off: they need a collector. Turn on: by naming one, to see where requests spend their time.
    # See journal/observing-cheaply.md and journal/native-code-and-libraries.md.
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
    from lanternfall.api.observe.otlp import Collector

    return Collector(url, environment.get("OTEL_SERVICE_NAME") or "lanternfall", ratio)


FLUSH_S = 1.0
MAX_LINES, MAX_TRACES = 50, 25
_MAX_TRACEPARENT_BYTES = 256


class Tracer:
    """Chooses the requests to log and trace, and reports them later, off the request path.

    Each queue is emptied at most once a second, so its bound is also a rate. That matters most when every request
    fails or every caller asks for a trace, which is when a scheduler has least time to spare.
    """

    def __init__(self, me: Member, model: str, metrics: Metrics, collector: "Collector | None") -> None:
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
        if await self._collector.post(traces, self._me, self._model):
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
