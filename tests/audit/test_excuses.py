"""The audit excuses only what has a cause on record. Most tests spoil an honest record, and then give one."""

import asyncio
import subprocess
import sys
import time
from contextlib import suppress
from dataclasses import replace
from random import Random

import psutil
import pytest

from tests.audit.test_audit import DEADLINE, ORACLE, RESUME_TIMED_OUT, ROOT, broken, freeze, honest, step
from tools.audit import client, judge, outcomes, sdks, streams, traffic, watch
from tools.audit.faults import BLACKOUT, read_faults
from tools.audit.record import Attempt, Fault, Lookup, Reading

CAUSES = pytest.mark.parametrize("cause", ["a fault", "the machine", None])


def alone(manner, **changes):
    """A record whose request had one connection, which completed unless that is changed."""
    record = honest()
    exchange = record.exchanges[0]
    first, second = exchange.attempts
    whole = replace(second, scheduler="a", sent_s=0, after=None, chunks=first.chunks + second.chunks)
    exchange.manner, exchange.attempts = manner, [replace(whole, **changes)]
    return record, exchange


def amend(record, **fields):
    for lookup in record.exchanges[0].lookups:
        lookup.body |= fields


@CAUSES
def test_a_scheduler_that_stalls_by_itself_does_not_excuse_its_own_silence(cause):
    record = honest()
    record.exchanges[0].attempts[0].silences = [(0.25, 2)]
    freeze(record, "a", 0.25, 2, cause)
    assert broken(record) == (
        set() if cause else {streams.keeps_alive.__doc__, judge.schedulers_keep_running.__doc__}
    )


def test_starvation_excuses_no_more_than_it_lasted():
    record = honest()
    freeze(record, "a", 10, 13, None)
    record.starved["a"] = [(0, 0), (10, 50), (13, 51), (20, 90)]
    assert broken(record) == {judge.schedulers_keep_running.__doc__}


@CAUSES
def test_nor_a_stream_that_it_broke(cause):
    record, _ = alone("plain", done=False, closed="broken")
    freeze(record, "a", 3, 4, cause)
    assert (streams.ends_in_time.__doc__ in broken(record)) == (not cause)


@CAUSES
def test_nor_a_late_ending_if_all_stall(cause):
    record = honest()
    record.exchanges[0].attempts[1].closed_s = 40.2
    for name in "ab":
        freeze(record, name, 39.5, 40.25, cause)
    assert broken(record) == (set() if cause else {streams.ends_in_time.__doc__})


def test_a_scheduler_that_crashes_by_itself_is_named_however_soon_it_is_back():
    record = honest()
    record.memory = [Reading(at_s, "a", "scheduler", born, 200) for at_s, born in ((10, 0), (15, 12))]
    assert broken(record) == {judge.schedulers_keep_running.__doc__}
    record.faults.append(Fault("SIGKILL scheduler", 12, 17, ["a"]))
    assert not broken(record)


async def test_the_auditor_measures_its_own_stalls():
    measuring = asyncio.create_task((lag := watch.Lag()).measure())
    await asyncio.sleep(0)
    time.sleep(0.3)
    assert lag.total_s >= 0.3 - watch.TICK_S
    measuring.cancel()


STALLS_OF_3_S = {  # The auditor's lag, its threads' waits and their time on a core; and what that excuses.
    "it had no core": (0, 2.9, 0.1, 2.9),
    "the auditor had none": (2.9, 0, 2, 2.9),
    "it slept": (0.1, 0, 0, 0.1),
    "it spun on half a core, beside the auditor": (1.2, 1.5, 1.5, 1.5),
    "its own threads crowded its core": (0, 9, 3, 0),
}


@pytest.mark.parametrize(
    ("lag_s", "waited_s", "busy_s", "excused_s"), STALLS_OF_3_S.values(), ids=STALLS_OF_3_S
)
def test_time_in_which_a_scheduler_was_busy_is_not_starvation(lag_s, waited_s, busy_s, excused_s):
    assert watch.kept_waiting_s(3, lag_s, waited_s, busy_s) == pytest.approx(excused_s)


