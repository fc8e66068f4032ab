"""A store is founded once: it has one id, and no stream takes a write before every node has it."""

import asyncio
import json
import signal

import pytest
from msgspec.structs import replace

from lanternfall.cluster.store import disk
from lanternfall.cluster.store.streams import open_all, stream_configs
from lanternfall.runtime.store import UNOPENED, StoreAway, Table, ask_store_id, store_id_in, table_config
from tests.cluster.live import eventually, small_fleet
from tests.cluster.store import test_last_copies
from tests.cluster.store.test_empty_logs import empty
from tests.cluster.store.test_last_copies import Store
from tests.cluster.store.test_store import patiently
from tests.migrations.frozen_state import NAMES, FrozenState

store = test_last_copies.store


def stamped_id(root) -> str:
    return json.loads((root / "sealed").read_bytes())["store_id"]


def has_logged_all(root) -> bool:
    return all(each.last_index for each in disk.read_positions(root, {}).values())


def test_a_store_from_before_there_were_ids_is_known_by_its_first_revision():
    assert store_id_in({"first_seq": 255, "metadata": {"_nats.level": "1"}}) == "ff"


@pytest.mark.parametrize("name", NAMES)
def test_the_disks_of_an_earlier_release_are_stamped_with_one_id(name, tmp_path):
    disks = FrozenState(name, tmp_path).disks
    for root in disks:
        assert disk.is_sealed(root)
        disk.seal(root)
    (store_id,) = set(map(stamped_id, disks))
    assert store_id and store_id == disk.store_id(disks[0])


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
@pytest.mark.parametrize("nodes", [3, 5])
async def test_a_stream_that_a_minority_never_saw_takes_no_write_and_survives_a_wipe_and_a_restart_of_all(
    start_cluster, nodes
):
    store = Store(start_cluster(replace(small_fleet(regions=1), stores=nodes)))
    store.until_all_hold([])
    async with store.at(0) as connection:
        await patiently(open_all, connection)
        eventually(lambda: all(map(has_logged_all, store.disks)), within_s=60)
        await store.freeze(*range(nodes // 2 + 1, nodes))
        table = Table(connection, "vault")
        while not disk.groups_of(store.disks[0], {"vault"}):
            with pytest.raises(StoreAway):
                await table.put("promise", b"<early>")
            await asyncio.sleep(0.1)
        with pytest.raises(TimeoutError):
            await patiently(table.put, "promise", b"<early>", within_s=5)
        with store.stopped(signal.SIGKILL, *range(nodes)):
            store.erase(1)
        await patiently(table.put, "promise", b"<kept>", within_s=120)
    assert all(disk.groups_of(root, {"vault"}) for root in store.disks)


@pytest.mark.live
async def test_streams_that_were_being_made_and_are_each_logged_on_another_node_stop_nothing(store):
    await store.append(range(3))
    async with store.at(0) as connection:
        for name in "ab":
            config = table_config(name) | {"num_replicas": 3, "subjects": [f"{UNOPENED}.{name}"]}
            await patiently(connection.ask, f"$JS.API.STREAM.CREATE.{name}", json.dumps(config).encode())
        eventually(lambda: all(len(disk.groups_of(root, {"a", "b"})) == 2 for root in store.disks))
        with store.stopped(signal.SIGKILL, 0, 1, 2):
            for name, nodes in (("a", (1, 2)), ("b", (0, 2))):
                for node in nodes:
                    empty(store.disks[node], name)
        for name in "ab":
            await patiently(Table(connection, name).put, "key", b"", within_s=120)
    store.until_all_hold(range(3))
