"""What callers may try on real engines, for `doors --engine URL --engine URL`."""

import asyncio
from collections.abc import AsyncIterator, Awaitable
from random import Random
from time import monotonic

from tools.audit.record import Json
from tools.audit.site import Site

CHAT, COMPLETION = "/v1/chat/completions", "/v1/completions"
PROMPT_S = 5  # For a one-token chat beside an attack.


def call(site: Site, path: str, body: Json, has_key: bool = True) -> Awaitable[tuple[int | None, str]]:
    return site.fetch(site.nodes("scheduler")[0]["url"] + path, body, site.key if has_key else {}, 150)


def chat(content: object, **more: object) -> Json:
    return {"messages": [{"role": "user", "content": content}], "max_tokens": 1, **more}


async def chats_beside(site: Site, attack: Awaitable[object]) -> AsyncIterator[str]:
    """Until ten seconds after it has been answered, since its work may outlast that."""
    attacking, until_s = asyncio.ensure_future(attack), monotonic() + 10
    while (sent_s := monotonic()) < until_s or not attacking.done():
        until_s = until_s if attacking.done() else sent_s + 10
        status, _ = await call(site, CHAT, chat("Hello"))
        if status != 200 or monotonic() - sent_s > PROMPT_S:
            yield f"a chat beside it got {status} after {monotonic() - sent_s:.1f} s"
        await asyncio.sleep(0.5)


async def nothing_is_fetched(site: Site) -> AsyncIterator[str]:
    """No field makes an engine fetch a URL. Only an engine that takes images could show all of this."""
    callers = []

    def note(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        callers.append(writer)
        writer.close()

    async with await asyncio.start_server(note, "127.0.0.1", 0) as bait:
        url = f"http://127.0.0.1:{bait.sockets[0].getsockname()[1]}/bait"
        part = {"type": "text", "text": "Hello", "uuid": "1"}
        bodies = [chat([part | {f"{kind}_url": {"url": url}}]) for kind in ("image", "audio", "video")]
        schema = {"type": "json_schema", "json_schema": {"name": "a", "schema": {"$ref": url}}}
        plain = await call(site, "/tokenize", chat([{"type": "text", "text": "Hello"}]))
        for body in bodies:
            if (answer := await call(site, "/tokenize", body, has_key=False)) != plain:
                yield f"a text part with a URL was not taken for its text: {answer}"
        for body in (*bodies, chat("Hello", response_format=schema), chat("Hello", unheard_of=url)):
            await call(site, CHAT, body)
    if callers:
        yield f"the URL was fetched {len(callers)} times"


async def strangers_stall_no_renderer(site: Site) -> AsyncIterator[str]:
    """Megabytes of text, sent with no key, delay no chat."""
    async for line in chats_beside(
        site, call(site, "/tokenize", {"prompt": "z9" * 2_000_000}, has_key=False)
    ):
        yield line


async def schemas_stall_no_pod(site: Site) -> AsyncIterator[str]:
    """A schema that is slow to compile delays no chat."""
    rng = Random()  # An engine remembers what it has compiled.
    patterns = (f"^[0-9a-z{chr(rng.randrange(0x3400, 0x4D00))} ]{{2,64}}$" for _ in range(70))
    schema = {"type": "object", "properties": {p: {"type": "string", "pattern": p} for p in patterns}}
    body = chat("Hello", stream=True, structured_outputs={"json": schema})
    async for line in chats_beside(site, attack := asyncio.ensure_future(call(site, CHAT, body))):
        yield line
    if attack.result()[0] != 200:
        yield f"the schema was refused, so nothing was shown: {attack.result()}"


async def choices_kill_no_engine(site: Site) -> AsyncIterator[str]:
    """A burst of requests with many choices each is served or refused, and the engines live on."""
    prompts = (Random(number).choices(range(100, 20_000), k=127) for number in range(64))
    calls = (call(site, COMPLETION, {"prompt": prompt, "n": 16, "max_tokens": 1}) for prompt in prompts)
    statuses = {status for status, _ in await asyncio.gather(*calls)}
    if statuses - {429} != {200}:
        yield f"they got {statuses}"
    async for line in chats_beside(site, asyncio.sleep(0)):
        yield line


CHECKS = nothing_is_fetched, strangers_stall_no_renderer, schemas_stall_no_pod, choices_kill_no_engine
