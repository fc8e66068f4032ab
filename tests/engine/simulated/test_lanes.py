"""The engine's times, against the cost model's formulas written out again."""

from random import Random
from statistics import pstdev

from pytest import approx, mark

from lanternfall.config.cost_model import Profile
from lanternfall.config.loader import load_fleet
from lanternfall.config.objectives import Objectives
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.simulated import kv_chunks
from lanternfall.engine.simulated.kinds import simulated_engine
from lanternfall.pod.prefill import PrefillScheduler
from lanternfall.pod.prefill_queue import Prefill, PrefillQueue
from lanternfall.protocol.node import ClusterConfig, Member
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall.protocol.serving import Offer
from lanternfall.protocol.tokens import PrefixHasher, blocks_for
from lanternfall_lab.native.clock import Clock
from lanternfall_lab.sim.host import Host

FLEET = load_fleet("laptop")
A, B, C, D, E, F = (ms / 1000 for ms in (20.47, 0.07696, 1.701e-6, 23.36, 0.06814, 1.668e-5))


def work(new, cached=0):
    return B * new + C * new * (cached + new / 2)


class Engine:
    """A simulated engine under the agent's prefill scheduler."""

    def __init__(self, lanes, kind="rack", **profile):
        self.clock, self.done_s = Clock(), {}
        self.io = Host(Member("pod", "decode", "here", 1), self.clock, None, Random(0))
        config = ClusterConfig(FLEET, b"", STAND_IN_ALPHABET)
        kv_publisher = KvEventPublisher("pod", "us-east", FLEET)
        self.engine = simulated_engine(
            self.io, config, Profile(lanes=lanes, engine=kind, **profile), kv_publisher
        )
        self.lanes = self.engine.lanes
        self.prefills = PrefillScheduler(self.io, self.engine, Objectives(), PrefillQueue())

    def prefill(self, name, new, cached=0, due_in_s=100.0, urgent=False, waits_s=0.0):
        def on_done():
            self.done_s[name] = self.clock.now_s

        length = cached + new
        tokens = name.encode().ljust(4 * length)
        hashes = PrefixHasher(b"").chain(bytes(8), tokens)
        sequence = self.engine.open(
            Offer(1, "", (), b"", hashes, length, 0, tokens, 0, 0, 0), prefix_is_used=True
        )
        assert self.engine.reserve(sequence, blocks_for(length), 1.0, receives=False)
        sequence.allocation.settled_s = self.io.now_s() + waits_s
        if cached:
            sequence.rows, sequence.computed_tokens = kv_chunks.compute(tokens[: 4 * cached], 0, b""), cached
        task = Prefill(sequence, cached, length, work(new, cached), self.io.now_s() + due_in_s, on_done)
        task.urgent = urgent
        self.prefills.enqueue(task)
        self.prefills.release(task, cached)
        return task

    def decode(self, streams, context_tokens):
        self.lanes.add_decode(streams, context_tokens)
        self.prefills.on_decode_changed()

    def run(self):
        self.clock.run_until(100)
        return self.done_s


def test_a_prefill_on_an_idle_lane_takes_a_plus_its_work():
    engine = Engine(18)
    engine.prefill("cold", 6000)
    engine.prefill("warm", 1000, cached=5120)
    assert engine.run() == approx({"cold": A + work(6000), "warm": A + work(1000, 5120)})


def test_a_long_prompt_pays_a_for_each_chunk_and_never_uses_two_lanes_at_once():
    engine = Engine(18)
    engine.prefill("long", 100_000)
    chunks = (engine.run()["long"] - work(100_000)) / A
    assert chunks == approx(round(chunks))
    assert 1 <= chunks < 20


def test_decode_steps_at_the_pace_of_the_fullest_lane():
    engine = Engine(2)
    engine.decode(201, 201 * 3000)
    engine.clock.run_until(10)
    assert engine.lanes.steps() == approx(10 / (D + E * 101 + F * 101 * 3000))


def test_a_lane_that_prefills_leaves_its_streams_to_the_others():
    engine = Engine(2)
    engine.decode(100, 300_000)
    engine.prefill("new", 1000)
    assert engine.lanes.step_s == approx(D + E * 100 + F * 300_000)
    assert engine.run() == approx({"new": A + work(1000)})


def test_on_a_lane_that_decodes_a_prefill_delays_the_streams_by_its_work():
    engine = Engine(1)
    engine.decode(10, 30_000)
    engine.prefill("rider", 3000)
    assert engine.run()["rider"] > work(3000) + D
    assert engine.lanes.steps() == approx((100 - work(3000)) / (D + E * 10 + F * 30_000))


