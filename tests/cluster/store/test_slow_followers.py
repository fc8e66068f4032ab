"""A node whose disk falls far behind leaves its peers until it has caught up, and does not grow without limit."""

import asyncio
import signal
from unittest.mock import AsyncMock, MagicMock, Mock

import psutil
import pytest

from lanternfall.cluster.manifest import read_manifest
from lanternfall.cluster.store import backlog
from lanternfall.cluster.store.server import KEEPER_USER
from lanternfall.runtime.store import StoreConnection
from tests.cluster.live import eventually, named, small_fleet
from tests.cluster.store.test_last_copies import Store
from tests.cluster.store.test_store import patiently

LARGE = backlog.MAX_SERVER_BYTES + 1
# The server's size, its unwritten entries at each look, and for how many of those looks it is cut off.
LOOKS = {
    "a small server": (1, [5000, 5000], 0),
    "one that is large for another reason": (LARGE, [3, 50, 0], 0),
    "a burst at such a server": (LARGE, [3, 5000, 300, 0], 0),
    "a backlog, until all of it is written": (LARGE, [5000, 300, 1, 0, 3], 3),
}


@pytest.mark.parametrize(("size_bytes", "entries", "cuts"), LOOKS.values(), ids=LOOKS)
async def test_when_a_node_is_cut_off(size_bytes, entries, cuts, monkeypatch):
    monkeypatch.setattr(backlog, "psutil", Mock())
    backlog.psutil.Process().memory_info().rss = size_bytes
    monkeypatch.setattr(backlog, "os", Mock())
    monkeypatch.setattr(backlog, "_unwritten_entries", AsyncMock(side_effect=entries))
    monkeypatch.setattr(backlog, "rest", AsyncMock(side_effect=[*entries, asyncio.CancelledError]))
    with pytest.raises(asyncio.CancelledError):
        await backlog.keep_bounded(MagicMock(), 0)
    assert backlog.os.kill.call_count == cuts


@pytest.mark.live
async def test_the_server_shows_its_backlog_and_rejoins_after_a_cut(start_cluster):
    store = Store(cluster := start_cluster(small_fleet(regions=1)))
    await store.append(range(1))
    store.until_all_hold(range(1))
    addresses, secret = read_manifest(cluster.path).stores, (cluster.state / "secret").read_bytes()
    async with (connection := StoreConnection(addresses[2:], secret, 3, user=KEEPER_USER)).kept():
        question = b'{"all": true}'
        reply = await patiently(
            lambda: connection.ask(f"$SYS.REQ.SERVER.{connection.client.server_id}.IPQUEUESZ", question)
        )
    assert any(name.endswith("appendEntry") and "pending" in queue for name, queue in reply["data"].items())
    reader, writer = await asyncio.open_connection(*addresses[2].split(":"))
    writer.write(b"CONNECT {}\r\nPING\r\n")  # With such a user, some versions of NATS let anyone else in.
    assert b"Authorization Violation" in await asyncio.wait_for(reader.read(), 60)
    writer.close()
    server = psutil.Process(named(cluster, store.names[2]).pid)
    (pacer,) = (each for each in server.children() if "pacer.py" in " ".join(each.cmdline()))
    pacer.send_signal(signal.SIGUSR1)
    log = cluster.state / "logs" / f"{store.names[2]}.nats.log"
    eventually(lambda: "leaves its peers" in log.read_text(), within_s=60)
    await store.append(range(1, 3))
    store.until_all_hold(range(3))
