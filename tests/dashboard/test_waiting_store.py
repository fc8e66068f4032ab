"""What an operator is told when no store node serves."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from lanternfall.cluster import manifest
from lanternfall.config.errors import InputError, NotDone
from lanternfall.dashboard import poller

WAITING = SimpleNamespace(server_name="", explanation="waits for its peers")


@pytest.mark.parametrize(
    ("status", "error", "words"),
    [(WAITING, NotDone, ":1 waits for its peers$"), (None, InputError, "this secret")],
)
async def test_a_store_that_waits_is_not_taken_for_one_with_another_secret(status, error, words, monkeypatch):
    monkeypatch.setattr(poller, "ask_status", AsyncMock(side_effect=[status, None]))
    monkeypatch.setattr(manifest, "_AWAIT_STORE_S", 0.1)
    with pytest.raises(error, match=words):
        async with poller.open_poller(manifest.StoreAccess(["127.0.0.1:1", "127.0.0.1:2"], b"s" * 32, None)):
            pass
