"""Engines that pass every check, but read chats in another way, fail them, or hide their cache hits."""

import pytest
from msgspec.structs import replace

from lanternfall.api.observe import stats
from lanternfall.config.engines import HIDDEN_HITS
from lanternfall.dashboard import snapshot
from lanternfall.engine.remote import failures
from lanternfall.protocol.identity import MIXED_BLOCKS
from lanternfall.scheduler.state.models import ServedModels
from lanternfall_lab.emulation.fake_vllm import prompt_for, reply_to
from lanternfall_lab.fuzz.api.dialects import MESSAGES, RESPONSES
from tests.api.dialects import greeting
from tests.api.rig import completion, eventually
from tests.engine.vllm.agents import HISTORY, TOOLS, added_up, events_in
from tests.engine.vllm.test_real_engine_paths import cached_tokens
from tests.engine.vllm.test_real_engine_paths import rig as rig

CHAT = "/v1/chat/completions"
AGENT = {"messages": HISTORY, "tools": TOOLS, "max_tokens": 30, "temperature": 0, "return_token_ids": True}
STREAMED = AGENT | {"stream": True}


def shown(rig) -> snapshot.PodSnapshot:
    """The first pod, as `status` and the dashboard have it."""
    pod = rig.sites[0].core.pool.cluster_state.pods["us-east-pod-0"]
    return snapshot._pod(pod.region.spec, pod.name, None, stats._pod(pod, ""), "unknown")


