import pytest

from lanternfall.protocol.serving import Attach, Blocks, Cancel, Granted, Offer, TokenFrame
from lanternfall_lab.emulation.events import Kill, Partition, Pause, Preempt
from tests.scheduler.rig import Rig, memory_of, pod_of, stall_s, text

LOSSES = {
    "killed": (lambda rig, pod: rig.cluster.kill(pod), 0.4),
    "vanished": (lambda rig, pod: rig.cluster.kill(pod, silently=True), 1.6),
    "frozen": (lambda rig, pod: rig.cluster.hosts[pod].pause(), 1.6),
    "a thousand times slower": (lambda rig, pod: rig.pod(pod).hardware.set_slowdown(1000), 1.6),
}


@pytest.mark.parametrize(("lose", "longest_stall_s"), LOSSES.values(), ids=LOSSES)
def test_a_stream_outlives_its_pod(lose, longest_stall_s):
    rig = Rig()
    client = rig.ask(500, 100)
    rig.run_for(1)
    first = pod_of(client)
    lose(rig, first)
    rig.finish()
    assert (client.outcome, pod_of(client) != first) == ("length", True)
    assert stall_s(client) < longest_stall_s


@pytest.mark.parametrize("role", ["prefill_pod", "decode_pod"])
@pytest.mark.parametrize("after_s", [0.002, 0.3, 0.68, 0.75])
def test_either_pod_may_vanish_at_any_point_of_a_prefill(role, after_s):
    rig = Rig(prefill=2, lanes=1)
    for _ in range(4):
        rig.ask(10, 200)  # With these decoding, prefill is better done on a prefill pod.
    rig.run_for(0.5)
    client = rig.ask(8000)
    rig.run_for(after_s)
    assert client.placements[0].prefill_pod != client.placements[0].decode_pod
    rig.cluster.kill(getattr(client.placements[0], role), silently=True)
    rig.finish()
    rig.run_for(10)
    assert (client.outcome, rig.held()) == ("length", {})


def test_the_pod_that_takes_over_may_be_lost_in_turn():
    rig = Rig(decode=3)
    client = rig.ask(5000, 100)
    rig.run_for(1)
    for _ in range(2):
        rig.cluster.kill(pod_of(client))
        rig.run_for(0.1)  # Granted, and still recomputing.
    rig.finish()
    assert len({placement.decode_pod for placement in client.placements}) == 3


def test_a_frozen_pod_that_wakes_repeats_nothing_and_lets_go():
    rig = Rig()
    client = rig.ask(500, 300)
    rig.run_for(1)
    frozen = rig.cluster.hosts[pod_of(client)]
    frozen.pause()
    rig.run_for(3)
    frozen.wake()
    rig.run_for(0.2)
    assert frozen.node.jobs_now == 0
    rig.finish()


def test_recovery_uses_the_cache_that_survived():
    rig = Rig(prefill=1, lanes=1)
    for _ in range(4):
        rig.ask(10, 200)
    rig.run_for(0.5)
    client = rig.ask(text(8000), 100)
    rig.run_for(2)
    rig.cluster.kill(pod_of(client))
    rig.finish()
    assert client.placements[-1].cached_tokens >= 8000 - 128


def test_a_silently_slowed_pod_hands_its_streams_over_without_a_stall():
    rig = Rig()
    client = rig.ask(3000, 400)
    rig.run_for(1)
    slow = pod_of(client)
    rig.pod(slow).hardware.set_slowdown(4)
    rig.run_for(2)
    assert pod_of(client) != slow
    rig.finish()
    assert client.placements[-1].recomputed_tokens == 0
    assert stall_s(client) < 0.25


def test_with_notice_streams_move_with_their_cache_before_the_pod_goes():
    rig = Rig()
    clients = [rig.ask(1000, 600) for _ in range(12)]
    rig.run_for(1)
    (doomed,) = rig.faults.apply(Preempt(role="decode", pick="busiest", notice_s=3))
    rig.run_for(2)
    assert rig.pod(doomed).jobs_now == 0
    rig.finish()
    assert rig.schedulers()[0].counters.failovers == 0
    assert max(stall_s(client) for client in clients) <= 0.25


def test_a_pod_with_a_long_notice_prefills_for_its_neighbour_but_takes_no_streams_near_its_end():
    rig = Rig(lanes=2)
    (doomed,) = rig.faults.apply(Preempt(role="decode", notice_s=31))
    rig.run_for(3)
    clients = [rig.ask(8000, 20) for _ in range(4)]
    rig.finish()
    assert doomed in {client.placements[-1].prefill_pod for client in clients}
    assert doomed not in {pod_of(client) for client in clients}
    rig.run_for(22)
    assert not rig.pod(doomed).open


@pytest.mark.parametrize("ignore_eos", [True, False], ids=["known length", "unknown length"])
def test_a_stream_that_is_out_of_memory_moves_though_its_scheduler_is_far(ignore_eos):
    rig = Rig(regions=2, rtt_ms=150, memory_bytes=memory_of(16))
    rig.faults.apply(Preempt(region="r0", fraction=1.0))
    rig.faults.apply(Kill(region="r1", role="decode", for_s=4))  # So that all start on the other.
    rig.run_for(2)
    clients = [rig.ask(10, 700, flex=True, ignore_eos=ignore_eos, sim_output_tokens=700) for _ in range(4)]
    rig.finish()
    assert len({pod_of(client) for client in clients}) == 2
    assert rig.schedulers()[0].counters.failovers == 0


