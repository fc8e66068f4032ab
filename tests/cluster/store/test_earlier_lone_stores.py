"""A store of one node that an earlier release runs has no pacer."""

import pytest

from lanternfall.runtime.store import RelayedConnection, Table
from tests.cluster.store.archive.conftest import start_rig as start_rig
from tests.cluster.store.test_store import patiently


@pytest.mark.live
async def test_a_far_node_reaches_it_directly(start_rig):
    direct = (await start_rig("earlier")).connection
    direct.replicas = 1
    far = RelayedConnection(direct, {direct._address: direct._address}, b"no pacer\r\n", b"secret", None)
    async with far.kept():
        assert await patiently(Table(far, "control").put, "key", b"")
