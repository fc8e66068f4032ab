"""Lets schedulers give each other the records that they lack, at a cost that does not grow with the tenants.

Records fall into buckets by their names. A question holds a checksum of each bucket, and the answer holds the
records of some buckets that differ.
"""

import zlib
from array import array
from collections.abc import Callable, Collection, Iterator
from hashlib import blake2s
from itertools import islice

from lanternfall.cluster.handover import port_owner
from lanternfall.config.directory import TenantDirectory
from lanternfall.config.tenant_records import decode_record
from lanternfall.protocol.node import Node
from lanternfall.protocol.tenants import AskTenants, TellTenants, TookTenants
from lanternfall.runtime.process import rest

_BUCKETS = 512
_PIECE_BYTES = 30_000  # Any node may send this much over any link.
_MAX_PIECES = 4
AWAIT_RECEIPTS_S = 3.0
_AWAIT_HOLDER_S = 10.0
_RETRY_S = 0.1


class Buckets:
    """The directory's records by bucket, with checksums that are kept up to date."""

    def __init__(self, directory: TenantDirectory) -> None:
        self._directory = directory
        self._records: list[dict[str, bytes]] = [{} for _ in range(_BUCKETS)]
        self._checksums = array("I", [0] * _BUCKETS)
        self._update(directory.encoded)
        directory.watchers.append(self._update)

    def checksums(self) -> bytes:
        return self._checksums.tobytes()

    def differing_from(self, checksums: bytes) -> list[dict[str, bytes]]:
        if checksums == self.checksums():
            return []
        rows = zip(self._records, self._checksums, array("I", checksums), strict=True)
        return [records for records, ours, theirs in rows if records and ours != theirs]

    def _update(self, names: Collection[str]) -> None:
        for name in names:
            if content := self._directory.encoded.get(name):
                bucket = zlib.crc32(name.encode()) % _BUCKETS
                for version in filter(None, (self._records[bucket].get(name), content)):
                    self._checksums[bucket] ^= int.from_bytes(blake2s(version, digest_size=4).digest())
                self._records[bucket][name] = content


class PeerExchange:
    def __init__(self, core: Node, directory: TenantDirectory, is_current: Callable[[], bool]) -> None:
        self._core = core
        self._directory = directory
        self._is_current = is_current
        self._buckets = Buckets(directory)
        self.has_heard_all = False  # From a scheduler that had caught up itself.
        self.is_learning = False  # An answer to the latest question had news, and was not the whole of them.
        self._told_all: set[str] = set()  # Those whose answer left nothing to learn from them.
        self._awaited: set[int] = set()  # Receipts.
        core.handlers |= {AskTenants: self._on_ask, TellTenants: self._on_tell, TookTenants: self._on_took}

    def ask(self) -> bool:
        """Asks one scheduler of this region, and one of any. Returns whether there was one to ask."""
        core, me = self._core, self._core.io.me
        groups = [
            [name for name in core.names_of("scheduler", region) if name != me.name]
            for region in (me.region, None)
        ]
        asked = {core.io.rng.choice(names) for names in groups if names}
        self.is_learning = False
        core.io.broadcast(sorted(asked), AskTenants(self._buckets.checksums()))
        return bool(asked)

    async def tell_those_at_this_port(self, names: Collection[str]) -> bool:
        """Returns whether they all have those tenants' records.

        An operator's call reaches one process, but another may be about to take the port, or just have.
        """
        io, encoded = self._core.io, self._directory.encoded
        tells = [
            (other, TellTenants(piece, has_more=False, is_all=False, receipt=io.rng.randrange(1, 2**31)))
            for other in self._others_at_this_port()
            for piece in _in_pieces([{name: encoded[name] for name in names if name in encoded}])
        ]
        receipts, give_up_s = {tell.receipt for _, tell in tells}, io.now_s() + AWAIT_RECEIPTS_S
        self._awaited |= receipts
        while tells and io.now_s() < give_up_s:
            for other, tell in tells:
                io.send(other, tell)
            await rest(_RETRY_S)
            others = self._others_at_this_port()
            tells = [
                (other, tell) for other, tell in tells if other in others and tell.receipt in self._awaited
            ]
        self._awaited -= receipts
        return not tells

    async def hear_those_at_this_port(self) -> None:
        """For a successor, before it takes the port. Whoever answers knows of it, and passes on later edits."""
        io = self._core.io
        give_up_s = io.now_s() + _AWAIT_HOLDER_S  # The holder may have died.
        self._told_all.clear()
        while self._told_all.isdisjoint(self._others_at_this_port()) and io.now_s() < give_up_s:
            io.broadcast(self._others_at_this_port(), AskTenants(self._buckets.checksums()))
            await rest(_RETRY_S)

    def _others_at_this_port(self) -> list[str]:
        me = self._core.io.me
        near = self._core.names_of("scheduler", me.region)
        return [name for name in near if name != me.name and port_owner(name) == port_owner(me.name)]

    def _on_ask(self, sender: str, ask: AskTenants) -> None:
        io = self._core.io
        buckets = self._buckets.differing_from(ask.checksums)
        io.rng.shuffle(buckets)  # Otherwise buckets in which the asker is ahead could fill every answer.
        pieces = list(islice(_in_pieces(buckets), _MAX_PIECES + 1))
        for number, piece in enumerate(pieces[:_MAX_PIECES], start=1):
            # An earlier piece may be lost, so only an answer of one piece shows that the asker has everything.
            io.send(sender, TellTenants(piece, number < len(pieces), self._is_current() and len(pieces) == 1))

    def _on_tell(self, sender: str, tell: TellTenants) -> None:
        has_news = bool(self._directory.merge(map(decode_record, tell.records)))
        self.is_learning |= has_news and tell.has_more
        self.has_heard_all |= tell.is_all
        if tell.receipt:
            self._core.io.send(sender, TookTenants(tell.receipt))
        elif tell.is_all:
            self._told_all.add(sender)

    def _on_took(self, sender: str, took: TookTenants) -> None:
        self._awaited.discard(took.receipt)


def _in_pieces(buckets: list[dict[str, bytes]]) -> Iterator[list[bytes]]:
    piece: list[bytes] = []
    size_bytes = 0
    for content in (content for bucket in buckets for content in bucket.values()):
        if piece and size_bytes + len(content) > _PIECE_BYTES:
            yield piece
            piece = []
            size_bytes = 0
        piece.append(content)
        size_bytes += len(content)
    yield piece
