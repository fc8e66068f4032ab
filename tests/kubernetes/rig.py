"""A cluster of three nodes with the chart in it, and a stock client that keeps asking it for replies."""

import asyncio
import json
import os
import ssl
import time
from base64 import b64decode
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from random import choice, randrange

import aiohttp
import httpx2
import openai

from lanternfall_lab.studies.peers.tiny_model import write_model
from tests.deploy.manifests import DEPLOY
from tests.kubernetes.control_plane import ControlPlane, control_plane
from tests.kubernetes.kubelet import Kubelet
from tests.real.servers import prompt_of

PROGRAMS = Path(os.environ.get("KUBERNETES_BIN", ".peers/kubernetes/bin")).absolute()
NAMESPACE = "serving"
_PROMPTS = ("Once upon a time", "The lantern fell", "A long way off")


async def until(condition: Callable[[], object], within_s: float = 600, every_s: float = 0.5) -> None:
    async with asyncio.timeout(within_s):
        while not condition():
            await asyncio.sleep(every_s)


def client_of(address: str, key: str, tls: ssl.SSLContext | None, **options) -> openai.AsyncOpenAI:
    url, http = f"{'https' if tls else 'http'}://{address}/v1", httpx2.AsyncClient(verify=tls or True)
    return openai.AsyncOpenAI(base_url=url, api_key=key, http_client=http, timeout=600, **options)


async def reply_of(address: str, key: str, model: str, prompt: str, tls: ssl.SSLContext | None = None) -> str:
    options = {"max_tokens": 200, "temperature": 0, "stream": True, "extra_body": {"ignore_eos": True}}
    async with client_of(address, key, tls, max_retries=0) as client:
        chunks = await client.completions.create(model=model, prompt=prompt, **options)
        return "".join([chunk.choices[0].text async for chunk in chunks])


class Site:
    def __init__(self, plane: ControlPlane, kubelet: Kubelet) -> None:
        self.plane, self.kubelet, self.ready = plane, kubelet, kubelet.ready
        self.key = ""
        self.tls: ssl.SSLContext | None = None
        self.completed = 0
        self._expected: dict[str, str] = {}

    async def helm(self, values: dict, *flags: str, chart: Path = DEPLOY / "helm") -> str:
        """Installs or upgrades. Returns the error, if there was one."""
        command = "upgrade", "--install", "test", str(chart), "--values=-", "--wait", *flags
        done = await asyncio.to_thread(self.plane.run, "helm", *command, stdin=values)
        return done.stderr if done.returncode else ""

    async def kubectl(self, *arguments: str, stdin: object = None) -> str:
        return await asyncio.to_thread(self.plane.kubectl, *arguments, stdin=stdin)

    async def lanternfall(self, *arguments: str) -> str:
        return await self.ready("scheduler")[0].exec("lanternfall", *arguments)

    async def ask(self, model: str, prompt: str = _PROMPTS[0], key: str = "") -> str:
        """Through the `api` Service, which gives each connection to any scheduler that is ready."""
        return await reply_of(
            f"{choice(self.ready('scheduler')).address}:8000", key or self.key, model, prompt, self.tls
        )

    async def learn_replies(self, engine: str, engine_key: str = "none") -> None:
        self._expected = {prompt: await reply_of(engine, engine_key, "tiny", prompt) for prompt in _PROMPTS}
        await self.learn_key()

    async def learn_key(self) -> None:
        """Also waits until every scheduler can serve."""
        self.key = dict(line.split("=") for line in (await self.lanternfall("keys")).split())["API_KEY"]
        if "LANTERNFALL_TLS" in str(self.ready("scheduler")[0].spec):
            certificate = b64decode(self.plane.get("secret", "lanternfall-tls")["data"]["tls.crt"])
            self.tls = ssl.create_default_context(cadata=certificate.decode())
            self.tls.check_hostname = False  # It names the Service, which is not routed here.
        scheme = "https" if self.tls else "http"
        async with asyncio.timeout(120), aiohttp.ClientSession() as session:
            for pod in self.ready("scheduler"):
                while not (
                    await session.get(f"{scheme}://{pod.address}:8000/health", ssl=self.tls or True)
                ).ok:
                    await asyncio.sleep(0.5)

    @asynccontextmanager
    async def under_load(self, step: str) -> AsyncIterator[None]:
        """Every request must get the reply that an engine gave alone, at its first try."""
        outcomes, enough, began_s = Counter(), asyncio.Event(), time.monotonic()

        async def keep_asking(prompt: str) -> None:
            while not enough.is_set():
                try:
                    outcomes[
                        "exact" if await self.ask("tiny", prompt) == self._expected[prompt] else "wrong"
                    ] += 1
                except openai.APIError as error:
                    outcomes[repr(error)] += 1
                await asyncio.sleep(1)

        async with asyncio.TaskGroup() as group:
            for prompt in _PROMPTS:
                group.create_task(keep_asking(prompt))
            yield
            enough.set()
        print(f"{step}: {time.monotonic() - began_s:.0f} s, {dict(outcomes)}", flush=True)
        self.completed += outcomes["exact"]
        assert outcomes.keys() == {"exact"}
        assert not self.kubelet.killed

    async def surge(self, is_over: Callable[[], bool]) -> None:
        """Six clients send long, new prompts, one after another."""

        async def keep_asking() -> None:
            address = f"{choice(self.ready('scheduler')).address}:8000"
            async with client_of(address, self.key, self.tls) as client:
                while not is_over():
                    prompt = prompt_of(randrange(2**32), 1000)
                    with suppress(openai.RateLimitError):
                        await client.completions.create(model="tiny", prompt=prompt, max_tokens=2)

        async with asyncio.timeout(400):
            await asyncio.gather(*(keep_asking() for _ in range(6)))

    async def until_status(self, condition: Callable[[str], bool]) -> None:
        async with asyncio.timeout(90):
            while not condition(await self.lanternfall("status", "--json")):
                await asyncio.sleep(1)

    async def until_all_are_billed(self) -> None:
        async with asyncio.timeout(180):
            while True:
                billed = sum(row["requests"] for row in json.loads(await self.lanternfall("usage", "--json")))
                if billed >= self.completed:
                    break
                await asyncio.sleep(5)
        assert billed == self.completed


