"""`publish` acts on the cluster that was named, refuses what would not hold, and reports what is true."""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from itertools import count
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.api.prompt.tokenizer import load_tokenizer, text_digest
from lanternfall.cli import main, serve
from lanternfall.cli.options import ClusterOptions
from lanternfall.cluster.local.layout import lay_out
from lanternfall.cluster.manifest import (
    BOOTSTRAP_KEY,
    BootstrapConfig,
    StoreAccess,
    decode_bootstrap,
    read_copy,
    read_manifest,
    retry_in_store,
)
from lanternfall.cluster.settings import confirmation
from lanternfall.cluster.settings import publish as publishing
from lanternfall.cluster.settings.order import SETTINGS_KEY
from lanternfall.cluster.store import server
from lanternfall.cluster.store.server import StoreSite
from lanternfall.config.errors import InputError
from lanternfall.config.settings import Settings, SettingsStatus, model_digest, models_agree
from lanternfall.protocol.node import Member
from lanternfall.runtime.members import MemberRecord
from lanternfall.runtime.store import Table
from tests.api.rig import tenant
from tests.cluster.bare import API_KEY, SECRET, BareCluster, freeze_keeper
from tests.cluster.live import eventually, fetch, small_fleet

FLEET = replace(small_fleet(1), stores=1, controllers=0)
SCHEDULER, POD = "us-east-scheduler-0", "us-east-pod-0"


def write_tokenizer(path: Path, *words: str) -> str:
    path.parent.mkdir(exist_ok=True)
    vocabulary = {f"Ġ{word}": token for token, word in enumerate(words)}
    path.write_text(json.dumps({"model": {"type": "BPE", "vocab": vocabulary, "merges": []}}))
    return str(path)


@pytest.fixture
def bare(tmp_path):
    with closing(BareCluster(tmp_path)) as cluster:
        yield cluster


def test_a_cluster_that_is_typed_goes_before_one_in_the_environment(tmp_path, monkeypatch):
    (tmp_path / "secret").write_bytes(SECRET)
    monkeypatch.setenv("LANTERNFALL_STORE", "production:4222")
    monkeypatch.setenv("LANTERNFALL_SECRET_FILE", str(tmp_path / "secret"))
    assert ClusterOptions().find() == StoreAccess(["production:4222"], SECRET, None)
    assert ClusterOptions(tmp_path).find() == tmp_path / "cluster.json"
    with pytest.raises(InputError, match="only one"):
        ClusterOptions(tmp_path, "production:4222").find()


def test_the_digest_of_a_models_files_follows_their_content_and_not_their_path(tmp_path):
    def digest(folder, *words, template=None):
        tokenizer = write_tokenizer(tmp_path / folder / "tokenizer.json", *words)
        if template:
            (tmp_path / folder / "chat_template.jinja").write_text(template)
        return text_digest(replace(FLEET, tokenizer=tokenizer))

    first = digest("first", "one", "two")
    assert digest("moved", "one", "two") == first
    assert first not in (digest("swapped", "two", "one"), digest("chatty", "one", "two", template="Hi"))


@pytest.mark.live
def test_a_tokenizer_that_is_replaced_in_place_is_a_change_of_model(bare):
    fleet = replace(
        FLEET, tokenizer=write_tokenizer(path := bare.folder / "model/tokenizer.json", "one", "two")
    )
    bare.publish(fleet)
    bare.node("decode", POD, "us-east")
    eventually(lambda: bare.get(POD, "/health").json()["store"])
    write_tokenizer(path, "two", "one")  # The same ids, so only the file tells them apart.
    assert "the content of `tokenizer`" in bare.publish(fleet, status=2)
    assert "differ here" in bare.run(
        "node", "scheduler", "--region=us-east", f"--state={bare.folder}", status=2
    )

    bare.start("publish", "publish", f"--fleet={bare.folder / 'fleet.json'}", "--force")
    assert bare.processes[POD].wait(60) == 2
    assert "another model" in (bare.folder / f"{POD}.out").read_text()


@pytest.mark.live
def test_a_fleet_with_another_number_of_stores_than_the_store_has_is_refused(bare):
    assert "`stores` is 3, but" in bare.publish(replace(FLEET, stores=3), status=2)


