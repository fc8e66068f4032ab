"""A pod reads its cloud's notice. Every test that connects is given the address of a stand-in on loopback."""

import asyncio
import random
import sys
from contextlib import asynccontextmanager
from itertools import accumulate
from types import SimpleNamespace

import pytest

from lanternfall.config.errors import InputError
from lanternfall.providers import notices
from lanternfall.providers.notices import NoticeSource, follow_notices, notice_source
from lanternfall_lab.emulation import fake_vllm
from lanternfall_lab.emulation.fake_metadata import metadata_service
from tests.api.rig import eventually
from tests.cluster import live
from tests.engine.vllm.sizing import SCHEDULER, sized_site
from tests.engine.vllm.test_sized_engines import PROFILE

CLOUDS = pytest.mark.parametrize(("cloud", "notice_s"), [("aws", 120), ("gcp", 30), ("azure", 45)])
NO_YEAR = '{"EventType": "Preempt", "Resources": ["own"], "NotBefore": "1 May 99999999999 18:29:47 GMT"}'
BROKEN = [(500, ""), (200, "<html>"), (200, "{}"), (200, ""), (302, "")]
BROKEN += [(200, '{"x":' + "[" * 100_000), (200, f'{{"Events": [{NO_YEAR}]}}')]


@asynccontextmanager
async def following(cloud, monkeypatch, note_missing=bool):
    monkeypatch.setattr(notices, "POLL_S", 0.01)
    with metadata_service() as service:
        orders = []
        task = asyncio.create_task(
            follow_notices(NoticeSource(cloud, service.url), orders.append, note_missing)
        )

        async def poll():
            enough = service.polls + 3
            await eventually(lambda: service.polls >= enough)

        yield service, orders, poll
        task.cancel()
        await asyncio.wait([task])


@CLOUDS
@pytest.mark.parametrize("ahead_s", [0, -3600])
async def test_a_notice_gives_its_deadline_whatever_this_machines_clock_says(
    cloud, notice_s, ahead_s, monkeypatch
):
    async with following(cloud, monkeypatch) as (service, orders, poll):
        service.ahead_s = ahead_s
        await poll()
        assert not orders  # On Azure a neighbour is being preempted, and this machine frozen.
        service.token = "the first has expired"
        service.give_notice(notice_s)
        await poll()
        assert notice_s - 10 < orders[0] <= notice_s


@CLOUDS
@pytest.mark.parametrize("answer", BROKEN, ids=lambda answer: str(answer)[:30])
async def test_a_broken_service_is_no_notice_and_is_asked_again(cloud, notice_s, answer, monkeypatch, caplog):
    async with following(cloud, monkeypatch) as (service, orders, poll):
        service.broken = answer
        await poll()
        assert not orders and caplog.text.count("cannot read notices") == 1
        service.broken = None
        service.give_notice(notice_s)
        await poll()
        assert orders


@CLOUDS
async def test_a_service_that_keeps_failing_is_reported_until_it_answers(cloud, notice_s, monkeypatch):
    missing = []
    async with following(cloud, monkeypatch, missing.append) as (service, _, _):
        service.broken = 500, ""
        await eventually(lambda: True in missing)
        assert missing.index(True) >= 4
        service.broken = None
        await eventually(lambda: not missing[-1])


@CLOUDS
async def test_a_page_in_place_of_a_token_or_a_name_is_not_kept(cloud, notice_s, monkeypatch, caplog):
    async with following(cloud, monkeypatch) as (service, orders, _):
        service.answer = lambda *request: (200, "<html>\n<p>Starting</p>")
        await eventually(lambda: "cannot read notices" in caplog.text)
        del service.answer
        service.give_notice(notice_s)
        await eventually(lambda: orders)


@pytest.mark.parametrize("cloud", ["aws", "azure"])
@pytest.mark.parametrize("within_s", [-86_400, 86_400])
async def test_a_time_that_is_long_past_or_far_off_is_no_notice_and_hides_none(cloud, within_s, monkeypatch):
    async with following(cloud, monkeypatch) as (service, orders, poll):
        service.give_notice(within_s)
        await poll()
        assert not orders
        service.give_notice(-5)
        await poll()
        assert orders == [0]


