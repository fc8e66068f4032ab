import gzip
import json
import math
from collections import Counter

import pytest
from msgspec.structs import replace

from lanternfall.config.errors import InputError
from lanternfall.config.loader import load_fleet
from lanternfall.config.tenants import Tenant
from lanternfall_lab.emulation.events import DrainNodes
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.sim.run import simulate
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


@pytest.mark.parametrize("count", [math.ceil, math.floor], ids=["an id for the rest", "whole blocks only"])
@pytest.mark.parametrize("block", [1, 16, 48, 64, 256, 512, 2048])
def test_the_size_of_a_block_is_read_from_the_number_of_ids(replay, block, count):
    shared = 6144
    scenario, arrivals = replay(
        *(
            {
                "input_length": tokens,
                "hash_ids": [n + tokens * (n * block >= shared) for n in range(count(tokens / block))],
            }
            for tokens in (9001, 20_011)
        )
    )
    composer = Composer(STAND_IN, exact=True)
    one, other = (composer.prompt(call) for call in filter(None, composer.calls(arrivals)))
    assert (len(one), len(other)) == (4 * 9001, 4 * 20_011)
    assert one[: 4 * shared] == other[: 4 * shared] and one[: 4 * shared + 32] != other[: 4 * shared + 32]
    assert [f"read as {block:,} tokens" in notice for notice in scenario.notices] == [True] * (block != 512)


def test_conversations_with_small_blocks_and_one_system_prompt_spread_over_regions(replay):
    lines = ({"input_length": 2048, "hash_ids": [*range(8), *[n] * 24]} for n in range(30))
    assert len({arrival.region for arrival in replay(*lines)[1]}) == 3


def test_blocks_of_no_one_size_are_refused_and_too_few_ids_are_remarked_on(replay):
    with pytest.raises(InputError, match=r"line 2: 18 `hash_ids` are too many.*no other size"):
        replay({}, {"hash_ids": [*range(1, 19)]})
    with pytest.raises(InputError, match=r"line 1: 2 `hash_ids` are too many.*several other sizes"):
        replay(*[{"input_length": 40, "hash_ids": [1, 2]}] * 2)
    assert "only the start of 1 of" in replay({}, {"input_length": 9000})[0].notices[0]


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
        {"event": "drain", "count": 1, "fraction": 0.5},
        {"event": "drain", "for_s": 1},
        {"event": "drain", "At_S": 2},
        {"event": "link", "from": "us-east", "to": "us-east", "gbps": 1},
        {"event": "partition", "regions": ["mars"], "for_s": 1},
    ],
)
def test_a_bad_event_is_named(replay, tmp_path, event):
    (tmp_path / "events").write_text("\n" + json.dumps(event | {"at_s": 1}))
    with pytest.raises(InputError, match="events, line 2"):
        replay({}, events=str(tmp_path / "events"))


def test_a_model_that_the_fleet_lacks_is_refused_by_name(replay):
    with pytest.raises(
        InputError, match="line 2: `model` 'model-1' is not in fleet laptop, which has lanternfall"
    ):
        replay({"model": "lanternfall"}, {"model": "model-1"})


def test_the_result_names_models_and_tenants_as_the_trace_does(replay, tmp_path):
    replay(
        {"tenant": "Acme Ltd", "model": "lanternfall"}, {"tenant": 7}, {"tenant": "7"}, {"timestamp": 5000}
    )
    result = simulate(Options(trace=str(tmp_path / "trace.gz")))
    assert {name: each.good for name, each in result.by_tenant.items()} == {
        "Acme Ltd": 1,
        "7": 2,
        "default": 1,
    }
    assert (result.by_model["lanternfall"].good, result.warm_turns, result.held_for_all) == (4, 1, True)


def test_a_trace_s_tenants_are_equal_whatever_the_fleet_says(replay, tmp_path):
    replay({"tenant": "a"}, {"tenant": "b"})
    fleet = replace(load_fleet("laptop"), tenants=(Tenant(name="tenant-0", weight=9, max_streams=1),))
    one, other = prepare(Options(trace=str(tmp_path / "trace.gz")), fleet).fleet.tenants
    assert replace(one, name=other.name) == other


def test_a_long_reply_has_the_longer_default_deadline(replay):
    _, arrivals = replay({}, {"output_length": 16_000})
    assert [arrival.deadline_s for arrival in arrivals] == [600, 3200]


def read(tmp_path, content):
    (tmp_path / "trace").write_bytes(content if isinstance(content, bytes) else content.encode())
    scenario = prepare(Options(trace=str(tmp_path / "trace")))
    return [(a.at_s, a.message, a.reply_tokens, a.region, a.tenant_label) for a in scenario.arrivals(Shard())]


