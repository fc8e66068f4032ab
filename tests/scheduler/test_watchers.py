"""One scheduler of a cell hears its pods for the others, and its loss costs them nothing but that saving."""

from collections import Counter
from math import inf

import pytest

from lanternfall.protocol.cells import RelayedReports, ReportVia
from lanternfall.protocol.control import Status
from lanternfall.protocol.sizing import Usage
from lanternfall_lab.emulation.events import Kill, Pause
from tests.known_issues import known_issue
from tests.scheduler.rig import Rig, pod_of, stall_s
from tests.scheduler.test_pod_health import stutter
from tests.scheduler.test_several_cells import SERVER, messages, next_turn, scheduler, seen_by

PODS = [f"r0-pod-{n}" for n in range(6)]
WATCHER, NEXT, FOLLOWER = (f"r0-scheduler-{n}" for n in range(3))


def cell():
    return Rig(decode=len(PODS), schedulers=3, cell_pods=6, **SERVER)


def hearers(rig):
    """Counts the pods that report to each scheduler."""
    pairs = {(sender, to) for sender, to, each in messages(rig, 1.1) if type(each) in (Status, Usage)}
    return Counter(to for _, to in pairs)


def cut_off(rig, name, others):
    for other in others:
        rig.faults.cut(name, other, inf)
        rig.faults.cut(other, name, inf)


WATCHER_FAULTS = {
    "killed": lambda rig: rig.faults.strike(WATCHER, Kill(for_s=inf)),
    "vanished": lambda rig: rig.cluster.kill(WATCHER, silently=True),
    "frozen": lambda rig: rig.faults.strike(WATCHER, Pause(for_s=inf)),
    "cut off from its pods": lambda rig: cut_off(rig, WATCHER, PODS),
    "cut off from its followers": lambda rig: cut_off(rig, WATCHER, [NEXT, FOLLOWER]),
}


def test_pods_report_to_one_scheduler_and_every_scheduler_knows_their_loads_and_keys():
    rig = cell()
    assert hearers(rig) == {WATCHER: 6}
    first = rig.ask(20_000, scheduler=NEXT)
    rig.finish()
    rig.run_for(1)
    second = rig.ask(next_turn(first), scheduler=FOLLOWER)
    rig.finish()
    assert second.cached_tokens > 19_800
    rig.run_for(100)
    assert {(len(seen_by(node)), node.counters.suspicions) for node in rig.schedulers()} == {(6, 0)}
    assert rig.sent["Resync"] == 0
    follower = scheduler(rig, 2)
    assert follower.io.now_s() - follower.heard_of_s(follower.members["r0-pod-0"]) < 1.3


def test_no_watcher_of_a_cell_with_many_schedulers_relays_to_more_than_a_dozen():
    rig = Rig(decode=len(PODS), schedulers=48, cell_pods=6, **SERVER)
    rig.run_for(10)
    pairs = {(sender, to) for sender, to, each in messages(rig, 1.1) if type(each) is RelayedReports}
    followers = Counter(sender for sender, _ in pairs)
    assert sorted(followers.values()) == [11] * 4
    assert hearers(rig) == dict.fromkeys(followers, 6)
    assert {len(seen_by(node)) for node in rig.schedulers()} == {6}


@pytest.mark.parametrize("idle_s", [0, 10])
@pytest.mark.parametrize("fault", WATCHER_FAULTS)
def test_no_follower_loses_a_pod_or_a_key_with_its_watcher_and_the_next_takes_over(fault, idle_s):
    rig = cell()
    rig.run_for(idle_s)
    rig.ask(20_000, 300, scheduler=FOLLOWER)
    rig.run_for(1)
    WATCHER_FAULTS[fault](rig)
    for _ in range(200):
        rig.run_for(0.05)
        assert [len(seen_by(scheduler(rig, number))) for number in (1, 2)] == [6, 6]
    assert (scheduler(rig, 2).counters.failovers, rig.sent["Resync"]) == (0, 0)
    assert hearers(rig)[FOLLOWER] == 0


def test_a_watcher_that_comes_back_takes_over_again():
    rig = cell()
    rig.faults.strike(WATCHER, Kill(for_s=10))
    rig.run_for(25)
    assert hearers(rig) == {WATCHER: 6}


