"""Runs an agent for each vLLM pod that has some labels, for engines that were deployed without one.

Several replicas share the engines by rendezvous hashing, each from its own listing of the pods. They need not
agree: two agents on one engine are two pods, which divide its memory (see `MemoryShare`). So an engine
that passes to another replica keeps its old agent until the new one has had time to start.
"""

import asyncio
import logging
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Coroutine, Iterable, Sequence
from contextlib import aclosing, suppress
from dataclasses import dataclass
from hashlib import blake2s
from pathlib import Path
from time import monotonic
from typing import NamedTuple

from lanternfall.config.engines import rank_in, with_setting
from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.metrics import STATS_METRICS
from lanternfall.providers.kubernetes_api import (
    Api,
    ApiFailure,
    Mirror,
    Object,
    is_ready,
    is_terminating,
    outline_of,
)

log = logging.getLogger(__name__)

HAND_OVER_S = 30.0
_LIST_S = 1.0
_ASK_ENGINE_S = 10.0
_RETRY_S = 2.0


class Engine(NamedTuple):
    pod: str
    uid: str
    host: str


class Selection:
    """The pods of one namespace that have some labels."""

    def __init__(self, api: Api, labels: dict[str, str]) -> None:
        self._mirror = Mirror(api, "pods", labels, outline_of)

    async def pods(self) -> list[Object]:
        """Leaves out those that are ending, have ended or have no address yet."""
        running = [p for p in (await self._mirror.read()).values() if p["status"].get("phase") == "Running"]
        return [pod for pod in running if pod["status"].get("podIP") and not is_terminating(pod)]


def _hash(replica: str, engine: Engine) -> str:
    return blake2s(f"{replica} {engine.uid} {engine.host}".encode(), digest_size=4).hexdigest()


async def _ranks_of(url: str) -> int:
    """Returns how many ranks need an agent, once the engine has answered."""
    while rank_in(url) is None:
        with suppress(EngineError):
            async with aclosing(VllmClient(url)) as client:
                return (await client.some_metrics(*STATS_METRICS)).ranks
        await asyncio.sleep(_RETRY_S)
    return 1


@dataclass(frozen=True)
class Launcher:
    replica: str
    url: str  # With `{host}` for a pod's address.
    state: Path
    node_options: Sequence[str]

    async def keep_agent(self, engine: Engine) -> None:
        """Runs an agent for each data-parallel rank. Once cancelled, it waits for them to drain."""
        name = f"{engine.pod.replace('.', '-')[:80]}-{_hash(self.replica, engine)}"
        url = self.url.replace("{host}", f"[{engine.host}]" if ":" in engine.host else engine.host)
        url = with_setting(url, "shared", engine.uid)
        async with asyncio.TaskGroup() as agents:
            agents.create_task(self._keep_running(name, url))
            for rank in range(1, await _ranks_of(url)):
                agents.create_task(self._keep_running(f"{name}-{rank}", with_setting(url, "rank", rank)))

    async def _keep_running(self, name: str, url: str) -> None:
        try:
            while True:
                try:
                    await self._run_agent(name, url)
                except (EngineError, OSError) as error:
                    log.warning("cannot start an agent: %r", error, extra={"pod": name})
                await asyncio.sleep(_RETRY_S)
        finally:
            shutil.rmtree(self.state / name, ignore_errors=True)

    async def _run_agent(self, name: str, url: str) -> None:
        async with asyncio.timeout(_ASK_ENGINE_S), aclosing(VllmClient(url)) as client:
            await client.check()
        # Without `--model`, a fleet of one model would take any engine that the labels match for that model's.
        options = (
            f"--name={name}",
            f"--engine={url}",
            f"--model={client.model}",
            f"--state={self.state / name}",
        )
        command = sys.executable, "-m", "lanternfall", "node", "decode", *options, *self.node_options
        agent = await asyncio.create_subprocess_exec(*command, stdin=subprocess.DEVNULL)
        try:
            log.warning("an agent exited with %d", await agent.wait(), extra={"pod": name})
        finally:
            with suppress(ProcessLookupError):
                agent.terminate()
            await agent.wait()


class Agents:
    """One replica's agents. Each is a task, which is cancelled to drain it."""

    def __init__(self, replica: str, keep_agent: Callable[[Engine], Coroutine[None, None, None]]) -> None:
        self._replica = replica
        self._keep_agent = keep_agent
        self._tasks: dict[Engine, asyncio.Task[None]] = {}
        self._owned_at_s: dict[Engine, float] = {}

    def update(self, pods: Iterable[Object], replicas: Iterable[Object], now_s: float) -> None:
        names = [each["metadata"]["name"] for each in replicas if is_ready(each)] or [self._replica]
        listed = {Engine(p["metadata"]["name"], p["metadata"]["uid"], p["status"]["podIP"]): p for p in pods}
        self._tasks = {engine: task for engine, task in self._tasks.items() if not task.done()}
        for engine, pod in listed.items():
            if max((_hash(name, engine), name) for name in names)[1] == self._replica:
                self._owned_at_s[engine] = now_s
                # Readiness matters only here: a running agent judges its engine's health by itself.
                if engine not in self._tasks and is_ready(pod):
                    self._tasks[engine] = asyncio.create_task(self._keep_agent(engine))
        self._owned_at_s = {
            engine: at_s
            for engine, at_s in self._owned_at_s.items()
            if engine in listed and now_s - at_s < HAND_OVER_S
        }
        self._drain(self._tasks.keys() - self._owned_at_s.keys())

    async def aclose(self) -> None:
        self._drain(self._tasks)
        await asyncio.gather(*self._tasks.values(), return_exceptions=True)

    def _drain(self, engines: Iterable[Engine]) -> None:
        for engine in engines:
            if not self._tasks[engine].cancelling():
                self._tasks[engine].cancel()


async def follow(engines: Selection, replicas: Selection | None, launcher: Launcher) -> None:
    """Runs until SIGTERM or SIGINT. While the API server is away, the agents stay as they are."""
    stopping = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stopping.set)
    has_listed = False
    async with aclosing(Agents(launcher.replica, launcher.keep_agent)) as agents:
        while not stopping.is_set():
            try:
                agents.update(await engines.pods(), await replicas.pods() if replicas else (), monotonic())
                has_listed = True
            except ApiFailure as failure:
                if not has_listed:  # Or it would be given engines that it cannot see.
                    raise
                log.warning("cannot list pods: %s", failure)
            with suppress(TimeoutError):
                await asyncio.wait_for(stopping.wait(), _LIST_S)
