"""The part of a fleet that says which models it serves, and that a running cluster takes up with no restart."""

from msgspec import Struct

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet
from lanternfall.config.models import DEFAULT_PROFILE, Aliases, Model


class Catalog(Struct, frozen=True, kw_only=True):
    """This is stored with the live settings, and must open in every later release."""

    models: tuple[Model, ...]
    aliases: Aliases
    profiles: dict[str, Profile]  # Those that only models name.


def catalog_of(fleet: Fleet) -> Catalog:
    own = {model.profile_name for model in fleet.served_models} - _regions_profiles(fleet).keys()
    return Catalog(
        models=fleet.served_models,
        aliases=fleet.aliases,
        profiles={name: fleet.profiles[name] for name in sorted(own)},
    )


def _regions_profiles(fleet: Fleet) -> dict[str, Profile]:
    names = {name for region in fleet.regions for name in (region.prefill_profile, region.decode_profile)}
    return {name: fleet.profiles[name] for name in sorted({DEFAULT_PROFILE, *names})}
