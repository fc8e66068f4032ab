"""Each kind of call under each kind of fault.

The shipped client and the front complete all that a stock client does, and the rest too, since a scheduler is left.
"""

import asyncio
import gzip
import json
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import httpx2
import pytest

from lanternfall.client import AsyncResumingTransport, ClientTimeouts, ResumingTransport
from tests.api.rig import completion
from tests.api.test_front import HI
from tests.api.test_front import start_front as start_front

SEVERAL = [[1, 2, 3], [4, 5]]
CALLS = {
    "a stream": ("/v1/completions", completion(60)),
    "a whole reply": ("/v1/completions", completion(60, stream=False)),
    "several prompts, streamed": ("/v1/completions", completion(60, prompt=SEVERAL)),
    "several prompts, whole": ("/v1/completions", completion(60, prompt=SEVERAL, stream=False)),
    "a gzipped stream": ("/v1/completions", completion(60)),
    "a message": ("/v1/messages", {"messages": HI, "max_tokens": 60, "stream": True}),
    "a response": ("/v1/responses", {"input": "Hi", "max_output_tokens": 60, "stream": True}),
    "a count": ("/tokenize", {"prompt": "Hello " * 400}),
    "the models": ("/v1/models", None),
}
TIMEOUTS = ClientTimeouts(outage_s=40)


class Path:
    """The way to one scheduler. `on_midway` is awaited once, when part of an answer has passed."""

    def __init__(self, site):
        self.site, self.delay_s, self.on_midway = site, 0.0, None
        self.is_running = asyncio.Event()
        self.is_running.set()
        self.posts = 0
        self._tasks = set()

    async def start(self):
        self.server = await asyncio.start_server(self._relay, "127.0.0.1", 0)
        self.url = f"http://127.0.0.1:{self.server.sockets[0].getsockname()[1]}"
        return self

    def pause(self, seconds):
        self.is_running.clear()
        asyncio.get_running_loop().call_later(seconds, self.is_running.set)

    def cut(self):
        for task in self._tasks:
            task.cancel()

    def kill(self):
        """It keeps its port, which another test could otherwise take."""
        self.site = None
        self.cut()

    def close(self):
        self.server.close()
        self.kill()

    async def _relay(self, from_near, near):
        self._tasks.add(asyncio.current_task())
        with closing(near), suppress(asyncio.CancelledError):
            if self.site:
                from_far, far = await asyncio.open_connection("127.0.0.1", httpx2.URL(self.site.url).port)
                with closing(far):
                    await asyncio.gather(
                        self._copy(from_near, far), self._copy(from_far, near, is_answer=True)
                    )

    async def _copy(self, reader, writer, is_answer=False):
        passed_bytes = 0
        with closing(writer), suppress(OSError, RuntimeError):
            while data := await reader.read(2**16):
                self.posts += data.startswith(b"POST")
                await asyncio.sleep(self.delay_s * is_answer)
                await self.is_running.wait()
                passed_bytes += len(data) * (b"X-Lanternfall-Region" not in data)
                if is_answer and self.on_midway and (over_bytes := passed_bytes - 1200) > 0:
                    writer.write(data[:-over_bytes])
                    fault, self.on_midway, data = self.on_midway, None, data[-over_bytes:]
                    await (fault() or asyncio.sleep(0))
                    await self.is_running.wait()
                writer.write(data)


def midway(fault):
    return lambda first, second: setattr(first, "on_midway", lambda: fault(first, second))


def pause_both(first, second):
    first.pause(4)
    second.pause(4)


def slow_both(first, second):
    first.delay_s = second.delay_s = 1.1


BORNE_BY_STOCK = {
    "all pause": pause_both,
    "all pause midway": midway(pause_both),
    "a long round trip": slow_both,
}
FAULTS = BORNE_BY_STOCK | {
    "frozen": lambda first, _: first.pause(3600),
    "frozen midway": midway(lambda first, _: first.pause(3600)),
    "dead": lambda first, _: first.kill(),
    "dead midway": midway(lambda first, _: first.kill()),
    "cut midway": midway(lambda first, _: first.cut()),
}


def gist(response):
    """What an answer says, however it is cut into events."""
    assert response.status_code == 200, response.text
    is_stream = "event-stream" in response.headers["content-type"]
    lines = [line[6:] for line in response.text.splitlines() if line.startswith("data: {")]
    said = defaultdict(list)
    for event in map(json.loads, lines if is_stream else [response.text]):
        assert not event.get("error"), event
        for choice in event.get("choices", ()):
            said[choice["index"]] += [*choice.get("token_ids", ()), *filter(None, [choice["finish_reason"]])]
            said[choice["index"], "text"] += choice["text"]
        delta = event.get("delta", "")
        said["text"] += delta if isinstance(delta, str) else delta.get("text", "")
        said["rest"] += [*event.get("tokens", ()), *(card["id"] for card in event.get("data", ()))]
    assert any(said.values())
    return said


async def send(caller, urls, name, start_front):
    path, body = CALLS[name]
    headers, content = {"Authorization": "Bearer ada"}, json.dumps(body).encode() if body else b""
    if "gzip" in name:
        headers, content = headers | {"Content-Encoding": "gzip"}, gzip.compress(content)
    url = (await start_front(*urls, timeouts=TIMEOUTS)).url if caller == "front" else urls[0]
    ask = {"method": "POST" if body else "GET", "url": url + path, "headers": headers, "content": content}
    if caller == "blocking":
        inner = httpx2.HTTPTransport(verify=False)
        with httpx2.Client(transport=ResumingTransport(urls, TIMEOUTS, inner), timeout=60) as http:
            return await asyncio.to_thread(http.request, **ask)
    inner = httpx2.AsyncHTTPTransport(verify=False)
    transport = AsyncResumingTransport(urls, TIMEOUTS, inner) if caller == "asyncio" else inner
    async with httpx2.AsyncClient(transport=transport, timeout=60) as http:
        return await http.request(**ask)


@pytest.mark.parametrize(
    ("caller", "fault"),
    [("stock", fault) for fault in BORNE_BY_STOCK]
    + [(caller, fault) for caller in ("blocking", "asyncio", "front") for fault in FAULTS],
)
async def test_every_kind_of_call_completes(rig, start_front, monkeypatch, caller, fault):
    async def call(name):
        undisturbed = gist(await send("stock", [sites[0].url], name, start_front))
        first, second = [await Path(site).start() for site in sites]
        with closing(first), closing(second):
            FAULTS[fault](first, second)
            async with asyncio.timeout(90):
                assert gist(await send(caller, [first.url, second.url], name, start_front)) == undisturbed

    monkeypatch.setattr("lanternfall.client.silence._MAX_PAUSE_S", 5.0)
    sites = [await rig.start(name) for name in "ab"]
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(32))
    # `test_one_bill.py` has the expected failure of the one case that is left out, which a stock client fails too.
    is_broken = "midway" in fault and fault not in BORNE_BY_STOCK
    names = [name for name in CALLS if not (is_broken and name == "several prompts, streamed")]
    errors = await asyncio.gather(*map(call, names), return_exceptions=True)
    assert {name: error for name, error in zip(names, errors, strict=True) if error} == {}
