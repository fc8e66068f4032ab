"""What is promised of the request log, held against what each client saw for itself."""

from collections import defaultdict
from collections.abc import Iterator
from math import ceil, inf

from tools.audit.causes import PULSE_GAP_S, faults_during, hindered, starved_s, strikes
from tools.audit.client import bookmarks
from tools.audit.record import Attempt, Bookmark, Exchange, Fault, Json, Record
from tools.audit.streams import EXCUSED, delivered, may_not_know_its_hit

REQUEST_LOG_DUE_S = 30  # After the deadline.
CLOSED_S = 5  # After the deadline, when no resume can add to a reply.
REPORTED_S = 6  # For facts, and the recorders' word that there are no more, to reach a healthy store.
RECOVERY_S = 10  # For a store to elect its leader once the fault has ended.
# Before the deadline, from when a lost ending may be beyond fetching: always, and if nodes are held up.
LAST_FETCH_S, LAST_FETCH_IN_TROUBLE_S = 0.6, 1.5
CLOCKS_AGREE_S = 0.5
RECEIPT_S = 1.0  # For a scheduler to save the fact that it has written an ending.
_KILLS = ("SIGKILL", "kill", "wipe")


def store_troubled(record: Record, from_s: float, until_s: float) -> bool:
    return bool(faults_during(record, from_s - RECOVERY_S, until_s, "store", "partition", "world"))


def was_orderly(record: Record, stop: Fault) -> bool:
    """Whether it was asked to stop, while nothing else kept it from saving its connections' ends."""
    until_s = stop.until_s + REPORTED_S
    others = [
        each
        for name in stop.victims
        for each in strikes(record, name, stop.from_s, until_s)
        if each is not stop
    ]
    return "SIGTERM" in stop.what and not (others or store_troubled(record, stop.from_s, until_s))


def may_stay_unknown(record: Record, exchange: Exchange) -> bool:
    """Whether a connection's end was lost, and its client did not go on from there to one whose end is safe."""
    lost = lost_connections(record, exchange)
    served = [made for made in exchange.attempts if made.status == 200]
    # These never go back, so their last try is known as such.
    if lost and served and exchange.manner in ("steady", "hurried"):
        return any(made.sent_s >= served[-1].sent_s for made in lost) or not any(
            c.tokens for c in served[-1].chunks
        )
    return bool(lost)


def lost_connections(record: Record, exchange: Exchange) -> list[Attempt]:
    """Returns those whose scheduler stopped before their ends were safe."""
    stops = [fault for fault in record.faults if "scheduler" in fault.what and "SIGSTOP" not in fault.what]
    connections = exchange.attempts
    if ending := next((made for made in exchange.attempts if made.completed), None):
        # A completion needs no other witness, and is with the recorders before its client hears of it.
        connections = [ending]
        stops = [fault for fault in stops if fault.what == "wipe scheduler"]
    return [
        made
        for made in connections
        for stop in stops
        if made.scheduler in stop.victims
        and stop.until_s >= (made.closed_s if ending else made.sent_s)
        and _may_lose(record, stop, made.scheduler, _ended_by_s(exchange, made))
        and not was_orderly(record, stop)
    ]


def _may_lose(record: Record, stop: Fault, scheduler: str, ended_s: float) -> bool:
    """An end is soon on two disks or in the store, unless its scheduler is hindered. A wipe takes disks too."""
    saving = ended_s, ended_s + RECEIPT_S
    is_at_risk = (
        stop.from_s < saving[1]
        or "wipe" in stop.what
        or hindered(record, scheduler, *saving)
        or store_troubled(record, *saving)
    )
    return is_at_risk and never_calm(record, ended_s, stop.from_s)


def _lost_its_receipt(record: Record, exchange: Exchange) -> bool:
    """Whether one of its schedulers was killed before it could record that the ending was written."""
    return any(
        kill.what.startswith(_KILLS)
        and made.scheduler in kill.victims
        and kill.from_s >= made.sent_s
        and (
            kill.from_s < made.closed_s + RECEIPT_S
            or (
                hindered(record, made.scheduler, made.closed_s, made.closed_s + RECEIPT_S)
                and never_calm(record, made.closed_s, kill.from_s)
            )
        )
        for made in [each for each in exchange.attempts if each.completed] or exchange.attempts
        for kill in record.faults
    )


