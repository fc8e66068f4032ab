"""Policies by name. Each is a set of cores, made by subclassing ours, so none needs a switch in them.

published routers   `baselines` names them: a rule from `rules`, inside a `router`, on `stock_pods`
other directories   `directories` names them: `exact_index`, `bloom`, `homes`, and those of `staleness`
one idea left out   `omissions`, `placement_first`, `recovery`, `server_ablations` and `transfers`
other designs       `late_binding`
planted bugs        `breakages` and `spoiled_cache`, which show that the checkers can fail
stagings            `crowding` and `staleness` add to any policy what one workload needs, and `noise` engines
                    that stray from the cost model
"""

from functools import partial

from lanternfall.bench.policies.baselines import RULES, cores_of
from lanternfall.bench.policies.breakages import BREAKAGES
from lanternfall.bench.policies.crowding import with_crowding
from lanternfall.bench.policies.directories import DIRECTORY_POLICIES
from lanternfall.bench.policies.late_binding import LATE_BINDING_POLICIES
from lanternfall.bench.policies.noise import NOISE, with_noise
from lanternfall.bench.policies.omissions import OMISSIONS
from lanternfall.bench.policies.placement_first import PlacementFirst
from lanternfall.bench.policies.recovery import RECOVERY_POLICIES
from lanternfall.bench.policies.server_ablations import SERVER_ABLATIONS
from lanternfall.bench.policies.spoiled_cache import SPOILED_CACHE_POLICIES
from lanternfall.bench.policies.staleness import with_lag
from lanternfall.bench.policies.transfers import TRANSFER_POLICIES
from lanternfall.bench.workloads.preemption import CROWD
from lanternfall.bench.workloads.stale_directory import LAG
from lanternfall.model.errors import InputError
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.core import Scheduler

POLICIES: dict[str, Cores] = {
    "lanternfall": Cores(),
    **{name: cores_of(name) for name in RULES},
    "placement-first": Cores(scheduler=partial(Scheduler, planner=PlacementFirst)),
    **OMISSIONS,
    **SERVER_ABLATIONS,
    **LATE_BINDING_POLICIES,
    **RECOVERY_POLICIES,
    **DIRECTORY_POLICIES,
    **TRANSFER_POLICIES,
    **SPOILED_CACHE_POLICIES,
    **BREAKAGES,
}


def cores_for(policy: str) -> Cores:
    """A name may end with a scenario's staging, as `Scenario.staged` gives it."""
    if policy.endswith(f"+{CROWD}"):
        return with_crowding(cores_for(policy.removesuffix(f"+{CROWD}")))
    if policy.endswith(f"+{LAG}"):
        return with_lag(cores_for(policy.removesuffix(f"+{LAG}")))
    if policy.endswith(f"+{NOISE}"):
        return with_noise(cores_for(policy.removesuffix(f"+{NOISE}")))
    if "," in policy and is_baseline(policy):
        return cores_of(policy)
    if policy not in POLICIES:
        raise InputError(f"--policy {policy} is unknown; choose from {', '.join(POLICIES)}")
    return POLICIES[policy]


def is_baseline(policy: str) -> bool:
    return policy.partition(",")[0] in RULES
