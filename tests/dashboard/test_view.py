"""What the dashboard remembers between polls."""

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.api.observe.stats import RequestStats
from lanternfall.config.loader import load_fleet
from lanternfall.dashboard.changes import Changes
from lanternfall.dashboard.history import History
from lanternfall.dashboard.rates import TenantFigures
from lanternfall.dashboard.recent import RecentRequests
from lanternfall.dashboard.snapshot import SnapshotBuilder
from lanternfall.dashboard.tenants import UsageToday, tenant_page
from lanternfall.dashboard.view import ClusterView, PageQuery
from lanternfall_lab.emulation.cost_today import CostToday
from tests.dashboard.rig import answers_of, usage_pages, with_busy_tenants

LAPTOP = load_fleet("laptop")
HOUR_S, DAY_S = 3600, 86_400

# Each poll has its time, the account and its whole bill.
BILLS = {
    "a new run adds to the last": ([(10, 1, 700), (20, 2, 35)], 735),
    "one run is counted once": ([(10, 1, 700), (20, 1, 710)], 710),
    "a bill that dips is not counted again": ([(10, 1, 700), (20, 1, 690), (30, 1, 705)], 705),
    "yesterday's run is left out": ([(10, 1, 700), (DAY_S + 5, 2, 35)], 35),
    "midnight divides a run": ([(DAY_S - 30, 1, 700), (DAY_S + 10, 1, 740)], 10),
}


@pytest.mark.parametrize(("polls", "today_usd"), BILLS.values(), ids=BILLS)
def test_todays_cost_outlasts_a_restart_after_any_poll(tmp_path, polls, today_usd):
    (tmp_path / "cost").write_bytes(b"\0\0")
    assert [CostToday(tmp_path / "cost").add(*poll) for poll in polls][-1] == pytest.approx(today_usd)


async def test_earlier_hours_are_seldom_read_and_yesterday_is_left_out():
    hours, asked, usage = {23: {"a": 100}, 24: {"a": 1}, 28: {"a": 2, "b": 5}, 29: {"a": 4}}, [], UsageToday()
    pages, now_s = usage_pages(hours, asked), 29.5 * HOUR_S
    for later_s in 0, 10:
        await usage.read(pages, now_s + later_s)
    assert (usage.at(now_s).requests, asked) == ({"a": 7, "b": 5}, [24, 28, 29, 29])
    hours[24]["late"] = 1
    await usage.read(pages, now_s + 700)
    assert usage.at(now_s).tokens == {"a": 70, "b": 50, "late": 10}
    assert usage.at(2 * DAY_S) is None


async def test_a_tenant_that_is_only_refused_is_first_among_the_busiest_now():
    usage = UsageToday()
    await usage.read(usage_pages({0: {"large": 9}}), 1)
    busiest = [TenantFigures("flooder", 1, None, None, 0, 500, 0, 500, 0, 0, 0, None, None, {})]
    for by_rate, names in (False, ["large", "flooder"]), (True, ["flooder", "large"]):
        assert [row.name for row in tenant_page(busiest, usage.sums, "", by_rate, 7).rows] == names
    assert tenant_page(busiest, None, "", False, 0).rows[0].requests_today is None


@pytest.mark.parametrize("pids", [(1, 2, 2), (1, 1, 2)], ids=["started at once", "held down"])
def test_a_killed_scheduler_is_silent_and_then_restarted(pids):
    builder, changes, name = SnapshotBuilder(LAPTOP), Changes(), "us-east-scheduler-0"
    for at_s, pid in enumerate(pids):
        answers = answers_of(LAPTOP, at_s)
        answers.nodes = [replace(node, pid=pid) if node.name == name else node for node in answers.nodes]
        if at_s == 1:
            answers.silent.add(name)
        changes.note(builder.build(answers), answers.nodes)
    assert [(each.at_s, each.became) for each in changes.newest_first] == [
        (2, "restarted"),
        (1, "not answering"),
    ]


