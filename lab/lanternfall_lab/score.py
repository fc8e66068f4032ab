"""Judges each request, and then the load.

A `ScoreCounters` holds only counts, so the counters of many processes and machines add up exactly.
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
    MAX_GAP_S,
    PROMPT_BAND_TOKENS,
)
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
        if at_s >= self.measure_from_s:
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
        if arrival.at_s >= self.measure_from_s:
            conversation = arrival.conversation
            self.conversations += not conversation.is_counted
            conversation.is_counted = True
            if verdict not in COMPLETED and not conversation.has_missed_a_turn:
                conversation.has_missed_a_turn = True
                self.broken_conversations += 1

    def count_watched(self, verdict: Verdict, longest_gap_s: float) -> None:
        self.watched += 1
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
        if at_s >= self.measure_from_s:
            if transport:
                self.transports[transport] = self.transports.get(transport, 0) + 1
            self.disaggregated += is_disaggregated is True
            self.colocated += is_disaggregated is False
            self.prompt_tokens += prompt_tokens
            self.cached_tokens += cached_tokens

    def count_shed(self, at_s: float) -> None:
        self.shed += at_s >= self.measure_from_s

    def add(self, other: "ScoreCounters") -> None:
        tables = ("cells", "transports", "ttft_ms", "gap_ms", "stall_ms", "pause_ms", "verdicts")
        for name in (*tables, "flex_cells", "flex_ttft_ms", "flex_starts"):
            add_counts(getattr(self, name), getattr(other, name).items())
        self.prompt_tokens += other.prompt_tokens
        self.cached_tokens += other.cached_tokens
        self.gone_hits += other.gone_hits
        self.resumes += other.resumes
        self.given_up += other.given_up
        self.false_hits += other.false_hits
        self.watched += other.watched
        self.shed += other.shed
        self.conversations += other.conversations
        self.broken_conversations += other.broken_conversations
        self.disaggregated += other.disaggregated
        self.colocated += other.colocated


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
    lane_time: dict[str, float]
    watched: Watched | None = None
    flex: Flex | None = None
    gone_hits: int | None = None  # Requests that started with less cached than planned. Simulated runs only.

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
        lane_time=books.lane_time,
        watched=_watched(counters) if counters.watched else None,
        flex=_flex(counters, seconds) if counters.flex_cells else None,
        gone_hits=counters.gone_hits if runtime == "simulated" else None,
    )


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
    stalls_ms = (percentile(counters.stall_ms, fraction) for fraction in (0.5, 0.99, 1.0))
    return Watched(counters.watched, sum(counters.stall_ms.values()), *stalls_ms)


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
