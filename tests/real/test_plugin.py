"""`lanternfall-vllm` by itself, in float32, where a reply that is continued must equal the undisturbed one."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import httpx2
import pytest

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.plugin import try_out
from lanternfall_vllm.continuation.options import BY_TOKEN, DELIVERED, GRAMMAR_FIRST
from tests.engine.vllm.agents import added_up, events_in
from tests.real.cut_replies import BUDGET, FLAGS, KINDS, LONG, chat, check_valid, with_qwens_template
from tests.real.servers import WINDOW_TOKENS, prompt_of, vllm_servers

pytestmark = pytest.mark.timeout(900)

DRAFTS = '--speculative-config={"method": "ngram", "num_speculative_tokens": 3, "prompt_lookup_max": 2}'
PLAIN = {"prompt": [5, 6, 7], "max_tokens": 20, "seed": 1, "stream": True, "return_token_ids": True}


@pytest.fixture(scope="module")
def engines(tools, model, tmp_path_factory) -> Iterator[dict[str, str]]:
    folder = tmp_path_factory.mktemp("plugin")
    model = with_qwens_template(tools, model, folder / "model")
    with vllm_servers(
        tools, model, folder / "log", FLAGS, [*FLAGS, DRAFTS], FLAGS, with_plugin=(0, 1)
    ) as pids:
        yield dict(zip(("plugin", "drafts", "stock"), pids, strict=True))


def post(url: str, body: dict[str, Any], **fields: Any) -> httpx2.Response:
    path = "/v1/chat/completions" if "messages" in body else "/v1/completions"
    return httpx2.post(url + path, json=body | {"vllm_xargs": fields}, timeout=300, trust_env=False)


def reply_to(url: str, body: dict[str, Any], **fields: Any) -> dict[str, Any]:
    events = events_in(post(url, body, **fields).text)
    assert "error" not in events[-1], events[-1]
    reply = added_up(events)[0]
    return reply | {"logprobs.content": len(reply.get("logprobs.content", ()))}


def check_cuts(url: str, body: dict[str, Any], cuts: tuple[int, ...]) -> None:
    whole = reply_to(url, body, **{BY_TOKEN: 1})

    def continued(cut: int) -> dict[str, Any]:
        return reply_to(url, body, **{DELIVERED: whole["token_ids"][:cut], BY_TOKEN: 1})

    with ThreadPoolExecutor(len(cuts)) as threads:
        assert list(threads.map(continued, cuts)) == [whole] * len(cuts)


@pytest.mark.parametrize("choice", [{"seed": 3}, {"temperature": 0}], ids=["seeded", "greedy"])
@pytest.mark.parametrize("kind", [kind for kind in KINDS if kind != "hidden reasoning"])
def test_a_reply_is_the_same_wherever_it_is_cut(engines, kind, choice):
    check_valid(kind, added_up(events_in(post(engines["plugin"], chat(kind, 0, **choice)).text))[0])
    check_cuts(engines["plugin"], chat(kind, 0, **choice), (1, BUDGET - 1, BUDGET, BUDGET + 1, -2, -1))


EDGES = {
    "before min_tokens": ({"min_tokens": 12, "logit_bias": {"1": 100}}, (1, 11, 12)),
    "inside a stop string": (
        {"structured_outputs": {"regex": "[0-4]{8}98765432[0-9]{5}"}, "stop": ["98765432"]},
        (1, -2, -1),
    ),
    "with a cache hit beyond the prompt": ({"max_tokens": 300, "ignore_eos": True}, (-3,)),
    "with a prefill that is split, which kills a stock engine": ({"prompt": prompt_of(1, 3000)}, (5,)),
}


@pytest.mark.parametrize(("more", "cuts"), EDGES.values(), ids=EDGES)
def test_so_is_one_that_is_cut_at_an_edge(engines, more, cuts):
    check_cuts(engines["plugin"], PLAIN | more, cuts)


def test_it_goes_on_from_tokens_that_it_would_not_have_chosen_and_a_stock_engine_ignores_them(engines):
    given = {DELIVERED: [1000, 2000, 3000]}
    as_prompt = PLAIN | {"prompt": PLAIN["prompt"] + given[DELIVERED], "max_tokens": 17, "temperature": 0}
    rest = reply_to(engines["stock"], as_prompt)["token_ids"]
    assert reply_to(engines["plugin"], PLAIN | {"temperature": 0}, **given)["token_ids"][3:] == rest
    assert reply_to(engines["stock"], PLAIN, **given) == reply_to(engines["plugin"], PLAIN)


def test_parsers_get_one_token_at_a_time_even_from_drafts(engines):
    body = chat("logprobs", 0, temperature=0, allowed_token_ids=[5000, 6000])

    def sizes(**fields: Any) -> set[int]:
        events = events_in(post(engines["drafts"], body, **fields).text)
        return {len(event["choices"][0].get("token_ids") or ()) for event in events[1:]}

    assert max(sizes()) > 1 and sizes(**{BY_TOKEN: 1}) == {1}
    check_valid("logprobs", added_up(events_in(post(engines["drafts"], body, **{BY_TOKEN: 1}).text))[0])
    check_cuts(engines["drafts"], body, (1, LONG["max_tokens"] // 2, -1))


def test_a_grammar_can_apply_from_the_first_token_with_the_ids_shown(engines):
    hidden = chat("hidden reasoning", 0, seed=1, stream_options={"include_usage": True})
    own = events_in(post(engines["stock"], hidden).text)
    shown = reply_to(engines["plugin"], hidden | {"include_reasoning": True}, **{GRAMMAR_FIRST: 1})
    assert len(shown["token_ids"]) == own[-1]["usage"]["completion_tokens"]
    assert (shown.get("content"), shown["finish_reason"]) == (added_up(own)[0].get("content"), "stop")


@pytest.mark.parametrize("kind", ["plugin", "drafts", "stock"])
async def test_a_pods_trial_finds_what_the_engine_can_do(engines, kind):
    client = VllmClient(engines[kind])
    try:
        await client.check()
        trial = await try_out(client, load_tokenizer().alphabet)
    finally:
        await client.aclose()
    assert (trial.continues, trial.ignores_other_fields) == (kind != "stock", True)
    assert kind == "drafts" or trial.follows_seeds == trial.continues


BAD = {
    "beyond the vocabulary": ({}, {DELIVERED: [10**7]}),
    "negative": ({}, {DELIVERED: [-1]}),
    "not whole": ({}, {DELIVERED: [1.5]}),
    "text": ({}, {DELIVERED: "abcd"}),
    "a number": ({}, {DELIVERED: 7}),
    "a bad switch": ({}, {BY_TOKEN: "yes"}),
    "at its limit": ({}, {DELIVERED: [9] * 20}),
    "beyond the window": ({"max_tokens": None}, {DELIVERED: [9] * WINDOW_TOKENS}),
    "after EOS": ({}, {DELIVERED: [9, 1, 9]}),
    "after a stop string": ({"stop": ["e"]}, {DELIVERED: prompt_of(0, 19)}),
    "against the grammar": (chat("schema", 0), {DELIVERED: prompt_of(0, 5)}),
    "several choices": ({"n": 2}, {DELIVERED: [9]}),
    "the prompt's logprobs": ({"echo": True, "logprobs": 1}, {DELIVERED: [9]}),
    "a hand-off": ({"kv_transfer_params": {"do_remote_decode": True}}, {DELIVERED: [9]}),
}


@pytest.mark.parametrize("stream", [True, False])
@pytest.mark.parametrize(("more", "fields"), BAD.values(), ids=BAD)
def test_bad_input_fails_only_its_own_request(engines, more, fields, stream):
    url = engines["plugin"]
    assert "error" in events_in(post(url, PLAIN | more | {"stream": stream}, **fields).text)[-1]
    assert reply_to(url, PLAIN | {"max_tokens": 2})["finish_reason"] == "length"
