"""Replies whose text is the engine's own, through failures. `tests/real` compares them with vLLM's."""

import asyncio
from random import Random
from typing import Any
from unittest import mock

import pytest
from msgspec.structs import replace

from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.reply.transcript import Transcript
from lanternfall.engine.vllm import client, wire
from lanternfall.protocol.serving import Attach, Offer, PassthroughDeltas, TokenFrame
from lanternfall_lab.emulation import fake_vllm
from lanternfall_lab.emulation.fake_vllm import choice_for, reply_to, whole_choice_for
from tests.api.rig import Heard, completion, eventually
from tests.api.test_one_call import Proxy, call_async
from tests.engine.vllm.agents import HISTORY, TOOLS, added_up
from tests.engine.vllm.test_real_engine_paths import RACK, LoopIO, hand_everything_off
from tests.engine.vllm.test_real_engine_paths import rig as rig

AGENT = {"messages": HISTORY, "tools": TOOLS, "max_tokens": 60, "stream": True, "return_token_ids": True}


def own_answer(call: dict[str, Any]) -> dict[str, Any]:
    """What the engine says to that call, undisturbed."""
    tokens = reply_to(call)
    role = {"role": "assistant"} if "messages" in call else {}
    return added_up([{"choices": [choice_for(call, tokens, 0, len(tokens))]}])[0] | role


def up_to_last_id(heard: Heard) -> tuple[list[Any], str]:
    return heard.events[: len(heard.marks)], heard.marks[-1][0]


async def test_fields_reach_the_engine_as_they_came_and_its_deltas_come_back(rig):
    site = await rig.start()
    more = {
        "tool_choice": "required",
        "logit_bias": {"7": 2},
        "newer_option": [1],
        "stop": "never",
        "seed": 4,
    }
    heard, whole = await site.run(AGENT | more), await site.open(AGENT | more | {"stream": False})
    call = next(call for call in rig.calls if "messages" in call)
    assert {name: call[name] for name in (*more, "tools")} == more | {"tools": TOOLS}
    assert added_up(heard.events) == added_up([whole.response.json()]) == {0: own_answer(call)}
    for request_id in (heard.id, whole.id):
        story = (await site.look_up(request_id)).json()
        assert (story["finish_reason"], story["usage"]["completion_tokens"]) == ("tool_calls", 60)


@pytest.mark.parametrize("more", [{}, {"tools": TOOLS, "n": 2}], ids=["plain", "passed through"])
async def test_with_no_generation_prompt_a_reply_has_the_last_messages_role(rig, more):
    site = await rig.start()
    body = {
        "messages": [{"role": "user", "content": "Hello"}],
        "max_tokens": 8,
        "add_generation_prompt": False,
    }
    heard, whole = await site.run(body | more | {"stream": True}), await site.open(body | more)
    for events in (heard.events, [whole.response.json()]):
        assert [choice["role"] for choice in added_up(events).values()] == ["user"] * more.get("n", 1)


@pytest.mark.parametrize("caches_prefixes", [True, False])
async def test_a_reply_that_is_not_streamed_is_the_engines_own_whole_answer(
    rig, monkeypatch, caches_prefixes
):
    monkeypatch.setattr(wire, "_PIECE_BYTES", 3)  # So that it takes several messages.
    rig.set_all(whole_tool="find_user", caches_prefixes=caches_prefixes)
    site = await rig.start()
    body = AGENT | {"stream": False, "n": 2, "seed": 3, "return_token_ids": False}
    answer = (await site.open(body)).response.json()
    asked = [call for call in rig.calls if "messages" in call]
    wanted = [whole_choice_for(call, reply_to(call), "find_user") | {"token_ids": None} for call in asked]
    assert added_up([answer]) == {index: added_up([{"choices": [wanted[index]]}])[0] for index in range(2)}
    assert ([call["seed"] for call in asked], answer["usage"]["completion_tokens"]) == ([3, 4], 120)


