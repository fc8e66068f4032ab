"""Sets up each contender in front of fresh pods, in one region. Routers run with their own defaults."""

import os
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import psutil
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import DEFAULT_PROFILE, Fleet, Region
from lanternfall_lab.emulation.events import Kill
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.peers.processes import HOST, await_reply, free_port, kill, program, running
from lanternfall_lab.studies.peers.tiny_model import write_model

REGION = "us-east"
_SETTLE_S = 3.0  # From a router's first reply until it has surely found every worker.


@dataclass(frozen=True)
class Contender:
    router: str | None  # None for our scheduler.
    policy: str = "lanternfall"  # Which also chooses the pods' own policies.


CONTENDERS = {
    "lanternfall": Contender(None),
    "vllm-router": Contender("vllm-router"),
    "smg": Contender("smg"),
    "dynamo": Contender("dynamo"),
    # Our re-implementation of smg comes with stock pods, so the real one is checked against it on those.
    "smg-stock": Contender("smg", "smg"),
    "smg-copy": Contender(None, "smg"),
}


@dataclass(frozen=True)
class Stand:
    urls: list[str]  # Clients use the first for as long as it answers.
    key: str
    pid: int  # Of what is at the first.
    kill_pod: Callable[[], object]
    pod_url: str | None = None  # A decode pod's own vLLM frontend.
    exact: bool = True  # Whether replies are the reference model's.

    def kill_router(self) -> None:
        os.kill(self.pid, signal.SIGKILL)

    def cpu_s(self) -> float:
        return sum(sum(process.cpu_times()[:2]) for process in self._processes())

    def rss_mb(self) -> float:
        return sum(process.memory_info().rss for process in self._processes()) / 1e6

    def _processes(self) -> list[psutil.Process]:
        first = psutil.Process(self.pid)
        return [first, *first.children(recursive=True)]


def one_region(prefill_pods: int, decode_pods: int, profile: Profile, schedulers: int = 1) -> Fleet:
    """With no controller, so that pods keep their roles."""
    pods = {"prefill_pods": prefill_pods, "decode_pods": decode_pods, "schedulers": schedulers}
    region = replace(Region(name=REGION, cloud="aws", prefill_pods=0, decode_pods=0), **pods)
    return Fleet(
        name="peers", regions=(region,), profiles={DEFAULT_PROFILE: profile}, stores=1, controllers=0
    )


@contextmanager
def set_up(contender: Contender, fleet: Fleet, tools: Path) -> Iterator[Stand]:
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(TemporaryDirectory(prefix="lanternfall-peers-")))
        log = scratch / "log"
        if contender.router == "dynamo":
            stand = _dynamo(stack, fleet, tools, scratch, log)
        else:
            stand = _on_our_pods(stack, contender, fleet, tools, log)
        log.touch()
        await_reply(stand.urls[0], stand.key, fleet.model, log)
        time.sleep(_SETTLE_S)
        yield stand


def _on_our_pods(stack: ExitStack, contender: Contender, fleet: Fleet, tools: Path, log: Path) -> Stand:
    region, policy = fleet.regions[0], contender.policy
    if policy != "lanternfall":
        policy += f",prefill_share={region.prefill_pods / region.pods}"
    cluster = stack.enter_context(
        Cluster.start(replace(fleet, pod_doors=bool(contender.router)), policy=policy)
    )
    kill_pod = partial(cluster.apply, Kill(role="decode", count=1, for_s=600))
    if not contender.router:
        schedulers = cluster.nodes("scheduler")
        return Stand([node.url for node in schedulers], cluster.api_key, schedulers[0].pid, kill_pod)
    prefill, decode = ([node.url for node in cluster.nodes(role)] for role in ("prefill", "decode"))
    is_smg, port = contender.router == "smg", free_port()
    command = [program(tools, "routers", contender.router), *["launch"] * is_smg, "--policy=cache_aware"]
    command += [f"--host={HOST}", f"--port={port}", "--log-level=error"]
    command += [f"--prometheus-host={HOST}", f"--prometheus-port={free_port()}"]
    if prefill:
        command += ["--pd-disaggregation" if is_smg else "--vllm-pd-disaggregation"]
        command += [word for url in prefill for word in ("--prefill", url)]
        command += [word for url in decode for word in ("--decode", url)]
    else:
        command += ["--worker-urls", *decode]
    pid = stack.enter_context(running(command, log, {"OPENAI_API_KEY": cluster.api_key}))
    return Stand([f"http://{HOST}:{port}"], cluster.api_key, pid, kill_pod, decode[0])


def _dynamo(stack: ExitStack, fleet: Fleet, tools: Path, scratch: Path, log: Path) -> Stand:
    """Its workers speak only its own protocol, so it gets its own mocker: instant prefills, steady steps."""
    python, region, port = program(tools, "dynamo"), fleet.regions[0], free_port()
    np.savez(
        scratch / "flat.npz",
        prefill_isl=[0, 1e6],
        prefill_ttft_ms=[0.01, 0.01],
        decode_active_kv_tokens=[0, 1e8],
        decode_context_length=[0, 1e6],
        decode_itl=np.full((2, 2), fleet.default_profile.decode_d_ms),
    )
    hosts = ("DYN_TCP_RPC_HOST", "DYN_TCP_RESPONSE_STREAM_HOST", "DYN_EVENT_PLANE_HOST")
    env = dict.fromkeys(hosts, HOST) | {"DYN_FILE_KV": str(scratch / "kv"), "DYN_LOG": "error"}
    planes = ["--discovery-backend=file", "--request-plane=tcp", "--event-plane=zmq"]
    mocker = [python, "-m", "dynamo.mocker", *planes, f"--model-path={write_model(scratch / 'model')}"]
    mocker += [f"--model-name={fleet.model}", f"--planner-profile-data={scratch / 'flat.npz'}"]
    mocker += ["--max-num-seqs=4096", "--max-num-batched-tokens=1000000", "--num-gpu-blocks-override=200000"]
    modes = ["prefill"] * region.prefill_pods + [
        "decode" if region.prefill_pods else "agg"
    ] * region.decode_pods
    pods = [stack.enter_context(running([*mocker, f"--disaggregation-mode={m}"], log, env)) for m in modes]
    frontend = [python, "-m", "dynamo.frontend", *planes, f"--http-host={HOST}", f"--http-port={port}"]
    frontend += ["--router-mode=kv", "--migration-limit=3", "--tokenizer=fastokens"]
    pid = stack.enter_context(running(frontend, log, env))
    return Stand([f"http://{HOST}:{port}"], "none", pid, partial(kill, pods[-1]), exact=False)
