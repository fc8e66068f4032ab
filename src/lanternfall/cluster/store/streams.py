"""The streams that every store has.

A new stream needs every node, so all are made when the store is founded, or at the first start of a release that
adds one. A log begins at its smallest size, since a store starts before any fleet is published, and its writers
enlarge it.
"""

import asyncio
from typing import Any

from lanternfall.cluster.tenants.table import TENANTS_TABLE
from lanternfall.records import jetstream
from lanternfall.runtime.node import CONTROL_TABLE, MEMBERS_TABLE
from lanternfall.runtime.store import StoreConnection, open_stream, table_config
from lanternfall.runtime.store_connection import until_answered


def stream_configs() -> list[dict[str, Any]]:
    return [
        table_config(CONTROL_TABLE),
        table_config(MEMBERS_TABLE),
        table_config(TENANTS_TABLE),
        *jetstream.stream_configs(),
    ]


async def open_all(connection: StoreConnection) -> None:
    """Makes the streams that are missing, and returns once all of them take writes."""
    await asyncio.gather(*(until_answered(open_stream, connection, config) for config in stream_configs()))
