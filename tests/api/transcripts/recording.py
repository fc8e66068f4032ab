"""Turns a story into text: each connection's request and response, and then the facts that the store holds.

It sees the product only through sockets and the log of records, so it outlasts a rebuild of all that lies between.
What depends on time or chance is masked: clocks, signatures and keep-alives are left out, and ids get a letter in
the order of their appearance. Tokens come more slowly than frames, so their grouping into events is fixed too.
"""

import asyncio
import json
import re
from collections.abc import Callable
from difflib import unified_diff
from itertools import count
from pathlib import Path
from string import ascii_uppercase
from typing import NamedTuple
from unittest.mock import patch
from uuid import UUID

from msgspec import structs

from lanternfall.config.cost_model import Profile
from lanternfall.config.objectives import Objectives
from lanternfall.records.facts import Fact, decode_facts
from lanternfall.records.log import Kind
from lanternfall_lab.emulation import fake_vllm
from lanternfall_lab.fuzz.api.world import World, fleet_of_engines

FOLDER = Path(__file__).parent / "recorded"
TOKEN_S = 0.6
_SHIPPED_WITHIN_S = 4.0  # From a connection's end to its last fact's being in the store.

_NAMES = {
    "request": r"req-[\w-]{48}|(?<=[a-z]_)[\w-]{48}(?![\w-])",
    "pod": r"here-pod-\d+",
}
_MASKS = {
    r"(?m)^: keep-alive\n(:\n\n)?": "",
    r'("(?:created|created_at|completed_at)":)\d+': r"\1TIME",
    r"(X-Request-Id: )[0-9a-f]{32}": r"\1...",  # Of a request that was refused.
    r"(?im)^((?:date|x-lanternfall-instance|retry-after|retry-after-ms|content-length): ).*": r"\1...",
}


class Story(NamedTuple):
    tell: Callable
    engines: str = (
        "simulated"  # Or "repeating" or "varying", for stand-ins for vLLM that do or do not repeat a reply.
    )
    pods: int = 1


class Connection:
    """One request, whose client reads only as far as it is told to."""

    def __init__(self, exchange, request):
        self.exchange = exchange
        self.request = request
        self.lines = []
        self.note = ""

    async def read(self, tokens=None):
        """Reads to the end, or until it has that many events with tokens. Their requests ask for token ids."""
        while (line := await self.exchange.lines.get()) is not None:
            self.lines.append(line.decode())
            if not line and sum(bool(re.search(r'"token_ids":\[\d', each)) for each in self.lines) == tokens:
                break
        return self

    async def hang_up_after(self, tokens):
        await self.read(tokens)
        await asyncio.sleep(TOKEN_S / 6)
        self.exchange.hang_up()
        self.note = "(The client hangs up.)\n"
        await asyncio.sleep(TOKEN_S / 6)
        return self

    @property
    def event_ids(self):
        return [line.removeprefix("id: ") for line in self.lines if line.startswith("id: ")]

    def __str__(self):
        head = self.exchange.written.partition(b"\r\n\r\n")[0].decode().replace("\r\n", "\n")
        body = "\n".join(self.lines)
        return f"> {self.request}\n{head}\n\n{body}\n{self.note}"


class Stage:
    """What a story works with."""

    def __init__(self, world):
        self.world = world
        self.connections = []

    def post(self, path, body, *, scheduler=0, key="ada", **headers):
        headers = {name.replace("_", "-").title(): value for name, value in headers.items()}
        body = {"model": self.world.fleet.model} | body
        exchange = self.world.call(self.world.schedulers[scheduler], f"POST {path}", headers, body, key)
        self.connections.append(Connection(exchange, f"{path} {json.dumps(body)} {json.dumps(headers)}"))
        return self.connections[-1]

    def facts(self):
        """Returns them in the order of requests, connections and steps."""
        pages = self.world.store.pages
        entries = [entry for (kind, _), page in pages.items() if kind is Kind.FACTS for entry in page]
        facts = {
            (fact.request.arrived_ms, fact.opened_ms, fact.step): fact
            for entry in entries
            for fact in decode_facts(entry.body)
        }
        return [facts[key] for key in sorted(facts)]


