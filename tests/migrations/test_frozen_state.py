"""State directories of earlier releases open with their keys, settings and final answers unchanged."""

import json

import pytest

from lanternfall.cluster.store.disk import store_id, streams_in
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


@pytest.mark.parametrize("name", NAMES)
def test_no_frozen_stream_drops_its_records_as_the_years_pass(name, tmp_path):
    streams = [folder for disk in FrozenState(name, tmp_path).disks for folder in streams_in(disk)]
    ages_s = {json.loads((folder / "meta.inf").read_bytes())["max_age"] / 1e9 for folder in streams}
    assert ages_s and all(age_s == 0 or age_s > 30 * 365 * 86_400 for age_s in ages_s)
