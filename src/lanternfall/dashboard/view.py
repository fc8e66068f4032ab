"""What the dashboard remembers between polls, and the bounded part of it that one page is sent."""

from typing import Any, Literal

from msgspec import Struct

from lanternfall.cluster.manifest import NodeEntry
from lanternfall.dashboard.changes import Changes
from lanternfall.dashboard.history import History
from lanternfall.dashboard.picture import picture_of
from lanternfall.dashboard.snapshot import ClusterSnapshot
from lanternfall.dashboard.tenants import UsageToday, tenant_page


class PageQuery(Struct, frozen=True):
    """What the operator has typed or picked."""

    requests: str = ""
    tenants: str = ""
    tenant_order: Literal["today", "now"] = "today"
    tenant_page: int = 0
    link: str = ""
    span: Literal["hour", "minutes"] = "hour"


class ClusterView:
    def __init__(self) -> None:
        self.picture: dict[str, Any] = {}
        self.usage = UsageToday()
        self._history = History()
        self._first_link = ""
        self._changes = Changes()

    def note(self, snapshot: ClusterSnapshot, nodes: list[NodeEntry]) -> None:
        self.picture = picture_of(snapshot)
        self._changes.note(snapshot, nodes)
        self._history.note(snapshot)
        self._first_link = snapshot.links[0].name if snapshot.links else ""

    def for_page(self, query: PageQuery, now_s: float, unlocked: bool) -> dict[str, Any]:
        """Without the key it names no tenant and no request."""
        busiest, today = (self.picture["tenants"], self.usage.at(now_s)) if unlocked else ([], None)
        link = query.link or self._first_link
        return self.picture | {
            "age_s": now_s - self.picture["at_s"],
            "history": self._history.charts(link, query.span == "hour"),
            "charted_link": link,
            "changes": list(self._changes.newest_first),
            "unlocked": unlocked,
            "requests": self.picture["requests"] if unlocked else [],
            "tenants": tenant_page(
                busiest, today, query.tenants, query.tenant_order == "now", query.tenant_page
            ),
        }
