import asyncio
import json
import socket
import ssl
import sys
import threading
import time
from contextlib import suppress
from types import SimpleNamespace

import openai
import pytest
from msgspec import structs

from lanternfall.api.http import connection as http
from lanternfall.cluster.local.up import tls_from
from lanternfall.dashboard.text import print_request
from lanternfall.protocol.reply import Ending, Refusal
from tests.api.rig import FLEET, PLACEMENT, TOKENIZER, completion, eventually, expected
from tests.engine.vllm.agents import CALL, HISTORY, TOOLS

pytestmark = pytest.mark.filterwarnings("ignore:deprecated")  # The SDK's `completions`.

HELLO = [{"role": "user", "content": "Hello"}]


def sdk(site, key="ada"):
    return openai.AsyncOpenAI(base_url=f"{site.url}/v1", api_key=key, max_retries=0, http_client=site.http)


async def dial(site):
    return await asyncio.open_connection("127.0.0.1", int(site.url.rpartition(":")[2]))


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux says how long a request lay unread")
@pytest.mark.parametrize(("allowed_s", "padding"), [(9, 0), (9, 250_000), (600, 0)])
async def test_time_spent_unread_at_a_frozen_scheduler_comes_out_of_the_deadline(site, allowed_s, padding):
    """And not out of the margin before it."""
    body = json.dumps(completion()).encode() + b" " * padding
    head = "POST /v1/completions HTTP/1.1\r\nAuthorization: Bearer ada\r\nX-Resumable: 1\r\n"
    head += f"X-Deadline-Ms: {1000 * allowed_s}\r\n"
    reader, writer = await asyncio.open_connection(*site.url.removeprefix("http://").split(":"))
    writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
    sent_s = time.monotonic()
    time.sleep(0.5)  # The server shares this loop.
    assert b"200" in await reader.readline()
    writer.close()
    request = site.core.last
    assert request.deadline_s < sent_s + allowed_s + 0.05 and request.allowed_s == allowed_s


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux says how long a request lay unread")
async def test_so_does_the_time_of_a_request_that_came_with_the_end_of_a_handshake(rig, tmp_path):
    tls, incoming, outgoing = tls_from(tmp_path / "tls", []), ssl.MemoryBIO(), ssl.MemoryBIO()
    site = await rig.start(ssl=tls.for_http)
    client = tls.dialling.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")
    reader, writer = await dial(site)
    while True:
        with suppress(ssl.SSLWantReadError):
            client.do_handshake()
            break
        writer.write(outgoing.read())
        incoming.write(await reader.read(65536))
    body = json.dumps(completion()).encode()
    head = "POST /v1/completions HTTP/1.1\r\nAuthorization: Bearer ada\r\nX-Deadline-Ms: 60000\r\n"
    client.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
    writer.write(outgoing.read())
    sent_s = time.monotonic()
    time.sleep(0.5)
    await eventually(lambda: site.core.last)
    writer.close()
    assert site.core.last.deadline_s < sent_s + 60.05


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux says how long a request lay unread")
async def test_a_request_whose_time_went_by_unread_is_refused(site):
    body = json.dumps(completion()).encode()
    head = "POST /v1/completions HTTP/1.1\r\nAuthorization: Bearer ada\r\nX-Deadline-Ms: 200\r\n"
    reader, writer = await asyncio.open_connection(*site.url.removeprefix("http://").split(":"))
    writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
    time.sleep(0.5)
    assert b"429" in await reader.readline() and not site.core.last
    writer.close()


@pytest.mark.parametrize(
    ("stream", "resumable", "margin_s"), [(True, "1", 0.84), (True, "0", 0.3), (False, "1", 0.3)]
)
async def test_time_is_kept_for_another_scheduler_only_if_the_client_can_resume(
    site, stream, resumable, margin_s
):
    await site.run(completion(stream=stream), x_resumable=resumable, x_deadline_ms="2000")
    assert site.core.last.deadline_s - site.core.last.give_up_s == pytest.approx(margin_s)


