"""One connection's account of its request: the usage, the plans and the attempt. It alone writes the records.

The cache hit has one rule. It is that of the attempt which makes the request's first token, and a resume reports
what its event id says.
"""

import random
import time
from collections.abc import Callable
from math import inf
from typing import cast

from msgspec.structs import replace

from lanternfall.api.errors import DEADLINE
from lanternfall.api.intake import ParsedRequest
from lanternfall.api.resume.ids import Attempt, Dating, Outline, Stem, pod_run_of
from lanternfall.native.events import SseEncoder
from lanternfall.protocol.attempts import later_number
from lanternfall.protocol.node import Node
from lanternfall.protocol.placement import Placement, ReportedTransport
from lanternfall.protocol.reply import Usage
from lanternfall.protocol.tokens import TOKEN_BYTES
from lanternfall.records.facts import Ending, Fact, Plan, Resumes
from lanternfall.records.positions import NOTE_EVERY_S
from lanternfall.records.service import Records
from lanternfall.records.writer import Wait, packed_fact

_MAX_RECORDED_PLANS = 32  # The first, and the newest others.
PROGRESS_EVERY_MS = 10_000  # Between those, a stream's positions are only noted (see `records.positions`).
_STUCK_S = 0.5  # While facts cannot be saved, progress is tried again this often.
_PREDICTION_MARGIN = 2  # A first token may take so many times its predicted time, with nothing wrong.
_PAUSE_S = 1.5  # A sound pod shows its progress more often than this.
_MAX_RANK = 10**9 - 1  # So that a rank fits an event id.


