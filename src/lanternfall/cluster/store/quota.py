"""How fast a store node may send to each peer: its part of the store's quota on the link between them."""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from lanternfall.cluster.manifest import BOOTSTRAP_KEY, decode_bootstrap
from lanternfall.cluster.store.pacer import MAX_FLOW_BYTES
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet, Link
from lanternfall.config.quotas import LinkQuotas, store_calls_bytes_per_s
from lanternfall.protocol.node import paced_regions, store_regions
from lanternfall.runtime.node import CONTROL_TABLE
from lanternfall.runtime.process import read_if_present, rest, write_if_room
from lanternfall.runtime.relays import RelayNotice
from lanternfall.runtime.store import StoreAway, StoreConnection, Table

PUBLISHED_FILE = "quota"  # On the node's disk, so that it holds from the next start on.
CATCH_UP_BYTES = 2**20  # If the fleet is not known: the store's quota for 60 ms on a link of 10 Gb/s.
_POLL_S = 1.0


def _on_link(fleet: Fleet, link: Link) -> float:
    return LinkQuotas(fleet, link).sender_quota("store").bytes_per_s


def towards_each(fleet: Fleet, region: str) -> Sequence[float]:
    """Returns bytes a second by `paced_regions`, for a node in that region. Paces share a link equally."""
    regions = paced_regions(fleet)
    paces_to = Counter(regions)
    return [
        _on_link(fleet, fleet.link_between[region, other]) / (paces_to[region] * paces_to[other])
        if other != region
        else math.inf
        for other in regions
    ]


def least_in(fleet: Fleet) -> float:
    """Returns bytes a second towards any peer, for a node that does not know which regions it and they are in."""
    pairs = math.prod(count for _, count in Counter(store_regions(fleet)).most_common(2))
    return min((_on_link(fleet, link) / pairs for link in fleet.links), default=math.inf)


def catch_up_bytes_in(fleet: Fleet | None, region: str | None = None) -> int:
    """Returns how much NATS may have in flight to peers that copy from it: enough to fill the longest link's quota.

    It is one window for all streams and peers, and NATS waits for acknowledgements in batches, so it is doubled.
    """
    if fleet is None:
        return CATCH_UP_BYTES
    windows = [
        2 * _on_link(fleet, link) * max(link.rtt_ms, 5) / 1000
        for link in fleet.links
        if region is None or (link.source == region and link.target in store_regions(fleet))
    ]
    return int(min(max(windows, default=CATCH_UP_BYTES), MAX_FLOW_BYTES / 2))  # The pacer must not drop it.


def relay_notice(fleet: Fleet, port: int) -> RelayNotice:
    rtts_ms = [link.rtt_ms for link in fleet.links]
    return (
        RelayNotice(port, min(rtts_ms) / 2000, store_calls_bytes_per_s(fleet)) if rtts_ms else RelayNotice()
    )


async def follow_published(
    connection: StoreConnection, root: Path, on_fleet: Callable[[Fleet], None] = lambda fleet: None
) -> NoReturn:
    """Keeps the pacer's file up to date with the fleet that was last published."""
    table, revision = Table(connection, CONTROL_TABLE), 0
    while True:
        with suppress(StoreAway):
            if entry := await table.get_newer(BOOTSTRAP_KEY, revision):
                with suppress(InputError):  # Another release has published it.
                    on_fleet(fleet := decode_bootstrap(entry.value).layout.fleet)
                    content = str(least_in(fleet)).encode()
                    write_if_room(root / PUBLISHED_FILE, content)
                    if read_if_present(root / PUBLISHED_FILE) != content:
                        raise StoreAway
                revision = entry.revision
        await rest(_POLL_S)
