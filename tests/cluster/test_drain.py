import asyncio
import json
import os
import signal

import httpx2
import pytest
from msgspec.structs import replace

from tests.api.rig import Site, completion, expected
from tests.cluster.live import fetch, named, small_fleet

pytestmark = pytest.mark.live


async def test_a_pod_that_gets_sigterm_hands_every_stream_over_before_it_exits(start_cluster):
    fleet = small_fleet(1)
    cluster = start_cluster(replace(fleet, regions=(replace(fleet.regions[0], decode_pods=2),), stores=1))
    (scheduler,) = cluster.nodes("scheduler")
    async with httpx2.AsyncClient(timeout=60, trust_env=False) as http:
        site = Site(None, None, scheduler.url, http)

        async def decode_pods() -> list[str]:
            return [(await site.look_up(heard.id, cluster.api_key)).json()["decode_pod"] for heard in streams]

        streams = [await site.open(completion(100_000, prompt=[n]), cluster.api_key) for n in range(20)]
        await asyncio.gather(*(heard.until(lambda heard: heard.tokens) for heard in streams))
        victim = named(cluster, (await decode_pods())[0])
        os.kill(victim.pid, signal.SIGTERM)
        while named(cluster, victim.name).pid == victim.pid:
            await asyncio.sleep(0.1)
        assert victim.name not in await decode_pods()
        for n, heard in enumerate(streams):
            so_far = (await site.look_up(heard.id, cluster.api_key)).json()["usage"]["completion_tokens"]
            await heard.until(lambda heard, so_far=so_far: len(heard.tokens) > so_far)
            assert heard.tokens == expected([n], len(heard.tokens))
    lines = map(json.loads, (cluster.state / "logs" / f"{victim.name}.log").read_text().splitlines())
    assert [line["jobs_left"] for line in lines if "jobs_left" in line] == [0]
    assert b"lanternfall_scheduler_failovers_total 0.0" in fetch(cluster, f"{scheduler.url}/metrics")
