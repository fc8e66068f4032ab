"""Keeps a pod's own API shut unless a command that revokes a key would find the pod.

Commands ask the pods that schedulers list, and a scheduler drops a pod only after 10 s of silence. So a door is
open only on a shorter lease, which the pod renews while it is registered. After a lapse, it first catches up.
"""

import asyncio
from contextlib import aclosing
from time import monotonic

from aiohttp import web
from aiohttp.typedefs import Handler

from lanternfall.cluster.admin import AdminClient, AdminServer, json_response
from lanternfall.cluster.local.layout import Setup
from lanternfall.cluster.roles import BackgroundJob, PodDoor
from lanternfall.cluster.settings.confirmation import status_of
from lanternfall.cluster.settings.follower import SettingsFollower
from lanternfall.cluster.tenants.follower import follower_for
from lanternfall.config.fleet import Fleet
from lanternfall.protocol.node import Member, Node
from lanternfall.runtime.node import NodeRuntime
from lanternfall.runtime.process import rest
from lanternfall_lab.emulation.vllm_frontend import VllmFrontend

_LEASE_S = 5.0
_LARGE_LEASE_S = 3.0  # A pod of a large fleet takes longer to find that it is not registered.
_POLL_S = 0.1


class DoorLease(PodDoor):
    def __init__(self, setup: Setup, pod: Node, frontend: VllmFrontend, admin: AdminServer) -> None:
        self._setup, self._pod, self._frontend, self._admin = setup, pod, frontend, admin
        self._until_s = 0.0

    async def reconfigure(self, fleet: Fleet) -> None:
        await self._frontend.reconfigure(fleet)

    def follow_keys(self, runtime: NodeRuntime, settings: SettingsFollower) -> list[BackgroundJob]:
        self._runtime, self._settings = runtime, settings
        self._tenants = follower_for(self._setup, self._pod, self._frontend.tenants, runtime.connection)
        self._tenants.offer_on(self._admin.offer)
        self._admin.app.middlewares.append(self._guard)
        return [self._tenants.follow(), self._keep()]

    async def until_current(self) -> None:
        await asyncio.gather(self._settings.until_current(), self._tenants.until_current())

    def _registrar(self) -> Member | None:
        return self._runtime.io.member_list.members.get(self._runtime.registrar())

    async def _keep(self) -> None:
        while True:
            now_s = monotonic()
            if self._registrar() and (now_s < self._until_s or await self._catch_up()):
                self._until_s = now_s + (_LARGE_LEASE_S if self._runtime.io.scope.is_large else _LEASE_S)
            await rest(_POLL_S)

    @web.middleware
    async def _guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        give_up_s = monotonic() + _LEASE_S
        while request.method == "POST" and request.path.startswith("/v1/") and monotonic() > self._until_s:
            if monotonic() > give_up_s:
                message = "This pod reaches no scheduler, so it cannot tell which keys are valid."
                return json_response({"error": {"message": message, "type": "server_error"}}, 503)
            await rest(_POLL_S)
        return await handler(request)

    async def _catch_up(self) -> bool:
        """Returns whether the pod has all that its registrar had at this call. Silence does not show that."""
        settings, peers = self._settings, self._tenants.peers
        async with aclosing(AdminClient(self._setup)) as client:
            theirs = await status_of(registrar, client) if (registrar := self._registrar()) else None
        peers.has_heard_all = False
        peers.ask()
        settings.ask_peers()
        await asyncio.gather(settings.catch_up(), settings.hear_peers_out())
        return theirs is not None and settings.status().serial >= theirs.serial and peers.has_heard_all
