"""Promises that ordinary traffic does not touch, tried once on a calm cluster. Each gives its complaint, if any."""

import asyncio
import json
import subprocess
from collections.abc import Awaitable, Callable
from itertools import chain
from time import monotonic

from tools.audit import client, outcomes
from tools.audit.causes import PULSE_GAP_S, starved_s
from tools.audit.record import Bookmark, Exchange, Json
from tools.audit.site import COMMAND
from tools.audit.streams import EXCUSED
from tools.audit.traffic import Traffic
from tools.audit.watch import leftovers

PATH = "/v1/completions"
BLOCK_TOKENS = 128
# Of a reply whose end is to be lost. It must complete before the last 4.5 s, when the auditor bears no stall.
LOST_ENDING_DEADLINE_S = 12


def long_reply(traffic: Traffic) -> Exchange:
    body = traffic.options("quitting") | {"prompt": [1, 2, 3], "max_tokens": 5000}
    exchange = Exchange("quitting", PATH, body, 3, traffic.oracle.reply([1, 2, 3], body), 600)
    traffic.record.probed.append(exchange)
    return exchange


async def alphabet(traffic: Traffic) -> str | None:
    """`reference --alphabet` lists the vocabulary's plain words, and they tokenise back to themselves."""
    site, oracle = traffic.site, traffic.oracle
    printed = await asyncio.to_thread(subprocess.check_output, [COMMAND, "reference", "--alphabet"])
    if not site.listing["fleet"]["tokenizer"] and json.loads(printed) != oracle.alphabet:
        return "it printed another list"
    url = traffic.pick(set())["url"] + "/tokenize"
    status, text = await site.fetch(url, {"prompt": oracle.spell(oracle.alphabet)}, within_s=30)
    return None if status == 200 and json.loads(text)["tokens"] == oracle.alphabet else "/tokenize differs"


async def bad_input(traffic: Traffic) -> str | None:
    """Bad input gets a 4xx in OpenAI's shape, naming the field."""
    site, url = traffic.site, traffic.pick(set())["url"] + PATH
    good = {"model": site.listing["fleet"]["model"], "prompt": "Hello", "max_tokens": 1, "stream": True}
    fields: list[Json] = [
        *({"max_tokens": value} for value in (0, -1, "x", 1.5, 128_000)),
        *({"prompt": value} for value in ([], [-1], [2**40], 7, None, [5] * 128_001)),
        *({"stop": value} for value in (["x"] * 17, "x" * 257, 3)),
        *(
            {name: "x"}
            for name in ("model", "stream", "n", "ignore_eos", "sim_output_tokens", "service_tier")
        ),
    ]
    headers = [*({"X-Deadline-Ms": value} for value in ("0", "-5", "soon", "nan")), {"Last-Event-ID": "x"}]
    for field, header in [*((field, {}) for field in fields), *(({}, header) for header in headers)]:
        status, text = await site.fetch(url, good | field, site.key | header)
        name = next(iter(field or header))
        if status not in (400, 404) or not str(json.loads(text)["error"]["param"]).startswith(name):
            return f"a bad {name} got {status}: {text}"
    return None


async def overflows(traffic: Traffic) -> str | None:
    """Each dialect refuses a prompt beyond the window in the words that clients know, even if it is one word."""
    site, url = traffic.site, traffic.pick(set())["url"]
    for text in (" the" * 130_000, "ACGTTGCAGTC" * 300_000):
        chat = {"messages": [{"role": "user", "content": text}], "max_tokens": 1}
        bodies = {"/v1/chat/completions": chat, "/v1/messages": chat, "/v1/responses": {"input": text}}
        for path, body in bodies.items():
            status, said = await site.fetch(url + path, body, site.key, within_s=30)
            if status != 400 or "prompt is too long" not in said or "context_length_exceeded" not in said:
                return f"{path} answered {status}: {said}"
    return None


async def documents(traffic: Traffic) -> str | None:
    """A message's document counts as its text, and citations are refused, since no reply would have them."""
    site, url = traffic.site, traffic.pick(set())["url"] + "/v1/messages/count_tokens"
    block = {"type": "document", "source": {"type": "text", "media_type": "text/plain", "data": " the" * 500}}
    for cites in (False, True):
        message = {"role": "user", "content": [block | {"citations": {"enabled": cites}}]}
        status, said = await site.fetch(url, {"messages": [message]}, site.key)
        if not (status == 400 if cites else status == 200 and json.loads(said)["input_tokens"] > 500):
            return f"with citations {'on' if cites else 'off'}, it answered {status}: {said}"
    return None


async def locks(traffic: Traffic) -> str | None:
    """The API needs a key, and faults need the operator's."""
    site, url = traffic.site, traffic.pick(set())["url"]
    event = site.listing["world"] + "/admin/event", {"event": "evict", "fraction": 0.01}
    doors = [(url + PATH, {"prompt": "x"}), (url + "/v1/models", None), (url + "/v1/requests/x", None), event]
    tries = [(*door, key) for door in doors for key in ({}, {"Authorization": "Bearer wrong"})]
    for door, body, key in [*tries, (*event, site.key)]:
        if (status := (await site.fetch(door, body, key))[0]) not in (401, 403):
            return f"{door} answered {status}"
    return None


