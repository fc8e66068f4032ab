"""The order of publications, and what is in force where that order is in doubt.

A publication has a serial, and the higher one is in force. It also lists the publications that its author knew of.
Serials come from clocks and from the store, and both can go back. So of two publications that know nothing of each
other, the one with the lower serial may be the later. Nodes then merge the two into a third, which errs towards
refusing a key, and which is the same at every node that works it out.
"""

import zlib
from collections.abc import Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from lanternfall.cluster.local.layout import with_cluster_key
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.config.settings import Settings
from lanternfall.config.tenants import Tenant, all_but, identified, name_in

SETTINGS_KEY = "settings"
_MAX_HISTORY = 1000


def newer_of(one: Settings, other: Settings) -> Settings:
    """Of two with one serial, it prefers the one that has a history, and then the first."""
    return max(one, other, key=lambda each: (each.serial, bool(each.history)))


def is_rival(stored: Settings, newest: Settings) -> bool:
    """Whether the store's publication may be the later one, although its serial is not the higher."""
    return stored.serial <= newest.serial and is_unknown_to(newest, stored)


def moves_cluster_key(earlier: Settings, later: Settings) -> bool:
    """Whether the later publication gives the cluster's own API key to another tenant, unaware of its owner."""
    if not is_unknown_to(later, earlier):
        return False
    first = later.tenants[0]
    return first.name != earlier.tenants[0].name and first.has_cluster_key is not False


def is_unknown_to(settings: Settings, other: Settings) -> bool:
    return bool(settings.history and other.history) and other.history[-1] not in settings.history


def with_common_keys(newest: Settings, rival: Settings) -> Settings:
    """Merges two publications into one in which only the keys of both work, and only for what both allow."""
    rivals = {tenant.id: tenant for tenant in rival.tenants}
    models = newest.catalog.models if newest.catalog else ()
    offered = {name for model in models for name in (model.name, *model.adapters)}
    offered.update(newest.catalog.aliases if newest.catalog else ())
    first, *others = (
        _allowed_by_both(tenant, rivals.get(tenant.id) or Tenant(name=tenant.name), offered)
        for tenant in newest.tenants
    )
    if rival.tenants[0].has_cluster_key is False or rival.tenants[0].name != first.name:
        first = replace(first, has_cluster_key=False)
    return _following_both(replace(newest, tenants=(first, *others)), rival)


def _allowed_by_both(tenant: Tenant, rival: Tenant, offered: set[str]) -> Tenant:
    """No setting can say "nowhere", so a tenant whose lists have nothing in common has no keys."""
    geos, models = _common(tenant.geos, rival.geos), _common(tenant.models, rival.models)
    if models and offered:  # The rival may name one that has gone, for which a node would refuse the merge.
        models = tuple(each for each in models if each in offered)
    if geos == () or models == ():
        return replace(tenant, key_sha256=(), has_cluster_key=False)
    if tenant.may_act_for is True:
        tenant = replace(tenant, may_act_for=rival.may_act_for, later_holders=rival.later_holders)
    elif tenant.may_act_for and rival.may_act_for is not True:
        names = tuple(name_in(each) for each in tenant.acted_ids if each in rival.acted_ids)
        tenant = replace(tenant, may_act_for=names or None)
    keys = tuple(key for key in tenant.key_sha256 if key in rival.key_sha256)
    return replace(tenant, key_sha256=keys, geos=geos, models=models)


def _common(one: tuple[str, ...] | None, other: tuple[str, ...] | None) -> tuple[str, ...] | None:
    return tuple(each for each in one if each in other) if one and other else one or other


def without_cluster_key(newest: Settings, earlier: Settings) -> Settings:
    """Merges two publications into the newest, except that no tenant has the cluster's own API key."""
    first, *others = newest.tenants
    return _following_both(replace(newest, tenants=(replace(first, has_cluster_key=False), *others)), earlier)


