"""A prompt that comes as text is made by an engine. `tests/real` compares the results with vLLM's own."""

import time
from itertools import count

import pytest

from lanternfall_lab.emulation.fake_vllm import prompt_for, reply_to
from tests.api.rig import TOKENIZER, completion, eventually
from tests.api.test_window import ROUTES, asking, check_is_known, numbers_in, refusal
from tests.engine.vllm.agents import HISTORY, QUESTION, TOOLS, added_up
from tests.engine.vllm.test_real_engine_paths import rig as rig

CHAT = {"messages": QUESTION, "temperature": 0, "stream": True, "return_token_ids": True}
on_both_routes = pytest.mark.parametrize("has_render_route", [True, False])


@on_both_routes
async def test_the_prompt_and_the_default_limit_are_the_engines_own(rig, has_render_route):
    rig.set_all(has_render_route=has_render_route, default_max_tokens=40)
    site = await rig.start()
    for body, tokens in ((CHAT, 40), (CHAT | {"max_tokens": 50}, 50), (completion(prompt="Once upon a"), 20)):
        rig.set_all(calls=[])
        assert len((await site.run(body)).tokens) == tokens
        assert {tuple(call["prompt"]) for call in rig.calls} == {tuple(prompt_for(body))}
        assert (await site.http.post(f"{site.url}/tokenize", json=body)).json()["tokens"] == prompt_for(body)


@on_both_routes
async def test_a_reasoning_parser_is_noticed_without_being_named(rig, has_render_route):
    rig.set_all(has_render_route=has_render_route, parses_reasoning=True)
    site = await rig.start()
    assert added_up((await site.run(CHAT | {"max_tokens": 10})).events)[0]["reasoning"]


@pytest.mark.parametrize("calls_before", range(4))
async def test_a_failed_health_check_during_a_rendering_hides_no_reasoning_parser_or_limit(rig, calls_before):
    async def post_and_forget(*arguments, **options):
        if next(calls) == calls_before:
            pod.engine.on_restart()
        return await post(*arguments, **options)

    del rig.engines[1]
    rig.set_all(has_render_route=False, parses_reasoning=True, default_max_tokens=10)
    site, (pod,) = await rig.start(), rig.pods
    post, calls = pod.engine._client.post, count(-1)  # The first finds that it has no render route.
    pod.engine._client.post = post_and_forget
    for _ in range(2):
        heard = await site.run(CHAT)
        assert (len(heard.tokens), bool(added_up(heard.events)[0].get("reasoning"))) == (10, True)


async def test_a_chat_that_tokenize_would_get_wrong_is_refused(rig):
    rig.set_all(has_render_route=False)
    site = await rig.start()
    for _ in range(6):  # Agreement on a plain chat, at both pods, must not vouch for this one.
        await site.run(CHAT | {"max_tokens": 1})
    response = (await site.open(CHAT | {"response_format": {"type": "json_object"}})).response
    assert (response.status_code, "--enable-scale-out" in response.json()["error"]["message"]) == (400, True)


