"""Known issues of one scheduler's API."""

import threading
from types import SimpleNamespace

import pytest

from lanternfall.api.prompt.workers import INLINE_BODY_BYTES, TaskPool
from lanternfall.api.tenants.quotas import Quotas
from tests.api.rig import tenant

pytestmark = pytest.mark.virtual_time


@pytest.mark.real_time
@pytest.mark.parametrize("tenants", [10, 200])
async def test_tenants_whose_work_is_done_keep_no_thread_each(tenants):
    quotas, pool = Quotas(), TaskPool()
    held, threads = [quotas.of(tenant(f"team-{n}")) for n in range(tenants)], set()
    for quota in held:
        connection = SimpleNamespace(quota=quota, closing=False, last_call=None)
        threads.add(await pool.work(connection, INLINE_BODY_BYTES + 1, threading.current_thread))
    assert sum(thread.is_alive() for thread in threads) <= 100
