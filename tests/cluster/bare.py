"""A cluster made as in production, of `store`, `publish` and `node`: no `up`, no emulator, no supervisor."""

import json
import socket
import subprocess
import sys
import threading
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from random import Random

import httpx2
import msgspec
import psutil

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.client import connect
from lanternfall.cluster.local.layout import FreePorts
from lanternfall.config.fleet import Fleet
from lanternfall.protocol import reference
from lanternfall.runtime.node import last_port
from lanternfall.runtime.tls import key_for
from tests.cluster.live import eventually

SECRET = b"a secret for a cluster without up"
API_KEY = key_for("api", SECRET)
_HELD = ExitStack()


class BareCluster:
    def __init__(self, folder: Path) -> None:
        self.folder, self.ports = folder, FreePorts("127.0.0.1")
        self.processes: dict[str, subprocess.Popen] = {}
        self.urls: dict[str, str] = {}
        (folder / "secret").write_bytes(SECRET)
        self.access = [f"--store=127.0.0.1:{free_port_pair(2000)}", f"--secret-file={folder / 'secret'}"]
        self.start_store()

    def start_store(self) -> None:
        self.start("store", "store", "--name=store", f"--state={self.folder / 'store'}")

    def start(self, name: str, *words: str) -> None:
        with (self.folder / f"{name}.out").open("ab") as output:
            self.processes[name] = subprocess.Popen(self._command(words), stdout=output, stderr=output)

    def node(self, role: str, name: str, region: str, *options: str) -> None:
        url = self.urls.setdefault(name, f"http://127.0.0.1:{self.ports.take()}")
        place = f"--name={name}", f"--region={region}", f"--http-port={url.rpartition(':')[2]}"
        self._hold_last_port(name)
        self.start(name, "node", role, *place, f"--state={self.folder}", *options)

    def dashboard(self) -> str:
        """Its link, with the key."""
        port = self.ports.take()
        self.start("dashboard", "dashboard", f"--port={port}", f"--state={self.folder}")
        self.urls["dashboard"] = f"http://127.0.0.1:{port}"
        return f"{self.urls['dashboard']}/#key={key_for('dashboard', SECRET)}"

    def run(self, *words: str, status: int = 0) -> str:
        done = subprocess.run(self._command(words), capture_output=True, text=True, timeout=120)
        assert done.returncode == status and "Traceback" not in done.stderr, done.stdout + done.stderr
        return done.stderr if status else done.stdout

    def publish(self, fleet: Fleet, *options: str, status: int = 0) -> str:
        (path := self.folder / "fleet.json").write_bytes(msgspec.json.encode(fleet))
        return self.run("publish", f"--fleet={path}", *options, status=status)

    def status(self) -> dict:
        return json.loads(self.run("status", "--json", "--seconds=0.3"))

    def get(self, name: str, path: str, key: str = API_KEY) -> httpx2.Response:
        try:
            headers = {"Authorization": f"Bearer {key}"}
            return httpx2.get(self.urls[name] + path, headers=headers, trust_env=False, timeout=20)
        except httpx2.TransportError as error:
            raise OSError(error) from None

    def until_healthy(self, *names: str) -> None:
        for name in names:
            eventually(lambda name=name: self.get(name, "/health").is_success, within_s=90)

    def stop(self, name: str) -> None:
        self.processes[name].terminate()
        self.processes[name].wait(60)
        self._hold_last_port(name)

    def close(self) -> None:
        """Fails if any node logged an exception."""
        for name, process in self.processes.items():
            process.terminate() if name == "store" else process.kill()
        for process in self.processes.values():
            process.wait(60)
        lines = (line for log in self.folder.glob("logs/*.log") for line in log.read_text().splitlines())
        assert not [line for line in lines if '"exception":' in line]

    def _hold_last_port(self, name: str) -> None:
        """The node will take it again. Another test could be given it meanwhile, and only one can listen."""
        self.ports.take(last_port(self.folder / "disks" / name, name))

    def _command(self, words: tuple[str, ...]) -> list[str]:
        return [sys.executable, "-m", "lanternfall", *words, *self.access]


def freeze_keeper(store: subprocess.Popen) -> None:
    """It would end the store's server as soon as a test had deleted messages."""
    for child in psutil.Process(store.pid).children():
        if "--name=store" in child.cmdline():
            child.suspend()


@contextmanager
def streaming(urls: list[str], clients: int = 6) -> Iterator[Counter[str]]:
    """Keeps that many streams open. Each must be accepted and exact. Counts the request ids that completed."""
    alphabet, enough, completed = load_tokenizer(None).alphabet, threading.Event(), Counter[str]()

    def keep_streaming(number: int) -> None:
        client, rng = connect(urls, API_KEY), Random(number)
        options = {"model": "lanternfall", "extra_body": {"ignore_eos": True, "return_token_ids": True}}
        while not enough.is_set():
            prompt, length = [rng.randrange(1000, 9000) for _ in range(300)], rng.randrange(20, 200)
            stream = client.completions.create(prompt=prompt, max_tokens=length, stream=True, **options)
            tokens = [token for chunk in stream for token in chunk.choices[0].token_ids]
            assert tokens == reference.reply(prompt, alphabet, length, ignore_eos=True)[0]
            completed[stream.response.headers["X-Request-Id"]] += 1

    with ThreadPoolExecutor(clients) as threads:
        running = [threads.submit(keep_streaming, number) for number in range(clients)]
        try:
            yield completed
        finally:
            enough.set()
    for each in running:
        each.result()


def free_port_pair(apart: int) -> int:
    """A port, and the one that far above it."""
    return hold_ports((0, apart))


def hold_ports(offsets: Sequence[int]) -> int:
    """A port from which all of those are free. They are below the range that the system hands out.

    On Linux they stay bound, as with `FreePorts`, or another test could choose one while its server is down.
    """
    for first in Random().sample(range(20_000, 30_000), 1000):
        with suppress(OSError), ExitStack() as stack:
            for offset in offsets:
                held = stack.enter_context(socket.socket())
                held.bind(("127.0.0.1", first + offset))
                held.setsockopt(
                    socket.SOL_SOCKET, socket.SO_REUSEADDR, 1
                )  # Only now, to share with no holder.
            if sys.platform == "linux":
                _HELD.push(stack.pop_all())
            return first
    raise OSError("no such ports are free")
