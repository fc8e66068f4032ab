"""Two regions of real processes, whose controller rents engines with the scripts in `deploy/commands`."""

import asyncio
import json
import os
import signal
import socket
import subprocess
import sys
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, suppress
from itertools import permutations
from pathlib import Path
from random import Random

import psutil

from lanternfall_lab.emulation import fake_vllm
from lanternfall_lab.emulation.fake_metadata import MetadataService, metadata_service
from tools.audit.record import Json
from tools.audit.site import COMMAND, end_with_parent

REGIONS, CLOUDS = ("east", "west"), ("aws", "gcp", "azure")
FILE_USD, PRICE_EVERY_S = 2.0, 0.5
_SCRIPTS = Path(__file__).parents[3] / "deploy/commands"
_SLOTS = 10
_PROFILE = {"engine": "server", "lanes": 1, "prefill_a_ms": 5, "prefill_b_ms": 0.2, "prefill_c_ms": 0}
_PROFILE |= {
    "decode_d_ms": 11,
    "decode_e_ms": 0.01,
    "spot_usd_per_hour": FILE_USD,
    "on_demand_usd_per_hour": 30,
}
_SIZE = {"cloud": "own", "schedulers": 1, "prefill_pods": 0, "decode_pods": 2, "max_pods": _SLOTS // 2}
_FLEET = {
    "name": "market",
    "regions": [_SIZE | {"name": name} for name in REGIONS],
    "links": [{"from": a, "to": b, "rtt_ms": 5, "reserved_gbps": 5} for a, b in permutations(REGIONS)],
    "profiles": {"default": _PROFILE},
    "objectives": {"tpot_ms": 1000, "ttft_base_ms": 30_000},
    "rents_engines": True,
    "stores": 1,
    "controllers": 1,
    "boot_s": 2,
    # The room for a surge makes a light load want four or five pods.
    "sizing": {"slot_s": 1, "preemptions_per_pod_hour": 0, "surge_share": 4},
}
# A pod's number chooses its cloud. While the file `doomed-REGION` exists, the next machine there never comes.
_START = f"""
mv doomed-$LANTERNFALL_REGION lost-$LANTERNFALL_POD 2>/dev/null && exit 0
set -- {" ".join(CLOUDS)}; shift $((${{LANTERNFALL_POD##*-}} % 3))
LANTERNFALL_NOTICES=$1 LANTERNFALL_NOTICES_URL=$MACHINES/$LANTERNFALL_POD exec {_SCRIPTS}/start.sh
"""


def cloud_of(pod: str) -> str:
    return CLOUDS[int(pod.rpartition("-")[2]) % 3]


class Site:
    def __init__(self, folder: Path, metadata: MetadataService, first_port: int) -> None:
        self.folder, self.metadata, self.api_key = folder, metadata, ""
        self._ports = {region: first_port + 1 + n for n, region in enumerate(REGIONS)}
        self.urls = [f"http://127.0.0.1:{port}" for port in self._ports.values()]
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._env = os.environ | {
            "LANTERNFALL_STORE": f"127.0.0.1:{first_port}",
            "LANTERNFALL_SECRET_FILE": str(folder / "secret"),
            "LANTERNFALL": COMMAND,
            "ENGINE_COMMAND": f"{sys.executable} {fake_vllm.__file__}",
            "RUN_DIR": str(folder / "engines"),
            "SLOTS": str(_SLOTS),
            "FIRST_PORT": str(first_port + 3),
            "MACHINES": f"{metadata.url}/machines",
        }

    async def start(self) -> None:
        commands = {"start": _START, "stop": f"{_SCRIPTS}/stop.sh", "boot_timeout_s": 150}
        commands |= {"price_command": ". ./$LANTERNFALL_REGION.price", "price_every_s": PRICE_EVERY_S}
        (self.folder / "commands.json").write_text(json.dumps(commands))
        (self.folder / "fleet.json").write_text(json.dumps(_FLEET))
        (self.folder / "secret").write_text(os.urandom(16).hex())
        self._start(
            "store", "store", "--name=store", "--state=store", f"--store={self._env['LANTERNFALL_STORE']}"
        )
        await self.run("publish", "--fleet=fleet.json")
        self.api_key = (await self.run("keys")).split()[0].removeprefix("API_KEY=")
        for region, port in self._ports.items():
            self.quote(region, f"echo {FILE_USD}")
            self._node("scheduler", f"{region}-scheduler-0", region, f"--http-port={port}")
            for number in range(2):
                self._node("link", f"{region}-gate-{number}", region)
        self.restart_controller()

    def restart_controller(self) -> None:
        self._end("controller-0", signal.SIGKILL)
        self._node("controller", "controller-0", REGIONS[0], "--commands=commands.json")

    def quote(self, region: str, script: str) -> None:
        """Makes that the region's price command."""
        (written := self.folder / "next.price").write_text(script)
        written.replace(self.folder / f"{region}.price")

    async def run(self, *words: str) -> str:
        done = await asyncio.to_thread(
            subprocess.run, [COMMAND, *words], cwd=self.folder, env=self._env, capture_output=True, text=True
        )
        if done.returncode:
            raise OSError(f"`lanternfall {' '.join(words)}` failed: {done.stderr}")
        return done.stdout

    async def status(self) -> Json:
        found: Json = json.loads(await self.run("status", "--json", "--seconds=0.3"))
        return found

    def rented(self) -> list[str]:
        """The pods whose machines are being paid for."""
        names = []
        for slot in self.folder.glob("engines/slot-*"):
            with suppress(FileNotFoundError):  # A `stop` may free it meanwhile.
                names.append(slot.readlink().name)
        return sorted(names)

    def sizes(self) -> Counter[str]:
        return Counter(name.partition("-")[0] for name in self.rented())

    def take_back(self, pod: str) -> bool:
        """Kills all that runs on its machine. Returns whether anything did, which a zombie does not."""
        with suppress(FileNotFoundError, ProcessLookupError):
            group = int((self.folder / "engines" / pod / "group.pid").read_text())
            has_run = any(_runs_in(group, each) for each in psutil.pids())
            os.killpg(group, signal.SIGKILL)
            return has_run
        return False

    def close(self) -> None:
        for name in reversed(list(self._processes)):
            self._end(name, signal.SIGTERM if name == "store" else signal.SIGKILL)
        for pod in self.rented():
            self.take_back(pod)

    def _node(self, role: str, name: str, region: str, *options: str) -> None:
        self._start(name, "node", role, f"--name={name}", f"--region={region}", "--state=.", *options)

    def _start(self, name: str, *words: str) -> None:
        with (self.folder / f"{name}.out").open("ab") as output:
            self._processes[name] = subprocess.Popen(
                [COMMAND, *words],
                cwd=self.folder,
                env=self._env,
                stdout=output,
                stderr=output,
                preexec_fn=end_with_parent,
            )

    def _end(self, name: str, number: int) -> None:
        if process := self._processes.pop(name, None):
            process.send_signal(number)
            process.wait()


def _runs_in(group: int, pid: int) -> bool:
    with suppress(ProcessLookupError, psutil.NoSuchProcess):
        return os.getpgid(pid) == group and psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    return False


def _hold_ports(held: ExitStack) -> int:
    """Returns the store's. The schedulers' and engines' follow it, and its peers' is 2,000 above."""
    for first in Random().sample(range(20_000, 30_000), 1000):
        with suppress(OSError), ExitStack() as trial:
            for offset in (*range(3 + _SLOTS), 2000):
                holder = trial.enter_context(socket.socket())
                holder.bind(("127.0.0.1", first + offset))
                holder.setsockopt(
                    socket.SOL_SOCKET, socket.SO_REUSEADDR, 1
                )  # Now its server can bind it too.
            held.push(trial.pop_all())
            return first
    raise OSError("no run of ports is free")


@asynccontextmanager
async def running(folder: Path) -> AsyncIterator[Site]:
    with ExitStack() as stack:
        site = Site(folder, stack.enter_context(metadata_service()), _hold_ports(stack))
        stack.callback(site.close)
        await site.start()
        yield site
