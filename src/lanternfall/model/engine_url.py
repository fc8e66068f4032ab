"""An engine's URL may also say where it publishes its KV events, since the engine itself does not tell."""

from typing import NamedTuple
from urllib.parse import parse_qs, urlsplit

from lanternfall.model.errors import InputError


class Endpoints(NamedTuple):
    events: str | None
    replay: str | None


def endpoints_in(url: str) -> Endpoints:
    """From `http://host:8000?kv_events=5557&kv_replay=5558`. Each is a port on that host, or a ZeroMQ address."""
    parts = urlsplit(url)
    given = {name: values[-1] for name, values in parse_qs(parts.query, keep_blank_values=True).items()}
    host = f"[{parts.hostname}]" if ":" in (parts.hostname or "") else parts.hostname
    for name, value in given.items():
        if name not in ("kv_events", "kv_replay") or "kv_events" not in given:
            raise InputError(f"engine {url} may have only `kv_events`, and with it `kv_replay`")
        if value.isdecimal():
            given[name] = f"tcp://{host}:{value}"
        elif not value.startswith(("tcp://", "ipc://")):
            raise InputError(f"`{name}` of engine {url} must be a port, or start with tcp:// or ipc://")
    return Endpoints(given.get("kv_events"), given.get("kv_replay"))
