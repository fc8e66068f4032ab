"""Rents real engines by running an operator's own start and stop commands.

A shell command can be neither fenced nor undone. So the desired engines are kept in the store with the leader's
term, and a command runs only after the write that asks for it has succeeded.
"""

import asyncio
import logging
import math
import os
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine, Mapping
from contextlib import suppress
from pathlib import Path

import aiohttp
import msgspec
from msgspec import Struct

from lanternfall.config.cost_model import Positive
from lanternfall.config.files import read_settings_file
from lanternfall.controller.controller import Controller
from lanternfall.controller.provider import list_prices
from lanternfall.controller.telemetry import Silence
from lanternfall.protocol.node import Member, Store, StoreEntry
from lanternfall.protocol.sizing import Ending, LaunchOrder, Listing
from lanternfall.providers.desired import DesiredEngines, EngineFindings, RentalStage, Timeouts, source_of
from lanternfall.providers.prices import PriceFeed
from lanternfall.providers.shell import Command, run_command
from lanternfall.runtime.process import write_if_room
from lanternfall.runtime.tls import Tls

log = logging.getLogger(__name__)


DESIRED_KEY = "controller.engines"
SOLD_OUT_STATUS = os.EX_TEMPFAIL
RETRY_STOP_S = 10.0
_PROBE = aiohttp.ClientTimeout(total=1.0)

_ASK_REGIONS_S = 10.0


def _decode(content: bytes) -> DesiredEngines:
    return msgspec.json.decode(content or b"{}", type=DesiredEngines)


