"""Takes offers, and brings each job's context into the engine: from its cache, from the next pod, or by prefill.

A job goes one way, through the phases of `Job`. It leaves through `_close` or becomes a stream, and expires if
nothing else closes it, so no lost message can leak what it holds.
"""

from functools import partial

from msgspec.structs import replace

from lanternfall.pod.admission import Admission, InFlightPrefixes, grant_fits, is_well_formed
from lanternfall.pod.decode import DecodeStreams
from lanternfall.pod.kv_transfer import KvSender
from lanternfall.pod.moves import would_be_stranded
from lanternfall.pod.prefill_queue import Prefill
from lanternfall.pod.replay import StoppedReply
from lanternfall.pod.state import Job, Phase, PodNode, RemoteTransfer
from lanternfall.protocol.attempts import AttemptName
from lanternfall.protocol.links import Ack
from lanternfall.protocol.serving import (
    EXPIRY_GRACE_S,
    QUESTION,
    Attach,
    Blocks,
    Cancel,
    Claimed,
    Declined,
    DeclineReason,
    Granted,
    Hop,
    KvChunk,
    Offer,
    RemoteBlocks,
    Stay,
    TokenFrame,
    Urgency,
    is_warm,
)
from lanternfall.protocol.tokens import BLOCK_TOKENS, LAYER_GROUPS, blocks_for

# One pod may be both an attempt's decode pod and its source, so a source's job is named with this bit added.
_CLOSE_SLACK_S = 0.05  # A job whose KV cache has left may hold its memory this much longer.
_SOURCE_BIT = 1 << 31
# On stalling hosts a first token is planned sooner, since the offer and the token each wait for pods' agents.
_STALLS_AT_A_POD, _MAX_STALLS_SHARE = 2, 0.25  # The share is of the time that it has.
_MAX_COUNTED_S = 0.5  # The cap keeps one huge declined prompt from making the pod look overloaded.
_MAX_IMAGE_BYTES = 512 * 2**20  # They take twice that, since each call to the engine has a copy.
_LONG_JOB_S = 5.0  # Nearly all are over by then, and so need no questions.
_MAX_UNANSWERED = 30  # One a second. That is far longer than any stall which a scheduler waits out.


