"""Measures running vLLM servers from outside, and writes a fleet file for them.

A router's predictions are only as good as its cost model, so the model comes from the engines that it will drive.
They are asked for all that they can report, and engines that could not stand in for one another are refused.
"""

import asyncio
import json
import math
import os
import re
import statistics
import time
from collections.abc import AsyncIterator, Callable, Sized
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from http import HTTPStatus
from operator import itemgetter
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

import aiohttp
import msgspec
from msgspec import Struct

from lanternfall.api.prompt.tokenizer import Tokenizer, load_tokenizer
from lanternfall.calibration.fit import (
    FOLDS,
    DecodePoint,
    Fit,
    Points,
    PrefillPoint,
    as_toml,
    describe,
    fit_phases,
)
from lanternfall.config.engines import endpoints_in, weights_are_fixed
from lanternfall.config.errors import InputError
from lanternfall.config.objectives import Objectives
from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.vllm.client import KEY_VARIABLE, VllmClient

_TOKEN_IDS = range(100, 1000)  # Ordinary tokens, in any vocabulary.
# New tokens, and the cached prefix before them, in 32nds of the longest context.
_PREFILL_SIZES = ((1, 0), (2, 0), (4, 0), (8, 0), (16, 0), (31, 0), (2, 8), (8, 8), (2, 24), (7, 24))
_REPEATS = 3
_TIMED_CONTEXTS = 10  # About how much prefill those sizes take in all, in longest contexts.
_MIN_CONTEXT_TOKENS = 1024
_TIMED_STEPS = 32
_MAX_REPLY_TOKENS = 2048
_SILENCE_S = 300.0  # An engine on a CPU can take minutes over a long prompt.


class _Full(InputError):
    """The engine will take no more at once."""


@dataclass
class _Stream:
    prompt: list[int]
    deliveries: list[tuple[float, int]] = field(default_factory=list)  # When, and how many tokens by then.

    def since(self, start_s: float) -> tuple[float, int, int]:
        """The seconds and tokens between the first and last deliveries since then, and the mean context."""
        later = [delivery for delivery in self.deliveries if delivery[0] >= start_s] or [(0.0, 0)]
        (first_s, first), (last_s, last) = later[0], later[-1]
        return last_s - first_s, last - first, len(self.prompt) + (first + last) // 2


