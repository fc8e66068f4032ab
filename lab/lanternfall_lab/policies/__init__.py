"""Policies by name. Each is a set of cores that subclass ours, so the product needs no switch for any of them.

`baselines` are published routers, re-implemented. `ablations` are ours with one mechanism left out, `rejected` are
designs that lost to ours, and `mutants` have a planted bug. `crowding` and `staleness` add to any policy what one
workload needs, and `noise` adds engines that stray from the cost model.
"""

from functools import partial

from lanternfall.config.errors import InputError
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.policies.ablations.features import ABLATIONS
from lanternfall_lab.policies.ablations.placement_first import PlacementFirst
from lanternfall_lab.policies.ablations.servers import SERVER_ABLATIONS
from lanternfall_lab.policies.ablations.transfers import TRANSFER_POLICIES
from lanternfall_lab.policies.baselines import RULES, cores_of
from lanternfall_lab.policies.crowding import with_crowding
from lanternfall_lab.policies.cues import with_cues
from lanternfall_lab.policies.mutants.defences import MUTANTS
from lanternfall_lab.policies.mutants.spoiled_cache import SPOILED_CACHE_POLICIES
from lanternfall_lab.policies.noise import NOISE, with_noise
from lanternfall_lab.policies.planners import planner_with
from lanternfall_lab.policies.rejected.event_batches import EVENT_BATCHES
from lanternfall_lab.policies.rejected.late_binding import LATE_BINDING_POLICIES
from lanternfall_lab.policies.rejected.prefix_indexes import PREFIX_INDEX_POLICIES
from lanternfall_lab.policies.rejected.recovery import RECOVERY_POLICIES
from lanternfall_lab.policies.staleness import with_lag
from lanternfall_lab.workloads.drill import ON_CUE
from lanternfall_lab.workloads.preemption import CROWD
from lanternfall_lab.workloads.stale_directory import LAG

POLICIES: dict[str, Cores] = {
    "lanternfall": Cores(),
    **{name: cores_of(name) for name in RULES},
    "placement-first": Cores(scheduler=partial(Scheduler, planner=planner_with(PlacementFirst))),
    "event-batches": EVENT_BATCHES,
    **ABLATIONS,
    **SERVER_ABLATIONS,
    **LATE_BINDING_POLICIES,
    **RECOVERY_POLICIES,
    **PREFIX_INDEX_POLICIES,
    **TRANSFER_POLICIES,
    **SPOILED_CACHE_POLICIES,
    **MUTANTS,
}


def cores_for(policy: str) -> Cores:
    """A name may end with a scenario's staging, as `Scenario.staged` gives it."""
    if policy.endswith(f"+{CROWD}"):
        return with_crowding(cores_for(policy.removesuffix(f"+{CROWD}")))
    if policy.endswith(f"+{ON_CUE}"):
        return with_cues(cores_for(policy.removesuffix(f"+{ON_CUE}")))
    if policy.endswith(f"+{LAG}"):
        return with_lag(cores_for(policy.removesuffix(f"+{LAG}")))
    # `+noise`. Gain: it shows what depends on an exact cost model. Simulated, `servers` once held load 0.75 with
    # it and 0.86 without. Why off: it departs from the frozen cost model. Turn on: for figures that should hold
    # on engines that vary. See journal/noisy-engines.md.
    if policy.endswith(f"+{NOISE}"):
        return with_noise(cores_for(policy.removesuffix(f"+{NOISE}")))
    if "," in policy and is_baseline(policy):
        return cores_of(policy)
    if policy not in POLICIES:
        raise InputError(f"--policy {policy} is unknown; choose from {', '.join(POLICIES)}")
    return POLICIES[policy]


def is_baseline(policy: str) -> bool:
    return policy.partition(",")[0] in RULES