def test_faults_from_outside_excuse_only_what_they_struck(tmp_path):
    record = honest()
    freeze(record, "a", 10, 13, None)
    zero_s = time.time() - time.monotonic()
    for victim in "ba":
        (tmp_path / "faults").write_text(f"{zero_s + 10} {zero_s + 13} SIGSTOP scheduler {victim}\n\n")
        record.faults = read_faults(tmp_path / "faults")
        assert bool(broken(record)) == (victim == "b")


@pytest.mark.parametrize(
    "changes", [{"closed_s": 40.1}, {"status": None, "done": False, "closed": "silent", "closed_s": 41}]
)
def test_a_request_that_is_not_streamed_is_answered_by_its_deadline(changes):
    assert not broken(alone("unstreamed")[0])
    record, _ = alone("unstreamed", **changes)
    freeze(record, "a", 5, 9)
    assert streams.answers_in_time.__doc__ in broken(record)
    freeze(record, "a", 39, 42)
    assert streams.answers_in_time.__doc__ not in broken(record)


EVERY_POD, STORES = ["near", "far"], ["s0", "s1", "s2"]
LETTING_GO = {
    "no fault": ([], True),
    "only its own region's pods are down": ([Fault("kill decode", 0, 5, ["near"])], True),
    "the pods only lost their caches": ([Fault("evict", 1, 1, EVERY_POD)], True),
    "it is cut off, but has a pod": ([Fault("partition", 0, 15, [])], True),
    "the pods came back long ago": ([Fault("kill decode", -20, -15, EVERY_POD)], True),
    "the store is away": ([Fault("kill store", -60, 0, STORES)], True),
    "it was wiped meanwhile": (
        [Fault("kill store", -60, 0, STORES), Fault("wipe scheduler", -30, -27, ["a"])],
        False,
    ),
    "it was wiped while one store node was away": (
        [Fault("kill store", -60, 0, ["s0"]), Fault("wipe scheduler", -30, -27, ["a"])],
        True,
    ),
    "its own pods are down, and so is its neighbour": (
        [Fault("kill decode", 0, 5, ["near"]), Fault("SIGKILL scheduler", 0, 5, ["neighbour"])],
        True,
    ),
    "its own pods are down, and so is the others' scheduler": (
        [Fault("kill decode", 0, 5, ["near"]), Fault("SIGKILL scheduler", 0, 5, ["b"])],
        False,
    ),
    "every pod is down": ([Fault("kill decode", 0, 5, EVERY_POD)], False),
    "it is cut off from the rest": (
        [Fault("kill decode", 0, 5, ["near"]), Fault("partition", 0, 15, [])],
        False,
    ),
}


@pytest.mark.parametrize(("faults", "is_named"), LETTING_GO.values(), ids=LETTING_GO)
def test_a_running_scheduler_lets_a_stream_go_only_if_it_has_no_pod(faults, is_named):
    record = honest()
    record.exchanges[0].attempts[0].closed, record.faults = "broken", faults
    nodes = [("a", "scheduler", "home"), ("neighbour", "scheduler", "home"), ("b", "scheduler", "away")]
    nodes += [
        ("near", "decode", "home"),
        ("far", "decode", "away"),
        *((name, "store", "") for name in STORES),
    ]
    record.memory = [
        Reading(at_s, name, role, 0, 200, region) for at_s in (-10, 20) for name, role, region in nodes
    ]
    assert broken(record) == ({streams.holds_on.__doc__} if is_named else set())
    record.exchanges[0].asks_for_ids = False
    assert streams.holds_on.__doc__ in broken(record)


def test_a_resume_that_its_client_has_just_left_may_not_break_the_next():
    record = honest()
    attempts = record.exchanges[0].attempts
    rival = Attempt("b", 1.9, attempts[1].after, 200, request_id="r", closed="left", closed_s=1.9)
    attempts[1:1] = rival, replace(rival, scheduler="a", sent_s=1.95, closed="broken", closed_s=2)
    record.memory = [Reading(at_s, "near", "decode", 0, 200) for at_s in (-10, 20)]
    assert broken(record) == {streams.holds_on.__doc__}


