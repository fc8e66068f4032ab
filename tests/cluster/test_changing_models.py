"""A model is replaced under `up`, by the steps in docs/models.md."""

import asyncio
import json
import subprocess
from contextlib import AsyncExitStack

import httpx2
import pytest

from lanternfall_lab.emulation.fake_vllm import FakeVllm
from tests.cluster.test_without_the_lab import lanternfall, run

FLEET = """
name = "changing"
controllers = 0
stores = 1
objectives = {{ tpot_ms = 500, ttft_base_ms = 20000 }}
regions = [{{ name = "here", cloud = "own", prefill_pods = 0, decode_pods = 2, schedulers = 1, engines = {urls} }}]
{models}
"""


@pytest.mark.live
async def test_a_new_version_takes_over_a_name_while_a_stream_of_the_old_one_runs(tmp_path):
    def write(models: str) -> None:
        (tmp_path / "fleet.toml").write_text(FLEET.format(urls=urls, models=models))

    async def publish(models: str, status: int = 0) -> str:
        write(models)
        result = await asyncio.to_thread(run, tmp_path, "publish", "--fleet=fleet.toml")
        assert result.returncode == status, result.stderr
        return result.stderr

    async def answer_from(model: str, name: str) -> list[int]:
        """Asks for that name until that model answers."""
        async with asyncio.timeout(120):
            while (answer := (await http.post(url, json=body | {"model": name})).json()).get(
                "model"
            ) != model:
                await asyncio.sleep(0.2)
        return answer["choices"][0]["token_ids"]

    body = {"prompt": [5, 6, 7], "max_tokens": 5, "temperature": 0, "return_token_ids": True}
    async with AsyncExitStack() as stack:
        old, new = FakeVllm(), FakeVllm()
        new.is_dead = True
        urls = [await old.start(), await new.start()]
        for engine in (old, new):
            stack.push_async_callback(engine.runner.cleanup)
        write('model = "chat"')
        up = await asyncio.create_subprocess_exec(
            *lanternfall("up", "--fleet=fleet.toml"), cwd=tmp_path, stdout=subprocess.PIPE
        )
        stack.push_async_callback(up.communicate)
        stack.callback(up.terminate)
        assert await up.stdout.readline(), "it exited"
        manifest = json.loads((tmp_path / ".lanternfall/cluster.json").read_text())
        url = (
            next(node["url"] for node in manifest["nodes"] if node["role"] == "scheduler") + "/v1/completions"
        )
        headers = {"Authorization": f"Bearer {manifest['api_key']}"}
        http = await stack.enter_async_context(
            httpx2.AsyncClient(headers=headers, timeout=120, trust_env=False)
        )
        assert await answer_from("chat", "chat") == old.replies[-1]
        assert "the model chat" in await publish('model = "chat"\nrevision = "2"', status=2)

        old.token_s = 0.1
        long = body | {"model": "chat", "max_tokens": 3000, "ignore_eos": True, "stream": True}
        stream = await stack.enter_async_context(http.stream("POST", url, json=long))
        reading = asyncio.create_task(stream.aread())
        await publish('model = "chat"\nmodels = [{ name = "chat-2" }]')
        new.served_name, new.weights, new.is_dead = "chat-2", 1, False
        assert await answer_from("chat-2", "chat-2") == new.replies[-1]
        assert "last of its kind" in (await asyncio.to_thread(run, tmp_path, "drain", "here-pod-1")).stderr
        await publish('model = "chat-2"\naliases.chat = { chat-2 = 1 }')
        assert await answer_from("chat-2", "chat") == new.replies[-1]

        old.token_s = 0
        *events, done = [line[6:] for line in (await reading).splitlines() if line.startswith(b"data: ")]
        tokens = [
            token for event in events for token in json.loads(event)["choices"][0].get("token_ids") or ()
        ]
        assert (tokens, done) == (old.replies[-1], b"[DONE]")
