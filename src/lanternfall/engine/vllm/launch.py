"""Reads how a vLLM server was started. No route shows its flags, nor always its start time."""

import re
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from hashlib import sha256
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import psutil

from lanternfall.engine.remote.backend import Launch
from lanternfall.engine.remote.evidence import NONE
from lanternfall.engine.remote.loaded_files import START_MARGIN_S

# These can change a reply.
_DECIDING_FLAGS = (
    "--chat-template-content-format",
    "--code-revision",
    "--config-format",
    "--default-chat-template-kwargs",
    "--disable-sliding-window",
    "--exclude-tools-when-tool-choice-none",
    "--hf-overrides",
    "--kv-cache-dtype",
    "--kv-cache-dtype-skip-layers",
    "--logits-processors",
    "--logprobs-mode",
    "--lora-target-modules",
    "--model-class-overrides",
    "--override-generation-config",
    "--quantization",
    "--quantization-config",
    "--reasoning-config",
    "--reasoning-parser",
    "--response-role",
    "--return-tokens-as-token-ids",
    "--revision",
    "--structured-outputs-config",
    "--tokenizer-mode",
    "--tokenizer-revision",
    "--tool-call-parser",
    "--tool-strict-level",
    "--use-fp64-gumbel",
    "--watermark",
    "--watermark-config",
)
# So can these, but by the content of what they name.
_FILE_FLAGS = (
    "--chat-template",
    "--generation-config",
    "--hf-config-path",
    "--reasoning-parser-plugin",
    "--tokenizer",
    "--tool-parser-plugin",
)
# These tool parsers run even when a chat has no tools, and drop a call's markup from its text.
PARSERS_OF_EVERY_CHAT = (
    "deepseek_v32",
    "deepseek_v4",
    "deepseek_v41",
    "gemma4",
    "glm45",
    "glm47",
    "granite",
    "inkling",
    "k2_horizon",
    "kimi_k2",
    "ling3",
    "mimo",
    "minimax_m2",
    "minimax_m3",
    "mistral",
    "plamo3",
    "qwen3_coder",
    "qwen3_xml",
    "seed_oss",
    "step3p5",
)
_DTYPE = "--dtype"
_DTYPE_NAMES = {"half": "float16", "float": "float32"}
_SHORT_FLAGS = {"-q": "--quantization"}
_NOT_ABBREVIATED = ("--chat-template", "--config", "--model", "--tokenizer")
_UNSET = ("auto", "{}")  # Stored identities depend on these.
_FLAG = re.compile(r"(?P<name>--?[a-z][\w-]*)(?P<key>\.[^=]*)?(?:=(?P<value>.*))?", re.DOTALL)


def of_server_at(url: str, model_dtype: str = NONE) -> Launch:
    """Finds the vLLM process on this machine that listens there. A proxy or a container's port has none."""
    address = urlsplit(url)
    hosts = {
        "0.0.0.0",
        "::",
        *(("127.0.0.1", "::1") if address.hostname == "localhost" else [address.hostname]),
    }
    for pid in psutil.pids():
        with suppress(psutil.Error):
            words = (process := psutil.Process(pid)).cmdline()
            if any(
                Path(word).name == "vllm" or word.startswith("vllm.entrypoints.") for word in words
            ) and any(
                each.status == psutil.CONN_LISTEN
                and each.laddr.port == address.port
                and each.laddr.ip in hosts
                for each in process.net_connections("tcp")
            ):
                began_s = process.create_time()
                digest_of = partial(_digest_of_file, process, began_s)
                return Launch(began_s, flags_among(words, model_dtype, digest_of))
    return Launch()


def _digest_of_file(process: psutil.Process, began_s: float, name: str) -> str:
    with suppress(OSError, psutil.Error):
        path = Path(process.cwd(), name)
        if path.is_file() and path.stat().st_ctime <= began_s + START_MARGIN_S:
            return sha256(path.read_bytes()).hexdigest()
    return ""


def dtype_in(folder: Path) -> str:
    """Returns the precision that a model runs in without `--dtype`. Empty if its files cannot be read."""
    with suppress(OSError, ValueError):
        config = msgspec.json.decode((folder / "config.json").read_bytes(), type=dict)
        dtype = str(config.get("dtype") or config.get("torch_dtype"))
        return dtype if dtype.endswith("float16") else NONE  # Otherwise vLLM chooses by the device.
    return ""


def flags_among(
    words: list[str], model_dtype: str = NONE, digest_of: Callable[[str], str] = lambda _: ""
) -> dict[str, str] | None:
    """Returns the value of each deciding flag, however it was spelled. `None` if a file may hold more of them.

    A value is empty if it is not known.
    """
    given: dict[
        tuple[str, str], list[str]
    ] = {}  # By name, and by the key in `--name.key`. The last one counts.
    values: list[str] = []
    for word in filter(None, words):
        if flag := _FLAG.fullmatch(word):
            name = _in_full(flag["name"].replace("_", "-"))
            values = given[name, flag["key"] or ""] = [flag["value"]] if flag["value"] else []
        else:
            values.append(word)
    if ("--config", "") in given:
        return None
    settings: dict[str, list[str]] = {name: [] for name in _DECIDING_FLAGS}
    for (name, key), values in given.items():
        if name in settings and (value := " ".join(values) or "set") not in _UNSET:
            settings[name] += _leaves(key, _parsed(value))
    flags = {name: " ".join(sorted(leaves)) or NONE for name, leaves in settings.items()}
    dtype = "".join(given.get((_DTYPE, ""), ["auto"]))
    flags[_DTYPE] = model_dtype if dtype == "auto" else _DTYPE_NAMES.get(dtype, dtype)
    for name in _FILE_FLAGS:
        value = "".join(given.get((name, ""), ["auto"]))
        flags[name] = {"auto": NONE, "vllm": value}.get(value, "given")
        if flags[name] == "given":
            flags[f"{name}'s digest"] = digest_of(value)
    return flags


def is_coarse(flags: dict[str, str]) -> bool:
    """Without `--dtype`, vLLM halves the precision of a model that is stored in float32."""
    return flags[_DTYPE] != "float32" or {flags["--quantization"], flags["--kv-cache-dtype"]} != {NONE}


def parses_every_chat(flags: dict[str, str]) -> bool:
    return flags.get("--tool-call-parser", NONE) in map(repr, PARSERS_OF_EVERY_CHAT)


def _in_full(name: str) -> str:
    """vLLM takes any start of a flag's name that only one flag has."""
    meant = [each for each in (*_DECIDING_FLAGS, *_FILE_FLAGS, _DTYPE) if each.startswith(name)]
    return meant[0] if len(meant) == 1 and name not in _NOT_ABBREVIATED else _SHORT_FLAGS.get(name, name)


def _parsed(value: str) -> object:
    try:
        return msgspec.json.decode(value)
    except ValueError:
        return value


def _leaves(key: str, value: object) -> list[str]:
    """vLLM takes `--name '{"a": {"b": 1}}'` and `--name.a.b 1` for the same."""
    if isinstance(value, dict):
        return [leaf for name, each in value.items() for leaf in _leaves(f"{key}.{name}", each)]
    return [f"{key[1:]}={value!r}" if key else repr(value)]
