"""What a scheduler measures about itself."""

from collections import Counter, OrderedDict
from dataclasses import dataclass, field

from lanternfall.protocol.jitter import Jitter
from lanternfall.protocol.placement import Placement
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import (
    DeclineReason,
)

_REMEMBERED_TENANTS = 10_000
_FIRST_GUESS_TOKENS = 300.0
_REPLY_WEIGHT = 0.01
_LAG_DECAY = 0.98  # At each measurement.
_SATURATED_LAG_S = 0.08
_BUSY_LAG_S, _LATE_WEIGHT = 0.005, 0.1


@dataclass(slots=True)
class SchedulerCounters:
    """A scheduler's running totals, for the controller, for metrics, and for guessing how long a reply will be."""

    offered: int = 0
    refused: int = 0
    shed: int = 0  # Among those refused.
    refusals: Counter[str] = field(default_factory=Counter)  # By the name of admission's `Verdict`.
    forwarded: int = 0
    prompt_tokens: int = 0
    cached_tokens: int = 0
    offers: int = 0
    failovers: int = 0
    false_alarms: int = 0  # Among those: the first pod answered in time, and kept the stream.
    suspicions: int = 0  # Pods, and not streams, as with ejections.
    ejections: int = 0
    declines: Counter[DeclineReason] = field(default_factory=Counter)
    mean_reply_tokens: float = _FIRST_GUESS_TOKENS
    # By tenant, of the replies that could end by themselves.
    usual_reply_tokens: OrderedDict[str, float] = field(default_factory=OrderedDict)

    def note_accepted(self, prompt_tokens: int, placement: Placement, is_forwarded: bool) -> None:
        self.prompt_tokens += prompt_tokens
        self.cached_tokens += placement.cached_tokens
        self.forwarded += is_forwarded

    def note_reply(self, request: Request, tokens: int) -> None:
        self.mean_reply_tokens += _REPLY_WEIGHT * (tokens - self.mean_reply_tokens)
        if not request.ignore_eos:
            usual = self.usual_reply_tokens.pop(request.tenant, _FIRST_GUESS_TOKENS)
            if len(self.usual_reply_tokens) >= _REMEMBERED_TENANTS:
                self.usual_reply_tokens.popitem(last=False)
            self.usual_reply_tokens[request.tenant] = usual + _REPLY_WEIGHT * (tokens - usual)

    def usual_tokens_of(self, tenant: str) -> float:
        """Pods reserve memory for this many, so no other tenant's replies may move it."""
        return self.usual_reply_tokens.get(tenant, _FIRST_GUESS_TOKENS)

    def expected_output_tokens(self, request: Request) -> float:
        return min(self.mean_reply_tokens, request.max_tokens)


@dataclass(slots=True)
class LoopLag:
    """The longest that this process has lately kept an event waiting."""

    seconds: float = 0.0
    jitter: Jitter = field(default_factory=Jitter)
    # Of recent timers. A busy loop makes most of them a little late, and a host's stalls only some.
    _late_share: float = 0.0

    def note(self, late_s: float) -> None:
        self.jitter.note(late_s)
        self._late_share += _LATE_WEIGHT * ((late_s > _BUSY_LAG_S) - self._late_share)
        self.seconds = max(late_s, self.seconds * _LAG_DECAY)

    @property
    def is_saturated(self) -> bool:
        """Whether the event loop is so far behind that it has no time for retries."""
        return self.seconds > _SATURATED_LAG_S and self._late_share > 0.5
