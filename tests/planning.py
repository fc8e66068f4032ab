"""How the suite is spread over a machine: all of it in one parallel run, with the longest waits first.

Live tests mostly wait, for leases, elections and deadlines, so there are about as many workers as cores, and
`crowding.py` holds some of them back while the machine is busy. Live tests go first: simulated tests take a whole
core each, and would starve a cluster that ran beside them.
"""

import faulthandler
import sys
from collections.abc import Generator
from functools import cache
from pathlib import Path

import psutil
import pytest

from tests.crowding import Turns, usable_cores

_WORKER_BYTES = 1.5e9  # With a cluster.
# Fixtures that are clusters, whose users go to one worker so that it starts once.
_SHARED = ("cluster", "frontends")
# Its live tests keep starting processes under load. Side by side on two cores, each takes twice as long.
_BUSIEST = "test_rollout.py"
# The live audit allows a resume half a second, and clusters that start beside it can stall it for longer. So it
# runs among the simulated tests, on three cores that no worker needs. On a small machine, it runs alone.
_AUDIT, _AUDITS_CORES, _CORES_FOR_ALL = "test_audit.py", 3, 23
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


@pytest.hookimpl(tryfirst=True)
def pytest_xdist_auto_num_workers() -> int:
    fit = int(psutil.virtual_memory().available / _WORKER_BYTES)
    cores = usable_cores()
    return max(min(cores + 1 if cores < _CORES_FOR_ALL else cores - _AUDITS_CORES, fit), 1)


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
    if not hasattr(item.config, "workerinput"):
        return (yield)
    is_live = bool(item.get_closest_marker("live"))
    runs_alone = is_live and item.path.name == _AUDIT and usable_cores() < _CORES_FOR_ALL
    with _turns(item.config).taken(is_live=is_live, runs_alone=runs_alone):
        return (yield)


@cache
def _turns(config: pytest.Config) -> Turns:
    return Turns(Path(config.option.basetemp).parent, usable_cores())


@pytest.hookimpl(trylast=True)  # After pytest has turned its own fault handler off.
def pytest_unconfigure(config: pytest.Config) -> None:
    """No test's time limit covers the exit. If a thread that a test left holds that up, this says which."""
    if not hasattr(config, "workerinput"):  # A worker that has finished waits for the others.
        faulthandler.dump_traceback_later(_EXITS_WITHIN_S, file=sys.__stderr__ or 2)
