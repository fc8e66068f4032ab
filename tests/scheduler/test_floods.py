"""One tenant floods a fleet that many others use half of. None of them has a large share."""

from random import Random

import pytest
from msgspec.structs import asdict

from lanternfall.config.loader import load_fleet
from lanternfall.protocol.tenants import EVERYONE, Work
from lanternfall.scheduler.admission.floods import Floods, StreamLives
from lanternfall.scheduler.demand import _demand_for
from tests.scheduler.rig import Rig, memory_of

ASKED = {  # Of 100 lanes: what the named tenants ask, what the unnamed do, and who floods.
    "a full fleet": ({"a": 50, "b": 25, "c": 15, "d": 10}, 0, []),
    "everybody asks a little too much": ({"a": 65, "b": 32, "c": 20, "d": 13}, 0, []),
    "everybody asks twice too much": ({"a": 100, "b": 50, "c": 30, "d": 20}, 0, []),
    "everybody asks far too much": ({"a": 200, "b": 100, "c": 60, "d": 40}, 0, []),
    "thousands ask too much": ({"a": 15, "b": 4}, 150, []),
    "one among thousands": ({"a": 94, "b": 12, "c": 8}, 36, ["a"]),
    "one beside one": ({"a": 94, "b": 56}, 0, ["a"]),
    "a burst beside a flood": ({"a": 190, "b": 26, "c": 7}, 40, ["a"]),
    "three together": ({"a": 40, "b": 35, "c": 30, "d": 8}, 48, ["a", "b", "c"]),
    "one whose weight entitles it": ({"weighty": 80, "b": 12, "c": 12, "d": 12, "e": 12}, 0, []),
}


@pytest.mark.parametrize(("named", "unnamed", "flooding"), ASKED.values(), ids=ASKED)
def test_a_flood_is_told_from_an_overload_and_is_forgotten_once_it_ends(named, unnamed, flooding):
    floods = Floods(lambda tenant: 10.0 if tenant == "weighty" else 1.0)
    for _ in range(10):
        asked = named | {EVERYONE: sum(named.values()) + unnamed}
        floods.review({tenant: Work(prefill=lanes / 2, asked=lanes) for tenant, lanes in asked.items()}, 100)
    assert list(floods.spare) == flooding
    for _ in range(15):
        floods.review({EVERYONE: Work(prefill=50, asked=50)}, 100)
    assert not floods.spare


def test_a_reviews_work_grows_only_in_step_with_the_tenants_that_it_knows():
    def weighings(tenants):
        weighed = []
        floods = Floods(lambda tenant: weighed.append(tenant) or 1.0)
        work_of = {f"tenant-{n}": Work(prefill=0.4, asked=0.4) for n in range(tenants)}
        work_of |= {"flooder": Work(prefill=50, asked=200), EVERYONE: Work(prefill=130, asked=280)}
        for _ in range(10):
            floods.review(work_of, lanes=100)
        assert set(floods.spare) == {"flooder"}
        return len(weighed)

    assert weighings(200) < 2.2 * weighings(100)


def test_one_burst_does_not_leave_a_full_fleets_largest_tenant_marked_as_a_flood():
    floods = Floods(lambda tenant: 1.0)
    for largest, flooding in ((110, ["a"]), (60, [])):
        asked = {"a": largest, "b": 25, "c": 15, "d": 10, EVERYONE: largest + 50}
        for _ in range(25):
            floods.review({name: Work(prefill=lanes / 2, asked=lanes) for name, lanes in asked.items()}, 100)
        assert list(floods.spare) == flooding


def estimated_lives_s(draw_life_s):
    """A tenant starts 20 streams a second. Returns the estimate after each of the first nine seconds."""
    lives, streams, estimates = StreamLives(), [], []
    for now_s in range(1, 10):
        for number in range(20):
            lives.note_started("a")
            streams.append((now_s - number / 20, draw_life_s()))
        for started_s, life_s in streams:
            if now_s - started_s < life_s:
                lives.note_running("a", 1, now_s - started_s)
        lives.review()
        estimates.append(lives.life_s("a"))
    return estimates


def test_a_surge_of_long_replies_is_told_from_one_of_chat_within_seconds():
    rng = Random(0)
    assert estimated_lives_s(lambda: 300)[-1] > 200
    assert max(estimated_lives_s(lambda: rng.lognormvariate(2.5, 0.8))) < 60


def test_long_streams_get_little_of_the_pods_that_their_flood_has_drawn():
    floods = Floods(lambda tenant: 1.0)
    for _ in range(300):
        floods.review({EVERYONE: Work(prefill=75, asked=75)}, 100)
    for _ in range(20):
        floods.review({"a": Work(asked=200), EVERYONE: Work(prefill=75, asked=275)}, 125)
    assert 2 < 125 * floods.spare["a"].decode < 8


FLOODS = {  # Requests a second, and the tokens of each one's prompt and reply.
    "long replies": (12, 300, 2500),
    "cold prompts": (2, 40_000, 50),
    "tiny calls": (400, 250, 10),
}


