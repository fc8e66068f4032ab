"""The rule by which one replica is found to lack what another has, on files that are written here as NATS would."""

import json
import os
import struct
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple
from unittest.mock import AsyncMock

import pytest

from lanternfall.cluster.store import lookout, rejoin
from lanternfall.cluster.store.disk import (
    checksum_key,
    checksum_of,
    mend_header_lengths,
    read_positions,
    records_in,
    records_of,
    seal,
)
from lanternfall.cluster.store.keeper import Keeper
from lanternfall.cluster.store.replicas import Reader, streams_lacking
from lanternfall.cluster.store.reports import Report
from lanternfall.cluster.store.server import StoreSite

RECORD_BYTES, HOUR_NS, NOW_NS = 1000, 3600 * 10**9, time.time_ns()
TABLE = {"max_msgs_per_subject": 1}


class Message(NamedTuple):
    seq: int
    key: str = "page"
    age_h: int = 0
    keep_s: int = 0

    def __bytes__(self) -> bytes:
        headers = b"NATS/1.0\r\nNats-TTL: %ds\r\n\r\n" % self.keep_s if self.keep_s else b""
        length, at_ns = RECORD_BYTES | bool(headers) << 31, NOW_NS - self.age_h * HOUR_NS
        start = struct.pack("<IQqH", length, self.seq, at_ns, len(self.key)) + self.key.encode()
        return (start + struct.pack("<I", len(headers)) * bool(headers) + headers).ljust(RECORD_BYTES, b".")


def span(first: int, last: int, **fields) -> list[Message]:
    return [Message(seq, **fields) for seq in range(first, last + 1)]


def keys(*names: str, start: int = 1, **fields) -> list[Message]:
    return [Message(seq, name, **fields) for seq, name in enumerate(names, start)]


def write(disk: Path, messages: list[Message], limits: dict, stream: str = "log") -> Path:
    """Ten sequence numbers to a file. Returns the folder of those files."""
    (files := disk / "jetstream/$G/streams" / stream / "msgs").mkdir(parents=True, exist_ok=True)
    (files.parent / "meta.inf").write_text(json.dumps(limits))
    for message in messages:
        (record,) = records_in(memoryview(bytes(message)))
        with (path := files / f"{message.seq // 10}.blk").open("ab") as file:
            file.write(bytes(message)[:-8] + struct.pack("<Q", checksum_of(record, checksum_key(path))))
    return files


ROOMY, FULL = {"max_bytes": 100 * RECORD_BYTES}, {"max_bytes": 20 * RECORD_BYTES}
AGEING = {"max_age": 48 * HOUR_NS}

# Its messages, the other's, the stream's limits, and whether it has lost any.
CASES = {
    "the archiver may have made room": (
        span(10, 29),
        span(1, 29),
        {"max_bytes": 40_000, "discard": "new"},
        False,
    ),
    "it is too small for that": (span(10, 29), span(1, 29), {"max_bytes": 50_000, "discard": "new"}, True),
    "its oldest file has gone": (span(10, 29), span(1, 29), ROOMY, True),
    "the other is behind, and still has that file": (span(10, 29), span(1, 12), ROOMY, True),
    "the other is far behind, so a large message may have made room": (
        span(10, 29),
        span(1, 5),
        ROOMY,
        False,
    ),
    "a file in the middle has gone": (span(1, 9) + span(20, 30), span(1, 30), FULL, True),
    "it is only behind": (span(1, 12), span(1, 29), ROOMY, False),
    "both lack the same": (span(10, 29), span(10, 29), ROOMY, False),
    "its oldest made room": (span(10, 29), span(5, 24), FULL, False),
    "the oldest file of a full stream has gone": (span(20, 29), span(10, 29), FULL, True),
    "its oldest expired": (span(10, 29), span(1, 9, age_h=49), AGEING, False),
    "its oldest had a day to go": (span(10, 29), span(1, 9, age_h=24), AGEING, True),
    "a key has gone": (keys("b", start=2), keys("a", "b"), TABLE, True),
    "a key was replaced": (keys("b", "a", start=2), keys("a", "b"), TABLE, False),
    "a key has gone back": ([Message(1, "a"), Message(3, "b")], keys("a", "a", "b"), TABLE, True),
    "a key expired": (keys("b", start=2), keys("a", age_h=2, keep_s=3600), TABLE, False),
    "a key had yet to expire": (keys("b", start=2), keys("a", keep_s=3600), TABLE, True),
    "a member left, and its departure expired": (keys("b", start=3), keys("member"), TABLE, False),
}


