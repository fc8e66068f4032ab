"""What each `lanternfall tenants` command does to a tenant's record. An edit that is made twice counts once."""

from enum import Enum

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.config.directory import TenantDirectory
from lanternfall.config.errors import InputError
from lanternfall.config.fields import Name
from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import tenant_problems
from lanternfall.config.objectives import TenantObjectives
from lanternfall.config.tenant_records import TenantRecord
from lanternfall.config.tenants import KeyDigest

MODEL_LIMIT = "model_tokens_per_min."
SETTINGS = (
    *("weight", "cache_domain", "max_requests_per_s", "max_streams", "max_tokens_per_min"),
    *(f"objectives.{key}" for key in TenantObjectives.__struct_fields__),
)
_MAX_KEYS = 100
_MAX_SETTING_CHARACTERS = 256


class Action(Enum):
    ADD = "add"
    ADD_KEY = "add-key"
    SET = "set"
    REVOKE = "revoke"
    REMOVE = "remove"

    @property
    def only_takes_away(self) -> bool:
        """Whether it is safe to do without knowing what else has been done, as when the store is away."""
        return self in (Action.REVOKE, Action.REMOVE)


class Edit(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    action: Action
    name: Name
    key_sha256: frozenset[KeyDigest] = frozenset()  # To add or to revoke. With none, all are revoked.
    settings: dict[str, str] = {}  # An empty value goes back to the fleet file's, or to the default.


def edited(edit: Edit, directory: TenantDirectory, fleet: Fleet, now_ms: int) -> TenantRecord:
    """Returns the tenant's record after that edit, or raises `InputError`."""
    name = edit.name
    record = directory.record_of(name)
    tenant = directory.in_force.get(name)
    listed = directory.listed.get(name)
    its_keys = record.keys | record.revoked | frozenset(listed.key_sha256 if listed else ())
    if edit.action is Action.ADD:
        if tenant and record.is_added and edit.key_sha256 and edit.key_sha256 <= record.keys:
            return _with_settings(record, edit, directory, fleet, now_ms)
        if tenant:
            raise InputError(f"the tenant {name} exists already")
        if name in directory.encoded:
            raise InputError(
                f"{name} was another tenant's name, and its usage and cache go by it; choose a new one"
            )
        record = replace(record, is_added=True)
    elif not (tenant or (edit.action.only_takes_away and name in directory.encoded)):
        raise InputError(f"there is no tenant named {name}")
    if edit.action is Action.REMOVE:
        return replace(record, is_removed=True, keys=frozenset(), revoked=its_keys)
    if edit.action is Action.ADD_KEY and not record.is_added:
        # Such a key would outlive the tenant's removal from the file, and work for the next one of its name.
        raise InputError(f"the keys of {name} come from the fleet file; add one there, and publish it")
    if edit.action is Action.REVOKE:
        if unknown := edit.key_sha256 - its_keys:
            raise InputError(f"{name} has no key with the SHA-256 {min(unknown)}")
        revoked = edit.key_sha256 or its_keys
        return replace(record, keys=record.keys - revoked, revoked=record.revoked | revoked)
    return _with_settings(_with_keys(record, edit, directory), edit, directory, fleet, now_ms)


def _with_keys(record: TenantRecord, edit: Edit, directory: TenantDirectory) -> TenantRecord:
    for digest in edit.key_sha256:
        if digest in directory.revoked:
            raise InputError(f"the key with the SHA-256 {digest} was revoked, and never works again")
        if (owner := directory.owner_of(digest)) and owner.name != record.name:
            raise InputError(f"the key with the SHA-256 {digest} belongs to {owner.name}")
    if len(keys := record.keys | edit.key_sha256) > _MAX_KEYS:
        raise InputError(f"{record.name} may have {_MAX_KEYS} keys; revoke some first")
    return replace(record, keys=keys)


def _with_settings(
    record: TenantRecord, edit: Edit, directory: TenantDirectory, fleet: Fleet, now_ms: int
) -> TenantRecord:
    for key, text in edit.settings.items():
        if key not in SETTINGS and not key.startswith(MODEL_LIMIT):
            raise InputError(
                f"`{key}` is no setting of a tenant. They are {', '.join(SETTINGS)} and {MODEL_LIMIT}MODEL"
            )
        if len(text) > _MAX_SETTING_CHARACTERS:
            raise InputError(f"`{key}` may have {_MAX_SETTING_CHARACTERS} characters")
    settings = {key: text for key, text in (record.settings | edit.settings).items() if text}
    if settings == record.settings:
        return record
    record = replace(record, settings=settings, settings_at_ms=max(now_ms, record.settings_at_ms + 1))
    try:
        tenant = record.over(directory.listed.get(record.name))
    except msgspec.ValidationError as error:
        raise InputError(f"tenant {record.name}: {error}") from None
    if tenant and (problem := next(tenant_problems(tenant, fleet, ""), None)):
        raise InputError(f"tenant {record.name}: {problem}")
    return record
