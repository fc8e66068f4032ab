"""How `up` publishes its fleet file, before it starts any node that follows the settings.

The file replaces the last publication if `up` had another fleet then, or if the file was written later. It revives
no key that `publish` removed. Of several machines, only the first publishes. The others start on the last
publication, and wait for the first if that is of another model.
"""

import asyncio
import math
import secrets
import time
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.api.models import model_digests, packed_alphabets
from lanternfall.cluster.local.layout import Setup
from lanternfall.cluster.manifest import BOOTSTRAP_KEY, StoreAccess, retry_in_store
from lanternfall.cluster.settings.copies import highest_serial_in, newest_copy_in
from lanternfall.cluster.settings.order import (
    SETTINGS_KEY,
    followed_by,
    is_rival,
    keys_of,
    newer_of,
    require_known_holders,
    revoking,
    with_common_keys,
    with_tenant_ids,
)
from lanternfall.cluster.settings.publish import MAX_PUBLISHED_BYTES
from lanternfall.cluster.store.witness import WitnessedTable
from lanternfall.config.catalog import catalog_of, founded, redefined_models, with_history
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.config.settings import FileVersion, Settings, digest, models_agree
from lanternfall.runtime.node import CONTROL_TABLE
from lanternfall.runtime.process import read_if_present, write_atomically
from lanternfall.runtime.store import StoreAway, Table


class _Start(Struct):
    basis: str = ""
    file: FileVersion = FileVersion()
    at_ms: int = 0
    serial: int = 0


def note_start(state: Path, basis: str, file: FileVersion, published_basis: str = "") -> int:
    """Returns the serial up to which the file replaces publications. It never falls, and `publish` goes above it.

    Serials are times, but the clock may be behind them. A file that has changed is then taken to be the later.
    A start with another fleet replaced all before it, even if it died before it could publish.
    """
    path, last, now_ms = state / "started.json", _Start(), time.time_ns() // 1_000_000
    with suppress(msgspec.DecodeError):
        last = msgspec.json.decode(read_if_present(path) or b"", type=_Start)
    had = highest_serial_in(state / "settings")
    serial = last.serial if last.basis in (basis, published_basis) else max(last.serial, last.at_ms)
    if file.identity != last.file.identity:
        serial = max(serial, had if had > now_ms else file.written_at_ms)
    if (basis, file.identity, serial) != (last.basis, last.file.identity, last.serial):
        start = _Start(basis, file, max(now_ms, had), serial)
        write_atomically(path, msgspec.json.encode(start), durably=True)
    return serial