RECORDS = [LINE | {"tenant": "Zoë", "region": "eu-west", "session_id": 1}, LINE | {"timestamp": 1500}]
JSONL = "\n".join(json.dumps(record, ensure_ascii=False) for record in RECORDS)
HEADER, ROWS = (
    "TIMESTAMP,ContextTokens,GeneratedTokens\n",
    "2024-05-10 09:00:00,900,9\n2024-05-10 09:00:01,700,5\n",
)
CSV = HEADER + ROWS
AS_SAVED = {
    "other letter cases": (JSONL, JSONL.replace("tenant", "Tenant").replace("hash_ids", "HASH_IDS")),
    "camel case and spaces": (JSONL, JSONL.replace("hash_ids", "hashIds").replace("input_l", " Input L")),
    "joined files from Windows": (JSONL, "\ufeff" + JSONL.replace("\n", "\r\n\r\n\ufeff")),
    "an indented list": (JSONL, json.dumps(RECORDS, indent=2)),
    "numbers as text or floats": (JSONL, JSONL.replace("1100", "1100.0").replace("1500", '"1500"')),
    "empty fields": (JSONL, JSONL.replace("1500", '1500, "tenant": "", "region": null, "model": ""')),
    "a header in lower case": (CSV, CSV.lower()),
    "a quoted, spaced header": (CSV, '"TIMESTAMP", "ContextTokens", "GeneratedTokens" \n' + ROWS),
    "empty rows": (CSV, "\n,,\n" + CSV + ",,\n"),
    "semicolons and old line ends": (CSV, CSV.replace(",", ";").replace("\n", "\r")),
    "tabs, and a delimiter after each row": (CSV, CSV.replace("\n", ",\n").replace(",", "\t")),
    "a repeated header": (CSV, CSV.replace("9\n", "9\n" + HEADER)),
    "columns in another order": (CSV, "\n".join(",".join(row.split(",")[::-1]) for row in CSV.splitlines())),
}


@pytest.mark.parametrize(("clean", "saved"), AS_SAVED.values(), ids=AS_SAVED)
def test_a_file_as_people_save_it_reads_as_a_clean_one(tmp_path, clean, saved):
    assert read(tmp_path, saved) == read(tmp_path, clean) and saved != clean


REFUSED = {
    "UTF-16": (JSONL.encode("utf-16"), "not UTF-8"),
    "Latin-1": (JSONL.encode("latin-1"), "not UTF-8"),
    "a field twice": (JSONL.replace("1500", '1500, "TimeStamp": 1'), "line 2: `timestamp` is given twice"),
    "a slip in a name": (JSONL.replace("tenant", "tennant"), "line 1: `tennant`.*Rename it `tenant`"),
    "a title": ("Requests in May\n" + CSV, "line 1: expected a JSON object, or a CSV header"),
    "no header": (ROWS, "line 1: .*CSV header"),
    "a missing column": ("TIMESTAMP,ContextTokens\n2024-05-10 09:00:00,900", "column GeneratedTokens"),
    "a short row": (CSV + "2024-05-10 09:00:02,9", "line 4: 2 columns"),
    "a day or a month first": (CSV.replace("2024-05-10", "05/10/2024"), "line 2: TIMESTAMP is '05/10/2024"),
    "seconds or milliseconds": (HEADER + "1701011200123,900,9", "line 2: TIMESTAMP"),
    "one or a thousand": (CSV.replace("900", "1.000"), "line 2: `input_length` is '1.000'"),
}


@pytest.mark.parametrize(("saved", "cause"), REFUSED.values(), ids=REFUSED)
def test_a_file_with_no_one_reading_is_refused_with_its_cause(tmp_path, saved, cause):
    with pytest.raises(InputError, match=cause):
        read(tmp_path, saved)


def test_a_csv_may_have_the_optional_fields_and_its_rows_in_any_order(tmp_path):
    rows = "2024-05-10T10:00:02+01:00,900,9,b\n2024-05-10 09:00:00,700,5,a\n"
    arrivals = read(tmp_path, HEADER.replace("\n", ",Tenant\n") + rows)
    assert [(arrival[0], arrival[-1]) for arrival in arrivals] == [(0, "a"), (2, "b")]


def test_a_field_that_means_nothing_is_named(replay):
    (notice,) = replay({"user": 1}, {"user": 2})[0].notices
    assert notice.endswith("ignored: `user`")


def test_events_are_read_as_traces_are(replay, tmp_path):
    (tmp_path / "events").write_text(
        '\ufeff[{"At_S": 1,\r\n "EVENT": "drain", "Role": "decode", "count": 2.0}]'
    )
    assert replay({}, events=str(tmp_path / "events"))[0].events == [
        DrainNodes(at_s=1, role="decode", count=2)
    ]
