"""Keeps the list of the schedulers that have lately sent a node `Follow`."""

from lanternfall.protocol.node import NodeIO

_FOLLOW_LASTS_S = 3.0


class Followers:
    def __init__(self, io: NodeIO) -> None:
        self._io = io
        self._until_s: dict[str, float] = {}

    def add(self, name: str) -> None:
        self._until_s[name] = self._io.now_s() + _FOLLOW_LASTS_S

    def current(self) -> list[str]:
        now_s = self._io.now_s()
        self._until_s = {name: until_s for name, until_s in self._until_s.items() if until_s > now_s}
        return list(self._until_s)
