"""What the dashboard remembers between polls, and the bounded part of it that one page is sent."""

from collections import deque
from pathlib import Path
from typing import Any, Literal

from msgspec import Struct

from lanternfall.cluster.manifest import NodeEntry
from lanternfall.dashboard.changes import Changes
from lanternfall.dashboard.cost import CostToday
from lanternfall.dashboard.picture import picture_of
from lanternfall.dashboard.snapshot import ClusterSnapshot
from lanternfall.dashboard.tenants import UsageToday, tenant_page

HISTORY_S = 180.0
_COST_FILE = "cost-today.json"


class PageQuery(Struct, frozen=True):
    """What the operator has typed or picked."""

    requests: str = ""
    tenants: str = ""
    tenant_order: Literal["today", "now"] = "today"
    tenant_page: int = 0


class ClusterView:
    def __init__(self, state: Path) -> None:
        self.picture: dict[str, Any] = {}
        self.usage = UsageToday()
        self._history: deque[dict[str, Any]] = deque()
        self._changes = Changes()
        self._cost = CostToday(state / _COST_FILE)

    def note(self, snapshot: ClusterSnapshot, nodes: list[NodeEntry]) -> None:
        today_usd = None
        if snapshot.spent_usd is not None and snapshot.account is not None:
            today_usd = self._cost.add(snapshot.at_s, snapshot.account, snapshot.spent_usd)
        self.picture = picture_of(snapshot) | {"today_usd": today_usd}
        self._changes.note(snapshot, nodes)
        self._history.append(history_point(snapshot))
        while self._history[0]["at_s"] < snapshot.at_s - HISTORY_S:
            self._history.popleft()

    def for_page(self, query: PageQuery, now_s: float, unlocked: bool) -> dict[str, Any]:
        """Without the key it names no tenant and no request."""
        busiest, today = (self.picture["tenants"], self.usage.at(now_s)) if unlocked else ([], None)
        return self.picture | {
            "age_s": now_s - self.picture["at_s"],
            "history": list(self._history),
            "changes": list(self._changes.newest_first),
            "unlocked": unlocked,
            "requests": self.picture["requests"] if unlocked else [],
            "tenants": tenant_page(
                busiest, today, query.tenants, query.tenant_order == "now", query.tenant_page
            ),
        }


def history_point(snapshot: ClusterSnapshot) -> dict[str, Any]:
    """What the page draws over time."""
    drawn: tuple[str, ...] = (
        "offered_per_s",
        "good_per_s",
        "ttft_p50_ms",
        "ttft_p99_ms",
        "itl_p50_ms",
        "itl_p99_ms",
    )
    drawn += ("hit_ratio", "host_hit_ratio")
    point = {name: getattr(snapshot.figures, name) for name in drawn}
    return point | {"at_s": snapshot.at_s, "usd_per_hour": snapshot.usd_per_hour}
