"""The outside audit passes an honest record, names each spoiled one, and passes a real cluster under faults."""

import asyncio
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

import msgspec
import pytest

from tools.audit import bills, client, judge, outcomes, streams, tenants, watch
from tools.audit.faults import BLACKOUT
from tools.audit.oracle import Oracle, state_of
from tools.audit.record import Attempt, Bookmark, Chunk, Exchange, Fault, Lookup, Reading, Record
from tools.audit.site import Site
from tools.audit.traffic import TIGHT_S

ORACLE = Oracle({token: f" w{token}" for token in range(1000, 5096)})
DEADLINE = {"code": "deadline_exceeded"}
RESUME_TIMED_OUT = {"code": "resume_timed_out", "request_status": "unknown"}
ROOT = Path(__file__).parents[2]


def step(event, at_s, **more):
    return {"event": event, "at": 1e9 + at_s, "scheduler": "a", **more}


def honest():
    """Four tokens, cut off after two and resumed elsewhere, with a deadline at 40 s."""
    body = {"stream": True, "max_tokens": 4}
    reply = ORACLE.reply([1, 2, 3], body)
    usage = {"prompt_tokens": 3, "completion_tokens": 4, "prompt_tokens_details": {"cached_tokens": 0}}
    first = Attempt("a", 0, status=200, request_id="r", closed="left", closed_s=2)
    first.chunks = [Chunk(0, "0", [], ""), Chunk(1, "2", reply.tokens[:2], reply.text[:12])]
    second = Attempt("b", 2, Bookmark("2", 2, 12), 200, request_id="r", closed="cleanly", closed_s=3)
    second.chunks = [Chunk(3, "4", reply.tokens[2:], reply.text[12:])]
    second.finish_reason, second.done, second.usage = "length", True, usage
    outcome = {"status": "completed", "final": True, "usage": usage, "error": None, "transport": "reuse"}
    outcome |= {"prefill_pod": "p", "decode_pod": "d", "reason": "cheapest", "finish_reason": "length"}
    pods = {"prefill_pod": "p", "decode_pod": "d"}
    outcome |= {"plan": pods | {"cached_tokens": 0}, "earlier_plans": []}
    outcome["timeline"] = [
        step("arrived", 0),
        step("accepted", 0, **pods),
        step("first_token", 1),
        step("completed", 3),
    ]
    lookups = [Lookup(at_s, "a", 200, dict(outcome)) for at_s in (4, 71)]
    exchange = Exchange("steady", "/v1/completions", body, 3, reply, 40, [first, second], lookups)
    pulses = {name: [n / 4 for n in range(320)] for name in "ab"}
    return Record(0, 80, [exchange], pulses=pulses, meters_read=dict.fromkeys(watch.LIMITS, 1))


def freeze(record, name, from_s, until_s, cause="a fault"):
    """Takes away its pulses between those times."""
    record.pulses[name] = [at_s for at_s in record.pulses[name] if not from_s < at_s < until_s]
    if cause == "a fault":
        record.faults.append(Fault("SIGSTOP scheduler", from_s, until_s, [name]))
    elif cause == "the machine":
        record.starved[name] = [(from_s, 0), (until_s, until_s - from_s - 0.25)]


def broken(record):
    """Most records here have no totals."""
    found = [(promise, lines) for promise, lines in judge.findings(record).items() if lines != [bills.UNREAD]]
    return {
        promise for promise, lines in found if any(not line.startswith(streams.EXCUSED) for line in lines)
    }


def test_the_oracle_gives_the_published_examples():
    assert (state_of([1, 2, 3]), state_of(range(6000))) == (0xEDBE5CA3654F5804, 0x5E15ABE91F93436D)
    assert ORACLE.reply([1, 2, 3], {"max_tokens": 6}).tokens == [1074, 2312, 3022, 2468, 4246, 2870]


def test_the_audit_imports_nothing_of_the_system():
    script = (
        "import sys; from tools.audit import judge, probes, tenants; sys.exit('lanternfall' in sys.modules)"
    )
    subprocess.run([sys.executable, "-c", script], cwd=ROOT, check=True)


def test_an_honest_record_passes():
    assert not broken(honest())


