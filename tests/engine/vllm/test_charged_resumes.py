"""A resume on a real engine needs the request's whole history, which its tenant can make long."""

from collections import Counter

from lanternfall.api.tenants.quotas import CpuBudget
from lanternfall_lab.fuzz.api.world import World, run_in_virtual_time
from tests.engine.vllm.test_rival_replies import TOKEN_S, read_from, slow_client

RESUMES, DECODING_S = 100, 4e-6  # For one record, as measured.


def test_a_resume_is_charged_for_a_long_history_and_not_for_a_short_one(monkeypatch):
    charged_s, charge = Counter[CpuBudget](), CpuBudget.charge

    def note(budget, started_s, unmeasured_s=0.0, **more):
        charged_s[budget] += unmeasured_s
        charge(budget, started_s, unmeasured_s, **more)

    async def story(world: World) -> None:
        client, (one, other, _) = slow_client(world), world.schedulers

        async def cost_s() -> float:
            charged_s.clear()
            await read_from(client, other, -1, 0.1)
            return charged_s[world.servers[other].quotas.of_tenant["ada"].cpu]

        await read_from(client, one, None, 1.5 * TOKEN_S)
        first_s = await cost_s()
        assert await cost_s() < first_s + DECODING_S
        for _ in range(RESUMES):
            await read_from(client, one, -1, 0.001)
        assert await cost_s() > first_s + 2 * RESUMES * DECODING_S
        await read_from(client, other, -1, 30)
        assert client.ending == "completed" and not client.wrongs

    monkeypatch.setattr(CpuBudget, "charge", note)
    run_in_virtual_time(0, story)
