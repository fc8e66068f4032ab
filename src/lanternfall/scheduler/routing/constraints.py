"""Says where a stream's next attempt may go, as the question that its planner is asked. It changes nothing."""

from dataclasses import dataclass

from lanternfall.config.cost_model import Profile
from lanternfall.protocol.reply import (
    EngineFailure,
)
from lanternfall.protocol.serving import (
    Urgency,
    room_tokens_in,
)
from lanternfall.protocol.tokens import (
    HASH_BYTES,
    TOKEN_BYTES,
    memory_blocks,
    reusable_blocks,
)
from lanternfall.scheduler.routing.plan import RoutingRequest
from lanternfall.scheduler.state.pods import RegionState
from lanternfall.scheduler.streams.stream import Stream

_NO_ROOM = -1.0  # Even a context that is all cached in that region may not go there.
_TRIES_ELSEWHERE = 3  # After so many, a request may use a region that is being evacuated.
_HOPELESS = 2.0  # Times its deadline. A reply that needs less is tried, since a profile is only an estimate.
_DEFAULT_STEP_MS = Profile().decode_d_ms


@dataclass(slots=True)
class Context:
    """What an attempt starts from."""

    so_far: bytes  # The reply's tokens that this scheduler has.
    tokens: int  # The prompt, and as much of `so_far` as is given.
    hashes: bytes


def routing_for(
    stream: Stream, context: Context, urgency: Urgency, due_s: float, output_tokens: float, now_s: float
) -> RoutingRequest:
    request = stream.request
    reusable = context.hashes[: reusable_blocks(context.tokens) * HASH_BYTES]
    avoid = _pods_to_avoid(stream, context)
    if unfit := stream.pool.has_kinds and _unfit_pods(stream, context, urgency, now_s):
        avoid = avoid | unfit
    routing = RoutingRequest(
        request, context.tokens, reusable, due_s - now_s, urgency, avoid, output_tokens, now_s
    )
    if unfit and not (urgency is Urgency.MIGRATE and _could_stay(stream)):
        routing.unfit_pools = [
            region
            for region in stream.pool.cluster_state.regions.values()
            if region.decode_pool
            and all(pod.name in unfit for pod in region.decode_pool + region.next_decoders)
        ]
    routing.room_tokens = _room_tokens(stream, context, urgency, now_s)
    routing.can_wait = stream.pool.waiting_room.is_patient(stream)
    if (
        stream.pool.evacuation.odds
        and not stream.accepted
        and stream.waits + stream.offers < _TRIES_ELSEWHERE
    ):
        leaving = stream.pool.evacuation.regions_to_leave(routing, request.residency)
        routing.room_tokens |= dict.fromkeys(leaving, _NO_ROOM)
        routing.can_wait &= not leaving
    if urgency is Urgency.MIGRATE and (route := stream.pods or (stream.hedge and stream.hedge.pods)):
        pod = stream.pool.cluster_state.pods.get(route[0])
        routing.evacuated = stream.pool.evacuation.closed_to_streams_of(pod)
        routing.room_tokens |= dict.fromkeys(routing.evacuated, _NO_ROOM)
    if request.is_deferrable and not stream.accepted:
        # Egress can cost a hundred times the prefill, so work that can wait pays it only to avoid a refusal.
        routing.may_pay_egress = stream.missed_slo
    routing.is_late = stream.missed_slo and not (stream.accepted or request.flex)
    if urgency is Urgency.RECOVERY:
        routing.is_hopeful = not stream.live
        routing.waiting_recoveries = stream.pool.waiting_recoveries
        if (rival := stream.running.rival) and now_s < rival.until_s:
            routing.busy_pod = rival.pod
    return routing


