"""vLLM, whose parts are in `engine.vllm`."""

import asyncio
from pathlib import Path

from lanternfall.config.engines import endpoints_in, flags_in, is_local
from lanternfall.engine.remote.backend import Backend, BackendParts, Launch, Start
from lanternfall.engine.remote.client import Stats, Trial
from lanternfall.engine.remote.evidence import Evidence, ExactProbe
from lanternfall.engine.vllm import (
    chat_probes,
    fingerprint,
    launch,
    plugin,
    shelf_trial,
    text_handling,
    text_probes,
)
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.kv_events import BlockIndex, EventSubscriber
from lanternfall.engine.vllm.metrics import EXPIRED_EXPORTS, PROGRESS_METRICS, READY, STARTED, STATS_METRICS
from lanternfall.engine.vllm.renderer import Renderer
from lanternfall.protocol.request import RenderedPrompt, TemplateHabits
from lanternfall.protocol.serving import Render


class VllmBackend(Backend):
    client_class = VllmClient
    client: VllmClient

    def __init__(self, parts: BackendParts) -> None:
        super().__init__(parts)
        self._url = parts.url
        self._alphabet = parts.alphabet
        self._wants_shelf = parts.wants_shelf
        self._takes_images = parts.takes_images
        self._renderer = Renderer(self.client)
        # A request loads through one connector only, so a transfer to a shelf must begin where GPU memory ends.
        self._blocks = BlockIndex(parts.cache_index, parts.hasher, parts.subscribers, not parts.wants_shelf)
        self._events = EventSubscriber(endpoints_in(parts.url), self._blocks.apply)

    async def render(self, ask: Render) -> RenderedPrompt:
        return await self._renderer.render(ask)

    async def template_habits(self) -> TemplateHabits:
        return await self._renderer.habits()

    async def start(self) -> Start:
        """An engine with several API servers, as data parallelism has by default, shows no start time."""
        metrics = await self.client.some_metrics(STARTED, READY)
        if started_s := metrics.total(STARTED):  # That is only to 10 ms, so engines of one script share it.
            return Start(started_s + (metrics.total(READY) or 0), started_s, metrics.process)
        if metrics.mark is None and metrics.times_calls:
            await self.client.leave_mark()
            metrics = await self.client.some_metrics(STARTED)
        return Start(metrics.mark, None, metrics.process)

    async def launch(self, folder: Path | None) -> Launch:
        seen, dtype = Launch(), await asyncio.to_thread(launch.dtype_in, folder) if folder else ""
        if is_local(self._url):
            seen = await asyncio.to_thread(launch.of_server_at, self._url, dtype)
        given = flags_in(self._url)
        flags = seen.flags if seen.flags or given is None else launch.flags_listed(given, dtype)
        return Launch(seen.began_s, flags, bool(flags and launch.is_coarse(flags)))

    async def ready_s(self) -> float | None:
        return (await self.client.metrics()).total(READY)

    async def stats(self, *, is_new: bool) -> Stats:
        metrics = await (self.client.metrics() if is_new else self.client.some_metrics(*STATS_METRICS))
        if is_new:
            self.client.learn_device(metrics)
        return metrics.stats()

    async def progress(self) -> Stats:
        return (await self.client.some_metrics(*PROGRESS_METRICS)).stats()

    async def expired_exports(self) -> float | None:
        return (await self.client.some_metrics(EXPIRED_EXPORTS)).total(EXPIRED_EXPORTS)

    def forget(self) -> None:
        self._events.start_again()
        self._renderer.forget()

    async def fingerprint(self, noise: float | None = None) -> Evidence:
        return await fingerprint.identify(self.client, self._alphabet, noise)

    async def fingerprint_adapter(self, name: str, noise: float) -> Evidence:
        await self.client.check_adapters_are_safe()
        return await fingerprint.identify_adapter(self.client, self._alphabet, name, noise)

    async def with_text_handling(self, evidence: Evidence) -> Evidence:
        return await text_handling.added_to(evidence, self.client, takes_images=self._takes_images)

    def parses_every_chat(self, evidence: Evidence) -> bool:
        return launch.parses_every_chat(evidence.traits)

    async def exact_answers(self, adapter: str) -> tuple[float, ...]:
        return await fingerprint.exact_answers(self.client, self._alphabet, adapter)

    async def exact_probes(self) -> tuple[dict[str, ExactProbe], int]:
        probes, made_tokens = await chat_probes.take(self.client, takes_images=self._takes_images)
        return probes | await text_probes.take(self.client, self._alphabet), made_tokens

    async def with_long_prompts(self, evidence: Evidence) -> Evidence:
        return await fingerprint.with_long_prompts(self.client, self._alphabet, evidence)

    async def samples_plainly(self) -> bool:
        return await fingerprint.samples_plainly(self.client, self._alphabet)

    async def try_out(self) -> Trial:
        trial = await plugin.try_out(self.client, self._alphabet)
        return await shelf_trial.try_out(self.client, self._alphabet, trial) if self._wants_shelf else trial

    async def follow_cache(self) -> None:
        await self._events.keep_receiving()

    def note_prompt(self, root: bytes, tokens: bytes) -> None:
        self._blocks.note_prompt(root, tokens)

    def start_era(self, era: bytes) -> None:
        self._blocks.start_era(era)


BACKEND = VllmBackend
