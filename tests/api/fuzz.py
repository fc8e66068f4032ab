"""Sends an API server mutated requests, and fails on any crash, hang, 500 or leak.

    .venv/bin/python -m tests.api.fuzz --requests 1000000 --seed 1

Most mutations are to the JSON or the headers, where the server's own code is. The rest are to the raw bytes.
"""

import argparse
import asyncio
import json
import logging
import re
from collections import Counter
from copy import deepcopy
from dataclasses import dataclass
from random import Random
from typing import Any

import uvloop

from lanternfall.api.dialects import messages, responses
from lanternfall.api.options.fields import KNOWN_FIELDS, RequestOptions
from tests.api.dialects import CONVERSATIONS, limit
from tests.api.rig import Rig, Site, completion, eventually

CHAT = {
    "model": "lanternfall",
    "messages": [
        {"role": "system", "content": "Be brief."},
        {"role": "user", "content": [{"type": "text", "text": "Hello"}]},
    ],
    "max_completion_tokens": 9,
    "stop": ["e", " the end"],
    "stream_options": {"include_usage": True},
}
TARGETS = [
    ("POST", "/v1/completions", completion(9)),
    ("POST", "/v1/completions", completion(9, prompt="Hello", stream=False)),
    ("POST", "/v1/completions", completion(9, prompt=["Hello", [1, 2]], echo=True)),
    ("POST", "/v1/completions", completion(9, prompt=["Hello", "you"], stream=False)),
    ("POST", "/v1/chat/completions", CHAT),
    ("POST", "/v1/chat/completions", CHAT | {"stream": True}),
    ("POST", "/tokenize", CHAT | {"return_token_strs": True}),
    ("POST", "/tokenize", {"prompt": "Hello"}),
    ("GET", "/v1/models", {}),
    *[
        ("POST", path, body | limit(path, 9) | {"stream": streams})
        for path, body in CONVERSATIONS.items()
        for streams in (False, True)
    ],
]
FIELDS = [*RequestOptions.__struct_fields__ * 3, *sorted(KNOWN_FIELDS), "role", "content", "type", "text"]
FIELDS += sorted(messages.OWN_FIELDS | responses.OWN_FIELDS)
ODD: list[Any] = [
    *(
        None,
        True,
        False,
        0,
        1,
        -1,
        2,
        0.5,
        1e308,
        float("nan"),
        129_279,
        129_280,
        2**32,
        2**63,
        2**64,
        -(10**40),
    ),
    *(
        "",
        " ",
        "%b%s%",
        "\x00",
        "\x000\x00",
        "\ud800",
        "é🌍",
        "\r\n\r\n",
        "a" * 300,
        "flex",
        "assistant",
        "tool",
    ),
    *([], [[]], [""], [[1]], [0], [None], ["a", 1], {}, {"": {}}, [{}], CHAT["messages"]),
]
HEADERS = ["Authorization", "X-Deadline-Ms", "Last-Event-ID", "Content-Length", "Transfer-Encoding", "Expect"]
HEADERS += ["Connection", "Upgrade", "Content-Encoding", "X-Request-Id", "X-Client-Request-Id", "X-Api-Key"]
VALUES = [
    "",
    "0",
    "1",
    "-1",
    "1e400",
    "9" * 5000,
    "chunked",
    "100-continue",
    "upgrade",
    "close",
    "h2c",
    "gzip",
    "\xff",
]


def mutate_json(value: Any, rng: Random) -> Any:
    if isinstance(value, dict) and rng.random() < 0.97:
        name = rng.choice(list(value) if value and rng.random() < 0.6 else FIELDS)
        if rng.random() < 0.1:
            return {key: kept for key, kept in value.items() if key != name}
        return value | {name: mutate_json(value.get(name), rng)}
    if isinstance(value, list) and value and rng.random() < 0.7:
        at = rng.randrange(len(value))
        return [*value[:at], mutate_json(value[at], rng), *value[at + rng.randrange(2) :]]
    return deepcopy(rng.choice(ODD))


def mutate_bytes(data: bytes, rng: Random) -> bytes:
    at = rng.randrange(len(data) + 1)
    insert = rng.choice(
        [b"", rng.randbytes(1), rng.randbytes(8), b"\r\n", b"0", data[rng.randrange(at + 1) : at]]
    )
    return data[:at] + insert + data[at + rng.choice([0, 1, 1, 10, len(data)]) :]


@dataclass(frozen=True)
class Victim:
    url: str
    headers: dict[str, str]
    request_id: str
    event_id: str  # Of `completion(9)`.


