"""One call of the shipped client gives one reply, whatever the path does to it, and ends when it is told to."""

import asyncio
import gzip
import json
import re
import subprocess
import sys
import time
from contextlib import suppress
from random import Random

import httpx2
import openai
import pytest

from lanternfall.client import ClientTimeouts, connect, connect_async
from lanternfall.client.endpoints import Endpoints
from lanternfall.client.sdk_call import SdkCall
from lanternfall.client.state import ClientState
from lanternfall.protocol.reply import EngineFailure, Refusal
from lanternfall.protocol.tokens import TOKEN_BYTES
from tests.api.rig import TOKENIZER, completion, eventually, expected, set_clients_clock

pytestmark = pytest.mark.filterwarnings("ignore:deprecated")  # The SDK's `completions`.

ASK = {"model": "lanternfall", "prompt": [1, 2, 3], "max_tokens": 20, "extra_body": {"ignore_eos": True}}
CHAT = {"model": "lanternfall", "messages": [{"role": "user", "content": "Hello"}], "max_tokens": 20}
REPLY = TOKENIZER.decode(expected([1, 2, 3], 20))
PATIENT = ClientTimeouts(silence_s=100, admission_s=100)


class Proxy:
    """Serves one request on each connection. `on_request` rewrites it, and `answer` deals with its response."""

    def __init__(self, site):
        self.site, self.posts, self.request_ids = site, 0, set()
        self.on_request = lambda head, body: head + body
        self.answer = self.pass_on

    async def start(self):
        self.server = await asyncio.start_server(self._serve, "127.0.0.1", 0)
        self.url = f"http://127.0.0.1:{self.server.sockets[0].getsockname()[1]}"
        return self

    async def pass_on(self, head, far, near):
        near.write(head)
        while data := await far.read(65536):
            near.write(data)

    def cut_first_answer(self, before):
        async def cut(head, far, near):
            self.answer = self.pass_on
            near.write(head + (await far.readuntil(before))[: -len(before)] * (before != b"id: "))

        self.answer = cut

    async def _serve(self, from_client, near):
        far, to_site = await asyncio.open_connection("127.0.0.1", httpx2.URL(self.site.url).port)
        with suppress(OSError, asyncio.IncompleteReadError):
            head = await from_client.readuntil(b"\r\n\r\n")
            size = re.search(rb"(?i)content-length: (\d+)", head)
            body = await from_client.readexactly(int(size[1]) if size else 0)
            head = re.sub(rb"(?i)connection: .*", b"Connection: close\r", head)
            to_site.write(self.on_request(head, body))
            head = await far.readuntil(b"\r\n\r\n")
            self.posts += bool(body)
            self.request_ids |= set(re.findall(rb"X-Request-Id: (req-\S+)", head))
            await (self.answer if body else self.pass_on)(head, far, near)
        near.close()
        to_site.close()


@pytest.fixture
async def proxy(site):
    proxy = await Proxy(site).start()
    yield proxy
    proxy.server.close()


def route(client, ask):
    return client.chat.completions if "messages" in ask else client.completions


async def call_async(urls, ask, timeouts=PATIENT, **options):
    async with connect_async(urls, "ada", timeouts, **options) as client:
        reply = await route(client, ask).create(**ask)
        return [chunk async for chunk in reply] if ask.get("stream") else [reply]


async def call_sync(urls, ask, timeouts=PATIENT, **options):
    def call():
        with connect(urls, "ada", timeouts, **options) as client:
            reply = route(client, ask).create(**ask)
            return list(reply) if ask.get("stream") else [reply]

    return await asyncio.to_thread(call)


both_clients = pytest.mark.parametrize("call", [call_sync, call_async])


def text_of(chunks):
    return "".join(chunk.choices[0].text for chunk in chunks)


@both_clients
@pytest.mark.parametrize(
    ("dropped", "requests"),
    [
        (b"last-event-id", 1),
        (b"(last-event-id|x-is-resume|x-delivered-text)", 2),
    ],
)
async def test_a_resume_that_lost_its_header_is_not_spliced_on(proxy, call, dropped, requests):
    proxy.on_request = lambda head, body: re.sub(rb"(?i)%b: .*\n" % dropped, b"", head) + body
    proxy.cut_first_answer(b'"finish_reason":"length"')
    with pytest.raises(openai.APIError) as raised:
        await call([proxy.url], ASK | {"stream": True})
    assert (raised.value.code, len(proxy.request_ids)) == ("resume_refused", requests)


