"""Which replica runs an agent for which engine. `tests/kubernetes` runs the agents themselves."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from lanternfall.cli.main import app
from lanternfall.cluster.discovery import HAND_OVER_S, Agents, Engine, Launcher
from lanternfall.cluster.manifest import Discovery
from lanternfall.config.engines import shared_name_in
from lanternfall.config.errors import InputError
from lanternfall.config.loader import load_fleet, problems
from lanternfall.protocol.node import POD_ROLES
from lanternfall_lab.emulation.fake_vllm import FakeVllm
from tests.api.rig import eventually


def pod(name: str, is_ready: bool = True) -> dict:
    status = {"podIP": "127.0.0.1", "conditions": [{"type": "Ready", "status": str(is_ready)}]}
    return {"metadata": {"name": name, "uid": name}, "status": status}


class Replica:
    def __init__(self, name: str) -> None:
        self.agents = Agents(name, self._keep_agent)
        self.serving: set[str] = set()

    async def _keep_agent(self, engine: Engine) -> None:
        self.serving.add(engine.pod)
        try:
            await asyncio.Future()
        finally:
            self.serving.remove(engine.pod)

    async def sees(self, pods: list[dict], replicas: str = "", now_s: float = 0) -> set[str]:
        self.agents.update(pods, map(pod, replicas), now_s)
        await asyncio.sleep(0)
        return set(self.serving)


async def test_an_engine_has_an_agent_from_when_it_is_ready_until_it_goes():
    replica = Replica("a")
    assert await replica.sees([pod("x"), pod("y", is_ready=False)]) == {"x"}
    assert await replica.sees([pod("x", is_ready=False), pod("y")], now_s=1000) == {"x", "y"}
    assert await replica.sees([pod("y")], now_s=1000) == {"y"}
    await replica.agents.aclose()
    assert not replica.serving


async def test_replicas_divide_the_engines_and_leave_none_without_an_agent():
    names = {f"engine-{number}" for number in range(20)}
    pods, a, b = [pod(name) for name in names], Replica("a"), Replica("b")
    assert (await a.sees(pods, "a"), await b.sees(pods, "a")) == (names, set())
    taken = await b.sees(pods, "ab", 1)
    assert set() < taken < names
    assert await a.sees(pods, "ab", HAND_OVER_S - 1) == names
    assert await a.sees(pods, "ab", HAND_OVER_S + 1) == names - taken
    assert await a.sees(pods, "a", HAND_OVER_S + 2) == names


async def test_each_data_parallel_rank_gets_an_agent(tmp_path, monkeypatch):
    async def run_agent(_, name, url):
        agents[name] = shared_name_in(url)
        await asyncio.Future()

    monkeypatch.setattr(Launcher, "_run_agent", run_agent)
    agents, engine = {}, FakeVllm()
    engine.ranks = 2
    launcher = Launcher("a", await engine.start(), tmp_path, ())
    keeping = asyncio.create_task(launcher.keep_agent(Engine("x", "uid", "127.0.0.1")))
    await eventually(lambda: len(agents) == 2)
    keeping.cancel()
    await asyncio.gather(keeping, engine.runner.cleanup(), return_exceptions=True)
    assert sorted(agents.values()) == ["uid 0", "uid 1"]


def test_a_fleet_that_discovers_its_engines_has_no_controller():
    fleet = replace(load_fleet("laptop"), discovers_engines=True)
    assert "`discovers_engines` needs `controllers = 0`" in next(problems(fleet))
    assert fleet.has_real_engines and not list(problems(replace(fleet, controllers=0)))


def test_status_awaits_no_pod_by_name_where_engines_are_discovered():
    fleet = replace(load_fleet("laptop"), discovers_engines=True, controllers=0)
    nodes = Discovery(Mock(stores=[], secret=b"s"), Mock())._manifest(fleet).nodes
    assert nodes and not {node.role for node in nodes} & set(POD_ROLES)


@pytest.mark.parametrize(
    ("option", "complaint"),
    [
        ("--selector=app in (a)", "--selector must be KEY=VALUE"),
        ("--engine=http://127.0.0.1:1", "--engine must start with http://{host}"),
        ("--region=west", "has no table for west"),
    ],
)
def test_a_bad_option_is_named(tmp_path, option, complaint):
    (places := tmp_path / "places.toml").write_text('[east]\nserver = "http://127.0.0.1:1"')
    (secret := tmp_path / "secret").write_text("s" * 64)
    good = "--selector=app=a", "--region=east", "--store=127.0.0.1:1", f"--secret-file={secret}"
    error = CliRunner().invoke(app, ["discover", *good, f"--kubernetes={places}", option]).exception
    assert isinstance(error, InputError) and complaint in str(error)
