"""A tenant, as the fleet file lists it."""

from hashlib import sha256
from typing import Annotated

from msgspec import UNSET, Meta, Struct, UnsetType

from lanternfall.config.cost_model import Count, Positive
from lanternfall.config.fields import Name
from lanternfall.config.objectives import TenantObjectives

KeyDigest = Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
_TokensPerMinute = Annotated[int, Meta(ge=1, le=10**15)]


def key_digest(key: bytes) -> str:
    """Returns what is kept of an API key. Keys are long and random, so a fast hash is enough."""
    return sha256(key).hexdigest()


class Tenant(Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    name: Name
    key_sha256: tuple[KeyDigest, ...] = ()  # Several, for rotation.
    # False revokes the key that is derived from the secret. Unset, it is not encoded, so 0.2.0 can read the rest.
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
    objectives: TenantObjectives = TenantObjectives()