SPOILED_ATTEMPTS = {
    "a short reply": (streams.exact, 1, {"chunks": []}),
    "a token repeated by a resume": (streams.exact, 1, {"after": Bookmark("3", 3, 18)}),
    "another finish reason": (streams.exact, 1, {"finish_reason": "stop"}),
    "a wrong token in a broken stream": (streams.unchanged, 0, {"chunks": [Chunk(1, "1", [9], " w1074")]}),
    "a late ending": (streams.ends_in_time, 1, {"closed_s": 40.1}),
    "no ending": (streams.ends_in_time, 1, {"done": False, "closed": "broken"}),
    "a clean close with no ending": (streams.never_closes_quietly, 0, {"closed": "cleanly"}),
    "shortage after the 200": (streams.refuses_at_the_door, 1, {"error": {"code": "no_capacity"}}),
    "no Retry-After": (streams.refuses_at_the_door, 0, {"status": 429}),
    "a refused resume": (streams.resumes_anywhere, 1, {"status": 429}),
    "a resume put off with no Retry-After": (streams.resumes_anywhere, 1, {"status": 503}),
    "a resume under a new id": (streams.resumes_anywhere, 1, {"request_id": "other"}),
    "out of time with time to spare": (streams.fails_over, 1, {"done": False, "error": DEADLINE}),
    "tokens after an error": (streams.stays_ended, 0, {"error": DEADLINE}),
    "no keep-alive": (streams.keeps_alive, 0, {"silences": [(0.5, 1.7)]}),
}


@pytest.mark.parametrize(("check", "number", "changes"), SPOILED_ATTEMPTS.values(), ids=SPOILED_ATTEMPTS)
def test_a_spoiled_stream_is_named(check, number, changes):
    record = honest()
    attempts = record.exchanges[0].attempts
    attempts[number] = replace(attempts[number], **changes)
    assert check.__doc__ in broken(record)


def test_ids_that_were_not_asked_for_are_named():
    record = honest()
    record.exchanges[0].asks_for_ids = False
    assert broken(record) == {streams.has_no_ids_unasked.__doc__}
    for made in record.exchanges[0].attempts:
        made.chunks = [replace(chunk, id=None) for chunk in made.chunks if chunk.tokens]
    assert not broken(record)


def test_an_unknown_cache_hit_is_excused_only_in_a_resume_from_before_the_first_token_in_trouble():
    record = honest()
    first, second = record.exchanges[0].attempts
    second.usage = second.usage | {"prompt_tokens_details": {"cached_tokens": None}}
    assert streams.exact.__doc__ in broken(record)
    second.after, second.chunks = Bookmark("0", 0, 0), [first.chunks.pop(), *second.chunks]
    assert streams.exact.__doc__ in broken(record)
    record.faults.append(Fault("SIGSTOP store", 1, 3, ["store-0"]))
    assert not broken(record) and judge.findings(record)[streams.exact.__doc__]
    second.after = None
    assert streams.exact.__doc__ in broken(record)


def test_time_spent_connecting_is_shown_and_is_excused_only_if_something_was_stalled():
    record = honest()
    first, second = record.exchanges[0].attempts
    first.sent_s, first.connecting_s, second.closed_s = 1, 1, 40.5
    first.chunks[1] = replace(first.chunks[1], at_s=2)
    assert broken(record) == {streams.ends_in_time.__doc__}
    freeze(record, "a", 0, 1)
    assert not broken(record) and judge.findings(record)[streams.ends_in_time.__doc__]


def test_a_deadline_that_falls_at_a_frozen_scheduler_is_excused_only_if_no_other_runs():
    record = honest()
    del record.exchanges[0].attempts[1]
    freeze(record, "a", 1.75, 80)
    record.exchanges[0].attempts[0].closed = "silent"
    assert streams.ends_in_time.__doc__ in broken(record)
    freeze(record, "b", 37.25, 80)
    assert streams.ends_in_time.__doc__ not in broken(record)


SPOILED_OUTCOMES = {
    "not final in time": (outcomes.is_known, 1, {"final": False}),
    "changed after it was final": (outcomes.is_settled, 1, {"status": "failed"}),
    "not what the client saw": (outcomes.is_true, 0, {"status": "cancelled"}),
    "counted twice": (outcomes.is_true, 0, {"usage": {"prompt_tokens": 3, "completion_tokens": 6}}),
}


@pytest.mark.parametrize(("check", "number", "changes"), SPOILED_OUTCOMES.values(), ids=SPOILED_OUTCOMES)
def test_a_spoiled_outcome_is_named(check, number, changes):
    record = honest()
    record.exchanges[0].lookups[number].body |= changes
    assert check.__doc__ in broken(record)


