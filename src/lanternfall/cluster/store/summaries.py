"""Keeps a node's description of its tables small, however old the store is.

The usage table gains keys for good, and nearly all of them are the same at every node. So the node that asks sends
a digest of each stretch of its revisions. The answer leaves out the stretches in which both have the same latest
keys, since neither can lack anything there.
"""

import hashlib
from bisect import bisect_right

import msgspec
from msgspec.structs import replace

from lanternfall.cluster.store.archive.ranges import Ranges, merged
from lanternfall.cluster.store.replicas import STEADY_TABLES, Replica, Replicas

Summary = dict[str, list[tuple[int, str]]]  # By table: the last revision of each stretch, and its digest.

# Of one table, at 28 bytes each. The oldest go first, so what is cut off is mostly what the asker has yet to reach.
MAX_KEYS = 50_000
_MAX_RUNS = 1024  # Earlier ones were compared when they were new.
_STRETCHES, _LEAST_KEYS = 256, 64


def summary_of(replicas: Replicas) -> Summary:
    return {name: _Keys(each.merged()).summary() for name, each in replicas.items() if each.limits.is_table}


def abridged(replicas: Replicas, summary: Summary) -> Replicas:
    """Returns what the node with that summary needs to know. It gets no keys of a table that it has not named."""

    def abridge(name: str, replica: Replica) -> Replica:
        replica = replica.merged() if name in summary else replica.with_keys({})
        runs = replica.runs[-_MAX_RUNS:] if name in STEADY_TABLES else replica.runs
        shared, names = _Keys(replica).compare(summary[name]) if name in summary else ([], [])
        keys = {each: replica.keys[each] for each in names[:MAX_KEYS]}
        is_cut = name not in summary or len(keys) < len(names)
        return replace(replica, runs=runs, shared=shared, keys=keys, is_cut=is_cut)

    return {name: abridge(name, each) if each.limits.is_table else each for name, each in replicas.items()}


class _Keys:
    """A table's keys, in the order of their latest revisions."""

    def __init__(self, replica: Replica) -> None:
        self._last_seq = replica.last_seq
        seqs = [value.seq for value in replica.keys.values()]
        names, order = list(replica.keys), sorted(range(len(seqs)), key=seqs.__getitem__)
        self._names, self._seqs = [names[at] for at in order], [seqs[at] for at in order]

    def summary(self) -> list[tuple[int, str]]:
        """The newest stretches are the shortest, since those are the ones that differ."""
        stretches, end, last_seq, size = [], len(self._seqs), self._last_seq, _LEAST_KEYS
        while end:
            start = max(end - size, 0)
            stretches.append((last_seq, self._digest(start, end)))
            end, last_seq = start, self._seqs[start - 1]
            size = max(size, min(2 * size, len(self._seqs) // _STRETCHES))
        return stretches[::-1]

    def compare(self, stretches: list[tuple[int, str]]) -> tuple[Ranges, list[str]]:
        """Returns the revisions in which the other node has the same keys, and the keys outside those."""
        shared, others, start, first_seq = [], list[str](), 0, 1
        for last_seq, digest in stretches:
            end = bisect_right(self._seqs, last_seq)
            if self._digest(start, end) == digest:
                shared.append((first_seq, last_seq))
            else:
                others += self._names[start:end]
            start, first_seq = end, last_seq + 1
        return merged(shared), others + self._names[start:]

    def _digest(self, start: int, end: int) -> str:
        content = msgspec.msgpack.encode((self._names[start:end], self._seqs[start:end]))
        return hashlib.blake2b(content, digest_size=8).hexdigest()
