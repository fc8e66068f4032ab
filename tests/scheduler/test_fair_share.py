"""A tenant with no limits of its own floods the fleet, through a scheduler that the other tenant does not use."""

import pytest

from lanternfall.protocol.control import Summary
from lanternfall.protocol.serving import Offer, Urgency
from lanternfall.scheduler.admission.fair_share import QuotaStatus
from lanternfall_lab.emulation.events import Kill
from tests.scheduler.rig import Rig

FLOODS = {
    "long prompts": {"prompt": 20_000, "max_tokens": 2},
    "long prompts, hung up and resumed": {"prompt": 20_000, "max_tokens": 2, "reconnects_after_s": (0.3,)},
    "long replies": {"prompt": 20_000, "max_tokens": 600, "is_cached": True},
}


@pytest.mark.parametrize("flood", FLOODS.values(), ids=FLOODS)
def test_a_flood_leaves_the_other_tenant_its_first_tokens_on_time(flood):
    rig, flood = Rig(decode=2, regions=2, lanes=4), dict(flood)
    if flood.pop("is_cached", False):
        flood["prompt"] = rig.ask(flood["prompt"]).ask.prompt
    small, large = [], []
    for tick in range(120):
        if tick >= 30:
            large += [rig.ask(**flood, deadline_s=300) for _ in range(3 if flood["max_tokens"] == 2 else 20)]
        small.append(rig.ask(500, 2, tenant="small", region="r1"))
        rig.run_for(0.1)
    rig.run_for(1)
    assert rig.clients.breaches == []
    assert 20 < sum(client.accepted for client in large) < len(large)
    assert [n for n, c in enumerate(small) if not c.deliveries_s or c.deliveries_s[0] - c.sent_s > 0.62] == []


@pytest.mark.parametrize(
    ("has_rival", "pod_fails", "urgency"),
    [(True, False, Urgency.NEW), (True, True, Urgency.RECOVERY), (False, False, Urgency.RECOVERY)],
)
def test_hanging_up_does_not_put_a_request_ahead_of_another_tenants(has_rival, pod_fails, urgency):
    rig, offers = Rig(decode=1, regions=2), []
    if has_rival:
        rig.ask(100, tenant="small", region="r1")
    client = rig.ask(100, 200)
    rig.run_for(2.5)

    def watch(sender, to, message):
        if isinstance(message, Offer):
            offers.append(message)
        return message

    rig.tamper = watch
    if pod_fails:
        rig.faults.apply(Kill(role="decode", region="r0", for_s=60))
        rig.run_for(0.01)
        offers.clear()
    rig.clients.reconnect(client)
    rig.finish()
    assert (offers[0].urgency, client.outcome) == (urgency, "length")


def test_a_dominant_tenants_short_prefills_are_ordinary_work_until_they_alone_exceed_its_share():
    def standings(tokens, each_tick):
        rig = Rig(decode=2, regions=2, lanes=4)
        rig.ask(100, 2, tenant="small", region="r1")
        seen = set()
        for _ in range(80):
            for _ in range(each_tick):
                rig.ask(tokens, 2)
            rig.run_for(0.1)
            remote = rig.cluster.hosts["r1-scheduler-0"].node.pool.fair_share
            seen.add((remote.quota_status("large", prefill_s=0.1), remote.quota_status("large", prefill_s=2)))
        return seen

    within, dominant = QuotaStatus.WITHIN_SHARE, QuotaStatus.DOMINANT
    assert (within, dominant) in standings(20_000, 3) and (dominant, dominant) not in standings(20_000, 3)
    assert (dominant, dominant) in standings(4000, 10)


def test_a_scheduler_that_wakes_to_a_backlog_of_reports_finds_no_tenant_dominant():
    rig = Rig(decode=2, regions=2, lanes=4)
    frozen = rig.cluster.hosts["r0-scheduler-0"]
    frozen.pause()
    for _ in range(40):
        rig.ask(8000, 2, region="r1")
        rig.ask(100, 2, tenant="small", region="r1")
        rig.run_for(0.5)
    frozen.wake()
    rig.run_for(1.1)
    assert frozen.node.pool.fair_share.quota_status("large") is QuotaStatus.WITHIN_SHARE


def test_a_region_that_is_out_of_sight_counts_with_its_lanes_for_as_long_as_with_its_usage():
    rig = Rig(decode=1, regions=4, lanes=1)
    shared = rig.ask(20_000, 2, region="r1").ask.prompt
    fair_share = rig.cluster.hosts["r0-scheduler-0"].node.pool.fair_share
    seen = set()
    for second in range(90):
        if second == 15:
            rig.tamper = lambda _, to, m: None if type(m) is Summary and to == "r0-scheduler-0" else m
        rig.ask(100, 2, tenant="small", region="r1")
        for region in ("r1", "r2", "r3"):
            rig.ask(shared, 1000, region=region)
        rig.run_for(1)
        seen.add(fair_share.quota_status("large", prefill_s=0.1))
    assert not rig.cluster.hosts["r0-scheduler-0"].node.fleet_state.regions["r1"].pods
    assert fair_share._granted["large"].decode > 1  # More than all that is in sight.
    assert seen - {QuotaStatus.UNCONTESTED} == {QuotaStatus.WITHIN_SHARE}


def test_the_lanes_of_a_region_whose_pods_are_gone_do_not_count():
    rig = Rig(decode=1, regions=3, lanes=2)
    rig.faults.apply(Kill(role="decode", region="r1", for_s=60))
    rig.run_for(8)
    assert rig.cluster.hosts["r0-scheduler-0"].node.pool.fair_share._lanes == 4
