"""Checks that an engine serves the model that the fleet file declares.

An engine's weights must be fixed for the life of its process, and one that can replace them is refused. So its
model is examined once for each start: its files, if the agent can read them, and its fingerprint. These must match
the fleet file's digests, if it has any, and the revision's record: see `identity_records`.
"""

import asyncio
import logging
import random
from collections.abc import Callable
from math import inf
from pathlib import Path

from msgspec.structs import replace

from lanternfall.config.engines import is_local, model_dir_in, weights_are_fixed
from lanternfall.engine.remote.backend import Backend
from lanternfall.engine.remote.errors import OTHER_ADAPTER, EngineAway, EngineError, Refused
from lanternfall.engine.remote.evidence import Evidence
from lanternfall.engine.remote.identity_records import BASE, IdentityRecord, IdentityRecords
from lanternfall.engine.remote.model_files import Digests, ModelFiles
from lanternfall.protocol.identity import ServedModel
from lanternfall.protocol.reply import EngineFailure
from lanternfall.protocol.sampling import SamplingDefaults

log = logging.getLogger(__name__)

FOLLOW_S = 20.0  # The mean time between a pod's reads of a record that it has.
# A process's start time is rounded, and no engine has read its model this soon after it.
_START_MARGIN_S = 2.0
_TRIES = 2  # An engine may be examined at every answer, so even the rarest rounding would be met in the end.
_OTHER_MODEL = (
    "it does not serve the fleet's model: {}. To change the model, give the fleet file a new `revision`"
)


class Unrecorded(EngineError):
    """The engine has been examined, but the store has not said what it should be."""


