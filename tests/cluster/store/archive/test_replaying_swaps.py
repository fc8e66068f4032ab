"""A restore replays the compare-and-set writes that only a Raft log has, and none that must have lost its race."""

from unittest.mock import Mock

import pytest

from lanternfall.cluster.store import seed
from lanternfall.cluster.store.restore import restore
from lanternfall.cluster.store.sources import TableCopy
from lanternfall.runtime.archive import Message
from lanternfall.runtime.store import table_config

KEY = "control.lease"

# The key's revision in the files, each logged write's number and expected revision, and the one that stands.
CASES = {
    "each follows the last": (5, [(6, 5), (7, 6)], 7),
    "the copy never had the revision that the first replaced": (0, [(11, 5), (12, 11)], 12),
    "the copy has only an older revision": (2, [(11, 5), (12, 11)], 12),
    "one expected a revision that had been replaced": (5, [(6, 4)], 5),
    "one expected no key": (5, [(6, 0)], 5),
    "one expected a revision that the store had not reached": (5, [(6, 900)], 5),
    "two expected a revision that the copy never had": (2, [(11, 8), (12, 8)], 11),
    "a stale write came before the one that won": (2, [(11, 3), (12, 8)], 12),
    "a stale write came after the one that won": (2, [(11, 8), (12, 3)], 11),
}


def restored(tmp_path, monkeypatch, stored, logged, has_later_key):
    def write(seq, expected):
        headers = b"NATS/1.0\r\nNats-Expected-Last-Subject-Sequence: %d\r\n\r\n" % expected
        return Message(seq, seq, KEY, headers, b"%d" % seq)

    source = Mock(store_id="id")
    source.streams.return_value, source.end.return_value = {"control"}, stored
    source.config.return_value = table_config("control") | {"max_bytes": -1}
    source.table.return_value = TableCopy([write(stored, 0)] if stored else [])
    if has_later_key and (last := logged[0][0] - 1) > stored:
        source.table.return_value.messages.append(Message(last, last, "control.other", b"", b""))
    source.unapplied.return_value = [write(*each) for each in logged]
    source.unfetched.return_value = []
    monkeypatch.setattr(seed, "write", written := Mock())
    restore([source], tmp_path, first_wins=False, warn=print)
    return [key.body for key in written.call_args.args[2] if key.subject == KEY]


@pytest.mark.parametrize("has_later_key", [False, True])
@pytest.mark.parametrize(("stored", "logged", "stands"), CASES.values(), ids=CASES)
def test_the_last_write_that_may_have_been_confirmed_stands(
    tmp_path, monkeypatch, stored, logged, stands, has_later_key
):
    assert restored(tmp_path, monkeypatch, stored, logged, has_later_key) == [b"%d" % stands]


def test_an_old_holder_does_not_get_back_a_key_that_expired_and_was_made_anew(tmp_path, monkeypatch):
    assert restored(tmp_path, monkeypatch, 0, [(11, 0), (12, 7)], has_later_key=True) == [b"11"]
