"""A disk whose table has lost all its files does not pass for one whose table was never written."""

from types import SimpleNamespace

import pytest

from lanternfall.cluster.store.restore import Merge
from lanternfall.cluster.store.sources import DiskSource, TableCopy
from lanternfall.runtime.archive import Message

WRITTEN = TableCopy([Message(1, 1, "tenants.acme", b"", b"")], [(1, 1)])
EMPTY = TableCopy([], [])


@pytest.mark.parametrize(
    ("on_disk", "archive", "its_end", "is_in_doubt"),
    [
        (EMPTY, "node/archive", 1, True),
        (WRITTEN, "node/archive", 0, False),
        (EMPTY, "a later backup", 1, False),
        (EMPTY, "an earlier backup", 0, True),
    ],
)
def test_it_is_in_doubt_if_a_copy_that_is_no_later_has_writes_to_that_table(
    tmp_path, on_disk, archive, its_end, is_in_doubt
):
    (data := tmp_path / "node/jetstream").mkdir(parents=True)
    sources = [
        DiskSource("node", data),
        SimpleNamespace(label=str(tmp_path / archive), end=lambda _: its_end),
    ]
    assert Merge(sources, tmp_path, pytest.fail)._open_ended([on_disk, WRITTEN]) == [str(data)] * is_in_doubt