class IdentityCheck:
    def __init__(
        self, url: str, backend: Backend, records: IdentityRecords, check_served_name: Callable[[str], None]
    ) -> None:
        self.adapter_names = records.spec.adapters
        self.served: ServedModel | None = None  # As of the last time that the engine passed.
        self.is_on_long_prompts = False
        self._url = url
        self._check_served_name = check_served_name
        self._backend = backend
        self._client = backend.client
        self._records = records
        self._spec = records.spec
        self._files = ModelFiles()
        self._digests: dict[Path, Digests] = {}  # By folder, for the present start of the engine.
        self._started_s = inf  # By when the engine had started, in Unix time.
        self._shown: dict[str, Evidence] = {}  # By adapter, and `BASE`.
        self._offered: dict[str, Evidence] = {}  # Those of them that the store has been asked to record.
        self._passed_long: Evidence | None = None  # What the present start showed on long prompts.
        self._unsafe_adapters: dict[str, EngineFailure] = {}
        if record := records.get(
            BASE
        ):  # A pod that restarts then recognises its salts in the first KV events.
            self._client.leases.set_identity(record.id)

    def on_start(self, started_s: float) -> None:
        """Forgets what holds only for one start of the engine."""
        self._started_s = started_s
        self._digests.clear()
        self._passed_long = None

    async def read_files(self) -> None:
        """Digests the model's files and the adapters'. That can take minutes, and asks nothing of the engine."""
        self._check_served_name(self._client.model)
        for name in (BASE, *self.adapter_names):
            if not (folder := self._folder_of(name)) or folder in self._digests:
                continue
            try:
                self._digests[folder] = await self._digests_as_loaded(name, folder)
            except Refused as error:
                if not name:
                    raise
                log.warning("%s is not asked for the adapter %s: %s", self._client.url, name, error)

    async def _digests_as_loaded(self, name: str, folder: Path) -> Digests:
        """Returns the digests of what the engine has loaded. Files that have changed since say nothing of that."""
        digests, changed_s = await self._files.digests(folder)
        if not name and model_dir_in(self._url) and not any(digests):
            raise Refused(f"no model can be read in its `model_dir`, {folder}")
        may_be_added = bool(name) and weights_are_fixed(
            self._url
        )  # Such an engine loads adapters at any time.
        if changed_s <= self._started_s + _START_MARGIN_S or not any(digests) or may_be_added:
            return digests
        if changed_s > (await self._backend.ready_s() or self._started_s):
            raise Refused(f"the files in {folder} have changed since it started, so restart it")
        # A script may have fetched them and then become the engine. Or they were replaced while it read them.
        problem = f"the files in {folder} were written after its process began, so it may have loaded others"
        if not name and (self._spec.config_sha256 or self._spec.weights_sha256):
            raise Refused(f"{problem}. Fetch them before that process starts")
        log.warning("%s is known only by its answers: %s", self._client.url, problem)
        return Digests()

    async def examine(
        self, sliding_window: str, on_long_prompts: Callable[[], None], *, is_new: bool
    ) -> None:
        """Takes the base model's fingerprint. With `is_new`, the engine may have been replaced without a trace."""
        self._shown.pop(BASE, None)
        if not weights_are_fixed(self._url) and (
            why := await self._client.why_mutable(with_adapters=bool(self.adapter_names))
        ):
            raise Refused(why)
        self._check_declared(self._with_digests(BASE, Evidence(source=self._client.model_source)))
        shown = replace(
            self._with_digests(BASE, await self._backend.fingerprint()), sliding_window=sliding_window
        )
        record = self._records.get(BASE)
        if record and shown.difference_from(record.evidence):
            self._shown[BASE] = shown
            return
        if (long := self._passed_long) and not is_new:
            shown = replace(shown, long_logprobs=long.long_logprobs, long_noise=long.long_noise)
        else:
            on_long_prompts()
            self._passed_long, self.is_on_long_prompts = None, True
            try:
                shown = await self._backend.with_long_prompts(shown)
            finally:
                self.is_on_long_prompts = False
        if not record and shown.defaults is None:
            shown = replace(shown, samples_plainly=await self._backend.samples_plainly())
        self._shown[BASE] = shown

    async def examine_adapter(self, name: str) -> None:
        """Takes an adapter's fingerprint. One that differs from its record fails only its own requests."""
        has_changed_files = (folder := self._folder_of(name)) and folder not in self._digests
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

    async def seems_unchanged(self, name: str) -> bool:
        """Examines an engine that shows no start time again, as far as that is cheap enough for every answer."""
        await self._client.check()
        if (folder := self._folder_of(name)) and await self._has_other_files(folder):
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

    async def _has_other_files(self, folder: Path) -> bool:
        if (await self._files.digests(folder))[0] == self._digests.get(folder):
            return False
        self._digests.pop(folder, None)
        return True

    async def judge(self, *, may_draft: bool) -> None:
        """Compares what was shown with the records, and updates `served`. Raises unless the base model passes."""
        self._check_served_name(self._client.model)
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
            if name in self._client.adapters and (adapter := self._shown.get(name)):
                known = await self._record_for(name, adapter)
                if known and not adapter.difference_from(known.evidence):
                    adapters[name] = known.identity
        before = self.served.adapters if self.served else {}
        if any(name in before and before[name].id != identity.id for name, identity in adapters.items()):
            self._client.leases.start_era()
        evidence = record.evidence
        defaults = SamplingDefaults() if evidence.samples_plainly else evidence.defaults
        # Drafts use up random numbers, so one seed gives several replies, however exact the arithmetic is.
        repeats_itself = evidence.repeats_itself and not may_draft
        self.served = ServedModel(self._spec.name, record.identity, repeats_itself, defaults, adapters)

    async def _record_for(self, name: str, shown: Evidence) -> IdentityRecord | None:
        """Returns the record, after making it or adding digests to it if it needs that."""
        record = self._records.get(name)
        lacks_digest = record and shown.weights_sha256 and not record.evidence.weights_sha256
        if not record or (lacks_digest and self._offered.get(name) is not shown):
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
            await asyncio.sleep(random.uniform(0.5, 1.5) * FOLLOW_S)

    def _check_declared(self, shown: Evidence) -> None:
        for key in Digests._fields:
            declared, found = getattr(self._spec, key), getattr(shown, key)
            if declared and not found:
                raise Refused(
                    f"the fleet file declares `{key}`, but this pod cannot read the files of {shown.source}. "
                    "Name their folder in the engine's URL, with `?model_dir=`"
                )
            if declared and declared != found:
                raise Refused(f"its files have the `{key}` {found}, but the fleet file declares {declared}")

    def _with_digests(self, name: str, shown: Evidence) -> Evidence:
        folder = self._folder_of(name)
        return replace(shown, **self._digests.get(folder, Digests())._asdict()) if folder else shown

    def _folder_of(self, name: str) -> Path | None:
        """Returns where the engine's own files are. On another machine, the same path may hold other files."""
        if not name and (given := model_dir_in(self._url)) is not None:
            return Path(given) if given else None
        folder = Path(self._client.adapters.get(name, "") if name else self._client.model_source)
        return folder if folder.is_absolute() and is_local(self._url) else None
