"""How long a client waits for a scheduler, and which one it tries next.

The shipped client, both load generators and the fault campaign all take these rules from here, so that a benchmark
shows what a user would get. There are no sockets here, and nothing of the server is imported.

A scheduler that fails a request is ejected, and only a successful probe of `/health` lets it back in, so no request
is spent on finding out that it is still frozen. Its neighbours may be frozen too. A client that leaves therefore
probes the others, in waves that double, and goes to the first that answers. That is what bounds the time to reach a
running scheduler, however many are frozen.

These reactions are load, and come when there is least room for it, so each has a budget. A request's timeout
ejects nobody while other streams are flowing from there, or if the client itself was paused. When most of a tier
is out, those of it that still answer are used, as with Envoy's panic threshold. Resumes take turns (see `turns`),
and only a few streams at a time leave a scheduler that is merely slow. If one
scheduler after another falls silent, leaving has not helped, so the client bears longer silences for a while.

A scheduler may also give a hint: the name of a region where a request would be served better, or `*` for any other
scheduler. A stream is moved only once a scheduler that suits the hint has answered, so a bad hint costs one probe.
"""

import asyncio
import json
import zlib
from base64 import b64encode
from bisect import bisect
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import chain
from random import Random
from time import monotonic
from typing import Generic, Protocol, TypeVar

from lanternfall.client.turns import Turn, Turns, end_turn, take_turn

DEFAULT_DEADLINE_S = 600.0
MIN_DEADLINE_S = 2.0  # From here up, a frozen scheduler cannot keep a client from hearing its ending.
PROBE_TIMEOUT_S = 1.0
ANY_OTHER = "*"
Geos = frozenset[str] | None  # Those that a key is bound to, if it is known to be.
ASK_FOR_HEARTBEATS = "keep-alive, heartbeat"  # As the `Connection` header.
MAX_REDIRECTS = 2  # Of a new request. Only its first try asks to be redirected rather than kept waiting.
MAX_MOVES_IN_FLIGHT = 16  # Of streams that still flow. If moving them is slow, few are held up by it.
HINT_LASTS_S = 1.0  # A scheduler that is still slow will have given it again.
PAUSE_TICK_S = 0.025

_MIN_EJECTION_S, _MAX_EJECTION_S = 1.0, 30.0
_FORGIVEN_AFTER_S = 60.0
_SILENCES_KEPT_S, _SAME_SILENCE_S = 30.0, 1.0
_BACKOFF_S = (0.0, 0.0, 0.5, 1.0, 2.0, 3.0)  # The extra silence that is borne, by the count of recent ones.
_OVERPROVISIONING = 1.4  # As Envoy assumes.
_ANSWER_IS_FRESH_S = 0.05  # A scheduler that answered this recently needs no probe.
_HEARD_IS_FRESH_S = 0.2  # A running scheduler writes to every stream about this often.
_MIN_PAUSE_S = 0.1
_AFTER_PAUSE_S = 0.3  # For the timeouts that a pause caused to be raised and handled.
_HURRY_S = 2.0  # With less time left than this, every scheduler is probed at once.
_MIN_WAIT_S = 0.3
_LAST_RESORT_S = 1.0  # With less time left than this, a scheduler that can only say the ending will do.
_BETTER_SEARCH_S = 0.6  # For a better scheduler than one that would do.
_MAX_SEARCHES = 256  # Thousands at once would leave a client no time to read the answers to their probes.
_MAX_HEADER_BYTES = 8000  # Proxies commonly refuse a header line of over 8 KiB.


def delivered_text_header(text: str) -> str | None:
    """`X-Delivered-Text` for a resume. If the stream's pod is lost too, it saves decoding the reply again."""
    return packed_header(text.encode(errors="replace"))


def packed_header(data: bytes) -> str | None:
    header = b64encode(zlib.compress(data)).decode()
    return header if data and len(header) <= _MAX_HEADER_BYTES else None


def with_field(body: bytes, name: bytes, value: object) -> bytes:
    """The body of a resume that must say more than a header can."""
    field = json.dumps(value, ensure_ascii=False).encode(errors="replace")
    return b'%b,"%b":%b}' % (body.rstrip().removesuffix(b"}"), name, field)