@pytest.mark.live
def test_a_fleet_of_one_store_is_refused_by_a_store_of_three(cluster):
    async def ask(table):
        return await publishing._require_store_of(1, table)

    access = StoreAccess(read_manifest(cluster.path).stores, (cluster.state / "secret").read_bytes(), None)
    with pytest.raises(InputError, match="that store is 3"):
        asyncio.run(retry_in_store(access.connection(), ask, 60))


async def test_a_fleet_of_one_store_that_a_store_of_three_has_already_keeps_its_shards():
    table = SimpleNamespace(connection=SimpleNamespace(ask_size=AsyncMock(return_value=3)))
    await publishing._require_store_of(1, table, published_count=1)
    with pytest.raises(InputError, match="must stay 1"):
        await publishing._require_store_of(3, table, published_count=1)


@pytest.mark.live
def test_and_keeps_them_though_the_published_fleet_is_unreadable_and_is_replaced_by_force(start_cluster):
    cluster = start_cluster(fleet := small_fleet(1))
    access = StoreAccess(read_manifest(cluster.path).stores, (cluster.state / "secret").read_bytes(), None)
    old = msgspec.msgpack.encode({"layout": {"fleet": {"stores": 1}}})
    assert asyncio.run(retry_in_store(access.connection(), lambda table: table.put(BOOTSTRAP_KEY, old), 60))
    with pytest.raises(InputError, match="must stay 1"):
        publishing.publish(fleet, access, force=True, check=True)


@pytest.mark.live
@pytest.mark.parametrize("key", ["leaked", API_KEY], ids=["listed", "the cluster's own"])
def test_a_publication_that_revives_a_key_of_a_later_fleet_file_is_reported_as_a_change(bare, key):
    async def leave_as_up_would(table):
        await table.put(BOOTSTRAP_KEY, msgspec.msgpack.encode(bootstrap))
        return await table.put(SETTINGS_KEY, msgspec.msgpack.encode(revocation))

    first, leaked = tenant("first"), tenant("leaked")
    fleet = replace(FLEET, tenants=(first, leaked))
    layout = lay_out(fleet, ["127.0.0.1"], count(10_000).__next__)
    bootstrap = BootstrapConfig(
        layout, load_tokenizer(fleet.tokenizer).alphabet.tobytes(), 200, text_digest(fleet)
    )
    revocation = Settings(
        100,
        "of an earlier file",
        (first,),
        fleet.objectives,
        revoked_sha256=frozenset(tenant(key).key_sha256),
    )
    bare.publish(FLEET)
    access = StoreAccess([bare.access[0].partition("=")[2]], SECRET, None)
    assert asyncio.run(retry_in_store(access.connection(1), leave_as_up_would, 60))
    assert publishing.publish(fleet, access, check=True).changed_keys == ["tenants"]


@pytest.mark.live
def test_a_publication_that_is_cut_short_does_not_pass_for_one_that_wrote_nothing(bare, monkeypatch, capsys):
    async def lose_the_second(table, key, value, **options):
        if key != BOOTSTRAP_KEY:
            raise TimeoutError  # As when its minute is up.
        return await put(table, key, value, **options)

    bare.publish(FLEET)
    put, (store, secret) = Table.put, (each.partition("=")[2] for each in bare.access[:2])
    monkeypatch.setattr(Table, "put", lose_the_second)
    fleet, secret_file = str(bare.folder / "fleet.json"), Path(secret)
    monkeypatch.setattr(main, "app", lambda **_: serve.publish(fleet, store=store, secret_file=secret_file))
    monkeypatch.setattr(os, "environ", os.environ.copy())  # `main` limits the threads of later processes.
    with pytest.raises(SystemExit) as ending:
        main.main()
    assert (ending.value.code, "publish again" in capsys.readouterr().err) == (1, True)