@pytest.mark.parametrize(("mine", "theirs", "limits", "has_lost"), CASES.values(), ids=CASES)
def test_what_counts_as_lost(tmp_path, mine, theirs, limits, has_lost):
    write(tmp_path / "mine", mine, limits)
    write(tmp_path / "theirs", theirs, limits)
    lacking = streams_lacking(Reader(tmp_path / "mine").read(), Reader(tmp_path / "theirs").read())
    assert bool(lacking) == has_lost


def test_no_key_of_the_control_table_passes_for_expired(tmp_path):
    write(tmp_path / "mine", keys("lease", start=3), TABLE, "control")
    write(tmp_path / "theirs", keys("settings"), TABLE, "control")
    assert streams_lacking(Reader(tmp_path / "mine").read(), Reader(tmp_path / "theirs").read())


@pytest.mark.parametrize(("age_h", "has_lost"), [(24, True), (49, False)])
def test_a_schedulers_coverage_may_have_been_retired_only_once_it_is_old(tmp_path, age_h, has_lost):
    write(tmp_path / "mine", keys("alive", start=3), TABLE, "coverage")
    write(tmp_path / "theirs", keys("dead", age_h=age_h), TABLE, "coverage")
    lacking = streams_lacking(Reader(tmp_path / "mine").read(), Reader(tmp_path / "theirs").read())
    assert bool(lacking) == has_lost


def write_log(disk: Path, writes: list[tuple[int, bytes]]) -> None:
    """A Raft log for the stream `log`, with an entry for each sequence number and subject."""
    (files := disk / "jetstream/$SYS/_js_/group/msgs").mkdir(parents=True)
    (files.parent / "meta.inf").write_text('{"stream":"log"}')
    with (files / "1.blk").open("wb") as file:
        for index, (seq, subject) in enumerate(writes, 1):
            size_bytes = RECORD_BYTES - 30 - len(subject)
            operation = b"\0\4" + struct.pack("<QqH", seq - 1, NOW_NS + seq, len(subject)) + subject
            operation += struct.pack("<HHI", 0, 0, size_bytes) + bytes(size_bytes)
            entry = struct.pack("<8xQ24xHI", 1, 1, len(operation)) + operation
            start = struct.pack("<IQqH", 30 + len(entry), index, NOW_NS, 0) + entry
            (record,) = records_in(memoryview(start + bytes(8)))
            file.write(start + struct.pack("<Q", checksum_of(record, checksum_key(files / "1.blk"))))


def test_a_full_stream_that_a_crash_has_cut_back_has_lost_nothing_that_made_room(tmp_path):
    write(tmp_path / "mine", span(10, 24), FULL)
    write_log(tmp_path / "mine", [(seq, b"page") for seq in range(20, 30)])
    write(tmp_path / "theirs", span(5, 24), FULL)
    theirs = Reader(tmp_path / "theirs").read()
    assert not streams_lacking(Reader(tmp_path / "mine").read_with_logs(), theirs)
    (tmp_path / "mine/jetstream/$G/streams/log/msgs/1.blk").unlink()
    assert streams_lacking(Reader(tmp_path / "mine").read_with_logs(), theirs)


def flip(path: Path, at: int, bit: int = 1) -> None:
    content = bytearray(path.read_bytes())
    content[at] ^= bit
    path.write_bytes(content)


