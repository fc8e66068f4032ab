"""Judges what clients noted. It knows the API's promises and the engines' replies, and nothing of the records.

Each breach begins with the name of its check.
"""

from collections import Counter
from collections.abc import Iterator
from datetime import datetime
from functools import partial
from typing import Any, NamedTuple

from lanternfall.protocol import reference
from lanternfall_lab.fuzz.api.clients import Client, Habit
from lanternfall_lab.fuzz.api.loop import EPOCH_S

Answer = dict[str, Any]

_TIMED_OUT = ("deadline_exceeded", "resume_timed_out")
_NO_ERROR = ("completed", "left", "refused", "lost")
_RECOVERY_S = 12.0
_RUNS_ON_S = 10.0  # How long an attempt outlives its connection.
_TOTALS = (
    "requests",
    "prompt_tokens",
    "cached_tokens",
    "completion_tokens",
    "requests_in_doubt",
    "waived_requests",
)


class Trouble(NamedTuple):
    """What the faults of a run excuse."""

    calm_from_s: float = 0.0  # No fault lasts beyond this, on the clients' clock. 0 if there was none.
    has_lost_facts: bool = False  # A scheduler crashed, so a connection may have no end on record.
    # Two recorders restarted on disks that cannot be believed, so no view may ever be complete.
    has_gap: bool = False
    # The completed replies whose last copy was in a scheduler that crashed.
    unkept: frozenset[str] = frozenset()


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
        sim_output_tokens=client.body["sim_output_tokens"],
    )
    return [reply(salt=world.fleet.model_named[name].salt)[0] for name in names]


def _may_start_at(client: Client, starts: set[int]) -> bool:
    """Plain sampling may go on from any token, and a greedy reply from its own KV cache. No other may go on."""
    if len(client.body["prompt"]) in starts:
        return True
    return not client.body.keys() & {"seed", "logprobs"} and ("temperature" not in client.body or 0 in starts)


def judge(client: Client, trouble: Trouble, *, is_late: bool = False) -> list[str]:
    """`is_late` says that the request had no final answer some seconds after its deadline."""
    breaches = [*_tokens(client), *_ending(client, trouble), *_look_ups(client), *_final(client, trouble)]
    if is_late and not trouble.has_lost_facts:
        breaches.append("unsettled: it had no final answer soon after its deadline, though nothing was lost")
    return breaches


def account_of(client: Client) -> str:
    """Returns what the client did and the last that it was told, to go with a breach."""
    last = client.answers[-1] if client.answers else {}
    told = {name: last.get(name) for name in ("status", "final", "error", "usage_in_doubt", "usage")}
    lines = [f"{client.id} {client.habit.name} {client.body}", *client.story, f"last answer: {told}"]
    for step in last.get("timeline", ()):
        details = [
            str(step[name]) for name in ("event", "scheduler", "decode_pod", "reason") if step.get(name)
        ]
        lines.append(f"{step['at'] - EPOCH_S:7.3f} s  on record: {' '.join(details)}")
    return "\n".join(f"    {line}" for line in lines)


def usage(rows: list[Answer], finals: list[Answer]) -> Iterator[str]:
    """The exported totals are the sums of the final answers, by hour of arrival, tenant and model."""
    expected: Counter[tuple[float, str, str, str]] = Counter()
    for final in finals:
        counts = {"waived_requests": 1}
        if not final.get("waived"):
            counts = {name: final["usage"][name] for name in ("prompt_tokens", "completion_tokens")}
            counts["cached_tokens"] = final["usage"]["prompt_tokens_details"]["cached_tokens"] or 0
            counts |= {"requests": 1, "requests_in_doubt": bool(final.get("usage_in_doubt"))}
        hour_s = final["created"] // 3600 * 3600
        expected.update({(hour_s, final["tenant"], final["model"], name): counts[name] for name in counts})
    exported: Counter[tuple[float, str, str, str]] = Counter()
    for row in rows:
        hour_s = datetime.fromisoformat(row["hour"]).timestamp()
        exported.update({(hour_s, row["tenant"], row["model"], name): row[name] for name in _TOTALS})
    for key in sorted((exported - expected) + (expected - exported)):
        yield f"usage: {key} is exported as {exported[key]}, and its final answers add up to {expected[key]}"


def calls(clients: list[Client], finals: list[Answer], trouble: Trouble) -> Iterator[str]:
    """Of a client's tries, one completion is billed. No two clients have prompts of one length."""
    for client in clients:
        tries = [final for final in finals if final["usage"]["prompt_tokens"] == len(client.body["prompt"])]
        completed = [final for final in tries if final["status"] == "completed"]
        billed = [final["id"] for final in completed if not final.get("waived")]
        if len(billed) != min(len(completed), 1):
            yield f"billed: of {len(completed)} completed tries of one call, these are billed: {billed}"
        # A completion earns the waiver even if the client then went on with another branch of that request.
        may_branch = client.world.engines and client.habit.resumes
        steps = {step["event"] for final in tries if not final.get("waived") for step in final["timeline"]}
        written = [final for final in tries if final["usage"]["completion_tokens"] or final in completed]
        if any(final.get("waived") for final in written) and not (
            billed or (may_branch and "completed" in steps)
        ):
            yield f"billed: {client.id} has a try that is waived, and no billed one that completed"
        for final in tries:
            reasons = {step.get("reason") for step in final["timeline"]}
            is_unearned = (
                final["status"] == "failed" and final not in written and "client_disconnected" not in reasons
            )
            if is_unearned and not (final.get("waived") or may_branch):
                yield f"billed: {final['id']} failed before any token, and is billed"
        if any(final["tenant"] != client.tenant for final in tries):
            yield f"billed: {client.id} is on another tenant's bill"
        if client.ending == "completed" and client.id not in {final["id"] for final in tries}:
            yield f"billed: {client.id} was received whole, and is on no bill"


