"""The plan that pods granted for a request, as look-ups and traces report it."""

from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

Transport = Literal["reuse", "recompute", "ship", "stream"]
# Whether a real engine reused or recomputed a prompt is unknown until it says how much it had cached.
ReportedTransport = Transport | Literal["unknown"]


class Alternative(Struct, frozen=True, gc=False):
    """A plan that lost."""

    prefill_pod: str
    decode_pod: str
    transport: Transport
    predicted_s: float
    cost_usd: float


class Placement(Struct, frozen=True, gc=False):
    """The plan that the pods granted, with what they really had."""

    source_pod: str | None  # Where a prefix was fetched from, if anywhere.
    prefill_pod: str
    decode_pod: str
    transport: ReportedTransport
    cached_tokens: int  # Prompt tokens that nobody computed for this attempt.
    # The next three add up to the context.
    reused_tokens: int  # Already at the decode pod.
    moved_tokens: int  # Transferred to the decode pod.
    recomputed_tokens: int  # Computed at the decode pod.
    predicted_s: float  # The predicted TTFT.
    cost_usd: float  # The planner's objective: lane time at congestion prices, egress and delay.
    reason: str
    offers: int  # How many offers this request has taken so far.
    alternatives: tuple[Alternative, ...] = ()
    expected_tokens: int = 0  # What the plan believed `cached_tokens` would be, at least.
    estimated: bool = False  # A real engine has not said what it had, so the counts of tokens are estimates.
    # The part of `cached_tokens` that was loaded from host memory. A real engine does not say.
    host_tokens: int | None = None
    # Whether `cached_tokens` counts on another request's prefill, which may be cancelled.
    awaits_prefix: bool = False
    continues: bool = False  # A real engine went on from delivered tokens, and did not make them again.

    @property
    def is_hit_known(self) -> bool:
        return not (self.estimated or self.awaits_prefix)

    def with_cache_hit(self, cached_tokens: int) -> "Placement":
        """This plan, once the engine has said what it really had."""
        host_tokens = self.host_tokens and min(self.host_tokens, cached_tokens)
        plan = replace(self, cached_tokens=cached_tokens, host_tokens=host_tokens, awaits_prefix=False)
        if self.is_disaggregated:  # What moves to the decode pod does not depend on the prefill pod's hit.
            return plan
        recomputed_tokens = self.reused_tokens + self.moved_tokens + self.recomputed_tokens - cached_tokens
        moved_tokens = min(self.moved_tokens, cached_tokens)  # Of a prefix that another pod supplied.
        reused_tokens = cached_tokens - moved_tokens
        other: Transport = "recompute" if recomputed_tokens > moved_tokens else "ship"
        return replace(
            plan,
            transport="reuse" if reused_tokens >= max(moved_tokens, recomputed_tokens) else other,
            reused_tokens=reused_tokens,
            moved_tokens=moved_tokens,
            recomputed_tokens=recomputed_tokens,
            estimated=self.estimated and moved_tokens > 0,
        )

    def without_hand_off(self) -> "Placement":
        """This plan, once its decode pod has had to do the prefill too."""
        if not self.is_disaggregated:
            return self
        context_tokens = self.reused_tokens + self.moved_tokens + self.recomputed_tokens
        plan = replace(
            self, source_pod=None, prefill_pod=self.decode_pod, transport="unknown", estimated=True
        )
        return replace(plan, moved_tokens=0, recomputed_tokens=context_tokens - self.reused_tokens)

    @property
    def is_disaggregated(self) -> bool:
        return self.prefill_pod != self.decode_pod
