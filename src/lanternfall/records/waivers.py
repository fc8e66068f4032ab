"""Bills a call once, though its client sent it several times and each try became a request.

All tries of a call are in one partition. Each whose receipt is in the log claims the call, and all but the first
(see `contests`) are waived. A settler claims for a completion that will get no receipt, by appending it again. So
claims depend on the log alone, and settlers that overlap bill the same try. If no try completes, see `tries`, and
if a better one comes too late, `carriers`.

Waivers are paid from a tenant's credit, which grows with what it is billed. Otherwise one call key would buy any
number of samples. A call's first few repeats may overdraw it, so one that has spent it takes nothing from others.
The same credit pays for prompts that got no token for a reason that a tenant can bring about.
"""

from collections import Counter, OrderedDict, defaultdict, deque

from msgspec.structs import replace

from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS
from lanternfall.records.carriers import Carrier, Carriers
from lanternfall.records.checkpoint import Checkpoint
from lanternfall.records.contests import CallClaim, Contests
from lanternfall.records.corrections import Rebill
from lanternfall.records.facts import Resumes, decode_facts
from lanternfall.records.marks import FOREVER_MS
from lanternfall.records.outcome import Bill, Outcome
from lanternfall.records.tries import NO_BILL, Rank, Tries
from lanternfall.records.truths import Truth
from lanternfall.records.verdicts import Verdict

KEY_BYTES = 8
CHUNK_BYTES = 8192 * KEY_BYTES
MAX_CHUNKS = 512  # Four million calls in each partition: at least 12 minutes of 22,000 requests/s.
FIRST_CREDIT_TOKENS = MAX_CONTEXT_TOKENS  # In each partition. It covers the longest request.
MAX_CREDIT_TOKENS = 100_000_000
BILLED_PER_WAIVED = 10
OVERDRAWING_REPEATS = 8  # Of each call.
OVERDRAFT_TOKENS = 16 * FIRST_CREDIT_TOKENS
_CORRECTION_TOKENS = 1000  # The least credit that one takes, since it is kept for good.
_MAX_REPEATED_CALLS = 5000  # A checkpoint holds them all.
_FIRST_SHARE, _MAX_SHARE = FIRST_CREDIT_TOKENS * BILLED_PER_WAIVED, MAX_CREDIT_TOKENS * BILLED_PER_WAIVED
MAX_CREDITS = 50_000  # Tenants in each partition. A checkpoint holds them all, and must fit in one message.
_BUCKETS = 32_768
_SECOND = b"+"  # After a call's key: the try to bill if its carrier is withdrawn.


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
        return (key := _key_of(call)) in self._bucket(key)

    def add(self, call: bytes) -> bool:
        """Returns False if it has that call already."""
        bucket = self._bucket(key := _key_of(call))
        if key in bucket:
            return False
        bucket += key
        self.tail += key
        if len(self.tail) == CHUNK_BYTES:
            self._close_chunk()
        return True

    def _close_chunk(self) -> None:
        self.chunks.append(bytes(self.tail))
        self.tail.clear()
        if len(self.chunks) > self._max_chunks:
            self.first_chunk += 1
            for forgotten in _keys_in(self.chunks.popleft()):
                del self._bucket(forgotten)[:KEY_BYTES]

    def add_all(self, keys: bytes) -> None:
        """Takes a stored chunk, or the tail that follows the last."""
        for key in _keys_in(keys):
            self._bucket(key).extend(key)
        self.tail += keys
        if len(self.tail) == CHUNK_BYTES:
            self._close_chunk()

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
        return self.shares.get(tenant, _FIRST_SHARE) // BILLED_PER_WAIVED

    def earn(self, tenant: str, billed_tokens: int) -> None:
        share = self.shares.get(tenant, _FIRST_SHARE) + billed_tokens
        self.shares[tenant] = share if share < _MAX_SHARE else _MAX_SHARE
        self.shares.move_to_end(tenant)
        if len(self.shares) > MAX_CREDITS:
            self.shares.popitem(last=False)

    def spend(self, tenant: str, waived_tokens: int) -> None:
        self.earn(tenant, -waived_tokens * BILLED_PER_WAIVED)