def _ended_by_s(exchange: Exchange, made: Attempt) -> float:
    """A connection that is closed ends at its scheduler too, unless that did not hear of it."""
    is_heard = made.completed or made.error or (made.closed != "silent" and made.closed_s)
    return made.closed_s if is_heard else exchange.deadline_s + CLOSED_S


def never_calm(record: Record, from_s: float, until_s: float) -> bool:
    """Whether no stretch between those times was long and calm enough for records to reach the store."""
    starts_s = (from_s + second for second in range(ceil(until_s - from_s - REPORTED_S)))
    return all(troubled(record, start_s, start_s + REPORTED_S) for start_s in starts_s)


def troubled(record: Record, from_s: float, until_s: float) -> bool:
    schedulers = faults_during(record, from_s - REPORTED_S, until_s, "scheduler")
    return bool(schedulers) or store_troubled(record, from_s, until_s)


def _awaits_a_scheduler(record: Record, exchange: Exchange) -> bool:
    """Whether a scheduler that lost one of its connections is still away. Only its restart settles that."""
    asked_s = max((lookup.at_s for lookup in exchange.lookups), default=0)
    return any(
        max(record.pulses.get(made.scheduler, ()), default=0) < asked_s - REQUEST_LOG_DUE_S
        for made in lost_connections(record, exchange)
    )


def is_known(record: Record, exchange: Exchange) -> Iterator[str]:
    """Any scheduler has any accepted request's final outcome within 30 s of its deadline, or cause not to know."""
    completed = any(made.completed for made in exchange.attempts)
    may_stay = may_stay_unknown(record, exchange) and _awaits_a_scheduler(record, exchange)
    for lookup in exchange.lookups:
        asked = f"{lookup.scheduler}, asked {lookup.at_s - exchange.deadline_s:+.0f} s from the deadline,"
        overdue = (
            lookup.at_s >= exchange.deadline_s + REQUEST_LOG_DUE_S and lookup.status and not lookup.final
        )
        lately = lookup.at_s - REQUEST_LOG_DUE_S, lookup.at_s + 5
        # Any outcome but a completion waits for two recorders of every trio.
        waits = store_troubled(record, *lately) or (not completed and troubled(record, *lately))
        if lookup.status not in (None, 200, 503):
            yield f"{asked} said {lookup.status}"
        elif overdue and not waits and not (may_stay and lookup.unknown):
            yield f"{asked} had no final outcome: {lookup.status}, {lookup.body.get('status')}"
    if exchange.lookups and not any(each.final or (may_stay and each.unknown) for each in exchange.lookups):
        yield "it never got a final outcome"


def is_settled(record: Record, exchange: Exchange) -> Iterator[str]:
    """A final outcome never changes."""
    first = None
    for lookup in (lookup for lookup in exchange.lookups if lookup.status == 200):
        # While the store is away, the same status and usage may be given without being called final.
        fields = lookup.body if lookup.final else ("status", "usage")
        if first and any(lookup.body[field] != first.get(field) for field in fields):
            yield f"it was {first}, and then {lookup.body} at {lookup.scheduler}"
        first = first or (lookup.body if lookup.final else None)


def never_denies(record: Record, exchange: Exchange) -> Iterator[str]:
    """No answer, final or not, says that a reply which its client saw complete failed or was cancelled."""
    completed_s = min((made.closed_s for made in exchange.attempts if made.completed), default=inf)
    for lookup in exchange.lookups:
        if lookup.at_s >= completed_s and lookup.body.get("status") in ("failed", "cancelled"):
            yield f"{lookup.scheduler} said {lookup.body['status']}"


def _too_late_to_fetch(record: Record, exchange: Exchange, resume: Attempt) -> bool:
    left_s, during = exchange.deadline_s - resume.sent_s, (resume.sent_s, resume.closed_s)
    schedulers = {made.scheduler for made in exchange.attempts}
    is_held_up = store_troubled(record, *during) or any(
        strikes(record, name, resume.sent_s - RECOVERY_S, resume.closed_s)
        or starved_s(record, name, *during) > PULSE_GAP_S / 2
        for name in schedulers
    )
    return left_s < (LAST_FETCH_IN_TROUBLE_S if is_held_up else LAST_FETCH_S)


def final_outcome(exchange: Exchange) -> Json | None:
    return next((lookup.body for lookup in exchange.lookups if lookup.final), None)


def _received(exchange: Exchange, lost: list[Attempt]) -> int:
    """Returns how far it got on its other connections."""
    return max((delivered(made)[0].stop for made in exchange.attempts if made not in lost), default=0)


