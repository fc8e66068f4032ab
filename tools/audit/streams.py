"""What is promised to each client about its own reply. Each check yields one line for each breach.

A line that begins with `EXCUSED` is a case that the documents name as a limit. It is shown, but breaks nothing.
"""

from collections.abc import Iterator

from tools.audit.causes import (
    POD_START_S,
    PULSE_GAP_S,
    STORE_RETURN_S,
    faults_during,
    has_a_pod,
    hindered,
    starved_s,
    strikes,
)
from tools.audit.client import SILENCE_S, bookmarks
from tools.audit.record import Attempt, Exchange, Record

EXCUSED = "(a documented limit) "
MIN_DEADLINE_S = 2  # From here up, an ending is owed as long as any scheduler runs.
FAILOVER_S = 30  # A deadline that leaves time for any of the audit's faults.
CALM_START_S, TOKEN_S = (
    5,
    0.05,
)  # With no fault, a reply needs only this long to begin, and then for each token.


def delivered(made: Attempt) -> tuple[slice, list[int], slice, str]:
    """The tokens and text of one attempt, each after the place in the whole reply where it belongs."""
    tokens = [token for chunk in made.chunks for token in chunk.tokens]
    text = "".join(chunk.text for chunk in made.chunks)
    token_at, text_at = (made.after.tokens, made.after.characters) if made.after else (0, 0)
    return slice(token_at, token_at + len(tokens)), tokens, slice(text_at, text_at + len(text)), text


def may_not_know_its_hit(record: Record, exchange: Exchange, made: Attempt) -> bool:
    """Only a resume from before the first token, or one that follows it, has an event id without the cache hit.

    The request's only resume reads the hit from the records, if it has the time and nothing holds them up.
    """
    resumes = [other for other in exchange.attempts if other.after and other.sent_s <= made.sent_s]
    if not (made.after and any(other.after and not other.after.tokens for other in resumes)):
        return False
    during = made.sent_s, made.closed_s
    return (
        len(resumes) > 1
        or exchange.deadline_s - made.sent_s < CALM_START_S
        or bool(faults_during(record, made.sent_s - STORE_RETURN_S, made.closed_s))
        or any(starved_s(record, name, *during) > PULSE_GAP_S / 2 for name in record.starved)
    )


def exact(record: Record, exchange: Exchange) -> Iterator[str]:
    """1. A completed reply is the reference's, with its finish reason, stop strings and usage."""
    reply = exchange.expected
    for made in (made for made in exchange.attempts if made.completed):
        span, tokens, text_span, text = delivered(made)
        if tokens != reply.tokens[span.start :] or text != reply.text[text_span.start :]:
            yield f"completed with tokens {span.start} to {span.stop}, unlike the {len(reply.tokens)} expected"
        if made.finish_reason not in reply.finish_reasons:
            yield f"finished with {made.finish_reason}, not {reply.finish_reasons}"
        usage = made.usage or {}
        counts = usage.get("prompt_tokens"), usage.get("completion_tokens")
        cached = usage.get("prompt_tokens_details", {}).get("cached_tokens", -1)
        if cached is None and may_not_know_its_hit(record, exchange, made):
            cached = 0
            yield EXCUSED + "a resume did not know the cache hit"
        is_in_range = cached in range(exchange.prompt_tokens + 1)
        if counts != (exchange.prompt_tokens, len(reply.tokens)) or not is_in_range:
            yield f"usage is {usage}, for {exchange.prompt_tokens} + {len(reply.tokens)} tokens"


def unchanged(record: Record, exchange: Exchange) -> Iterator[str]:
    """2. Whatever is delivered, even in a stream that breaks or is resumed from an old id, is the reference's."""
    for made in exchange.attempts:
        span, tokens, text_span, text = delivered(made)
        if tokens != exchange.expected.tokens[span] or text != exchange.expected.text[text_span]:
            yield f"{made.scheduler} delivered something else in tokens {span.start} to {span.stop}"


