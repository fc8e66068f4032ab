"""Keeps a second copy of a node's archive, in a bucket or a directory.

A log's files stay there when the node drops its own, so the bucket's lifecycle rules decide how long they last.
Several nodes may share a bucket, since a restore takes files that overlap.
"""

from collections.abc import Collection

from lanternfall.cluster.store.archive import parquet
from lanternfall.cluster.store.archive.index import Archive
from lanternfall.cluster.store.archive.places import Place, open_place
from lanternfall.cluster.store.archive.shelf import Span


class Mirror:
    def __init__(self, archive: Archive, url: str) -> None:
        self._archive, self._url = archive, url
        self._place: Place | None = None
        self._there: set[str] = set()
        self._table_files: set[str] = set()  # This node has had them, and deletes them there once replaced.

    def update(self, tables: Collection[str]) -> None:
        """Uploads each file that is not there yet. It blocks, and raises `OSError` if it does not finish."""
        store_id, shelves = self._archive.folder.name, dict(self._archive.shelves)
        # Tables are listed first and uploaded last, so that no table there is ahead of its log.
        spans = {name: shelves[name].files for name in sorted(shelves, key=lambda name: name not in tables)}
        table_files = set[str]()
        for stream in reversed(spans):
            for span in spans[stream]:
                name = f"{store_id}/{stream}/{span.name}"
                place = self._open()
                if name not in self._there:
                    self._check(stream, span)
                    place.put(name, shelves[stream].path(span).read_bytes())
                    self._there.add(name)
                if stream in tables:
                    table_files.add(name)
        for name in self._table_files - table_files:
            self._open().delete(name)
            self._there.discard(name)
        self._table_files = table_files

    def _open(self) -> Place:
        if not self._place:
            place = open_place(self._url)
            self._there = set(place.names(self._archive.folder.name))
            self._place = place
        return self._place

    def _check(self, stream: str, span: Span) -> None:
        """A damaged file is set aside as it is read, so the next update finds a good copy in its place."""
        try:
            self._archive.read(stream, span)
        except parquet.Unreadable as error:
            raise OSError(f"{stream}/{span.name} is damaged: {error}") from None
