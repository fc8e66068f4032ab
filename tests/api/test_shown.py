"""What a scheduler has been shown outlasts its process, within bounds."""

import asyncio
from contextlib import asynccontextmanager

import pytest

from lanternfall.api.request_log import shown, wal
from lanternfall.api.request_log.records import Outline, Record, pack
from tests.api.rig import eventually


def completed(name, connection_number=0):
    outline = Outline("pod-0", "pod-1", "ship", "cheapest", sent=(40, 1))
    return pack(Record(name, 1, "completed", 1, "a", connection_number, inherited=outline))


@asynccontextmanager
async def process(folder):
    kept = shown.ShownCompletions(folder)
    writing = asyncio.create_task(kept.wal.keep_writing())
    yield kept
    files = {each.path: each.size_bytes for each in [*kept.wal.closed, kept.wal.current] if each.size_bytes}
    await eventually(lambda: sizes_in(folder) == files)
    writing.cancel()
    kept.wal.close()


def sizes_in(folder):
    try:
        return {path: path.stat().st_size for path in folder.iterdir()}
    except FileNotFoundError:  # One was being removed.
        return None


async def test_the_completion_that_counts_is_read_back_even_from_beyond_damage(tmp_path):
    async with process(tmp_path) as kept:
        for name, connection_number in [("torn", 0), ("one", 0), ("one", 2), ("one", 1), ("one", 2)]:
            kept.note(name, completed(name, connection_number), can_resume=True)
    (path,) = tmp_path.iterdir()
    assert path.read_bytes() == completed("torn") + completed("one") + completed("one", 2)
    path.write_bytes(bytes(20) + path.read_bytes()[20:])
    async with process(tmp_path) as kept:
        assert (kept.recall("torn"), kept.recall("one")) == (b"", completed("one", 2))


async def test_the_oldest_files_make_room(tmp_path, monkeypatch):
    monkeypatch.setattr(wal, "_SEGMENT_BYTES", 500)
    monkeypatch.setattr(shown, "_MAX_BYTES", 2000)
    for start in range(0, 300, 100):
        async with process(tmp_path) as kept:
            for name in map(str, range(start, start + 100)):
                kept.note(name, completed(name), can_resume=True)
        assert 1000 < sum(sizes_in(tmp_path).values()) <= 2000 + len(completed("299"))
    async with process(tmp_path) as kept:
        assert (kept.recall("0"), kept.recall("299")) == (b"", completed("299"))


@pytest.mark.parametrize(
    "can_resume", [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError))]
)
async def test_others_do_not_push_out_one_that_can_still_be_resumed(tmp_path, monkeypatch, can_resume):
    monkeypatch.setattr(shown, "_MAX_SHOWN", 4)
    async with process(tmp_path) as kept:
        kept.note("one", completed("one"), can_resume=True)
        for name in map(str, range(10)):
            kept.note(name, completed(name), can_resume=can_resume)
    assert kept.recall("one")
