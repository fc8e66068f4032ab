"""Engines of different models in one fleet, and models and adapters that are published while it runs."""

import asyncio

from msgspec.structs import replace

from lanternfall.config.models import Model
from tests.api.rig import completion, eventually
from tests.engine.vllm.test_real_engine_paths import rig as rig

ONE, TWO = Model(name="one"), Model(name="two")


async def publish(rig, **keys):
    fleet = replace(rig.sites[0].core.config.fleet, **keys)
    for site in rig.sites:
        await site.api_server.offer_models_of(fleet)
        site.core.reconfigure(fleet)
    for pod in rig.pods:
        pod.reconfigure(fleet)


async def start_two(rig):
    for number, model in enumerate((ONE, TWO)):
        rig.engines[number].served_name, rig.engines[number].weights = model.name, number
    site = await rig.start(models=(ONE, TWO))
    await eventually(lambda: all(pool.availability.has_pods() for pool in site.core.pools.values()))
    return site


async def test_only_a_models_own_engine_renders_and_answers_its_requests(rig):
    site = await start_two(rig)
    heard = await site.run(completion(model=TWO.name, prompt="Hello", temperature=0))
    assert [heard.tokens] == rig.engines[1].replies
    assert (rig.engines[0].calls, rig.engines[0].renders) == ([], 0)


async def test_an_engine_that_comes_back_as_another_model_is_not_used_for_its_old_one(rig):
    site = await start_two(rig)
    rig.engines[1].served_name = ONE.name  # Its weights and its start time are the same.
    await eventually(lambda: not site.core.pools[TWO.name].availability.has_pods())
    assert rig.pods[1].engines_model == ONE.name
    assert (await site.open(completion(model=TWO.name, prompt="Hello"))).response.status_code == 503


async def test_an_engine_is_known_by_a_name_that_is_not_its_first(rig):
    await start_two(rig)
    vars(rig.engines[1]).update(served_name="org/one", other_names=[ONE.name])
    await eventually(lambda: rig.pods[1].engines_model == ONE.name)


async def test_a_text_prompt_waits_for_a_promised_server(rig):
    site = await start_two(rig)
    pool = site.core.pools[TWO.name]
    rig.engines[1].is_dead = True
    await eventually(lambda: not pool.availability.has_pods())
    pool.unserved.promised_until_s = float("inf")
    asking = asyncio.create_task(site.run(completion(model=TWO.name, prompt="Hello")))
    await eventually(lambda: len(pool.unserved) == 1)
    rig.engines[1].is_dead = False
    assert (await asking).ending == "length"


async def test_an_adapter_is_added_and_removed_under_its_streams(rig):
    site = await rig.start()
    body = completion(100, model="adapter", temperature=0)
    assert (await site.open(body)).response.status_code == 404
    rig.set_all(token_s=0.03)
    plain = await site.open(completion(100, temperature=0))
    await publish(rig, adapters=("adapter",))
    await eventually(lambda: len(site.core.pool.cluster_state.decoders_with("adapter")) == 2)
    adapted = await site.open(body)
    await publish(rig, adapters=())
    assert (await site.open(body)).response.status_code == 404
    assert [(await heard.until()).ending for heard in (plain, adapted)] == ["length", "length"]
    assert plain.tokens != adapted.tokens
