"""A fault excuses only the requests that it touched, and only for as long as it lasted."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from tests.audit.test_audit import DEADLINE, RESUME_TIMED_OUT, broken, freeze, honest, step
from tests.audit.test_excuses import alone, amend
from tools.audit import judge, outcomes, probes, sdks, streams
from tools.audit.faults import BLACKOUT
from tools.audit.record import Attempt, Fault, Lookup


@pytest.mark.parametrize("is_back", [True, False])
def test_a_request_that_died_with_its_scheduler_is_final_once_that_is_back(is_back):
    record, _ = alone("plain", done=False, closed="broken")
    freeze(record, "a", 3, 8 if is_back else 80, None)
    record.faults = [Fault("SIGKILL scheduler", 3, 8, ["a"])]
    amend(record, status="unknown", final=False)
    assert (outcomes.is_known.__doc__ in broken(record)) == is_back


@pytest.mark.parametrize(("killed_s", "is_lost"), [(3.5, True), (7, False)])
def test_a_hang_up_is_on_record_within_a_second(killed_s, is_lost):
    record, exchange = alone("quitting", done=False, closed="left")
    record.faults = [Fault("SIGKILL scheduler", killed_s, killed_s + 5, ["a"])]
    assert outcomes.may_stay_unknown(record, exchange) == is_lost


@pytest.mark.parametrize(("tokens", "is_named"), [(1, True), (2, False)])
def test_an_unknown_outcome_still_has_what_its_other_connections_delivered(tokens, is_named):
    record = honest()
    record.exchanges[0].attempts[1].done = False
    record.faults = [Fault("SIGKILL scheduler", 3, 8, ["b"])]
    amend(
        record, status="unknown", usage_in_doubt=True, usage={"prompt_tokens": 3, "completion_tokens": tokens}
    )
    assert any(outcomes.is_true(record, record.exchanges[0])) == is_named


@pytest.mark.parametrize(("victim", "is_named"), [("a", False), ("c", True)])
def test_another_schedulers_fault_does_not_put_a_completed_reply_out_of_reach(victim, is_named):
    record = honest()
    resume = record.exchanges[0].attempts[1]
    resume.done, resume.error, resume.sent_s, resume.closed_s = False, RESUME_TIMED_OUT, 39, 39.9
    record.faults = [Fault("SIGSTOP scheduler", 35, 45, [victim])]
    assert (outcomes.is_true.__doc__ in broken(record)) == is_named


def test_a_pause_that_is_long_over_explains_no_missing_ending():
    record, _ = alone("plain", done=False, closed="silent", closed_s=30)
    freeze(record, "a", 5, 7)
    assert streams.ends_in_time.__doc__ in broken(record)


def test_an_answer_is_late_only_until_its_scheduler_wakes():
    record, _ = alone("unstreamed", closed_s=60)
    freeze(record, "a", 39, 42)
    assert streams.answers_in_time.__doc__ in broken(record)


@pytest.mark.parametrize(("victim", "closed_s"), [("b", 42), ("a", 50)])
def test_a_stock_call_may_wait_only_for_its_own_scheduler_to_wake(victim, closed_s):
    record, exchange = alone("stock, envoy", closed_s=closed_s)
    record.faults = [Fault("SIGSTOP scheduler", 35, 42, [victim])]
    (line,) = sdks.ends_in_time(record, exchange)
    assert not line.startswith(streams.EXCUSED)


@pytest.mark.parametrize(
    ("fault", "is_named"), [(None, True), ("kill controller", True), ("kill decode", False)]
)
def test_a_short_deadline_that_is_ample_is_missed_only_for_a_fault_on_its_path(fault, is_named):
    record, exchange = alone("plain", done=False, error=DEADLINE, closed_s=14)
    exchange.allowed_s, record.faults = 15, [Fault(fault, 2, 9, ["d"])] if fault else []
    assert any(streams.fails_over(record, exchange)) == is_named


def test_an_emulated_link_must_show_its_meter():
    record = replace(honest(), has_emulated_links=True)
    del record.meters_read["lanternfall_wire_violations"]
    assert broken(record) == {judge.within_limits.__doc__}


@pytest.mark.parametrize(("status", "is_named"), [(429, False), (503, True)])
def test_without_a_store_a_short_deadline_excuses_only_a_refusal_for_want_of_time(status, is_named):
    record = honest()
    refusal = Attempt("a", 0, None, status, closed="cleanly", closed_s=0.1)
    record.exchanges = [*record.exchanges * 9, replace(record.exchanges[0], allowed_s=15, attempts=[refusal])]
    record.faults = [Fault(BLACKOUT, -1, 59, [])]
    assert any(judge.serves_without_a_store(record)) == is_named


@pytest.mark.parametrize(("prompt_tokens", "is_named"), [(3 + 50, False), (3 + 3, True)])
def test_an_unanswered_request_does_not_hide_a_double_bill(prompt_tokens, is_named):
    record = honest()
    record.exchanges.append(
        replace(record.exchanges[0], prompt_tokens=50, attempts=[Attempt("a", 0)], lookups=[])
    )
    record.billed = {"requests": 2, "prompt_tokens": prompt_tokens, "completion_tokens": 8}
    assert any(judge.totals_add_up(record)) == is_named


def test_a_request_that_was_sent_to_a_dead_scheduler_is_owed_no_outcome():
    record, exchange = alone("steady", status=None, done=False, closed="broken")
    record.faults, exchange.lookups = [Fault("SIGKILL scheduler", -1, 4, ["a"])], []
    assert not any(outcomes.is_known(record, exchange))


@pytest.mark.parametrize(("named", "is_true"), [("d", True), ("other", False)])
def test_a_resume_that_goes_back_to_an_earlier_connection_has_that_ones_pods(named, is_true):
    record = honest()
    (exchange,) = record.exchanges
    exchange.attempts.insert(1, Attempt("c", 2, exchange.attempts[1].after, 200, closed="left"))
    timeline = [
        step("accepted", 0, prefill_pod="p", decode_pod="d"),
        step("resumed", 2, scheduler="c"),
        step("moved", 2, scheduler="c", prefill_pod="p", decode_pod="other"),
        step("resumed", 2.5, scheduler="b"),
        step("completed", 3, scheduler="b"),
    ]
    amend(record, timeline=timeline, decode_pod=named, plan={"prefill_pod": "p", "decode_pod": named})
    assert any(outcomes.names_its_pods(record, exchange)) != is_true


@pytest.mark.parametrize("starved_s", [0, 100])
async def test_a_verdict_is_asked_for_twice_only_after_starvation(monkeypatch, starved_s):
    async def look_up(exchange):
        exchange.lookups.append(Lookup(0, "a", 200, {"final": bool(exchange.lookups)}))

    monkeypatch.setattr(probes, "monotonic", lambda: 200)
    record, exchange = alone("steady")
    record.starved, exchange.lookups = {"a": [(0, 0), (200, starved_s)]}, []
    await probes.look_up_verdict(SimpleNamespace(record=record, look_up=look_up), exchange)
    assert exchange.lookups[-1].final == bool(starved_s)