async def test_the_sdk_gets_the_reference_reply_in_all_four_forms(site):
    client, ask = sdk(site), {"model": "lanternfall", "max_tokens": 30, "extra_body": {"ignore_eos": True}}
    prompt = (await site.http.post(f"{site.url}/tokenize", json={"messages": HELLO})).json()["tokens"]
    wanted = TOKENIZER.decode(expected(prompt, 30))

    whole = await client.chat.completions.create(messages=HELLO, temperature=0.7, seed=1, user="x", **ask)
    assert (whole.choices[0].message.content, whole.choices[0].finish_reason) == (wanted, "length")
    assert (whole.usage.prompt_tokens, whole.usage.prompt_tokens_details.cached_tokens) == (len(prompt), 2)
    parts = [{"role": "user", "content": [{"type": "text", "text": "Hello"}]}]
    async with client.chat.completions.stream(
        messages=parts, stream_options={"include_usage": True}, **ask
    ) as s:
        async for _ in s:
            pass
    added_up = s.current_completion_snapshot
    assert (added_up.choices[0].message.content, added_up.usage.completion_tokens) == (wanted, 30)
    assert (await client.completions.create(prompt=prompt, **ask)).choices[0].text == wanted
    chunks = await client.completions.create(prompt=TOKENIZER.decode(prompt), stream=True, **ask)
    assert "".join([chunk.choices[0].text async for chunk in chunks]) == wanted
    assert [model.id async for model in client.models.list()] == ["lanternfall"]
    metrics = (await site.http.get(f"{site.url}/metrics")).text
    assert 'vllm:generation_tokens_total{model_name="lanternfall"} 120.0' in metrics


async def test_the_sdk_finds_a_model_whose_name_has_a_slash(rig, monkeypatch):
    monkeypatch.setitem(rig.start.__globals__, "FLEET", structs.replace(FLEET, model="maker/My-Model"))
    assert (await sdk(await rig.start()).models.retrieve("maker/My-Model")).id == "maker/My-Model"


BAD = [
    ({"prompt": [1, 2, 10**6]}, "prompt[2]"),
    ({"prompt": [-1]}, "prompt[0]"),
    ({"prompt": [1, True]}, "prompt[1]"),
    ({"prompt": ""}, "prompt"),
    ({"prompt": None}, "prompt"),
    ({"prompt": 5}, "prompt"),
    ({"prompt": ["a"] * 129}, "prompt"),
    ({"prompt": [1] * 128_000}, "prompt"),
    ({"max_tokens": 127_998}, "max_tokens"),
    ({"max_tokens": 0}, "max_tokens"),
    ({"max_completion_tokens": "seven"}, "max_completion_tokens"),
    ({"messages": []}, "messages"),
    ({"messages": [{"content": "x"}]}, "messages[0].role"),
    ({"messages": [{"role": "user"}]}, "messages[0].content"),
    ({"messages": [{"role": "user", "content": [{"type": "image_url"}]}]}, "messages[0].content[0].type"),
    ({"n": 2}, "n"),
    ({"logprobs": True}, "logprobs"),
    ({"logprobs": 0}, "logprobs"),
    ({"skip_special_tokens": False}, "skip_special_tokens"),
    ({"priority": -1}, "priority"),
    ({"kv_transfer_params": {"do_remote_decode": True}}, "kv_transfer_params"),
    ({"messages": [{"role": "assistant", "function_call": {"name": "f"}}]}, "messages[0].function_call.name"),
    ({"tools": [{"type": "function"}]}, "tools"),
    ({"response_format": {"type": "json_object"}}, "response_format"),
    ({"min_tokens": 5, "ignore_eos": False}, "min_tokens"),
    ({"stop": ["x", ""]}, "stop[1]"),
    ({"temperature": 3}, "temperature"),
    ({"service_tier": "gold"}, "service_tier"),
    ({"model": "gpt"}, "model"),
]


async def test_bad_input_is_refused_by_the_name_of_its_field(site):
    for fields, name in BAD:
        response = (await site.open(completion() | fields)).response
        error = response.json()["error"]
        assert (response.status_code, error["param"]) == (404 if name == "model" else 400, name)
        assert name in error["message"]
    for value in ("0", "soon", "nan", "inf", "-5"):
        response = (await site.open(completion(), x_deadline_ms=value)).response
        assert response.json()["error"]["param"] == "X-Deadline-Ms"
    assert site.core.last is None


async def test_a_field_of_another_route_is_refused(site):
    chat, key = {"messages": [{"role": "user", "content": "Hello"}]}, {"Authorization": "Bearer ada"}
    for path, fields, name in (
        ("/v1/completions", chat, "messages"),
        ("/v1/completions", {"add_generation_prompt": False}, "add_generation_prompt"),
        ("/v1/completions", {"return_token_strs": True}, "return_token_strs"),
        ("/v1/chat/completions", chat, "prompt"),
        ("/tokenize", chat, "prompt"),
    ):
        response = await site.http.post(site.url + path, json=completion() | fields, headers=key)
        assert (response.status_code, response.json()["error"]["param"]) == (400, name)


