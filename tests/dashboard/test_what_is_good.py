"""The share of good requests, from the snapshots of a whole scheduler in virtual time."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.api.observe.stats import StatsSnapshot
from lanternfall.config.objectives import Objectives
from lanternfall.dashboard.rates import RateWindow, figures, tenant_figures
from lanternfall.runtime.tls import key_for
from lanternfall_lab.fuzz.api.world import TENANTS, World
from tests.api.test_across_regions import client_of, read, world_of
from tests.known_issues import known_issue

SCHEDULER = "east-scheduler-0"


async def glance(world, window, scheduler=SCHEDULER):
    call = world.call(scheduler, "POST /admin/glance", {}, {"regions": []}, key_for("operator", b"secret"))
    window.add(msgspec.convert(await call.json(), StatsSnapshot))


def test_a_long_reply_whose_first_token_was_late_is_never_shown_as_good():
    async def story(world):
        window, shown = RateWindow(), set()
        await glance(world, window)
        reading = asyncio.create_task(read(client := client_of(world, 1000), SCHEDULER))
        for _ in range(35):
            await asyncio.sleep(1)
            await glance(world, window)
            shown.add(figures([window]).good_fraction)
        await reading
        return client.ending, shown

    objectives = Objectives(ttft_base_ms=1, ttft_prefill_factor=0, admission_wait_ms=5000)
    world = World(0, replace(world_of(east=1).fleet, objectives=objectives))
    assert world.run(story) == ("completed", {None, 0})


def test_a_request_from_outside_its_tenants_geography_is_shown_as_refused():
    async def story(world):
        await glance(world, window := RateWindow())
        await read(client_of(world), SCHEDULER)
        await asyncio.sleep(1)
        await glance(world, window)
        return figures([window]), tenant_figures([window])[0]

    fleet = world_of(east=1, west=1).fleet
    regions = tuple(replace(region, geo=region.name) for region in fleet.regions)
    tenants = tuple(replace(tenant, geos=("west",)) for tenant in TENANTS)
    overall, tenant = World(0, replace(fleet, regions=regions, tenants=tenants)).run(story)
    assert overall.good_fraction == 0 and overall.refused_per_s == overall.offered_per_s > 0
    assert tenant.geos == ("west",) and tenant.refused_per_s > 0


@pytest.mark.parametrize("resumes_at", [None, pytest.param("east-scheduler-1", marks=known_issue)])
def test_nor_is_one_that_is_then_resumed_at_another_scheduler(resumes_at):
    async def story(world):
        await glance(world, window := RateWindow(), last := resumes_at or SCHEDULER)
        await read(client := client_of(world), SCHEDULER, for_s=1 if resumes_at else None)
        if resumes_at:
            world.kill(SCHEDULER)
            await world.restart(SCHEDULER)
            await read(client, resumes_at, client.events[-1])
        await asyncio.sleep(120)  # Until its first scheduler has been given up.
        await glance(world, window, last)
        return client.ending, figures([window]).good_fraction

    objectives = Objectives(ttft_base_ms=1, ttft_prefill_factor=0, admission_wait_ms=5000)
    assert World(0, replace(world_of(east=2).fleet, objectives=objectives)).run(story) == ("completed", 0)
