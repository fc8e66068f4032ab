"""Pods, schedulers, gates and controllers find each other, in virtual time."""

from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.protocol.members import AskMembers
from lanternfall.protocol.node import POD_ROLES, Member, StoreEntry, starting_nodes
from lanternfall.runtime.member_list import MemberList
from lanternfall.runtime.registry import registrar, roster, scope
from lanternfall.runtime.registry.roster import Roster, RosterCopy
from lanternfall_lab.sim.network import Mischief
from lanternfall_lab.sim.registry import RegistryCluster
from lanternfall_lab.studies.registry_storm import CountedRegistry
from tests.link.rig import two_regions

PAIR = two_regions(10, schedulers=6)
FLEET = replace(PAIR, cell_pods=4, regions=tuple(replace(each, decode_pods=10) for each in PAIR.regions))
FIRST_CELL = ("a-scheduler-0", "a-scheduler-3")


@pytest.fixture
def fleet():
    cluster = RegistryCluster(FLEET)
    cluster.run(5)
    assert not cluster.misinformed()
    return cluster


def take_for_large(monkeypatch):
    monkeypatch.setattr(scope, "_MANY_PODS", 0)
    monkeypatch.setattr(roster, "_PAGE", 8)
    monkeypatch.setattr(registrar, "_LONG_PAGE", 8)


def pods_of(fleet):
    return [host for host in fleet.hosts.values() if host.me.role in POD_ROLES]


def are_all_in_their_cells(fleet):
    return all(pod.scope.is_in_cell(fleet.hosts[pod.registry.registrar].me) for pod in pods_of(fleet))


def who_lists(fleet, name):
    return {each for each, host in fleet.hosts.items() if name in host.member_list.members}


def test_a_pod_lists_its_region_and_one_cell_of_the_other_and_stays_away_from_the_store(fleet):
    visits = fleet.visits
    fleet.run(60)
    listed = fleet.hosts["a-pod-1"].member_list.members
    assert {name for name in listed if name.startswith("b-pod")} == {f"b-pod-{n}" for n in (1, 4, 7, 10)}
    assert len(fleet.hosts["controller-0"].member_list.members) == len(fleet.hosts)
    assert are_all_in_their_cells(fleet) and fleet.visits == visits


def test_a_pod_that_joins_or_leaves_is_known_to_have_within_a_second(fleet):
    pod = fleet.start("a-pod-12", "decode", "a")
    while not pod.registry.registrar:
        fleet.run(0.05)
    fleet.run(1)
    assert not fleet.misinformed()
    pod.registry.leave()
    fleet.kill("a-pod-12")
    fleet.run(1)
    assert all("pod" in name for name in who_lists(fleet, "a-pod-12"))
    fleet.run(6)
    assert not fleet.misinformed()


def test_a_silent_pod_is_dropped_but_not_while_the_store_is_away_and_comes_back_when_it_wakes(fleet):
    listed_by = who_lists(fleet, "a-pod-0")
    fleet.has_store = False
    fleet.hosts["a-pod-0"].pause()
    fleet.run(60)
    assert who_lists(fleet, "a-pod-0") == listed_by
    fleet.has_store = True
    fleet.run(15)
    assert who_lists(fleet, "a-pod-0") == {"a-pod-0"}
    fleet.hosts["a-pod-0"].wake()
    fleet.run(2)
    assert not fleet.misinformed()


@pytest.mark.parametrize("size", ["fleet", "large"])
@pytest.mark.parametrize("has_store", [True, False])
@pytest.mark.parametrize("lost", [FIRST_CELL[:1], FIRST_CELL])
def test_no_pod_is_forgotten_in_its_region_or_by_a_controller_when_its_schedulers_die(
    request, size, lost, has_store
):
    fleet = request.getfixturevalue(size)
    fleet.has_store = has_store
    for name in lost:
        fleet.kill(name)
    concerned = {name for name in fleet.hosts if name.startswith(("a-", "controller"))}
    for _ in range(60):
        fleet.run(1)
        assert all(who_lists(fleet, f"a-pod-{n}") >= concerned for n in (0, 3, 6, 9))
    assert all(pod.registry.registrar.startswith(pod.me.region) for pod in pods_of(fleet))
    fleet.has_store = True
    for name in lost:
        fleet.start(name, "scheduler", "a")
    fleet.run(10)
    assert are_all_in_their_cells(fleet) and not fleet.misinformed()


