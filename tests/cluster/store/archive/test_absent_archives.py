"""An archive that does not answer has not said that it lacks anything."""

import pytest

from lanternfall.records.lookups import Expired
from lanternfall.runtime.store import StoreAway
from lanternfall_lab.emulation.memory_log import MemoryLog
from tests.records.rig import NOON_MS, Rig, View, request


class LogWithAnArchiveAway(MemoryLog):
    async def read_page(self, *arguments):
        return (await super().read_page(*arguments))._replace(may_be_kept=True)


async def test_no_request_is_called_expired_while_an_archive_that_may_have_it_is_away():
    rig = Rig()
    rig.store.whole_since_ms = NOON_MS + 1
    with pytest.raises(StoreAway):
        await rig.look_up(request(), View([]), log=LogWithAnArchiveAway(rig.store))
    with pytest.raises(Expired):
        await rig.look_up(request(), View([]))
