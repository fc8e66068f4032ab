"""A rival's name with its settings, written as one word: `dpp,v=2` or `mooncake,prefill_share=0.75`."""

from collections.abc import Collection

from lanternfall.model.errors import InputError


def read_settings(variant: str, known: Collection[str]) -> dict[str, float]:
    """Those that follow the name, each of which must be `known`."""
    name, *pairs = variant.split(",")
    try:
        settings = {key: float(value) for key, value in (pair.split("=") for pair in pairs)}
    except ValueError:
        raise InputError(f"{variant}: write each setting as name=number") from None
    if unknown := settings.keys() - known:
        choices = f"its settings are {', '.join(known)}" if known else "it has none"
        raise InputError(f"{variant}: {name} has no setting {min(unknown)}; {choices}")
    return settings