@pytest.mark.parametrize("lost", ["while it is made", "once it is written"])
async def test_a_whole_reply_is_resumed_as_the_same_request(rig, lost):
    site, body = await rig.start(), AGENT | {"stream": False}
    rig.set_all(token_s=0.01)
    first = await site.open(body, x_resumable_whole="1")
    await (first.until() if lost == "once it is written" else first.response.aclose())
    again = await site.run(body, x_resumable_whole="1", last_event_id=first.response.headers["x-resume-from"])
    answer = again.events[-2]
    assert added_up([answer]) == {0: own_answer(next(call for call in rig.calls if "messages" in call))}
    assert (answer["id"], answer["usage"]["completion_tokens"]) == (first.id, 60)


async def test_a_resume_from_the_last_event_is_told_again_why_the_reply_ended(rig):
    site, body = await rig.start(), completion(5, logprobs=1)
    again = await site.run(body, last_event_id=(await site.run(body)).marks[-1][0])
    reasons = [choice["finish_reason"] for event in again.events[:-1] for choice in event["choices"]]
    assert (again.tokens, list(filter(None, reasons))) == ([], ["length"])


@pytest.mark.parametrize("kind", ["one string", "strings", "a token", "the engine's own word"])
async def test_a_resume_from_the_last_event_is_told_the_stop_reason_again(rig, kind):
    site, body = await rig.start(), completion(9, logprobs=1, seed=1)
    token = reply_to(body)[4]
    more, wanted = {
        "one string": ({"stop": f"{token}é"}, f"{token}é"),
        "strings": ({"stop": ["§", f"{token}é"]}, f"{token}é"),
        "a token": ({"stop_token_ids": [token]}, token),
        "the engine's own word": ({"repetition_detection": {"min_count": 5}}, "repetition_detected"),
    }[kind]
    again = await site.run(body | more, last_event_id=(await site.run(body | more)).marks[-1][0])
    assert again.events[-2]["choices"][0]["stop_reason"] == wanted


async def test_a_resume_from_the_last_event_is_told_the_reasoning_tokens_again(rig, monkeypatch):
    stream, details = fake_vllm.FakeVllm._stream, {"completion_tokens_details": {"reasoning_tokens": 3}}
    monkeypatch.setattr(
        fake_vllm.FakeVllm,
        "_stream",
        lambda self, http, body, usage, hit: stream(self, http, body, usage | details, hit),
    )
    site, body = await rig.start(), completion(5, logprobs=1, stream_options={"include_usage": True})
    first = await site.run(body)
    again = await site.run(body, last_event_id=first.marks[-1][0])
    assert not again.tokens
    assert all(details.items() <= heard.events[-2]["usage"].items() for heard in (first, again))


async def test_a_whole_reply_may_take_longer_than_a_scheduler_waits_for_a_token(rig):
    site = await rig.start()
    rig.set_all(token_s=0.04)
    opening = asyncio.create_task(site.open(AGENT | {"stream": False}))
    await eventually(lambda: site.core.sequencer.first_token_s)
    assert not opening.done()  # Its TTFT is not taken from the end of the reply.
    assert ((await opening).response.status_code, site.core.counters.failovers) == (200, 0)


@pytest.mark.parametrize("ending", ["abort", "error"])
async def test_a_whole_reply_that_the_engine_cuts_short_is_made_afresh(rig, ending):
    site = await rig.start()
    rig.set_all(breaks_after=30, breaks_with=ending)
    answer = (await site.open(AGENT | {"stream": False})).response.json()
    assert added_up([answer]) == {0: own_answer(next(call for call in rig.calls if "messages" in call))}


@pytest.mark.parametrize(
    ("engine_blocks", "device", "reserved_blocks"), [(30, "gpu", 3), (4096, "gpu", 17), (30, "cpu", 17)]
)
async def test_a_whole_reply_reserves_its_limit_unless_the_engine_can_keep_the_declared_memory(
    rig, engine_blocks, device, reserved_blocks
):
    del rig.engines[1]
    rig.url_query = f"?device={device}"
    rig.set_all(capacity_blocks=engine_blocks, token_s=1)
    site = await rig.start(profile=replace(RACK, memory_bytes=30 * 128 * RACK.kv_bytes_per_token))
    opening = asyncio.create_task(site.open(completion(2048, stream=False, logprobs=1, ignore_eos=False)))
    await eventually(lambda: len(rig.calls) == 2)
    assert round(30 * rig.pods[0].engine.occupancy().held) == reserved_blocks
    opening.cancel()
    await eventually(lambda: not rig.pods[0].engine.occupancy().held)


