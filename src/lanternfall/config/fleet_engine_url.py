"""An engine's URL may also say what the engine itself does not tell: its device, and where its KV events are."""

from typing import NamedTuple
from urllib.parse import parse_qs, urlsplit

from lanternfall.config.fleet_errors import InputError


class EngineEndpoints(NamedTuple):
    events: str | None
    replay: str | None


def _settings_in(url: str) -> dict[str, str]:
    return {
        name: values[-1] for name, values in parse_qs(urlsplit(url).query, keep_blank_values=True).items()
    }


def device_in(url: str) -> str | None:
    """From `http://host:8000?device=cpu`."""
    if (device := _settings_in(url).get("device")) not in ("cpu", "gpu", None):
        raise InputError(f"`device` of engine {url} must be `cpu` or `gpu`")
    return device


def endpoints_in(url: str) -> EngineEndpoints:
    """From `http://host:8000?kv_events=5557&kv_replay=5558`. Each is a port on that host, or a ZeroMQ address."""
    parts = urlsplit(url)
    given = {name: value for name, value in _settings_in(url).items() if name != "device"}
    host = f"[{parts.hostname}]" if ":" in (parts.hostname or "") else parts.hostname
    for name, value in given.items():
        if name not in ("kv_events", "kv_replay") or "kv_events" not in given:
            raise InputError(f"engine {url} may have only `kv_events`, `kv_replay` with that, and `device`")
        if value.isdecimal():
            given[name] = f"tcp://{host}:{value}"
        elif not value.startswith(("tcp://", "ipc://")):
            raise InputError(f"`{name}` of engine {url} must be a port, or start with tcp:// or ipc://")
    return EngineEndpoints(given.get("kv_events"), given.get("kv_replay"))