class Jobs:
    kv_sender_kind = KvSender

    def __init__(self, pod: PodNode, streams: DecodeStreams, admission: Admission) -> None:
        self.by_attempt: dict[int, Job] = {}
        self._pod, self._streams, self._admission = pod, streams, admission
        self._io, self._engine, self._prefills = pod.io, pod.engine, pod.prefills
        self.kv_sender = self.kv_sender_kind(pod)
        self._in_flight = InFlightPrefixes(pod.prefills, pod.kv_publisher)
        # By neighbour of a long job: the questions since its last answer.
        self._unanswered: dict[str, int] = {}

    def expire(self) -> None:
        now_s = self._io.now_s()
        for job in self.by_attempt.values():
            self._streams.replay_buffer.note_waiting(job.offer.reply, now_s)
        for job in [job for job in self.by_attempt.values() if job.expires_s < now_s]:
            if not self._is_only_slow(job, now_s):
                self._fail(job, DeclineReason.BROKEN)
        self._check_neighbours(now_s)

    def _check_neighbours(self, now_s: float) -> None:
        """A job's expiry allows for a slow pod's quote of minutes. So its neighbours must keep answering."""
        neighbours = [
            (job, name)
            for job in self.by_attempt.values()
            if now_s - job.offered_s > _LONG_JOB_S and not self._is_only_slow(job, now_s)
            for name in (None if self._is_going_well(job, now_s) else job.downstream, job.upstream)
            if name
        ]
        self._unanswered = {name: self._unanswered.get(name, 0) + 1 for _, name in neighbours}
        schedulers = {job.offer.scheduler for job, _ in neighbours}
        for job, name in neighbours:
            if self._unanswered[name] > _MAX_UNANSWERED:
                self._fail(job, DeclineReason.BROKEN, blame=name)
        for name in self._unanswered:
            self._io.send(name, TokenFrame(b"", wants_answer=True) if name in schedulers else QUESTION)

    def _is_going_well(self, job: Job, now_s: float) -> bool:
        """Then it is worth finishing, since its scheduler may come back, or a resume may be waiting for it."""
        return now_s < job.ready_s and not self._prefills.too_slow

    def on_answer(self, sender: str, _: object) -> None:
        self._unanswered.pop(sender, None)

    def _is_only_slow(self, job: Job, now_s: float) -> bool:
        """An engine may queue a prompt for any time, and would put another attempt at the back of its queue."""
        reply = job.offer.reply
        is_in_engine = self._engine.capabilities.queues_prefills and job.phase is Phase.PREFILLING
        return is_in_engine and reply is not None and now_s < job.offered_s + reply.deadline_in_s

    def on_peer_down(self, name: str) -> None:
        for job in [job for job in self.by_attempt.values() if name in (job.downstream, job.upstream)]:
            self._fail(job, DeclineReason.BROKEN, blame=name)

    # From the offer to the grant.

    def on_offer(self, downstream: str, offer: Offer) -> None:
        if (
            offer.attempt in self.by_attempt
            or offer.attempt in self._streams.by_attempt
            or not is_well_formed(offer)
        ):
            return
        hop, onward = offer.route[0], offer.route[1:]
        if not self._is_open_to(downstream, offer):
            self._io.send(downstream, Declined(offer.attempt, self._io.me.name, DeclineReason.CLOSED))
            return
        if offer.urgency >= Urgency.NEW and self._pod.is_starved:
            self._io.send(downstream, Declined(offer.attempt, self._io.me.name, DeclineReason.CPU))
            return
        if offer.reply and offer.reply.restore_seed is not None:
            offer = self._engine.restored(offer)
        self._prefills.note_offer(downstream, prefills=hop.computes, decodes=offer.reply is not None)
        job = self._open(downstream, offer)
        if offer.reply and onward and onward[0].computes and self._admission.has_time_to_prefill(job):
            self._close(job)
            hop, onward = Hop(hop.pod, computes=True), ()
            reply = offer.reply if offer.reply.kv_owner == hop.pod else replace(offer.reply, kv_owner="")
            job = self._open(downstream, replace(offer, route=(hop,), reply=reply))
            job.answer.prefill_pod = hop.pod
        if job.sequence.failure is not None:
            self._fail(job, job.sequence.failure)
            return
        if hop.takes_over:
            self._hand_over(job)
            return
        if onward and hop.computes and job.sequence.cached_blocks >= onward[0].expected_blocks:
            onward = ()  # It has the prefix itself.
        cached_blocks = onward[0].expected_blocks if onward else self._in_flight.follow(job)
        if not onward and cached_blocks < offer.first_block:
            self._fail(job, DeclineReason.STALE)
        elif offer.reply and offer.reply.image_chat and not self._has_room_for_images(job):
            self._fail(job, DeclineReason.MEMORY)
        elif (decline_reason := self._admit(job, cached_blocks, onward)) is not None:
            self._fail(job, decline_reason)
        elif onward:
            self._pass_on(job, onward)
        elif self._grant(job) and not job.leader:
            self._proceed(job)

    def _has_room_for_images(self, job: Job) -> bool:
        """New work must leave as much free as its tenant holds, for recoveries and for other tenants."""
        held = [each.offer.reply for each in self.by_attempt.values() if each.offer.reply]
        held += [stream.reply for stream in self._streams.by_attempt.values()]
        held += [each for each in held if each.tenant == job.tenant and job.offer.urgency >= Urgency.NEW]
        return sum([len(each.image_chat) for each in held]) <= _MAX_IMAGE_BYTES

    def _is_open_to(self, downstream: str, offer: Offer) -> bool:
        pod, capabilities = self._pod, self._engine.capabilities
        if offer.model != pod.model.name or (offer.residency and not self._is_inside(downstream, offer)):
            return False
        transfers_anywhere = capabilities.transfers and capabilities.crosses_links
        if self._engine.fault or not (transfers_anywhere or self._reaches_neighbours(downstream, offer)):
            return False
        if pod.config.fleet.has_pools and any(
            map(self._has_other_kv_cache, self._neighbours(downstream, offer))
        ):
            return False
        if offer.reply:
            return pod.open and pod.decodes and not would_be_stranded(pod, offer)
        return pod.open or not offer.route[0].computes

    def _neighbours(self, downstream: str, offer: Offer) -> list[str]:
        """The pods on either side of it, with which it would exchange KV cache."""
        return [hop.pod for hop in offer.route[1:2]] + ([] if offer.reply else [downstream])

    def _reaches_neighbours(self, downstream: str, offer: Offer) -> bool:
        capabilities = self._engine.capabilities
        return all(
            capabilities.crosses_links if self._is_far(name) else capabilities.transfers
            for name in self._neighbours(downstream, offer)
        )

    def _has_other_kv_cache(self, name: str) -> bool:
        fleet, me, model, region = self._pod.config.fleet, self._io.me, self._pod.model, self._region_of(name)
        own = fleet.kv_kind_of(me.region, me.name, model)
        return region not in fleet.region_named or fleet.kv_kind_of(region, name, model) != own

    def _is_far(self, name: str) -> bool:
        return self._region_of(name) not in ("", self._io.me.region)

    def _region_of(self, name: str) -> str:
        """In a large fleet a pod of another cell may not be listed yet, but its name gives its region."""
        return self._pod.region_of(name) or name.rpartition("-pod-")[0]

    def _is_inside(self, downstream: str, offer: Offer) -> bool:
        """Whether the content may be here, and at the one node to which this job would send KV cache or tokens."""
        residency, region = offer.residency, self._pod.region_of(downstream)
        assert residency
        return residency.allows(self._io.me.region) and residency.allows(region, is_caller=bool(offer.reply))

    def _open(self, downstream: str, offer: Offer) -> Job:
        now_s, hop = self._io.now_s(), offer.route[0]
        is_source = offer.route[-1].pod == hop.pod and not hop.takes_over
        is_home = hop.stay is Stay.HOME  # It loads what it has, so that only the new blocks need be sent.
        sequence = self._engine.open(offer, prefix_is_used=hop.computes or is_source or is_home)
        is_duplicate = offer.reply.kv_owner != hop.pod if offer.reply else hop.gives_up
        if is_duplicate and not is_home:
            # A duplicate would only push owned blocks out of host memory.
            self._engine.skip_offload(sequence)
        reused_tokens = sequence.cached_blocks * BLOCK_TOKENS
        answer = Granted(offer.attempt, 0.0, blocks_for(offer.context_tokens), 0, reused_tokens)
        answer.host_tokens = sequence.host_blocks * BLOCK_TOKENS
        answer.restores = bool(offer.reply and offer.reply.is_restored)
        answer.estimated = not self._engine.capabilities.knows_hits
        expires_s = now_s + offer.timeout_s + EXPIRY_GRACE_S  # Until it is granted, however late it is due.
        subscribers = self._pod.kv_publisher.subscribers_for(self._pod.region_of(offer.scheduler))
        job = Job(offer, downstream, sequence, now_s, answer, expires_s, subscribers, offer.have_blocks)
        self.by_attempt[offer.attempt] = job
        self._streams.replay_buffer.note_waiting(offer.reply, now_s)
        return job

    def _admit(self, job: Job, cached_blocks: int, onward: tuple[Hop, ...]) -> DeclineReason | None:
        offer, hop = job.offer, job.offer.route[0]
        job.answer.cached_tokens = cached_blocks * BLOCK_TOKENS
        if hop.computes:
            job.task = self._task_for(job, job.answer.cached_tokens, offer.context_tokens)
            job.answer.ready_in_s += onward[0].transfer_s if onward else 0.0
        elif job.only_supplies:
            job.answer.supplies_blocks = cached_blocks
            if cached_blocks > offer.have_blocks:
                job.task = self._export_task_for(job, job.answer.cached_tokens)
        if offer.urgency is Urgency.NEW and (stall_s := self._pod.jitter.stall_s):
            job.bring_forward(min(_STALLS_AT_A_POD * stall_s, _MAX_STALLS_SHARE * max(offer.due_in_s, 0.0)))
        load_s = self._prefills.profile.decode_load_s(1, offer.context_tokens) if offer.reply else 0.0
        decline_reason = self._admission.reason_to_decline(job, load_s, receives=bool(onward))
        if decline_reason is not None:
            if job.task and decline_reason is DeclineReason.PREFILL and offer.urgency is Urgency.NEW:
                self._pod.turned_away_s += min(job.task.work_s, _MAX_COUNTED_S)
            return decline_reason
        self._promise(job, load_s, job.ready_s)
        if job.task:
            if hop.computes:
                self._in_flight.lead(job)
            else:  # Downstream has its own queue to get through, so an export takes only half of the slack.
                job.task.due_s = max(job.ready_s, (job.offered_s + job.task.due_s) / 2)
            self._prefills.enqueue(job.task)
        return None

    def _promise(self, job: Job, load_s: float, starts_s: float) -> None:
        if job.offer.reply:
            self._prefills.promise(-job.decode_load_s, job.decodes_from_s)
            self._prefills.promise(load_s, starts_s)
            job.decode_load_s, job.decodes_from_s = load_s, starts_s

    def _task_for(self, job: Job, cached_tokens: int, end_tokens: int) -> Prefill:
        work_s = self._prefills.profile.work_s(end_tokens - cached_tokens, cached_tokens)
        due_s = job.due_s - job.offer.route[0].transfer_s
        task = Prefill(job.sequence, cached_tokens, end_tokens, work_s, due_s, partial(self._finish, job))
        task.early_s = self._early_s(job, cached_tokens)
        task.has_images = job.offer.reply is not None and job.offer.reply.image_chat != b""
        task.urgent, task.needed_s = job.offer.urgency is Urgency.RECOVERY, job.needed_s
        return task

    def _early_s(self, job: Job, cached_tokens: int) -> float:
        """Gives the part of a warm turn's TTFT SLO that allows for computing what is in fact cached."""
        if job.offer.urgency is not Urgency.NEW or not is_warm(job.offer.context_tokens, cached_tokens):
            return 0.0
        return self._pod.objectives.ttft_prefill_factor * self._prefills.profile.work_s(cached_tokens, 0)

    def _export_task_for(self, job: Job, end_tokens: int) -> Prefill | None:
        """The one-token request that a stock engine needs before it can export what it holds.

        Only whole blocks are cached, so it computes the rest of a running context again.
        """
        if self._engine.capabilities.exports_at_once:
            return None
        task = self._task_for(job, end_tokens - max(end_tokens % BLOCK_TOKENS, 1), end_tokens)
        task.exports = True
        return task

    def _hand_over(self, job: Job) -> None:
        handed = self._streams.hand_over(job.offer.route[0].takes_over, job.sequence)
        if handed is None:
            self._fail(job, DeclineReason.STALE)
            return
        job.answer.ahead, job.answer.ahead_cache = handed
        job.answer.cached_tokens = job.offer.context_tokens
        self._answer(job)
        if task := self._export_task_for(job, job.offer.context_tokens):
            job.task, job.phase, task.urgent = task, Phase.PREFILLING, True
            self._prefills.enqueue(task)
            self._prefills.release(task, task.done_tokens)
        else:
            self._finish(job)

    def _pass_on(self, job: Job, onward: tuple[Hop, ...]) -> None:
        offer, shelf = job.offer, self._engine.shelf
        if shelf and self._is_far(onward[0].pod) and not shelf.open_incoming(job.sequence):
            self._fail(job, DeclineReason.LINK)
            return
        job.phase, job.upstream = Phase.ASKING, onward[0].pod
        job.upstream_attempt = offer.attempt if onward[0].computes else offer.attempt | _SOURCE_BIT
        own_s = self._prefills.alone_s(job.task) + offer.route[0].transfer_s if job.task else 0.0
        passed = replace(
            offer,
            attempt=job.upstream_attempt,
            route=onward,
            tokens=offer.tokens if onward[0].computes else b"",
            due_in_s=offer.due_in_s - own_s - self._pod.delay_to_s(job.upstream),
            reply=None,
            alternates=(),
            have_blocks=job.sequence.cached_blocks,
        )
        self._io.send(job.upstream, passed)

    def on_granted(self, sender: str, granted: Granted) -> None:
        job = self._supplied_by(sender, granted.attempt)
        if not job or job.phase is not Phase.ASKING:
            return
        if not grant_fits(granted, job.offer):
            self._fail(job, DeclineReason.BROKEN, blame=sender)
            return
        job.phase = Phase.RECEIVING
        job.upstream_blocks = max(granted.supplies_blocks, job.sequence.cached_blocks)
        answer = job.answer
        answer.cached_tokens = max(granted.cached_tokens, answer.reused_tokens if job.task else 0)
        answer.host_tokens = min(answer.host_tokens + granted.host_tokens, answer.cached_tokens)
        answer.awaits_prefix = granted.awaits_prefix
        answer.fetched = granted.fetched or job.task is not None
        answer.ahead, answer.ahead_cache = granted.ahead, granted.ahead_cache
        supplied_in_s = self._io.now_s() - job.offered_s + granted.ready_in_s
        own_s = self._prefills.alone_s(job.task) if job.task else 0.0
        answer.ready_in_s = max(answer.ready_in_s, supplied_in_s + own_s)
        # Work that comes later may overtake it upstream, so it is expected between its ready and due times.
        self._promise(job, job.decode_load_s, (job.ready_s + job.due_s) / 2)
        if self._grant(job):
            self._check_received(job)

    def _grant(self, job: Job) -> bool:
        """Answers downstream, after asking the gate if KV cache must cross a link. False if the job failed."""
        if job.offer.reply and job.task:
            self._engine.when_accepted(job.sequence, partial(self._answer, job))
            return True
        region = self._pod.region_of(job.downstream)
        blocks = job.answer.supplies_blocks - job.sent_blocks
        if job.offer.reply or region == self._io.me.region or blocks <= 0:
            self._answer(job)
            return True
        shelf = self._engine.shelf
        source = (
            shelf.open_outgoing(job.sequence, job.sent_blocks, job.answer.supplies_blocks) if shelf else None
        )
        if shelf and not source:
            self._fail(job, DeclineReason.LINK)
            return False
        job.remote = RemoteTransfer(
            job.offer.attempt,
            job.downstream,
            source.size_bytes if source else blocks * BLOCK_TOKENS * self._engine.profile.kv_bytes_per_token,
            on_granted=partial(self._answer, job),
            on_arrived=partial(self._close, job),
            on_refused=partial(self._fail, job, DeclineReason.LINK),
            residency=job.offer.residency,
            source=source,
        )
        now_s = self._io.now_s()
        head_start_s = 0.0
        if job.task and job.offer.route[0].layered:  # Its first layer is ready long before its last.
            head_start_s = self._prefills.alone_s(job.task) * (1 - 1 / LAYER_GROUPS)
        ready_in_s = max(job.ready_s - head_start_s - now_s, 0.0)
        if not self.kv_sender.remote.open(job.remote, region, ready_in_s, job.due_s - now_s):
            self._fail(job, DeclineReason.LINK)
        return job.phase is not Phase.CLOSED

    def _answer(self, job: Job, arrives_in_s: float = 0.0) -> None:
        now_s = self._io.now_s()
        ready_in_s = max(job.ready_s - now_s, arrives_in_s)
        due_s = max(job.due_s, now_s + 1.5 * ready_in_s)
        if job.offer.urgency is Urgency.RECOVERY and job.needed_s is not None:
            due_s = max(due_s, job.needed_s)  # Until then, those that are needed sooner may overtake it.
        job.expires_s = due_s + job.offer.timeout_s + EXPIRY_GRACE_S
        self._io.send(job.downstream, replace(job.answer, ready_in_s=ready_in_s))

    # Receiving KV cache.

    def on_blocks(self, sender: str, blocks: Blocks) -> None:
        self._receive(sender, blocks.attempt, [blocks.kv_chunk], blocks.lands_in_s)

    def on_remote_blocks(self, sender: str, blocks: RemoteBlocks) -> None:
        """The gate measures its link by acks, so even bytes that nobody wants any more get one."""
        ack = Ack(sender, blocks.attempt, blocks.number, blocks.charged_bytes, self._io.now_s())
        self._io.send(blocks.gate, ack)
        job, shelf = self._supplied_by(sender, blocks.attempt), self._engine.shelf
        if job and shelf and not shelf.receive(job.sequence, blocks.start, blocks.data):
            self._fail(job, DeclineReason.BROKEN, blame=sender)
        else:
            self._receive(sender, blocks.attempt, blocks.kv_chunks, None)

    def _receive(self, sender: str, attempt: int, kv_chunks: list[KvChunk], fabric_s: float | None) -> None:
        if not (job := self._supplied_by(sender, attempt)):
            return
        self._unanswered.pop(sender, None)  # A full link may drop its answers.
        for kv_chunk in kv_chunks:
            if kv_chunk.cached_tokens is not None:
                job.measured_hit_tokens = kv_chunk.cached_tokens
        if all(self._engine.receive(job.sequence, kv_chunk, fabric_s) for kv_chunk in kv_chunks):
            self._check_received(job)
        else:
            self._fail(job, DeclineReason.BROKEN, blame=sender)

    def _check_received(self, job: Job) -> None:
        """KV chunks may overtake the grant that says how many there will be, so either can come last."""
        if job.phase is not Phase.RECEIVING:
            return
        if self._engine.has_received(job.sequence, job.upstream_blocks):
            job.phase, job.upstream = Phase.WAITING, None
            if job.task:
                self._proceed(job)
            else:
                self._finish(job)
        elif job.sequence.failure is not None:
            self._fail(job, job.sequence.failure, blame=job.upstream)

    # From the prefix to the whole context.

    def _proceed(self, job: Job) -> None:
        """Goes on with a job whose prefix is here, or is arriving."""
        if job.phase is not Phase.WAITING:
            return
        offer, task, sequence = job.offer, job.task, job.sequence
        if sequence.cached_blocks < (job.answer.supplies_blocks if job.only_supplies else offer.first_block):
            self._fail(job, DeclineReason.STALE)  # Its leader was cancelled.
        elif sequence.ready_s > self._io.now_s() + 1e-6:
            self._io.call_at(sequence.ready_s, self._proceed, job)
        elif not task:
            self._finish(job)
        elif job.only_supplies:
            job.phase = Phase.PREFILLING
            self._prefills.release(task, task.done_tokens)
        else:
            capabilities, job.phase = self._engine.capabilities, Phase.PREFILLING
            task.on_chunk = partial(self._in_flight.advance, job)
            if offer.route[0].layered and capabilities.by_layer and not offer.reply:
                task.on_layer, task.crosses_link = partial(self._send_layer, job), job.remote is not None
                if capabilities.exports_at_once:
                    self.kv_sender.send_whole(job, sequence.cached_blocks)
            self._prefills.release(task, sequence.cached_blocks * BLOCK_TOKENS)

    def _send_layer(self, job: Job, end_tokens: int, layer_group: int) -> None:
        if job.phase is Phase.PREFILLING and end_tokens == job.offer.context_tokens:
            self._check_hit(job)  # In time for the last layers to carry it.
        self.kv_sender.send_layer(job, end_tokens, layer_group)

    def _finish(self, job: Job) -> None:
        """Goes on with a job whose whole context is in the engine, or on the fabric."""
        offer, sequence = job.offer, job.sequence
        if sequence.failure is not None:
            self._fail(job, sequence.failure)
            return
        if offer.reply.kv_owner == self._io.me.name if offer.reply else offer.route[0].computes:
            self._engine.publish(sequence, job.subscribers)
            self._pod.kept.note(offer.hashes)
            job.pending_blocks = b""
        self._release_followers(job)
        self._check_hit(job)
        if offer.reply:
            self._start_stream(job)
            return
        job.phase = Phase.SENDING
        sent_s = self.kv_sender.send_whole(job, job.answer.supplies_blocks)
        if offer.route[0].gives_up:
            self._engine.disown(sequence)
        if not job.remote:
            self._io.call_near(sent_s, _CLOSE_SLACK_S, self._close, job)

    def _check_hit(self, job: Job) -> None:
        """Call once its last chunk has begun. A server may have evicted what the grant counted on.

        The true hit travels with the KV cache, and then with the first token, so it cannot be lost or overtaken.
        """
        if job.offer.route[0].computes and not job.answer.estimated:
            job.measured_hit_tokens = max(job.offer.context_tokens - job.sequence.prefilled_tokens, 0)

    def _start_stream(self, job: Job) -> None:
        if (decline_reason := self._streams.start(job)) is None:
            self._admission.make_up_for_lost_time(job)
            self._forget(job)
            self._prefills.on_decode_changed()
        else:
            blame = job.offer.route[-1].pod if decline_reason is DeclineReason.BROKEN else None
            self._fail(job, decline_reason, blame)

    def _release_followers(self, job: Job) -> None:
        for follower in self._in_flight.step_down(job):
            self._engine.catch_up(follower.sequence)
            self._io.call_at(self._io.now_s(), self._proceed, follower)

    # Endings.

    def on_declined(self, sender: str, declined: Declined) -> None:
        if not (job := self._supplied_by(sender, declined.attempt)):
            return
        if (
            job.phase is Phase.ASKING
            and declined.decline_reason is DeclineReason.PREFILL
            and job.offer.alternates
        ):
            self._try_an_alternate(job)
        else:
            job.upstream = None
            self._io.send(job.downstream, replace(declined, attempt=job.offer.attempt))
            self._close(job)

    def _try_an_alternate(self, job: Job) -> None:
        """Offers the prefill to the next pod that the scheduler named.

        Going back to a scheduler in another region would take a round trip, which a short prompt cannot spare.
        """
        offer, pod = job.offer, job.offer.alternates[0]
        assert offer.reply is not None
        route = offer.route[0], replace(offer.route[1], pod=pod, expected_blocks=0)
        reply = offer.reply if route[1].gives_up else replace(offer.reply, kv_owner=pod)
        job.offer = replace(offer, route=route, alternates=offer.alternates[1:], reply=reply)
        job.answer.prefill_pod = pod
        self._pass_on(job, route[1:])

    def on_cancel(self, sender: str, cancel: Cancel) -> None:
        if job := self.by_attempt.get(cancel.attempt):
            self._close(job)
        else:
            self._streams.cancel(cancel.attempt)

    def on_attach(self, scheduler: str, attach: Attach) -> None:
        if attach.attempt in self.by_attempt:  # It has no tokens yet, but is not gone.
            return
        if attach.claim and attach.attempt_number is not None:
            self._stop_if_waiting(attach.name)
        self._streams.attach(scheduler, attach)

    def _stop_if_waiting(self, name: AttemptName) -> None:
        """Stops a claimed attempt that is not yet decoding, or it would go on to make a rival of the resume's."""
        for job in self.by_attempt.values():
            if (reply := job.offer.reply) and name == (reply.request_id, reply.attempt_number):
                if reply.continues:
                    stopped = StoppedReply(reply.so_far, residency=job.offer.residency)
                    self._streams.replay_buffer.keep(reply, stopped, self._io.now_s())
                self._io.send(job.offer.scheduler, Claimed(job.offer.attempt))
                self._close(job)
                return

    def _fail(self, job: Job, decline_reason: DeclineReason, blame: str | None = None) -> None:
        if job.phase is not Phase.CLOSED:
            pod = blame or self._io.me.name
            hit_blocks, error = job.sequence.cached_blocks, job.sequence.error
            declined = Declined(
                job.offer.attempt, pod, decline_reason, hit_blocks, error, job.answer.ready_in_s
            )
            self._io.send(job.downstream, declined)
            self._close(job)

    def _close(self, job: Job) -> None:
        if job.phase is Phase.CLOSED:
            return
        if job.upstream:
            self._io.send(job.upstream, Cancel(job.upstream_attempt))
        if job.task:
            self._prefills.cancel(job.task)
        if job.remote:
            self.kv_sender.remote.close(job.remote)
        self._release_followers(job)
        self._prefills.release_step(job.sequence)
        self._pod.tenants.remove(job.sequence)
        self._engine.close(job.sequence, job.subscribers)
        self._forget(job)

    def _forget(self, job: Job) -> None:
        del self.by_attempt[job.offer.attempt]
        self._promise(job, 0.0, 0.0)
        self._in_flight.unfollow(job)
        job.phase = Phase.CLOSED
        job.task = job.remote = None  # They refer back to the job, and cycles are never collected.

    def _supplied_by(self, sender: str, attempt: int) -> Job | None:
        job = self.by_attempt.get(attempt & ~_SOURCE_BIT)
        return job if job and (sender, attempt) == (job.upstream, job.upstream_attempt) else None