async def test_a_plain_chat_is_relayed_only_if_the_engines_parse_reasoning(rig):
    site = await rig.start(engines_parse_reasoning=True)
    assert added_up((await site.run(AGENT | {"tools": None})).events)[0]["reasoning"]


@pytest.mark.parametrize("temperature", [0, 1])
async def test_a_tool_call_goes_on_from_an_engine_that_parts_its_deltas_differently(rig, temperature):
    site = await rig.start()
    rig.set_all(token_s=0.01, breaks_after=30)
    heard = await (await site.open(AGENT | {"temperature": temperature})).until(lambda heard: heard.tokens)
    rig.set_all(event_tokens=7)
    await heard.until()
    assert (added_up(heard.events), len(rig.calls)) == ({0: own_answer(rig.calls[0])}, 2)


@pytest.mark.parametrize("change", [{"quirk": 1}, {"spelling": "u"}], ids=["other tokens", "other text"])
async def test_a_tool_call_that_comes_out_differently_ends_with_an_error_and_adds_nothing(rig, change):
    site = await rig.start()
    rig.set_all(token_s=0.01, breaks_after=30)
    heard = await (await site.open(AGENT)).until(lambda heard: heard.tokens)
    next(engine for engine in rig.engines if not engine.calls).__dict__.update(change, breaks_after=None)
    await heard.until()
    assert (heard.ending, heard.tokens) == ("resume_mismatch", reply_to(rig.calls[0])[:30])


@pytest.mark.parametrize("pod", ["running", "finished", "lost"])
async def test_a_tool_call_is_resumed_at_another_scheduler(rig, pod):
    first = await rig.start()
    rig.set_all(token_s=0.01)
    heard = await (await first.open(AGENT)).until(lambda heard: len(heard.tokens) > 8)
    (call,), (events, event_id) = rig.calls, up_to_last_id(heard)
    serving = rig.pods[bool(rig.engines[1].calls)]
    del rig.nodes[first.core.io.me.name]
    if pod == "finished":
        await eventually(lambda: not serving.streams.by_attempt)
    if pod == "lost":
        del rig.nodes[serving.io.me.name]
        rig.set_all(event_tokens=7)
    resumed = await rig.sites[1].run(AGENT, last_event_id=event_id)
    assert (added_up(events + resumed.events), len(rig.calls)) == ({0: own_answer(call)}, 1 + (pod == "lost"))
    after_the_end = await rig.sites[1].run(AGENT, last_event_id=resumed.marks[-1][0])
    assert (added_up(after_the_end.events), after_the_end.events[-1]) == (
        {0: {"finish_reason": "tool_calls"}},
        "[DONE]",
    )
    changed = await rig.sites[1].open(AGENT | {"tool_choice": "required"}, last_event_id=event_id)
    assert changed.response.json()["error"]["code"] == "invalid_event_id"


def slow_down_replays(monkeypatch: pytest.MonkeyPatch, bytes_per_s: float) -> None:
    monkeypatch.setattr("lanternfall.protocol.pieces.PieceSender._bytes_per_s", lambda *_: bytes_per_s)
    monkeypatch.setattr("lanternfall.protocol.pieces._QUEUED_S", 0.0)
    monkeypatch.setattr("lanternfall.protocol.serving._DELTAS_PER_MESSAGE", 2)
    monkeypatch.setattr(
        "lanternfall.engine.remote.sequence.joined", list
    )  # Joined deltas would replay too soon.


@pytest.mark.parametrize(
    ("bytes_per_s", "before_s", "meanwhile_s"),
    [(3000, 0.0, 0.0), (3000, 0.3, 0.0), (30_000, 0.3, 0.03)],
    ids=["it has ended", "it ends meanwhile", "it is caught up with"],
)
async def test_a_reply_that_grows_while_it_is_replayed_over_a_slow_link_is_whole(
    rig, monkeypatch, bytes_per_s, before_s, meanwhile_s
):
    def hurry_once_claimed(io: LoopIO, to: str, message: Any) -> None:
        if isinstance(message, Attach):
            rig.set_all(token_s=meanwhile_s)
        send(io, to, message)

    slow_down_replays(monkeypatch, bytes_per_s)
    first, send = await rig.start(), LoopIO.send
    rig.set_all(token_s=0.01)
    heard = await (await first.open(AGENT)).until(lambda heard: len(heard.tokens) > 20)
    rig.set_all(token_s=before_s)
    monkeypatch.setattr(LoopIO, "send", hurry_once_claimed)
    (call,), (events, event_id) = rig.calls, up_to_last_id(heard)
    del rig.nodes[first.core.io.me.name]
    resumed = await rig.sites[1].run(AGENT, last_event_id=event_id)
    assert (added_up(events + resumed.events), len(rig.calls)) == ({0: own_answer(call)}, 1)


