"""Two nodes of one name whose starts are too close for their uptimes to order them."""

import pytest
from msgspec.structs import replace

from tests.runtime.test_membership import POD, RestorableRecords
from tests.runtime.test_membership import run_for as run_for


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Starts within 5 s go by the nodes' clocks.")
async def test_a_node_whose_clock_was_ahead_gives_way_to_one_started_three_seconds_later(
    run_for, monkeypatch
):
    records = RestorableRecords(monkeypatch)
    older = records.follower(replace(POD, incarnation=POD.incarnation + 1, address="10.0.0.9:7000"))
    await run_for(3, older.follow())
    await run_for(3, records.follower(POD).follow())
    await older._catch_up()
    assert older._member_list.my_successor
