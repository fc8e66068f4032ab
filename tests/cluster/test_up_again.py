"""What a second `up` in a state directory keeps of the first."""

import subprocess
import sys
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.cli import serve
from lanternfall.cluster import launch
from lanternfall.config.fleet import InputError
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
    assert [(fleet.name, fleet.stores) for fleet in started] == [("laptop", 1)]


@pytest.mark.live
def test_a_fleet_file_that_is_written_after_a_publication_lets_in_only_its_own_unrevoked_keys(start_cluster):
    def takes(key):
        try:
            return bool(fetch(cluster, f"{cluster.nodes('scheduler')[0].url}/v1/models", key=key))
        except OSError as error:
            assert "401" in str(error)
            return False

    cluster = start_cluster(FLEET)
    published = replace(FLEET, tenants=(tenant("first"), tenant("guest")))
    (path := cluster.state / "new.json").write_bytes(msgspec.json.encode(published))
    command = [sys.executable, "-m", "lanternfall", "publish", f"--fleet={path}", f"--state={cluster.state}"]
    subprocess.run(command, check=True, timeout=120)
    assert [takes(key) for key in ("first", "guest", "leaked")] == [True, True, False]
    cluster.stop()
    (cluster.state / "up.fleet.json").touch()
    cluster = start_cluster(FLEET, cluster.state)
    assert [takes(key) for key in ("first", "guest", "leaked")] == [True, False, False]
