"""What the SDK would do around our transport: its retries, its own hosts and its waits without end."""

import sys
import threading

import httpx2
import openai
import pytest

from lanternfall.client import ResumingTransport
from lanternfall.client.requests import Ask
from lanternfall.client.sdk_call import SdkCall
from lanternfall.client.turns import MAX_RESUMES_IN_FLIGHT, Turns, take_turn_blocking

URL = "http://scheduler.test"
ASK = {"model": "lanternfall", "prompt": "private"}


def client_of(answer):
    transport = ResumingTransport([URL], inner=httpx2.MockTransport(answer))
    transport._connects_in_time = True  # So that no name is looked up.
    return openai.OpenAI(base_url=f"{URL}/v1", api_key="ada", http_client=httpx2.Client(transport=transport))


@pytest.mark.parametrize(
    ("header", "may_retry"),
    [
        ({"retry-after": "100"}, False),
        ({"retry-after-ms": "100000"}, False),
        ({"retry-after": "Fri, 01 Jan 2100 00:00:00 GMT"}, False),
        ({"retry-after": "2"}, True),
    ],
)
def test_the_sdk_is_not_left_to_sleep_through_the_deadline(header, may_retry):
    with client_of(lambda _: httpx2.Response(429, headers=header)) as client:
        with pytest.raises(openai.RateLimitError) as caught:
            client.with_options(max_retries=0).completions.create(
                **ASK, extra_headers={"X-Deadline-Ms": "90000"}
            )
        assert ("x-should-retry" not in caught.value.response.headers) == may_retry


def test_its_choice_of_a_geography_is_refused_before_anything_is_sent():
    with client_of(pytest.fail) as client, pytest.raises(openai.BadRequestError, match="inference_geo"):
        client.with_options(data_residency="eu").completions.create(**ASK)


@pytest.mark.parametrize("then", ["time passes", "another call", "the client is closed"])
@pytest.mark.parametrize("retries", [0, 1])
def test_a_call_that_has_timed_out_is_stopped_once_the_sdk_no_longer_retries_it(then, retries, monkeypatch):
    def answer(request):
        if request.method == "DELETE":
            stopped.set()
        if request.method != "POST":
            return httpx2.Response(200)
        posts.append(stopped.is_set())
        headers = {"content-type": "text/event-stream", "x-resume-from": "id"}
        return httpx2.Response(200, headers=headers, content=b": keep-alive\n\n")

    def time_out(*_, **__):
        raise httpx2.ReadTimeout("the SDK's timeout has passed")

    stopped, posts, timers = threading.Event(), [], []
    monkeypatch.setattr(SdkCall, "move_on", time_out)
    monkeypatch.setattr(ResumingTransport, "_call_later", lambda _, seconds, act: timers.append(act))
    with client_of(answer) as client:
        with pytest.raises(openai.APITimeoutError):
            client.with_options(max_retries=retries).completions.create(**ASK)
        assert posts == [False] * (1 + retries)
        assert not any(act().result() for act in timers[:-1]) and not stopped.is_set()
        if then == "time passes":
            timers[-1]()
        elif then == "another call":
            client.get("/models", cast_to=httpx2.Response)
        else:
            client.close()
        assert stopped.wait(60)


def test_a_resume_with_no_deadline_can_wait_for_its_turn():
    turns = Turns()
    ahead = [turns.ask(0, 0, lambda: None) for _ in range(MAX_RESUMES_IN_FLIGHT)]
    (timer := threading.Timer(0.05, turns.leave, (ahead[0], 0))).start()
    allowed_s = Ask.for_reply({b"x-deadline-ms": b"%d" % sys.maxsize}, b"", {}).allowed_s
    assert allowed_s > 30 * 366 * 86400 and take_turn_blocking(turns, allowed_s, allowed_s)
    timer.join()


@pytest.mark.parametrize(
    ("stream", "is_streamed"), [(1.0, True), (1, True), ("true", True), (0.0, False), (None, False)]
)
def test_our_client_reads_stream_as_a_scheduler_does(stream, is_streamed):
    assert Ask.for_reply({}, b"", {"stream": stream}).is_streamed is is_streamed
