"""Keeps the record of what each revision of a model is, and each of its adapters.

The first engine that passes for a revision is written to the store, by compare-and-set, and every later one must
match that record. So a model changes only when the fleet file declares another revision. The exception is a model
of which nothing is declared, under `up`: each start of `up` takes it to be whatever its engines then serve.

A pod keeps a copy on its disk, so it can restart while the store is away, and it writes the copy back to a store
that has lost it. If two records meet, the one with the higher `rank` stands, in pods and schedulers alike.
"""

import asyncio
import logging
import os
import time
from collections.abc import Callable
from hashlib import sha256
from operator import attrgetter
from typing import Any, Literal, Protocol

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.config.models import ModelSpec
from lanternfall.engine.remote.evidence import Evidence
from lanternfall.protocol.identity import Identity
from lanternfall.protocol.node import Store

log = logging.getLogger(__name__)

BASE = ""  # In place of an adapter's name.
_MAX_RACES = 3  # Each is lost only to a write that the next read can see.


class IdentityRecord(Struct, frozen=True, kw_only=True):
    """This is stored as JSON, and must open in every later release."""

    version: Literal[1]
    id: int  # Random.
    launched_ms: int  # When the `up` that wrote it started, if a later one may replace it. Otherwise 0.
    recorded_ms: int
    evidence: Evidence

    @property
    def identity(self) -> Identity:
        return Identity(self.id, (self.launched_ms, -self.recorded_ms, self.id))

    @property
    def rank(self) -> tuple[int, ...]:
        """Orders records as their identities are ordered, and then by how much they show."""
        digests = bool(self.evidence.config_sha256) + bool(self.evidence.weights_sha256)
        proofs = (
            bool(self.evidence.exact_logprobs) + self.evidence.is_proven + len(self.evidence.exact_probes)
        )
        return *self.identity.rank, digests, len(self.evidence.traits), proofs


class Copy(Protocol):
    """A file on the pod's own disk."""

    def read(self) -> bytes | None: ...

    async def write(self, content: bytes) -> None: ...


class IdentityRecords:
    """The records of one revision of one model, by adapter."""

    def __init__(self, spec: ModelSpec, store: Store, copy: Copy | None = None, launched_ms: int = 0) -> None:
        """`launched_ms` is when `up` started, if it has started all of the fleet's pods together."""
        self.spec = spec
        self._store = store
        self._copy = copy
        self._launched_ms = 0 if spec.declaration else launched_ms
        self._records: dict[str, IdentityRecord] = {}  # By key. The copy may have other revisions' too.
        self._syncing = asyncio.Lock()
        try:
            if copy and (content := copy.read()):
                self._records = msgspec.json.decode(content, type=dict[str, IdentityRecord])
        except ValueError as error:
            log.warning(
                "the copy of the model's identity cannot be read, so the store's is awaited: %s", error
            )

    def get(self, name: str) -> IdentityRecord | None:
        """Returns the record that an engine must match, if this pod knows it."""
        record = self._records.get(self._key(name))
        return record if record and record.launched_ms >= self._launched_ms else None

    async def sync(self, name: str, shown: Evidence | None) -> None:
        """Brings this pod and the store to the same record, which `shown` makes if there is none.

        It does nothing while the store is away.
        """
        key = self._key(name)
        async with self._syncing:
            for _ in range(_MAX_RACES):
                if (entry := await _answer_to(self._store.read, key)) is None:
                    return
                try:
                    stored = msgspec.json.decode(entry.value, type=IdentityRecord) if entry.revision else None
                except ValueError as error:
                    log.warning("the store's record %s cannot be read: %s", key, error)
                    return
                known = max(
                    filter(None, (stored, self._records.get(key))), key=attrgetter("rank"), default=None
                )
                await self._keep(key, known)
                if (wanted := self._amended(known, shown) if shown else known) == stored:
                    return
                if await _answer_to(self._store.swap, key, msgspec.json.encode(wanted), entry.revision):
                    await self._keep(key, wanted)
                    return

    def _amended(self, known: IdentityRecord | None, shown: Evidence) -> IdentityRecord:
        if known and not shown.difference_from(known.evidence):
            evidence = known.evidence.completed_by(shown)
            return replace(known, evidence=evidence, launched_ms=max(known.launched_ms, self._launched_ms))
        if known and known.launched_ms >= self._launched_ms:
            return known
        return IdentityRecord(
            version=1,
            id=int.from_bytes(os.urandom(8)) >> 1 | 1,
            launched_ms=self._launched_ms,
            recorded_ms=int(1000 * time.time()),
            evidence=shown,
        )

    async def _keep(self, key: str, record: IdentityRecord | None) -> None:
        if record and record != self._records.get(key):
            self._records[key] = record
            if self._copy:
                await self._copy.write(msgspec.json.encode(self._records))

    def _key(self, name: str) -> str:
        scope = msgspec.json.encode([self.spec.name, self.spec.declaration, name])
        return f"identity.{sha256(scope).hexdigest()[:32]}"


async def _answer_to(call: Callable[..., None], *args: Any) -> Any:
    """Awaits one of the store's calls, which answer through a callback."""
    answer = asyncio.get_running_loop().create_future()
    call(*args, answer.set_result)
    return await asyncio.shield(answer)
