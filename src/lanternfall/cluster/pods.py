"""Builds a pod around a real engine, chooses any pod's model, drains a pod, and says whether a pod can serve."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import aclosing, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from lanternfall.cluster.local.layout import Setup
from lanternfall.cluster.settings.copies import fleet_in_force, newest_settings
from lanternfall.config.catalog import founder_of
from lanternfall.config.engines import shared_name_in
from lanternfall.config.fleet import Fleet
from lanternfall.config.settings import SettingsStatus
from lanternfall.engine.backends import backend_for, client_for
from lanternfall.engine.remote.engine import RemoteEngine
from lanternfall.engine.remote.errors import EngineError, Refused
from lanternfall.engine.remote.identity_records import IdentityRecords
from lanternfall.engine.remote.shares import MemoryShare
from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import ClusterConfig, NodeIO, starting_model
from lanternfall.runtime.process import read_if_present, rest_in_step, write_if_room

log = logging.getLogger(__name__)

_ASK_ENGINE_S = 3.0
_LAST_FRAMES_S = 0.3
_CHECK_MODEL_S = 1.0


class _DiskCopy:
    def __init__(self, path: Path) -> None:
        self._path = path

    def read(self) -> bytes | None:
        return read_if_present(self._path)

    async def write(self, content: bytes) -> None:
        await asyncio.to_thread(write_if_room, self._path, content)


class VllmPod(Pod):
    """A pod for one real engine. It runs one model for as long as it lives, and refuses an engine of another."""

    engine: RemoteEngine

    def __init__(
        self, io: NodeIO, config: ClusterConfig, url: str, disk: Path | None = None, launched_ms: int = 0
    ) -> None:
        """`launched_ms` is as in `IdentityRecords`."""
        spec = config.fleet.spec_of(config.pod_model) or config.fleet.default_model
        self.engines_model = spec.name  # The fleet's name for what the engine last said that it serves.
        copy = _DiskCopy(disk / "identities.json") if disk else None
        records = IdentityRecords(spec, io.store, copy, launched_ms)
        loaded = _DiskCopy(disk / "loaded.json") if disk else None
        super().__init__(
            io,
            config,
            partial(RemoteEngine, backend_for(url), url, records, loaded, self._check_served_names),
        )
        self._share: MemoryShare | None = None
        if shared_name := shared_name_in(url):
            self._share = self.engine.share_memory(
                shared_name,
                takes_work=lambda: not self.why_unavailable(),
                is_member=lambda name: name in self.members,
            )

    def start(self) -> None:
        if self._share:
            self._share.start()
        super().start()

    def _check_served_names(self, names: tuple[str, ...]) -> None:
        self.engines_model = model_of_engine(self.config, *names)
        if self.engines_model != self.model.name:
            raise Refused(
                f"it serves {names[0]}, and not {self.model.name}. Its --served-model-name must be one of "
                "the fleet's `models`"
            )

    def reconfigure(self, fleet: Fleet) -> None:
        super().reconfigure(fleet)
        self.engine.add_adapters(fleet.model_named.get(self.model.name, self.model).adapters)


def model_of_engine(config: ClusterConfig, *served_names: str) -> str:
    """Returns the fleet's name for the model that an engine serves under those names. Empty if it has none.

    An engine may have a name of its own only where no other model could be meant.
    """
    fleet = config.fleet
    # An engine may keep a model's name beside a newer one's, and then its first says which it has.
    known = [name for name in served_names if name in fleet.model_named or name in fleet.model_digests]
    return known[0] if known else config.pod_model or founder_of(fleet)


async def starting_config(setup: Setup, name: str, engine_url: str) -> ClusterConfig:
    """Returns a pod's config, with the models that were last published and with its engine's model."""
    config = setup.config
    if (fleet := fleet_in_force(setup)) is not config.fleet:
        if not (engine_url or config.pod_model):  # A deal over the newer models would give it another.
            config = replace(config, pod_model=starting_model(config.fleet, name).name)
        config = replace(config, fleet=fleet)
    if engine_url and list(config.fleet.model_named) != [founder_of(config.fleet)]:
        with suppress(EngineError, TimeoutError):
            async with asyncio.timeout(_ASK_ENGINE_S), aclosing(client_for(engine_url)) as client:
                await client.check()
                config = replace(config, pod_model=model_of_engine(config, *client.names))
    return config


async def restart_for_another_model(
    pod: Pod, setup: Setup, status: Callable[[], SettingsStatus], stop: Callable[[str], None]
) -> None:
    """Stops a pod that should run another of the fleet's models, once its disk has the settings that list it."""

    def would_start_with_its_settings() -> bool:
        newest, own = newest_settings(setup), status()
        return own.is_saved and not (newest and newest.serial > own.serial)

    while True:
        await rest_in_step(_CHECK_MODEL_S)
        wanted = pod.engines_model if isinstance(pod, VllmPod) else pod.config.pod_model
        if (
            wanted != pod.model.name
            and wanted in pod.config.fleet.model_named
            and would_start_with_its_settings()
        ):
            stop(f"this pod is to run {wanted}; a restart takes that up")
            return


async def drain_pod(pod: Pod, within_s: float) -> None:
    """Returns once the pod's streams have all moved or finished, or that time is up."""
    pod.stop_within(within_s)
    while pod.jobs_now and pod.io.now_s() < pod.gone_s - _LAST_FRAMES_S:
        await asyncio.sleep(0.05)
    log.info("drained", extra={"jobs_left": pod.jobs_now})
    await asyncio.sleep(_LAST_FRAMES_S)


def pod_health(pod: Pod) -> dict[str, Any]:
    """Returns the pod's part of `/health`, which fails unless the pod would take new work."""
    if why := pod.why_unavailable():
        return {"open": False, "status": "unavailable", "fault": why}
    return {"open": True}
