"""Whatever the shipped client or the front repeats is billed once, and neither ends a call that would go on."""

import asyncio
import gzip
import json
import re
import socket
from collections import Counter
from contextlib import closing

import httpx2
import openai
import pytest

from lanternfall.client import AsyncResumingTransport, ClientTimeouts, connect_async
from lanternfall.client.endpoints import Endpoints
from tests.api.rig import Heard, completion, expected
from tests.api.test_front import Cutter, post
from tests.api.test_front import start_front as start_front
from tests.api.test_one_call import ASK, PATIENT, REPLY, both_clients, call_async, call_sync, text_of
from tests.api.test_one_call import proxy as proxy

pytestmark = pytest.mark.filterwarnings("ignore:deprecated")  # The SDK's `completions`.

BATCH = ASK | {"prompt": [[1, 2, 3], [1, 2, 3]]}
HASTY = ClientTimeouts(silence_s=0.05, admission_s=100)


def lose_answers(proxy, count):
    """Returns a list that will have the ids of the requests whose answers were lost."""
    lost = []

    async def lose(head, far, near):
        lost.extend(re.findall(r'"request_id":"([^"]+)"', (await far.read()).decode()))
        if proxy.posts >= count:
            proxy.answer = proxy.pass_on

    proxy.answer = lose
    return lost


def without_event_ids(head, body):
    """A stream with several prompts is then answered as by release 0.4.0."""
    return re.sub(rb"(?i)x-resumable-prompts: .*\n", b"", head) + body


async def waivers_of(rig, site, request_ids):
    return Counter([bool((await rig.final(site, each)).get("waived")) for each in request_ids])


@pytest.fixture(params=["blocking", "asyncio", "front", "both"])
def caller(request, start_front):
    async def through_front(urls, ask, timeouts=PATIENT, **options):
        front = await start_front(*urls, timeouts=timeouts)
        async with openai.AsyncOpenAI(base_url=f"{front.url}/v1", api_key="ada", **options) as client:
            reply = await client.completions.create(**ask)
            return [chunk async for chunk in reply] if ask.get("stream") else [reply]

    async def through_both(urls, ask, timeouts=PATIENT):
        return await call_async([(await start_front(*urls, timeouts=timeouts)).url], ask)

    return {"both": through_both, "blocking": call_sync, "asyncio": call_async, "front": through_front}[
        request.param
    ]


async def test_a_call_with_several_prompts_whose_answer_is_lost_is_billed_once(rig, site, proxy, caller):
    lost = lose_answers(proxy, 1)
    (reply,) = await caller([proxy.url], BATCH)
    assert [choice.text for choice in reply.choices] == [REPLY, REPLY]
    request_ids = [*lost, *(choice.request_id for choice in reply.choices)]
    assert await waivers_of(rig, site, request_ids) == {False: 2, True: 2}


async def test_a_front_that_gives_up_on_such_a_call_keeps_the_sdk_from_repeating_it(
    rig, site, proxy, start_front
):
    lost, front = lose_answers(proxy, 100), await start_front(proxy.url)
    async with openai.AsyncOpenAI(base_url=f"{front.url}/v1", api_key="ada") as client:
        with pytest.raises(openai.InternalServerError):
            await client.completions.create(**BATCH)
    assert (await waivers_of(rig, site, lost))[False] == 2


@both_clients
async def test_the_client_keeps_its_callers_call_key(rig, site, call):
    ask = ASK | {"extra_headers": {"X-Call-Key": "job 7"}}
    request_ids = [(await call([site.url], ask))[0].id for _ in range(2)]
    assert await waivers_of(rig, site, request_ids) == {False: 1, True: 1}


DRAINING = (
    b"HTTP/1.1 503 Bye\r\nX-Request-Id: a\r\nContent-Type: application/json\r\nConnection: close\r\n"
    b'Content-Length: 20\r\n\r\n"scheduler_draining"'
)


@pytest.mark.parametrize("last_words", [b"", DRAINING], ids=["killed", "drained"])
async def test_a_call_outlasts_more_losses_than_it_has_schedulers_if_each_had_it_for_long(
    proxy, caller, monkeypatch, last_words
):
    async def lose(head, far, near):
        await asyncio.sleep(0.05)
        near.write(last_words)
        if proxy.posts >= 4:
            proxy.answer = proxy.pass_on

    monkeypatch.setattr("lanternfall.client.call._LONG_TRY_S", 0.04)
    proxy.answer = lose
    (reply,) = await caller([proxy.url], BATCH)
    assert [choice.text for choice in reply.choices] == [REPLY, REPLY]