def _may_be_in_doubt(client: Client, trouble: Trouble) -> bool:
    # Without a count of its tries, nobody can tell which of two resumes a client went on to read.
    may_have_rivals = trouble.calm_from_s and client.habit is not Habit.OURS and client.habit.resumes
    return bool(trouble.has_lost_facts or may_have_rivals or client.ending in _TIMED_OUT)


def _tokens(client: Client) -> Iterator[str]:
    if client.habit is not Habit.LIES or client.world.repeats:  # A liar asks for its tokens to be replaced.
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


def _ending(client: Client, trouble: Trouble) -> Iterator[str]:
    if client.ending == "lost" and client.deadline_s > trouble.calm_from_s:
        yield "lost: it heard no ending by its deadline"
    if client.ending in _NO_ERROR or client.habit is Habit.LIES:
        return
    if client.ending in _TIMED_OUT:
        needed_s = _RECOVERY_S + client.body["max_tokens"] * client.world.token_s
        may_wait_for_ever = trouble.has_gap and not client.world.repeats and client.tries > 1
        if client.deadline_s - max(client.tried_s, trouble.calm_from_s) > needed_s and not may_wait_for_ever:
            yield f"failed: it got {client.ending} with time to spare"
    elif not _may_be_beyond_saving(client, trouble):
        yield f"failed: it got {client.ending}"


def _may_be_beyond_saving(client: Client, trouble: Trouble) -> bool:
    """Whether its error is excused. Only a real engine's can be."""
    world = client.world
    if not world.engines:
        return False
    if client.ending != "resume_mismatch":
        return bool(trouble.calm_from_s) and client.ending == "engine_error"
    if world.repeats:
        return False
    # An attempt is stopped once its client has been away for a while. Plain sampling can go on from its tokens.
    must_be_made_again = bool(client.body.keys() & {"seed", "temperature", "logprobs", "tools"})
    return bool(trouble.calm_from_s) or (must_be_made_again and client.longest_absence_s > _RUNS_ON_S)


def _look_ups(client: Client) -> Iterator[str]:
    finals = [answer for answer in client.answers if answer["final"]]
    if any(final != finals[0] for final in finals):
        yield "changed: a final answer changed"
    yield from _after_final(client)
    is_whole = client.ending == "completed"
    for asked_s, status, answer, _ in client.look_ups:
        if status not in (200, 429, 503):
            yield f"untrue: a look-up got {status}, {answer['error']['code']}"
        elif is_whole and asked_s > client.ended_s and answer.get("status") in ("failed", "cancelled"):
            yield f"untrue: a look-up said {answer['status']} after the reply was received whole"


def _after_final(client: Client) -> Iterator[str]:
    if not (final := next((each for each in client.look_ups if each.answer.get("final")), None)):
        return
    for later in client.look_ups:
        if later.status == 200 and later.asked_s > final.answered_s and later.answer != final.answer:
            yield f"changed: a final answer was followed by {later.answer}"


def _final(client: Client, trouble: Trouble) -> Iterator[str]:
    if not (final := next((answer for answer in client.answers if answer["final"]), None)):
        return
    status = final["status"]
    billed = (final["usage"] or {}).get("completion_tokens", 0)
    if billed > max(map(len, replies_to(client)), default=0):
        yield "untrue: more tokens are billed than any engine made"
    if final["usage"] and final["usage"]["prompt_tokens"] != len(client.body["prompt"]):
        yield "untrue: the record has another prompt"
    if final.get("usage_in_doubt"):
        if not _may_be_in_doubt(client, trouble):
            yield "doubt: the final answer is in doubt, though nothing was lost"
        if client.ending == "completed" and status != "completed":
            yield f"untrue: a reply that was received whole is on record as {status}"
        return
    if status == "unknown":
        yield "untrue: an unknown outcome is not marked as in doubt"
    if client.ending == "completed" and (status, billed) != ("completed", len(client.tokens)):
        yield "untrue: a reply that was received whole has another record"
    # Such a resume looks like a late try, which gives way to the connection that its client had left.
    was_overtaken = client.has_gone_back and not client.habit.counts
    is_end_lost = client.id in trouble.unkept
    if client.ending == "resume_mismatch" and status == "completed" and not (was_overtaken or is_end_lost):
        yield "untrue: an error is on record as completed"
    if status == "completed" and billed not in map(len, _replies_received(client)):
        yield "untrue: the reply on record is not the one that was being received"
    if billed < len(client.tokens):
        yield "untrue: the usage is less than was received"
