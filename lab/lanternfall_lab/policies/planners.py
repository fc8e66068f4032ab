"""Changes the search that both of our planners use."""

from lanternfall.scheduler.routing.planner import JointPlanner
from lanternfall.scheduler.routing.recovery_planner import RecoveryPlanner
from lanternfall.scheduler.routing.search import PlanSearch


def planner_with(change: type[PlanSearch]) -> type[JointPlanner]:
    """Returns our planner with that subclass's overrides, for new requests and for recoveries alike."""
    recovery_planner = type(f"{change.__name__}Recovery", (change, RecoveryPlanner), {})
    return type(change.__name__, (change, JointPlanner), {"recovery_planner_kind": recovery_planner})
