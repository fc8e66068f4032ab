"""Takes offers, and brings each job's context into memory: from the cache, from the next pod, or by prefill.

A job goes one way: `_on_offer`, `_grant`, `_proceed` once what it waits for is here, `_finish`. It leaves
through `_close` alone, and expires if nothing else closes it, so no lost message can leak what it holds.
"""

from functools import partial

from msgspec.structs import replace

from lanternfall.model.blocks import BLOCK_TOKENS, LAYER_GROUPS, TOKEN_BYTES, blocks_for, reusable_blocks
from lanternfall.model.messages.serving import (
    EXPIRY_GRACE_S,
    Cancel,
    Declined,
    Granted,
    Leg,
    Offer,
    Shortage,
    Urgency,
)
from lanternfall.pod import shares
from lanternfall.pod.admission import Admission
from lanternfall.pod.arrivals import Arrivals
from lanternfall.pod.far_sender import FarTransfer
from lanternfall.pod.followers import Followers
from lanternfall.pod.job import Job
from lanternfall.pod.outbound import Outbound
from lanternfall.pod.pieces import Inbound
from lanternfall.pod.prefill_queue import Prefill
from lanternfall.pod.rack import Rack
from lanternfall.pod.scrutiny import grant_fits, is_whole
from lanternfall.pod.streams import Streams

# One pod may be both an attempt's decode pod and its source, so a source's job is named with this bit added.
_SOURCE_BIT = 1 << 31
_MOST_COUNTED_S = 0.5  # One huge prompt that was declined does not make a pod look overrun.


