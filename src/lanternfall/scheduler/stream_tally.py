"""A scheduler's running totals, for the controller, for metrics, and for guessing how long a reply will be."""

from collections import Counter
from dataclasses import dataclass, field

from lanternfall.protocol.messages import DeclineReason
from lanternfall.protocol.request import Placement, Request


@dataclass(slots=True)
class SchedulerCounters:
    offered: int = 0
    refused: int = 0
    shed: int = 0  # Among those refused.
    forwarded: int = 0
    prompt_tokens: int = 0
    cached_tokens: int = 0
    offers: int = 0
    failovers: int = 0
    false_alarms: int = 0  # Among those: the first pod answered in time, and kept the stream.
    suspicions: int = 0  # This and the next count pods.
    ejections: int = 0
    declines: Counter[DeclineReason] = field(default_factory=Counter)
    mean_reply_tokens: float = 300.0

    def note_accepted(self, prompt_tokens: int, placement: Placement, is_forwarded: bool) -> None:
        self.prompt_tokens += prompt_tokens
        self.cached_tokens += placement.cached_tokens
        self.forwarded += is_forwarded

    def note_reply(self, tokens: int) -> None:
        self.mean_reply_tokens += 0.01 * (tokens - self.mean_reply_tokens)

    def expected_output_tokens(self, request: Request) -> float:
        return min(self.mean_reply_tokens, request.max_tokens)
