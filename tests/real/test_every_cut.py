"""A reply is continued only on proof, and is then the undisturbed one at whichever token it was cut."""

import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.plugin import try_out
from lanternfall_vllm.continuation.options import BY_TOKEN, DELIVERED
from tests.engine.vllm.agents import TOOLS, added_up, events_in
from tests.real.cut_replies import FLAGS, THINKS, with_qwens_template
from tests.real.servers import vllm_servers
from tests.real.test_plugin import post

pytestmark = pytest.mark.timeout(900)


def ids(text: str) -> list[int]:
    return memoryview(load_tokenizer().encoder.encode(text)).cast("I").tolist()


CLOSING = "I must answer now.</think>"
REASONING = "--reasoning-config=" + json.dumps(
    {"reasoning_start_str": "<think>", "reasoning_end_str": CLOSING}
)
ENGINES = {
    "sound": [*FLAGS, REASONING],
    "other random numbers": ["--use-fp64-gumbel"],
    "a float32 head": ["--dtype=bfloat16", '--hf-overrides={"head_dtype": "float32"}'],
}
TEXT = {"prompt": [5, 6, 7], "max_tokens": 24}
CHAT = {"messages": [{"role": "user", "content": "Go"}], "max_tokens": 48}
CHAT |= {"chat_template_kwargs": {"enable_thinking": False}}
FEW = {"allowed_token_ids": ids(" cat dog")}
THINKS_AGAIN = {
    "allowed_token_ids": ids("<think> cat dog"),
    "thinking_token_budget": 5,
    "frequency_penalty": 2,
}
A_CALL = r'<tool_call>\n\{"name": "weather", "arguments": \{"note": "[a-z]{6}"\}\}\n</tool_call>'
# One for each kind of state that vLLM keeps between steps.
STATES = {
    "a budget's closing words": CHAT | THINKS | {"thinking_token_budget": 8, "max_tokens": 24},
    "a budget of nothing": CHAT | THINKS | {"thinking_token_budget": 0, "max_tokens": 12},
    "a second block of thought": CHAT | THINKS | THINKS_AGAIN,
    "a block that the reply opens": CHAT | THINKS_AGAIN,
    "a grammar after thought": CHAT
    | THINKS
    | {"thinking_token_budget": 3, "structured_outputs": {"regex": "[0-9]{12}"}},
    "a tool parser": CHAT | {"tools": TOOLS[:1], "structured_outputs": {"regex": A_CALL}, "max_tokens": 90},
    "offsets": TEXT | {"logprobs": 2},
    "offsets within a character": TEXT | {"logprobs": 1, "allowed_token_ids": ids("🦩鱻 a")},
    "a chat's logprobs": CHAT
    | {"logprobs": True, "top_logprobs": 2, "allowed_token_ids": ids("🦩鱻 a"), "max_tokens": 24},
    "penalties": TEXT | FEW | {"presence_penalty": 1, "frequency_penalty": 1.5, "repetition_penalty": 1.3},
    "min_tokens": TEXT | {"min_tokens": 12, "logit_bias": {"1": 100}},
    "a stop string": TEXT | {"structured_outputs": {"regex": "[0-4]{8}98765432[0-9]{5}"}, "stop": "98765432"},
    "bad words": TEXT | FEW | {"bad_words": [" cat cat", " dog dog dog"]},
    "repetition": TEXT | FEW | {"repetition_detection": {"max_pattern_size": 2, "min_count": 4}},
}


@pytest.fixture(scope="module")
def engines(tools, model, tmp_path_factory) -> Iterator[dict[str, str]]:
    folder = tmp_path_factory.mktemp("cuts")
    model = with_qwens_template(tools, model, folder / "model")
    with vllm_servers(tools, model, folder / "log", *ENGINES.values(), with_plugin=range(3)) as pids:
        yield dict(zip(ENGINES, pids, strict=True))


def rounded_alike(value: Any) -> Any:
    if isinstance(value, dict):
        return {name: rounded_alike(each) for name, each in value.items()}
    if isinstance(value, list):
        return list(map(rounded_alike, value))
    return pytest.approx(value, abs=1e-3) if isinstance(value, float) else value


def seen_after(cut: int, events: list[Any]) -> dict[str, Any]:
    """All that a client gets. It has the logprobs of the delivered tokens already."""
    assert "error" not in events[-1], events[-1]
    reply = {
        name: run[cut:] if name.startswith("logprobs.") else run for name, run in added_up(events)[0].items()
    }
    return reply | {
        name: count for name, count in events[-1]["usage"].items() if name != "prompt_tokens_details"
    }


@pytest.mark.parametrize("choice", [{"seed": 3}, {"temperature": 0}], ids=["seeded", "greedy"])
@pytest.mark.parametrize("body", STATES.values(), ids=STATES)
def test_a_client_sees_the_same_reply_at_whichever_token_it_is_cut(engines, body, choice):
    def events_after(delivered: list[int]) -> list[Any]:
        streamed = {"stream": True, "return_token_ids": True, "stream_options": {"include_usage": True}}
        fields = {DELIVERED: delivered, BY_TOKEN: 1}
        return events_in(post(engines["sound"], body | choice | streamed, **fields).text)

    whole = events_after([])
    tokens = seen_after(0, whole)["token_ids"]
    with ThreadPoolExecutor(32) as threads:
        continued = list(threads.map(events_after, [tokens[:cut] for cut in range(1, len(tokens))]))
    assert len(continued) > 2
    for cut, events in enumerate(continued, 1):
        assert seen_after(cut, events) == rounded_alike(seen_after(cut, whole)), cut


@pytest.mark.parametrize("kind", ENGINES)
async def test_a_trial_proves_only_what_is_so(engines, kind):
    client = VllmClient(engines[kind])
    try:
        await client.check()
        trial = await try_out(client, load_tokenizer().alphabet)
    finally:
        await client.aclose()
    assert trial.continues
    assert (trial.follows_seeds, trial.is_float32) == (
        kind != "other random numbers",
        kind != "a float32 head",
    )
