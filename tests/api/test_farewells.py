"""A program or a front that exits first stops the replies that it has left."""

import asyncio
from contextlib import suppress

import anthropic
import httpx2
import openai
import pytest

from lanternfall.client import AsyncResumingTransport, ResumingTransport, transports
from lanternfall.client.sdk_call import SdkCall
from lanternfall.front.server import Front
from lanternfall.front.upstream import Schedulers
from tests.api.rig import Site, completion
from tests.api.test_front import PATIENT

URL, ASK = "http://127.0.0.1:1", {"model": "lanternfall", "prompt": "Hi"}
ACCEPTED = {"content-type": "text/event-stream", "x-resume-from": "id"}
pytestmark = pytest.mark.filterwarnings("ignore:deprecated")  # The SDK's `completions`.


@pytest.fixture
def timing_out(monkeypatch):
    """A call times out as soon as its answer has ended, and its farewell would wait for an hour."""

    def time_out(*_, **__):
        raise httpx2.ReadTimeout("the SDK's timeout has passed")

    monkeypatch.setattr(SdkCall, "move_on", time_out)
    monkeypatch.setattr(transports, "_RETRY_SLACK_S", 3600)
    monkeypatch.setattr(transports, "_FAREWELLS_S", 60)


def blocking_client(methods):
    def answer(request):
        methods.append(request.method)
        return httpx2.Response(200, headers=ACCEPTED, content=b": keep-alive\n\n")

    transport = ResumingTransport([URL], inner=httpx2.MockTransport(answer))
    transport._connects_in_time = True
    return httpx2.Client(transport=transport)


def test_a_blocking_program_that_exits_after_a_timeout(timing_out, monkeypatch):
    monkeypatch.setattr(transports, "_owing", set())
    client = openai.OpenAI(
        base_url=URL, api_key="ada", max_retries=0, http_client=blocking_client(methods := [])
    )
    with pytest.raises(openai.APITimeoutError):
        client.completions.create(**ASK)
    assert "DELETE" not in methods
    transports._say_owed_farewells()
    assert methods.count("DELETE") == 1


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_loop_that_ends_after_a_timeout_or_a_cancellation(timing_out, is_cancelled):
    async def events():
        yield b": keep-alive\n\n"
        if is_cancelled:
            calls[0].cancel()
            await asyncio.Future()

    async def answer(request):
        for _ in range(20 if request.method == "DELETE" else 0):
            await asyncio.sleep(0)
        methods.append(request.method)
        return httpx2.Response(200, headers=ACCEPTED, content=events() if request.method == "POST" else b"")

    async def main():
        http = httpx2.AsyncClient(
            transport=AsyncResumingTransport([URL], PATIENT, httpx2.MockTransport(answer))
        )
        client = openai.AsyncOpenAI(base_url=URL, api_key="ada", max_retries=0, http_client=http)
        calls.append(asyncio.create_task(client.completions.create(**ASK)))
        with suppress(openai.APITimeoutError, asyncio.CancelledError):
            await calls[0]

    methods, calls = [], []
    with asyncio.Runner(loop_factory=asyncio.new_event_loop) as runner:
        runner.run(main())
    assert "DELETE" in methods


async def test_a_front_that_is_stopped(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.front.upstream._TELL_S", 60)
    site, stopped = await rig.start(stepping=True), []
    site.core.stop_left_attempts = stopped.append
    front = Front(Schedulers([[site.url]], httpx2.create_ssl_context(), PATIENT))
    heard = await Site(None, None, await front.start("127.0.0.1", 0), rig.http).open(
        completion(), x_resumable="0"
    )
    await front.drain(lambda: 0)
    assert stopped == [heard.id]


def test_anthropics_sdk_is_not_left_to_retry_past_the_deadline(timing_out, monkeypatch):
    monkeypatch.setattr("lanternfall.client.sdk_call._FIRST_SDK_BACKOFF_S", 1000)
    monkeypatch.setattr("lanternfall.client.sdk_call._MAX_SDK_BACKOFF_S", 1000)
    with (
        blocking_client(methods := []) as http,
        pytest.raises(anthropic.APIStatusError, match="X-Deadline-Ms"),
    ):
        client = anthropic.Anthropic(base_url=URL, api_key="ada", http_client=http)
        client.messages.create(
            model="lanternfall", max_tokens=5, messages=[{"role": "user", "content": "Hi"}]
        )
    assert methods.count("POST") == 1
