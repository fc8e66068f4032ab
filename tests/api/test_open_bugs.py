"""Known issues of one scheduler's API."""

import asyncio
import threading
from types import SimpleNamespace

import pytest

from lanternfall.api.prompt.workers import INLINE_BODY_BYTES, TaskPool
from lanternfall.api.tenants.quotas import Quotas
from tests.api.rig import eventually, tenant
from tests.api.test_token_limits import asking, limit_headers, limited
from tests.known_issues import failing

pytestmark = pytest.mark.virtual_time


@pytest.mark.parametrize("is_reset", [False, failing(True)])
async def test_an_unstreamed_call_counts_once_against_its_tenants_tokens(rig, is_reset):
    site, _ = await limited(rig, stepping=True, max_tokens_per_min=600)
    body = asking(1, 200, stream=False)
    heard = await (await site.open(body, x_resumable_whole="1")).until(lambda heard: heard.marks)
    site.core.emit(10)
    await asyncio.sleep(2)  # Running replies are charged each second.
    site.core.stepping = False
    if is_reset:
        await heard.response.aclose()
        await eventually(lambda: not site.core.jobs)
        heard = await site.open(body, x_resumable_whole="1", last_event_id=heard.marks[0][0])
    else:
        for _ in range(19):
            site.core.emit(10)
    assert (await heard.until()).events[-2]["usage"]["total_tokens"] == 201
    assert limit_headers(await site.run(asking(1)))[1] == str(600 - 201 - 1)


@pytest.mark.real_time
@pytest.mark.parametrize("tenants", [10, 200])
async def test_tenants_whose_work_is_done_keep_no_thread_each(tenants):
    quotas, pool = Quotas(), TaskPool()
    held, threads = [quotas.of(tenant(f"team-{n}")) for n in range(tenants)], set()
    for quota in held:
        connection = SimpleNamespace(quota=quota, closing=False, last_call=None)
        threads.add(await pool.work(connection, INLINE_BODY_BYTES + 1, threading.current_thread))
    assert sum(thread.is_alive() for thread in threads) <= 100
