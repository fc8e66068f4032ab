"""Behind nginx, one tenant's silent request must not get a scheduler taken for dead."""

import asyncio
import json
import re
import shutil
import socket
import subprocess
import sys
from contextlib import asynccontextmanager, nullcontext, suppress
from dataclasses import replace
from pathlib import Path

import httpx2
import openai
import pytest
from openai._streaming import SSEDecoder

from lanternfall.api import errors
from lanternfall.api.reply import sweep
from lanternfall.client import AsyncPools, AsyncResumingTransport, connect_async
from lanternfall.cluster.local.layout import FreePorts
from tests.api.rig import FLEET, completion, eventually, expected
from tests.api.test_quotas import finish, head, is_served, status
from tests.api.test_quotas import send as send

CONFIGURATION = (Path(__file__).parents[2] / "deploy/nginx/front.conf").read_text()
NGINX = shutil.which("nginx") or shutil.which("/usr/sbin/nginx")


def post(body, version, more=""):
    body = json.dumps(body).encode()
    return head(key="ada", length=len(body), more=more).replace(b"HTTP/1.1", b"HTTP/" + version) + body


async def test_only_a_request_in_http_1_0_is_refused_for_having_waited_long(site, send, monkeypatch):
    monkeypatch.setattr(sweep, "MAX_PROXIED_WAIT_S", 0.1)
    monkeypatch.setattr(site.core, "submit", lambda request: None)
    flex, later = completion(service_tier="flex"), "X-Deadline-Ms: 3600000\r\n"
    await send(site, post(flex, b"1.1", later))
    await eventually(lambda: site.api_server.streams.open)
    assert await asyncio.wait_for(status(await send(site, post(flex, b"1.0", later))), 10) == 429
    assert len(site.api_server.streams.open) == 1


