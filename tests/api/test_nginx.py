"""Behind nginx, one tenant's silent request must not get a scheduler taken for dead."""

import asyncio
import json
import re
import shutil
import socket
import subprocess
from contextlib import asynccontextmanager, suppress
from dataclasses import replace
from pathlib import Path

import httpx2
import pytest

from lanternfall.api import output
from tests.api.rig import completion, eventually, expected
from tests.api.test_quotas import head, is_served, status
from tests.api.test_quotas import send as send

CONFIGURATION = (Path(__file__).parents[2] / "deploy/nginx/front.conf").read_text()
NGINX = shutil.which("nginx") or shutil.which("/usr/sbin/nginx")


def post(body, version, more=""):
    body = json.dumps(body).encode()
    return head(key="ada", length=len(body), more=more).replace(b"HTTP/1.1", b"HTTP/" + version) + body


async def test_only_a_request_in_http_1_0_is_refused_for_having_waited_long(site, send, monkeypatch):
    monkeypatch.setattr(output, "MAX_PROXIED_WAIT_S", 0.1, raising=False)
    monkeypatch.setattr(site.core, "submit", lambda request: None)
    flex, later = completion(service_tier="flex"), "X-Deadline-Ms: 3600000\r\n"
    await send(site, post(flex, b"1.1", later))
    await eventually(lambda: site.api_server.streams.open)
    assert await asyncio.wait_for(status(await send(site, post(flex, b"1.0", later))), 10) == 429
    assert len(site.api_server.streams.open) == 1


@pytest.mark.xfail(strict=True, reason="Its status is not known until it is whole")
async def test_a_long_reply_that_is_not_streamed_gives_such_a_proxy_its_status_line(rig, send, monkeypatch):
    monkeypatch.setattr(output, "MAX_PROXIED_WAIT_S", 0.1)
    site = await rig.start(stepping=True)
    await send(site, post(completion(stream=False), b"1.0"))
    await eventually(lambda: site.core.jobs)
    await asyncio.sleep(1)
    assert any(connection.responses for connection in site.api_server.listener.connections)


def test_the_shipped_configuration_never_takes_a_scheduler_for_dead():
    servers = re.findall(r"server (\S+:\d+)(.*);", CONFIGURATION)
    assert servers and all("max_fails=0" in options for _, options in servers)
    assert "proxy_http_version 1.1;" in CONFIGURATION


@asynccontextmanager
async def front(folder, sites):
    """The shipped configuration, with its addresses changed and a short timeout."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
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


@pytest.mark.xfail(
    strict=True, reason="An inner nginx that is asked in HTTP/1.0 can end a broken reply only by closing"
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
