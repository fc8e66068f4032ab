"""The answer that the old releases gave for a request's records, now that no scheduler can add another."""

from operator import attrgetter
from typing import Any

import msgspec

from lanternfall.migrations.request_log.ids import RequestId
from lanternfall.migrations.request_log.placement import Placement
from lanternfall.migrations.request_log.records import (
    Outline,
    Record,
    all_have_ended,
    decisive,
    final_prefix,
    final_record_for,
    is_disputed,
    ordered,
    summarize,
    timeline,
    with_open_rivals,
)

Answer = dict[str, Any]

_OUTLINE = attrgetter("prefill_pod", "decode_pod", "transport", "reason")


def given_answer(signed_id: RequestId, stored: list[Record]) -> Answer | None:
    """Returns the answer that may already have been given as final, if the records have one."""
    return _response(signed_id, prefix) if (prefix := final_prefix(stored)) else None


def is_cut_short(stored: list[Record]) -> bool:
    """Whether an outcome has no acceptance before it. If that was dropped, the rest may give another answer."""
    return bool(decisive(stored)) and not _has_acceptance(final_prefix(stored) or stored)


def last_answer(
    signed_id: RequestId, records: list[Record], unaccounted_for: set[str], is_whole: bool
) -> Answer:
    """Settles a request that has no final answer yet.

    `unaccounted_for` names the schedulers that may have written a record of it which is not here. Unless
    `is_whole`, the store may have dropped one.
    """
    is_sure = is_whole and not unaccounted_for
    outcome = decisive(records)
    if outcome and outcome.is_tentative and outcome.inherited:
        if is_disputed(outcome, records):
            return _unknown(signed_id, records, unaccounted_for)
        if not is_sure or with_open_rivals(outcome, records):
            outline = msgspec.structs.replace(outcome.inherited, is_in_doubt=True)
            outcome = msgspec.structs.replace(outcome, inherited=outline)
    elif not outcome and is_sure and all_have_ended(records):
        outcome = summarize(records)
    if not outcome:
        return _unknown(signed_id, records, unaccounted_for)
    settled = [*records, final_record_for(outcome)]
    return _response(signed_id, final_prefix(settled) or settled)


def _unknown(signed_id: RequestId, records: list[Record], unaccounted_for: set[str]) -> Answer:
    """The usage is only what the records prove."""
    response = _response(signed_id, records)
    last_known = {name: response[name] for name in ("status", "error", "usage")}
    caveats = {"usage_in_doubt": True, "last_known": last_known, "unaccounted_for": sorted(unaccounted_for)}
    return response | {"status": "unknown", "finish_reason": None, "error": None} | caveats


def _has_acceptance(records: list[Record]) -> bool:
    return any(record.event == "accepted" for record in records)


def _plans(in_order: list[Record]) -> list[Placement]:
    plans: list[Placement] = []
    latest: dict[tuple[str, int], int] = {}  # The index of each connection's latest plan.
    for record in in_order:
        connection = record.scheduler, record.connection
        if record.placement and record.event == "measured" and connection in latest:
            plans[latest[connection]] = record.placement
        elif record.placement:
            latest[connection] = len(plans)
            plans.append(record.placement)
    return plans


def _unrecorded_plan(in_order: list[Record], plans: list[Placement]) -> Outline | None:
    """The latest plan, if only a resume or an ending shows it, because its own record is not in the store.

    Pods that an earlier plan had may come from an old event id, or the stream may have moved back to them. It has,
    if that connection got beyond the place where the last plan on record began. But if the connection with that
    plan completed, its ending outlines its latest plan, and one that did not complete has nothing to add.
    """
    recorded = [(plan.prefill_pod, plan.decode_pod) for plan in plans]
    began_tokens = next((record.completion_tokens for record in reversed(in_order) if record.placement), 0)
    furthest = {(record.scheduler, record.connection): record.completion_tokens for record in in_order}
    planner = next(((r.scheduler, r.connection) for r in reversed(in_order) if r.placement), None)
    completed = {(r.scheduler, r.connection) for r in in_order if r.event == "completed" and not r.is_old}
    for record in reversed(in_order):
        if record.placement:
            break
        if planner in completed and (record.scheduler, record.connection) not in completed:
            continue
        if outline := record.inherited:
            pods = outline.prefill_pod, outline.decode_pod
            if pods not in recorded or furthest[record.scheduler, record.connection] > began_tokens:
                is_last = [pods] == recorded[-1:] and not _has_moved_in_place(record, plans[-1], in_order)
                return None if is_last else outline
    return None


