"""Chooses the requests to tell of, and tells of them later.

Each queue is emptied at most once a second, so its bound is also a rate. That matters most when every request
fails or every caller asks for a trace, which is when a scheduler has least time to spare.
"""

import asyncio
import logging
import time

from lanternfall.api.metrics import Metrics
from lanternfall.api.request_log.records import Event
from lanternfall.api.stream import Stream
from lanternfall.api.tracing_collector import Collector
from lanternfall.api.tracing_context import context_of, is_sampled
from lanternfall.api.tracing_spans import spans_of
from lanternfall.api.tracing_visit import Visit
from lanternfall.protocol.node import Member

log = logging.getLogger("lanternfall.requests")

TELL_S = 1.0
MOST_LINES, MOST_TRACES = 50, 25
_MOST_TRACEPARENT_BYTES = 256


class Witness:
    def __init__(self, me: Member, model: str, metrics: Metrics, collector: Collector | None) -> None:
        self._me, self._model, self._metrics, self._collector = me, model, metrics, collector
        self._to_log: list[Visit] = []
        self._to_trace: list[Visit] = []

    def note(self, stream: Stream, event: Event, reason: str) -> None:
        """The only part that is on the request path."""
        order, collector = stream.order, self._collector
        traced = collector is not None and is_sampled(order.ticket.id, order.traceparent, collector.ratio)
        if traced and len(self._to_trace) >= MOST_TRACES:
            self._metrics.skipped_traces += 1
            traced = False
        if traced:
            self._to_trace.append(_visit(stream, event, reason))
        if not traced and event == "completed" and not stream.leg and len(stream.plans) < 2:
            return
        if len(self._to_log) < MOST_LINES:
            self._to_log.append(_visit(stream, event, reason))
        else:
            self._metrics.dropped_lines += 1

    async def keep_logging(self) -> None:
        while True:
            await asyncio.sleep(TELL_S)
            self.write_lines()

    def write_lines(self) -> None:
        visits, self._to_log = self._to_log, []
        for visit in visits:
            log.log(
                logging.WARNING if visit.status == "failed" else logging.INFO, "request", extra=_line(visit)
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
        visits, self._to_trace = self._to_trace, []
        if not (visits and self._collector):
            return
        spans, epoch_s = [], time.time() - time.monotonic()
        resource = self._collector.resource_for(self._me)
        for visit in visits:
            spans += spans_of(visit, self._model, resource, epoch_s)
            await asyncio.sleep(0)  # Tokens go first.
        if await self._collector.post(spans):
            self._metrics.exported_traces += len(visits)
        else:
            self._metrics.lost_traces += len(visits)


def _visit(stream: Stream, event: Event, reason: str) -> Visit:
    order = stream.order
    return Visit(
        request_id=order.ticket.id,
        tenant=order.account.name,
        traceparent=order.traceparent[:_MOST_TRACEPARENT_BYTES],
        chat=order.chat,
        leg=stream.leg,
        event=event,
        reason=reason,
        prompt_tokens=stream.prompt_tokens,
        cached_tokens=stream.cached_tokens,
        completion_tokens=stream.pen.position,
        arrived_s=order.request.arrived_s,
        accepted_s=stream.accepted_s,
        first_token_s=stream.first_token_s,
        ended_s=time.monotonic(),
        plans=stream.plans,
    )


def _line(visit: Visit) -> dict[str, object]:
    def since_arrival_ms(at_s: float) -> int | None:
        return round((at_s - visit.arrived_s) * 1000) if at_s else None

    return {
        "request_id": visit.request_id,
        "trace_id": context_of(visit.request_id, visit.traceparent).trace_id.hex(),
        "tenant": visit.tenant,
        "status": visit.status,
        "reason": visit.reason,
        "leg": visit.leg,
        "decode_pods": [plan.decode_pod for _, plan in visit.plans],
        "prompt_tokens": visit.prompt_tokens,
        "cached_tokens": visit.cached_tokens,
        "completion_tokens": visit.completion_tokens,
        "first_token_ms": since_arrival_ms(visit.first_token_s),
        "duration_ms": since_arrival_ms(visit.ended_s),
    }
