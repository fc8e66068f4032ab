"""Judges each request, and then the load.

A `ScoreCounters` holds only counts and a log of turns, so those of many processes and machines add up exactly.
"""

from bisect import bisect
from collections.abc import Iterable
from math import ceil, floor
from typing import Any, Literal, get_args

from msgspec import Struct, field
from msgspec.structs import asdict

from lanternfall.protocol.placement import Transport
from lanternfall_lab.limits import (
    HELD_GAP_P99_MS,
    HELD_IN_EACH_PART,
    HELD_OVERALL,
    HELD_TOKENS,
    HELD_WARM_TURNS,
    MAX_GAP_S,
    PROMPT_BAND_TOKENS,
)
from lanternfall_lab.warm_turns import TurnLog, find_warm_turns
from lanternfall_lab.workloads.scenario import Arrival

Verdict = Literal["good", "late_first_token", "fell_behind", "stalled", "refused", "error", "wrong", "lost"]
Histogram = dict[int, int]  # Counts by whole milliseconds, rounded up.

BANDS = ("under 2k", "2-8k", "8-32k", "over 32k")
COMPLETED = ("good", "late_first_token", "fell_behind", "stalled")
_MAX_MARGIN_S = 2.5  # Twice the most by which a scheduler may end a stream before its deadline.


def band_of(prompt_tokens: int) -> str:
    return BANDS[bisect(PROMPT_BAND_TOKENS, prompt_tokens)]


def judge_timing(*, flex: bool, first_late_s: float, worst_late_s: float, longest_gap_s: float) -> Verdict:
    """For a reply that came whole, exact and by its deadline. Lateness is counted from each token's limit."""
    if flex:
        return "good"
    if first_late_s > 0:
        return "late_first_token"
    if longest_gap_s > MAX_GAP_S:
        return "stalled"
    return "fell_behind" if worst_late_s > 0 else "good"


class Tally(Struct, gc=False):
    offered: int = 0
    good: int = 0

    def add(self, offered: int, good: int) -> None:
        self.offered += offered
        self.good += good

    @property
    def share(self) -> float | None:
        return self.good / self.offered if self.offered else None


class Failure(Struct, kw_only=True):
    """A drill's request that was wrong, lost or an error, as its client last saw it."""

    verdict: str
    at_s: float
    region: str
    model: str
    age_s: float
    left_s: float  # Until its deadline.
    tries: int
    tokens: int
    request_id: str | None
    last_event_id: str | None
    silent_s: float | None  # Since its last token.
    # These three are of its last try.
    url: str | None
    status: int | None
    error: str | None


