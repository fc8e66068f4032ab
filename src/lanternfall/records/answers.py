"""Writes a request's verdict, or what is known of it so far, as the JSON of `GET /v1/requests/{id}`."""

from collections.abc import Sequence
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from lanternfall.protocol.placement import Placement
from lanternfall.records.facts import Fact, Plan, RequestRef, decode_facts
from lanternfall.records.outcome import confirmed_hit
from lanternfall.records.verdicts import Verdict

Answer = dict[str, Any]

_NO_DEADLINE_MS = 30 * 365 * 24 * 3600 * 1000
_OUTLINE = ("prefill_pod", "decode_pod", "transport", "reason")
_IN_TIMELINE = ("source_pod", "prefill_pod", "decode_pod", "moved_tokens")
_CLOCK_ERROR_MS = 250


def answer_of(request: RequestRef, verdict: Verdict, *, is_final: bool) -> Answer:
    named = {"tenant": verdict.tenant, "model": verdict.model}
    if verdict.answer:
        return msgspec.json.decode(verdict.answer, type=Answer) | named
    legs = sorted(decode_facts(verdict.legs), key=lambda leg: (bool(leg.leg), leg.opened_ms))
    deciding = next((leg for leg in legs if leg.leg == verdict.deciding_leg), None)
    if client_request_id := next(filter(None, [leg.client_request_id for leg in legs]), None):
        named["client_request_id"] = client_request_id
    return {
        **blank_answer(request),
        **named,
        "status": verdict.status,
        "final": is_final,
        "finish_reason": verdict.reason if verdict.status == "completed" else None,
        "error": verdict.reason if verdict.status in ("failed", "cancelled") else None,
        "usage": {
            "prompt_tokens": verdict.prompt_tokens,
            "completion_tokens": verdict.completion_tokens,
            "total_tokens": verdict.prompt_tokens + verdict.completion_tokens,
            "prompt_tokens_details": {"cached_tokens": verdict.cached_tokens},
        },
        **({"usage_in_doubt": True} if verdict.is_in_doubt else {}),
        **({"waived": True} if verdict.is_waived else {}),
        **({"last_known": None, "unaccounted_for": []} if verdict.status == "unknown" else {}),
        **_plans(legs, deciding, verdict.cached_tokens),
        "timeline": _timeline(request, legs),
    }


def blank_answer(request: RequestRef) -> Answer:
    """Returns what the id alone shows."""
    has_deadline = request.deadline_ms - request.arrived_ms < _NO_DEADLINE_MS
    return {
        "id": request.id,
        "object": "request",
        "tenant": None,
        "model": None,
        "status": "unknown",
        "final": False,
        "finish_reason": None,
        "error": None,
        "created": request.arrived_ms // 1000,
        "deadline": request.deadline_ms / 1000 if has_deadline else None,
        "usage": None,
        **dict.fromkeys(_OUTLINE),
        "plan": None,
        "earlier_plans": [],
        "timeline": _timeline(request, ()),
    }


def _plans(legs: Sequence[Fact], deciding: Fact | None, cached_tokens: int | None) -> Answer:
    """A leg that attached to another's attempt has only its plan's outline, and that other leg has the rest."""
    planned = [leg for leg in (*legs, deciding) if leg and leg.plans]
    if not planned:
        return {}
    latest = planned[-1].plans[-1]
    whole = [plan for leg in legs for plan in leg.plans if _is_whole(plan)]
    outlined = (each for each in reversed(whole) if _name_of(each) == _name_of(latest))
    chosen = latest if _is_whole(latest) else next(outlined, None)
    # The hit that is reported is the first prefill's, so it says nothing of a later plan.
    is_first = chosen and len(whole) == 1 and not chosen.number
    hit = cached_tokens if is_first else None
    if hit is None and chosen and chosen.awaits_prefix:
        hit = confirmed_hit(chosen, legs)
    plan = chosen and _measured(_placement(chosen), hit, latest)
    if plan and chosen is not latest and not _agrees(plan, latest):
        chosen = plan = None  # It turned out otherwise, and only the outline says how.
    return {
        **{name: getattr(plan or latest, name) for name in _OUTLINE},
        **({"continued": True} if any(each.continues for each in whole) else {}),
        "plan": plan and _as_shown(plan),
        "earlier_plans": [_as_shown(_placement(each)) for each in whole if each is not chosen],
    }


def _as_shown(plan: Placement) -> Placement:
    """A final answer never changes, so a field that is newer than it is left out unless it is set."""
    return plan if plan.continues else replace(plan, continues=msgspec.UNSET)


def _is_whole(plan: Plan) -> bool:
    return plan.predicted_s is not None


def _measured(plan: Placement, cached_tokens: int | None, latest: Plan) -> Placement:
    """Corrects a plan that was recorded before its pod had said what it had cached."""
    if cached_tokens is not None and (not plan.is_hit_known or cached_tokens != plan.cached_tokens):
        return plan.with_cache_hit(cached_tokens)
    if plan.awaits_prefix and not plan.is_disaggregated:
        return replace(plan, transport="unknown" if _is_whole(latest) else latest.transport)
    return plan


def _agrees(plan: Placement, outline: Plan) -> bool:
    return plan.prefill_pod == outline.prefill_pod and outline.transport in (plan.transport, "unknown")


def _name_of(plan: Plan) -> tuple[int, str]:
    return plan.number, plan.decode_pod


def _placement(plan: Plan) -> Placement:
    return msgspec.convert(asdict(plan), Placement, from_attributes=True)


def _timeline(request: RequestRef, legs: Sequence[Fact]) -> list[Answer]:
    steps: list[Answer] = [{"event": "arrived", "at": request.arrived_ms / 1000}]
    left_ms = min((leg.opened_ms for leg in legs if leg.leg), default=float("inf"))
    for leg in legs:
        moves = [plan for plan in leg.plans if _is_whole(plan)]
        granted = moves.pop(0) if moves and not leg.leg else None
        opening = _step("resumed" if leg.leg else "accepted", leg.opened_ms, leg, granted)
        middle = [_step("moved", plan.at_ms, leg, plan) for plan in moves]
        # Only the first leg's first token is surely the request's, and not if its client had already resumed.
        if not leg.leg and 0 < leg.first_token_ms < left_ms + _CLOCK_ERROR_MS:
            middle.append(_step("first_token", leg.first_token_ms, leg))
        steps += [opening, *sorted(middle, key=lambda step: step["at"])]
        if leg.ending:
            steps.append(_step(leg.ending, leg.at_ms, leg) | ({"reason": leg.reason} if leg.reason else {}))
    return steps


def _step(event: str, at_ms: int, leg: Fact, plan: Plan | None = None) -> Answer:
    pods = {name: getattr(plan, name) for name in _IN_TIMELINE} if plan else {}
    return {"event": event, "at": at_ms / 1000, "scheduler": leg.scheduler, **pods}
