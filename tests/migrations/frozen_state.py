"""Opens the state directories that earlier releases left (see `freeze.py`), and checks what they hold."""

import asyncio
import fcntl
import json
import os
import shutil
import subprocess
import sys
import tarfile
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from hashlib import sha256
from pathlib import Path
from tempfile import gettempdir

import httpx2

from lanternfall.cluster.local.layout import FreePorts
from lanternfall.cluster.store.peers import ask_status
from tests.cluster.bare import free_port_pair
from tests.cluster.live import eventually

FROZEN = Path(__file__).with_name("frozen")
NAMES = sorted(path.name.removesuffix(".tar.xz") for path in FROZEN.glob("*.tar.xz"))
_RELEASES_WITH_OLD_LOG = ("09c286b", "5f4403d7")  # Those had no aliases, backups or `lanternfall tenants`.
WITH_BACKUP = [
    name for name in NAMES if name.endswith("stopped") and not name.startswith(_RELEASES_WITH_OLD_LOG)
]
_START_S = 400  # A start has no limit of its own, and a migration took 100 s on a starved core.
_OUTCOME = (
    "id",
    "final",
    "status",
    "finish_reason",
    "error",
    "usage",
    "prefill_pod",
    "decode_pod",
    "transport",
)


class FrozenState:
    def __init__(self, name: str, folder: Path) -> None:
        with tarfile.open(FROZEN / f"{name}.tar.xz") as archive:
            archive.extraction_filter = getattr(tarfile, "data_filter", None)
            archive.extractall(folder)
        expected = json.loads((folder / "expected.json").read_text())
        self.keys, self.requests = expected["keys"], expected["requests"]
        self.folder, self.state, self.is_under_up = folder, folder / "state", "-up-" in name
        self._has_old_log = name.startswith(_RELEASES_WITH_OLD_LOG)
        self.urls: list[str] = []
        self.access: list[str] = []  # The options by which a command finds the running cluster.
        self._processes: list[subprocess.Popen] = []

    @property
    def disks(self) -> list[Path]:
        return sorted(self.state.glob("disks/store-*")) if self.is_under_up else [self.state / "store"]

    def run(self, *words: str) -> str:
        command = [sys.executable, "-m", "lanternfall", *words]
        done = subprocess.run(command, capture_output=True, text=True, timeout=_START_S)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def restore_from(self, source: Path) -> None:
        """Moves all but the secret to `lost/` first, so that nothing but the source can supply the rest."""
        first_disk = self.disks[0]
        self.state.rename(self.folder / "lost")
        self.run("store", "restore", "--from", str(source), f"--state={first_disk}")
        shutil.copy(self.folder / "lost/secret", self.state)

    @contextmanager
    def running(self) -> Iterator[None]:
        """Starts the cluster as it was started before, with this release."""
        # Copies of one state would join each other, even from another run of the tests on this machine.
        digest = sha256((self.state / "secret").read_bytes()).hexdigest()[:16]
        with Path(gettempdir(), f"lanternfall-frozen-{os.getuid()}-{digest}.lock").open("a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            try:
                self._start_up() if self.is_under_up else self._start_bare()
                yield
            finally:
                while self._processes:
                    (process := self._processes.pop()).terminate()
                    process.wait(60)
        lines = (line for log in self.state.glob("logs/*.log") for line in log.read_text().splitlines())
        assert not [line for line in lines if '"exception":' in line]

    def get(self, path: str, tenant: str, url: str = "") -> httpx2.Response:
        return self._ask("GET", (url or self.urls[0]) + path, tenant)

    def check_keys_and_settings(self) -> None:
        """The last publication gave `search` and `batch` their keys, revoked a third, and limited `batch`."""
        expected = {"default": 200, "search": 200, "batch": 200, "revoked": 401}
        if not self._has_old_log:
            expected |= {"added": 200, "removed": 401}
        for url in self.urls:
            assert {
                tenant: self.get("/v1/models", tenant, url).status_code for tenant in self.keys
            } == expected
        body = {"model": "lanternfall", "prompt": [1, 2, 3], "max_tokens": 1}
        url = f"{self.urls[0]}/v1/completions"
        assert self._ask("POST", url, "search", body).is_success
        if not self._has_old_log:
            by_alias = self._ask("POST", url, "added", body | {"model": "latest"})
            assert by_alias.json()["model"] == "lanternfall"
            assert by_alias.headers["x-ratelimit-limit-tokens"] == "90000"
        with ThreadPoolExecutor(20) as threads:  # In turn, a busy machine may not send two a second.
            assert 429 in threads.map(lambda _: self._ask("POST", url, "batch", body).status_code, range(40))

    def check_answers(self) -> None:
        for number, request in enumerate(self.requests):
            path, url = f"/v1/requests/{request['id']}", self.urls[number % len(self.urls)]

            def final_answer(path=path, url=url, tenant=request["tenant"]) -> dict | None:
                answer = self.get(path, tenant, url).json()
                return answer if answer.get("final") else None

            self.check_answer(request, eventually(final_answer, within_s=60))
            assert self.get(path, "search" if request["tenant"] != "search" else "batch").status_code == 404

    def check_usage(self) -> None:
        """Each old request is billed once, to its tenant. Call this before any new request is sent."""
        expected = Counter[tuple[str, str]]()
        for request in self.requests:
            usage = request["after"]["usage"] or request["after"]["last_known"]["usage"]
            expected[request["tenant"], "requests"] += 1
            for name in ("prompt_tokens", "completion_tokens"):
                expected[request["tenant"], name] += usage[name]

        def is_billed() -> bool:
            billed = Counter[tuple[str, str]]()
            for row in json.loads(self.run("usage", "--json", *self.access)):
                billed += {(tenant, name): row[name] for tenant, name in expected if tenant == row["tenant"]}
            assert billed <= expected
            return billed == expected

        eventually(is_billed, within_s=60)

    def check_answer(self, request: dict, answer: dict) -> None:
        """An answer that had been given as final keeps every field. Only new fields may be added.

        Any other request has the outcome that the earlier release reached on a copy. Its timeline may differ, since
        that depended on which scheduler was the first to ship its leftover records. One that the earlier release
        left unknown for good is now final too, and is billed for what is proven.
        """
        expected = request.get("before") or {name: request["after"][name] for name in _OUTCOME}
        if not expected["final"]:
            expected |= {
                "final": True,
                "usage": request["after"]["last_known"]["usage"],
                "usage_in_doubt": True,
            }
        assert {name: answer.get(name) for name in expected} == expected, (request["story"], answer, expected)

    def _ask(self, method: str, url: str, tenant: str, body: dict | None = None) -> httpx2.Response:
        headers = {"Authorization": f"Bearer {self.keys[tenant]}"}
        try:
            return httpx2.request(method, url, json=body, headers=headers, trust_env=False, timeout=30)
        except httpx2.TransportError as error:
            raise OSError(error) from None

    def _spawn(self, *words: str) -> None:
        with (self.folder / "output").open("ab") as output:
            command = [sys.executable, "-m", "lanternfall", *words]
            self._processes.append(
                subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, stderr=output)
            )

    def _spawn_node(self, *words: str) -> None:
        """By default it would take the port on its disk, which another test's cluster may be holding."""
        self._spawn("node", *words, f"--port={self._ports.take()}")

    def _until(self, condition) -> None:
        def is_met() -> bool:
            assert all(each.poll() is None for each in self._processes), (self.folder / "output").read_text()
            return condition()

        eventually(is_met, within_s=_START_S)

    def _start_up(self) -> None:
        self.access = [f"--state={self.state}"]
        self._spawn("up", "--sizer=fixed", "--until-stdin-closes", *self.access)
        self._until((manifest := self.state / "cluster.json").exists)
        nodes = json.loads(manifest.read_text())["nodes"]
        self.urls = [node["url"] for node in nodes if node["role"] == "scheduler"]

    def _start_bare(self) -> None:
        self._ports = FreePorts("127.0.0.1")
        self.access = [f"--store=127.0.0.1:{free_port_pair(2000)}", f"--secret-file={self.state / 'secret'}"]
        self._spawn("store", "--name=store", f"--state={self.disks[0]}", *self.access)
        # It opens only once it has written what was restored, and a node waits for it no more than 20 s.
        self._until(
            lambda: (
                (peer := asyncio.run(ask_status(self.access[0].partition("=")[2], 10))) and peer.server_name
            )
        )
        where = "--region=home", f"--state={self.state}", *self.access
        if self._has_old_log and (self.state / "disks").exists():  # Without those it has been restored.
            self.run("migrate", f"--state={self.state}", *self.access)
        pod = "home-decode-0" if self._has_old_log else "home-pod-0"
        self._spawn_node("decode", f"--name={pod}", *where)
        ports = [self._ports.take(), self._ports.take()]
        for number, port in enumerate(ports):
            self._spawn_node("scheduler", f"--name=home-scheduler-{number}", f"--http-port={port}", *where)
        self.urls = [f"http://127.0.0.1:{port}" for port in ports]
        self._until(lambda: all(self.get("/health", "default", url).is_success for url in self.urls))
