"""How the suite is spread over a machine: all of it in one parallel run, with the longest waits first.

Live tests mostly wait, for leases, elections and deadlines, so there is one more worker than there are cores.
They go first: simulated tests take a whole core each, and would starve a cluster that ran beside them.
"""

import faulthandler
import fcntl
import os
import sys
from collections.abc import Generator
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

_MAX_WORKERS = 20  # With more, the run would still last as long as its longest group of tests.
_WORKER_BYTES = 1.5e9  # With a cluster.
# Fixtures that are clusters, whose users go to one worker so that it starts once.
_SHARED = ("cluster", "frontends")
# Its live tests keep starting processes under load. Side by side on two cores, each takes twice as long.
_BUSIEST = "test_rollout.py"
# The live audit allows a resume half a second, and clusters that start beside it can stall it for longer. So it
# runs among the simulated tests, on three cores that no worker needs. With fewer cores than that, it runs alone.
_AUDIT, _CORES_FOR_ALL = "test_audit.py", _MAX_WORKERS + 3
_EXITS_WITHIN_S = 120
_LONGEST = (
    "test_rollout.py",
    "test_frozen_state.py",
    "test_last_copies.py",
    "test_empty_logs.py",
    "test_store.py",
    "test_live.py",
    "test_browser.py",
)

pytest_plugins = ["tests.expected_failures"]

NEXT_TEST = pytest.StashKey[pytest.Item | None]()


def usable_cores() -> int:
    """Neither `taskset` nor a container's quota shows in the machine's count."""
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    for files in (["cpu.max"], ["cpu/cpu.cfs_quota_us", "cpu/cpu.cfs_period_us"]):
        with suppress(OSError, ValueError):
            words = " ".join(Path("/sys/fs/cgroup", name).read_text() for name in files).split()
            quota_us, period_us = map(int, words)
            if quota_us > 0:
                cores = min(cores, max(quota_us // period_us, 1))
    return cores


@pytest.hookimpl(tryfirst=True)
def pytest_xdist_auto_num_workers() -> int:
    fit = int(psutil.virtual_memory().available / _WORKER_BYTES)
    return max(min(usable_cores() + 1, fit, _MAX_WORKERS), 1)


@pytest.hookimpl(tryfirst=True)  # Before xdist reads the groups.
def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    def turn(item: pytest.Function) -> tuple[bool, int]:
        name = item.path.name
        if name == _AUDIT or not item.get_closest_marker("live"):
            return True, 0
        if "cluster" in item.fixturenames:
            return False, -1
        return False, _LONGEST.index(name) if name in _LONGEST else len(_LONGEST)

    for item in items:
        if fixture := next((name for name in _SHARED if name in item.fixturenames), None):
            item.add_marker(pytest.mark.xdist_group(fixture))
        elif (
            item.path.name == "test_frozen_state.py"
        ):  # Copies of one state have one secret and one set of ports.
            name = item.callspec.params["name"]
            item.add_marker(pytest.mark.xdist_group("bare" if "bare" in name else name))
        elif item.path.name == _BUSIEST and item.get_closest_marker("live"):
            item.add_marker(pytest.mark.xdist_group("busiest"))
    items.sort(key=turn)


@pytest.hookimpl(wrapper=True, tryfirst=True)  # So that the wait for a turn is outside the test's timeout.
def pytest_runtest_protocol(
    item: pytest.Item, nextitem: pytest.Item | None
) -> Generator[None, object, object]:
    item.stash[NEXT_TEST] = nextitem
    if usable_cores() >= _CORES_FOR_ALL or not hasattr(item.config, "workerinput"):
        return (yield)
    runs_alone = item.path.name == _AUDIT and item.get_closest_marker("live")
    run = Path(item.config.option.basetemp).parent
    with (run / "cores.lock").open("a") as cores:
        with (run / "queue.lock").open("a") as queue:  # Or others would keep overtaking one that runs alone.
            fcntl.flock(queue, fcntl.LOCK_EX)
            fcntl.flock(cores, fcntl.LOCK_EX if runs_alone else fcntl.LOCK_SH)
        return (yield)


@pytest.hookimpl(trylast=True)  # After pytest has turned its own fault handler off.
def pytest_unconfigure(config: pytest.Config) -> None:
    """No test's time limit covers the exit. If a thread that a test left holds that up, this says which."""
    if not hasattr(config, "workerinput"):  # A worker that has finished waits for the others.
        faulthandler.dump_traceback_later(_EXITS_WITHIN_S, file=sys.__stderr__ or 2)
