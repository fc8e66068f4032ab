"""Ways to use up a cluster, by strangers and by tenants with keys. `tenants` runs them beside honest load.

Each attack is one client's loop, run by a stated number of clients until time is up. They use bare sockets, since
a library would finish its uploads and read its answers. All aim at the first scheduler unless they say otherwise.
"""

import asyncio
import json
import os
import re
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from random import Random
from urllib.parse import urlsplit

Link = tuple[asyncio.StreamReader, asyncio.StreamWriter]
BROKEN = (OSError, EOFError, asyncio.LimitOverrunError)
LARGEST_BODY_BYTES = 4 * 2**20
RESUMABLE = "X-Resumable: 1\r\n"
_LETTERS = bytes(97 + byte % 26 for byte in range(256))


@dataclass
class Attacker:
    schedulers: list[str]
    other_ports: list[str]  # The first region's pods', and the dashboard's.
    keys: dict[str, str]
    rng: Random = field(default_factory=lambda: Random(1))
    seen: Counter[str] = field(default_factory=Counter)

    def head(self, path: str, tenant: str = "", size_bytes: int | None = None, more: str = "") -> bytes:
        more += f"Authorization: Bearer {self.keys[tenant]}\r\n" if tenant else ""
        more += "" if size_bytes is None else f"Content-Length: {size_bytes}\r\n"
        method = "POST" if size_bytes or "chunked" in more else "GET"
        return f"{method} {path} HTTP/1.1\r\nHost: a\r\n{more}\r\n".encode()

    def post(self, path: str, tenant: str, body: bytes, more: str = "") -> bytes:
        return self.head(path, tenant, len(body), more) + body

    async def send(self, data: bytes, url: str = "") -> Link:
        place = urlsplit(url or self.schedulers[0])
        reader, writer = await asyncio.open_connection(place.hostname, place.port)
        self.seen["connections"] += 1
        writer.write(data)
        return reader, writer

    async def ask(self, data: bytes, url: str = "", until: bytes = b"", linger_s: float = 0) -> bytes:
        """Reads the head, and after a 200 as far as `until`. Then it hangs up."""
        reader, writer = await self.send(data, url)
        try:
            head = await reader.readuntil(b"\r\n\r\n")
            self.seen[head[9:12].decode()] += 1
            if head[9:12] != b"200":
                return b""
            said = head + (await reader.readuntil(until) if until else b"")
            await asyncio.sleep(linger_s)
            return said
        finally:
            writer.transport.abort()

    async def hold(self, data: bytes, url: str = "") -> None:
        """Says that much and no more, until the server hangs up."""
        reader, writer = await self.send(data, url)
        try:
            while await reader.read(2**16):
                pass
        finally:
            writer.transport.abort()
        await asyncio.sleep(2)

    def word(self, size_bytes: int) -> bytes:
        """The tokenizer's worst case, and never the same twice."""
        return b'{"stream":true,"prompt":"%b"}' % os.urandom(size_bytes).translate(_LETTERS)

    def cold(self, prompt_tokens: int, max_tokens: int) -> bytes:
        prompt = f"{self.rng.randrange(100_000)},{self.rng.randrange(100_000)}" + ",7" * prompt_tokens
        return f'{{"prompt":[{prompt}],"max_tokens":{max_tokens},"ignore_eos":true,"stream":true}}'.encode()


async def unfinished_uploads(me: Attacker, tenant: str) -> None:
    path = me.rng.choice(["/nowhere", "/tokenize", "/v1/completions"])
    await me.hold(me.head(path, tenant, LARGEST_BODY_BYTES) + b" " * (LARGEST_BODY_BYTES - 1))


async def idle_connections(me: Attacker, tenant: str) -> None:
    whole = me.head("/v1/models", tenant)
    await me.hold(whole if tenant else me.rng.choice([b"", whole[:20], whole]))


async def idle_at_other_ports(me: Attacker, tenant: str) -> None:
    await me.hold(me.rng.choice([b"", b"GET /hea"]), me.other_ports[me.rng.choice([0, -1])])


async def tokenizing(me: Attacker, tenant: str) -> None:
    await me.ask(me.post("/tokenize", tenant, me.word(me.rng.choice([250_000] * 9 + [3_000_000]))))


