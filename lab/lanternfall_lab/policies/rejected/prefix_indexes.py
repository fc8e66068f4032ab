"""Our planner and pods with other directories. `bench.studies.directory_race` measures them."""

from collections.abc import Callable, Container
from functools import partial

from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import Charter, Port
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.cluster_state_directory import Directory
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.policies.baselines.exact_index import EveryBlock, ExactIndex
from lanternfall_lab.policies.rejected.bloom import BloomDirectory, FilterPod
from lanternfall_lab.policies.rejected.homes import HomePlanner, MutePod
from lanternfall_lab.policies.staleness import OverheardPod, TrustingPlanner, TrustingPod, fresh_scheduler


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
