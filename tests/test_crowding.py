"""The rule for how many tests run at once."""

import threading
from contextlib import ExitStack, contextmanager
from time import monotonic
from types import SimpleNamespace

import pytest

from tests import crowding
from tests.crowding import Turns

CORES = 4


@pytest.fixture
def machine(monkeypatch):
    """Its `idle` and `steal` are shares of each core's time."""
    shares = SimpleNamespace(idle=0.0, steal=0.0)

    def cpu_times(percpu):
        return [SimpleNamespace(idle=shares.idle * monotonic(), steal=shares.steal * monotonic())]

    monkeypatch.setattr(crowding.psutil, "cpu_times", cpu_times)
    monkeypatch.setattr(crowding, "_START_S", 0)
    return shares


@contextmanager
def asking(turns, **options):
    """Gives an event that is set once the turn has come."""
    has_begun = threading.Event()

    def run():
        with turns.taken(**options):
            has_begun.set()

    threading.Thread(target=run, daemon=True).start()
    yield has_begun
    assert has_begun.wait(60)


def fill_slots(folder):
    running = ExitStack()
    for _ in range(CORES // 2):
        running.enter_context(Turns(folder, CORES).taken(is_live=True))
    return running


@pytest.mark.parametrize(("idle", "steal"), [(0.0, 0.0), (0.4, 0.4)], ids=["busy", "withheld"])
def test_on_a_crowded_machine_a_test_waits_for_another_to_end(machine, tmp_path, idle, steal):
    machine.idle, machine.steal = idle, steal
    with fill_slots(tmp_path) as running, asking(Turns(tmp_path, CORES), is_live=True) as has_begun:
        assert not has_begun.wait(0.5)
        running.close()


def test_idle_cores_let_more_tests_run_but_each_cluster_must_find_them_anew(machine, tmp_path, monkeypatch):
    monkeypatch.setattr(crowding, "_ROOM_LASTS_S", 600)
    machine.idle, turns = 0.9, Turns(tmp_path, CORES)
    with fill_slots(tmp_path) as running:
        with asking(turns, is_live=True):
            pass
        machine.idle = 0.0
        with asking(turns, is_live=False):
            pass
        with asking(turns, is_live=True) as has_begun:
            assert not has_begun.wait(0.5)
            running.close()


def test_one_that_runs_alone_waits_for_all_others_though_cores_are_idle(machine, tmp_path):
    machine.idle = 0.9
    with (
        fill_slots(tmp_path) as running,
        asking(Turns(tmp_path, CORES), is_live=True, runs_alone=True) as has_begun,
    ):
        assert not has_begun.wait(0.5)
        running.close()
