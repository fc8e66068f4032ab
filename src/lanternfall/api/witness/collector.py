"""Posts spans to an OpenTelemetry collector, by OTLP over HTTP, as the standard `OTEL_` variables say.

One post is in flight at most, it has a time limit, and it is never repeated. So a collector that is dead, slow
or babbling costs a few traces and nothing else.
"""

import os
from collections.abc import Mapping
from dataclasses import dataclass
from urllib.parse import unquote, urlsplit

import aiohttp
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest
from opentelemetry.proto.trace.v1.trace_pb2 import Span

from lanternfall.api.witness.spans import attributes
from lanternfall.model.errors import InputError
from lanternfall.model.node import Member

_POST_S = 5.0
_DEFAULT_RATIO = "0.01"


@dataclass(frozen=True)
class Collector:
    url: str
    headers: dict[str, str]
    service: str
    ratio: float  # Of the requests that bring no `traceparent`.

    async def post(self, session: aiohttp.ClientSession, me: Member, spans: list[Span]) -> bool:
        """Whether the collector took them. Its answer's body is never read."""
        batch = ExportTraceServiceRequest()
        ours = batch.resource_spans.add()
        who = {"service.name": self.service, "service.instance.id": me.name, "cloud.region": me.region}
        ours.resource.attributes.extend(attributes(who))
        ours.scope_spans.add(spans=spans).scope.name = "lanternfall"
        try:
            async with session.post(
                self.url,
                data=batch.SerializeToString(),
                headers=self.headers | {"Content-Type": "application/x-protobuf"},
                timeout=aiohttp.ClientTimeout(total=_POST_S),
                allow_redirects=False,
            ) as response:
                return response.status == 200
        except (aiohttp.ClientError, OSError):
            return False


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
    pairs = (pair.partition("=") for pair in environment.get("OTEL_EXPORTER_OTLP_HEADERS", "").split(","))
    headers = {name.strip(): unquote(value.strip()) for name, _, value in pairs if value}
    return Collector(url, headers, environment.get("OTEL_SERVICE_NAME") or "lanternfall", ratio)
