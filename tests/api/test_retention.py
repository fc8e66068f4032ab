"""How long the request log keeps an outcome, and what is said of one that has gone. Against a real NATS server."""

import os
import time
import zlib

import pytest
from msgspec.structs import replace

from lanternfall.api.request_log import archive
from lanternfall.api.request_log.archive import Archive
from lanternfall.api.resume.ids import FleetClock
from lanternfall.runtime.store import StoreAway
from tests.api.rig import FLEET, completion
from tests.api.test_request_log import shipped, store  # noqa: F401

pytestmark = pytest.mark.live

DAY_S = 86_400


def fleet_of(pods):
    return replace(FLEET, regions=(replace(FLEET.regions[0], prefill_pods=0, decode_pods=pods),))


async def configs(rig, fleet):
    """Of the common stream and the reserve's, once a scheduler of that fleet has started."""
    pages = Archive(rig.store, fleet)
    await pages.prepare()
    await pages.prepare_reserve()
    return [(await pages._api("INFO", shard, {}))["config"] for shard in range(2)]


async def overflow(pages):
    for _ in range(100):
        await pages.append(0, os.urandom(1000))


async def test_no_record_expires_by_a_store_nodes_clock_even_in_an_older_releases_stream(rig):
    common, _ = made = await configs(rig, FLEET)
    assert [config["max_age"] for config in made] == [0, 0]
    pages = Archive(rig.store, FLEET)
    assert "error" not in await pages._api("UPDATE", 0, common | {"max_age": 2 * DAY_S * 10**9})
    await pages.append(0, b"kept")
    assert [config["max_age"] for config in await configs(rig, FLEET)] == [0, 0]
    assert not await pages.has_lost(0, pages.last_confirmed[0])


@pytest.mark.parametrize("ahead_s", [-DAY_S, DAY_S])
async def test_what_was_dropped_for_room_is_not_dated_by_the_stores_clock(rig, monkeypatch, ahead_s):
    monkeypatch.setattr(archive, "RETAINED_BYTES_PER_POD", 5000)
    pages = Archive(rig.store, FLEET, lambda: time.time() + ahead_s)
    await pages.prepare()
    await overflow(pages)
    assert await pages.may_have_discarded(0, time.time() + ahead_s - 10)
    assert not await pages.may_have_discarded(0, time.time() + ahead_s + 100)


async def test_the_log_grows_with_the_fleet_and_never_shrinks(rig):
    for pods in (1, 20, 10):
        sizes_mib = [config["max_bytes"] >> 20 for config in await configs(rig, fleet_of(pods))]
    assert sizes_mib == [20 * 32, 20 * 8]


async def test_a_log_that_has_grown_still_knows_that_it_dropped_records(rig, monkeypatch):
    monkeypatch.setattr(archive, "RETAINED_BYTES_PER_POD", 5000)
    small, large = Archive(rig.store, fleet_of(1)), Archive(rig.store, fleet_of(100))
    await small.prepare()
    await small.append(0, b"dropped")
    dropped = small.last_confirmed[0]
    await overflow(small)
    await large.prepare()
    assert await large.may_have_discarded(0, dropped.at_s)
    assert not await large.has_lost(0, dropped)


async def test_a_log_whose_disk_is_too_small_to_grow_on_is_still_written(rig, caplog):
    await configs(rig, FLEET)
    pages = Archive(rig.store, fleet_of(10**9))
    await pages.prepare()
    assert await pages.append(0, b"kept")
    with pytest.raises(StoreAway):  # Or tenants would be given parts of it that are not there.
        await pages.prepare_reserve()
    assert "disk is too small" in caplog.text


@pytest.mark.parametrize("cause", ["room", "age"])
async def test_an_outcome_that_has_gone_is_told_from_a_request_that_never_was(rig, monkeypatch, cause):
    monkeypatch.setattr(archive, "RETAINED_BYTES_PER_POD", 5000)
    owner, other = await rig.start("a"), await rig.start("b")
    heard = await owner.run(completion())
    await shipped(owner)
    rig.kill(owner)
    if cause == "room":
        await overflow(Archive(rig.store, FLEET))
    else:
        monkeypatch.setattr(FleetClock, "ahead_s", 2 * DAY_S)
    made_up = heard.id[:-1] + ("A" if heard.id[-1] != "A" else "B")
    codes = [(await other.look_up(each)).json()["error"]["code"] for each in (heard.id, made_up)]
    assert codes == ["request_expired", "request_not_found"]


async def test_nothing_follows_from_the_absence_of_records_where_the_log_has_a_hole(rig):
    """A store of one takes the rest of a damaged file for deleted, and has no peer to tell it otherwise."""
    pages = Archive(rig.store, FLEET, lambda: now_s)
    await pages.prepare()
    sequences = []
    for now_s in (1000, 2000, 3000, 4000):  # noqa: B007
        sequences.append(await pages.append(0, b"record"))
    assert not await pages.may_have_discarded(0, 1000)
    for lost, unaffected_s in ((1, 3100), (2, 4100)):
        assert (await pages._api("MSG.DELETE", 0, {"seq": sequences[lost], "no_erase": True}))["success"]
        assert await pages.may_have_discarded(0, unaffected_s - 600)
        assert not await pages.may_have_discarded(0, unaffected_s)


async def test_messages_that_several_disks_gave_back_are_read_in_the_order_that_they_first_had(rig):
    pages = Archive(rig.store, FLEET)
    await pages.prepare()
    for numbers in ((1, 4), (3, 2, 5)):
        for n in numbers:
            await rig.store.ask(pages._subject(0), zlib.compress(b"%d" % n * n), {"Nats-Msg-Id": f"{n}-9"})
        await pages.read(0, "req_")
    await pages.append(0, b"new")
    await pages.read(0, "req_")
    assert pages._pages[0].packed == b"122333444455555new"
