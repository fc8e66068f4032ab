"""What the first machine knows of a drill so far. It is scored and saved while the load runs, and at the end."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from lanternfall.config.fleet import Fleet
from lanternfall_lab.loadgen import ledger
from lanternfall_lab.loadgen.result import Part
from lanternfall_lab.score import Failure, ScoreCounters, percentile
from lanternfall_lab.studies.drill.burn import MachineLoad
from lanternfall_lab.studies.drill.effects import Effect
from lanternfall_lab.studies.drill.meters import RoleLoad
from lanternfall_lab.studies.drill.report import MachineInPhase, PhaseScore, score_phase
from lanternfall_lab.studies.drill.spending import Spending
from lanternfall_lab.studies.drill.usage import UsageWatch
from lanternfall_lab.workloads.drill import Phase


class News(Struct):
    """What one machine has measured since it last told the first."""

    machine: int
    progress: ScoreCounters
    loads: list[tuple[MachineLoad, Spending]]  # In each phase that has ended.
    # These come with its last news.
    steps_s: dict[str, float] | None = None
    part: Part | None = None  # A machine with no scheduler sends no load, and that of another may fail.


@dataclass
class Standings:
    fleet: Fleet
    phases: list[Phase]
    usage: UsageWatch
    roles: list[dict[str, RoleLoad]] = field(default_factory=list)  # In each phase that has ended.
    effects: list[Effect] = field(default_factory=list)
    are_events_over: bool = False
    machines: dict[int, News] = field(default_factory=dict)  # Each one's news, added up.
    total: ScoreCounters = field(default_factory=lambda: ScoreCounters(0))

    def hear(self, news: News) -> None:
        self.total.add(news.progress)
        if (known := self.machines.setdefault(news.machine, news)) is not news:
            known.progress.add(news.progress)
            known.loads += news.loads
            known.steps_s, known.part = news.steps_s, news.part

    def substitute(self, machine: int, progress: ScoreCounters) -> None:
        """Puts that in place of all that the machine has reported of its requests."""
        known = self.machines.setdefault(machine, News(machine, ScoreCounters(0), []))
        for key, count in known.progress.timeline.items():
            self.total.timeline[key] -= count
        self.total.add(progress)
        known.progress.timeline = progress.timeline

    @property
    def failures(self) -> dict[int, list[Failure]]:
        return {machine: kept for machine, each in self.machines.items() if (kept := each.progress.failures)}

    def scores(self, *, is_final: bool) -> list[PhaseScore]:
        """Each machine's own scores are left for the end, since a large fleet's take many seconds."""
        scores = self._scores_of(self.total)
        for machine, known in sorted(self.machines.items()):
            progress = known.progress if is_final else ScoreCounters(0)
            own = self._scores_of(progress)
            for number, (load, spending) in enumerate(known.loads):
                slowest_ms = _ms(progress, self.phases[number], 0.99)
                in_phase = MachineInPhase(machine, load, spending, own[number].good_share, *slowest_ms)
                scores[number].machines.append(in_phase)
                scores[number].cores += load.busy * load.cores
        for score, roles in zip(scores, self.roles, strict=False):
            score.roles = roles
        for phase, score in zip(self.phases, scores, strict=True):
            score.ttft_p50_ms, score.gap_p50_ms = _ms(self.total, phase, 0.5)
            score.ttft_p99_ms, score.gap_p99_ms = _ms(self.total, phase, 0.99)
            lags = [lag.behind_s for lag in self.usage.lags if phase.covers(lag.at_s)]
            score.usage_behind_s = max((lag for lag in lags if lag is not None), default=None)
            score.usage_unknown = lags.count(None)
            score.effects = [effect for effect in self.effects if phase.covers(effect.at_s)]
            score.has_failed = not all(effect.is_proved for effect in score.effects)
        return scores

    def _scores_of(self, counters: ScoreCounters) -> list[PhaseScore]:
        entries = list(ledger.entries(counters.timeline))
        return [score_phase(phase, self.fleet, entries) for phase in self.phases]

    def save(self, path: Path, scores: list[PhaseScore], more: dict[str, Any]) -> None:
        """Replaces the file in one step, so that a run which is stopped leaves a whole one."""
        timeline = sorted(ledger.entries(self.total.timeline))
        own = {
            "phases": scores,
            "failures": self.failures,
            "usage_lag": self.usage.lags,
            "timeline": timeline,
        }
        own["steps_s_by_machine"] = {n: each.steps_s for n, each in self.machines.items() if each.steps_s}
        draft = path.with_name(f"{path.name}.part")
        draft.write_bytes(msgspec.json.encode(more | own) + b"\n")
        draft.replace(path)


def _ms(counters: ScoreCounters, phase: Phase, share: float) -> tuple[int | None, int | None]:
    """Returns the time to the first token, and the gap, that this share of the phase's requests stay within."""
    first, gap = (
        each.get(int(phase.from_s), {}) for each in (counters.ttft_ms_by_phase, counters.gap_ms_by_phase)
    )
    return percentile(first, share) or None, percentile(gap, share) or None
