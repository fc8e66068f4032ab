"""Builds a pod around a real engine, and says whether any pod can serve."""

import asyncio
from functools import partial
from pathlib import Path
from typing import Any

from lanternfall.engine.remote.engine import RemoteEngine
from lanternfall.engine.remote.identity_records import IdentityRecords
from lanternfall.engine.vllm.backend import VllmBackend
from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.runtime.process import read_if_present, write_if_room


class _DiskCopy:
    def __init__(self, path: Path) -> None:
        self._path = path

    def read(self) -> bytes | None:
        return read_if_present(self._path)

    async def write(self, content: bytes) -> None:
        await asyncio.to_thread(write_if_room, self._path, content)


def vllm_pod(
    io: NodeIO, config: ClusterConfig, url: str, disk: Path | None = None, launched_ms: int = 0
) -> Pod:
    """Returns a pod for the vLLM server at that URL. `launched_ms` is as in `IdentityRecords`."""
    spec = config.fleet.model_named.get(config.pod_model) or config.fleet.default_model
    copy = _DiskCopy(disk / "identities.json") if disk else None
    records = IdentityRecords(spec, io.store, copy, launched_ms)
    return Pod(io, config, partial(RemoteEngine, VllmBackend, url, records))


def pod_health(pod: Pod) -> dict[str, Any]:
    """Returns the pod's part of `/health`, which fails unless the pod would take new work."""
    if why := pod.why_unavailable():
        return {"open": False, "status": "unavailable", "fault": why}
    return {"open": True}
