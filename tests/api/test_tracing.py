"""Traces and request logs, from a real API server to a collector that speaks OTLP."""

import asyncio
import logging
import subprocess
import sys
from collections import Counter
from contextlib import suppress

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from msgspec.structs import replace
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest

from lanternfall.api.observe import otlp
from lanternfall.api.observe.metrics import Durations
from lanternfall.api.observe.tracing import MAX_LINES, MAX_TRACES, collector_from, is_sampled
from lanternfall.config.errors import InputError
from lanternfall.protocol.reply import Ending, Refusal
from tests.api.rig import PLACEMENT, completion, eventually, expected

TRACE, PARENT = "4bf92f3577b34da6a3ce929d0e0e4736", "00f067aa0ba902b7"
SAMPLED, UNSAMPLED = f"00-{TRACE}-{PARENT}-01", f"00-{TRACE}-{PARENT}-00"


@pytest.fixture
async def spans(monkeypatch):
    async def take(request: web.Request) -> web.Response:
        assert (request.content_type, request.headers["x-token"]) == ("application/x-protobuf", "a b")
        (resource,) = ExportTraceServiceRequest.FromString(await request.read()).resource_spans
        taken.extend(resource.scope_spans[0].spans)
        return web.Response()

    taken, app = [], web.Application()
    app.router.add_post("/v1/traces", take)
    async with Server(app) as server:
        monkeypatch.setenv("OTEL_EXPORTER_OTLP_ENDPOINT", str(server.make_url("/")))
        monkeypatch.setenv("OTEL_EXPORTER_OTLP_HEADERS", "x-token=a%20b")
        monkeypatch.setenv("OTEL_TRACES_SAMPLER_ARG", "1")
        yield taken


def facts(span) -> dict:
    return {pair.key: getattr(pair.value, pair.value.WhichOneof("value")) for pair in span.attributes}


async def counted(site, name: str) -> float:
    lines = (await site.http.get(f"{site.url}/metrics")).raise_for_status().text.splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith(f"lanternfall_{name}_total"))


async def test_a_callers_trace_gets_the_request_and_each_pod_that_it_ran_on(spans, rig):
    site = await rig.start(stepping=True)
    site.core.refusal = Refusal.BUSY
    await site.run(completion(), traceparent=UNSAMPLED)
    site.core.refusal = None
    heard = await site.open(completion(10), traceparent=SAMPLED)
    site.core.emit(5)
    site.core.api_server.placed(site.core.last, replace(PLACEMENT, decode_pod="pod-2"))
    site.core.emit(5)
    await eventually(lambda: spans)
    root, *phases = spans
    assert (root.name, root.trace_id.hex(), root.parent_span_id.hex()) == (
        "text_completion lanternfall",
        TRACE,
        PARENT,
    )
    assert (facts(root)["gen_ai.response.id"], facts(root)["gen_ai.usage.output_tokens"]) == (heard.id, 10)
    assert [(span.name, facts(span).get("lanternfall.decode_pod")) for span in phases] == [
        ("admission", None), ("prefill", "pod-1"), ("decode", "pod-1"), ("decode", "pod-2"),
    ]  # fmt: skip
    assert {span.parent_span_id for span in phases} == {root.span_id}
    assert [root.start_time_unix_nano, *(span.end_time_unix_nano for span in phases)] == [
        *(span.start_time_unix_nano for span in phases), root.end_time_unix_nano,
    ]  # fmt: skip


async def test_a_stream_resumed_elsewhere_stays_in_one_trace(spans, rig):
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    heard = await first.open(completion())
    first.core.emit(5)
    await heard.until(lambda heard: heard.tokens)
    await first.api_server.drain(0)
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    await eventually(lambda: sum(not span.parent_span_id for span in spans) == 2)
    assert len({span.trace_id for span in spans}) == 1
    assert [facts(span)["lanternfall.reason"] for span in spans if not span.parent_span_id] == [
        "scheduler_draining",
        "length",
    ]


@pytest.mark.parametrize(
    "header",
    [
        "",
        "noise",
        f"00-{'0' * 32}-{PARENT}-01",
        f"00-{TRACE}-{'0' * 16}-01",
        f"ff{SAMPLED[2:]}",
        f"{SAMPLED}-x",
        SAMPLED.upper(),
    ],
)
def test_without_a_valid_traceparent_the_ratio_decides(header):
    assert 60 < sum(is_sampled(f"request-{n}", header.encode(), 0.01) for n in range(10_000)) < 140


