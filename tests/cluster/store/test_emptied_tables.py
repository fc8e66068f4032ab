"""A disk whose table has lost all its files does not pass for one whose table was never written."""

from types import SimpleNamespace

import pytest

from lanternfall.cluster.store.restore import Merge
from lanternfall.cluster.store.sources import DiskSource, TableCopy
from lanternfall.runtime.archive import Message

WRITTEN = TableCopy([Message(1, 1, "tenants.acme", b"", b"")], [(1, 1)])
EMPTY = TableCopy([], [])


@pytest.mark.parametrize(
    ("on_disk", "archive", "is_in_doubt"),
    [(EMPTY, "node/archive", True), (WRITTEN, "node/archive", False), (EMPTY, "a later backup", False)],
)
def test_it_is_in_doubt_only_if_its_own_archive_has_writes_to_that_table(
    tmp_path, on_disk, archive, is_in_doubt
):
    (data := tmp_path / "node/jetstream").mkdir(parents=True)
    sources = [DiskSource("node", data), SimpleNamespace(label=str(tmp_path / archive))]
    assert Merge(sources, tmp_path, pytest.fail)._open_ended([on_disk, WRITTEN]) == [str(data)] * is_in_doubt
