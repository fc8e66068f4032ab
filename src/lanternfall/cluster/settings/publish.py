"""`lanternfall publish`: writes a fleet to the store, if the running cluster can take it.

There are two writes. The bootstrap config has the whole fleet, for nodes that start later. The live settings are
what every running node follows. Both carry one serial, and a node keeps the highest that it has seen. So a
publication that is cut short, or races another, leaves no node on older settings than it had.
"""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import aclosing, suppress
from functools import partial

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.api.models import model_digests, packed_alphabets
from lanternfall.api.prompt.tokenizer import load_tokenizer, text_digest
from lanternfall.cluster.admin import AdminClient, Unreachable
from lanternfall.cluster.handover import port_owner
from lanternfall.cluster.key_checkers import expected_schedulers, without_earlier_ups
from lanternfall.cluster.local.layout import Layout
from lanternfall.cluster.manifest import (
    BOOTSTRAP_KEY,
    BootstrapConfig,
    StoreAccess,
    decode_bootstrap,
    retry_in_store,
)
from lanternfall.cluster.pod_lists import with_pods
from lanternfall.cluster.settings.confirmation import (
    Publication,
    await_nodes,
    note_confirmed,
    statuses_of,
    unconfirmed_removals,
)
from lanternfall.cluster.settings.order import (
    SETTINGS_KEY,
    followed_by,
    keys_of,
    require_known_holders,
    revoking,
    with_tenant_ids,
    withdrawn_rights,
)
from lanternfall.cluster.store.replicas import MAX_MESSAGE_BYTES
from lanternfall.cluster.store.witness import WitnessedTable
from lanternfall.cluster.tenants.conflicts import check_against_commands
from lanternfall.config.catalog import catalog_of, founded, meaning_digest, redefined_models, succeeding
from lanternfall.config.errors import InputError, NotDone
from lanternfall.config.fleet import STORE_COUNTS, Fleet
from lanternfall.config.quotas import can_be_mixed
from lanternfall.config.settings import (
    LIVE_KEYS,
    OF_ANOTHER_MODEL,
    Settings,
    SettingsStatus,
    changed_keys,
    incompatibilities,
    model_digest,
    models_agree,
    resized_models,
    startup_digest,
)
from lanternfall.config.tenants import all_but
from lanternfall.protocol.node import POD_ROLES, Member
from lanternfall.runtime.members import MemberRecord, read_members, require_no_older_release
from lanternfall.runtime.node import MEMBERS_TABLE
from lanternfall.runtime.store import StoreAway, Table

_MODEL_FILES = "the content of `tokenizer` or `chat_template`"
_MODEL = f"the model, `stores`, and {_MODEL_FILES}"  # A digest does not say which of them differs.
_AWAIT_ELECTION_S = 60.0
_REREAD_S = 5.0
_MAX_REMOVED_KEYS = 1000  # Any one of them is enough to fail a later publication.
_FIRST_WAIT_S = 15.0  # Longer than an election usually takes. Nodes are then tried in the store's place.
MAX_PUBLISHED_BYTES = MAX_MESSAGE_BYTES - 4096  # The rest is for a message's headers.


def publish(
    fleet: Fleet, access: StoreAccess, *, force: bool = False, check: bool = False, is_under_up: bool = False
) -> Publication:
    """Publishes the fleet, and waits for the nodes to confirm it.

    With `check`, it only validates. With `force`, it assumes that the listed nodes have stopped.
    """
    publisher = _Publisher(fleet, access, force, check, is_under_up)
    try:
        return asyncio.run(publisher.run())
    except InputError as error:
        if publisher.has_written:  # An `InputError` would say that nothing has changed.
            raise NotDone(f"it may be published in part or whole, so publish again: {error}") from None
        raise


