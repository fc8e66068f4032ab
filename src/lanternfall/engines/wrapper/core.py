"""A pod whose engine is a real vLLM server. To schedulers it is a pod like any other, that moves no cache.

Unlike the cores it holds a socket, so it runs only live. It is open while its engine is healthy.
"""

from msgspec.structs import replace

from lanternfall.engines.vllm.client import Engine
from lanternfall.engines.wrapper.continuation import sampling_of
from lanternfall.engines.wrapper.health import EngineHealth
from lanternfall.engines.wrapper.jobs import Jobs
from lanternfall.engines.wrapper.mirror import Mirror
from lanternfall.engines.wrapper.outflow import FLUSH_INTERVAL_S
from lanternfall.model.blocks import BLOCK_TOKENS
from lanternfall.model.messages.control import NOTICE_MOVES_S, Drain
from lanternfall.model.messages.serving import Move
from lanternfall.model.messages.status import STATUS_INTERVAL_S, AllKeys, Resync, Status
from lanternfall.model.node import Charter, Node, Port
from lanternfall.model.token_rows import GOES_ON


class EnginePod(Node):
    def __init__(self, port: Port, charter: Charter, url: str) -> None:
        super().__init__(port, charter)
        me, profile = port.me, charter.fleet.profile_of(port.me.region, port.me.role)
        self._engine = Engine(url)
        capacity_blocks = profile.memory_bytes // profile.kv_bytes_per_token // BLOCK_TOKENS
        self._mirror = Mirror(me.name, me.region, capacity_blocks)
        self._health = EngineHealth(
            self._engine,
            expects_handoff=charter.fleet.region_named[me.region].engines_hand_off,
            only_prefills=me.role == "prefill",
            queued_s=lambda: self._jobs.work.queued_s(),
            on_change=self._open_or_close,
            on_restart=self._mirror.clear,
        )
        self._jobs: Jobs = Jobs(self, self._engine, self._mirror, self._health)
        self._moves_from_s: float | None = None  # Set once it is draining.
        self._status_number = 0
        self.handlers |= {Resync: self._on_resync, Drain: self._on_drain}

    @property
    def jobs_now(self) -> int:
        return len(self._jobs.work.by_attempt)

    @property
    def is_open(self) -> bool:
        return self._jobs.open

    @property
    def fault(self) -> str:
        """Why its engine cannot serve, or nothing if it can."""
        return self._health.fault

    def start(self) -> None:
        self.every(STATUS_INTERVAL_S, self._send_status)
        self.every(FLUSH_INTERVAL_S, self._flush)
        self.every(1.0, self._each_second)

    def on_peer_down(self, name: str) -> None:
        self._jobs.on_peer_down(name)

    async def watch_engine(self) -> None:
        try:
            await self._health.keep_watching()
        finally:
            await self._engine.close()

    def _open_or_close(self) -> None:
        """Says so at once, so that its streams do not fail over to this very pod."""
        self._jobs.open = not self.fault and self._moves_from_s is None
        self._send_status()

    def _send_status(self) -> None:
        me = self.port.me
        load = self._jobs.work.load(me, is_open=self.is_open, hands_off=self._health.hands_off)
        load = replace(load, window_tokens=self._engine.window_tokens, fault=self.fault)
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
                # A sampled reply would have to start again, so it stays for as long as it can.
                if job.offer.reply and sampling_of(job.offer.reply).can_continue:
                    self.port.send(job.asker, Move([job.attempt]))

    def _on_resync(self, scheduler: str, _: Resync) -> None:
        self.port.send(scheduler, AllKeys(self.port.me.incarnation, self._mirror.keys()))

    def _on_drain(self, _: str, drain: Drain) -> None:
        if drain.then_role is None:  # An engine's role is set where it is started.
            self._moves_from_s = self.port.now_s() + drain.within_s - NOTICE_MOVES_S
            self._open_or_close()
