"""Which of a run's events did anything, so that a fault test cannot be empty by accident."""

from collections.abc import Sequence

import msgspec

from lanternfall_lab.emulation.events import Event, had_no_effect
from lanternfall_lab.workloads.scenario import Scenario


class EventLog:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._effective: set[int] = set()  # By `id`, since two events may be equal.

    def note(self, event: Event, picked: Sequence[str]) -> None:
        if not had_no_effect(event, picked, self._scenario.fleet):
            self._effective.add(id(event))

    def without_effect(self) -> list[dict[str, object]]:
        """Those that picked no node, cut no link, or were due after the run had ended, as in an events file."""
        idle = [event for event in self._scenario.events if id(event) not in self._effective]
        return [msgspec.json.decode(msgspec.json.encode(event)) for event in idle]
