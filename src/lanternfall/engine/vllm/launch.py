"""Reads how a vLLM server was started. No route shows its flags or variables, nor always its start time."""

import os
import re
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from hashlib import sha256
from itertools import takewhile
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import psutil

from lanternfall.engine.remote.backend import OF_ADAPTERS, Launch
from lanternfall.engine.remote.evidence import NONE, OTHER_FLAGS, listing
from lanternfall.engine.remote.loaded_files import START_MARGIN_S
from lanternfall.engine.vllm import deciding, harmless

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
SHORT_FLAGS = {"-q": "--quantization", "-dc": "--diffusion-config"}
_RECORDED_APART = frozenset((*deciding.NAMED_FLAGS, *deciding.FILE_FLAGS, _DTYPE, "--config"))
KNOWN_FLAGS = _RECORDED_APART.union(
    deciding.SWITCHES, deciding.OTHER_FLAGS, ["--" + each for each in harmless.FLAGS]
)
VARIABLES = "set of variables"
_ALL = "all"  # The word with which a URL says that it leaves out only harmless settings.
_DIGESTED = "sha256:"  # A URL may give a variable's value in this form.
_UNSET = ("auto", "{}")  # Stored identities depend on these.
_OFF = "\0"  # The value of `--no-name`. No command line can hold it.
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
            entry = next((at for at, word in enumerate(words) if _is_vllm(word)), None)
            if entry is not None and any(
                each.status == psutil.CONN_LISTEN
                and each.laddr.port == address.port
                and each.laddr.ip in hosts
                for each in process.net_connections("tcp")
            ):
                began_s = process.create_time()
                digest_of = partial(_digest_of_file, process, began_s)
                return Launch(began_s, flags_among(words[entry:], model_dtype, digest_of, process.environ()))
    return Launch()


def _is_vllm(word: str) -> bool:
    return Path(word).name == "vllm" or word.startswith("vllm.entrypoints.")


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
    words: list[str],
    model_dtype: str = NONE,
    digest_of: Callable[[str], str] = lambda _: "",
    environment: Mapping[str, str] = {},
) -> dict[str, str] | None:
    """Returns all settings but the harmless ones, however they were spelled. `None` if a file may hold more.

    As in a shell, the first words may set variables. A value is empty if it is not known.
    """
    # By name, and by the key in `--name.key`. The last one counts.
    given: dict[tuple[str, str], list[str]] = {}
    first_words = values = list[str]()
    for word in filter(None, words):
        if flag := _FLAG.fullmatch(word):
            spelled = flag["name"].replace("_", "-")
            name = _in_full(spelled.replace("--no-", "--", 1))
            values = [_OFF] if spelled.startswith("--no-") else [flag["value"]] if flag["value"] else []
            given[name, flag["key"] or ""] = values
        else:
            values.append(word)
    if ("--config", "") in given:
        return None
    settings: dict[str, list[str]] = {name: [] for name in deciding.NAMED_FLAGS}
    for (name, key), values in given.items():
        if name in settings and _OFF not in values and (value := " ".join(values) or "set") not in _UNSET:
            settings[name] += _leaves(key, _parsed(value))
    flags = {name: " ".join(sorted(leaves)) or NONE for name, leaves in settings.items()}
    dtype = "".join(given.get((_DTYPE, ""), ["auto"]))
    flags[_DTYPE] = model_dtype if dtype == "auto" else _DTYPE_NAMES.get(dtype, dtype)
    for name in deciding.FILE_FLAGS:
        value = "".join(given.get((name, ""), ["auto"]))
        flags[name] = {"auto": NONE, "vllm": value}.get(value, "given")
        if flags[name] == "given":
            flags[f"{name}'s digest"] = digest_of(value)
    assigned = dict([word.split("=", 1) for word in first_words if "=" in word])
    others = _other_flags(given)
    flags[OF_ADAPTERS] = listing(
        {name: others.pop(name) for name in deciding.ADAPTER_FLAGS if name in others}
    )
    return flags | {OTHER_FLAGS: listing(others), VARIABLES: _variables({**environment, **assigned})}


def flags_listed(words: list[str], model_dtype: str = NONE) -> dict[str, str] | None:
    """The same for the words in a URL. Unless they begin with `_ALL`, they say nothing of the open sets."""
    flags = flags_among(words, model_dtype)
    if flags is None or words[:1] == [_ALL]:
        return flags
    return {name: each for name, each in flags.items() if name not in (OTHER_FLAGS, VARIABLES, OF_ADAPTERS)}


def _other_flags(given: dict[tuple[str, str], list[str]]) -> dict[str, str]:
    settings: dict[str, list[str]] = {}
    for (name, key), values in given.items():
        if name in _RECORDED_APART or name.lstrip("-") in harmless.FLAGS:
            continue
        if name in deciding.SWITCHES:  # A word after it is the model.
            is_on = _OFF not in values
            leaves = [] if is_on == deciding.SWITCHES[name] else [str(is_on)]
        else:
            value = " ".join(takewhile(lambda word: not word.startswith("-O"), values))
            defaults = (*_UNSET, *deciding.OTHER_FLAGS[name]) if name in deciding.OTHER_FLAGS else ()
            leaves = [] if value in defaults else _leaves(key, _parsed(value))
        settings.setdefault(name, []).extend(leaves)
    return {name: _digest(" ".join(sorted(leaves))) for name, leaves in settings.items() if leaves}


def _variables(environment: Mapping[str, str]) -> str:
    digests = {
        name: value.removeprefix(_DIGESTED) if value.startswith(_DIGESTED) else _digest(value)
        for name, value in environment.items()
        if name.startswith("VLLM_") and name not in harmless.VARIABLES
        if not harmless.ADDRESS_OR_SECRET.search(name)
    }
    return listing(
        {
            name: own
            for name, own in digests.items()
            if own not in map(_digest, deciding.VARIABLES.get(name, ()))
        }
    )


def _digest(value: str) -> str:
    """A setting that nobody has judged may hold a secret."""
    return sha256(os.fsencode(value)).hexdigest()


def is_coarse(flags: dict[str, str]) -> bool:
    """Without `--dtype`, vLLM halves the precision of a model that is stored in float32."""
    return flags[_DTYPE] != "float32" or {flags["--quantization"], flags["--kv-cache-dtype"]} != {NONE}


def parses_every_chat(flags: dict[str, str]) -> bool:
    return flags.get("--tool-call-parser", NONE) in map(repr, PARSERS_OF_EVERY_CHAT)


def frees_optional_tools(flags: dict[str, str]) -> bool:
    """GLM's parser, and a flag, give a grammar even to an optional tool that is not strict."""
    is_default = flags.get("--tool-strict-level") in (NONE, repr("auto"))
    return is_default and "glm" not in flags.get("--tool-call-parser", "glm")


def _in_full(name: str) -> str:
    """vLLM takes any start of a flag's name that only one flag has."""
    meant = [each for each in KNOWN_FLAGS if each.startswith(name)]
    return meant[0] if len(meant) == 1 else SHORT_FLAGS.get(name, name)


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