async def forged_ids(traffic: Traffic) -> str | None:
    """An event id that was altered, or is used for another prompt, is refused."""
    site, exchange = traffic.site, long_reply(traffic)
    real = client.bookmarks(await client.attempt(site, exchange, traffic.pick(set()), None, 3))[-1].id
    forged = [real[:at] + ("1" if real[at] != "1" else "2") + real[at + 1 :] for at in range(len(real))]
    for event_id, prompt in [*((event_id, [1, 2, 3]) for event_id in forged), (real, [1, 2, 4])]:
        exchange.body["prompt"] = prompt
        made = await client.attempt(site, exchange, traffic.pick(set()), Bookmark(event_id, 0, 0), 2)
        if made.status == 200 and not made.error:
            return f"{event_id} was taken for {real}, with prompt {prompt}"
    return None


async def disconnects(traffic: Traffic) -> str | None:
    """Hanging up frees the request's work and memory, long before its reply would have ended."""
    site, schedulers = traffic.site, traffic.site.nodes("scheduler") * 3
    await asyncio.gather(*(client.attempt(site, long_reply(traffic), node, None, 3) for node in schedulers))
    return await leftovers(site, within_s=5)


async def look_up_verdict(traffic: Traffic, exchange: Exchange) -> None:
    """One look-up must do. It is repeated only for as long as the machine kept a scheduler from running."""
    await traffic.look_up(exchange)
    record, during = traffic.record, (exchange.attempts[0].closed_s, monotonic())
    until_s = monotonic() + max((starved_s(record, name, *during) for name in record.starved), default=0)
    while not exchange.lookups[-1].final and monotonic() < until_s:
        await asyncio.sleep(min(until_s - monotonic(), 1))
        await traffic.look_up(exchange)


async def lost_endings(traffic: Traffic) -> str | None:
    """A client that loses a reply's end can fetch it until just before the deadline, and the ledger agrees."""

    async def resume_with(left_s: float) -> list[str]:
        body = traffic.options("quitting") | {"prompt": [1, 2, 3], "max_tokens": 30}
        reply = traffic.oracle.reply([1, 2, 3], body)
        exchange = Exchange("steady", PATH, body, 3, reply, LOST_ENDING_DEADLINE_S)
        traffic.record.probed.append(exchange)
        first = await client.attempt(traffic.site, exchange, traffic.pick(set()), None, None)
        if not first.completed:
            return [f"a short reply did not complete: {first.status}, {first.error}"]
        # No scheduler can tell bytes that were lost from bytes that were thrown away.
        del first.chunks[2:]
        first.done, first.finish_reason, first.closed = False, None, "broken"
        await asyncio.sleep(exchange.deadline_s - left_s - monotonic())
        await client.attempt(traffic.site, exchange, traffic.pick(set()), client.bookmarks(first)[-1], None)
        await look_up_verdict(traffic, exchange)
        if not (exchange.ending and exchange.lookups[-1].final):
            return [f"a resume with {left_s} s left got no ending, or no final outcome"]
        await asyncio.sleep(PULSE_GAP_S)  # For the watcher to say whether the machine held anything up.
        lines = outcomes.is_true(traffic.record, exchange)
        return [f"with {left_s} s left: {line}" for line in lines if not line.startswith(EXCUSED)]

    complaints = await asyncio.gather(*map(resume_with, (11.0, 2.0, 1.2, 1.0, 0.5, -0.2)))
    return next(chain(*complaints), None)


async def repeated_prompts(traffic: Traffic) -> str | None:
    """A prompt that is sent again soon returns to its pod, and each time that it does, all its blocks are hits."""

    async def repeat(prompt: list[int]) -> str | None:
        body, scheduler = (
            traffic.options("quitting") | {"prompt": prompt, "max_tokens": 2},
            traffic.pick(set()),
        )
        whole_blocks, pods, returns = len(prompt) - len(prompt) % BLOCK_TOKENS, set(), 0
        for _ in range(30):
            exchange = Exchange("plain", PATH, body, len(prompt), traffic.oracle.reply(prompt, body), 60)
            traffic.record.probed.append(exchange)
            made = await client.attempt(traffic.site, exchange, scheduler, None, None)
            if not made.completed:
                continue
            await traffic.look_up(exchange)
            outcome, hit = exchange.lookups[-1].body, outcomes.cache_hit(made.usage)
            if not outcome.get("plan") or outcome["earlier_plans"]:
                continue  # It is not known which pod's hit it reports.
            if (pod := outcome["prefill_pod"]) in pods and hit != whole_blocks:
                return f"{pod} had computed all {len(prompt)} tokens before, and its hit was {hit}"
            returns += pod in pods
            pods.add(pod)
            if returns == 2:
                return None
        return f"{len(prompt)} tokens were sent 30 times, and returned to a pod {returns} times"

    prompts = (traffic.rng.choices(traffic.oracle.alphabet, k=tokens) for tokens in (129, 1000, 5000))
    return next(filter(None, await asyncio.gather(*map(repeat, prompts))), None)


PROBES: tuple[Callable[[Traffic], Awaitable[str | None]], ...] = (
    alphabet,
    bad_input,
    overflows,
    documents,
    locks,
    forged_ids,
    disconnects,
    lost_endings,
    repeated_prompts,
)
