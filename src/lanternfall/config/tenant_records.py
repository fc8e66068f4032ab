"""What `lanternfall tenants` has done to one tenant, in the form that is stored and passed between schedulers.

Any two versions of a record merge into a third, which is the same in whatever order they meet. A merge keeps every
revocation and removal of both, and neither depends on a clock. So an old copy, from a disk, a lagging replica or a
backup, can be merged in at any time and revives nothing.
"""

from contextlib import suppress
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.config.objectives import TenantObjectives
from lanternfall.config.tenants import Tenant

NO_VALUE = "none"  # As a setting's value, it lifts what the fleet file sets.
LATER_HOLDERS = "later_holders"  # A command that sets `may_act_for` stores these ids among the settings.
MODEL_LIMIT = "model_tokens_per_min."
RESTRICTIONS = ("geos", "models", "may_act_for")  # Each is a list, which is typed with commas.
SETTINGS = (
    *("weight", "cache_domain", "max_requests_per_s", "max_streams", "max_tokens_per_min"),
    "on_engine_loss",
    *RESTRICTIONS,
    *(f"objectives.{key}" for key in TenantObjectives.__struct_fields__),
)


def is_no_value(text: str) -> bool:
    """Scripts print an absent value as `null` or `None`, which must not name a cache domain that they all share."""
    return text.lower() in (NO_VALUE, "null")


def with_setting(tenant: Tenant, path: str, text: str) -> Tenant:
    """Raises `ValidationError` for a bad setting, whatever the tenant's other settings are."""
    key, _, inner_key = path.partition(".")
    if path not in SETTINGS and not (path.startswith(MODEL_LIMIT) and inner_key):
        raise msgspec.ValidationError(
            f"`{path}` is no setting of a tenant. They are {', '.join(SETTINGS)} and {MODEL_LIMIT}MODEL"
        )
    is_list = path in RESTRICTIONS and not (path == "may_act_for" and text.lower() in ("true", "false"))
    typed = None if is_no_value(text) else text.split(",") if is_list else text
    alone = msgspec.convert(
        {"name": "any", key: {inner_key: typed} if inner_key else typed}, Tenant, strict=False
    )
    value = getattr(alone, key)
    if key == "objectives":
        value = replace(tenant.objectives, **{inner_key: getattr(value, inner_key)})
    elif inner_key:
        value = (tenant.model_tokens_per_min or {}) | value
    return replace(tenant, **{key: value})