@pytest.mark.parametrize("days", [2, 100, 10**11])
async def test_a_long_deadline_is_not_cut_short_even_by_a_resume(site, days):
    allowed_s, is_endless = days * 24 * 3600, days > 30 * 365
    heard = await site.run(completion(), x_deadline_ms=str(1000 * allowed_s))
    requests = [site.core.last]
    await site.run(completion(), last_event_id=heard.marks[1][0])
    for request in (*requests, site.core.last):
        assert request.allowed_s == pytest.approx(min(days, 31 * 365) * 24 * 3600, abs=30)
    answer = (await site.look_up(heard.id)).json()
    assert answer["deadline"] == (
        None if is_endless else pytest.approx(answer["created"] + allowed_s, abs=30)
    )


async def test_simulated_pods_take_tools_and_their_history_as_part_of_the_prompt(site):
    async def prompt_of(messages, **more):
        assert (
            await site.run({"messages": messages, "max_tokens": 2, "stream": True} | more)
        ).ending == "length"
        return TOKENIZER.detokenizer.text(memoryview(bytes(site.core.last.tokens)).cast("I"))

    first, later = await prompt_of(HISTORY[:1], tools=TOOLS), await prompt_of(HISTORY, tools=TOOLS)
    assert later.startswith(first) and "Is it <wet>?" in first and "<wet>" not in await prompt_of(HISTORY)
    assert json.dumps(CALL["function"]["arguments"], ensure_ascii=False) in later
    forced = await site.open({"messages": HISTORY, "tools": TOOLS, "tool_choice": "required"})
    assert forced.response.json()["error"]["param"] == "tool_choice"


async def test_what_benchmarks_send_reaches_the_core(site):
    harmless = {
        "n": 1,
        "stop": None,
        "logprobs": None,
        "tools": [],
        "no_stop_trim": False,
        "bootstrap_room": 5,
    }
    wishes = {"max_completion_tokens": 9, "min_tokens": 9, "ignore_eos": False, "service_tier": "flex"}
    usage = {"stream_options": {"include_usage": True, "continuous_usage_stats": True}}
    heard = await site.run(completion(**harmless, **wishes, **usage), x_deadline_ms="5000")
    request = site.core.last
    assert (request.max_tokens, request.ignore_eos, request.flex) == (9, True, True)
    assert request.deadline_s - request.arrived_s == pytest.approx(5)
    assert (heard.events[-2]["choices"], heard.events[-2]["usage"]["total_tokens"]) == ([], 12)
    assert [event["usage"]["completion_tokens"] for event in heard.events[:-1]] == [0, 7, 9, 9, 9]
    assert (await site.run(completion(sim_output_tokens=4))).ending == "stop"


async def test_refusals_come_before_the_200_and_spread_the_retries(site):
    for site.core.refusal, status in ((Refusal.BUSY, 429), (Refusal.NO_PODS, 503)):
        responses = [(await site.open(completion())).response for _ in range(20)]
        assert {response.status_code for response in responses} == {status}
        assert len({int(response.headers["retry-after"]) for response in responses}) > 1
    assert not site.api_server.streams.open


async def test_keys_limits_and_cache_domains(rig):
    site = await rig.start(stepping=True)

    async def status(key):
        return (await site.open(completion(), key)).response.status_code

    async def root(key, **fields):
        await site.open(completion(**fields), key)
        return site.core.last.root

    assert [await status(key) for key in ("eve", "slow", "slow")] == [401, 200, 429]
    first = await site.open(completion(), "narrow")
    assert await status("narrow") == 429
    assert (
        await site.open(completion(), "narrow", last_event_id=(await first.until(_begun)).marks[0][0])
    ).id == first.id
    apart = [await root("ada"), await root("bob"), await root("ada", cache_salt="x"), await root("twin-1")]
    assert len(set(apart)) == 4
    assert await root("twin-2") == apart[-1]


def _begun(heard):
    return heard.marks


async def test_a_stop_string_across_tokens_is_never_shown_and_frees_the_pod(rig):
    site, reply = await rig.start(stepping=True), expected([1, 2, 3], 20)
    before, after = TOKENIZER.decode(reply[:5]), TOKENIZER.decode(reply[5:])
    heard = await site.open(completion(stop=before[-2:] + after[:2]))
    for _ in range(6):
        site.core.emit(1)
    await heard.until()
    assert (heard.text, heard.tokens, heard.ending, site.core.jobs) == (before[:-2], reply[:6], "stop", {})


