"""Gives each of a workload's tenants a real one on a cluster that is running already.

Their keys follow from the operator's, so the shards of one run, and later runs, find the same tenants and keys.
"""

import asyncio
import hmac
import math
from collections.abc import Sequence
from pathlib import Path
from time import monotonic

from lanternfall.cluster.manifest import read_users_manifest
from lanternfall.cluster.tenants.client import open_tenants
from lanternfall.cluster.tenants.edits import Action, Edit
from lanternfall.cluster.tenants.service import PAGE_TENANTS
from lanternfall.config.errors import InputError, NotDone
from lanternfall.config.tenants import key_digest
from lanternfall_lab.options import CACHE_DOMAIN

PREFIX = "bench-"  # So that a run never takes over one of the cluster's own tenants.
_KEYS_FOR_EACH = 20  # A key that is revoked never works again, and the next run then needs another.
_CLIENTS = 4  # Each waits for several commits and for every scheduler between one page and the next.
_STUCK_S = 60.0  # With no tenant added. A workload has up to 10,000, which take minutes on a busy machine.


def _key(secret: bytes, tenant: str, number: int) -> str:
    return hmac.digest(secret, f"{PREFIX}{tenant} {number}".encode(), "sha256").hex()


def first_keys(tenants: Sequence[str], path: Path) -> dict[str, str]:
    """Returns the keys that `keys_for` gives out in a new cluster, without asking it."""
    secret = read_users_manifest(path).operator_key.encode()
    return {tenant: _key(secret, tenant, 0) for tenant in tenants}


async def keys_for(tenants: Sequence[str], path: Path) -> dict[str, str]:
    """Returns a working key for each of those tenants, and adds the ones that the cluster lacks."""
    size = max(math.ceil(len(tenants) / _CLIENTS), PAGE_TENANTS)
    shares = await asyncio.gather(
        *(_keys_for(tenants[n : n + size], path) for n in range(0, len(tenants), size))
    )
    return {tenant: key for share in shares for tenant, key in share.items()}


async def _keys_for(tenants: Sequence[str], path: Path) -> dict[str, str]:
    secret = read_users_manifest(path).operator_key.encode()
    keys: dict[str, str] = {}
    obstacle, number, give_up_s = "", 0, monotonic() + _STUCK_S
    async with open_tenants(path) as client:
        while number < _KEYS_FOR_EACH and monotonic() < give_up_s:
            had = len(keys)
            wanted = {
                PREFIX + tenant: _key(secret, tenant, number)
                for tenant in tenants
                if PREFIX + tenant not in keys
            }
            digests = {name: key_digest(key.encode()) for name, key in wanted.items()}
            try:
                present = {row.tenant.name: row.tenant for row in await client.tenants(list(wanted))}
                keys |= {name: wanted[name] for name in present if digests[name] in present[name].key_sha256}
                edits = [
                    Edit(
                        Action.ADD_KEY if name in present else Action.ADD,
                        name,
                        frozenset([digests[name]]),
                        {"cache_domain": CACHE_DOMAIN},
                    )
                    for name in wanted
                    if name not in keys
                ]
                async for name in client.edit(edits):
                    keys[name] = wanted[name]
                return {tenant: keys[PREFIX + tenant] for tenant in tenants}
            except InputError as error:
                obstacle, number = str(error), number + 1
            except (
                NotDone
            ) as error:  # A busy scheduler goes on with the edits that it was too slow to confirm.
                obstacle = str(error)
                await asyncio.sleep(1)
            if len(keys) > had:
                give_up_s = monotonic() + _STUCK_S
    raise InputError(f"cluster {path} would not take the workload's tenants: {obstacle}")