@pytest.mark.live
def test_a_publisher_whose_clock_is_behind_revokes_a_key_after_the_store_is_restored(bare, monkeypatch):
    def with_store_stopped(act):
        bare.stop("store")
        act(bare.folder / "store", bare.folder / "backup")
        bare.start_store()

    def fleet_with(*keys):
        return replace(FLEET, tenants=(replace(tenant("first"), has_cluster_key=False), *map(tenant, keys)))

    bare.publish(replace(FLEET, tenants=(tenant("first"), tenant("early"), tenant("late"))))
    bare.node("scheduler", SCHEDULER, "us-east")
    eventually(lambda: bare.get(SCHEDULER, "/v1/models").is_success)
    eventually(lambda: "lanternfall_store_connected 1.0" in bare.get(SCHEDULER, "/metrics").text)
    with_store_stopped(shutil.copytree)
    bare.publish(fleet_with("late"))
    with_store_stopped(lambda disk, backup: (shutil.rmtree(disk), backup.rename(disk)))
    monkeypatch.setattr(publishing, "time", SimpleNamespace(time_ns=lambda: 0, monotonic=time.monotonic))
    access = StoreAccess([bare.access[0].partition("=")[2]], SECRET, None)
    assert publishing.publish(fleet_with(), access).in_force_on == 1
    keys = "first", "early", "late", API_KEY
    assert [bare.get(SCHEDULER, "/v1/models", key).status_code for key in keys] == [200, 401, 401, 401]


CLOCKS = {  # How far ahead the publisher's is, before the store loses its disk and after.
    "the later one is behind": (0, -3600),
    "the earlier one was ahead": (3600, 0),
}


@pytest.mark.live
@pytest.mark.parametrize(("before_s", "after_s"), CLOCKS.values(), ids=CLOCKS)
def test_a_publication_that_only_absent_nodes_have_revives_no_key(before_s, after_s, bare, monkeypatch):
    def publish(ahead_s, *keys):
        clock = SimpleNamespace(time_ns=lambda: time.time_ns() + ahead_s * 10**9, monotonic=time.monotonic)
        monkeypatch.setattr(publishing, "time", clock)
        access = StoreAccess([bare.access[0].partition("=")[2]], SECRET, None)
        return publishing.publish(replace(FLEET, tenants=tuple(map(tenant, keys))), access).serial

    def statuses():
        return [bare.get(SCHEDULER, "/v1/models", key).status_code for key in ("first", "leaked", "new")]

    forgotten = publish(before_s, "first", "leaked")
    bare.node("scheduler", SCHEDULER, "us-east")
    eventually((bare.folder / "settings" / SCHEDULER).exists)
    bare.stop(SCHEDULER)
    bare.stop("store")
    shutil.rmtree(bare.folder / "store")
    bare.start_store()
    serial = publish(after_s, "first", "new")
    assert before_s or serial > forgotten
    bare.node("scheduler", SCHEDULER, "us-east")
    assert eventually(statuses) == [200, 401, 401 if before_s else 200]
    publish(0, "first", "new")
    assert statuses() == [200, 401, 200]


@pytest.mark.live
def test_a_key_stays_revoked_at_a_node_that_restarts_alone_with_its_disk_still_full(bare, monkeypatch):
    def statuses():
        return [bare.get(SCHEDULER, "/v1/models", key).status_code for key in ("first", "leaked")]

    bare.publish(replace(FLEET, tenants=(tenant("first"), tenant("leaked"))))
    bare.node("scheduler", SCHEDULER, "us-east")
    eventually((copy := bare.folder / "settings" / SCHEDULER).exists)
    copy.with_name(f".{SCHEDULER}.draft").mkdir()
    monkeypatch.setattr(confirmation, "_AWAIT_NODES_S", 0)
    access = StoreAccess([bare.access[0].partition("=")[2]], SECRET, None)
    publishing.publish(replace(FLEET, tenants=(tenant("first"),)), access)
    log = bare.folder / "logs" / f"{SCHEDULER}.log"
    eventually(lambda: "could not save the settings" in log.read_text())
    bare.stop(SCHEDULER)
    bare.stop("store")
    bare.node("scheduler", SCHEDULER, "us-east")
    eventually(lambda: "serves nobody" in log.read_text() or statuses(), within_s=90)
    with pytest.raises(OSError):
        statuses()
    bare.start_store()
    assert eventually(statuses) == [200, 401]


ANSWERS = {
    "in force": (SettingsStatus(5), None),
    "silent": (None, "unconfirmed"),
    "still on the old settings": (SettingsStatus(4), "behind"),
    "on settings with a higher serial": (SettingsStatus(6), "overtaken"),
    "refusing": (SettingsStatus(4, 5, "no"), "refusals"),
}