@pytest.mark.parametrize("kind", [Offer, Granted, Blocks, TokenFrame])
def test_a_lost_message_costs_only_time(kind):
    rig = Rig(prefill=1, decode=1, lanes=1)
    rig.ask(10, 200)
    rig.run_for(0.5)
    rig.lose_next(kind)
    client = rig.ask(3000, flex=True)
    rig.finish()
    rig.run_for(30)
    assert (client.outcome, rig.held()) == ("length", {})


@pytest.mark.parametrize(("flex", "late"), [(False, 1), (True, 0)])
def test_the_controller_is_not_told_that_flex_work_was_late(flex, late):
    rig = Rig(decode=1)
    client = rig.ask(3000, flex=flex)
    rig.run_for(0.05)
    host = rig.cluster.hosts[pod_of(client)]
    host.pause()
    rig.run_for(2)
    host.wake()
    rig.finish()
    assert rig.schedulers()[0].sequencer.late == late


def test_an_offer_that_nobody_answers_expires_soon_however_late_it_is_due():
    """Campaign seed 644: a late offer, whose cancel had passed it, held memory for 100 s."""
    rig = Rig(prefill=1, decode=1, lanes=1)
    rig.ask(10, 100)
    rig.run_for(0.5)
    rig.tamper = lambda sender, to, message: (
        None if isinstance(message, Granted | Cancel | Blocks) else message
    )
    rig.ask(3000, flex=True, cancels_after_s=0.1)
    rig.run_for(0.2)
    assert rig.pod("r0-pod-1").jobs.by_attempt
    rig.run_for(4.5)
    assert not rig.pod("r0-pod-1").jobs.by_attempt


def test_a_reply_that_fills_the_context_window_survives_failover():
    rig = Rig()
    client = rig.ask(127_950, 50)
    while len(client.tokens) < 45:
        rig.run_for(0.01)
    rig.cluster.kill(pod_of(client))
    rig.finish()
    assert (client.outcome, len(client.placements)) == ("length", 2)


def test_an_accepted_stream_waits_for_a_pod_when_there_is_none():
    rig = Rig(decode=1)
    client = rig.ask(500, 100)
    rig.run_for(1)
    rig.faults.apply(Kill(role="decode", for_s=10))
    rig.finish()
    assert client.outcome == "length"


def test_a_region_that_loses_every_pod_recovers_in_another():
    rig = Rig(regions=2)
    client = rig.ask(500, 100)
    rig.run_for(1)
    rig.faults.apply(Preempt(region="r0", fraction=1.0))
    rig.finish()
    assert pod_of(client).startswith("r1")


@pytest.mark.parametrize("event", [Kill(role="scheduler"), Pause(role="scheduler", for_s=20)])
def test_a_resume_claims_the_running_stream_rather_than_starting_again(event):
    rig = Rig(schedulers=2)
    clients = [rig.ask(500, 300) for _ in range(8)]
    rig.run_for(1)
    offers = rig.sent["Offer"]
    rig.faults.apply(event)
    rig.finish()
    assert rig.clients.seen["resumes"] > 0
    assert rig.sent["Offer"] == offers
    assert {client.outcome for client in clients} == {"length"}


def test_a_reply_is_not_made_again_for_a_connection_that_its_client_left_in_silence():
    rig = Rig(schedulers=2)
    client = rig.ask(500, 400)
    rig.run_for(1)
    (api_server, request), offers = client.connection, rig.sent["Offer"]
    first = api_server.host.node
    (second,) = (each for each in rig.schedulers() if each is not first)
    client.connection = None
    rig.clients.open.clear()  # It resumes at the second, and then hangs up there.
    second.io.send(pod_of(client), Attach(1 << 32, request.id, 0, claim=True))
    rig.run_for(3)
    assert (first.open_streams, rig.sent["Offer"]) == (0, offers)


@pytest.mark.parametrize("deadline_s", [3, 8])
def test_a_stream_runs_on_if_the_margin_before_its_deadline_is_narrowed(deadline_s):
    rig = Rig()
    client = rig.ask(100, 2000, ignore_eos=False, sim_output_tokens=2000, deadline_s=deadline_s)
    rig.run_for(1)
    request = client.connection[1]
    request.give_up_s = request.deadline_s - 0.3
    rig.finish()
    assert client.deadline_s - client.ended_s == pytest.approx(0.3, abs=0.02)


def test_a_resume_that_does_not_match_is_an_error_and_no_token():
    rig = Rig()
    client = rig.ask(500, 300)
    rig.run_for(2)
    client.tokens[0] ^= 1
    rig.clients.reconnect(client)
    tokens = list(client.tokens)
    rig.run_for(1)
    assert (client.outcome, client.tokens, rig.held()) == ("resume_mismatch", tokens, {})


def test_a_pod_lets_go_of_streams_whose_scheduler_is_cut_off():
    rig = Rig(regions=2, decode=1)
    rig.faults.apply(Preempt(region="r0"))
    rig.run_for(2)
    client = rig.ask(500, 2000)
    rig.run_for(1)
    client.connection[0].let_go = lambda request: None  # As for a client that cannot resume elsewhere.
    rig.faults.apply(Partition(regions=("r0",), for_s=12))
    rig.run_for(11)
    assert rig.pod("r1-pod-0").jobs_now == 0
    rig.finish()
