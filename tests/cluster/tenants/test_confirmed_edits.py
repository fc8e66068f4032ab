"""What a command has confirmed stays true, whichever schedulers were paused, cut off or replaced."""

import asyncio
from contextlib import suppress
from itertools import takewhile
from random import Random

import pytest

from lanternfall.cluster.key_checkers import expected_schedulers, without_earlier_ups
from lanternfall.config.errors import InputError, NotDone
from lanternfall.config.settings import startup_digest
from lanternfall.protocol.node import Member
from lanternfall.runtime.members import MemberRecord
from lanternfall_lab.fuzz.api.world import STORE
from tests.api.rig import tenant
from tests.cluster.tenants.rig import FLEET, TenantWorld, edit
from tests.cluster.tenants.test_tenant_ids import bob

ALL, NONE = [True] * 3, [False] * 3


def limits_in(world):
    return {world.nodes[name].tenants.in_force["ada"].max_streams for name in world.schedulers}


def test_a_scheduler_that_wakes_with_old_edits_undoes_no_later_one(tmp_path):
    async def story(world):
        async def with_first_frozen(earlier, later):
            world.before_call = lambda url, name: name == "tenants/edit" and first.pause()
            await world.make(earlier)
            await world.make(later)
            first.wake()
            await asyncio.sleep(5)

        first = world.host(world.schedulers[0])
        await world.make(edit("add", "acme", "old"))
        await with_first_frozen(edit("set", "ada", max_streams="100"), edit("set", "ada", max_streams="1"))
        await with_first_frozen(edit("revoke", "acme"), edit("add-key", "acme", "new"))
        assert (limits_in(world), await world.takers("new")) == ({1}, ALL)

    TenantWorld(tmp_path).run(story)


@pytest.mark.parametrize("keys", [(), ("new",)], ids=["all", "one"])
@pytest.mark.parametrize("name", ["bob", "acme"], ids=["published", "added"])
def test_a_key_is_revoked_though_the_first_scheduler_has_not_heard_of_it(name, keys, tmp_path):
    async def story(world):
        await world.make(edit("add", "acme", "old"))
        world.hidden = world.far_side = {world.schedulers[0]}
        if name == "bob":
            world.publish_tenants(tenant("ada"), bob("bob", "new"))
        else:
            await world.make(edit("add-key", "acme", "new"))
        await asyncio.sleep(3)
        assert await world.takers("new") == [False, True, True]
        world.hidden = set()
        assert not (await world.make(edit("revoke", name, *keys))).unconfirmed
        assert await world.takers("new") == NONE
        world.far_side = set()
        await asyncio.sleep(5)
        assert await world.takers("new") == NONE

    TenantWorld(tmp_path).run(story)


@pytest.mark.parametrize(("silent", "error"), [(0, InputError), (1, NotDone)])
def test_without_the_store_a_key_is_called_unknown_only_if_every_scheduler_says_so(silent, error, tmp_path):
    async def story(world):
        world.is_store_away, world.hidden = True, set(world.schedulers[:silent])
        with pytest.raises(error, match="has no key"):
            await world.make(edit("revoke", "bob", "unheard"))

    TenantWorld(tmp_path).run(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it must serve on, and can hear of nothing")
def test_a_scheduler_that_nobody_reaches_refuses_a_revoked_key(tmp_path):
    async def story(world):
        world.hidden = world.far_side = {world.schedulers[0]}
        await world.make(edit("revoke", "bob"))
        await asyncio.sleep(5)
        assert await world.takers("bob") == NONE

    TenantWorld(tmp_path).run(story)


LISTED = {  # The fleet counts three.
    "one with a name of its own is cut off": ("a b c d:expired", "a b c d"),
    "one has stopped in good order": ("a b c d:left", "a b c"),
    "one that the fleet counts has no record": ("here-scheduler-0 a", "here-scheduler-0 a here-scheduler-1"),
    "two processes share a port": ("a b c interim1-c:expired", "a b c"),
}


@pytest.mark.parametrize(("listed", "expected"), LISTED.values(), ids=LISTED)
def test_every_scheduler_that_may_be_serving_must_confirm(listed, expected):
    rows = (each.partition(":") for each in listed.split())
    records = [
        MemberRecord(Member(name, "scheduler", "here", 1), state or "joined") for name, _, state in rows
    ]
    assert list(expected_schedulers(FLEET, records)) == expected.split()


def test_a_scheduler_that_died_with_an_earlier_up_is_not_waited_for():
    digests = {
        "here-scheduler-0": "old",
        "here-scheduler-3": "old",
        "here-scheduler-4": startup_digest(FLEET),
        "guest": "old",
    }
    members = [Member(name, "scheduler", "here", 1, fleet_digest=each) for name, each in digests.items()]
    kept = without_earlier_ups(FLEET, [MemberRecord(member, "expired") for member in members])
    assert digests.keys() - {record.member.name for record in kept} == {"here-scheduler-3"}


@pytest.mark.parametrize("seed", range(8))
def test_random_edits_and_publications_under_random_faults(seed, tmp_path):
    rng, given, revoked, possible_limits = Random(seed), {"bob": ["bob"], "acme": ["acme"]}, set(), {None}

    def fault(world):
        name, kind = rng.choice(world.schedulers), rng.randrange(4)
        if kind == 0:
            world.far_side = set(rng.sample([*world.schedulers, STORE], rng.randrange(1, 3)))
        elif kind == 1:
            world.far_side = set()
        elif kind == 2:
            world.host(name).pause()
            asyncio.get_running_loop().call_later(rng.uniform(0, 30), world.host(name).wake)
        else:
            world.kill(name)
            world.emulation.boot(name, "scheduler", "here")

    async def command(world, step):
        name, kind = rng.choice(list(given)), rng.randrange(4)
        if kind == 0 and name == "bob":
            world.publish_tenants(tenant("ada"), bob(*given[name], f"key-{step}"))
            await asyncio.sleep(2)
            if world.publication in world.saved_publications.values():  # Otherwise it is still under way.
                given[name].append(f"key-{step}")
        elif kind == 0:
            await world.make(edit("add-key", name, f"key-{step}"))
            given[name].append(f"key-{step}")
        elif kind == 1:
            possible_limits.add(step)
            await world.make(edit("set", "ada", max_streams=str(step)))
            possible_limits.intersection_update({step})
        else:
            keys = [rng.choice(given[name][-2:])] if kind == 2 else []
            if not (await world.make(edit("revoke", name, *keys))).unconfirmed:
                revoked.update(keys or given[name])

    async def story(world):
        await world.make(edit("add", "acme", "acme"))
        world.before_call = lambda url, name: (
            rng.random() < (0.3 if name == "tenants/edit" else 0.02) and fault(world)
        )
        for step in takewhile(lambda step: step < 50 or not revoked, range(1, 500)):
            with suppress(NotDone, InputError):
                await command(world, step)
            for name in [name for name in world.schedulers if world.host(name).running]:
                assert not [key for key in sorted(revoked) if await world.takes(name, key)]
        world.far_side = set()
        await asyncio.sleep(40)
        assert revoked and [await world.takers(key) for key in sorted(revoked)] == [NONE] * len(revoked)
        assert len(limits_in(world)) == 1 and limits_in(world) <= possible_limits

    TenantWorld(tmp_path, seed).run(story)
