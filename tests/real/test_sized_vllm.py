"""The controller starts and stops real vLLM servers, with the scripts in `deploy/commands`."""

from random import Random

import openai
import pytest

from lanternfall.config.models import Model
from lanternfall_lab.studies.peers.engines import SETTINGS, vllm_command
from tests.cluster.bare import API_KEY
from tests.cluster.live import eventually
from tests.engine.vllm.rig import ask
from tests.engine.vllm.sizing import SCHEDULER, sized_site, surge_and_lull
from tests.real.servers import CPU_ENGINE

pytestmark = pytest.mark.timeout(1200)


def test_a_surge_starts_a_real_engine_and_a_lull_drains_it(tools, model, tmp_path_factory):
    folder = tmp_path_factory.mktemp("sized")  # Short, since sockets go in it.
    command = " ".join([*vllm_command(tools, model), "--enable-prompt-tokens-details"])
    with sized_site(
        folder,
        CPU_ENGINE,
        30,
        SETTINGS | {"ENGINE_COMMAND": command, "HF_HUB_OFFLINE": "1", "KV_EVENTS": "on"},
    ) as site:
        took_s = surge_and_lull(site, clients=6, prompt_tokens=1500, within_s=300)
        status = site.cluster.run("status")
        (engine,) = site.engines().values()
        # The last to end include those that were running during the drain.
        checked = site.replies[-6:] + Random(0).sample(site.replies, 20)
        for prompt, reply in checked:
            assert reply.tokens == ask(engine, "none", prompt, len(reply.tokens), model="tiny").tokens
    assert {len(reply.tokens) for _, reply in site.replies} == {8, 150}
    print(
        f"\n{took_s}; {len(site.replies)} completed, {site.refused} refused, {len(checked)} compared\n{status}"
    )


def test_the_only_server_changes_to_the_model_that_is_asked_for(tools, model, tmp_path_factory):
    command = " ".join([*vllm_command(tools, model), "--served-model-name={model}"])
    env = SETTINGS | {"ENGINE_COMMAND": command, "HF_HUB_OFFLINE": "1"}
    models = Model(name="unwanted"), Model(name="wanted")

    def reply_from(url):
        client = openai.OpenAI(base_url=f"{url}/v1", api_key=API_KEY, max_retries=0)
        return (
            client.completions.create(model="wanted", prompt="Once", max_tokens=8, temperature=0)
            .choices[0]
            .text
        )

    with sized_site(tmp_path_factory.mktemp("dealt"), CPU_ENGINE, 30, env, models, max_pods=1) as site:
        eventually(lambda: site.cluster.get(SCHEDULER, "/health").is_success, 300)
        (first,) = site.engines()
        reply = reply_from(site.cluster.urls[SCHEDULER])
        ((second, engine),) = site.engines().items()
        assert second != first and reply == reply_from(engine)