def test_one_scheduler_of_each_cell_can_name_every_pod_even_those_of_a_cell_that_has_none(fleet):
    for name in FIRST_CELL:
        fleet.kill(name)
    fleet.run(10)
    named = {pod.name for n in (1, 2) for pod in fleet.hosts[f"a-scheduler-{n}"].registry.pods()}
    assert named == {f"a-pod-{n}" for n in range(12)}


@pytest.mark.parametrize("asker", ["a-pod-0", "a-scheduler-0"])
def test_the_address_of_a_pod_that_is_not_listed_is_found_without_the_store(fleet, asker):
    fleet.has_store = False
    assert asker not in who_lists(fleet, "b-pod-1")
    fleet.hosts[asker].registry.look_up("b-pod-1")
    fleet.run(0.1)
    assert fleet.hosts[asker].member_list.outsiders() == {"b-pod-1"}
    fleet.run(5)
    assert "a-pod-3" not in who_lists(fleet, "b-pod-1")


def test_a_pod_reads_and_writes_through_its_registrar_and_always_gets_one_answer(fleet):
    store, answers = fleet.hosts["a-pod-0"].registry, []
    for value in b"first", b"second":
        store.swap("key", value, 0, answers.append)
        fleet.run(1)
    store.read("key", answers.append)
    fleet.run(1)
    fleet.hosts[store.registrar].pause()
    store.read("key", answers.append)
    fleet.run(10)
    assert answers[0] and answers[1:] == [0, StoreEntry(b"first", answers[0]), None]


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("seed", range(10))
def test_every_list_comes_right_after_restarts_pauses_cuts_and_a_bad_network(seed, is_large, monkeypatch):
    if is_large:
        take_for_large(monkeypatch)
    fleet, rng, nodes = RegistryCluster(FLEET, seed), Random(seed), starting_nodes(FLEET)
    fleet.network.mischief = Mischief(rng, lost=0.1, late=0.1, repeated=0.1)
    for _ in range(80):
        name, role, region = rng.choice(nodes)
        if name in fleet.hosts and rng.random() < 0.3:
            fleet.hosts[name].pause()
            fleet.clock.call_at(fleet.clock.now_s + rng.uniform(0, 20), fleet.hosts[name].wake)
        elif name in fleet.hosts:
            fleet.kill(name)
        if name not in fleet.hosts and rng.random() < 0.6:
            fleet.start(name, role, region)
        fleet.has_store = rng.random() < 0.7
        fleet.network.cut = set(rng.sample([("a", "b"), ("b", "a")], rng.choice([0, 0, 1, 2])))
        fleet.run(rng.uniform(0.01, 3))
    fleet.network.mischief, fleet.network.cut, fleet.has_store = None, set(), True
    for name, role, region in nodes:
        if role == "scheduler" and name not in fleet.hosts:
            fleet.start(name, role, region)
    fleet.run(60)
    if is_large:  # A pod that has moved reads its whole list within 90 s. Nothing else may take longer.
        assert all("-pod-" in name for name in fleet.misinformed()) and are_all_in_their_cells(fleet)
        fleet.run(60)
    assert not fleet.misinformed() and are_all_in_their_cells(fleet)


def test_a_copy_that_is_far_behind_a_large_roster_ends_up_equal_to_it():
    me, rng = Member("me", "link", "a", 1), Random(0)
    roster, member_list = Roster(rng), MemberList(me, (), lambda member: 0.0)
    copy = RosterCopy(member_list, "scheduler")
    for step in range(20_000):
        pod = Member(f"pod-{rng.randrange(3000)}", "decode", "a", 1)
        roster.note(pod, rng.choice(["joined", "left", "expired"]))
        if step % 700 == 0:
            copy.take(roster.page_after(copy.cursor, True), 0)
    while copy.take(roster.page_after(copy.cursor, True), 0):
        pass
    member_list.settle(100)
    assert member_list.members == roster.members | {"me": me}


