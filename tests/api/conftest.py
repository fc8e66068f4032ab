import asyncio
from contextlib import nullcontext

import pytest
import uvloop

from tests.api.rig import Rig
from tests.api.virtual_time import VirtualTimeLoop, transport_over_pipes


def pytest_asyncio_loop_factories(config, item):
    """Schedulers run on uvloop, and its transports differ from asyncio's."""
    if item.get_closest_marker("virtual_time") and not item.get_closest_marker("real_time"):
        return {"virtual": VirtualTimeLoop}
    return {"uvloop": uvloop.new_event_loop}


@pytest.fixture
async def rig(monkeypatch):
    monkeypatch.setattr("lanternfall.records.marking.MARK_EVERY_S", 0.1)  # So that verdicts come sooner.
    is_virtual = isinstance(loop := asyncio.get_running_loop(), VirtualTimeLoop)
    with loop.standing_in_for_the_machine() if is_virtual else nullcontext():
        rig = Rig(transport_over_pipes() if is_virtual else None)
        yield rig
        await rig.close()


@pytest.fixture
async def site(rig):
    return await rig.start()