def draw(rng: Random, victim: Victim) -> tuple[bytes, bool]:
    """A request, and whether its framing is sound, so that it is owed a whole answer."""
    method, path, body = rng.choice([*TARGETS, ("GET", f"/v1/requests/{victim.request_id}", {})])
    headers, event_id, kind = dict(victim.headers), victim.event_id, rng.random()
    for _ in range(rng.randrange(4)):
        body = mutate_json(body, rng)
    if isinstance(body, dict) and body.get("ignore_eos") and not body.get("max_tokens"):
        body = body | {"max_tokens": 9}  # A valid request for 128,000 tokens proves nothing, slowly.
    content = json.dumps(body).encode()
    if kind < 0.1:
        content = mutate_bytes(content, rng)
    elif kind < 0.2:
        headers["Last-Event-ID"] = rng.choice(
            [event_id, mutate_bytes(event_id.encode(), rng).decode("latin-1")]
        )
    elif kind < 0.3:
        headers |= {rng.choice(HEADERS): rng.choice(VALUES) for _ in range(2)}
    elif kind < 0.33:
        method = rng.choice(["HEAD", "PUT", "CONNECT", "OPTIONS", "GET", "POST"])
    lines = "".join(
        f"{name}: {value}\r\n" for name, value in ({"Content-Length": len(content)} | headers).items()
    )
    data = f"{method} {path} HTTP/1.1\r\n{lines}\r\n".encode("latin-1") + content
    if kind > 0.85:
        data = mutate_bytes(data * rng.choice([1, 1, 2, 20]), rng)
    return data, kind < 0.1 or 0.33 <= kind <= 0.85


async def read_answer(reader: asyncio.StreamReader) -> bytes:
    head = await reader.readuntil(b"\r\n\r\n")
    assert b"X-Request-Id: " in head
    if length := re.search(rb"Content-Length: (\d+)", head):
        body = json.loads(await reader.readexactly(int(length[1])))
        assert head.startswith(b"HTTP/1.1 200") or body["error"]["message"]
    else:
        events = await reader.readuntil(b"\r\n0\r\n\r\n")
        assert re.search(rb'data: (\[DONE]|{"error")|event: (message_stop|response.completed)', events)
        assert b'"internal_error"' not in events
    return head


async def pester(victim: Victim, rng: Random, requests: int, statuses: Counter[int]) -> None:
    port, writer = int(victim.url.rpartition(":")[2]), None
    for _ in range(requests):
        data, sound = draw(rng, victim)
        try:
            async with asyncio.timeout(30):
                if writer is None:
                    reader, writer = await asyncio.open_connection("127.0.0.1", port, limit=2**24)
                cut = rng.randrange(len(data) + 1)
                writer.write(data[:cut])
                await asyncio.sleep(0)
                writer.write(data[cut:])
                if sound:
                    answer = await read_answer(reader)
                else:
                    writer.write_eof()
                    answer = await reader.read()
                    writer.transport.abort()
                    writer = None
            found = [int(status) for status in re.findall(rb"HTTP/1\.1 (\d{3}) ", answer)]
            assert 500 not in found and b'"internal_error"' not in answer
            statuses[found[0] if found else 0] += 1
        except (ConnectionError, RuntimeError):
            assert not sound, data  # A server may reset a connection that goes on after `Connection: close`.
            statuses[0], writer = statuses[0] + 1, None
        except (AssertionError, TimeoutError, EOFError) as error:
            raise AssertionError(f"after {data!r}") from error
    if writer:
        writer.close()


async def fuzz(site: Site, requests: int, seed: int, clients: int = 8) -> Counter[int]:
    """Counts the first status of each answer; 0 is a request that its client left unfinished."""
    complaints: list[Any] = []
    handler = logging.Handler(logging.ERROR)
    handler.emit = complaints.append
    logging.root.addHandler(handler)
    statuses: Counter[int] = Counter()
    first = await site.run(completion(9))
    victim = Victim(site.url, {"Authorization": "Bearer ada"}, first.id, first.marks[1][0])
    try:
        await asyncio.gather(
            *(pester(victim, Random(f"{seed}/{n}"), requests // clients, statuses) for n in range(clients))
        )
    finally:
        logging.root.removeHandler(handler)
        assert not complaints, handler.format(complaints[0])
    api_server = site.api_server
    await eventually(lambda: len(api_server.listener.connections) <= 1 and not api_server.streams.open)
    assert not site.core.jobs and not api_server.quotas.buffered_bytes.used
    assert (await site.run(completion(9))).tokens == first.tokens
    return statuses


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--requests", type=int, default=1_000_000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    rig = Rig()
    statuses = await fuzz(await rig.start(), options.requests, options.seed)
    await rig.close()
    print(f"{statuses.total()} requests, no crash, hang or 500:", dict(sorted(statuses.items())))


if __name__ == "__main__":
    uvloop.run(main())