class Jobs:
    inbound_kind = Inbound
    outbound_kind = Outbound

    def __init__(self, rack: Rack, streams: Streams, admission: Admission) -> None:
        self.by_attempt: dict[int, Job] = {}
        self._rack, self._streams, self._admission = rack, streams, admission
        self._port, self._memory, self._lanes = rack.port, rack.memory, rack.lanes
        self._outbound = self.outbound_kind(rack, rack.lanes, self._is_live)
        self._followers = Followers(rack.lanes, rack.announcer)
        self._arrivals = Arrivals(rack, self._supplied_by, self._check_inbound, self._blame_supplier)
        rack.handlers |= {
            Offer: self._on_offer,
            Granted: self._on_granted,
            Declined: self._on_declined,
            Cancel: self._on_cancel,
        }

    def expire(self) -> None:
        now_s = self._port.now_s()
        for job in [job for job in self.by_attempt.values() if job.expires_s < now_s]:
            self._fail(job, Shortage.BROKEN)

    def on_peer_down(self, name: str) -> None:
        for job in [job for job in self.by_attempt.values() if name in (job.asker, job.supplier)]:
            self._fail(job, Shortage.BROKEN, blame=name)

    def _on_offer(self, asker: str, offer: Offer) -> None:
        if (
            offer.attempt in self.by_attempt
            or offer.attempt in self._streams.by_attempt
            or not is_whole(offer)
        ):
            return
        leg, onward = offer.route[0], offer.route[1:]
        only_supplies = not (offer.reply or leg.computes)
        if not only_supplies and not (self._rack.open and (self._rack.role == "decode" or not offer.reply)):
            self._port.send(asker, Declined(offer.attempt, self._port.me.name, Shortage.CLOSED))
            return
        job = self._open(asker, offer, is_hit=leg.computes or only_supplies)
        if leg.takes_over:
            self._hand_over(job)
            return
        if onward and leg.computes and job.hold.tip.end >= onward[0].expected_blocks:
            onward = ()  # It has the prefix itself.
        cached_blocks = onward[0].expected_blocks if onward else self._followers.follow(job)
        if not onward and cached_blocks < offer.first_block:
            self._fail(job, Shortage.STALE)
            return
        job.answer.cached_tokens = cached_blocks * BLOCK_TOKENS
        if only_supplies:
            job.answer.supplies_blocks = cached_blocks
        elif (shortage := self._admit(job, onward)) is not None:
            self._fail(job, shortage)
            return
        if onward:
            self._pass_on(job, onward)
        elif self._grant(job) and not job.leader:
            self._proceed(job)

    def _open(self, asker: str, offer: Offer, *, is_hit: bool) -> Job:
        now_s = self._port.now_s()
        hold = self._memory.pin(offer.hashes, reusable_blocks(offer.context_tokens), now_s, is_hit=is_hit)
        answer = Granted(offer.attempt, 0.0, blocks_for(offer.context_tokens), 0, hold.tip.end * BLOCK_TOKENS)
        expires_s = now_s + offer.patience_s + EXPIRY_GRACE_S  # Until it is granted, however late it is due.
        audience = self._rack.announcer.audience_for(self._rack.region_of(offer.scheduler))
        job = self.by_attempt[offer.attempt] = Job(offer, asker, hold, now_s, answer, expires_s, audience)
        job.sent_blocks = offer.have_blocks
        return job

    def _admit(self, job: Job, onward: tuple[Leg, ...]) -> Shortage | None:
        offer, leg, profile = job.offer, job.offer.route[0], self._lanes.profile
        if leg.computes:
            cached_tokens = job.answer.cached_tokens
            work_s = profile.work_s(offer.context_tokens - cached_tokens, cached_tokens)
            on_done = partial(self._finish, job)
            job.task = Prefill(
                cached_tokens, offer.context_tokens, work_s, job.due_s - leg.transfer_s, on_done
            )
            job.task.urgent = offer.urgency is Urgency.RECOVERY
            if onward:
                job.answer.ready_in_s = onward[0].transfer_s
        if offer.reply:
            job.decode_load_s = profile.decode_load_s(1, offer.context_tokens)
        shortage = self._admission.shortage(job)
        if shortage is not None:
            job.decode_load_s = 0.0
            if job.task and shortage is Shortage.PREFILL and offer.urgency is Urgency.NEW:
                self._rack.turned_away_s += min(job.task.work_s, _MOST_COUNTED_S)
            return shortage
        self._lanes.promised_s += job.decode_load_s
        if job.task:
            self._followers.lead(job)
        return None

    def _hand_over(self, job: Job) -> None:
        handed = self._streams.hand_over(job.offer)
        if handed is None:
            self._fail(job, Shortage.STALE)
            return
        job.rows, job.answer.ahead, job.answer.ahead_cache = handed
        job.answer.cached_tokens = job.offer.context_tokens
        self._answer(job)
        self._outbound.send_whole(job, job.answer.supplies_blocks)
        self._close(job)

    def _pass_on(self, job: Job, onward: tuple[Leg, ...]) -> None:
        offer, have_blocks = job.offer, job.hold.tip.end
        job.supplier = onward[0].pod
        job.inbound = self.inbound_kind(offer.hashes, have_blocks, blocks_for(offer.context_tokens))
        own_s = self._lanes.alone_s(job.task) + offer.route[0].transfer_s if job.task else 0.0
        due_in_s = offer.due_in_s - own_s - self._rack.delay_to_s(job.supplier)
        tokens = offer.tokens if onward[0].computes else b""
        job.supplier_attempt = offer.attempt if onward[0].computes else offer.attempt | _SOURCE_BIT
        passed = replace(
            offer,
            attempt=job.supplier_attempt,
            route=onward,
            tokens=tokens,
            due_in_s=due_in_s,
            reply=None,
            have_blocks=have_blocks,
        )
        self._port.send(job.supplier, passed)

    def _on_granted(self, sender: str, granted: Granted) -> None:
        job = self._supplied_by(sender, granted.attempt)
        if not job or job.supplied_blocks is not None:
            return
        if not grant_fits(granted, job.offer):
            self._blame_supplier(job)
            return
        job.supplied_blocks = max(granted.supplies_blocks, job.hold.tip.end)
        answer = job.answer
        answer.cached_tokens = max(granted.cached_tokens, answer.reused_tokens if job.task else 0)
        answer.fetched = granted.fetched or job.task is not None
        answer.ahead, answer.ahead_cache = granted.ahead, granted.ahead_cache
        supplied_in_s = self._port.now_s() - job.offered_s + granted.ready_in_s
        own_s = self._lanes.alone_s(job.task) if job.task else 0.0
        answer.ready_in_s = max(answer.ready_in_s, supplied_in_s + own_s)
        if self._grant(job):
            self._check_inbound(job)

    def _grant(self, job: Job) -> bool:
        """Answers the asker, after asking the gate if the cache must cross a link. False if the job failed."""
        region = self._rack.region_of(job.asker)
        size_bytes = self._outbound.size_bytes(job.answer.supplies_blocks - job.sent_blocks)
        if job.offer.reply or region == self._port.me.region or size_bytes <= 0:
            self._answer(job)
            return True
        job.far = FarTransfer(
            job.offer.attempt,
            job.asker,
            size_bytes,
            on_granted=partial(self._answer, job),
            on_arrived=partial(self._close, job),
            on_refused=partial(self._fail, job, Shortage.LINK),
        )
        now_s = self._port.now_s()
        head_start_s = 0.0
        if job.task and job.offer.route[0].layered:  # Its first layer is ready long before its last.
            head_start_s = self._lanes.alone_s(job.task) * (1 - 1 / LAYER_GROUPS)
        ready_in_s = max(job.ready_s - head_start_s - now_s, 0.0)
        if not self._outbound.far.open(job.far, region, ready_in_s, job.due_s - now_s):
            self._fail(job, Shortage.LINK)
        return self._is_live(job)

    def _answer(self, job: Job, arrives_in_s: float = 0.0) -> None:
        now_s = self._port.now_s()
        ready_in_s = max(job.ready_s - now_s, arrives_in_s)
        job.expires_s = max(job.due_s, now_s + 1.5 * ready_in_s) + job.offer.patience_s + EXPIRY_GRACE_S
        self._port.send(job.asker, replace(job.answer, ready_in_s=ready_in_s))

    def _blame_supplier(self, job: Job) -> None:
        self._fail(job, Shortage.BROKEN, blame=job.supplier)

    def _check_inbound(self, job: Job) -> None:
        inbound = job.inbound
        if not inbound or job.supplied_blocks is None:
            return
        if (rows := inbound.rows_if_complete(job.supplied_blocks)) is None:
            return
        job.rows, job.supplier = self._memory.cache.rows_to(job.hold.tip) + rows, None
        if job.task:
            self._port.call_at(inbound.lands_s, self._proceed, job)
        else:
            self._finish(job)

    def _proceed(self, job: Job) -> None:
        """Everything that the job was waiting for is here."""
        if not self._is_live(job):
            return
        offer, task = job.offer, job.task
        job.rows = job.rows or self._memory.cache.rows_to(job.hold.tip)
        cached_blocks = len(job.rows) // shares.ROW_BYTES
        if cached_blocks < (offer.first_block if task else job.answer.supplies_blocks):
            self._fail(job, Shortage.STALE)  # Its leader was cancelled.
            return
        if not task:
            self._finish(job)
            return
        task.done_tokens = cached_blocks * BLOCK_TOKENS
        task.work_s = self._lanes.profile.work_s(task.end_tokens - task.done_tokens, task.done_tokens)
        tokens = offer.tokens[(cached_blocks - offer.first_block) * BLOCK_TOKENS * TOKEN_BYTES :]
        job.rows += shares.compute(tokens, task.done_tokens, job.rows)
        if offer.route[0].layered and not offer.reply:
            self._outbound.send_whole(job, cached_blocks)
            task.on_chunk = partial(self._outbound.send_layers, job)
        self._lanes.enqueue(task)

    def _finish(self, job: Job) -> None:
        """The whole context is in memory, or on the fabric."""
        offer, now_s = job.offer, self._port.now_s()
        if offer.reply or job.task:
            self._memory.commit(job.hold, offer.hashes, job.rows)
            if not offer.reply or offer.reply.keeper == self._port.me.name:
                self._memory.keep(job.hold, job.audience, now_s)
                job.foretold = b""
        self._release_followers(job)
        if offer.reply:
            if self._streams.start(job):
                self._forget(job)
            else:
                self._fail(job, Shortage.MEMORY)
            return
        sent_s = self._outbound.send_whole(job, job.answer.supplies_blocks)
        if offer.route[0].gives_up:
            self._memory.cache.demote(job.hold.tip)
        if not job.far:
            self._port.call_at(sent_s, self._close, job)

    def _release_followers(self, job: Job) -> None:
        for follower in self._followers.step_down(job):
            limit_blocks = reusable_blocks(follower.offer.context_tokens)
            self._memory.catch_up(follower.hold, follower.offer.hashes, limit_blocks)
            self._port.call_at(self._port.now_s(), self._proceed, follower)

    def _on_declined(self, sender: str, declined: Declined) -> None:
        if job := self._supplied_by(sender, declined.attempt):
            job.supplier = None
            self._port.send(job.asker, replace(declined, attempt=job.offer.attempt))
            self._close(job)

    def _on_cancel(self, sender: str, cancel: Cancel) -> None:
        if job := self.by_attempt.get(cancel.attempt):
            self._close(job)
        else:
            self._streams.cancel(cancel.attempt)

    def _fail(self, job: Job, shortage: Shortage, blame: str | None = None) -> None:
        if self._is_live(job):
            self._port.send(
                job.asker,
                Declined(job.offer.attempt, blame or self._port.me.name, shortage, job.hold.tip.end),
            )
            self._close(job)

    def _close(self, job: Job) -> None:
        if not self._is_live(job):
            return
        now_s = self._port.now_s()
        if job.supplier:
            self._port.send(job.supplier, Cancel(job.supplier_attempt))
        if job.inbound and not job.rows and (rows := job.inbound.whole_rows()):
            # What did arrive is good cache, and the next attempt need not move or compute it again.
            self._memory.commit(job.hold, job.offer.hashes, rows, job.inbound.first_block)
            self._memory.keep(job.hold, job.audience, now_s)
        if job.task:
            self._lanes.cancel(job.task)
        if job.far:
            self._outbound.far.close(job.far)
        self._release_followers(job)
        self._memory.release(job.hold, now_s)
        self._forget(job)

    def _forget(self, job: Job) -> None:
        del self.by_attempt[job.offer.attempt]
        self._lanes.promised_s = self._lanes.promised_s - job.decode_load_s if self.by_attempt else 0.0
        self._followers.unfollow(job)
        job.task = job.far = None  # They refer back to the job, and cycles are never collected.

    def _supplied_by(self, sender: str, attempt: int) -> Job | None:
        job = self.by_attempt.get(attempt & ~_SOURCE_BIT)
        return job if job and (sender, attempt) == (job.supplier, job.supplier_attempt) else None

    def _is_live(self, job: Job) -> bool:
        return self.by_attempt.get(job.offer.attempt) is job
