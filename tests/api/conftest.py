import pytest
import uvloop

from tests.api.rig import Rig


def pytest_asyncio_loop_factories(config, item):
    """Schedulers run on it, and its transports differ from asyncio's."""
    return {"uvloop": uvloop.new_event_loop}


@pytest.fixture
async def rig(monkeypatch):
    monkeypatch.setattr("lanternfall.records.marking.MARK_EVERY_S", 0.1)  # So that verdicts come sooner.
    rig = Rig()
    yield rig
    await rig.close()


@pytest.fixture
async def site(rig):
    return await rig.start()
