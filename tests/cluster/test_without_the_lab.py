"""The product as it is deployed: the lab, matplotlib and HiGHS cannot be imported, and add no entry points."""

import asyncio
import json
import os
import re
import socket
import subprocess
import sys
import tomllib
from contextlib import AsyncExitStack
from itertools import permutations
from pathlib import Path

import aiohttp
import pytest

from lanternfall_lab.emulation.fake_vllm import FakeVllm, reply_to
from tests.cluster.bare import hold_ports

ALONE = """
import importlib.metadata, sys
sys.modules.update(dict.fromkeys({hidden}))  # None there makes the import fail.
importlib.metadata.entry_points = lambda group: []
from lanternfall.cli.main import main
main()
"""
FLEET = """
name = "alone"
model = "base"
controllers = 0
stores = 1
objectives = {{ tpot_ms = 500, ttft_base_ms = 20000 }}
regions = [{{ name = "here", cloud = "own", prefill_pods = 0, decode_pods = 1, engines = ["{engine}"] }}]
"""


def lanternfall(*arguments: str, without: str = "") -> list[str]:
    hidden = ["lanternfall_lab", "matplotlib", "highspy", without]
    return [sys.executable, "-c", ALONE.format(hidden=hidden), *arguments]


def run(folder: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(lanternfall(*arguments), cwd=folder, capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize(
    "command", ["sim --workload peak", "up", "up --policy no-positions", "up --sizer threshold"]
)
def test_what_needs_the_lab_says_so_in_one_line(command, tmp_path):
    result = run(tmp_path, *command.split())
    assert (result.returncode, result.stderr.count("\n")) == (2, 1)
    assert "needs the package lanternfall-lab" in result.stderr
    assert ("`lanternfall up --engine http://" in result.stderr) == (command == "up")


def test_up_refuses_a_port_that_is_taken_before_it_times_an_engine(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        result = run(tmp_path, "up", f"--engine=http://127.0.0.1:{port}", f"--port={port}")
    assert (result.returncode, result.stderr.count("\n")) == (2, 1)
    assert f"cannot listen on 127.0.0.1:{port}" in result.stderr


def test_a_node_cannot_be_given_a_planted_bug_even_where_the_lab_is_installed(tmp_path):
    arguments = ["node", "scheduler", "--store=a:1", "--region=here", "--policy=no-positions"]
    command = [sys.executable, "-m", "lanternfall", *arguments]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert result.returncode == 2
    assert "No such option" in result.stderr


def test_up_says_which_native_module_is_missing(tmp_path):
    (tmp_path / "fleet.toml").write_text(FLEET.format(engine="http://127.0.0.1:1"))
    command = lanternfall(
        "up", "--fleet=fleet.toml", "--until-stdin-closes", without="lanternfall.native._sieve"
    )
    env = os.environ | {"LANTERNFALL_PURE": ""}
    result = subprocess.run(
        command, cwd=tmp_path, env=env, input="", capture_output=True, text=True, timeout=120
    )
    assert re.search(r"native modules are missing \(.*sieve", result.stderr)


def test_it_tells_its_version(tmp_path):
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())
    assert run(tmp_path, "--version").stdout == f"lanternfall {project['project']['version']}\n"


@pytest.mark.live
async def test_two_machines_are_two_regions_that_dial_each_other_directly(tmp_path):
    engine, ports = FakeVllm(), hold_ports(range(60))
    size = {"cloud": "own", "prefill_pods": 0}
    regions = [size | {"name": "near", "decode_pods": 0}]
    regions += [size | {"name": "far", "decode_pods": 1, "engines": [await engine.start()]}]
    links = [{"from": a, "to": b, "rtt_ms": 1, "reserved_gbps": 5} for a, b in permutations(("near", "far"))]
    fleet = tomllib.loads(FLEET.format(engine="")) | {"regions": regions, "links": links, "stores": 3}
    (tmp_path / "fleet.json").write_text(json.dumps(fleet))
    (tmp_path / "secret").write_text("a secret for two machines")
    up = (
        "up",
        "--fleet=fleet.json",
        "--machines=127.0.0.1,127.0.0.1",
        "--secret-file=secret",
        f"--base-port={ports}",
    )

    async def start(*command: str) -> asyncio.subprocess.Process:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        process = await asyncio.create_subprocess_exec(
            *command, "--until-stdin-closes", cwd=tmp_path, **pipes
        )
        stack.push_async_callback(process.communicate)
        stack.callback(process.stdin.close)
        return process

    async with AsyncExitStack() as stack:
        stack.push_async_callback(engine.runner.cleanup)
        machines = [await start(*lanternfall(*up, f"--machine={n}", f"--state={n}")) for n in range(2)]
        assert all([await each.stdout.readline() for each in machines])
        manifest = json.loads((tmp_path / "0/cluster.json").read_text())
        assert not [node for node in manifest["nodes"] if node["name"].startswith("wire-")]
        url = next(node["url"] for node in manifest["nodes"] if node["name"] == "near-scheduler-0")
        body = {"model": "base", "prompt": [5, 6, 7], "max_tokens": 12, "temperature": 0}
        async with (
            aiohttp.ClientSession(headers={"Authorization": f"Bearer {manifest['api_key']}"}) as session,
            session.post(f"{url}/v1/completions", json=body | {"return_token_ids": True}) as response,
        ):
            assert (await response.json())["choices"][0]["token_ids"] == reply_to(body)

        machines[1].stdin.close()
        await machines[1].wait()
        with_the_lab = await start(sys.executable, "-m", "lanternfall", *up, "--machine=1", "--state=1")
        assert b"install the lab on both" in await with_the_lab.stderr.read()


@pytest.mark.live
async def test_it_serves_from_a_running_engine_and_then_from_one_that_replaces_it(tmp_path):
    async def start(*arguments: str) -> None:
        process = await asyncio.create_subprocess_exec(
            *lanternfall(*arguments), cwd=tmp_path, stdout=subprocess.PIPE
        )
        stack.push_async_callback(process.communicate)
        stack.callback(process.terminate)
        assert await process.stdout.readline(), "it exited"

    async def operate(*arguments: str) -> dict:
        result = await asyncio.to_thread(run, tmp_path, *arguments, "--json")
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    async def serves_from(engine: FakeVllm) -> bool:
        body = {"model": "base", "prompt": [5, 6, 7], "max_tokens": 12, "temperature": 0}
        url = next(node["url"] for node in manifest["nodes"] if node["role"] == "scheduler")
        async with (
            aiohttp.ClientSession(headers={"Authorization": f"Bearer {manifest['api_key']}"}) as session,
            session.post(f"{url}/v1/completions", json=body | {"return_token_ids": True}) as response,
        ):
            return (await response.json())["choices"][0]["token_ids"] == reply_to(body) and bool(engine.calls)

    async with AsyncExitStack() as stack:
        first, second = FakeVllm(), FakeVllm()
        first.first_scoring_s = 7.0  # Longer than a scheduler holds a request for want of a pod.
        urls = [await first.start(), await second.start()]
        stack.push_async_callback(first.runner.cleanup)
        stack.push_async_callback(second.runner.cleanup)
        (tmp_path / "fleet.toml").write_text(FLEET.format(engine=urls[0]))
        await start("up", "--fleet=fleet.toml")
        manifest = json.loads((tmp_path / ".lanternfall/cluster.json").read_text())
        assert await serves_from(first)
        assert (await operate("status"))["down"] == []

        await start(
            "node", "decode", "--region=here", f"--store={manifest['stores'][0]}", f"--engine={urls[1]}"
        )
        assert (await operate("drain", "here-pod-0", "--force"))["outcome"] == "stopped"
        assert await serves_from(second)
