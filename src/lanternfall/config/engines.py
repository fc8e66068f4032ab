"""The settings that a real engine's URL carries, since the engine does not report them."""

from ipaddress import ip_address
from typing import NamedTuple
from urllib.parse import parse_qs, urlsplit

from lanternfall.config.errors import InputError

HIDDEN_HITS = (
    "Cache hits cost calls, and may be missed, since the engine lacks --enable-prompt-tokens-details"
)
_OTHER_SETTINGS = (
    "backend",
    "rank",
    "device",
    "step_tokens",
    "model_dir",
    "weights",
    "trust",
    "shared",
    "flag",
)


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


def backend_in(url: str) -> str:
    """From `http://host:8000?backend=vllm`: the kind of server, which is a module of `engine.backends`."""
    return _settings_in(url).get("backend", "vllm")


def without_v1(url: str) -> str:
    """People know an engine by the address that they give to OpenAI's SDK."""
    base, mark, query = url.partition("?")
    return base.rstrip("/").removesuffix("/v1") + mark + query


def rank_in(url: str) -> int | None:
    """From `http://host:8000?rank=1`: which of that server's data-parallel ranks the pod drives, counted from 0."""
    if (given := _settings_in(url).get("rank")) is not None and not given.isdecimal():
        raise InputError(f"`rank` of engine {url} must be a number from 0 up")
    return None if given is None else int(given)


def with_setting(url: str, name: str, value: object) -> str:
    return f"{url}{'&' if '?' in url else '?'}{name}={value}"


def check_settings(url: str) -> None:
    """Raises `InputError` if the URL has a setting that is unknown or malformed."""
    for read in (endpoints_in, device_in, step_tokens_in, weights_are_fixed, is_trusted):
        read(url)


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


def weights_are_fixed(url: str) -> bool:
    """From `http://host:8000?weights=fixed`: the operator's word that nothing replaces its weights or adapters."""
    # Gain: an engine that has routes for loading weights can serve, as the studies need for `/reset_prefix_cache`.
    # Why off: a load under a running reply would not be noticed. Turn on: only where nobody calls those routes.
    # See journal/a-declared-identity.md.
    if (given := _settings_in(url).get("weights")) not in ("fixed", None):
        raise InputError(f"`weights` of engine {url} can only be `fixed`")
    return given is not None


def is_trusted(url: str) -> bool:
    """From `http://host:8000?trust=1`: the operator's word that it only rounds differently from the fleet."""
    # Gain: an unproven engine on other hardware can serve. Why off: slightly different weights would then pass too.
    # Turn on: where its pod cannot be shown its files and flags. See journal/what-proves-an-engine.md.
    if (given := _settings_in(url).get("trust")) not in ("0", "1", None):
        raise InputError(f"`trust` of engine {url} must be 1 or 0")
    return given == "1"


def model_dir_in(url: str) -> str | None:
    """From `http://host:8000?model_dir=/mnt/model`: where its pod can read its model's files. Empty for nowhere."""
    return _settings_in(url).get("model_dir")


def flags_in(url: str) -> list[str] | None:
    """From `http://host:8000?flag=--quantization&flag=fp8`: the words of its command line, if they are given."""
    return parse_qs(urlsplit(url).query, keep_blank_values=True).get("flag")


def shared_name_in(url: str) -> str:
    """From `http://host:8000?shared=NAME`: the name under which several agents divide that cache, if any."""
    # Gain: two agents never promise the same memory. Why off: the pod reads the store every second, and an engine
    # usually has one agent. Turn on: `discover` does. See journal/two-agents-on-one-engine.md.
    name = _settings_in(url).get("shared", "")
    return name and f"{name} {rank_in(url) or 0}"


def is_local(url: str) -> bool:
    """Whether the engine is on its pod's machine."""
    host = urlsplit(url).hostname or ""
    try:
        return ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def endpoints_in(url: str) -> EngineEndpoints:
    """From `http://host:8000?kv_events=5557&kv_replay=5657`. Each is a port on that host, or a ZeroMQ address.

    Those are the first rank's. As in vLLM, each further rank has the next TCP port.
    """
    parts, rank = urlsplit(url), rank_in(url) or 0
    given = {name: value for name, value in _settings_in(url).items() if name not in _OTHER_SETTINGS}
    host = f"[{parts.hostname}]" if ":" in (parts.hostname or "") else parts.hostname
    for name, value in given.items():
        if name not in ("kv_events", "kv_replay") or "kv_events" not in given:
            others = ", ".join(f"`{other}`" for other in _OTHER_SETTINGS)
            raise InputError(f"engine {url} may have only `kv_events`, `kv_replay` with that, {others}")
        if value.isdecimal():
            given[name] = f"tcp://{host}:{value}"
        elif not value.startswith(("tcp://", "ipc://")):
            raise InputError(f"`{name}` of engine {url} must be a port, or start with tcp:// or ipc://")
        address, _, port = given[name].rpartition(":")
        if address.startswith("tcp://") and port.isdecimal():
            given[name] = f"{address}:{int(port) + rank}"
    return EngineEndpoints(given.get("kv_events"), given.get("kv_replay"))
