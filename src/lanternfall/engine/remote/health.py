"""Decides whether a pod's engine can serve.

An engine's `/health` shows only that its HTTP server is up. So the proof that it can serve is a token: one that it
made lately for anybody, or else one that it is asked for now. After each start it is also *examined*: for a KV
connector, whatever the fleet file claims, and for its model (see `identity`).

Behind a proxy an engine can be replaced without one failed call. So no answer is used until the engine's `Start`,
read after that answer came, shows that it has not been. If it shows none, its fingerprint is taken again.
An engine with the door names its process in each answer, and a name that came with its `Start` needs no such read.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from math import inf
from typing import Protocol

from lanternfall.engine.remote.backend import Backend, Start
from lanternfall.engine.remote.client import Stats
from lanternfall.engine.remote.errors import EngineAborted, EngineAway, EngineError, Refused
from lanternfall.engine.remote.identity import IdentityCheck, Unrecorded
from lanternfall.engine.remote.identity_records import BASE
from lanternfall.engine.remote.lease_meter import SHORTEST_S, LeaseMeter

log = logging.getLogger(__name__)

CHECK_INTERVAL_S = 0.5
SCRAPE_INTERVAL_S = 2.0
SLOW_ANSWER_S = 1.0  # An engine that takes this long over a health check is given no new work meanwhile.
_ASK_AGAIN_S = 0.2  # On a new connection each time, while a health check is slow.
_LOST_S = 1.5  # Once those have been answered for this long, the check's own connection is taken to be lost.
QUIET_S = 3.0  # After this long with no token, it is asked for one.
HUNG_S = 5.0  # The time allowed for that token, beyond what the prefills ahead of it should take.
_COUNT_S = 2.0  # The time allowed after that to read its own count of tokens.
_LEAST_STEPS = 8  # That count must show this many, since about when the token was asked for.
_LEAST_WORK_S = 2.0  # Or as many as take this long by its profile, if that is fewer.
_DRAINING = "its engine is draining: it aborts new requests"
LONG_PROMPT_S = 60.0  # The time allowed for each long prompt of an examination.
# A slow engine gets this many times what an examination's short calls, and its long ones, should take.
_SLOWNESS, _EXAMINED_TOKENS = 3, (100, 1100)
_SHORT_SCRAPES = 3  # In a row. A call that has just been sent, or answered, is not counted either.
_NO_CONNECTOR = "its engine has no KV connector, so a prefill pod has no way to hand over its work"
_TIMING_LEASE = "it is finding out how long its engine keeps KV cache for a hand-off"
_NO_LEASE = (
    f"its engine's metrics do not show that it keeps a hand-off for {SHORTEST_S:.0f} s: "
    "raise NIXL's kv_lease_duration, and do not use --disable-log-stats"
)


class _NoToken(EngineError):
    """It answers health checks, but is hung or busy."""


class Listener(Protocol):
    """The engine that the checks are made for."""

    def queued_s(self) -> float:
        """Returns the modelled time of the prefills that are in the engine."""

    def prefill_s(self, tokens: int) -> float:
        """Returns the modelled time of a cold prompt."""

    def step_s(self) -> float:
        """Returns the modelled time of a decode step."""

    def on_restart(self) -> None:
        """The engine may have restarted."""

    def on_return(self, away_s: float) -> None:
        """It answers again, after that long."""

    def on_calls_missing(self) -> None:
        """It counts fewer requests than it was sent."""

    def on_no_calls(self) -> None:
        """It counts no request beyond the streams that flow, though it was sent more."""

    def flowing_streams(self) -> int:
        """Returns how many open streams have had tokens since this was last asked."""

    def on_stats(self, stats: Stats) -> None: ...


class EngineHealth:
    def __init__(
        self,
        backend: Backend,
        identity: IdentityCheck,
        listener: Listener,
        *,
        expects_handoff: bool,
        only_prefills: bool,
    ) -> None:
        self.fault = "its engine has not answered yet"  # Empty while it can serve.
        self.hands_off = False
        self.lease = LeaseMeter(backend)
        # Its first examination can take minutes: it reads the weights, and the engine compiles code for logprobs.
        self.is_starting = True
        self._backend = backend
        self._client = backend.client
        self._identity = identity
        self._listener = listener
        self._expects_handoff = expects_handoff
        self._only_prefills = only_prefills
        self._on_change: Callable[[], None] = lambda: None
        self._has_connector = False
        self._is_examined = False
        self._doubt: EngineError | None = None  # Why it may have another model than was examined.
        # The engine's process.
        self._mark: float | None = None  # As in `Start`.
        self._start_seen_s = inf  # When this pod first saw the present process.
        self._process: object = None  # Its mark, its model's name, and the sources of its weights.
        self._reading_process = asyncio.Lock()
        self._process_read_s = -inf
        self._examining = asyncio.Lock()
        # When each adapter, and `BASE`, was last examined after an answer.
        self._examined_s: dict[str, float] = {}
        # Its metrics.
        self._stats = Stats()
        self._scraped_s = -inf
        self._short_scrapes = 0  # In a row, at which it counted fewer requests than there were open calls.
        self._empty_scrapes = 0  # Likewise, at which it counted only the streams that flow.
        # Its absences.
        self._away_since_s: float | None = None
        self._answered_s = -inf  # When it last answered a check. The examination after that is no absence.
        self._reached_s = 0.0  # For how long it answered other calls while the latest check waited.

    @property
    def finishes_replies(self) -> bool:
        """Whether the requests that it already has can be expected to end well."""
        return not self.fault or (self.fault == _DRAINING and not self._doubt)

    # After each answer.

    async def confirm_model(self, adapter: str) -> None:
        """Returns once the engine that has just answered a call is known to have the model that was examined."""
        process = None
        try:
            await self._read_process(trusts_names=not adapter)
            process = self._process
        except EngineError as error:
            self._raise_doubt(error)
            if isinstance(error, EngineAway):  # A health check that waited behind this read may well pass.
                self._note_away(time.monotonic())
        while self._doubt:
            if isinstance(self._doubt, Refused):
                raise Refused(str(self._doubt))
            await asyncio.sleep(CHECK_INTERVAL_S / 10)
        if process not in (None, self._process):
            raise EngineError("it was replaced while it was being examined")
        if failure := self._identity.adapter_failure(adapter):
            raise EngineError(f"it cannot serve the adapter {adapter}", failure)
        if self._mark is None:
            for name in dict.fromkeys((BASE, adapter)):
                await self._examine_again(name)

    async def _examine_again(self, name: str) -> None:
        """Callers that wait together share this, or a burst of answers would fill the engine's steps with it."""
        asked_s = time.monotonic()
        async with self._examining:
            if self._examined_s.get(name, -inf) <= asked_s:
                began_s = time.monotonic()
                if not await self._identity.seems_unchanged(name):
                    self._raise_doubt(error := EngineError("it seems to have been replaced"))
                    raise error
                self._examined_s[name] = began_s

    async def _read_process(self, *, trusts_names: bool = False) -> None:
        """Doubts the engine's model if its process is new. Callers that wait together share one read."""
        client, asked_s = self._client, self._client.stranger_s if trusts_names else time.monotonic()
        async with self._reading_process:
            if self._process_read_s > asked_s:
                return
            began_s, start = time.monotonic(), await self._backend.start()
            if start.mark is None:
                await client.check()
            if start.mark != self._mark or self._start_seen_s == inf:
                if self._mark:
                    self._listener.on_restart()
                    self._note_away(began_s)
                self._on_start(start, began_s)
            if start.mark and start.process:
                client.known_processes.add(start.process)
            process = (
                start.mark,
                client.model,
                client.model_source,
                [client.adapters.get(name) for name in self._identity.adapter_names],
            )
            if process != self._process:
                self._raise_doubt(EngineError("it may have another model"))
            self._process, self._process_read_s = process, began_s

    def _on_start(self, start: Start, seen_s: float) -> None:
        self._mark = start.mark
        self._client.known_processes.clear()
        self._start_seen_s = seen_s
        self._identity.on_start(start)
        self.lease.stop()
        self.lease = LeaseMeter(self._backend)

    def _raise_doubt(self, error: EngineError) -> None:
        self._is_examined = False
        self._doubt = self._doubt or error

    def may_be_working_on(self, sent_s: float) -> bool:
        """Whether it is the process that was there then, has requests under way, and misses none of ours."""
        has_all = bool(self._stats.used) and not self.misses_calls
        return self._mark is not None and self._start_seen_s < sent_s and has_all

    @property
    def misses_calls(self) -> bool:
        """Whether it has lately counted fewer requests than it was sent."""
        return self._short_scrapes >= _SHORT_SCRAPES

    @property
    def counts_no_request(self) -> bool:
        """Whether it has lately counted none but the streams that flow, though more calls were open."""
        return self._empty_scrapes > 1 and not self._doubt

    def _note_away(self, since_s: float) -> None:
        self._away_since_s = min(self._away_since_s or inf, since_s)

    def on_waking(self) -> None:
        """The agent was frozen, and would have seen no absence."""
        if self._identity.on_absence():
            self._listener.on_restart()
            self._raise_doubt(EngineError("it may have restarted while its agent was frozen"))

    def note_failure(self, error: EngineError) -> None:
        """A request failed, and not by its own fault. The next check must prove the engine again."""
        self._is_examined = False
        if isinstance(error, EngineAway):
            self._doubt = error
            self._set_fault(f"its engine is away: {error}")

    # Twice a second.

    async def keep_watching(self, on_change: Callable[[], None]) -> None:
        self._on_change = on_change
        while True:
            began_s = time.monotonic()
            try:
                await self._check()
            except Unrecorded as error:  # Its examination stands, and only the verdict is missing.
                self._doubt = error
                self._set_fault(f"its engine is not serving yet: {error}")
            except EngineError as error:
                self._on_failed_check(error, began_s)
            else:
                if self._away_since_s:
                    self._listener.on_return(self._answered_s - self._away_since_s)
                    self._away_since_s = None
                if not self._doubt:
                    self._judge_hand_offs()
            await asyncio.sleep(CHECK_INTERVAL_S)
            while self._is_plainly_well():
                await asyncio.sleep(CHECK_INTERVAL_S / 2)

    def _is_plainly_well(self) -> bool:
        """A token proves more than a check would, so a busy engine is checked only when it is scraped."""
        now_s = time.monotonic()
        is_trusted = self._is_examined and not (self.fault or self._doubt)
        is_busy = now_s - self._client.last_token_s < CHECK_INTERVAL_S / 2
        return is_trusted and is_busy and now_s - self._scraped_s <= SCRAPE_INTERVAL_S

    def _on_failed_check(self, error: EngineError, began_s: float) -> None:
        # Its mark would show a restart, and a doubt would hold answers for an examination that it cannot take.
        is_same = isinstance(error, _NoToken | EngineAborted) and self._mark is not None and not self._doubt
        self._is_examined = False
        self._doubt = None if is_same else error
        self.is_starting &= isinstance(error, _NoToken)
        if isinstance(error, EngineAway):
            self._note_away(began_s + self._reached_s)
            if self._mark is None:
                self._start_seen_s = inf  # Whatever answers next counts as a new process.
            self._identity.on_absence()
        if isinstance(error, EngineAborted):
            self._set_fault(_DRAINING)
            return
        self._listener.on_restart()  # It has probably restarted by the time that it answers again.
        # A check holds nothing of a tenant's.
        words = f": {error.failure.message}" * error.failure.is_permanent
        self._set_fault(
            f"its engine is {'refused' if isinstance(error, Refused) else 'not serving'}: {error}{words}"
        )

    def _judge_hand_offs(self) -> None:
        """For an engine that is otherwise well."""
        if self._has_connector and self.lease.is_starting:
            self._set_fault(_TIMING_LEASE)
            return
        lack = _NO_CONNECTOR if not self._has_connector else "" if self.lease.seen_s else _NO_LEASE
        if lack == _NO_LEASE and self.fault == _TIMING_LEASE:
            log.warning("%s hands nothing off for now: %s", self._client.url, lack)
        had, self.hands_off, self.is_starting = self.hands_off, not lack, False
        self._set_fault(lack if self._only_prefills and not self._client.trial.shelf else "")
        if had != self.hands_off:
            self._on_change()

    async def _suspect(self, limit: asyncio.Timeout) -> None:
        """Runs beside a check. If that was only lost with its connection, the wait for it is no absence."""
        await asyncio.sleep(SLOW_ANSWER_S)
        self._set_fault(self.fault or "its engine is slow to answer a health check")
        last_s = None
        while self._reached_s < _LOST_S:
            await asyncio.sleep(_ASK_AGAIN_S)
            answered_s = time.monotonic() if await self._client.answers_at_once() else None
            if last_s and answered_s:
                self._reached_s += answered_s - last_s
            last_s = answered_s
        limit.reschedule(0)

    async def _check(self) -> None:
        self._reached_s = 0.0
        try:
            async with asyncio.timeout(None) as limit:
                suspicion = asyncio.create_task(self._suspect(limit))
                try:
                    await self._client.check()
                    await self._read_process(trusts_names=not self._identity.adapter_names)
                finally:
                    suspicion.cancel()
        except TimeoutError:
            raise EngineAway("it answers new calls, but not one that was made before them") from None
        self._answered_s = time.monotonic()
        is_examined = self._is_examined and self._answered_s < self._client.trial.expires_s
        if not is_examined or time.monotonic() - self._scraped_s > SCRAPE_INTERVAL_S:
            await self._scrape(is_new=not is_examined)
        if not is_examined:
            await self._examine()
        elif time.monotonic() - self._client.last_token_s > QUIET_S:
            await self._in_time(self._client.probe(ask_for_handoff=False))
            if self._identity.lacks_exact_answers:  # It was busy when it was examined.
                await self._in_time(self._identity.take_exact_answers(hands_off=False))
                await self._read_process()
        if self._is_examined:
            await self._identity.judge(may_draft=self._stats.may_draft)
        if self._is_examined:  # Nothing has failed meanwhile.
            self._doubt = None
        if not is_examined:
            self._on_change()

    async def _scrape(self, *, is_new: bool) -> None:
        self._scraped_s, calls = time.monotonic(), set(self._client.open_calls)
        stats = self._stats = await self._backend.stats(is_new=is_new)
        self._listener.on_stats(stats)
        counts = [count for count in (stats.running, stats.waiting) if count is not None]
        is_short = (
            counts and sum(counts) < len(calls & self._client.open_calls) - self._client.overflow.waiting
        )
        self._short_scrapes = self._short_scrapes + 1 if is_short else 0
        is_empty = sum(counts) <= self._listener.flowing_streams()
        self._empty_scrapes = self._empty_scrapes + 1 if is_short and is_empty else 0
        if self._empty_scrapes % _SHORT_SCRAPES == 1:
            self._listener.on_no_calls()
        if is_short and self._short_scrapes % _SHORT_SCRAPES == 0:
            self._listener.on_calls_missing()

    async def _examine(self) -> None:
        self._is_examined = True  # First, so that a failure meanwhile asks for another examination.
        if self._doubt:
            reading = asyncio.ensure_future(self._identity.read_files())
            try:
                if not (await asyncio.wait([reading], timeout=SLOW_ANSWER_S))[0]:
                    self._set_fault("its engine's model files are being read")
                await reading
            finally:
                reading.cancel()
        await self._in_time(self._examine_base_model())
        for name in self._identity.adapter_names if self._doubt else ():
            await self._in_time(self._identity.examine_adapter(name))
        hands_off = self._has_connector or bool(self._client.trial.shelf)
        await self._in_time(self._identity.take_exact_answers(hands_off=hands_off))
        await self._read_process()  # Or what is recorded might be a mixture of two engines.

    async def _examine_base_model(self) -> None:
        def on_long_prompts() -> None:
            self._set_fault(self.fault or "its engine is being examined")

        offers_handoff = await self._client.probe(ask_for_handoff=self._expects_handoff)
        self._has_connector = offers_handoff and self._expects_handoff
        if self._has_connector:
            self.lease.start()
        await self._identity.examine(
            self._stats.sliding_window,
            on_long_prompts,
            is_new=self._may_be_new,
            hands_off=self._has_connector,
        )

    @property
    def _may_be_new(self) -> bool:
        """Whether it may have been replaced without a trace."""
        return bool(self._doubt) and self._mark is None

    async def _in_time(self, probe: Awaitable[object]) -> None:
        short_s, long_s = (_SLOWNESS * self._listener.prefill_s(tokens) for tokens in _EXAMINED_TOKENS)
        within_s = max(HUNG_S, short_s) + 2 * self._listener.queued_s()
        long_s = max(LONG_PROMPT_S, long_s)
        task, answered, waited_s = asyncio.ensure_future(probe), self._client.answered_posts, 0.0
        try:
            while waited_s < max(within_s, long_s * self._identity.is_on_long_prompts):
                if (await asyncio.wait([task], timeout=within_s))[0]:
                    task.result()
                    return
                waited_s = waited_s + within_s if answered == self._client.answered_posts else 0.0
                answered = self._client.answered_posts
                # Nothing is served until this ends, and to start again would be to go to the back of the queue.
                if waited_s and self._doubt and await self._is_only_full():
                    await self._scrape(is_new=False)
                    waited_s = 0.0
            # Asked while the probe is still in its queue.
            if time.monotonic() - self._client.last_token_s > within_s and not await self._is_only_full():
                raise _NoToken(f"it made no token in {within_s:.0f} s")
        finally:
            task.cancel()
        self._is_examined = False  # It is only busy, so the probe is tried again.

    async def _is_only_full(self) -> bool:
        """With unstreamed replies in all its slots, only its own count shows tokens since the last scrape.

        That excuses a probe only in a queue, and after more steps than it needs. A crawl would otherwise pass.
        """
        if (made_tokens := self._stats.made_tokens) is not None:
            with suppress(TimeoutError):
                async with asyncio.timeout(_COUNT_S):
                    now = await self._backend.progress()
                steps = min(_LEAST_STEPS, max(_LEAST_WORK_S // self._listener.step_s(), 1))
                least_tokens = made_tokens + steps * max(now.running or 0, 1)
                has_queue = now.waiting != 0 or self._client.overflow.waiting > 0
                return has_queue and (now.made_tokens or 0) >= least_tokens
        return False

    def _set_fault(self, fault: str) -> None:
        if fault == self.fault:
            return
        self.fault = fault
        if fault:
            log.warning("this pod cannot serve from %s: %s", self._client.url, fault)
        self._on_change()