def first_publication(fleet: Fleet) -> BootstrapConfig:
    """Returns the fleet as a new store would hold it. Bad files, or too many tenants, raise `InputError`."""
    alphabet = load_tokenizer(fleet.tokenizer).alphabet.tobytes()
    text = text_digest(fleet)
    fleet = founded(fleet, model_digest(fleet, alphabet, text), model_digests(fleet))
    bootstrap = BootstrapConfig(Layout(fleet, (), (), (), {}), alphabet, 0, text)
    _require_room_for(bootstrap)
    return bootstrap


class _Publisher:
    def __init__(
        self, fleet: Fleet, access: StoreAccess, force: bool, check: bool, is_under_up: bool
    ) -> None:
        self._fleet = fleet
        self._access = access
        self._force = force
        self._check = check
        self._is_under_up = is_under_up
        self._as_first = first_publication(fleet)
        self.has_written = False
        self._obstacle: InputError | None = None

    async def run(self) -> Publication:
        publication = await self._retry(self._through_store, min(_FIRST_WAIT_S, _AWAIT_ELECTION_S))
        publication = publication or await self._retry(self._either_way, _AWAIT_ELECTION_S - _FIRST_WAIT_S)
        if publication is None:
            raise self._obstacle or self._access.complaint("no store there answers to this secret")
        if not self._check:
            await await_nodes(publication, self._access)
        if publication.unconfirmed and not self._fleet.pod_doors:
            await self._retry(partial(self._without_ended_pods, publication), _REREAD_S)
        is_confirmed = self._force or publication.is_in_force_at_every_key_checker
        if publication.removes_keys and is_confirmed and publication.is_stored and not self._check:
            await self._retry(partial(note_confirmed, publication), _REREAD_S)
        return publication

    async def _without_ended_pods(self, publication: Publication, table: Table) -> Publication:
        """A pod that has dropped from the lists meanwhile would not have been asked a moment later."""
        running = _running(await _read_all_members(Table(table.connection, MEMBERS_TABLE), self._access))
        silent_pods = {each.name for each in publication.members if each.role in POD_ROLES}
        silent_pods &= set(publication.unconfirmed)
        ended = silent_pods - {member.name for member in running}
        publication.members = [member for member in publication.members if member.name not in ended]
        publication.unconfirmed = [name for name in publication.unconfirmed if name not in ended]
        return publication

    async def _retry(
        self, act: Callable[[Table], Awaitable[Publication | None]], within_s: float
    ) -> Publication | None:
        return await retry_in_store(self._access.connection(self._fleet.stores), act, within_s)

    async def _either_way(self, table: Table) -> Publication | None:
        try:
            return await self._through_store(table)
        except StoreAway:
            return await self._straight_to_nodes(table)

    async def _through_store(self, table: Table) -> Publication | None:
        """Only a try that has ended says what the obstacle is, since the time can run out in the middle of any."""
        was_up = table.connection.is_up
        try:
            return await self._read_and_write(table)
        except StoreAway:
            if was_up:
                self._obstacle = self._access.complaint(
                    f"the store answers, but no majority of {self._fleet.stores} nodes takes writes"
                )
            raise

    async def _read_and_write(self, table: Table) -> Publication | None:
        stored_bootstrap, stored_settings = await table.get(BOOTSTRAP_KEY), await table.get(SETTINGS_KEY)
        records = await _read_all_members(Table(table.connection, MEMBERS_TABLE), self._access)
        members = _running(records)
        before = _published(stored_bootstrap.value, self._force) or self._as_first
        if self._is_under_up and not before.layout.nodes:
            self._obstacle = InputError("the store has lost its fleet, and `up` has not yet put it back")
            return None
        is_lost = not (stored_bootstrap.value or stored_settings.value or self._force)
        if is_lost and (schedulers := [member.name for member in members if member.role == "scheduler"]):
            await table.create()  # They then put their settings back, which say which tenant is first.
            self._obstacle = InputError(
                f"the store has lost its settings; if {schedulers[0]} has stopped, add --force"
            )
            return None
        if not before.layout.nodes:
            await _require_store_of(self._fleet.stores, table, _stores_in(stored_bootstrap.value))
        in_force = stored_settings.value
        if not before.layout.nodes and (kept := await self._kept_in_place_of(before, members)):
            before, in_force = self._as_first, kept
        wanted, publication = await self._checked(before, in_force, records, table)
        if self._check:
            return publication
        statuses = await statuses_of(members, self._access)
        settings = await self._successor(before, wanted, in_force, statuses, table, publication.removes_keys)
        publication.serial = settings.serial
        if in_force != stored_settings.value:  # Or a node that has read the store's would see a rival.
            replaced = _settings_in(stored_settings.value, before, self._access.secret).history[-1:]
            *earlier, own = settings.history
            settings = replace(settings, history=followed_by(own, earlier, *replaced))
        if not before.layout.nodes:
            bootstrap = replace(wanted, serial=settings.serial)
            if not await self._put(table, BOOTSTRAP_KEY, bootstrap, stored_bootstrap.revision):
                return None
        witnessed = WitnessedTable(table.connection, table.name)
        is_written = await self._put(witnessed, SETTINGS_KEY, settings, stored_settings.revision)
        return publication if is_written else None

    async def _kept_in_place_of(self, stored: BootstrapConfig, members: Sequence[Member]) -> bytes:
        """Returns a scheduler's settings, if it has refused the store's, and no node runs the store's models."""
        alike = [member for member in members if models_agree(member.model_digest, stored.model_digest)]
        if alike and not redefined_models(stored.layout.fleet, self._as_first.layout.fleet):
            return b""
        asked = {*alike, *(each for each in members if each.role == "scheduler")}
        statuses = await statuses_of(list(asked), self._access)
        refusers = {member for member, status in statuses.items() if status.refusal == OF_ANOTHER_MODEL}
        if any(each.role == "scheduler" and each not in refusers for each in alike):
            return b""
        if any(statuses[each].serial >= stored.serial for each in statuses.keys() & alike):
            return b""
        async with aclosing(AdminClient(self._access)) as client:
            for member, status in sorted(statuses.items(), key=lambda each: -each[1].serial):
                with suppress(Unreachable):
                    if member.role == "scheduler" and status.refused_serial >= stored.serial > 0:
                        return bytes(await client.call(member.url, "published", None, bytes))
        return b""

    async def _straight_to_nodes(self, table: Table) -> Publication | None:
        """Hands live settings to the nodes that one store node lists. Schedulers store them when they can."""
        stored_bootstrap = await table.get_newer(BOOTSTRAP_KEY, 0)
        records = await with_pods(
            await read_members(Table(table.connection, MEMBERS_TABLE)) or [], self._access
        )
        statuses = await statuses_of(_running(records), self._access)
        informed = [each for each in statuses if each.role not in POD_ROLES]  # Pods may lack the tenants.
        if not (stored_bootstrap and informed) or self._force:
            return None
        before = decode_bootstrap(stored_bootstrap.value)
        async with aclosing(AdminClient(self._access)) as client:
            best_informed = max(informed, key=lambda member: statuses[member].serial)
            try:
                in_force = await client.call(best_informed.url, "published", None, bytes)
            except Unreachable:
                return None
            wanted, publication = await self._checked(before, in_force, records, table)
            if not set(publication.changed_keys) <= set(LIVE_KEYS):
                return None
            publication.is_stored = False
            if self._check:
                return publication
            settings = await self._successor(
                before, wanted, in_force, statuses, table, publication.removes_keys
            )
            publication.serial = settings.serial
            self.has_written = True
            content = msgspec.msgpack.encode(settings)
            calls = (client.call(member.url, "publish", content) for member in statuses)
            answers = await asyncio.gather(*calls, return_exceptions=True)
        takers = [member.role for member, error in zip(statuses, answers, strict=True) if error is None]
        return publication if "scheduler" in takers else None

    async def _checked(
        self, before: BootstrapConfig, in_force: bytes, records: Sequence[MemberRecord], table: Table
    ) -> tuple[BootstrapConfig, Publication]:
        """Returns what to publish and what would change. Raises `InputError` if the nodes could not take it up."""
        if is_under_up := bool(before.layout.nodes):
            records = without_earlier_ups(before.layout.fleet, records)
        members = _running(records)
        old = _settings_in(in_force, before, self._access.secret)
        old_fleet = old.over(before.layout.fleet)
        if before.text_digest and not old_fleet.lineage:  # An earlier release published it.
            meaning = meaning_digest(old_fleet.default_model, before.text_digest)
            old_fleet = founded(old_fleet, before.model_digest, {old_fleet.default_model.name: meaning})
        is_running = is_under_up or (bool(members) and not self._force)
        fleet = succeeding(old_fleet, self._as_first.layout.fleet, is_running=is_running)
        require_known_holders(fleet, old, self._access.secret)
        fleet, _ = with_tenant_ids(fleet, old, self._access.secret)
        known = (before if is_under_up else self._as_first).alphabet
        fleet = replace(fleet, alphabets=packed_alphabets(fleet, known))
        wanted = replace(self._as_first, layout=replace(self._as_first.layout, fleet=fleet))
        changes = changed_keys(old_fleet, fleet)
        # The store's digest may be missing, restored, or of an earlier release. The nodes know what they serve.
        digests = [before.model_digest, *(member.model_digest for member in members if not is_under_up)]
        is_same_model = all(models_agree(each, wanted.model_digest) for each in digests)
        obstacle = next(incompatibilities(old_fleet, fleet), "" if is_same_model else _MODEL)
        if obstacle and not changes:
            changes.append(_MODEL_FILES)
        if is_under_up or not self._force:
            _require_same_first_tenant(old_fleet, fleet)
        if is_under_up:
            _require_only_live_changes(changes, obstacle)
        elif not self._force:
            is_redefined = bool(redefined_models(old_fleet, fleet) or resized_models(old_fleet, fleet))
            _require_compatible(wanted, members, obstacle, is_redefined=is_redefined)
            _require_same_pools(old_fleet, fleet, members)
        if not self._force:
            require_no_older_release(members)
        current = startup_digest(fleet)
        outdated = sorted(member.name for member in members if member.fleet_digest != current)
        publication = Publication(0, changes, members, outdated)
        publication.has_pod_doors = fleet.pod_doors or old_fleet.pod_doors
        earlier_keys = keys_of(old_fleet, self._access.secret) | await unconfirmed_removals(old, table)
        withdrawn = withdrawn_rights(old_fleet, fleet)
        publication.removes_keys = (earlier_keys - keys_of(fleet, self._access.secret)) | withdrawn
        publication.out_of_touch = _schedulers_out_of_touch(old_fleet, fleet, records)
        new_ids = {tenant.id for tenant in fleet.tenants if tenant.id != tenant.name}
        publication.new_ids = sorted(new_ids - {tenant.id for tenant in old_fleet.tenants})
        publication.unlimited = await check_against_commands(old_fleet, fleet, table.connection)
        return wanted, publication

    async def _successor(
        self,
        before: BootstrapConfig,
        wanted: BootstrapConfig,
        in_force: bytes,
        statuses: Mapping[Member, SettingsStatus],
        table: Table,
        removed: frozenset[str],
    ) -> Settings:
        """The new settings. They outrank those of every node too, since the store may have gone back."""
        secret = self._access.secret
        old = _settings_in(in_force, before, secret)
        fleet, former = with_tenant_ids(self._fleet, old, secret)
        serials = [max(each.serial, each.refused_serial) for each in statuses.values()]
        now_ms = await table.connection.ask_time_ms()  # Under `up`, that clock dates the fleet file too.
        revoked = frozenset[str]()
        if before.layout.nodes:
            file = before.layout.fleet
            known = old.revoked_sha256 | keys_of(file, secret) | keys_of(old.over(file), secret)
            revoked = known - keys_of(fleet, secret)
        else:
            now_ms = max(now_ms, time.time_ns() // 1_000_000)
        return Settings(
            serial=max(max(before.serial, old.serial, *serials) + 1, now_ms),
            basis=before.layout.settings_basis,
            tenants=fleet.tenants,
            objectives=fleet.objectives,
            model_digest=wanted.model_digest,
            catalog=catalog_of(wanted.layout.fleet),
            revoked_sha256=revoked,
            former_tenants=former,
            removed_sha256=frozenset(sorted(removed)[:_MAX_REMOVED_KEYS]),
            history=followed_by(
                secrets.randbits(32), old.history, *(each.publication_id for each in statuses.values())
            ),
        )

    async def _put(self, table: Table, key: str, value: Struct, revision: int) -> bool:
        _require_room_for(value)
        had_written = self.has_written
        self.has_written = True  # A write that is not answered may still land.
        is_written = bool(await table.put(key, msgspec.msgpack.encode(value), revision=revision))
        self.has_written = had_written or is_written
        return is_written


def _settings_in(content: bytes, bootstrap: BootstrapConfig, secret: bytes) -> Settings:
    """The settings in force. The bootstrap config has them if the stored ones are unreadable or older."""
    fleet = bootstrap.layout.fleet
    initial = Settings(bootstrap.serial, bootstrap.layout.settings_basis, fleet.tenants, fleet.objectives)
    try:
        stored = msgspec.msgpack.decode(content, type=Settings)
    except msgspec.DecodeError:
        return initial
    if stored.serial >= bootstrap.serial and bool(stored.basis) == bool(initial.basis):
        return stored
    tenants = revoking(fleet, stored.revoked_sha256, secret).tenants
    former = all_but(tenants, (*stored.former_tenants, *stored.tenants))
    return replace(
        initial,
        tenants=tenants,
        former_tenants=former,
        revoked_sha256=stored.revoked_sha256,
        history=stored.history,
        is_restored=stored.is_restored,
        removed_sha256=stored.removed_sha256 | keys_of(stored.over(fleet), secret),
    )


def _running(records: Sequence[MemberRecord]) -> list[Member]:
    return [record.member for record in records if record.state == "joined"]


def _require_room_for(value: Struct) -> None:
    if (size_bytes := len(msgspec.msgpack.encode(value))) > MAX_PUBLISHED_BYTES:
        raise InputError(
            f"this fleet takes {size_bytes:,} bytes to publish, and the store takes at most "
            f"{MAX_PUBLISHED_BYTES:,}; list fewer `tenants`, and add the rest with `lanternfall tenants add`"
        )


async def _read_all_members(table: Table, access: StoreAccess) -> list[MemberRecord]:
    """Any replica gives the records, and one that is behind must not pass for a cluster that has stopped."""
    names, records = await table.keys(), await read_members(table) or []
    if len(records) < len(names):
        raise StoreAway
    return await with_pods(records, access)


def _schedulers_out_of_touch(old: Fleet, new: Fleet, records: Sequence[MemberRecord]) -> list[str]:
    """A scheduler that is cut off still accepts the old keys. One that both files count may even start so."""
    if all(record.state == "left" for record in records):
        return []  # The cluster has not started, or has stopped.
    in_touch = {port_owner(member.name) for member in _running(records)}
    counts = {region.name: region.schedulers for region in new.regions}
    regions = (
        replace(each, schedulers=min(each.schedulers, counts.get(each.name, 0))) for each in old.regions
    )
    return sorted(expected_schedulers(replace(old, regions=tuple(regions)), records).keys() - in_touch)


def _published(content: bytes, force: bool) -> BootstrapConfig | None:
    try:
        return decode_bootstrap(content) if content else None
    except InputError as error:
        if force:
            return None
        raise InputError(f"{error}; --force replaces it") from None


def _stores_in(bootstrap: bytes) -> int:
    """Even if the rest of it is no longer a valid fleet. 0 if it does not say."""
    with suppress(msgspec.DecodeError, LookupError, TypeError, ValueError):
        return int(msgspec.msgpack.decode(bootstrap)["layout"]["fleet"]["stores"])
    return 0


def _require_same_first_tenant(old: Fleet, new: Fleet) -> None:
    """Otherwise whoever holds the cluster's own API key would become another tenant, and could read its records."""
    if (name := old.tenants[0].name) != new.tenants[0].name:
        raise InputError(
            f"`tenants` must begin with {name}, since the cluster's own API key is the first tenant's"
        )


def _require_same_pools(old: Fleet, new: Fleet, members: Sequence[Member]) -> None:
    """Otherwise a pod would take on another pool's speed, price and KV cache, or the wrong one would be ended."""
    for pod in [each for each in members if each.role in POD_ROLES and each.region in old.region_named]:
        if _pool_terms(old, pod) != _pool_terms(new, pod) and (old.has_pools or new.has_pools):
            advice = "stop it, or keep its pool as a rented one with `max_pods = 0` until that is empty"
            raise InputError(f"the pool of {pod.name}, its owner or its KV cache cannot change; {advice}")


def _pool_terms(fleet: Fleet, pod: Member) -> tuple[object, ...]:
    region = fleet.region_named[pod.region]
    is_rented = fleet.rents_engines and region.is_rented_name(pod.name)
    if region.pool_named_in(pod.name):
        return is_rented, fleet.kv_kind_of(pod.region, pod.name)
    return is_rented, is_rented and region.pool_of(pod.name).is_reserved


def _require_only_live_changes(changes: Sequence[str], obstacle: str) -> None:
    if obstacle:
        raise InputError(f"{obstacle} cannot change while `lanternfall up` runs")
    if others := ", ".join([f"`{key}`" for key in changes if key not in LIVE_KEYS]):
        raise InputError(
            f"under `lanternfall up` only tenants, objectives and models can change, and this changes {others}"
        )


async def _require_store_of(count: int, table: Table, published_count: int = 0) -> None:
    """The count never changes, so a fleet that 0.2.0 let count too few keeps its count."""
    size = await table.connection.ask_size()
    if published_count in STORE_COUNTS and published_count <= size:
        if count != published_count:
            raise InputError(f"`stores` is {count}, but must stay {published_count}, as it was published")
    elif count != size:
        raise InputError(f"`stores` is {count}, but the number of nodes in that store is {size}")


def _require_compatible(
    wanted: BootstrapConfig, members: Sequence[Member], obstacle: str, *, is_redefined: bool
) -> None:
    """Nodes may have the new fleet already, if the store was restored to one from before it."""
    new, digests = wanted.layout.fleet, (startup_digest(wanted.layout.fleet), wanted.model_digest)
    others = [
        member for member in members if is_redefined or (member.fleet_digest, member.model_digest) != digests
    ]
    if others and obstacle:
        advice = "give the new version a new name, or stop them first" if is_redefined else "stop them first"
        raise InputError(f"{obstacle} cannot change while nodes run, such as {others[0].name}; {advice}")
    for member in members:
        if member.region not in new.region_named:
            raise InputError(f"`regions` leaves out {member.region}, where {member.name} runs; stop it first")
    for link in new.links:
        counts = [each.sender_counts for each in members if each.region == link.source and each.sender_counts]
        if not can_be_mixed(new, link, counts):
            raise InputError(
                f"the old and the new counts of nodes in {link.source} could together exceed `reserved_gbps` to "
                f"{link.target}; lower counts and restart its nodes first, and raise the others afterwards"
            )
