"""An added key works, and a revoked one never does again, whatever becomes of the store or a disk."""

import asyncio
import sqlite3
from contextlib import suppress
from itertools import takewhile
from random import Random

import pytest

from lanternfall.cluster.handover import interim_name
from lanternfall.cluster.tenants.copy import DiskCopy
from lanternfall.config.errors import InputError, NotDone
from lanternfall.config.tenant_records import decode_record
from lanternfall.protocol.tenants import AskTenants
from lanternfall_lab.fuzz.api.world import STORE
from tests.cluster.tenants.rig import TenantWorld, edit

ALL, NONE = [True] * 3, [False] * 3


def crowd(count):
    return [edit("add", f"team-{number}", f"key-{number}") for number in range(count)]


def silence_peers(world):
    for name in world.schedulers:
        world.nodes[name].handlers[AskTenants] = lambda *_: None


@pytest.mark.parametrize("source", ["store", "peers"])
def test_schedulers_that_the_command_cannot_reach_hear_of_a_revocation_within_three_seconds(source, tmp_path):
    async def story(world):
        await world.make(edit("add", "acme", "new"))
        assert await world.takers("new") == ALL
        world.hidden, world.is_store_away = set(world.schedulers[1:]), source == "peers"
        if source == "store":
            silence_peers(world)
        done = await world.make(edit("revoke", "acme", "new"), edit("remove", "bob"))
        assert (done.unconfirmed, done.is_stored) == (world.hidden, source == "store")
        await asyncio.sleep(3)
        assert [await world.takers(key) for key in ("ada", "bob", "new")] == [ALL, NONE, NONE]
        world.is_store_away = False
        await asyncio.sleep(3)
        assert decode_record(world.stored.entries["acme"].value).revoked

    TenantWorld(tmp_path).run(story)


def test_a_new_tenant_is_stored_once(tmp_path):
    async def story(world):
        await world.make(*crowd(5))
        await asyncio.sleep(10)
        revisions = sorted(entry.revision for entry in world.stored.entries.values())
        assert revisions == [1, 2, 3, 4, 5]

    TenantWorld(tmp_path).run(story)


@pytest.mark.parametrize("reaches_interim", [False, True])
def test_both_processes_at_one_port_refuse_a_key_though_the_command_reaches_one(reaches_interim, tmp_path):
    async def story(world):
        pair = [world.schedulers[1], interim_name(world.schedulers[1], 1)]
        world.emulation.boot(pair[1], "scheduler", "here")
        await asyncio.sleep(10)
        assert await world.takers("bob") == [True] * 4
        world.is_store_away = True
        silence_peers(world)
        world.hidden = {pair[not reaches_interim]}
        await world.make(edit("revoke", "bob", "bob"))
        assert await world.takers("bob") == [False] * 4

    TenantWorld(tmp_path).run(story)


def test_a_port_is_unconfirmed_while_one_of_its_two_processes_has_not_heard(tmp_path):
    async def story(world):
        holder, interim = world.schedulers[1], interim_name(world.schedulers[1], 1)
        world.emulation.boot(interim, "scheduler", "here")
        await asyncio.sleep(10)
        world.hidden = world.far_side = {interim}
        assert holder in (await world.make(edit("revoke", "bob", "bob"))).unconfirmed

    TenantWorld(tmp_path).run(story)


def test_no_tenant_is_added_while_the_store_is_away(tmp_path):
    async def story(world):
        world.is_store_away = True
        with pytest.raises(NotDone, match="no majority"):
            await world.make(edit("add", "acme", "new"))
        assert await world.takers("new") == NONE

    TenantWorld(tmp_path).run(story)


def test_of_two_who_add_one_name_at_once_only_one_gets_it(tmp_path):
    async def story(world):
        async def add(scheduler):
            client = world.operator()
            client._in_turn = [scheduler]
            with suppress(InputError):
                return [name async for name in client.edit([edit("add", "acme", scheduler)])]

        outcomes = await asyncio.gather(*map(add, world.schedulers))
        assert outcomes.count(["acme"]) == 1
        assert [await world.takers(key) for key in world.schedulers] == [
            ALL if each else NONE for each in outcomes
        ]

    TenantWorld(tmp_path).run(story)


def test_neither_one_change_nor_a_new_connection_reads_the_other_tenants_again(tmp_path):
    async def story(world):
        await world.make(*crowd(600))
        await asyncio.sleep(3)
        world.stored.reads = 0
        world.stored.connection.count += 1
        await asyncio.sleep(3)
        await world.make(edit("revoke", "team-7"))
        await asyncio.sleep(3)
        assert world.stored.reads == 3
        assert len(await world.operator().tenants()) == 602

    TenantWorld(tmp_path).run(story)


