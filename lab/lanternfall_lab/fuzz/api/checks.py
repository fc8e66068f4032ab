"""Judges what clients noted. It knows the API's promises and the engines' replies, and nothing of the records.

Each breach begins with the name of its check.
"""

from collections.abc import Iterator
from functools import partial

from lanternfall.protocol import reference
from lanternfall_lab.fuzz.api import excuses
from lanternfall_lab.fuzz.api.bills import Delivery, Purchase, has_ending, hit_in, is_disputed, tokens_in
from lanternfall_lab.fuzz.api.clients import SILENCE_S, Client
from lanternfall_lab.fuzz.api.excuses import may_differ
from lanternfall_lab.fuzz.api.loop import EPOCH_S
from lanternfall_lab.fuzz.api.world import RESTORED

_TIMED_OUT = ("deadline_exceeded", "resume_timed_out")
_NO_ERROR = ("completed", "left", "refused")
_EXCUSES = {"engine_error": excuses.may_fail_in_engines, "resume_mismatch": excuses.may_mismatch}


def replies_to(client: Client) -> list[list[int]]:
    """Returns each whole reply that any engine of its model set out to give the client."""
    world, prompt = client.world, client.body["prompt"]
    asked = client.body.get("model", world.fleet.default_model.name)
    names = (
        [client.model]
        if client.model and asked in world.fleet.aliases
        else world.fleet.aliases.get(asked, [asked])
    )
    if world.engines:
        texts = [text for text in world.texts[prompt[0]] if world.model_of_text[*text] in names]
        return [text[len(prompt) :] for text in texts if _may_start_at(client, world.starts_of_text[*text])]
    reply = partial(
        reference.reply,
        prompt,
        world.alphabet,
        client.body["max_tokens"],
        sim_output_tokens=client.body.get("sim_output_tokens"),
    )
    return [reply(salt=world.fleet.model_named[name].salt)[0] for name in names]


def _may_start_at(client: Client, starts: set[int]) -> bool:
    """A reply that names no sample, or whose caller allows it, may go on from any token, if its state is in step.

    So may a greedy one from its own KV cache. No other may go on, unless it comes out as it would have.
    """
    if len(client.body["prompt"]) in starts:
        return True
    if RESTORED in starts and may_differ(client):
        return True
    is_plain = not client.body.keys() & {"seed", "logprobs", "tools"} and not client.image_url
    return is_plain and (may_differ(client) or 0 in starts)


def judge(client: Client, *, is_late: bool = False) -> list[str]:
    """`is_late` says that the request had no final answer some seconds after its deadline."""
    breaches = [*_tokens(client), *_ending(client), *_look_ups(client), *_final(client)]
    if is_late:
        breaches.append("unsettled: it had no final answer soon after its deadline")
    return breaches


def account_of(client: Client) -> str:
    """Returns what the client did and the last that it was told, to go with a breach."""
    last = client.answers[-1] if client.answers else {}
    told = {name: last.get(name) for name in ("status", "final", "error", "usage_in_doubt", "usage")}
    lines = [
        f"{client.id} {client.habit.name} within {client.allowed_s:.1f} s {client.body}",
        *client.story,
        f"last answer: {told}",
    ]
    for step in last.get("timeline", ()):
        details = [
            str(step[name]) for name in ("event", "scheduler", "decode_pod", "reason") if step.get(name)
        ]
        lines.append(f"{step['at'] - EPOCH_S:7.3f} s  on record: {' '.join(details)}")
    return "\n".join(f"    {line}" for line in lines)


def purchase_of(client: Client) -> Purchase:
    deliveries: dict[str, Delivery] = {}
    for each in client.connections:
        if each.call and (request_id := each.call.written_id):
            earlier = deliveries.get(request_id, Delivery())
            deliveries[request_id] = Delivery(
                max(earlier.received, each.received),
                max(earlier.written, each.start + len(tokens_in(each.call.written))),
                is_whole=client.ending == "completed" and request_id == client.id,
                has_ending=earlier.has_ending or has_ending(each.call.written),
            )
    calls = [each.call for each in client.connections if each.call]
    may_branch = bool(client.world.engines) and client.habit.resumes
    return Purchase(
        client.tenant, len(client.body["prompt"]), deliveries, calls, may_branch, account_of(client)
    )


def _tokens(client: Client) -> Iterator[str]:
    yield from (f"wrong: {wrong}" for wrong in client.wrongs)
    replies = _replies_received(client)
    if client.tokens and not (client.tokens in replies if client.ending == "completed" else replies):
        yield "wrong: the tokens are no one attempt's"
    if (
        client.ending == "completed"
        and client.usage
        and client.usage["completion_tokens"] != len(client.tokens)
    ):
        yield "wrong: the usage in the reply is not its length"


