"""Judges what clients noted. It knows the API's promises and the engines' replies, and nothing of the records.

Each breach begins with the name of its check.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

from lanternfall.protocol import reference
from lanternfall_lab.fuzz.api.clients import Client, Habit

Answer = dict[str, Any]

_TIMED_OUT = ("deadline_exceeded", "resume_timed_out")
_NO_ERROR = ("completed", "left", "refused", "lost")
_RECOVERY_S = 12.0


class Trouble(NamedTuple):
    """What the faults of a run excuse."""

    calm_from_s: float = 0.0  # No fault lasts beyond this, on the clients' clock. 0 if there was none.
    has_lost_facts: bool = False  # A scheduler crashed, so a connection may have no end on record.


def replies_to(client: Client) -> list[list[int]]:
    """Returns each whole reply that any engine set out to give the client."""
    world, prompt = client.world, client.body["prompt"]
    if not world.engines:
        length = client.body["sim_output_tokens"]
        return [
            reference.reply(prompt, world.alphabet, client.body["max_tokens"], sim_output_tokens=length)[0]
        ]
    return [text[len(prompt) :] for text in world.texts[prompt[0]]]


def judge(client: Client, trouble: Trouble) -> list[str]:
    return [*_tokens(client), *_ending(client, trouble), *_look_ups(client), *_final(client, trouble)]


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
        if client.deadline_s - max(client.tried_s, trouble.calm_from_s) > needed_s:
            yield f"failed: it got {client.ending} with time to spare"
    elif not (
        trouble.calm_from_s and client.world.engines
    ):  # Only a real engine's reply can be beyond saving.
        yield f"failed: it got {client.ending}"


def _look_ups(client: Client) -> Iterator[str]:
    finals = [answer for answer in client.answers if answer["final"]]
    if any(final != finals[0] for final in finals):
        yield "changed: a final answer changed"
    is_whole = client.ending == "completed"
    for asked_s, status, answer in client.look_ups:
        if status not in (200, 429, 503):
            yield f"untrue: a look-up got {status}, {answer['error']['code']}"
        elif is_whole and asked_s > client.ended_s and answer.get("status") in ("failed", "cancelled"):
            yield f"untrue: a look-up said {answer['status']} after the reply was received whole"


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
        # Without a count of its tries, nobody can tell which of two resumes a client went on to read.
        may_have_rivals = trouble.calm_from_s and client.habit is not Habit.OURS and client.habit.resumes
        if not (trouble.has_lost_facts or may_have_rivals or client.ending in _TIMED_OUT):
            yield "doubt: the final answer is in doubt, though nothing was lost"
        if client.ending == "completed" and status in ("failed", "cancelled"):
            yield f"untrue: a reply that was received whole is on record as {status}"
        return
    if status == "unknown":
        yield "untrue: an unknown outcome is not marked as in doubt"
    if client.ending == "completed" and (status, billed) != ("completed", len(client.tokens)):
        yield "untrue: a reply that was received whole has another record"
    if client.ending == "resume_mismatch" and status == "completed" and client.habit is not Habit.LIES:
        yield "untrue: an error is on record as completed"
    if status == "completed" and billed not in map(len, _replies_received(client)):
        yield "untrue: the reply on record is not the one that was being received"
    if billed < len(client.tokens):
        yield "untrue: the usage is less than was received"