@pytest.mark.parametrize("renumbered", [True, False])
def test_a_restored_store_is_given_back_what_it_lost(renumbered, tmp_path):
    async def story(world):
        await world.make(edit("add", "acme", "old"))
        backup = dict(world.stored.entries)
        await world.make(edit("revoke", "acme", "old"), edit("add", "later", "new"))
        await asyncio.sleep(2)
        latest = {name: entry.value for name, entry in world.stored.entries.items()}
        world.stored.restore(backup, renumbered=renumbered)
        await asyncio.sleep(3)
        assert [await world.takers(key) for key in ("old", "new")] == [NONE, ALL]
        assert {name: entry.value for name, entry in world.stored.entries.items()} == latest

    TenantWorld(tmp_path).run(story)


@pytest.mark.parametrize("disk", ["whole", "empty", "damaged", "full"])
def test_a_scheduler_that_restarts_alone_serves_from_a_whole_copy_and_otherwise_waits(
    disk, tmp_path, monkeypatch
):
    def refuse(*_):
        raise sqlite3.OperationalError("database or disk is full")

    async def story(world):
        await world.make(*crowd(1500))  # More than one answer from a peer holds.
        with monkeypatch.context() as patch:
            if disk == "full":
                patch.setattr(DiskCopy, "write", refuse)
            assert len((await world.make(edit("revoke", "bob"))).unsaved) == 3 * (disk == "full")
            world.kill(name := world.schedulers[0])
        path = world.copy_of(name).path
        if disk == "empty":
            path.unlink()
        elif disk == "damaged":
            path.write_bytes(path.read_bytes().replace(b"revoked", b"revokes"))
        world.far_side, world.is_store_away = {name}, True
        restart = asyncio.create_task(world.restart(name))
        await asyncio.sleep(20)
        assert restart.done() == (disk == "whole")
        if disk != "whole":
            world.far_side = set()
            await asyncio.wait_for(restart, 20)
        assert [await world.takes(name, key) for key in ("ada", "bob", "key-1499")] == [True, False, True]
        assert len(world.nodes[name].tenants.in_force) == 1502

    TenantWorld(tmp_path).run(story)


def test_another_clusters_copy_is_not_believed(tmp_path):
    DiskCopy(path := tmp_path / "copy.sqlite", b"of a trial").write({"tester": b"{}"})
    assert [DiskCopy(path, secret).read() for secret in (b"of a trial", b"ours")] == [[b"{}"], None]


@pytest.mark.parametrize("seed", range(12))
def test_random_commands_under_random_faults(seed, tmp_path):
    """The store and the first scheduler's disk may lose anything. The other two disks keep what they have saved."""
    rng, backups, working, revoked_at = Random(seed), [{}], {"bob": "bob"}, {}
    names = ["bob", "x", "y", "z"]

    def fault(world):
        name, kind = rng.choice(world.schedulers), rng.randrange(6)
        if kind == 0:
            world.far_side = set(rng.sample([*world.schedulers, STORE], rng.randrange(3)))
        elif kind == 1:
            world.is_store_away = rng.random() < 0.4
        elif kind == 2:
            world.hidden = set(rng.sample(world.schedulers, rng.randrange(3)))
        elif kind == 3:
            backups.append(dict(world.stored.entries))
            world.stored.restore(rng.choice(backups), renumbered=rng.random() < 0.5)
        else:
            world.kill(name)
            if name == world.schedulers[0] and kind == 4:
                world.copy_of(name).discard()
                for schedulers in revoked_at.values():
                    schedulers.discard(name)
            world.emulation.boot(name, "scheduler", "here")

    async def command(world, new_key):
        name, action = (
            rng.choice(names),
            rng.choice(["add", "add", "add-key", "revoke", "remove"]),
        )
        ended = [key for key, owner in working.items() if owner == name and action in ("revoke", "remove")]
        for key in ended:
            del working[key]
        if action == "remove":  # Its name cannot be used again.
            names[names.index(name)] = f"after-{new_key}"
        with suppress(InputError, NotDone):
            done = await world.make(
                edit(action, name, *(ended if action in ("revoke", "remove") else [new_key]))
            )
            savers = set(world.schedulers) - done.unconfirmed
            if action == "revoke" and savers - {world.schedulers[0]}:
                revoked_at.update({key: set(savers) for key in ended})
            if action.startswith("add") and not done.unconfirmed:
                working[new_key] = name

    async def story(world):
        for step in takewhile(lambda step: step < 80 or not revoked_at, range(400)):
            if rng.random() < 0.4:
                asyncio.get_running_loop().call_later(rng.random() * 0.1, fault, world)
            await command(world, f"key-{step}")
            await asyncio.sleep(0.2 + rng.random())
            for key, schedulers in revoked_at.items():
                assert not any([await world.takes(name, key) for name in sorted(schedulers)]), key
        world.far_side, world.is_store_away = set(), False
        await asyncio.sleep(10)
        assert revoked_at
        for key in *working, *revoked_at:
            assert await world.takers(key) == (ALL if key in working else NONE), key
        stored = {name: entry.value for name, entry in world.stored.entries.items()}
        assert all(world.nodes[name].tenants.encoded == stored for name in world.schedulers)

    TenantWorld(tmp_path, seed).run(story)
