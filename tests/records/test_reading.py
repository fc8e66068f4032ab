import asyncio
from unittest.mock import AsyncMock

import pytest

from lanternfall.records.log import Kind
from lanternfall.records.reading import MarkReader, PageCache
from lanternfall.runtime.store import StoreAway
from lanternfall_lab.emulation.memory_log import MemoryLog, MemoryStore

PAGE = 4


class SkippingLog(MemoryLog):
    """Its nearest replica cannot read the second entry."""

    peeked_entries = 0

    async def peek_page(self, kind, page, after=0):
        entries = [each for each in await super().peek_page(kind, page, after) if each.sequence != 2]
        self.peeked_entries += len(entries)
        return entries


async def log_of(entries):
    log = SkippingLog(MemoryStore(), lambda: asyncio.sleep(0))
    for _ in range(entries):
        await log.append(Kind.FACTS, PAGE, b"facts")
    return log


async def test_resumes_of_one_page_fetch_each_entry_once_even_if_they_give_up():
    log = await log_of(10)
    pages = PageCache(log, None)
    for _ in range(50):
        answered_elsewhere = asyncio.ensure_future(pages.peek(Kind.FACTS, PAGE))
        await asyncio.sleep(0)
        answered_elsewhere.cancel()
    await log.append(Kind.FACTS, PAGE, b"new")
    for entries in await asyncio.gather(*(pages.peek(Kind.FACTS, PAGE) for _ in range(50))):
        assert [each.sequence for each in entries] == [1, *range(3, 12)]
    assert log.peeked_entries == 10


async def test_a_reader_of_marks_fetches_the_checkpoint_once_while_the_log_is_slow():
    table = AsyncMock(**{"get_from_nearest.return_value.revision": 0})
    marks = MarkReader(AsyncMock(**{"read_page.side_effect": StoreAway}), table)
    for _ in range(5):
        with pytest.raises(StoreAway):
            await marks.coverage(0)
    assert table.get_from_nearest.await_count == 1


async def test_a_gap_in_what_was_peeked_at_never_reaches_a_read():
    pages = PageCache(await log_of(3), None)
    await pages.peek(Kind.FACTS, PAGE)
    assert pages.known(Kind.FACTS, PAGE) == []
    assert [each.sequence for each in (await pages.read(Kind.FACTS, PAGE)).entries] == [1, 2, 3]
    assert [each.sequence for each in await pages.peek(Kind.FACTS, PAGE)] == [1, 2, 3]