def test_a_recovery_goes_next_and_then_the_prompt_with_least_slack():
    engine = Engine(1)
    engine.prefill("running", 2000)
    engine.prefill("patient", 2000)
    engine.prefill("hurried", 2000, due_in_s=0.5)
    engine.prefill("recovery", 2000, urgent=True)
    assert list(engine.run()) == ["running", "recovery", "hurried", "patient"]


def test_a_slowdown_stretches_what_is_left_and_is_then_measured():
    engine = Engine(18)
    engine.prefill("caught", 6000)
    engine.clock.run_until(0.2)
    engine.lanes.set_slowdown(3)
    assert engine.prefills.slowdown == 1
    assert engine.run() == approx({"caught": 0.2 + 3 * (A + work(6000) - 0.2)})
    assert engine.prefills.slowdown > 1


def test_a_slowdown_does_not_reach_back_to_work_that_ended_during_a_pause():
    """Campaign seed 20272: the pod measured a negative pace, which no scheduler would decode."""
    engine = Engine(18)
    engine.prefill("ended", 1000)
    engine.io.pause()
    engine.clock.run_until(1)
    engine.lanes.set_slowdown(1000)
    engine.io.wake()
    engine.run()
    assert engine.prefills.slowdown == approx(1)


def test_a_cancelled_prefill_never_finishes():
    engine = Engine(1)
    engine.prefills.cancel(engine.prefill("cancelled", 50_000))
    engine.prefill("next", 100)
    assert list(engine.run()) == ["next"]
    assert engine.done_s["next"] < 0.5


def test_slow_decode_is_measured_from_the_steps_that_are_made():
    engine = Engine(1, "server")
    engine.decode(50, 200_000)
    for tick in range(1, 41):
        engine.clock.run_until(tick * 0.2)
        engine.prefills.measure_slowdown()
        if tick == 10:
            assert engine.prefills.slowdown == 1
            engine.lanes.set_slowdown(1.5)
    assert engine.prefills.slowdown == approx(1.5, abs=0.01)


def slowdowns_under_noise(engine, slowdowns):
    """One for each 0.2 s, in which the steps take that many times longer, give or take a tenth."""
    for slowdown in slowdowns:
        engine.lanes.set_slowdown(slowdown * engine.io.rng.gauss(1, 0.1))
        engine.clock.run_until(engine.clock.now_s + 0.2)
        engine.prefills.measure_slowdown()
        yield engine.prefills.slowdown


def test_noise_is_not_taken_for_a_slowdown_and_does_not_hide_one():
    engine = Engine(1, "server")
    engine.decode(50, 200_000)
    # Believing every measurement, it would stray by 0.04, and be at about 1.76 after four of the slower ones.
    assert pstdev(list(slowdowns_under_noise(engine, [1] * 1000))[100:], mu=1) < 0.01
    assert list(slowdowns_under_noise(engine, [2] * 4))[-1] > 1.65
    assert list(slowdowns_under_noise(engine, [1.15] * 100))[-1] == approx(1.15, abs=0.04)


@mark.parametrize("slowdown", [1, 3])
def test_a_wait_for_the_host_link_is_not_taken_for_a_slowdown_and_does_not_hide_one(slowdown):
    engine = Engine(1, host_memory_bytes=10**12, host_write_bytes_per_s=160e9)
    engine.decode(50, 200_000)
    engine.clock.run_until(1)
    engine.prefills.measure_slowdown()
    engine.lanes.set_slowdown(slowdown)
    engine.prefills.note_memory_taken(100_000)
    engine.prefill("behind an offload", 100, waits_s=100_000 * 516_096 / 160e9)
    slowdowns = []
    for tick in range(1, 11):
        engine.clock.run_until(1 + tick * 0.2)
        engine.prefills.measure_slowdown()
        slowdowns.append(engine.prefills.slowdown)
    assert engine.done_s["behind an offload"] > 1.3
    assert max(slowdowns) == 1 if slowdown == 1 else max(slowdowns) > 2.5


def test_short_recoveries_borrow_a_decode_lane_and_go_ahead_of_a_long_one():
    engine = Engine(18)
    engine.decode(800, 4_800_000)
    for number in range(18):
        engine.prefill(f"long {number}", 12_000)
    engine.prefill("long recovery", 12_000, urgent=True)
    for number in range(10):
        engine.prefill(f"short {number}", 100, cached=6400, urgent=True)
    engine.clock.run_until(0.2)
    assert sorted(engine.done_s) == [f"short {number}" for number in range(10)]
