"""The streams that every store has.

A new stream needs every node, so all are made when the store is founded, or at the first start of a release that
adds one. A log begins at its smallest size, since a store starts before any fleet is published, and its writers
enlarge it.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from lanternfall.cluster.tenants.table import TENANTS_TABLE
from lanternfall.records import jetstream
from lanternfall.runtime.node import CONTROL_TABLE, MEMBERS_TABLE
from lanternfall.runtime.store import StoreConnection, open_stream, table_config
from lanternfall.runtime.store_connection import until_answered

_LATE_S = 30.0


def stream_configs() -> list[dict[str, Any]]:
    return [
        table_config(CONTROL_TABLE),
        table_config(MEMBERS_TABLE),
        table_config(TENANTS_TABLE),
        *jetstream.stream_configs(),
    ]


async def open_all(connection: StoreConnection, on_late: Callable[[str], None] = lambda name: None) -> None:
    """Makes the streams that are missing, and returns once all of them take writes."""

    async def open_one(config: dict[str, Any]) -> None:
        while True:
            with suppress(TimeoutError):
                return await asyncio.wait_for(until_answered(open_stream, connection, config), _LATE_S)
            on_late(config["name"])

    await asyncio.gather(*map(open_one, stream_configs()))
