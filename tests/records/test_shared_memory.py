"""A run's slots outlast its process, and only a later run of the same node gets them."""

import os
import subprocess
import sys

import pytest

from lanternfall.records.shared_memory import SharedSlots

RUN = """
import sys
from pathlib import Path
from lanternfall.records.shared_memory import SharedSlots
slots = SharedSlots(b"node", Path(sys.argv[1]))
numbers = [slots.put(content) for content in (b"written", b"held", b"reused" * 2000, b"long" * 2000)]
slots.clear(numbers[0])
slots.clear(numbers[2])
slots.put(b"short")
print(flush=True)
sys.stdin.read()
"""


@pytest.fixture
def run(tmp_path):
    command = [sys.executable, "-c", RUN, tmp_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        yield process


def kill(process):
    process.kill()
    process.wait()


def test_the_full_slots_of_a_killed_run_are_inherited_once(tmp_path, run):
    slots = SharedSlots(b"node", tmp_path)
    slots.put(b"its own")
    assert not list(slots.inherit())
    kill(run)
    assert not list(SharedSlots(b"another node", tmp_path).inherit())
    assert [content[:4] for content in slots.inherit()] == [b"held", b"shor", b"long"]
    assert not list(slots.inherit())


def test_they_stay_if_their_heir_dies_as_it_reads_them(tmp_path, run):
    kill(run)
    next(SharedSlots(b"node", tmp_path).inherit())
    assert len(list(SharedSlots(b"node", tmp_path).inherit())) == 3


def test_an_orderly_stop_leaves_no_file(tmp_path):
    slots = SharedSlots(b"node", tmp_path)
    slots.clear(slots.put(b"written"))
    slots.close()
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("age_h", "is_killed", "stays"), [(23, True, True), (25, False, True), (25, True, False)]
)
def test_the_file_of_a_node_that_never_returns_is_removed_after_a_day(tmp_path, run, age_h, is_killed, stays):
    (path,) = tmp_path.iterdir()
    os.utime(path, (0, path.stat().st_mtime - 3600 * age_h))
    if is_killed:
        kill(run)
    SharedSlots(b"another node", tmp_path).put(b"held")
    assert path.exists() == stays


def test_without_shared_memory_there_is_one_warning_and_no_slot(tmp_path, caplog):
    slots = SharedSlots(b"node", tmp_path / "missing")
    assert [slots.put(b"held"), slots.put(b"held"), *slots.inherit()] == [None, None]
    assert len(caplog.records) == 1