def is_worth_moving(left_s: float) -> bool:
    """A hint is not followed so near the deadline that a slow probe could hide the ending."""
    return left_s > _HURRY_S


def with_patience_s(limit_s: float, patience_s: float, left_s: float) -> float:
    """A limit on a silence that began with that much time left. Near the deadline, a resume needs all of it."""
    return limit_s + min(patience_s, max(left_s - limit_s - _HURRY_S, 0.0) / 4)


def last_try_s(deadline_s: float, allowed_s: float, *, accepted: bool) -> float:
    """When a client stops trying other schedulers.

    A request that was accepted with under a second left would have no margin in which to outlive another freeze.
    """
    return deadline_s if accepted or allowed_s < MIN_DEADLINE_S else deadline_s - 1.0


@dataclass(frozen=True)
class ClientTimeouts:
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

    def patience_s(self, asked_s: float | None, backoff_s: float) -> float:
        """How much more silence a stream bears. `asked_s` is its `X-Patience-Ms`."""
        return (asked_s or 0.0) + backoff_s if self.silence_s is None else 0.0

    def first_byte_s(self, timeouts: int, left_s: float, backoff_s: float = 0.0) -> float:
        """Half of the time that is left is kept for another scheduler."""
        wait_s = with_patience_s(self.admission_s * 2.0 ** min(timeouts, 10), backoff_s, left_s)
        return min(wait_s, max(left_s / 2, _MIN_WAIT_S))

    def wave_gap_s(self, left_s: float) -> float:
        return self.stagger_s if left_s > _HURRY_S else 0.0


@dataclass(slots=True)
class PauseDetector:
    """Knows whether this process has just stood still, from how late a timer fires every `PAUSE_TICK_S`."""

    due_s: float = float("inf")  # Of the next tick.
    woke_s: float = float("-inf")

    def tick(self, now_s: float) -> None:
        if now_s - self.due_s > _MIN_PAUSE_S:
            self.woke_s = now_s
        self.due_s = now_s + PAUSE_TICK_S

    def was_paused(self, now_s: float) -> bool:
        return now_s - self.due_s > _MIN_PAUSE_S or now_s - self.woke_s < _AFTER_PAUSE_S


