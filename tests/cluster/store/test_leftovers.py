"""Data that was set aside goes only once the store or its archive has every message in it."""

import pytest

from lanternfall.cluster.store import disk, leftovers
from lanternfall.cluster.store.archive import parquet
from lanternfall.cluster.store.archive.shelf import Shelf, Span
from lanternfall.runtime import archive
from tests.cluster.store.test_replicas import (
    HOUR_NS,
    NOW_NS,
    ROOMY,
    TABLE,
    Message,
    flip,
    keys,
    write,
    write_log,
)


def dated(first, last, *, era=0):
    """Messages that each have a date of their own."""
    return [Message(seq, age_h=1000 - seq - 100 * era) for seq in range(first, last + 1)]


def last_copies(root, new, limits=ROOMY):
    disk.set_aside(root, "damaged")
    write(root, new, limits)
    counts = leftovers.sweep(root)
    assert disk.leftovers(root) == list(counts)
    return sum(sum(each.values()) for each in counts.values())


# What was set aside, what the store has, the stream's limits, and how many messages only the former has.
CASES = {
    "the store has more": (dated(1, 12), dated(1, 25), ROOMY, 0),
    "it lacks the last": (dated(1, 12), dated(1, 11), ROOMY, 1),
    "it has dropped the oldest": (dated(1, 12), dated(5, 25), ROOMY, 4),
    "it has used their numbers again": (dated(1, 12), dated(1, 9) + dated(10, 25, era=1), ROOMY, 3),
    "it has the key": (keys("a"), keys("a"), TABLE, 0),
    "it lacks a key": (keys("a", "b"), keys("a"), TABLE, 1),
    "a key was replaced": (keys("a", age_h=2, keep_s=10**6), keys("a", start=2), TABLE, 0),
    "it has an earlier value": (keys("a", start=2, keep_s=10**6), keys("a", age_h=1), TABLE, 1),
    "its value has a higher number but is older": (
        keys("a", keep_s=10**6),
        keys("a", start=2, age_h=1),
        TABLE,
        1,
    ),
    "a key has expired": (keys("a", age_h=1, keep_s=60), keys("b", start=2), TABLE, 0),
}


@pytest.mark.parametrize(("old", "new", "limits", "expected"), CASES.values(), ids=CASES)
def test_what_only_the_old_copy_has(tmp_path, old, new, limits, expected):
    write(tmp_path, old, limits)
    assert last_copies(tmp_path, new, limits) == expected


@pytest.mark.parametrize(("era", "expected"), [(0, 0), (1, 4)], ids=["the same", "others of their numbers"])
def test_the_archive_may_have_what_the_store_has_dropped(tmp_path, era, expected):
    messages = [
        archive.Message(each.seq, NOW_NS - each.age_h * HOUR_NS, "log.1", b"", b"")
        for each in dated(1, 4, era=era)
    ]
    Shelf(tmp_path / "archive/id/log").add(Span(1, 4), parquet.encode(messages, {}))
    write(tmp_path, dated(1, 12), ROOMY)
    assert last_copies(tmp_path, dated(5, 25)) == expected


@pytest.mark.parametrize("place", ["Raft log", "stream"])
def test_no_bad_bit_hides_the_records_after_it(tmp_path, place):
    for at in (*range(110), 500):
        root = tmp_path / str(at)
        write(root, [each._replace(keep_s=9) for each in dated(1, 3) if place == "stream"], ROOMY)
        write_log(root, [(seq, b"log.%d" % seq) for seq in (1, 2, 3) if place == "Raft log"])
        flip(max(root.rglob("*.blk"), key=lambda path: path.stat().st_size), at)
        assert last_copies(root, []) == 2, at


def test_a_stream_that_the_store_lacks_is_kept(tmp_path):
    write(tmp_path, dated(1, 2), ROOMY, "other")
    assert last_copies(tmp_path, []) == 2
