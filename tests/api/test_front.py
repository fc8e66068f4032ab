"""A stock client, behind a front whose connections to schedulers break."""

import asyncio
import json
import socket
import threading
import time
import tracemalloc
from collections import Counter
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial
from itertools import count
from types import SimpleNamespace
from unittest.mock import Mock
from urllib.parse import urlsplit

import httpx2
import pytest

from lanternfall.api.errors import invalid
from lanternfall.client.endpoints import ClientTimeouts, Endpoint
from lanternfall.client.events import EventSieve, text_of
from lanternfall.client.requests import Ask
from lanternfall.cluster.local.up import tls_from
from lanternfall.front.events import PlainEvents
from lanternfall.front.names import Name
from lanternfall.front.relay import Relay
from lanternfall.front.server import Front
from lanternfall.front.upstream import Schedulers, Upstream
from lanternfall.protocol.reply import Refusal
from tests.api.rig import Heard, Site, completion, eventually, expected, set_clients_clock

PATIENT = ClientTimeouts(silence_s=100, admission_s=100, stagger_s=100)
HI = [{"role": "user", "content": "Hi"}]
EMPTY_EVENTS = ("ping", "response.in_progress")  # A resume begins with one.
BODIES = {
    "completions": {"prompt": "Hi", "max_tokens": 20},
    "chat/completions": {"messages": HI, "max_tokens": 20},
    "messages": {"messages": HI, "max_tokens": 20},
    "responses": {"input": "Hi", "max_output_tokens": 20},
}


@pytest.fixture
async def start_front(rig):
    fronts, ssl = [], httpx2.create_ssl_context()

    async def start(*urls, timeouts=PATIENT):
        fronts.append(Front(Schedulers([[url] for url in urls], ssl, timeouts)))
        return Site(None, None, await fronts[-1].start("127.0.0.1", 0), rig.http)

    yield start
    for front in fronts:
        await front.drain(lambda: 0)


class Cutter:
    """Relays connections, and closes one once `left_bytes` of answers have passed."""

    left_bytes = next_bytes = 2**60

    async def start(self, url):
        self._target = urlsplit(url)
        self.server = await asyncio.start_server(self._relay, "127.0.0.1", 0)
        return f"http://127.0.0.1:{self.server.sockets[0].getsockname()[1]}"

    async def _relay(self, near_reader, near):
        async def send():
            with closing(far), suppress(OSError, RuntimeError):
                while data := await near_reader.read(2**16):
                    far.write(data)

        far_reader, far = await asyncio.open_connection(self._target.hostname, self._target.port)
        sending = asyncio.create_task(send())
        with closing(near), suppress(OSError, RuntimeError):
            while data := await far_reader.read(2**16):
                near.write(data[: self.left_bytes])
                self.left_bytes -= len(data)
                if self.left_bytes < 0:
                    self.left_bytes = self.next_bytes
                    break
        await sending


def outline(stream):
    """The text, and the events that give it its shape."""
    events = [json.loads(line[6:]) for line in stream.split(b"\n") if line.startswith(b"data: {")]
    numbers = [event["sequence_number"] for event in events if "sequence_number" in event]
    assert numbers == sorted(set(numbers))
    assert {line.partition(b":")[0] for line in stream.split(b"\n")} <= {b"", b"data", b"event"}
    kinds = [
        kind
        for event in events
        if (kind := event.get("type")) and kind not in EMPTY_EVENTS and "delta" not in kind
    ]
    choices = [choice for event in events for choice in event.get("choices", ())]
    roles = [role for choice in choices if (role := choice.get("delta", {}).get("role"))]
    reasons = [choice["finish_reason"] for choice in choices if choice["finish_reason"]]
    return text_of([stream]), kinds, roles, reasons, stream.count(b"[DONE]")


@pytest.mark.parametrize("route", BODIES)
async def test_a_stream_is_the_same_wherever_its_connection_to_a_scheduler_breaks(site, start_front, route):
    async def ask(url):
        body = BODIES[route] | {"model": "lanternfall", "stream": True}
        response = await site.http.post(
            f"{url}/v1/{route}", json=body, headers={"Authorization": "Bearer ada"}
        )
        return response.raise_for_status().content

    cutter = Cutter()
    front, direct = await start_front(await cutter.start(site.url)), await ask(site.url)
    assert outline(direct)[0]
    for cutter.left_bytes in range(0, len(direct) + 2000, 61):
        assert outline(await ask(front.url)) == outline(direct)
    assert cutter.left_bytes < 2000, "The last cut should have come after the end."
    cutter.server.close()