class ProbedEngine:
    """Times a running engine from outside, through `/v1/completions`. It should be one lane, and otherwise idle.

    Prompts are random token ids, so that their length is exact and no cache has seen them. What a client sees
    includes HTTP and the network, which end up in the prefill's constant term.
    """

    def __init__(
        self, session: aiohttp.ClientSession, url: str, model: str, temperature: float | None
    ) -> None:
        self._session, self._url, self._rng = session, url, Random()
        self._settings = {"model": model} | ({} if temperature is None else {"temperature": temperature})

    async def time_prefill(self, new_tokens: int, prefix_tokens: int = 0) -> PrefillPoint | None:
        """The median of a few. With a prefix, `None` unless the engine says how much of it was cached."""
        prefix, timings = self._fresh(prefix_tokens), []
        if prefix:
            await self._first_token(prefix)
        for _ in range(_REPEATS):
            latency_ms, cached = await self._first_token(prefix + self._fresh(new_tokens))
            if prefix and cached is None:
                return None
            new = max(prefix_tokens + new_tokens - (cached or 0), 1)
            timings.append(
                PrefillPoint(new_tokens=new, cached_tokens=cached or 0, latency_ms=round(latency_ms, 3))
            )
        return sorted(timings, key=lambda timing: timing.latency_ms)[_REPEATS // 2]

    async def time_decode(self, batch: int, prompt_tokens: int, max_tokens: int) -> DecodePoint | None:
        """Times the steps in which every stream decodes. `None` if the engine would not run them all at once."""
        streams = [_Stream(self._fresh(prompt_tokens)) for _ in range(batch)]

        async def follow(stream: _Stream) -> None:
            tokens, options = 0, {"max_tokens": max_tokens, "ignore_eos": True, "return_token_ids": True}
            async for chunk in self._chunks(stream.prompt, options):
                if many := _tokens_in(chunk):
                    tokens += many
                    stream.deliveries.append((time.monotonic(), tokens))

        def timed() -> list[tuple[float, int, int]]:
            if not all(stream.deliveries for stream in streams):
                return []
            all_decoding_s = max(stream.deliveries[0][0] for stream in streams)
            spans = [stream.since(all_decoding_s) for stream in streams]
            return spans if all(tokens >= _TIMED_STEPS for _, tokens, _ in spans) else []

        tasks: list[asyncio.Task[None]] = []
        try:
            ended: set[asyncio.Task[None]] = set()
            while not (spans := timed()) and not ended:
                # One after another, since an engine with admission control would refuse a burst.
                if len(tasks) < batch and all(stream.deliveries for stream in streams[: len(tasks)]):
                    tasks.append(asyncio.create_task(follow(streams[len(tasks)])))
                ended, _ = await asyncio.wait(tasks, timeout=0.02, return_when=asyncio.FIRST_COMPLETED)
            for task in ended:
                task.result()
        except _Full:
            return None
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        if not spans:
            return None
        step_ms = statistics.median(1000 * seconds / tokens for seconds, tokens, _ in spans)
        return DecodePoint(
            batch=batch, context_tokens=sum(span[2] for span in spans), step_ms=round(step_ms, 4)
        )

    def _fresh(self, tokens: int) -> list[int]:
        return self._rng.choices(_TOKEN_IDS, k=tokens)

    async def _first_token(self, prompt: list[int]) -> tuple[float, int | None]:
        started_s, first_s, cached = time.monotonic(), None, None
        async for chunk in self._chunks(prompt, {"max_tokens": 1, "stream_options": {"include_usage": True}}):
            if first_s is None and _tokens_in(chunk):
                first_s = time.monotonic()
            cached = ((chunk.get("usage") or {}).get("prompt_tokens_details") or {}).get(
                "cached_tokens", cached
            )
        return 1000 * ((first_s or time.monotonic()) - started_s), cached

    async def _chunks(self, prompt: list[int], options: dict[str, Any]) -> AsyncIterator[dict[str, Any]]:
        body = {**self._settings, "prompt": prompt, "stream": True, **options}
        async with self._session.post(f"{self._url}/completions", json=body) as response:
            async for line in response.content:
                if line.startswith(b"data:") and b"[DONE]" not in line[:12]:
                    chunk = json.loads(line[5:])
                    if "error" in chunk:
                        raise InputError(f"the engine failed: {chunk['error']}")
                    yield chunk


async def measure(
    url: str,
    key: str | None,
    model: str | None,
    max_context: int,
    max_batch: int,
    report: Callable[[str], None],
    temperature: float | None = None,
    within_s: float = math.inf,
) -> Points:
    """Times an engine. One that is too slow to finish `within_s` gets shorter prompts, and fewer of them."""
    base = url.partition("?")[0].rstrip("/").removesuffix("/v1") + "/v1"
    try:
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0),
            headers={"Authorization": f"Bearer {key}"} if key else {},
            timeout=aiohttp.ClientTimeout(sock_connect=10, sock_read=_SILENCE_S),
            raise_for_status=_check,
            read_bufsize=2**22,  # A first chunk may repeat the whole prompt.
        ) as session:
            async with session.get(f"{base}/models") as response:
                listed = (await response.json())["data"]
            card = next((card for card in listed if card["id"] == model), listed[0])
            engine = ProbedEngine(session, base, model or card["id"], temperature)
            context = min(max_context, card.get("max_model_len") or max_context)
            return await _time_everything(engine, context, max_batch, report, within_s)
    except (aiohttp.ClientError, OSError) as error:
        raise InputError(f"--engine {url}: {error}") from None
    except (LookupError, TypeError, ValueError) as error:
        raise InputError(f"--engine {url} does not answer as OpenAI's API does: {error!r}") from None


