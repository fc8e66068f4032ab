"""The settings that a real engine's URL carries, since the engine does not report them."""

from typing import NamedTuple
from urllib.parse import parse_qs, urlsplit

from lanternfall.config.errors import InputError


class EngineEndpoints(NamedTuple):
    """Where an engine publishes and replays its KV events. It does not report these, so its URL names them."""

    # `kv_events` and `kv_replay`. Gain: the pod learns what the engine evicts, and `replay` recovers dropped
    # events; not measured. Why off: vLLM must be started with them, and does not protect the prompts' tokens that
    # they hold. Turn on: wherever those ports can be kept private. See journal/one-agent-on-vllm.md.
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


def step_tokens_in(url: str) -> int:
    """From `http://host:8000?step_tokens=1024`: its `--max-num-batched-tokens`, which no route shows."""
    given = _settings_in(url).get("step_tokens", "2048")
    if not given.isdecimal() or int(given) < 512:
        raise InputError(f"`step_tokens` of engine {url} must be a number from 512 up")
    return int(given)


def endpoints_in(url: str) -> EngineEndpoints:
    """From `http://host:8000?kv_events=5557&kv_replay=5558`. Each is a port on that host, or a ZeroMQ address."""
    parts = urlsplit(url)
    given = {
        name: value for name, value in _settings_in(url).items() if name not in ("device", "step_tokens")
    }
    host = f"[{parts.hostname}]" if ":" in (parts.hostname or "") else parts.hostname
    for name, value in given.items():
        if name not in ("kv_events", "kv_replay") or "kv_events" not in given:
            raise InputError(
                f"engine {url} may have only `kv_events`, `kv_replay` with that, `device` and `step_tokens`"
            )
        if value.isdecimal():
            given[name] = f"tcp://{host}:{value}"
        elif not value.startswith(("tcp://", "ipc://")):
            raise InputError(f"`{name}` of engine {url} must be a port, or start with tcp:// or ipc://")
    return EngineEndpoints(given.get("kv_events"), given.get("kv_replay"))
