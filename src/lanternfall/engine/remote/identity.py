"""Checks that an engine serves the model that the fleet file declares.

An engine's weights must be fixed for the life of its process, and one that can replace them is refused. So its
model is examined once for each start: its files, if the agent can read them, and its fingerprint. These must match
the fleet file's digests, if it has any, and the revision's record: see `identity_records`.

An engine that differs in anything that it shows is refused. One that does not is *proven* only if its pod also
knows its files and its settings. Unless both it and the record are, its `exact_answers` must be the record's too.
KV cache passes only between engines that share one of their `proofs`.
"""

import asyncio
import logging
import random
from collections.abc import Callable
from hashlib import sha256
from zlib import crc32

import msgspec
from msgspec.structs import replace

from lanternfall.config.engines import is_trusted, weights_are_fixed
from lanternfall.engine.remote.backend import OF_ADAPTERS, Backend, Launch, Start
from lanternfall.engine.remote.client import Trial
from lanternfall.engine.remote.errors import OTHER_ADAPTER, EngineAway, EngineError, Refused
from lanternfall.engine.remote.evidence import NONE, OTHER_BITS, Evidence
from lanternfall.engine.remote.exact_answers import ExactAnswers
from lanternfall.engine.remote.identity_records import BASE, Copy, IdentityRecord, IdentityRecords
from lanternfall.engine.remote.loaded_files import LoadedFiles
from lanternfall.engine.remote.model_files import Digests
from lanternfall.protocol.added_tokens import added_tokens_checksum
from lanternfall.protocol.identity import EngineAbility, ServedModel
from lanternfall.protocol.reply import EngineFailure
from lanternfall.protocol.sampling import SamplingDefaults

log = logging.getLogger(__name__)

FOLLOW_S = 20.0  # The mean time between a pod's reads of a record that it has.
_TRIES = 2  # An engine may be examined at every answer, so even the rarest rounding would be met in the end.
_OTHER_MODEL = (
    "it does not serve the fleet's model: {}. To change the model, give the fleet file a new `revision`"
)


class Unrecorded(EngineError):
    """The engine has been examined, but the store has not said what it should be."""


