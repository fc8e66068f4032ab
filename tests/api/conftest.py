import pytest
import uvloop

from tests.api.rig import Rig


def pytest_asyncio_loop_factories(config, item):
    """Schedulers run on it, and its transports differ from asyncio's."""
    return {"uvloop": uvloop.new_event_loop}


@pytest.fixture
async def rig():
    rig = Rig()
    yield rig
    await rig.close()


@pytest.fixture
async def site(rig):
    return await rig.start()