async def test_a_long_prompt_is_tokenised_aside_while_other_requests_go_on(site, monkeypatch):
    encoder = TOKENIZER.encoder
    prompt, encode, may_finish = expected([7], 60_000), encoder.encode, threading.Event()
    monkeypatch.setattr(encoder, "encode", lambda text, **_: may_finish.wait(30) and encode(text))
    long = asyncio.create_task(site.run(completion(prompt=TOKENIZER.decode(prompt))))
    await eventually(lambda: site.api_server._task_pool.tasks)
    assert (await site.run(completion())).ending == "length" and not long.done()
    may_finish.set()
    assert (await long).tokens == expected(prompt, 20)


async def test_a_disconnect_cancels(rig):
    site = await rig.start(stepping=True)
    heard = await site.open(completion())
    assert site.core.jobs
    await heard.response.aclose()
    await eventually(lambda: not site.core.jobs and not site.api_server.streams.open)


async def test_keep_alives_do_not_upset_the_sdk_and_a_deadline_is_an_error(rig):
    site = await rig.start(stepping=True)
    chunks = await sdk(site).chat.completions.create(model="lanternfall", messages=HELLO, stream=True)
    request, watcher = site.core.last, await site.open(completion())
    await watcher.until(lambda heard: heard.raw.count(b": keep-alive\n") == 2)
    site.core.emit(1)
    site.core.end(request, Ending.DEADLINE)
    assert [(await anext(chunks)).choices[0].delta.role for _ in range(2)] == ["assistant", None]
    with pytest.raises(openai.APIError, match="X-Deadline-Ms"):
        await anext(chunks)


async def test_a_slow_reader_is_buffered_as_bare_tokens_and_still_gets_everything(rig):
    site = await rig.start(stepping=True)
    slow = await site.open(completion(60_000))
    connection = site.core.last.client.connection
    connection.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 65536)
    while site.core.jobs:
        site.core.emit(3)
        await asyncio.sleep(0)
        assert connection.transport.get_write_buffer_size() < 2 * http.CONGESTED_BYTES
    await eventually(lambda: connection.congested)  # It is not, for one turn, whenever the kernel makes room.
    assert connection.transport.get_write_buffer_size() < 2 * http.CONGESTED_BYTES
    site.core.stepping = False
    assert (await site.run(completion())).ending == "length"
    await slow.until()
    assert (slow.tokens, slow.ending) == (expected([1, 2, 3], 60_000), "length")


@pytest.mark.parametrize("stop", [None, "!"])
async def test_a_token_that_cannot_be_spelled_ends_its_own_stream_and_leaves_no_hole_in_another(
    rig, monkeypatch, stop
):
    monkeypatch.setattr(TOKENIZER.detokenizer, "_text_of", TOKENIZER.detokenizer.texts.__getitem__)  # A bug.
    site = await rig.start(stepping=True)
    spoiled = await site.open(completion(stop=stop))
    site.core.jobs[site.core.last].left[6] = TOKENIZER.vocabulary_size
    bystander = await site.open(completion(stop="!"))
    while site.core.jobs:
        with suppress(Exception):  # As the runtime does, for whatever a core's handler raises.
            site.core.emit(5)
    await asyncio.gather(spoiled.until(), bystander.until())
    assert (bystander.tokens, bystander.ending) == (expected([1, 2, 3], 20), "length")
    assert (spoiled.tokens, spoiled.ending) == (expected([1, 2, 3], 5), "internal_error")


async def test_a_write_that_raises_leaves_no_hole_in_any_stream(rig):
    site = await rig.start(stepping=True)
    first = await site.open(completion())
    sse_encoder = site.core.last.client.sse_encoder
    second = await site.open(completion())
    site.core.emit(5)
    sse_encoder.transport = SimpleNamespace(write=lambda chunk: 1 / 0, is_closing=bool)
    while site.core.jobs:
        with suppress(Exception):
            site.core.emit(10)
    for heard in await asyncio.gather(first.until(), second.until()):
        assert (heard.tokens, heard.ending) == (expected([1, 2, 3], 5), "internal_error")


async def test_a_drain_lets_short_streams_finish_and_sends_long_ones_elsewhere(rig):
    site, other = await rig.start(stepping=True), await rig.start("b")
    short, long = await site.open(completion(5)), await site.open(completion(20))
    draining = asyncio.create_task(site.api_server.drain(within_s=0.3))
    await asyncio.sleep(0)
    site.core.emit(5)
    assert [(await heard.until()).ending for heard in (short, long)] == ["length", "scheduler_draining"]
    await draining
    rest = await other.run(completion(20), last_event_id=long.marks[-1][0])
    assert long.tokens + rest.tokens == expected([1, 2, 3], 20)