@pytest.mark.parametrize(("status", "trouble"), ANSWERS.values(), ids=ANSWERS)
async def test_only_a_node_that_has_this_very_publication_is_counted(status, trouble, monkeypatch):
    monkeypatch.setattr(confirmation, "_AWAIT_NODES_S", 0)
    monkeypatch.setattr(confirmation, "status_of", AsyncMock(return_value=status))
    publication = confirmation.Publication(5, [], [Member("node", "scheduler", "us-east", 1, url="url")], [])
    await confirmation.await_nodes(publication, StoreAccess([], SECRET, None))
    assert not trouble or list(getattr(publication, trouble)) == ["node"]
    assert publication.in_force_on == (trouble is None)


@pytest.mark.live
def test_a_key_is_revoked_despite_a_store_node_that_has_no_peers_and_a_disk_that_is_full(bare):
    """The first scheduler leaves that store node for another. The second knows no other, and hears the first."""

    def statuses():
        return [bare.get(name, "/v1/models", "leaked").status_code for name in names]

    fleet = replace(FLEET, regions=(replace(FLEET.regions[0], schedulers=2),), tenants=(tenant("first"),))
    names, real = (SCHEDULER, "us-east-scheduler-1"), bare.access[0]
    bare.publish(replace(fleet, tenants=(*fleet.tenants, tenant("leaked"))))
    ports = [bare.ports.take() for _ in range(6)]
    places = [f"127.0.0.1:{port}" for port in ports]
    (disk := bare.folder / "lonely").mkdir()
    site = StoreSite("lonely", 0, places[:3], places[3:], "127.0.0.1", ports[0], ports[3], disk, SECRET)
    bare.processes["lonely"] = subprocess.Popen(server._command(site, server._settings(site)))
    bare.access[0] = f"--store={places[0]},{real.partition('=')[2]}"
    bare.node("scheduler", SCHEDULER, "us-east")
    known = eventually((bare.folder / "disks" / SCHEDULER / "members.json").read_bytes)

    (disk := bare.folder / "disks" / names[1]).mkdir()  # As if the second had run before.
    (disk / "members.json").write_bytes(known)
    shutil.copy(bare.folder / f"{SCHEDULER}.invitation", bare.folder / f"{names[1]}.invitation")
    bare.access[0] = f"--store={places[0]}"
    bare.node("scheduler", names[1], "us-east")
    bare.access[0] = real
    eventually(lambda: statuses() == [200, 200], within_s=90)
    eventually((copy := bare.folder / "settings" / names[1]).exists)
    (obstacle := copy.with_name(f".{copy.name}.draft")).mkdir()
    (path := bare.folder / "revoking.json").write_bytes(msgspec.json.encode(fleet))
    bare.start("publish", "publish", f"--fleet={path}")  # It would wait for the disk.
    eventually(lambda: statuses() == [401, 401])
    obstacle.rmdir()
    eventually(
        lambda: msgspec.msgpack.decode(read_copy(copy, SECRET), type=Settings).tenants == fleet.tenants
    )


@pytest.mark.live
@pytest.mark.parametrize("stored", ["as 0.2.0 left it", "nothing", "restored"])
def test_a_model_that_the_store_cannot_tell_is_compared_with_that_of_the_running_nodes(bare, stored):
    async def forget(table):
        bootstrap = decode_bootstrap((await table.get(BOOTSTRAP_KEY)).value)
        old = replace(bootstrap, text_digest=other_digest if stored == "restored" else "")
        return await table.put(BOOTSTRAP_KEY, b"" if stored == "nothing" else msgspec.msgpack.encode(old))

    fleet = replace(
        FLEET, tokenizer=write_tokenizer(path := bare.folder / "model/tokenizer.json", "one", "two")
    )
    bare.publish(fleet)
    bare.node("decode", POD, "us-east")
    eventually(lambda: bare.get(POD, "/health").json()["store"])
    access = StoreAccess([bare.access[0].partition("=")[2]], SECRET, None)
    eventually(lambda: publishing.publish(fleet, access, check=True).members)
    write_tokenizer(path, "two", "one")
    copy = write_tokenizer(bare.folder / "copy/tokenizer.json", "two", "one")  # A path is read only once.
    other_digest = text_digest(replace(fleet, tokenizer=copy))
    assert asyncio.run(retry_in_store(access.connection(1), forget, 60))
    assert "cannot change while nodes run" in bare.publish(fleet, status=2)