@dataclass(slots=True, eq=False)
class Endpoint:
    """One scheduler, and what this client has seen of it."""

    url: str
    region: str  # Empty until it is known.
    ejected: bool = False
    ejected_s: float = 0.0
    ejected_until_s: float = 0.0  # At the least: it must then answer a probe.
    probe_at_s: float = 0.0
    ejections: int = 0  # In a row, each soon after the last. They lengthen the next.
    readmitted_s: float = float("-inf")
    answered_s: float = float("-inf")
    heard_s: float = float("-inf")  # On any stream.
    acked_s: float = float("-inf")  # When its machine last took more of a slow upload.
    failed_s: float = float("-inf")
    is_only_slow: bool = False  # It was ejected on its own advice, and has failed nothing since.
    can_serve: bool = True  # False if its last answer to a probe was that it has no pod.
    sends_early_heartbeats: bool | None = None  # A probe shows whether a proxy is in the way of those.
    passes_status_on: bool = False  # Whether an unstreamed call's `200` has come long before its end.
    probed_s: float = float("-inf")  # When it last answered a probe, whatever it said.
    mute_s: float = float("-inf")  # When its last probe timed out, if that is how that ended.
    probe_timeout_s: float = PROBE_TIMEOUT_S
    upload_s_per_byte: float = 16e-6  # Until the answer to its last large request. At first, 0.5 Mb/s.
    geo: str = ""  # Empty until it is known.
    turns: Turns = field(default_factory=Turns, repr=False)

    def may_be_in(self, geos: Geos) -> bool:
        """Whether it is worth a probe."""
        return not self.geo or self.takes(geos)

    def takes(self, geos: Geos) -> bool:
        """Whether it may be sent content. Nothing else decides that, and an unknown place is outside."""
        return geos is None or self.geo in geos

    @property
    def alive_s(self) -> float:
        return max(self.heard_s, self.probed_s)

    def is_flowing(self, now_s: float) -> bool:
        return now_s - self.heard_s <= _HEARD_IS_FRESH_S

    def eject(self, now_s: float, *, is_only_slow: bool = False) -> None:
        self.is_only_slow = is_only_slow
        if not is_only_slow:
            self.failed_s = now_s
        if self.ejected:  # Many requests fail together, and some are late to notice.
            return
        self.ejections = self.ejections + 1 if now_s - self.readmitted_s < _FORGIVEN_AFTER_S else 0
        self.ejected, self.ejected_s, self.answered_s = True, now_s, float("-inf")
        ejection_s = min(_MIN_EJECTION_S * 4.0 ** min(self.ejections, 5), _MAX_EJECTION_S)
        self.ejected_until_s = self.probe_at_s = now_s + ejection_s

    def note_probe(
        self,
        now_s: float,
        *,
        answered: bool,
        hint: str | None = None,
        region: str = "",
        can_serve: bool = True,
    ) -> bool:
        """Takes the outcome of a probe, and returns `answered`. A hint in the answer means that it is degraded."""
        self.region, self.can_serve = self.region or region, can_serve
        if not answered or hint:
            self.eject(now_s, is_only_slow=answered and can_serve)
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
        self.searches = Turns(_MAX_SEARCHES)
        self._rng = rng
        # When schedulers last fell silent. Several at once count as one, and so does one that does it again.
        self._silences_s: list[float] = []
        self._last_silent: Endpoint | None = None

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

    def choose(self, geos: Geos = None) -> Endpoint | None:
        """For a new request. If all are ejected there is none, and the client must probe.

        What is left of a tier is given only so much more than its usual share, and the rest spills to the next.
        Otherwise each ejection would overload the survivors, and so cause another.
        """
        nearest = None
        for tier in (
            [[each for each in tier if each.takes(geos)] for tier in self.tiers] if geos else self.tiers
        ):
            healthy = [endpoint for endpoint in tier if not endpoint.ejected]
            if _is_mostly_out(tier, len(healthy)):
                healthy = [endpoint for endpoint in tier if not endpoint.ejected or endpoint.is_only_slow]
            if healthy:
                chosen = healthy[int(self._rng.random() * len(healthy))]
                kept_share = _OVERPROVISIONING * len(healthy) / len(tier)
                if kept_share >= 1 or self._rng.random() < kept_share:
                    return chosen
                nearest = nearest or chosen
        return nearest

    def note_timeout(self, endpoint: Endpoint, now_s: float) -> None:
        if endpoint.is_flowing(now_s):
            return
        is_new = not endpoint.ejected or endpoint.is_only_slow
        if is_new and all(at_s < now_s - _SAME_SILENCE_S for at_s in self._silences_s):
            earlier = self._silences_s[:-1] if endpoint is self._last_silent else self._silences_s
            self._silences_s, self._last_silent = [*earlier, now_s][1 - len(_BACKOFF_S) :], endpoint
        if self.backoff_s(
            now_s
        ):  # It is no worse than the others, so it is not kept out for longer each time.
            endpoint.readmitted_s = float("-inf")
        endpoint.eject(now_s)

    def backoff_s(self, now_s: float) -> float:
        return _BACKOFF_S[len(self._silences_s) - bisect(self._silences_s, now_s - _SILENCES_KEPT_S)]

    def last_hope(self, geos: Geos = None) -> Endpoint | None:
        """For when no probe was answered. One that timed out may only have been slow, so the request goes there."""
        mute = [
            endpoint for endpoint in self.all if endpoint.mute_s > endpoint.probed_s and endpoint.takes(geos)
        ]
        return self._rng.choice(mute) if mute else None

    def is_outdone(self, endpoint: Endpoint, since_s: float, probe: Callable[[Endpoint], object]) -> bool:
        """Whether it has missed a probe since then, and another has answered one. It sends those."""
        probe(endpoint)
        if endpoint.mute_s < since_s:
            return False
        others = [each for each in self.all if each is not endpoint]
        if any(each.can_serve and each.probed_s > max(since_s, each.mute_s) for each in others):
            return True
        for each in others:
            probe(each)
        return False

    def is_worth_leaving(self, endpoint: Endpoint) -> bool:
        """For one that says that it is slow. If most of its tier would then be out, its streams stay."""
        tier = next(tier for tier in self.tiers if endpoint in tier)
        return not _is_mostly_out(tier, sum(not each.ejected and each is not endpoint for each in tier))

    def waves(self, wanted: Callable[[Endpoint], bool]) -> Iterator[list[Endpoint]]:
        """Whom to probe after a failure: one, then two, then four. The ejected come last, but they do come."""
        shuffled = chain(*[self._rng.sample(tier, len(tier)) for tier in self.tiers])
        order = sorted(filter(wanted, dict.fromkeys(shuffled)), key=lambda endpoint: endpoint.ejected)
        start = 0
        while start < len(order):
            yield order[start : 2 * start + 1]
            start = 2 * start + 1

    def due_for_probe(self, now_s: float, *, needs_geos: bool = False) -> list[Endpoint]:
        """The ejected ones whose time is up, and those whose geo is needed. The caller probes each."""
        for tier in self.tiers:
            out = [endpoint for endpoint in tier if endpoint.ejected]
            for endpoint in out if _is_mostly_out(tier, len(tier) - len(out)) else ():
                if (until_s := endpoint.ejected_s + _MIN_EJECTION_S) < endpoint.ejected_until_s:
                    endpoint.ejected_until_s = endpoint.probe_at_s = until_s
        in_doubt = [each for each in self.all if each.ejected or (needs_geos and not each.geo)]
        due = [endpoint for endpoint in in_doubt if endpoint.probe_at_s <= now_s]
        for endpoint in due:
            endpoint.probe_at_s = now_s + PROBE_TIMEOUT_S
        return due