@pytest.mark.parametrize("loses_its_end", [False, True], ids=["asked for at once", "asked for once raced"])
async def test_a_replay_that_takes_longer_than_a_timeout_makes_up_for_lost_deltas(
    rig, monkeypatch, loses_its_end
):
    def lose_some(io: LoopIO, to: str, message: Any) -> None:
        if isinstance(message, Attach):
            asked.append(message)
        if isinstance(message, PassthroughDeltas) and message.first > 40 and not asked:
            lost.append(message)
            if loses_its_end or not message.end:
                return
        if not (lost and isinstance(message, Offer | TokenFrame)):  # No other pod makes it again.
            send(io, to, message)

    slow_down_replays(monkeypatch, 3000)
    site, send, asked, lost = await rig.start(), LoopIO.send, [], []
    monkeypatch.setattr(LoopIO, "send", lose_some)
    rig.set_all(token_s=0.01)
    heard = await asyncio.wait_for(site.run(AGENT), 25)
    assert lost and added_up(heard.events) == {0: own_answer(rig.calls[0])}
    assert loses_its_end or not site.core.counters.failovers


@pytest.mark.parametrize("which", ["first", "middle", "last"])
async def test_deltas_that_are_lost_on_the_way_leave_no_hole(rig, monkeypatch, which):
    site, send, lost = await rig.start(), LoopIO.send, []

    def lose_one(io: LoopIO, to: str, message: Any) -> None:
        if (
            isinstance(message, PassthroughDeltas)
            and not lost
            and {"first": True, "middle": message.first, "last": message.end}[which]
        ):
            lost.append(message)
        else:
            send(io, to, message)

    monkeypatch.setattr(LoopIO, "send", lose_one)
    rig.set_all(token_s=0.005)
    heard = await site.run(AGENT)
    assert lost and added_up(heard.events) == {0: own_answer(rig.calls[0])}


async def test_choices_have_successive_seeds_and_survive_a_failover(rig):
    site, body = await rig.start(), completion(20, n=3, seed=5, logprobs=1)
    rig.set_all(token_s=0.005)
    heard = await (await site.open(body)).until(lambda heard: len(heard.tokens) > 20)
    next(engine for engine in rig.engines if engine.calls).breaks_after = 10
    await heard.until()
    assert added_up(heard.events) == {index: own_answer(body | {"seed": 5 + index}) for index in range(3)}
    assert len(rig.calls) > 3


async def test_an_adapter_is_asked_for_by_name_in_every_call_and_has_its_own_cache(rig):
    site = await rig.start(adapters=("adapter",))
    bodies = [
        completion(3, prompt=list(range(3000)), seed=1, model=name) for name in ("adapter", "lanternfall")
    ]
    for body in bodies:
        heard = await site.run(body)
        assert (heard.tokens, heard.events[0]["model"]) == (reply_to(body), body["model"])
    salts = {(call["model"], call["cache_salt"]) for call in rig.calls}
    assert len(salts) == len(dict(salts)) == len(set(dict(salts).values())) == 2
    models = await site.http.get(f"{site.url}/v1/models", headers={"Authorization": "Bearer ada"})
    assert [card["id"] for card in models.json()["data"]] == ["lanternfall", "adapter"]
    assert (await site.open(completion(model="other"))).response.status_code == 404


async def test_a_cpu_engine_with_no_spare_slot_is_not_asked_for_an_adapter(rig):
    """It would apply it to the base model's requests too."""
    rig.set_all(adapter_slots=1)
    site = await rig.start(adapters=("adapter",))
    response = (await site.open(completion(model="adapter"))).response
    assert (response.status_code, "--max-loras" in response.text, rig.calls) == (502, True, [])
    assert (await site.run(completion())).ending == "length"


