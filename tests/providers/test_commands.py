"""The provider that runs an operator's commands, through failed commands, lost writes and changes of leader."""

import asyncio
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lanternfall.config.loader import load_fleet, problems
from lanternfall.controller.telemetry import Silence
from lanternfall.protocol.node import Member, StoreEntry
from lanternfall.protocol.sizing import LaunchOrder
from lanternfall.providers import commands
from lanternfall.providers.commands import CommandProvider, Commands
from lanternfall.providers.desired import DesiredEngines, Timeouts
from tests.known_issues import failing

FLEET = load_fleet("laptop")
FLEET = replace(FLEET, regions=tuple(replace(region, max_pods=2) for region in FLEET.regions))
POD, OTHER, THIRD = (
    LaunchOrder(f"us-east-pod-{number}", "us-east", "decode", spot=True) for number in range(3)
)


class World:
    """A store, a clock, a membership, and the commands that have been run."""

    def __init__(self, folder):
        self.folder, self.now, self.entry = folder, 1000.0, StoreEntry(b"", 0)
        self.members = {"neighbour": Member("neighbour", "scheduler", "us-east", 1)}
        self.healthy, self.loses_answers, self.providers = set(), False, []
        self.wall_ahead_s, self.published, self.silence = 0.0, set(FLEET.region_named), Silence.GONE
        (folder / "ran").touch()

    def read(self, key, then):
        then(self.entry)

    def swap(self, key, value, revision, then):
        if is_current := revision == self.entry.revision:
            self.entry = StoreEntry(value, revision + 1)
        then(None if self.loses_answers else is_current and self.entry.revision)

    def controller(self, start="true", stop="true", state=None, **settings):
        noted = {
            name: f"echo {name} $LANTERNFALL_POD >> ran; {then}"
            for name, then in (("start", start), ("stop", stop))
        }
        io = SimpleNamespace(
            store=self,
            now_s=lambda: self.now,
            me=Member("controller", "controller", "us-east", len(self.providers) + 1),
        )
        node = SimpleNamespace(io=io, members=self.members, config=SimpleNamespace(fleet=FLEET))
        node.silence_of = lambda name: self.silence if "neighbour" in self.members else Silence.MAY_SERVE
        made = CommandProvider(
            Commands(**noted, **settings),
            self.folder,
            {},
            None,
            lambda _: asyncio.sleep(0, self.published),
            node,
            state,
        )
        made._healthy = lambda members: asyncio.sleep(0, {each.name for each in members} & self.healthy)
        self.providers.append(made)
        return made

    async def rounds(self, made, term=1, launch=(), terminate=(), after_s=0.0, count=3):
        """Gives the last listing, if any came."""
        listings = []
        self.now += after_s
        for _ in range(count):
            made.ask_listing(term, listings.append)
            await made._round
            await asyncio.gather(*made._running.values())
            for act in (
                *(partial(made.launch, term, o) for o in launch),
                *(partial(made.terminate, term, o.name) for o in terminate),
            ):
                act()
        return listings[-1] if listings else None

    def boot(self, order):
        self.members[order.name] = Member(order.name, order.role, order.region, 1)
        self.healthy.add(order.name)

    def ran(self):
        return [line.replace("us-east-pod-", "") for line in (self.folder / "ran").read_text().splitlines()]


@pytest.fixture
def world(tmp_path, monkeypatch):
    made = World(tmp_path)
    monkeypatch.setattr(commands, "time", SimpleNamespace(time=lambda: made.now + made.wall_ahead_s))
    monkeypatch.setattr(commands, "RETRY_STOP_S", 0)
    return made


def states(listing):
    return [instance.state for instance in listing.instances]


async def test_a_pod_that_is_overdue_asks_for_a_stand_in_and_is_still_taken_if_it_comes(world):
    leader = world.controller()
    await world.rounds(leader, launch=[POD, OTHER])
    world.members[OTHER.name] = Member(OTHER.name, "decode", "us-east", 1)  # Its engine is loading.
    assert states(await world.rounds(leader, after_s=2 * FLEET.boot_s - 1)) == ["booting", "booting"]
    assert states(await world.rounds(leader, after_s=2)) == ["noticed", "booting"]
    world.boot(POD)
    assert states(await world.rounds(leader)) == ["running", "booting"]
    assert sorted(world.ran()) == ["start 0", "start 1"]


