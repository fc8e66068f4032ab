"""One chat reply through the resuming client, for the page's chat box and for `lanternfall chat`."""

import time
from collections.abc import AsyncGenerator
from typing import Annotated, Any, Literal

import aiohttp
import httpx2
import openai
from msgspec import Meta, Struct, to_builtins

from lanternfall.client import AsyncResumingTransport
from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS
from lanternfall.config.fleet_errors import InputError
from lanternfall.dashboard.poller import Poller
from lanternfall.protocol import reference


class Said(Struct, frozen=True):
    role: Literal["user", "assistant"]
    content: str


class ChatRequest(Struct, frozen=True):
    messages: list[Said]
    region: str | None = None  # Where the user is.
    max_tokens: Annotated[int, Meta(ge=1, le=MAX_CONTEXT_TOKENS)] = 256
    ignore_eos: bool = False


class Began(Struct, frozen=True, tag="began"):
    id: str


class Text(Struct, frozen=True, tag="text"):
    text: str


class Ended(Struct, frozen=True, tag="ended"):
    tokens: int
    first_token_s: float
    longest_gap_s: float
    exact: bool | None  # Equal to what one simulated machine with no faults would say, if that was checked.


class Failed(Struct, frozen=True, tag="failed"):
    error: str


async def converse(
    poller: Poller, ask: ChatRequest, alphabet: reference.Tokens | None = None
) -> AsyncGenerator[Began | Text | Ended | Failed, None]:
    """With an `alphabet`, the reply is checked against the reference."""
    manifest = poller.manifest
    if ask.region not in (None, *manifest.fleet.region_named):
        raise InputError(f"the region must be one of {', '.join(manifest.fleet.region_named)}")
    urls = [node.url for node in poller.schedulers(ask.region)]
    if not urls:
        yield Failed("no scheduler is running")
        return
    inner = httpx2.AsyncHTTPTransport(verify=manifest.tls.dialling if manifest.tls else False)
    http = httpx2.AsyncClient(transport=AsyncResumingTransport(urls, inner=inner), trust_env=False)
    tokens: list[int] = []
    waits_s, last_s = [], time.monotonic()
    try:
        async with openai.AsyncOpenAI(
            base_url=f"{urls[0]}/v1", api_key=manifest.api_key, http_client=http
        ) as api:
            stream: openai.AsyncStream[Any] = await api.chat.completions.create(
                model=manifest.fleet.model,
                messages=to_builtins(ask.messages),
                max_tokens=ask.max_tokens,
                stream=True,
                extra_body={"return_token_ids": True, "ignore_eos": ask.ignore_eos},
            )
            yield Began(stream.response.headers["X-Request-Id"])
            async for chunk in stream:
                if chunk.choices and (ids := getattr(chunk.choices[0], "token_ids", None)):
                    tokens += ids
                    waits_s.append(time.monotonic() - last_s)
                    last_s += waits_s[-1]
                    yield Text(chunk.choices[0].delta.content or "")
    except (openai.OpenAIError, httpx2.TransportError) as error:
        body = getattr(error, "body", None)
        yield Failed(body.get("message", str(error)) if isinstance(body, dict) else str(error) or repr(error))
        return
    exact = None
    if alphabet is not None and (prompt := await _prompt_of(poller, ask)):
        exact = tokens == reference.reply(prompt, alphabet, ask.max_tokens, ignore_eos=ask.ignore_eos)[0]
    yield Ended(len(tokens), sum(waits_s[:1]), max(waits_s[1:], default=0.0), exact)


async def _prompt_of(poller: Poller, ask: ChatRequest) -> list[int] | None:
    url, body = f"{poller.schedulers()[0].url}/tokenize", {"messages": to_builtins(ask.messages)}
    # Keeps its words in its own cache domain.
    headers = {"Authorization": f"Bearer {poller.manifest.api_key}"}
    try:
        async with poller.session.post(url, json=body, headers=headers, raise_for_status=True) as response:
            return list((await response.json())["tokens"])
    except (aiohttp.ClientError, OSError):
        return None
