"""A scheduler that has too many new requests refuses the flood's, whatever order they come in."""

import asyncio
from types import SimpleNamespace

import pytest

from lanternfall.api import overload
from lanternfall.api.tenants import cpu


@pytest.fixture
def loop(monkeypatch):
    """Its gate is overloaded, and its turn is used up."""
    loop = SimpleNamespace(now_s=0.0, monotonic=lambda: loop.now_s, gate=overload.CpuGate())
    for module in (overload, cpu):
        monkeypatch.setattr(module, "time", loop)
    loop.light, loop.heavy = cpu.CpuBudget(0.5), cpu.CpuBudget(0.5)
    loop.light.note_use(0.0, 0.1)
    loop.heavy.note_use(0.0, 0.4)
    loop.gate._overloaded_until_s, loop.gate._serves_until_s = 10.0, -1.0
    return loop


@pytest.mark.parametrize("is_read", [True, False])
async def test_a_light_tenants_first_request_does_not_keep_out_its_second(loop, is_read):
    while loop.gate.admits(loop.heavy):
        pass
    assert loop.gate.admits(loop.light)
    if is_read:
        loop.gate.submit(loop.light, 0.0, lambda _: None)
    assert loop.gate.admits(loop.light) and not loop.gate.admits(loop.heavy)


async def test_a_stall_of_the_scheduler_gets_only_the_floods_requests_refused(loop):
    fates = {loop.light: [], loop.heavy: []}
    for tenant in [loop.heavy, loop.light] * 3:
        loop.gate.submit(tenant, 0.0, fates[tenant].append)
    loop.now_s = 0.3
    loop.gate._take_turn()
    await asyncio.sleep(0)
    assert list(fates.values()) == [[True] * 3, [False] * 3]