@pytest.mark.live
@pytest.mark.parametrize("is_undone", [False, True])
def test_a_node_that_had_yet_to_reach_a_new_store_outlives_another_model_that_nobody_serves(bare, is_undone):
    bare.publish(FLEET)
    bare.node("scheduler", SCHEDULER, "us-east")
    eventually(lambda: bare.get(SCHEDULER, "/v1/models").is_success, within_s=90)
    (node := bare.processes[SCHEDULER]).send_signal(signal.SIGSTOP)
    bare.stop("store")
    (bare.folder / "store").rename(bare.folder / "lost")
    bare.start_store()
    bare.publish(replace(FLEET, model="another"))
    node.send_signal(signal.SIGCONT)
    eventually(lambda: "refused the published" in (bare.folder / "logs" / f"{SCHEDULER}.log").read_text())
    assert "stopping" not in (bare.folder / "logs" / f"{SCHEDULER}.log").read_text()
    assert bare.get(SCHEDULER, "/v1/models").json()["data"][0]["id"] == "lanternfall"
    if is_undone:
        store = StoreAccess([bare.access[0].partition("=")[2]], SECRET, None).connection()
        assert asyncio.run(retry_in_store(store, lambda _: Table(store, "members").keys(), 90))
        assert "in force on 1 of 1" in bare.publish(FLEET)
    else:
        bare.node("scheduler", "of-the-other-model", "us-east")
        assert node.wait(90) == 2


@pytest.mark.live
def test_a_publication_waits_until_up_has_put_its_fleet_back_in_a_store_that_lost_it(bare):
    def put(content):
        assert asyncio.run(
            retry_in_store(access.connection(1), lambda table: table.put(BOOTSTRAP_KEY, content), 60)
        )

    layout = lay_out(FLEET, ["127.0.0.1"], count(10_000).__next__)
    bootstrap = BootstrapConfig(
        layout, load_tokenizer(FLEET.tokenizer).alphabet.tobytes(), 1, text_digest(FLEET)
    )
    bare.publish(FLEET)
    access = StoreAccess([bare.access[0].partition("=")[2]], SECRET, None)
    put(b"")
    with ThreadPoolExecutor() as pool:
        pending = pool.submit(publishing.publish, FLEET, access, is_under_up=True)
        assert not wait([pending], 3).done
        put(msgspec.msgpack.encode(bootstrap))
        pending.result()
    stored = asyncio.run(retry_in_store(access.connection(1), lambda table: table.get(SETTINGS_KEY), 60))
    assert msgspec.msgpack.decode(stored.value, type=Settings).basis == layout.settings_basis


def test_nodes_that_would_shard_the_request_log_differently_do_not_run_together():
    assert not models_agree(*(model_digest(replace(FLEET, stores=stores), b"", "") for stores in (1, 3)))


@pytest.mark.live
def test_a_store_that_has_lost_the_settings_does_not_let_another_tenant_be_first(bare):
    async def lose(table):
        return await table.connection.ask(f"$JS.API.STREAM.DELETE.{table.name}", b"")

    bare.publish(fleet := replace(FLEET, tenants=(tenant("first"), tenant("second"))))
    bare.node("scheduler", SCHEDULER, "us-east")
    access = StoreAccess([bare.access[0].partition("=")[2]], SECRET, None)
    eventually(lambda: publishing.publish(fleet, access, check=True).members)
    freeze_keeper(bare.processes["store"])
    assert asyncio.run(retry_in_store(access.connection(1), lose, 60))["success"]
    bare.processes["store"].send_signal(
        signal.SIGSTOP
    )  # A store cannot lose its disk and keep its connections.
    eventually(
        lambda: "lost the store" in (bare.folder / "logs" / f"{SCHEDULER}.log").read_text(), within_s=90
    )
    bare.processes["store"].send_signal(signal.SIGCONT)
    with pytest.raises(InputError, match="must begin with first"):
        publishing.publish(replace(fleet, tenants=fleet.tenants[::-1]), access)
    assert publishing.publish(fleet, access).in_force_on == 1


