"""What each `lanternfall tenants` command does to a tenant's record. An edit that is made twice counts once."""

from collections.abc import Sequence
from enum import Enum

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.config.directory import TenantDirectory
from lanternfall.config.errors import InputError
from lanternfall.config.fields import Name
from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import tenant_problems
from lanternfall.config.tenant_records import (
    LATER_HOLDERS,
    MODEL_LIMIT,
    NO_VALUE,
    SETTINGS,
    TenantRecord,
    is_no_value,
    with_setting,
)
from lanternfall.config.tenants import KeyDigest, Tenant, holder_of

_WHOLE_NUMBERS = ("max_streams", "max_tokens_per_min", MODEL_LIMIT)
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
    # As `tenants/list` gave it. The edit is then made only if the tenant has not changed since, so a copy that
    # waited at a frozen scheduler undoes no later edit.
    if_revision: str = ""


def edited(
    edit: Edit, directory: TenantDirectory, fleet: Fleet, now_ms: int, former: Sequence[Tenant] = ()
) -> TenantRecord:
    """Returns the tenant's record after that edit, or raises `InputError`. The file has dropped the `former`."""
    name = edit.name
    record = directory.record_of(name)
    tenant = directory.in_force.get(name)
    if edit.action is Action.ADD and tenant:
        has_its_keys = record.is_added and edit.key_sha256 and edit.key_sha256 <= record.keys
        if (
            has_its_keys
            and _with_settings(record, edit, tenant, directory, fleet, now_ms).settings == record.settings
        ):
            return record
        raise InputError(f"the tenant {name} exists already")
    if edit.action is Action.ADD:
        earlier = [each for each in former if each.name == name]
        same = holder_of(edit.key_sha256, earlier)
        if record.is_removed or ((earlier or name in directory.encoded) and not same):
            raise InputError(
                f"{name} was another tenant's name, and its usage and cache go by it; choose a new one"
            )
        tenant = same or Tenant(name=name)
        if tenant.generation != record.generation:
            record = record.with_settings(tenant, {}, now_ms)
        record = replace(record, is_added=True)
    if edit.action.only_takes_away and (tenant or name in directory.encoded):
        return _without_keys(record, edit, tenant)
    if not tenant:
        raise InputError(f"there is no tenant named {name}")
    if edit.key_sha256 and not record.is_added:
        # Such a key would outlive the tenant's removal from the file, and work for the next one of its name.
        raise InputError(f"the keys of {name} come from the fleet file; add one there, and publish it")
    return _with_settings(_with_keys(record, edit, directory), edit, tenant, directory, fleet, now_ms)


def _without_keys(record: TenantRecord, edit: Edit, tenant: Tenant | None) -> TenantRecord:
    if edit.settings:
        raise InputError(f"`{edit.action.value}` takes no settings")
    its_keys = record.keys | record.revoked | frozenset(tenant.key_sha256 if tenant else ())
    if edit.action is Action.REMOVE:
        return replace(record, is_removed=True, keys=frozenset(), revoked=its_keys)
    if unknown := edit.key_sha256 - its_keys:
        raise InputError(f"{record.name} has no key with the SHA-256 {min(unknown)}")
    revoked = edit.key_sha256 or its_keys
    return replace(record, keys=record.keys - revoked, revoked=record.revoked | revoked)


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
    record: TenantRecord, edit: Edit, tenant: Tenant, directory: TenantDirectory, fleet: Fleet, now_ms: int
) -> TenantRecord:
    given = {path: NO_VALUE if is_no_value(text) else text for path, text in edit.settings.items()}
    before = record.settings_of(tenant)
    for path, text in given.items():
        is_withdrawn = not text and path in (*SETTINGS, *before)  # Even a bad one that is stored may be.
        if not is_withdrawn and (problem := _problem_of(path, text or NO_VALUE, fleet)):
            raise InputError(f"tenant {record.name}: {problem}")
    if "may_act_for" in given:
        gateway = with_setting(Tenant(name=""), "may_act_for", given["may_act_for"] or NO_VALUE)
        given[LATER_HOLDERS] = " ".join(gateway.granted(tenant, directory.in_force).later_holders)
    settings = {path: text for path, text in (before | given).items() if text}
    if settings == before and not (given and edit.if_revision):
        return record
    return record.with_settings(tenant, given, now_ms)


def _problem_of(path: str, text: str, fleet: Fleet) -> str:
    if len(text) > _MAX_SETTING_CHARACTERS or not text.isprintable():
        return f"`{path}` may have {_MAX_SETTING_CHARACTERS} printable characters"
    if (
        path.startswith(_WHOLE_NUMBERS)
        and "." in text
        and "e" not in text.lower()
        and not text.endswith(".0")
    ):
        return f"`{path}` is a whole number, so write it with no point, not as {text}"
    try:
        alone = with_setting(Tenant(name=""), path, text)
    except msgspec.ValidationError as error:
        return str(error)
    if not path.startswith(MODEL_LIMIT):
        return next(tenant_problems(alone, fleet, ""), "")
    if (model := path.removeprefix(MODEL_LIMIT)) in fleet.model_named or model in fleet.aliases:
        return ""
    return f"`model_tokens_per_min` names {model}, which is not one of the fleet's models"