def test_a_later_version_of_traceparent_is_honoured():
    assert is_sampled("request", f"01-{TRACE}-{PARENT}-03-more".encode(), 0.0)


@pytest.mark.parametrize(
    ("name", "value"), [("OTEL_TRACES_SAMPLER_ARG", "5%"), ("OTEL_EXPORTER_OTLP_ENDPOINT", "a:4318")]
)
def test_a_bad_setting_is_refused_by_name(name, value):
    with pytest.raises(InputError, match=name):
        collector_from({"OTEL_EXPORTER_OTLP_ENDPOINT": "http://a:4318", name: value})


def test_a_node_with_no_collector_does_not_load_opentelemetry():
    script = (
        "import sys, lanternfall.cluster.local.up as launch; launch.collector_from({}); print(*sys.modules)"
    )
    modules = subprocess.run([sys.executable, "-c", script], capture_output=True, check=True).stdout.split()
    assert b"lanternfall.api.observe.tracing" in modules and b"opentelemetry" not in modules


@pytest.mark.parametrize("fault", ["dead", "hangs", "babbles"])
@pytest.mark.usefixtures("steady_clock")
async def test_a_broken_collector_costs_only_traces(fault, rig, monkeypatch):
    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        callers.append(writer)
        if fault == "babbles":
            writer.write(b"\xff not HTTP\r\n" * 10_000)

    callers = []
    server = await asyncio.start_server(answer, "127.0.0.1", 0)
    monkeypatch.setenv(
        "OTEL_EXPORTER_OTLP_ENDPOINT", f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    )
    monkeypatch.setattr(otlp, "_POST_S", 3600)  # So serving is seen to go on while a post is stuck.
    if fault == "dead":
        server.close()
    site = await rig.start()
    await site.run(completion(), traceparent=SAMPLED)
    while not (callers if fault == "hangs" else await counted(site, "traces_lost")):
        await asyncio.sleep(0.05)
    for _ in range(4 * MAX_TRACES):
        assert (await site.run(completion(), traceparent=SAMPLED)).tokens == expected([1, 2, 3], 20)
    assert await counted(site, "traces_exported") == 0
    if fault == "hangs":
        assert (len(callers), await counted(site, "traces_skipped")) == (1, 3 * MAX_TRACES)
    await asyncio.wait_for(site.api_server.drain(0), 30)
    server.close()


async def test_an_answer_that_never_ends_is_not_read(rig, monkeypatch):
    async def answer(request: web.Request) -> web.StreamResponse:
        await request.read()
        response = web.StreamResponse()
        await response.prepare(request)
        with suppress(ConnectionError):
            while True:
                await response.write(bytes(1024))
                await asyncio.sleep(0.01)
        return response

    app = web.Application()
    app.router.add_post("/v1/traces", answer)
    async with Server(app) as server:
        monkeypatch.setenv("OTEL_EXPORTER_OTLP_ENDPOINT", str(server.make_url("/")))
        site = await rig.start()
        await site.run(completion(), traceparent=SAMPLED)
        async with asyncio.timeout(60):
            while not await counted(site, "traces_exported"):
                await asyncio.sleep(0.05)


async def test_trouble_is_logged_with_its_request_id_and_a_flood_of_it_is_counted(rig, caplog):
    caplog.set_level(logging.INFO, "lanternfall.requests")
    site = await rig.start(stepping=True)
    await site.open(completion(5))
    site.core.emit(5)
    failing = await site.open(completion())
    site.core.end(site.core.last, Ending.DEADLINE)
    await eventually(lambda: caplog.records)
    assert [(r.request_id, r.levelname, r.reason) for r in caplog.records] == [
        (failing.id, "WARNING", "deadline_exceeded")
    ]

    streams = [await site.open(completion()) for _ in range(MAX_LINES + 10)]
    site.api_server.streams.end_all_for_drain()
    await eventually(lambda: len(caplog.records) > 1)
    assert Counter(r.request_id in {s.id for s in streams} for r in caplog.records)[True] == MAX_LINES
    assert await counted(site, "request_lines_dropped") == 10


def test_a_duration_on_a_bound_falls_within_it_and_none_is_left_out():
    durations = Durations()
    for seconds in (0.5, 0.51, 1e6):
        durations.observe(seconds)
    buckets = durations.buckets()
    assert [buckets[bound] for bound in ("0.25", "0.5", "1.0", "640.0", "+Inf")] == [0, 1, 2, 2, 3]
