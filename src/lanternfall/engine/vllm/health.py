"""Decides whether a pod's vLLM server can serve, and reads its KV cache metrics.

vLLM's `/health` shows only that its HTTP server is up and its engine has not exited. So the proof that it can
serve is a token: one that it made lately for anybody, or else one that it is asked for now. The first probe
after each start also shows whether it has a KV connector, whatever the fleet file claims, and which model it
serves. Once the pod has had work for the fleet's model, an engine that comes back with another cannot serve.

Behind a proxy an engine can be replaced without one failed call. So no answer is used until a look at the engine's
*stamp*, begun after that answer came, shows that it has not been. Loading an adapter over another leaves no trace,
so where the engine allows that, the adapter is examined again too. So is the model, if the stamp has no start time.
On an engine that can load weights under a stream, each later token waits for a look too: see `look_for_loads`.
An adapter's token also waits for a glance at that adapter's logprobs: see `look_at_adapter`.
"""

import asyncio
import logging
import re
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.errors import EngineAway, EngineError, NoSpareSlot
from lanternfall.engine.vllm.identity import (
    OtherModel,
    glance_at,
    identify,
    identify_adapter,
    most_moved,
    moved,
    samples_plainly,
    shows_a_load,
    with_long_prompts,
)
from lanternfall.engine.vllm.lease_meter import SHORTEST_S, LeaseMeter
from lanternfall.protocol.identity import EngineModel
from lanternfall.protocol.reference import Tokens

log = logging.getLogger(__name__)

_WANTED = re.compile(r"^vllm:(?:cache_config_info|kv_cache_usage_perc)\b.*$", re.M)
_REQUESTS = re.compile(r"^vllm:num_requests_(?:running|waiting)(?:\{.*\})? (\d+)(?:\.0)?$", re.M)
_WAITING_METRIC = "vllm:num_requests_waiting"
_SOME_WAIT = re.compile(rf"^{_WAITING_METRIC}(?:\{{.*\}})? [1-9]", re.M)
_MADE_METRIC = "vllm:generation_tokens_total"
_MADE = re.compile(rf"^{_MADE_METRIC}(?:\{{.*\}})? (\d+(?:\.\d+)?(?:e\+\d+)?)$", re.M)
_RUNNING_METRIC = "vllm:num_requests_running"
_RUNNING = re.compile(rf"^{_RUNNING_METRIC}(?:\{{.*\}})? (\d+)(?:\.0)?$", re.M)
_STARTED = re.compile(r"^process_start_time_seconds (.*)$", re.M)
_LOADS = re.compile(r'^http_requests_total\{.*handler="[^"]*(?:weight|collective_rpc).*$', re.M)
_DEVELOPMENT_ROUTE = "/collective_rpc"
_STAMP_METRICS = "process_start_time_seconds", "http_requests_total"


class CacheMetrics(NamedTuple):
    """What a vLLM server's `/metrics` says of its KV cache. Whatever it leaves out is `None`."""

    capacity_tokens: int | None = None
    capacity_bytes: int | None = None  # Reported only if it was configured, as on the CPU build.
    used: float | None = None  # The share that requests hold, which leaves out what is only cached.
    caches_prefixes: bool = True
    sliding_window: str = ""


def cache_metrics(page: str) -> CacheMetrics:
    """A page has hundreds of lines, so only the two that matter are parsed."""
    config: dict[str, str] = {}
    used = None
    with suppress(ValueError):
        for family in text_string_to_metric_families("\n".join(_WANTED.findall(page))):
            for sample in family.samples:
                if sample.name == "vllm:cache_config_info":
                    config = sample.labels
                elif 0 <= sample.value <= 1:
                    used = sample.value

    def number(label: str) -> int:
        return int(config[label]) if config.get(label, "").isdecimal() else 0

    return CacheMetrics(
        number("kv_cache_size_tokens") or number("num_gpu_blocks") * number("block_size") or None,
        None if number("num_gpu_blocks_override") else number("kv_cache_memory_bytes") or None,
        used,
        config.get("enable_prefix_caching") != "False",
        config.get("sliding_window", ""),
    )


def _tokens_made(page: str) -> float | None:
    counts = _MADE.findall(page)
    return sum(map(float, counts)) if counts else None


