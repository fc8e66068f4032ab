"""A kind of engine is added by adding one file."""

import asyncio
import shutil
from pathlib import Path

import pytest

from lanternfall.config.errors import InputError
from lanternfall.engine import backends
from lanternfall_lab.fuzz.api.world import engine_url
from tests.engine.vllm.test_deployments import ask, world_of


def test_a_new_file_is_a_backend_whose_streams_survive_their_engine(tmp_path, monkeypatch):
    async def story(world):
        asking = asyncio.create_task(ask(world, [1, 2, 3], 200))
        await asyncio.sleep(1)
        (first,) = [engine for engine in world.engines if engine.replies]
        first.breaks_after, first.dies_as_it_breaks = 150, True
        return await asking, [call for engine in world.engines for call in engine.calls]

    shutil.copy(Path(__file__).with_name("toy_backend.py"), tmp_path / "toy.py")
    monkeypatch.setattr(backends, "__path__", [*backends.__path__, str(tmp_path)])
    heard, calls = world_of(*[f"{engine_url(number)}?backend=toy" for number in range(2)]).run(story)
    assert heard.is_exact and heard.cached_tokens is None
    assert len(calls) == 2 and not any("return_token_ids" in call for call in calls)  # vLLM's would have it.


def test_an_unknown_backend_is_refused_with_the_names_of_those_there_are():
    with pytest.raises(InputError, match="must be one of vllm"):
        backends.backend_for("http://a:1?backend=os.path")
