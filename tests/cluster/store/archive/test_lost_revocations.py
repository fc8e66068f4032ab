"""A lone node's disk that has lost a write to tenants' keys is neither run nor restored in silence."""

import shutil

import pytest

from lanternfall.cli import stored
from lanternfall.cluster.store import disk
from lanternfall.cluster.store.lone_disk import require_whole_streams
from lanternfall.cluster.store.witness import WitnessedTable
from lanternfall.config.errors import InputError, NotDone
from lanternfall.records.jetstream import stream_configs
from lanternfall.runtime.store import table_config

pytestmark = pytest.mark.live

# Each gives what is left of three writes: a key's making, its revocation, and another key's making.
LOSSES = {"all": [], "the end": [0], "the middle": [0, 2]}


async def written(start_rig, table):
    """Returns a stopped node, which has archived nothing, with the table's file and that file's records."""
    rig = await start_rig("old")
    rig.connection.replicas = 1
    for config in (table_config("control"), table_config("tenants"), stream_configs()[-1]):
        await rig.create(config)
    for key, value in ("a.da", b"valid"), ("a.da", b"revoked"), ("bob", b"valid"):
        await WitnessedTable(rig.connection, table).put(key, value)
    rig.server.kill()
    rig.server.wait()
    (block,) = disk.blocks_in(rig.disk / "jetstream/$G/streams" / table)
    content = block.read_bytes()
    records = [content[at : at + each.size_bytes] for at, each in disk.intact_in(block, memoryview(content))]
    return rig.disk, block, records


@pytest.mark.parametrize("table", ["control", "tenants"])
@pytest.mark.parametrize("left", LOSSES.values(), ids=LOSSES)
async def test_the_loss_of_a_revocation_shows_though_no_archive_had_it(start_rig, tmp_path, table, left):
    root, block, records = await written(start_rig, table)
    require_whole_streams(root)
    stored.restore([str(root)], tmp_path / "whole")
    block.write_bytes(b"".join(records[n] for n in left))
    with pytest.raises(InputError, match=f"has lost part of `{table}`"):
        require_whole_streams(root)
    with pytest.raises(NotDone, match=f"some writes to `{table}`"):
        stored.restore([str(root)], tmp_path / "damaged")


async def test_so_does_the_loss_of_the_tables_whole_folder(start_rig, tmp_path):
    root, block, _ = await written(start_rig, "tenants")
    shutil.rmtree(block.parents[1])
    with pytest.raises(InputError, match="has lost part of `tenants`"):
        require_whole_streams(root)
    with pytest.raises(NotDone, match="some writes to `tenants`"):
        stored.restore([str(root)], tmp_path / "damaged")


async def test_another_copy_makes_up_for_the_loss(start_rig, tmp_path):
    root, block, _ = await written(start_rig, "tenants")
    shutil.copytree(root, copy := tmp_path / "copy")
    block.unlink()
    stored.restore([str(root), str(copy)], tmp_path / "new")