def test_a_wiped_disk_may_leave_an_outcome_unknown_but_never_excuses_a_false_one():
    def judged(faults, **changes):
        record = honest()
        record.faults = faults
        for lookup in record.exchanges[0].lookups:
            lookup.body |= changes
            lookup.body["timeline"] = [step("arrived", 0), step(lookup.body["status"], 3)]
        return broken(record)

    wipe, unknown = Fault("wipe scheduler", 30, 33, ["b"]), {"status": "unknown", "final": False}
    before_shipping, after_shipping = ([Fault("kill store", 0, until_s, []), wipe] for until_s in (25, 5))
    assert judged(before_shipping, status="failed") == {
        outcomes.is_true.__doc__,
        outcomes.never_denies.__doc__,
    }
    assert outcomes.never_denies.__doc__ in judged(before_shipping, status="cancelled", final=False)
    assert (
        judged(before_shipping, **unknown) == judged(after_shipping, **unknown) == {outcomes.is_known.__doc__}
    )
    assert not judged(before_shipping, status="unknown", usage_in_doubt=True)
    assert judged(after_shipping, status="unknown", usage_in_doubt=True) == {outcomes.is_true.__doc__}
    assert judged(before_shipping, transport=None) == {outcomes.is_true.__doc__}
    assert judged(before_shipping, final=False) == {outcomes.is_known.__doc__}


@pytest.mark.parametrize(
    ("victim", "from_s", "excuses"), [("b", 2.5, True), ("c", 2.5, False), ("b", -4, False), ("b", 30, False)]
)
def test_only_the_loss_of_a_connections_own_scheduler_excuses_an_unknown_outcome(victim, from_s, excuses):
    record = honest()
    record.faults = [Fault("SIGKILL scheduler", from_s, from_s + 3, [victim])]
    record.exchanges[0].attempts[1].done = False
    assert outcomes.may_stay_unknown(record, record.exchanges[0]) == excuses


@pytest.mark.parametrize(("victim", "is_flagged"), [("a", True), ("a", False), ("b", True)])
def test_an_unknown_outcome_is_final_only_with_such_a_cause_and_its_usage_in_doubt(victim, is_flagged):
    record = honest()
    record.faults = [Fault("SIGKILL scheduler", 1.5, 6, [victim])]
    del record.exchanges[0].attempts[1]
    for lookup in record.exchanges[0].lookups:
        lookup.body |= {"status": "unknown", "usage_in_doubt": is_flagged}
    assert (outcomes.is_true.__doc__ in broken(record)) != (victim == "a" and is_flagged)


@pytest.mark.parametrize("excess", [{"prompt_tokens": 4}, {"completion_tokens": 5}])
def test_usage_in_doubt_is_never_more_than_the_whole_request(excess):
    record = honest()
    record.faults = [Fault("SIGKILL scheduler", 1.5, 6, ["a"])]
    del record.exchanges[0].attempts[1]
    for lookup in record.exchanges[0].lookups:
        lookup.body |= {"status": "unknown", "usage_in_doubt": True, "usage": lookup.body["usage"] | excess}
    assert outcomes.is_true.__doc__ in broken(record)


@pytest.mark.parametrize("completed", [True, False])
def test_a_start_up_does_not_excuse_what_the_new_process_alone_can_settle(completed):
    record = honest()
    record.faults = [Fault("wipe scheduler", -4, -1, ["a", "b"])]
    record.pulses = {name: pulses[16:] for name, pulses in record.pulses.items()}
    exchange = record.exchanges[0]
    if not completed:
        exchange.asks_for_ids, exchange.attempts = False, exchange.attempts[:1]
    assert not outcomes.may_stay_unknown(record, exchange)


@pytest.mark.parametrize("closed", ["silent", "broken"])
@pytest.mark.parametrize("error", [DEADLINE, {"code": "resume_mismatch"}, RESUME_TIMED_OUT])
def test_a_completion_is_named_if_its_client_heard_that_the_request_failed(closed, error):
    record = honest()
    first, second = record.exchanges[0].attempts
    first.closed, second.done, second.error = closed, False, error
    assert outcomes.is_true.__doc__ in broken(record)
    second.sent_s, second.closed_s = 39.6, 39.9
    assert (outcomes.is_true.__doc__ in broken(record)) != (closed == "broken" and error is RESUME_TIMED_OUT)


def test_final_usage_below_what_was_delivered_is_named():
    record = honest()
    exchange = record.exchanges[0]
    del exchange.attempts[1]
    for tokens, is_named in ((2, False), (1, True)):
        for lookup in exchange.lookups:
            lookup.body |= {"status": "cancelled", "usage": {"prompt_tokens": 3, "completion_tokens": tokens}}
        assert bool(list(outcomes.is_true(record, exchange))) == is_named


