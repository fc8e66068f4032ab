"""Ways to use up a cluster, by strangers and by tenants with keys. `tenants` runs them beside honest load.

Each attack is one client's loop, run by a stated number of clients until time is up. They use bare sockets, since
a library would finish its uploads and read its answers. All aim at the first scheduler unless they say otherwise.
"""

import asyncio
import json
import os
import re
import ssl
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from random import Random
from threading import Event
from urllib.parse import urlsplit

import psutil

from tools.audit.site import Site

Link = tuple[asyncio.StreamReader, asyncio.StreamWriter]
BROKEN = (OSError, EOFError, asyncio.LimitOverrunError)
LARGEST_BODY_BYTES = 4 * 2**20
RESUMABLE = "X-Resumable: 1\r\n"
_BEGINS_WITHIN_S = 120
_LONG_HEADERS = b"".join(b"X-%d: %b\r\n" % (number, b"x" * 7900) for number in range(100))
_LETTERS = bytes(97 + byte % 26 for byte in range(256))


@cache
def _trusting(ca_file: str) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca_file)


@dataclass
class Attacker:
    schedulers: list[str]
    other_ports: list[str]  # The first region's pods', and the dashboard's.
    node_ports: list[str]  # Where that region's first scheduler and its pods listen for other nodes.
    keys: dict[str, str]
    ca_file: str | None = None
    rng: Random = field(default_factory=lambda: Random(1))
    seen: Counter[str] = field(default_factory=Counter)

    @classmethod
    def of(cls, site: Site, keys: dict[str, str]) -> "Attacker":
        schedulers = site.nodes("scheduler")
        pods = [pod for pod in site.nodes("prefill", "decode") if pod["region"] == schedulers[0]["region"]]
        node_ports = [
            f"tcp://{each.laddr[0]}:{each.laddr[1]}"
            for node in (schedulers[0], *pods)
            for each in psutil.Process(node["pid"]).net_connections("tcp")
            if each.laddr
            and each.status == psutil.CONN_LISTEN
            and each.laddr[1] != urlsplit(node["url"]).port
        ]
        others = [*(pod["url"] for pod in pods), site.listing["dashboard"]]
        return cls(
            [node["url"] for node in schedulers], others, node_ports, keys, site.listing.get("ca_file")
        )

    def head(self, path: str, tenant: str = "", size_bytes: int | None = None, more: str = "") -> bytes:
        more += f"Authorization: Bearer {self.keys[tenant]}\r\n" if tenant else ""
        more += "" if size_bytes is None else f"Content-Length: {size_bytes}\r\n"
        method = "POST" if size_bytes or "chunked" in more else "GET"
        return f"{method} {path} HTTP/1.1\r\nHost: a\r\n{more}\r\n".encode()

    def post(self, path: str, tenant: str, body: bytes, more: str = "") -> bytes:
        return self.head(path, tenant, len(body), more) + body

    async def send(self, data: bytes, url: str = "") -> Link:
        place = urlsplit(url or self.schedulers[0])
        trust = _trusting(self.ca_file) if place.scheme == "https" else None
        reader, writer = await asyncio.open_connection(place.hostname, place.port, ssl=trust)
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


async def unfinished_headers(me: Attacker, tenant: str, url: str = "") -> None:
    """Many that are each within a limit, or one that never ends."""
    more = me.rng.choice([_LONG_HEADERS[:30_000], _LONG_HEADERS, b"X: " + b"x" * 250_000])
    _, writer = await me.send(me.head("/v1/models", tenant)[:-2] + more, url)
    try:
        await asyncio.sleep(20)  # Even if it has been refused.
    finally:
        writer.transport.abort()


async def unfinished_headers_at_other_ports(me: Attacker, tenant: str) -> None:
    await unfinished_headers(me, tenant, me.other_ports[0])


async def unfinished_handshakes(me: Attacker, tenant: str) -> None:
    """TLS records that begin a greeting of 128 KB."""
    records = [b"\x01\x01\xff\xff\x03\x03", *[bytes(16_000)] * me.rng.choice([1, 7])]
    url = me.rng.choice([me.node_ports[0], me.schedulers[0].replace("https", "tcp")])
    await me.hold(b"".join(b"\x16\x03\x01" + len(each).to_bytes(2, "big") + each for each in records), url)


async def padding_at_node_ports(me: Attacker, tenant: str) -> None:
    """Between nodes, a length with its top bit set announces padding. These announce none, over and over."""
    _, writer = await me.send(b"", me.rng.choice(me.node_ports))
    try:
        while True:
            writer.write((1 << 31).to_bytes(4, "little") * 50_000)
            await writer.drain()
            await asyncio.sleep(0.001)
    finally:
        writer.transport.abort()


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


async def costly_numbers(me: Attacker, tenant: str) -> None:
    item = me.rng.choice([b"9" * 4000 + b",", b"1e308,"])
    tool = b'{"type":"function","function":{"name":"a","parameters":{"enum":[%b1]}}}' % (
        item * (4_000_000 // len(item))
    )
    await me.ask(
        me.post("/tokenize", tenant, b'{"messages":[{"role":"user","content":"a"}],"tools":[%b]}' % tool)
    )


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


def carry_out(attacker: Attacker, attacks: list[Attack], seconds: float, has_begun: Event) -> dict[str, int]:
    """Runs in a process of its own. Gives the count of connections made, and of each status received.

    Its time counts from its first connection, since at a low priority it can take longer than that just to start.
    """

    async def repeat(attack: Attack) -> None:
        await asyncio.sleep(attacker.rng.random() * attack.clients / 2000)
        while True:
            with suppress(*BROKEN):
                await attack.loop(attacker, attack.tenant)
            await asyncio.sleep(0.01)

    async def run() -> None:
        async with asyncio.TaskGroup() as group:
            clients = [group.create_task(repeat(attack)) for attack in attacks for _ in range(attack.clients)]
            with suppress(TimeoutError):
                async with asyncio.timeout(_BEGINS_WITHIN_S):
                    while attacks and not attacker.seen:
                        await asyncio.sleep(0.01)
            has_begun.set()
            await asyncio.sleep(seconds)
            for task in clients:
                task.cancel()

    asyncio.run(run())
    return dict(sorted(attacker.seen.items()))
