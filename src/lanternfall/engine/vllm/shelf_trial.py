"""Finds out whether an engine has a shelf that its pod can use, by sending one block out through it and back."""

import logging
import os
import time
from contextlib import closing
from random import Random
from typing import TYPE_CHECKING, Any

from msgspec import Raw, Struct, field

from lanternfall.engine.remote.client import PROBE_SALT, Trial
from lanternfall.engine.remote.errors import EngineFailed
from lanternfall.engine.remote.leases import Export
from lanternfall.engine.remote.shelf_files import FIELD, IncomingFile, OutgoingFile, ShelfSpec, sweep
from lanternfall.engine.vllm.wire import COMPLETIONS
from lanternfall.protocol.reference import Tokens

if TYPE_CHECKING:
    from lanternfall.engine.vllm.client import VllmClient

log = logging.getLogger(__name__)

_ROUNDING = 0.1  # Of a logprob. In half precision, another batch moves it by less.
_TRIES, _RETRY_S = 3, 30.0


class _Logprobs(Struct):
    token_logprobs: list[float]


class _Choice(Struct):
    logprobs: _Logprobs | None = None


class _Params(Struct):
    shelf: ShelfSpec | None = field(default=None, name=FIELD)


class _Answer(Struct):
    choices: list[_Choice]
    kv_transfer_params: _Params | None = None


async def try_out(client: "VllmClient", alphabet: Tokens, trial: Trial) -> Trial:
    """Returns that trial, with what was seen of the shelf."""
    params = (await _ask(client, [0], PROBE_SALT, {FIELD: {}})).kv_transfer_params
    if not (params and (spec := params.shelf)):
        return trial
    try:
        sweep(spec)
        for number in range(_TRIES):
            prompt = [int(token) for token in Random(number).choices(alphabet, k=spec.block_tokens + 1)]
            if await _comes_back(client, spec, prompt):
                return trial._replace(shelf=spec)
        why = "a block that was loaded from it gives other logprobs"
    except (FileNotFoundError, PermissionError) as error:
        why = f"{error}. The pod must share {spec.folder} with its engine, as the same user"
    except (OSError, ValueError, EngineFailed) as error:
        why = f"{error}. {spec.folder} may be full, and will be tried again"
        trial = trial._replace(expires_s=time.monotonic() + _RETRY_S)
    log.warning("the shelf of %s is not used: %s", client.url, why)
    return trial


async def _comes_back(client: "VllmClient", spec: ShelfSpec, prompt: list[int]) -> bool:
    """The two requests have different salts, so the second can find the block only on the shelf."""
    domain, tokens = PROBE_SALT + os.urandom(8), range(len(prompt))
    with (
        closing(OutgoingFile(spec, domain, tokens, 0)) as sent,
        closing(IncomingFile(spec, domain, tokens, 0)) as got,
    ):
        sent.on_ready = lambda _: None
        async with sent.saving(len(prompt), is_layered=False) as order:
            computed = await _ask(client, prompt, domain + b"a", Raw(order))
        await sent.finish(Export(b"", len(prompt), b"", None))
        export = got.add(0, sent.read(0, sent.size_bytes))
        assert export
        loaded = await _ask(client, prompt, domain + b"b", Raw(export.transfer_params))
    one, other = (each.choices[0].logprobs for each in (computed, loaded))
    return bool(one and other and abs(one.token_logprobs[0] - other.token_logprobs[0]) < _ROUNDING)


async def _ask(client: "VllmClient", prompt: list[int], salt: bytes, params: object) -> _Answer:
    body: dict[str, Any] = {"prompt": prompt, "cache_salt": salt.hex(), "kv_transfer_params": params}
    return await client.post(COMPLETIONS, body | {"max_tokens": 1, "temperature": 0, "logprobs": 0}, _Answer)
