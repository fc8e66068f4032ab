"""A pod whose engine is a real vLLM server. To schedulers it is a pod like any other, that moves no cache.

Unlike the cores it holds a socket, so it runs only live. It is open while its engine is healthy.
"""

import asyncio
import logging

from lanternfall.engines.wrapper.client import Engine, EngineError
from lanternfall.engines.wrapper.jobs import Jobs
from lanternfall.engines.wrapper.mirror import Mirror
from lanternfall.engines.wrapper.outflow import FLUSH_INTERVAL_S
from lanternfall.model.blocks import BLOCK_TOKENS
from lanternfall.model.messages.control import NOTICE_MOVES_S, Drain
from lanternfall.model.messages.serving import Move
from lanternfall.model.messages.status import AllKeys, Resync, Status
from lanternfall.model.node import Charter, Node, Port
from lanternfall.model.token_rows import GOES_ON
from lanternfall.pod.reporter import STATUS_INTERVAL_S

log = logging.getLogger(__name__)

_CHECK_INTERVAL_S = 0.5
_SLOW_ANSWER_S = 1.0  # An engine that takes this long over a health check is given no new work meanwhile.


class EnginePod(Node):
    def __init__(self, port: Port, charter: Charter, url: str) -> None:
        super().__init__(port, charter)
        me, profile = port.me, charter.fleet.profile_of(port.me.region, port.me.role)
        self._engine = Engine(url)
        self._hands_off = charter.fleet.region_named[me.region].engines_hand_off
        capacity_blocks = profile.memory_bytes // profile.kv_bytes_per_token // BLOCK_TOKENS
        self._mirror = Mirror(me.name, me.region, capacity_blocks)
        self._jobs = Jobs(self, self._engine, self._mirror, self._close)
        self._healthy: bool | None = None
        self._moves_from_s: float | None = None  # Set once it is draining.
        self._status_number = 0
        self.handlers |= {Resync: self._on_resync, Drain: self._on_drain}

    @property
    def jobs_now(self) -> int:
        return len(self._jobs.work.by_attempt)

    @property
    def is_open(self) -> bool:
        return self._jobs.open

    def start(self) -> None:
        self.every(STATUS_INTERVAL_S, self._send_status)
        self.every(FLUSH_INTERVAL_S, self._flush)
        self.every(1.0, self._each_second)

    def on_peer_down(self, name: str) -> None:
        self._jobs.on_peer_down(name)

    async def watch_engine(self) -> None:
        try:
            while True:
                suspicion = asyncio.get_running_loop().call_later(_SLOW_ANSWER_S, self._close)
                try:
                    await self._engine.check()
                except EngineError as error:
                    if self._healthy is not False:
                        log.warning("the engine at %s is not serving: %s", self._engine.url, error)
                    self._healthy = False
                    self._mirror.clear()  # It has probably restarted by the time that it answers again.
                    self._close()
                else:
                    self._healthy, self._jobs.open = True, self._moves_from_s is None
                suspicion.cancel()
                await asyncio.sleep(_CHECK_INTERVAL_S)
        finally:
            await self._engine.close()

    def _close(self) -> None:
        """Says so at once, so that its streams do not fail over to this very pod."""
        if self._jobs.open:
            self._jobs.open = False
            self._send_status()

    def _send_status(self) -> None:
        me = self.port.me
        load = self._jobs.work.load(me, is_open=self.is_open, hands_off=self._hands_off)
        self._status_number += 1
        schedulers = self.names_of("scheduler", me.region) or self.names_of("scheduler")
        self.port.broadcast(schedulers, Status(self._status_number, load, self._mirror.take_changes()))

    def _flush(self) -> None:
        jobs = self._jobs
        jobs.outflow.flush(*[each for each in jobs.work.by_attempt.values() if each.end == GOES_ON])

    def _each_second(self) -> None:
        self._jobs.expire()
        self._jobs.work.forgive()
        if self._moves_from_s is not None and self._moves_from_s <= self.port.now_s():
            for job in self._jobs.work.by_attempt.values():
                if job.offer.reply:
                    self.port.send(job.asker, Move([job.attempt]))

    def _on_resync(self, scheduler: str, _: Resync) -> None:
        self.port.send(scheduler, AllKeys(self.port.me.incarnation, self._mirror.keys()))

    def _on_drain(self, _: str, drain: Drain) -> None:
        if drain.then_role is None:  # An engine's role is set where it is started.
            self._moves_from_s = self.port.now_s() + drain.within_s - NOTICE_MOVES_S
            self._close()