def pause_after(fault, seed, *, relays):
    rig = Rig(decode=24, schedulers=3, cell_pods=144 if relays else 1000, seed=seed, **SERVER)
    client = rig.ask(500, 100, scheduler=FOLLOWER)
    rig.run_for(1 + 0.05 * seed)
    fault(rig, pod_of(client))
    rig.finish()
    return stall_s(client)


@pytest.mark.parametrize(
    ("fault", "longer_s"),
    [
        (lambda rig, pod: rig.cluster.kill(pod), 0.02),
        (lambda rig, pod: rig.cluster.kill(pod, silently=True), 0.02),
        (lambda rig, pod: [rig.cluster.kill(name, silently=True) for name in (pod, WATCHER)], 0.08),
    ],
    ids=["killed", "vanished", "vanished with the watcher"],
)
def test_a_followers_stream_pauses_about_as_long_as_if_it_heard_the_pods_itself(fault, longer_s):
    with_relay, without = (
        [pause_after(fault, seed, relays=each) for seed in range(4)] for each in (True, False)
    )
    assert max(with_relay) < max(without) + longer_s


def cut_from_follower(rig, pod):
    rig.faults.cut(pod, FOLLOWER, inf)


def test_a_relay_does_not_lengthen_the_longest_pause_when_a_pod_is_cut_off_from_the_follower_alone():
    with_relay, without = (
        [pause_after(cut_from_follower, seed, relays=each) for seed in range(12)] for each in (True, False)
    )
    assert max(with_relay) < max(without) + 0.02
    assert all(one < other + 0.17 for one, other in zip(with_relay, without, strict=True))


@known_issue
def test_nor_does_it_lengthen_any_one_of_those_pauses():
    for seed in range(12):
        with_relay, without = (pause_after(cut_from_follower, seed, relays=each) for each in (True, False))
        assert with_relay < without + 0.02


def test_a_follower_that_only_the_watcher_reaches_gives_up_every_pod():
    rig = cell()
    rig.ask(500, 300, scheduler=FOLLOWER)
    rig.run_for(1)
    cut_off(rig, FOLLOWER, PODS)
    rig.run_for(1.8)
    assert seen_by(scheduler(rig, 2)) == set()


def test_a_follower_ejects_a_stuttering_pod_and_blames_none_for_a_stuttering_watcher():
    rig = cell()
    for _ in range(12):
        rig.ask(500, 600, scheduler=FOLLOWER)
    stutter(rig, [WATCHER], 12)
    counters = scheduler(rig, 2).counters
    assert (counters.suspicions, counters.ejections) == (0, 0)
    rig.run_for(6)
    client = rig.ask(500, 600, scheduler=FOLLOWER)
    rig.run_for(1)
    stutter(rig, [pod_of(client)], 2.4)
    assert counters.ejections == 1


@pytest.mark.parametrize("old", [WATCHER, FOLLOWER, "r0-pod-1"])
@pytest.mark.parametrize("silently", [False, True])
def test_a_node_that_is_rolled_back_to_a_release_without_watchers_hears_and_is_heard(old, silently):
    rig = cell()
    member = rig.cluster.hosts[old].me
    rig.cluster.kill(old, silently=silently)
    rig.tamper = lambda sender, to, message: (
        None if old in (sender, to) and type(message) in (RelayedReports, ReportVia) else message
    )
    rig.world.boot(old, member.role, member.region)
    rig.run_for(3)
    for _ in range(80):
        rig.run_for(0.5)
        assert [len(seen_by(node)) for node in rig.schedulers()] == [6] * 3


def test_a_follower_that_wakes_to_a_backlog_asks_a_doubtful_pod_once_and_misses_no_keys():
    rig = cell()
    rig.ask(500, 600, scheduler=NEXT)
    busy = scheduler(rig, 2).fleet_state.pods["r0-pod-0"]
    rig.faults.strike(FOLLOWER, Pause(for_s=2.5))
    busy.is_deaf = True
    sent = [each for sender, _, each in messages(rig, 3) if sender == FOLLOWER]
    assert sum(type(each) is ReportVia and not each.watcher for each in sent) == 1
    assert rig.sent["Resync"] == 0