@pytest.mark.live
def test_a_dead_node_that_the_store_lists_is_named_or_passed_over(bare, monkeypatch):
    def change_store(act):
        assert asyncio.run(retry_in_store(access.connection(1), act, 60))

    bare.publish(FLEET)
    access = StoreAccess([bare.access[0].partition("=")[2]], SECRET, None)
    dead = SimpleNamespace(
        name=SCHEDULER,
        role="scheduler",
        region="us-east",
        url="",
        fleet_digest="",
        model_digest="of an earlier model",
        ignores_geos=False,
    )
    records = [SimpleNamespace(member=dead, state="joined")]
    monkeypatch.setattr(publishing, "_read_all_members", AsyncMock(return_value=records))

    layout = lay_out(FLEET, ["127.0.0.1"], count(10_000).__next__)
    under_up = BootstrapConfig(
        layout, load_tokenizer(FLEET.tokenizer).alphabet.tobytes(), 1, text_digest(FLEET)
    )
    change_store(lambda table: table.put(BOOTSTRAP_KEY, msgspec.msgpack.encode(under_up)))
    assert not publishing.publish(FLEET, access, check=True, is_under_up=True).changed_keys

    freeze_keeper(bare.processes["store"])
    change_store(lambda table: table.connection.ask(f"$JS.API.STREAM.DELETE.{table.name}", b""))
    monkeypatch.setattr(publishing, "_AWAIT_ELECTION_S", 8)
    with pytest.raises(InputError, match=f"{SCHEDULER} .* --force"):
        publishing.publish(FLEET, access)


def test_a_fleet_that_is_too_large_for_the_store_is_refused_at_once_by_its_size():
    fleet = replace(FLEET, tenants=tuple(tenant(f"team-{number}") for number in range(100_000)))
    with pytest.raises(InputError, match="bytes to publish, and the store takes at most"):
        publishing.publish(fleet, StoreAccess([], SECRET, None))


@pytest.mark.live
def test_a_key_is_revoked_while_the_store_has_no_majority_and_is_stored_later(start_cluster, monkeypatch):
    def stored_serial():
        entry = asyncio.run(retry_in_store(access.connection(3), lambda table: table.get(SETTINGS_KEY), 60))
        return msgspec.msgpack.decode(entry.value, type=Settings).serial

    cluster = start_cluster(fleet := replace(FLEET, stores=3, tenants=(tenant("first"), tenant("leaked"))))
    stores = read_manifest(cluster.path).stores
    access = StoreAccess(stores[:1], (cluster.state / "secret").read_bytes(), None)
    models = f"{cluster.nodes('scheduler')[0].url}/v1/models"
    assert fetch(cluster, models, key="leaked")
    monkeypatch.setattr(publishing, "_FIRST_WAIT_S", 0)
    frozen = [node.pid for node in cluster.nodes("store") if node.name != "store-0"]
    try:
        for pid in frozen:
            os.kill(pid, signal.SIGSTOP)
        done = publishing.publish(replace(fleet, tenants=fleet.tenants[:1]), access, is_under_up=True)
        assert not done.is_stored and done.in_force_on == len(done.members)
        again = publishing.publish(
            replace(fleet, tenants=fleet.tenants[:1]), access, check=True, is_under_up=True
        )
        assert again.removes_keys == done.removes_keys == set(tenant("leaked").key_sha256)
        with pytest.raises(OSError, match="401"):
            fetch(cluster, models, key="leaked")
    finally:
        for pid in frozen:
            os.kill(pid, signal.SIGCONT)
    eventually(lambda: stored_serial() == done.serial, within_s=90)


async def test_a_pod_that_ends_during_a_publication_is_not_waited_for(monkeypatch):
    members = [
        Member(name, role, "us-east", 1)
        for name, role in [("frozen", "decode"), ("ended", "decode"), ("cut-off", "scheduler")]
    ]
    listed = [SimpleNamespace(member=members[0], state="joined")]
    monkeypatch.setattr(publishing, "_read_all_members", AsyncMock(return_value=listed))
    publication = confirmation.Publication(1, [], members, [], unconfirmed=[each.name for each in members])
    publisher = publishing._Publisher(FLEET, StoreAccess([], SECRET, None), False, False, False)
    await publisher._without_ended_pods(publication, SimpleNamespace(connection=None))
    assert publication.unconfirmed == ["frozen", "cut-off"]


@pytest.mark.parametrize("state", ["left", "expired"])
def test_a_removed_regions_scheduler_must_confirm_unless_it_has_left(state):
    old = small_fleet(regions=2)
    stays, goes = (Member(f"{each.name}-scheduler-0", "scheduler", each.name, 1) for each in old.regions)
    records, new = [MemberRecord(stays, "joined"), MemberRecord(goes, state)], small_fleet(regions=1)
    assert (goes.name in publishing._schedulers_out_of_touch(old, new, records)) == (state == "expired")
