"""Records go to the store within the store's quota."""

import asyncio
import os
import time
from unittest.mock import Mock

from lanternfall.records.jetstream import StoreLog
from lanternfall.records.log import Kind


async def test_records_go_to_the_store_within_their_quota():
    async def ask(subject, body, headers):
        sent_bytes.append(len(body))
        return {"seq": len(sent_bytes)}

    sent_bytes, bytes_per_s = [], 1e6
    log, started_s = StoreLog(Mock(ask=ask), bytes_per_s=bytes_per_s), time.monotonic()
    backlog = asyncio.gather(*(log.append(Kind.FACTS, page, os.urandom(20_000)) for page in range(1000)))
    await asyncio.wait([backlog], timeout=0.3)
    backlog.cancel()
    await asyncio.wait([backlog])
    assert 0 < sum(sent_bytes[:-1]) <= bytes_per_s * (time.monotonic() - started_s)