def is_true(record: Record, exchange: Exchange) -> Iterator[str]:
    """The outcome is what the client saw, with all that was delivered counted once, and a plan."""
    if (outcome := final_outcome(exchange)) is None:
        return
    status, ending, first = outcome["status"], exchange.ending, exchange.attempts[0]
    # If it left early, the scheduler may yet have got to the end.
    possible = {"completed", "failed", "cancelled"}
    if ending and ending.completed:
        possible = {"completed"}
    elif ending:
        # The reply's end may be on its way when a connection breaks, but not if its scheduler has gone silent.
        earlier = exchange.attempts[: exchange.attempts.index(ending)]
        may_have_missed = any(made.status == 200 and made.closed != "silent" for made in earlier)
        # Even then, the error that the client heard must have left the request's outcome open.
        error = ending.error or {}
        left_open = error.get("request_status") == "unknown" and error.get("code") != "deadline_exceeded"
        possible = {"failed"}
        if (
            status == "completed"
            and may_have_missed
            and left_open
            and _too_late_to_fetch(record, exchange, ending)
        ):
            possible = {"completed"}
            yield EXCUSED + "a resume just before the deadline could not fetch the end of a completed reply"
    elif exchange.manner == "quitting" and not hindered(
        record, first.scheduler, first.sent_s, first.closed_s + 2
    ):
        possible = {"cancelled"}
    if status == "unknown" and outcome.get("usage_in_doubt") and may_stay_unknown(record, exchange):
        # Its usage is only what is proven, so it may be less than its client has.
        whole = {"prompt_tokens": exchange.prompt_tokens, "completion_tokens": len(exchange.expected.tokens)}
        if (usage := outcome["usage"]) and any(usage[name] > most for name, most in whole.items()):
            yield f"its usage is {usage}, though the whole request has {whole}"
        unserved = [made for made in exchange.attempts if not delivered(made)[1]]
        had = _received(exchange, lost_connections(record, exchange) + unserved)
        if usage and usage["completion_tokens"] < had:
            yield f"its usage is {usage}, and connections that were not lost delivered {had}"
        return
    if status not in possible:
        yield f"it is {status} ({outcome['error']}), not {possible}"
    counts = outcome["usage"]["prompt_tokens"], outcome["usage"]["completion_tokens"]
    lost = lost_connections(record, exchange) if outcome.get("usage_in_doubt") else []
    lacks_receipt = status == "completed" and _lost_its_receipt(record, exchange)
    if outcome.get("usage_in_doubt") and not (lost or lacks_receipt):
        yield "its usage is in doubt, though no connection's end was lost"
    received = _received(exchange, lost)
    if counts[1] < received:
        yield f"its usage is {counts[1]} tokens, and its client has {received}"
    if status == "completed" and counts != (exchange.prompt_tokens, len(exchange.expected.tokens)):
        yield f"its usage is {counts}, for {exchange.prompt_tokens} + {len(exchange.expected.tokens)} tokens"
    planned = outcome["transport"] in ("reuse", "recompute", "ship", "stream")
    if status == "completed" and not (
        planned and all(outcome[f] for f in ("prefill_pod", "decode_pod", "reason"))
    ):
        yield "it has no plan"
    if status == "completed" and outcome["finish_reason"] not in exchange.expected.finish_reasons:
        yield f"it finished with {outcome['finish_reason']}"


def cache_hit(usage: Json | None) -> int | None:
    hit: int | None = (usage or {}).get("prompt_tokens_details", {}).get("cached_tokens")
    return hit


def hit_is_real(record: Record, exchange: Exchange) -> Iterator[str]:
    """A request's cache hit is one figure, and at first no more than other requests had of its prompt."""
    outcome, first = final_outcome(exchange), exchange.attempts[0]
    if not (outcome and outcome["status"] == "completed"):
        return
    completions = [made for made in exchange.attempts if made.completed]
    told = [
        hit
        for made in completions
        if (hit := cache_hit(made.usage)) is not None or not may_not_know_its_hit(record, exchange, made)
    ]
    recorded = cache_hit(outcome["usage"])
    if set(told) - {recorded}:
        yield f"its client heard of hits of {told}, and its usage has {recorded}"
    # A later plan may hit what the request had itself computed.
    if not (first.completed and outcome["plan"] and not outcome["earlier_plans"]):
        return
    is_first_plan = _steps(outcome, "accepted") or not _steps(outcome, "resumed")  # Or it is a replay's.
    if is_first_plan and outcome["plan"]["cached_tokens"] != recorded:
        yield f"its usage has a hit of {recorded}, and its plan of {outcome['plan']['cached_tokens']}"
    if exchange.shared_tokens is not None and (told[0] or 0) > exchange.shared_tokens:
        yield f"it hit {told[0]} tokens, and others had at most {exchange.shared_tokens} of them"


