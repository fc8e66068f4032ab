"""Chooses the requests to tell of, and tells of them later.

Each queue is emptied at most once a second, so its bound is also a rate. That matters most when every request
fails or every caller asks for a trace, which is when a scheduler has least time to spare.
"""

import asyncio
import logging
import time

from lanternfall.api.metrics import Metrics
from lanternfall.api.request_log.records import Event
from lanternfall.api.stream import ResponseStream
from lanternfall.api.tracing_collector import Collector
from lanternfall.api.tracing_context import context_of, is_sampled
from lanternfall.api.tracing_spans import spans_of
from lanternfall.api.tracing_visit import RequestTrace
from lanternfall.protocol.node import Member

log = logging.getLogger("lanternfall.requests")

TELL_S = 1.0
MAX_LINES, MAX_TRACES = 50, 25
_MAX_TRACEPARENT_BYTES = 256


class Tracer:
    def __init__(self, me: Member, model: str, metrics: Metrics, collector: Collector | None) -> None:
        self._me, self._model, self._metrics, self._collector = me, model, metrics, collector
        self._to_log: list[RequestTrace] = []
        self._to_trace: list[RequestTrace] = []

    def note(self, stream: ResponseStream, event: Event, reason: str) -> None:
        """The only part that is on the request path."""
        parsed, collector = stream.parsed, self._collector
        traced = collector is not None and is_sampled(
            parsed.parsed_id.id, parsed.traceparent, collector.ratio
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
            await asyncio.sleep(TELL_S)
            self.write_lines()

    def write_lines(self) -> None:
        traces, self._to_log = self._to_log, []
        for trace in traces:
            log.log(
                logging.WARNING if trace.status == "failed" else logging.INFO, "request", extra=_line(trace)
            )

    async def keep_exporting(self) -> None:
        while True:
            await asyncio.sleep(TELL_S)
            await self._export()

    async def close(self, within_s: float) -> None:
        """Tells of the streams that a drain has just ended."""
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
            await asyncio.sleep(0)  # Tokens go first.
        if await self._collector.post(spans):
            self._metrics.exported_traces += len(traces)
        else:
            self._metrics.lost_traces += len(traces)


def _trace(stream: ResponseStream, event: Event, reason: str) -> RequestTrace:
    parsed = stream.parsed
    return RequestTrace(
        request_id=parsed.parsed_id.id,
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
