"""Remembers the geographies to which schedulers have said that each key is bound.

Answers overtake each other, and a scheduler may hear of a change late. So each answer states the revision of its
tenant's `geos`, and one with an older revision changes nothing.
"""

from hashlib import sha256
from time import monotonic
from typing import NamedTuple

from lanternfall.client.endpoints import Geos
from lanternfall.client.requests import Headers

MISDIRECTED = 421
_MAX_KEYS = 100_000
Caller = tuple[bytes, bytes]  # The digest of a key, and the tenant that it names, if any.


class _Binding(NamedTuple):
    geos: frozenset[str]
    revision: tuple[int, ...]  # The last restore, edit and publication, and the tenant. 0.4.0 states none.
    learnt_s: float
    is_passed_over: bool = False  # A scheduler has since taken a request's other key in its place.
    binds_named: bool = True  # Until its key is served for a tenant that may go elsewhere.

    def is_newer_than(self, revision: tuple[int, ...], asked_s: float) -> bool:
        """If the revisions do not tell, only an answer that was asked for since is known to be the later."""
        own, other = self.revision, revision
        if own[-1:] != other[-1:]:  # The key has moved, and two tenants' edits cannot be compared.
            own, other = own[:-3] + own[-2:-1], other[:-3] + other[-2:-1]
        return own > other if own and other and own != other else asked_s < self.learnt_s


def callers_in(headers: Headers) -> list[Caller]:
    """The keys of a request by their values, in the order in which a scheduler tries them."""
    scheme, _, bearer = headers.get(b"authorization", b"").strip().partition(b" ")
    keys = bearer.strip() if scheme.lower() == b"bearer" else b"", headers.get(b"x-api-key", b"").strip()
    return [(sha256(key).digest(), headers.get(b"x-tenant", b"").strip()) for key in keys if key]


class Bindings:
    def __init__(self) -> None:
        self._known: dict[Caller, _Binding] = {}

    def __len__(self) -> int:
        return len(self._known)

    def of(self, callers: list[Caller]) -> Geos:
        """A key's own `geos` also bind every tenant that it names. If those contradict, no place is inside.

        If two keys have no geo in common, the one that schedulers take decides.
        """
        if not self._known:
            return None
        entries = [self._known.get(each) for each in callers]
        entries += [own for key, _ in callers if (own := self._known.get((key, b""))) and own.binds_named]
        if not (known := [each for each in entries if each]):
            return None
        common = frozenset.intersection(*[each.geos for each in known])
        if not common and len(callers) > 1:
            is_passed_over = (first := self._known.get(callers[0])) and first.is_passed_over
            return self.of([callers[-1 if is_passed_over else 0]]) or self.of(callers[1:])
        return common

    def note(self, callers: list[Caller], headers: Headers, asked_s: float) -> None:
        """Takes an answer's headers. One that states no geos and no revision, as a proxy's, lifts nothing."""
        stated, counts = headers.get(b"x-geos", b""), headers.get(b"x-geos-revision", b"")
        if not (callers and (stated or (counts and self._known))):
            return
        is_passed_over = b"x-passed-over" in headers
        if (first := self._known.get(callers[0])) and first.is_passed_over != is_passed_over:
            self._known[callers[0]] = first._replace(is_passed_over=is_passed_over)
        caller = callers[-1 if is_passed_over else 0]
        revision = tuple([int(each) for each in counts.split(b".") if each.isdigit() and len(each) <= 20])
        if (known := self._known.get(caller)) and known.is_newer_than(revision, asked_s):
            return
        geos = frozenset([geo.strip() for geo in stated.decode("latin-1").split(",")])
        own = self._known.get((caller[0], b"")) if caller[1] else None
        if own and own.learnt_s < asked_s and not (stated and geos <= own.geos):
            self._known[caller[0], b""] = own._replace(binds_named=False)
        if not stated:
            self._known.pop(caller, None)
        elif not (known and known.binds_named and known[:2] == (geos, revision)):
            if not known and len(self._known) >= _MAX_KEYS:
                self._known.pop(next(iter(self._known)), None)
            self._known[caller] = _Binding(geos, revision, monotonic())
