"""Input that costs far more than its size suggests is refused, or is paid for by whoever sent it."""

import asyncio
import json
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from types import SimpleNamespace

import psutil
import pytest

from lanternfall.api.errors import ApiError
from lanternfall.api.options.body import read_fields
from lanternfall.api.options.fields import read_options
from lanternfall.api.prompt import workers
from lanternfall.api.prompt.encoder import ByteLevelEncoder, PacedEncoder
from lanternfall.api.tenants.cpu import CpuBudget
from lanternfall.api.tenants.quotas import Quotas
from lanternfall.runtime.process import return_free_memory
from tests.api.rig import TOKENIZER, completion, eventually
from tests.api.test_quotas import exhaust, head, status
from tests.api.test_quotas import send as send


@pytest.mark.parametrize(
    ("number", "count"),
    [(b"1e308", 2000), (b"1.5", 100_000), (b"9" * 4000, 1000), (b"1e999", 1)],
    ids=lambda each: str(each)[:9],
)
def test_numbers_that_take_long_to_read_are_refused(number, count):
    def body(count):
        return b'{"prompt": "a", "metadata": [%b]}' % b",".join([number] * count)

    with pytest.raises(ApiError) as refusal:
        read_fields(body(count))
    assert refusal.value.code == "invalid_json"
    assert read_fields(body(count // 20))["prompt"] == "a"


def growth_mb_from_a_long_word(kind):
    encoder, word = kind(TOKENIZER._read()), " " * 2_000_000

    def size_mb():
        return_free_memory()
        return psutil.Process().memory_info().rss >> 20

    with ThreadPoolExecutor(1) as thread:
        before_mb, tokens = size_mb(), thread.submit(encoder.encode, word).result()
        growth_mb = size_mb() - before_mb
    assert TOKENIZER.decode(memoryview(tokens).cast("I")) == word
    return growth_mb


@pytest.mark.parametrize("kind", [ByteLevelEncoder, PacedEncoder])
def test_a_long_word_leaves_its_tokenizer_no_larger(kind):
    """What the allocator can give back depends on all that a process has done, so this takes a new one."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
        assert process.submit(growth_mb_from_a_long_word, kind).result() < 40  # It took 80.


def burn(seconds):
    until_s = time.thread_time() + seconds
    while time.thread_time() < until_s:
        pass


async def tokenize(site, key):
    headers = {"Authorization": f"Bearer {key}"}
    return (await site.http.post(f"{site.url}/tokenize", json={"prompt": "a"}, headers=headers)).status_code


async def test_long_work_is_charged_in_full(site, monkeypatch):
    monkeypatch.setattr(site.api_server._preprocessor, "preview", lambda *_: burn(0.4) or b"{}")
    cpu = site.api_server._keyring.account_named("bob").quota.cpu
    cpu.set_share(1e-3, 1)
    assert await tokenize(site, "bob") == 200
    assert cpu._credit_s < -0.3


async def test_a_pause_during_one_scrape_does_not_get_the_next_refused(site, monkeypatch):
    metrics = site.api_server._metrics
    with monkeypatch.context() as collecting_garbage:
        collecting_garbage.setattr(
            metrics, "render", lambda shown, render=metrics.render: burn(0.5) or render(shown)
        )
        assert (await site.http.get(f"{site.url}/metrics")).status_code == 200
    assert site.api_server.quotas.probes.cpu._credit_s < 0  # A flood of them must still wait.
    assert (await site.http.get(f"{site.url}/metrics")).status_code == 200


async def test_a_connection_that_is_spoiled_costs_its_tenant_the_accepting_and_closing_too(
    site, send, monkeypatch
):
    def watched(budget, started_s, unmeasured_s=0.0, **more):
        charges.append((budget, unmeasured_s))

    charges, cpu = [], site.api_server._keyring.account_named("bob").quota.cpu
    monkeypatch.setattr(CpuBudget, "charge", watched)
    sent = head(key="bob", more="Transfer-Encoding: chunked\r\n") + b"1\r\n \r\n" * 2500
    assert await status(await send(site, sent)) == 400
    assert max(unmeasured_s for budget, unmeasured_s in charges if budget is cpu) >= 0.001


DEEP = json.loads("[" * 200 + "0," * 2000 + "0" + "]" * 200)
PLACES = {
    "tools": lambda value: {"tools": [{"function": {"name": "f", "parameters": {"a": value}}}]},
    "chat_template_kwargs": lambda value: {"chat_template_kwargs": {"tools_in_user_message": value}},
    "arguments": lambda value: calling({"a": value}),
    "arguments as text": lambda value: calling(json.dumps({"a": value})),
}


def calling(arguments):
    call = {"id": "1", "function": {"name": "f", "arguments": arguments}}
    return {"messages": [{"role": "assistant", "tool_calls": [call]}]}


@pytest.mark.parametrize("place", PLACES.values(), ids=PLACES)
@pytest.mark.parametrize("samples", [False, True])
def test_json_that_a_template_would_indent_to_many_times_its_size_is_refused(place, samples):
    def read(value):
        body = json.dumps(place(value)).encode()
        return read_options(read_fields(body), len(body), samples=samples)

    schema = {"enum": list(range(1000))}
    for _ in range(10):
        schema = {"type": "object", "properties": {"inner": schema}}
    assert read(schema) and read([{"type": "object", "properties": {"a": {"type": "string"}}}] * 5000)
    with pytest.raises(ApiError, match="deeply"):
        read(DEEP)


async def test_refusals_that_never_reach_the_core_are_counted(site, monkeypatch):
    api_server, totals = site.api_server, site.api_server._keyring.account_named("ada").totals

    async def refused():
        assert (await site.open(completion())).response.status_code == 429

    with monkeypatch.context() as no_cpu_time:
        no_cpu_time.setattr(api_server.listener.gate, "admits", lambda cpu: False)
        await refused()
    for pool in (api_server.quotas.buffered_bytes, api_server.quotas.prompt_bytes):
        with monkeypatch.context() as no_memory:
            no_memory.setattr(pool, "capacity", 0)
            await refused()
    assert (await site.open(completion(max_tokens=-1))).response.status_code == 400
    assert [(await site.run(completion(), "slow")).response.status_code for _ in range(2)] == [200, 429]
    assert (site.core.refusals, totals.refused, totals.offered) == (3, 3, 4)


async def test_all_that_a_stream_keeps_of_its_request_is_charged(rig):
    site = await rig.start(stepping=True)
    heard = await site.open(completion(), traceparent="a" * 30_000)
    assert site.api_server.quotas.prompt_bytes.used > 28_000
    await heard.response.aclose()
    await eventually(lambda: site.api_server.quotas.prompt_bytes.used == 0)


def test_a_flood_of_work_that_could_not_be_made_to_wait_is_forgotten_soon_after():
    """Such as the first request of each new connection. Scrapes would be refused for hours after it."""
    cpu, now_s = CpuBudget(0.05), time.monotonic()
    for _ in range(10_000):
        cpu.charge(time.monotonic(), 0.01)
    assert not cpu.is_free(now_s + 5) and cpu.is_free(time.monotonic() + 15)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr("lanternfall.api.tenants.cpu.time", clock)
    return clock


@pytest.mark.parametrize("cpu_s", [0.001, 0.05])
@pytest.mark.parametrize("share_of_a_core", [1, 0.4, 0.15])
def test_a_flood_gets_half_of_the_event_loop_however_little_of_a_core_that_has(clock, share_of_a_core, cpu_s):
    cpu, left_to_others_s = CpuBudget(0.5), 0.0
    while (started_s := clock.now_s) < 20:
        if cpu.is_free(started_s):
            clock.now_s += cpu_s / share_of_a_core
            cpu.charge(started_s, cpu_s=cpu_s)
        else:
            clock.now_s += 0.001
            left_to_others_s += 0.001
    assert left_to_others_s == pytest.approx(10, abs=0.5)


@pytest.mark.parametrize(("share", "pause_s", "wait_s"), [(0.5, 0.09, 0), (0.5, 30, 0), (0.05, 0.2, 1)])
def test_one_pause_in_the_middle_of_its_work_hardly_delays_a_caller(clock, share, pause_s, wait_s):
    cpu = CpuBudget(share)
    clock.now_s = pause_s
    cpu.charge(0.0, cpu_s=0.04)
    assert cpu.is_free(pause_s + wait_s) and cpu.recent_use(pause_s + wait_s) < 0.04


@pytest.mark.parametrize("has_time", [True, False])
async def test_tiny_chunks_are_read_only_while_their_sender_has_cpu_time(site, send, has_time):
    """A connection's first read cannot wait, so a crowd of them would stop the event loop for a second."""
    if not has_time:
        exhaust(site.api_server._keyring.account_named("bob").quota)
    await send(site, head(key="bob", more="Transfer-Encoding: chunked\r\n") + b"1\r\n \r\n" * 500)
    connections = site.api_server.listener.connections
    await eventually(lambda: any(each._chunks for each in connections))
    assert max(each._chunks for each in connections) in ([500] if has_time else range(100))


@pytest.mark.parametrize(("own_cpu_s", "pause_s"), [(0.0, 0.0), (0.1, 0.4)])
async def test_an_export_pauses_for_its_own_cpu_time_and_not_for_that_of_streams(
    monkeypatch, own_cpu_s, pause_s
):
    wall_s, cpu_s, slept_s = 0.0, 0.0, []

    async def sleep(for_s):
        """Streams take half of the core all along."""
        nonlocal wall_s, cpu_s
        slept_s.append(for_s := max(for_s, 0))
        wall_s, cpu_s = wall_s + for_s, cpu_s + for_s / 2

    async def export():
        nonlocal cpu_s
        await sleep(0.5)
        cpu_s += own_cpu_s

    monkeypatch.setattr(workers, "time", SimpleNamespace(monotonic=lambda: wall_s, thread_time=lambda: cpu_s))
    monkeypatch.setattr(workers, "asyncio", SimpleNamespace(sleep=sleep, Lock=asyncio.Lock))
    pool, connection = workers.TaskPool(), SimpleNamespace(quota=Quotas().operator, closing=False)
    await sleep(10)
    await pool.in_turn(connection, export)
    await pool.in_turn(connection, export)
    assert slept_s == pytest.approx([10, 0, 0.5, pause_s, 0.5])
