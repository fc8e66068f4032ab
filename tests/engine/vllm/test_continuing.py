"""Replies go on from their last token, on engines with the plugin and without. All of it runs in virtual time."""

import asyncio
import json
import time
from array import array
from contextlib import aclosing
from itertools import pairwise
from typing import Any

import pytest
from msgspec.structs import replace

from lanternfall.api.reply.transcript import DeltaSource, Transcript
from lanternfall.api.tenants.quotas import Quotas
from lanternfall.config.cost_model import Profile
from lanternfall.config.objectives import Objectives
from lanternfall.config.tenants import Tenant
from lanternfall.engine.remote.engine import RemoteEngine
from lanternfall.engine.vllm import plugin
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.plugin import try_out
from lanternfall.protocol.reply import Delta
from lanternfall.protocol.serving import PassthroughDeltas
from lanternfall.protocol.tokens import BLOCK_TOKENS, GOES_ON
from lanternfall_lab.emulation.fake_vllm import FakeVllm, reply_to
from lanternfall_lab.fuzz.api.world import TENANTS, World, fleet_of_engines
from lanternfall_lab.sim.host import Host
from lanternfall_vllm.continuation import options
from tests.engine.vllm.agents import QUESTION, TOOLS, added_up

TOKEN_S, TOKENS, CUT_S = 0.03, 400, 8
PROMPT = {"prompt": [1500] * 150}
CALLS = {"messages": QUESTION, "tools": TOOLS}
HIDDEN = CALLS | {"include_reasoning": False}
PENALTY, GREEDY, SEEDED = PROMPT | {"presence_penalty": 1}, PROMPT | {"temperature": 0}, PROMPT | {"seed": 7}
LOGPROBS, CONTINUE = PROMPT | {"logprobs": 1}, {"on_engine_loss": "continue"}
ALL, NONE = (0, 1, 2), ()


class Reader:
    """A client that notes when its events come."""

    def __init__(self, world: World, body: dict[str, Any], scheduler: int = 0, **headers: Any) -> None:
        self.world, self.events, self.times_s, self.event_ids = world, list[Any](), list[float](), list[str]()
        body = {"max_tokens": TOKENS, "stream": True, "return_token_ids": True} | body
        target = "POST /v1/chat/completions" if "messages" in body else "POST /v1/completions"
        self.call = world.call(world.schedulers[scheduler], target, headers, body)
        self.task = asyncio.create_task(self._read())

    async def _read(self) -> None:
        while (line := await self.call.lines.get()) is not None:
            if line.startswith(b"id: "):
                self.event_ids.append(line[4:].decode())
            elif line.startswith(b"data: {"):
                self.events.append(json.loads(line[6:]))
                self.times_s.append(time.monotonic())

    @property
    def reply(self) -> dict[str, Any]:
        return added_up(self.events)[0]

    @property
    def error(self) -> str | None:
        return self.events[-1].get("error", {}).get("code")

    @property
    def longest_gap_s(self) -> float:
        return max(later - earlier for earlier, later in pairwise(self.times_s))

    async def look_up(self) -> dict[str, Any]:
        target = f"GET /v1/requests/{self.call.written_id}"
        return await self.world.call(self.world.schedulers[0], target, {}).json()


def run(story, with_plugin=ALL, *, repeats=False, hands_off=False, fleet=None, **habits: Any) -> None:
    profile = Profile(decode_d_ms=1000 * TOKEN_S)
    world = World(1, replace(fleet_of_engines(profile, hands_off=hands_off), **fleet or {}), repeats=repeats)
    for number, engine in enumerate(world.engines):
        vars(engine).update(token_s=TOKEN_S, has_plugin=number in with_plugin, parses_reasoning=True)
        vars(engine).update(habits)
        engine.reply_to = lambda body, quirk: reply_to(
            body | {"weights": quirk}, quirk
        )  # Even if it is greedy.
    world.run(story)


def replies_asked(world: World) -> list[tuple[FakeVllm, dict[str, Any]]]:
    """In the order of how much of the reply each was given."""
    asked = [(each, call) for each in world.engines for call in each.calls if call.get("stream")]
    return sorted(asked, key=lambda pair: len(pair[1]["prompt"]) + len(pair[1].get("delivered", ())))


