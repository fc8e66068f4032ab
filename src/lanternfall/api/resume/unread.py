"""Records the resumes that are timed out before their bodies have been read, and so never have a stream."""

import asyncio
import random
import time

from lanternfall.api.errors import DEADLINE, ApiError
from lanternfall.api.reply.services import ReplyServices
from lanternfall.api.resume.resolver import UNSETTLED_FOR_S, reading_cpu_s
from lanternfall.api.tenants.accounts import Account
from lanternfall.records.facts import Fact, RequestRef, Resumes
from lanternfall.records.outcome import outcome

_MAX_AT_ONCE = 20_000
_PACE_S = 0.5  # Between two records of one request.
_VIEW_CPU_S = 0.0005


class UnreadResumes:
    def __init__(self, services: ReplyServices) -> None:
        self._services = services
        self._tasks: dict[str, asyncio.Task[None]] = {}  # By request.

    def on_refused(self, account: Account, error: ApiError, was_served: bool) -> ApiError:
        if error.ends_stream_of:
            self._note_timed_out(account, error.ends_stream_of)
        return error

    def _note_timed_out(self, account: Account, request_id: str) -> None:
        request = self._services.id_signer.read_request_id(account.name, request_id)
        now_ms = self._services.records.clock.now_ms()
        has_room = request_id not in self._tasks and len(self._tasks) < _MAX_AT_ONCE
        if request and has_room and now_ms < request.deadline_ms + 1000 * UNSETTLED_FOR_S:
            task = self._tasks[request_id] = asyncio.create_task(self._record(account, request, now_ms))
            task.add_done_callback(lambda _: self._tasks.pop(request_id))

    def close(self) -> None:
        for task in self._tasks.values():
            task.cancel()

    async def _record(self, account: Account, request: RequestRef, at_ms: int) -> None:
        """Only the request's other facts have its model and its prompt's length."""
        records = self._services.records
        facts = (await records.views.view(request, bool)).facts
        account.quota.cpu.charge(time.monotonic(), _VIEW_CPU_S + reading_cpu_s(facts))
        if not facts or facts[0].resumes is Resumes.NEVER:
            return
        if (found := outcome(facts)).status in ("completed", "failed"):
            return
        last = found.legs[-1]
        leg = Fact(
            request=request,
            tenant=last.tenant,
            model=last.model,
            resumes=last.resumes,
            call=found.call,
            prompt_tokens=last.prompt_tokens,
            scheduler=self._services.node.io.me.name,
            leg=random.randrange(1, 2**63),
            rank=last.rank + 1,
            opened_ms=at_ms,
            start_position=found.completion_tokens,
            at_ms=at_ms,
            ending="failed",
            reason=DEADLINE.code,
        )
        records.writer.record(leg)
        await asyncio.sleep(_PACE_S)