@both_clients
async def test_a_resume_says_that_its_event_is_the_latest(proxy, call):
    heads = []
    proxy.on_request = lambda head, body: heads.append(head.lower()) or head + body
    proxy.cut_first_answer(b'"finish_reason":"length"')
    await call([proxy.url], ASK | {"stream": True})
    assert [b"x-is-latest: 1" in head for head in heads if head.startswith(b"post")] == [False, True]


@both_clients
async def test_a_call_that_is_not_streamed_is_resumed_and_not_sent_again(proxy, call):
    proxy.cut_first_answer(b'"finish_reason":"length"')
    (reply,) = await call([proxy.url], ASK, max_retries=0)
    assert (reply.choices[0].text, reply.usage.completion_tokens, proxy.posts) == (REPLY, 20, 2)
    assert proxy.request_ids == {reply.id.encode()} == {reply._request_id.encode()}


@both_clients
async def test_the_retry_of_the_sdk_resumes_a_call_that_it_timed_out(rig, call):
    site = await rig.start(stepping=True)
    calling = asyncio.create_task(call([site.url], ASK, timeout=1, max_retries=20))
    await eventually(lambda: site.core.last and site.core.last.client)
    first, site.core.stepping = site.core.last, False
    (reply,) = await calling
    assert (reply.id, reply.choices[0].text) == (first.id, REPLY)


@both_clients
async def test_an_error_of_a_call_that_is_not_streamed_keeps_its_status(rig, call):
    site = await rig.start(stepping=True)
    calling = asyncio.create_task(call([site.url], ASK))
    await eventually(lambda: site.core.jobs)
    site.api_server.streams.failed(site.core.last, EngineFailure(400, "engine_rejected", "No."))
    with pytest.raises(openai.BadRequestError) as raised:
        await calling
    assert raised.value.code == "engine_rejected"


async def test_the_id_of_part_of_a_stream_does_not_fetch_the_rest_as_a_whole_reply(site):
    event_id = (await site.run(completion())).marks[1][0]
    heard = await site.open(completion(stream=False), x_resumable_whole="1", last_event_id=event_id)
    assert (heard.response.status_code, heard.response.json()["error"]["param"]) == (400, "stream")


@both_clients
async def test_a_stream_that_is_cut_just_after_its_headers_keeps_its_id_and_its_role(proxy, call):
    proxy.cut_first_answer(b"id: ")
    chunks = await call([proxy.url], CHAT | {"stream": True})
    assert (proxy.request_ids, proxy.posts) == ({chunks[-1].id.encode()}, 2)
    assert [role for chunk in chunks if (role := chunk.choices[0].delta.role)] == ["assistant"]


@both_clients
@pytest.mark.parametrize("stream", [True, False])
async def test_a_proxy_may_compress_a_reply_and_change_its_line_ends(proxy, call, stream):
    async def compress(head, far, near):
        events = b""
        while size := int(await far.readline(), 16):
            events += (await far.readexactly(size + 2))[:-2]
        head = head.replace(b"Transfer-Encoding: chunked", b"Content-Encoding: gzip")
        near.write(head + gzip.compress(events.replace(b"\n", b"\r\n")))

    proxy.answer = compress
    headers = {"X-Deadline-Ms": "10000"}
    assert text_of(await call([proxy.url], ASK | {"stream": stream, "extra_headers": headers})) == REPLY
    assert proxy.posts == 1


@both_clients
async def test_a_stream_with_no_ids_raises_when_it_breaks_and_is_not_sent_again(proxy, call):
    proxy.on_request = lambda head, body: re.sub(rb"(?i)x-resumable: .*\n", b"", head) + body
    proxy.cut_first_answer(b'"finish_reason":"length"')
    with pytest.raises(openai.APIError):
        await call([proxy.url], ASK | {"stream": True})
    assert proxy.posts == 1


@pytest.mark.parametrize("closed", ["stream", "client"])
async def test_a_stream_that_the_application_closes_is_not_resumed(rig, closed):
    first, other = await rig.start("a", stepping=True), await rig.start("b")
    async with connect_async([first.url, other.url], "ada", PATIENT) as client:
        stream = await client.completions.create(stream=True, **ASK)
        with pytest.raises(openai.APIConnectionError):
            async for _ in stream:
                closing = asyncio.create_task((stream if closed == "stream" else client).close())
        await closing
    await eventually(lambda: not first.core.jobs)
    assert not other.core.last