def ends_in_time(record: Record, exchange: Exchange) -> Iterator[str]:
    """3. An accepted request ends, in completion or an explicit error, before its deadline."""
    if not exchange.accepted or exchange.manner in ("quitting", "unstreamed"):
        return
    first, last = exchange.attempts[0], exchange.ending or exchange.attempts[-1]
    if last.ended and last.closed_s <= exchange.deadline_s:
        yield from _late_for_connecting(record, exchange, last)
        return
    troubled = any(
        _was_held_up(record, made)
        for made in exchange.attempts
        if made.closed_s > exchange.deadline_s - 1 or made is last
    )
    could_resume = exchange.manner != "plain" and bookmarks(first)
    if not could_resume and not last.ended and troubled and last.closed != "cleanly":
        return  # It saw its scheduler fail, which is all that it can be told.
    how = f"ended {last.closed_s - exchange.deadline_s:.2f} s late" if last.ended else "never ended"
    any_ran = not all(
        hindered(record, name, exchange.deadline_s - PULSE_GAP_S, exchange.deadline_s + PULSE_GAP_S)
        for name in record.pulses
    )
    is_owed = any_ran and exchange.allowed_s >= MIN_DEADLINE_S
    yield EXCUSED * (troubled and not is_owed) + f"{how}, at {last.scheduler}"


def _was_held_up(record: Record, made: Attempt) -> bool:
    """Whether its scheduler was hindered as it ended. Earlier trouble explains no late or missing ending."""
    from_s = max(made.sent_s, made.closed_s - SILENCE_S - PULSE_GAP_S)
    return hindered(record, made.scheduler, from_s, made.closed_s + PULSE_GAP_S)


def _late_for_connecting(record: Record, exchange: Exchange, last: Attempt) -> Iterator[str]:
    first = exchange.attempts[0]
    began_s = first.sent_s - first.connecting_s
    if last.closed_s > began_s + exchange.allowed_s:
        stalled = first.connecting_s <= PULSE_GAP_S or hindered(
            record, first.scheduler, began_s, first.sent_s
        )
        yield EXCUSED * stalled + f"ended late, after {first.connecting_s:.2f} s of connecting"


def answers_in_time(record: Record, exchange: Exchange) -> Iterator[str]:
    """3. A request that is not streamed has its answer, whatever that is, before its deadline."""
    if exchange.manner != "unstreamed":
        return
    made = exchange.attempts[0]
    is_answered = made.closed == "cleanly"
    if is_answered and made.closed_s <= exchange.deadline_s:
        yield from _late_for_connecting(record, exchange, made)
        return
    # It has only the one scheduler. What befell that counts if it was there when the answer was due, or broke off.
    due_s = min(made.closed_s, exchange.deadline_s)
    from_s = max(due_s - 1, made.closed_s - SILENCE_S - PULSE_GAP_S)
    if not hindered(record, made.scheduler, from_s, made.closed_s + PULSE_GAP_S):
        late_s = made.closed_s - exchange.deadline_s
        yield f"answered {late_s:.2f} s late" if is_answered else f"its connection ended {made.closed}"
    elif is_answered:
        yield EXCUSED + f"answered late, by {made.scheduler} when it ran again"


def holds_on(record: Record, exchange: Exchange) -> Iterator[str]:
    """A running scheduler breaks a stream's connection only if it can be resumed, and there is no pod in reach."""
    for made in exchange.attempts:
        if made.status != 200 or made.closed != "broken" or made.ended:
            continue
        if hindered(record, made.scheduler, made.closed_s - 2, made.closed_s + PULSE_GAP_S):
            continue
        if not exchange.asks_for_ids or has_a_pod(record, made.scheduler, made.closed_s):
            yield f"{made.scheduler} broke it off at {made.closed_s - record.from_s:.1f} s"


def never_closes_quietly(record: Record, exchange: Exchange) -> Iterator[str]:
    """A stream never closes cleanly without [DONE] after a finish reason, or an error."""
    for made in exchange.attempts:
        if made.status == 200 and made.closed == "cleanly" and not (made.completed or made.error):
            yield f"{made.scheduler} closed it with no ending"


def refuses_at_the_door(record: Record, exchange: Exchange) -> Iterator[str]:
    """4. Shortage is a 429 or 503 with Retry-After, before the 200. After it, only time can run out."""
    first = exchange.attempts[0]
    if first.status in (429, 503):
        if not (first.retry_after and float(first.retry_after) >= 0):
            yield f"{first.status} with no Retry-After"
    elif first.status not in (None, 200) and (first.status, exchange.manner) != (504, "unstreamed"):
        yield f"good input got {first.status}: {first.error}"
    for made in exchange.attempts:
        allowed = ["scheduler_draining"]
        if exchange.manner != "burst":
            allowed.append("resume_timed_out" if made.after else "deadline_exceeded")
        if made.status == 200 and made.error and made.error.get("code") not in allowed:
            yield f"accepted, and then ended with {made.error}"


