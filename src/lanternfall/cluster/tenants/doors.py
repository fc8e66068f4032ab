"""Keeps a pod's own API shut unless a command that revokes a key would find the pod.

Commands ask the pods that schedulers list, and a scheduler drops a pod only after 10 s of silence. So a door is
open only on a shorter lease, which the pod renews while it is registered. After a lapse, it first catches up.
"""

import asyncio
from collections.abc import Callable
from contextlib import aclosing
from time import monotonic

from aiohttp import web
from aiohttp.typedefs import Handler

from lanternfall.cluster.admin import AdminClient, Operator, json_response
from lanternfall.cluster.settings.confirmation import status_of
from lanternfall.cluster.settings.follower import SettingsFollower
from lanternfall.cluster.tenants.follower import TenantFollower
from lanternfall.protocol.node import Member
from lanternfall.runtime.process import rest

_LEASE_S = 5.0
_POLL_S = 0.1


class DoorLease:
    def __init__(
        self,
        settings: SettingsFollower,
        tenants: TenantFollower,
        registrar: Callable[[], Member | None],
        operator: Operator,
    ) -> None:
        self._settings, self._tenants, self._registrar = settings, tenants, registrar
        self._operator = operator
        self._until_s = 0.0

    async def keep(self) -> None:
        while True:
            now_s = monotonic()
            if self._registrar() and (now_s < self._until_s or await self._catch_up()):
                self._until_s = now_s + _LEASE_S
            await rest(_POLL_S)

    @web.middleware
    async def guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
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
        async with aclosing(AdminClient(self._operator)) as client:
            theirs = await status_of(registrar, client) if (registrar := self._registrar()) else None
        peers.has_heard_all = False
        peers.ask()
        settings.ask_peers()
        await asyncio.gather(settings.catch_up(), settings.hear_peers_out())
        return theirs is not None and settings.status().serial >= theirs.serial and peers.has_heard_all