@pytest.mark.parametrize("closed", ["stream", "client"])
async def test_nor_is_one_that_a_blocking_application_closes(rig, closed):
    first, other = await rig.start("a", stepping=True), await rig.start("b")

    def read():
        with connect([first.url, other.url], "ada", PATIENT) as client:
            for _ in (stream := client.completions.create(stream=True, **ASK)):
                (stream if closed == "stream" else client).close()

    with pytest.raises(openai.APIConnectionError):
        await asyncio.to_thread(read)
    await eventually(lambda: not first.core.jobs)
    assert not other.core.last


@both_clients
@pytest.mark.parametrize("status", [502, 504])
async def test_a_request_goes_past_a_proxy_whose_schedulers_are_down(rig, proxy, call, status):
    async def refuse(head, far, near):
        near.write(b"HTTP/1.1 %d Down\r\nContent-Type: text/html\r\nContent-Length: 0\r\n\r\n" % status)

    async def refuse_all(head, far, near):
        await (refuse(head, far, near) if proxy.posts else Proxy.pass_on(proxy, head, far, near))

    proxy.answer, proxy.pass_on = refuse, refuse_all
    urls = [proxy.url, (await rig.start("b")).url]
    assert text_of(await call(urls, ASK | {"stream": True}, max_retries=0)) == REPLY


@both_clients
@pytest.mark.parametrize(("prompt", "retries"), [([1, 2, 3], 0), ([[1, 2, 3]] * 2, 2)])
async def test_a_proxys_own_503_does_not_fail_a_call_with_a_short_deadline(proxy, call, prompt, retries):
    async def refuse_once(head, far, near):
        proxy.answer = proxy.pass_on
        near.write(b"HTTP/1.1 503 Reset\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")

    proxy.answer = refuse_once
    ask = ASK | {"prompt": prompt, "extra_headers": {"X-Deadline-Ms": "8000"}}
    (reply,) = await call([proxy.url], ask, max_retries=retries)
    assert reply.choices[0].text == REPLY


@pytest.mark.parametrize(("header", "posts"), [(b"Retry-After: 1", 2), (b"Server: any", 6)])
async def test_a_proxy_that_sheds_load_is_not_asked_again_and_again(proxy, header, posts):
    async def shed(head, far, near):
        near.write(b"HTTP/1.1 503 Busy\r\n%b\r\nContent-Length: 0\r\nConnection: close\r\n\r\n" % header)

    proxy.answer = shed
    with pytest.raises(openai.InternalServerError):
        await call_async([proxy.url], ASK, max_retries=1)
    assert 2 <= proxy.posts <= posts


@both_clients
@pytest.mark.parametrize("wait", ["for a whole reply", "at admission", "for a scheduler"])
async def test_the_timeout_of_the_sdk_ends_a_wait(rig, call, wait):
    site = await rig.start(stepping=True)
    if wait == "at admission":
        site.core.submit = lambda request: None
    ask = ASK | {"stream": wait != "for a whole reply", "extra_headers": {"X-Deadline-Ms": "15000"}}
    began_s = time.monotonic()
    calling = asyncio.create_task(call([site.url], ask, ClientTimeouts(), timeout=1, max_retries=0))
    if wait == "for a scheduler":
        await eventually(lambda: site.core.jobs)
        await asyncio.sleep(0.1)
        rig.kill(site)
    with pytest.raises(openai.APITimeoutError):
        await calling
    assert time.monotonic() - began_s < 10
    await eventually(lambda: not site.api_server.streams.open)


@both_clients
async def test_the_sdk_is_not_left_to_sleep_through_the_deadline_before_a_retry(rig, call, monkeypatch):
    """What is watched is how long it would sleep, since a busy machine can make anything late."""

    def longest_backoff_s(client, remaining_retries, *_):
        due_s.append(time.monotonic() + min(0.5 * 2 ** (20 - remaining_retries), 8))
        return 0.0

    monkeypatch.setattr(openai._base_client.BaseClient, "_calculate_retry_timeout", longest_backoff_s)
    site, due_s, began_s = await rig.start(stepping=True), [], []
    monkeypatch.setattr(site.api_server, "_is_wanted", lambda *_: began_s.append(time.monotonic()) or True)
    with pytest.raises(openai.APIError):
        await call([site.url], ASK | {"extra_headers": {"X-Deadline-Ms": "7000"}}, timeout=1, max_retries=20)
    assert due_s and max(due_s) < began_s[0] + 7.5


def flex_ask(deadline_ms):
    body, headers = ASK["extra_body"] | {"service_tier": "flex"}, {"X-Deadline-Ms": str(deadline_ms)}
    return ASK | {"stream": True, "extra_body": body, "extra_headers": headers}


