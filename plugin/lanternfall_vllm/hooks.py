"""Finds and wraps vLLM's internals by name, so that this package can be imported and checked without vLLM."""

from collections.abc import Callable, Mapping
from functools import wraps
from pkgutil import resolve_name
from typing import Any

# By the method's name, as in `package.module:Class.method`. Each takes the original, and then its arguments.
Hooks = Mapping[str, Callable[..., Any]]


def find(name: str) -> Any:
    return resolve_name(name)


def install(hooks: Hooks) -> None:
    """Installs all of them, or none if any method is missing. To install them again changes nothing."""
    originals = {name: find(name) for name in hooks}
    for name, original in originals.items():
        if getattr(original, "lanternfall_hook", None) is not hooks[name]:
            owner, _, method = name.rpartition(".")
            setattr(find(owner), method, _around(original, hooks[name]))


def _around(original: Callable[..., Any], hook: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(original)
    def wrapped(*args: Any, **named: Any) -> Any:
        return hook(original, *args, **named)

    vars(wrapped)["lanternfall_hook"] = hook
    return wrapped
