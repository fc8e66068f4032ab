import gzip
import json
from collections import Counter

import pytest

from lanternfall.config.errors import InputError
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.workloads.compose import STAND_IN, Composer
from lanternfall_lab.workloads.scenario import Shard

LINE = {"timestamp": 0, "input_length": 1100, "output_length": 5, "hash_ids": [1, 2, 3]}


@pytest.fixture
def replay(tmp_path):
    def replay(*changes, **options):
        lines = [change if isinstance(change, str) else json.dumps(LINE | change) for change in changes]
        (tmp_path / "trace.gz").write_bytes(gzip.compress("\n".join(lines).encode()))
        scenario = prepare(Options(trace=str(tmp_path / "trace.gz"), **options))
        return scenario, list(scenario.arrivals(Shard()))

    return replay


def test_equal_leading_ids_give_an_equal_prefix_and_no_more(replay):
    composer = Composer(STAND_IN, exact=True)
    _, arrivals = replay({}, {"hash_ids": [1, 2, 4]})
    one, other = (composer.prompt(call) for call in filter(None, composer.calls(arrivals)))
    assert len(one) == len(other) == 4 * 1100
    assert one[: 4 * 1024] == other[: 4 * 1024] and one[: 4 * 1032] != other[: 4 * 1032]


def test_optional_fields_are_obeyed(replay):
    fields = {"region": "eu-west", "tenant": "Acme Ltd", "service_tier": "flex", "deadline_ms": 9000}
    scenario, (one, other) = replay(fields | {"timestamp": 4000}, {"timestamp": 6000}, speedup=2)
    assert (one.at_s, one.region, one.flex, one.deadline_s) == (2, "eu-west", True, 9)
    domains = {tenant.name: tenant.cache_domain for tenant in scenario.fleet.tenants}
    assert one.tenant != other.tenant and domains[one.tenant] == domains[other.tenant] is not None


def test_a_conversation_stays_in_its_region_while_others_spread(replay):
    _, arrivals = replay(*({"session_id": n % 20, "timestamp": n} for n in range(60)))
    regions = [arrival.region for arrival in arrivals]
    assert regions[:20] == regions[20:40] == regions[40:] and len(set(regions)) == 3


def test_each_conversation_is_whole_in_one_shard(replay):
    scenario, _ = replay(*({"session_id": n // 3, "timestamp": n} for n in range(12)), {}, {})
    shards = [Counter(arrival.conversation for arrival in scenario.arrivals(Shard(n, 2))) for n in range(2)]
    assert sorted([*shards[0].values(), *shards[1].values()]) == [1, 1, 3, 3, 3, 3]
    assert len(shards[0]) == len(shards[1])


def test_smearing_undoes_a_burst(replay):
    _, arrivals = replay(*[{}] * 50, smear_s=3)
    assert arrivals[0].at_s < 0.5 and 2.5 < arrivals[-1].at_s < 3


def test_too_long_a_prompt_is_cut_and_counted(replay):
    scenario, arrivals = replay({}, {"input_length": 127_999})
    calls = list(filter(None, Composer(STAND_IN, exact=True).calls(arrivals)))
    assert (scenario.truncated, calls[1].prompt_tokens, calls[1].max_tokens) == (1, 127_995, 5)


def test_a_reply_that_is_cut_is_counted_too(replay):
    scenario, _ = replay({"input_length": 10, "output_length": 130_000})
    assert scenario.truncated == 1


def test_a_trace_stamped_with_unix_times_starts_at_once_but_a_short_lead_is_kept(replay):
    _, arrivals = replay({"timestamp": 1.7e12 + 500}, {"timestamp": 1.7e12})
    assert [arrival.at_s for arrival in arrivals] == [0, 0.5]
    assert replay({"timestamp": 30_000})[1][0].at_s == 30


def test_azure_csv(replay):
    header = "TIMESTAMP,ContextTokens,GeneratedTokens"
    _, arrivals = replay(header, "2023-11-16 18:15:46.6805900,374,44", "2023-11-16 18:15:50.9951690,396,109")
    assert (round(arrivals[1].at_s, 2), arrivals[1].reply_tokens) == (4.31, 109)


@pytest.mark.parametrize(
    ("line", "named"),
    [({"input_length": -1}, "input_length"), ({"region": "mars"}, "region"), ("{oops", "malformed")],
)
def test_a_bad_line_is_named(replay, line, named):
    with pytest.raises(InputError, match=f"line 2.*{named}"):
        replay({}, line)


@pytest.mark.parametrize(
    "event",
    [
        {"event": "flood"},
        {"event": "link", "from": "us-east", "to": "us-east", "gbps": 1},
        {"event": "partition", "regions": ["mars"], "for_s": 1},
    ],
)
def test_a_bad_event_is_named(replay, tmp_path, event):
    (tmp_path / "events").write_text("\n" + json.dumps(event | {"at_s": 1}))
    with pytest.raises(InputError, match="events, line 2"):
        replay({}, events=str(tmp_path / "events"))
