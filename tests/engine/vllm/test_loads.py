"""Some engines can load weights under a running stream. It is sent no token of theirs, however it then ends."""

import asyncio
from unittest import mock

import pytest

from lanternfall.engine.vllm import health
from lanternfall.engine.vllm.errors import EngineAway
from tests.api.rig import TOKENIZER, completion, eventually
from tests.engine.vllm.fake_vllm import LOADED_TOKEN, reply_to
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_slow_engines import outcome

ADAPTED = {"model": "adapter"}
LOADS = {
    "weights": ({}, {"weights": 1, "weight_loads": 1}),
    "an adapter": (ADAPTED, {"adapter_weights": 1, "adapter_source": "maker/other"}),
    "an adapter at the same path": (ADAPTED, {"adapter_weights": 1}),
}


async def start_stream(rig, **fields):
    """Each engine has only the route that the stream's own weights are loaded by."""
    rig.set_all(**{"reloads_adapters": True} if "model" in fields else {"weight_loads": 0})
    site = await rig.start(adapters=("adapter",))
    rig.set_all(token_s=0.01, loads_reach_streams=True)
    heard = await (await site.open(completion(1000, **fields))).until(lambda heard: heard.tokens)
    return heard, next(engine for engine in rig.engines if engine.calls)


async def after_a_token_of_the_load(engine) -> None:
    await eventually(lambda: LOADED_TOKEN in engine.replies[0])


@pytest.mark.parametrize(("fields", "load"), LOADS.values(), ids=LOADS)
async def test_no_stop_string_in_their_tokens_completes_a_reply(rig, fields, load):
    """A scheduler finds that, so the pod's check of the reply's ending never comes."""
    del rig.engines[1]
    heard, engine = await start_stream(rig, stop=[TOKENIZER.texts[LOADED_TOKEN] * 2], **fields)
    vars(engine).update(load)
    await after_a_token_of_the_load(engine)
    engine.token_s = 0.0
    assert ((await heard.until()).ending, LOADED_TOKEN in heard.tokens) == ("engine_error", False)


@pytest.mark.parametrize(("fields", "load"), LOADS.values(), ids=LOADS)
async def test_plain_sampling_does_not_go_on_from_them_if_the_engine_dies_before_it_is_examined(
    rig, fields, load
):
    rig.set_all(repeats_itself=False)
    heard, engine = await start_stream(rig, **fields)
    vars(engine).update(load, first_scoring_s=60, dies_as_it_breaks=True)
    await after_a_token_of_the_load(engine)
    engine.breaks_after = engine.replies[0].index(LOADED_TOKEN) + 200
    rig.set_all(token_s=0.0)
    assert LOADED_TOKEN not in (await heard.until()).tokens


async def test_weights_that_are_loaded_and_then_put_back_leave_no_tokens_and_no_cache(rig):
    del rig.engines[1]
    heard, engine = await start_stream(rig, temperature=0)
    engine.weights = 1
    real_weights_now = engine.weights_now

    def put_back_after_one_step(body):
        weights, engine.weights, engine.weight_loads, engine.token_s = real_weights_now(body), 0, 2, 0.0
        return weights

    engine.weights_now = put_back_after_one_step
    assert outcome(await heard.until()) == reply_to(completion(1000, temperature=0))
    assert engine.calls[-1]["cache_salt"] != engine.calls[0]["cache_salt"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing shows such a pair of loads.")
async def test_nor_does_an_adapter_that_is_loaded_from_the_same_path_and_put_back_at_once(rig):
    del rig.engines[1]
    heard, engine = await start_stream(rig, temperature=0, **ADAPTED)

    def other_for_one_step(body):
        if not body.get("stream"):
            return 0
        del engine.weights_now
        engine.token_s = 0.0
        return 1

    engine.weights_now = other_for_one_step
    assert LOADED_TOKEN not in (await heard.until()).tokens


@pytest.mark.parametrize("trouble", ["is slow", "fails"])
async def test_an_adapters_stream_is_only_held_up_if_a_look_at_it(rig, monkeypatch, trouble):
    async def look_once_troubled(*args):
        monkeypatch.setattr(health, "seems_unchanged", look)
        rig.set_all(token_s=0.0)
        if trouble == "fails":
            raise EngineAway("its connection was reset")
        await asyncio.sleep(1.5)  # Its scheduler takes the stream for stalled after 1 s.
        return await look(*args)

    look = health.seems_unchanged
    rig.set_all(repeats_itself=False)
    heard, engine = await start_stream(rig, seed=1, **ADAPTED)
    monkeypatch.setattr(health, "seems_unchanged", look_once_troubled)
    assert outcome(await heard.until()) == engine.replies[0]


async def test_a_stream_is_only_held_up_while_its_pod_cannot_look_for_loads(rig):
    del rig.engines[1]
    rig.set_all(repeats_itself=False)
    heard, engine = await start_stream(rig, seed=1)
    engine.hangs_up = True
    await eventually(lambda: rig.pods[0].engine.fault)
    await asyncio.sleep(0.2)
    engine.hangs_up, engine.token_s = False, 0.0
    assert [outcome(await heard.until())] == engine.replies


CANNOT_TELL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="It is counted as a load is.")


@pytest.mark.parametrize(
    "change",
    [
        pytest.param({"adapter_source": "maker/other"}, id="an adapter that the fleet does not serve"),
        pytest.param({"weight_loads": 1}, id="a call that only reads", marks=CANNOT_TELL),
    ],
)
async def test_an_unstreamed_reply_and_the_cache_outlast_what_cannot_have_touched_them(rig, change):
    del rig.engines[1]
    rig.set_all(reloads_adapters=True, weight_loads=0)
    site, (engine,) = await rig.start(), rig.engines
    body = completion(100, temperature=0, logprobs=1, stream=False)
    engine.token_s = 0.05
    running = asyncio.create_task(site.open(body))
    await eventually(lambda: any(len(reply) == 100 for reply in engine.replies))
    vars(engine).update(change)
    await asyncio.sleep(2 * health.CHECK_INTERVAL_S)
    engine.token_s = 0.0
    assert (await running).response.status_code == 200
    assert (await site.open(body)).response.status_code == 200
    calls = [call for call in engine.calls if call["max_tokens"] == 100]
    assert (len(calls), len({call["cache_salt"] for call in calls})) == (2, 1)


async def test_no_answer_waits_for_an_examination_because_somebody_elses_adapter_was_loaded(rig, monkeypatch):
    del rig.engines[1]
    rig.set_all(reloads_adapters=True, adapter_slots=4)
    site, (engine,) = await rig.start(adapters=("adapter",)), rig.engines
    await site.run(completion(**ADAPTED))
    monkeypatch.setattr(health, "identify", examine := mock.AsyncMock(wraps=health.identify))
    engine.other_adapters = ["theirs"]
    await eventually(lambda: "theirs" in rig.pods[0].engine._client.adapters)
    assert outcome(await site.run(completion(temperature=0))) == reply_to(completion(temperature=0))
    assert not examine.called
