"""A recorder's folder on a real disk, and the formats that must open for ever."""

import asyncio
import os
from types import SimpleNamespace

import pytest

from lanternfall.protocol.records import PackedFact
from lanternfall.records.disk import FolderDisk
from lanternfall.records.marks import Mark, decode_mark
from lanternfall.records.spool import frame, unframe


async def test_a_second_run_gets_the_folder_only_when_the_first_lets_go(tmp_path):
    first, second = FolderDisk(tmp_path / "a" / "b"), FolderDisk(tmp_path / "a" / "b")
    await first.lock()
    locking = asyncio.ensure_future(second.lock())
    await first.append("1", b"one ")
    await first.append("1", b"two")
    await first.append("2", b"gone")
    await first.remove("2")
    await first.replace("mark", b"new")
    await asyncio.sleep(0.2)
    assert not locking.done()
    first.unlock()
    assert {name: size for name, size in await locking if name[0] != "."} == {"1": 7, "mark": 3}
    assert await second.read("1") == b"one two"
    second.unlock()


async def test_facts_leave_room_on_the_disk(tmp_path, monkeypatch):
    disk = FolderDisk(tmp_path)
    await disk.lock()
    monkeypatch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_frsize=4096, f_blocks=1000, f_bavail=99))
    with pytest.raises(OSError, match="nearly full"):
        await disk.append("1", b"facts")
    await disk.replace("mark", b"still written")
    disk.unlock()


def test_a_torn_tail_loses_only_its_own_frame():
    facts = [PackedFact("req-1", 3, b"first"), PackedFact("req-2", 4, b"second")]
    whole = frame(facts[:1])
    for cut in range(len(frame(facts[1:]))):
        assert unframe(whole + frame(facts[1:])[:cut]) == (facts[:1], len(whole), len(whole))


def test_version_1_of_frames_and_marks_still_opens():
    assert unframe(bytes.fromhex("f14c46310c0000002c1ecf6b9193a57265712d3103c40178"))[0] == [
        PackedFact("req-1", 3, b"x")
    ]
    assert decode_mark(bytes.fromhex("9801a5612b622b63a16101020304c2")) == Mark("a+b+c", "a", 1, 2, 3, 4)