async def start_on(world: World, number: int, body: dict[str, Any], **headers: Any) -> Reader:
    """Returns once the reply has run for a while on that engine."""
    others = [each for each in world.engines if each is not world.engines[number]]
    for engine in others:
        engine.hangs_up = True
    await asyncio.sleep(2)
    reader = Reader(world, body, **headers)
    await asyncio.sleep(1)
    for engine in others:
        engine.hangs_up = False
    await asyncio.sleep(CUT_S - 1)
    assert [engine for engine, _ in replies_asked(world)] == [world.engines[number]]
    return reader


async def kill(world: World, number: int = 0) -> None:
    world.kill(world.pods[number])


async def freeze(world: World, number: int = 0) -> None:
    world.engines[number].is_paused = True


async def give_notice(world: World, number: int = 0) -> None:
    began_s = time.monotonic()
    await world.stop_pod(world.pods[number], 60)
    assert time.monotonic() - began_s < TOKENS * TOKEN_S - CUT_S - 1


async def cut(world: World, body: dict[str, Any], fault=kill, **headers: Any) -> Reader:
    reader = await start_on(world, 0, body, **headers)
    await fault(world)
    await reader.task
    return reader


async def check_restored(world: World, reader: Reader) -> dict[str, Any]:
    """Returns the call that went on with it."""
    (first, _), *_, (last, call) = replies_asked(world)
    assert reader.error is None and reader.longest_gap_s < 2
    assert len(call["delivered"]) > 200 and call["delivered"] == first.replies[0][: len(call["delivered"])]
    assert reader.reply.get("token_ids", last.replies[-1]) == last.replies[-1]
    assert (await reader.look_up())["continued"]
    return call


RESTORED = {
    "tool calls": CALLS,
    "hidden reasoning with a grammar": HIDDEN,
    "a penalty": PENALTY,
    "logprobs": LOGPROBS,
    "a seed, by choice": SEEDED | CONTINUE,
    "greedy tool calls, by choice": CALLS | {"temperature": 0} | CONTINUE,
}


@pytest.mark.parametrize("fault", [kill, freeze, give_notice])
@pytest.mark.parametrize("body", RESTORED.values(), ids=RESTORED)
def test_a_reply_with_state_goes_on_from_its_last_token(body, fault):
    async def story(world):
        reader = await cut(world, body, fault)
        call, first_call = await check_restored(world, reader), replies_asked(world)[0][1]
        assert (call["prompt"], call["max_tokens"]) == (first_call["prompt"], TOKENS)
        assert (call["seed"] == first_call["seed"]) == ("seed" in body)
        assert ("by_token" in first_call) == ("messages" in body)
        assert ("by_token" in call) == (body is not RESTORED["a seed, by choice"])
        assert ("grammar_first" in call, "token_ids" not in reader.reply) == (body is HIDDEN,) * 2
        assert "on_engine_loss" not in call
        if "messages" in body:
            assert [reader.reply[f"call {number} ids"] for number in range(20)] == [1] * 20
        if "logprobs" in body:
            assert reader.reply["logprobs.tokens"] == [f"t{token}é" for token in reader.reply["token_ids"]]

    run(story)


@pytest.mark.parametrize("body", [GREEDY, SEEDED, CALLS | {"top_k": 1}, CALLS | {"n": 2}], ids=str)
def test_a_reply_that_names_its_sample_is_otherwise_only_repeated(body):
    async def story(world):
        reader = await cut(world, body)
        assert reader.error == "resume_mismatch" and "continued" not in await reader.look_up()

    run(story)


def test_nor_is_one_continued_that_the_model_makes_greedy():
    async def story(world):
        assert (await cut(world, CALLS)).error == "resume_mismatch"

    run(story, defaults={"temperature": 0})


@pytest.mark.parametrize(("asked", "error"), [({}, None), ({"on_engine_loss": "repeat"}, "resume_mismatch")])
def test_a_tenant_can_choose_for_the_requests_that_do_not(asked, error):
    async def story(world):
        assert (await cut(world, SEEDED | asked)).error == error

    run(story, fleet={"tenants": tuple(replace(each, on_engine_loss="continue") for each in TENANTS)})


