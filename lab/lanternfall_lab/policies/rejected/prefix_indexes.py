"""Our planner and pods with other prefix indexes. `lanternfall_lab.studies.prefix_index_race` measures them."""

from collections.abc import Callable, Container
from functools import partial

from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.state.prefix_index import PrefixIndex
from lanternfall_lab.policies.baselines.exact_index import EveryBlock, ExactIndex
from lanternfall_lab.policies.rejected.bloom import BloomIndex, FilterPod
from lanternfall_lab.policies.rejected.homes import HomePlanner, MutePod
from lanternfall_lab.policies.staleness import OverheardPod, TrustingPlanner, TrustingPod, fresh_scheduler


class _EveryBlockPod(Pod):
    kv_publisher_kind = EveryBlock


def _with(
    prefix_index: Callable[[Container[int]], PrefixIndex], io: NodeIO, config: ClusterConfig
) -> Scheduler:
    scheduler = Scheduler(io, config)
    scheduler.pool.cluster_state.prefix_index = prefix_index(scheduler.pool.cluster_state.by_number)
    return scheduler


PREFIX_INDEX_POLICIES = {
    "exact-directory": Cores(partial(_with, ExactIndex), _EveryBlockPod),
    "bloom-directory": Cores(partial(_with, BloomIndex), FilterPod),
    "no-directory": Cores(partial(Scheduler, planner=HomePlanner), MutePod),
    "fresh-directory": Cores(fresh_scheduler, OverheardPod),
    "trust-directory": Cores(partial(Scheduler, planner=TrustingPlanner), TrustingPod),
}