def _steps(outcome: Json, event: str) -> list[Json]:
    return [step for step in outcome["timeline"] if step["event"] == event]


def timeline_is_true(record: Record, exchange: Exchange) -> Iterator[str]:
    """A final timeline has the ending, and dates the first token no later than its client had it."""
    if (outcome := final_outcome(exchange)) is None:
        return
    if outcome["status"] != "unknown" and not _steps(outcome, outcome["status"]):
        yield f"it is {outcome['status']}, and its timeline does not say when"
    had_s = min((c.at_s for made in exchange.attempts for c in made.chunks if c.tokens), default=inf)
    for step in _steps(outcome, "first_token"):
        dated_s, seen_s = step["at"] - outcome["timeline"][0]["at"], had_s - exchange.attempts[0].sent_s
        if dated_s > seen_s + CLOCKS_AGREE_S:
            yield f"its first token is dated {dated_s:.2f} s, and came at {seen_s:.2f} s"


def _pods_of(source: Json) -> tuple[str, str]:
    return source["prefill_pod"], source["decode_pod"]


def _planner_of(exchange: Exchange, event: Bookmark) -> str:
    """Returns the scheduler whose plan an event carries. A resume's opening event repeats an older plan."""
    for made in reversed(exchange.attempts):
        if event in bookmarks(made):
            if not made.after or made.after.tokens < event.tokens:
                return made.scheduler
            event = made.after
    return ""


def _placed_completions(exchange: Exchange, timeline: list[Json]) -> list[tuple[Json, Json]]:
    """Returns each completion, after the step that names its pods. A resume begins with those of its event."""
    # For each scheduler, those that sent the events which were resumed there, in order.
    sources = defaultdict[str, list[str]](list)
    for made in exchange.attempts:
        if made.after and made.status == 200:
            sources[made.scheduler].append(_planner_of(exchange, made.after))
    pairs, placed, placed_by = [], None, dict[str, Json]()
    for step in timeline:
        if "decode_pod" in step:
            placed = placed_by[step["scheduler"]] = step
        elif step["event"] == "resumed" and (senders := sources[step["scheduler"]]):
            if placed := placed_by.get(senders.pop(0), placed):
                placed_by[step["scheduler"]] = placed
        elif step["event"] == "completed" and placed:
            pairs.append((placed, step))
    return pairs


def names_its_pods(record: Record, exchange: Exchange) -> Iterator[str]:
    """A completed request's pods completed one of its connections, and the decode pod was alive until then."""
    outcome = final_outcome(exchange)
    if not (outcome and outcome["status"] == "completed" and outcome["plan"]):
        return
    pod = outcome["decode_pod"]
    pods = outcome["prefill_pod"], pod
    if _pods_of(outcome["plan"]) != pods:
        yield f"it names {pods}, unlike {outcome['plan']}"
    if not (completions := _placed_completions(exchange, outcome["timeline"])):
        return
    # A later connection may have had the reply made again. Its pods completed it too.
    if not (named := [(placed, ending) for placed, ending in completions if _pods_of(placed) == pods]):
        yield f"it names {pods}, unlike {completions[-1][0]}"
        return
    placed, ending = min(named, key=lambda pair: pair[1]["at"])
    # The timeline's times on our clock, early by as long as the request took to arrive.
    shift_s = exchange.attempts[0].sent_s - outcome["timeline"][0]["at"]
    from_s, until_s = placed["at"] + shift_s + 1, ending["at"] + shift_s - 1
    for fault in strikes(record, pod, from_s, until_s):
        is_kill = fault.what.startswith(_KILLS) and fault.from_s > from_s
        if is_kill and not hindered(record, ending["scheduler"], exchange.attempts[0].sent_s, until_s + 1):
            yield f"{pod} was killed {until_s + 1 - fault.from_s:.1f} s before it completed"


CHECKS = (is_known, is_settled, never_denies, is_true, hit_is_real, timeline_is_true, names_its_pods)