async def test_a_stream_outlasts_a_kill_and_a_drain_as_one_request(rig, start_front):
    killed, drained = [await rig.start(name, stepping=True) for name in "ab"]
    last = await rig.start("c")
    front = await start_front(killed.url, drained.url, last.url)
    asking = asyncio.create_task(post(front, completion(20)))
    await eventually(lambda: killed.core.jobs)
    killed.core.emit(3)
    rig.kill(killed)
    await eventually(lambda: drained.core.jobs)
    drained.core.emit(3)
    await drained.api_server.drain(0)
    heard = await Heard(await asking).until()
    assert (heard.tokens, heard.ending, heard.marks) == (expected([1, 2, 3], 20), "length", [])
    record = await rig.final(last, heard.id)
    assert (record["status"], record["usage"]["completion_tokens"]) == ("completed", 20)


@pytest.mark.parametrize("stream", [True, False])
@pytest.mark.parametrize(("hint", "goes_to"), [("far", "c"), ("gone", "b")])
async def test_a_reply_that_is_broken_off_goes_to_the_region_that_was_named(
    rig, start_front, monkeypatch, stream, hint, goes_to
):
    monkeypatch.setattr("lanternfall.client.endpoints._BETTER_SEARCH_S", 100)
    monkeypatch.setattr("lanternfall.front.upstream.Endpoint", partial(Endpoint, probe_timeout_s=100))
    monkeypatch.setattr("lanternfall.client.probes.PROBE_TIMEOUT_S", 100)
    cut_off = await rig.start("a", stepping=True)
    others = {name: await rig.start(name) for name in "bc"}
    others["c"].api_server._region_header = b"X-Lanternfall-Region: far\r\n"
    front = await start_front(cut_off.url, *(site.url for site in others.values()))
    asking = asyncio.create_task(post(front, completion(20, stream=stream)))
    streams = cut_off.api_server.streams
    await eventually(lambda: any(each.accepted for each in streams.open.values()))
    streams.hint(cut_off.core.last, hint)
    streams.let_go(cut_off.core.last)
    assert b'"finish_reason":"length"' in (await asking).content
    assert [name for name, site in others.items() if site.api_server._metrics.resumes] == [goes_to]


@pytest.mark.usefixtures("steady_clock")
async def test_a_slow_handshake_is_not_given_up_once_one_has_taken_as_long(site, start_front, monkeypatch):
    async def connect_slowly(*args, connect_to=Schedulers._connect_to):
        begun.append(args)
        await asyncio.sleep(1.5)
        return await connect_to(*args)

    begun = []
    monkeypatch.setattr(Schedulers, "_connect_to", connect_slowly)
    monkeypatch.setattr(Schedulers, "release", lambda _, upstream: upstream.abandon())
    monkeypatch.setattr(Relay, "check_silence", lambda *_: None)
    front = await start_front(site.url, timeouts=ClientTimeouts())
    for _ in range(2):
        begun.clear()
        assert (await post(front, completion())).status_code == 200
    assert len(begun) == 1


async def post(front, body, **headers):
    headers = {"Authorization": "Bearer ada"} | {
        name.replace("_", "-"): each for name, each in headers.items()
    }
    return await front.http.post(f"{front.url}/v1/completions", json=body, headers=headers)


async def test_a_whole_reply_outlasts_a_scheduler_that_falls_silent(rig, start_front):
    frozen, other = await rig.start("a", stepping=True), await rig.start("b")
    frozen.api_server.streams.sweep = lambda now_s: None
    front = await start_front(frozen.url, other.url, timeouts=ClientTimeouts(admission_s=100))
    response = await post(front, completion(20, stream=False))
    assert response.json()["choices"][0]["token_ids"] == expected([1, 2, 3], 20)
    assert response.json()["id"] == frozen.core.last.id == response.headers["x-request-id"]


async def test_with_no_scheduler_left_a_stream_ends_in_an_error_and_a_request_gets_503(rig, start_front):
    site = await rig.start(stepping=True)
    cutter = Cutter()
    front = await start_front(await cutter.start(site.url), timeouts=replace(PATIENT, outage_s=0.2))
    headers = {"Authorization": "Bearer ada"}
    async with rig.http.stream(
        "POST", f"{front.url}/v1/completions", json=completion(), headers=headers
    ) as response:
        cutter.left_bytes = cutter.next_bytes = 0
        assert (await Heard(response).until()).ending == "resume_refused"
    assert (await post(front, completion())).status_code == 503
    cutter.server.close()


