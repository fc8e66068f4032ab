"""The prefix index of Dynamo and llm-d: every block event, applied to a map that forgets nothing."""

from collections.abc import Container

from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.scheduler.state.prefix_index import PrefixIndex

_APPLIES_BETWEEN_SWEEPS = 1500  # About five minutes.


class EveryBlock(KvEventPublisher):
    """Announces all of a radix node's blocks, rather than a few keys."""

    def keys_in(self, hashes: bytes, start: int) -> bytes:
        return hashes


class ExactIndex(PrefixIndex):
    def __init__(self, living: Container[int]) -> None:
        """`living` has the numbers of the pods that still exist."""
        super().__init__(0)
        self.pods_of: dict[int, int] = {}  # For each key, a bit for each pod.
        self._living = living
        self._applies = 0

    def note(self, pod: int, added: bytes, removed: bytes) -> None:
        pods_of, bit = self.pods_of, 1 << pod
        for key in _keys(added):
            pods_of[key] = pods_of.get(key, 0) | bit
        self.forget(pod, removed)

    def apply(self) -> None:
        self._applies += 1
        if self._applies % _APPLIES_BETWEEN_SWEEPS == 0:  # A dead pod withdraws nothing.
            seen = 0
            for pods in self.pods_of.values():
                seen |= pods
            if dead := sum(1 << pod for pod in range(seen.bit_length()) if pod not in self._living) & seen:
                self.pods_of = {key: pods & ~dead for key, pods in self.pods_of.items() if pods & ~dead}

    def forget(self, pod: int, keys: bytes) -> None:
        pods_of, others = self.pods_of, ~(1 << pod)
        for key in _keys(keys):
            if pods := pods_of.pop(key, 0) & others:
                pods_of[key] = pods

    def holders(self, hashes: bytes) -> dict[int, int]:
        found: dict[int, int] = {}
        keys, seen = _keys(hashes), 0
        for blocks, pods in zip(range(len(keys), 0, -1), map(self.pods_of.get, reversed(keys)), strict=True):
            if pods and (new := pods & ~seen):
                seen |= new
                while new:
                    pod = new.bit_length() - 1
                    found[pod], new = blocks, new ^ 1 << pod
        return found


def _keys(hashes: bytes) -> list[int]:
    return memoryview(hashes[: len(hashes) // 8 * 8]).cast("Q").tolist()
