"""Measures running engines from outside, and writes a fleet file for them.

A router's predictions are only as good as its cost model, so the model comes from the engines that it will drive.
They are asked for all that they can report, and engines that could not stand in for one another are refused.
"""

import asyncio
import math
import os
import re
from collections.abc import Callable
from contextlib import aclosing, suppress
from http import HTTPStatus
from operator import itemgetter
from pathlib import Path
from random import Random
from typing import NamedTuple

import msgspec

from lanternfall.api.prompt.tokenizer import Tokenizer, load_tokenizer
from lanternfall.calibration.fit import Fit, as_toml, describe, fit_roughly_if_need_be
from lanternfall.calibration.timing import measure
from lanternfall.config.engines import (
    HIDDEN_HITS,
    check_settings,
    model_dir_in,
    rank_in,
    weights_are_fixed,
    with_setting,
    without_v1,
)
from lanternfall.config.errors import InputError
from lanternfall.config.objectives import Objectives
from lanternfall.engine.backends import backend_for, client_for
from lanternfall.engine.remote.client import EngineClient
from lanternfall.engine.remote.errors import EngineError
from lanternfall.protocol.tokens import BLOCK_TOKENS

# Less than `calibrate` times by default, since somebody is waiting for a first reply.
_MAX_CONTEXT_TOKENS, _MAX_BATCH = 4096, 16
_TIMING_S, _DESCRIBING_S = 45.0, 14.0
_QUICK_PREFILL_MS = 1000.0  # `describe` needs several prefills, so its prompts are kept to these.
_CHECKED_TOKENS, _TOKENS_AT_ONCE = 200, 1000
# `/detokenize` may drop these spaces, though a reply keeps them.
_TIDIED = re.compile(r" +(?=[.?!,']|n't)|(?<=') +")
_FLEET = """# `lanternfall up --engine` writes this anew each time. To change it, copy it and use --fleet.
name = "engines"
{only_model}controllers = 0  # These engines are fixed.
stores = {stores}  # They are all on this machine's disk. A state directory keeps the number that it began with.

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
_ONLY_MODEL = "model = {model}\nadapters = {adapters}\ntokenizer = {tokenizer}\n"
_ONE_OF_MODELS = (
    "[[models]]\nname = {model}\nadapters = {adapters}\ntokenizer = {tokenizer}\nprofile = {profile}\n"
)


class _Engine(NamedTuple):
    url: str
    model: str
    adapters: list[str]
    tokenizer: Path
    hands_off: bool
    ranks: int
    other_names: tuple[str, ...]
    takes_images: bool


async def fleet_file_for(
    urls: list[str], tokenizer: Path | None, report: Callable[[str], None], stores: int = 1
) -> str:
    """A fleet file in TOML. The first engine of each model is timed, and should be idle."""
    urls = [_checked(url) for url in urls]
    engines = [await _examine(url, tokenizer, report) for url in urls]
    pod_urls = [each for url, engine in zip(urls, engines, strict=True) for each in _pod_urls(url, engine)]
    if len({(await _server_at(url), rank_in(url) or 0) for url in pod_urls}) < len(pod_urls):
        raise InputError("--engine names one server twice")
    _check_alike(engines)
    hands_off = len(engines) > 1 and all(engine.hands_off for engine in engines)
    urls_of: dict[str, list[str]] = {}
    for url, engine in zip(urls, engines, strict=True):
        urls_of.setdefault(engine.model, []).append(url)
    only_model, tables, objectives = "", [], []
    for number, (first_url, *others) in enumerate(urls_of.values()):
        engine = engines[urls.index(first_url)]
        report(f"Timing {engine.model} at {engine.url}. That takes up to a minute.")
        profile = f"model-{number}" if number else "default"
        fits, table = await _time(
            engine, first_url, others[0] if others and hands_off else None, profile, report
        )
        keys = _in_toml(
            model=engine.model, adapters=engine.adapters, tokenizer=str(engine.tokenizer), profile=profile
        )
        inputs = 'inputs = ["text", "image"]\n' * engine.takes_images
        if len(urls_of) == 1:
            only_model = _ONLY_MODEL.format(**keys) + inputs
        tables.append(("" if only_model else _ONE_OF_MODELS.format(**keys) + inputs + "\n") + table + "\n")
        objectives.append(_objectives_for(fits))
    slowest = max(objectives, key=itemgetter("tpot_ms"))
    facts = _in_toml(stores=stores, pods=len(pod_urls), engines=pod_urls, hands_off=hands_off, **slowest)
    return _FLEET.format(only_model=only_model, **facts) + "\n".join(tables) + _aliases_of(engines)


def _aliases_of(engines: list[_Engine]) -> str:
    """A client may ask for any `--served-model-name`. A name that several models have is shared among them."""
    taken = {name for engine in engines for name in (engine.model, *engine.adapters)}
    aliases: dict[str, dict[str, int]] = {}
    for engine in engines:
        for name in [name for name in engine.other_names if name not in taken]:
            weights = aliases.setdefault(name, {})
            weights[engine.model] = weights.get(engine.model, 0) + engine.ranks
    return "".join(
        f"\n[aliases.{_toml_of(name)}]\n"
        + "".join(f"{_toml_of(model)} = {weight}\n" for model, weight in weights.items())
        for name, weights in aliases.items()
    )


def _toml_of(value: object) -> str:
    return msgspec.json.encode(value).decode()


def _in_toml(**values: object) -> dict[str, str]:
    return {name: _toml_of(value) for name, value in values.items()}


async def _time(
    engine: _Engine, url: str, peer: str | None, profile: str, report: Callable[[str], None]
) -> tuple[dict[str, Fit], str]:
    """Returns the engine's timings, and its profile in TOML. `url` has the settings that `engine.url` lacks."""
    key = os.environ.get(backend_for(url).client_class.key_variable)
    points = await measure(
        url,
        key,
        engine.model,
        _MAX_CONTEXT_TOKENS,
        _MAX_BATCH,
        lambda line: report(f"  {line}"),
        within_s=_TIMING_S,
    )
    quick = [int(each.new_tokens) for each in points.prefill if each.latency_ms < _QUICK_PREFILL_MS]
    settings = await describe(url, peer, key, max([*quick, 2 * BLOCK_TOKENS]), None, None, _DESCRIBING_S)
    fits = fit_roughly_if_need_be(points)
    return fits, as_toml(profile, fits, settings)


