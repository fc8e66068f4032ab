"""State directories of earlier releases open with their keys, settings and final answers unchanged."""

import pytest

from lanternfall.cluster.store.disk import store_id
from tests.migrations.frozen_state import NAMES, WITH_BACKUP, FrozenState

# A run of a cluster takes a minute, and may first wait for another run of the tests. Each step has its own limit.
pytestmark = [pytest.mark.live, pytest.mark.timeout(900)]


@pytest.mark.parametrize("name", NAMES)
def test_an_earlier_releases_state_opens_whole(name, tmp_path):
    frozen = FrozenState(name, tmp_path)
    with frozen.running():
        frozen.check_usage()
        frozen.check_keys_and_settings()
        frozen.check_answers()


@pytest.mark.parametrize("name", [name for name in NAMES if name.endswith("killed")])
def test_it_survives_a_backup_and_a_restore(name, tmp_path):
    frozen = FrozenState(name, tmp_path)
    with frozen.running():
        frozen.check_usage()
        frozen.check_answers()
        frozen.run("store", "backup", str(tmp_path / "backup"), *frozen.access)
    old_id = store_id(frozen.disks[0])
    frozen.restore_from(tmp_path / "backup")
    with frozen.running():
        frozen.check_usage()
        frozen.check_keys_and_settings()
        frozen.check_answers()
    assert store_id(frozen.disks[0]) not in ("", old_id)


@pytest.mark.parametrize(
    ("name", "source"),
    [(name, "lost") for name in NAMES if name.endswith("up-stopped")]
    + [(name, "backup") for name in WITH_BACKUP],
)
def test_a_store_is_restored_from_an_earlier_releases_disks_or_backup(name, source, tmp_path):
    frozen = FrozenState(name, tmp_path)
    frozen.restore_from(tmp_path / source)
    with frozen.running():
        frozen.check_usage()
        frozen.check_keys_and_settings()
        frozen.check_answers()
