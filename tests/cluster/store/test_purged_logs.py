"""A log whose oldest messages are purged to make room does not pass for a damaged one."""

import asyncio
import json
import os
import signal

import pytest

from lanternfall.cluster.store import disk
from lanternfall.runtime.store import StoreAway, open_stream
from tests.cluster.store import test_last_copies
from tests.cluster.store.test_store import patiently

store = test_last_copies.store
MAX_BYTES, MESSAGE_BYTES = 16 * 2**20, 2**16
TEMPORARILY_UNAVAILABLE = 10008


@pytest.mark.live
async def test_no_node_takes_a_purge_down_to_half_for_a_loss_though_one_has_missed_it(store):
    async def ask(subject: str, body: bytes) -> dict:
        """The node that is frozen may have led the whole store, which then holds an election."""
        answer = await connection.ask(subject, body)
        if answer.get("error", {}).get("err_code") == TEMPORARILY_UNAVAILABLE:
            raise StoreAway
        return answer

    async def fill_and_purge() -> None:
        for _ in range(MAX_BYTES // MESSAGE_BYTES):
            if "error" in await patiently(ask, "log.0", os.urandom(MESSAGE_BYTES)):
                break
        state = (await patiently(ask, "$JS.API.STREAM.INFO.log", b""))["state"]
        kept = MAX_BYTES // 2 // (state["bytes"] // state["messages"]) + 1
        assert state["messages"] > 1.5 * kept
        purge = json.dumps({"seq": state["last_seq"] + 1 - kept}).encode()
        assert "error" not in await patiently(ask, "$JS.API.STREAM.PURGE.log", purge)
        await asyncio.sleep(3)  # Keepers look every second, and compare notes every two.

    config = {
        "name": "log",
        "subjects": ["log.*"],
        "max_bytes": MAX_BYTES,
        "discard": "new",
        "allow_direct": True,
    }
    async with store.at(0) as connection:
        # A new stream needs every node's vote in one election, and each that fails takes 4 to 9 s.
        await patiently(open_stream, connection, config, within_s=180)
        await fill_and_purge()
        laggard = 1 if await store.leader_of_log() == 2 else 2
        await store.freeze(laggard)
        await fill_and_purge()
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        pass
    store.until_all_hold([])
    for node, name in enumerate(store.names):
        assert "node stops" not in (store.cluster.state / "logs" / f"{name}.nats.log").read_text()
        assert "is damaged" not in store.log_of(node) and not disk.leftovers(store.disks[node])