def _has_moved_in_place(record: Record, last: Placement, in_order: list[Record]) -> bool:
    """A stream can be made again on the pods that it has. Only a transport that no plan explains shows that."""
    if record.is_old or last.awaits_prefix or record.cached_tokens is None or not record.inherited:
        return False
    plans = [last.with_cache_hit(record.cached_tokens), *(r.placement for r in in_order if r.placement)]
    return record.inherited.transport not in {"unknown", *(plan.transport for plan in plans)}


def _plan_behind(outline: Outline, in_order: list[Record], hit_tokens: int | None) -> Placement | None:
    """The plan of that outline, if it is on record after all, and only another connection's was made later.

    A connection with plans of its own is on another's only if it was given that one's completed reply.
    """
    if any(record.is_old for record in in_order):
        return None
    latest = {(r.scheduler, r.connection): r for r in in_order if r.placement}
    own = next((r.scheduler, r.connection) for r in reversed(in_order) if r.inherited is outline)
    completed = [(r.scheduler, r.connection) for r in in_order if r.event == "completed"]
    for record in map(latest.get, [own, *completed]) if own in latest else reversed(in_order):
        if record and (plan := record.placement):
            # The first plan's hit is never corrected on record.
            is_true = record.event != "accepted" or plan.cached_tokens == hit_tokens
            if is_true and _OUTLINE(plan) == _OUTLINE(outline):
                return plan
    return None


def _inherited_transport(in_order: list[Record], plan: Placement) -> str:
    """The record of the latest plan's cache hit may be cut off, but a resume since then carries the result."""
    for record in reversed(in_order):
        if record.placement:
            break
        outline = record.inherited
        is_same = outline and (outline.prefill_pod, outline.decode_pod) == (plan.prefill_pod, plan.decode_pod)
        if outline and is_same and outline.transport != "unknown":
            return outline.transport
    return "unknown"


def _response(signed_id: RequestId, records: list[Record]) -> Answer:
    outcome = summarize(records) or Record(signed_id.id, signed_id.page, "accepted", signed_id.arrived_ms)
    in_order = ordered(records)
    plans = _plans(in_order)
    inherited = _unrecorded_plan(in_order, plans)
    found = _plan_behind(inherited, in_order, outcome.cached_tokens) if inherited else None
    if found and found in plans:  # Its measured hit may have taken its place.
        plans.remove(found)
        plans, inherited = [*plans, found], None
    plan = plans[-1] if plans and not inherited else None
    hit_tokens = outcome.cached_tokens if len(plans) == 1 and _has_acceptance(records) else None
    if plan and hit_tokens is not None and (not plan.is_hit_known or hit_tokens != plan.cached_tokens):
        plan = plan.with_cache_hit(hit_tokens)
    elif plan and plan.awaits_prefix and not plan.is_disaggregated:
        plan = msgspec.structs.replace(plan, transport=_inherited_transport(in_order, plan))
    outline = plan or inherited
    return {
        "id": signed_id.id,
        "object": "request",
        "status": outcome.status,
        "final": True,
        "finish_reason": outcome.reason if outcome.status == "completed" else None,
        "error": outcome.reason if outcome.status in ("failed", "cancelled") else None,
        "created": signed_id.arrived_ms // 1000,
        "deadline": signed_id.deadline_ms / 1000 if signed_id.has_deadline else None,
        "usage": {
            "prompt_tokens": outcome.prompt_tokens,
            "completion_tokens": outcome.completion_tokens,
            "total_tokens": outcome.prompt_tokens + outcome.completion_tokens,
            "prompt_tokens_details": {"cached_tokens": outcome.cached_tokens},
        },
        **({"usage_in_doubt": True} if outcome.inherited and outcome.inherited.is_in_doubt else {}),
        **{
            name: outline and getattr(outline, name)
            for name in ("prefill_pod", "decode_pod", "transport", "reason")
        },
        "plan": plan,
        "earlier_plans": plans if inherited else plans[:-1],
        "timeline": [{"event": "arrived", "at": signed_id.arrived_ms / 1000}, *timeline(records)],
    }