@pytest.mark.parametrize("code", ["scheduler_busy", "ledger_unavailable", "scheduler_draining"])
def test_only_a_scheduler_that_was_told_to_stop_may_put_off_a_resume(code):
    record = honest()
    attempts = record.exchanges[0].attempts
    attempts.insert(1, Attempt("a", 2, attempts[1].after, 503, 2, "x", "1", error={"code": code}, closed_s=2))
    assert broken(record) == {streams.resumes_anywhere.__doc__}
    record.faults.append(Fault("SIGTERM scheduler", 1, 21, ["a"]))
    assert bool(broken(record)) == (code != "scheduler_draining")


@pytest.mark.parametrize(
    ("left_s", "in_calm", "in_trouble"), [(2, True, True), (1, True, False), (0.4, False, False)]
)
def test_the_end_of_a_completed_reply_may_be_out_of_reach_only_at_the_last(left_s, in_calm, in_trouble):
    record = honest()
    resume = record.exchanges[0].attempts[1]
    resume.done, resume.error, resume.sent_s, resume.closed_s = False, RESUME_TIMED_OUT, 40 - left_s, 39.9
    assert (outcomes.is_true.__doc__ in broken(record)) == in_calm
    record.faults.append(Fault("partition", 30, 45, []))
    assert (outcomes.is_true.__doc__ in broken(record)) == in_trouble


FALSE_OUTCOMES = {
    "another finish reason": (outcomes.is_true, {"finish_reason": "stop"}),
    "another hit than its client heard": (
        outcomes.hit_is_real,
        {"plan": {"prefill_pod": "p", "decode_pod": "d", "cached_tokens": 2}},
    ),
    "other pods than its plan's": (outcomes.names_its_pods, {"decode_pod": "earlier"}),
    "no ending": (outcomes.timeline_is_true, {"timeline": [step("arrived", 0)]}),
    "a first token later than its client had it": (
        outcomes.timeline_is_true,
        {"timeline": [step("arrived", 0), step("first_token", 2.5), step("completed", 3)]},
    ),
}


@pytest.mark.parametrize(("check", "fields"), FALSE_OUTCOMES.values(), ids=FALSE_OUTCOMES)
def test_a_false_plan_or_timeline_is_named(check, fields):
    record, _ = alone("steady")
    amend(record, **fields)
    assert broken(record) == {check.__doc__}


@pytest.mark.parametrize("moved_s", [2, 4])
def test_only_a_move_after_the_completion_leaves_the_pods_that_are_named_true(moved_s):
    record, exchange = alone("steady")
    moved = step("moved", moved_s, prefill_pod="x", decode_pod="y")
    amend(
        record, timeline=sorted([*exchange.lookups[0].body["timeline"], moved], key=lambda each: each["at"])
    )
    assert broken(record) == ({outcomes.names_its_pods.__doc__} if moved_s < 3 else set())


def test_a_pod_that_was_dead_cannot_have_finished_the_reply():
    record, _ = alone("steady", closed_s=9)
    amend(record, timeline=[*record.exchanges[0].lookups[0].body["timeline"][:-1], step("completed", 9)])
    for victim in ("other", "d"):
        record.faults = [Fault("SIGKILL decode", 4, 9, [victim])]
        assert broken(record) == ({outcomes.names_its_pods.__doc__} if victim == "d" else set())


def test_a_hit_on_what_no_other_request_had_is_named():
    record, exchange = alone("steady")
    exchange.attempts[0].usage["prompt_tokens_details"]["cached_tokens"] = 2
    exchange.lookups[0].body["plan"]["cached_tokens"] = exchange.shared_tokens = 2
    assert not broken(record)
    exchange.shared_tokens = 1
    assert broken(record) == {outcomes.hit_is_real.__doc__}


def with_hit(usage, tokens):
    return usage | {"prompt_tokens_details": {"cached_tokens": tokens}}


