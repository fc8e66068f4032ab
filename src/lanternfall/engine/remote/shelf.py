"""Gives each transfer over a link its file on the engine's shelf, within the shelf's declared size."""

import logging
from collections.abc import Callable
from typing import TypeVar

from lanternfall.engine.interface import ByteSource, Shelf
from lanternfall.engine.remote.client import EngineClient
from lanternfall.engine.remote.leases import Export
from lanternfall.engine.remote.sequence import RemoteSequence
from lanternfall.engine.remote.shelf_files import IncomingFile, OutgoingFile, ShelfFile, is_overbooked
from lanternfall.protocol.tokens import BLOCK_BYTES, BLOCK_TOKENS

log = logging.getLogger(__name__)

F = TypeVar("F", bound=ShelfFile)


class RemoteShelf(Shelf[RemoteSequence]):
    def __init__(self, client: EngineClient, take_export: Callable[[RemoteSequence, Export], bool]) -> None:
        self._client, self._take_export = client, take_export
        self._files: list[ShelfFile] = []

    def open_outgoing(self, sequence: RemoteSequence, first_block: int, end_block: int) -> ByteSource | None:
        end_tokens = min(end_block * BLOCK_TOKENS, sequence.offer.context_tokens)
        sequence.outgoing = self._open(OutgoingFile, sequence, range(first_block * BLOCK_TOKENS, end_tokens))
        return sequence.outgoing

    def open_incoming(self, sequence: RemoteSequence) -> bool:
        tokens = range(sequence.cached_blocks * BLOCK_TOKENS, sequence.offer.context_tokens)
        sequence.incoming = sequence.incoming or self._open(IncomingFile, sequence, tokens)
        return sequence.incoming is not None

    def _open(self, kind: type[F], sequence: RemoteSequence, tokens: range) -> F | None:
        if not (spec := self._client.trial.shelf):
            return None
        try:
            file = kind(spec, sequence.offer.root, tokens, sequence.offer.first_block * BLOCK_BYTES)
        except OSError as error:
            log.warning("no file could be made on the engine's shelf: %s", error)
            return None
        self._files = [each for each in self._files if not each.is_closed] + [file]
        if sum([each.size_bytes for each in self._files]) > spec.capacity_bytes or is_overbooked(spec):
            file.close()
            return None
        return file

    def receive(self, sequence: RemoteSequence, start: int, data: bytes) -> bool:
        if not sequence.incoming or sequence.incoming.is_closed:
            return False
        try:
            export = sequence.incoming.add(start, data)
        except (ValueError, OSError) as error:
            log.warning("KV cache from another region was dropped: %s", error)
            return False
        return export is None or self._take_export(sequence, export)