def _unfit_pods(stream: Stream, context: Context, urgency: Urgency, now_s: float) -> set[str]:
    """The pods that could not hold it even if they were empty, or finish it in time where another could."""
    pool, request, made_tokens = stream.pool, stream.request, len(context.so_far) // TOKEN_BYTES
    pods, unfit = pool.cluster_state.pods.values(), set()
    tokens = max(context.tokens + 1, len(request.tokens) // TOKEN_BYTES + request.known_tokens)
    if pool.least_memory_blocks and room_tokens_in(pool.least_memory_blocks, urgency) < tokens:
        unfit = {pod.name for pod in pods if room_tokens_in(memory_blocks(pod.profile), urgency) < tokens}

    def is_late(profile: Profile) -> bool:
        steps = request.known_tokens // (request.sampling.choices if request.sampling else 1) - made_tokens
        return now_s + steps * profile.step_s(1, context.tokens) > request.deadline_s

    if request.known_tokens and any(map(is_late, pool.profiles)):
        slow = unfit | {pod.name for pod in pods if pod.load.decodes and is_late(pod.profile)}
        residency = request.residency
        others = [pod for pod in pods if pod.load.decodes and pod.usable and pod.name not in slow]
        if any(not residency or residency.allows(pod.region.spec.name) for pod in others):
            return slow
    return unfit


def _could_stay(stream: Stream) -> bool:
    """If so, it is only being asked to move into the decode pool, and another server outside is no better."""
    pod = stream.pool.cluster_state.pods.get(stream.pods[0]) if stream.pods else None
    return pod is not None and pod.usable


def _pods_to_avoid(stream: Stream, context: Context) -> set[str]:
    cluster_state = stream.pool.cluster_state
    avoid = stream.avoid
    if cluster_state.waking and not stream.accepted:
        avoid = avoid | cluster_state.waking
    if cluster_state.starved and not stream.accepted:
        avoid = avoid.union(cluster_state.starved)
    if stream.request.adapter:
        avoid = avoid | cluster_state.lacking(stream.request.adapter)
    if stream.accepted and stream.request.window_tokens:
        avoid = avoid | _too_small_for(stream, context)
    if context.tokens * TOKEN_BYTES > len(stream.request.tokens):
        avoid = avoid | stream.rules.pods_to_avoid(stream)
    return avoid


def _too_small_for(stream: Stream, context: Context) -> set[str]:
    """The pods that have joined since a reply began, with a window that it is sure to outgrow."""
    request, cluster_state = stream.request, stream.pool.cluster_state
    if cluster_state.window_tokens() >= request.window_tokens:
        return set()
    choices = request.sampling.choices if request.sampling else 1
    reply_tokens = max(len(context.so_far) // TOKEN_BYTES + 1, request.known_tokens) // choices
    least_tokens = min(len(request.tokens) // TOKEN_BYTES + reply_tokens, request.window_tokens)
    return {name for name, pod in cluster_state.pods.items() if pod.load.window_tokens < least_tokens}


def _room_tokens(
    stream: Stream, context: Context, urgency: Urgency, now_s: float
) -> dict[RegionState, float]:
    """The most uncached tokens that the attempt may take to each region that it cannot freely use."""
    pool = stream.pool
    cluster_state = pool.cluster_state
    closed = []
    if not stream.accepted:
        closed = cluster_state.starved_regions() + pool.fair_share.regions_kept_from(stream.request.tenant)
    if residency := stream.request.residency:
        closed += [region for name, region in cluster_state.regions.items() if not residency.allows(name)]
    if stream.is_deferred and urgency is Urgency.BEST_EFFORT:
        closed += pool.flex.busy_regions()
    # Otherwise it would spend all of its offers on pods that can never hold it.
    prompt_tokens = len(stream.request.tokens) // TOKEN_BYTES
    least_tokens = max(context.tokens + 1, prompt_tokens + stream.request.known_tokens)
    for name, blocks in pool.memory_blocks.items():
        if blocks < pool.largest_memory_blocks and room_tokens_in(blocks, urgency) < least_tokens:
            closed.append(cluster_state.regions[name])
    return cluster_state.room_tokens(urgency, now_s) | dict.fromkeys(closed, _NO_ROOM)


def size_failure(stream: Stream, made_tokens: int, blocks: int) -> EngineFailure | None:
    """The error for a request that even an empty pod of that many blocks has no memory for."""
    request = stream.request
    if not blocks:
        return None
    room_tokens = room_tokens_in(blocks, Urgency.RECOVERY if stream.accepted else Urgency.NEW)
    prompt_tokens = len(request.tokens) // TOKEN_BYTES
    if prompt_tokens + max(request.known_tokens, made_tokens + 1) <= room_tokens:
        return None
    culprit = "prompt" if prompt_tokens >= room_tokens else "max_tokens"
    rule = (
        f"A pod has memory for {room_tokens} tokens of prompt and reply, and the prompt has {prompt_tokens}."
    )
    return EngineFailure(400, "context_length_exceeded", rule, culprit)


def length_failure(stream: Stream) -> EngineFailure | None:
    """The error for a reply whose known length would take far more than its time, alone on the fastest pod."""
    request, pool = stream.request, stream.pool
    if not request.known_tokens or request.has_default_deadline:
        return None
    prompt_tokens = len(request.tokens) // TOKEN_BYTES
    may_stop = request.has_stops or request.is_passthrough
    least = (request.sampling.min_tokens if request.sampling else 0) if may_stop else request.known_tokens
    least = min(least, request.sim_output_tokens or least)
    tokens = min(least, request.max_tokens, pool.cluster_state.window_tokens() - prompt_tokens)
    pods = pool.cluster_state.pods.values()
    # A real engine that nobody has calibrated may be many times as fast as the default profile, or as slow.
    if pool.model.abilities.reports_limits and any(p.decode_d_ms == _DEFAULT_STEP_MS for p in pool.profiles):
        models = [pod.load.model for pod in pods if pod.load.decodes]
        needed_s = tokens * min([each.quickest_step_s if each else 0.0 for each in models], default=0.0)
    else:
        needed_s = tokens * min(profile.step_s(1, prompt_tokens) for profile in pool.profiles)
        if needed_s > _HOPELESS * request.allowed_s:
            needed_s *= min([1.0, *(pod.load.slowdown for pod in pods)])
    if needed_s <= _HOPELESS * request.allowed_s:
        return None
    rule = (
        f"The reply must have {tokens} tokens, which take about {1000 * needed_s:.0f} ms on an idle pod, "
        f"and `X-Deadline-Ms` allows {1000 * request.allowed_s:.0f}."
    )
    return EngineFailure(400, "deadline_too_short", rule, "X-Deadline-Ms")
