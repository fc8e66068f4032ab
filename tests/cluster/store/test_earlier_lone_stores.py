"""A store of one node that an earlier release runs has no pacer."""

import pytest

from lanternfall.cluster.local.layout import LOOPBACK, FreePorts
from lanternfall.runtime.relays import Relays
from lanternfall.runtime.store import StoreConnection, Table
from tests.cluster.store.archive.conftest import start_rig as start_rig
from tests.cluster.store.test_store import patiently


@pytest.mark.live
async def test_a_far_node_reaches_it_directly(start_rig):
    direct = (await start_rig("earlier")).connection
    ports = FreePorts(LOOPBACK)
    relays = Relays({direct._address: f"{LOOPBACK}:{ports.take()}"}, 0)
    far = StoreConnection([direct._address], b"", 1, relays=relays)
    far._password = direct._password
    async with far.kept():
        assert await patiently(Table(far, "control").put, "key", b"")
