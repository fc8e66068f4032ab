"""How long a client waits for a scheduler, and which one it tries next.

The shipped client, both load generators and the fault campaign all take these rules from here, so that a benchmark
shows what a user would get. There is no I/O, and nothing of ours is imported.

A scheduler that fails a request is ejected, and only a successful probe of `/health` lets it back in, so no request
is spent on finding out that it is still frozen. Its neighbours may be frozen too. A client that leaves therefore
probes the others, in waves that double, and goes to the first that answers. That is what bounds the time to reach a
running scheduler, however many are frozen.

A scheduler may also give a hint: the name of a region where a request would be served better, or `*` for any other
scheduler. A stream is moved only once a scheduler that suits the hint has answered, so a bad hint costs one probe.
"""

import zlib
from base64 import b64encode
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import chain
from random import Random
from typing import Generic, Protocol, TypeVar

DEFAULT_DEADLINE_S = 600.0
MIN_DEADLINE_S = 2.0  # From here up, a frozen scheduler cannot keep a client from hearing its ending.
PROBE_TIMEOUT_S = 1.0
ANY_OTHER = "*"
MAX_REDIRECTS = 2  # Of a new request. Only its first try asks to be redirected rather than kept waiting.

_MIN_EJECTION_S, _MAX_EJECTION_S = 1.0, 30.0
_FORGIVEN_AFTER_S = 60.0
_ANSWER_IS_FRESH_S = 0.05  # A scheduler that answered this recently needs no probe.
_HURRY_S = 2.0  # With less time left than this, every scheduler is probed at once.
_MIN_WAIT_S = 0.3
_HINT_SEARCH_S = 0.6
_MAX_HEADER_BYTES = 8000  # Proxies commonly refuse a header line of over 8 KiB.


def delivered_text_header(text: str) -> str | None:
    """`X-Delivered-Text` for a resume. If the stream's pod is lost too, it saves decoding the reply again."""
    header = b64encode(zlib.compress(text.encode(errors="replace"))).decode()
    return header if text and len(header) <= _MAX_HEADER_BYTES else None


def is_worth_moving(left_s: float) -> bool:
    """A hint is not followed so near the deadline that a slow probe could hide the ending."""
    return left_s > _HURRY_S


def last_try_s(deadline_s: float, allowed_s: float, *, accepted: bool) -> float:
    """When a client stops trying other schedulers.

    A request that was accepted with under a second left would have no margin in which to outlive another freeze.
    """
    return deadline_s if accepted or allowed_s < MIN_DEADLINE_S else deadline_s - 1.0


@dataclass(frozen=True)
class Patience:
    """How long a client waits, in seconds. The defaults keep promise 3 for any deadline of 2 s or more."""

    silence_s: float | None = None  # Between bytes of a stream. By default it follows `X-Heartbeat-Ms`.
    admission_s: float = 0.6  # For a first sign of life. It doubles each time that a request waits in vain.
    outage_s: float = 60.0  # For any scheduler to take a broken stream back.
    stagger_s: float = 0.05  # Between waves of probes.
    follows_hints: bool = True

    def between_bytes_s(self, heartbeat_s: float | None) -> float:
        """A scheduler that promises no heartbeat still says something every second."""
        if self.silence_s is not None:
            return self.silence_s
        return 1.5 if heartbeat_s is None else heartbeat_s + 0.1

    def first_byte_s(self, timeouts: int, left_s: float) -> float:
        """Half of the time that is left is kept for another scheduler."""
        return min(self.admission_s * 2.0 ** min(timeouts, 10), max(left_s / 2, _MIN_WAIT_S))

    def wave_gap_s(self, left_s: float) -> float:
        return self.stagger_s if left_s > _HURRY_S else 0.0


@dataclass(slots=True, eq=False)
class Endpoint:
    """One scheduler, and what this client has seen of it."""

    url: str
    region: str  # Empty until it is known.
    ejected: bool = False
    ejected_until_s: float = 0.0  # At the least: it must then answer a probe.
    probe_at_s: float = 0.0
    ejections: int = 0  # In a row, each soon after the last. They lengthen the next.
    readmitted_s: float = float("-inf")
    answered_s: float = float("-inf")
    sends_early_heartbeats: bool | None = None  # A probe shows whether a proxy is in the way of those.

    def eject(self, now_s: float) -> None:
        if self.ejected:  # Many requests fail together, and some are late to notice.
            return
        self.ejections = self.ejections + 1 if now_s - self.readmitted_s < _FORGIVEN_AFTER_S else 0
        self.ejected, self.answered_s = True, float("-inf")
        ejection_s = min(_MIN_EJECTION_S * 4.0 ** min(self.ejections, 5), _MAX_EJECTION_S)
        self.ejected_until_s = self.probe_at_s = now_s + ejection_s

    def note_probe(self, now_s: float, *, answered: bool, hint: str | None = None, region: str = "") -> bool:
        """Takes the outcome of a probe, and returns `answered`. A hint in the answer means that it is degraded."""
        self.region = self.region or region
        if not answered or hint:
            self.eject(now_s)
        else:
            self.answered_s = now_s
            if self.ejected and now_s >= self.ejected_until_s:
                self.ejected, self.readmitted_s = False, now_s
        return answered

    def may_suit(self, hint: str) -> bool:
        return not self.ejected and (hint == ANY_OTHER or self.region in (hint, ""))

    def needs_probe(self, now_s: float) -> bool:
        return now_s - self.answered_s > _ANSWER_IS_FRESH_S


