"""Bills a call once, though its client sent it several times and each try became a request.

All tries of a call are in one partition. Each whose receipt is in the log claims the call, and all but the first
(see `contests`) are waived. That depends on the log alone, so settlers that overlap bill the same try.

Waivers are paid from a tenant's credit, which grows with what it is billed. Otherwise one call key would buy any
number of samples. The same credit pays for prompts that got no token for a reason that a tenant can bring about.
"""

from collections import Counter, OrderedDict, defaultdict, deque

from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS
from lanternfall.records.contests import CallClaim, Contests
from lanternfall.records.facts import decode_facts
from lanternfall.records.outcome import Bill, Outcome
from lanternfall.records.verdicts import Verdict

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


class Waivers:
    """Decides which of one partition's requests are paid for from credit."""

    def __init__(self, calls: Calls, shares: dict[str, int], repeats: set[str], contests: Contests) -> None:
        self.contests = contests
        self.credits = Credits(shares)
        self.repeats = repeats.copy()  # The pending requests whose completions are to be waived.
        self._calls = calls
        # Waivers that have not been read back, and so not paid for: by request, and their sums by tenant.
        self._promises: dict[str, int] = {}
        self._promised_tokens = Counter[str]()
        # By request, the calls that verdicts will claim once they are read back, for want of a receipt.
        self._claiming: dict[str, bytes] = {}
        # By request, the calls that a completion may yet claim, and how many there are for each call.
        self._expected: dict[str, bytes] = {}
        self._expected_calls = Counter[bytes]()

    def expect_claim(self, request_id: str, call: bytes) -> None:
        if request_id not in self._expected:
            self._expected[request_id] = call
            self._expected_calls[call] += 1

    def expect_no_claim(self, request_id: str) -> None:
        if call := self._expected.pop(request_id, None):
            self._expected_calls[call] -= 1
            if not self._expected_calls[call]:
                del self._expected_calls[call]

    def may_be_claimed(self, call: bytes) -> bool:
        """Whether a try has completed, but has neither a receipt nor a verdict, and so may yet be withdrawn."""
        return call in self._expected_calls and not self._is_claimed(call, "")

    def claim(self, claim: CallClaim) -> None:
        if not self._is_claimed(claim.call, claim.request_id):
            self._calls.add(claim.call)
            self.contests.begin(claim)
        elif (repeat := self.contests.loser(claim)).tokens <= self.credits.tokens(claim.tenant):
            self.credits.spend(repeat.tenant, repeat.tokens)
            self.repeats.add(repeat.request_id)

    def is_granted(self, request_id: str, has_claimed: bool) -> bool:
        """Returns what `grant` would for a completion with a receipt, to which it promises nothing new."""
        return request_id in (self.repeats if has_claimed else self._promises)

    def grant(self, found: Outcome, has_claimed: bool) -> bool:
        """Returns whether credit pays for a request that is being settled."""
        request_id, tenant = found.deciding.request.id, found.deciding.tenant
        if has_claimed or request_id in self._promises:
            return self.is_granted(request_id, has_claimed)
        is_repeat = bool(found.call) and self._is_claimed(found.call, request_id)
        if found.call and found.lacks_receipt and not is_repeat:
            self._claiming[request_id] = found.call
        if not (found.bill is Bill.FROM_CREDIT or (found.bill is Bill.USAGE and is_repeat)):
            return False
        tokens = found.deciding.prompt_tokens + found.completion_tokens
        if tokens > self.credits.tokens(tenant) - self._promised_tokens[tenant]:
            return False
        self._promises[request_id] = tokens
        self._promised_tokens[tenant] += tokens
        return True

    def count(self, verdict: Verdict) -> None:
        """Takes a request's first verdict, as it is read from the log."""
        tenant, tokens = verdict.tenant, verdict.prompt_tokens + verdict.completion_tokens
        self._claiming.pop(verdict.id, None)
        self.contests.close(verdict.id)
        if promised_tokens := self._promises.pop(verdict.id, 0):
            self._promised_tokens[tenant] -= promised_tokens
            if not self._promised_tokens[tenant]:
                del self._promised_tokens[tenant]
        if verdict.id in self.repeats:
            self.repeats.remove(verdict.id)
        elif not verdict.is_waived:
            self.credits.earn(tenant, tokens)
            legs = decode_facts(verdict.legs) if verdict.is_in_doubt else []
            if any(leg.leg == verdict.deciding_leg and leg.ending == "completed" for leg in legs):
                for leg in legs:
                    if leg.call and leg.call not in self._calls:
                        self._calls.add(leg.call)
        elif not verdict.is_free:
            self.credits.spend(tenant, tokens)

    def _is_claimed(self, call: bytes, request_id: str) -> bool:
        """Whether another request than that one carries the call's bill."""
        is_claiming = call in self._claiming.values() and request_id not in self._claiming
        return is_claiming or call in self._calls
