from collections import Counter
from itertools import islice, pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import DEFAULT_CONTEXT_TOKENS
from lanternfall.config.errors import InputError
from lanternfall.config.loader import load_fleet
from lanternfall.protocol.reference import reply
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.studies.census import take_census
from lanternfall_lab.workloads import WORKLOADS
from lanternfall_lab.workloads.compose import STAND_IN, Composer
from lanternfall_lab.workloads.scenario import Shard


def peak(**changes):
    return prepare(
        Options(**{"fleet": "lanternfall", "scale": 0.01, "seconds": 900, "warmup_s": 0} | changes)
    )


@pytest.mark.parametrize("reusable", [0.4, 0.7, 0.8])
def test_peak_is_what_it_claims(reusable):
    census = take_census(peak(reusable=reusable))
    assert census.requests_per_s == pytest.approx(250, rel=0.02)
    assert census.mean_prompt_tokens == pytest.approx(6000, rel=0.02)
    assert census.mean_reply_tokens == pytest.approx(300, rel=0.01)
    assert sum(census.reusable.values()) == pytest.approx(reusable, abs=0.02)
    assert max(census.regions.values()) / min(census.regions.values()) == pytest.approx(3, rel=0.08)
    assert min(census.bands.values()) > 0.01


def test_peak_is_steady_from_its_first_seconds():
    census = take_census(peak(scale=0.2, seconds=20))
    assert census.requests_per_s == pytest.approx(5000, rel=0.1)
    assert census.mean_prompt_tokens == pytest.approx(6000, rel=0.04)


@pytest.mark.parametrize("declared_gbps", [0.004, 100])
def test_a_link_unlike_those_of_public_clouds_stays_near_its_declared_rate(declared_gbps):
    fleet = load_fleet("small-kv", 0.025)
    fleet = replace(fleet, links=tuple(replace(link, emulated_gbps=declared_gbps) for link in fleet.links))
    shares = [event.gbps / declared_gbps for event in prepare(Options(seconds=600), fleet).events]
    assert 0.7 <= round(min(shares), 3) < 0.75 and max(shares) == 1


def test_links_wander_within_their_range():
    speeds = [event.gbps for event in peak().events]
    assert 1 <= min(speeds) < 1.2 and 18 < max(speeds) <= 20


def test_shards_share_catalogues_and_rate_but_no_conversation():
    scenario = peak(scale=0.05, seconds=20)
    one, other = (list(scenario.arrivals(Shard(n, 2))) for n in range(2))
    assert len(one) + len(other) == pytest.approx(len(list(scenario.arrivals(Shard()))), rel=0.03)
    assert not {a.message for a in one} & {a.message for a in other}
    favourites = [Counter(a.context for a in shard).most_common(1)[0][0] for shard in (one, other)]
    assert favourites[0] == favourites[1]


def test_a_next_turn_waits_for_the_reply_and_contains_it():
    composer, last_turns, followed = Composer(STAND_IN), {}, 0
    for call in filter(None, composer.calls(peak(load=0.02, seconds=300).arrivals(Shard()))):
        prompt, thread = composer.prompt(call), call.arrival.thread
        if thread and thread in last_turns:
            said, ended_s = last_turns[thread]
            assert prompt.startswith(said) and call.arrival.at_s > ended_s
            followed += 1
        last_turns[thread] = prompt + call.reply.tobytes(), call.arrival.at_s + 0.05 * len(call.reply)
    assert followed > 200


@pytest.mark.parametrize("workload", WORKLOADS)
def test_every_workload_expects_the_reference_reply(workload):
    composer = Composer(STAND_IN)
    arrivals = list(islice(peak(workload=workload, load=0.05, seconds=400).arrivals(Shard()), 400))
    assert len(arrivals) > 20 and all(a.at_s <= b.at_s for a, b in pairwise(arrivals))
    for call in filter(None, composer.calls(arrivals)):
        prompt = np.frombuffer(composer.prompt(call), np.uint32)
        assert call.prompt_tokens == len(prompt) <= DEFAULT_CONTEXT_TOKENS - call.max_tokens
        assert composer.prompt_again(call) == prompt.tobytes()
        expected = reply(prompt, STAND_IN.alphabet, call.max_tokens, sim_output_tokens=len(call.reply))
        assert (call.reply.tolist(), call.finish_reason) == expected


@pytest.mark.parametrize(
    ("change", "named"),
    [({"load": 0}, "--load"), ({"workload": "x"}, "--workload"), ({"reusable": 0.9}, "--reusable")],
)
def test_a_bad_option_is_named(change, named):
    with pytest.raises(InputError, match=named):
        peak(**change)


@pytest.mark.parametrize(("fleet", "watched"), [("lanternfall", 3020), ("servers", 168)])
def test_the_crowd_that_is_preempted_fits_one_pod(fleet, watched):
    scenario = peak(fleet=fleet, workload="preemption", seconds=1)
    assert sum(arrival.watched for arrival in scenario.arrivals(Shard())) == watched


def test_servers_get_the_same_requests_as_the_racks_that_they_replace():
    def times_s(fleet):
        return [arrival.at_s for arrival in peak(fleet=fleet, seconds=2).arrivals(Shard())]

    assert times_s("servers") == times_s("servers-tiered") == times_s("lanternfall") != []
