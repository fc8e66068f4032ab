"""Turns the totals that schedulers report into rates, by region and by model, and says when to reject them.

A controller hears from no pod. Each scheduler reports its own demand once a second, with a digest of its cell's
pods. Which pods those are is asked for only when it has changed. So the work here grows with schedulers and with
changes, and not with pods or requests.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from enum import Enum
from math import inf

from lanternfall.config.fleet import Fleet
from lanternfall.controller.bounds import BoundRates
from lanternfall.controller.policy import Traffic
from lanternfall.controller.popularity import ModelSample, Popularity
from lanternfall.protocol.node import Member
from lanternfall.protocol.sizing import (
    FRESH_S,
    AskRoster,
    CellUsage,
    Demand,
    FlexLoad,
    ModelDemand,
    ModelUsage,
    Roster,
    Standing,
)

_FORGET_S = 600.0
_MAX_OFFERED_PER_S = 50_000  # At one scheduler: far beyond what a process can parse.
_MAX_BUSY_S = 30.0  # For each pod, in one report. A lane may report an iteration's time all at once.
_MAX_FLEX_SHARE = 1.5  # Of the load that pods report. Schedulers only estimate it, but more is not believed.
_FLEX_LASTS_S = 1.5
_OVERDUE_S = 1.5  # Another of a cell's schedulers is believed once the usual one has been silent this long.
_EJECTED_S = 10.0  # A bad pod is readmitted now and then, and it takes seconds to eject it again.
_NO_USAGE, _NO_DEMAND = ModelUsage(), ModelDemand()

CellKey = tuple[str, int]  # A region, and a cell's number in it.


class Silence(Enum):
    """What it means that a pod does not report to us."""

    MAY_SERVE = "may serve"  # A scheduler hears it, or nothing shows that the fault is not ours or a link's.
    LIKELY_GONE = "likely gone"  # But a scheduler that we cannot hear either may be using it.
    GONE = "gone"


@dataclass(slots=True)
class _ReportedTotals:
    offered: float = 0.0
    refused: float = 0.0
    late: float = 0.0
    forwarded: float = 0.0
    prompt_tokens: float = 0.0
    cached_tokens: float = 0.0
    prefill_pod_s: float = 0.0
    decode_pod_s: float = 0.0
    flex_pod_s: float = 0.0  # The part of those two that was deferred flex work.
    flood_share: float = 0.0  # Of a model's work.


@dataclass(slots=True)
class Cell:
    """One cell, as told by whichever of its schedulers hears the most pods."""

    reporter: str
    usage: CellUsage
    heard_s: float
    roster: Mapping[str, Standing] = field(default_factory=dict)  # Replaced on change, never edited.
    checksum: int = -1
    confirmed_s: float = -inf  # When the roster was last known to be right.
    agreed_s: dict[str, float] = field(default_factory=dict)  # When each scheduler last heard the same pods.

    def witnesses(self, now_s: float) -> list[str]:
        return [name for name, at_s in self.agreed_s.items() if now_s - at_s < _OVERDUE_S] or [self.reporter]


class Telemetry:
    """What the schedulers have reported. Every replica listens, so that a new leader starts with a full window.

    A report that cannot be true is dropped, which makes its sender look silent. So silence is the only failure to
    handle, and a region with too much of it has its rates rejected.
    """

    def __init__(self, fleet: Fleet) -> None:
        lanes = [fleet.profile_of(region, "decode").lanes for region in fleet.region_named]
        self.bound_rates = BoundRates()
        self.popularity = Popularity([each / min(lanes) for each in lanes])
        self.cells: dict[CellKey, Cell] = {}
        self.noticed: dict[str, float] = {}  # By pod: when it last said that it is under notice.
        self._fleet = fleet
        self._demand: dict[str, tuple[float, Demand]] = {}
        self._flex: dict[tuple[str, str], tuple[float, FlexLoad]] = {}  # By scheduler and model.
        self._ejections: dict[str, dict[str, float]] = {}  # By pod: when each scheduler last reported one.
        self._schedulers_heard_s: dict[str, dict[str, float]] = {region: {} for region in fleet.region_named}
        self._open = self._blank()
        self._open_by_model: dict[str, dict[str, _ReportedTotals]] = defaultdict(self._blank)
        # Each tick's length and totals.
        self._window: deque[tuple[float, dict[str, _ReportedTotals]]] = deque()
        self._ticked_s = -inf
        self.listening_from_s = inf

    def on_demand(self, now_s: float, scheduler: Member, demand: Demand) -> list[AskRoster]:
        """Returns the questions to send back."""
        heard_s, last = self._demand.get(scheduler.name, (now_s, None))
        gap_s = demand.uptime_s - last.uptime_s if last and last.incarnation == demand.incarnation else inf
        if gap_s <= 0 and now_s - heard_s < FRESH_S:  # Repeated, or overtaken by a later one.
            return []
        self._demand[scheduler.name] = now_s, demand
        before: dict[CellKey, CellUsage] = {}
        if last and gap_s < FRESH_S:
            before = {(usage.region, usage.cell): usage for usage in last.cells}
            if _is_possible(last, demand, gap_s):
                self._add_requests(now_s, scheduler, last, demand)
        questions = []
        for usage in demand.cells:
            if usage.region not in self._open:
                continue
            self.noticed |= dict.fromkeys(usage.noticed, now_s)
            key = usage.region, usage.cell
            cell = self.cells.setdefault(key, Cell(scheduler.name, usage, now_s))
            is_reporter, unheard_s = cell.reporter == scheduler.name, now_s - cell.heard_s
            if is_reporter or usage.pods > cell.usage.pods or unheard_s > _OVERDUE_S:
                cell.reporter = scheduler.name
                cell.usage = usage
                cell.heard_s = now_s
                if key in before:
                    # The last reporter has already told of the start of a new one's interval.
                    is_all_new = is_reporter or unheard_s >= gap_s
                    self._add_work(before[key], usage, 1.0 if is_all_new else unheard_s / gap_s)
            if usage.roster == cell.usage.roster == cell.checksum:
                cell.confirmed_s = cell.agreed_s[scheduler.name] = now_s
            elif usage.roster == cell.usage.roster:
                questions.append(AskRoster(*key))
        return questions

    def _add_requests(self, now_s: float, scheduler: Member, last: Demand, demand: Demand) -> None:
        totals = self._open[scheduler.region]
        _add_counts(totals, last, demand)
        totals.forwarded += max(demand.forwarded - last.forwarded, 0)
        prompt_tokens = max(demand.prompt_tokens - last.prompt_tokens, 0)
        totals.prompt_tokens += prompt_tokens
        totals.cached_tokens += min(max(demand.cached_tokens - last.cached_tokens, 0), prompt_tokens)
        for model, counts in demand.models.items():
            earlier = last.models.get(model, _NO_DEMAND)
            if counts != earlier and _is_possible(earlier, counts, demand.uptime_s - last.uptime_s):
                _add_counts(self._open_by_model[model][scheduler.region], earlier, counts)
            for each in self._open_by_model[model].values() if 0 < counts.flood_share <= 1 else ():
                each.flood_share = counts.flood_share
            if counts.unserved or counts.open_requests or counts.offered > earlier.offered:
                self.popularity.note_asked(model, now_s, is_bound=counts.is_all_bound)
            if counts.unserved:
                self.popularity.note_waiting(
                    model, now_s, counts.unserved * (demand.uptime_s - last.uptime_s)
                )
        self.bound_rates.note(now_s, scheduler.name, demand.bound)
        for row in demand.bound:
            self.popularity.note_asked(row.model, now_s - row.age_s, is_bound=True)
        self._schedulers_heard_s[scheduler.region][scheduler.name] = now_s
        for name in demand.ejected:
            self._ejections.setdefault(name, {})[scheduler.name] = now_s

    def _add_work(self, last: CellUsage, usage: CellUsage, share: float) -> None:
        for model, used in usage.models.items():
            self.popularity.note_running(model)
            earlier = last.models.get(model, _NO_USAGE)
            prefill_s = used.prefill_pod_s - earlier.prefill_pod_s
            decode_s = used.decode_pod_s - earlier.decode_pod_s
            if min(prefill_s, decode_s) >= 0 and prefill_s + decode_s < usage.pods * _MAX_BUSY_S:
                for totals in (self._open[usage.region], self._open_by_model[model][usage.region]):
                    totals.prefill_pod_s += share * prefill_s
                    totals.decode_pod_s += share * decode_s

    def running_requests(self, now_s: float) -> Counter[str]:
        """Returns each model's open requests, less those that are waiting for it to get a pod."""
        running = Counter[str]()
        for heard_s, demand in self._demand.values():
            for model, counts in demand.models.items() if now_s - heard_s < FRESH_S else ():
                running[model] += max(counts.open_requests - counts.unserved, 0)
        return running

    def on_roster(self, now_s: float, roster: Roster) -> None:
        cell = self.cells.get((roster.region, roster.cell))
        if cell and roster.checksum == cell.usage.roster != cell.checksum:
            cell.roster = {name: standing for standing, names in roster.groups for name in names}
            cell.checksum = roster.checksum
            cell.confirmed_s = now_s

    def rosters(self, now_s: float) -> dict[CellKey, Mapping[str, Standing]]:
        """Returns the pods that are known to report now. Any other is silent."""
        return {key: cell.roster for key, cell in self.cells.items() if now_s - cell.confirmed_s < FRESH_S}

    def on_flex_load(self, now_s: float, scheduler: Member, load: FlexLoad) -> None:
        self._flex[scheduler.name, load.model] = now_s, load

    def tick(self, now_s: float) -> None:
        length_s = now_s - self._ticked_s
        self._ticked_s = now_s
        self.cells = {key: cell for key, cell in self.cells.items() if now_s - cell.heard_s < FRESH_S}
        if length_s > FRESH_S:  # We have just started or woken, and what piled up meanwhile is not a rate.
            self._window.clear()
            self.listening_from_s = now_s + 1.5
        elif now_s - length_s >= self.listening_from_s:
            self._add_flex_load(now_s, length_s)
            self._window.append((length_s, self._open))
            while self._span_s() - self._window[0][0] >= self._fleet.sizing.slot_s - 0.01:
                self._window.popleft()
            self.popularity.observe(now_s, length_s, self._model_samples(length_s))
        self._open = self._blank()
        self._open_by_model.clear()
        for name in [name for name, (at_s, _) in self._demand.items() if now_s - at_s > _FORGET_S]:
            del self._demand[name]
            for heard_s in self._schedulers_heard_s.values():
                heard_s.pop(name, None)
        self.noticed = {name: at_s for name, at_s in self.noticed.items() if now_s - at_s < 2 * FRESH_S}
        self._ejections = {
            name: times for name, times in self._ejections.items() if now_s - max(times.values()) < _EJECTED_S
        }

    def _add_flex_load(self, now_s: float, length_s: float) -> None:
        """A report that is lost counts as none, which can only make the fleet larger."""
        self._flex = {key: last for key, last in self._flex.items() if now_s - last[0] < _FLEX_LASTS_S}
        for _, load in self._flex.values():
            for region in self._open.keys() & load.pods.keys():
                for totals in (self._open[region], self._open_by_model[load.model][region]):
                    totals.flex_pod_s += length_s * load.pods[region]

    def _model_samples(self, length_s: float) -> dict[str, ModelSample]:
        used: dict[tuple[str, str], list[ModelUsage]] = defaultdict(list)
        for (region, _), cell in self.cells.items():
            for model, usage in cell.usage.models.items():
                used[model, region].append(usage)
        return {
            model: [
                self._traffic(region, [each], length_s, used[model, region])
                for region, each in totals.items()
            ]
            for model, totals in self._open_by_model.items()
        }

    def witness_of(self, now_s: float, pod: str) -> str | None:
        """Returns a scheduler that sees a silent pod serving."""
        for name, (at_s, demand) in self._demand.items():
            if demand.hears and demand.hears.get(pod) and now_s - at_s < FRESH_S:
                return name
        return None

    def ranks_by_emptiness(self) -> dict[str, int]:
        """Returns the pods that would be missed least, each with its place among its cell's pods of its model."""
        usages = [usage for cell in self.cells.values() for usage in cell.usage.models.values()]
        return {name: rank for usage in usages for rank, name in enumerate(usage.emptiest)}

    @property
    def suspects(self) -> Iterable[str]:
        """The pods that any scheduler has lately ejected, or that are under notice."""
        return [*self._ejections, *self.noticed]

    def hears_schedulers(self, now_s: float, region: str) -> bool:
        return any(now_s - at_s < FRESH_S for at_s in self._schedulers_heard_s[region].values())

    def meaning_of_silence(self, now_s: float, region: str, pod: str, hears_neighbours: bool) -> Silence:
        """Its schedulers have the last word. One that has not had the question is as good as unheard.

        For those that do not watch pods, we go by whether we hear its neighbours.
        """
        regions = [region] if self._fleet.region_named[region].schedulers else self._fleet.region_named
        heard = [
            self._demand[name][1].hears
            for each in regions
            for name, at_s in self._schedulers_heard_s[each].items()
            if now_s - at_s < FRESH_S
        ]
        answers = [None if hears is None else hears[pod] for hears in heard if hears is None or pod in hears]
        if not answers or any(answers) or (None in answers and not hears_neighbours):
            return Silence.MAY_SERVE
        schedulers = sum(self._fleet.region_named[each].schedulers for each in regions)
        return Silence.GONE if len(answers) >= schedulers else Silence.LIKELY_GONE

    def is_ejected(self, now_s: float, region: str, pod: str) -> bool:
        """Whether at least half of its region's schedulers have ejected it. One alone may itself be at fault."""
        votes = sum(now_s - at_s < _EJECTED_S for at_s in self._ejections.get(pod, {}).values())
        if not votes:
            return False
        return 2 * votes >= sum(now_s - at_s < FRESH_S for at_s in self._schedulers_heard_s[region].values())

    @property
    def ready(self) -> bool:
        """Whether we have listened long enough to know a rate."""
        return self._span_s() >= self._fleet.sizing.slot_s / 2

    def traffic(self, now_s: float, region: str) -> Traffic:
        cells = [cell for (place, _), cell in self.cells.items() if place == region]
        used = [usage for cell in cells for usage in cell.usage.models.values()]
        heard = [name for name, at_s in self._schedulers_heard_s[region].items() if now_s - at_s < FRESH_S]
        waiting_s = sum(self._demand[name][1].waiting_s for name in heard)
        used.append(ModelUsage(queued_pod_s=waiting_s / self._fleet.default_profile.lanes))
        return self._traffic(region, [totals[region] for _, totals in self._window], self._span_s(), used)

    def _traffic(
        self, region: str, ticks: list[_ReportedTotals], span_s: float, used: list[ModelUsage]
    ) -> Traffic:
        decode_pods = sum(t.decode_pod_s for t in ticks) / span_s
        prefill_pods = sum(t.prefill_pod_s for t in ticks) / span_s
        # Memory fills before lanes do when contexts are long, and then it is the load.
        held_pods = sum(usage.held_pods for usage in used)
        if self._fleet.profile_of(region, "decode").lanes == 1:
            decode_pods = max(decode_pods, held_pods)  # A server that is full of streams cannot prefill.
        load_pods = max(prefill_pods + decode_pods, held_pods)
        flex_pods = sum(t.flex_pod_s for t in ticks) / span_s
        counted = max(1 - flex_pods / load_pods, 0.0) if flex_pods < _MAX_FLEX_SHARE * load_pods else 1.0
        unflooded = 1 - ticks[-1].flood_share
        counted *= unflooded
        return Traffic(
            offered_per_s=sum(t.offered for t in ticks) / span_s,
            refused_per_s=sum(t.refused for t in ticks) / span_s,
            late_per_s=sum(t.late for t in ticks) / span_s,
            load_pods=counted * load_pods,
            decode_load_pods=counted * max(decode_pods, held_pods),
            waiting_pod_s=unflooded * sum(usage.queued_pod_s for usage in used),
            forwarded_per_s=sum(t.forwarded for t in ticks) / span_s,
            prompt_tokens_per_s=sum(t.prompt_tokens for t in ticks) / span_s,
            cached_tokens_per_s=sum(t.cached_tokens for t in ticks) / span_s,
        )

    def _span_s(self) -> float:
        return sum(length_s for length_s, _ in self._window)

    def _blank(self) -> dict[str, _ReportedTotals]:
        return {region: _ReportedTotals() for region in self._fleet.region_named}


def _is_possible(last: Demand | ModelDemand, now: Demand | ModelDemand, gap_s: float) -> bool:
    steps = now.offered - last.offered, now.refused - last.refused, now.late - last.late
    return (
        min(steps) >= 0
        and max(steps) <= _MAX_OFFERED_PER_S * gap_s
        and max(now.refused, now.late) <= now.offered
    )


def _add_counts(totals: _ReportedTotals, last: Demand | ModelDemand, now: Demand | ModelDemand) -> None:
    totals.offered += now.offered - last.offered
    totals.refused += now.refused - last.refused
    totals.late += now.late - last.late
