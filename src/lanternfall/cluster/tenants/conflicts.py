"""Checks a fleet file, before it is published, against what `lanternfall tenants` has stored."""

from contextlib import suppress

from lanternfall.cluster.tenants.table import TENANTS_TABLE, StoredTenants
from lanternfall.config.directory import TenantDirectory
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.runtime.store import StoreAway, StoreConnection, Table


async def check_against_commands(old: Fleet, new: Fleet, connection: StoreConnection) -> list[str]:
    """Raises `InputError` if the file gives an added tenant's name to another.

    Returns the tenants that a command has limited on a model or an alias which the file drops.
    """
    had_keys = {(tenant.name, tenant.key_sha256) for tenant in old.tenants}
    rekeyed = [tenant for tenant in new.tenants if (tenant.name, tenant.key_sha256) not in had_keys]
    dropped = {*old.model_named, *old.aliases} - {*new.model_named, *new.aliases}
    directory = TenantDirectory(new)
    if rekeyed or dropped:
        with suppress(StoreAway):  # The schedulers keep two such tenants apart in any case.
            await StoredTenants(Table(connection, TENANTS_TABLE), directory).catch_up()
    for tenant in rekeyed:
        if directory.record_of(tenant.name).clashes_with(tenant):
            raise InputError(
                f"`tenants` lists {tenant.name}, which `tenants add` has made with other keys; choose another "
                "name, or list one of those keys too if it is the same tenant"
            )
    limits = {name: tenant.model_tokens_per_min or {} for name, tenant in directory.in_force.items()}
    return sorted(name for name, by_model in limits.items() if any(map(by_model.get, dropped)))