class Waivers:
    """Decides which of one partition's requests are paid for from credit."""

    def __init__(self, calls: Calls, start: Checkpoint, carriers: Carriers | None = None) -> None:
        self.carriers = carriers or Carriers(0, MAX_CHUNKS)
        self.rebills: list[Rebill] = []  # They have yet to be saved.
        self.contests = Contests(start.contests)
        self.credits = Credits(start.credits)
        self.repeats = start.repeats.copy()  # The pending requests whose completions are to be waived.
        self.tries = Tries(start.tries)
        self.waived_tries = OrderedDict(start.waived_tries)  # How many, of each call that lately had any.
        self._calls = calls
        # Waivers that have not been read back, and so not paid for: by request, and their sums by tenant.
        self._promises: dict[str, int] = {}
        self._promised_tokens = Counter[str]()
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
        return call in self._expected_calls and not self.is_claimed(call)

    def is_claimed(self, call: bytes) -> bool:
        """Whether a completed try carries the call's bill."""
        return call in self._calls or self.tries.has_completed(call)

    def claim(self, claim: CallClaim) -> None:
        self.tries.forget(claim.request_id)
        if not self.tries.has_completed(claim.call) and self._calls.add(claim.call):
            self.contests.begin(claim)
            self.tries.note_completed(claim.call)
        elif (repeat := self.contests.loser(claim)).tokens <= self._room_tokens(claim.tenant, claim.call):
            self.credits.spend(repeat.tenant, repeat.tokens)
            self.repeats.add(repeat.request_id)
            self._note_waived(claim.call)

    def note_waiting(self, found: Outcome, due_ms: int) -> bool:
        """Takes a try that has not claimed its call. Returns whether others that came with it should be heard.

        `due_ms` is 0 if it is due already.
        """
        request, may_carry_bill = found.deciding.request, _is_unfinished_usage(found)
        may_grow = found.deciding.resumes is not Resumes.NEVER or not found.deciding.ending
        tokens = found.completion_tokens if may_carry_bill else NO_BILL
        rank = Rank(tokens, request.arrived_ms, due_ms if may_grow else 0)
        is_new = self.tries.note(request.id, found.call, rank)
        if found.call in self._calls:
            self.tries.note_completed(found.call)
        return is_new and may_carry_bill

    def may_be_outranked_until_ms(self, found: Outcome) -> int:
        """Returns 0, unless the try would carry its call's bill now, and another may yet be written more."""
        if not _is_unfinished_usage(found) or self.is_claimed(found.call) or self._is_outranked(found):
            return 0
        return self.tries.others_grow_until_ms(found.deciding.request.id, found.call)

    def _is_outranked(self, found: Outcome) -> bool:
        carrier = self.carriers.get(_key_of(found.call))
        if carrier and carrier.is_billed and found.completion_tokens <= carrier.completion_tokens:
            return True
        return self.tries.is_outranked(found.deciding.request.id, found.call)

    def is_granted(self, request_id: str, has_claimed: bool) -> bool:
        """Returns what `grant` would for a completion with a receipt, to which it promises nothing new."""
        return request_id in (self.repeats if has_claimed else self._promises)

    def grant(self, found: Outcome, has_claimed: bool) -> bool:
        """Returns whether credit pays for a request that is being settled."""
        request_id, tenant, call = found.deciding.request.id, found.deciding.tenant, found.call
        if has_claimed or request_id in self._promises:
            return self.is_granted(request_id, has_claimed)
        is_repeat = bool(call) and self.is_claimed(call)
        if call and not is_repeat and _is_unfinished_usage(found):
            is_repeat = self._is_outranked(found)
            if not is_repeat:
                self.tries.note(request_id, call, Rank(found.completion_tokens, FOREVER_MS))
        if not (found.bill is Bill.FROM_CREDIT or (found.bill is Bill.USAGE and is_repeat)):
            return False
        tokens = found.deciding.prompt_tokens + found.completion_tokens
        room_tokens = self._room_tokens(tenant, call if is_repeat else b"")
        if (
            found.deciding.is_hurried and not is_repeat
        ):  # The fault may be ours, so no one call may use this up.
            room_tokens += OVERDRAFT_TOKENS // 2
        if tokens > room_tokens - self._promised_tokens[tenant]:
            return False
        self._promises[request_id] = tokens
        self._promised_tokens[tenant] += tokens
        if is_repeat:
            self._note_waived(call)
        return True

    def count(self, verdict: Verdict, call: bytes | None = None, completed_ms: int = 0) -> None:
        """Takes a request's first verdict as it is read from the log. The rest spares it decoding the legs."""
        if not (completed_ms and verdict.status == "completed"):
            call, completed_ms = _call_and_end(verdict) if call != b"" else (b"", FOREVER_MS)
            if call and completed_ms < FOREVER_MS and not verdict.is_waived:
                self._calls.add(call)  # Release 0.4.0 bills a completion without having claimed its call.
        self.tries.forget(verdict.id)
        tenant, tokens = verdict.tenant, verdict.prompt_tokens + verdict.completion_tokens
        if promised_tokens := self._promises.pop(verdict.id, 0):
            self._promised_tokens[tenant] -= promised_tokens
            if not self._promised_tokens[tenant]:
                del self._promised_tokens[tenant]
        if verdict.id in self.repeats:
            self.repeats.remove(verdict.id)
        elif not verdict.is_waived:
            self.credits.earn(tenant, tokens)
        elif not verdict.is_free:
            self.credits.spend(tenant, tokens)
        if call and not verdict.is_free:
            self._choose_carrier(verdict, call, completed_ms)

    def catch_up(self, verdict: Verdict) -> None:
        """Takes a verdict that a settler of release 0.4.0 has counted."""
        call, completed_ms = _call_and_end(verdict)
        if call and not verdict.is_free:
            self._choose_carrier(verdict, call, completed_ms)

    def revise(self, truth: Truth, now_ms: int) -> None:
        """Bills what was sent. The call's bill then moves if another try is the best. It may be repeated."""
        verdict, tenant = truth.verdict, truth.verdict.tenant
        call, completed_ms = _call_and_end(verdict)
        first, second = self.carriers.get(key := _key_of(call)), self._second(key)
        known = next((each for each in (first, second) if each and each.request_id == verdict.id), None)
        if known and known.steps >= truth.steps:
            return
        # A bill that was moved away, and then forgotten, has had its first turn.
        was = known or replace(Carrier.of(key, verdict, completed_ms), turns=0 if call else truth.steps)
        now = replace(
            was,
            completion_tokens=truth.sent_tokens,
            completed_ms=truth.completed_ms,
            is_free=truth.is_free,
            steps=truth.steps,
        )
        now = self._rebill(tenant, was, now, now_ms)
        if known:
            self.carriers.put(now)
        if known is first and second:
            self._compare(tenant, call, now, replace(second, key=key), now_ms)
        elif first and known is not first and (known or verdict.is_waived):
            self._compare(tenant, call, first, replace(now, key=key), now_ms)

    def _choose_carrier(self, verdict: Verdict, call: bytes, completed_ms: int) -> None:
        key = _key_of(call)
        if not (known := self.carriers.get(key)):
            if completed_ms < FOREVER_MS:
                contests, arrived_ms = self.contests, verdict.arrived_ms
                may_matter = (
                    arrived_ms <= contests.unheard_until_ms or verdict.is_in_doubt or call in self.tries
                )
                if not may_matter and arrived_ms <= contests.closed_until_ms:
                    may_matter = key in self.waived_tries or call in self._expected_calls
            else:
                may_matter = not verdict.is_waived or call in self._expected_calls
            if may_matter:
                self.carriers.put(Carrier.of(key, verdict, completed_ms))
        elif known.request_id != verdict.id:
            later_ms = max(known.arrived_ms, verdict.arrived_ms)
            self._compare(verdict.tenant, call, known, Carrier.of(key, verdict, completed_ms), later_ms)

    def _compare(self, tenant: str, call: bytes, known: Carrier, new: Carrier, listed_ms: int) -> None:
        best, other = (new, known) if new.outdoes(known) else (known, new)
        if other.is_billed and self._waive_after_all(tenant, call, other, best):
            other = self._rebill(tenant, other, replace(other, is_billed=False), listed_ms)
            best = self._rebill(tenant, best, replace(best, is_billed=True), listed_ms)
        if best != known and (best.is_billed or not known.is_billed):
            self.carriers.put(best)
        second = self._second(best.key)
        if best.may_be_withdrawn and not other.is_billed and (not second or other.outdoes(second)):
            self.carriers.put(replace(other, key=best.key + _SECOND))

    def _second(self, key: bytes) -> Carrier | None:
        first, second = self.carriers.get(key), self.carriers.get(key + _SECOND)
        return second if first and second and first.request_id != second.request_id else None

    def _rebill(self, tenant: str, was: Carrier, now: Carrier, listed_ms: int) -> Carrier:
        if was.amounts == now.amounts:
            return now
        self.rebills.append(was.rebill(tenant, now, listed_ms))
        return replace(now, turns=was.turns + 1)

    def _waive_after_all(self, tenant: str, call: bytes, billed: Carrier, best: Carrier) -> bool:
        """The credit pays for that try, and gets back what it had paid for the best."""
        tokens = max(billed.tokens - (0 if best.is_billed else best.tokens), _CORRECTION_TOKENS)
        if tokens > self._room_tokens(tenant, call):
            return False
        self.credits.spend(tenant, tokens)
        if best.is_billed:
            self.credits.earn(tenant, -billed.tokens)
            self._note_waived(call)
        return True

    def _room_tokens(self, tenant: str, repeated_call: bytes) -> int:
        may_overdraw = (
            repeated_call and self.waived_tries.get(_key_of(repeated_call), 0) < OVERDRAWING_REPEATS
        )
        return self.credits.tokens(tenant) + (OVERDRAFT_TOKENS if may_overdraw else 0)

    def _note_waived(self, call: bytes) -> None:
        key = _key_of(call)
        self.waived_tries[key] = self.waived_tries.pop(key, 0) + 1
        if len(self.waived_tries) > _MAX_REPEATED_CALLS:
            self.waived_tries.popitem(last=False)


def _call_and_end(verdict: Verdict) -> tuple[bytes, int]:
    """Returns its call, and when it completed."""
    legs = decode_facts(verdict.legs)
    ends = (leg for leg in legs if leg.leg == verdict.deciding_leg and leg.ending == "completed")
    return next((leg.call for leg in legs if leg.call), b""), min(
        (leg.at_ms for leg in ends), default=FOREVER_MS
    )


def _is_unfinished_usage(found: Outcome) -> bool:
    return found.status != "completed" and found.bill is Bill.USAGE
