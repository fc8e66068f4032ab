"""Holds each bill against what its client was sent, and the exported totals against the bills."""

import json
from collections import Counter
from collections.abc import Collection, Iterator
from datetime import datetime
from itertools import pairwise
from typing import Any, NamedTuple

from lanternfall_lab.fuzz.api.pipes import Exchange

Answer = dict[str, Any]
Totals = Counter[tuple[float, str, str, str]]  # By hour of arrival, tenant, model and column.

_TOTALS = (
    "requests",
    "prompt_tokens",
    "cached_tokens",
    "completion_tokens",
    "requests_in_doubt",
    "waived_requests",
    "prompt_tokens_with_unknown_hit",
)
_CORRECTED = [name for name in _TOTALS if name != "waived_requests"]
_REPLY = _CORRECTED.index("completion_tokens")
_LAST_EVENTS = ("message", "message_stop", "response.completed", "response.incomplete")


class Delivery(NamedTuple):
    """How far the connections of one request got, in tokens."""

    received: int = 0
    written: int = 0
    is_whole: bool = False  # Its client heard it complete.
    has_ending: bool = False  # A completion's ending was written to one of them.


class Purchase(NamedTuple):
    """One prompt of one call, with all its tries. No two have prompts of one length."""

    tenant: str
    prompt_tokens: int
    deliveries: dict[str, Delivery]  # By request id.
    calls: list[Exchange]
    may_branch: bool  # Its client may have left tokens that were written for another version of the reply.
    account: str


def events_in(response: bytes) -> list[Answer]:
    """Returns the events of a stream, or the body of another response."""
    lines = (line.removeprefix(b"data: ") for line in response.splitlines())
    return [json.loads(line) for line in lines if line.startswith(b"{")]


def tokens_in(response: bytes, index: int = 0) -> list[int]:
    """Returns the tokens of one choice. Only a completion's events have choices."""
    parts = (each for event in events_in(response) for each in event.get("choices", [event | {"index": 0}]))
    return [token for part in parts if part["index"] == index for token in part.get("token_ids") or ()]


def has_ending(response: bytes, index: int = 0) -> bool:
    """Whether it tells that one choice is complete, in any dialect."""
    events = events_in(response)
    choices = (each for event in events for each in event.get("choices", ()) if each["index"] == index)
    return (
        any(each["finish_reason"] for each in choices)
        or any(event.get("type") in _LAST_EVENTS for event in events)
        or any(event.get("status") in ("completed", "incomplete") for event in events)  # A whole response.
        or b"status: 200\n" in response
    )


def hit_in(usage: Answer | None) -> int | None:
    hit: int | None = usage["prompt_tokens_details"]["cached_tokens"] if usage else None
    return hit


def is_disputed(final: Answer) -> bool:
    """Whether one connection completed the reply, and another that may have been the last got an error."""
    steps = {step["event"] for step in final["timeline"]}
    return final["status"] == "unknown" and {"completed", "failed"} <= steps


def is_billed_as_completed(final: Answer) -> bool:
    return bool(final["status"] == "completed") or is_disputed(final)


def usage(rows: list[Answer], finals: list[Answer]) -> Iterator[str]:
    """The exported totals are the sums of the final answers."""
    expected, exported = totals_of(finals), totals_in(rows)
    for key in sorted((exported - expected) + (expected - exported)):
        yield f"usage: {key} is exported as {exported[key]}, and its final answers add up to {expected[key]}"


def totals_of(finals: list[Answer]) -> Totals:
    expected = Totals()
    for final in finals:
        counts = {"waived_requests": 1}
        if not final.get("waived"):
            counts = {name: final["usage"][name] for name in ("prompt_tokens", "completion_tokens")}
            hit = hit_in(final["usage"])
            counts["cached_tokens"] = hit or 0
            counts["prompt_tokens_with_unknown_hit"] = counts["prompt_tokens"] if hit is None else 0
            counts |= {"requests": 1, "requests_in_doubt": bool(final.get("usage_in_doubt"))}
        hour_s = final["created"] // 3600 * 3600
        expected.update({(hour_s, final["tenant"], final["model"], name): counts[name] for name in counts})
    return expected