@pytest.mark.parametrize(
    "change", [{}, {"requests": 2}, {"completion_tokens": 3}, {"cached_tokens": 1}], ids=str
)
def test_totals_that_are_not_the_sum_of_the_final_outcomes_are_named(change):
    record = honest()
    record.billed = {"requests": 1, "prompt_tokens": 3, "cached_tokens": 0, "completion_tokens": 4} | change
    assert broken(record) == ({judge.totals_add_up.__doc__} if change else set())


def test_a_lost_connection_does_not_excuse_an_unknown_outcome_once_a_resume_was_served():
    record = honest()
    record.faults = [Fault("SIGKILL scheduler", 1.5, 6, ["a"])]
    record.exchanges[0].attempts[1].done = False
    assert outcomes.lost_connections(record, record.exchanges[0])
    assert not outcomes.may_stay_unknown(record, record.exchanges[0])


def test_an_excess_a_leak_and_an_idle_blackout_are_named():
    record = honest()
    record.excesses.append("a wire's meter read 1")
    record.memory = [Reading(at_s, "a", "scheduler", 0, 200 + at_s / 30) for at_s in range(0, 900, 5)]
    record.faults.append(Fault(BLACKOUT, 10, 70, []))
    checks = judge.within_limits, judge.memory_is_flat, judge.serves_without_a_store
    assert broken(record) == {check.__doc__ for check in checks}


async def test_a_deadline_runs_from_when_the_request_left_and_not_a_moment_later(tmp_path):
    async def answer(reader, writer):
        await reader.read(1)
        times_s.append(time.monotonic())
        await asyncio.sleep(0.05)
        writer.close()

    def stall():
        time.sleep(0.05)
        times_s.append(time.monotonic())

    times_s, exchange = [], replace(honest().exchanges[0], attempts=[])
    (tmp_path / "cluster.json").write_text('{"api_key": "key"}')
    site = Site(tmp_path / "cluster.json")
    async with site.http, await asyncio.start_server(answer, "127.0.0.1", 0) as server:
        scheduler = {"name": "a", "url": f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"}
        asyncio.get_running_loop().call_soon(stall)
        await client.attempt(site, exchange, scheduler, None, None)
    resumed_s, arrived_s = times_s
    assert resumed_s < exchange.deadline_s - exchange.allowed_s < arrived_s


@pytest.mark.live
@pytest.mark.timeout(900)  # It takes 170 s, and the audit itself waits 180 s more for a store that is away.
def test_a_real_cluster_keeps_its_promises_under_a_fault_every_three_seconds(tmp_path):
    """It is overloaded first. Most deadlines are long enough that every failover must complete."""
    options = [
        "--seconds",
        "20",
        "--fault-every",
        "3",
        "--rate",
        "6",
        "--deadline",
        str(streams.FAILOVER_S + 10),
    ]
    command = [sys.executable, "-m", "tools.audit", *options, "--out", tmp_path]
    audit = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert audit.returncode == 0, audit.stdout + audit.stderr
    exchanges = msgspec.json.decode((tmp_path / "record.json").read_bytes(), type=Record).exchanges
    assert {200, 429} <= {each.attempts[0].status for each in exchanges if each.manner == "burst"}
    assert any(each.allowed_s == TIGHT_S and each.accepted for each in exchanges)
    owed = [each for each in exchanges if each.allowed_s >= streams.FAILOVER_S]
    outcomes_given = filter(None, map(outcomes.final_outcome, owed))
    assert any(each["status"] == "completed" and each["earlier_plans"] for each in outcomes_given)


@pytest.mark.parametrize(
    ("spoil", "fault"),
    [
        (lambda first, second: None, None),
        (lambda first, second: setattr(first, "sent_s", -0.5), "late"),
        (lambda first, second: second.chunks[0].tokens.reverse(), "wrong"),
        (lambda first, second: second.chunks[0].tokens.pop(), "wrong"),
        (lambda first, second: setattr(second, "done", False), "cleanly"),
    ],
)
def test_the_honest_tenants_request_is_good_only_if_exact_whole_and_on_time(spoil, fault):
    (exchange,) = honest().exchanges
    for made in exchange.attempts:
        made.chunks = [replace(chunk, at_s=chunk.at_s / 10) for chunk in made.chunks]
    spoil(*exchange.attempts)
    assert tenants.fault_of(exchange) == fault


def test_a_run_that_never_read_the_totals_does_not_pass():
    assert judge.print_findings(judge.findings(honest())) == 1
