"""Losses that a better design could avoid, each beside its control. See `journal/what-no-fix-can-remove.md`."""

from contextlib import closing

import pytest

from lanternfall.records.roster import retirement
from lanternfall.records.shipping import Shipper
from tests.records.recorders import FIRST, STORE, Fleet
from tests.records.rig import DEADLINE_MS, NOON_MS, Rig
from tests.records.test_expiry import neighbours, requests_billed


def is_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize(
    "away_ms", [60_000, pytest.param(24 * 3600_000, marks=is_open("Traces would fill the store."))]
)
async def test_a_retired_trios_request_is_billed_after_its_neighbours_were_dropped(away_ms):
    rig, (first, late, last) = Rig(), neighbours(100)
    await rig.mark(NOON_MS)
    await rig.mark(NOON_MS - away_ms, "xyz", "xyz")
    await Shipper(rig.log).mark(retirement("x+y+z", NOON_MS - 60_000))
    await rig.ship(first, last)
    await rig.mark(DEADLINE_MS)
    await rig.settle()
    await rig.drop_all()
    await rig.ship(late)
    assert await requests_billed(rig) == 3


@pytest.mark.parametrize("cut_off", [set(), pytest.param({STORE}, marks=is_open("No trio is listed yet."))])
def test_a_new_fleet_saves_a_resume(cut_off):
    with closing(Fleet()) as rig:
        rig.cut_off = cut_off
        rig.start_all()
        rig.wait(10.0)
        resume = rig.fact(rig.request(allowed_ms=600_000), leg=5, rank=1)
        saving = rig.spawn(FIRST, rig.records[FIRST].writer.save(resume, resume.request.deadline_ms))
        rig.wait(10.0)
        assert saving.done() and saving.result()