def test_a_bad_bit_in_a_term_does_not_raise_a_logs_rank(tmp_path):
    write_log(tmp_path, [(1, b"log.1"), (2, b"log.2")])
    (path,) = tmp_path.rglob("*.blk")
    flip(path, path.stat().st_size // 2 + 30, 64)
    assert read_positions(tmp_path, {})["group"][1:] == (1, 1)


def test_what_made_room_is_not_missed_once_the_stream_has_grown(tmp_path):
    mine, theirs = tmp_path / "mine", tmp_path / "theirs"
    write(mine, span(10, 29), FULL)
    (reader := Reader(mine)).accept(reader.read())
    write(mine, [], ROOMY)
    write(theirs, span(9, 29), ROOMY)
    assert not streams_lacking(Reader(mine).read(), Reader(theirs).read())


FLOOR_HARMS = {
    "lost": Path.unlink,
    "torn": lambda path: os.truncate(path, 5),
    "a digit flipped": lambda path: path.write_text(path.read_text().replace(":1}", ":11}")),
}


@pytest.mark.parametrize("harm", FLOOR_HARMS.values(), ids=FLOOR_HARMS)
def test_a_vanished_file_is_missed_though_the_floors_are_damaged_too(tmp_path, harm):
    mine, theirs = tmp_path / "mine", tmp_path / "theirs"
    files = write(mine, span(1, 29), ROOMY)
    (reader := Reader(mine)).accept(reader.read())
    (files / "0.blk").unlink()
    harm(mine / "floors")
    write(theirs, span(1, 29), ROOMY)
    assert streams_lacking(Reader(mine).read(), Reader(theirs).read())


@pytest.mark.parametrize(
    ("settings", "is_trusted"), [("{}", True), ('{"server_metadata": {}}', False), ("", False)]
)
async def test_only_a_disk_that_an_older_release_ran_has_its_start_taken_on_trust(
    tmp_path, monkeypatch, settings, is_trusted
):
    mine, theirs = tmp_path / "mine", tmp_path / "theirs"
    write(mine, span(10, 29), ROOMY)
    write(theirs, span(1, 29), ROOMY)
    seal(mine)
    (mine / "nats.conf").write_text(settings)
    monkeypatch.setattr(rejoin, "verify_checksums", AsyncMock())
    await rejoin.Admission(keeper_of(mine)._site).examine()
    assert bool(streams_lacking(Reader(mine).read(), Reader(theirs).read())) != is_trusted


def keeper_of(disk: Path) -> Keeper:
    site = StoreSite("store", 0, ["a:1", "b:1", "c:1"], [], "127.0.0.1", 1, 1, disk, b"secret")
    return Keeper(site, Reader(disk), server_pid=0)


def test_a_new_disk_is_not_trusted_like_one_of_an_older_release_before_its_keeper_has_looked(tmp_path):
    mine, theirs, written = tmp_path / "mine", tmp_path / "theirs", tmp_path / "written"
    mine.mkdir()
    keeper_of(mine)
    write(written, span(10, 29), ROOMY)
    (written / "jetstream").rename(mine / "jetstream")
    write(theirs, span(1, 29), ROOMY)
    assert streams_lacking(Reader(mine).read(), Reader(theirs).read())


def overwrite(path: Path, at: int, content: bytes) -> None:
    """As rot does, with no new date."""
    before = path.stat()
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), content, at)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


HARMS = {
    "removed": Path.unlink,
    "cut short": lambda path: os.truncate(path, 2 * RECORD_BYTES),
    "zeroed": lambda path: overwrite(path, 0, bytes(4096)),
    "a byte flipped": lambda path: overwrite(path, 1500, b"!"),
    "a checksum flipped": lambda path: overwrite(
        path, RECORD_BYTES - 1, bytes([path.read_bytes()[RECORD_BYTES - 1] ^ 1])
    ),
}


@pytest.mark.parametrize("harm", HARMS.values(), ids=HARMS)
@pytest.mark.parametrize("file", ["0.blk", "1.blk", "2.blk"])
def test_a_keeper_notices_any_harm_to_any_file(tmp_path, harm, file):
    files = write(tmp_path, span(1, 25), ROOMY)
    keeper = keeper_of(tmp_path)
    assert not keeper.look()
    harm(files / file)
    assert [keeper.look() for _ in range(4)][-2:] == [{"log"}, {"log"}]


async def verdict_of(keeper: Keeper, monkeypatch, between_looks: Iterable[Callable[[], object]]) -> str:
    """Returns why the keeper ends its server, if it does. Each pause takes no time, and runs the next step."""
    steps, now_s, reasons = iter(between_looks), 0.0, []

    async def rest(for_s: float) -> None:
        nonlocal now_s
        now_s += for_s
        if step := next(steps, None):
            step()
        else:
            keeper._server_pid = 0

    monkeypatch.setattr("lanternfall.cluster.store.keeper.rest", rest)
    monkeypatch.setattr(lookout, "time", SimpleNamespace(monotonic=lambda: now_s))
    keeper._server_pid, keeper._end_server = os.getppid(), reasons.append
    keeper._server_answers = AsyncMock(return_value=True)
    await keeper._keep_looking()
    return "".join(reasons)


async def test_a_keeper_takes_no_write_that_is_under_way_for_a_loss(tmp_path, monkeypatch):
    whole = (write(tmp_path / "written", span(1, 9), ROOMY) / "0.blk").read_bytes()
    path = write(tmp_path / "mine", span(1, 1), ROOMY) / "0.blk"

    def grow_to(size_bytes: int) -> None:
        with path.open("ab") as file:
            file.write(whole[file.tell() : size_bytes])

    sizes = [1500, 2500, 3500, 4100, 4100, 4100, 4900, 5500, 9000]
    assert not await verdict_of(
        keeper_of(tmp_path / "mine"), monkeypatch, [partial(grow_to, n) for n in sizes]
    )


async def test_nor_the_gaps_that_show_while_a_log_is_trimmed(tmp_path, monkeypatch):
    """The trim overtakes each look, which has read a file that it then deletes."""
    files = write(tmp_path, span(1, 69), FULL)

    def trim(first: int) -> None:
        for number in {*range(first), first + 1}:
            (files / f"{number}.blk").unlink(missing_ok=True)

    steps = [partial(trim, 0), partial(trim, 2), (files / "2.blk").unlink, bool]
    assert not await verdict_of(keeper_of(tmp_path), monkeypatch, steps)


