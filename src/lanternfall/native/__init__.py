"""The few measured hot spots that are written twice: `NAME.py` says what each does, `NAME.c` does it faster.

The C is optional. Without a compiler, or with `LANTERNFALL_PURE=1`, the Python fallbacks run, and give the same
answers. `LANTERNFALL_PURE=NAME,...` does that for some modules alone. Nothing here decides anything.
"""

import os
from collections.abc import Callable
from importlib import import_module
from typing import Any, TypeVar

_Fallback = TypeVar("_Fallback", bound=Callable[..., Any])

FALLBACK_OF: dict[Callable[..., Any], Callable[..., Any]] = {}  # By what stands in for each.
_missing: set[str] = set()


def compiled(fallback: _Fallback) -> _Fallback:
    """Replaces a function or class of `NAME.py` by its namesake in `NAME.c`, if that was built."""
    package, _, name = fallback.__module__.rpartition(".")
    # LANTERNFALL_PURE. Gain: it tests the fallbacks, or shows what a module saves. Why off: it is slower.
    # Simulations ran 611 to 814 requests a CPU-second, against 1,507 to 1,742. Turn on: to check or time a native
    # module. See journal/simulator-speed.md and journal/native-code-and-libraries.md.
    if {"1", name} & set(os.environ.get("LANTERNFALL_PURE", "").split(",")):
        return fallback
    try:
        module = import_module(f"{package}._{name}")
    except ImportError:
        _missing.add(name)
        return fallback
    namesake: _Fallback = getattr(module, fallback.__name__)
    FALLBACK_OF[namesake] = fallback
    return namesake


def describe_missing() -> str | None:
    """A warning for the operator, if any module that this process uses was not built or did not load."""
    if not _missing:
        return None
    return (
        f"native modules are missing ({', '.join(sorted(_missing))}), so this process will use more CPU; "
        "install a C compiler and the headers of Python and OpenSSL, and then install Lanternfall again"
    )