def run_flood(kind, seed=0, others_per_s=18):
    """Returns the other tenants' share of first tokens on time, and the flooder's share of requests accepted.

    Also returns what the first scheduler would tell the controller of the model at the end.
    """
    profile = asdict(load_fleet("servers", 0.0125).default_profile)
    rig, rng, others, flood = Rig(decode=8, schedulers=2, seed=seed, **profile), Random(seed), [], []
    per_s, prompt_tokens, reply_tokens = FLOODS[kind]
    for _ in range(500 * (15 if kind == "tiny calls" else 100)):
        if rng.random() < others_per_s / 500:
            others.append(
                rig.ask(rng.randrange(500, 3500), 150, tenant=f"team-{int(rng.paretovariate(0.3))}")
            )
        if rng.random() < per_s / 500:
            flood.append(
                rig.ask(prompt_tokens, 2 * reply_tokens, ignore_eos=False, sim_output_tokens=reply_tokens)
            )
        rig.run_for(1 / 500)
    demand = _demand_for(rig.schedulers()[0].pool, 0)
    rig.run_for(3)
    assert rig.clients.breaches == []
    limit_s = rig.cluster.config.fleet.ttft_s
    on_time = [
        c for c in others if c.deliveries_s and c.deliveries_s[0] - c.sent_s < limit_s("", len(c.ask.prompt))
    ]
    return len(on_time) / len(others), sum(client.accepted for client in flood) / len(flood), demand


@pytest.mark.parametrize("kind", FLOODS)
def test_the_others_stay_on_time_and_the_flooder_gets_what_is_spare(kind):
    on_time, accepted, demand = run_flood(kind)
    assert on_time > 0.97 and accepted > 0.1
    assert (demand.flood_share > 0.1) == (
        kind != "long replies"
    )  # Streams keep their pods, so they are demand.


SERVER = {"engine": "server", "lanes": 1}
FLEETS = {
    "racks' memory": {"decode": 2, "memory_bytes": memory_of(2000)},
    "servers' memory": {"decode": 4, "memory_bytes": memory_of(1300), **SERVER},
    "lanes": {"decode": 1, "decode_e_ms": 1.2},
}


@pytest.mark.parametrize(("fleet", "gap_s"), [("racks' memory", 0), ("servers' memory", 0.5), ("lanes", 0.5)])
def test_a_flood_of_long_replies_leaves_room_for_a_tenant_that_comes_later(fleet, gap_s):
    rig, flood = Rig(**FLEETS[fleet]), []
    for _ in range(400):
        flood.append(rig.ask(500, 2000))
        rig.run_for(0.025)
    others = []
    for _ in range(10):
        others.append(rig.ask(3000, 100, tenant="small"))
        rig.run_for(gap_s)
    rig.run_for(20)
    assert [client.outcome for client in others] == ["length"] * 10
    assert not all(client.accepted for client in flood)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Replies grow into the room that was kept")
def test_so_does_one_whose_replies_turn_out_much_longer_than_its_earlier_ones():
    rig = Rig(decode=2, memory_bytes=memory_of(1000))
    for _ in range(300):
        rig.ask(500, 4000, ignore_eos=False, sim_output_tokens=2000)
        rig.run_for(0.01)
    rig.run_for(12)
    others = [rig.ask(3000, 100, tenant="small") for _ in range(4)]
    rig.run_for(8)
    assert all(client.accepted for client in others)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Recoveries take the room that was kept")
def test_so_does_one_that_has_lost_most_of_its_pods():
    rig = Rig(decode=3, memory_bytes=memory_of(1300))
    for _ in range(300):
        rig.ask(500, 800, deadline_s=400)
        rig.run_for(0.025)
    for pod in "r0-pod-0", "r0-pod-1":
        rig.cluster.kill(pod)
    rig.run_for(8)
    light = rig.ask(1000, 20, tenant="small")
    rig.run_for(4)
    assert light.accepted


def test_so_do_the_floods_of_two_tenants():
    rig = Rig(decode=2, memory_bytes=memory_of(2000))
    for number in range(400):
        rig.ask(500, 2000, tenant=f"team-{number % 2}")
        rig.run_for(0.025)
    others = [rig.ask(3000, 100, tenant="small") for _ in range(10)]
    rig.run_for(8)
    assert all(client.accepted for client in others)


@pytest.mark.parametrize("fleet", FLEETS)
@pytest.mark.parametrize(("tenants", "in_turn"), [(2, False), (3, True), (10, False), (20, False)])
def test_so_do_those_of_many_whether_they_come_together_or_in_turn(fleet, tenants, in_turn):
    rig, rng, flood, light = Rig(**FLEETS[fleet]), Random(0), [], []
    for number in range(700):
        team = number * tenants // 700 if in_turn else rng.randrange(tenants)
        flood.append(rig.ask(500, 2000, tenant=f"team-{team}"))
        if number > 350 and number % 30 == 0:
            light.append(rig.ask(500, 10, tenant="small"))
        rig.run_for(0.03)
    rig.run_for(5)
    assert {client.outcome for client in light} == {"length"}
    assert not all(client.accepted for client in flood)