@pytest.fixture
async def long_reply(rig, send, monkeypatch):
    """One that is not streamed, and all that its proxy has had after a while."""
    monkeypatch.setattr(sweep, "MAX_PROXIED_WAIT_S", 0.1)
    site = await rig.start(stepping=True)
    reader, _ = await send(site, post(completion(stream=False), b"1.0"))
    async with asyncio.timeout(10):
        assert (await reader.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 200")
        assert await reader.readexactly(2) == b"  "
    return site, reader


async def test_a_long_reply_that_is_not_streamed_gives_such_a_proxy_its_status_line(long_reply):
    site, reader = long_reply
    finish(site)
    assert json.loads(await reader.read())["choices"][0]["token_ids"] == expected([1, 2, 3], 20)


async def test_if_that_reply_then_fails_its_connection_is_reset(long_reply):
    site, reader = long_reply
    (stream,) = site.api_server.streams.open.values()
    stream.fail(errors.DEADLINE)
    with pytest.raises(ConnectionResetError):
        await reader.read()


def test_the_shipped_configuration_never_takes_a_scheduler_for_dead():
    servers = re.findall(r"server (\S+:\d+)(.*);", CONFIGURATION)
    assert servers and all("max_fails=0" in options for _, options in servers)
    assert "proxy_http_version 1.1;" in CONFIGURATION


@asynccontextmanager
async def front(folder, sites):
    """The shipped configuration, with its addresses changed and a short timeout."""
    ports = FreePorts("127.0.0.1")  # It holds the port, or another test could take it first.
    address = f"127.0.0.1:{ports.take()}"
    text = CONFIGURATION.replace("listen 8000", f"listen {address}").replace(
        "read_timeout 2d", "read_timeout 3s"
    )
    for number, site in enumerate(sites):
        text = text.replace(f"scheduler-{number}.example:8000", site.url.removeprefix("http://"))
    for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"):
        text += f"{kind}_temp_path {folder}/{kind};"
    alone = f"daemon off; master_process off; pid {folder}/pid; events {{}} http {{ access_log off; {text} }}"
    (folder / "conf").write_text(alone)
    with subprocess.Popen([NGINX, "-p", folder, "-e", folder / "log", "-c", folder / "conf"]) as nginx:
        try:
            async with asyncio.timeout(30):
                while True:
                    with suppress(httpx2.TransportError):
                        await sites[0].http.get(f"http://{address}/live")
                        break
                    await asyncio.sleep(0.05)
            yield replace(sites[0], url=f"http://{address}")
        finally:
            nginx.kill()


@pytest.mark.skipif(not NGINX, reason="nginx is not installed")
async def test_behind_it_silent_requests_that_time_out_fail_nobody_else(rig, tmp_path):
    sites = [await rig.start(name, stepping=True) for name in "ab"]
    async with front(tmp_path, sites) as nginx:
        ask = {"json": completion(stream=False), "headers": {"Authorization": "Bearer ada"}}
        silent = await asyncio.gather(*[nginx.http.post(f"{nginx.url}/v1/completions", **ask) for _ in sites])
        assert [response.status_code for response in silent] == [504, 504]
        for site in sites:
            site.core.stepping = False
        assert await is_served(nginx, "bob")
        large = completion(padding="x" * 2_000_000)
        assert (await nginx.run(large, x_padding="x" * 20_000)).tokens == expected([1, 2, 3], 20)


@pytest.mark.skipif(not NGINX, reason="nginx is not installed")
@pytest.mark.parametrize(
    ("fault", "deadline_ms"),
    [("silent", 3000), ("silent", 30_000), ("silent", None), ("dead", 3000), ("dead", 30_000)],
)
async def test_behind_it_no_deadline_starts_again_at_a_second_scheduler(rig, tmp_path, fault, deadline_ms):
    site, answers, wanted = await rig.start(), [], 4
    headers = {"Authorization": "Bearer ada"} | ({"X-Deadline-Ms": str(deadline_ms)} if deadline_ms else {})
    with socket.socket() as other, socket.socket() as filler:
        other.bind(("127.0.0.1", 0))
        if fault == "silent":  # Once its queue is full, the kernel drops what else comes.
            other.listen(0)
            filler.connect(other.getsockname())
        away = replace(site, url=f"http://127.0.0.1:{other.getsockname()[1]}")
        async with front(tmp_path, [site, away]) as nginx, asyncio.timeout(120):
            while len(answers) < wanted:
                url = f"{nginx.url}/v1/completions"
                answers.append(await nginx.http.post(url, json=completion(), headers=headers))
                if deadline_ms == 3000 and answers[-1].elapsed.total_seconds() > 1.5:
                    answers.pop()  # The machine took half of its time, so it may rightly have failed.
                    wanted = len(answers) + 4
    assert {answer.status_code for answer in answers} == {200}
    if deadline_ms and fault == "silent":
        assert min(int(answer.headers["x-deadline-ms"]) for answer in answers) <= deadline_ms - 300


@pytest.mark.skipif(not NGINX, reason="nginx is not installed")
@pytest.mark.parametrize("more", ["", "X-Deadline-Ms: 60000\r\n"])
async def test_it_serves_no_reply_in_http_1_0_since_it_could_not_show_a_break(rig, tmp_path, send, more):
    site = await rig.start()
    async with front(tmp_path, [site, site]) as nginx:
        assert await status(await send(nginx, post(completion(), b"1.0", more))) == 426
        assert await status(await send(nginx, b"GET /health HTTP/1.0\r\n\r\n")) == 200
    assert not site.core.last


async def test_the_time_that_it_spent_does_not_stop_a_request_from_being_deferred(site):
    heard = await site.run(completion(service_tier="flex"), x_deadline_ms="900000", x_spent_seconds="0.010")
    assert (heard.response.headers["x-deadline-ms"], site.core.last.is_deferrable) == ("899990", True)


async def is_kept_open_for_a_slow_reader(url, more):
    """The kernel gives up a socket that no process has, within minutes of its reader's last read."""
    with socket.socket() as reader:
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        reader.connect(("127.0.0.1", httpx2.URL(url).port))
        reader.sendall(post(completion(2000, stream=False), b"1.1", f"Host: front\r\n{more}"))
        reader.settimeout(30)
        assert await asyncio.to_thread(reader.recv, 12) == b"HTTP/1.1 200"
        await asyncio.sleep(6)  # By default nginx lingers for 5 s at most.
        ports = reader.getpeername()[1], reader.getsockname()[1]
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    inodes = {row[9] for row in rows if (int(row[1][-4:], 16), int(row[2][-4:], 16)) == ports}
    return "0" not in inodes


@pytest.mark.skipif(
    not NGINX or sys.platform != "linux", reason="it needs nginx, and Linux's list of sockets"
)
async def test_it_keeps_a_connection_that_was_to_be_closed_until_its_reply_has_been_read(rig, tmp_path):
    site = await rig.start()
    async with front(tmp_path, [site, site]) as nginx:
        assert await is_kept_open_for_a_slow_reader(nginx.url, "Connection: close\r\n")
    assert all(
        f"{name} 2d;" in CONFIGURATION
        for name in ("keepalive_timeout", "lingering_time", "lingering_timeout")
    )


@pytest.mark.skipif(not NGINX, reason="nginx is not installed")
@pytest.mark.parametrize(("version", "length", "refusal"), [(b"1.1", 34_000_000, 413), (b"1.0", 50, 426)])
async def test_it_soon_stops_waiting_for_a_body_that_it_has_refused(
    rig, tmp_path, send, version, length, refusal
):
    site = await rig.start()
    async with front(tmp_path, [site, site]) as nginx:
        asked = head(length=length, more="Host: front\r\nConnection: keep-alive\r\n")
        reader, _ = await send(nginx, asked.replace(b"HTTP/1.1", b"HTTP/" + version))
        assert (await asyncio.wait_for(reader.read(), 20)).startswith(b"HTTP/1.1 %d" % refusal)


@pytest.mark.skipif(not NGINX, reason="nginx is not installed")
async def test_it_soon_stops_waiting_for_a_body_that_it_has_refused_before_choosing_a_location(
    rig, tmp_path, send
):
    site = await rig.start()
    async with front(tmp_path, [site, site]) as nginx:
        reader, _ = await send(nginx, b"TRACE / HTTP/1.1\r\nHost: front\r\nContent-Length: 9\r\n\r\n")
        assert (await asyncio.wait_for(reader.read(), 20)).startswith(b"HTTP/1.1 405")


SENDS_ALL_FIRST = pytest.mark.xfail(
    strict=True, raises=httpx2.TransportError, reason="httpx reads no answer until it has sent all."
)


@pytest.mark.skipif(not NGINX, reason="nginx is not installed")
@pytest.mark.parametrize("is_ours", [True, pytest.param(False, marks=SENDS_ALL_FIRST)])
async def test_a_client_hears_of_too_large_a_body_over_http_2(rig, tmp_path, monkeypatch, is_ours):
    pytest.importorskip("h2")
    ports = FreePorts("127.0.0.1")  # It holds the port, or another test could take it first.
    address = f"127.0.0.1:{ports.take()}"
    text = CONFIGURATION.replace("listen 8000;", f"listen 8000; listen {address} http2;")
    monkeypatch.setitem(globals(), "CONFIGURATION", text)
    site, url = await rig.start(), f"http://{address}"
    stock = AsyncPools(http1=False, http2=True)
    transport = AsyncResumingTransport([url], inner=stock) if is_ours else stock
    async with front(tmp_path, [site, site]), httpx2.AsyncClient(transport=transport) as http:
        (await http.get(f"{url}/live")).raise_for_status()
        body, headers = {"prompt": "a" * 35_000_000}, {"X-Deadline-Ms": "2000"}
        assert (await http.post(f"{url}/v1/completions", json=body, headers=headers)).status_code == 413


@pytest.mark.skipif(not NGINX, reason="nginx is not installed")
@pytest.mark.filterwarnings("ignore:deprecated")  # The SDK's `completions`.
@pytest.mark.parametrize("stream", [True, False])
async def test_behind_it_our_client_leaves_a_frozen_scheduler_that_has_not_answered(rig, tmp_path, stream):
    site = await rig.start()
    with socket.create_server(("127.0.0.1", 0)) as frozen:  # Its kernel still takes requests.
        away = replace(site, url=f"http://127.0.0.1:{frozen.getsockname()[1]}")
        async with (
            front(tmp_path, [site, away]) as nginx,
            connect_async([nginx.url], "ada", max_retries=0) as client,
        ):
            # It must not be saved by this nginx's short timeout, which the shipped one does not have.
            headers = {} if stream else {"X-Deadline-Ms": "2800"}
            for _ in range(2):  # One of them is given to each.
                reply = await client.completions.create(
                    model=FLEET.model, prompt=[1, 2, 3], stream=stream, extra_headers=headers
                )
                assert [chunk async for chunk in reply] if stream else reply.choices


@pytest.mark.filterwarnings("ignore::DeprecationWarning")  # The SDK's, of this route.
@pytest.mark.parametrize("is_killed", [False, True], ids=["whole", "broken"])
async def test_the_python_sdk_tells_a_broken_stream_from_a_whole_one_behind_such_a_proxy(
    rig, send, is_killed
):
    async def pass_on_and_close(request):
        agent = f"User-Agent: {request.headers['User-Agent']}\r\n"
        reader, _ = await send(site, post(json.loads(request.content), b"1.0", agent))
        await reader.readuntil(b"\r\n\r\n")

        async def body():
            site.core.emit(7)
            with suppress(ConnectionResetError):
                while piece := await reader.read(2**16):
                    yield piece

        return httpx2.Response(200, headers={"Content-Type": "text/event-stream"}, content=body())

    site, tokens = await rig.start(stepping=True), []
    proxies = httpx2.AsyncClient(transport=httpx2.MockTransport(pass_on_and_close))
    client = openai.AsyncOpenAI(base_url="http://proxy/v1", api_key="ada", http_client=proxies)
    ask = {
        "model": FLEET.model,
        "prompt": "",
        "stream": True,
        "extra_body": completion(),
    }
    with pytest.raises(UnicodeDecodeError) if is_killed else nullcontext():
        async for chunk in await client.completions.create(**ask):
            tokens += chunk.choices[0].token_ids
            if len(tokens) == 7:
                rig.kill(site) if is_killed else finish(site)
    assert tokens == expected([1, 2, 3], 20)[: 7 if is_killed else 20]


@pytest.mark.parametrize("has_ids", [False, True], ids=["a new request", "a resume"])
async def test_what_tells_them_apart_hides_no_event_from_a_gateway_and_adds_none_for_the_sdk(
    site, send, has_ids
):
    headers = "User-Agent: OpenAI/Python 2.0\r\n"
    if has_ids:
        headers += f"Last-Event-ID: {(await site.run(completion())).marks[0][0]}\r\n"
    reader, _ = await send(site, post(completion(), b"1.0", headers))
    body = (await reader.read()).partition(b"\r\n\r\n")[2]
    *events, last = [event.data for event in SSEDecoder().iter_bytes(iter([body]))]
    assert last == "[DONE]" and all(map(json.loads, events))
    if not has_ids:  # Such a gateway passes the SDK's headers on, and skips all that begins as a comment.
        assert sum(each.startswith(b"data: ") for each in body.split(b"\n\n")) == len(events) + 1


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="An inner nginx that is asked in HTTP/1.0 can end a broken reply only by closing",
)
async def test_a_broken_stream_shows_as_broken_behind_a_proxy_that_can_only_close(rig, send):
    """The inner proxy passes on all that it was sent and then closes, which the outer one takes for the end."""
    site = await rig.start(stepping=True)
    reader, _ = await send(site, post(completion(), b"1.0"))
    passed_on = await reader.readuntil(b"\r\n\r\n")
    site.core.emit(7)
    passed_on += await reader.readuntil(b"}\n\n")
    rig.kill(site)
    with suppress(ConnectionResetError):
        passed_on += await reader.read()
    assert b"content-length" in passed_on.lower() or b'"error"' in passed_on


@pytest.mark.skipif(not NGINX, reason="nginx is not installed")
async def test_it_keeps_the_operators_routes_from_the_public(site, tmp_path):
    async with front(tmp_path, [site, site]) as nginx:
        paths = "/metrics", "/metrics?a", "/admin/glance", "/health"
        statuses = [(await site.http.get(nginx.url + path)).status_code for path in paths]
    assert statuses == [404, 404, 404, 200]