@pytest.mark.parametrize(("why", "code"), [(Refusal.BUSY, "overloaded"), (Refusal.NO_PODS, "no_pods")])
async def test_a_refusal_that_leaves_no_time_for_another_try_is_passed_on(
    rig, start_front, monkeypatch, why, code
):
    home, other = await rig.start("a"), await rig.start("b")

    def refuse_late(request):
        monkeypatch.setattr("lanternfall.client.call.last_try_s", lambda *_, **__: 0.0)
        home.api_server.streams.hint(request, "*")
        home.api_server.streams.refused(request, why)

    home.core.submit = refuse_late
    response = await post(await start_front(home.url, other.url), completion())
    assert response.json()["error"]["code"] == code and "retry-after" in response.headers


async def test_a_client_that_hangs_up_cancels_its_request(rig, start_front):
    site = await rig.start(stepping=True)
    asking = asyncio.create_task(post(await start_front(site.url), completion()))
    await eventually(lambda: site.core.jobs)
    asking.cancel()
    await eventually(lambda: not site.core.jobs)


async def test_all_else_is_passed_on_as_it_is(site, start_front):
    front = await start_front(site.url)
    for body, key in (completion(-1), "ada"), (completion(), "nobody"), ([], "ada"):
        here, there = [await post(each, body, Authorization=f"Bearer {key}") for each in (front, site)]
        assert (here.status_code, here.json()) == (there.status_code, there.json()) and here.is_error
    resumable = await front.run(completion(20))
    rest = await front.run(completion(20), last_event_id=resumable.marks[1][0])
    assert rest.tokens == expected([1, 2, 3], 20)[resumable.marks[1][1] :]
    assert (await front.look_up(resumable.id)).status_code == 200
    statuses = [
        (await site.http.get(front.url + path)).status_code for path in ("/health", "/live", "/admin/drain")
    ]
    assert statuses == [200, 200, 404]


async def test_a_stream_that_the_front_cannot_read_the_request_of_is_passed_on_once(
    site, start_front, monkeypatch
):
    """A scheduler of a later release may take a body that the front does not."""
    monkeypatch.setattr("lanternfall.front.relay.read_fields", Mock(side_effect=invalid("body", "is new")))
    heard = await Heard(await post(await start_front(site.url), completion(20))).until()
    assert (heard.tokens, heard.ending) == (expected([1, 2, 3], 20), "length")


async def test_a_refusal_that_names_a_region_is_sent_on_there(rig, start_front):
    full, far = await rig.start("a"), await rig.start("b")
    far.api_server._region_header = b"X-Lanternfall-Region: far\r\n"
    submit, full.core.refusal = full.core.submit, Refusal.BUSY
    full.core.submit = lambda request: (full.api_server.streams.hint(request, "far"), submit(request))
    assert (await post(await start_front(full.url, far.url), completion())).status_code == 200


@pytest.mark.parametrize("has_tls", [False, True])
async def test_an_upload_is_silence_only_while_it_does_not_advance(tmp_path, has_tls):
    tls = tls_from(tmp_path, [])

    def accept():
        far = server.accept()[0]
        return tls.for_http.wrap_socket(far, server_side=True) if has_tls else far

    with socket.create_server(("127.0.0.1", 0)) as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        loop, endpoint = asyncio.get_running_loop(), Endpoint("http://unused", "")
        connecting = loop.create_connection(
            lambda: Upstream(endpoint), *server.getsockname(), ssl=tls.dialling if has_tls else None
        )
        (_, upstream), far = await asyncio.gather(connecting, asyncio.to_thread(accept))
        with far, far.makefile("rb") as arriving:
            upstream.exchange([bytes(8_000_000)], Mock())
            now_s = upstream.heard_s
            for _ in range(30):
                await asyncio.to_thread(arriving.read, 250_000)
                now_s += 1
                await eventually(lambda at_s=now_s: upstream.silent_s(at_s) == 0)
            later = count(now_s + 1)
            await eventually(lambda: upstream.silent_s(next(later)) > 1)
            upstream.abandon()


async def test_a_stream_has_keep_alives_while_no_scheduler_answers(rig, start_front):
    site = await rig.start(stepping=True)
    site.api_server.streams.sweep = lambda now_s: None
    front, headers = await start_front(site.url), {"Authorization": "Bearer ada"}
    async with rig.http.stream(
        "POST", f"{front.url}/v1/completions", json=completion(), headers=headers
    ) as response:
        rig.kill(site)
        heard = await Heard(response).until(lambda heard: heard.raw.count(b": keep-alive") == 3)
    assert heard.raw.count(b": keep-alive") == 3


