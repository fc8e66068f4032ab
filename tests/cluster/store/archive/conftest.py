"""One bare NATS server, with three archivers in this process, as if each were beside a node of its own."""

import asyncio
import shutil
import subprocess
import sysconfig
import zlib
from contextlib import AsyncExitStack
from pathlib import Path
from random import Random

import msgspec
import pytest

from lanternfall.cluster.local.layout import FreePorts
from lanternfall.cluster.store.archive.archiver import Archiver, Timings
from lanternfall.cluster.store.archive.index import Archive
from lanternfall.cluster.store.archive.service import Library, Service
from lanternfall.runtime.archive import LiveLog, LogReader
from lanternfall.runtime.store import StoreConnection, store_id_in, table_config

LOG = "log"
LOG_BYTES = 2**20


class Rig:
    def __init__(self, folder: Path, stack: AsyncExitStack) -> None:
        self.folder, self._stack, self._ports = folder, stack, FreePorts("127.0.0.1")
        self.disk = folder / "server"
        self.archives: dict[int, Archive] = {}
        self.archivers: dict[int, Archiver] = {}
        self._services: dict[int, tuple[asyncio.Task, asyncio.Task]] = {}
        self.written: dict[int, tuple[str, bytes]] = {}  # By sequence number.
        self._rng = Random(1)

    async def start_server(self) -> None:
        self._address = f"127.0.0.1:{(port := self._ports.take())}"
        program = shutil.which("nats-server", path=sysconfig.get_path("scripts"))
        command = [program, "-js", "-a", "127.0.0.1", "-p", str(port), "-sd", str(self.disk)]
        command += ["-c", str(config := self.folder / "nats.conf")]
        config.write_text("max_payload: 8MB")
        self.server = self._stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE))
        self._stack.callback(self.server.kill)
        while b"Server is ready" not in self.server.stderr.readline():
            assert self.server.poll() is None
        self.connection = StoreConnection([self._address], b"secret", 3)
        await self._stack.enter_async_context(self.connection.kept())
        await until(lambda: self.connection.is_up)
        self.live = LiveLog(self.connection, LOG)

    async def create(self, config: dict) -> dict:
        body = msgspec.json.encode({"first_seq": 1000} | config)
        return (await self.connection.ask(f"$JS.API.STREAM.CREATE.{config['name']}", body))["config"]

    async def found(self) -> None:
        self.store_id = store_id_in(await self.create(table_config("control")))
        limits = {"max_bytes": LOG_BYTES, "discard": "new", "allow_direct": True}
        await self.create({"name": LOG, "subjects": [f"{LOG}.>"]} | limits)

    async def start(self, rank: int, max_bytes: int = 2**40, mirror=None) -> Archiver:
        self.archives[rank] = archive = Archive(self.disk_of(rank) / "archive" / self.store_id)
        connection = StoreConnection([self._address], b"secret", 3)
        peers = [each for each in range(3) if each != rank]
        archiver = Archiver(connection, archive, peers, max_bytes, Timings(), mirror and mirror(archive))
        service = Service(connection, rank, Library(archive), archiver.flush)
        self._services[rank] = tuple(map(asyncio.create_task, (connection.keep(), service.keep_answering())))
        self._stack.push_async_callback(self.stop, rank)
        await until(lambda: connection.is_up and len(connection.client._subs) >= 15)
        await connection.client.flush()
        self.archivers[rank] = archiver
        return archiver

    async def stop(self, rank: int) -> None:
        for task in (tasks := self._services.pop(rank, ())):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        self.archivers.pop(rank, None)

    def disk_of(self, rank: int) -> Path:
        return self.folder / f"node-{rank}"

    async def append(self, count: int, size_bytes: int = 2000) -> int:
        """Returns how many the log took. Pages are uneven: a few have most messages."""
        for done in range(count):
            subject = f"{LOG}.{self._rng.choice('fv')}.{int(self._rng.paretovariate(1)) % 50:x}"
            body = zlib.compress(self._rng.randbytes(size_bytes), 1)
            reply = await self.connection.ask(subject, body, {"Note": "kept as it is"})
            if "error" in reply:
                return done
            self.written[reply["seq"]] = subject, body
        return count

    async def flush_all(self) -> None:
        for archiver in list(self.archivers.values()):
            await archiver.flush()

    async def overflow(self, rounds: int = 6) -> None:
        """Writes more than the live log can hold, so that its start is only in the archives."""
        for _ in range(rounds):
            assert await self.append(110) == 110
            await self.flush_all()
        assert (await self.live.state()).first > min(self.written)

    async def read(self, subject: str | None = None) -> dict[int, tuple[str, bytes]]:
        batch = await LogReader(self.connection, LOG).read_all(subject)
        assert not batch.lost and not batch.dropped
        assert [each.seq for each in batch.messages] == sorted({each.seq for each in batch.messages})
        return {each.seq: (each.subject, each.body) for each in batch.messages}


async def make_room(archiver) -> None:
    """One round of each loop of `keep_making_room`."""
    try:
        await archiver._upload()
    finally:
        await archiver._drop_released()


async def until(condition) -> None:
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


@pytest.fixture
async def start_rig(tmp_path):
    """Gives a server with no stream."""
    async with AsyncExitStack() as stack:

        async def start(name: str) -> Rig:
            (tmp_path / name).mkdir()
            rig = Rig(tmp_path / name, stack)
            await rig.start_server()
            return rig

        yield start


@pytest.fixture
async def rig(start_rig):
    rig = await start_rig("old")
    await rig.found()
    for rank in range(3):
        await rig.start(rank)
    return rig
