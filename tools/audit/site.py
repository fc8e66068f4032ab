"""The cluster as a stranger knows it: whatever `cluster.json` says now, and HTTP."""

import ctypes
import json
import signal
import ssl
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import aiohttp
import msgspec

from tools.audit.record import Json

COMMAND = str(Path(sys.executable).with_name("lanternfall"))
NETWORK_ERRORS = (aiohttp.ClientError, OSError, TimeoutError)
_PR_SET_PDEATHSIG = 1


async def _before_writing(_: aiohttp.ClientSession, trace: SimpleNamespace, __: object) -> None:
    """Calls a request's `trace_request_ctx["on_leaving"]`, just before the first of its body is written."""
    if on_leaving := (trace.trace_request_ctx or {}).pop("on_leaving", None):
        on_leaving()


class Site:
    def __init__(self, file: Path) -> None:
        self.file = file
        self.listing: Json = json.loads(file.read_bytes())
        ca_file = self.listing.get("ca_file")
        trust = ssl.create_default_context(cafile=ca_file) if ca_file else True
        tracing = aiohttp.TraceConfig()
        tracing.on_request_chunk_sent.append(_before_writing)
        self.http = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True, ssl=trust),
            timeout=aiohttp.ClientTimeout(),
            trace_configs=[tracing],
            json_serialize=lambda body: msgspec.json.encode(
                body
            ).decode(),  # Quick enough to overload a fleet.
        )
        self.key = {"Authorization": "Bearer " + self.listing["api_key"]}

    def refresh(self) -> None:
        with suppress(FileNotFoundError):  # It is absent while this machine's `up` is down.
            self.listing = json.loads(self.file.read_bytes())

    def nodes(self, *roles: str) -> list[Json]:
        return [node for node in self.listing["nodes"] if not roles or node["role"] in roles]

    async def fetch(
        self, url: str, body: Any = None, headers: dict[str, str] | None = None, within_s: float = 5
    ) -> tuple[int | None, str]:
        """GET, or POST if there is a body. The status is None if no whole answer came."""
        timeout = aiohttp.ClientTimeout(total=within_s)
        method = "GET" if body is None else "POST"
        try:
            async with self.http.request(method, url, json=body, headers=headers, timeout=timeout) as answer:
                return answer.status, await answer.text()
        except NETWORK_ERRORS:
            return None, ""


def end_with_parent() -> None:
    """Run in a child. An auditor that is killed, as by a test's time limit, cannot stop it itself."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGTERM)


@contextmanager
def running(state: Path, options: list[str], max_files: int | None = None) -> Iterator[Path]:
    """Runs `lanternfall up`, and gives its cluster.json."""
    file = state / "cluster.json"
    limited = ["sh", "-c", f'ulimit -n {max_files} && exec "$@"', "sh"] if max_files else []
    command = [*limited, COMMAND, "up", "--state", str(state), *options]
    up = subprocess.Popen(command, stdout=subprocess.DEVNULL, preexec_fn=end_with_parent)
    try:
        give_up_s = time.monotonic() + 180
        while not file.exists():
            if up.poll() is not None or time.monotonic() > give_up_s:
                raise SystemExit("The cluster did not start.")
            time.sleep(0.2)
        yield file
    finally:
        up.terminate()
        try:
            up.wait(60)
        finally:
            up.kill()  # Its nodes die with it.
