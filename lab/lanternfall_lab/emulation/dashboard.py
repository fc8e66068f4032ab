"""What the dashboard has only on an emulated cluster: the bill, background traffic, and orders to break things."""

import asyncio
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import web

from lanternfall.cluster.admin import json_response
from lanternfall.cluster.local.layout import Setup
from lanternfall.cluster.manifest import NodeEntry
from lanternfall.config.errors import InputError
from lanternfall.dashboard.poller import Where
from lanternfall.dashboard.server import Dashboard
from lanternfall.dashboard.snapshot import ClusterSnapshot
from lanternfall.dashboard.view import ClusterView, PageQuery
from lanternfall_lab.emulation.background_traffic import BackgroundTraffic
from lanternfall_lab.emulation.cost_today import CostToday

_COST_FILE = "cost-today.json"


class EmulationView(ClusterView):
    def __init__(self, state: Path) -> None:
        super().__init__()
        self._cost = CostToday(state / _COST_FILE)
        self.traffic: BackgroundTraffic | None = None

    def note(self, snapshot: ClusterSnapshot, nodes: list[NodeEntry]) -> None:
        super().note(snapshot, nodes)
        if snapshot.spent_usd is not None and snapshot.account is not None:
            self.picture["today_usd"] = self._cost.add(snapshot.at_s, snapshot.account, snapshot.spent_usd)

    def for_page(self, query: PageQuery, now_s: float, unlocked: bool) -> dict[str, Any]:
        return super().for_page(query, now_s, unlocked) | {"traffic": bool(self.traffic and self.traffic.on)}


class EmulationDashboard(Dashboard):
    _view: EmulationView

    def __init__(self, setup: Setup, where: Where, app: web.Application) -> None:
        super().__init__(setup, where, app)
        self._view = EmulationView(setup.state)
        app.router.add_post("/api/{order:event|preempt}", self._guarded(self._tell_emulation))
        app.router.add_post("/api/traffic", self._guarded(self._switch_traffic))

    def _start_jobs(self, group: asyncio.TaskGroup) -> None:
        """The traffic uses the poller's session, so it must stop before that closes."""
        super()._start_jobs(group)
        self._view.traffic = BackgroundTraffic(self._poller, self._setup.alphabet)
        group.create_task(self._view.traffic.run())

    async def _tell_emulation(self, request: web.Request) -> web.Response:
        await self._poller.tell_emulation(request.match_info["order"], await request.read())
        return json_response({})

    async def _switch_traffic(self, request: web.Request) -> web.Response:
        manifest = self._poller.manifest
        if not (self._view.traffic and manifest.is_emulated) or manifest.fleet.has_real_engines:
            raise InputError("background traffic is only for a cluster that is emulated throughout")
        self._view.traffic.switch(msgspec.json.decode(await request.read(), type=bool))
        return json_response({})