async def test_what_the_engines_template_rejects_is_refused_in_its_words(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.api.prompt.workers._FIRST_TIMEOUT_S", 20.0)  # A slow pod is asked once.
    site = await rig.start()
    response = (await site.open(CHAT | {"messages": HISTORY[-1:]})).response
    assert (response.status_code, "question first" in response.json()["error"]["message"]) == (400, True)
    assert sum(engine.renders for engine in rig.engines) == 1


async def test_another_pod_is_asked_if_one_does_not_answer(rig):
    site = await rig.start()
    del rig.nodes[rig.pods[0].io.me.name]
    first = site.core.pool.cluster_state.pods[rig.pods[0].io.me.name]
    choose = site.api_server._rendering._choose_pod
    site.api_server._rendering._choose_pod = lambda pods, asked: choose(pods, asked) if asked else first.name
    assert (await site.run(CHAT | {"max_tokens": 5})).ending == "length"


async def test_a_chat_resumes_at_another_scheduler_with_the_same_limit(rig):
    rig.set_all(default_max_tokens=40, token_s=0.02)
    site = await rig.start()
    first = await (await site.open(CHAT)).until(lambda heard: heard.tokens)
    await first.response.aclose()
    rest = await rig.sites[1].run(CHAT, last_event_id=first.marks[-1][0])
    assert first.tokens + rest.tokens == (await site.run(CHAT)).tokens


async def test_the_first_request_builds_no_part_of_the_tokenizer(rig, monkeypatch):
    for part in ("decodes_exactly", "stop_tokens"):  # An earlier test may have built them.
        monkeypatch.delitem(vars(TOKENIZER), part, raising=False)
    site = await rig.start()
    built = set(vars(TOKENIZER))
    assert (await site.run(CHAT | {"max_tokens": 2})).ending == "length"
    assert set(vars(TOKENIZER)) == built


async def warm_up(rig) -> None:
    """An engine's first text waits for its word caches to be filled, which can outlast a short deadline."""
    for renderer in [pod.engine._backend._renderer for pod in rig.pods]:
        await renderer._fill_word_caches(renderer._known)


async def test_with_no_engine_a_chat_gets_503_and_its_resume_an_ending(rig):
    site = await rig.start()
    await warm_up(rig)
    rig.set_all(token_s=0.05)
    first = await (await site.open(CHAT, x_deadline_ms="2000")).until(lambda heard: heard.tokens)
    rig.set_all(is_dead=True)
    await eventually(lambda: all(pod.load.fault for pod in site.core.pool.cluster_state.pods.values()))
    assert (await site.open(CHAT)).response.status_code == 503
    resumed = await site.run(CHAT, last_event_id=first.marks[-1][0])
    assert (resumed.id, resumed.ending) == (first.id, "resume_timed_out")


async def test_a_resume_that_waits_for_an_engine_to_render_it_hears_its_ending_before_the_deadline(rig):
    site = await rig.start()
    await warm_up(rig)
    rig.set_all(token_s=0.05)
    deadline_s = time.monotonic() + 4
    first = await (await site.open(CHAT, x_deadline_ms="4000")).until(lambda heard: heard.tokens)
    rig.set_all(is_dead=True)
    await eventually(lambda: all(pod.load.fault for pod in site.core.pool.cluster_state.pods.values()))
    resumed = await site.run(CHAT, last_event_id=first.marks[-1][0])
    assert resumed.response.status_code == 200 and time.monotonic() < deadline_s


PICTURE = {"image_url": {"url": "http://127.0.0.1/secret.png"}, "type": "image_url"}


async def test_what_is_not_served_is_refused_in_plain_words_and_never_reaches_an_engine(rig):
    site = await rig.start()
    for path, fields, status, words in (
        ("completions", {"echo": True, "logprobs": 1}, 400, "`echo` cannot be used with `logprobs`"),
        ("chat/completions", {"prompt_logprobs": 0}, 400, "`prompt_logprobs` is not supported"),
        ("completions", {"use_beam_search": True, "n": 2}, 400, "`use_beam_search` is not supported"),
        (
            "chat/completions",
            {"model": "another"},
            404,
            "must be lanternfall.",
        ),
        ("chat/completions", {"messages": [{"role": "user", "content": [PICTURE]}]}, 400, "images, audio"),
        ("responses", {"input": "Hello", "previous_response_id": "a"}, 400, "nothing is stored"),
        ("messages", {"messages": [{"role": "user", "content": [{"type": "image"}]}]}, 400, "images, audio"),
    ):
        body = ({"prompt": "Hello"} if path == "completions" else CHAT) | fields
        response = await site.http.post(
            f"{site.url}/v1/{path}", json=body, headers={"Authorization": "Bearer ada"}
        )
        assert (response.status_code, words in response.json()["error"]["message"]) == (status, True), fields
    assert (rig.calls, [engine.renders for engine in rig.engines]) == ([], [0, 0])


async def test_an_engines_cap_on_max_tokens_counts_from_the_start_of_a_reply_that_fails_over(rig):
    site = await rig.start()
    rig.set_all(max_tokens_cap=20, breaks_after=12, token_s=0.01)
    heard = await site.run(completion(100, temperature=0))
    assert (heard.tokens, heard.ending) == (reply_to(completion(20, temperature=0)), "length")
    assert len(rig.calls) > 1


async def test_a_conversation_that_is_over_the_window_can_be_counted(rig):
    rig.set_all(checks_window=True)
    site, body = await rig.start(), {"messages": [{"role": "user", "content": "word " * 5000}]}
    counted = await site.open(body, path="/v1/messages/count_tokens")
    assert counted.response.json() == {"input_tokens": 5000}
    assert (await site.open(body)).response.json()["error"]["code"] == "context_length_exceeded"


async def test_the_first_chats_tools_do_not_hide_the_models_limit_on_a_reply(rig):
    del rig.engines[1]
    # A greeting has one token, and its tools another, so only with those does the window end the reply.
    rig.set_all(has_render_route=False, window_tokens=12, default_max_tokens=10)
    site = await rig.start()
    await site.run({"messages": [{"role": "user", "content": "Hi"}], "tools": TOOLS, "stream": True})
    assert rig.pods[0].engine._backend._renderer._known.default_max_tokens == 10


async def test_a_text_that_waits_for_its_models_first_pod_is_reported_as_demand(rig, monkeypatch):
    core, sent = (await rig.start()).core, []
    with monkeypatch.context() as patch:
        patch.setattr(core.pool.unserved, "_is_server_coming", lambda residency: True)
        patch.setattr(core.io, "broadcast", lambda _, demand: sent.append(demand))
        core.pool.unserved.join("ada", lambda: None, lambda: True)
        core.demand.report(1.0)
    assert [each.unserved for each in sent[0].models.values()] == [1]


@pytest.mark.parametrize("route", ROUTES)
async def test_an_engines_refusal_of_a_long_prompt_is_put_in_the_words_that_clients_know(rig, route):
    rig.set_all(checks_window=True)
    check_is_known(error := await refusal(await rig.start(), route, asking(route, "word " * 5000)))
    prompt_tokens, most_tokens = numbers_in(error)
    assert most_tokens < prompt_tokens <= 5000