def _replies_received(client: Client) -> list[list[int]]:
    return [reply for reply in replies_to(client) if reply[: len(client.tokens)] == client.tokens]


def _ending(client: Client) -> Iterator[str]:
    world, ending = client.world, client.ending
    for scheduler, left_s in client.silences:
        if not excuses.may_be_silent(world, scheduler, left_s - SILENCE_S, left_s):
            yield f"lost: {scheduler} fell silent, though nothing hindered it"
    if ending == "lost":
        from_s = max(client.tried_s, client.deadline_s - SILENCE_S)
        if not excuses.may_be_silent(world, client.connections[-1].scheduler, from_s, client.ended_s):
            yield "lost: it heard no ending by its deadline"
    elif ending in _TIMED_OUT:
        if not excuses.may_time_out(client, max(map(len, replies_to(client)), default=0)):
            yield f"failed: it got {ending} with time to spare"
    elif ending not in _NO_ERROR and not (ending in _EXCUSES and _EXCUSES[ending](client)):
        yield f"failed: it got {ending}"


def _look_ups(client: Client) -> Iterator[str]:
    finals = [answer for answer in client.answers if answer["final"]]
    if any(final != finals[0] for final in finals):
        yield "changed: a final answer changed"
    yield from _after_final(client)
    is_whole = client.ending == "completed"
    for each in client.look_ups:
        if each.status != 200 and not excuses.may_be_put_off(client, each):
            yield f"untrue: a look-up at {each.scheduler} got {each.status}, {each.answer['error']['code']}"
        elif (
            is_whole
            and each.asked_s > client.ended_s
            and each.answer.get("status") in ("failed", "cancelled")
        ):
            yield f"untrue: a look-up said {each.answer['status']} after the reply was received whole"


def _after_final(client: Client) -> Iterator[str]:
    if not (final := next((each for each in client.look_ups if each.answer.get("final")), None)):
        return
    for later in client.look_ups:
        if later.status == 200 and later.asked_s > final.answered_s and later.answer != final.answer:
            yield f"changed: a final answer was followed by {later.answer}"


def _final(client: Client) -> Iterator[str]:
    if not (final := next((answer for answer in client.answers if answer["final"]), None)):
        return
    status = final["status"]
    billed = (final["usage"] or {}).get("completion_tokens", 0)
    if billed > max(map(len, replies_to(client)), default=0):
        yield "untrue: more tokens are billed than any engine made"
    if final["usage"] and final["usage"]["prompt_tokens"] != len(client.body["prompt"]):
        yield "untrue: the record has another prompt"
    is_in_doubt = final.get("usage_in_doubt")
    if is_in_doubt and not excuses.may_be_in_doubt(client):
        yield "doubt: the final answer is in doubt, though nothing of it was lost"
    if status == "unknown" and not is_in_doubt:
        yield "untrue: an unknown outcome is not marked as in doubt"
    is_undecidable = is_disputed(final) and excuses.may_have_rival(client)
    if client.ending == "completed" and status != "completed" and not is_undecidable:
        yield f"untrue: a reply that was received whole is on record as {status}"
    is_error_lost = is_in_doubt and (
        excuses.is_lost(client, client.connections[-1]) or excuses.is_in_a_gap(client)
    )
    may_have_failed = is_error_lost or excuses.was_overtaken(client) or excuses.came_back_too_late(client)
    if client.ending == "resume_mismatch" and status == "completed" and not may_have_failed:
        yield "untrue: an error is on record as completed"
    if is_in_doubt and excuses.may_have_rival(client):
        if status == "completed" and billed not in map(len, replies_to(client)):
            yield "untrue: the reply on record is no engine's"
        return
    if client.ending == "completed" and "prompt_tokens_details" in (client.usage or {}):
        told_hit, billed_hit = hit_in(client.usage), hit_in(final["usage"])
        may_be_untold = any(each.is_resume for each in client.connections)
        if told_hit != billed_hit and not (told_hit is None and may_be_untold):
            yield f"untrue: it was told of a hit of {told_hit}, and is billed with one of {billed_hit}"
    if status == "completed" and billed not in map(len, _replies_received(client)):
        yield "untrue: the reply on record is not the one that was being received"
    if client.ending == "completed" and billed != len(client.tokens):
        yield "untrue: a reply that was received whole has another length on record"
    if billed < (_surely_recorded(client) if is_in_doubt else len(client.tokens)):
        yield "untrue: the usage is less than was received"


def _surely_recorded(client: Client) -> int:
    """Returns how many tokens it had from connections whose ends were not lost."""
    return max((each.received for each in client.connections if not excuses.is_lost(client, each)), default=0)