async def test_a_failure_that_the_front_sends_itself_names_the_response(rig, start_front):
    site = await rig.start(stepping=True)
    front = await start_front(site.url, timeouts=replace(PATIENT, outage_s=0.2))
    ask = {"json": BODIES["responses"] | {"stream": True}, "headers": {"Authorization": "Bearer ada"}}
    async with rig.http.stream("POST", f"{front.url}/v1/responses", **ask) as response:
        rig.kill(site)
        heard = await Heard(response).until()
    assert heard.events[-2]["response"]["id"] == site.core.last.id


@pytest.mark.parametrize(
    ("deadline_ms", "tier", "is_deferrable"),
    [(900_000, "flex", True), (899_000, "flex", False), (900_000, "auto", False)],
)
async def test_a_later_try_may_be_deferred_if_its_first_could(
    rig, start_front, deadline_ms, tier, is_deferrable
):
    podless, well = await rig.start("a"), await rig.start("b")
    podless.core.refusal = Refusal.NO_PODS
    front = await start_front(podless.url, well.url)
    await post(front, completion(service_tier=tier), x_deadline_ms=str(deadline_ms))
    assert well.core.last.is_deferrable == is_deferrable


def relay_to(schedulers, scheduler=None):
    """One that has sent its request. If the scheduler is named, it has had its `200`."""
    http = Mock(headers={}, arrived_s=time.monotonic())
    relay = Relay(schedulers, Mock(congested=False), http, Ask.for_reply({}, b"", {"stream": True}), Mock())
    relay.task.cancel()
    upstream = relay._upstream = Upstream(schedulers.endpoints.all[0])
    upstream.transport = Mock(is_closing=lambda: False)
    relay._call.next_try(upstream.endpoint)
    if scheduler:
        relay.on_head(200, {b"content-type": b"text/event-stream", b"x-lanternfall-instance": scheduler})
    return relay, upstream


@pytest.mark.parametrize("scheduler", [None, b"frozen"])
@pytest.mark.parametrize("is_late", [False, True])
async def test_a_try_is_left_at_the_deadline_however_short_its_silence(monkeypatch, scheduler, is_late):
    schedulers = Schedulers([["http://a"]], httpx2.create_ssl_context(), ClientTimeouts())
    relay, upstream = relay_to(schedulers, scheduler)
    now_s = relay._call.deadline_s - (0 if is_late else 1)
    set_clients_clock(monkeypatch, lambda: now_s)
    upstream.heard_s = now_s - 0.1
    relay.check_silence(now_s)
    assert upstream.transport.abort.called == is_late


@pytest.mark.parametrize("size_bytes", [12_000, 48_000])
@pytest.mark.parametrize(("others_advance", "borne_s"), [(True, 11), (False, 1)])
async def test_a_stalled_upload_is_borne_while_slow_ones_show_that_the_link_is_full(
    monkeypatch, others_advance, borne_s, size_bytes
):
    def sending_of(sock):
        acked_bytes = after_s * others_advance * (sock is slow.transport.get_extra_info())
        return Mock(acked_bytes=acked_bytes, is_all_acked=False, is_peer_full=False)

    schedulers = Schedulers([["http://far"]], httpx2.create_ssl_context(), ClientTimeouts())
    monkeypatch.setattr(schedulers.endpoints, "is_outdone", lambda *_: True)
    monkeypatch.setattr("lanternfall.front.upstream.sending_of", sending_of)
    (relay, stalled), (_, slow), after_s = relay_to(schedulers), relay_to(schedulers), 0
    for upstream in (slow, stalled):
        upstream.exchange([bytes(size_bytes)], Mock())
    while not stalled.transport.abort.called:
        after_s += 1
        slow.silent_s(stalled.heard_s + after_s)
        relay.check_silence(stalled.heard_s + after_s)
    assert after_s == borne_s


@pytest.mark.parametrize(("its_scheduler", "is_left"), [(b"running", False), (b"frozen", True), (None, True)])
async def test_behind_a_balancer_only_its_own_scheduler_excuses_a_silent_connection(
    monkeypatch, its_scheduler, is_left
):
    schedulers = Schedulers([["http://balancer"]], httpx2.create_ssl_context(), ClientTimeouts(silence_s=0.6))
    (relay, silent), (_, flowing) = relay_to(schedulers, its_scheduler), relay_to(schedulers, b"running")
    monkeypatch.setattr("lanternfall.front.upstream.monotonic", lambda: silent.heard_s + 0.7)
    flowing.data_received(b"")
    relay.check_silence(flowing.heard_s)
    assert silent.transport.abort.called == is_left


