"""Makes one HTTP request of an exchange, and writes down what came back and when. It judges nothing."""

import asyncio
import json
from time import monotonic

import aiohttp

from tools.audit.record import Attempt, Bookmark, Chunk, Exchange, Json
from tools.audit.site import NETWORK_ERRORS, Site

SILENCE_S = 2.5  # A keep-alive is due every second, so by now the scheduler is frozen.
GRACE_S = 0.1  # Beyond `X-Heartbeat-Ms`, as in the shipped client.
PROBE_S = 1.0


def silence_s(exchange: Exchange, promised_s: float) -> float:
    """With time to spare the auditor sits a silence out, to see how long it lasts. Near the deadline it leaves."""
    if exchange.manner in ("plain", "quitting") or exchange.ending:  # It would go nowhere else.
        return SILENCE_S
    spare_s = exchange.deadline_s - monotonic() - 2
    return min(max(spare_s, promised_s + GRACE_S), SILENCE_S)


async def first_to_answer(site: Site, schedulers: list[Json]) -> Json | None:
    """Several may be frozen, and there is no time to try them in turn."""

    async def probe(scheduler: Json) -> Json | None:
        status, _ = await site.fetch(scheduler["url"] + "/live", within_s=PROBE_S)
        return scheduler if status == 200 else None

    probes = [asyncio.create_task(probe(scheduler)) for scheduler in schedulers]
    try:
        for answer in asyncio.as_completed(probes):
            if scheduler := await answer:
                return scheduler
        return None
    finally:
        for task in probes:
            task.cancel()


async def attempt(
    site: Site, exchange: Exchange, scheduler: Json, after: Bookmark | None, leave_after_chunks: int | None
) -> Attempt:
    made = Attempt(scheduler["name"], monotonic(), after)
    exchange.attempts.append(made)
    headers = site.key | {"X-Deadline-Ms": str(round(exchange.allowed_s * 1000))}
    if exchange.asks_for_ids:
        headers["X-Resumable"] = "1"
    if after:
        headers["Last-Event-ID"] = after.id

    def on_leaving() -> None:
        """A busy auditor takes several slow turns to connect, which no scheduler can know of."""
        began_s, made.sent_s = made.sent_s, monotonic()
        made.connecting_s = made.sent_s - began_s

    try:
        # New work may be kept waiting at admission. A resume is answered at once.
        async with asyncio.timeout(silence_s(exchange, 0.4) if after else exchange.allowed_s + 1):
            url = scheduler["url"] + exchange.path
            response = await site.http.post(
                url, json=exchange.body, headers=headers, trace_request_ctx={"on_leaving": on_leaving}
            )
        async with response:
            made.status, made.answered_s = response.status, monotonic()
            made.request_id = response.headers.get("X-Request-Id")
            made.retry_after = response.headers.get("Retry-After")
            if response.content_type == "text/event-stream":
                made.closed = await read_events(response, exchange, made, leave_after_chunks)
            else:
                note(made, None, json.loads(await asyncio.wait_for(response.read(), SILENCE_S)))
                made.done, made.closed = made.status == 200, "cleanly"
    except TimeoutError:
        made.closed = "silent"
    except NETWORK_ERRORS:
        made.closed = "broken"
    made.closed_s = monotonic()
    return made


async def read_events(
    response: aiohttp.ClientResponse, exchange: Exchange, made: Attempt, leave_after_chunks: int | None
) -> str:
    promised_s = float(response.headers.get("X-Heartbeat-Ms", 1000)) / 1000
    event_id, data = None, None
    while leave_after_chunks is None or len(made.chunks) < leave_after_chunks:
        since_s = monotonic()
        try:
            async with asyncio.timeout(silence_s(exchange, promised_s)):
                line = (await response.content.readline()).decode()
        finally:
            if monotonic() - since_s > 1:
                made.silences.append((since_s, monotonic()))
        if not line:
            return "cleanly"
        name, _, value = line.rstrip("\r\n").partition(":")
        if name == "id":
            event_id = value.strip()
        elif name == "data":
            data = value.strip()
        elif not line.strip() and data is not None:  # Only a blank line makes it an event.
            if data == "[DONE]":
                made.done = True
            else:
                note(made, event_id, json.loads(data))
            event_id, data = None, None
    return "left"


def note(made: Attempt, event_id: str | None, payload: Json) -> None:
    made.error = payload.get("error") or made.error
    made.usage = payload.get("usage") or made.usage
    for choice in payload.get("choices", ()):
        text = choice.get("text") or (choice.get("delta") or choice.get("message") or {}).get("content")
        made.chunks.append(Chunk(monotonic(), event_id, choice.get("token_ids") or [], text or ""))
        made.finish_reason = choice.get("finish_reason") or made.finish_reason


def bookmarks(made: Attempt) -> list[Bookmark]:
    tokens, characters = (made.after.tokens, made.after.characters) if made.after else (0, 0)
    found = []
    for chunk in made.chunks:
        tokens, characters = tokens + len(chunk.tokens), characters + len(chunk.text)
        if chunk.id:
            found.append(Bookmark(chunk.id, tokens, characters))
    return found