class IdentityCheck:
    def __init__(
        self,
        url: str,
        backend: Backend,
        records: IdentityRecords,
        check_served_names: Callable[[tuple[str, ...]], None],
        loaded: Copy | None,
        kv_group: str = "",
    ) -> None:
        self._kv_group = kv_group
        self.adapter_names = records.spec.adapters
        self.served: ServedModel | None = None  # As of the last time that the engine passed.
        self.is_on_long_prompts = False
        self._url = url
        self._check_served_names = check_served_names
        self._backend = backend
        self._client = backend.client
        self._records = records
        self._spec = records.spec
        self._files = LoadedFiles(url, backend, records.spec, loaded)
        self._start = Start()
        self._added_tokens = 0  # As in `ServedModel`.
        self._launch: Launch | None = None  # Of that start, like the next.
        self._exact = ExactAnswers(backend)
        self._shown: dict[str, Evidence] = {}  # By adapter, and `BASE`.
        self._offered: dict[str, Evidence] = {}  # Those of them that the store has been asked to record.
        self._unlike: dict[str, Evidence] = {}  # Those whose exact answers were logged as differing.
        self._passed_long: Evidence | None = None  # What the present start showed on long prompts.
        self._unsafe_adapters: dict[str, EngineFailure] = {}
        # A pod that restarts then recognises its salts in the first KV events.
        if record := records.get(BASE):
            self._client.leases.set_identity(record.id)

    def on_start(self, start: Start) -> None:
        """Forgets what holds only for one start of the engine."""
        self._start, self._launch, self._passed_long = start, None, None
        self._exact = ExactAnswers(self._backend)
        self._client.trial = Trial()
        self._files.on_start(start)

    def on_absence(self) -> bool:
        """Returns whether its mark could hide a restart. One that is no start time lasts as long as its metrics."""
        if may_be_stale := bool(self._start.mark and not self._start.started_s):
            self.on_start(self._start)
        return may_be_stale

    async def read_files(self) -> None:
        """Digests the model's files and the adapters'. That can take minutes, and asks little of the engine."""
        self._check_served_names(self._client.names)
        folder = self._files.folder_of(BASE)
        self._added_tokens = (
            await asyncio.to_thread(added_tokens_checksum, folder / "tokenizer.json") if folder else 0
        )
        launch = self._launch = (self._start.mark and self._launch) or await self._backend.launch(folder)
        for name in (BASE, *self.adapter_names):
            try:
                await self._files.read(name, self._start.started_s or launch.began_s)
            except Refused as error:
                if not name:
                    raise
                log.warning("%s is not asked for the adapter %s: %s", self._client.url, name, error)

    async def examine(
        self, sliding_window: str, on_long_prompts: Callable[[], None], *, is_new: bool, hands_off: bool
    ) -> None:
        """Takes the base model's fingerprint. With `is_new`, the engine may have been replaced without a trace."""
        self._shown.pop(BASE, None)
        if is_new:
            self._exact = ExactAnswers(self._backend)
        if not weights_are_fixed(self._url) and (
            why := await self._client.why_mutable(with_adapters=bool(self.adapter_names))
        ):
            raise Refused(why)
        self._files.check_declared()
        shown = replace(
            self._with_digests(BASE, await self._backend.fingerprint()), sliding_window=sliding_window
        )
        if self._difference(BASE, shown):
            self._shown[BASE] = shown
            return
        if (long := self._passed_long) and not is_new:
            shown = shown.completed_by(long)
        else:
            on_long_prompts()
            self._passed_long, self.is_on_long_prompts = None, True
            try:
                async with self._client.kept_clear():
                    shown = await self._with_exact_answers(BASE, shown, hands_off=hands_off)
                    if not self._difference(BASE, shown):
                        shown = await self._backend.with_text_handling(shown)
                    if not self._difference(BASE, shown):
                        shown = await self._backend.with_long_prompts(shown)
            finally:
                self.is_on_long_prompts = False
        self._client.trial = await self._backend.try_out()
        if not self._records.get(BASE) and shown.defaults is None:
            shown = replace(shown, samples_plainly=await self._backend.samples_plainly())
        self._shown[BASE] = shown

    async def examine_adapter(self, name: str) -> None:
        """Takes an adapter's fingerprint. One that differs from its record fails only its own requests."""
        has_changed_files = self._files.digests(name) is None
        if has_changed_files or name not in self._client.adapters or not (base := self._shown.get(BASE)):
            self._shown.pop(name, None)
            return
        for _ in range(_TRIES):
            try:
                shown = await self._backend.fingerprint_adapter(name, base.noise)
            except EngineError as error:
                if isinstance(error, EngineAway) or error.status:  # To return would pass for an examination.
                    raise
                self._shown.pop(name, None)
                self._unsafe_adapters[name] = error.failure
                return
            shown, record = self._with_digests(name, shown), self._records.get(name)
            if not (difference := record and shown.difference_from(record.evidence)):
                break
        else:
            log.warning("%s is not asked for the adapter %s: %s", self._client.url, name, difference)
            self._client.leases.start_era()  # It may have cached something under that adapter's salts.
        self._shown[name] = shown
        self._unsafe_adapters.pop(name, None)

    @property
    def lacks_exact_answers(self) -> bool:
        """Whether any are missing, or are an adapter's and in doubt."""
        is_settled = not self._unlike and all(map(self._exact.was_alone, self._shown))
        return not (is_settled or is_trusted(self._url))

    async def take_exact_answers(self, *, hands_off: bool) -> None:
        """Takes those that are missing. An engine that is busy is asked only if it needs them for hand-offs."""
        for name, shown in list(self._shown.items()):
            if not name and self._difference(name, shown):
                continue  # Its examination was cut short, so only a whole one can clear it.
            if (completed := await self._with_exact_answers(name, shown, hands_off=hands_off)) != shown:
                self._shown[name] = completed

    async def _with_exact_answers(self, name: str, shown: Evidence, *, hands_off: bool) -> Evidence:
        """An engine that its operator trusts is not held to the record's, nor does it set them for the others."""
        if self._difference(name, shown) not in ("", OTHER_BITS):
            return shown
        counts = not is_trusted(self._url)
        if counts:
            shown = self._exact.added_to(replace(shown, is_proven=self._is_proven(name)), name)
        if counts or hands_off:
            is_in_doubt = bool(self._difference(name, shown))
            was_on_long_prompts = self.is_on_long_prompts
            self.is_on_long_prompts |= not name  # An image must be encoded.
            try:
                await self._exact.take(name, even_if_busy=hands_off, is_in_doubt=is_in_doubt)
            finally:
                self.is_on_long_prompts = was_on_long_prompts
        return self._exact.added_to(shown, name) if counts else shown

    def _difference(self, name: str, shown: Evidence) -> str:
        record = self._records.get(name)
        return shown.difference_from(record.evidence) if record else ""

    def proofs(self, adapter: str) -> tuple[bytes, ...]:
        """Returns digests of which any one, if another engine has it too, shows that the two have one model."""
        names, known = dict.fromkeys((BASE, adapter)), list[object]()
        if self._is_proven(adapter):
            known.append([self._flags, *map(self._files.digests, names)])
        if all(answers := [self._exact.repeated(name) for name in names]):
            known.append(answers)
        return tuple([sha256(msgspec.json.encode(each)).digest()[:16] for each in known])

    @property
    def _flags(self) -> dict[str, str]:
        flags = (self._launch and self._launch.flags) or {}
        return {name: value for name, value in flags.items() if value}

    def _is_proven(self, adapter: str) -> bool:
        knows_flags = bool(self._launch and self._launch.flags and all(self._launch.flags.values()))
        return knows_flags and all(map(self._files.are_proven, {BASE, adapter}))

    async def seems_unchanged(self, name: str) -> bool:
        """Examines an engine that shows no start time again, as far as that is cheap enough for every answer."""
        await self._client.check()
        if await self._files.have_changed(name):
            return False
        if not (record := self._records.get(name)) or not record.evidence.logprobs:
            return True
        noise = record.evidence.noise
        for _ in range(_TRIES):
            backend = self._backend
            shown = await (backend.fingerprint_adapter(name, noise) if name else backend.fingerprint(noise))
            if not self._with_digests(name, shown).difference_from(record.evidence):
                return True
        return False

    async def judge(self, *, may_draft: bool) -> None:
        """Compares what was shown with the records, and updates `served`. Raises unless the base model passes."""
        self._check_served_names(self._client.names)
        shown = self._shown[BASE]
        if not (record := await self._record_for(BASE, shown)):
            raise Unrecorded("the store has not said which model it should serve")
        if difference := shown.difference_from(record.evidence):
            self._client.leases.start_era()  # A call that it took may be answered after the right engine is back.
            raise Refused(_OTHER_MODEL.format(difference))
        self._passed_long = shown
        if self._client.leases.set_identity(record.id):
            self._backend.forget()  # What it has cached under these salts is learned afresh.
        adapters = {}
        for name in self.adapter_names:
            if name in self._shown and await self._files.have_changed(name):  # vLLM may read them again.
                log.warning(
                    "%s is not asked for the adapter %s: its files have changed", self._client.url, name
                )
                self._shown.pop(name, None)
                self._client.leases.start_era()
            if name in self._client.adapters and (adapter := self._shown.get(name)):
                known = await self._record_for(name, adapter)
                if known and not (difference := adapter.difference_from(known.evidence)):
                    adapters[name] = known.identity
                    self._unlike.pop(name, None)
                elif known and difference == OTHER_BITS and self._unlike.get(name) is not adapter:
                    self._unlike[name] = adapter
                    log.warning("%s is not asked for the adapter %s: %s", self._client.url, name, difference)
                    self._client.leases.start_era()
        before = self.served.adapters if self.served else {}
        if any(name in before and before[name].id != identity.id for name, identity in adapters.items()):
            self._client.leases.start_era()
        evidence = record.evidence
        defaults = SamplingDefaults() if evidence.samples_plainly else evidence.defaults
        trial = self._client.trial
        # Short prompts can round alike in any precision, so the engine's settings outrank what was measured.
        is_coarse = trial.is_float32 is False or bool(self._launch and self._launch.is_coarse)
        is_exact = evidence.repeats_itself and shown.repeats_itself and not is_coarse
        # Drafts use up random numbers, so one seed gives several replies, however exact the arithmetic is.
        repeats_itself = is_exact and not may_draft and self._client.keeps_seeds
        mark = self._start.started_s or self._start.mark  # As in earlier releases, which may share a server.
        server = crc32(f"{self._client.url} {mark}".encode()) if mark else 0
        # Where engines repeat themselves, a continuation may have to be the undisturbed reply. That needs proof.
        continues = trial.continues and (not repeats_itself or bool(trial.follows_seeds and trial.is_float32))
        self.served = ServedModel(
            self._spec.name,
            record.identity,
            repeats_itself,
            defaults,
            adapters,
            self._is_proven(BASE),
            server,
            self._added_tokens,
            self._backend.parses_every_chat(evidence),
            EngineAbility.CONTINUES.value * continues
            | EngineAbility.RESAMPLES.value * (trial.continues and not continues)
            | EngineAbility.SHELF.value * bool(trial.shelf)
            | EngineAbility.DOOR.value * trial.has_door,
            trial.ignores_other_fields,
            kv_layout=crc32(trial.shelf.layout.encode()) if trial.shelf else 0,
        )

    async def _record_for(self, name: str, shown: Evidence) -> IdentityRecord | None:
        """Returns the record, after making it or adding to it what only this engine shows."""
        record = self._records.get(name)
        is_news = self._offered.get(name) is not shown
        if not record or (is_news and record.evidence.completed_by(shown) != record.evidence):
            self._offered[name] = shown
            await self._records.sync(name, shown)
        return self._records.get(name)

    def adapter_failure(self, name: str) -> EngineFailure | None:
        """Says why the engine must not be asked for that adapter, if it must not."""
        if not name or (self.served and name in self.served.adapters):
            return None
        if name in self._client.adapters:
            return self._unsafe_adapters.get(name, OTHER_ADAPTER)
        return EngineError("it lacks the adapter").failure

    async def follow_records(self) -> None:
        """Keeps the records in step with the store, which may have lost them or been given later ones."""
        while True:
            for name in (BASE, *self.adapter_names):
                await self._records.sync(name, None)
            self._offered.clear()  # The store may have been away when they were offered.
            await asyncio.sleep(random.uniform(0.5, 1.5) * FOLLOW_S)

    def _with_digests(self, name: str, shown: Evidence) -> Evidence:
        """Adds what the pod has read without asking the engine."""
        config, weights, _, others = self._files.digests(name) or Digests()
        # A `kv_group` may have its own precision of KV cache. Its `proofs` still differ by that.
        flags = {n: each for n, each in self._flags.items() if not (self._kv_group and "kv-cache-dtype" in n)}
        of_adapters = {OF_ADAPTERS: flags.pop(OF_ADAPTERS)} if OF_ADAPTERS in flags else {}
        traits = {f"digest of {pattern}": digest or NONE for pattern, digest in others} | flags
        return replace(
            shown, config_sha256=config, weights_sha256=weights, traits=of_adapters if name else traits
        )
