"""Every sizer that a run may name: ours, and the `baselines` that it is measured against.

The rest is `lanternfall frontier`. It runs a `trial` of each of several `variants`, in the simulator or the quick
`fluid` model, and draws a `chart` of them beside the `hindsight` optimum.
"""

from collections.abc import Callable

from lanternfall.bench.sizers.baselines import Forecast, Threshold
from lanternfall.controller.core import Controller
from lanternfall.controller.dpp import DriftPlusPenalty
from lanternfall.controller.fixed import Fixed
from lanternfall.controller.provider import EmulatedProvider, Provider
from lanternfall.controller.sizer import Sizer
from lanternfall.model.errors import InputError
from lanternfall.model.fleet import Fleet
from lanternfall.model.node import Charter, Node, Port

SIZERS: dict[str, Callable[[Fleet], Sizer]] = {
    "fixed": Fixed,
    "dpp": DriftPlusPenalty,
    "threshold": Threshold,
    "forecast": Forecast,
}


def controller_for(
    sizer: str, *, change_roles: bool = True, provider: Callable[[Node], Provider] = EmulatedProvider
) -> Callable[[Port, Charter], Controller]:
    """A policy that tunes its own split of prefill and decode pods turns `change_roles` off."""
    if sizer not in SIZERS:
        raise InputError(f"--sizer must be one of {', '.join(SIZERS)}, not {sizer}")
    return lambda port, charter: Controller(
        port, charter, SIZERS[sizer](charter.fleet), provider, change_roles
    )