async def test_a_second_lost_boot_gets_a_stand_in_once_a_later_pod_has_joined(world):
    leader = world.controller()
    leader._node.config.fleet = replace(FLEET, regions=tuple(replace(r, max_pods=9) for r in FLEET.regions))
    await world.rounds(leader, launch=[POD])
    await world.rounds(leader, launch=[OTHER], after_s=2 * FLEET.boot_s + 1)
    world.boot(OTHER)
    await world.rounds(leader, launch=[THIRD])
    assert states(await world.rounds(leader, after_s=2 * FLEET.boot_s + 1)) == [
        "noticed",
        "running",
        "noticed",
    ]


def test_thousands_of_orders_are_started_a_few_at_a_time():
    fleet = replace(FLEET, regions=tuple(replace(region, max_pods=9000) for region in FLEET.regions))
    desired = DesiredEngines()
    for number in range(8640):
        desired.launch(replace(POD, name=f"us-east-pod-{number}"), 0.0)
    for rounds in (1, 2):
        desired.begin_starts(fleet, 1, Timeouts(300, 900), 0.0)
        assert len(desired.due_to_start(1)) == 100 * rounds


async def test_a_repeated_order_starts_one_engine_which_runs_only_once_its_pod_is_healthy(world):
    leader = world.controller()
    await world.rounds(leader, launch=[POD])
    world.members[POD.name] = Member(POD.name, "decode", "us-east", 1)
    assert states(await world.rounds(leader, launch=[POD])) == ["booting"]
    world.boot(POD)
    assert states(await world.rounds(leader)) == ["running"]
    listing = await world.rounds(leader, launch=[POD], terminate=[POD], count=5)
    assert (states(listing), listing.endings, world.ran()) == ([], {POD.name: "ended"}, ["start 0", "stop 0"])


async def test_no_command_runs_on_a_write_that_was_not_confirmed_and_none_is_forgotten(world):
    leader = world.controller()
    await world.rounds(leader, launch=[POD], count=1)
    world.loses_answers = True
    assert not await world.rounds(leader, count=1) and not world.ran()
    world.loses_answers = False
    await world.rounds(leader)
    assert world.ran() == ["start 0"]


async def test_a_deposed_leader_starts_and_stops_nothing(world):
    old, new = world.controller(), world.controller()
    await world.rounds(old, launch=[POD])
    await world.rounds(new, term=2)
    listing = await world.rounds(old, launch=[OTHER], terminate=[POD])
    assert (listing.term, world.ran()) == (2, ["start 0"])


async def test_a_start_that_its_leader_did_not_see_end_is_not_repeated_and_is_stopped_if_no_pod_comes(world):
    old, new = world.controller(), world.controller(timeout_s=300, boot_timeout_s=900)
    await world.rounds(old, launch=[POD], count=2)
    await world.rounds(new, term=2, count=1)
    assert states(await world.rounds(new, term=2, launch=[POD], after_s=1100)) == ["noticed"]
    listing = await world.rounds(new, term=2, after_s=101)
    assert (listing.endings, world.ran()) == ({POD.name: "boot-failure"}, ["start 0", "stop 0"])


async def test_a_pod_that_turns_up_after_it_was_stopped_is_stopped_again(world):
    leader = world.controller()
    await world.rounds(leader, launch=[POD])
    await world.rounds(leader, terminate=[POD], count=4)
    world.boot(POD)
    assert states(await world.rounds(leader, after_s=61)) == []
    assert world.ran() == ["start 0", "stop 0", "stop 0"]


@pytest.mark.parametrize(
    ("start", "ending", "trouble"),
    [
        ("exit 1", "boot-failure", "exited with 1"),
        ("exit 75", "stock-out", "exited with 75"),
        ("sleep 60", "boot-failure", "did not finish"),
    ],
)
async def test_a_start_that_fails_is_cleaned_up_after_and_shown(world, start, ending, trouble):
    leader = world.controller(start, timeout_s=0.5 if "sleep" in start else 60)
    listing = await world.rounds(leader, launch=[POD], count=4)
    assert (listing.endings, world.ran()) == ({POD.name: ending}, ["start 0", "stop 0"])
    assert f"The start command for {POD.name} {trouble}" in listing.troubles


async def test_starts_that_keep_failing_are_tried_ever_more_seldom(world):
    leader = world.controller("exit 1")
    await world.rounds(leader, launch=[POD], count=4)
    await world.rounds(leader, launch=[OTHER], after_s=4)
    assert "start 1" not in world.ran()
    await world.rounds(leader, after_s=2)
    await world.rounds(leader, launch=[THIRD], after_s=6)
    assert "start 1" in world.ran() and "start 2" not in world.ran()


async def test_a_stop_is_repeated_until_it_works_and_until_then_its_engine_counts_against_the_quota(world):
    leader = world.controller(stop="test -e mended")
    await world.rounds(leader, launch=[POD, OTHER])
    await world.rounds(leader, launch=[THIRD], terminate=[POD], count=4)
    assert world.ran().count("stop 0") > 1 and "start 2" not in world.ran()
    (world.folder / "mended").touch()
    assert not (await world.rounds(leader)).troubles and world.ran()[-1] == "start 2"


