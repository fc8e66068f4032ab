"""How the lab adds itself to the product, which never imports it.

The lab is a second distribution, with the simulator, the benchmarks, the baselines and the planted bugs. It
declares entry points in these groups, and a deployment that leaves it out can run none of them.
"""

from functools import cache
from importlib.metadata import EntryPoint, entry_points

from lanternfall.config.errors import InputError

COMMANDS = "lanternfall.commands"  # Each is a function for typer.
POLICIES = "lanternfall.policies"  # Each makes `Cores` from the value of `--policy`.
SIZERS = "lanternfall.sizers"  # Each is a dataclass that is a `Sizer`, with a fleet and then its settings.
EMULATION = "lanternfall.emulation"  # A class that implements `Emulation`.


@cache
def installed(group: str) -> dict[str, EntryPoint]:
    return {point.name: point for point in entry_points(group=group)}


def needs_lab(what: str) -> InputError:
    return InputError(
        f"{what} needs the package lanternfall-lab, which is not installed; "
        "`pip install ./lab` in the source tree adds it"
    )
