"""Fails requests that are waiting on connections which their engine has forgotten, and a proxy keeps open."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from math import inf

from lanternfall.engine.remote.client import EngineClient
from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.remote.health import EngineHealth
from lanternfall.engine.remote.sequence import RemoteSequence, StepCounter
from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.serving import DeclineReason

log = logging.getLogger(__name__)

MIN_REVIVAL_S = 2.0
_UNCOUNTED_SILENCE_S = 4.0  # Longer, since a busy engine's counts can be short by chance.
_PATIENCE_GROWTH, _PATIENCE_LASTS_S = 4, 600.0
_PASSED_STREAM_S = 30.0  # With no count to go by. It is long, since a stream that is given up may lose all.


class SilenceWatch:
    def __init__(self, io: NodeIO, client: EngineClient, health: EngineHealth, steps: StepCounter) -> None:
        self._io = io
        self._client = client
        self._health = health
        self._steps = steps
        self._watching: set[asyncio.Task[None]] = set()
        self._patience_s = _UNCOUNTED_SILENCE_S  # With a call that would be silent even if all were well.
        self._patient_until_s = 0.0
        self._preemptions: float | None = None
        self._preempted_s = (
            self._back_s
        ) = -inf  # When that count last rose, and when TCP will have caught up.

    def stop(self) -> None:
        for task in self._watching:
            task.cancel()

    def on_return(self, sequences: list[RemoteSequence], away_s: float) -> None:
        """Watches the requests of an engine that is back. TCP may take as long to deliver again as it was away."""
        self._back_s = time.monotonic() + away_s
        self._watch_for_silence(sequences, max(away_s, MIN_REVIVAL_S))

    def on_calls_missing(self, sequences: list[RemoteSequence]) -> None:
        """Watches the streams of an engine that counts fewer requests than it was sent."""
        self._watch_for_silence([each for each in sequences if each.is_owed_tokens], _UNCOUNTED_SILENCE_S)

    def on_no_calls(self, sequences: list[RemoteSequence]) -> None:
        """Watches the other requests of an engine that counts none, since they may be silent and well.

        One may still be only slow on its way there. So the wait grows each time, until it outlasts any such delay.
        """
        others = [each for each in sequences if not (each.is_owed_tokens or each.is_compiling)]
        wait_s = self._patience_s if self._io.now_s() < self._patient_until_s else _UNCOUNTED_SILENCE_S

        def fail_if_uncounted(
            sequence: RemoteSequence, task: asyncio.Task[None] | None, outputs: int
        ) -> None:
            if self._health.counts_no_request and sequence.outputs == outputs and task and not task.done():
                self._grow_patience(wait_s)
                self._fail_if_silent(sequence, task, outputs)

        self._watch_for_silence(others, wait_s, fail_if_uncounted)

    def on_scrape(self, sequences: list[RemoteSequence], preemptions: float | None) -> None:
        """Watches the streams that have long been silent, since an engine with other work never counts too few.

        Each of its steps gives a token to every stream that has begun, unless it has preempted that one.
        """
        if preemptions is None or preemptions != self._preemptions:
            self._preemptions, self._preempted_s = preemptions, time.monotonic()

        def is_overdue(sequence: RemoteSequence) -> bool:
            if (
                sequence.is_compiling
                or not sequence.is_owed_tokens
                or not sequence.task
                or sequence.task.done()
                or self._client.overflow.waiting
            ):
                return False
            # A frontend that needs messages may hold events back while it parses a call.
            may_rest = sequence.deltas and self._client.chat_route.needs_messages
            may_rest = may_rest or sequence.output_s < self._preempted_s + MIN_REVIVAL_S
            return not may_rest and time.monotonic() > max(sequence.output_s, self._back_s) + _PASSED_STREAM_S

        def fail_if_passed(sequence: RemoteSequence, task: asyncio.Task[None] | None, outputs: int) -> None:
            if task is sequence.task and is_overdue(sequence):
                self._fail_if_silent(sequence, task, outputs)

        if not self._watching and (overdue := list(filter(is_overdue, sequences))):
            self._watch_for_silence(overdue, _UNCOUNTED_SILENCE_S, fail_if_passed)

    def _grow_patience(self, waited_s: float) -> None:
        self._patience_s = _PATIENCE_GROWTH * waited_s
        self._patient_until_s = self._io.now_s() + self._patience_s + _PATIENCE_LASTS_S

    def _watch_for_silence(
        self, sequences: list[RemoteSequence], wait_s: float, judge: Callable[..., None] | None = None
    ) -> None:
        """The wait begins once the engine has answered a probe, since one step may take longer than that.

        A stream that it has preempted is ahead of the probe in its queue, so that has had a step by then too.
        """

        async def watch() -> None:
            while any(task and not task.done() for _, task, _ in watched):
                with suppress(EngineError):
                    await self._client.probe(ask_for_handoff=False)
                    break
                await asyncio.sleep(MIN_REVIVAL_S)
            for each in watched:
                self._io.call_at(self._io.now_s() + wait_s, judge or self._fail_if_silent, *each)

        watched = [(sequence, sequence.task, sequence.outputs) for sequence in sequences]
        self._watching.add(watching := asyncio.create_task(watch()))
        watching.add_done_callback(self._watching.discard)

    def _fail_if_silent(
        self, sequence: RemoteSequence, task: asyncio.Task[None] | None, outputs: int
    ) -> None:
        is_silent = task and task is sequence.task and sequence.outputs == outputs and not task.done()
        if is_silent and not sequence.shows_steps and self._health.may_be_working_on(sequence.opened_s):
            # Such a reply is silent until its end, and the engine was only paused or cut off.
            self._io.call_at(self._io.now_s() + MIN_REVIVAL_S, self._fail_if_silent, sequence, task, outputs)
        elif is_silent and task and task.cancel():
            log.warning("a request is silent, though its engine answers others")
            self._steps.excuse_silence(self._io.now_s())
            sequence.give_up(DeclineReason.BROKEN, EngineError("it is silent").failure)
        elif not outputs and sequence.outputs:  # Those may be old, and have waited for its examination.
            self._watch_for_silence([sequence], MIN_REVIVAL_S)
