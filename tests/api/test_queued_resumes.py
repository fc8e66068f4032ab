"""A resume that waits behind its own tenant's other work goes first, and hears an ending before its deadline."""

import asyncio
import threading
import time
from functools import partial
from types import SimpleNamespace

import pytest

from lanternfall.api.errors import ApiError
from lanternfall.api.prompt import workers as task_pool
from lanternfall.api.tenants.cpu import CpuBudget
from tests.api.rig import completion, eventually
from tests.api.test_quotas import LARGE, exhaust, head
from tests.api.test_quotas import send as send

DEADLINE_S = 4


async def interrupted(rig, body, deadline_s=DEADLINE_S):
    """Another scheduler, the stream's last event id, and a time no earlier than its deadline."""
    first, other = await rig.start(stepping=True), await rig.start("b")
    heard = await (await first.open(body, x_deadline_ms=f"{deadline_s}000")).until(lambda heard: heard.marks)
    return other, heard.marks[-1][0], time.monotonic() + deadline_s


@pytest.fixture
def block_thread(monkeypatch):
    """Each large `/tokenize` takes until the test releases one."""
    turns = threading.Semaphore(0)

    async def block(site, calls):
        monkeypatch.setattr(
            site.api_server._preprocessor, "preview", lambda *_: b"%d" % turns.acquire(timeout=20)
        )
        ask = {"url": f"{site.url}/tokenize", "json": LARGE, "headers": {"Authorization": "Bearer ada"}}
        queue = [asyncio.create_task(site.http.post(**ask)) for _ in range(calls)]
        await eventually(lambda: len(site.api_server._task_pool.tasks) == calls)
        return queue, turns

    yield block
    turns.release(10)


async def test_a_large_resume_passes_the_bodies_that_wait_for_its_tenants_thread(rig, block_thread):
    site, event_id, _ = await interrupted(rig, LARGE, 600)
    queue, turns = await block_thread(site, 3)
    resume = asyncio.create_task(site.run(LARGE, last_event_id=event_id))
    await eventually(lambda: len(site.api_server._task_pool.tasks) == 4)
    turns.release()
    assert (await asyncio.wait_for(resume, 15)).ending == "length"
    turns.release(2)
    await asyncio.gather(*queue)


async def test_a_resume_that_cannot_get_the_thread_ends_in_time(rig, block_thread):
    site, event_id, deadline_s = await interrupted(rig, LARGE)
    (call,), turns = await block_thread(site, 1)
    assert (await site.run(LARGE, last_event_id=event_id)).ending == "resume_timed_out"
    assert time.monotonic() < deadline_s
    turns.release()
    await call


@pytest.mark.parametrize("is_whole", [True, False], ids=["read", "partly read"])
async def test_a_resume_that_cannot_get_cpu_time_ends_in_time(rig, send, is_whole):
    site, event_id, deadline_s = await interrupted(rig, completion())
    exhaust(site.api_server._keyring.account_named("ada").quota)
    sent = head(key="ada", length=2 if is_whole else 100, more=f"Last-Event-ID: {event_id}\r\n") + b"{}"
    reader, _ = await send(site, sent)
    await asyncio.wait_for(reader.readuntil(b"resume_timed_out"), deadline_s - time.monotonic())


def waiting_connection(deadline_s):
    return SimpleNamespace(last_call=deadline_s and SimpleNamespace(deadline_s=deadline_s), closing=False)


async def test_large_resumes_get_the_thread_by_deadline():
    worker, quota, order = (
        task_pool._Worker(task_pool.ThreadPoolExecutor(2)),
        SimpleNamespace(cpu=CpuBudget(1.0)),
        [],
    )
    jobs = {
        each: asyncio.create_task(worker.run(waiting_connection(each), quota, partial(order.append, each)))
        for each in (900, None, 600, 200, 50, 400, 100)
    }
    await asyncio.sleep(0)
    jobs.pop(50).cancel()
    await asyncio.gather(*jobs.values())
    assert order == [900, 100, 200, 400, 600, None]


async def test_work_that_was_given_up_still_earns_its_thread_a_rest():
    """Otherwise resumes that time out would keep a tenant's thread busy, with their bodies queued for free."""
    worker, connection = task_pool._Worker(task_pool.ThreadPoolExecutor(2)), waiting_connection(600.0)
    quota, begun, may_end = SimpleNamespace(cpu=CpuBudget(1e-9)), threading.Event(), threading.Event()
    first = asyncio.create_task(worker.run(connection, quota, lambda: (begun.set(), may_end.wait(20))))
    await eventually(begun.is_set)
    first.cancel()
    second = asyncio.create_task(worker.run(connection, quota, int))
    await asyncio.sleep(0.05)
    may_end.set()
    with pytest.raises(ApiError):
        await second


async def test_a_resume_that_is_nearly_due_gets_its_turn_though_running_streams_use_up_their_share(
    monkeypatch,
):
    now_s, timers, served = 0.0, [], []
    monkeypatch.setattr("lanternfall.api.tenants.cpu.time", SimpleNamespace(monotonic=lambda: now_s))
    loop = SimpleNamespace(call_later=lambda _, then: timers.append(then))
    monkeypatch.setattr("lanternfall.api.tenants.cpu.asyncio", SimpleNamespace(get_running_loop=lambda: loop))
    budget = CpuBudget(0.5)

    def write_tokens(for_s):
        nonlocal now_s
        for _ in range(round(for_s / 0.004)):
            now_s += 0.004
            budget.charge_delivery(now_s - 0.004)
            if timers:
                timers.pop()()

    write_tokens(1.0)
    for left_s in None, 100, 3:
        budget.wait(partial(served.append, left_s), left_s and now_s + left_s)
    write_tokens(0.1)
    assert served == [3]
    now_s += 1
    timers.pop()()
    assert served == [3, 100, None]