@pytest.fixture
def lone(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.scheduler.dispatcher._ENGINE_BACKOFF_S", 0.001)
    del rig.engines[1]
    return rig


@pytest.mark.parametrize("stream", [True, False])
@pytest.mark.parametrize("takes_tokens", [True, False])
async def test_only_an_engine_that_ignores_a_chats_token_ids_is_sent_its_messages(rig, stream, takes_tokens):
    rig.set_all(takes_chat_tokens=takes_tokens)
    response = (await (await rig.start()).open(AGENT | {"stream": stream}, path=CHAT)).response
    said = added_up(events_in((await response.aread()).decode()))
    assert said[0]["token_ids"] == reply_to(AGENT | {"prompt": prompt_for(AGENT)})
    (call,) = [call for call in rig.calls if "messages" in call]
    assert (call["messages"] == HISTORY, shown(rig).state) == (not takes_tokens, "serving")


async def test_such_a_chat_is_resumed_at_a_scheduler_that_has_not_heard_of_that(rig):
    rig.set_all(takes_chat_tokens=False)
    heard = await (await rig.start()).run(STREAMED, path=CHAT)
    rig.sites[1].api_server._models._served = lambda _: None
    again = await rig.sites[1].run(STREAMED, path=CHAT, last_event_id=heard.marks[3][0])
    assert again.ending == heard.ending == "tool_calls"


async def test_a_reply_to_another_prompt_than_was_routed_is_not_used(lone):
    lone.set_all(takes_chat_tokens=False)
    site = await lone.start()
    lone.set_all(template=lambda body: ["Other"] if "cache_salt" in body else ["Routed", "words"])
    heard = await site.run(STREAMED, path=CHAT)
    assert (heard.ending, heard.tokens) == ("engine_error", [])
    await eventually(lambda: "did not report the prompt" in shown(lone).fault)


@pytest.mark.parametrize("status", [403, 404, 500])
async def test_an_engine_that_fails_its_trial_chat_is_shown_as_failing_and_still_completes_prompts(
    lone, status
):
    lone.set_all(chats_fail_with=status)
    site = await lone.start()
    assert (await site.run(completion(5))).ending == "length"
    assert shown(lone).state == "failing" and "failed a trial chat" in shown(lone).fault
    lone.set_all(chats_fail_with=0)
    assert (await site.run(STREAMED, path=CHAT)).ending == "tool_calls"
    await eventually(lambda: shown(lone).state == "serving")


@pytest.mark.parametrize(
    ("habit", "body", "kind"),
    [("chats_fail_with", STREAMED, "passed-through chats"), ("fails_with", {"prompt": [1, 2]}, "replies")],
)
async def test_so_is_one_that_fails_only_real_requests_until_one_succeeds(lone, habit, body, kind):
    site, body, path = (
        await lone.start(),
        body | {"max_tokens": 30},
        CHAT if "messages" in body else "/v1/completions",
    )
    lone.set_all(**{habit: 500}, fails_trial_chats=False)
    assert b"engine_error" in await (await site.open(body, path=path)).response.aread()
    await eventually(lambda: f"fails {kind}" in shown(lone).fault and "500" in shown(lone).fault)
    assert shown(lone).state == "failing" and "secret" not in shown(lone).fault
    lone.set_all(**{habit: 0})
    assert b"engine_error" not in await (await site.open(body, path=path)).response.aread()
    await eventually(lambda: shown(lone).state == "serving")


async def test_so_is_one_whose_chats_cannot_be_rendered_for_a_while(lone, monkeypatch):
    lone.set_all(has_render_route=False)
    site = await lone.start()
    for _ in range(3):  # Only its chat route reads that field.
        body = {"messages": HISTORY, "response_format": {"type": "json_object"}}
        assert (await site.open(body, path=CHAT)).response.status_code == 400
    await eventually(lambda: "fails renderings of chats" in shown(lone).fault)
    monkeypatch.setattr(failures, "_SHOWN_S", 0.0)
    await eventually(lambda: shown(lone).state == "serving")


async def test_requests_that_an_engine_rejects_are_no_fault_of_its_own(lone):
    site = await lone.start()
    lone.set_all(chats_fail_with=400, fails_trial_chats=False)
    for _ in range(4):
        assert b"engine_rejected" in await (await site.open(AGENT, path=CHAT)).response.aread()
    assert not lone.pods[0].engine.model().fault


async def test_an_engine_with_no_chat_template_gets_only_a_warning(lone):
    lone.set_all(chats_fail_with=400)
    await lone.start()
    assert shown(lone).state == "serving" and "chat template" in shown(lone).warnings[0]


@pytest.mark.parametrize(
    ("habits", "is_hidden"),
    [
        ({}, False),
        ({"reports_hits": False}, True),
        ({"reports_misses": False}, False),
        ({"reports_hits": False, "caches_prefixes": False}, False),
    ],
)
async def test_an_engine_that_hides_its_cache_hits_is_named(lone, habits, is_hidden):
    lone.set_all(**habits)
    await lone.start()
    assert shown(lone).warnings == (HIDDEN_HITS,) * is_hidden


async def test_a_hit_that_an_engine_leaves_out_only_if_it_is_zero_is_known(lone):
    lone.set_all(reports_misses=False)
    site, body = await lone.start(), completion(2, prompt=[7] * 300, stream_options={"include_usage": True})
    assert [cached_tokens(await site.run(body)) for _ in range(2)] == [0, 256]


async def usage_of(site, path, text, stream):
    said = {"input": text} if path == RESPONSES else {"messages": [{"role": "user", "content": text}]}
    response = (await site.open(greeting(path, 2, stream=stream) | said, path=path)).response
    lines = (await response.aread()).decode().splitlines()
    events = events_in("\n".join(line for line in lines if not line.startswith("event:")))
    return [usage for each in events if (usage := each.get("response", each).get("usage"))][-1]


@pytest.mark.parametrize("stream", [True, False])
@pytest.mark.parametrize(
    ("habits", "written"),
    [
        ({}, 256),
        ({"block_tokens": 16}, 288),
        ({"block_tokens": 16, "has_rust_frontend": True, "reports_misses": False}, 288),
        ({"caches_prefixes": False}, 0),
    ],
)
async def test_cache_writes_are_what_the_next_request_can_read(lone, stream, habits, written):
    lone.set_all(**habits)
    site = await lone.start()
    first = (await usage_of(site, RESPONSES, "plum " * 300, stream))["input_tokens_details"]
    assert first == {"cached_tokens": 0, "cache_write_tokens": written}
    if written:
        second = (await usage_of(site, RESPONSES, "plum " * 300, stream))["input_tokens_details"]
        assert second == {"cached_tokens": written, "cache_write_tokens": 0}
    assert "cache_creation_input_tokens" not in await usage_of(site, MESSAGES, "lime " * 300, stream)


@pytest.mark.parametrize("habits", [{"block_tokens": 16}, {"caches_prefixes": False}])
async def test_cache_writes_are_left_out_while_engines_cache_differently(rig, habits):
    for name, value in habits.items():
        setattr(rig.engines[1], name, value)
    site = await rig.start()
    usage = await usage_of(site, RESPONSES, "plum " * 300, stream=False)
    assert usage["input_tokens_details"] == {"cached_tokens": 0}


async def test_cache_writes_are_known_again_once_engines_agree(rig):
    rig.engines[1].block_tokens = 16
    await rig.start()
    usual, odd = (pod.reporter.load() for pod in rig.pods)
    models, sizes = ServedModels(), []
    for load in usual, odd, usual, replace(usual, pod=odd.pod):
        models.judge(load)
        sizes.append(models.named[usual.model.name].block_tokens)
    assert sizes == [usual.model.block_tokens, MIXED_BLOCKS, MIXED_BLOCKS, usual.model.block_tokens]