@pytest.mark.parametrize("more", [{"on_engine_loss": "go on"}, {"on_engine_loss": [1]}, CONTINUE | {"n": 2}])
def test_a_choice_that_cannot_be_honoured_is_refused(more):
    async def story(world):
        body = PROMPT | {"stream": True} | more
        answer = await world.call(world.schedulers[0], "POST /v1/completions", {}, body).json()
        assert answer["error"]["param"] == "on_engine_loss"

    run(story)


@pytest.mark.parametrize("body", [GREEDY, SEEDED, PENALTY, CALLS], ids=str)
def test_where_engines_repeat_themselves_any_reply_goes_on_as_it_would_have(body):
    async def story(world):
        reader = await cut(world, body, **{"X-Resumable": 1})
        await check_restored(world, reader)
        assert reader.reply["token_ids"] == world.engines[0].replies[0]

    run(story, repeats=True)


def test_an_engine_whose_seed_would_be_out_of_step_has_no_ability():
    async def story(world):
        reader = await cut(world, SEEDED | CONTINUE)
        assert reader.reply["token_ids"] == world.engines[0].replies[0]
        assert not any("delivered" in call for _, call in replies_asked(world))

    run(story, repeats=True, follows_seeds=False)


def test_with_drafts_it_has_and_takes_a_new_seed():
    async def story(world):
        assert (await check_restored(world, await cut(world, SEEDED | CONTINUE)))["seed"] != 7

    run(story, drafts=True, follows_seeds=False)


@pytest.mark.parametrize("hands_off", [False, True])
@pytest.mark.parametrize("fault", [kill, give_notice])
@pytest.mark.parametrize("able", [1, 2])
def test_a_mixed_fleet_uses_the_engine_that_is_able(fault, hands_off, able):
    async def story(world):
        await check_restored(world, await cut(world, PENALTY, fault))
        assert [engine for engine, _ in replies_asked(world)] == [world.engines[0], world.engines[able]]

    run(story, with_plugin=(able,), hands_off=hands_off)


def test_one_that_a_stock_engine_could_not_repeat_waits_for_room_on_the_engine_that_is_able(monkeypatch):
    async def story(world):
        reader = await start_on(world, 0, PENALTY)
        with monkeypatch.context() as patch:
            patch.setattr(world.nodes[world.pods[2]].engine, "reserve", lambda *_, **__: False)
            await kill(world)
            await asyncio.sleep(10)
        await reader.task
        assert (reader.error, [len(each.replies) for each in world.engines]) == (None, [1, 1, 1])

    run(story, with_plugin=(2,))


@pytest.mark.parametrize("body", [PENALTY, CALLS, HIDDEN], ids=str)
@pytest.mark.parametrize("repeats", [True, False])
def test_with_only_stock_engines_left_it_is_made_again_as_ever(body, repeats):
    async def story(world):
        reader = await cut(world, body)
        assert reader.error == (None if repeats else "resume_mismatch")
        assert "continued" not in await reader.look_up()

    run(story, with_plugin=(0,), repeats=repeats)


def test_so_it_is_by_a_pod_of_a_release_that_cannot_restore(monkeypatch):
    async def story(world):
        reader = await cut(world, PENALTY)
        assert (reader.error, reader.reply["token_ids"]) == (None, world.engines[0].replies[0])

    monkeypatch.setattr(RemoteEngine, "restored", lambda _, offer: offer)
    run(story, repeats=True)


def test_the_stand_ins_for_a_stock_engines_hidden_tokens_are_never_given_as_context():
    async def story(world):
        assert (await cut(world, HIDDEN)).error == "resume_mismatch"
        assert not any("delivered" in call for _, call in replies_asked(world))

    run(story, with_plugin=(1, 2))


def test_the_prompt_and_the_reply_are_fetched_together_on_a_notice():
    async def story(world):
        call = await check_restored(world, await cut(world, PENALTY, give_notice))
        fetches = [each for each in replies_asked(world)[-1][0].calls if "kv_transfer_params" in each]
        assert [each["prompt"] for each in fetches] == [call["prompt"] + call["delivered"]]

    run(story, hands_off=True)


def test_a_stream_moves_without_its_kv_cache_however_loose_the_tpot_slo_is():
    async def story(world):
        await check_restored(world, await cut(world, PENALTY, give_notice))

    run(story, fleet={"objectives": Objectives(tpot_ms=2000)})


