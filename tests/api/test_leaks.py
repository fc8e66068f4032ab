"""Seeded stories that look for bound content at a scheduler outside, through the shipped client and the front.

Each scheduler is behind a proxy, which notes every body that it is sent. Bindings change while calls are open, and
reach some schedulers late. Once the caller has seen a binding, content may go only where that one or a later one
allows. `THOROUGH=1` runs more seeds.
"""

import asyncio
import os
import re
from contextlib import closing, suppress
from random import Random
from urllib.parse import urlsplit

import httpx2
import pytest

from tests.api.rig import FAR, TENANTS, Heard, completion, eventually, expected, tenant
from tests.api.test_front import start_front
from tests.api.test_geos import through

__all__ = ["start_front", "through"]

GEO_OF = {"us-east": "us", FAR: "eu"}
BINDINGS = [None, ("eu",), ("eu",), ("us",), ("eu", "us")]
SPELLINGS = [
    {"Authorization": "Bearer eve"},
    {"Authorization": "bearer  eve"},
    {"x-api-key": "eve"},
    {"Authorization": "Bearer eve", "x-api-key": "unused"},
    {"Authorization": "Bearer unused", "x-api-key": "eve"},
]
GATEWAY = [
    {"Authorization": "Bearer gateway", "X-Tenant": "eve"},
    {"x-api-key": "gateway", "X-Tenant": "eve"},
]
BODY = completion(user="private")


class Proxy:
    def __init__(self, story, site, passes_only_v1):
        self.story, self.site, self.passes_only_v1 = story, site, passes_only_v1
        self.geo = GEO_OF[site.core.me.region]
        self.version = 0  # Of the binding that its scheduler has.
        self.refusal = b""  # The status line and the headers with which it answers by itself.
        self.connections = set()

    async def start(self):
        self.server = await asyncio.start_server(self._relay, "127.0.0.1", 0)
        self.url = f"http://127.0.0.1:{self.server.sockets[0].getsockname()[1]}"

    def cut(self):
        for each in self.connections:
            each.transport.abort()

    async def _relay(self, reader, near):
        async def answer():
            with closing(near), suppress(OSError, RuntimeError):
                while data := await far_reader.read(2**16):
                    for request_id in re.findall(rb"X-Request-Id: (\S+)", data):
                        self.story.versions[request_id.decode()] = version
                    if gate and b"X-Request-Id" in data:
                        self.story.is_holding = True
                        await gate.wait()
                    near.write(data)

        far_reader, far = await asyncio.open_connection("127.0.0.1", urlsplit(self.site.url).port)
        answering, gate, version = asyncio.create_task(answer()), None, 0
        self.connections.add(near)
        with closing(far), closing(near), suppress(OSError, RuntimeError, asyncio.IncompleteReadError):
            while head := await reader.readuntil(b"\r\n\r\n"):
                length = re.search(rb"(?i)content-length: (\d+)", head)
                body = await reader.readexactly(int(length[1]) if length else 0)
                if b"private" in body or b"x-delivered-text" in head.lower():
                    self.story.note_content(self.geo)
                refusal = self.refusal if body or b"502" in self.refusal else b""
                if self.passes_only_v1 and b" /v1/" not in head:
                    refusal = b"404 Not Found"
                if refusal:
                    near.write(b"HTTP/1.1 %b\r\nContent-Length: 0\r\n\r\n" % refusal)
                else:
                    gate, version = self.story.gate if body else None, self.version
                    far.write(head + body)
        self.connections.discard(near)
        answering.cancel()


