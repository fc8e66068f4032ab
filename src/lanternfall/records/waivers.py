"""Bills a call once, though its client sent it several times and each try became a request.

All tries of a call are in one partition. The first whose completion is in the log claims the call, and the others
are waived. That depends on the log's order alone, so two settlers that overlap cannot each bill a different try.

Waivers are paid from a tenant's credit, which grows with what it is billed. Otherwise one call key would buy any
number of samples.
"""

from collections import OrderedDict, defaultdict, deque

from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS

KEY_BYTES = 8
CHUNK_BYTES = 8192 * KEY_BYTES
MAX_CHUNKS = 512  # Four million calls in each partition: at least 12 minutes of 22,000 requests/s.
FIRST_CREDIT_TOKENS = MAX_CONTEXT_TOKENS  # In each partition. It covers the longest request.
MAX_CREDIT_TOKENS = 100_000_000
BILLED_PER_WAIVED = 10
MAX_CREDITS = 50_000  # Tenants in each partition. A checkpoint holds them all, and must fit in one message.
_BUCKETS = 4096


class Calls:
    """The latest calls that have been claimed, in order. A set of them would take ten times the memory."""

    def __init__(self, first_chunk: int = 0, max_chunks: int = MAX_CHUNKS) -> None:
        self.first_chunk = first_chunk  # The number of the oldest in `chunks`.
        self.chunks: deque[bytes] = deque()
        self.tail = bytearray()  # The keys that do not yet fill a chunk.
        self._max_chunks = max_chunks
        self._buckets: defaultdict[int, bytearray] = defaultdict(bytearray)  # Each has its oldest key first.

    @property
    def end_chunk(self) -> int:
        return self.first_chunk + len(self.chunks)

    def __contains__(self, call: bytes) -> bool:
        key = _key_of(call)
        return key in self._bucket(key)

    def add(self, call: bytes) -> None:
        key = _key_of(call)
        self._bucket(key).extend(key)
        self.tail += key
        if len(self.tail) < CHUNK_BYTES:
            return
        self.chunks.append(bytes(self.tail))
        self.tail.clear()
        if len(self.chunks) > self._max_chunks:
            self.first_chunk += 1
            for forgotten in _keys_in(self.chunks.popleft()):
                del self._bucket(forgotten)[:KEY_BYTES]

    def add_all(self, keys: bytes) -> None:
        for key in _keys_in(keys):
            self.add(key)

    def _bucket(self, key: bytes) -> bytearray:
        return self._buckets[int.from_bytes(key) % _BUCKETS]


def _key_of(call: bytes) -> bytes:
    return call[-KEY_BYTES:].rjust(KEY_BYTES, b"\0")


def _keys_in(keys: bytes) -> list[bytes]:
    return [keys[at : at + KEY_BYTES] for at in range(0, len(keys), KEY_BYTES)]


class Credits:
    """How many tokens may still be waived for each tenant. The one that has been idle longest starts afresh."""

    def __init__(self, shares: dict[str, int]) -> None:
        # In billed tokens, of which `BILLED_PER_WAIVED` pay for one that is waived. The last to change is last.
        self.shares = OrderedDict(list(shares.items())[-MAX_CREDITS:])

    def tokens(self, tenant: str) -> int:
        return self._share(tenant) // BILLED_PER_WAIVED

    def earn(self, tenant: str, billed_tokens: int) -> None:
        self._set(tenant, min(self._share(tenant) + billed_tokens, MAX_CREDIT_TOKENS * BILLED_PER_WAIVED))

    def spend(self, tenant: str, waived_tokens: int) -> None:
        self._set(tenant, self._share(tenant) - waived_tokens * BILLED_PER_WAIVED)

    def _set(self, tenant: str, share: int) -> None:
        self.shares[tenant] = share
        self.shares.move_to_end(tenant)
        if len(self.shares) > MAX_CREDITS:
            self.shares.popitem(last=False)

    def _share(self, tenant: str) -> int:
        return self.shares.get(tenant, FIRST_CREDIT_TOKENS * BILLED_PER_WAIVED)