def test_a_long_reply_is_prefilled_in_chunks():
    async def story(world):
        reader = await cut(world, PENALTY | {"max_tokens": 3900})
        engine, call = replies_asked(world)[-1]
        chunks = [len(each["prompt"]) for each in engine.calls if not each.get("stream")]
        assert reader.error is None and len(call["delivered"]) > 3000
        assert len(chunks) > 1 and engine.prefilled_tokens < 150 + len(call["delivered"]) + 4 * BLOCK_TOKENS

    profiles = {"default": Profile(decode_d_ms=1000 * TOKEN_S, prefill_b_ms=0.5)}
    run(story, event_tokens=12, fleet={"profiles": profiles})


def test_a_slow_replay_is_waited_for():
    async def story(world):
        reader = await cut(world, CALLS)
        assert (reader.error, len(replies_asked(world))) == (None, 2)

    run(story, replay_token_s=0.02)


def test_a_resume_from_before_the_cut_gets_an_error_and_no_made_up_logprobs():
    async def story(world):
        reader = await start_on(world, 0, LOGPROBS, **{"X-Resumable": 1})
        await kill(world)
        await asyncio.sleep(2)
        reader.call.hang_up()
        early, late = ({"Last-Event-ID": reader.event_ids[at]} for at in (3, -1))
        await (again := Reader(world, LOGPROBS, 1, **late)).task
        assert again.error is None and None not in again.reply["logprobs.tokens"]
        await (again := Reader(world, LOGPROBS, 2, **early)).task
        assert again.error == "resume_mismatch" and "logprobs.tokens" not in added_up(again.events).get(0, ())

    run(story)


def test_a_completed_reply_is_fetched_again_with_the_logprobs_from_before_its_cut():
    async def story(world):
        reader = await start_on(world, 0, LOGPROBS | {"max_tokens": 350}, **{"X-Resumable": 1})
        await kill(world)
        await reader.task
        body, early = LOGPROBS | {"max_tokens": 350}, {"Last-Event-ID": reader.event_ids[3]}
        await (again := Reader(world, body, 2, **early)).task
        assert (reader.error, again.error, len(replies_asked(world))) == (None, None, 2)
        logprobs = again.reply["logprobs.tokens"]
        assert len(logprobs) > 300 and logprobs == reader.reply["logprobs.tokens"][-len(logprobs) :]

    run(story)


def test_a_token_whose_logprobs_were_lost_on_the_way_is_not_restored(monkeypatch):
    async def lose_deltas_and_die(world):
        send = Host.send
        with monkeypatch.context() as patch:
            patch.setattr(Host, "send", lambda *call: isinstance(call[-1], PassthroughDeltas) or send(*call))
            await asyncio.sleep(0.2)
        await kill(world)

    async def story(world):
        reader = await cut(world, LOGPROBS, lose_deltas_and_die)
        await check_restored(world, reader)
        assert len(logprobs := reader.reply["logprobs.tokens"]) == TOKENS and None not in logprobs

    run(story)


ON_STOCK = {
    "plain sampling": PROMPT,
    "greedy, by choice": GREEDY | CONTINUE,
    "a field": PROMPT | {"team": "a"},
}


@pytest.mark.parametrize("fault", [kill, freeze])
@pytest.mark.parametrize("body", ON_STOCK.values(), ids=ON_STOCK)
@pytest.mark.parametrize("repeats", [True, False])
def test_a_stock_engine_goes_on_at_once_with_a_reply_that_has_no_state(body, fault, repeats):
    async def story(world):
        reader = await cut(world, body, fault)
        (_, first), (engine, last) = replies_asked(world)
        assert reader.error is None and reader.longest_gap_s < 2 and (await reader.look_up())["continued"]
        assert first["prompt"] + reader.reply["token_ids"] == last["prompt"] + engine.replies[-1]
        assert len(last["prompt"]) > 350

    run(story, NONE, repeats=repeats, version="0.32.0")


@pytest.mark.parametrize("version", ["", "0.33.0", "0.32.0+fork"])
def test_a_field_is_still_passed_to_an_engine_that_may_read_it(version):
    async def story(world):
        await Reader(world, PROMPT | {"team": "a", "max_tokens": 3}).task
        assert replies_asked(world)[0][1]["team"] == "a"

    run(story, NONE, version=version)


