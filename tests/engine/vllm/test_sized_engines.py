"""The controller sizes engines with an operator's commands. `tests/real` does the same with vLLM itself."""

import sys

import pytest

from lanternfall.config.cost_model import Profile
from tests.engine.vllm import fake_vllm
from tests.engine.vllm.sizing import sized_site, surge_and_lull

# As `fake_vllm` takes when it is run as a program.
PROFILE = Profile(
    lanes=1,
    engine="server",
    prefill_a_ms=5,
    prefill_b_ms=0.2,
    prefill_c_ms=0,
    decode_d_ms=11,
    decode_e_ms=0.01,
)


@pytest.mark.live
def test_a_surge_starts_an_engine_and_a_lull_drains_it_and_every_reply_is_the_engines_own(tmp_path):
    """Clients that wait for their replies keep one such engine 45 to 95% busy, as its pod measures it.

    The default room asks for a second from about 70%, so either answer would be right. This asks from 35%.
    """
    env = {"ENGINE_COMMAND": f"{sys.executable} {fake_vllm.__file__}"}
    with sized_site(tmp_path, PROFILE, 2, env, surge_share=2) as site:
        print(surge_and_lull(site, clients=6, prompt_tokens=1030, within_s=90))
        seen = site.cluster.status()
    for prompt, reply in site.replies:
        assert reply.tokens == fake_vllm.reply_to(
            {"prompt": prompt, "temperature": 0, "max_tokens": len(reply.tokens)}
        )
    assert {len(reply.tokens) for _, reply in site.replies} == {8, 150}
    actions = [action.split()[0] for each in seen["controller"]["decisions"] for action in each["actions"]]
    assert actions == ["launch", "launch", "retire"] and not seen["provider_troubles"]
