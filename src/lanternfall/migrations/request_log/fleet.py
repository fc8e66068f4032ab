"""What the migration needs to know of the fleet, read from what the old release published.

It decodes only those keys, so it does not depend on what a fleet file is today.
"""

from typing import NamedTuple

import msgspec
from msgspec import Struct

from lanternfall.runtime.store import Table

NOT_KNOWN = "(unknown)"  # In place of a tenant's or a model's name.
_BOOTSTRAP_KEY, _SETTINGS_KEY = "invitation", "settings"


class _Tenant(Struct):
    name: str


class _Region(Struct):
    name: str
    schedulers: int = 0


class _Fleet(Struct):
    """The live settings decode as this too, and have only `tenants`."""

    tenants: list[_Tenant] = []
    regions: list[_Region] = []
    model: str = NOT_KNOWN
    adapters: list[object] = []


class _Layout(Struct):
    fleet: _Fleet = msgspec.field(default_factory=_Fleet)


class _Bootstrap(Struct):
    layout: _Layout = msgspec.field(default_factory=_Layout)


class OldFleet(NamedTuple):
    tenants: list[str]
    model: str  # The old records name none, so it is known only if the fleet served just one.
    schedulers: set[str]  # Those that the fleet file names. They could serve without ever reporting.


async def read_fleet(control: Table) -> OldFleet:
    bootstrap, settings = (await control.get(_BOOTSTRAP_KEY)).value, (await control.get(_SETTINGS_KEY)).value
    fleet = msgspec.msgpack.decode(bootstrap, type=_Bootstrap).layout.fleet if bootstrap else _Fleet()
    live = msgspec.msgpack.decode(settings, type=_Fleet) if settings else _Fleet()
    return OldFleet(
        list(dict.fromkeys(["default", *(tenant.name for tenant in (*live.tenants, *fleet.tenants))])),
        NOT_KNOWN if fleet.adapters else fleet.model,
        {f"{region.name}-scheduler-{n}" for region in fleet.regions for n in range(region.schedulers)},
    )
