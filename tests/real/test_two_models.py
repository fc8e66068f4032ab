"""Two models on real vLLM servers behind one `up`, and a canary that is rolled out and back under load.

The second is a copy of the tiny model with other token ids, another chat template and a smaller window.
"""

import json
import shutil
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from threading import Event

import openai
import pytest

from tests.real.servers import LANTERNFALL, up_with, vllm_servers

pytestmark = pytest.mark.timeout(1500)

WINDOWS = {"tiny": 8192, "other": 4096}
CLIENTS, REPLIES_A_STEP = 6, 60


@pytest.fixture(scope="module")
def site(tools, model, tmp_path_factory):
    folder = tmp_path_factory.mktemp("two-models")
    other = shutil.copytree(model, folder / "other")
    tokenizer = json.loads((model / "tokenizer.json").read_text())
    vocabulary = tokenizer["model"]["vocab"]
    vocabulary |= {piece: 101_000 - token for piece, token in vocabulary.items() if 1000 <= token <= 100_000}
    (other / "tokenizer.json").write_text(json.dumps(tokenizer))
    (other / "chat_template.jinja").write_text(
        "{% for each in messages %}Q: {{ each.content }}\n{% endfor %}A:"
    )
    flags = [f"--model={other}", "--served-model-name=other", f"--max-model-len={WINDOWS['other']}"]
    with (
        vllm_servers(tools, model, folder / "log", [], flags) as engines,
        up_with(list(engines), folder) as cluster,
    ):
        direct = {name: client_of(url, "none") for name, url in zip(WINDOWS, engines, strict=True)}
        yield (
            direct,
            [client_of(node.url, cluster.api_key) for node in cluster.nodes("scheduler")],
            folder,
        )


def client_of(url, key):
    return openai.OpenAI(base_url=f"{url}/v1", api_key=key, max_retries=0)


def chat(client, model, number):
    """Returns which model answered, and what it said."""
    messages = [{"role": "user", "content": f"Tell me about the number {number}."}]
    chunks = list(
        client.chat.completions.create(
            model=model, messages=messages, max_tokens=12, temperature=0, stream=True
        )
    )
    assert chunks[-1].choices[0].finish_reason
    return chunks[0].model, "".join(chunk.choices[0].delta.content or "" for chunk in chunks)


def test_both_answer_as_their_engines_do(site):
    direct, (through, _), _ = site
    assert {card.id: card.max_model_len for card in through.models.list()} == WINDOWS
    replies = {name: [chat(through, name, number) for number in range(5)] for name in WINDOWS}
    assert replies == {name: [chat(direct[name], name, number) for number in range(5)] for name in WINDOWS}
    assert [text for _, text in replies["tiny"]] != [text for _, text in replies["other"]]


def test_a_canary_is_rolled_out_and_back_under_load_with_no_error(site):
    direct, schedulers, state = site
    replies, numbers, is_over = [], count(), Event()

    def keep_asking(client):
        while not is_over.is_set():
            number = next(numbers)
            replies.append((number, chat(client, "tiny", number)))

    def share_after_publishing(percent):
        alias = f"\n[aliases]\ntiny = {{ tiny = {100 - percent}, other = {percent} }}\n"
        (state / "canary.toml").write_text((state / "engines.toml").read_text() + alias)
        subprocess.run(
            [*LANTERNFALL, "publish", f"--fleet={state / 'canary.toml'}", f"--state={state}"], check=True
        )
        first = next(numbers)
        while len(models := [model for number, (model, _) in replies if number > first]) < REPLIES_A_STEP:
            assert not any(client.done() and client.result() for client in clients)  # It raises their errors.
            time.sleep(0.2)
        return models.count("other") / len(models)

    with ThreadPoolExecutor(CLIENTS) as pool:
        clients = [pool.submit(keep_asking, schedulers[number % 2]) for number in range(CLIENTS)]
        try:
            shares = [share_after_publishing(percent) for percent in (0, 25, 100, 25, 0)]
        finally:
            is_over.set()
    print(f"shares {shares}, replies {Counter(model for _, (model, _) in replies)}")
    assert [client.exception() for client in clients] == [None] * CLIENTS
    assert shares[::2] == [0, 1, 0] and all(0 < share < 0.6 for share in shares[1::2])
    with ThreadPoolExecutor(16) as pool:
        own = pool.map(lambda each: chat(direct[each[1][0]], each[1][0], each[0]), replies)
        assert list(own) == [reply for _, reply in replies]
