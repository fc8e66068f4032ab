"""OpenTelemetry traces and log lines for single requests, made after each has ended.

No span is open while a request runs. A stream notes a few times as it goes, and when it ends the `Tracer` decides
whether to report it. Once a second, a bounded number become log lines and spans. Nothing on the request path
waits for any of it. `otlp.py` makes the spans.
"""

import asyncio
import logging
import os
import time
from collections.abc import Mapping
from typing import TYPE_CHECKING
from urllib.parse import urlsplit

from lanternfall.api.observe.metrics import Metrics
from lanternfall.api.observe.traces import RequestTrace, context_of, is_sampled
from lanternfall.api.reply.stream import ResponseStream
from lanternfall.config.errors import InputError
from lanternfall.protocol.node import Member
from lanternfall.records.facts import Ending

if TYPE_CHECKING:
    from lanternfall.api.observe.otlp import Collector

log = logging.getLogger("lanternfall.requests")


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

    def __init__(self, me: Member, metrics: Metrics, collector: "Collector | None") -> None:
        self._me, self._metrics, self._collector = me, metrics, collector
        self._to_log: list[RequestTrace] = []
        self._to_trace: list[RequestTrace] = []

    def note(self, stream: ResponseStream, event: Ending, reason: str) -> None:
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
        if (
            not traced
            and event == "completed"
            and not stream.outcome.leg.rank
            and len(stream.outcome.plans) < 2
        ):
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
        if await self._collector.post(traces, self._me):
            self._metrics.exported_traces += len(traces)
        else:
            self._metrics.lost_traces += len(traces)


def _trace(stream: ResponseStream, event: Ending, reason: str) -> RequestTrace:
    parsed = stream.parsed
    return RequestTrace(
        request_id=parsed.signed_id.id,
        tenant=parsed.account.name,
        traceparent=parsed.traceparent[:_MAX_TRACEPARENT_BYTES],
        operation=parsed.dialect.operation,
        connection_number=stream.outcome.leg.rank,
        event=event,
        reason=reason,
        prompt_tokens=stream.outcome.prompt_tokens,
        cached_tokens=stream.outcome.cached_tokens,
        completion_tokens=stream.sse_encoder.position,
        arrived_s=parsed.request.arrived_s,
        accepted_s=stream.accepted_s,
        first_token_s=stream.outcome.first_token_s,
        ended_s=time.monotonic(),
        plans=stream.outcome.plans,
        model=stream.parsed.model.name,
        client_request_id=parsed.client_request_id,
    )


def _line(trace: RequestTrace) -> dict[str, object]:
    def since_arrival_ms(at_s: float) -> int | None:
        return round((at_s - trace.arrived_s) * 1000) if at_s else None

    return {
        "request_id": trace.request_id,
        **({"client_request_id": trace.client_request_id} if trace.client_request_id else {}),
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
