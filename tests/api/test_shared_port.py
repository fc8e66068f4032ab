"""While two processes serve one scheduler's port, a tenant's limits at that scheduler cover both."""

import asyncio
import tempfile

import pytest

from lanternfall.api.tenants import port_usage
from lanternfall.api.tenants.port_usage import PortUsage
from tests.api.rig import completion, eventually, tenant
from tests.api.test_quotas import begun, finish


@pytest.fixture
def memory(monkeypatch):
    monkeypatch.setattr(port_usage, "_MARK_LASTS_S", 30.0)
    with tempfile.TemporaryFile() as file:
        yield file.fileno()


@pytest.fixture
async def both(rig, memory):
    sites = await rig.start(stepping=True), await rig.start("b", stepping=True)
    for site in sites:
        site.api_server.port_usage.share(memory)
    return sites


@pytest.mark.parametrize("key", ["narrow", "slow"])
async def test_a_burst_at_both_gets_one_limit(both, key):
    heard = await asyncio.gather(*(site.open(completion(), key) for site in both * 2))
    assert sorted(each.response.status_code for each in heard) == [200, 429, 429, 429]


async def test_resumes_at_both_take_turns(rig, both):
    third, event_ids = await rig.start("c", stepping=True), []
    for _ in both:
        heard = await begun(third, "narrow")
        event_ids.append(heard.marks[-1][0])
        await heard.response.aclose()
        await eventually(lambda: not third.api_server.streams.open)
    streams = [await begun(both[0], "narrow")]
    for site, event_id in zip(both, event_ids, strict=True):
        streams.append(await site.open(completion(), "narrow", last_event_id=event_id))
    for _ in streams:
        await eventually(lambda: any(site.core.jobs for site in both))
        (site,) = [site for site in both for _ in site.core.jobs]
        finish(site)
    assert [(await each.until()).ending for each in streams] == ["length"] * 3


@pytest.mark.parametrize("was_resumed", [False, True])
async def test_a_resume_does_not_wait_for_its_own_connection_to_the_other(both, was_resumed):
    heard = first = await begun(both[0], "narrow")
    if was_resumed:
        await both[0].publish(tenants=(tenant("narrow", max_streams=2),))
        heard = await begun(both[0], "narrow", last_event_id=first.marks[-1][0])
        await eventually(lambda: both[0].core.last.resume)
        await first.response.aclose()
        await eventually(lambda: len(both[0].api_server.streams.open) == 1)
    resume = await both[1].open(completion(), "narrow", last_event_id=heard.marks[-1][0])
    await eventually(lambda: both[1].core.jobs)
    finish(both[1])
    assert (await resume.until()).ending == "length"


async def test_a_process_that_stops_running_holds_no_place(rig, both, monkeypatch):
    heard = await begun(both[0], "narrow")
    monkeypatch.setattr(both[0].api_server.port_usage, "publish", lambda *_: None)
    monkeypatch.setattr(port_usage, "_MARK_LASTS_S", 0.5)
    rig.kill(both[0])
    both[1].core.stepping = False
    assert (await both[1].run(completion(), "narrow", last_event_id=heard.marks[-1][0])).ending == "length"


def test_a_table_that_is_used_again_starts_empty_and_keeps_tenants_apart(memory):
    first = PortUsage()
    first.share(memory)
    for _ in range(20):
        first.mark()
        (other := PortUsage()).share(memory)
        other.publish("ada", 1, 0.0)
    assert first.streams_elsewhere("ada") == port_usage._TABLES - 1
    for number in range(5000):
        other.publish(f"tenant-{number}", number, 0.0)
    assert [first.streams_elsewhere(f"tenant-{number}") for number in range(5000)] == list(range(5000))


async def test_a_resume_at_the_limit_takes_the_place_of_its_connection_to_the_other(both):
    first = await begun(both[0], "narrow")
    resume = await both[1].open(completion(), "narrow", last_event_id=first.marks[-1][0])
    await eventually(lambda: both[1].core.jobs and not both[0].core.jobs)
    finish(both[1])
    assert [(await each.until()).ending for each in (first, resume)] == ["superseded", "length"]


async def test_within_the_limit_a_request_keeps_its_connections_to_both(both):
    for site in both:
        await site.publish(tenants=(tenant("narrow", max_streams=2),))
    first = await begun(both[0], "narrow")
    resume = await both[1].open(completion(), "narrow", last_event_id=first.marks[-1][0])
    await eventually(lambda: both[1].core.jobs)
    for site in both:
        site.api_server.streams.limits.end_superseded()
    for site in both:
        finish(site)
    assert [(await each.until()).ending for each in (first, resume)] == ["length"] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a paused process looks like a dead one")
async def test_a_process_that_wakes_leaves_its_tenant_within_the_limit(both, monkeypatch):
    streams = [await begun(both[0], "narrow")]
    with monkeypatch.context() as paused:
        paused.setattr(port_usage, "_MARK_LASTS_S", 0.0)
        streams.append(await both[1].open(completion(), "narrow"))
    for site in both:
        site.api_server.streams.limits.end_superseded()
    assert sum(len(site.core.jobs) for site in both) == 1