@pytest.mark.parametrize("harm", HARMS.values(), ids=HARMS)
async def test_a_keeper_ends_a_harmed_server_that_goes_on_writing(tmp_path, monkeypatch, harm):
    files = write(tmp_path, span(1, 25), ROOMY)
    steps = [
        partial(harm, files / "1.blk"),
        *(partial(write, tmp_path, span(n, n), ROOMY) for n in range(26, 32)),
    ]
    assert "its copy of log has lost messages, since" in await verdict_of(
        keeper_of(tmp_path), monkeypatch, steps
    )


async def test_and_one_whose_last_message_stays_unreadable(tmp_path, monkeypatch):
    path, keeper = write(tmp_path, span(1, 2), ROOMY) / "0.blk", keeper_of(tmp_path)
    write(tmp_path, span(3, 3), ROOMY)
    os.truncate(path, 2500)
    assert "0.blk is unreadable from byte 2000" in await verdict_of(keeper, monkeypatch, [bool] * 10)


def test_a_keeper_lets_a_stream_grow_and_make_room(tmp_path):
    files = write(tmp_path, span(1, 15), FULL)
    keeper = keeper_of(tmp_path)
    write(tmp_path, span(16, 29), FULL)
    assert not keeper.look()
    (files / "0.blk").unlink()
    assert not keeper.look()


@pytest.mark.parametrize(
    "at",
    [
        pytest.param(500, id="in its body"),
        pytest.param(13, id="in its date"),
        pytest.param(RECORD_BYTES - 1, id="in its checksum"),
    ],
)
def test_a_byte_that_flips_before_a_keeper_has_seen_it_is_outvoted(tmp_path, at):
    disks = [tmp_path / name for name in "abc"]
    for disk in disks:
        write(disk, span(1, 5), ROOMY)
    keepers = [keeper_of(disk) for disk in disks]
    files = [write(disk, span(6, 8), ROOMY) for disk in disks]
    with (files[0] / "0.blk").open("rb") as file:
        flipped = bytes([os.pread(file.fileno(), 1, 6 * RECORD_BYTES + at)[0] ^ 1])
    overwrite(files[0] / "0.blk", 6 * RECORD_BYTES + at, flipped)
    for keeper, own in zip(keepers, disks, strict=True):
        keeper._reports = [Report(disk.name, Reader(disk).read()) for disk in disks if disk != own]
    assert [keeper.look() for keeper in keepers] == [{"log"}, set(), set()]


@pytest.mark.parametrize("length", [0, 20, 27, 2**30])
def test_a_flipped_length_of_headers_is_noticed_and_mended(tmp_path, length):
    write(tmp_path, span(1, 2), ROOMY)
    keeper = keeper_of(tmp_path)
    path = write(tmp_path, span(3, 4, keep_s=5), ROOMY) / "0.blk"
    whole = path.read_bytes()
    overwrite(path, whole.index(b"NATS/") - 4, struct.pack("<I", length))
    assert keeper.look() == {"log"}
    mend_header_lengths(tmp_path)
    assert path.read_bytes() == whole


def test_a_message_with_a_flipped_length_of_its_subject_is_not_taken_for_intact(tmp_path):
    files = write(tmp_path, span(1, 1, keep_s=5), ROOMY)
    overwrite(files / "0.blk", 20, b"\5")
    assert not list(records_of(files.parent))


def test_a_keeper_lets_a_replica_that_lagged_drop_what_made_room_before_the_stream_grew(tmp_path):
    files = write(tmp_path, span(1, 20), FULL)
    keeper = keeper_of(tmp_path)
    write(tmp_path, [], ROOMY)
    assert not keeper.look()
    (files / "0.blk").unlink()
    write(tmp_path, span(21, 35), ROOMY)
    assert not keeper.look()
    (files / "1.blk").unlink()
    assert keeper.look() == {"log"}


def test_a_keeper_waits_for_a_table_to_catch_up_with_its_snapshot(tmp_path):
    files = write(tmp_path, keys("a"), TABLE)
    keeper = keeper_of(tmp_path)
    (snapshots := tmp_path / "jetstream/$SYS/_js_/group/snapshots").mkdir(parents=True)
    (snapshots.parent / "meta.inf").write_text('{"stream":"log"}')
    (snapshots / "snap.1.1").write_bytes(struct.pack("<QQI", 1, 1, 0) + bytes([0x2A, 1, 1, 0, 12, 12]))
    (files / "0.blk").unlink()
    assert not keeper.look()
    write(tmp_path, keys("a", start=12), TABLE)
    assert not keeper.look()
    (files / "1.blk").unlink()
    assert keeper.look() == {"log"}
