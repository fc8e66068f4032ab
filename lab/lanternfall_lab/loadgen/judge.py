"""Scores what each live client saw, and keeps the generator's own figures."""

from collections.abc import Callable, Sequence
from itertools import pairwise
from typing import BinaryIO

import numpy as np
from msgspec import Struct

from lanternfall.protocol.reference import MASK, state_of
from lanternfall_lab.limits import TPOT_LIMIT_S, ttft_limit_s
from lanternfall_lab.loadgen import ledger
from lanternfall_lab.loadgen.clients import Client
from lanternfall_lab.loadgen.history import GIVING_UP, Exchange, line_of
from lanternfall_lab.loadgen.speech import Speech
from lanternfall_lab.schedulers import REACH_S
from lanternfall_lab.score import Histogram, ScoreCounters, Verdict, add_counts, judge_timing, record
from lanternfall_lab.warm_turns import TurnLogger, prefixes_of
from lanternfall_lab.workloads.drill import Phase


class Effort(Struct):
    """What generating the load took, warm-up included."""

    lag_ms: Histogram = {}  # From when each request was due until it was sent.
    cpu_s: float = 0.0
    tokens: int = 0
    writes: int = 0  # Events that carried tokens.

    def add(self, other: "Effort") -> None:
        add_counts(self.lag_ms, other.lag_ms.items())
        self.cpu_s += other.cpu_s
        self.tokens += other.tokens
        self.writes += other.writes


class Judge:
    def __init__(
        self,
        speech: Speech,
        measure_from_s: float,
        history: BinaryIO | None,
        may_all_be_down: Callable[[float], bool] = lambda _: False,
        scored_until_s: float | None = None,
        phases: Sequence[Phase] = (),
    ) -> None:
        """`may_all_be_down` says whether the run's events could have stopped every scheduler at a given time."""
        self._may_all_be_down = may_all_be_down
        self.counters = ScoreCounters(measure_from_s, measure_until_s=scored_until_s)
        self.effort = Effort()
        self._speech, self._history, self._phases = speech, history, phases
        self._turns = TurnLogger(self.counters.turn_log, measure_from_s)

    def judge(self, client: Client) -> Verdict:
        call, transcript, arrival = client.call, client.transcript, client.call.arrival
        tokens: list[int] = []
        deliveries: list[tuple[float, int]] = []
        for attempt in transcript.attempts:
            tokens += attempt.tokens
            deliveries += attempt.deliveries
        text_agrees = (
            "".join(transcript.texts).encode() == self._speech.text_of(tokens) and not transcript.garbled
        )
        exact_so_far = text_agrees and tokens == call.reply[: len(tokens)].tolist()
        timing = self._time(client, deliveries)
        verdict = (_failure(client, len(tokens)) or timing) if exact_so_far else "wrong"
        # A client's own timeout is an ending only if nobody answered its probes, and the events explain why.
        no_scheduler_ran = (
            verdict == "lost"
            and client.searched_until_s > client.deadline_s - REACH_S / 2
            and self._may_all_be_down(arrival.at_s + arrival.deadline_s)
        )
        if no_scheduler_ran:
            verdict = "error"

        ttft_s = deliveries[0][0] - client.due_s if deliveries else None
        self.counters.count(verdict, arrival.at_s, arrival.region, call.prompt_tokens, ttft_s, arrival.flex)
        self.counters.count_turn(verdict, arrival)
        model = self._speech.model_of(call)
        self.counters.count_sender(verdict, arrival, model, call.prompt_tokens)
        good_after_s = deliveries[-1][0] - client.due_s if verdict == "good" else None
        if not self.counters.is_over(arrival.at_s):
            prefixes = prefixes_of(self._speech.composer.pieces(call), model)
            profile = self._speech.profile_of(call)
            self._turns.note(profile, prefixes, call.prompt_tokens, arrival.at_s, ttft_s, good_after_s)
        if self.counters.measure_until_s is not None:
            ledger.note(self.counters, client, verdict, model)
            ledger.note_failure(self.counters, client, verdict, model)
            ledger.note_timing(self.counters, client, deliveries, self._phases, self._speech.fleet)
        if arrival.watched:
            self.counters.count_watched(verdict, _longest_gap_s(deliveries))
        if any(attempt.resumed_after is not None for attempt in transcript.attempts):
            self.counters.count_moved(verdict, _longest_gap_s(deliveries))
        if client.accepted:
            if (last := transcript.attempts[-1]).error in GIVING_UP and last.ended_s is not None:
                self.counters.count_error(client.deadline_s - last.ended_s)
            known_tokens = 0 if transcript.cached_tokens is None else call.prompt_tokens
            self.counters.count_plan(
                arrival.at_s,
                transcript.transport,
                transcript.is_disaggregated,
                known_tokens,
                transcript.cached_tokens or 0,
            )
        elif transcript.attempts and transcript.attempts[-1].error == "shed":
            self.counters.count_shed(arrival.at_s)
        self.counters.resumes += sum(
            a.resumed_after is not None and a.status == 200 for a in transcript.attempts
        )
        self.effort.tokens += len(tokens)
        self.effort.writes += len(deliveries)
        if self._history:
            composer = self._speech.composer
            state = state_of(np.frombuffer(composer.prompt(call), np.uint32))
            exchange = Exchange(
                prompt_tokens=call.prompt_tokens,
                prompt_state=composer.salt_of(arrival) + state & MASK,
                max_tokens=call.max_tokens,
                sim_output_tokens=len(call.reply),
                deadline_s=client.deadline_s,
                text_agrees=text_agrees,
                no_scheduler_ran=no_scheduler_ran,
                attempts=transcript.attempts,
            )
            self._history.write(line_of(exchange))
        return verdict

    def _time(self, client: Client, deliveries: list[tuple[float, int]]) -> Verdict:
        """Counts the gaps, and gives the verdict that the timing alone deserves."""
        if not deliveries:
            return "error"
        due_s = client.due_s + ttft_limit_s(self._speech.profile_of(client.call), client.call.prompt_tokens)
        last_s = deliveries[0][0]
        first_late_s = worst_late_s = last_s - due_s
        longest_gap_s = 0.0
        gap_ms = self.counters.gap_ms if self.counters.measures(client.call.arrival.at_s) else {}
        for at_s, count in deliveries:
            if at_s - due_s > worst_late_s:
                worst_late_s = at_s - due_s
            if gap_s := at_s - last_s:  # Events that come in one read are one delivery.
                record(gap_ms, gap_s)
                if gap_s > longest_gap_s:
                    longest_gap_s = gap_s
            last_s = at_s
            due_s += count * TPOT_LIMIT_S
        flex = client.call.arrival.flex
        return judge_timing(
            flex=flex, first_late_s=first_late_s, worst_late_s=worst_late_s, longest_gap_s=longest_gap_s
        )


def _longest_gap_s(deliveries: list[tuple[float, int]]) -> float:
    return max((later[0] - earlier[0] for earlier, later in pairwise(deliveries)), default=0.0)


def _failure(client: Client, tokens: int) -> Verdict | None:
    if not client.transcript.attempts:
        return "error"
    last = client.transcript.attempts[-1]
    if not client.accepted:
        return "refused" if last.status in (429, 503) else "error"
    if last.status != 200 or last.ended_s is None or last.ended_s > client.deadline_s:
        return "lost"
    if not last.completed:
        return "error" if last.error else "lost"
    if tokens != len(client.call.reply) or last.finish_reason != client.call.finish_reason:
        return "wrong"
    return None
