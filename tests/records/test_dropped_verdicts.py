"""A scheduler comes back after the reply that it never sent has been billed."""

import pytest
from msgspec.structs import replace

from lanternfall.records.usage import Query, export_usage
from tests.records.rig import NOON_MS, Rig, ended, request


@pytest.mark.parametrize("is_dropped", [False, True])
async def test_a_withdrawal_is_corrected_though_the_archive_has_dropped_its_verdict(is_dropped):
    rig, unsent = Rig(), ended(request(), is_unsent=True)
    await rig.ship(unsent)
    for minutes in 1, 7 * 60, 7 * 60 + 15:
        await rig.mark(NOON_MS + 60_000 * minutes)
    await rig.settle()
    if is_dropped:
        await rig.drop_all()
    await rig.ship(replace(unsent, step=2, position=0, ending="cancelled", reason="scheduler_lost"))
    await rig.settle()
    export = await export_usage(rig.table, Query("acme"))
    billed = [each.completion_tokens for each in (*export.data, *export.corrections)]
    assert billed == [10, -10]