CHECK_INTERVAL_S = 0.5
SCRAPE_INTERVAL_S = 2.0  # Each costs the engine's HTTP server over 10 ms, during which it sends no token.
SLOW_ANSWER_S = 1.0  # An engine that takes this long over a health check is given no new work meanwhile.
_ASK_AGAIN_S = 0.2  # On a new connection each time, while a health check is slow.
_LOST_S = 1.5  # Once those have been answered for this long, the check's own connection is taken to be lost.
_LOOK_INTERVAL_S = 0.05  # Between the looks that tokens wait for, since each takes the engine's time.
_GLANCE_INTERVAL_S = 0.1  # The same for those at an adapter, which take a step.
QUIET_S = 3.0  # After this long with no token, it is asked for one.
HUNG_S = 5.0  # The time allowed for that token, beyond what the prefills ahead of it should take.
_COUNT_S = 2.0  # The time allowed after that to read its own count of tokens.
_LEAST_STEPS = 8  # That count must show this many, since about when the token was asked for.
LONG_PROMPT_S = 60.0  # The time allowed for each long prompt of an examination, whatever the profile says.
_SHORT_SCRAPES = 3  # In a row. A call that has just been sent, or answered, is not counted either.
_TRIES = 2  # An engine may be examined at every answer, so even the rarest rounding would be met in the end.
_NO_CONNECTOR = "its engine has no KV connector, so a prefill pod has no way to hand over its work"
_TIMING_LEASE = "it is finding out how long its engine keeps KV cache for a hand-off"
_NO_LEASE = (
    f"its engine's metrics do not show that it keeps a hand-off for {SHORTEST_S:.0f} s: "
    "raise NIXL's kv_lease_duration, and do not use --disable-log-stats"
)


class _NoToken(EngineError):
    """It answers health checks, but is hung or busy."""


@dataclass(slots=True)
class _Glances:
    """At one adapter, for all its streams."""

    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    asked_s: float = -inf  # When the last began.
    seen_s: float = -inf  # When the last that worked began.
    rests_until_s: float = -inf
    odd: tuple[float, ...] = ()  # One in which most logprobs moved, until an examination has judged it.
    is_borne_out: bool = False  # That one has been. This outlasts an examination that fails halfway.
    loads: int = 0  # How many times other weights have been seen under its name.