async def test_a_pod_that_has_gone_is_given_up_but_not_one_whose_whole_region_is_cut_off(world):
    leader = world.controller()
    await world.rounds(leader, launch=[POD])
    world.boot(POD)
    await world.rounds(leader)
    neighbour = world.members["neighbour"]
    world.members.clear()
    await world.rounds(leader)
    assert states(await world.rounds(leader, after_s=600)) == ["running"]
    world.members["neighbour"] = neighbour
    assert states(await world.rounds(leader)) == ["running"]
    assert (await world.rounds(leader, after_s=11)).endings == {POD.name: "preempted"}
    assert world.ran() == ["start 0", "stop 0"]


@pytest.mark.parametrize("silence", [Silence.MAY_SERVE, Silence.LIKELY_GONE])
async def test_a_pod_that_may_be_serving_is_not_stopped_for_being_out_of_the_membership(world, silence):
    leader = world.controller()
    await world.rounds(leader, launch=[POD])
    world.boot(POD)
    await world.rounds(leader)
    del world.members[POD.name]
    world.silence = silence
    await world.rounds(leader)
    state = (
        "running" if silence is Silence.MAY_SERVE else "noticed"
    )  # One that is probably gone gets a stand-in.
    for after_s in (11, 589):
        assert (states(await world.rounds(leader, after_s=after_s)), world.ran()) == ([state], ["start 0"])
    world.boot(POD)
    assert states(await world.rounds(leader)) == ["running"]


async def test_a_boot_has_not_failed_just_because_its_region_cannot_be_heard(world):
    leader = world.controller()
    await world.rounds(leader, launch=[POD])
    world.members.clear()
    assert states(await world.rounds(leader, after_s=2000)) == ["booting"]


@pytest.mark.parametrize("is_published", [True, False])
async def test_the_engines_of_a_removed_region_are_stopped_but_not_those_of_a_new_one(world, is_published):
    await world.rounds(world.controller(), launch=[POD])
    world.boot(POD)
    await world.rounds(world.providers[0])
    world.members.clear()
    leader = world.controller()
    leader._node.config.fleet = replace(FLEET, regions=FLEET.regions[1:])
    if not is_published:
        world.published.remove("us-east")
    await world.rounds(leader, term=2)
    assert ("stop 0" in world.ran()) != is_published


@pytest.mark.parametrize("term", [1, 2])
async def test_a_fast_wall_clock_fails_no_boot(world, term):
    await world.rounds(world.controller(), launch=[POD])
    world.wall_ahead_s = 3600
    leader = world.providers[0] if term == 1 else world.controller()
    assert states(await world.rounds(leader, term)) == ["booting"]


async def test_a_failure_under_a_fast_wall_clock_delays_the_next_start_no_more_than_usual(world):
    world.wall_ahead_s = 3600
    await world.rounds(world.controller("exit 1"), launch=[POD], count=4)
    world.wall_ahead_s, leader = 0, world.controller()
    await world.rounds(leader, term=2, launch=[OTHER])
    await world.rounds(leader, term=2, after_s=6)
    assert "start 1" in world.ran()


async def test_pods_are_found_again_if_the_store_loses_the_book_but_those_started_by_hand_are_left_alone(
    world,
):
    world.boot(POD)
    world.boot(replace(POD, name="by-hand"))
    listing = await world.rounds(world.controller())
    assert ([each.order.name for each in listing.instances], world.ran()) == ([POD.name], [])


@pytest.mark.parametrize("rounds_before_backup", [0, 1, 2, 3])
@pytest.mark.parametrize("has_booted", [False, True])
async def test_a_restored_store_does_not_make_a_controller_start_a_name_again(
    world, rounds_before_backup, has_booted
):
    leader = world.controller()
    await world.rounds(leader, launch=[POD], count=rounds_before_backup)
    backup = world.entry
    await world.rounds(leader, launch=[POD], count=4)
    if has_booted:
        world.boot(POD)
        await world.rounds(leader)
    world.entry = backup
    listing = await world.rounds(leader, term=2, launch=[POD])
    assert (states(listing), world.ran()) == (["running" if has_booted else "booting"], ["start 0"])


