"""The controller's `Provider` for real engines: it keeps the `DesiredEngines`, and runs the commands that the
desired state asks for.

Each round reads the desired state, adds what has happened since, writes it, and only then runs commands. A
deposed leader's write fails, so it begins no new one. Commands run beside the rounds, so a slow one holds up
nothing else.
"""

import asyncio
import logging
import os
import signal
import time
from collections.abc import Callable, Coroutine, Mapping
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryFile
from typing import Annotated

import aiohttp
import msgspec
from msgspec import Meta, Struct

from lanternfall.config.cost_model import Positive
from lanternfall.config.fleet_errors import InputError
from lanternfall.controller.reconciler_provider import list_prices
from lanternfall.protocol.control_messages_cloud import Ending, LaunchOrder, Listing
from lanternfall.protocol.node import Member, Node, StoreEntry
from lanternfall.providers.commands_book import DesiredEngines, EngineFindings, Timeouts
from lanternfall.runtime.tls import Tls

log = logging.getLogger(__name__)

DESIRED_KEY = "controller.engines"
SOLD_OUT_STATUS = os.EX_TEMPFAIL
RETRY_STOP_S = 10.0
_PROBE = aiohttp.ClientTimeout(total=1.0)
_LOGGED_OUTPUT_BYTES = 2000

Command = Annotated[str, Meta(min_length=1)]


class Commands(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    start: Command
    stop: Command
    timeout_s: Positive = 300.0  # For either to exit.
    boot_timeout_s: Positive = 900.0  # From then, for the pod to be healthy.
    env: dict[str, str] = {}


def read_commands(path: Path) -> Commands:
    try:
        return msgspec.toml.decode(path.read_bytes(), type=Commands)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"--commands {path}: {getattr(error, 'strerror', error)}") from None


