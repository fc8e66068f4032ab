"""The part of a fleet that says which models it serves, and that a running cluster takes up with no restart.

Nodes hear of a change at different times, and one that is cut off may not hear for hours. That is safe because a
name keeps its meaning: while nodes run, other weights, files or limits can be published only under another name.
"""

import zlib
from hashlib import blake2s
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import asdict, replace

from lanternfall.config.aliases import Split, split_after
from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, RemovedModel
from lanternfall.config.models import (
    DEFAULT_MODEL,
    DEFAULT_PROFILE,
    TOP_LEVEL_KEYS,
    Aliases,
    Lineage,
    Model,
    ModelSpec,
)

_EARLIER_REMOVALS_KEPT = 16


class Catalog(Struct, frozen=True, kw_only=True):
    """Some fields of a `Fleet`. This is stored with the live settings, and must open in every later release."""

    version: Literal[1] = 1
    models: tuple[Model, ...]
    aliases: Aliases
    profiles: dict[str, Profile]  # Those that only models name.
    first_model: str
    model_digests: dict[str, str]
    lineage: Lineage | None
    alphabets: dict[str, bytes]
    removed_models: tuple[RemovedModel, ...] = ()
    alias_splits: dict[str, Split] = {}

    def over(self, fleet: Fleet) -> Fleet:
        fields = asdict(self) | {"profiles": regions_profiles(fleet) | self.profiles}
        del fields["version"]
        return replace(fleet, **fields)


def catalog_of(fleet: Fleet) -> Catalog:
    own = {model.profile_name for model in fleet.served_models} - regions_profiles(fleet).keys()
    return Catalog(
        models=fleet.served_models,
        aliases=fleet.aliases,
        profiles={name: fleet.profiles[name] for name in sorted(own)},
        first_model=fleet.first_model or fleet.default_model.name,
        model_digests=fleet.model_digests,
        lineage=fleet.lineage,
        alphabets=fleet.alphabets,
        removed_models=fleet.removed_models,
        alias_splits=fleet.alias_splits,
    )


def without_catalog(fleet: Fleet) -> Fleet:
    """Returns the same for any two fleets that differ only in their models and aliases."""
    plain = Model(name=DEFAULT_MODEL)
    empty = Catalog(
        models=(), aliases={}, profiles={}, first_model="", model_digests={}, lineage=None, alphabets={}
    )
    return replace(
        empty.over(fleet), model=plain.name, **{key: getattr(plain, key) for key in TOP_LEVEL_KEYS}
    )


def regions_profiles(fleet: Fleet) -> dict[str, Profile]:
    names = {name for region in fleet.regions for name in (region.prefill_profile, region.decode_profile)}
    names |= {pool.profile for region in fleet.regions for pool in region.pools}
    return {name: profile for name, profile in fleet.profiles.items() if name in {DEFAULT_PROFILE, *names}}


def meaning_digest(model: ModelSpec, text_digest: str) -> str:
    """Covers all that decides a model's tokens, text and KV cache."""
    cache_shape = model.profile.kv_bytes_per_token, model.profile.layers
    return _digest(
        model.declaration, model.engines_parse_reasoning, model.max_context_tokens, cache_shape, text_digest
    )


def founded(fleet: Fleet, model_digest: str, model_digests: dict[str, str]) -> Fleet:
    """Returns the fleet as the first of a lineage."""
    lineage = Lineage(
        model_digest=model_digest,
        frame_digest=_digest(fleet.stores, fleet.cache_shrink, fleet.has_real_engines),
        founder=founder_of(fleet),
    )
    return replace(fleet, lineage=lineage, model_digests=model_digests)


def founder_of(fleet: Fleet) -> str:
    if fleet.lineage:
        return fleet.lineage.founder
    return fleet.default_model.name if len(fleet.model_named) == 1 else ""


def succeeding(old: Fleet, new: Fleet, *, is_running: bool) -> Fleet:
    """Returns the new fleet, in the old one's lineage if that one's nodes can take it up.

    A cluster that has stopped and keeps none of its models begins anew, so a node that missed the change stops.
    """
    new = replace(new, first_model=catalog_of(old).first_model)
    is_related = is_running or not old.model_named.keys().isdisjoint(new.model_named)
    has_same_frame = old.lineage and new.lineage and old.lineage.frame_digest == new.lineage.frame_digest
    if is_related and has_same_frame and not redefined_models(old, new):
        new = with_history(old, new)
        return replace(new, lineage=old.lineage, model_digests=_meanings(old) | _meanings(new))
    return new


def with_history(old: Fleet, new: Fleet) -> Fleet:
    """Returns the new fleet with what the old one's streams and conversations still need."""
    return replace(new, removed_models=_removed_models(old, new), alias_splits=_alias_splits(old, new))


def _removed_models(old: Fleet, new: Fleet) -> tuple[RemovedModel, ...]:
    offered = {name for model in new.served_models for name in (model.name, *model.adapters)}
    served = [
        RemovedModel(model, old.profiles[model.profile_name])
        for model in old.served_models
        if model.profile_name in old.profiles
    ]
    known = [*served, *old.removed_models[:_EARLIER_REMOVALS_KEPT]]
    return tuple(each for each in known if not offered >= {each.model.name, *each.model.adapters})


def _alias_splits(old: Fleet, new: Fleet) -> dict[str, Split]:
    return {
        name: split
        for name, weights in new.aliases.items()
        if name in old.aliases
        and (split := split_after(old.aliases[name], weights, old.alias_splits.get(name)))
    }


def redefined_models(old: Fleet, new: Fleet) -> list[str]:
    """Returns the names that mean another model in the new fleet. For a simulated one, the salt counts too."""
    before, after = _meanings(old), _meanings(new)

    def is_redefined(name: str, model: ModelSpec) -> bool:
        has_other_salt = old.model_named.get(name, model).salt != model.salt and not new.has_real_engines
        return has_other_salt or before[name] != after[name]

    known = before.keys() & after.keys()
    names = {name: model for model in new.model_named.values() for name in (model.name, *model.adapters)}
    return [name for name, model in names.items() if name in known and is_redefined(name, model)]


def meaning_marks(fleet: Fleet) -> dict[int, int]:
    """Returns, by the mark of each name that is served, one that differs if that name is redefined."""
    meanings = _meanings(fleet)
    names = [*fleet.model_named.items(), *((a, m) for m in fleet.model_named.values() for a in m.adapters)]
    return {
        mark_of(name): mark_of(f"{meanings[name]} {0 if fleet.has_real_engines else model.salt}")
        for name, model in names
        if model.name in fleet.model_digests
    }


def mark_of(text: str) -> int:
    return zlib.crc32(text.encode())


def _meanings(fleet: Fleet) -> dict[str, str]:
    """Returns a digest for each name that the fleet has had. An adapter's stands for its base model."""
    return fleet.model_digests | {
        adapter: _digest(model.name) for model in fleet.served_models for adapter in model.adapters
    }


def _digest(*facts: object) -> str:
    return blake2s(msgspec.json.encode(facts), digest_size=8).hexdigest()
