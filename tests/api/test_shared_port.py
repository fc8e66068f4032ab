"""While two processes serve one scheduler's port, a tenant's limits at that scheduler cover both."""

import asyncio
import socket
import tempfile

import pytest

from lanternfall.api.tenants import port_usage
from lanternfall.api.tenants.port_usage import PortUsage
from tests.api.rig import completion, eventually, expected, tenant
from tests.api.test_quotas import BODY, begun, finish, head, hung_up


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


async def test_a_process_that_wakes_leaves_its_tenant_within_the_limit(both, monkeypatch):
    streams = [await begun(both[0], "narrow")]
    with monkeypatch.context() as paused:
        paused.setattr(port_usage, "_MARK_LASTS_S", 0.0)
        streams.append(await both[1].open(completion(), "narrow"))
    for site in both:
        site.api_server.streams.limits.end_superseded()
    assert sum(len(site.core.jobs) for site in both) == 1


@pytest.mark.parametrize("is_streamed", [True, False])
async def test_a_stream_that_cannot_be_resumed_then_waits_and_loses_nothing(both, monkeypatch, is_streamed):
    old = await begun(both[0], "narrow")
    with monkeypatch.context() as paused:
        paused.setattr(both[0].api_server.port_usage, "mark", lambda: None)
        both[0].api_server.port_usage._cells[both[0].api_server.port_usage._own] -= 60
        new = asyncio.create_task(both[1].open(completion(stream=is_streamed), "narrow", x_resumable="0"))
        await eventually(lambda: both[1].core.jobs and both[1].core.last.client.accepted)
    stream = both[1].core.last.client
    await eventually(lambda: stream.is_held)
    finish(both[1])
    assert not (stream.sse_encoder.position or stream.closed)
    finish(both[0])
    assert (await old.until()).ending == "length"
    new = await new
    tokens = (await new.until()).tokens if is_streamed else new.response.json()["choices"][0]["token_ids"]
    assert tokens == expected([1, 2, 3], 20)


@pytest.mark.parametrize("late_site", [0, 1], ids=["at the same process", "at the other"])
async def test_a_try_that_was_given_up_and_arrives_late_does_not_end_the_live_stream(both, late_site):
    event_id = await hung_up(both[0])
    live = await begun(both[0], "narrow", last_event_id=event_id, x_sent_before="1")
    await eventually(lambda: both[0].core.jobs)
    late = await begun(both[late_site], "narrow", last_event_id=event_id)
    await late.until(lambda heard: b"keep-alive" in heard.raw)
    assert sum(len(site.core.jobs) for site in both) == 1
    finish(both[0])
    assert (await live.until()).ending == "length"


async def test_the_next_try_takes_the_place_of_the_live_one_and_not_of_one_that_waits(both):
    site, event_id = both[0], await hung_up(both[0])
    tries = []
    for number in "102":
        tries.append(await begun(site, "narrow", last_event_id=event_id, x_sent_before=number))
    assert (await tries[0].until()).ending == "superseded"
    await eventually(lambda: site.core.jobs)
    assert [request.client.parsed.tries_before for request in site.core.jobs] == [2]


async def test_an_uncounted_try_whose_client_has_left_ends_nothing(both):
    site, event_id = both[0], await hung_up(both[0])
    live = await begun(site, "narrow", last_event_id=event_id)
    with socket.create_connection(("127.0.0.1", int(site.url.rpartition(":")[2]))) as late:
        late.sendall(head(key="narrow", length=len(BODY), more=f"Last-Event-ID: {event_id}\r\n") + BODY)
        late.shutdown(socket.SHUT_WR)
        assert await asyncio.to_thread(late.recv, 100)
    finish(site)
    assert (await live.until()).ending == "length"