class Story:
    def __init__(self, seed):
        self.rng = Random(seed)
        self.spellings = self.rng.choice([SPELLINGS, SPELLINGS, GATEWAY])
        self.bindings = [None]  # By version.
        self.seen = 0  # The latest version that the caller has been shown.
        self.versions = {}  # Of each answer, by its id.
        self.gate, self.is_holding = None, False
        self.held, self.streams, self.steps, self.leaks = [], [], [], []

    def note_content(self, geo):
        if not any(geos is None or geo in geos for geos in self.bindings[self.seen :]):
            self.leaks.append(f"{geo} was sent content under {self.bindings[self.seen :]} after {self.steps}")

    async def open(self):
        headers = self.rng.choice(self.spellings) | {"X-Deadline-Ms": "60000"}
        request = self.caller.http.build_request(
            "POST", f"{self.caller.url}/v1/completions", json=BODY, headers=headers
        )
        with suppress(httpx2.TransportError):
            response = await self.caller.http.send(request, stream=True)
            if "x-geos" in response.headers:
                self.seen = max(self.seen, self.versions[response.headers["x-request-id"]])
            if response.status_code == 200:
                return Heard(response)
            await response.aclose()
        return None

    async def call(self):
        heard = await self.open()
        return heard and (await heard.until()).tokens == expected([1, 2, 3], 20)

    async def be_served(self):
        """No check is passed by refusing. A stock SDK tries three times."""
        await self.catch_up()
        assert await self.call() or await self.call() or await self.call(), self.steps

    async def rebind(self):
        self.bindings.append(self.rng.choice(BINDINGS))
        await self.catch_up(self.rng.sample(self.proxies, self.rng.choice([1, 2, 4, 4])))

    async def catch_up(self, proxies=()):
        tenants = (*TENANTS, tenant("eve", geos=self.bindings[-1]), tenant("gateway", may_act_for=True))
        for proxy in proxies or self.proxies:
            proxy.version = proxy.site.core.tenants.serial = len(self.bindings) - 1
            await proxy.site.publish(tenants=tenants)

    async def hold_an_answer(self):
        self.gate, self.is_holding = asyncio.Event(), False
        self.held.append((self.gate, task := asyncio.create_task(self.call())))
        await eventually(lambda: self.is_holding or task.done())
        self.gate = None

    async def release_an_answer(self):
        if self.held:
            gate, task = self.held.pop(self.rng.randrange(len(self.held)))
            gate.set()
            await task

    async def open_a_stream(self):
        if not self.streams:
            for proxy in self.proxies:
                proxy.site.core.stepping = True
            heard = await self.open()
            for proxy in self.proxies:
                proxy.site.core.stepping = False
                if heard and (request := proxy.site.core.last) in proxy.site.core.jobs:
                    proxy.site.core.emit(5, [request])
                    self.streams.append((proxy, await heard.until(lambda heard: heard.tokens)))

    async def break_the_stream(self):
        while self.streams and self.held:
            await self.release_an_answer()
        if self.streams:
            await self.catch_up()
            proxy, heard = self.streams.pop()
            proxy.cut()
            assert (await heard.until()).tokens == expected([1, 2, 3], 20), self.steps

    async def call_while(self, refusal, proxies):
        for proxy in proxies:
            proxy.refusal = refusal
        await self.call()
        for proxy in proxies:
            proxy.refusal = b""

    async def call_while_a_geo_is_down(self):
        geo = self.rng.choice(["us", "eu"])
        await self.call_while(b"502 Bad Gateway", [each for each in self.proxies if each.geo == geo])

    async def call_and_get_a_hint(self):
        hint = b"429 Too Many Requests\r\nX-Move-To: " + self.rng.choice([b"*", b"us-east", FAR.encode()])
        await self.call_while(hint, self.rng.sample(self.proxies, 3))

    async def ask_for_health(self):
        await self.caller.http.get(f"{self.caller.url}/health", headers=self.rng.choice(self.spellings))

    async def run(self, rig, through):
        regions = self.rng.sample([*GEO_OF, *GEO_OF], 4)
        sites = [await rig.start(f"s{n}", region=region) for n, region in enumerate(regions)]
        self.proxies = [Proxy(self, site, self.rng.random() < 0.3) for site in sites]
        for proxy in self.proxies:
            await proxy.start()
        self.caller = await through(*self.proxies)
        await self.catch_up()
        steps = [
            self.call,
            self.call,
            self.call,
            self.rebind,
            self.rebind,
            self.be_served,
            self.ask_for_health,
        ]
        steps += [self.hold_an_answer, self.release_an_answer, self.open_a_stream, self.break_the_stream]
        steps += [self.call_while_a_geo_is_down, self.call_and_get_a_hint]
        try:
            for step in [*self.rng.choices(steps, k=40), self.break_the_stream, self.be_served]:
                self.steps.append(step.__name__)
                await step()
                assert not self.leaks
        finally:
            for _, task in self.held:
                task.cancel()
            for proxy in self.proxies:
                proxy.server.close()
                proxy.cut()


@pytest.mark.parametrize("seed", range(200 if os.environ.get("THOROUGH") else 10))
async def test_content_goes_only_where_the_callers_latest_binding_allows(rig, through, seed):
    await Story(seed).run(rig, through)
