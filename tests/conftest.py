"""Live clusters for any test. Mark the tests that use them `live`."""

import gc
import logging
import os
import random
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import cache
from pathlib import Path

import httpcore2
import pytest
from hypothesis import HealthCheck, settings

from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import load_fleet
from lanternfall_lab.emulation.live_cluster import Cluster
from tests.planning import NEXT_TEST
from tests.steady_clock import without_stalls

# By default an example fails if it takes 0.2 s, as any may on a busy machine.
settings.register_profile("exploring", deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.register_profile("repeatable", settings.get_profile("exploring"), derandomize=True, database=None)
_EXPLORES = bool(os.environ.get("THOROUGH"))
settings.load_profile("exploring" if _EXPLORES else "repeatable")
os.environ.update(no_proxy="*", NO_PROXY="*")  # Every server here is on this machine.


@pytest.fixture(scope="session", autouse=True)
def _certificates_loaded_once() -> Iterator[None]:
    """Each HTTP client loads the system's certificates, even for one plain call. That takes 50 to 100 ms of CPU."""
    load = httpcore2.default_ssl_context
    load_for = cache(lambda *_places, **options: load(**options))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(
            httpcore2,
            "default_ssl_context",
            lambda **options: load_for(os.getenv("SSL_CERT_FILE"), os.getenv("SSL_CERT_DIR"), **options),
        )
        yield


@pytest.fixture(autouse=True)
def _process_as_it_was() -> Iterator[None]:
    """A command takes its process for its own. Run inside a test, it would change the tests that follow."""
    yield
    logging.disable(logging.NOTSET)
    logging.root.setLevel(logging.WARNING)
    gc.enable()


@pytest.fixture(autouse=True)
def _same_draws(request: pytest.FixtureRequest) -> None:
    """Live tests draw afresh, or two runs on one machine would choose the same ports."""
    random.seed(None if _EXPLORES or request.node.get_closest_marker("live") else request.node.nodeid)


@pytest.fixture
def steady_clock() -> Iterator[None]:
    """For a test on real sockets whose timeouts would take a stall of the machine for a fault."""
    with without_stalls():
        yield


@pytest.fixture(scope="session")
def _shared() -> Iterator[list[Cluster]]:
    running: list[Cluster] = []
    yield running
    for cluster in running:
        cluster.stop()


@pytest.fixture
def cluster(_shared, request, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """The `laptop` fleet, shared by a run of tests. A test that breaks things starts its own."""
    if not _shared:
        _shared.append(Cluster.start(load_fleet("laptop"), tmp_path_factory.mktemp("shared")))
    yield _shared[0]
    if "cluster" not in getattr(request.node.stash[NEXT_TEST], "fixturenames", ()):
        with _shared.pop() as running:  # Even idle, it would take a third of a core from the rest.
            _audit(running.state)
            assert running.violations() == 0


@pytest.fixture
def start_cluster(request, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., Cluster]]:
    """Takes a fleet or its name, and `Cluster.start`'s options. Stops the cluster when the test ends."""
    started: list[Cluster] = []
    with ExitStack() as stack:

        def start(fleet: Fleet | str = "laptop", state: Path | None = None, **options) -> Cluster:
            fleet = load_fleet(fleet) if isinstance(fleet, str) else fleet
            running = Cluster.start(fleet, state or tmp_path_factory.mktemp("cluster"), **options)
            started.append(stack.enter_context(running))
            return running

        yield start
        for running in started:  # Shown only for a test that fails. In CI, nothing else is kept.
            request.node.add_report_section("teardown", "store's logs", _store_logs(running.state))
    for running in started:
        _audit(running.state)


def _store_logs(state: Path) -> str:
    """The last lines of each, which say what a node that never opened was waiting for."""
    logs = sorted((state / "logs").glob("store-*.log"))
    tails = ([log.name, *log.read_text(errors="replace").splitlines()[-12:]] for log in logs)
    return "\n".join(line[:300] for tail in tails for line in tail)


def _audit(state: Path) -> None:
    """Nodes survive their own exceptions, so a test would not otherwise notice one."""
    lines = (line for log in (state / "logs").glob("*.log") for line in log.read_text().splitlines())
    exceptions = [line for line in lines if '"exception":' in line]
    assert not exceptions, exceptions[0]