class TenantRecord(Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    version: Literal[1]
    name: str
    is_removed: bool = False  # For good, since its usage, request ids and cache go by its name.
    is_added: bool = False  # By command, so the tenant exists whether or not the fleet file lists it.
    keys: frozenset[str] = frozenset()  # Digests. Only a tenant that was added has any here.
    revoked: frozenset[str] = frozenset()  # Digests that never work again, for any tenant.
    # These go before the fleet file's. Each is a tenant's key, such as `objectives.shed`, and its value as typed.
    settings: dict[str, str] = {}
    settings_at_ms: int = 0  # Of its last edit.
    generation: int = 1  # Of the tenant that was added, or that was given the settings.
    others_settings: dict[str, dict[str, str]] = {}  # By generation. A rollback may bring such a tenant back.
    # When each setting was given or withdrawn, by its generation and key. Of two versions, the later holds. The
    # empty key dates all that are not listed. Release 0.4.0 keeps no dates, so its last edit dates them all.
    dates_ms: dict[str, int] = {}

    def encode(self) -> bytes:
        """Returns the same bytes for equal records. `omit_defaults` would keep only a merge's empty sets."""
        return _ENCODER.encode(self.merged_with(self))

    def merged_with(self, other: "TenantRecord") -> "TenantRecord":
        revoked = self.revoked | other.revoked
        return replace(
            self if other == self else self._with_later_settings(other),
            is_removed=self.is_removed or other.is_removed,
            is_added=self.is_added or other.is_added,
            keys=(self.keys | other.keys) - revoked,
            revoked=revoked,
        )

    def _with_later_settings(self, other: "TenantRecord") -> "TenantRecord":
        """Goes key by key, so an edit that was made in ignorance of another key's edit does not undo it."""
        versions = [(each, each._texts()) for each in (self, other)]
        oldest_ms = max(self._date_ms(""), other._date_ms(""))
        settings, dates_ms = dict[str, dict[str, str]](), dict[str, int]()
        for key in sorted({key for each, texts in versions for key in (*texts, *each.dates_ms)} - {""}):
            at_ms, text = max((each._date_ms(key), texts.get(key, "")) for each, texts in versions)
            generation, _, path = key.partition(" ")
            if text:
                settings.setdefault(generation, {})[path] = text
            if at_ms > oldest_ms:
                dates_ms[key] = at_ms
        last = max(self, other, key=lambda each: (each.settings_at_ms, each.generation))
        return replace(
            last,
            settings=settings.pop(str(last.generation), {}),
            others_settings=settings,
            dates_ms=dates_ms | {"": oldest_ms} if oldest_ms < last.settings_at_ms else {},
        )

    def _texts(self) -> dict[str, str]:
        holders = self.others_settings | {str(self.generation): self.settings}
        return {f"{each} {path}": text for each, its in holders.items() for path, text in its.items()}

    def _date_ms(self, key: str) -> int:
        return self.dates_ms.get(key, self.dates_ms.get("", self.settings_at_ms))

    def set_at_ms(self, path: str) -> int:
        """When that setting was last decided, for any holder of the name. It never falls."""
        dates_ms = [at_ms for key, at_ms in self.dates_ms.items() if key.partition(" ")[2] in ("", path)]
        return max(dates_ms, default=self.settings_at_ms)

    def with_settings(self, tenant: Tenant, given: dict[str, str], now_ms: int) -> "TenantRecord":
        """Returns the record with that holder of its name as the one that `settings` are of. No text withdraws."""
        at_ms = max(now_ms, self.settings_at_ms + 1)
        others = self.others_settings | {str(self.generation): self.settings}
        settings = others.pop(str(tenant.generation), {}) | given
        dates_ms = {f"{tenant.generation} {path}": at_ms for path in given}
        return replace(
            self,
            generation=tenant.generation,
            settings={path: text for path, text in settings.items() if text},
            others_settings={generation: its for generation, its in others.items() if its},
            settings_at_ms=at_ms,
            dates_ms={"": self.settings_at_ms} | self.dates_ms | dates_ms,
        )

    def clashes_with(self, listed: Tenant) -> bool:
        """Whether a command gave this name to one tenant, and the file gives it to one with other keys."""
        has_other_keys = bool(listed.key_sha256) and (self.keys | self.revoked).isdisjoint(listed.key_sha256)
        return self.is_added and not self.is_removed and has_other_keys

    def settings_of(self, tenant: Tenant) -> dict[str, str]:
        if tenant.generation == self.generation:
            return self.settings
        return self.others_settings.get(str(tenant.generation), {})

    def over(self, listed: Tenant | None) -> Tenant | None:
        """Returns the tenant in force, given the fleet file's entry of its name. A bad setting is passed over."""
        if self.is_removed or not (listed or self.is_added):
            return None
        tenant = listed if listed and not self.clashes_with(listed) else Tenant(name=self.name)
        if self.is_added:
            keys = tuple(sorted(self.keys.union(tenant.key_sha256)))
            tenant = replace(tenant, key_sha256=keys, generation=self.generation)
        for path, text in (settings := self.settings_of(tenant)).items():
            with suppress(msgspec.ValidationError):
                tenant = with_setting(tenant, path, text)
        if "may_act_for" in settings:
            return replace(tenant, later_holders=tuple(settings.get(LATER_HOLDERS, "").split()))
        return tenant

    def bad_settings(self) -> dict[str, str]:
        """Returns what is wrong with each setting that `over` passes over."""
        problems = {}
        for path, text in self.settings.items():
            try:
                with_setting(Tenant(name=self.name), path, text)
            except msgspec.ValidationError as error:
                problems[path] = str(error)
        problems.pop(LATER_HOLDERS, None)
        return problems


_ENCODER = msgspec.json.Encoder(order="deterministic")
decode_record = msgspec.json.Decoder(TenantRecord).decode