@pytest.mark.parametrize("fields", [{}, {"logprobs": 1}, {"n": 2}], ids=["plain", "logprobs", "two choices"])
@pytest.mark.filterwarnings("ignore:deprecated")  # The SDK's `completions`.
async def test_our_client_passes_on_each_finish_reason_once_though_it_resumes_after_the_last(rig, fields):
    proxy = await Proxy(await rig.start()).start()
    proxy.cut_first_answer(b"data: [DONE]")
    ask = {"model": "lanternfall", "prompt": [1, 2, 3], "max_tokens": 5, "stream": True} | fields
    chunks = await call_async([proxy.url], ask)
    proxy.server.close()
    ended = [choice.index for chunk in chunks for choice in chunk.choices if choice.finish_reason]
    assert (ended, proxy.posts) == (list(range(fields.get("n", 1))), 2)


@pytest.mark.parametrize("can_fetch", [True, False])
async def test_a_streamed_chat_outlives_a_fetch_that_fails_after_its_opening(rig, monkeypatch, can_fetch):
    rig.set_all(has_connector=True, can_fetch=can_fetch)
    site = await rig.start(prefill_pods=1)
    await hand_everything_off(site, monkeypatch)
    heard = await site.run(AGENT)
    assert (heard.ending, heard.tokens) == ("tool_calls", rig.engines[1].replies[0])


async def test_an_adapter_that_was_unloaded_still_has_its_slot(rig):
    rig.set_all(reloads_adapters=True)
    rig.url_query = "?weights=fixed"
    site = await rig.start(adapters=("adapter",))
    assert (await site.run(completion(model="adapter"))).ending == "length"
    calls = rig.calls
    rig.set_all(unloads=1)  # And loaded again.
    response = (await site.open(completion(model="adapter", stream=False))).response
    assert (response.status_code, "--max-loras" in response.text, rig.calls) == (502, True, calls)
    assert (await site.run(completion())).ending == "length"


async def test_what_cannot_be_relayed_is_an_error(rig, monkeypatch):
    site = await rig.start()
    for fields, param in (
        ({"kv_transfer_params": {"remote_host": "a"}}, "kv_transfer_params"),
        ({"chat_template_kwargs": {"chat_template": "a"}}, "chat_template_kwargs.chat_template"),
        ({"tools": [{"type": "function"}]}, "tools[0].function"),
        ({"newer_option": "a" * 2**20}, "newer_option"),
        ({"n": 2, "temperature": 0}, "n"),
        ({"structured_outputs": "json"}, "structured_outputs"),
    ):
        assert (await site.open(AGENT | fields)).response.json()["error"]["param"] == param
    monkeypatch.setattr(client, "MAX_REPLY_BYTES", 1000)
    assert (await site.run(AGENT)).ending == "reply_too_large"
    rig.set_all(takes_chat_tokens=False)  # Since it was examined.
    monkeypatch.setattr("lanternfall.scheduler.dispatcher._ENGINE_BACKOFF_S", 0.001)
    heard = await asyncio.wait_for(site.run(AGENT), 20)
    assert (heard.ending, heard.tokens) == ("engine_error", [])


def test_however_attempts_are_parted_and_cut_off_the_client_gets_the_reply_once():
    rng, tokens = Random(0), list(range(70))
    for _ in range(200):
        mark, events, end = "", [], 0
        while end < len(tokens):
            transcript, end, cut = Transcript(mark), 0, rng.randrange(100)
            while end < min(cut, len(tokens)):
                start, end = end, min(end + rng.randint(1, 30), len(tokens))
                events.append(
                    {"choices": [{"index": 0} | transcript.unsent(choice_for(AGENT, tokens, start, end))]}
                )
            mark = transcript.mark
        whole = choice_for(AGENT, tokens, 0, len(tokens)) | {"token_ids": None}
        assert added_up(events) == added_up([{"choices": [whole]}])