def replayed(from_chunk, hit_tokens):
    """A reply that completed with no hit, and was then fetched again from one of its events."""
    record, exchange = alone("replaying")
    first = exchange.attempts[0]
    after, chunks = client.bookmarks(first)[from_chunk], first.chunks[from_chunk + 1 :]
    usage = with_hit(first.usage, hit_tokens)
    exchange.attempts.append(replace(first, sent_s=3.5, after=after, chunks=chunks, usage=usage, closed_s=4))
    return record, exchange


@pytest.mark.parametrize("from_chunk", [0, 1])
def test_a_replay_has_no_hit_of_its_own(from_chunk):
    assert broken(replayed(from_chunk, 2)[0]) == {outcomes.hit_is_real.__doc__}


@pytest.mark.parametrize("from_chunk", [0, 1])
@pytest.mark.parametrize("field", ["usage", "plan"])
def test_a_replay_excuses_no_false_hit_in_the_record(from_chunk, field):
    record, exchange = replayed(from_chunk, 0)
    assert not broken(record)
    outcome = exchange.lookups[0].body
    false = {"usage": with_hit(outcome["usage"], 2), "plan": outcome["plan"] | {"cached_tokens": 2}}
    amend(record, **{field: false[field]})
    assert broken(record) == {outcomes.hit_is_real.__doc__}


def test_nor_does_a_move_or_a_resume():
    record = honest()
    outcome = record.exchanges[0].lookups[0].body
    amend(record, usage=with_hit(outcome["usage"], 2), earlier_plans=[outcome["plan"]])
    assert broken(record) == {outcomes.hit_is_real.__doc__}


def test_a_memory_gauge_that_was_never_read_shows_nothing():
    record = honest()
    del record.meters_read["vllm:kv_cache_usage_perc"]
    assert broken(record) == {judge.within_limits.__doc__}


def test_a_run_too_short_to_show_a_leak_says_so():
    (line,) = judge.memory_is_flat(honest())
    assert "not checked" in line


def test_the_lack_of_a_store_excuses_no_refusal():
    record = honest()
    refusal = Attempt("a", 0, None, 503, request_id="x", retry_after="1", closed="cleanly", closed_s=0.1)
    record.exchanges *= 9
    record.exchanges.append(replace(record.exchanges[0], attempts=[refusal], lookups=[]))
    record.faults.append(Fault(BLACKOUT, -1, 59, []))
    assert broken(record) == {judge.serves_without_a_store.__doc__}
    record.faults.append(Fault("kill decode", -1, 4, ["d"]))
    assert not broken(record)


STOPS = {
    "in good order": ("SIGTERM scheduler", "a", [], False),
    "with the store away": ("SIGTERM scheduler", "a", [Fault("kill store", 1, 20, [])], True),
    "beside another node's fault": ("SIGTERM scheduler", "a", [Fault("SIGKILL link", 1, 20, ["g"])], False),
    "by a kill": ("SIGKILL scheduler", "a", [], True),
    "another scheduler, by a kill": ("SIGKILL scheduler", "b", [Fault("kill store", 1, 20, [])], False),
}


@pytest.mark.parametrize(("what", "victim", "others", "excuses"), STOPS.values(), ids=STOPS)
def test_an_orderly_stop_leaves_no_outcome_unknown(what, victim, others, excuses):
    record, _ = alone("quitting", done=False, closed="left")
    freeze(record, victim, 2, 14, None)
    record.faults = [Fault(what, 2, 22, [victim]), *others]
    amend(record, status="unknown", usage_in_doubt=True)
    assert broken(record) == (set() if excuses else {outcomes.is_true.__doc__})
    amend(record, final=False)
    assert broken(record) == {outcomes.is_known.__doc__}


def test_an_sdk_call_that_ends_late_is_excused_only_if_it_cannot_leave_a_frozen_scheduler():
    def is_named(manner, fault):
        record, exchange = alone(manner, closed_s=42)
        record.faults.append(Fault(fault, 35, 42, ["a"]))
        (line,) = sdks.ends_in_time(record, exchange)
        return not line.startswith(streams.EXCUSED)

    assert is_named("stock, envoy", "SIGKILL scheduler") and is_named("shipped, envoy", "SIGSTOP scheduler")
    assert not is_named("stock, envoy", "SIGSTOP scheduler")


