"""The live settings, and which other changes to a fleet file a running cluster can take up."""

from collections.abc import Iterator
from hashlib import blake2s

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.config.catalog import (
    Catalog,
    catalog_of,
    redefined_models,
    regions_profiles,
    without_catalog,
)
from lanternfall.config.fleet import Fleet
from lanternfall.config.objectives import Objectives
from lanternfall.config.tenants import Tenant

LIVE_KEYS = ("tenants", "objectives", "models", "aliases")
OF_ANOTHER_MODEL = "they are for another model, tokenizer or chat template"  # A node's refusal of settings.
_MEANING = "its revision, base model, window or KV cache, or the content of `tokenizer` or `chat_template`"
# Marks that begin a `startup_digest`. A new field of a member would not do, since an older scheduler drops it from
# the members that it passes on. Release 0.4.0 looks for the first two.
KNOWS_GEOS = "g"
KNOWS_POOLS = "p"
KNOWS_TRUNKS = "t"
_FIXED_KEYS = ("stores", "cache_shrink")


class FileVersion(Struct, frozen=True):
    written_at_ms: int = 0  # Or moved, or given another owner or mode. Never later than now.
    identity: tuple[int, int] = (0, 0)  # Which only writing or replacing it changes.


class Settings(Struct, frozen=True):
    """The *live settings*, tenants, SLOs and models, which a running cluster takes up with no restart.

    Nodes that briefly disagree about them still give right answers. Most other keys of a fleet file size something
    at a node's start, such as its quota on a link. A few (see `incompatibilities`) decide what a token or a stored
    record means, and nodes that disagree about those must never run together.
    """

    serial: int  # Rises with each publication, so an old copy or a lagging replica never undoes a newer one.
    # Under `up`, a digest of the fleet that it was started with. An `up` with another publishes that one.
    basis: str
    tenants: tuple[Tenant, ...]  # A pod is sent none, if there are many.
    objectives: Objectives
    model_digest: str = ""  # A node that missed a change of model learns of it here, and stops.
    revoked_sha256: frozenset[str] = frozenset()  # Under `up`, whose fleet file may list them still.
    # Random ids of the latest publications that it is known to follow, and last its own. 0.2.0 kept none.
    history: tuple[int, ...] = ()
    catalog: Catalog | None = None  # Earlier releases published none, and the fleet's own model then stands.
    # The tenants and the keys that publications have dropped, by which a name that returns gets its id.
    former_tenants: tuple[Tenant, ...] = ()
    is_restored: bool = False  # It came from a backup, so later publications may have been lost.
    # Keys that have been removed, and `withdrawn_rights`, since every scheduler last confirmed a publication.
    removed_sha256: frozenset[str] = frozenset()

    def over(self, fleet: Fleet) -> Fleet:
        fleet = self.catalog.over(fleet) if self.catalog else fleet
        return replace(
            fleet, tenants=self.tenants or (Tenant(name=fleet.tenants[0].name),), objectives=self.objectives
        )


class SettingsStatus(Struct, frozen=True):
    """What one node says of its live settings."""

    serial: int  # Of the settings in force.
    refused_serial: int = 0
    refusal: str = ""  # Why it could not take up newer ones.
    is_saved: bool = True  # Whether those in force are on its disk.
    is_busy: bool = False  # It is taking up newer ones, which is slow if they add many cache domains.
    publication_id: int = 0  # The last of their `history`.


def digest(fleet: Fleet | dict[str, object]) -> str:
    return blake2s(msgspec.json.encode(fleet, order="sorted"), digest_size=8).hexdigest()


def startup_digest(fleet: Fleet) -> str:
    """Covers all that a node reads only as it starts."""
    fixed = replace(without_catalog(fleet), tenants=(), objectives=Objectives())
    return KNOWS_GEOS + KNOWS_POOLS + KNOWS_TRUNKS + digest(fixed)


def model_digest(fleet: Fleet, alphabet: bytes, text_digest: str) -> str:
    """Covers what a token or a block of KV cache means, and which shard of the request log has a page.

    A fleet that 0.2.0 published has no `text_digest`. One whose models changed while it ran keeps its first digest.
    """
    if fleet.lineage:
        return fleet.lineage.model_digest
    profile = fleet.default_profile
    model = fleet.model, fleet.adapters, fleet.engines_parse_reasoning, fleet.has_real_engines
    declared = fleet.top_level_model.declaration
    cache = fleet.cache_shrink, profile.kv_bytes_per_token, profile.layers
    return (
        blake2s(
            msgspec.json.encode([model, cache, fleet.stores, *declared]) + alphabet, digest_size=8
        ).hexdigest()
        + text_digest
    )


def models_agree(one: str, other: str) -> bool:
    """Compares two of `model_digest`, as far as both go. Stored settings may have a shorter one, or none."""
    return one.startswith(other) or other.startswith(one)


def changed_keys(old: Fleet, new: Fleet) -> list[str]:
    models = [(each.models, each.profiles) for each in map(catalog_of, (old, new))]
    changes = ["models"] * (models[0] != models[1]) + ["aliases"] * (old.aliases != new.aliases)
    old, new = without_catalog(old), without_catalog(new)
    return [key for key in Fleet.__struct_fields__ if getattr(old, key) != getattr(new, key)] + changes


def resized_models(old: Fleet, new: Fleet) -> list[str]:
    """Returns the models whose pods a live setting gives other memory. A pod reads that only at its start."""

    def sizes(fleet: Fleet, name: str) -> set[tuple[int, int]]:
        profiles = regions_profiles(fleet.for_model(fleet.model_named[name]))
        return {(profile.memory_bytes, profile.host_memory_bytes) for profile in profiles.values()}

    live = replace(new, profiles=new.profiles | regions_profiles(old), regions=old.regions)
    return [
        name for name in old.model_named if name in new.model_named and sizes(old, name) != sizes(live, name)
    ]


def incompatibilities(old: Fleet, new: Fleet) -> Iterator[str]:
    """Why a node of the new fleet could not run beside one of the old."""
    yield from (f"`{key}`" for key in changed_keys(old, new) if key in _FIXED_KEYS)
    for name in redefined_models(old, new):
        yield f"the model {name} ({_MEANING})"
    for name in resized_models(old, new):
        yield f"`memory_bytes` and `host_memory_bytes` of the model {name}"
    for region in new.regions:
        if (before := old.region_named.get(region.name)) and before.geo not in (None, region.geo):
            yield f"the `geo` of {region.name}"
    if old.has_real_engines != new.has_real_engines:
        yield "whether its engines are real"
