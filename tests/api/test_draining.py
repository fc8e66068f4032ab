"""What a draining scheduler does with the connections that are already open."""

import asyncio
from urllib.parse import urlsplit

import pytest

from tests.api.rig import completion

MODELS = b"GET /v1/models HTTP/1.1\r\nAuthorization: Bearer ada\r\n\r\n"
HEALTH = b"GET /health HTTP/1.1\r\n\r\n"


async def connect(site):
    address = urlsplit(site.url)
    return await asyncio.open_connection(address.hostname, address.port)


@pytest.mark.parametrize(
    ("sent", "has_successor", "status"), [(MODELS, False, 200), (HEALTH, False, 503), (HEALTH, True, 200)]
)
async def test_an_open_connection_may_bring_one_more_request(rig, sent, has_successor, status):
    site = await rig.start()
    reader, writer = await connect(site)
    draining = asyncio.create_task(site.api_server.drain(300, has_successor=has_successor))
    await asyncio.sleep(0.05)
    writer.write(sent)
    answer = await reader.read()
    writer.close()
    assert answer.startswith(b"HTTP/1.1 %d" % status) and b"Connection: close" in answer
    await draining


async def test_a_later_order_shortens_a_drain_and_none_lengthens_it(rig):
    site = await rig.start(stepping=True)
    stream = await site.open(completion(20))
    draining = asyncio.create_task(site.api_server.drain(3600))
    await asyncio.sleep(0)
    site.api_server.shorten_drain(0.1)
    site.api_server.shorten_drain(3600)
    assert (await stream.until()).ending == "scheduler_draining"
    await draining


async def test_a_request_whose_body_is_still_arriving_is_served(site, monkeypatch):
    monkeypatch.setattr("lanternfall.api.server.REUSE_S", 0.0)
    body = b'{"prompt":"Hi","max_tokens":3}'
    reader, writer = await connect(site)
    writer.write(b"POST /v1/completions HTTP/1.1\r\nAuthorization: Bearer ada\r\nExpect: 100-continue\r\n")
    writer.write(b"Content-Length: %d\r\n\r\n" % len(body))
    await reader.readuntil(b"\r\n\r\n")
    draining = asyncio.create_task(site.api_server.drain(300))
    await asyncio.wait([draining], timeout=1)
    writer.write(body)
    answer = await reader.read()
    writer.close()
    assert answer.startswith(b"HTTP/1.1 200")
    await draining


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a connection cannot outlive its process")
async def test_a_stream_that_cannot_be_resumed_outlasts_a_drain(rig):
    site = await rig.start(stepping=True)
    heard = await site.open(completion(7), x_resumable="0")
    await site.api_server.drain(0.05)
    site.core.emit(7)
    assert (await heard.until()).ending == "length"