async def test_many_tool_calls_stay_whole_while_pods_pause_engines_break_and_messages_are_lost(
    rig, monkeypatch
):
    site, send, rng = await rig.start(), LoopIO.send, Random(0)
    held: dict[str, list[Any]] = {}

    def send_badly(io: LoopIO, to: str, message: Any) -> None:
        if io.me.name in held:
            held[io.me.name].append((io, to, message))
        elif not isinstance(message, PassthroughDeltas | TokenFrame) or rng.random() > 0.03:
            send(io, to, message)

    monkeypatch.setattr(LoopIO, "send", send_badly)
    rig.set_all(token_s=0.02)
    rig.engines[1].event_tokens, rig.engines[1].token_s = 3, 0.06
    bodies = [AGENT | {"seed": seed, "max_tokens": 120} for seed in range(16)]
    streams = [await site.open(body) for body in bodies]
    for pod, engine, pause_s in zip(rig.pods, rig.engines, (0.45, 0.8), strict=True):
        await asyncio.sleep(0.3)
        held[pod.io.me.name], engine.breaks_after = [], 90
        await asyncio.sleep(pause_s)
        for each in held.pop(pod.io.me.name):
            send(*each)
    calls = {call["seed"]: call for call in rig.calls}
    for body, heard in zip(bodies, streams, strict=True):
        assert added_up((await heard.until()).events) == {0: own_answer(calls[body["seed"]])}
    assert len(rig.calls) > len(bodies)


@pytest.mark.parametrize("body", [AGENT | {"seed": 1}, completion(60, seed=1)], ids=["relayed", "plain"])
async def test_a_stream_without_ids_survives_its_engine_and_has_a_true_record(rig, body):
    site = await rig.start()
    rig.set_all(token_s=0.01, breaks_after=30)
    heard = await (await site.open(body, x_resumable="0")).until(lambda heard: heard.tokens)
    for engine in rig.engines:
        engine.breaks_after = 30 if engine.calls else None
    await heard.until()
    assert (heard.marks, len(rig.calls)) == ([], 2)
    assert heard.tokens == (await site.run(body)).tokens
    story = (await site.look_up(heard.id)).json()
    assert (story["status"], story["usage"]["completion_tokens"]) == ("completed", 60)


@pytest.mark.parametrize("has_room", [True, False])
async def test_deltas_that_are_not_being_read_are_charged_to_their_tenant(rig, has_room):
    site = await rig.start()
    rig.set_all(token_s=0.03)
    heard = await (await site.open(AGENT)).until(lambda heard: heard.tokens)
    (stream,), pool = site.api_server.streams.open.values(), site.api_server.quotas.buffered_bytes
    pool.capacity = pool.capacity if has_room else 2000
    stream.connection.pause_writing()
    await eventually(lambda: stream.is_over)
    assert pool.used > 2000 if has_room else stream.closed
    stream.connection.resume_writing()
    assert (await heard.until()).ending == ("tool_calls" if has_room else "reply_not_read") and not pool.used


async def test_a_whole_answer_that_there_is_no_room_to_send_is_not_billed(rig, monkeypatch):
    site = await rig.start()
    monkeypatch.setattr(HttpConnection, "reserve_unread", lambda self, size_bytes: size_bytes < 500)
    response = (await site.open(AGENT | {"stream": False})).response
    assert response.json()["error"]["code"] == "reply_not_read"
    assert site.api_server._keyring.account_named("ada").totals.output_tokens == 0


async def test_one_event_with_megabytes_of_logprobs_is_relayed_in_pieces(rig):
    """vLLM puts all that a frozen pod has not read into one event. No link carries a message of that size."""
    site, body = await rig.start(), completion(1000, logprobs=1, temperature=0)
    choice_for = fake_vllm.choice_for

    def with_long_logprobs(*args):
        choice = choice_for(*args)
        choice["logprobs"]["top_logprobs"] = [{word * 500: -1.0} for word in choice["logprobs"]["tokens"]]
        return choice

    rig.set_all(event_tokens=1000)
    with mock.patch.object(fake_vllm, "choice_for", with_long_logprobs):
        heard = await site.run(body)
    choices, words = [each for event in heard.events[:-1] for each in event["choices"]], []
    for choice in filter(lambda choice: choice.get("logprobs"), choices):
        assert len(choice["token_ids"]) == len(choice["logprobs"]["top_logprobs"]) < 20
        words += choice["logprobs"]["tokens"]
    assert (heard.tokens, heard.ending, len(rig.calls)) == (fake_vllm.reply_to(body), "length", 1)
    assert words == [f"t{token}é" for token in heard.tokens]
    assert "".join(choice["text"] for choice in choices) == "".join(words)