@both_clients
async def test_a_call_that_is_deferred_behind_a_proxy_is_not_sent_again_and_again(proxy, call):
    core, waiting = proxy.site.core, []
    submit, core.submit = core.submit, waiting.append
    calling = asyncio.create_task(call([proxy.url], flex_ask(3_600_000), ClientTimeouts()))
    await eventually(lambda: waiting)
    await asyncio.sleep(2.5)
    core.submit = submit
    submit(waiting[-1])
    assert (text_of(await calling), len(waiting)) == (REPLY, 1)


@pytest.mark.parametrize(("deadline_ms", "is_deferrable"), [(900_000, True), (899_000, False)])
async def test_a_later_try_of_a_call_may_be_deferred_if_its_first_could(site, deadline_ms, is_deferrable):
    site.core.refusal = Refusal.BUSY
    with pytest.raises(openai.RateLimitError):
        await call_async([site.url], flex_ask(deadline_ms), max_retries=1)
    assert site.core.last.is_deferrable == is_deferrable


AFTER_MAIN = """
import json, sys, threading, openai.resources
from lanternfall.client import connect

def work():
    threading.main_thread().join()
    print(client.completions.create(**json.loads(sys.argv[1])).choices[0].text, end="")

client = connect(sys.argv[2:], "ada")
threading.Thread(target=work).start()
"""


@pytest.mark.skipif(sys.version_info[:2] == (3, 12), reason="some of its releases start no thread by then")
async def test_the_blocking_client_works_on_after_the_main_thread_has_returned(rig):
    urls = [(await rig.start(name)).url for name in "ab"]
    command = [sys.executable, "-c", AFTER_MAIN, json.dumps(ASK), *urls]
    ran = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=120)
    assert ran.stdout == REPLY, ran.stderr


@both_clients
async def test_a_stream_that_flows_outlasts_the_timeout_of_the_sdk(rig, call):
    site = await rig.start(stepping=True)
    calling = asyncio.create_task(call([site.url], ASK | {"stream": True}, timeout=2, max_retries=0))
    await asyncio.sleep(2.5)
    while site.core.jobs:
        site.core.emit(7)
    assert text_of(await calling) == REPLY


@both_clients
async def test_a_stream_resumes_where_there_are_pods_if_it_can(rig, call):
    first, podless, well = await rig.start("a", stepping=True), await rig.start("b"), await rig.start("c")
    podless.core.refusal = Refusal.NO_PODS
    calling = asyncio.create_task(call([first.url, podless.url, well.url], ASK | {"stream": True}))
    await eventually(lambda: first.core.jobs)
    rig.kill(first)
    assert text_of(await calling) == REPLY and not podless.core.last


@both_clients
@pytest.mark.parametrize("has_room", [True, False])
async def test_a_reply_that_is_too_long_for_a_header_is_sent_back_if_there_is_room(proxy, call, has_room):
    def limit(head, body):
        return head + body if has_room or len(body) < 1000 else head + b"!" * len(body)

    async def cut(head, far, near):
        proxy.answer, proxy.on_request = proxy.pass_on, limit
        near.write(head + b"".join([await far.readuntil(b"\n\n") for _ in range(300)]))

    proxy.answer = cut
    chunks = await call([proxy.url], ASK | {"stream": True, "max_tokens": 2500})
    resume = proxy.site.core.last.resume
    assert text_of(chunks) == TOKENIZER.decode(expected([1, 2, 3], 2500))
    assert resume.position > 2000 and len(resume.tokens) == has_room * resume.position * TOKEN_BYTES


async def swallow(head, far, near):
    await far.read()


@both_clients
async def test_a_resume_outlasts_a_proxy_that_gives_it_to_a_frozen_scheduler_again_and_again(proxy, call):
    async def freeze(head, far, near):
        if proxy.posts == 1:
            near.write(head)
        elif proxy.posts > 10:
            await proxy.pass_on(head, far, near)
        else:
            await asyncio.sleep(60)

    proxy.answer, timeouts = freeze, ClientTimeouts(silence_s=100, admission_s=0.2, outage_s=15)
    assert text_of(await call([proxy.url], ASK | {"stream": True}, timeouts)) == REPLY


@both_clients
async def test_a_resume_that_is_always_slow_to_be_answered_is_still_waited_for(proxy, call):
    async def delay(head, far, near):
        if proxy.posts == 1:
            near.write(head)
        else:
            await asyncio.sleep(0.5)
            await proxy.pass_on(head, far, near)

    proxy.answer, timeouts = delay, ClientTimeouts(silence_s=100, admission_s=0.2)
    assert text_of(await call([proxy.url], ASK | {"stream": True}, timeouts)) == REPLY


