"""Asks a scheduler whether it is running, and notes its answer."""

from time import monotonic
from urllib.parse import quote, urlsplit

import httpx2

from lanternfall.client.endpoints import ASK_FOR_HEARTBEATS, PROBE_TIMEOUT_S, Endpoint, is_running


def root_of(endpoint: Endpoint) -> bytes:
    """The path that a gateway serves it under."""
    return quote(urlsplit(endpoint.url).path.rstrip("/").removesuffix("/v1"), safe="/%:@!$&'()*+,;=").encode()


def probe_request(endpoint: Endpoint) -> httpx2.Request:
    timeout = httpx2.Timeout(PROBE_TIMEOUT_S).as_dict()
    url = httpx2.URL(endpoint.url).copy_with(raw_path=root_of(endpoint) + b"/health")
    return httpx2.Request(
        "GET", url, headers={"Connection": ASK_FOR_HEARTBEATS}, extensions={"timeout": timeout}
    )


def note_probe(endpoint: Endpoint, response: httpx2.Response) -> bool:
    """A proxy that passes on only `/v1` answers 404, which must not put its schedulers out of reach."""
    endpoint.sends_early_heartbeats = "x-early-heartbeats" in response.headers
    hint, region = response.headers.get("x-move-to"), response.headers.get("x-lanternfall-region", "")
    answered = is_running(response.status_code, hint)
    return endpoint.note_probe(
        monotonic(), answered=answered, hint=hint, region=region, can_serve=response.status_code < 500
    )
