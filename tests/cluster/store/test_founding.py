"""A store is founded once: it has one id, and no stream takes a write before every node has it."""

import asyncio
import json
import signal

import pytest

from lanternfall.cluster.store import disk
from lanternfall.cluster.store.streams import stream_configs
from lanternfall.runtime.store import StoreAway, Table, ask_store_id, store_id_in
from tests.cluster.live import eventually
from tests.cluster.store import test_last_copies
from tests.cluster.store.test_store import patiently

store = test_last_copies.store


def stamped_id(root) -> str:
    return json.loads((root / "sealed").read_bytes())["store_id"]


def test_a_store_from_before_there_were_ids_is_known_by_its_first_revision():
    assert store_id_in({"first_seq": 255, "metadata": {"_nats.level": "1"}}) == "ff"


@pytest.mark.live
async def test_a_new_store_has_every_stream_and_one_id_which_outlasts_a_wipe(store):
    async with store.at(0) as connection:
        store_id = await patiently(ask_store_id, connection)
    names = {config["name"] for config in stream_configs()}
    for root in store.disks:
        eventually(lambda root=root: stamped_id(root) == store_id)
        assert names <= {folder.name for folder in disk.streams_in(root)}
    with store.stopped(signal.SIGKILL, 1):
        store.erase(1)
    store.until_all_hold([])
    assert len(store_id) == 32 and stamped_id(store.disks[1]) == store_id


@pytest.mark.live
async def test_a_stream_that_is_made_while_a_node_is_away_takes_no_write_until_that_one_has_it(store):
    store.until_all_hold([])
    await store.freeze(2)
    async with store.at(0) as connection:
        table = Table(connection, "vault")
        while not disk.groups_of(store.disks[0], {"vault"}):
            with pytest.raises(StoreAway):
                await table.put("promise", b"<early>")
            await asyncio.sleep(0.1)
        with pytest.raises(TimeoutError):
            await patiently(table.put, "promise", b"<early>", within_s=5)
        with store.stopped(signal.SIGKILL, 0, 1, 2):
            store.erase(1)
        await patiently(table.put, "promise", b"<kept>")
    assert all(disk.groups_of(root, {"vault"}) for root in store.disks)