def _checked(url: str) -> str:
    if not url.startswith(("http://", "https://")):
        raise InputError(f"--engine must start with http:// or https://, not {url}")
    check_settings(url)
    return without_v1(url)


def _pod_urls(url: str, engine: _Engine) -> list[str]:
    """Each data-parallel rank gets a pod, unless the URL names one."""
    if engine.ranks == 1 or rank_in(url) is not None:
        return [url]
    return [with_setting(url, "rank", rank) for rank in range(engine.ranks)]


async def _examine(url: str, tokenizer: Path | None, report: Callable[[str], None]) -> _Engine:
    async with aclosing(client_for(url)) as client:
        try:
            await client.check()
            hands_off = await client.probe(ask_for_handoff=True)
            if not weights_are_fixed(url) and (
                why := await client.why_mutable(with_adapters=bool(client.adapters))
            ):
                raise EngineError(why)
            if not (stats := await client.stats()).capacity_tokens:
                raise EngineError("it does not report the size of its KV cache, as vLLM does in /metrics")
            report(f"Checking the tokenizer of {client.url}.")
            # The path is not resolved: in Hugging Face's cache it is a symlink, away from the files that belong
            # with it.
            tokenizer = (tokenizer or _find_tokenizer(model_dir_in(url) or client.model_source)).absolute()
            await _check_tokenizer(client, tokenizer)
            takes_images = await client.takes_images()
            await client.learn_hits(stats)
            if client.hides_hits:
                report(f"Warning: {HIDDEN_HITS}: {client.url}")
            await client.wave("cut off")
        except EngineError as error:
            hint = (
                f". Set ${client.key_variable} to its key" if error.status == HTTPStatus.UNAUTHORIZED else ""
            )
            raise InputError(f"--engine {url}: {error}{hint}") from None
    return _Engine(
        client.url,
        client.model,
        list(client.adapters),
        tokenizer,
        hands_off,
        stats.ranks,
        client.other_names,
        takes_images,
    )