@both_clients
async def test_each_try_says_how_many_went_unanswered(proxy, call):
    async def swallow_twice(head, far, near):
        await (swallow if proxy.posts < 3 else proxy.pass_on)(head, far, near)

    counts, proxy.answer = [], swallow_twice
    proxy.on_request = lambda head, body: (
        counts.extend(re.findall(rb"(?i)x-sent-before: (\d+)", head)) or head + body
    )
    await call([proxy.url], ASK | {"stream": True})
    assert counts == [b"1", b"2"]


@both_clients
async def test_a_whole_reply_outwaits_a_proxy_that_passes_on_only_the_headers_until_the_end(proxy, call):
    async def buffer(head, far, near):
        near.write(head)
        await asyncio.sleep(2)
        near.write(await far.read())

    proxy.answer = buffer
    timeouts = ClientTimeouts(silence_s=0.1, admission_s=100)
    assert text_of(await call([proxy.url], ASK, timeouts, max_retries=0)) == REPLY
    assert proxy.posts <= 2


@pytest.mark.parametrize("stream", [True, False])
@pytest.mark.parametrize("first_prompt", [ASK["prompt"], [4, 5]])
async def test_a_retry_count_that_a_gateway_passes_on_resumes_no_earlier_call(site, stream, first_prompt):
    ask = ASK | {"stream": stream}
    first = await call_async([site.url], ask | {"prompt": first_prompt})
    second = await call_async([site.url], ask | {"extra_headers": {"x-stainless-retry-count": "1"}})
    assert text_of(second) == REPLY and second[0].id != first[0].id


@pytest.mark.parametrize("headers", [{"X-May-Defer": "1"}, {"X-Deadline-Ms": "900000"}])
def test_behind_a_proxy_a_stream_that_may_be_deferred_is_given_a_minute(headers):
    body, endpoints = {"stream": True, "service_tier": "flex"}, Endpoints.of(["http://a"], Random(0))
    request = httpx2.Request("POST", "http://a/v1/completions", json=body, headers=headers)
    sdk_call = SdkCall(request, ClientState(endpoints, ClientTimeouts()))
    assert sdk_call.next_request(*endpoints.all).extensions["timeout"]["read"] == 60


@pytest.mark.parametrize(
    ("status_s", "end_s", "waits_s"), [(0.1, 3, [9.6, 590]), (3, 3.1, [600, 590]), (3, 5, [600, 590])]
)
def test_a_whole_reply_is_sent_again_if_its_proxy_is_known_to_pass_on_a_status_at_once(
    monkeypatch, status_s, end_s, waits_s
):
    def start(headers=None):
        return SdkCall(
            httpx2.Request("POST", "http://a/v1/completions", json={"prompt": "Hi"}, headers=headers), shared
        )

    now_s, endpoints = 0.0, Endpoints.of(["http://a"], Random(0))
    set_clients_clock(monkeypatch, lambda: now_s)
    shared, (endpoint,) = ClientState(endpoints, ClientTimeouts()), endpoints.all
    endpoint.sends_early_heartbeats = False
    earlier = start()
    now_s = status_s
    earlier.takes(httpx2.Response(200, headers={"Content-Type": "text/event-stream"}))
    now_s = end_s
    earlier.sift(b": keep-alive\n")
    sdk_call = start()
    for wait_s in waits_s:
        assert sdk_call.next_request(endpoint).extensions["timeout"]["read"] == pytest.approx(wait_s, abs=0.1)
        now_s += 10
        sdk_call.move_on(httpx2.ReadTimeout("silent"))
    hurried = start({"X-Deadline-Ms": "20000"})  # Its upload may be slow, and it has no time to lose.
    assert hurried.next_request(endpoint).extensions["timeout"]["read"] == pytest.approx(20, abs=0.1)


@pytest.mark.xfail(strict=True, raises=openai.APIStatusError, reason="This proxy may hold answers back")
async def test_a_whole_reply_leaves_a_scheduler_that_freezes_behind_a_proxy_before_it_accepts(proxy):
    async def freeze(head, far, near):
        proxy.answer = proxy.pass_on
        await asyncio.sleep(60)

    proxy.answer = freeze
    await call_async([proxy.url], ASK | {"extra_headers": {"X-Deadline-Ms": "3000"}}, ClientTimeouts())
