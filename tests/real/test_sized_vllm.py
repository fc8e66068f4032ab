"""The controller starts and stops real vLLM servers, with the scripts in `deploy/commands`."""

from random import Random

import pytest

from lanternfall_lab.studies.peers.engines import SETTINGS, vllm_command
from tests.engine.vllm.rig import ask
from tests.engine.vllm.sizing import sized_site, surge_and_lull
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
