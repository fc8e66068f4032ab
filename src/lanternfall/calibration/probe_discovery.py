"""Writes the fleet file for vLLM servers that are already running, from what they say and how they time.

It asks for all that can be asked, and refuses engines that could not stand in for one another.
"""

import math
import os
from collections.abc import Callable
from contextlib import aclosing, suppress
from http import HTTPStatus
from pathlib import Path
from random import Random
from typing import NamedTuple

import msgspec
from msgspec import Struct

from lanternfall.api.tokenizer import load_tokenizer
from lanternfall.calibration.fit import Fit, as_toml, fit_phases
from lanternfall.calibration.fit_hardware import describe
from lanternfall.calibration.probe import measure
from lanternfall.config.fleet_engine_url import endpoints_in
from lanternfall.config.fleet_errors import InputError
from lanternfall.config.fleet_objectives import Objectives
from lanternfall.engine.vllm.client import KEY_VARIABLE, VllmClient
from lanternfall.engine.vllm.errors import EngineError

# Less than `calibrate` times by default, since somebody is waiting for a first reply.
_MAX_CONTEXT_TOKENS, _MAX_BATCH = 4096, 16
_SPELLED_TOKENS = 200
_FLEET = """# `lanternfall up --engine` writes this anew each time. To change it, copy it and use --fleet.
name = "engines"
model = {model}
adapters = {adapters}
tokenizer = {tokenizer}
controllers = 0  # These engines are fixed.
stores = 1  # More would all be on this machine's disk.

[objectives]
tpot_ms = {tpot_ms}
ttft_base_ms = {ttft_base_ms}

[[regions]]
name = "local"
cloud = "own"
prefill_pods = 0
decode_pods = {pods}
engines = {engines}
engines_hand_off = {hands_off}

"""


class _Engine(NamedTuple):
    url: str
    model: str
    adapters: list[str]
    tokenizer: Path
    hands_off: bool


class _Detokenized(Struct):
    prompt: str


async def fleet_file_for(urls: list[str], tokenizer: Path | None, tell: Callable[[str], None]) -> str:
    """In TOML. The first engine is timed, and should be idle."""
    urls, key = [_without_v1(url) for url in urls], os.environ.get(KEY_VARIABLE)
    engines = [await _examine(url, tokenizer) for url in urls]
    _check_alike(engines)
    first, hands_off = engines[0], len(engines) > 1 and all(engine.hands_off for engine in engines)
    tell(f"Timing {first.model} at {first.url}. That can take a minute.")
    peer = urls[1] if hands_off else None
    settings = await describe(urls[0], peer, key, _MAX_CONTEXT_TOKENS, None, None)
    if not settings:
        raise InputError(
            f"--engine {first.url} does not report the size of its KV cache in /metrics, as vLLM does"
        )
    fits = fit_phases(
        await measure(urls[0], key, first.model, _MAX_CONTEXT_TOKENS, _MAX_BATCH, lambda _: None)
    )
    values = {"model": first.model, "adapters": first.adapters, "tokenizer": str(first.tokenizer)}
    facts = values | {"pods": len(urls), "engines": urls, "hands_off": hands_off} | _objectives_for(fits)
    spelled = {name: msgspec.json.encode(value).decode() for name, value in facts.items()}
    return _FLEET.format(**spelled) + as_toml("default", fits, settings) + "\n"


def _without_v1(url: str) -> str:
    """People know an engine by the address that they give to OpenAI's SDK."""
    if not url.startswith(("http://", "https://")):
        raise InputError(f"--engine must start with http:// or https://, not {url}")
    endpoints_in(url)
    base, mark, query = url.partition("?")
    return base.rstrip("/").removesuffix("/v1") + mark + query


async def _examine(url: str, tokenizer: Path | None) -> _Engine:
    async with aclosing(VllmClient(url)) as client:
        try:
            await client.check()
            # It is not resolved: in Hugging Face's cache it is a link, away from the files that belong with it.
            tokenizer = (tokenizer or _find_tokenizer(client.model_source)).absolute()
            await _check_spelling(client, tokenizer)
            hands_off = await client.probe(ask_for_handoff=True)
        except EngineError as error:
            hint = f". Set ${KEY_VARIABLE} to its key" if error.status == HTTPStatus.UNAUTHORIZED else ""
            raise InputError(f"--engine {url}: {error}{hint}") from None
    return _Engine(client.url, client.model, client.adapters, tokenizer, hands_off)


def _check_alike(engines: list[_Engine]) -> None:
    first = engines[0]
    if len({engine.url for engine in engines}) < len(engines):
        raise InputError("--engine names one server twice")
    for engine in engines[1:]:
        ours, theirs = ([each.model, *sorted(each.adapters)] for each in (first, engine))
        if ours != theirs:
            served = f"{first.url} serves {', '.join(ours)}, and {engine.url} {', '.join(theirs)}"
            raise InputError(f"a fleet has one base model and one set of adapters, but {served}")


def _find_tokenizer(source: str) -> Path:
    """`source` is what the engine was started with: a folder, or a name on Hugging Face."""
    folders = [Path(source)]
    home = Path(os.environ.get("HF_HOME") or Path.home() / ".cache/huggingface")
    cached = Path(os.environ.get("HF_HUB_CACHE") or home / "hub") / f"models--{source.replace('/', '--')}"
    with suppress(OSError):
        folders.append(cached / "snapshots" / (cached / "refs/main").read_text().strip())
    for folder in folders:
        if (folder / "tokenizer.json").is_file():
            return folder / "tokenizer.json"
    raise InputError(
        f"the engines run {source}, whose tokenizer.json is not on this machine. "
        "Copy the .json files of that model here, and name it with --tokenizer"
    )


async def _check_spelling(engine: VllmClient, path: Path) -> None:
    """Schedulers spell the replies, so with another model's tokenizer every one would be nonsense."""
    tokenizer = load_tokenizer(str(path))
    tokens = Random(0).choices(tokenizer.alphabet.tolist(), k=_SPELLED_TOKENS)
    answer = await engine.post("/detokenize", {"tokens": tokens}, _Detokenized)
    if answer.prompt.split() != tokenizer.decode(tokens).split():
        raise InputError(f"{path} is not the tokenizer of {engine.url}. Name the right one with --tokenizer")


def _objectives_for(fits: dict[str, Fit]) -> dict[str, int]:
    """The defaults, unless this engine is too slow for them to leave room for a batch."""
    usual, decode = Objectives(), fits["decode"].coefficients
    step_ms = decode["decode_d_ms"] + _MAX_BATCH * (decode["decode_e_ms"] + 1000 * decode["decode_f_ms"])
    tpot_ms = math.ceil(max(usual.tpot_ms, step_ms, 2 * decode["decode_d_ms"]))
    return {"tpot_ms": tpot_ms, "ttft_base_ms": math.ceil(usual.ttft_base_ms + 3 * (tpot_ms - usual.tpot_ms))}