def _is_mostly_out(tier: Sequence[Endpoint], healthy: int) -> bool:
    """The cause is then probably load, which would only follow the requests to wherever they were sent."""
    return len(tier) > 1 and 2 * healthy < len(tier)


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
            self.giver.eject(now_s, is_only_slow=not self.is_refusal)


class HealthProbe(Protocol):
    """A future of any kind, for whether a scheduler answered."""

    def done(self) -> bool: ...

    def result(self) -> bool: ...


ProbeT = TypeVar("ProbeT", bound=HealthProbe)


class Search(Generic[ProbeT]):
    """Looks for a running scheduler. The caller waits on `pending` as long as `advance` says, and repeats.

    One that has no pod is the last resort, once the others have had time to answer. A resume also passes over one
    where it would wait in a long line, and if all are so, takes the shortest. That spreads a crowd.
    """

    def __init__(
        self,
        endpoints: Endpoints,
        timeouts: ClientTimeouts,
        probe: Callable[[Endpoint], ProbeT],
        deadline_s: float,
        hint: Hint | None = None,
        geos: Geos = None,
        *,
        spreads: bool = False,
    ) -> None:
        """With a hint, only a scheduler that suits it will do, and with `geos` only one inside them."""
        self._turns = endpoints.searches
        self._spreads = spreads and not hint
        self._crowded: list[Endpoint] = []
        self.pending: dict[ProbeT, Endpoint] = {}
        self._wanted: Callable[[Endpoint], bool] = lambda each: (
            each.takes(geos) and (not hint or hint.wants(each))
        )
        self._waves = list(
            endpoints.waves(lambda each: each.may_be_in(geos) and (not hint or hint.wants(each)))
        )
        is_only_one = len(endpoints.all) == 1 and not hint and endpoints.all[0].takes(geos)
        self.found = endpoints.all[0] if is_only_one else None
        if (
            hint and hint.is_refusal
        ):  # There is no stream to lose, and a probe would make the first token late.
            known = (each for each in chain(*self._waves) if hint.move_to in (ANY_OTHER, each.region))
            self.found = next((each for each in known if each.takes(geos)), None)
        self._timeouts, self._probe, self._deadline_s = timeouts, probe, deadline_s
        self._until_s = min(deadline_s, hint.given_s + _BETTER_SEARCH_S) if hint else deadline_s
        self._next_wave_s = float("-inf")
        self._last_resort: Endpoint | None = None

    async def take_turn(self) -> Turn | None:
        """It goes on without one if its time is nearly up."""
        wait_s = 0.0 if self.found else max(self._until_s - monotonic() - _HURRY_S, 0.0)
        queued_s = monotonic()
        turn = await take_turn(self._turns, self._deadline_s, wait_s)
        # In a crowd, one answer serves all who were waiting. A probe for each would cost more than their calls.
        for endpoint in chain(*self._waves) if monotonic() > queued_s + _MIN_PAUSE_S else ():
            is_sound = endpoint.answered_s > max(queued_s, endpoint.failed_s) and endpoint.can_serve
            if is_sound and not self.found and self._wanted(endpoint):
                self._take_unless_crowded(endpoint, monotonic())
        return turn

    def advance(self, now_s: float) -> float | None:
        """Returns None once a scheduler is found, every probe has failed, or the deadline has passed."""
        while not self.found and (left_s := self._until_s - now_s) > 0:
            if done := next((probe for probe in self.pending if probe.done()), None):
                endpoint = self.pending.pop(done)
                if done.result() and self._wanted(endpoint):
                    self._consider(endpoint, now_s)
            elif self._waves and (now_s >= self._next_wave_s or not self.pending):
                wave = self._take_wave(now_s)
                for endpoint in wave:
                    if not self.found and self._wanted(endpoint) and not endpoint.needs_probe(now_s):
                        self._take_unless_crowded(endpoint, now_s)
                self.pending |= {self._probe(e): e for e in wave if not (self.found or e in self._crowded)}
            elif self.pending:
                return min(left_s, self._next_wave_s - now_s) if self._waves else min(left_s, PROBE_TIMEOUT_S)
            else:
                break
        self.found = self.found or min(
            self._crowded,
            key=lambda each: each.turns.rivals(self._deadline_s, now_s),
            default=self._last_resort,
        )
        return None

    def _take_wave(self, now_s: float) -> list[Endpoint]:
        """A client that is short of CPU probes only the last of each wave, and comes back for the rest.

        Whole waves would keep it too busy to read any answer, and going in order would take long to pass a region.
        """
        wave, gap_s = self._waves.pop(0), self._timeouts.wave_gap_s(self._deadline_s - now_s)
        if gap_s and now_s - self._next_wave_s > _MIN_PAUSE_S and len(wave) > 1:
            self._waves.append(wave[:-1])
            wave = wave[-1:]
        self._next_wave_s = now_s + gap_s
        return wave

    def _consider(self, endpoint: Endpoint, now_s: float) -> None:
        if endpoint.can_serve:
            self._take_unless_crowded(endpoint, now_s)
        elif not self._last_resort:
            self._last_resort = endpoint
            self._end_within(PROBE_TIMEOUT_S, now_s)

    def _take_unless_crowded(self, endpoint: Endpoint, now_s: float) -> None:
        if self._crowded and endpoint.ejected:
            return
        if self._spreads and endpoint.turns.is_line_long(self._deadline_s, now_s):
            self._crowded.append(endpoint)
            self._end_within(_BETTER_SEARCH_S, now_s)
        else:
            self.found = endpoint

    def _end_within(self, wait_s: float, now_s: float) -> None:
        spare_s = max(self._deadline_s - now_s - _LAST_RESORT_S, 0.0)
        self._until_s = min(self._until_s, now_s + min(wait_s, spare_s / 2))


async def finish_search(search: Search[asyncio.Task[bool]]) -> Endpoint | None:
    """Thousands of searches may share one probe. `asyncio.wait` would walk them all each time one left."""
    loop, woken, awaited = asyncio.get_running_loop(), asyncio.Event(), set[asyncio.Task[bool]]()
    turn = await search.take_turn()
    try:
        while (wait_s := search.advance(monotonic())) is not None:
            for probe in search.pending.keys() - awaited:
                probe.add_done_callback(lambda _: woken.set())
                awaited.add(probe)
            timer = loop.call_later(wait_s, woken.set)
            await woken.wait()
            woken.clear()
            timer.cancel()
    finally:
        end_turn(turn)
    return search.found