def _following_both(newest: Settings, other: Settings) -> Settings:
    history = (*newest.history, *other.history)
    return replace(
        newest,
        serial=newest.serial + 1,
        revoked_sha256=newest.revoked_sha256 | other.revoked_sha256,
        removed_sha256=newest.removed_sha256 | other.removed_sha256,
        former_tenants=all_but(
            newest.tenants, (*newest.former_tenants, *other.former_tenants, *other.tenants)
        ),
        history=followed_by(zlib.crc32(msgspec.msgpack.encode(history)), history, newest.history[-1]),
    )


def followed_by(own_id: int, history: Sequence[int], *latest: int) -> tuple[int, ...]:
    """The history of a new publication. Each id is listed once, in its last place."""
    backwards = list(dict.fromkeys(reversed((*history, *latest, own_id))))
    return tuple(reversed(backwards[:_MAX_HISTORY]))


def marked_as_restored(content: bytes) -> bytes:
    """Changes nothing else, since any release may have published it."""
    with suppress(msgspec.DecodeError):
        return msgspec.msgpack.encode(msgspec.msgpack.decode(content, type=dict) | {"is_restored": True})
    return content


def keys_of(fleet: Fleet, secret: bytes) -> frozenset[str]:
    """The digest of every key that works in that fleet, the cluster's own included."""
    return frozenset(key for tenant in with_cluster_key(fleet, secret).tenants for key in tenant.key_sha256)


def withdrawn_rights(old: Fleet, new: Fleet) -> set[str]:
    """Names what a publication restricts. Like a removed key, each must reach every scheduler."""
    before, everywhere = {tenant.id: tenant for tenant in old.tenants}, old.region_named.keys()
    holders = {key: tenant for tenant in old.tenants for key in tenant.key_sha256}
    ids = {
        each.id
        for each in new.tenants
        for was in (before.get(each.id), *map(holders.get, each.key_sha256))
        if was and not each.keeps_rights_of(was)
    }
    if any(each.may_act_for for each in old.tenants):  # A gateway reaches a tenant without its keys.
        ids |= before.keys() - {each.id for each in new.tenants}
    return {f"tenant {each}" for each in ids} | {
        f"model {model.name}"
        for model in new.served_models
        if (was := old.model_named.get(model.name))
        and any(was.may_run_in(region) and not model.may_run_in(region) for region in everywhere)
    }


def with_tenant_ids(fleet: Fleet, last: Settings, secret: bytes) -> tuple[Fleet, tuple[Tenant, ...]]:
    """Returns the fleet as it is published after `last`, and the tenants that are then former ones."""
    new, old = (with_cluster_key(each, secret).tenants for each in (fleet, last.over(fleet)))
    keyed, former = identified(new, old, last.former_tenants, is_restored=last.is_restored)
    pairs = zip(fleet.tenants, keyed, strict=True)
    tenants = (
        replace(each, generation=its.generation, later_holders=its.later_holders) for each, its in pairs
    )
    return replace(fleet, tenants=tuple(tenants)), former


def require_known_holders(fleet: Fleet, last: Settings, secret: bytes) -> None:
    """After a restore, only the operator knows whether a name with new keys has changed hands."""
    if last.is_restored:
        one, other = (
            with_tenant_ids(fleet, each, secret)[0] for each in (last, replace(last, is_restored=False))
        )
        if names := [a.name for a, b in zip(one.tenants, other.tenants, strict=True) if a.id != b.id]:
            raise InputError(
                f"the store was restored, and {names[0]} has none of the keys that it had in the backup; first "
                "publish it with one of those if it is the same customer, or publish without it if it is another"
            )


def revoking(fleet: Fleet, revoked: frozenset[str], secret: bytes) -> Fleet:
    """The fleet without those keys."""
    first, *others = (
        replace(tenant, key_sha256=tuple(key for key in tenant.key_sha256 if key not in revoked))
        for tenant in fleet.tenants
    )
    if revoked & keys_of(replace(fleet, tenants=(first,)), secret):
        first = replace(first, has_cluster_key=False)
    return replace(fleet, tenants=(first, *others))