def totals_in(rows: list[Answer]) -> Totals:
    exported = Totals()
    for row in rows:
        hour_s = datetime.fromisoformat(row["hour"]).timestamp()
        exported.update({(hour_s, row["tenant"], row["model"], name): row[name] for name in _TOTALS})
    return exported


def is_in(holes: list[Answer], final: Answer) -> bool:
    def seconds(written: str | None) -> float:
        return datetime.fromisoformat(written).timestamp() if written else float("inf")

    return any(seconds(hole["from"]) <= final["created"] < seconds(hole["to"]) for hole in holes)


def judge(
    purchase: Purchase,
    finals: list[Answer],
    lost: Collection[str],
    unpowered: Collection[str] = (),
    corrections: Collection[Answer] = (),
) -> list[str]:
    """`lost` has the requests that a scheduler stopped with, and `unpowered` the schedulers that lost power."""
    tries = [final for final in finals if final["usage"]["prompt_tokens"] == purchase.prompt_tokens]
    problems = [*_one_bill(purchase, tries), *_right_try(purchase, tries, corrections)]
    for final in tries:
        told = {name: final.get(name) for name in ("id", "status", "error", "usage_in_doubt", "usage")}
        is_lost = final["id"] in lost or any(call.was_cut for call in purchase.calls)
        enders = (step["scheduler"] for step in final["timeline"] if step["event"] == "completed")
        may_be_unsent = is_lost and any(each in unpowered for each in enders)
        found = _bill(purchase, final, is_lost=is_lost, may_be_unsent=may_be_unsent)
        problems += [f"{each}: {told}" for each in found]
    return [f"billed: {problem}\n{purchase.account}" for problem in problems]


def _completed(purchase: Purchase, tries: list[Answer]) -> list[Answer]:
    """A timeline may show a completion that was left unsent. Its try is then held to the rule of the longest."""

    def is_left(final: Answer) -> bool:
        has_ending = purchase.deliveries.get(final["id"], Delivery()).has_ending
        return bool(is_disputed(final) and final.get("waived") and purchase.may_branch and not has_ending)

    return [final for final in tries if is_billed_as_completed(final) and not is_left(final)]


def _one_bill(purchase: Purchase, tries: list[Answer]) -> Iterator[str]:
    completed = _completed(purchase, tries)
    billed = [final["id"] for final in completed if not final.get("waived")]
    if len(billed) != min(len(completed), 1):
        yield f"of {len(completed)} completed tries of one call, these are billed: {billed}"
    # A completion earns the waiver even if the client then went on with another branch of that request.
    steps = {step["event"] for final in tries if not final.get("waived") for step in final["timeline"]}
    has_earned_waivers = billed or (purchase.may_branch and "completed" in steps)
    unfinished = [final["id"] for final in tries if not final.get("waived") and final not in completed]
    in_order = sorted((final for final in tries if final["id"] in unfinished), key=_arrived_s)
    if not completed and not all(_needs_a_correction(*pair) for pair in pairwise(in_order)):
        yield f"no try of a call completed, and these are billed: {unfinished}"
    tokens = {final["id"]: final["usage"]["completion_tokens"] for final in tries}
    longest_billed = max((tokens[name] for name in unfinished), default=0)
    if not has_earned_waivers and longest_billed < max(tokens.values(), default=0):
        yield f"no billed try completed, and the rows lack the longest: {unfinished} are billed of {tokens}"
    for request_id in sorted(purchase.deliveries.keys() - {final["id"] for final in tries}):
        yield f"a request that was accepted is on no record: {request_id}"


def _arrived_s(final: Answer) -> float:
    return float(final["timeline"][0]["at"])


def _needs_a_correction(earlier: Answer, later: Answer) -> bool:
    """No verdict can wait for a longer try that begins after its deadline. `_right_try` still allows one bill."""
    is_longer = later["usage"]["completion_tokens"] > earlier["usage"]["completion_tokens"]
    return bool(is_longer and earlier["deadline"] and _arrived_s(later) > earlier["deadline"])