async def test_a_wait_for_a_connection_ends_by_the_deadline(rig, start_front, monkeypatch):
    site = await rig.start(stepping=True)
    asking = asyncio.create_task(post(await start_front(site.url), completion(), x_deadline_ms="4000"))
    await eventually(lambda: any(each.accepted for each in site.api_server.streams.open.values()))
    monkeypatch.setattr(Schedulers, "_connect_to", lambda *_: asyncio.Future())
    rig.kill(site)
    assert (await Heard(await asyncio.wait_for(asking, 20)).until()).ending == "resume_timed_out"


@pytest.fixture
def names(monkeypatch):
    """Nothing listens at a name's first address. `lost.test` gets no answer."""

    def look_up(host, port, *args, **options):
        if not host.endswith(".test"):
            return really_look_up(host, port, *args, **options)
        names.asked[host] += 1
        ended.wait(60 if host == "lost.test" else names.delay_s)
        if names.error:
            raise socket.gaierror(names.error, "no answer")
        return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", (f"127.0.0.{n}", 0)) for n in (9, 1)]

    names, ended = SimpleNamespace(asked=Counter(), delay_s=0, error=0), threading.Event()
    really_look_up = socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    yield names
    ended.set()


async def test_slow_and_unanswered_look_ups_fail_no_call_of_a_burst(site, start_front, names):
    names.delay_s, urls = 1.5, [site.url.replace("127.0.0.1", f"{each}.test") for each in ("lost", "slow")]
    front = await start_front(*urls, timeouts=ClientTimeouts(silence_s=100))
    answers = await asyncio.gather(*(post(front, completion()) for _ in range(20)))
    assert {each.status_code for each in answers} == {200} and names.asked["lost.test"] == 1


async def test_a_names_addresses_outlast_its_name_server_but_not_the_name(names):
    name = Name("a.test")
    addresses, names.error = await name.addresses(), socket.EAI_AGAIN
    assert await name.addresses() == addresses
    names.error = socket.EAI_NONAME
    with pytest.raises(OSError, match="no address"):
        async with asyncio.timeout(30):
            while True:
                await name.addresses()


@pytest.mark.parametrize("piece", [b"x" * 13, b": keep-alive\n"])
def test_an_unfinished_event_is_not_copied_for_each_read(piece):
    sieve, start, copies = EventSieve(), b"data: " + piece * 100_000, 0
    sieve.sift(start)
    tracemalloc.start()
    for _ in range(100):
        tracemalloc.clear_traces()
        sieve.sift(piece)
        copies += tracemalloc.get_traced_memory()[1] > len(start)
    tracemalloc.stop()
    assert copies < 10
    assert sieve.sift(b":\n\n") == start + piece * 100 + b":\n\n"


@pytest.mark.parametrize("size_bytes", range(1, 9))
def test_events_are_the_same_however_their_line_ends_are_divided(size_bytes):
    sieve, sent = EventSieve(), b"data: a\r\n\r\n: b\r\ndata: c\n\r\ndata: d\n\n"
    passed = [sieve.sift(sent[at : at + size_bytes]) for at in range(0, len(sent), size_bytes)]
    assert b"".join(passed) == sent.replace(b"\r", b"")


@pytest.mark.parametrize("example", [b"20000000001", b"1,[2]", b"1,2.5", b"3,99999999999"])
def test_a_schemas_example_is_not_taken_for_tokens(example):
    sieve = EventSieve()
    sieve.sift(b'id: r.0.1.0.f\ndata: {"tools":[{"examples":[{"token_ids":[%b]}]}]}\n\n' % example)
    assert (sieve.delivered_tokens(), sieve.delivered_text()) == (b"", "")


@pytest.mark.parametrize("names_tokens", [False, True])
def test_the_text_of_a_long_reply_is_kept_for_its_resume(names_tokens):
    events, written = PlainEvents(), []
    for number in range(3000):
        event = b'id: r.%x.1.0.f\ndata: {"choices":[{"text":"%d "}]}\n' % (number, number)
        event += b":t %d\n\n" % number if names_tokens else b"\n"
        if number % 7:
            assert events.shortcut(written.append, b"%x\r\n%b\r\n" % (len(event), event))
        else:
            written.append(events.plain(events.sift(event)))
    assert events.delivered_text().split() == list(map(str, range(3000)))
    assert memoryview(events.delivered_tokens()).cast("I").tolist() == list(range(3000 * names_tokens))
    assert b":t" not in b"".join(written)
