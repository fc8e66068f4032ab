"""What `lanternfall tenants` has done to one tenant, in the form that is stored and passed between schedulers.

Any two versions of a record merge into a third, which is the same in whatever order they meet. A merge keeps every
revocation and removal of both, and neither depends on a clock. So an old copy, from a disk, a lagging replica or a
backup, can be merged in at any time and revives nothing.
"""

from typing import Any, Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.config.tenants import Tenant

NO_VALUE = "none"  # As a setting's value, it lifts what the fleet file sets.


class TenantRecord(Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    version: Literal[1]
    name: str
    is_removed: bool = False  # For good, since its usage, request ids and cache go by its name.
    is_added: bool = False  # By command, so the tenant exists whether or not the fleet file lists it.
    keys: frozenset[str] = frozenset()  # Digests. Only a tenant that was added has any here.
    revoked: frozenset[str] = frozenset()  # Digests that never work again, for any tenant.
    # These go before the fleet file's. Each is a tenant's key, such as `objectives.shed`, and its value as typed.
    settings: dict[str, str] = {}
    settings_at_ms: int = 0  # Of two versions, the later has its settings kept.

    def encode(self) -> bytes:
        """Returns the same bytes for equal records."""
        return _ENCODER.encode(self)

    def merged_with(self, other: "TenantRecord") -> "TenantRecord":
        revoked = self.revoked | other.revoked
        return replace(
            max(self, other, key=lambda r: (r.settings_at_ms, sorted(r.settings.items()))),
            is_removed=self.is_removed or other.is_removed,
            is_added=self.is_added or other.is_added,
            keys=(self.keys | other.keys) - revoked,
            revoked=revoked,
        )

    def over(self, listed: Tenant | None) -> Tenant | None:
        """Returns the tenant in force, given its entry in the fleet file. Bad settings raise `ValidationError`."""
        if self.is_removed or not (listed or self.is_added):
            return None
        tenant = listed or Tenant(name=self.name)
        if self.settings:
            fields: dict[str, Any] = msgspec.to_builtins(tenant)
            for path, text in self.settings.items():
                key, _, inner_key = path.partition(".")
                value = None if text == NO_VALUE else text
                fields[key] = (fields.get(key) or {}) | {inner_key: value} if inner_key else value
            tenant = msgspec.convert(fields, Tenant, strict=False)
        return replace(tenant, key_sha256=tuple(sorted(self.keys.union(tenant.key_sha256))))


_ENCODER = msgspec.json.Encoder(order="deterministic")
decode_record = msgspec.json.Decoder(TenantRecord).decode
