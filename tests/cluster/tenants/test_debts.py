"""The levels of limits on tokens, as a scheduler that starts finds them on its disk."""

import os
from types import SimpleNamespace

import pytest

from lanternfall.cluster.tenants import debts
from lanternfall.scheduler.admission.token_buckets import TokenBuckets

LIMIT = "ada", "", 60


async def used_s_after(folder, scheduler, tokens=0):
    buckets = TokenBuckets(lambda: 0.0)
    async with debts.keeping_debts(buckets, folder, scheduler):
        buckets.spend(LIMIT, tokens)
    return buckets.used_s(LIMIT)


@pytest.fixture
def wall(monkeypatch):
    wall = SimpleNamespace(now=1e9, time=lambda: wall.now)
    monkeypatch.setattr(debts, "time", wall)
    monkeypatch.setattr(debts, "_SAVE_EVERY_S", 60)
    return wall


@pytest.mark.parametrize(("down_s", "left_s"), [(100, 400), (501, 0), (-3600, 500)])
async def test_a_debt_falls_by_the_time_for_which_no_scheduler_ran(tmp_path, wall, down_s, left_s):
    await used_s_after(tmp_path, "scheduler-0", 500)
    wall.now += down_s
    assert await used_s_after(tmp_path, "scheduler-0") == left_s


async def test_the_latest_process_at_a_port_has_the_last_word(tmp_path, wall):
    await used_s_after(tmp_path, "scheduler-0", 500)
    wall.now += 1
    assert await used_s_after(tmp_path, "interim1-scheduler-0", -300) == 199
    assert await used_s_after(tmp_path, "scheduler-0") == 199


async def test_a_successor_that_already_runs_takes_every_debt_of_one_that_exits(tmp_path, wall):
    old, new = TokenBuckets(lambda: 0.0), TokenBuckets(lambda: 0.0)
    limits = [(f"tenant-{number}", "", 60) for number in range(600)]
    async with debts.keeping_debts(new, tmp_path, "interim1-a"), debts.keeping_debts(old, tmp_path, "a"):
        for limit in limits:
            old.spend(limit, 500)
    assert set(map(new.used_s, limits)) == {500}
    assert not new.take_unreported_s()  # The other has reported them.


@pytest.mark.parametrize("content", [b"", b"\0" * 40, b"\x81\xa1\xff\x01"])
async def test_a_damaged_file_or_a_missing_folder_stops_nothing(tmp_path, wall, content):
    (tmp_path / "scheduler-0.debts").write_bytes(content)
    assert await used_s_after(tmp_path, "scheduler-0", 5) == 5
    assert await used_s_after(tmp_path / "gone", "scheduler-0", 5) == 5


async def test_a_debt_outlasts_a_power_cut(tmp_path, wall, monkeypatch):
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda file: synced.add(os.fstat(file).st_ino))
    await used_s_after(tmp_path, "scheduler-0", 500)
    for path in tmp_path.iterdir():
        if not {path.stat().st_ino, tmp_path.stat().st_ino} <= synced:
            path.write_bytes(b"")
    assert await used_s_after(tmp_path, "scheduler-0") == 500