async def _time_everything(
    engine: ProbedEngine, context: int, max_batch: int, report: Callable[[str], None], within_s: float
) -> Points:
    def is_done(timings: Sized, share: float) -> bool:
        return len(timings) >= FOLDS and time.monotonic() > started_s + share * within_s

    points, started_s = Points(), time.monotonic()
    if warm := await engine.time_prefill(context // 16):  # The first requests pay for warming up.
        token_s = max(warm.latency_ms, 1e-3) / 1000 / warm.new_tokens
        affordable = within_s / 2 / (_TIMED_CONTEXTS * token_s)
        context = int(min(context, max(affordable, _MIN_CONTEXT_TOKENS)))
    for new, prefix in _PREFILL_SIZES:
        if is_done(points.prefill, 0.5):
            break
        if prefill := await engine.time_prefill(context * new // 32, context * prefix // 32):
            points.prefill.append(prefill)
            report(f"{prefill.new_tokens} new tokens on {prefill.cached_tokens}: {prefill.latency_ms:.1f} ms")
    for batch in sorted({1, max_batch // 4 or 1, max_batch // 2, max_batch}):
        for prompt in (context // 32, context // 8, context // 2):
            if is_done(points.decode, 1.0):
                return points
            if decode := await engine.time_decode(batch, prompt, min(context // 2, _MAX_REPLY_TOKENS)):
                points.decode.append(decode)
                report(f"{batch} streams on {decode.context_tokens} tokens: {decode.step_ms:.2f} ms a step")
    return points


async def _check(response: aiohttp.ClientResponse) -> None:
    if response.status != 200:
        said = " ".join((await response.text(errors="replace")).split())[:300]
        raise (_Full if response.status == 429 else InputError)(
            f"{response.url} answered {response.status}: {said}"
        )


def _tokens_in(chunk: dict[str, Any]) -> int:
    """An engine that does not list ids is taken to send one token a chunk."""
    choice = (chunk.get("choices") or [{}])[0]
    return len(choice.get("token_ids") or ()) or bool(choice.get("text"))


# Less than `calibrate` times by default, since somebody is waiting for a first reply.
_MAX_CONTEXT_TOKENS, _MAX_BATCH = 4096, 16
_TIMING_S = 45.0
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
    "[[models]]\nname = {model}\nadapters = {adapters}\ntokenizer = {tokenizer}\nprofile = {profile}\n\n"
)


class _Engine(NamedTuple):
    url: str
    model: str
    adapters: list[str]
    tokenizer: Path
    hands_off: bool


class _Said(Struct):
    text: str = ""
    token_ids: list[int] | None = None
    finish_reason: str | None = None


class _Forced(Struct):
    choices: list[_Said]


class _Detokenized(Struct):
    prompt: str


async def fleet_file_for(
    urls: list[str], tokenizer: Path | None, report: Callable[[str], None], stores: int = 1
) -> str:
    """A fleet file in TOML. The first engine of each model is timed, and should be idle."""
    urls = [_without_v1(url) for url in urls]
    engines = [await _examine(url, tokenizer) for url in urls]
    _check_alike(engines)
    hands_off = len(engines) > 1 and all(engine.hands_off for engine in engines)
    urls_of: dict[str, list[str]] = {}
    for url, engine in zip(urls, engines, strict=True):
        urls_of.setdefault(engine.model, []).append(url)
    only_model, tables, objectives = "", [], []
    for number, (first_url, *others) in enumerate(urls_of.values()):
        engine = engines[urls.index(first_url)]
        report(f"Timing {engine.model} at {engine.url}. That takes about a minute.")
        profile = f"model-{number}" if number else "default"
        fits, table = await _time(
            engine, first_url, others[0] if others and hands_off else None, profile, report
        )
        keys = _in_toml(
            model=engine.model, adapters=engine.adapters, tokenizer=str(engine.tokenizer), profile=profile
        )
        if len(urls_of) == 1:
            only_model = _ONLY_MODEL.format(**keys)
        tables.append(("" if only_model else _ONE_OF_MODELS.format(**keys)) + table + "\n")
        objectives.append(_objectives_for(fits))
    slowest = max(objectives, key=itemgetter("tpot_ms"))
    facts = _in_toml(stores=stores, pods=len(urls), engines=urls, hands_off=hands_off, **slowest)
    return _FLEET.format(only_model=only_model, **facts) + "\n".join(tables)


def _in_toml(**values: object) -> dict[str, str]:
    return {name: msgspec.json.encode(value).decode() for name, value in values.items()}


async def _time(
    engine: _Engine, url: str, peer: str | None, profile: str, report: Callable[[str], None]
) -> tuple[dict[str, Fit], str]:
    """Returns the engine's timings, and its profile in TOML. `url` has the settings that `engine.url` lacks."""
    key = os.environ.get(KEY_VARIABLE)
    if not (settings := await describe(url, peer, key, _MAX_CONTEXT_TOKENS, None, None)):
        raise InputError(
            f"--engine {engine.url} does not report the size of its KV cache in /metrics, as vLLM does"
        )
    fits = fit_phases(
        await measure(
            url,
            key,
            engine.model,
            _MAX_CONTEXT_TOKENS,
            _MAX_BATCH,
            lambda line: report(f"  {line}"),
            within_s=_TIMING_S,
        )
    )
    return fits, as_toml(profile, fits, settings)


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
            if not weights_are_fixed(url) and (
                why := await client.why_mutable(with_adapters=bool(client.adapters))
            ):
                raise EngineError(why)
            # The path is not resolved: in Hugging Face's cache it is a symlink, away from the files that belong
            # with it.
            tokenizer = (tokenizer or _find_tokenizer(client.model_source)).absolute()
            await _check_tokenizer(client, tokenizer)
            hands_off = await client.probe(ask_for_handoff=True)
        except EngineError as error:
            hint = f". Set ${KEY_VARIABLE} to its key" if error.status == HTTPStatus.UNAUTHORIZED else ""
            raise InputError(f"--engine {url}: {error}{hint}") from None
    return _Engine(client.url, client.model, list(client.adapters), tokenizer, hands_off)


def _check_alike(engines: list[_Engine]) -> None:
    if len({engine.url for engine in engines}) < len(engines):
        raise InputError("--engine names one server twice")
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


async def _check_tokenizer(engine: VllmClient, path: Path) -> None:
    """Schedulers detokenise the replies, so with another model's tokenizer every one would be nonsense."""
    tokenizer = load_tokenizer(str(path))
    tokens = Random(0).choices(tokenizer.alphabet.tolist(), k=_CHECKED_TOKENS)
    is_same = (await _text_of(engine, tokens)).split() == tokenizer.decode(tokens).split()
    if not is_same or (tokenizer.decodes_exactly and not await _spells_all_alike(engine, tokenizer)):
        raise InputError(f"{path} is not the tokenizer of {engine.url}. Name the right one with --tokenizer")


async def _text_of(engine: VllmClient, tokens: list[int]) -> str:
    return (await engine.post("/detokenize", {"tokens": tokens}, _Detokenized)).prompt


async def _spells_all_alike(engine: VllmClient, tokenizer: Tokenizer) -> bool:
    """A fine-tuned model often differs from its base in only a few added tokens."""
    size, detokenizer = tokenizer.vocabulary_size, tokenizer.detokenizer
    whole = [token for token in range(size) if token not in detokenizer.fragments]
    for start in range(0, len(whole), _TOKENS_AT_ONCE):
        tokens = whole[start : start + _TOKENS_AT_ONCE]
        ours = tokenizer.decode(tokens), detokenizer.text(tokens)  # With special tokens, and without.
        if _TIDIED.sub("", await _text_of(engine, tokens)) not in [_TIDIED.sub("", text) for text in ours]:
            return False
    with suppress(EngineError):  # Some tokenizers refuse an id that they lack.
        if await _text_of(engine, list(range(size, size + _TOKENS_AT_ONCE))):
            return False
    added = [token for token in tokenizer.added_tokens if token not in detokenizer.fragments]
    for start in range(0, len(added), _MAX_BATCH):
        checks = [_hides_alike(engine, tokenizer, token) for token in added[start : start + _MAX_BATCH]]
        if not all(await asyncio.gather(*checks)):
            return False
    return True


async def _hides_alike(engine: VllmClient, tokenizer: Tokenizer, token: int) -> bool:
    """Only a reply shows whether a token is special, and so has no text."""
    body = {"prompt": tokenizer.alphabet[:1].tolist(), "logit_bias": {token: 100}, "max_tokens": 1}
    body |= {"temperature": 0, "ignore_eos": True, "return_token_ids": True}
    with suppress(EngineError):  # The model may have no such token.
        said = (await engine.post("/v1/completions", body, _Forced)).choices[0]
        if said.token_ids == [token] and said.finish_reason == "length":
            return bool(said.text) == bool(tokenizer.detokenizer.text([token]))
    return True


def _objectives_for(fits: dict[str, Fit]) -> dict[str, int]:
    """The defaults, unless this engine is too slow for them to leave room for a batch."""
    usual, decode = Objectives(), fits["decode"].coefficients
    step_ms = decode["decode_d_ms"] + _MAX_BATCH * (decode["decode_e_ms"] + 1000 * decode["decode_f_ms"])
    tpot_ms = math.ceil(max(usual.tpot_ms, step_ms, 2 * decode["decode_d_ms"]))
    return {"tpot_ms": tpot_ms, "ttft_base_ms": math.ceil(usual.ttft_base_ms + 3 * (tpot_ms - usual.tpot_ms))}