def is_running(probe_status: int | None, hint: str | None) -> bool:
    """A scheduler with no pod fails its health check, with a hint. If all do, one must still take a resume."""
    return probe_status is not None and (probe_status < 500 or hint == ANY_OTHER)


class Endpoints:
    """Schedulers in tiers, nearest first. Those of one tier are equally good, and share the requests."""

    def __init__(self, tiers: Iterable[Sequence[Endpoint]], rng: Random) -> None:
        self.tiers = [list(tier) for tier in tiers if tier]
        self.all = list(dict.fromkeys(chain(*self.tiers)))
        self._rng = rng

    @classmethod
    def of(cls, urls: Sequence[str] | Mapping[str, Sequence[str]], rng: Random) -> "Endpoints":
        """From URLs in order of preference, or from each region's URLs with the nearest region first."""
        if isinstance(urls, Mapping):
            is_valid = not any(isinstance(tier, str) for tier in urls.values())
            tiers = [[Endpoint(url, region) for url in tier] for region, tier in urls.items()]
        else:
            is_valid, tiers = not isinstance(urls, str), [[Endpoint(url, "")] for url in urls]
        if not (is_valid and any(tiers)):
            raise ValueError(
                "give one or more scheduler URLs, nearest first, in a list or in lists by region"
            )
        return cls(tiers, rng)

    def choose(self) -> Endpoint | None:
        """For a new request. If all are ejected there is none, and the client must probe."""
        for tier in self.tiers:
            if healthy := [endpoint for endpoint in tier if not endpoint.ejected]:
                return healthy[int(self._rng.random() * len(healthy))]
        return None

    def waves(self, wanted: Callable[[Endpoint], bool]) -> Iterator[list[Endpoint]]:
        """Whom to probe after a failure: one, then two, then four. The ejected come last, but they do come."""
        shuffled = chain(*[self._rng.sample(tier, len(tier)) for tier in self.tiers])
        order = sorted(filter(wanted, dict.fromkeys(shuffled)), key=lambda endpoint: endpoint.ejected)
        start = 0
        while start < len(order):
            yield order[start : 2 * start + 1]
            start = 2 * start + 1

    def due_for_probe(self, now_s: float) -> list[Endpoint]:
        """The ejected ones whose time is up. The caller probes each."""
        due = [endpoint for endpoint in self.all if endpoint.ejected and endpoint.probe_at_s <= now_s]
        for endpoint in due:
            endpoint.probe_at_s = now_s + PROBE_TIMEOUT_S
        return due


@dataclass(frozen=True, slots=True)
class Hint:
    """A scheduler's advice to take a request elsewhere."""

    move_to: str
    giver: Endpoint
    given_s: float
    is_refusal: bool = False

    def wants(self, endpoint: Endpoint) -> bool:
        return endpoint is not self.giver and endpoint.may_suit(self.move_to)

    def note_followed(self, now_s: float) -> None:
        """A hint that names a region is about one request. The other kind is about the scheduler."""
        if self.move_to == ANY_OTHER:
            self.giver.eject(now_s)


class Probe(Protocol):
    """A future of any kind, for whether a scheduler answered."""

    def done(self) -> bool: ...

    def result(self) -> bool: ...


ProbeT = TypeVar("ProbeT", bound=Probe)


class Search(Generic[ProbeT]):
    """Looks for a running scheduler. The caller waits on `pending` as long as `advance` says, and repeats."""

    def __init__(
        self,
        endpoints: Endpoints,
        patience: Patience,
        probe: Callable[[Endpoint], ProbeT],
        deadline_s: float,
        hint: Hint | None = None,
    ) -> None:
        """With a hint, only a scheduler that suits it will do."""
        self.pending: dict[ProbeT, Endpoint] = {}
        self._wanted = hint.wants if hint else lambda _: True
        self._waves = list(endpoints.waves(self._wanted))
        self.found = endpoints.all[0] if len(endpoints.all) == 1 and not hint else None
        if (
            hint and hint.is_refusal
        ):  # There is no stream to lose, and a probe would make the first token late.
            known = (each for each in chain(*self._waves) if hint.move_to in (ANY_OTHER, each.region))
            self.found = next(known, None)
        self._patience, self._probe, self._deadline_s = patience, probe, deadline_s
        self._until_s = min(deadline_s, hint.given_s + _HINT_SEARCH_S) if hint else deadline_s
        self._next_wave_s = float("-inf")

    def advance(self, now_s: float) -> float | None:
        """Returns None once a scheduler is found, every probe has failed, or the deadline has passed."""
        while not self.found and (left_s := self._until_s - now_s) > 0:
            if done := next((probe for probe in self.pending if probe.done()), None):
                endpoint = self.pending.pop(done)
                self.found = endpoint if done.result() and self._wanted(endpoint) else None
            elif self._waves and (now_s >= self._next_wave_s or not self.pending):
                wave = self._waves.pop(0)
                self.found = next((e for e in wave if self._wanted(e) and not e.needs_probe(now_s)), None)
                self.pending |= {self._probe(endpoint): endpoint for endpoint in wave if not self.found}
                self._next_wave_s = now_s + self._patience.wave_gap_s(self._deadline_s - now_s)
            elif self.pending:
                return min(left_s, self._next_wave_s - now_s) if self._waves else min(left_s, PROBE_TIMEOUT_S)
            else:
                break
        return None
