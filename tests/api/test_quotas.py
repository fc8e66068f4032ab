"""No caller can use up what another needs. Pools are made small here, and nothing is timed."""

import asyncio
import json
import socket
import threading
import time
from contextlib import closing
from itertools import count
from types import SimpleNamespace

import pytest

from lanternfall.api.http import admission
from lanternfall.api.prompt.workers import INLINE_BODY_BYTES
from lanternfall.api.reply import delivery as streams
from lanternfall.api.tenants import cpu
from lanternfall.api.tenants.cpu import CpuBudget, CpuPeers
from lanternfall.cluster.local.up import tls_from
from lanternfall.runtime.tls import Acceptor
from tests.api.rig import completion, eventually, expected

BODY = json.dumps(completion()).encode()
LARGE = completion(padding="x" * INLINE_BODY_BYTES)


def head(path="/v1/completions", key="", length=None, more=""):
    lines = f"Authorization: Bearer {key}\r\n" * bool(key) + more
    lines += "" if length is None else f"Content-Length: {length}\r\n"
    return f"{'POST' if length or 'chunked' in more else 'GET'} {path} HTTP/1.1\r\n{lines}\r\n".encode()


@pytest.fixture
async def send():
    """Opens a connection, and writes to it."""
    writers = []

    async def send(site, data=b""):
        reader, writer = await asyncio.open_connection("127.0.0.1", int(site.url.rpartition(":")[2]))
        writers.append(writer)
        writer.write(data)
        return reader, writer

    yield send
    for writer in writers:
        writer.transport.abort()


async def status(connection):
    return int((await connection[0].readuntil(b"\r\n\r\n"))[9:12])


async def is_served(site, key="ada"):
    return (await site.run(completion(), key)).tokens == expected([1, 2, 3], 20)


def finish(site):
    for _ in range(2):
        site.core.emit(10)


def exhaust(quota):
    quota.cpu._credit_s = -1e9


async def begun(site, key, **headers):
    return await (await site.open(completion(), key, **headers)).until(lambda heard: heard.marks)


@pytest.mark.parametrize(
    ("path", "key"),
    [("/nowhere", ""), ("/v1/completions", ""), ("/tokenize", ""), ("/v1/completions", "bob")],
)
async def test_unfinished_uploads_leave_room_for_other_tenants(site, send, path, key):
    pool = site.api_server.quotas.buffered_bytes
    pool.capacity = 100_000
    for _ in range(30):
        await send(site, head(path, key, 10_001) + b" " * 10_000)
    await eventually(lambda: sum(c._body_bytes for c in site.api_server.listener.connections) == 300_000)
    assert pool.used == (50_000 if key else 0)
    assert await is_served(site)


async def test_a_forged_event_id_is_refused_before_its_body_is_sent(site, send):
    more = "Last-Event-ID: x\r\nExpect: 100-continue\r\n"
    assert await status(await send(site, head(key="narrow", length=3_000_000, more=more))) == 400


async def test_a_refusal_made_at_the_headers_leaves_the_connection_sound(site, send):
    connection = await send(site, b"".join(head(key=key, length=len(BODY)) + BODY for key in ("eve", "ada")))
    assert await status(connection) == 401
    assert b"HTTP/1.1 200" in await connection[0].readuntil(b"[DONE]")


@pytest.mark.parametrize(
    ("key", "trailer", "wanted"),
    [
        ("", "Authorization: Bearer ada", 401),
        ("ada", "Authorization: x", 200),
        ("ada", "X-Deadline-Ms: x", 200),
    ],
)
async def test_a_trailer_is_not_a_header(site, send, key, trailer, wanted):
    chunks = b"%x\r\n%b\r\n0\r\n%b\r\n\r\n" % (len(BODY), BODY, trailer.encode())
    assert (
        await status(await send(site, head(key=key, more="Transfer-Encoding: chunked\r\n") + chunks))
        == wanted
    )


async def test_a_body_of_countless_arrays_or_keys_is_refused_without_being_decoded(site):
    assert (await site.run(completion(metadata=[[]] * 200_000))).response.status_code == 400
    assert (await site.run(completion(metadata=dict.fromkeys(range(200_000))))).response.status_code == 400
    assert (await site.run(completion(metadata=[[]] * 100_000))).ending == "length"


async def test_a_body_of_countless_tiny_chunks_is_refused(site, send):
    sent = head(key="bob", more="Transfer-Encoding: chunked\r\n") + b"1\r\n \r\n" * 10_000
    assert await status(await send(site, sent)) == 400


