"""What `up` and the running nodes make of a store that was restored, or made anew."""

import asyncio
import signal

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.cluster.manifest import StoreAccess, retry_in_store
from lanternfall.cluster.settings.order import SETTINGS_KEY, marked_as_restored
from lanternfall.config.loader import with_models
from lanternfall.config.settings import Settings, digest
from lanternfall.runtime.store import Table
from tests.cluster import test_following_settings as following
from tests.cluster.bare import SECRET
from tests.cluster.live import eventually
from tests.cluster.test_publishing import FLEET, POD, SCHEDULER
from tests.cluster.test_publishing import bare as bare


async def test_an_upgrade_that_compares_no_keys_does_not_vouch_for_restored_tenants(tmp_path):
    old_file = msgspec.to_builtins(following.FLEET)
    del old_file["pod_doors"]
    restored = marked_as_restored(following.settings(100, "first", "guest", basis=digest(old_file)))
    table = following.TableOfUp(restored, 5, msgspec.msgpack.encode({"layout": {"fleet": old_file}}))
    await following.start_up(tmp_path, table)
    stored = msgspec.msgpack.decode(table.entry.value, type=Settings)
    assert stored.serial > 100 and stored.is_restored


async def test_a_publication_that_a_start_has_kept_outlasts_an_upgrade(tmp_path):
    old_file = msgspec.to_builtins(following.FLEET)
    del old_file["pod_doors"]
    published = following.settings(100, "first", "guest", basis=digest(old_file))
    table = following.TableOfUp(published, 5, msgspec.msgpack.encode({"layout": {"fleet": old_file}}))
    old_layout = replace(following.UNDER_UP, basis=digest(old_file))
    await following.save(await following.start_up(tmp_path, table, layout=old_layout))
    assert (await following.start_up(tmp_path, table)).takes("guest")


async def test_a_pod_that_has_only_its_bootstrap_outlives_another_model_that_nobody_serves(tmp_path):
    table = following.FakeTable(following.settings(3, "first", history=(2,), model_digest="another"), 1)
    await (pod := following.Follower(tmp_path, table, "pod", "decode", serial=2)).settings.catch_up()
    assert pod.settings.status().refusal and not pod.is_outdated


@pytest.mark.live
@pytest.mark.parametrize("is_undone", [False, True])
def test_a_node_outlives_another_second_model_and_never_speaks_to_a_node_that_has_it(bare, is_undone):
    def log_of(name):
        return (bare.folder / "logs" / f"{name}.log").read_text()

    def history_in(store):
        entry = asyncio.run(retry_in_store(store.connection(), lambda table: table.get(SETTINGS_KEY), 90))
        return msgspec.msgpack.decode(entry.value, type=Settings).history

    first, second = (fleet := with_models(FLEET, 2)).models
    bare.publish(fleet)
    bare.node("scheduler", SCHEDULER, "us-east")
    eventually(lambda: bare.get(SCHEDULER, "/v1/models").is_success, within_s=90)
    (node := bare.processes[SCHEDULER]).send_signal(signal.SIGSTOP)
    bare.stop("store")
    (bare.folder / "store").rename(bare.folder / "lost")
    bare.start_store()
    bare.publish(replace(fleet, models=(first, replace(second, revision="another"))))
    node.send_signal(signal.SIGCONT)
    eventually(lambda: "refused the published" in log_of(SCHEDULER), within_s=90)
    assert "stopping" not in log_of(SCHEDULER)
    bare.node("decode", POD, "us-east")
    eventually(lambda: "another version of a model" in log_of(POD), within_s=90)
    assert not bare.get(SCHEDULER, "/health").is_success and "stopping" not in log_of(SCHEDULER)
    bare.stop(POD)
    if is_undone:
        store = StoreAccess([bare.access[0].partition("=")[2]], SECRET, None)
        assert asyncio.run(
            retry_in_store(store.connection(), lambda table: Table(table.connection, "members").keys(), 90)
        )
        replaced = history_in(store)[-1]
        assert "in force on 1 of 1" in bare.publish(fleet)
        assert replaced in history_in(store)
        bare.node("decode", POD, "us-east")
        bare.until_healthy(SCHEDULER)
    else:
        bare.node("scheduler", "of-the-other-model", "us-east")
        assert node.wait(90) == 2