class Commands(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    start: Command
    stop: Command
    timeout_s: Positive = 300.0  # For either command to exit.
    boot_timeout_s: Positive = 900.0  # From the exit of `start`, for the pod to be healthy.
    env: dict[str, str] = {}
    price_command: Command | None = None
    price_every_s: Positive = 60.0

    def price_feeds(self, directory: Path) -> dict[str, PriceFeed]:
        command = self.price_command
        return {"": PriceFeed(command, self.price_every_s, directory, self.env)} if command else {}


def read_commands(path: Path) -> Commands:
    return read_settings_file(path, Commands, f"--commands {path}")


class CommandProvider:
    """The controller's `Provider` for real engines. It runs the commands that `DesiredEngines` asks for.

    Each round reads the desired state, adds what has happened since, writes it, and only then runs commands. A
    deposed leader's write fails, so it begins no new one. Commands run beside the rounds, so a slow one holds up
    nothing else.
    """

    def __init__(
        self,
        commands: Commands,
        directory: Path,
        env: Mapping[str, str],
        tls: Tls | None,
        published_regions: Callable[[Store], Awaitable[Collection[str] | None]],
        node: Controller,
        state: Path | None = None,
    ) -> None:
        """Commands run in `directory`, with `env` to tell them how to join this cluster.

        The folder `state` keeps a copy of the desired state, which outlives a restore of the store.
        """
        self._commands, self._directory, self._tls, self._node = commands, directory, tls, node
        self._env = {**os.environ, **env, **commands.env}
        self._timeouts = Timeouts(commands.timeout_s, commands.boot_timeout_s)
        self._published_regions, self._asked_regions_s = published_regions, -math.inf
        self._term = self._number = 0
        self._epoch: float | None = None  # The desired state's time, when our own clock read 0.
        self._round: asyncio.Task[None] | None = None
        # Orders are kept only until the next round. The controller repeats any that is lost.
        self._launches: dict[str, LaunchOrder] = {}
        self._terminations: set[str] = set()
        self._running: dict[str, asyncio.Task[None]] = {}  # At most one command for each pod.
        # These two are kept until the desired state has them, so that no outcome is lost with a write.
        self._starts: dict[str, Ending | None] = {}
        self._stopped: set[str] = set()
        self._troubles: dict[tuple[str, str], str] = {}  # By command and region, until it succeeds there.
        self._booting: list[str] = []
        self._copy = state and state / "engines.json"
        self._confirmed = b""  # The last desired state that this controller has acted on.
        with suppress(OSError, msgspec.DecodeError):
            self._confirmed = msgspec.json.encode(_decode(self._copy.read_bytes())) if self._copy else b""

    def ask_listing(self, term: int, then: Callable[[Listing], None]) -> None:
        if term != self._term:
            self._term, self._launches, self._terminations, self._epoch = term, {}, set(), None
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
        desired = _decode(entry.value)
        if entry.value != self._confirmed:
            desired.recall(_decode(self._confirmed))
        removed, now, unix_time = await self._removed_regions(desired), self._time_of(desired), time.time()
        if term >= desired.term:
            desired.term = term
            found = EngineFindings(
                node.members, node.silence_of, removed, healthy, dict(self._starts), set(self._stopped)
            )
            desired.observe(found, self._timeouts, now)
            desired.adopt(node.config.fleet, node.members, now, unix_time)
            desired.give_up_lost_boots(node.config.fleet, self._is_absent, now)
            for name in terminations:
                desired.end(name, "ended", now)
            for order in launches:
                desired.launch(order, unix_time)
            desired.begin_starts(node.config.fleet, me, self._timeouts, now)
            if (content := msgspec.json.encode(desired)) != entry.value:
                written = asyncio.Future[int | None]()
                store.swap(DESIRED_KEY, content, entry.revision, written.set_result)
                if not await asyncio.shield(written):
                    return
            await self._remember(content)
            self._starts = {name: how for name, how in self._starts.items() if name not in found.starts}
            self._stopped -= set(found.stopped)
            self._booting = desired.booting()
            for order in desired.due_to_start(me):
                self._begin(order, self._start)
            for order in desired.due_to_stop(now):
                self._begin(order, self._stop)
        self._number += 1
        instances = desired.instances(self._is_absent, node.config.fleet.boot_s, now)
        quotes, troubles = list_prices(node.config.fleet), tuple(self._troubles.values())
        listing = Listing(self._number, desired.term, instances, desired.endings, quotes, troubles=troubles)
        then(msgspec.structs.replace(listing, stopping=desired.stopping()))

    def _is_absent(self, pod: str) -> bool:
        return pod not in self._node.members and self._node.silence_of(pod) not in (None, Silence.MAY_SERVE)

    async def _remember(self, content: bytes) -> None:
        is_news, self._confirmed = content != self._confirmed, content
        if is_news and self._copy:
            await asyncio.to_thread(write_if_room, self._copy, content, durably=True)

    def _time_of(self, desired: DesiredEngines) -> float:
        own_s, latest = self._node.io.now_s(), desired.latest_time()
        if self._epoch is None or (latest or 0.0) > self._epoch + own_s:
            self._epoch = (latest or time.time()) - own_s
        return self._epoch + own_s

    async def _removed_regions(self, desired: DesiredEngines) -> set[str]:
        """A region that our fleet lacks may instead have been added since this process started."""
        rented = {r.order.region for r in desired.rentals.values() if r.stage is not RentalStage.STOPPING}
        unknown, now_s = rented - self._node.config.fleet.region_named.keys(), self._node.io.now_s()
        if not unknown or now_s < self._asked_regions_s + _ASK_REGIONS_S:
            return set()
        self._asked_regions_s = now_s
        published = await self._published_regions(self._node.io.store)
        return set() if published is None else unknown.difference(published)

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
        is_sold_out = status == SOLD_OUT_STATUS and (order.spot or source_of(order) != order.region)
        self._starts[order.name] = None if status == 0 else "stock-out" if is_sold_out else "boot-failure"

    async def _stop(self, order: LaunchOrder) -> None:
        if await self._run("stop", self._commands.stop, order) == 0:
            self._stopped.add(order.name)
        else:
            await asyncio.sleep(RETRY_STOP_S)

    async def _run(self, what: str, command: str, order: LaunchOrder) -> int | None:
        """Its exit status, or `None` if it took too long or could not be run."""
        market = "spot" if order.spot else "on-demand"
        region = self._node.config.fleet.region_named.get(order.region)
        pool = region and region.pool_named_in(order.name)
        env = self._env | {
            "LANTERNFALL_POD": order.name,
            "LANTERNFALL_REGION": order.region,
            "LANTERNFALL_ROLE": order.role,
            "LANTERNFALL_MODEL": order.model or self._node.config.fleet.default_model.name,
            "LANTERNFALL_POOL": source_of(order).partition("-pod-")[2] or market,  # Even once it is removed.
            "LANTERNFALL_MARKET": pool.market if pool else market,
        }
        log.info("running the %s command", what, extra={"pod": order.name})
        result = await run_command(command, self._directory, env, self._timeouts.command_s)
        self._troubles.pop((what, order.region), None)
        if result.status != 0:
            self._troubles[what, order.region] = f"The {what} command for {order.name} {result.failure}"
            facts = {"pod": order.name, "status": result.status, "output": result.output + result.errors}
            log.error("the %s command failed", what, extra=facts)
        return result.status
