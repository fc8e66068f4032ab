"""Ends and records the resumes that time out before their bodies are read, and so never have a stream."""

import asyncio
import random
import time
from contextlib import suppress

from lanternfall.api.dialects.blocks import read_mark
from lanternfall.api.errors import DEADLINE, ApiError, ErrorFormat
from lanternfall.api.models import ModelDirectory
from lanternfall.api.reply.services import ReplyServices
from lanternfall.api.resume.ids import model_tag_in, place_in, read_unverified
from lanternfall.api.resume.resolver import UNSETTLED_FOR_S, reading_cpu_s
from lanternfall.api.tenants.accounts import Account
from lanternfall.records.facts import Fact, RequestRef, Resumes
from lanternfall.records.outcome import outcome

_MAX_AT_ONCE = 20_000
_PACE_S = 0.5  # Between two records of one request.
_PAUSES_S = (0, 1, 2, 4, 8, 15)
_VIEW_CPU_S = 0.0005


def last_event(
    models: ModelDirectory, spelling: ErrorFormat, headers: dict[bytes, bytes], error: ApiError
) -> bytes:
    """Spells the ending of such a resume as its stream would have, from its headers alone."""
    if headers.get(b"x-resumable-whole", b"").strip() == b"1":
        return b"event: error\nstatus: %d\ndata: %b\n\n" % (error.status, spelling.body(error))
    event_id, request = headers[b"last-event-id"], read_unverified(error.ends_stream_of)
    assert request
    number, mark = place_in(event_id)
    with suppress(ValueError):  # Only a dialect with blocks has such a mark.
        number += read_mark(mark)[0]
    tag = model_tag_in(event_id)
    model = next((each.name for each in models.loaded if each.tag == tag), "")
    return spelling.event(error, number, request.id, request.arrived_ms // 1000, model)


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
        for pause_s in _PAUSES_S:  # The records may be out of reach for a while.
            await asyncio.sleep(pause_s)
            facts = (await records.views.view(request, bool)).facts
            account.quota.cpu.charge(time.monotonic(), _VIEW_CPU_S + reading_cpu_s(facts))
            if facts:
                break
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