def _line_of(fact: Fact):
    """A field is left out while it has its default, so that a new one changes only the stories that use it."""
    shown = {
        field.name: value
        for field in structs.fields(fact)
        if (value := getattr(fact, field.name)) != field.default
    }
    for name in ("request", "at_ms", "opened_ms", "incarnation", "carried_through"):
        shown.pop(name, None)
    for name in shown.keys() & {"call", "leg", "digest", "first_token_ms", "keeper", "attempt", "branch"}:
        shown[name] = "set" if shown[name] else shown[name]
    shown["resumes"] = fact.resumes.name
    if fact.plans:
        shown["plans"] = "+".join(f"{plan.decode_pod}/{plan.transport}" for plan in fact.plans)
    kind = "end" if fact.ending else "move" if fact.step else "open"
    return " ".join([kind, fact.request.id, *(f"{name}={value}" for name, value in shown.items())])


def _masked_event_id(found):
    """Keeps the rank, the cache hit, the dating, the two marks, the pods, the position and the ending."""
    head, _, tail = found[0].partition("/")
    request, version, rank, cached, _, attempt, dating, marks, _ = head.split(".")
    plan, position, _, end, sealed = tail.rsplit(".", 4)
    pods_and_transport = plan.rpartition("/")[0]
    fields = request, version, rank, cached, "*", "*" * bool(attempt), f"{dating[0]}*", marks
    return ".".join([*fields, f"*/{pods_and_transport}/*", position, "*", end, f"*{sealed[36:]}"])


def _masked(text):
    text = re.sub(r'req-[\w-]{48}\.[^\s"]+\.[0-9a-f]{36}-?', _masked_event_id, text)
    for pattern, replacement in _MASKS.items():
        text = re.sub(pattern, replacement, text)
    for kind, pattern in _NAMES.items():
        names = dict.fromkeys(name.removeprefix("req-") for name in re.findall(pattern, text))
        for name, letter in zip(names, ascii_uppercase, strict=False):
            text = text.replace(name, f"<{kind}-{letter}>")
    return text


def _world_for(story, seed):
    fleet = fleet_of_engines(Profile(decode_d_ms=1000 * TOKEN_S, decode_e_ms=0, decode_f_ms=0))
    engines = fleet.regions[0].engines[: story.pods * (story.engines != "simulated")]
    region = structs.replace(fleet.regions[0], decode_pods=story.pods, engines=engines)
    objectives = Objectives(ttft_base_ms=4000 * TOKEN_S, tpot_ms=1500 * TOKEN_S)
    fleet = structs.replace(fleet, regions=(region,), objectives=objectives)
    return World(seed, fleet, repeats=story.engines != "varying")


def record(story, seed):
    async def tell(world):
        def reply_to(body, _):
            made = sum(len(engine.replies) for engine in world.engines) * (story.engines == "varying")
            return fake_vllm.reply_to(body | {"temperature": 0, "weights": made})

        for engine in world.engines:
            engine.token_s, engine.reply_to = TOKEN_S, reply_to
        await story.tell(stage := Stage(world))
        await asyncio.sleep(_SHIPPED_WITHIN_S)
        return "\n".join([*map(str, stage.connections), "Facts:", *map(_line_of, stage.facts()), ""])

    call_ids = (UUID(int=number) for number in count())
    with patch.object(fake_vllm, "uuid4", call_ids.__next__):
        return _masked(_world_for(story, seed).run(tell))


def path_of(name):
    return FOLDER / f"{name}.txt"


def difference(recorded, now):
    return "\n".join(unified_diff(recorded.split("\n"), now.split("\n"), "recorded", "now", lineterm="", n=1))
