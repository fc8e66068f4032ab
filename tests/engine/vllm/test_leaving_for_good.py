"""Our client and the front stop a reply that their caller has closed, since it would otherwise be kept."""

import asyncio
from contextlib import suppress

import httpx2
import pytest

from lanternfall.client import connect, connect_async
from lanternfall.front.server import Front
from lanternfall.front.upstream import Schedulers
from tests.api.rig import eventually
from tests.api.test_front import PATIENT
from tests.engine.vllm.test_real_engine_paths import rig as rig

BODY = {"model": "lanternfall", "prompt": [1500], "max_tokens": 3000, "seed": 7}


@pytest.fixture
async def site(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.scheduler.streams.recovery.RegenerateRules.awaits_resume_s", 600)
    rig.set_all(repeats_itself=False, token_s=0.2)
    yield (site := await rig.start())
    await eventually(lambda: not (site.core.resumes.left.by_attempt or any(pod.jobs_now for pod in rig.pods)))


async def has_begun(site):
    await eventually(lambda: any(each.has_first_token for each in site.core.sequencer.by_request.values()))


async def test_a_blocking_stream_that_is_closed(site):
    with connect([site.url], "ada", PATIENT) as client:
        stream = await asyncio.to_thread(client.completions.create, **BODY, stream=True)
        await has_begun(site)
        await asyncio.to_thread(stream.close)


@pytest.mark.parametrize("is_streamed", [True, False])
async def test_a_task_that_is_cancelled(site, is_streamed):
    async def call():
        async with await client.completions.create(**BODY, stream=is_streamed) as stream:
            async for _ in stream:
                pass

    async with connect_async([site.url], "ada", PATIENT) as client:
        calling = asyncio.create_task(call())
        await has_begun(site)
        await eventually(lambda: any(each.accepted for each in site.api_server.streams.open.values()))
        await eventually(lambda: client._client._transport.client.pulses)  # It has read the `200`.
        calling.cancel()
        with suppress(asyncio.CancelledError):
            await calling


async def test_a_stream_whose_client_is_closed(site):
    with connect([site.url], "ada", PATIENT) as client:
        stream = await asyncio.to_thread(client.completions.create, **BODY, stream=True)
        await has_begun(site)
        await asyncio.to_thread(client.close)
    await eventually(lambda: not site.core.open_streams and stream)


@pytest.mark.parametrize("more", [{}, {"X-Resumable": "0"}])
async def test_a_stock_client_that_hangs_up_on_the_front(site, more):
    front = Front(Schedulers([[site.url]], httpx2.create_ssl_context(), PATIENT))
    url, headers = await front.start("127.0.0.1", 0) + "/v1/completions", {"Authorization": "Bearer ada"}
    async with site.http.stream("POST", url, json=BODY | {"stream": True}, headers=headers | more):
        await has_begun(site)
    await eventually(lambda: not front._relays)
    await front.drain(lambda: 0)
