"""A later try says only how much time is left, which its caller must not be blamed for."""

import asyncio
import time

import httpx2
import pytest

from lanternfall.client import AsyncResumingTransport
from lanternfall.protocol.reply import EngineFailure, Refusal
from tests.api.rig import completion, set_clients_clock
from tests.api.test_front import PATIENT

pytestmark = pytest.mark.virtual_time
TOO_SHORT = EngineFailure(400, "deadline_too_short", "It needs longer.", "X-Deadline-Ms")


@pytest.mark.parametrize(("lost_s", "code"), [(1, "deadline_too_short"), (9, "deadline_exceeded")])
async def test_a_deadline_that_an_outage_used_up_is_not_called_too_short(rig, monkeypatch, lost_s, code):
    set_clients_clock(monkeypatch, time.monotonic)
    first, second = await rig.start("a"), await rig.start("b")
    later, refuse = asyncio.get_running_loop().call_later, first.api_server.streams.refused
    first.core.submit = lambda request: later(lost_s, refuse, request, Refusal.NO_PODS)
    second.core.submit = lambda request: second.api_server.streams.failed(request, TOO_SHORT)
    transport = AsyncResumingTransport([first.url, second.url], PATIENT, rig.http._transport)
    async with httpx2.AsyncClient(transport=transport, timeout=30) as http:
        headers = {"Authorization": "Bearer ada", "X-Deadline-Ms": "12000"}
        response = await http.post(f"{first.url}/v1/completions", json=completion(), headers=headers)
    assert response.json()["error"]["code"] == code
