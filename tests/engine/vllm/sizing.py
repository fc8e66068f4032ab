"""A surge and a lull, on engines that the controller starts and stops with the scripts in `deploy/commands`."""

import json
import os
import subprocess
import sys
import threading
import time
import urllib.error
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from random import Random

from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Sizing
from lanternfall.config.models import DEFAULT_MODEL, Model
from lanternfall_lab.studies.peers.stands import REGION, one_region
from tests.cluster.bare import API_KEY, BareCluster, free_port_pair
from tests.cluster.live import eventually
from tests.deploy.manifests import DEPLOY
from tests.engine.vllm.rig import Reply, ask

SCRIPTS = DEPLOY / "commands"
SCHEDULER, CONTROLLER = f"{REGION}-scheduler-0", "controller-0"


@dataclass
class Site:
    cluster: BareCluster
    run_dir: Path
    first_port: int
    replies: list[tuple[list[int], Reply]] = field(default_factory=list)  # Every request that was accepted.
    refused: int = 0

    def engines(self) -> dict[str, str]:
        """The URL of each engine that the scripts have running, by its pod."""
        slots = {}
        for path in self.run_dir.glob("slot-*"):
            with suppress(FileNotFoundError):  # A `stop` may free the slot meanwhile.
                slots[path.readlink().name] = int(path.name.removeprefix("slot-"))
        return {pod: f"http://127.0.0.1:{self.first_port + slot}" for pod, slot in slots.items()}

    def pod_of(self, reply: Reply) -> str:
        """A look-up may be put off while the store is slow."""
        return eventually(
            lambda: self.cluster.get(SCHEDULER, f"/v1/requests/{reply.id}").json().get("decode_pod")
        )

    @contextmanager
    def load(self, clients: int, prompt_tokens: int, max_tokens: int, pause_s: float = 0.0) -> Iterator[None]:
        """Each client sends new prompts, one after another. An accepted request that fails, fails the test."""
        enough = threading.Event()

        def keep_asking() -> None:
            while not enough.wait(pause_s):
                prompt = Random(next(_seeds)).choices(range(1000, 100_000), k=prompt_tokens)
                try:
                    self.replies.append(
                        (prompt, ask(self.cluster.urls[SCHEDULER], API_KEY, prompt, max_tokens))
                    )
                except urllib.error.HTTPError as error:
                    assert error.code in (429, 503)
                    self.refused += 1
                    time.sleep(0.2)

        with ThreadPoolExecutor(clients) as threads:
            running = [threads.submit(keep_asking) for _ in range(clients)]
            try:
                yield
            finally:
                enough.set()
        for each in running:
            each.result()


_seeds = count()


@contextmanager
def sized_site(
    folder: Path,
    profile: Profile,
    boot_s: float,
    env: Mapping[str, str],
    models: tuple[Model, ...] = (),
    max_pods: int = 2,
    **sizing: float,
) -> Iterator[Site]:
    """One region of one or two engines, sized by `dpp`. `env` has the `ENGINE_COMMAND`."""
    fleet = one_region(0, 1, profile)
    fleet = replace(
        fleet,
        regions=(replace(fleet.regions[0], max_pods=max_pods),),
        models=models,
        model=DEFAULT_MODEL if models else fleet.model,
        rents_engines=True,
        controllers=1,
        boot_s=boot_s,
        sizing=Sizing(slot_s=2, preemptions_per_pod_hour=0, **sizing),
    )
    with closing(BareCluster(folder)) as cluster:
        site = Site(cluster, folder / "engines", free_port_pair(1))
        for slot in range(2):  # Held, since another test could pick one long before its engine starts.
            cluster.ports.take(site.first_port + slot)
        settings = {"RUN_DIR": str(site.run_dir), "SLOTS": "2", "FIRST_PORT": str(site.first_port), **env}
        settings["LANTERNFALL"] = f"{sys.executable} -m lanternfall"
        lines = [f'start = "{SCRIPTS}/start.sh"', f'stop = "{SCRIPTS}/stop.sh"', "[env]"]
        lines += [f"{name} = {json.dumps(value)}" for name, value in settings.items()]
        (folder / "commands.toml").write_text("\n".join(lines))
        try:
            cluster.publish(fleet)
            cluster.node("scheduler", SCHEDULER, REGION)
            cluster.node("controller", CONTROLLER, REGION, f"--commands={folder / 'commands.toml'}")
            yield site
        finally:
            if controller := cluster.processes.get(CONTROLLER):
                controller.kill()
                controller.wait()
            for pod in site.engines():
                subprocess.run(
                    SCRIPTS / "stop.sh", env=os.environ | settings | {"LANTERNFALL_POD": pod}, check=True
                )
        logs = (line for log in site.run_dir.glob("*/logs/*.log") for line in log.read_text().splitlines())
        assert not [line for line in logs if '"exception":' in line]


def surge_and_lull(site: Site, clients: int, prompt_tokens: int, within_s: float) -> dict[str, float]:
    """Gives how many seconds each step took. Long streams run throughout, so the drain has some to look after."""
    took_s, since_s = {}, time.monotonic()

    def step(name: str, is_done) -> None:
        nonlocal since_s
        eventually(is_done, within_s)
        took_s[name], since_s = round(time.monotonic() - since_s, 1), time.monotonic()

    step("first engine serves", lambda: site.cluster.get(SCHEDULER, "/health").is_success)
    (first,) = site.engines()
    with site.load(2, 100, 150, pause_s=0.5):
        with site.load(clients, prompt_tokens, 8):
            step("surge starts a second", lambda: len(site.engines()) == 2)
            step("it serves", lambda: site.replies and site.pod_of(site.replies[-1][1]) != first)
        step("lull stops one", lambda: len(site.engines()) == 1)
    return took_s