def add_machine(plane: ControlPlane, name: str, gpus: int = 4, labels: dict | None = None) -> None:
    room = {"cpu": "32", "memory": "256Gi", "pods": "100", "nvidia.com/gpu": str(gpus)}
    status = {"capacity": room, "conditions": [{"type": "Ready", "status": "True"}]}
    labels = {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": "z"} | (labels or {})
    node = {
        "apiVersion": "v1",
        "kind": "Node",
        "metadata": {"name": name, "labels": labels},
        "status": status,
    }
    plane.kubectl("create", "--filename=-", stdin=node)
    plane.kubectl("taint", "node", name, "node.kubernetes.io/not-ready-")


def _namespace_and_disks(own: str) -> dict:
    labels = {"pod-security.kubernetes.io/enforce": "restricted"}
    items = [{"kind": "Namespace", "metadata": {"name": own, "labels": labels}}]
    modes = {"accessModes": ["ReadWriteOnce", "ReadOnlyMany"]}
    for number in range(12):
        spec = modes | {"capacity": {"storage": "100Gi"}, "hostPath": {"path": "/unused"}}
        items.append({"kind": "PersistentVolume", "metadata": {"name": f"disk-{number}"}, "spec": spec})
    spec = modes | {"resources": {"requests": {"storage": "1Gi"}}}
    for namespace in (own, "default"):
        metadata = {"name": "models", "namespace": namespace}
        items.append({"kind": "PersistentVolumeClaim", "metadata": metadata, "spec": spec})
    return {"apiVersion": "v1", "kind": "List", "items": [each | {"apiVersion": "v1"} for each in items]}


@asynccontextmanager
async def new_site(folder: Path, namespace: str = NAMESPACE) -> AsyncIterator[Site]:
    if not (model := folder / "models/tiny").exists():
        model.mkdir(parents=True)
        write_model(model)
    with control_plane(PROGRAMS, folder, namespace) as plane:
        plane.kubectl("create", "--filename=-", stdin=_namespace_and_disks(namespace))
        for name in "abc":
            add_machine(plane, name)
        kubelet = Kubelet(plane, folder)
        async with asyncio.TaskGroup() as group:
            running = group.create_task(kubelet.run())
            yield Site(plane, kubelet)
            running.cancel()
