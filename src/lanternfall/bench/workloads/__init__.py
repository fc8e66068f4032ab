"""The built-in workloads, shared by the simulator and the live load generator."""

from collections.abc import Callable

from lanternfall.bench.workloads.day import day
from lanternfall.bench.workloads.peak import peak
from lanternfall.bench.workloads.scenario import Scenario, Setting

WORKLOADS: dict[str, Callable[[Setting], Scenario]] = {
    "peak": peak,
    "day": day,
}
