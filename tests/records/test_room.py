"""Recorders' allowances, against a store that describes a stream at once and takes its time over appends."""

import asyncio
import random
from contextlib import suppress

import pytest

from lanternfall.records.log import Kind
from lanternfall.records.room import FactLog
from lanternfall.runtime.store import StoreAway

SIZE_BYTES = 4 * 2**20


class SlowStore:
    def __init__(self, seed):
        self.random, self.size_bytes, self.appends, self.questions = random.Random(seed), 0, 0, 0

    async def ask(self, subject, message, header=None):
        if subject.startswith("$JS"):
            self.questions += 1
            return {"config": {"max_bytes": SIZE_BYTES}, "state": {"bytes": self.size_bytes}}
        for _ in range(self.random.randrange(40)):
            await asyncio.sleep(0)
        self.size_bytes += len(message)
        self.appends += 1
        return {"seq": self.appends}

    async def confirm_leader(self, stream):
        pass


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("at_once", [1, 8, 64])
async def test_entries_on_their_way_take_no_more_of_the_kept_room_than_their_nodes_share(at_once, seed):
    async def fill(log):
        with suppress(StoreAway):
            while True:
                await log.append(Kind.FACTS, 0, store.random.randbytes(2000))

    store = SlowStore(seed)
    logs = [FactLog(store, SIZE_BYTES, share=1 / 2 / 9) for _ in range(9)]
    await asyncio.gather(*(fill(log) for log in logs for _ in range(at_once)))
    assert 7 / 8 * SIZE_BYTES <= store.size_bytes < 15 / 16 * SIZE_BYTES
    assert store.questions < 2 * store.appends
