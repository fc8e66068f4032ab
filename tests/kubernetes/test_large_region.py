"""One region of the target, on a real API server. No pod runs."""

import asyncio
import statistics
import time
from contextlib import suppress

import pytest

from lanternfall.protocol.sizing import LaunchOrder
from lanternfall.providers import kubernetes
from lanternfall.providers.kubernetes_api import ApiFailure
from tests.kubernetes.rig import until
from tests.kubernetes.test_reclaims import charted_pool

pytestmark = pytest.mark.timeout(900)

PODS = 1440


async def test_a_quiet_round_lists_nothing_and_a_restart_of_the_server_loses_nothing(tmp_path, monkeypatch):
    orders = [LaunchOrder(f"main-pod-{number}", "main", "decode", True, "chat") for number in range(PODS)]
    async with charted_pool(tmp_path, PODS) as (plane, pool):
        began_s = time.monotonic()
        while len(pool.pods.objects) < PODS:
            await pool.round(1, orders, ())
        print(f"{PODS} pods were made in {time.monotonic() - began_s:.1f} s.")
        await asyncio.sleep(10)  # Kubernetes' own scheduler marks each of them meanwhile.
        await pool.round(1, (), ())

        lists, snapshot, spent_ms = [], pool._api.snapshot, []
        monkeypatch.setattr(pool._api, "snapshot", lambda *what: lists.append(what) or snapshot(*what))
        for _ in range(20):
            await asyncio.sleep(1)
            began_s = time.process_time()
            await pool.round(1, (), ())
            spent_ms.append(1000 * (time.process_time() - began_s))
        print(f"Quiet rounds took {statistics.mean(spent_ms):.1f} ms of CPU: {sorted(map(round, spent_ms))}.")
        assert not lists

        monkeypatch.setattr(kubernetes, "_MAX_PLAIN_BYTES", 1000)
        await asyncio.to_thread(plane.restart_server)
        plane.kubectl("delete", "pod", "main-pod-7")
        while not pool.endings:
            with suppress(ApiFailure):
                await pool.round(1, (), ())
            await asyncio.sleep(1)
        await until(lambda: pool.pods.is_following, 60)
        await pool.round(1, (), ())
        assert (pool.endings, len(pool.instances)) == ({"main-pod-7": "preempted"}, PODS - 1)

        async def stale_snapshot(*what):
            return (await snapshot(*what))[0], "1"

        with pytest.raises(ApiFailure, match=r"^410"):  # A restarted server has no history.
            await asyncio.wait_for(pool._api.watch("pods", {}, "1", print), 60)
        with monkeypatch.context() as patch:
            patch.setattr(pool._api, "snapshot", stale_snapshot)
            pool.pods.close()
            await asyncio.sleep(0.1)
            await pool.round(1, (), ())
        await until(lambda: not pool.pods.is_following, 60)
        plane.kubectl("delete", "pod", "main-pod-8")
        await pool.round(1, (), ())
        assert pool.endings.keys() == {"main-pod-7", "main-pod-8"}
        packed = plane.get("configmap", "pod-book")["binaryData"]["packed"]
        print(f"The book packs to {len(packed)} characters.")
