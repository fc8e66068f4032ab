"""What schedulers tell each other of tenants, through each region's aggregator."""

from collections import Counter

import msgspec
import pytest

from lanternfall.protocol.tenants import FleetUsage, RegionUsage, SchedulerUsage
from lanternfall.scheduler.admission.token_buckets import BUCKET_S
from lanternfall_lab.emulation.events import Kill
from tests.scheduler.rig import Rig

LIMIT = "large", "", 60_000


def test_a_scheduler_sends_one_small_report_a_second_however_many_tenants_ask():
    def count(sender, to, message):
        if isinstance(message, SchedulerUsage | RegionUsage | FleetUsage):
            sent[type(message)] += 1
            sizes.append(len(msgspec.msgpack.encode(message)))
        return message

    rig, sent, sizes = Rig(regions=2, schedulers=6), Counter(), []
    rig.run_for(3)
    rig.tamper = count
    for number in range(2000):
        rig.ask(50, 2, tenant=f"team-{number}")
        rig.run_for(0.005)
    assert sent == {SchedulerUsage: 100, FleetUsage: 100, RegionUsage: 20}
    assert max(sizes) < 1000


def test_a_region_whose_schedulers_all_restart_learns_the_buckets_levels_from_another():
    rig = Rig(regions=2, schedulers=2, decode=1)
    rig.run_for(5)
    rig.schedulers()[0].token_buckets.spend(LIMIT, 60_000)
    rig.run_for(4)
    rig.faults.apply(Kill(role="scheduler", region="r1", count=2, for_s=1))
    rig.run_for(8)
    assert [each.token_buckets.used_s(LIMIT) for each in rig.schedulers()] == pytest.approx([48] * 4, abs=3)


def test_it_asks_for_them_until_they_come_and_then_no_more():
    def lose_three(sender, to, message):
        if isinstance(message, RegionUsage) and message.used_s and sender.startswith("r0"):
            sent.append(message)
            return message if len(sent) > 3 else None
        return message

    rig, sent = Rig(regions=2, schedulers=2, decode=1), []
    rig.run_for(5)
    rig.schedulers()[0].token_buckets.spend(LIMIT, 60_000)
    rig.run_for(4)
    rig.tamper = lose_three
    rig.faults.apply(Kill(role="scheduler", region="r1", count=2, for_s=1))
    rig.run_for(20)
    assert [each.token_buckets.used_s(LIMIT) for each in rig.schedulers()] == pytest.approx([36] * 4, abs=3)
    assert len(sent) <= 6


def test_tokens_that_a_new_region_hears_of_as_a_level_and_then_as_spending_count_once():
    rig = Rig(regions=3, decode=1)
    new = rig.schedulers()[0]
    new.on_message(
        "r1-scheduler-0", RegionUsage("r1", "r1-scheduler-0", {}, {}, {LIMIT: 30.0}, has_levels=True)
    )
    rig.run_for(1)
    new.on_message("r2-scheduler-0", RegionUsage("r2", "r2-scheduler-0", {}, {LIMIT: 30.0}))
    rig.run_for(4)
    assert new.token_buckets.used_s(LIMIT) == pytest.approx(25, abs=1.1)


@pytest.mark.parametrize("fault", ["none", "killed", "frozen"])
def test_a_tenant_that_asks_everywhere_for_five_times_its_limit_gets_its_limit(fault):
    rig, tokens, lost = Rig(regions=3, schedulers=4, decode=1), 0, None
    for tick in range(1250):  # Five minutes.
        if tick == 500 and fault != "none":
            lost = rig.schedulers()[0].admission.exchange.aggregator()
            rig.cluster.kill(lost) if fault == "killed" else rig.cluster.hosts[lost].pause()
        for scheduler in rig.schedulers():
            if scheduler.io.me.name != lost and scheduler.token_buckets.used_s(LIMIT) <= BUCKET_S - 0.1:
                scheduler.token_buckets.spend(LIMIT, 100)
                tokens += 100
        rig.run_for(0.24)
    assert tokens == pytest.approx(6 * 60_000, rel=0.04)  # Its bucket was whole at the start.


@pytest.mark.parametrize("number", range(3))
def test_every_scheduler_hears_of_a_prompt_that_was_given_back(number):
    rig = Rig(regions=2, schedulers=3, decode=1)
    rig.run_for(5)
    buckets = [scheduler.token_buckets for scheduler in rig.schedulers()]
    buckets[number].spend(LIMIT, 50_000)
    rig.run_for(4)
    assert min(each.used_s(LIMIT) for each in buckets) > 40
    buckets[number].spend(LIMIT, -50_000)
    rig.run_for(4)
    assert [each.used_s(LIMIT) for each in buckets] == [0] * 6


@pytest.mark.parametrize("fault", ["none", "killed", "frozen", "reports lost"])
@pytest.mark.parametrize("after_s", [0.3, 5])
def test_a_scheduler_never_forgets_what_it_admitted_and_the_others_learn_of_it(fault, after_s):
    rig = Rig(schedulers=3, decode=1)
    rig.run_for(5)
    aggregator = rig.schedulers()[0].admission.exchange.aggregator()
    host = rig.cluster.hosts[aggregator]
    other, own = (each.token_buckets for each in rig.schedulers() if each.io.me.name != aggregator)
    own.spend(LIMIT, 15_000)
    rig.run_for(3)
    if fault == "reports lost":
        rig.tamper = lambda sender, to, message: None if isinstance(message, SchedulerUsage) else message
    elif fault != "none":
        rig.cluster.kill(aggregator) if fault == "killed" else host.pause()
    rig.run_for(after_s)
    own.spend(LIMIT, 45_000)
    for tick in range(1, 200):
        if tick == 60:
            rig.tamper = lambda sender, to, message: message
            host.wake()
        rig.run_for(0.05)
        assert own.used_s(LIMIT) == pytest.approx(57 - after_s - tick / 20, abs=1.1)
    assert other.used_s(LIMIT) == pytest.approx(own.used_s(LIMIT), abs=0.1)