class CommandProvider:
    def __init__(
        self, commands: Commands, directory: Path, env: Mapping[str, str], tls: Tls | None, node: Node
    ) -> None:
        """Commands run in `directory`, with `env` to tell them how to join this cluster."""
        self._commands, self._directory, self._tls, self._node = commands, directory, tls, node
        self._env = {**os.environ, **env, **commands.env}
        self._timeouts = Timeouts(commands.timeout_s, commands.boot_timeout_s)
        self._term = self._number = 0
        self._round: asyncio.Task[None] | None = None
        # Until the next round. The controller repeats what is lost.
        self._launches: dict[str, LaunchOrder] = {}
        self._terminations: set[str] = set()
        self._running: dict[str, asyncio.Task[None]] = {}  # At most one command for each pod.
        # These two are kept until the desired state has them, so that no outcome is lost with a write.
        self._starts: dict[str, Ending | None] = {}
        self._stopped: set[str] = set()
        self._troubles: dict[
            tuple[str, str], str
        ] = {}  # By command and region, until it next succeeds there.
        self._booting: list[str] = []

    def ask_listing(self, term: int, then: Callable[[Listing], None]) -> None:
        if term != self._term:
            self._term, self._launches, self._terminations = term, {}, set()
        if self._round is None or self._round.done():
            if self._round:
                finished, self._round = self._round, None
                finished.result()  # So that a bug in it is logged and counted.
            self._round = asyncio.create_task(self._run_round(term, then))

    def launch(self, term: int, order: LaunchOrder) -> None:
        if term == self._term:
            self._launches[order.name] = order

    def terminate(self, term: int, name: str) -> None:
        if term == self._term:
            self._terminations.add(name)

    async def _run_round(self, term: int, then: Callable[[Listing], None]) -> None:
        launches, terminations = self._launches.values(), self._terminations
        self._launches, self._terminations = {}, set()
        node, store, me = self._node, self._node.io.store, self._node.io.me.incarnation
        healthy = await self._healthy([node.members[name] for name in self._booting if name in node.members])
        read = asyncio.Future[StoreEntry | None]()
        store.read(DESIRED_KEY, read.set_result)
        if (entry := await asyncio.shield(read)) is None:
            return
        desired, now = msgspec.json.decode(entry.value or b"{}", type=DesiredEngines), time.time()
        if term >= desired.term:
            desired.term = term
            found = EngineFindings(node.members, healthy, dict(self._starts), set(self._stopped))
            desired.observe(found, self._timeouts, now)
            desired.adopt(node.members, now)
            for name in terminations:
                desired.end(name, "ended", now)
            for order in launches:
                desired.launch(order, now)
            desired.begin_starts(node.config.fleet, me, self._timeouts, now)
            if (content := msgspec.json.encode(desired)) != entry.value:
                written = asyncio.Future[int | None]()
                store.swap(DESIRED_KEY, content, entry.revision, written.set_result)
                if not await asyncio.shield(written):
                    return
            self._starts = {name: how for name, how in self._starts.items() if name not in found.starts}
            self._stopped -= set(found.stopped)
            self._booting = desired.booting()
            for order in desired.due_to_start(me):
                self._begin(order, self._start)
            for order in desired.due_to_stop(now):
                self._begin(order, self._stop)
        self._number += 1
        instances, quotes = desired.instances(now), list_prices(node.config.fleet)
        troubles = tuple(self._troubles.values())
        then(Listing(self._number, desired.term, instances, desired.endings, quotes, troubles=troubles))

    async def _healthy(self, members: list[Member]) -> set[str]:
        """A pod may join long before its engine has loaded the model."""

        async def is_healthy(member: Member) -> bool:
            ssl = self._tls.dialling if self._tls else True
            with suppress(aiohttp.ClientError, OSError):
                async with session.get(f"{member.url}/health", ssl=ssl, timeout=_PROBE) as response:
                    return response.ok
            return False

        if not members:
            return set()
        async with aiohttp.ClientSession() as session:
            answers = await asyncio.gather(*map(is_healthy, members))
        return {member.name for member, is_well in zip(members, answers, strict=True) if is_well}

    def _begin(self, order: LaunchOrder, act: Callable[[LaunchOrder], Coroutine[None, None, None]]) -> None:
        name = order.name
        if name not in self._running and name not in self._starts and name not in self._stopped:
            self._running[name] = asyncio.create_task(act(order))
            self._running[name].add_done_callback(lambda _: self._running.pop(name))

    async def _start(self, order: LaunchOrder) -> None:
        status = await self._run("start", self._commands.start, order)
        is_sold_out = status == SOLD_OUT_STATUS and order.spot
        self._starts[order.name] = None if status == 0 else "stock-out" if is_sold_out else "boot-failure"

    async def _stop(self, order: LaunchOrder) -> None:
        if await self._run("stop", self._commands.stop, order) == 0:
            self._stopped.add(order.name)
        else:
            await asyncio.sleep(RETRY_STOP_S)

    async def _run(self, what: str, command: str, order: LaunchOrder) -> int | None:
        """Its exit status, or `None` if it took too long or could not be run."""
        env = self._env | {
            "LANTERNFALL_POD": order.name,
            "LANTERNFALL_REGION": order.region,
            "LANTERNFALL_ROLE": order.role,
            "LANTERNFALL_MARKET": "spot" if order.spot else "on-demand",
        }
        log.info("running the %s command", what, extra={"pod": order.name})
        status, said = None, b""
        try:
            # Not a pipe, which anything that the command leaves running would hold open.
            with TemporaryFile() as output:
                process = await asyncio.create_subprocess_shell(
                    command,
                    stdin=asyncio.subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    cwd=self._directory,
                    env=env,
                    start_new_session=True,  # Stopping a controller must not stop its engines.
                )
                try:
                    status = await asyncio.wait_for(process.wait(), self._timeouts.command_s)
                except TimeoutError:
                    os.killpg(process.pid, signal.SIGKILL)
                    await process.wait()
                output.seek(max(output.seek(0, os.SEEK_END) - _LOGGED_OUTPUT_BYTES, 0))
                said = output.read()
        except OSError as error:
            said = str(error).encode()
        self._troubles.pop((what, order.region), None)
        if status != 0:
            how = "did not finish" if status is None else f"exited with {status}"
            self._troubles[what, order.region] = f"The {what} command for {order.name} {how}"
            facts = {"pod": order.name, "status": status, "output": said.decode(errors="replace")}
            log.error("the %s command failed", what, extra=facts)
        return status
