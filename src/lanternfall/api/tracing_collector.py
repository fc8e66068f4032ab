"""Hands spans to OpenTelemetry's exporter, which posts them by OTLP over HTTP as the `OTEL_` variables say.

The exporter blocks, so it runs on a thread that nothing waits for. One batch is in flight at most, and the answer's
body is never read. So a collector that is dead, slow or babbling costs a few traces and nothing else.
"""

import asyncio
import os
from collections.abc import Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from functools import cached_property
from threading import Thread
from typing import Any
from urllib.parse import urlsplit

import requests
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import ReadableSpan
from opentelemetry.sdk.trace.export import SpanExportResult

from lanternfall.config.fleet_errors import InputError
from lanternfall.protocol.node import Member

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
    url: str
    service: str
    ratio: float  # Of the requests that bring no `traceparent`.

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
