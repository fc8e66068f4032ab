"""Writes that only a Raft log has must not take the numbers of lost messages, which would hide the loss."""

import zlib
from unittest.mock import Mock

import pytest

from lanternfall.cluster.store import seed
from lanternfall.cluster.store.restore import restore
from lanternfall.cluster.store.sources import Part, TableCopy
from lanternfall.runtime.archive import Message
from lanternfall.runtime.store import table_config

# The files have 1 to 5. Each case has the number that the stream had reached, the logged writes, how many
# refused writes their numbers also count, and the gaps.
CASES = {
    "the log begins after the snapshot": (6, [7, 8], 0, [(6, 6)]),
    "the hole is wider than the log": (8, [9], 0, [(6, 8)]),
    "the log fills the end of the hole": (8, [8, 9], 0, [(6, 7)]),
    "the log fills the hole": (6, [6, 7, 8], 0, []),
    "there is no hole, and writes were refused": (5, [6, 7], 40, []),
    "the log overlaps the files, and writes were refused": (6, [5, 6, 7], 40, []),
    "there is a hole, and writes were refused": (6, [7, 8], 40, [(6, 6)]),
}


@pytest.mark.parametrize("stream", ["log", "control"])
@pytest.mark.parametrize(("end", "logged", "refused", "gaps"), CASES.values(), ids=CASES)
def test_the_gaps_are_the_numbers_that_no_source_has(
    tmp_path, monkeypatch, stream, end, logged, refused, gaps
):
    def write(name, n, refused=0):
        return Message(n + refused, n, f"{name}.{n}", b"", zlib.compress(b"%d" % n))

    configs = {
        "control": table_config("control") | {"max_bytes": -1},
        "log": {"name": "log", "subjects": ["log.*"], "max_bytes": -1},
    }
    stored = {name: [write(name, n) for n in range(1, 6)] for name in configs}
    source = Mock(store_id="id", config=configs.get)
    source.streams.return_value, source.end.return_value = set(configs), end
    source.table.return_value = TableCopy(stored["control"], [(1, 5)])
    source.parts.return_value = [Part("file", 1, 5, 1, bytes, lambda _: stored["log"])]
    source.unapplied = lambda name, after_ns: [write(name, n, refused) for n in logged if n > after_ns]
    source.unfetched.return_value = source.skipped.return_value = []
    monkeypatch.setattr(seed, "write", Mock())
    results = {each.stream: each for each in restore([source], tmp_path, first_wins=False, warn=print)}
    assert (results[stream].gaps, results[stream].count) == (gaps, len({*range(1, 6), *logged}))
