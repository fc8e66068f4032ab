"""The options of `up` that change its fleet. `publish` applies them to each later file too."""

import re

from msgspec import Struct
from msgspec.structs import replace

from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import checked, with_shed


class Overrides(Struct, frozen=True, omit_defaults=True):
    shed: float | None = None
    schedulers: str = ""  # As it was typed.
    tokenizer: str = ""  # An absolute path.

    def over(self, fleet: Fleet) -> Fleet:
        fleet = with_shed(fleet, self.shed)
        if self.schedulers:
            fleet = _with_schedulers(fleet, self.schedulers)
        return replace(fleet, tokenizer=self.tokenizer) if self.tokenizer else fleet


def _with_schedulers(fleet: Fleet, option: str) -> Fleet:
    counts = option.split(",") if "," in option else [option] * len(fleet.regions)
    if len(counts) != len(fleet.regions) or not all(re.fullmatch("[0-9]{1,3}", n) for n in counts):
        raise InputError(f"--schedulers must be one number under 1000, or one for each region, not {option}")
    regions = (replace(region, schedulers=int(n)) for region, n in zip(fleet.regions, counts, strict=True))
    return checked(replace(fleet, regions=tuple(regions)), f"--schedulers {option}")