def test_look_ups_do_not_keep_a_dead_scheduler_listed(fleet):
    fleet.kill(dead := FIRST_CELL[0])
    for _ in range(600):
        fleet.run(0.1)
        for host in fleet.hosts.values():
            if host.me.role == "scheduler" and dead not in host.member_list.members:
                host.registry.look_up(dead)  # As when a recorder sends it a heartbeat.
    assert not who_lists(fleet, dead)


@pytest.fixture
def large(monkeypatch):
    take_for_large(monkeypatch)
    cluster = CountedRegistry(FLEET)
    cluster.run(30)
    assert not cluster.misinformed()
    cluster.reset_counts()
    return cluster


def test_pods_of_a_large_fleet_that_move_do_not_read_the_list_again_at_once(large):
    stalled = large.hosts[large.hosts["a-pod-0"].registry.registrar]
    stalled.pause()
    large.run(8)
    stalled.wake()
    large.run(20)
    assert large.hosts["a-pod-0"].registry.registrar not in ("", stalled.me.name)
    assert large.told_to_pods == 0 and not large.misinformed()
    large.run(90)
    assert large.told_to_pods >= len(large.hosts["a-pod-0"].member_list.members)


def test_a_scheduler_that_was_slow_sends_a_long_page_once_however_often_it_was_asked(large):
    pod = large.hosts["a-pod-0"]
    (slow := large.hosts[pod.registry.registrar]).pause()
    pod.registry._copy.move_to(AskMembers(0, 0))
    large.run(4)
    slow.wake()
    large.run(3)
    assert large.told_to_pods == len(pod.member_list.members)


def test_pods_of_a_large_fleet_stay_with_a_registrar_that_loses_the_store_briefly(large):
    host = large.hosts[before := large.hosts["a-pod-0"].registry.registrar]
    for _ in range(300):
        host.has_store = False
        large.run(0.1)
        assert large.hosts["a-pod-0"].registry.registrar == before or large.clock.now_s > 40
    assert large.hosts["a-pod-0"].registry.registrar != before


def test_a_pod_of_a_large_fleet_learns_what_it_missed_while_its_registrar_lacked_the_store(large):
    host, poll = large.hosts[large.hosts["a-pod-0"].registry.registrar], large._poll
    large._poll = lambda each: each is host or poll(each)
    large.run(2)
    host.has_store = False
    large.start("b-link-7", "link", "b")
    large.run(25)
    assert "b-link-7" in large.hosts["a-pod-0"].member_list.members


def test_a_pod_of_a_large_fleet_that_moves_after_a_long_silence_reads_the_list_at_once(large):
    (pod := large.hosts["a-pod-0"]).pause()
    large.kill(pod.registry.registrar)
    large.start("b-link-7", "link", "b")
    large.run(40)
    pod.wake()
    large.run(15)
    assert "b-link-7" in pod.member_list.members


def test_many_schedulers_with_few_pods_do_not_all_keep_asking_each_other():
    pair = two_regions(10, schedulers=60)
    cluster = CountedRegistry(pair)
    cluster.run(10)
    cluster.reset_counts()
    cluster.run(30)
    assert not cluster.misinformed()
    assert cluster.messages["AskMembers"] / 30 / 120 < 7  # A second, by each. It was 40.


def test_a_large_fleets_schedulers_hear_of_each_new_pod_within_a_second(large, monkeypatch):
    monkeypatch.setattr(registrar, "_NEWS_PER_TICK", 1)
    lists = [large.hosts[f"a-scheduler-{number}"].member_list for number in range(6)]
    pods = []
    for number in range(12, 60, 3):
        pods.append(large.start(f"a-pod-{number}", "decode", "a"))
        registered = [pod.me.name for pod in pods if pod.registry.registrar]
        large.run(1)
        assert all(each.sources_of(name) for each in lists for name in registered)
    assert len(registered) > 10