class Outcome:
    """The leg that one connection is. It holds no prompt, so it may outlive its stream."""

    # Of a reply that is not streamed.
    made_tokens, token_s, has_all_tokens = 0, -inf, False

    def __init__(self, node: Node, records: Records, parsed: ParsedRequest, sent: SseEncoder) -> None:
        request, token = parsed.request, parsed.resume_token
        self._node = node
        self._records = records
        self._sent = sent
        # The clock that event ids count down by. It keeps a leg's times in order, whatever the fleet clock does.
        self._epoch_s = parsed.signed_id.deadline_ms / 1000 - request.deadline_s
        self.prompt_tokens = len(request.tokens) // TOKEN_BYTES
        self.first_token_s = 0.0
        self.plans: list[tuple[float, Placement]] = []  # Each with the time that it took over.
        self.cached_tokens = token.stem.cached_tokens if token else None
        self.outline = token.stem.plan if token else Outline("", "", "", "")
        self.attempt = token.stem.attempt if token else None
        # Whether the next attempt only makes the same reply again. Otherwise it follows a fault, and branches.
        self.keeps_branch = False
        self.is_checked = False  # It is held to the records, so it can fail with no fault.
        self.ending: Ending | None = None
        self.reason = ""
        self.is_recorded = False
        self.has_recorded_tokens = False
        self.must_record_failure = False  # Even one that comes before its open.
        # The hit is an earlier attempt's or connection's. A later attempt would hit the cache that it computed.
        self._is_hit_fixed = token is not None
        self._inherited = self._stored_plans = self._outline_plans() if token else ()
        self._first_token_ms = 0
        self.dating = Dating.WAITING
        self._request = request
        self._is_streamed, self._says_latest = parsed.streamed, parsed.says_latest
        self._model_tag = parsed.model.tag
        self._cut_to_tokens = self.prompt_tokens if parsed.is_cut_to_fit else 0
        self._token_ms = 0
        self._withdrawal_slot: int | None = None
        rank = 0
        if token:
            # Of two tries from one event, only their client can say which it sent later.
            rank = min(max(token.stem.rank, parsed.tries_before) + 1, _MAX_RANK)
            self._token_ms = token.token_at_ms - parsed.signed_id.arrived_ms
            if token.stem.dating is Dating.COMPLETED:
                self.dating = Dating.COMPLETED
        self.leg = Fact(
            request=parsed.signed_id,
            tenant=request.tenant,
            model=request.adapter or request.model,
            resumes=Resumes.NEVER,
            call=parsed.call_key,
            client_request_id=parsed.client_request_id,
            prompt_tokens=self.prompt_tokens,
            scheduler=node.io.me.name,
            incarnation=node.io.me.incarnation,
            leg=random.randrange(1, 2**63) if token else 0,
            rank=rank,
            start_position=sent.position,
            at_ms=0,
            attempt=0,
            branch=0,
            retired=token.stem.retired if token else records.retired if parsed.is_resumable else (),
        )
        self.last_fact = self.leg
        if request.is_deferrable and not token:
            records.deferred.arrivals_ms[request.id] = parsed.signed_id.arrived_ms

    def usage(self, completion_tokens: int, reasoning_tokens: int | None = None) -> Usage:
        return Usage(self.prompt_tokens, self.cached_tokens, completion_tokens, reasoning_tokens)

    def stem(self) -> Stem:
        """It leaves out the hit of an attempt that has made no token, since another may take its place."""
        return Stem(
            self.leg.rank,
            self.cached_tokens if self._is_hit_fixed or self.first_token_s else None,
            self._request.identity,
            self.attempt,
            self.dating,
            self._token_ms,
            self.outline,
            self._model_tag,
            self._cut_to_tokens,
            self._request.window_tokens,
            self._request.call_seed,
            self.leg.retired or (),
        )

    # What happens to the leg.

    def open(self, resumes: Resumes, *, is_latest: bool = False) -> None:
        """Begins the leg. A first leg is then recorded by `save_open`, and a resume by `save`."""
        opened_ms = self._ms(time.monotonic())
        self._records.deferred.arrivals_ms.pop(self._request.id, None)
        self.leg = replace(self.leg, resumes=resumes, is_latest=is_latest, opened_ms=opened_ms)
        if resumes is not Resumes.ANY_REPLY:
            self.attempt = None
        elif self.leg.leg and not is_latest:
            self.leg = replace(self.leg, attempt=None, branch=None)
        if self.attempt and self.leg.attempt is not None:
            self._set_attempt(self.attempt)

    def place(self, placement: Placement, attempt_number: int | None) -> None:
        if self.first_token_s or placement.cached_tokens >= self.prompt_tokens:
            self._is_hit_fixed = True
        elif not self.leg.leg:
            self.cached_tokens = placement.cached_tokens if placement.is_hit_known else None
            self._is_hit_fixed = False
        is_guess = placement.awaits_prefix and not placement.is_disaggregated
        transport = "unknown" if is_guess else placement.transport
        number = self._plan_number(len(self.plans))
        self.outline = Outline(
            placement.prefill_pod, placement.decode_pod, transport, placement.reason, number
        )
        self.plans.append((time.monotonic(), placement))
        self._store_plans()
        if self.attempt:
            self._begin_attempt(attempt_number)
        elif not self.leg.opened_ms:
            self.attempt = Attempt(attempt_number or 0, 0, self.pod_run(placement.decode_pod))

    def note_cache_hit(self, cached_tokens: int) -> None:
        """Takes the engine's own figure. After a failover it may include some of the reply, which is left out."""
        if not self.leg.leg and (not self._is_hit_fixed or self.cached_tokens is None):
            self.cached_tokens = min(cached_tokens, self.prompt_tokens)
            self._is_hit_fixed = False
        if self.plans:
            self._correct_plan(self.plans[-1][1].with_cache_hit(cached_tokens))
        elif self._inherited:  # The leg that made this plan may have ended before its pod knew.
            self._inherited = self._stored_plans = (
                replace(self._inherited[-1], cached_tokens=cached_tokens),
            )

    def note_recomputed(self) -> None:
        if self.plans and self.plans[-1][1].is_disaggregated:
            self._correct_plan(self.plans[-1][1].without_hand_off())

    def note_first_token(self, now_s: float) -> None:
        self.first_token_s, self._first_token_ms = now_s, self._ms(now_s)

    def note_made(self, tokens: int, now_s: float, *, is_last: bool) -> None:
        self.made_tokens, self.token_s, self.has_all_tokens = self.made_tokens + tokens, now_s, is_last

    def adopt(self, attempt: int, branch: int, outline: Outline) -> None:
        """Goes on with another leg's attempt."""
        if outline != self.outline or self.plans:
            self.outline = outline
            self.plans = []
            self._inherited = self._stored_plans = self._outline_plans()
        if self.leg.resumes is Resumes.ANY_REPLY:
            self._set_attempt(Attempt(attempt, branch, self.pod_run(outline.decode_pod)))

    def give_up_being_latest(self) -> None:
        self.leg = replace(self.leg, is_latest=False, attempt=None, branch=None)

    def pod_run(self, pod: str) -> int:
        return pod_run_of(self._node.incarnation_of(pod))

    # Its records.

    def so_far(self, **ending: object) -> Fact:
        """Returns the leg as it is now. It has an ending only if that is given."""
        return replace(
            self.leg,
            at_ms=int(1000 * (self._epoch_s + time.monotonic())),
            position=self._sent.position,
            digest=self._sent.digest,
            cached_tokens=self.cached_tokens,
            first_token_ms=self._first_token_ms,
            plans=self._stored_plans,
            **ending,
        )

    def record(self) -> None:
        """Records the leg as it is now, and waits for nothing."""
        self._records.writer.record(self._next_fact())

    def record_progress(self) -> None:
        """Called after the leg's first tokens, and then whenever its SSE encoder's `check_s` has come."""
        if self._sent.position <= self.last_fact.position:
            return
        writer, now_s = self._records.writer, time.monotonic()
        is_recent = self.has_recorded_tokens and self._ms(now_s) < self.last_fact.at_ms + PROGRESS_EVERY_MS
        if writer.is_stuck:
            self._sent.check_s = min(self._sent.check_s, now_s + _STUCK_S)
        elif is_recent and writer.notes.has_holder:
            self.leg = replace(self.leg, step=self.leg.step + 1)
            writer.notes.note(packed_fact(self.so_far()))
            self._sent.check_s = now_s + NOTE_EVERY_S
        else:
            self.record()

    def save_open(self, then: Callable[[], None]) -> Wait:
        return self._records.writer.open(self._next_fact(), then)

    async def save(self, not_after_ms: int) -> bool:
        """Records the leg as it is now, and returns whether that could be done by then."""
        return await self._records.writer.save(self._next_fact(), not_after_ms)

    def complete(
        self,
        reason: str,
        keeper: str,
        written: tuple[int, int],
        then: Callable[[], None],
        *,
        may_linger: bool,
    ) -> Wait:
        """Calls `then` once the completion is safely on record. `send_ending` or `withdraw` must follow.

        `written` is the position and the digest of what the client is sent without the ending.
        """
        self.ending, self.reason = "completed", reason
        self.leg = replace(self.leg, keeper=keeper)
        completion = self._next_fact(is_unsent=True)
        self._withdrawal_slot = self._records.withdrawals.stand_by(completion, *written)
        return self._records.writer.end(completion, then, may_linger=may_linger)

    def send_ending(self, write: Callable[[], None]) -> None:
        """Nothing may come between the note and the write, since a crash there leaves the completion in doubt."""
        self._records.withdrawals.strike_out(self._take_withdrawal_slot())
        write()
        if self.ending == "completed":
            self.record()

    def withdraw(self, ending: Ending, reason: str) -> None:
        """Takes back a completion whose ending will never be written."""
        self.ending, self.reason = ending, reason
        self._records.withdrawals.record(self._next_fact(is_unsent=True), self._take_withdrawal_slot())

    def _take_withdrawal_slot(self) -> int | None:
        slot, self._withdrawal_slot = self._withdrawal_slot, None
        return slot

    def end(self, ending: Ending, reason: str, *, is_after_fault: bool) -> None:
        """Notes a failure or a hang-up, for `record_end` or `save_end`."""
        self.ending, self.reason = ending, reason
        self._records.deferred.arrivals_ms.pop(self._request.id, None)
        if reason == DEADLINE.code and self._had_too_little_time():
            self.leg = replace(self.leg, is_hurried=True)
        if is_after_fault and self.leg.leg and self._says_latest:
            self.leg = replace(self.leg, had_no_ending=True)
        if is_after_fault and self.leg.is_latest and not self.is_checked:
            # Its client has been told of the failure, whatever the old attempt goes on to do.
            self._begin_attempt()

    def _had_too_little_time(self) -> bool:
        """Whether its client chose a deadline that a sound pod could miss before anything is written."""
        request = self._request
        if request.has_default_deadline or len(self.plans) > 1:
            return False
        ready_s = request.deadline_s - request.allowed_s
        if self.plans and not self.leg.leg:
            ready_s = self.plans[0][0] + _PREDICTION_MARGIN * self.plans[0][1].predicted_s
        tpot_s = self._node.config.fleet.objectives.tpot_s
        if not self._is_streamed and self._was_keeping_pace(tpot_s):
            ready_s += request.max_tokens * tpot_s
        return ready_s > request.give_up_s

    def _was_keeping_pace(self, tpot_s: float) -> bool:
        """Whether its pod had finished, or was making tokens at over half the promised pace as time ran out."""
        request = self._request
        worked_s = max(self.token_s, request.worked_s)
        if not (made_tokens := max(self.made_tokens, request.estimated_tokens)):
            return request.give_up_s < worked_s + _PAUSE_S + 2 * tpot_s
        paced_s = min(self.first_token_s + 2 * made_tokens * tpot_s, worked_s + 2 * tpot_s)
        return self.has_all_tokens or request.give_up_s < paced_s + _PAUSE_S

    def record_end(self, *, is_refused: bool) -> None:
        """A leg that was never recorded has sent no token, so its hang-up needs no record."""
        if self.is_recorded or (self.must_record_failure and self.ending == "failed"):
            self._records.writer.record(self._next_fact(is_refused=is_refused))

    def save_end(self, then: Callable[[], None]) -> Wait:
        return self._records.writer.end(self._next_fact(), then)

    def _next_fact(self, *, is_unsent: bool = False, is_refused: bool = False) -> Fact:
        if self.is_recorded:
            self.leg = replace(self.leg, step=self.leg.step + 1)
        self.is_recorded = True
        if self.ending:
            fact = self.so_far(
                ending=self.ending, reason=self.reason, is_unsent=is_unsent, is_refused=is_refused
            )
        elif (fact := self.so_far()).position > fact.start_position:
            self.has_recorded_tokens = True
            self._sent.check_s = time.monotonic() + min(NOTE_EVERY_S, PROGRESS_EVERY_MS / 1000)
        self.last_fact = fact
        return fact

    def _begin_attempt(self, number: int | None = None) -> None:
        number = number or later_number(random.getrandbits(32))
        branch = self.attempt.branch if self.attempt and self.keeps_branch else number
        self._set_attempt(Attempt(number, branch, self.pod_run(self.outline.decode_pod)))

    def _set_attempt(self, attempt: Attempt) -> None:
        self.attempt = attempt
        self.leg = replace(self.leg, attempt=attempt.number, branch=attempt.branch)

    def _correct_plan(self, plan: Placement) -> None:
        self.plans[-1] = self.plans[-1][0], plan
        self.outline = self.outline._replace(prefill_pod=plan.prefill_pod, transport=plan.transport)
        self._store_plans()

    def _store_plans(self) -> None:
        plans = [
            Plan.of(plan, self._ms(at_s), self._plan_number(n)) for n, (at_s, plan) in enumerate(self.plans)
        ]
        del plans[1 : 1 - _MAX_RECORDED_PLANS]
        self._stored_plans = (*self._inherited, *plans)

    def _outline_plans(self) -> tuple[Plan, ...]:
        prefill_pod, decode_pod, transport, reason, number = self.outline
        at_ms = self._ms(time.monotonic())
        return (
            Plan(at_ms, prefill_pod, decode_pod, cast(ReportedTransport, transport), reason, number=number),
        )

    def _plan_number(self, index: int) -> int:
        return (self.leg.leg + index) % 2**16

    def _ms(self, monotonic_s: float) -> int:
        return int(1000 * (self._epoch_s + monotonic_s))