POST = b"POST /v1/completions HTTP/1.%d\r\nAuthorization: Bearer ada\r\nX-Resumable: 1\r\n"
POST += b"Content-Length: %d\r\n\r\n%b"
BODY = b'{"prompt": "hi", "max_tokens": 3, "stream": true}'
ABUSE = {
    "garbage": (b"\x16\x03\x01\x02\x00", 400),
    "a header that never ends": (b"GET / HTTP/1.1\r\nX: " + b"x" * 400_000, 431),
    "too many headers": (b"GET / HTTP/1.1\r\n" + b"X: y\r\n" * 9000 + b"\r\n", 431),
    "too large a body": (POST % (1, 2**30, b" " * 5 * 2**20), 413),
    "a body that stops short": (POST % (1, 100, b"{"), 408),
    "nesting": (POST % (0, 100_000, b"[" * 100_000), 400),
}


@pytest.mark.parametrize(("sent", "status"), ABUSE.values(), ids=ABUSE)
async def test_abuse_gets_an_answer_and_is_shown_out(site, sent, status):
    reader, writer = await dial(site)
    writer.write(sent)
    if status == 408:
        await eventually(lambda: site.api_server.quotas.buffered_bytes.used)
        site.api_server.listener.sweep(float("inf"))
    answer = await reader.read()
    assert answer.startswith(b"HTTP/1.1 %d" % status) and b"X-Request-Id: " in answer
    writer.close()
    await eventually(lambda: not site.api_server.listener.connections)
    assert site.api_server.quotas.buffered_bytes.used == 0


async def test_pipelined_requests_and_old_proxies_are_served_and_idlers_are_not_kept(site):
    reader, writer = await dial(site)
    writer.write(POST % (1, len(BODY), BODY) * 2 + POST % (0, len(BODY), BODY))
    answer = await reader.read()
    assert answer.count(b"[DONE]\n\n\r\n0\r\n\r\n") == 2 and answer.endswith(b"}\n\ndata: [DONE]\n\n")
    writer.close()
    await eventually(lambda: not site.api_server.listener.connections)
    reader, writer = await dial(site)
    await eventually(lambda: site.api_server.listener.connections)
    site.api_server.listener.sweep(float("inf"))
    assert await reader.read() == b""
    writer.close()


async def test_a_stream_to_an_old_proxy_is_reset_if_its_scheduler_dies(rig):
    """In HTTP/1.0 a plain close is the end of the reply, and nginx would tell its client so."""
    site = await rig.start(stepping=True)
    reader, writer = await dial(site)
    writer.write(POST % (0, len(BODY), BODY))
    await reader.readuntil(b"data: ")
    rig.kill(site)
    with pytest.raises(ConnectionResetError):
        await reader.read()
    writer.close()


async def test_a_client_that_offers_http2_is_served_over_http1(site):
    offer = {"connection": "Upgrade, HTTP2-Settings", "upgrade": "h2c", "http2_settings": "AAMAAABk"}
    for _ in range(2):  # The second finds the connection still sound.
        assert (await site.run(completion(), **offer)).tokens == expected([1, 2, 3], 20)


async def test_an_offer_of_http2_leaves_a_query_as_it_is(site):
    headers = {"Authorization": "Bearer ada", "Connection": "Upgrade", "Upgrade": "h2c"}
    for query, status in ("tenant=ada", 200), ("tenant=bob", 403), ("from=never", 400):
        assert (await site.http.get(f"{site.url}/v1/usage?{query}", headers=headers)).status_code == status


async def test_a_hit_in_host_memory_shows_in_the_outcome_in_explain_and_in_the_metrics(
    rig, monkeypatch, capsys
):
    monkeypatch.setattr("tests.api.rig.PLACEMENT", structs.replace(PLACEMENT, host_tokens=1))
    site = await rig.start()
    story = (await site.look_up((await site.run(completion(3))).id)).json()
    print_request(story)
    assert story["plan"]["host_tokens"] == 1
    assert "1 of 2 cached tokens came from host memory" in capsys.readouterr().out
    metrics = (await site.http.get(f"{site.url}/metrics")).text
    assert 'lanternfall_host_cache_hits_total{model_name="lanternfall"} 1.0' in metrics
