"""Which changes to a fleet file a running cluster takes up, which need restarts, and which it cannot survive.

Tenants and objectives only steer decisions, so nodes that briefly disagree about them still give right answers.
They are the *live settings*. Most other keys size something at a node's start, such as its part of a link. A few
decide what a token or a stored record means, and nodes that disagree about those must never run together.
"""

from collections.abc import Iterator
from hashlib import blake2s

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet, Tenant
from lanternfall.config.fleet_objectives import Objectives

LIVE_KEYS = ("tenants", "objectives")
_FIXED_KEYS = (
    "model",
    "tokenizer",
    "chat_template",
    "stores",
    "cache_shrink",
    "adapters",
    "engines_parse_reasoning",
)


class Settings(Struct, frozen=True):
    serial: int  # Rises with each publication, so an old copy or a lagging replica never undoes a newer one.
    # Under `up`, a digest of the fleet that it was started with. An `up` with another fleet file ignores these.
    basis: str
    tenants: tuple[Tenant, ...]
    objectives: Objectives

    def over(self, fleet: Fleet) -> Fleet:
        return replace(fleet, tenants=self.tenants, objectives=self.objectives)


class SettingsStatus(Struct, frozen=True):
    """What one node says of its live settings."""

    serial: int  # Of those in force.
    refused_serial: int = 0
    refusal: str = ""  # Why it could not take up newer ones.


def digest(fleet: Fleet) -> str:
    return blake2s(msgspec.json.encode(fleet, order="sorted"), digest_size=8).hexdigest()


def startup_digest(fleet: Fleet) -> str:
    """Covers all that a node reads only as it starts."""
    return digest(replace(fleet, tenants=(), objectives=Objectives()))


def changed_keys(old: Fleet, new: Fleet) -> list[str]:
    return [key for key in Fleet.__struct_fields__ if getattr(old, key) != getattr(new, key)]


def incompatibilities(old: Fleet, new: Fleet) -> Iterator[str]:
    """Why a node of the new fleet could not run beside one of the old."""
    yield from (f"`{key}`" for key in changed_keys(old, new) if key in _FIXED_KEYS)
    for key in ("kv_bytes_per_token", "layers"):
        if getattr(old.default_profile, key) != getattr(new.default_profile, key):
            yield f"`profiles.default.{key}`"
    if old.has_real_engines != new.has_real_engines:
        yield "whether its engines are real"
