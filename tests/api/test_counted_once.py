"""The metrics count a request's ending once, however many connections it has."""

import pytest

from lanternfall.protocol.reply import Ending
from tests.api.rig import completion, eventually
from tests.api.test_outcomes import begun, hang_up

pytestmark = pytest.mark.virtual_time


async def counted(*sites):
    for site in sites:
        await site.counted()
    figures = [site.api_server._metrics.of_all_models() for site in sites]
    return sorted(reason for each in figures for reason in (each.completed + each.unfinished).elements())


async def resume(site, heard):
    resumed = await site.open(completion(), last_event_id=heard.marks[-1][0])
    await eventually(lambda: site.core.jobs and not site.core.last.client.is_held)
    return resumed


async def test_a_request_that_is_left_and_resumed_until_it_completes_is_not_unfinished(rig):
    first, second = await rig.start("a", stepping=True), await rig.start("b", stepping=True)
    await hang_up(first, heard := await begun(first, 5))
    await hang_up(second, await resume(second, heard))
    second.core.stepping = False
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    assert await counted(first, second) == ["length"]


async def test_a_request_that_fails_on_every_connection_is_counted_once(rig):
    first, second = await rig.start("a", stepping=True), await rig.start("b", stepping=True)
    await hang_up(first, heard := await begun(first, 5))
    for site in second, first, second:
        resumed = await resume(site, heard)
        site.core.end(site.core.last, Ending.DEADLINE)
        await resumed.until()
    assert await counted(first, second) == ["deadline_exceeded"]


async def test_a_request_that_nobody_resumes_is_counted_once_its_deadline_has_passed(rig):
    site = await rig.start(stepping=True)
    heard = await begun(site, 5)
    site.core.last.deadline_s = 0
    await hang_up(site, heard)
    await eventually(lambda: site.api_server._metrics.of_all_models().unfinished.total())
    assert await counted(site) == ["client_disconnected"]


@pytest.mark.parametrize("again_at", "abc")
async def test_a_reply_that_is_fetched_again_after_its_first_scheduler_restarts_is_counted_once(
    rig, again_at
):
    first, second, third = await rig.start("a", stepping=True), await rig.start("b"), await rig.start("c")
    await hang_up(first, heard := await begun(first, 5))
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    await second.counted()
    rig.kill(first)
    sites = {"a": await rig.start("a"), "b": second, "c": third}
    await sites[again_at].run(completion(), last_event_id=heard.marks[-1][0])
    assert await counted(*sites.values()) == ["length"]
