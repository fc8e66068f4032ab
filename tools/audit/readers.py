"""Misuses connections to a calm cluster: `python -m tools.audit.readers`, with any options of `lanternfall up`.

Its clients stall, reset their connections or offer HTTP/2, in every combination. Each that stays must get its
whole reply, and nothing may be held afterwards. They use bare sockets, since a library would read ahead.
"""

import asyncio
import json
import socket
import ssl
import struct
import sys
import tempfile
from pathlib import Path
from random import Random
from urllib.parse import urlsplit

from tools.audit.oracle import Oracle
from tools.audit.record import Json
from tools.audit.site import Site, running
from tools.audit.watch import leftovers

STALL_S = 80  # Long enough to fill the small buffers that `dial` asks for, and those of TLS.
REPLY_TOKENS = 4000
BACKLOG_TOKENS = 50  # An event with this many was kept back.
OFFER_OF_HTTP2 = "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABk\r\n"


async def dial(site: Site, body: Json, headers: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    url, sock = urlsplit(site.nodes("scheduler")[0]["url"]), socket.socket()
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)  # The sender sizes its buffer by this.
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))  # To close is to reset.
    sock.connect((url.hostname, url.port))
    trust = ssl.create_default_context(cafile=site.listing["ca_file"]) if url.scheme == "https" else None
    reader, writer = await asyncio.open_connection(
        sock=sock, ssl=trust, server_hostname=url.hostname if trust else None
    )
    if trust:
        writer.transport.set_read_buffer_limits(1024)  # type: ignore[attr-defined]
    content = json.dumps(body)
    headers += f"Authorization: {site.key['Authorization']}\r\nContent-Length: {len(content)}\r\n"
    writer.write(
        f"POST /v1/completions HTTP/1.1\r\nHost: a\r\nX-Resumable: 1\r\n{headers}\r\n{content}".encode()
    )
    return reader, writer


async def read_reply(reader: asyncio.StreamReader) -> list[Json]:
    """Raises if a chunk's framing is off by a byte, or the reply does not end in `[DONE]`."""
    head, stream = await reader.readuntil(b"\r\n\r\n"), b""
    if not head.startswith(b"HTTP/1.1 200"):
        raise ValueError(head[:12])
    while size := int(await reader.readuntil(b"\r\n"), 16):
        stream += await reader.readexactly(size)
        if await reader.readexactly(2) != b"\r\n":
            raise ValueError("a chunk is longer than it says")
    *events, last = (line[6:] for line in stream.split(b"\n") if line.startswith(b"data: "))
    if last != b"[DONE]":
        raise ValueError(last)
    return [json.loads(event)["choices"][0] for event in events]


async def visit(site: Site, oracle: Oracle, number: int) -> str | None:
    rng = Random(number)
    stalls, resets, offers, has_stop = (number >> bit & 1 for bit in range(4))
    body: Json = {"prompt": [number, 7], "max_tokens": REPLY_TOKENS, "ignore_eos": True}
    body |= {"stream": True, "return_token_ids": True} | ({"stop": [" the é✓"]} if has_stop else {})
    reader, writer = await dial(site, body, OFFER_OF_HTTP2 * offers)
    try:
        if stalls:
            writer.transport.pause_reading()  # type: ignore[attr-defined]
            await asyncio.sleep(STALL_S * rng.uniform(1, 1.4))
            writer.transport.resume_reading()  # type: ignore[attr-defined]
        if resets:
            await asyncio.sleep(rng.choice((0, rng.random(), 5 * rng.random())))
            return None
        expected = oracle.reply(body["prompt"], body)
        choices = await asyncio.wait_for(read_reply(reader), 180)
        runs, text = [c.get("token_ids", []) for c in choices], "".join(c["text"] for c in choices)
        if ([token for run in runs for token in run], text) != (expected.tokens, expected.text):
            return f"client {number} got another reply"
        if stalls and max(map(len, runs)) < BACKLOG_TOKENS:
            return f"client {number} never held its scheduler up, so it showed nothing"
        return None
    except (ValueError, EOFError, OSError) as error:
        return f"client {number}: {error!r}"
    finally:
        writer.transport.abort()


async def audit(file: Path) -> list[str]:
    site = Site(file)
    oracle = Oracle.load(site.listing["fleet"]["tokenizer"])
    async with site.http:
        complaints = await asyncio.gather(*(visit(site, oracle, number) for number in range(64)))
        return list(filter(None, [*complaints, await leftovers(site, within_s=10)]))


def main() -> int:
    out = Path(tempfile.mkdtemp(prefix="readers-"))
    with running(out / "state", sys.argv[1:]) as file:
        complaints = asyncio.run(audit(file))
    print(
        *complaints,
        f"VERDICT: {'FAIL' if complaints else 'PASS'}. The cluster's files are in {out}.",
        sep="\n",
    )
    return bool(complaints)


if __name__ == "__main__":
    raise SystemExit(main())
