"""The few measured hot spots that are written twice: `NAME.py` says what each does, `NAME.c` does it faster.

The C is optional. Without a compiler, or with `LANTERNFALL_PURE=1`, the Python twins run, and give the same
answers. Nothing here decides anything.
"""

import os
from collections.abc import Callable
from importlib import import_module
from typing import Any, TypeVar

_Twin = TypeVar("_Twin", bound=Callable[..., Any])

TWIN_OF: dict[Callable[..., Any], Callable[..., Any]] = {}  # By what stands in for each.


def compiled(twin: _Twin, home: str = "") -> _Twin:
    """Replaces a function or class of `NAME.py` by its namesake in `NAME.c`, if that was built.

    `home` names that module for a twin which was defined elsewhere.
    """
    if os.environ.get("LANTERNFALL_PURE") == "1":
        return twin
    try:
        module = import_module(f"{__name__}._{(home or twin.__module__).rpartition('.')[2]}")
    except ImportError:
        return twin
    namesake: _Twin = getattr(module, twin.__name__)
    TWIN_OF[namesake] = twin
    return namesake
