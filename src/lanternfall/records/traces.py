"""What is left of a verdict that is dropped while a recorder may still ship facts of its time.

Until every trio's marks have passed a request, a fact of it may be a repeat or a late first copy, and no time can
tell which. So the log keeps its verdict until then. If the store needs that room first, as it does while a region
is cut off, the settler appends eight bytes for each verdict and releases the rest.
"""

from collections.abc import Iterable, Iterator
from hashlib import blake2b

import msgspec
from msgspec import Struct

from lanternfall.records.facts import pack
from lanternfall.records.log import Entry, Kind
from lanternfall.records.plain import decode_outlines
from lanternfall.records.verdicts import decode_verdicts

TRACE_BYTES = 8
_ENTRY_BYTES = 256 * 1024


class Traces(Struct, array_like=True, gc=False):
    """Some of one page's."""

    through: int = 0  # The entry of the last of their verdicts.
    begun_ms: int = 0  # None of their requests began later.
    joined: bytes = b""
    spares: bytes = b""  # See `spares`.


# Release 0.4.0 takes such an entry for a mark that says nothing, and ignores the field after that mark's last.
_EMPTY_MARK = (1, "", "", 0, 0, 0, 0, False, 0, False, 0)
_decode = msgspec.msgpack.Decoder(
    tuple[int, str, str, int, int, int, int, bool, int, bool, int, Traces]
).decode


def trace_of(request_id: str) -> bytes:
    return blake2b(request_id.encode(), digest_size=TRACE_BYTES).digest()


def encode_traces(traces: Traces) -> bytes:
    return pack((*_EMPTY_MARK, traces))


def decode_traces(body: bytes) -> Traces:
    traces: Traces = _decode(body)[-1]
    return traces


def each_trace(traces: Traces) -> Iterator[bytes]:
    return (traces.joined[at : at + TRACE_BYTES] for at in range(0, len(traces.joined), TRACE_BYTES))


class Tracer:
    """Gathers the traces that must outlast some entries, which may be earlier traces."""

    def __init__(self, forgotten_ms: int) -> None:
        """A request that began by that time needs none."""
        self._forgotten_ms = forgotten_ms
        self._found: list[tuple[int, Traces]] = []
        self._unfilled: dict[int, Traces] = {}  # By page.
        self.size_bytes = 0

    def take(self, entry: Entry) -> None:
        if entry.kind is Kind.TRACES:
            self._add(entry.page, decode_traces(entry.body))
        elif entry.kind is Kind.VERDICTS and (verdicts := decode_verdicts(entry.body)):
            begun_ms = max(
                max([verdict.arrived_ms, *(leg.begun_ms for leg in decode_outlines(verdict.legs))])
                for verdict in verdicts
            )
            joined = b"".join(trace_of(verdict.id) for verdict in verdicts)
            self._add(entry.page, Traces(entry.sequence, begun_ms, joined))

    def bodies(self) -> Iterable[tuple[int, bytes]]:
        """Returns each with its page."""
        return [(page, encode_traces(traces)) for page, traces in self._found]

    def _add(self, page: int, new: Traces) -> None:
        if new.begun_ms <= self._forgotten_ms:
            return
        self.size_bytes += len(new.joined)
        if (known := self._unfilled.get(page)) and len(known.joined) < _ENTRY_BYTES:
            known.through, known.begun_ms = max(known.through, new.through), max(known.begun_ms, new.begun_ms)
            known.joined += new.joined
        else:
            self._unfilled[page] = new
            self._found.append((page, new))
