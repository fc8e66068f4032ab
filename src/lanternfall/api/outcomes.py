"""Serves `GET /v1/requests/{id}`. The records give the answer, but only a scheduler knows what it is running."""

import time
from dataclasses import replace

import msgspec

from lanternfall.api.errors import ApiError
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.http.request import HttpRequest
from lanternfall.api.prompt.workers import TaskPool
from lanternfall.api.reply.batch import BATCH_PREFIX
from lanternfall.api.reply.services import ReplyServices
from lanternfall.api.resume.ids import read_unverified
from lanternfall.api.running import RunningLegs
from lanternfall.api.tenants.accounts import Account
from lanternfall.records.lookups import Expired, NotAccepted, PartlyKnown
from lanternfall.runtime.store import StoreAway

PATH = b"/v1/requests/"
_LOOKUP_CPU_S = 0.0005  # About what a look-up costs in later turns of the loop, here and at the recorders.
_STEP_CPU_S, _FREE_STEPS = 20e-6, 64  # A tenant can make a timeline long, by resuming again and again.
_NOT_FOUND = ApiError(
    404, "request_not_found", "This key has no accepted request with that id on record.", "id"
)
_OF_A_BATCH = replace(
    _NOT_FOUND, message="That call had several prompts. Look up each choice's `request_id`."
)
_EXPIRED = ApiError(
    404,
    "request_expired",
    "Records as old as this request's are no longer kept. It may have completed.",
    "id",
)
_UNAVAILABLE = ApiError(
    503, "ledger_unavailable", "The store is unavailable, and the outcome is not known without it. Try again."
)


class OutcomeRoute:
    def __init__(self, services: ReplyServices, task_pool: TaskPool, running: RunningLegs) -> None:
        self._services = services
        self._task_pool = task_pool
        self._running = running

    def serve(self, account: Account | None, connection: HttpConnection, http: HttpRequest) -> None:
        """With no account, the caller is the operator. Only a request's records then show whose it is."""
        id_signer = self._services.id_signer
        request_id = http.target.removeprefix(PATH).decode(errors="replace")
        request = (
            id_signer.read_request_id(account.name, request_id) if account else read_unverified(request_id)
        )
        if request is None:
            raise replace(_OF_A_BATCH if request_id.startswith(BATCH_PREFIX) else _NOT_FOUND)

        def charge_for(steps: int) -> None:
            connection.quota.cpu.charge(time.monotonic(), max(steps - _FREE_STEPS, 0) * _STEP_CPU_S)

        async def look_up() -> None:
            try:
                answer = await self._services.records.lookups.describe(request, self._running.ask)
            except Expired:
                raise replace(_EXPIRED) from None
            except NotAccepted:
                raise replace(_NOT_FOUND) from None
            except PartlyKnown as known:
                charge_for(known.steps)
                raise replace(_UNAVAILABLE, last_known=known.last_known) from None
            except StoreAway:
                raise replace(_UNAVAILABLE) from None
            if not (account or answer["tenant"] or answer["unaccounted_for"]):
                raise replace(_NOT_FOUND)
            charge_for(len(answer["timeline"]))
            connection.respond(200, msgspec.json.encode(answer))

        self._task_pool.start(connection, connection.quota.lookups, 1, look_up)
        connection.quota.cpu.charge(time.monotonic(), _LOOKUP_CPU_S)