def _may_put_off(record: Record, made: Attempt) -> bool:
    """The audit's tenant is far within its quotas, so only a scheduler that was told to stop may say 503."""
    stops = [fault for fault in strikes(record, made.scheduler, 0, made.closed_s) if "SIGTERM" in fault.what]
    is_draining = (made.error or {}).get("code") == "scheduler_draining"
    return is_draining and any(fault.until_s >= made.sent_s for fault in stops)


def resumes_anywhere(record: Record, exchange: Exchange) -> Iterator[str]:
    """Tokens come with ids, any id resumes at any scheduler under the same request id, and is not refused."""
    for made in exchange.attempts:
        if made.status and not made.request_id:
            yield "a response has no X-Request-Id"
        if not exchange.asks_for_ids:
            continue
        if made.after and made.status not in (None, 200, 503):
            yield f"a resume got {made.status}: {made.error}"
        if made.after and made.status == 503 and not _may_put_off(record, made):
            yield f"{made.scheduler} put off a resume for no cause: {made.error}"
        if made.after and made.status == 503 and not made.retry_after:
            yield "a resume got 503 with no Retry-After"
        if made.after and made.status == 200 and made.request_id != exchange.attempts[0].request_id:
            yield f"it was resumed as {made.request_id}"
        if exchange.body.get("stream") and any((c.tokens or c.text) and not c.id for c in made.chunks):
            yield "an event carries part of the reply, but no id"
    has_ids = exchange.asks_for_ids and exchange.body.get("stream")
    for opening in exchange.attempts[0].chunks[:1] if has_ids else ():
        if opening.tokens or not opening.id:
            yield "no empty chunk with an id follows the 200"


def has_no_ids_unasked(record: Record, exchange: Exchange) -> Iterator[str]:
    """A stream whose client did not ask to resume has no ids."""
    if not exchange.asks_for_ids and any(chunk.id for made in exchange.attempts for chunk in made.chunks):
        yield "an event has an id"


def stays_ended(record: Record, exchange: Exchange) -> Iterator[str]:
    """A resume adds nothing to a reply that had ended, even with an error."""
    if ending := exchange.ending:
        had = delivered(ending)[0].stop
        for made in exchange.attempts:
            if made.sent_s >= ending.closed_s and (has := delivered(made)[0].stop) > had:
                yield f"it ended after {had} tokens, and a resume took it to {has}"


def fails_over(record: Record, exchange: Exchange) -> Iterator[str]:
    """A short reply completes if nothing fails and it has the time, or else if it has half a minute."""
    ran_out = (ending := exchange.ending) and not ending.completed
    if (ran_out or exchange.attempts[0].status == 504) and _had_time(record, exchange):
        yield "it ran out of time"


def _had_time(record: Record, exchange: Exchange) -> bool:
    if exchange.allowed_s >= FAILOVER_S:
        return True
    during = exchange.attempts[0].sent_s, exchange.deadline_s
    faults = faults_during(record, during[0] - POD_START_S, during[1])
    is_squeezed = any(
        each.what == "link" and each.from_s < during[1] for each in record.faults
    )  # That lasts.
    if is_squeezed or any(not each.what.endswith(("store", "controller")) for each in faults):
        return False
    lost_s = sum(starved_s(record, name, *during) for name in {made.scheduler for made in exchange.attempts})
    tokens = len(exchange.expected.tokens) * len(exchange.attempts)  # A resume may go back to the start.
    return exchange.allowed_s - lost_s >= CALM_START_S + tokens * TOKEN_S


def keeps_alive(record: Record, exchange: Exchange) -> Iterator[str]:
    """A scheduler that is running says something on each stream every second."""
    for made in exchange.attempts:
        for from_s, until_s in made.silences:
            if not hindered(record, made.scheduler, from_s, until_s):
                yield f"{made.scheduler} was silent for {until_s - from_s:.2f} s, and nothing hindered it"


CHECKS = (
    exact,
    unchanged,
    ends_in_time,
    answers_in_time,
    holds_on,
    never_closes_quietly,
    refuses_at_the_door,
    resumes_anywhere,
    has_no_ids_unasked,
    stays_ended,
    fails_over,
    keeps_alive,
)