@pytest.mark.parametrize("said", [b"", b"POST /v1/compl", head("/health")], ids=["nothing", "part", "health"])
async def test_unauthenticated_callers_connections_make_way_and_take_no_stream_with_them(rig, send, said):
    site = await rig.start(stepping=True)
    site.api_server.quotas.max_unauthenticated_connections = 5
    running = await site.open(completion())
    for _ in range(30):
        await send(site, said)
    site.core.stepping = False
    assert await is_served(site, "bob")
    assert len(site.api_server.listener.connections) <= 5 + 2
    finish(site)
    assert (await running.until()).ending == "length"


@pytest.mark.parametrize(("pool", "capacity"), [("connections", 8), ("prompt_bytes", 8 * 12)])
async def test_one_tenant_cannot_take_every_connection_or_all_memory_for_prompts(rig, send, pool, capacity):
    site = await rig.start(stepping=True)
    getattr(site.api_server.quotas, pool).capacity = capacity

    async def ask(key):
        return await status(await send(site, head(key=key, length=len(BODY)) + BODY))

    assert [await ask("bob") for _ in range(10)] == [200] * 6 + [429] * 4
    assert await ask("ada") == 200


async def test_one_tenants_look_ups_leave_room_for_anothers(site, send, monkeypatch):
    ids = {key: (await site.run(completion(), key)).id for key in ("ada", "bob")}
    describe = site.records.lookups.describe

    async def never_for_bob(signed_id, *more):
        return await (asyncio.Future() if signed_id.id == ids["bob"] else describe(signed_id, *more))

    monkeypatch.setattr(site.records.lookups, "describe", never_for_bob)
    site.api_server._keyring.account_named("bob").quota.lookups.pool.capacity = 4
    for _ in range(2):
        await send(site, head(f"/v1/requests/{ids['bob']}", "bob"))
    await eventually(lambda: len(site.api_server._task_pool.tasks) == 2)
    assert (await site.look_up(ids["bob"], "bob")).status_code == 503
    assert (await site.look_up(ids["ada"])).status_code == 200
    for task in site.api_server._task_pool.tasks:
        task.cancel()


@pytest.mark.parametrize("key", ["", "bob"])
async def test_a_caller_that_is_out_of_cpu_time_waits_alone_and_is_then_refused(site, send, key):
    quota = (
        site.api_server._keyring.account_named(key).quota if key else site.api_server.quotas.unauthenticated
    )
    exhaust(quota)
    waiting = await send(site, head("/tokenize", key, len(BODY)) + BODY)
    await eventually(lambda: quota.cpu.waiting)
    assert await is_served(site)
    for path in ("/health", "/metrics"):
        assert await status(await send(site, head(path))) == 200
    site.api_server.listener.sweep(asyncio.get_running_loop().time() + admission.MAX_WAIT_FOR_CPU_S + 1)
    assert await status(waiting) == 429


@pytest.mark.parametrize("fields", [{}, {"stop": "!"}], ids=["written natively", "with stop strings"])
async def test_writing_a_tenants_tokens_uses_its_cpu_time_and_leaves_little_debt(rig, monkeypatch, fields):
    site, ticks = await rig.start(stepping=True), count(time.monotonic() + 1, 0.001)
    heard = await site.open(completion(4000, **fields), "bob")
    bob, ada = (site.api_server._keyring.account_named(name).quota.cpu for name in ("bob", "ada"))
    bob.set_share(0.1, 1)
    with monkeypatch.context() as slow_machine:
        for module in (cpu, streams):
            slow_machine.setattr(module, "time", SimpleNamespace(monotonic=ticks.__next__))
        for _ in range(2000):
            site.core.emit(1)
    assert not bob.is_free(now_s := next(ticks)) and ada.is_free(now_s)
    assert bob.is_free(now_s + 3)
    await heard.until(lambda heard: len(heard.tokens) == 2000)


async def test_an_upload_is_not_read_until_its_caller_has_cpu_time_again(site, send):
    quota = site.api_server._keyring.account_named("bob").quota
    exhaust(quota)
    connection = await send(site, head(key="bob", length=len(BODY)) + BODY[:5])
    await eventually(lambda: quota.cpu.waiting)
    connection[1].write(BODY[5:])
    assert await is_served(site)
    assert quota.buffered_bytes.held == 5
    quota.cpu._credit_s = 0
    assert await status(connection) == 200


async def test_a_flood_of_probes_does_not_fail_a_health_check_on_a_new_connection(site, send):
    exhaust(site.api_server.quotas.probes)
    assert await status(await send(site, head("/health"))) == 200


