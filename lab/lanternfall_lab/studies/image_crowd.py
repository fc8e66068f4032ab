"""Measures one tenant's gaps between tokens while other tenants keep sending chats of 31 MB to the same pod.

    python -m lanternfall_lab.studies.image_crowd [--clients 6] [--tenants 6] [--seconds 30] [--front]

The stand-in for the engine throws an image's bytes away as they arrive, so every pause is the product's own.
"""

import asyncio
import http.client
import json
import os
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from itertools import pairwise
from multiprocessing import Process
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
import typer
from aiohttp import web
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.objectives import Objectives
from lanternfall.config.tenants import Tenant, key_digest
from lanternfall_lab.emulation.fake_images import data_url, picture
from lanternfall_lab.emulation.fake_vllm import FakeVllm
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.large_images import body_of, longest_wait_s
from lanternfall_lab.studies.peers.processes import HOST, await_reply, free_port, running
from lanternfall_lab.studies.peers.stands import one_region

_CHAT = "/v1/chat/completions"
_STREAMS = 24  # With so many, a pod sends their tokens only every 200 ms.
_END_BYTES = 4096


class _BlindVllm(FakeVllm):
    async def body_of(self, http: web.Request) -> Any:
        if (http.content_length or 0) < 2**22:
            return await http.json()
        head, tail = await http.content.readexactly(_END_BYTES), b""
        async for piece in http.content.iter_any():
            tail = (tail + piece[-_END_BYTES:])[-_END_BYTES:]
        return json.loads(
            head[: head.index(b"data:")] + data_url(picture(0)).encode() + tail[tail.index(b'"') :]
        )


def _run_engine(port: int) -> None:
    async def serve() -> None:
        engine = _BlindVllm()
        engine.prompt_token_s, engine.token_s = 0.0002, 0.03
        await engine.start(port)
        await asyncio.Future()

    asyncio.run(serve())


def _post(url: str, body: bytes, key: str) -> http.client.HTTPResponse:
    connection = http.client.HTTPConnection(url.removeprefix("http://"))
    connection.request("POST", _CHAT, body, {"Authorization": f"Bearer {key}", "Connection": "close"})
    return connection.getresponse()


def _gaps_s(url: str, until_s: float) -> list[float]:
    asked = {"messages": [{"role": "user", "content": "Count."}], "max_tokens": 500, "stream": True}
    gaps_s = []
    while time.monotonic() < until_s:
        response = _post(url, json.dumps(asked | {"ignore_eos": True}).encode(), "quiet")
        assert response.status == 200, response.read()
        times_s = [time.monotonic() for line in response if b'"content"' in line and b'"role"' not in line]
        gaps_s += [later - earlier for earlier, later in pairwise(times_s) if later - earlier > 0.01]
    return gaps_s


def _upload(url: str, body: bytes, key: str, until_s: float) -> Counter[int]:
    os.nice(19)  # Real clients have cores of their own.
    statuses = Counter[int]()
    while time.monotonic() < until_s:
        response = _post(url, body, key)
        statuses[500 if response.status == 200 and b'"error":{' in response.read() else response.status] += 1
        time.sleep(response.status != 200)
    return statuses


def main(clients: int = 6, tenants: int = 6, seconds: float = 30, front: bool = False) -> None:
    names, port = ["quiet", *[f"loud-{number}" for number in range(tenants)]], free_port()
    fleet = one_region(0, 1, Profile(), schedulers=1)
    fleet = replace(
        fleet,
        regions=(replace(fleet.regions[0], engines=(f"http://{HOST}:{port}",)),),
        inputs=("text", "image"),
        objectives=Objectives(ttft_base_ms=10_000),
        tenants=tuple(Tenant(name=name, key_sha256=(key_digest(name.encode()),)) for name in names),
    )
    body = body_of(_CHAT, data_url(picture(0, 2800)))
    Process(target=_run_engine, args=(port,), daemon=True).start()
    with (
        TemporaryDirectory() as folder,
        Cluster.start(fleet, Path(folder) / "state") as cluster,
        ProcessPoolExecutor(clients + 2) as processes,
        ThreadPoolExecutor(_STREAMS) as threads,
        ExitStack() as stack,
    ):
        url, stop = cluster.nodes("scheduler")[0].url, Path(folder) / "stop"
        if front:
            command = [sys.executable, "-m", "lanternfall", "front", url, f"--port={(port := free_port())}"]
            stack.enter_context(running(command, Path(folder) / "log", {}))
            url = f"http://{HOST}:{port}"
        await_reply(url, "quiet", fleet.model, Path(folder) / "log")
        until_s = time.monotonic() + seconds
        waits = [processes.submit(longest_wait_s, to, stop) for to in (url, cluster.nodes("decode")[0].url)]
        streams = [threads.submit(_gaps_s, url, until_s) for _ in range(_STREAMS)]
        uploads = [
            processes.submit(_upload, url, body, names[1 + n % tenants], until_s) for n in range(clients)
        ]
        try:
            gaps_ms = 1000 * np.concatenate([each.result() for each in streams])
            statuses = sum([each.result() for each in uploads], Counter[int]())
        finally:
            stop.touch()
        scheduler_ms, pod_ms = (1000 * each.result() for each in waits)
    p50, p99, most = np.percentile(gaps_ms, [50, 99, 100])
    print(
        f"{len(gaps_ms)} gaps: p50 {p50:.0f} ms, p99 {p99:.0f}, longest {most:.0f}.",
        f"Longest wait: {'front' if front else 'scheduler'} {scheduler_ms:.0f}, pod {pod_ms:.0f}.",
        f"Uploads: {dict(statuses)}",
    )


if __name__ == "__main__":
    typer.run(main)
