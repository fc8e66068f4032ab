"""What a second `up` in a state directory keeps of the first."""

import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.cli import serve
from lanternfall.cluster.local import up as launch
from lanternfall.cluster.settings import fleet_file
from lanternfall.cluster.settings import publish as publishing
from lanternfall.config.errors import InputError
from lanternfall.config.loader import version_of
from tests.api.rig import tenant
from tests.cluster.live import fetch, small_fleet

FLEET = replace(small_fleet(regions=1), stores=1, controllers=0, tenants=(tenant("first"), tenant("leaked")))


def files_of_the_store(state: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in state.glob("disks/store-*/**/*") if path.is_file()}


@pytest.mark.live
def test_another_number_of_stores_is_refused_and_a_default_fleet_keeps_the_number(start_cluster, monkeypatch):
    (first := start_cluster(FLEET)).stop()
    before = files_of_the_store(first.state)
    with pytest.raises(InputError, match="set `stores = 1`"):
        start_cluster(replace(FLEET, stores=3), first.state)
    assert files_of_the_store(first.state) == before

    started = []
    monkeypatch.setattr(launch, "up", lambda fleet, *_, **__: started.append(fleet))
    serve.up(state=first.state)
    serve.up(fleet="small-kv", state=first.state)
    assert [(fleet.name, fleet.stores) for fleet in started] == [("laptop", 1), ("small-kv", 1)]


@pytest.mark.live
def test_a_fleet_file_that_is_written_after_a_publication_lets_in_only_its_own_unrevoked_keys(
    start_cluster, monkeypatch
):
    def takes(key):
        try:
            return bool(fetch(cluster, f"{cluster.nodes('scheduler')[0].url}/v1/models", key=key))
        except OSError as error:
            assert "401" in str(error)
            return False

    cluster = start_cluster(FLEET)
    published = replace(FLEET, tenants=(tenant("first"), tenant("guest")))
    (path := cluster.state / "new.json").write_bytes(msgspec.json.encode(published))
    ahead = SimpleNamespace(time_ns=lambda: time.time_ns() + 3600 * 10**9, monotonic=time.monotonic)
    monkeypatch.setattr(publishing, "time", ahead)
    monkeypatch.setenv("LANTERNFALL_STORE", "127.0.0.1:1")  # Another cluster's, as is the secret.
    monkeypatch.setenv("LANTERNFALL_SECRET_FILE", str(path))
    serve.publish(str(path), state=cluster.state)
    assert [takes(key) for key in ("first", "guest", "leaked")] == [True, True, False]
    cluster.stop()
    (cluster.state / "up.fleet.json").touch()
    cluster = start_cluster(FLEET, cluster.state)
    assert [takes(key) for key in ("first", "guest", "leaked")] == [True, False, False]


def test_a_publication_stays_replaced_when_its_fleet_comes_back_but_outlasts_a_chmod(tmp_path):
    def start(basis):
        time.sleep(0.02)
        return fleet_file.note_start(tmp_path, basis, version_of(str(path)))

    (path := tmp_path / "fleet.toml").touch()
    start("first")
    published_ms = 1000 * time.time() + 1
    time.sleep(0.02)
    path.chmod(0o600)
    assert start("first") < published_ms
    start("another")
    assert min(start("first"), start("first")) > published_ms
    published_ms = 1000 * time.time() + 1
    assert start("first") < published_ms
    path.write_text("# Edited.")
    assert start("first") > published_ms


@pytest.mark.live
def test_a_key_that_0_2_0_removed_is_listed_as_revoked_by_the_next_publication(start_cluster, monkeypatch):
    def publish():
        (path := cluster.state / "new.json").write_bytes(msgspec.json.encode(without_it))
        serve.publish(str(path), state=cluster.state)

    cluster, without_it = start_cluster(FLEET), replace(FLEET, tenants=(tenant("first"),))
    with monkeypatch.context() as old:
        old.setattr(publishing, "keys_of", lambda *_: frozenset())
        publish()
    publish()
    cluster.stop()
    cluster = start_cluster(replace(FLEET, name="another"), cluster.state)
    with pytest.raises(OSError, match="401"):
        fetch(cluster, f"{cluster.nodes('scheduler')[0].url}/v1/models", key="leaked")


HOUR_S = 3600
STARTS = {  # After a publication: each start's fleet, whether its file is written first, and its clock's error.
    "a slow start after the write": [("first", True, 0), ("first", False, -HOUR_S)],
    "a slow start with the write": [("first", True, -HOUR_S)],
    "a slow start of another fleet": [("another", False, -HOUR_S), ("first", False, 0)],
    "a slow return of the first fleet": [("another", False, 0), ("first", False, -HOUR_S)],
}


@pytest.mark.parametrize("starts", STARTS.values(), ids=STARTS)
def test_a_wrong_clock_neither_drops_a_publication_nor_brings_one_back(tmp_path, monkeypatch, starts):
    def start(basis, is_written, error_s):
        time.sleep(0.02)
        if is_written:
            path.write_text("# Edited.")
        with monkeypatch.context() as wrong:
            now_ns = time.time_ns() + error_s * 10**9
            wrong.setattr(time, "time_ns", lambda: now_ns)
            return fleet_file.note_start(tmp_path, basis, version_of(str(path)))

    path = tmp_path / "fleet.toml"
    start("first", True, 0)
    serial = time.time_ns() // 10**6 + 1
    (tmp_path / "settings").mkdir()
    (tmp_path / "settings" / f".scheduler.had-0123abcd-{serial}").touch()
    assert start("first", False, -HOUR_S) < serial
    assert [start(*each) for each in starts][-1] >= serial
    assert start("first", False, 0) >= serial


@pytest.mark.live
def test_the_clusters_own_key_goes_to_another_tenant_only_if_the_file_says_so(start_cluster):
    (first := start_cluster(FLEET)).stop()
    with pytest.raises(InputError, match="`tenants` began with first"):
        start_cluster(replace(FLEET, tenants=(tenant("acme"), *FLEET.tenants)), first.state)
    second = start_cluster(replace(FLEET, tenants=(tenant("acme", has_cluster_key=True),)), first.state)
    assert fetch(second, f"{second.nodes('scheduler')[0].url}/v1/models")


@pytest.mark.live
def test_a_second_up_starts_its_pods_for_the_models_that_were_published(start_cluster):
    cluster = start_cluster(FLEET)
    (path := cluster.state / "new.json").write_bytes(msgspec.json.encode(replace(FLEET, model="new")))
    serve.publish(str(path), state=cluster.state)
    cluster.stop()
    books = (start_cluster(FLEET, cluster.state).state / "world/cloud.json").read_text()
    assert '"new"' in books and '"lanternfall"' not in books
