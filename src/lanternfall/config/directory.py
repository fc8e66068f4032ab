"""The tenants that are in force at one scheduler: those of the fleet file, with the records of commands on top.

Every look-up, and every change by command, takes the same time however many tenants there are.
"""

import logging
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from hashlib import blake2s

from lanternfall.config.fleet import Fleet
from lanternfall.config.objectives import Objectives, TenantObjectives
from lanternfall.config.tenant_records import TenantRecord, decode_record
from lanternfall.config.tenants import Tenant, name_in

log = logging.getLogger(__name__)

ABSENT = "absent"  # The revision of a tenant that is not in force.
RESTORES = "~restores"  # No tenant can have this name. Its record is dated by the store's last restore.
_NO_OVERRIDES = TenantObjectives()


class TenantDirectory:
    def __init__(self, fleet: Fleet) -> None:
        # Each is told which tenants have changed.
        self.watchers: list[Callable[[Collection[str]], None]] = []
        self.listed: dict[str, Tenant] = {}  # As the fleet file has them.
        self.in_force: dict[str, Tenant] = {}
        self.encoded: dict[str, bytes] = {}  # The records, which take a fifth of the memory in this form.
        self.revoked: set[str] = set()
        self.geos_edited_ms: dict[str, int] = {}  # By name: when a command last decided that tenant's `geos`.
        self.serial = 0  # Of the publication that `listed` is from.
        self._owners: dict[str, tuple[str, ...]] = {}  # By a key's digest.
        self._shed_limits: Counter[float] = Counter()  # How many tenants have each as their own.
        self.set_fleet(fleet)

    def owner_of(self, digest: str) -> Tenant | None:
        """Returns the tenant that a key works for. A key that two tenants have works for neither."""
        owners = self._owners.get(digest, ())
        return self.in_force[owners[0]] if len(owners) == 1 and digest not in self.revoked else None

    def record_of(self, name: str) -> TenantRecord:
        content = self.encoded.get(name)
        return decode_record(content) if content else TenantRecord(version=1, name=name)

    def revision_of(self, name: str) -> str:
        """Returns a digest that changes with each edit of the tenant, and with its keys in the fleet file."""
        if name not in self.in_force:
            return ABSENT
        listed = self.listed.get(name)
        in_file = " ".join((listed.id, *listed.key_sha256)) if listed else ""
        return blake2s(self.encoded.get(name, b"") + in_file.encode(), digest_size=8).hexdigest()

    def with_id(self, tenant_id: str) -> Tenant | None:
        tenant = self.in_force.get(name_in(tenant_id))
        return tenant if tenant and tenant.id == tenant_id else None

    def weight_of(self, tenant_id: str) -> float:
        tenant = self.in_force.get(tenant_id) or self.with_id(tenant_id)
        return tenant.weight if tenant else 1.0

    def objectives_of(self, tenant_id: str) -> Objectives:
        tenant = self.in_force.get(tenant_id) or self.with_id(tenant_id)
        if tenant is None or tenant.objectives == _NO_OVERRIDES:
            return self._objectives
        return tenant.objectives.over(self._objectives)

    @property
    def max_shed(self) -> float:
        """The highest limit on shedding that any tenant has."""
        return max([self._objectives.shed, *self._shed_limits])

    @property
    def has_several(self) -> bool:
        return len(self.in_force) > 1

    def set_fleet(self, fleet: Fleet) -> None:
        self._objectives = fleet.objectives
        base_of = {name: model.name for model in fleet.served_models for name in model.adapters}
        self.models_of_alias = {
            alias: {base_of.get(name, name) for name, weight in weights.items() if weight}
            for alias, weights in fleet.aliases.items()
        }
        before = self.listed
        self.listed = {tenant.name: tenant for tenant in fleet.tenants}
        changed = [name for name in before | self.listed if before.get(name) != self.listed.get(name)]
        for name in changed:
            listed = self.listed.get(name)
            self._put_in_force(name, self.record_of(name).over(listed) if name in self.encoded else listed)
        self._tell_watchers(changed)

    def merge(self, records: Iterable[TenantRecord]) -> list[str]:
        """Takes up whatever is new in those records, and returns the names of the tenants that it concerns."""
        changed = []
        for record in records:
            name = record.name
            merged = self.record_of(name).merged_with(record) if name in self.encoded else record
            if (content := merged.encode()) != self.encoded.get(name):
                self._put_in_force(name, merged.over(self.listed.get(name)))
                self.encoded[name] = content
                if edited_ms := merged.set_at_ms("geos"):
                    self.geos_edited_ms[name] = edited_ms
                self.revoked |= merged.revoked
                changed.append(name)
                for path, problem in merged.bad_settings().items():
                    log.error("passed over the setting %r of the tenant %r: %s", path, name, problem)
        self._tell_watchers(changed)
        return changed

    def _tell_watchers(self, changed: Collection[str]) -> None:
        for watcher in self.watchers if changed else ():
            watcher(changed)

    def _put_in_force(self, name: str, tenant: Tenant | None) -> None:
        if old := self.in_force.pop(name, None):
            for digest in set(old.key_sha256):
                if others := tuple(owner for owner in self._owners.pop(digest) if owner != name):
                    self._owners[digest] = others
            if old.objectives.shed is not None:
                self._shed_limits -= Counter([old.objectives.shed])
        if tenant:
            self.in_force[name] = tenant
            for digest in set(tenant.key_sha256):
                self._owners[digest] = (*self._owners.get(digest, ()), name)
            if tenant.objectives.shed is not None:
                self._shed_limits[tenant.objectives.shed] += 1