async def test_a_stream_that_cannot_be_resumed_outlasts_a_silence(proxy, caller, monkeypatch):
    async def pause(head, far, near):
        near.write(head)
        await asyncio.sleep(1.5)
        await proxy.pass_on(b"", far, near)

    monkeypatch.setattr(Endpoints, "is_outdone", lambda *_: True)
    proxy.answer, proxy.on_request = pause, without_event_ids
    chunks = await caller([proxy.url], BATCH | {"stream": True}, HASTY)
    assert text_of([chunk for chunk in chunks if chunk.choices[0].index]) == REPLY


@pytest.mark.parametrize("prompt", [[[1, 2, 3]], ["Hello"]])
async def test_the_front_resumes_a_list_of_one_prompt(site, start_front, prompt):
    cutter, body = Cutter(), completion(60, prompt=prompt)
    front, cutter.left_bytes = await start_front(await cutter.start(site.url)), 2500
    heard = await Heard(await post(front, body)).until()
    cutter.server.close()
    assert cutter.left_bytes > 2500, "The connection should have been cut."
    assert (heard.tokens, heard.ending) == ((await site.run(body)).tokens, "length")


async def test_the_front_asks_again_for_a_count_of_tokens(proxy, start_front):
    lose_answers(proxy, 1)
    front = await start_front(proxy.url)
    assert (await front.http.post(f"{front.url}/tokenize", json={"prompt": "Hello"})).json()["count"] > 0


async def test_the_client_streams_and_resumes_a_gzipped_request(proxy):
    proxy.cut_first_answer(b'"finish_reason":"length"')
    headers = {"Authorization": "Bearer ada", "Content-Encoding": "gzip"}
    content = gzip.compress(json.dumps(completion()).encode())
    async with httpx2.AsyncClient(transport=AsyncResumingTransport([proxy.url], PATIENT)) as http:
        response = await http.post(f"{proxy.url}/v1/completions", content=content, headers=headers)
    assert ((await Heard(response).until()).tokens, proxy.posts) == (expected([1, 2, 3], 20), 2)


@both_clients
async def test_the_client_assumes_no_deadline_for_an_unstreamed_call_with_several_prompts(
    site, call, monkeypatch
):
    monkeypatch.setattr("lanternfall.client.requests.DEFAULT_DEADLINE_S", 0.0)
    (reply,) = await call([site.url], BATCH)
    assert [choice.text for choice in reply.choices] == [REPLY, REPLY]


async def test_the_client_leaves_a_frozen_scheduler_for_any_call(site):
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        urls = [f"http://127.0.0.1:{frozen.getsockname()[1]}", site.url]
        async with connect_async(urls, "ada", timeout=30, max_retries=0) as client:
            assert (await client.models.list()).data


async def test_a_stream_with_several_prompts_that_breaks_before_its_first_event_is_sent_again(proxy, caller):
    proxy.cut_first_answer(b"data: ")
    chunks = await caller([proxy.url], BATCH | {"stream": True})
    assert [text_of([each for each in chunks if each.choices[0].index == n]) for n in (0, 1)] == [REPLY] * 2


async def test_one_that_breaks_later_is_resumed_and_adds_no_bill(proxy, caller):
    proxy.cut_first_answer(b'"finish_reason":"length"')
    chunks = await caller([proxy.url], BATCH | {"stream": True})
    assert [text_of([each for each in chunks if each.choices[0].index == n]) for n in (0, 1)] == [REPLY] * 2
    assert (len({each.choices[0].request_id for each in chunks}), proxy.posts) == (2, 2)


async def test_if_it_has_no_event_ids_it_ends_with_an_error_and_adds_no_bill(proxy, caller):
    proxy.on_request = without_event_ids
    proxy.cut_first_answer(b'"finish_reason":"length"')
    with pytest.raises(openai.APIError) as raised:
        await caller([proxy.url], BATCH | {"stream": True})
    assert (raised.value.code, proxy.posts) == ("resume_refused", 1) and "proxy" not in raised.value.message


async def test_the_front_carries_a_stream_with_several_prompts_through_a_broken_connection(site, start_front):
    cutter = Cutter()
    front, cutter.left_bytes = await start_front(await cutter.start(site.url)), 2500
    with closing(cutter.server):
        response = await post(front, completion(60, prompt=BATCH["prompt"]))
    assert response.text.endswith("[DONE]\n\n")