async def test_nor_one_on_a_connection_that_a_proxy_keeps_open(site, send):
    connection = await send(site, head("/health"))
    assert await status(connection) == 200
    exhaust(site.api_server.quotas.probes)
    connection[1].write(head("/health") * 2)
    answers = await connection[0].read()  # It is closed, so a flood still pays a connection for each.
    assert answers.count(b"HTTP/1.1 200") == 1 and b"Connection: close" in answers


async def test_one_request_cannot_be_resumed_into_a_flood_of_records(rig, site, monkeypatch):
    monkeypatch.setattr("lanternfall.api.resume.resolver._UNPACED_RESUMES", 3)
    heard = await site.run(completion())
    began_s = time.monotonic()
    for _ in range(30):
        await (await site.open(completion(), last_event_id=heard.marks[-1][0])).response.aclose()
    assert (await site.run(completion(), last_event_id=heard.marks[-1][0])).ending == "length"
    assert len(await rig.legs(site, heard.id)) <= 1 + 3 + 2 * (time.monotonic() - began_s)


async def test_an_idle_connection_makes_way_for_a_resume(rig, send):
    first, full = await rig.start("a"), await rig.start("b")
    whole = await first.run(completion())
    idle = await send(full, b"GET /v1/models HTTP/1.1\r\nAuthorization: Bearer ada\r\n\r\n")
    assert await status(idle) == 200
    await eventually(lambda: all(each.is_idle for each in full.api_server.listener.connections))
    full.api_server.quotas.connections.capacity = 1
    assert (await full.open(completion())).response.status_code == 429
    assert (await full.run(completion(), last_event_id=whole.marks[0][0])).tokens == whole.tokens
    await eventually(lambda: full.api_server.quotas.connections.used == 1)


@pytest.mark.parametrize("pool", ["connections", "buffered_bytes", "prompt_bytes"])
async def test_a_resume_for_which_there_is_no_room_hears_its_ending_in_the_end(rig, monkeypatch, pool):
    first, full = await rig.start("a"), await rig.start("b")
    event_id = (await first.run(completion(), x_deadline_ms="60000")).marks[1][0]
    getattr(full.api_server.quotas, pool).capacity = 0
    given_up_s = time.time() + 59.5
    monkeypatch.setattr(full.api_server._clock, "now_s", lambda: given_up_s)
    monkeypatch.setattr(full.api_server._preprocessor, "_wall_s", lambda: given_up_s)
    assert (await full.run(completion(), last_event_id=event_id)).ending == "resume_timed_out"


@pytest.mark.parametrize("more", ["", "Expect: 100-continue\r\n"])
async def test_a_refusal_at_the_headers_for_want_of_a_connection_is_counted(rig, send, more):
    site = await rig.start()
    site.api_server.quotas.connections.capacity = 0
    assert await status(await send(site, head(key="ada", length=100_000, more=more))) == 429
    assert site.api_server._keyring.find(b"Bearer ada").totals.refused == 1


@pytest.mark.parametrize("padding_bytes", [0, 100_000])
async def test_such_a_resume_is_on_record_as_timed_out_whatever_its_size(rig, monkeypatch, padding_bytes):
    first, full, noted = await rig.start("a"), await rig.start("b"), []
    whole = await first.run(body := completion(padding="x" * padding_bytes), x_deadline_ms="60000")
    full.api_server.quotas.connections.capacity, given_up_s = 0, time.time() + 59.5
    monkeypatch.setattr(full.api_server._clock, "now_s", lambda: given_up_s)
    monkeypatch.setattr(full.api_server._unread_resumes, "_note_timed_out", lambda _, id: noted.append(id))
    assert (await full.run(body, last_event_id=whole.marks[1][0])).ending == "resume_timed_out"
    assert noted == [whole.id]


async def test_backlogged_tenants_divide_the_cpu_by_weight(monkeypatch):
    now_s, done = [0.0], {1: 0, 3: 0}
    monkeypatch.setattr(cpu, "time", type("Clock", (), {"monotonic": lambda: now_s[0]}))
    monkeypatch.setattr(CpuBudget, "_sleep", lambda self: None)
    peers = CpuPeers()
    budgets = {weight: CpuBudget(0.5, weight, peers) for weight in done}

    def work(weight):
        done[weight] += 1
        now_s[0] += 0.01
        budgets[weight].charge(now_s[0] - 0.01)

    for weight, budget in budgets.items():
        for _ in range(1000):
            budget.wait(lambda weight=weight: work(weight))
    while now_s[0] < 20:
        now_s[0] += 0.001
        for budget in budgets.values():
            budget._give_turns()
    assert done == pytest.approx({1: 250, 3: 750}, abs=10)


