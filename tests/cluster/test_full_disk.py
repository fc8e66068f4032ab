"""Disks that refuse writes. A limit on the size of files stands in for a full one, since that needs no root."""

import json
import logging
import resource
import shutil
from types import SimpleNamespace
from urllib.error import HTTPError

import pytest
from msgspec.structs import replace

from lanternfall.cluster.store import disk
from lanternfall.cluster.store.watchdog import is_write_failure
from lanternfall.config.errors import InputError
from lanternfall.runtime import process
from lanternfall_lab.emulation.accounts import NodeCounters
from tests.cluster.live import eventually, fetch, health, named, serves_exactly, small_fleet
from tests.cluster.store.test_store import patiently, table_at


@pytest.mark.live
async def test_a_store_whose_disk_refuses_writes_says_so_and_comes_back_with_all_it_confirmed(start_cluster):
    def complaint():
        try:
            health(cluster, store.name)  # An answer is reused for a second.
        except HTTPError as refusal:
            return json.load(refusal)

    cluster = start_cluster(replace(small_fleet(regions=1), stores=1))
    store, (scheduler,) = named(cluster, "store-0"), cluster.nodes("scheduler")
    async with table_at(cluster, 0) as table:
        await patiently(table.put, "promise", b"kept")
    blocker = cluster.state / "disks" / store.name / ".probe.draft"
    blocker.mkdir()  # So that the next server finds the disk unwritable too.
    resource.prlimit(store.pid, resource.RLIMIT_FSIZE, (0, 0))
    eventually(lambda: named(cluster, store.name).pid != store.pid)
    assert eventually(complaint) == {"status": "unwritable", "reason": "its server is not running"}
    assert serves_exactly(cluster, scheduler.url)
    blocker.rmdir()
    eventually(lambda: health(cluster, store.name))
    async with table_at(cluster, 0) as table:
        assert (await patiently(table.get, "promise")).value == b"kept"
    writable = b'lanternfall_store_writable{model_name="lanternfall"} 1.0'
    eventually(lambda: writable in fetch(cluster, f"{scheduler.url}/metrics"))


def test_only_the_servers_own_storage_errors_end_it():
    stamp = b"[9376] 2027/01/05 01:05:41.339522 "
    assert is_write_failure(
        stamp + b"[ERR] Filestore [members] Critical write error: write 2.blk: file too large"
    )
    assert is_write_failure(stamp + b"[ERR] JetStream out of file resources, will be DISABLED")
    assert not is_write_failure(
        stamp + b'[ERR] 10.0.0.9:1 - cid:7 - "JetStream Critical write error" - auth error'
    )


def test_a_disk_that_is_too_small_is_refused_but_what_is_stored_counts_as_room(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=40 * 2**20))
    with pytest.raises(InputError, match="too small for the store: 42 MiB must be free, and 40 MiB is"):
        disk.require_capacity(tmp_path / "new" / "store-0", 10 * 2**20)
    (tmp_path / "1.blk").write_bytes(bytes(2 * 2**20))
    disk.require_capacity(tmp_path, 10 * 2**20)


def test_a_node_starts_logs_and_counts_on_a_disk_that_takes_nothing(tmp_path, capsys):
    folder = tmp_path / "unwritable"
    handler = process._LogFile(folder / "node.log", maxBytes=1000, backupCount=1, delay=True)
    handler.handle(logging.makeLogRecord({"msg": "dropped"}))
    NodeCounters().write(folder / "tally")
    folder.mkdir()
    handler.handle(logging.makeLogRecord({"msg": "kept"}))
    handler.close()
    assert (folder / "node.log").read_text() == "kept\n"
    assert "Traceback" not in capsys.readouterr().err
