"""The nodes in `cluster.json`, for callers that look many times a second. At full size, a read takes 30 ms."""

import os
from pathlib import Path

import msgspec
from msgspec import Struct

from lanternfall.cluster.manifest import NodeEntry


class _Nodes(Struct):
    nodes: list[NodeEntry]


class NodeList:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._version = 0, 0, 0
        self._nodes: dict[str, NodeEntry] = {}

    def by_name(self) -> dict[str, NodeEntry]:
        """Reads the file only if it has been replaced since the last call."""
        try:
            with self._path.open("rb") as file:
                stat = os.fstat(file.fileno())
                if (version := (stat.st_ino, stat.st_mtime_ns, stat.st_size)) != self._version:
                    nodes = msgspec.json.decode(file.read(), type=_Nodes).nodes
                    self._version, self._nodes = version, {node.name: node for node in nodes}
        except FileNotFoundError:
            return {}
        return self._nodes
