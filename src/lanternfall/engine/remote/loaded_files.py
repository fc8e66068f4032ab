"""Says which files one start of an engine has loaded.

A folder shows what is on the disk now. That is what the engine loaded only if nothing in it has changed since the
engine's process began. Once a pod has seen that, it keeps the digests on its own disk, under the mark of that
start. They then hold for as long as that process runs, whatever happens to the files or to the pod.
"""

import logging
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from lanternfall.config.engines import is_local, model_dir_in, weights_are_fixed
from lanternfall.config.models import ModelSpec
from lanternfall.engine.remote.backend import Backend, Start
from lanternfall.engine.remote.errors import Refused
from lanternfall.engine.remote.identity_records import BASE, Copy
from lanternfall.engine.remote.model_files import REST, Digests, ModelFiles

log = logging.getLogger(__name__)

# A process's start time is rounded, and no engine has read its model this soon after it.
START_MARGIN_S = 2.0


class _Proof(Struct):
    """What one start of an engine is known to have loaded. This is stored as JSON."""

    mark: float | None = None
    folders: dict[str, Digests] = {}
    began_s: float | None = None  # Of its process, if its mark is no start time.


class LoadedFiles:
    """Each method takes an adapter's name, or `BASE`."""

    def __init__(self, url: str, backend: Backend, spec: ModelSpec, copy: Copy | None) -> None:
        self._url = url
        self._backend = backend
        self._client = backend.client
        self._spec = spec
        self._copy = copy
        self._files = ModelFiles()
        self._start = Start()
        self._read: dict[Path, Digests] = {}  # During this start. Those that lack a proof can still refute.
        self._proof = _Proof()
        with suppress(ValueError):  # The files are then read again.
            self._proof = msgspec.json.decode((copy and copy.read()) or b"{}", type=_Proof)

    def on_start(self, start: Start) -> None:
        self._start = start
        if start.mark is None or self._proof.mark != start.mark:
            self._proof = _Proof(start.mark)
        self._read = {Path(folder): digests for folder, digests in self._proof.folders.items()}

    def digests(self, name: str) -> Digests | None:
        """Returns `None` if it has files that are yet to be read, or that have changed."""
        folder = self.folder_of(name)
        return self._read.get(folder) if folder else Digests()

    def are_proven(self, name: str) -> bool:
        return bool(self._proof.folders.get(str(self.folder_of(name)), Digests()).weights_sha256)

    async def read(self, name: str, began_s: float | None) -> None:
        """Digests the files of an engine whose process began then. Raises `Refused` if they have changed since."""
        if not self._start.started_s and self._proof.began_s != began_s:
            self._proof, self._read = _Proof(self._start.mark, began_s=began_s), {}
        if not (folder := self.folder_of(name)):
            return
        proof, read = self._proof, self._read  # The engine may restart meanwhile.
        known = read.get(folder)
        # A proof that an earlier release kept covers fewer files.
        if known and (name or not known.others or REST in dict(known.others)):
            return
        digests, changed_s = await self._files.digests(folder)
        if known and (began_s is None or not any(digests) or changed_s > began_s + START_MARGIN_S):
            return
        if not name and model_dir_in(self._url) and not any(digests):
            raise Refused(f"no model can be read in its `model_dir`, {folder}")
        # An engine with fixed weights may load an adapter at any time.
        if began_s is None or not any(digests) or (name and weights_are_fixed(self._url)):
            read[folder] = digests
        elif changed_s <= began_s + START_MARGIN_S:
            read[folder] = proof.folders[str(folder)] = digests
            if self._copy:
                await self._copy.write(msgspec.json.encode(self._proof))
        else:
            await self._check_late_files(name, folder, changed_s)
            read[folder] = Digests()

    async def _check_late_files(self, name: str, folder: Path, changed_s: float) -> None:
        """A script may have fetched them and then become the engine. Or they were replaced while it read them."""
        loaded_s = await self._backend.ready_s() or self._start.started_s
        if loaded_s and changed_s > loaded_s:
            raise Refused(f"the files in {folder} have changed since it started, so restart it")
        problem = f"the files in {folder} were written after its process began, so it may have loaded others"
        spec = self._spec
        if not name and (spec.config_sha256 or spec.weights_sha256 or (spec.declaration and not loaded_s)):
            raise Refused(f"{problem}. Fetch them before that process starts")
        log.warning("%s is known only by its answers: %s", self._client.url, problem)

    async def have_changed(self, name: str) -> bool:
        """Whether the folder now holds other content than was read. If so, what was read is forgotten."""
        if not (folder := self.folder_of(name)):
            return False
        if (known := self._read.get(folder)) is None:
            return True
        if not any(known) or (await self._files.digests(folder))[0] in (known, Digests()):
            return False
        self._read.pop(folder, None)
        if self._proof.folders.pop(str(folder), None) and self._copy:
            await self._copy.write(msgspec.json.encode(self._proof))
        return True

    def check_declared(self) -> None:
        """Raises `Refused` unless the engine is known to have loaded the files that the fleet file declares."""
        found = self.digests(BASE) or Digests()
        config = found.mistral_config_sha256, found.config_sha256
        for key, own in (("config_sha256", config), ("weights_sha256", (found.weights_sha256,))):
            if not (declared := getattr(self._spec, key)):
                continue
            if not any(own):
                raise Refused(
                    f"the fleet file declares `{key}`, but this pod cannot read the files of "
                    f"{self._client.model_source}. Name their folder in the engine's URL, with `?model_dir=`"
                )
            if declared not in own:
                raise Refused(f"its files have the `{key}` {own[0]}, but the fleet file declares {declared}")
            if str(self.folder_of(BASE)) not in self._proof.folders:
                raise Refused(
                    f"the fleet file declares `{key}`, but the engine does not show when it started, so it may "
                    "have loaded earlier files. Start it with `--api-server-count=1`"
                )

    def folder_of(self, name: str) -> Path | None:
        """Returns where the engine's own files are. On another machine, the same path may hold other files."""
        if not name and (given := model_dir_in(self._url)) is not None:
            return Path(given) if given else None
        folder = Path(self._client.adapters.get(name, "") if name else self._client.model_source)
        return folder if folder.is_absolute() and is_local(self._url) else None
