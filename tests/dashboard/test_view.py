"""What the dashboard remembers between polls."""

import pytest

from lanternfall.dashboard.cost import CostToday
from lanternfall.dashboard.rates import TenantFigures
from lanternfall.dashboard.tenants import UsageToday, tenant_page
from tests.dashboard.rig import usage_pages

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