@pytest.mark.parametrize("odd", [{"EventType": "Reboot", "Resources": ["neighbour"], "NotBefore": None}, {}])
async def test_an_odd_event_on_azure_does_not_hide_a_notice(odd, monkeypatch):
    async with following("azure", monkeypatch) as (service, orders, poll):
        service.events.append(odd)
        service.give_notice(30)
        await poll()
        assert orders


async def test_a_notice_on_gcp_may_be_as_old_as_the_last_answer_without_one(monkeypatch):
    async with following("gcp", monkeypatch) as (service, orders, poll):
        await poll()
        service.broken = (503, "")
        await poll()
        service.give_notice(30)
        await asyncio.sleep(0.5)
        service.broken = None
        await poll()
        assert orders[0] < 29.5


async def test_only_a_nearer_end_is_passed_on_again(monkeypatch):
    async with following("azure", monkeypatch) as (service, orders, poll):
        monkeypatch.setattr(notices, "POLL_S", 0.6)  # Its slack must cover the rounding of `Date`.
        for within_s in (600, 30):
            service.give_notice(within_s)
            await poll()
        assert [round(each / 30) for each in orders] == [20, 1]


def test_nothing_is_read_unless_a_cloud_is_named():
    assert notice_source("", "") is None
    for cloud, url in ("", "http://127.0.0.1:1"), ("ibm", ""), ("aws", "127.0.0.1"), ("aws", "http://[:x"):
        with pytest.raises(InputError, match="--notices"):
            notice_source(cloud, url)


@pytest.mark.live
def test_a_notice_drains_a_real_pod_whose_streams_all_complete(tmp_path):
    with metadata_service() as service:
        env = {"ENGINE_COMMAND": f"{sys.executable} {fake_vllm.__file__}"}
        env |= {"LANTERNFALL_NOTICES": "aws", "LANTERNFALL_NOTICES_URL": service.url}
        with sized_site(tmp_path, PROFILE, 2, env, max_pods=1) as site:
            live.eventually(lambda: site.cluster.get(SCHEDULER, "/health").is_success, 90)
            (pod,) = site.engines()
            log = site.run_dir / pod / "logs" / f"{pod}.log"
            with site.load(3, 100, 150):
                live.eventually(lambda: site.replies)
                service.give_notice(120)
                live.eventually(lambda: '"drained"' in log.read_text())
                service.gone_at = None  # Its successor shares the stand-in.
    assert {len(reply.tokens) for _, reply in site.replies} == {150}
    assert '"jobs_left":0' in log.read_text().replace(" ", "")


async def test_eight_pods_of_one_machine_all_get_answers_within_azures_limit_on_polls(monkeypatch):
    pods, polls, pauses_s = 8, 60, []

    async def sleep(seconds):
        pauses_s.append(seconds)
        if len(pauses_s) == pods * polls:
            raise EOFError

    monkeypatch.setattr(notices, "asyncio", SimpleNamespace(sleep=sleep))
    monkeypatch.setattr(random, "uniform", random.Random(1).uniform)
    with metadata_service() as service, pytest.raises(EOFError):
        await follow_notices(NoticeSource("azure", service.url), print, bool)
    times = [(at_s, pod) for pod in range(pods) for at_s in accumulate(pauses_s[pod::pods], initial=pod / 9)]
    answered = []
    for at_s, pod in sorted(times):
        if sum(at_s - 1 < earlier_s - 1e-6 for earlier_s, _ in answered) < 5:
            answered.append((at_s, pod))
    for start_s in range(0, 50, 10):
        assert len({pod for at_s, pod in answered if start_s <= at_s < start_s + 10}) == pods
    assert sum(pauses_s) / len(pauses_s) == pytest.approx(notices.POLL_S, rel=0.05)