def test_the_shipped_client_must_complete_a_call_that_is_not_streamed():
    record, exchange = alone("shipped, direct", status=None, done=False, error=DEADLINE)
    assert list(sdks.shipped_client_completes(record, exchange))


async def test_an_unknown_outcome_is_asked_for_until_it_is_long_overdue(monkeypatch):
    async def sleep(for_s):
        now_s[0] += max(for_s, 0)

    async def look_up(exchange):
        exchange.lookups.append(Lookup(now_s[0], "a", 200, {"status": "unknown"}))

    (record, exchange), now_s = alone("quitting", done=False, closed="left"), [3]
    record.until_s, record.faults, exchange.lookups = 20, [Fault("partition", 15, 60, [])], []
    clients = traffic.Traffic(None, ORACLE, record, Random(0), 40)
    with monkeypatch.context() as patch:
        patch.setattr(traffic, "monotonic", lambda: now_s[0])
        patch.setattr(asyncio, "sleep", sleep)
        patch.setattr(clients, "look_up", look_up)
        await clients.ask_request_log(exchange)
    assert 246 < now_s[0] <= 251
    assert any("had no final outcome" in line for line in outcomes.is_known(record, exchange))


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells a process that its parent has died")
def test_an_auditor_that_is_killed_leaves_no_cluster_running(tmp_path):
    (up := tmp_path / "up").write_text('#!/bin/sh\n: > "$3/cluster.json"\nexec sleep 60\n')
    up.chmod(0o755)
    script = f"""
from pathlib import Path
from tools.audit import site
site.COMMAND = {str(up)!r}
with site.running(Path({str(tmp_path)!r}), []):
    input("running\\n")
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-u", "-c", script], cwd=ROOT, **pipes) as auditor:
        auditor.stdout.readline()
        (cluster,) = psutil.Process(auditor.pid).children()
        auditor.kill()
    give_up_s = time.monotonic() + 30
    with suppress(psutil.NoSuchProcess):
        while cluster.status() != psutil.STATUS_ZOMBIE:
            assert time.monotonic() < give_up_s
            time.sleep(0.01)


@pytest.mark.parametrize(("after_s", "is_excused"), [(0.01, True), (2, False)])
def test_a_completion_is_in_doubt_only_if_its_scheduler_died_as_it_ended(after_s, is_excused):
    record, exchange = alone("plain")
    amend(record, usage_in_doubt=True)
    killed_s = exchange.attempts[0].closed_s + after_s
    record.faults.append(Fault("SIGKILL scheduler", killed_s, killed_s + 5, ["a"]))
    assert any("in doubt" in line for line in outcomes.is_true(record, exchange)) != is_excused


def test_a_kill_excuses_no_doubt_about_a_completion_at_another_scheduler():
    record = honest()
    amend(record, usage_in_doubt=True)
    killed_s = record.exchanges[0].attempts[0].closed_s
    record.faults = [Fault("SIGKILL scheduler", killed_s, killed_s + 5, ["a"])]
    assert any("in doubt" in line for line in outcomes.is_true(record, record.exchanges[0]))


def test_nor_does_one_that_comes_long_after_a_pause():
    record, exchange = alone("plain")
    amend(record, usage_in_doubt=True)
    ended_s = exchange.attempts[0].closed_s
    record.faults = [
        Fault("SIGSTOP scheduler", ended_s, ended_s + 2, ["a"]),
        Fault("SIGKILL scheduler", 300, 305, ["a"]),
    ]
    assert any("in doubt" in line for line in outcomes.is_true(record, exchange))


@pytest.mark.parametrize(("status", "is_named"), [("failed", False), ("cancelled", True)])
def test_a_prompt_is_not_waived_for_a_hang_up(status, is_named):
    record, _ = alone("quitting")
    amend(record, status=status, waived=True, id="req-1", usage={"completion_tokens": 0})
    record.billed = {}
    assert any(judge.totals_add_up(record)) == is_named
