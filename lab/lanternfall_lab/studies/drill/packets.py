"""Sorts what this machine sends on one network card, for a few seconds, by the kind of message. It needs root.

    python -m lanternfall_lab.studies.drill.packets eth0

It keeps only counts, and cannot read TLS. A packet counts for the first message in it, or else for the last one
that began a packet of its connection.
"""

import re
import socket
import time
from collections import Counter
from contextlib import suppress

import typer

_EVERY_PROTOCOL, _LARGEST_PACKET_BYTES, _BUFFER_BYTES = 3, 2**16, 2**24
_TAG = re.compile(rb"[\xa3-\xb8]([A-Z][A-Za-z]{2,23})")  # A short string in MessagePack.
_STARTS = {
    "HTTP": re.compile(rb"POST |GET |HTTP/"),
    "events": re.compile(rb"[0-9a-f]+\r\n(id|data|event|):"),
    "NATS": re.compile(rb"[HR]?(MSG|PUB) |PING|PONG"),
}


def kind_of(content: bytes) -> str | None:
    if not content:
        return "acknowledgement"
    if tag := _TAG.search(content[:28]):
        return tag[1].decode()
    return next((kind for kind, start in _STARTS.items() if start.match(content)), None)


def main(card: str, seconds: float = 4.0) -> None:
    sizes, packets, last_kinds = Counter[str](), Counter[str](), dict[bytes, str]()
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(_EVERY_PROTOCOL)) as tap:
        tap.bind((card, 0))
        tap.settimeout(seconds)
        tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
        until_s = time.monotonic() + seconds
        with suppress(TimeoutError):
            while time.monotonic() < until_s:
                packet, (_, _, direction, *_) = tap.recvfrom(_LARGEST_PACKET_BYTES)
                if direction == socket.PACKET_OUTGOING and packet[9] == socket.IPPROTO_TCP:
                    segment = packet[(packet[0] & 15) * 4 :]
                    connection, content = packet[12:20] + segment[:4], segment[(segment[12] >> 4) * 4 :]
                    kind = kind_of(content) or last_kinds.get(connection, "other")
                    if content:
                        last_kinds[connection] = kind
                    sizes[kind] += len(content)
                    packets[kind] += 1
    print("kind bytes/s packets/s")
    for kind, count in packets.most_common():
        print(kind, round(sizes[kind] / seconds), round(count / seconds))


if __name__ == "__main__":
    typer.run(main)
