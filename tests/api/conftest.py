import pytest
import uvloop

from lanternfall.api.request_log import writer
from tests.api.rig import Rig


def pytest_asyncio_loop_factories(config, item):
    """Schedulers run on it, and its transports differ from asyncio's."""
    return {"uvloop": uvloop.new_event_loop}


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    monkeypatch.setattr(writer, "fleet_schedulers", lambda node: set())  # The rig's have other names.
    rig = Rig(tmp_path)
    yield rig
    await rig.close()


@pytest.fixture
async def site(rig):
    return await rig.start()