class ScoreCounters(Struct):
    measure_from_s: float
    # All but `verdicts`, `resumes`, `given_up` and `false_hits` leave out the warm-up.
    cells: dict[str, int] = {}  # By "verdict/region/minute/band".
    flex_cells: dict[str, int] = {}  # The part of `cells` that is flex work.
    flex_ttft_ms: Histogram = {}
    # Flex requests by the second of the measurement in which their first token came, whenever they were sent.
    flex_starts: dict[int, int] = {}
    transports: dict[str, int] = {}
    ttft_ms: Histogram = {}
    gap_ms: Histogram = {}
    stall_ms: Histogram = {}  # The longest gap of each watched request that completed.
    pause_ms: Histogram = {}  # The same, of each whose client had to change scheduler.
    watched: int = 0
    watched_good: int = 0
    shed: int = 0
    conversations: int = 0
    broken_conversations: int = 0  # Those of which some turn was not completed.
    disaggregated: int = 0
    colocated: int = 0
    prompt_tokens: int = 0
    cached_tokens: int = 0
    gone_hits: int = 0
    verdicts: dict[str, int] = {}
    resumes: int = 0
    given_up: int = 0
    false_hits: int = 0
    by_model: dict[str, Tally] = {}
    by_tenant: dict[str, Tally] = {}
    tokens: Tally = field(default_factory=Tally)  # Of prompts, and of the replies that they should get.
    turn_log: TurnLog = field(default_factory=TurnLog)
    measure_until_s: float | None = None  # Later requests are left out as the warm-up is.
    # These five cover a whole drill, and are empty in any other run. `loadgen.ledger` has their keys.
    timeline: dict[str, int] = {}
    receipts: dict[str, int] = {}
    ttft_ms_by_phase: dict[int, Histogram] = {}
    gap_ms_by_phase: dict[int, Histogram] = {}
    failures: list[Failure] = []  # Only each generator's first few of each verdict.

    def measures(self, at_s: float) -> bool:
        return at_s >= self.measure_from_s and not self.is_over(at_s)

    def is_over(self, at_s: float) -> bool:
        return self.measure_until_s is not None and at_s >= self.measure_until_s

    def count(
        self,
        verdict: Verdict,
        at_s: float,
        region: str,
        prompt_tokens: int,
        ttft_s: float | None,
        flex: bool = False,
    ) -> None:
        self.verdicts[verdict] = self.verdicts.get(verdict, 0) + 1
        if flex and ttft_s is not None:
            add_counts(self.flex_starts, [(floor(at_s + ttft_s - self.measure_from_s), 1)])
        if self.measures(at_s):
            minute = int((at_s - self.measure_from_s) // 60)
            cell = f"{verdict}/{region}/{minute}/{band_of(prompt_tokens)}"
            self.cells[cell] = self.cells.get(cell, 0) + 1
            if ttft_s is not None:
                record(self.ttft_ms, ttft_s)
            if flex:
                add_counts(self.flex_cells, [(cell, 1)])
                if ttft_s is not None:
                    record(self.flex_ttft_ms, ttft_s)

    def count_turn(self, verdict: Verdict, arrival: Arrival) -> None:
        if self.measures(arrival.at_s):
            conversation = arrival.conversation
            self.conversations += not conversation.is_counted
            conversation.is_counted = True
            if verdict not in COMPLETED and not conversation.has_missed_a_turn:
                conversation.has_missed_a_turn = True
                self.broken_conversations += 1

    def count_sender(self, verdict: Verdict, arrival: Arrival, model: str, prompt_tokens: int) -> None:
        """Counts a request, and its tokens, for its model and its tenant."""
        if self.measures(arrival.at_s):
            is_good, tokens = verdict == "good", prompt_tokens + arrival.reply_tokens
            self.by_model.setdefault(model, Tally()).add(1, is_good)
            self.by_tenant.setdefault(arrival.tenant_label or arrival.tenant, Tally()).add(1, is_good)
            self.tokens.add(tokens, tokens * is_good)

    def count_watched(self, verdict: Verdict, longest_gap_s: float) -> None:
        self.watched += 1
        self.watched_good += verdict == "good"
        if verdict in COMPLETED:
            record(self.stall_ms, longest_gap_s)

    def count_moved(self, verdict: Verdict, longest_gap_s: float) -> None:
        if verdict in COMPLETED:
            record(self.pause_ms, longest_gap_s)

    def count_error(self, left_s: float) -> None:
        """An accepted stream was ended with that much of its time left, and for no fault of its own."""
        self.given_up += left_s > _MAX_MARGIN_S

    def count_plan(
        self,
        at_s: float,
        transport: str | None,
        is_disaggregated: bool | None,
        prompt_tokens: int,
        cached_tokens: int,
    ) -> None:
        self.false_hits += cached_tokens > prompt_tokens
        if self.measures(at_s):
            if transport:
                self.transports[transport] = self.transports.get(transport, 0) + 1
            self.disaggregated += is_disaggregated is True
            self.colocated += is_disaggregated is False
            self.prompt_tokens += prompt_tokens
            self.cached_tokens += cached_tokens

    def count_shed(self, at_s: float) -> None:
        self.shed += self.measures(at_s)

    def take_progress(self) -> "ScoreCounters":
        """Moves out what a drill reports while it runs, which is all that scores its phases."""
        taken = ScoreCounters(0)
        for name in ("timeline", "ttft_ms_by_phase", "gap_ms_by_phase", "failures"):
            empty = getattr(taken, name)
            setattr(taken, name, getattr(self, name))
            setattr(self, name, empty)
        return taken

    def add(self, other: "ScoreCounters") -> None:
        tables = ("cells", "transports", "ttft_ms", "gap_ms", "stall_ms", "pause_ms", "verdicts")
        for name in (*tables, "flex_cells", "flex_ttft_ms", "flex_starts", "timeline", "receipts"):
            add_counts(getattr(self, name), getattr(other, name).items())
        for name in ("ttft_ms_by_phase", "gap_ms_by_phase"):
            for phase, histogram in getattr(other, name).items():
                add_counts(getattr(self, name).setdefault(phase, {}), histogram.items())
        self.failures += other.failures
        self.prompt_tokens += other.prompt_tokens
        self.cached_tokens += other.cached_tokens
        self.gone_hits += other.gone_hits
        self.resumes += other.resumes
        self.given_up += other.given_up
        self.false_hits += other.false_hits
        self.watched += other.watched
        self.watched_good += other.watched_good
        self.shed += other.shed
        self.conversations += other.conversations
        self.broken_conversations += other.broken_conversations
        self.disaggregated += other.disaggregated
        self.colocated += other.colocated
        for ours, theirs in ((self.by_model, other.by_model), (self.by_tenant, other.by_tenant)):
            for name, tally in theirs.items():
                ours.setdefault(name, Tally()).add(tally.offered, tally.good)
        self.tokens.add(other.tokens.offered, other.tokens.good)
        self.turn_log.add(other.turn_log)


class Reactions(Struct):
    """What the schedulers did about trouble after the warm-up. Each is named as in their own counters."""

    failovers: int = 0
    false_alarms: int = 0
    ejections: int = 0
    schedulers_not_counted: int = 0  # They restarted, or could not be asked.

    @classmethod
    def between(cls, before: "Counters", after: "Counters") -> "Reactions":
        both = before.keys() & after.keys()
        totals = {name: sum(after[each][name] - before[each][name] for each in both) for name in REACTIONS}
        return cls(**totals, schedulers_not_counted=len({name for name, _ in before.keys() ^ after.keys()}))


REACTIONS = ("failovers", "false_alarms", "ejections")
Counters = dict[tuple[str, int], dict[str, int]]  # By scheduler and incarnation.


class Books(Struct, kw_only=True):
    """What the emulation saw of a run, which its clients could not."""

    usd: float = 0.0  # After the warm-up, egress included.
    egress_usd: float = 0.0
    limit_violations: int = 0
    lane_time: dict[str, float] = {}  # Shares of all lanes' time after the warm-up.
    events_without_effect: list[dict[str, object]] = []
    reactions: Reactions = field(default_factory=Reactions)


class Watched(Struct):
    """The requests that a scenario singles out, and the longest gap that each saw."""

    offered: int
    completed: int
    stall_p50_ms: int
    stall_p99_ms: int
    stall_max_ms: int
    good: int


class Flex(Struct):
    """Flex work and urgent work apart, since flex requests that are never late would hide the others' misses."""

    offered: int
    good: int
    # In the measured time. Fewer than were offered means that some were left for pods that the bill leaves out.
    started: int
    ttft_p50_ms: int | None
    ttft_p99_ms: int | None
    ttft_max_ms: int | None
    urgent_good_share: float | None  # None if there was no other work.
    urgent_good_by_minute: dict[str, float]
    urgent_not_held_because: list[str]


class Result(Struct, kw_only=True):
    runtime: Literal["live", "simulated"]
    offered: int
    good: int
    completed: int
    refused: int
    shed: int  # Among those refused.
    errors: int
    wrong: int
    lost: int
    limit_violations: int
    given_up: int = 0  # Among `errors`: accepted streams that were ended while they still had time.
    false_hits: int = 0  # Requests whose cache hit was said to be longer than their prompt.
    held: bool
    not_held_because: list[str]
    held_for_all: bool
    not_held_for_all_because: list[str]  # Besides `not_held_because`.
    good_token_share: float | None  # None if nothing was offered.
    warm_turns: int
    warm_prompt_share: float | None  # These three are None if there was nothing to measure.
    warm_ttft_p50_ms: float | None
    warm_ttft_p99_ms: float | None
    ttft_p50_ms: float | None  # These four are None if there was nothing to measure.
    ttft_p99_ms: float | None
    gap_p99_ms: float | None
    prefix_hit_ratio: float | None
    usd: float
    egress_usd: float = 0.0  # Part of `usd`. The rest is rent.
    usd_per_million_good: float | None  # None when nothing was good.
    transports: dict[str, int]
    disaggregated_share: float | None  # Of accepted requests. None when no plan is known.
    seconds: float
    offered_per_s: float
    good_per_s: float
    # The share of conversations with every turn completed, or `None` if there were none.
    conversations_served_share: float | None = None
    failovers: int = 0
    false_alarms: int = 0
    ejections: int = 0
    schedulers_not_counted: int = 0
    resumes: int
    resume_pause_p99_ms: int = 0  # Of the longest gaps of the streams that were resumed.
    events_without_effect: list[dict[str, object]] = []
    truncated: int
    not_good: dict[str, int]
    good_by_region: dict[str, float]
    good_by_minute: dict[str, float]
    good_by_band: dict[str, float]
    good_by_tenant_band: dict[str, float]  # By how many requests a tenant sent: "1-9", "10-99" and so on.
    lane_time: dict[str, float]
    watched: Watched | None = None
    flex: Flex | None = None
    gone_hits: int | None = None  # Requests that started with less cached than planned. Simulated runs only.
    by_model: dict[str, Tally]
    by_tenant: dict[str, Tally]

    @property
    def kept_promises(self) -> bool:
        return not (self.wrong or self.lost or self.limit_violations or self.given_up or self.false_hits)


def score(
    counters: ScoreCounters,
    books: Books,
    runtime: Literal["live", "simulated"],
    seconds: float,
    truncated: int,
) -> Result:
    cells = [(cell.split("/"), count) for cell, count in counters.cells.items()]
    verdicts = dict.fromkeys(get_args(Verdict), 0)
    add_counts(verdicts, ((parts[0], count) for parts, count in cells))
    offered, good = sum(verdicts.values()), verdicts["good"]
    by_part = _good_by_part(cells)
    wrong, lost = counters.verdicts.get("wrong", 0), counters.verdicts.get("lost", 0)
    plans = counters.disaggregated + counters.colocated
    gap_p99_ms = _measured(counters.gap_ms, 0.99)

    is_void = wrong or lost or books.limit_violations or counters.given_up or counters.false_hits
    failings = ["a promise was broken"] if is_void else []
    failings += _too_few_good(good / max(offered, 1), by_part)
    if (gap_p99_ms or 0) > HELD_GAP_P99_MS:
        failings.append(f"p99 gap of {gap_p99_ms} ms")
    warm = find_warm_turns(counters.turn_log)
    warm_prompt_share = warm.prompt / warm.offered if warm.offered else None
    by_tenant_band = _good_by_tenant_band(counters.by_tenant.values())
    left_out = _left_out(counters, by_tenant_band, warm_prompt_share)
    return Result(
        runtime=runtime,
        offered=offered,
        good=good,
        completed=sum(verdicts[verdict] for verdict in COMPLETED),
        refused=verdicts["refused"],
        shed=counters.shed,
        errors=verdicts["error"],
        wrong=wrong,
        lost=lost,
        limit_violations=books.limit_violations,
        given_up=counters.given_up,
        false_hits=counters.false_hits,
        held=not failings,
        not_held_because=failings,
        held_for_all=not (failings or left_out),
        not_held_for_all_because=left_out,
        good_token_share=counters.tokens.share,
        warm_turns=warm.offered,
        warm_prompt_share=warm_prompt_share,
        warm_ttft_p50_ms=_measured(warm.ttft_ms, 0.5),
        warm_ttft_p99_ms=_measured(warm.ttft_ms, 0.99),
        ttft_p50_ms=_measured(counters.ttft_ms, 0.5),
        ttft_p99_ms=_measured(counters.ttft_ms, 0.99),
        gap_p99_ms=gap_p99_ms,
        prefix_hit_ratio=counters.cached_tokens / counters.prompt_tokens if counters.prompt_tokens else None,
        usd=books.usd,
        egress_usd=books.egress_usd,
        usd_per_million_good=books.usd / good * 1e6 if good else None,
        transports=dict.fromkeys(get_args(Transport), 0) | counters.transports,
        disaggregated_share=counters.disaggregated / plans if plans else None,
        seconds=seconds,
        offered_per_s=offered / seconds if seconds else 0.0,
        good_per_s=good / seconds if seconds else 0.0,
        conversations_served_share=1 - counters.broken_conversations / counters.conversations
        if counters.conversations
        else None,
        **asdict(books.reactions),
        resumes=counters.resumes,
        resume_pause_p99_ms=percentile(counters.pause_ms, 0.99),
        events_without_effect=books.events_without_effect,
        truncated=truncated,
        not_good={verdict: count for verdict, count in verdicts.items() if count and verdict != "good"},
        good_by_region=by_part["region"],
        good_by_minute=by_part["minute"],
        good_by_band=by_part["band"],
        good_by_tenant_band=by_tenant_band,
        lane_time=books.lane_time,
        watched=_watched(counters) if counters.watched else None,
        flex=_flex(counters, seconds) if counters.flex_cells else None,
        gone_hits=counters.gone_hits if runtime == "simulated" else None,
        by_model=dict(sorted(counters.by_model.items())),
        by_tenant=dict(sorted(counters.by_tenant.items())),
    )


def _good_by_tenant_band(tenants: Iterable[Tally]) -> dict[str, float]:
    bands: dict[int, Tally] = {}  # By the digits in a tenant's number of requests.
    for tenant in tenants:
        bands.setdefault(len(str(tenant.offered)), Tally()).add(tenant.offered, tenant.good)
    return {f"{10 ** (n - 1)}-{10**n - 1}": band.good / band.offered for n, band in sorted(bands.items())}


def _left_out(
    counters: ScoreCounters, by_tenant_band: dict[str, float], warm_prompt_share: float | None
) -> list[str]:
    """Returns each rule that fails, of those that "held for all" adds to "held"."""
    models = sorted(counters.by_model.items())
    rules = [
        *((tally.share, HELD_IN_EACH_PART, f"good for model {name}") for name, tally in models),
        *(
            (share, HELD_IN_EACH_PART, f"good for tenants with {band} requests")
            for band, share in by_tenant_band.items()
        ),
        (counters.tokens.share, HELD_TOKENS, "of tokens in good requests"),
        (warm_prompt_share, HELD_WARM_TURNS, "of warm turns prompt"),
    ]
    return [f"{share:.2%} {what}" for share, least, what in rules if share is not None and share < least]


def _good_by_part(cells: list[tuple[list[str], int]]) -> dict[str, dict[str, float]]:
    return {
        "region": dict(sorted(_good_shares(cells, 1).items())),
        "minute": dict(sorted(_good_shares(cells, 2).items(), key=lambda item: int(item[0]))),
        "band": dict(sorted(_good_shares(cells, 3).items(), key=lambda item: BANDS.index(item[0]))),
    }


def _too_few_good(share: float, by_part: dict[str, dict[str, float]]) -> list[str]:
    failings = [f"{share:.2%} good overall"] if share < HELD_OVERALL else []
    for kind, shares in by_part.items():
        failings += [f"{s:.1%} good in {kind} {part}" for part, s in shares.items() if s < HELD_IN_EACH_PART]
    return failings


def _flex(counters: ScoreCounters, seconds: float) -> Flex:
    counts = {cell: count - counters.flex_cells.get(cell, 0) for cell, count in counters.cells.items()}
    urgent = [(cell.split("/"), count) for cell, count in counts.items() if count]
    good = sum(count for parts, count in urgent if parts[0] == "good")
    share, by_part = good / sum(counts.values()) if urgent else None, _good_by_part(urgent)
    return Flex(
        offered=sum(counters.flex_cells.values()),
        good=sum(count for cell, count in counters.flex_cells.items() if cell.startswith("good/")),
        started=sum(count for second, count in counters.flex_starts.items() if 0 <= second < seconds),
        ttft_p50_ms=_measured(counters.flex_ttft_ms, 0.5),
        ttft_p99_ms=_measured(counters.flex_ttft_ms, 0.99),
        ttft_max_ms=_measured(counters.flex_ttft_ms, 1.0),
        urgent_good_share=share,
        urgent_good_by_minute=by_part["minute"],
        urgent_not_held_because=[] if share is None else _too_few_good(share, by_part),
    )


def _watched(counters: ScoreCounters) -> Watched:
    p50_ms, p99_ms, max_ms = (percentile(counters.stall_ms, fraction) for fraction in (0.5, 0.99, 1.0))
    completed = sum(counters.stall_ms.values())
    return Watched(counters.watched, completed, p50_ms, p99_ms, max_ms, counters.watched_good)


def lane_shares(before_s: dict[str, float], after_s: dict[str, float]) -> dict[str, float]:
    """From two readings of the lane seconds spent on `prefill` and `decode`, and of `all` that there were."""
    spent_s = {use: after_s[use] - before_s[use] for use in after_s}
    if spent_s["all"] <= 0:
        return {}
    prefill, decode = spent_s["prefill"] / spent_s["all"], spent_s["decode"] / spent_s["all"]
    return {"prefill": prefill, "decode": decode, "idle": max(1 - prefill - decode, 0.0)}


def record(histogram: Histogram, seconds: float) -> None:
    milliseconds = ceil(seconds * 1000)
    histogram[milliseconds] = histogram.get(milliseconds, 0) + 1


def percentile(histogram: Histogram, fraction: float) -> int:
    """The least value that this fraction of all do not exceed, or 0 if there are none."""
    rank = fraction * sum(histogram.values())
    for value, count in sorted(histogram.items()):
        rank -= count
        if rank <= 1e-9:
            return value
    return 0


def _measured(histogram: Histogram, fraction: float) -> int | None:
    return percentile(histogram, fraction) if histogram else None


def add_counts(total: dict[Any, int], more: Iterable[tuple[Any, int]]) -> None:
    for key, count in more:
        total[key] = total.get(key, 0) + count


def _good_shares(cells: list[tuple[list[str], int]], column: int) -> dict[str, float]:
    offered: dict[str, int] = {}
    good: dict[str, int] = {}
    add_counts(offered, ((parts[column], count) for parts, count in cells))
    add_counts(good, ((parts[column], count) for parts, count in cells if parts[0] == "good"))
    return {part: good.get(part, 0) / count for part, count in offered.items()}