@pytest.mark.parametrize("is_stopped", [False, True])
async def test_a_controller_keeps_what_a_leader_of_a_lower_term_did_in_a_restored_store(world, is_stopped):
    old, new = world.controller(), world.controller()
    await world.rounds(old, count=1)
    backup, world.entry = world.entry, StoreEntry(world.entry.value, 100)
    await world.rounds(old, term=5)
    world.entry = backup
    await world.rounds(new, term=2, launch=[POD])
    await world.rounds(new, term=2, terminate=[POD] * is_stopped)
    assert states(await world.rounds(old, term=6, launch=[POD])) == ["booting"] * (not is_stopped)
    assert world.ran() == ["start 0"] + ["stop 0"] * is_stopped


async def test_a_controller_prefers_what_a_later_leader_wrote_to_a_restored_store(world):
    old, new = world.controller(), world.controller()
    await world.rounds(old, count=1)
    backup, world.entry = world.entry, StoreEntry(world.entry.value, 100)
    await world.rounds(old)
    world.entry = backup
    await world.rounds(new, term=2, launch=[POD])
    assert states(await world.rounds(old, term=3)) == ["booting"]


@pytest.mark.parametrize("knows_by", ["its pod", "its disk", failing("nothing")])
async def test_a_new_controller_does_not_start_a_pod_that_a_restored_store_has_as_ordered(world, knows_by):
    state = world.folder if knows_by == "its disk" else None
    old = world.controller(start="test $LANTERNFALL_POD != us-east-pod-1", state=state)
    await world.rounds(old, launch=[OTHER], count=4)
    await world.rounds(old, launch=[POD])  # It waits, since the last start failed.
    backup = world.entry
    await world.rounds(old, after_s=6)
    if knows_by == "its pod":
        world.boot(POD)
    world.entry = backup
    await world.rounds(new := world.controller(state=state), term=2)
    await world.rounds(new, term=2, after_s=6)
    assert world.ran().count("start 0") == 1


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_stopped", [False, True])
async def test_nor_one_that_is_later_than_the_backup_of_a_store_that_is_numbered_anew(
    world, restarts, is_stopped
):
    leader = world.controller(state=world.folder)
    await world.rounds(leader, launch=[POD])
    backup = world.entry
    await world.rounds(leader, launch=[OTHER])
    await world.rounds(leader, terminate=[OTHER] * is_stopped)
    world.entry = StoreEntry(backup.value, 10**12)
    leader = world.controller(state=world.folder) if restarts else leader
    listing = await world.rounds(leader, term=2, launch=[OTHER])
    assert states(listing) == ["booting"] * (2 - is_stopped)
    assert world.ran() == ["start 0", "start 1"] + ["stop 1"] * is_stopped


@pytest.mark.parametrize("copy", ["old", "damaged"])
async def test_a_controllers_copy_brings_back_no_pod_that_another_has_since_ended(world, monkeypatch, copy):
    monkeypatch.setattr("lanternfall.providers.desired._KEPT_ENDINGS", 1)
    await world.rounds(world.controller(state=world.folder), launch=[POD, OTHER])
    for order in POD, OTHER:
        await world.rounds(world.controller(), term=2, terminate=[order])
    if copy == "damaged":
        (world.folder / "engines.json").write_bytes(b'{"term": 1, "rent')
    assert states(await world.rounds(world.controller(state=world.folder), term=3)) == []


async def test_a_machine_that_never_joins_frees_its_place_in_a_full_region_but_slower_boots_still_end(world):
    leader, wait_s = world.controller(), max(2 * FLEET.boot_s, 60) + 1
    await world.rounds(leader, launch=[POD])
    await world.rounds(leader, after_s=wait_s)
    world.boot(POD)
    await world.rounds(leader, launch=[OTHER])
    assert states(await world.rounds(leader, after_s=2 * wait_s - 1)) == ["running", "noticed"]
    assert states(await world.rounds(leader, after_s=2)) == ["running"] and world.ran()[-1] == "stop 1"
    await world.rounds(leader, launch=[THIRD])
    assert states(await world.rounds(leader, after_s=899)) == ["running", "noticed"]


def test_a_fleet_that_rents_engines_needs_a_controller_and_no_prefill_pod_that_could_not_hand_off():
    said = list(problems(replace(load_fleet("laptop"), rents_engines=True, controllers=0)))
    assert "no prefill pods without" in said[0] and "`controllers` must be 1" in said[-1]


async def test_machines_that_all_boot_slowly_get_no_chain_of_stand_ins(world):
    leader, wait_s = world.controller(), 2 * FLEET.boot_s + 1
    await world.rounds(leader, launch=[POD])
    assert states(await world.rounds(leader, launch=[OTHER], after_s=wait_s)) == ["noticed", "booting"]
    assert states(await world.rounds(leader, after_s=wait_s)) == ["noticed", "booting"]
    world.boot(POD)
    assert states(await world.rounds(leader)) == ["running", "noticed"]
