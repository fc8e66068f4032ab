"""Other people's programs, each installed in an environment of its own and run as a process group."""

import os
import signal
import subprocess
import time
import urllib.request
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from lanternfall.cluster.local.layout import FreePorts
from lanternfall.config.errors import InputError

HOST = "127.0.0.1"
_START_S = 300.0
_PORTS = FreePorts(HOST)


def program(tools: Path, environment: str, name: str = "python") -> str:
    path = tools.absolute() / environment / "bin" / name
    if not path.exists():
        raise InputError(f"{path} is missing; `make .peers/{environment}` installs it")
    return str(path)


def free_port() -> int:
    """It stays reserved, or a cluster starting beside this one could be given it too."""
    return _PORTS.take()


@contextmanager
def running(command: Sequence[str], log: Path, env: Mapping[str, str] = {}) -> Iterator[int]:
    """Yields its process id."""
    with log.open("ab") as output:
        process = subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            env={**os.environ, "HF_HUB_OFFLINE": "1", **env},
            process_group=0,  # Not a session, which Linux would give a share of the cores to itself.
        )
    try:
        yield process.pid
    finally:
        kill(process.pid)
        process.wait()


def kill(pid: int) -> None:
    """With all that it started."""
    with suppress(ProcessLookupError):
        os.killpg(pid, signal.SIGKILL)


def await_reply(url: str, key: str, model: str, log: Path) -> None:
    """Until a completion succeeds there. Routers are healthy well before they have found their workers."""
    body = msgspec.json.encode({"model": model, "prompt": "Are you there?", "max_tokens": 2})
    headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
    give_up_s = time.monotonic() + _START_S
    while time.monotonic() < give_up_s:
        request = urllib.request.Request(f"{url}/v1/completions", body, headers)
        with suppress(OSError), urllib.request.urlopen(request, timeout=30):
            return
        time.sleep(0.3)
    raise InputError(f"{url} never served. Its log ends: {log.read_text(errors='replace')[-600:]}")
