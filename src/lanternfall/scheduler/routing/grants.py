"""Turns the pods' grant into the `Placement` that a request's record shows."""

from dataclasses import replace

import msgspec

from lanternfall.protocol.placement import Placement
from lanternfall.protocol.serving import (
    Granted,
    Hop,
)
from lanternfall.protocol.tokens import (
    BLOCK_TOKENS,
)
from lanternfall.scheduler.routing.plan import Plan
from lanternfall.scheduler.routing.scoring import name_of
from lanternfall.scheduler.streams.stream import PendingOffer


def with_prefill_on(plan: Plan, pod: str) -> Plan:
    """What became of a plan whose decode pod chose the prefill pod itself."""
    decode = plan.route[0]
    if pod == decode.pod:
        reason = "the decode pod had little to prefill, and spare time in its steps for that"
        return replace(plan, route=(Hop(pod, computes=True),), kv_owner="", reason=reason)
    prefill = msgspec.structs.replace(plan.route[1], pod=pod, expected_blocks=0)
    return replace(
        plan, route=(decode, prefill), kv_owner=pod, reason=f"{plan.route[1].pod} declined, and this was next"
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
        pending.continues or granted.restores,
    )