class FleetFile:
    """Works out the settings that one start of `up` serves."""

    def __init__(self, setup: Setup, file: FileVersion) -> None:
        self._setup = setup
        self._fleet = setup.layout.fleet
        self._model_digests = model_digests(self._fleet)
        self._basis = setup.layout.settings_basis
        self._saved = newest_copy_in(setup.state / "settings", setup.secret)
        if self._saved and not setup.machine:  # A start that is refused must replace no publication.
            _require_owner_of_cluster_key(self._fleet, self._saved)
        self._replaces_up_to = note_start(
            setup.state, self._basis, file, self._saved.basis if self._saved else ""
        )

    def saved_settings(self) -> Settings | None:
        """What this machine's nodes last had, if that is still in force. They can then start without the store."""
        return self._saved if self._saved and self._stays(self._saved) else None

    async def publish(self, table: Table) -> Settings:
        """Returns the settings in force, once the store has them. Raises `StoreAway` if it must be tried again."""
        entry, bootstrap = await table.get(SETTINGS_KEY), await table.get(BOOTSTRAP_KEY)
        last = self._last_publication(entry.value)
        if self._stays(last):
            return last
        if self._setup.machine > 0:
            raise StoreAway
        serial = max(last.serial + 1, self._replaces_up_to + 1, await table.connection.ask_time_ms())
        if last.serial < highest_serial_in(self._setup.state / "settings", self._setup):
            serial = last.serial + 1  # A node has had a later publication, and must go on waiting for that.
        settings = self._successor(last, _fleet_files_in(bootstrap.value), serial)
        content = msgspec.msgpack.encode(settings)
        if len(content) > MAX_PUBLISHED_BYTES:  # The nodes' own copies must do.
            return settings
        if not await table.put(SETTINGS_KEY, content, revision=entry.revision):
            raise StoreAway
        return settings

    def _last_publication(self, stored_content: bytes) -> Settings:
        """The newest that the store or this machine's disk has, or else the file with the serial 0."""
        last = self._saved or Settings(0, self._basis, self._fleet.tenants, self._fleet.objectives)
        with suppress(msgspec.DecodeError):
            stored = msgspec.msgpack.decode(stored_content, type=Settings)
            if stored.basis:
                last = newer_of(last, stored)
                return with_common_keys(last, stored) if is_rival(stored, last) else last
        return last

    def _stays(self, last: Settings) -> bool:
        is_of_this_file = last.basis == self._basis and last.serial > self._replaces_up_to
        return self._has_same_models(last) and (is_of_this_file or self._setup.machine > 0)

    def _has_same_models(self, last: Settings) -> bool:
        """Whether the publication is of this file's lineage, and means the same by each of the file's models."""
        is_redefined = redefined_models(last.over(self._fleet), self._founded(last))
        return models_agree(last.model_digest, self._setup.config.model_digest) and not is_redefined

    def _founded(self, last: Settings, earlier_file: Fleet | None = None) -> Fleet:
        """Returns the file as the first of a lineage. The salt 0 stays with the model that had it."""
        first_model = (last.catalog or catalog_of(earlier_file or self._fleet)).first_model
        fleet = replace(
            self._fleet,
            first_model=first_model,
            alphabets=packed_alphabets(self._fleet, self._setup.alphabet.tobytes()),
        )
        return founded(fleet, self._setup.config.model_digest, self._model_digests)

    def _is_same_file(self, earlier: Fleet, its_basis: str) -> bool:
        """Releases retune the defaults of `sizing`, so a difference there is no edit if another release read it.

        Nor is a `geo` that it did not know, as in the built-in fleets.
        """
        if digest(earlier) != its_basis:
            earlier = replace(earlier, sizing=self._fleet.sizing)
            if not earlier.geos:
                regions = tuple(replace(region, geo=None) for region in self._fleet.regions)
                return earlier == replace(self._fleet, regions=regions)
        return earlier == self._fleet

    def _successor(self, last: Settings, earlier_files: dict[str, Fleet], serial: int) -> Settings:
        secret, revoked = self._setup.secret, last.revoked_sha256
        its_file = (earlier_files | {self._basis: self._fleet}).get(last.basis)
        if its_file:  # Not every release listed the keys that a publication removed.
            revoked |= keys_of(its_file, secret) - keys_of(last.over(its_file), secret)
        is_kept = (
            bool(its_file and self._is_same_file(its_file, last.basis)) and last.serial > self._replaces_up_to
        )
        if self._saved and not is_kept:  # The first start after a restore goes ahead, with a new tenant.
            require_known_holders(self._fleet, last, secret)
        fleet, former = with_tenant_ids(last.over(self._fleet) if is_kept else self._fleet, last, secret)
        _require_owner_of_cluster_key(fleet, last)
        fleet = fleet if is_kept else revoking(fleet, revoked, secret)
        catalog = catalog_of(self._founded(last, next(iter(earlier_files.values()), None)))
        if is_kept and last.catalog and self._has_same_models(last):
            catalog = last.catalog
        elif last.catalog:
            catalog = catalog_of(with_history(last.over(self._fleet), catalog.over(self._fleet)))
        return Settings(
            serial=serial,
            basis=self._basis,
            tenants=fleet.tenants,
            objectives=fleet.objectives,
            model_digest=self._setup.config.model_digest,
            catalog=catalog,
            revoked_sha256=revoked,
            former_tenants=former,
            is_restored=is_kept and last.is_restored,  # No file's keys have been compared with theirs.
            history=followed_by(secrets.randbits(32), last.history),
        )


def _require_owner_of_cluster_key(fleet: Fleet, last: Settings) -> None:
    """Whoever holds the cluster's own API key must not become another tenant merely by the order of a file."""
    first, owner = fleet.tenants[0], last.over(fleet).tenants[0].name
    if first.name != owner and first.has_cluster_key is msgspec.UNSET:
        raise InputError(
            f"`tenants` began with {owner} here, and the cluster's own API key is the first tenant's; put {owner} "
            f"first, or give {first.name} `has_cluster_key = true` to hand that key over, or `false` to revoke it"
        )


def _fleet_files_in(bootstrap: bytes) -> dict[str, Fleet]:
    """The fleet that the last `up` had, by the digest that its own release gave it.

    A release that adds a key to fleet files gives the same file another digest.
    """
    try:
        stored = msgspec.msgpack.decode(bootstrap)["layout"]
        return {stored.get("basis") or digest(stored["fleet"]): msgspec.convert(stored["fleet"], Fleet)}
    except (msgspec.DecodeError, LookupError, TypeError, AttributeError):
        return {}


def publish_when_possible(file: FleetFile, setup: Setup, region: str) -> bytes:
    """Waits for a majority of the store, and returns the settings in force, encoded."""
    connection = StoreAccess(setup.layout.stores_from(region), setup.secret, setup.tls).connection(
        setup.layout.fleet.stores
    )
    table = WitnessedTable(connection, CONTROL_TABLE)
    settings = asyncio.run(retry_in_store(connection, lambda _: file.publish(table), math.inf))
    return msgspec.msgpack.encode(settings)