async def test_large_bodies_wait_only_for_their_own_tenant_and_keep_to_its_stream_limit(rig, monkeypatch):
    site, may_finish = await rig.start(stepping=True), threading.Event()
    parse = site.api_server._preprocessor.parse

    def slowly(http, account, chat):
        if account.name == "narrow":
            may_finish.wait(30)
        return parse(http, account, chat)

    monkeypatch.setattr(site.api_server._preprocessor, "parse", slowly)
    stuck = [asyncio.create_task(site.open(LARGE, "narrow")) for _ in range(3)]
    await eventually(lambda: len(site.api_server._task_pool.tasks) == 3)
    assert (await site.open(LARGE)).response.status_code == 200
    assert not any(task.done() for task in stuck)
    may_finish.set()
    assert sorted(heard.response.status_code for heard in await asyncio.gather(*stuck)) == [200, 429, 429]


async def hung_up(site, **headers):
    heard, streams = await begun(site, "narrow", **headers), len(site.api_server.streams.open)
    await heard.response.aclose()
    await eventually(lambda: len(site.api_server.streams.open) < streams)
    return heard.marks[0][0]


async def test_resumes_beyond_the_stream_limit_wait_their_turn_with_keep_alives(rig):
    site = await rig.start(stepping=True)
    event_ids = [await hung_up(site) for _ in range(4)]
    first, leaving, *later = [await begun(site, "narrow", last_event_id=each) for each in event_ids]
    await later[-1].until(lambda heard: b": keep-alive" in heard.raw)
    await leaving.response.aclose()
    await eventually(lambda: len(site.api_server.streams.open) == 3)
    for heard in (first, *later):
        assert [request.id for request in site.core.jobs] == [heard.id]
        finish(site)
        assert (await heard.until()).tokens == expected([1, 2, 3], 20)
    assert site.api_server.quotas.prompt_bytes.used == 0


@pytest.mark.parametrize("tier", ["flex", "default"])
async def test_work_that_waits_for_admission_gives_up_its_place_to_a_resume(rig, monkeypatch, tier):
    site = await rig.start(stepping=True)
    event_id, submit = await hung_up(site), site.core.submit
    monkeypatch.setattr(site.core, "submit", lambda request: request.resume and submit(request))
    deferred = asyncio.create_task(site.open(completion(service_tier=tier), "narrow", x_deadline_ms="900000"))
    await eventually(lambda: site.api_server.streams.open)
    resumed = await begun(site, "narrow", last_event_id=event_id)
    assert [request.id for request in site.core.jobs] == [resumed.id]
    assert (await deferred).response.status_code == 429
    finish(site)
    assert (await resumed.until()).tokens == expected([1, 2, 3], 20)


async def test_a_waiting_resume_ends_with_an_error_when_its_time_is_up(rig):
    site, other = await rig.start(stepping=True), await rig.start("b", stepping=True)
    occupant = await begun(other, "narrow")
    event_id = await hung_up(site, x_deadline_ms="1000")
    assert (await other.run(completion(), "narrow", last_event_id=event_id)).ending == "resume_timed_out"
    assert [request.id for request in other.core.jobs] == [occupant.id]


async def test_a_resume_does_not_wait_for_its_own_earlier_connection(rig):
    site = await rig.start(stepping=True)
    old = await begun(site, "narrow")
    new = await begun(site, "narrow", last_event_id=old.marks[0][0])
    finish(site)
    assert [(await heard.until()).ending for heard in (old, new)] == ["superseded", "length"]


async def test_unfinished_tls_handshakes_make_way(tmp_path):
    tls, served = tls_from(tmp_path / "tls", []), asyncio.Event()
    listening = socket.create_server(("127.0.0.1", 0))
    protocol = type("Served", (asyncio.Protocol,), {"connection_made": lambda *_: served.set()})
    with closing(Acceptor(listening, protocol, tls.for_http, limit=3)):
        silent = [await asyncio.open_connection(*listening.getsockname()) for _ in range(6)]
        _, writer = await asyncio.open_connection(*listening.getsockname(), ssl=tls.dialling)
        await served.wait()
        async with asyncio.timeout(5):  # Sooner than a handshake's own time limit.
            assert [await reader.read() for reader, _ in silent[:4]] == [b""] * 4
    for each in (writer, *(writer for _, writer in silent)):
        each.transport.abort()
