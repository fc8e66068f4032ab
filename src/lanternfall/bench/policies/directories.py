"""Our planner and pods with other directories. `bench.studies.directory_race` measures them."""

from collections.abc import Callable, Container
from functools import partial

from lanternfall.bench.policies.bloom import BloomDirectory, FilterPod
from lanternfall.bench.policies.exact_index import EveryBlock, ExactIndex
from lanternfall.bench.policies.homes import HomePlanner, MutePod
from lanternfall.bench.policies.staleness import OverheardPod, TrustingPlanner, TrustingPod, fresh_scheduler
from lanternfall.model.node import Charter, Port
from lanternfall.pod.core import Pod
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.core import Scheduler
from lanternfall.scheduler.directory import Directory


class _EveryBlockPod(Pod):
    announcer_kind = EveryBlock


def _with(directory: Callable[[Container[int]], Directory], port: Port, charter: Charter) -> Scheduler:
    scheduler = Scheduler(port, charter)
    scheduler.view.directory = directory(scheduler.view.by_number)
    return scheduler


DIRECTORY_POLICIES = {
    "exact-directory": Cores(partial(_with, ExactIndex), _EveryBlockPod),
    "bloom-directory": Cores(partial(_with, BloomDirectory), FilterPod),
    "no-directory": Cores(partial(Scheduler, planner=HomePlanner), MutePod),
    "fresh-directory": Cores(fresh_scheduler, OverheardPod),
    "trust-directory": Cores(partial(Scheduler, planner=TrustingPlanner), TrustingPod),
}
