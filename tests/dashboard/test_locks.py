"""Who may see and do what."""

import hashlib
import json
import os
import signal
import socket
import time
from contextlib import ExitStack
from urllib.parse import urlsplit

import httpx2
import pytest
from msgspec.structs import replace

from lanternfall.cluster.admin import MAX_IDLE_CONNECTIONS
from lanternfall.cluster.manifest import read_manifest
from lanternfall.config.tenants import Tenant
from lanternfall.dashboard.server import PAGE
from lanternfall.runtime.process import allow_many_files
from tests.cluster.live import eventually, fetch, small_fleet

pytestmark = pytest.mark.live

LOCKED = [("GET", "requests/req-x"), *(("POST", path) for path in ("event", "preempt", "traffic", "chat"))]


def dashboard_of(cluster) -> tuple[str, str]:
    url, _, key = read_manifest(cluster.path).dashboard.partition("#key=")
    eventually(lambda: fetch(cluster, f"{url}api/picture"))
    return url, key


def bearing(key: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {key}"}


def test_without_the_key_nothing_can_be_done_whatever_else_is_offered(cluster):
    url, key = dashboard_of(cluster)
    for method, path in LOCKED:
        for headers in ({}, bearing(cluster.api_key), bearing(key[:-1]), {"Cookie": f"key={key}"}):
            response = httpx2.request(method, f"{url}api/{path}?key={key}", headers=headers, content=b"true")
            assert response.status_code == 401, path
    preflight = httpx2.options(f"{url}api/event", headers={"Origin": "http://evil.example"})
    assert "access-control-allow-origin" not in preflight.headers


def test_nothing_that_is_open_holds_a_key_or_a_request(cluster):
    url, key = dashboard_of(cluster)
    fetch(cluster, f"{cluster.nodes('scheduler')[0].url}/v1/completions", {"prompt": "Hi", "max_tokens": 1})
    eventually(lambda: json.loads(fetch(cluster, f"{url}api/picture", key=key))["requests"])
    for path in ("", "api/picture", "health", "metrics", *(f"page/{file.name}" for file in PAGE.iterdir())):
        text = httpx2.get(url + path).raise_for_status().text
        assert not any(secret in text for secret in ("lf-api", "lf-operator", "lf-dashboard", "req-")), path


def test_a_rebound_name_sees_nothing_but_a_proxy_with_the_key_does(cluster):
    url, key = dashboard_of(cluster)
    assert httpx2.get(f"{url}api/picture", headers={"Host": "evil.example"}).status_code == 401
    assert (
        httpx2.get(f"{url}api/picture", headers={"Host": "proxy.example"} | bearing(key)).status_code == 200
    )


def test_bad_orders_are_refused_with_a_reason(cluster):
    url, key = dashboard_of(cluster)
    bad = [
        ("event", b"{"),
        ("event", b'{"event": "link", "from": "us-east", "to": "mars", "gbps": 1}'),
        ("preempt", b'{"pod": "us-east-scheduler-0"}'),
        ("traffic", b"\xff"),
        ("chat", b'{"messages": [], "region": "mars"}'),
    ]
    for path, body in bad:
        response = httpx2.post(f"{url}api/{path}", content=body, headers=bearing(key), timeout=60)
        assert response.status_code == 400 and response.json()["error"], path
    assert httpx2.get(f"{url}api/requests/..%2F..%2Fmetrics", headers=bearing(key)).status_code == 400


def test_only_the_operator_sees_into_a_scheduler_or_across_tenants(start_cluster):
    other = Tenant(name="other", key_sha256=(hashlib.sha256(b"other-key").hexdigest(),))
    fleet = small_fleet(regions=1)
    cluster = start_cluster(replace(fleet, tenants=(*fleet.tenants, other), stores=1), tls=True)
    url, key = dashboard_of(cluster)
    scheduler, ask = cluster.nodes("scheduler")[0].url, {"prompt": "Hi", "max_tokens": 1}
    eventually(lambda: fetch(cluster, f"{scheduler}/v1/completions", ask, key="other-key"))
    (request,) = eventually(lambda: json.loads(fetch(cluster, f"{url}api/picture", key=key))["requests"])
    assert eventually(lambda: json.loads(fetch(cluster, f"{url}api/requests/{request['id']}", key=key)))[
        "plan"
    ]
    with pytest.raises(OSError, match="404"):
        fetch(cluster, f"{scheduler}/v1/requests/{request['id']}")
    for wrong in (cluster.api_key, key):
        with pytest.raises(OSError, match="401"):
            fetch(cluster, f"{scheduler}/admin/glance", {"regions": []}, key=wrong)


def test_idle_connections_make_way_at_a_nodes_own_port(cluster):
    """They would take the descriptors that the node needs for its peers."""
    allow_many_files()
    url = cluster.nodes("decode")[0].url
    address = urlsplit(url).hostname, urlsplit(url).port
    with ExitStack() as stack:
        idle = [
            stack.enter_context(socket.create_connection(address, 20))
            for _ in range(MAX_IDLE_CONNECTIONS + 50)
        ]
        assert fetch(cluster, f"{url}/health")
        idle[0].settimeout(3)  # Sooner than any limit on idleness.
        assert idle[0].recv(1) == b""


def test_idle_connections_make_way_for_many_that_are_accepted_at_once(cluster):
    allow_many_files()
    node = cluster.nodes("decode")[0]
    address = urlsplit(node.url).hostname, urlsplit(node.url).port
    with ExitStack() as stack:

        def connect(count):
            return [stack.enter_context(socket.create_connection(address, 20)) for _ in range(count)]

        idle = connect(MAX_IDLE_CONNECTIONS - 20)
        assert fetch(cluster, f"{node.url}/health")
        os.kill(node.pid, signal.SIGSTOP)
        try:
            connect(70)
            time.sleep(0.1)
        finally:
            os.kill(node.pid, signal.SIGCONT)
        idle[40].settimeout(3)
        assert idle[40].recv(1) == b""
