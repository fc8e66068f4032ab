"""Turns the cheapest option into a plan: its route, why it won, and what lost."""

from lanternfall.protocol.messages import Hop
from lanternfall.protocol.request import Alternative
from lanternfall.scheduler.cluster_state import RegionState
from lanternfall.scheduler.scoring_options import Option
from lanternfall.scheduler.stream_plan import Plan

_LOSERS_KEPT = 2


def plan_from(
    options: list[Option], context_tokens: int, local: RegionState, *, decode_keeps: bool = False
) -> Plan:
    """`options` are cheapest first. With `decode_keeps`, the conversation is to rest on the decode pod."""
    best = options[0]
    pod, decode = best.prefill.pod, best.decode
    return Plan(
        route=_route(best, decode_keeps=decode_keeps),
        first_block=best.prefill.cached_blocks,
        kv_owner=(pod if pod.region is decode.region and not decode_keeps else decode).name,
        predicted_s=best.predicted_s,
        cost_usd=best.cost_usd,
        reason=_reason(options, local),
        alternatives=tuple([_loser(lost, context_tokens) for lost in options[1 : 1 + _LOSERS_KEPT]]),
        prefill_s=best.prefill.work_s,
    )


def _route(option: Option, *, decode_keeps: bool) -> tuple[Hop, ...]:
    prefill, pod, handoff = option.prefill, option.prefill.pod, option.handoff
    route = [Hop(pod.name, True, prefill.own_blocks, handoff.layered, handoff.seconds, decode_keeps)]
    if option.decode is not pod:
        route.insert(0, Hop(option.decode.name, False, option.decode_blocks))
    if source := prefill.source:
        gives_up = source.region is pod.region
        transfer_s = prefill.fetch.seconds - prefill.fetch.wait_s
        route.append(Hop(source.name, False, prefill.cached_blocks, False, transfer_s, gives_up))
    return tuple(route)


def _loser(lost: Option, context_tokens: int) -> Alternative:
    transport = lost.transport(context_tokens)
    return Alternative(lost.prefill.pod.name, lost.decode.name, transport, lost.predicted_s, lost.cost_usd)


def _reason(options: list[Option], local: RegionState) -> str:
    """What set the winner apart from the next best."""
    if len(options) == 1:
        return "the only plan that could be on time"
    best, second = options[0], options[1]
    if best.prefill.cached_blocks > second.prefill.cached_blocks:
        edge = "more of the prompt is cached there"
    elif best.decode.region is not second.decode.region:
        edge = (
            "it stays in the client's region"
            if best.decode.region is local
            else "lanes are cheaper in that region"
        )
    elif best.prefill.own_blocks > second.prefill.own_blocks:
        edge = "its prefill pod already holds the prefix"
    elif best.prefill.pod is not second.prefill.pod:
        edge = "its prefill pod is less busy"
    elif best.prefill.pod is best.decode:
        edge = "no cache has to move"
    else:
        edge = "its decode pod has more room, or more of the prefix"
    return f"cheapest of {len(options)} plans: {edge}"
