"""Asks a scheduler whether it is running, and notes its answer."""

from time import monotonic
from urllib.parse import quote, urlsplit

import httpx2

from lanternfall.client.endpoints import ASK_FOR_HEARTBEATS, PROBE_TIMEOUT_S, Endpoint, is_running

GEO_PATH = b"/v1/models"  # For a proxy that passes on only `/v1`. With no key, its `401` names the geo.
_MAX_PROBE_TIMEOUT_S = 8.0


def root_of(endpoint: Endpoint) -> bytes:
    """The path that a gateway serves it under."""
    return quote(urlsplit(endpoint.url).path.rstrip("/").removesuffix("/v1"), safe="/%:@!$&'()*+,;=").encode()


def probe_request(endpoint: Endpoint, path: bytes = b"/health") -> httpx2.Request:
    timeout = httpx2.Timeout(endpoint.probe_timeout_s).as_dict()
    url = httpx2.URL(endpoint.url).copy_with(raw_path=root_of(endpoint) + path)
    return httpx2.Request(
        "GET", url, headers={"Connection": ASK_FOR_HEARTBEATS}, extensions={"timeout": timeout}
    )


def note_geo(endpoint: Endpoint, response: httpx2.Response) -> None:
    endpoint.geo = response.headers.get("x-lanternfall-geo", endpoint.geo)


def note_probe(endpoint: Endpoint, response: httpx2.Response, sent_s: float) -> bool:
    """A proxy that passes on only `/v1` answers 404, which must not put its schedulers out of reach."""
    endpoint.probed_s = monotonic()
    endpoint.probe_timeout_s = max(min(2 * (monotonic() - sent_s), endpoint.probe_timeout_s), PROBE_TIMEOUT_S)
    endpoint.sends_early_heartbeats = "x-early-heartbeats" in response.headers
    hint, region = response.headers.get("x-move-to"), response.headers.get("x-lanternfall-region", "")
    answered = is_running(response.status_code, hint)
    return endpoint.note_probe(
        monotonic(), answered=answered, hint=hint, region=region, can_serve=response.status_code < 500
    )


def note_failed_probe(endpoint: Endpoint, error: Exception, *, was_paused: bool = False) -> bool:
    """Returns False, which is that probe's result."""
    now_s, is_timeout = monotonic(), isinstance(error, httpx2.TimeoutException)
    endpoint.mute_s = now_s if is_timeout else float("-inf")
    if not (was_paused or (is_timeout and endpoint.is_flowing(now_s))):
        endpoint.note_probe(now_s, answered=False)
    return False


def note_answer(endpoint: Endpoint, took_s: float) -> None:
    """For any request. If the last probe timed out, the path may be this slow, so the next has longer."""
    if endpoint.mute_s > endpoint.probed_s:
        endpoint.probe_timeout_s = min(max(2 * took_s, endpoint.probe_timeout_s), _MAX_PROBE_TIMEOUT_S)