class EngineHealth:
    def __init__(
        self,
        client: VllmClient,
        alphabet: Tokens,
        adapter_names: tuple[str, ...],
        *,
        expects_handoff: bool,
        only_prefills: bool,
        queued_s: Callable[[], float],
        on_restart: Callable[[], None],
        on_return: Callable[[float], None],
        on_calls_missing: Callable[[], None],
        on_metrics: Callable[[CacheMetrics], None],
    ) -> None:
        self.fault = "its engine has not answered yet"  # Empty while it can serve.
        self.hands_off = self._has_connector = False
        self.lease = LeaseMeter(client)
        # Its first examination can take many seconds, since vLLM compiles some code when first asked for logprobs.
        self.is_starting = True
        self._started: list[str] = []  # When its process did, if its metrics say.
        self._started_seen_s, self._holds_requests = inf, False
        self._short_scrapes = 0  # In a row, at which it counted fewer requests than there were open calls.
        self._client, self._expects_handoff, self._only_prefills = client, expects_handoff, only_prefills
        self._queued_s, self._on_restart = queued_s, on_restart
        self._on_metrics, self._scraped_s = on_metrics, -inf
        self._made_tokens: float | None = None  # By its own count, at the last scrape.
        self._on_calls_missing = on_calls_missing
        self._on_change: Callable[[], None] = lambda: None
        # Whether this start of the engine has been asked for its device and connector.
        self._is_known = False
        self._alphabet, self._on_return = alphabet, on_return
        self._model: EngineModel | None = None
        self._adapter_names, self._adapters = adapter_names, dict[str, EngineModel]()
        self._since_s: dict[
            str, float
        ] = {}  # When each adapter was first served, and with no name the model.
        self.reloads_adapters = self.reloads_weights = self._shows_start = False
        self._stamp: tuple[object, object] = None, None  # Of its base model, and of the fleet's adapters.
        self._long_stamp: object = None  # The last under which it answered long prompts as it should.
        self._sliding_window, self._long_wait_s = "", 0.0
        self._looking, self._looked_s = asyncio.Lock(), -inf
        self.weight_loads = 0  # How many calls that may have loaded weights its stamp counts.
        self._awaiting_loads, self._rests_until_s = asyncio.Lock(), -inf
        self._loads_asked_s = self._loads_seen_s = -inf  # When the last look began, and the last that worked.
        self._glances = defaultdict[str, _Glances](_Glances)
        self._examining, self._examined_s = asyncio.Lock(), dict[str, float]()
        self._is_pinned = False  # Whether `_model` is the fleet's, and so is kept whatever the engine does.
        self._doubt: EngineError | None = None  # Why it may have restarted since its model was last seen.
        self._away_since_s: float | None = None
        self._answered_s = -inf  # When it last answered a check. The examination after that is no absence.
        self._reached_s = 0.0  # For how long it answered other calls while the latest check waited.

    def model(self) -> EngineModel | None:
        def aged(name: str, model: EngineModel) -> EngineModel:
            return replace(model, age_s=time.monotonic() - self._since_s[name])

        listed = [name for name in self._adapters if name in self._client.adapters]
        adapters = {name: aged(name, self._adapters[name]) for name in listed}
        return self._model and replace(aged("", self._model), adapters=adapters)

    def pin(self, wanted: EngineModel) -> bool:
        """Takes note of the fleet's model. False if the engine has another."""
        if self._model is None or self._model.difference_from(wanted):
            return False
        self._is_pinned, adapters = True, {} if self.has_other_adapter(wanted) else wanted.adapters
        for name, model in ({"": wanted} | adapters).items():
            if name in self._since_s:
                self._since_s[name] = min(self._since_s[name], time.monotonic() - model.age_s)
        return True

    @property
    def has_loaded_other_weights(self) -> bool:
        return self.reloads_weights and isinstance(self._doubt, OtherModel)

    def has_other_adapter(self, wanted: EngineModel | None) -> bool:
        """One that it lacks is no matter here, since the engine refuses it."""
        return any(
            name not in self._adapters
            or self._adapters[name].difference_from(adapter)
            or self._client.adapters[name] != adapter.source  # This shows before it has been examined.
            for name, adapter in (wanted.adapters.items() if wanted else ())
            if name in self._client.adapters
        )

    async def confirm_model(self, adapter: str) -> None:
        """Returns once the engine that has just answered a call is known to have the model that was examined."""
        stamp = None
        try:
            await self._look()
            stamp = self._stamp
        except EngineError as error:
            self._is_known, self._doubt = False, self._doubt or error
            if isinstance(error, EngineAway):  # A health check that waited behind this look may well pass.
                self._note_away(time.monotonic())
        while self._doubt:
            if isinstance(self._doubt, OtherModel):
                raise OtherModel(str(self._doubt))
            await asyncio.sleep(CHECK_INTERVAL_S / 10)
        if stamp not in (None, self._stamp):
            raise EngineError("it was replaced while it was being examined")
        if not self._shows_start:
            await self._examine_again("")
        if adapter and self.reloads_adapters:
            # One fingerprint alone may be odd, and the adapter may be put back before a second.
            await self._glance(adapter)
            await self._examine_again(adapter)

    async def look_for_loads(self, came_s: float) -> bool:
        """Reads all that shows a load, after that time. False if it could not. Callers share this too."""
        client, came_s = self._client, min(came_s, time.monotonic())
        if self._loads_seen_s > came_s:
            return True
        async with self._awaiting_loads:
            if self._loads_asked_s <= came_s:
                await asyncio.sleep(max(self._rests_until_s - time.monotonic(), 0))
                began_s = time.monotonic()
                try:
                    if self.reloads_adapters and client.may_be_touched_by_adapter(inf):
                        with suppress(NoSpareSlot):  # The client remembers that.
                            await (client.check_adapters_are_safe() if client.is_cpu else client.check())
                    if self.reloads_weights:
                        await self._look()
                    self._loads_seen_s = began_s
                except EngineError as error:
                    if isinstance(error, EngineAway):  # As in `confirm_model`.
                        self._note_away(time.monotonic())
                self._loads_asked_s, self._rests_until_s = began_s, time.monotonic() + _LOOK_INTERVAL_S
        return self._loads_seen_s > came_s

    async def look_at_adapter(self, name: str, came_s: float) -> bool:
        """The same for a load from the same path, which shows only in the adapter's answers."""
        glances, came_s = self._glances[name], min(came_s, time.monotonic())
        if not (name and self.reloads_adapters) or glances.seen_s > came_s:
            return True
        async with glances.lock:
            if glances.asked_s <= came_s:
                await asyncio.sleep(max(glances.rests_until_s - time.monotonic(), 0))
                began_s = time.monotonic()
                try:
                    if not await self._glance(name):
                        await self._examine_again(name)
                    glances.seen_s = began_s
                except EngineError as error:
                    if isinstance(error, EngineAway):  # As in `confirm_model`.
                        self._note_away(time.monotonic())
                glances.asked_s, glances.rests_until_s = began_s, time.monotonic() + _GLANCE_INTERVAL_S
        return glances.seen_s > came_s

    async def _glance(self, name: str) -> bool:
        """Whether the adapter seems unchanged. Any logprob that has moved calls for a whole examination."""
        client, glances, known = self._client, self._glances[name], self._adapters.get(name)
        if not (known and name in client.adapters and (client.has_spare_slot or not client.is_cpu)):
            return False
        if not known.logprobs:
            return True
        logprobs = await glance_at(client, self._alphabet, name)
        if most_moved(logprobs, known):
            glances.odd = logprobs
        return bool(logprobs) and not (glances.odd or any(moved(logprobs, known)))

    def adapter_loads(self, name: str) -> int:
        return self._glances[name].loads

    def is_judging_a_load(self, name: str) -> bool:
        return bool(self._glances[name].odd) and self._examining.locked()

    async def _examine_again(self, name: str) -> None:
        """Callers share this too, or a burst of answers would fill the engine's steps with examinations."""
        asked_s = time.monotonic()
        async with self._examining:
            if self._examined_s.get(name, -inf) <= asked_s:
                began_s = time.monotonic()
                await self._client.check()
                await (self._examine_adapter(name) if name else self._check_same_model())
                self._examined_s[name] = began_s

    async def _check_same_model(self) -> None:
        for _ in range(_TRIES):
            if not (known := self._model) or not known.logprobs:
                return
            if not (await identify(self._client, self._alphabet, known.noise)).difference_from(known):
                return
        self._is_known, self._doubt = False, self._doubt or EngineError("it may have another model")
        raise EngineError("it seems to have been replaced")

    async def _look(self) -> None:
        """Reads its stamp, and doubts its model if that is new. Callers that wait together share one look."""
        client, asked_s = self._client, time.monotonic()
        async with self._looking:
            if self._looked_s > asked_s:
                return
            began_s, page = time.monotonic(), await client.some_metrics(*_STAMP_METRICS)
            if not (started := _STARTED.findall(page)):
                await client.check()
            elif started != self._started:
                if self._started:
                    self._on_restart()
                    self._note_away(began_s)
                self._started, self._started_seen_s = started, began_s
                self._forget_lease()
            loads = sorted(_LOADS.findall(page))
            count = sum([int(float(line.split()[-1])) for line in loads if 'method="POST"' in line])
            if count != self.weight_loads:
                client.leases.start_era()  # An examination would miss weights that have been put back by then.
            self.weight_loads = count
            ours = {name: client.adapters.get(name) for name in self._adapter_names}
            stamp = (started, loads, client.model_source), ours
            if stamp != self._stamp:
                self._is_known, self._doubt = False, self._doubt or EngineError("it may have another model")
            self._stamp, self._looked_s, self._shows_start = stamp, began_s, bool(started)

    def may_be_working_on(self, sent_s: float) -> bool:
        """Whether it is the process that was there then, has requests under way, and misses none of ours."""
        has_all = self._holds_requests and self._short_scrapes < _SHORT_SCRAPES
        return self._shows_start and self._started_seen_s < sent_s and has_all

    def _note_away(self, since_s: float) -> None:
        self._away_since_s = min(self._away_since_s or inf, since_s)

    def note_failure(self, error: EngineError) -> None:
        """A request failed, and not by its own fault. The next check must prove the engine again."""
        self._is_known = False
        if isinstance(error, EngineAway):
            self._doubt = error
            self._set_fault(f"its engine is away: {error}")

    async def keep_watching(self, on_change: Callable[[], None]) -> None:
        self._on_change = on_change
        while True:
            began_s = time.monotonic()
            try:
                await self._check()
            except EngineError as error:
                # Its stamp would show a restart. An examination would keep answers waiting for a free slot.
                is_same = isinstance(error, _NoToken) and self._shows_start and not self._doubt
                self._is_known, self._doubt = False, None if is_same else error
                self.is_starting &= isinstance(error, _NoToken)
                if isinstance(error, EngineAway):
                    self._note_away(began_s + self._reached_s)
                    if not self._started:
                        self._forget_lease()
                self._on_restart()  # It has probably restarted by the time that it answers again.
                what = (
                    "does not serve the fleet's model" if isinstance(error, OtherModel) else "is not serving"
                )
                self._set_fault(f"its engine {what}: {error}")
            else:
                if self._away_since_s:
                    self._on_return(self._answered_s - self._away_since_s)
                    self._away_since_s = None
                if not self._doubt:
                    self._judge_hand_offs()
            await asyncio.sleep(CHECK_INTERVAL_S)

    def _judge_hand_offs(self) -> None:
        """For an engine that is otherwise well."""
        if self._has_connector and self.lease.is_starting:
            self._set_fault(_TIMING_LEASE)
            return
        lack = _NO_CONNECTOR if not self._has_connector else "" if self.lease.seen_s else _NO_LEASE
        if lack == _NO_LEASE and self.fault == _TIMING_LEASE:
            log.warning("%s hands nothing off for now: %s", self._client.url, lack)
        had, self.hands_off, self.is_starting = self.hands_off, not lack, False
        self._set_fault(lack if self._only_prefills else "")
        if had != self.hands_off:
            self._on_change()

    def _forget_lease(self) -> None:
        self.lease.stop()
        self.lease = LeaseMeter(self._client)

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
                    await self._look()
                finally:
                    suspicion.cancel()
        except TimeoutError:
            raise EngineAway("it answers new calls, but not one that was made before them") from None
        self._answered_s = time.monotonic()
        metrics, is_known = "", self._is_known
        if not is_known or time.monotonic() - self._scraped_s > SCRAPE_INTERVAL_S:
            self._scraped_s, calls = time.monotonic(), set(self._client.open_calls)
            self._on_metrics(cache := cache_metrics(metrics := await self._client.metrics()))
            self._holds_requests, self._sliding_window = bool(cache.used), cache.sliding_window
            self._made_tokens = _tokens_made(metrics)
            counts = [int(count) for count in _REQUESTS.findall(metrics)]
            is_short = counts and sum(counts) < len(calls & self._client.open_calls)
            self._short_scrapes = self._short_scrapes + 1 if is_short else 0
            # A stream that it has preempted is silent too, and is counted as waiting.
            if is_short and self._short_scrapes % _SHORT_SCRAPES == 0 and not _SOME_WAIT.search(metrics):
                self._on_calls_missing()
        if not is_known:
            self._is_known = True  # First, so that a failure during the probe asks for another.
            self._client.learn_device(metrics)
            await self._in_time(self._examine())
            for name in self._adapter_names if self._doubt else ():
                await self._in_time(self._examine_adapter(name))
            if self._is_known:  # Nothing has failed meanwhile.
                self._doubt = None
            self._on_change()
        elif time.monotonic() - self._client.last_token_s > QUIET_S:
            await self._in_time(self._client.probe(ask_for_handoff=False))
        # Otherwise a load hours later could not be told from one during the last adapter's call.
        if self.reloads_adapters and self._client.may_be_touched_by_adapter(inf):
            with suppress(EngineError):
                await self._client.check_adapters_are_safe()

    async def _examine(self) -> None:
        self._has_connector = (
            await self._client.probe(ask_for_handoff=self._expects_handoff) and self._expects_handoff
        )
        if self._has_connector:
            self.lease.start()
        self.reloads_adapters = bool(self._adapter_names) and await self._client.has_route(
            "/v1/load_lora_adapter"
        )
        self.reloads_weights = await self._client.has_route(_DEVELOPMENT_ROUTE)
        if (self.reloads_adapters or self.reloads_weights) and not self._client.leases.era():
            self._client.leases.start_era()  # Under an earlier pod, other weights may have filled its cache.
        stamp, model = self._stamp[0], await identify(self._client, self._alphabet)
        model = replace(model, sliding_window=self._sliding_window)
        difference = model.difference_from(self._model) if self._model else ""
        may_be_new = stamp != self._long_stamp or (self._doubt and not self._shows_start)
        if (may_be_new or difference) and not (difference and self._is_pinned):
            model = await self._with_long_prompts(model)
            difference = model.difference_from(self._model) if self._model else ""
        if difference:  # A call that it took may still be answered, after the right engine is back.
            self._client.leases.start_era()
        if difference and self._is_pinned:
            raise OtherModel(difference)
        if difference or self._model is None:
            if model.defaults is None:
                model = replace(model, samples_plainly=await samples_plainly(self._client, self._alphabet))
            self._model, self._since_s[""] = model, time.monotonic()
        self._long_stamp = stamp

    async def _with_long_prompts(self, model: EngineModel) -> EngineModel:
        self._set_fault(self.fault or "its engine is being examined")
        async with self._client.kept_clear():
            self._long_wait_s = LONG_PROMPT_S
            try:
                return await with_long_prompts(self._client, self._alphabet, model)
            finally:
                self._long_wait_s = 0.0

    async def _examine_adapter(self, name: str) -> None:
        try:
            await self._client.check_adapters_are_safe()
        except EngineError as error:
            if isinstance(error, EngineAway) or error.status:  # To return would pass for an examination.
                raise
            return  # It is never asked for one.
        if self._model and name in self._client.adapters:
            glances, judged = self._glances[name], None
            for _ in range(_TRIES):
                odd = glances.odd
                adapter = await identify_adapter(self._client, self._alphabet, name, self._model.noise)
                known = self._adapters.get(name)
                if known and odd is not judged:
                    glances.is_borne_out |= shows_a_load(odd, adapter.logprobs, known)
                judged, is_same = odd, known and not adapter.difference_from(known)
                if is_same:
                    break
            if known and (glances.is_borne_out or not is_same):
                log.warning("%s has had another adapter under the name %s", self._client.url, name)
                self._client.leases.start_era()  # vLLM keeps what the last one cached.
                glances.loads, glances.is_borne_out = glances.loads + 1, False
            if glances.odd is judged or not is_same:  # One that came meanwhile needs a later fingerprint.
                glances.odd = ()
            if not is_same:
                self._adapters[name], self._since_s[name] = adapter, time.monotonic()

    async def _in_time(self, probe: Awaitable[object]) -> None:
        within_s = HUNG_S + 2 * self._queued_s()
        task, answered, waited_s = asyncio.ensure_future(probe), self._client.answered_posts, 0.0
        try:
            while waited_s < max(within_s, self._long_wait_s):
                if (await asyncio.wait([task], timeout=within_s))[0]:
                    task.result()
                    return
                waited_s = waited_s + within_s if answered == self._client.answered_posts else 0.0
                answered = self._client.answered_posts
            # Asked while the probe is still in its queue.
            if time.monotonic() - self._client.last_token_s > within_s and not await self._is_only_full():
                raise _NoToken(f"it made no token in {within_s:.0f} s")
        finally:
            task.cancel()
        self._is_known = False  # It is only busy, so the probe is tried again.

    async def _is_only_full(self) -> bool:
        """With unstreamed replies in all its slots, only its own count shows tokens since the last scrape.

        That excuses a probe only in a queue, and after more steps than it needs. A crawl would otherwise pass.
        """
        if self._made_tokens is not None:
            with suppress(TimeoutError):
                async with asyncio.timeout(_COUNT_S):
                    page = await self._client.some_metrics(_MADE_METRIC, _RUNNING_METRIC, _WAITING_METRIC)
                if _WAITING_METRIC in page and not _SOME_WAIT.search(page):
                    return False
                running = max(sum(map(int, _RUNNING.findall(page))), 1)
                return (_tokens_made(page) or 0) >= self._made_tokens + _LEAST_STEPS * running
        return False

    def _set_fault(self, fault: str) -> None:
        if fault == self.fault:
            return
        self.fault = fault
        if fault:
            log.warning("this pod cannot serve from %s: %s", self._client.url, fault)
        self._on_change()