async def costly_json(me: Attacker, tenant: str) -> None:
    item, size_bytes = me.rng.choice([b"[],", b"1,", b"{},"]), me.rng.choice([250_000, 4_000_000])
    body = b'{"prompt":[%b1]}' % (item * (size_bytes // len(item)))
    await me.ask(me.post("/v1/completions" if tenant else "/tokenize", tenant, body))


async def tiny_chunks(me: Attacker, tenant: str) -> None:
    await me.ask(
        me.head("/tokenize", tenant, more="Transfer-Encoding: chunked\r\n") + b"1\r\n \r\n" * 100_000
    )


async def pipelining(me: Attacker, tenant: str) -> None:
    await me.ask(me.head(me.rng.choice(["/metrics", "/health", "/nowhere"]), tenant) * 15, linger_s=1)


async def scraping_other_ports(me: Attacker, tenant: str) -> None:
    path = me.rng.choice(["/metrics", "/metrics", "/health", "/admin/slow"])
    await me.ask(me.head(path) * 100, me.rng.choice(me.other_ports), linger_s=1)


async def unread_answers(me: Attacker, tenant: str) -> None:
    body = json.dumps({"prompt": " a" * 100_000, "return_token_strs": True}).encode()
    await me.ask(me.post("/tokenize", tenant, body) * 8, linger_s=60)


async def looking_up(me: Attacker, tenant: str) -> None:
    said = await me.ask(me.post("/v1/completions", tenant, me.cold(5, 1)), me.schedulers[-1])
    for request_id in re.findall("X-Request-Id: (.*)\r", said.decode()) * 50:
        await me.ask(me.head(f"/v1/requests/{request_id}", tenant) * 15, linger_s=0.1)


async def forged_resumes(me: Attacker, tenant: str) -> None:
    """Its id is a real one, of another request, so only tokenising the body can show that."""
    said = await me.ask(me.post("/v1/completions", tenant, me.cold(5, 1), RESUMABLE), until=b"data: ")
    for event_id in (re.findall("\nid: (.*)", said.decode()) or ["x"]) * 5:
        await me.ask(me.post("/v1/completions", tenant, me.word(3_000_000), f"Last-Event-ID: {event_id}\r\n"))


async def tiny_requests(me: Attacker, tenant: str) -> None:
    await me.ask(me.post("/v1/completions", tenant, me.cold(5, 1)) * 15, linger_s=0.2)


async def long_prompts(me: Attacker, tenant: str) -> None:
    """At the last scheduler, which no honest client uses."""
    body = me.cold(me.rng.choice([20_000, 100_000]), 1)
    await me.ask(me.post("/v1/completions", tenant, body), me.schedulers[-1], until=b"[DONE]")
    await asyncio.sleep(2 * me.rng.random())


async def hanging_up(me: Attacker, tenant: str) -> None:
    request = me.post("/v1/completions", tenant, me.cold(60_000, 1))
    await me.ask(request, me.rng.choice(me.schedulers), linger_s=3 * me.rng.random())
    await asyncio.sleep(2 * me.rng.random())


async def hanging_up_to_resume(me: Attacker, tenant: str) -> None:
    """Saves an id before anything is computed, and all resume at the same moments."""
    body, url = me.cold(100_000, 20), me.rng.choice(me.schedulers)
    said = await me.ask(me.post("/v1/completions", tenant, body, RESUMABLE), url, until=b"data: ")
    await asyncio.sleep(-asyncio.get_running_loop().time() % 5 if said else 2 * me.rng.random())
    for event_id in re.findall("\nid: (.*)", said.decode()):
        await me.ask(
            me.post("/v1/completions", tenant, body, f"Last-Event-ID: {event_id}\r\n"), url, b"[DONE]"
        )


@dataclass(frozen=True)
class Attack:
    loop: Callable[[Attacker, str], Awaitable[None]]
    tenant: str  # Empty for a stranger.
    clients: int

    def __str__(self) -> str:
        return f"{self.loop.__name__.replace('_', ' ')} by {self.tenant or 'strangers'}"


def carry_out(attacker: Attacker, attacks: list[Attack], seconds: float) -> dict[str, int]:
    """Runs in a process of its own. Gives the count of connections made, and of each status received."""

    async def repeat(attack: Attack) -> None:
        await asyncio.sleep(attacker.rng.random() * attack.clients / 2000)
        while True:
            with suppress(*BROKEN):
                await attack.loop(attacker, attack.tenant)
            await asyncio.sleep(0.01)

    async def run() -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds), asyncio.TaskGroup() as clients:
                for attack in attacks:
                    for _ in range(attack.clients):
                        clients.create_task(repeat(attack))

    asyncio.run(run())
    return dict(sorted(attacker.seen.items()))
