"""What is done for one tenant's long replies and resumes does not take the fleet from another."""

from random import Random

import pytest
from msgspec.structs import asdict, replace

from lanternfall.config.loader import load_fleet
from lanternfall.config.objectives import Objectives
from lanternfall.config.tenants import Tenant
from tests.scheduler.rig import Rig, memory_of

SERVER = {"engine": "server", "lanes": 1}


def without_resuming(rig):
    """Clients that hang up stay away until they are reconnected."""
    rig.clients._must_move = lambda _: False
    return rig


@pytest.mark.parametrize(("tenant", "ignore_eos"), [("large", False), ("small", True)])
def test_unlike_replies_do_not_raise_what_is_reserved_for_a_tenants_own(tenant, ignore_eos):
    rig = Rig(decode=1, memory_bytes=memory_of(256), decode_d_ms=5)
    for _ in range(4):
        for _ in range(15):
            rig.ask(50, 1900, tenant=tenant, ignore_eos=ignore_eos, sim_output_tokens=1900)
        rig.finish()
    clients = [rig.ask(50, 4000, tenant="small", ignore_eos=False, sim_output_tokens=200) for _ in range(60)]
    rig.finish()
    assert {client.outcome for client in clients} == {"stop"}


@pytest.mark.parametrize("engine", [SERVER, {"lanes": 2}], ids=["servers", "racks"])
def test_a_flood_of_resumes_after_hanging_up_leaves_lanes_for_others(engine):
    rig, rng = without_resuming(Rig(decode=3, memory_bytes=memory_of(1500), **engine)), Random(0)
    flood, small = [], []
    for _ in range(40):  # More than the caches hold.
        flood.append(rig.ask(20_000, 3000, deadline_s=600))
        rig.run_for(3)
        rig.clients._hang_up(flood[-1])
    for tick in range(150):
        small.append(rig.ask(1000, 50, tenant="small"))
        for client in rng.sample(flood, 2 * (tick > 10)):
            rig.clients.reconnect(client)
        rig.run_for(0.2)
    rig.run_for(3)
    assert sum(client.accepted for client in small) > 0.9 * len(small)


def test_a_long_resume_after_hanging_up_has_room_left_for_it_on_one_pod_only():
    rig = without_resuming(Rig(decode=4, memory_bytes=memory_of(256)))
    long, small = rig.ask(50, 30_000, deadline_s=1000), []
    rig.run_for(1)
    rig.clients._hang_up(long)
    rig.run_for(1)
    for _ in range(16):
        rig.ask(50, 1200, tenant="small")
        rig.run_for(0.1)
    rig.clients.reconnect(long)
    rig.run_for(0.1)
    had_tokens = len(long.tokens)
    for _ in range(300):  # Enough that no pod would ever be empty.
        small.append(rig.ask(1000, 200, tenant="small"))
        rig.run_for(0.2)
    assert sum(client.accepted for client in small) > 0.95 * len(small)
    assert len(long.tokens) > had_tokens


def test_on_two_servers_a_flood_of_long_prompts_gets_no_short_one_of_another_tenants_refused():
    profile = asdict(load_fleet("servers", 0.0125).default_profile)
    rig, rng, honest = Rig(decode=2, schedulers=2, **profile), Random(0), []
    for _ in range(400):
        rig.ask(12_000, 30)
        rig.run_for(rng.random() / 6)
        honest.append(rig.ask(rng.randrange(150, 450), 30, tenant="small"))
        rig.run_for(rng.random() / 6)
    rig.finish()
    assert [client.outcome for client in honest[90:] if not client.accepted] == []


@pytest.mark.parametrize(("large_prompts", "after_s"), [(3, 5), (8, 32)])
def test_prompts_that_wait_for_memory_hold_up_no_other_tenants_requests(large_prompts, after_s):
    rig = Rig(decode=1, memory_bytes=memory_of(780), engine="server", lanes=1)
    (scheduler,) = rig.schedulers()
    fleet = replace(scheduler.config.fleet, objectives=Objectives(admission_wait_ms=60_000))
    scheduler.reconfigure(replace(fleet, tenants=(*fleet.tenants, Tenant(name="other"))))
    rig.ask(45_000, 5000, tenant="other", deadline_s=600)
    rig.run_for(12)
    large = [rig.ask(60_000, 5, deadline_s=600) for _ in range(large_prompts)]
    rig.run_for(after_s)
    small = [rig.ask(1000, 5, tenant="small", deadline_s=600) for _ in range(16)]
    rig.run_for(10)
    assert not any(client.outcome for client in large)
    assert {client.outcome for client in small} == {"length"}
