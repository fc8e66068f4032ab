"""A tenant, as the fleet file lists it, and how it keeps its id from one publication to the next.

Usage, request ids, limits and the cache go by a tenant's id. That is its name, unless another tenant had the name
before it. Keys tell the holders of a name apart.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from hashlib import sha256
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType
from msgspec.structs import replace

from lanternfall.config.cost_model import Count, Positive
from lanternfall.config.fields import Name
from lanternfall.config.objectives import TenantObjectives

KeyDigest = Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
OnEngineLoss = Literal["repeat", "continue"]
_KEPT_KEYS = 16  # Of those that a tenant had before its last ones.
_TokensPerMinute = Annotated[int, Meta(ge=1, le=10**15)]


def key_digest(key: bytes) -> str:
    """Returns what is kept of an API key. Keys are long and random, so a fast hash is enough."""
    return sha256(key).hexdigest()


class Tenant(Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    name: Name
    key_sha256: tuple[KeyDigest, ...] = ()  # Several, for rotation.
    # False revokes the key that is derived from the secret.
    has_cluster_key: bool | UnsetType = UNSET
    weight: Positive = 1.0  # Its share of capacity when there is not enough.
    # Gain: hits on other tenants' prefixes; not measured. Why off: timing shows a tenant what others of its
    # domain have sent. Turn on: for tenants that may know that of each other.
    # See journal/a-tokenizer-for-each-domain.md.
    cache_domain: str | None = None  # Tenants of one domain share prefixes. By default each has its own.
    # All four limits. Gain: a hard cap on one tenant; not measured. Why off: fair shares hold back a flood
    # without them. Turn on: to cap a tenant even while there is room. See journal/charging-every-caller.md and
    # journal/tokens-a-minute.md.
    max_requests_per_s: Positive | None = None  # At each scheduler.
    max_streams: Count | None = None  # At each scheduler.
    max_tokens_per_min: _TokensPerMinute | None = None  # Prompts and replies, over the whole fleet.
    model_tokens_per_min: dict[str, _TokensPerMinute | None] | None = None  # The same, for each model named.
    # `continue`. Gain: in half precision, greedy and seeded replies outlive their engine. Why off: the reply may
    # then differ from an undisturbed one. Turn on: unless callers compare replies.
    # See journal/continuing-a-reply.md.
    on_engine_loss: OnEngineLoss | None = None  # For requests that do not say. By default `repeat`.
    objectives: TenantObjectives = TenantObjectives()
    # The geographies that its content never leaves. By default it is not bound.
    geos: Annotated[tuple[Name, ...], Meta(min_length=1, max_length=32)] | None = None
    # The models, adapters and aliases that it may name. By default, all.
    models: Annotated[tuple[str, ...], Meta(min_length=1)] | None = None
    # Gain: tenants behind one gateway key get their own shares, limits and bills. Why off: its keys can then read
    # those tenants' records. Turn on: for that gateway. See journal/tenants-behind-a-gateway.md.
    may_act_for: bool | tuple[Name, ...] | None = None  # The tenants that `X-Tenant` may name. True is any.
    generation: Count = 1  # Which holder of its name it is. A publication sets this, and no file does.
    # Likewise. Each name in `may_act_for` means its first holder, unless a later one's id is here.
    later_holders: tuple[str, ...] = ()

    @property
    def id(self) -> str:
        return self.name if self.generation == 1 else f"{self.name}.{self.generation}"

    @property
    def acted_ids(self) -> list[str]:
        later = {name_in(each): each for each in self.later_holders}
        return [later.get(name, name) for name in self.may_act_for] if type(self.may_act_for) is tuple else []

    def granted(self, before: "Tenant | None", holders: Mapping[str, "Tenant"]) -> "Tenant":
        """Fixes whom `may_act_for` means. A name that it listed before means the same tenant as it did then."""
        if type(self.may_act_for) is not tuple:
            return self
        known = {name_in(each): each for each in before.acted_ids} if before else {}
        ids = (
            known.get(name) or (holders[name].id if name in holders else name) for name in self.may_act_for
        )
        return replace(self, later_holders=tuple(each for each in ids if each != name_in(each)))

    def acts_for(self, other: "Tenant") -> bool:
        """Whether its keys may call as that tenant. That never frees them of its own `geos` or `models`."""
        is_named = self.may_act_for is True or other.id in self.acted_ids
        return is_named and _is_within(other.geos, self.geos) and _is_within(other.models, self.models)

    def keeps_rights_of(self, before: "Tenant") -> bool:
        """Whether its keys may still go everywhere, use every model and act for everyone that they could."""
        acted = (None if each.may_act_for is True else each.acted_ids for each in (before, self))
        return (
            _is_within(before.geos, self.geos)
            and _is_within(before.models, self.models)
            and _is_within(*acted)
        )


def _is_within(names: Collection[str] | None, limit: Collection[str] | None) -> bool:
    return limit is None or (names is not None and set(names) <= set(limit))


def name_in(tenant_id: str) -> str:
    return tenant_id.partition(".")[0]


def holder_of(digests: Collection[str], holders: Iterable[Tenant]) -> Tenant | None:
    """Returns the first of those tenants that has one of those keys."""
    return next((each for each in holders if any(digest in digests for digest in each.key_sha256)), None)


def identified(
    listed: Sequence[Tenant], before: Sequence[Tenant], former: Sequence[Tenant], *, is_restored: bool = False
) -> tuple[tuple[Tenant, ...], tuple[Tenant, ...]]:
    """Returns a file's tenants with their ids, and all the tenants that are then former ones.

    A name that returns with one of its old keys is the old tenant, and with other keys it is a new one. A name that
    never left keeps its id through any change to new keys. After a restore, no name is known never to have left.
    """
    current = {tenant.name: tenant for tenant in before if not (is_restored and tenant.key_sha256)}
    holders = defaultdict[str, list[Tenant]](list)
    for tenant in (*before, *former):
        holders[tenant.name].append(tenant)

    def generation_of(tenant: Tenant) -> int:
        earlier = holders[tenant.name]
        same = holder_of(tenant.key_sha256, earlier) or current.get(tenant.name)
        return same.generation if same else max((each.generation for each in earlier), default=0) + 1

    tenants = tuple(replace(tenant, generation=generation_of(tenant)) for tenant in listed)
    now, earlier = {each.name: each for each in tenants}, {each.id: each for each in before}
    tenants = tuple(each.granted(earlier.get(each.id), now) for each in tenants)
    return tenants, all_but(tenants, (*former, *before))


def all_but(listed: Sequence[Tenant], known: Sequence[Tenant]) -> tuple[Tenant, ...]:
    """Returns what is known and no longer listed: tenants, and listed tenants' old keys."""
    keys_now = {tenant.id: tenant.key_sha256 for tenant in listed}
    former: dict[str, Tenant] = {}
    for tenant in known:
        earlier = former[tenant.id].key_sha256[-_KEPT_KEYS:] if tenant.id in former else ()
        keys = dict.fromkeys(
            key for key in earlier + tenant.key_sha256 if key not in keys_now.get(tenant.id, ())
        )
        former[tenant.id] = Tenant(name=tenant.name, key_sha256=tuple(keys), generation=tenant.generation)
    return tuple(each for each in former.values() if each.key_sha256 or each.id not in keys_now)