def test_a_time_without_writes_is_listed_and_does_not_end_while_nobody_can_tell():
    builder, changes = SnapshotBuilder(LAPTOP), Changes()
    for at_s, is_writable in enumerate([False, True, False, None, False, True]):
        answers = answers_of(LAPTOP, at_s)
        snapshots = {} if is_writable is None else answers.snapshots
        answers.snapshots = {
            name: replace(each, store_writable=is_writable) for name, each in snapshots.items()
        }
        changes.note(builder.build(answers), answers.nodes)
    assert [(each.at_s, each.nodes, each.became) for each in changes.newest_first] == [
        (5, "The store takes no writes", "ended"),
        (2, "The store takes no writes", "began"),
    ]


def test_a_trouble_that_spreads_or_shrinks_has_not_ended():
    builder, changes = SnapshotBuilder(LAPTOP), Changes()
    some, everywhere = "The store takes no writes from us-east", "The store takes no writes"
    troubles = [[], ["No writes through store-2"], [some], [everywhere], ["No writes through store-0"], []]
    for at_s, now in enumerate(troubles):
        answers = answers_of(LAPTOP, at_s)
        changes.note(replace(builder.build(answers), storage_troubles=now), answers.nodes)
    assert [each.became for each in changes.newest_first] == ["ended", *["changed"] * 3, "began"]


def test_a_store_nodes_trouble_lasts_while_it_is_down():
    builder, changes = SnapshotBuilder(LAPTOP), Changes()
    for at_s, (unwritable, silent) in enumerate([((), ()), (["store-0"], ()), ((), ["store-0"]), ((), ())]):
        answers = answers_of(LAPTOP, at_s)
        answers.unwritable_stores, answers.silent = set(unwritable), set(silent)
        changes.note(builder.build(answers), answers.nodes)
    assert [each.at_s for each in changes.newest_first if "No writes" in each.nodes] == [3, 1]


@pytest.mark.parametrize("words", ["moved", "US-East", "moved, completed", "Acme us-east"])
def test_the_filter_finds_a_request_by_any_words_of_its_row(words):
    recent, wanted = (
        RecentRequests(),
        RequestStats("one", 0, "us-east-0", "completed", 3, 0, "reuse", True, "acme"),
    )
    recent.note([wanted, replace(wanted, id="two", scheduler="eu-west-0", moved=False)])
    assert recent.newest(words) == [wanted]


def test_a_gap_in_the_polls_breaks_the_lines_and_a_clock_that_is_set_back_keeps_them_in_order():
    history, snapshot = History(), SnapshotBuilder(LAPTOP).build(answers_of(LAPTOP))
    for at_s in 10, 110, 130, 120:
        history.note(replace(snapshot, at_s=at_s))
    charts = history.charts("us-east → eu-west", whole_hour=True)
    assert (charts.at_s, charts.series["estimated_gbps"]) == ([10, 60, 110, 120], [4, None, 4, 4])


async def test_the_page_is_sent_little_of_8640_pods_30_links_10000_tenants_and_two_hours():
    fleet, view, names = load_fleet("servers"), ClusterView(), [f"tenant-{n}" for n in range(10_000)]
    snapshot = SnapshotBuilder(fleet).build(with_busy_tenants(answers_of(fleet), names))
    for at_s in range(0, 2 * HOUR_S, 10):
        view.note(replace(snapshot, at_s=at_s, regions=[]), [])
    view.note(replace(snapshot, at_s=2 * HOUR_S), [])
    await view.usage.read(usage_pages({0: dict.fromkeys(names, 1)}), 2 * HOUR_S)
    shown = view.for_page(PageQuery(), 2 * HOUR_S, True)
    assert (len(shown["links"]), shown["tenants"].matching, len(shown["history"].at_s)) == (30, 10_000, 181)
    assert len(msgspec.json.encode(shown)) < 350_000
    assert b"tenant-" not in msgspec.json.encode(view.for_page(PageQuery(), 2 * HOUR_S, False))
