"""How a client finds the pacer of a store node in another region, so that its answers keep to the link's quota.

Under `up`, the layout says where every node is. A store node that was started by hand has no known region, and nor
has a command. But no answer can cross a link in under half of that link's round trip, so a client that never hears
one so quickly takes itself to be far.
"""

import asyncio
import hashlib
import time
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Final

import msgspec
from nats.errors import NoRespondersError

from lanternfall.runtime.nats_client import NatsClient
from lanternfall.runtime.tls import key_for

PACER_KEY: Final = "store-pacer"
_FIRST_CLIENT_RANK, _EVERY_PACE = 128, 127  # As in the pacer, which can import nothing of ours.
_PINGS, _ACCEPT_S = 2, 1.5


class RelayNotice(msgspec.Struct):
    """What the keeper of a node that was started by hand tells a client."""

    port: int = 0  # Of its pacer, or 0 if the fleet has no links.
    near_s: float = 0.0  # An answer that takes less has crossed none.
    calls_bytes_per_s: int = 0


def notice_subject(server_name: str) -> str:
    return f"replicas.relay.{hashlib.sha256(server_name.encode()).hexdigest()[:16]}"


@dataclass(frozen=True)
class Relays:
    known: Mapping[str, str] = field(default_factory=dict)  # By the address of a far store node: its pacer's.
    pace: int = _EVERY_PACE  # The one that leads to this client's region, if that is known.
    calls_bytes_per_s: int = 0  # As in a `RelayNotice`, which replaces it.
    writes_much: bool = True  # Only schedulers and commands write settings and tenants.
    closed: set[str] = field(default_factory=set)  # The pacers that were out of reach, until a store answers.

    @property
    def must_ask(self) -> bool:
        return self.pace == _EVERY_PACE

    def greeting(self, secret: bytes) -> bytes:
        """Returns what a client must say first to a pacer."""
        return key_for(PACER_KEY, secret).encode() + bytes([_FIRST_CLIENT_RANK + self.pace])


def closed_port_error(relay: str) -> str:
    return (
        f"that store node is in another region, so it answers only through its pacer, and {relay} cannot be "
        "reached; open that port between regions"
    )


async def is_open(relay: str) -> bool:
    """A firewall's silence is told from a busy pacer's, whose kernel accepts at once."""
    host, _, port = relay.rpartition(":")
    with suppress(OSError):
        async with asyncio.timeout(_ACCEPT_S):
            (await asyncio.open_connection(host, port))[1].close()
            return True
    return False


async def ask_for_relay(client: NatsClient, address: str, within_s: float) -> tuple[str, int]:
    """Returns the address of that store node's pacer, or nothing if it is near, and the pace of calls."""
    asked_s = time.monotonic()
    try:
        reply = await client.request(notice_subject(client.server_name), b"", within_s)
    except NoRespondersError:
        return "", 0
    notice = msgspec.json.decode(reply.data, type=RelayNotice)
    for pings_left in range(_PINGS, -1, -1):
        if not notice.port or time.monotonic() - asked_s < notice.near_s:
            return "", 0
        if pings_left:
            asked_s = time.monotonic()
            await client.flush(round(within_s))
    return f"{address.rpartition(':')[0]}:{notice.port}", notice.calls_bytes_per_s
