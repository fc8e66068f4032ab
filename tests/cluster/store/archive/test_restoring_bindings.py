"""A restore takes a tenant's `geos` back to those of its backup, and a client that is still running follows."""

from time import monotonic
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.api.tenants.geos import Geographies
from lanternfall.client.geos import Bindings, callers_in
from lanternfall.cluster.store import seed
from lanternfall.config.directory import TenantDirectory
from lanternfall.config.loader import load_fleet
from lanternfall.config.tenant_records import TenantRecord, decode_record
from lanternfall.config.tenants import Tenant
from tests.cluster.store.archive import test_restoring_a_bucket
from tests.cluster.store.archive.test_restoring_a_bucket import fill

bucket, disk = test_restoring_a_bucket.bucket, test_restoring_a_bucket.disk

ADA = Tenant(name="ada", geos=("eu",))
CALLERS = callers_in({b"x-api-key": b"key"})


def edit(geos: str, at_ms: int) -> TenantRecord:
    return TenantRecord(version=1, name="ada").with_settings(ADA, {"geos": geos}, at_ms)


def hear(client: Bindings, records: list[TenantRecord], tenant: Tenant = ADA, serial: int = 1) -> set[str]:
    """Gives it the answer of a scheduler with those records, and returns where it then sends content."""
    fleet = replace(load_fleet("laptop"), tenants=(tenant,))
    directory = TenantDirectory(fleet)
    directory.serial = serial
    directory.merge(records)
    me = SimpleNamespace(region=fleet.regions[0].name)
    scheduler = SimpleNamespace(config=SimpleNamespace(fleet=fleet), io=SimpleNamespace(me=me))
    lines = Geographies(scheduler, directory).headers_for(tenant.id).lower().splitlines()
    client.note(CALLERS, dict(line.split(b": ") for line in lines), monotonic())
    return client.of(CALLERS)


def restored(bucket, disk, records: list[TenantRecord]) -> list[TenantRecord]:
    fill(bucket, tenants={f"tenants.{each.name}": each.encode() for each in records})
    disk.restore()
    keys = msgspec.msgpack.decode((disk.path / "seed").read_bytes(), type=seed.Seed).keys
    return [decode_record(key.body) for key in keys if key.subject.startswith("tenants.")]


@pytest.mark.parametrize("backed_up", [[], [edit("eu", 500)]], ids=["no edit", "an earlier edit"])
def test_a_client_gives_up_an_edit_that_a_restore_has_lost(bucket, disk, backed_up):
    client, lost = Bindings(), edit("us", 900)
    assert hear(client, [lost]) == hear(client, backed_up) == {"us"}
    records = restored(bucket, disk, backed_up)
    assert hear(client, records) == {"eu"}
    # Some scheduler's own disk gives the edit back, and another has yet to hear of that.
    assert hear(client, [*records, lost]) == hear(client, records) == {"us"}


@pytest.mark.parametrize("holder", ["ada", "bob"])
def test_or_a_publication(bucket, disk, holder):
    client = Bindings()
    assert hear(client, [], Tenant(name=holder, geos=("us",)), serial=2) == {"us"}
    assert hear(client, restored(bucket, disk, [])) == {"eu"}


def test_a_second_restore_counts_as_later_though_the_clock_was_ahead_at_the_first(bucket, disk):
    client, (first,) = Bindings(), restored(bucket, disk, [])
    first = replace(first, settings_at_ms=2 * first.settings_at_ms)
    assert hear(client, [first, edit("us", 900)]) == {"us"}
    disk.path = disk.path.with_name("second")
    assert hear(client, restored(bucket, disk, [first])) == {"eu"}