def corrections_name_their_rows(corrections: list[Answer], finals: list[Answer]) -> Iterator[str]:
    rows = {(each["id"], each["created"] // 3600 * 3600, each["tenant"], each["model"]) for each in finals}
    for each in corrections:
        hour_s = datetime.fromisoformat(each["hour"]).timestamp()
        if (each["request_id"], hour_s, each["tenant"], each["model"]) not in rows:
            yield f"usage: no request is in the row of the correction {each}"


def _right_try(purchase: Purchase, tries: list[Answer], corrections: Collection[Answer]) -> Iterator[str]:
    """With the export's corrections, the bill is that of the first try to complete, or else of the longest."""
    billed = []
    for final in tries:
        whole = totals_of([final | {"waived": False}])
        whole_bill = [sum(n for key, n in whole.items() if key[3] == name) for name in _CORRECTED]
        own = [each for each in corrections if each["request_id"] == final["id"]]
        bill = [
            n * (not final.get("waived")) + sum(each[name] for each in own)
            for n, name in zip(whole_bill, _CORRECTED, strict=True)
        ]
        if final.get(
            "usage_in_doubt"
        ):  # An end that came after its verdict may add tokens that were written.
            written = purchase.deliveries.get(final["id"], Delivery()).written
            whole_bill[_REPLY] = max(whole_bill[_REPLY], min(bill[_REPLY], written))
        if bill == whole_bill:
            billed.append(final)
        elif any(bill):
            yield f"{final['id']} is corrected to {bill}"
    names = [final["id"] for final in billed]
    if len(billed) != any(not final.get("waived") for final in tries):
        yield f"with the corrections, these tries of one call are billed: {names}"
    if any(final.get("waived") and not _completions_s(final) for final in billed):
        yield f"a correction bills a try that did not complete: {names}"
    if completed := _completed(purchase, tries):
        unproven = [final for final in completed if final.get("waived") and final.get("usage_in_doubt")]
        proven = [final for final in completed if final not in unproven]
        if any(final in unproven for final in billed) and not all(final.get("waived") for final in proven):
            yield f"a correction bills a try that may never have been sent: {names}"
        first_by_s = min(max(_completions_s(final)) for final in proven or completed)
        if not any(final in completed and min(_completions_s(final)) <= first_by_s for final in billed):
            yield f"the first try to complete is not among the billed: {names}"
    # A completion earns the waiver even if the client then went on with another branch of that request.
    elif not (purchase.may_branch and any(map(_completions_s, billed))):
        tokens = {final["id"]: final["usage"]["completion_tokens"] for final in tries}
        if max((tokens[name] for name in names), default=0) < max(tokens.values(), default=0):
            yield f"no billed try completed, and the longest is waived: {names} are billed of {tokens}"


def _completions_s(final: Answer) -> list[float]:
    return [step["at"] for step in final["timeline"] if step["event"] == "completed"]


def _bill(purchase: Purchase, final: Answer, *, is_lost: bool, may_be_unsent: bool) -> Iterator[str]:
    delivery, tokens = purchase.deliveries.get(final["id"], Delivery()), final["usage"]["completion_tokens"]
    is_completed, is_in_doubt = is_billed_as_completed(final), final.get("usage_in_doubt")
    if final["tenant"] != purchase.tenant:
        yield "it is on another tenant's bill"
    if delivery.is_whole and not is_completed:
        yield "it was received whole"
    if is_disputed(final) and not purchase.may_branch:
        yield "its completion is disputed, though its client could have had no other reply"
    # A completion is saved before its ending is written, and a reply that is not streamed is all ending.
    if not (is_completed and is_in_doubt and may_be_unsent):
        if tokens > delivery.written:
            yield f"only {delivery.written} tokens were written"
        if is_completed and not delivery.has_ending:
            yield "its ending was never written"
    if tokens < delivery.received and not (
        is_in_doubt and (purchase.may_branch or (is_lost and not is_completed))
    ):
        yield f"all of {delivery.received} tokens were received"
    was_left = any(step.get("reason") == "client_disconnected" for step in final["timeline"])
    may_be_the_one = final["status"] != "failed" or was_left or purchase.may_branch
    has_hung_up = may_be_the_one and any(call.has_hung_up for call in purchase.calls)
    if not (tokens or is_completed or final.get("waived") or has_hung_up or delivery.written):
        yield "it got no token, and its client did not hang up"
