"""The kinds of server that a pod can drive. Each module here is one, and an engine's URL picks it: `?backend=NAME`.

To add one, add a module that sets `BACKEND` to its subclass of `Backend`. Nothing else lists them.
"""

import importlib
import pkgutil
from typing import cast

from lanternfall.config.engines import backend_in
from lanternfall.config.errors import InputError
from lanternfall.engine.remote.backend import Backend
from lanternfall.engine.remote.client import EngineClient


def backend_for(url: str) -> type[Backend]:
    names = sorted(module.name for module in pkgutil.iter_modules(__path__))
    if (name := backend_in(url)) not in names:
        raise InputError(f"`backend` of engine {url} must be one of {', '.join(names)}")
    return cast(type[Backend], importlib.import_module(f"{__name__}.{name}").BACKEND)


def client_for(url: str, key: str | None = None) -> EngineClient:
    """Returns a client for asking an engine about itself, or timing it, outside any pod."""
    return backend_for(url).client_class(url, key)
