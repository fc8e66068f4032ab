"""The streams that every store has.

A new stream needs every node, so all are made when the store is founded, or at the first start of a release that
adds one. A log begins at its smallest size, since a store starts before any fleet is published, and its writers
enlarge it.
"""

import asyncio
from contextlib import suppress
from typing import Any

from lanternfall.cluster.tenants.table import TENANTS_TABLE
from lanternfall.records import jetstream
from lanternfall.runtime.node import CONTROL_TABLE, MEMBERS_TABLE
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway, StoreConnection, open_stream, table_config

_RETRY_S = 0.2


def stream_configs() -> list[dict[str, Any]]:
    return [
        table_config(CONTROL_TABLE),
        table_config(MEMBERS_TABLE),
        table_config(TENANTS_TABLE),
        *jetstream.stream_configs(),
    ]


async def open_all(connection: StoreConnection) -> None:
    """Makes the streams that are missing, and returns once all of them take writes."""

    async def until_open(config: dict[str, Any]) -> None:
        while True:
            with suppress(StoreAway):
                return await open_stream(connection, config)
            await rest(_RETRY_S)

    await asyncio.gather(*map(until_open, stream_configs()))
