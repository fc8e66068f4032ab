"""The built-in workloads, shared by the simulator and the live load generator.

Each makes a `scenario`: requests in outline, and events. Most draw conversations with `chat`, from the
distributions in `shapes` and the regional rates in `weather`; `traces` reads recorded ones instead. Just before
a request is sent, `compose` gives it tokens, and `replies` the answer that it must get.
"""

from collections.abc import Callable
from functools import partial

from lanternfall_lab.workloads.demand import DEMAND_SHAPES, flex_day, on_spot_market
from lanternfall_lab.workloads.evacuation import evacuation
from lanternfall_lab.workloads.herding import herding
from lanternfall_lab.workloads.others import (
    flash_crowd,
    flex_batch,
    light,
    long_documents,
    mixed,
    sessions,
    short_chats,
    surge,
    tool_loops,
)
from lanternfall_lab.workloads.outages import outages
from lanternfall_lab.workloads.peak import peak
from lanternfall_lab.workloads.preemption import preemption, preemption_with_notice
from lanternfall_lab.workloads.scenario import Scenario, Setting
from lanternfall_lab.workloads.stale_directory import stale_directory
from lanternfall_lab.workloads.target_traffic import FLOODS, agents, flood, reasoning, target

WORKLOADS: dict[str, Callable[[Setting], Scenario]] = {
    "peak": peak,
    **{name: partial(on_spot_market, shape) for name, shape in DEMAND_SHAPES.items()},
    "short-chats": short_chats,
    "long-documents": long_documents,
    "tool-loops": tool_loops,
    "sessions": sessions,
    "mixed": mixed,
    "flash-crowd": flash_crowd,
    "flex-batch": flex_batch,
    "flex-day": flex_day,
    "surge": surge,
    "light": light,
    "target": target,
    "agents": agents,
    "reasoning": reasoning,
    **{f"flood-{name}": partial(flood, mix) for name, mix in FLOODS.items()},
    "outages": outages,
    "evacuation": evacuation,
    "herding": herding,
    "stale-directory": stale_directory,
    "preemption": preemption,
    "preemption-with-notice": preemption_with_notice,
}
