"""Two nodes of one name whose starts are too close for their uptimes to order them."""

from msgspec.structs import replace

from lanternfall.cluster.incarnations import claim
from tests.runtime.test_membership import POD, Records, RestorableRecords
from tests.runtime.test_membership import run_for as run_for


async def test_a_node_whose_clock_was_ahead_gives_way_to_one_started_three_seconds_later(
    run_for, monkeypatch
):
    records, control = RestorableRecords(monkeypatch), Records()
    ahead = await claim(control, POD.name, POD.incarnation + 1)
    older = records.follower(replace(POD, incarnation=ahead, address="10.0.0.9:7000"))
    await run_for(3, older.follow())
    await run_for(
        3,
        records.follower(replace(POD, incarnation=await claim(control, POD.name, POD.incarnation))).follow(),
    )
    await older._catch_up()
    assert older._member_list.my_successor