def test_the_pod_and_the_plugin_name_their_fields_alike():
    names = "DELIVERED", "BY_TOKEN", "GRAMMAR_FIRST"
    assert [getattr(plugin, name) for name in names] == [getattr(options, name) for name in names]


def test_a_slow_client_gets_the_first_attempts_logprobs_of_the_tokens_that_were_released():
    def attempt(tokens, *, restored=0):
        said = [
            {"text": f"{each} ", "logprobs": {"tokens": [None if at < restored else each]}}
            for at, each in enumerate(tokens)
        ]
        return [
            Delta(array("I", [each]).tobytes(), json.dumps(choice | {"index": 0}).encode())
            for each, choice in zip(tokens, said, strict=True)
        ]

    quota = Quotas(100).of(Tenant(name="any"))
    source = DeltaSource(quota, 1, Transcript(), is_resumable=False, in_blocks=False, end=GOES_ON)
    source.take_deltas(attempt([1, 2, 3, 99]), from_start=True)
    source.take([1, 2, 3], GOES_ON)
    events = [source.next_event(0)]
    source.take_deltas(attempt([1, 2, 3, 4, 5], restored=3), from_start=True, position=1)
    source.take([4], GOES_ON)
    source.take_deltas(attempt([1, 2, 3, 4, 6], restored=4), from_start=True, position=1)
    source.take([6], GOES_ON)
    while event := source.next_event(len(events)):
        events.append(event)
    assert [(list(each.tokens), each.text, each.logprobs) for each in events] == [
        ([token], f"{token} ", {"tokens": [token]}) for token in (1, 2, 3, 4, 6)
    ]
    assert not quota.buffered_bytes.held


@pytest.mark.parametrize("is_float32", [False, None], ids=["a coarse part", "an earlier plugin"])
def test_a_greedy_reply_is_made_again_unless_its_engine_says_that_it_is_in_float32(is_float32):
    async def story(world):
        reader = await cut(world, GREEDY)
        assert reader.reply["token_ids"] == world.engines[0].replies[0]
        assert not any("delivered" in call for _, call in replies_asked(world))

    run(story, repeats=True, is_float32=is_float32)


def test_a_sampled_reply_is_continued_though_its_seed_would_be_out_of_step():
    async def story(world):
        await check_restored(world, await cut(world, PENALTY))

    run(story, follows_seeds=False)


@pytest.mark.parametrize("body", [PENALTY, PENALTY | GREEDY | CONTINUE], ids=["sampled", "greedy, by choice"])
@pytest.mark.parametrize(
    "habit", [{"follows_seeds": False}, {"is_float32": None}], ids=["seeds", "precision"]
)
def test_a_reply_that_may_differ_is_continued_on_repeating_engines_that_lack_proof(body, habit):
    async def story(world):
        await check_restored(world, await cut(world, body))

    run(story, repeats=True, **habit)


def test_a_seeded_reply_is_made_again_by_an_engine_that_lacks_proof_though_another_had_it():
    async def story(world):
        reader = await cut(world, SEEDED)
        assert reader.error is None and reader.reply["token_ids"] == world.engines[0].replies[0]
        assert not any("delivered" in call for _, call in replies_asked(world))

    world = World(1, fleet_of_engines(Profile(decode_d_ms=1000 * TOKEN_S), hands_off=False), repeats=True)
    for number, engine in enumerate(world.engines):
        vars(engine).update(token_s=TOKEN_S, has_plugin=True, follows_seeds=not number)
    world.run(story)


@pytest.mark.parametrize("sureness", [0, 0.5, 0.8, 0.95, 1])
@pytest.mark.parametrize("follows_seeds", [False, True])
async def test_no_trial_of_seeds_passes_by_luck_however_sure_the_model_is(sureness, follows_seeds):
    engine = FakeVllm()
    vars(engine).update(has_plugin=True, sureness=sureness, follows_seeds=follows_seeds)
    async with aclosing(VllmClient(await engine.start())) as client:
        await client.check()
        trials = [await try_out(client, range(first, first + 99)) for first in range(3)]
    await engine.runner.cleanup()
    assert all(trial.continues for trial in trials)
    if sureness < 0.9 or not follows_seeds:  # A model that is surer than that can prove nothing.
        assert {trial.follows_seeds for trial in trials} == {follows_seeds}