async def _server_at(url: str) -> float | str:
    """Is the same for every address of one server, once that has been waved to."""
    async with aclosing(client_for(url)) as client:
        with suppress(EngineError):
            return await client.waves("cut off") or client.url
        return client.url


def _check_alike(engines: list[_Engine]) -> None:
    first_of: dict[str, _Engine] = {}
    for engine in engines:
        first = first_of.setdefault(engine.model, engine)
        ours, theirs = ([each.model, *sorted(each.adapters)] for each in (first, engine))
        if ours != theirs:
            served = f"{first.url} serves {', '.join(ours)}, and {engine.url} {', '.join(theirs)}"
            raise InputError(f"the engines of one model need the same adapters, but {served}")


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


async def _check_tokenizer(engine: EngineClient, path: Path) -> None:
    """Schedulers detokenise the replies, so with another model's tokenizer every one would be nonsense."""
    tokenizer = load_tokenizer(str(path))
    tokens = Random(0).choices(tokenizer.alphabet.tolist(), k=_CHECKED_TOKENS)
    is_same = (await engine.detokenize(tokens)).split() == tokenizer.decode(tokens).split()
    if not is_same or (tokenizer.decodes_exactly and not await _spells_all_alike(engine, tokenizer)):
        raise InputError(f"{path} is not the tokenizer of {engine.url}. Name the right one with --tokenizer")


async def _spells_all_alike(engine: EngineClient, tokenizer: Tokenizer) -> bool:
    """A fine-tuned model often differs from its base in only a few added tokens."""
    size, detokenizer = tokenizer.vocabulary_size, tokenizer.detokenizer
    whole = [token for token in range(size) if token not in detokenizer.fragments]
    for start in range(0, len(whole), _TOKENS_AT_ONCE):
        tokens = whole[start : start + _TOKENS_AT_ONCE]
        ours = tokenizer.decode(tokens), detokenizer.text(tokens)  # With special tokens, and without.
        if _TIDIED.sub("", await engine.detokenize(tokens)) not in [_TIDIED.sub("", text) for text in ours]:
            return False
    with suppress(EngineError):  # Some tokenizers refuse an id that they lack.
        if await engine.detokenize(list(range(size, size + _TOKENS_AT_ONCE))):
            return False
    added = [token for token in tokenizer.added_tokens if token not in detokenizer.fragments]
    for start in range(0, len(added), _MAX_BATCH):
        checks = [_hides_alike(engine, tokenizer, token) for token in added[start : start + _MAX_BATCH]]
        if not all(await asyncio.gather(*checks)):
            return False
    return True


async def _hides_alike(engine: EngineClient, tokenizer: Tokenizer, token: int) -> bool:
    """Only a reply shows whether a token is special, and so has no text."""
    return await engine.shows_text_of(token) in (None, bool(tokenizer.detokenizer.text([token])))


def _objectives_for(fits: dict[str, Fit]) -> dict[str, int]:
    """The defaults, unless this engine is too slow for them to leave room for a batch."""
    usual, decode = Objectives(), fits["decode"].coefficients
    step_ms = decode["decode_d_ms"] + _MAX_BATCH * (decode["decode_e_ms"] + 1000 * decode["decode_f_ms"])
    tpot_ms = math.ceil(max(usual.tpot_ms, step_ms, 2 * decode["decode_d_ms"]))
    return {"tpot_ms": tpot_ms, "ttft_base_ms": math.ceil(usual.ttft_base_ms + 3 * (tpot_ms - usual.tpot_ms))}
