"""The controller sizes engines with an operator's commands. `tests/real` does the same with vLLM itself."""

import asyncio
import json
import sys

import pytest

from lanternfall.config.cost_model import Profile
from lanternfall.controller.telemetry import Telemetry
from lanternfall.protocol.sizing import Demand
from lanternfall.scheduler.usage_digest import UsageDigest
from lanternfall_lab.emulation import fake_vllm
from lanternfall_lab.fuzz.api.world import run_in_virtual_time
from tests.api.rig import completion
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


@pytest.mark.parametrize("per_s", [1, 2, 3])
def test_the_controller_sees_all_the_time_that_an_engine_spends_on_prompts(tmp_path, monkeypatch, per_s):
    """In virtual time. The surge above could be one even if only half of its load were reported."""
    prompt_tokens, prompt_token_s = 1000, PROFILE.prefill_b_ms / 1000

    async def story(world):
        engine, *others = world.engines
        for other in others:
            other.is_dead = True
        engine.prompt_token_s, engine.token_s = prompt_token_s, PROFILE.decode_d_ms / 1000
        await asyncio.sleep(5)
        pod, calls = world.nodes[world.pods[0]], []
        telemetry = Telemetry(pod.config.fleet)
        digest, me = UsageDigest(pod.config.fleet), pod.io.me
        pod.reporter.send_usage = lambda usage: digest.on_usage(pod.io.now_s(), me.name, me.region, usage)
        for _ in range(25):
            for _ in range(per_s):
                body = completion(1, prompt=[1000 + len(calls)] * prompt_tokens, stream=False)  # Not cached.
                calls.append(world.call(world.schedulers[0], "POST /v1/completions", {}, body))
                await asyncio.sleep(1 / per_s)
            now_s = pod.io.now_s()
            telemetry.on_demand(now_s, me, Demand(0, now_s, *[0] * 8, cells=digest.summarise(now_s)))
            telemetry.tick(now_s)
        traffic = telemetry.traffic(pod.io.now_s(), me.region)
        for call in calls:
            assert "error" not in json.loads(await call.lines.get())
        return traffic.load_pods

    busy_share = per_s * prompt_tokens * prompt_token_s  # Each call's fixed costs come on top.
    assert busy_share <= run_in_virtual_time(0, story, PROFILE) <= 1.4 * busy_share
