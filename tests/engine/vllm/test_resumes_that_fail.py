"""Known issues of resumes on engines that never make one reply twice."""

import asyncio
from copy import copy

import pytest

from lanternfall_lab.emulation.fake_images import data_url, picture
from lanternfall_lab.fuzz.api.world import run_in_virtual_time
from tests.api.test_resumes_after_restarts import long_client
from tests.engine.vllm.test_continuing import ALL, PENALTY, TOKENS, Reader, run, start_on
from tests.engine.vllm.test_images import chat
from tests.engine.vllm.test_rival_replies import TOKEN_S, read_from
from tests.known_issues import failing


@pytest.mark.parametrize("is_cut", [False, failing(True)])
def test_only_one_of_two_open_resumes_completes_though_a_partition_parts_them(is_cut):
    async def story(world):
        client, (one, *others) = long_client(world), world.schedulers
        await read_from(client, one, None, 6 * TOKEN_S)
        world.kill(client.runs[-1].pod)
        await asyncio.sleep(2)
        twins = [copy(client), copy(client)]
        for twin in twins:
            twin.tokens, twin.events = list(client.tokens), list(client.events)
        earlier = asyncio.create_task(read_from(twins[0], others[0], -1, 60))
        await asyncio.sleep(1)
        if is_cut:
            (stream,) = world.servers[others[0]].streams.open.values()
            world.far_side = {others[0], stream.outcome.outline.decode_pod}
        await read_from(twins[1], others[1], -1, 60)
        world.far_side = set()
        await earlier
        return {tuple(twin.tokens) for twin in twins if twin.ending == "completed"}

    assert len(run_in_virtual_time(0, story)) == 1


@pytest.mark.parametrize("new_requests", [0, 4])
def test_new_requests_cancel_no_stream_that_is_about_to_resume(new_requests):
    async def story(world):
        clients, one = [long_client(world) for _ in range(12)], world.schedulers[0]
        for client in clients:
            client.body |= {"seed": 7}
        await asyncio.gather(*[read_from(client, one, None, 20 * TOKEN_S) for client in clients])
        await asyncio.gather(*[read_from(long_client(world), one, None, 1) for _ in range(new_requests)])
        await asyncio.sleep(1)
        await asyncio.gather(*[read_from(client, one, -1, 60) for client in clients])
        return [client.ending for client in clients]

    assert run_in_virtual_time(0, story) == ["completed"] * 12


@pytest.mark.parametrize(("is_away", "is_lost"), [(False, True), (True, False), (True, True)])
def test_with_the_plugin_a_passthrough_outlasts_its_pod_while_its_client_is_away(is_away, is_lost):
    async def story(world):
        reader = await start_on(world, 0, PENALTY, **{"X-Resumable": 1})
        if is_away:
            reader.call.close()
            await asyncio.sleep(0.5)
        if is_lost:
            world.kill(world.pods[0])
        if is_away:
            await asyncio.sleep(0.5)
            reader = Reader(world, PENALTY, **{"Last-Event-ID": reader.event_ids[-1], "X-Is-Latest": 1})
        await reader.task
        assert reader.error is None

    run(story, ALL)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_sampled_stream_waits_for_the_plugins_pod_to_restart_beside_a_stock_engine(restarts):
    async def story(world):
        reader = await start_on(world, 0, PENALTY | {"max_tokens": 2 * TOKENS})
        for pod in world.pods[: 1 + restarts]:
            world.kill(pod)
            await asyncio.sleep(3)
            await world.restart(pod)
            await asyncio.sleep(3)
        await reader.task
        assert reader.error is None

    run(story, with_plugin=(1,))


@pytest.mark.parametrize("render_s", [0, 0.5])
def test_resumes_with_images_keep_their_replies_while_they_wait_to_be_rendered(render_s):
    async def hold_renderer(engine):
        """Each prompt then waits that long for its turn."""
        while True:
            async with engine.renderer:
                await asyncio.sleep(render_s)

    async def story(world):
        bodies = [chat(data_url(picture(n)), max_tokens=60, temperature=1, seed=7) for n in range(40)]
        readers = []
        for body in bodies:
            readers.append(Reader(world, body, **{"X-Resumable": 1}))
            await asyncio.sleep(0.1)
        await asyncio.sleep(5)
        for reader in readers:
            reader.call.close()
        await asyncio.sleep(0.1)
        holding = [asyncio.create_task(hold_renderer(each)) for each in world.engines if render_s]
        resumes = [
            Reader(world, body, **{"Last-Event-ID": reader.event_ids[-1], "X-Is-Latest": 1})
            for body, reader in zip(bodies, readers, strict=True)
        ]
        await asyncio.gather(*[each.task for each in resumes])
        for task in holding:
            task.cancel()
        assert {each.error for each in resumes} == {None}

    run(story, with_plugin=(), fleet={"inputs": ("text", "image")}, token_s=0.5)
