"""Turns a plan into an offer, and the pods' grant into a placement."""

from dataclasses import replace

import msgspec

from lanternfall.protocol.messages import Granted, Hop, Offer, Reply
from lanternfall.protocol.request import Placement
from lanternfall.protocol.request_blocks import BLOCK_TOKENS, TOKEN_BYTES
from lanternfall.scheduler.scoring_options import name_of
from lanternfall.scheduler.stream import PendingOffer, Stream
from lanternfall.scheduler.stream_plan import Plan


def offer_for(
    stream: Stream,
    pending: PendingOffer,
    scheduler: str,
    so_far: bytes,
    hashes: bytes,
    *,
    due_in_s: float,
    rtt_s: float,
    timeout_s: float,
    now_s: float,
) -> Offer:
    request, plan = stream.request, pending.plan
    reply = Reply(
        request.id,
        so_far,
        request.max_tokens,
        request.ignore_eos,
        request.sim_output_tokens,
        request.deadline_s - now_s,
        plan.kv_owner,
        request.sampling,
        plan.replica_holder,
        None if request.flex else stream.limit_s - now_s - rtt_s,
    )
    first_byte, end_byte = plan.first_block * BLOCK_TOKENS * TOKEN_BYTES, pending.context_tokens * TOKEN_BYTES
    tokens = (bytes(request.tokens) + so_far)[first_byte:end_byte]
    return Offer(
        pending.attempt,
        scheduler,
        plan.route,
        request.root,
        hashes,
        pending.context_tokens,
        plan.first_block,
        tokens,
        pending.urgency,
        due_in_s,
        timeout_s,
        reply,
        alternates=plan.alternates,
        adapter=request.adapter,
    )


def with_prefill_on(plan: Plan, pod: str) -> Plan:
    """What became of a plan whose decode pod chose the prefill pod itself."""
    decode = plan.route[0]
    if pod == decode.pod:
        reason = "the decode pod had most of the prompt cached, and spare time in its steps for the rest"
        return replace(plan, route=(Hop(pod, computes=True),), kv_owner="", reason=reason)
    prefill = msgspec.structs.replace(plan.route[1], pod=pod, expected_blocks=0)
    return replace(
        plan, route=(decode, prefill), kv_owner=pod, reason=f"{plan.route[1].pod} was full, and this was next"
    )


def placement_of(pending: PendingOffer, granted: Granted, offers: int) -> Placement:
    plan, length = pending.plan, pending.context_tokens
    decode = plan.route[0]
    prefill = next((hop for hop in plan.route if hop.computes), plan.route[-1])
    if prefill is decode:
        # A prefix that another request was computing there counts as reused.
        reused = granted.reused_tokens if granted.fetched else granted.cached_tokens
        moved, recomputed = granted.cached_tokens - reused, length - granted.cached_tokens
    else:
        reused = 0 if granted.estimated else granted.reused_tokens  # A real engine is offered all of it.
        moved, recomputed = length - reused, 0
    transport = name_of(reused, moved, recomputed, layered=prefill.layered)
    return Placement(
        plan.route[-1].pod if granted.fetched else None,
        prefill.pod,
        decode.pod,
        "unknown" if granted.estimated and prefill is decode else transport,
        granted.cached_tokens,
        reused,
        moved,
        recomputed,
        plan.predicted_s,
        plan.cost_usd,
        plan.reason,
        offers,
        plan.alternatives,
        max(prefill.expected_blocks, plan.route[-1].expected_blocks) * BLOCK_TOKENS,
        granted.estimated,
        None if granted.estimated else min(granted.host_tokens, granted.cached_tokens),
        granted.awaits_prefix,
    )
