"""Runs a pod's manifest as a plain process: its own arguments, environment, files, probes and way of stopping.

Each pod gets a loopback address of its own, new at each start, so the manifests' ports need no changing. Mounts
become directories, and the stores' DNS names their addresses. Images, limits and security settings are ignored.
"""

import asyncio
import os
import re
import subprocess
import sys
from contextlib import suppress
from itertools import count
from pathlib import Path
from random import choice, randrange

import aiohttp

from lanternfall.cluster.stopping import DRAIN_S
from tests.deploy.manifests import REGIONS, rendered

# The program, as a release that speaks the given version of the wire protocol.
_RELEASE = """
from lanternfall.cli.main import main
from lanternfall.runtime import connection
connection.VERSION += {}
main()
"""


class Container:
    def __init__(self, region: str, pod: dict, address: str, process: subprocess.Popen, output: Path) -> None:
        self.region, self.pod, self.address, self.process, self.output = region, pod, address, process, output
        self.name, self.role = pod["metadata"]["name"], pod["metadata"].get("labels", {}).get("role")
        (self.spec,) = pod["spec"]["containers"]
        self.ready = False

    def port(self, name: str) -> int:
        return next(port["containerPort"] for port in self.spec["ports"] if port["name"] == name)

    async def until_ready(self) -> None:
        probe = self.spec["readinessProbe"]["httpGet"]
        async with aiohttp.ClientSession() as session:
            while not self.ready:
                assert self.process.poll() is None, self.output.read_text()
                await asyncio.sleep(0.2)
                with suppress(aiohttp.ClientError):
                    async with session.get(
                        f"{probe.get('scheme', 'http').lower()}://{self.address}:{self.port(probe['port'])}{probe['path']}",
                        ssl=False,
                    ) as answer:
                        self.ready = answer.ok

    async def stop(self) -> None:
        """It must go by itself, cleanly, within its grace period."""
        self.ready = False
        grace_s = self.pod["spec"]["terminationGracePeriodSeconds"]
        if grace_s > DRAIN_S:  # A test that shortens drains gets no more time beyond them.
            grace_s -= DRAIN_S - float(os.environ.get("LANTERNFALL_DRAIN_SECONDS", DRAIN_S))
        async with asyncio.timeout(grace_s):
            await asyncio.sleep(
                self.spec.get("lifecycle", {}).get("preStop", {}).get("sleep", {}).get("seconds", 0)
            )
            self.process.terminate()
            await self.until_done()

    async def until_done(self) -> None:
        while self.process.poll() is None:
            await asyncio.sleep(0.1)
        assert self.process.returncode == 0, self.output.read_text()


class Kubelet:
    def __init__(self, folder: Path, secrets: dict[str, str]) -> None:
        self.files: dict[str, str] = {}  # By name: what to mount in place of the manifests' own.
        self.releases_ahead = 0
        self.containers: list[Container] = []
        self._folder, self._secrets = folder, secrets
        network, numbers = f"127.{randrange(1, 255)}.{randrange(255)}", count(1)
        self._next_address = lambda: f"{network}.{next(numbers)}"
        self._hosts = {f"store.{region}.example": self._next_address() for region in REGIONS}

    def start(self, region: str, name: str, template: dict) -> Container:
        pod = template | {"metadata": template.get("metadata", {}) | {"name": name}}
        (spec,) = pod["spec"]["containers"]
        address = self._hosts[f"store.{region}.example"] if name == "store-0" else self._next_address()
        places = self._hosts | self._mount(region, pod, address)
        environment = self._environment(region, pod, address)

        def local(text: str) -> str:
            return re.sub("|".join(map(re.escape, places)), lambda found: places[found[0]], text)

        program = [sys.executable, "-c", _RELEASE.format(self.releases_ahead)]
        output = self._folder / f"{region}-{name}-{len(self.containers)}.out"
        with output.open("wb") as file:
            process = subprocess.Popen(
                [*program, *(local(_expand(argument, environment)) for argument in spec["args"])],
                env=os.environ | {key: local(value) for key, value in environment.items()},
                stdout=file,
                stderr=file,
            )
        self.containers.append(Container(region, pod, address, process, output))
        return self.containers[-1]

    def running(self, region: str, role: str) -> list[Container]:
        return [c for c in self.containers if (c.region, c.role, c.ready) == (region, role, True)]

    async def serve(self, region: str) -> asyncio.Server:
        """The region's `api` Service: each connection goes to any scheduler that is ready."""

        async def pour(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
            with suppress(OSError):
                while data := await source.read(65536):
                    sink.write(data)
            sink.close()

        async def connect(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with suppress(OSError, IndexError):
                scheduler = choice(self.running(region, "scheduler"))
                far_reader, far_writer = await asyncio.open_connection(
                    scheduler.address, scheduler.port("http")
                )
                await asyncio.gather(pour(reader, far_writer), pour(far_reader, writer))
            writer.close()

        return await asyncio.start_server(connect, "127.0.0.1", 0)

    def close(self) -> None:
        for container in self.containers:
            container.process.kill()
            container.process.wait()

    def _mount(self, region: str, pod: dict, address: str) -> dict[str, str]:
        volumes, places = {volume["name"]: volume for volume in pod["spec"]["volumes"]}, {}
        for mount in pod["spec"]["containers"][0]["volumeMounts"]:
            volume = volumes.get(mount["name"], {})  # If it is not there it is a claim, and outlives the pod.
            folder = self._folder / region / (address if volume else pod["metadata"]["name"]) / mount["name"]
            folder.mkdir(parents=True, exist_ok=True)
            files = {
                item["path"]: self._secrets[item["key"]] for item in volume.get("secret", {}).get("items", ())
            }
            if "configMap" in volume:
                files = _config_map(region, volume["configMap"]["name"])
            for name, content in files.items():
                (folder / name).write_text(self.files.get(name, content))
            places[mount["mountPath"]] = str(folder)
        return places

    def _environment(self, region: str, pod: dict, address: str) -> dict[str, str]:
        (spec,), metadata, environment = pod["spec"]["containers"], pod["metadata"], {}
        fields = {"metadata.name": metadata["name"], "status.podIP": address}
        fields |= {f"metadata.labels['{key}']": value for key, value in metadata.get("labels", {}).items()}
        for source in spec["envFrom"]:
            environment |= _config_map(region, source["configMapRef"]["name"])
        for variable in spec.get("env", ()):
            match variable:
                case {"valueFrom": {"fieldRef": {"fieldPath": path}}}:
                    environment[variable["name"]] = fields[path]
                case _:
                    environment[variable["name"]] = _expand(variable["value"], environment)
        return environment


def _config_map(region: str, name: str) -> dict[str, str]:
    return next(
        m["data"] for m in rendered(region) if (m["kind"], m["metadata"]["name"]) == ("ConfigMap", name)
    )


def _expand(text: str, environment: dict[str, str]) -> str:
    return re.sub(r"\$\((\w+)\)", lambda found: environment[found[1]], text)
