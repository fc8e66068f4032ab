"""Keeps a second copy of a node's archive, in a bucket or a directory.

A log's files stay there when the node drops its own, and the bucket's lifecycle rules then decide their fate.
Several nodes may share a bucket, since a restore takes files that overlap.
"""

import asyncio
import logging

from lanternfall.cluster.store.archive.copies import Copy, open_copy
from lanternfall.cluster.store.archive.holdings import Manifest
from lanternfall.cluster.store.archive.index import Archive
from lanternfall.cluster.store.archive.parquet import Unreadable
from lanternfall.cluster.store.archive.places import open_place
from lanternfall.cluster.store.archive.ranges import merged, without
from lanternfall.cluster.store.archive.shelf import Span
from lanternfall.runtime.archive import is_table
from lanternfall.runtime.store import StoreConnection

log = logging.getLogger(__name__)

_MAX_FAILURES = 3  # Of one stream's files in a row. It is then the place that fails, and not a file.


class Mirror:
    def __init__(self, archive: Archive, url: str) -> None:
        self._archive, self._url = archive, url
        self._copy: Copy | None = None
        self._there: dict[str, set[Span]] = {}  # By stream.
        # This node has had them, and deletes them once replaced.
        self._table_files: dict[str, set[Span]] = {}
        self._announced: Manifest = {}

    def has(self, stream: str, span: Span) -> bool:
        return span in self._there.get(stream, ())

    async def update(self, connection: StoreConnection, manifest: Manifest) -> None:
        """Uploads each file that is not there. Raises `OSError`, once it has tried the rest, if any has failed."""
        if not self._copy:
            self._copy = await open_copy(connection, open_place(self._url), self._archive.folder.name)
        await asyncio.to_thread(self._update, self._copy, manifest)

    def audit(self) -> None:
        """Finds the files that the place has lost or spoiled, for the next update to upload again. It blocks."""
        for stream, there in list(self._there.items()):
            assert self._copy
            ours = there & set(self._archive.shelf(stream).files)
            if gone := (ours - self._copy.survey(stream, ours).keys()) & there:
                facts = {"stream": stream, "files": len(gone)}
                # A node that shares the bucket deletes a file of the same name once it has replaced that.
                log.warning("the archive's bucket lacks files, which are uploaded again", extra=facts)
                there -= gone
                self._announced = {}

    def _update(self, copy: Copy, manifest: Manifest) -> None:
        for stream in manifest.keys() - self._there.keys():
            self._there[stream] = set(copy.listed(stream))
        if manifest != self._announced:
            copy.expect(manifest)
            self._announced = manifest
        # Tables are listed first and uploaded last, so that no table there is ahead of its log.
        tables = {name: self._archive.table(name) for name, each in manifest.items() if is_table(each.config)}
        logs = {name: self._archive.shelf(name).files for name in manifest if name not in tables}
        errors = [error for name, files in logs.items() for error in self._upload(copy, name, files)]
        if all(self.has(name, span) for name, files in logs.items() for span in files[-1:]):
            for name, current in tables.items():
                errors += self._upload(copy, name, list(current))
                held = merged(
                    r for span, file in current.items() if self.has(name, span) for r in file.ranges
                )
                had = self._table_files.setdefault(name, set())
                had.update(current)
                for span in had - current.keys():
                    # Otherwise the node has lost it, and not replaced it.
                    if not without([span.range], held):
                        self._there[name].discard(span)
                        copy.delete(name, span)
                        had.discard(span)
        if errors:
            raise errors[0]

    def _upload(self, copy: Copy, stream: str, files: list[Span]) -> list[OSError]:
        errors: list[OSError] = []
        in_a_row, there = 0, self._there[stream]
        for span in [span for span in files if span not in there]:
            try:
                with self._archive.setting_aside_if_unreadable(stream, span):
                    content = self._archive.shelf(stream).path(span).read_bytes()
                copy.put(stream, span, content)
                there.add(span)
            except Unreadable as error:
                self._archive.check(stream, span)
                errors.append(OSError(f"{stream}/{span.name} is damaged: {error}"))
            except OSError as error:
                errors.append(error)
            if (in_a_row := 0 if span in there else in_a_row + 1) == _MAX_FAILURES:
                break
        return errors
