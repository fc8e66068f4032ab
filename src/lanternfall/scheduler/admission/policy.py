"""Admission control: gives each new request one verdict, which names the rule that decided it.

Left alone, a full fleet serves whoever sends most, and refuses the short requests that have least slack. The rules
in `shares`, `fair_share` and `shedding` correct that, and are combined only here. None ends an accepted stream.
"""

from collections.abc import Mapping
from enum import Enum, auto
from itertools import islice
from typing import TYPE_CHECKING

from lanternfall.config.directory import TenantDirectory
from lanternfall.protocol.node import Node
from lanternfall.protocol.request import Request
from lanternfall.protocol.tenants import Usage
from lanternfall.protocol.tokens import (
    TOKEN_BYTES,
)
from lanternfall.scheduler.admission.fair_share import QuotaStatus
from lanternfall.scheduler.admission.shares import (
    SHORT_PROMPT_TOKENS,
    RetryDebt,
)
from lanternfall.scheduler.admission.token_buckets import TokenBuckets
from lanternfall.scheduler.admission.usage import UsageExchange
from lanternfall.scheduler.routing.scoring import cached_tokens_of
from lanternfall.scheduler.streams.sequencer import TokenSequencer
from lanternfall.scheduler.streams.stream import Stream

if TYPE_CHECKING:
    from lanternfall.scheduler.pool import Pool

_SAMPLED_STREAMS = 500  # To add up all of a busy scheduler's would stall it for milliseconds.
_SAMPLED_OF_ONE_TENANT = 50  # Its figures matter only once a second is added.


class Verdict(Enum):
    ORDINARY = auto()

    # These are offered as best effort, which pods take only where it delays nobody.
    OVER_SHARE = auto()  # Requests are being refused, and its tenant asks most for its weight.
    DOMINANT = auto()  # Its tenant floods the fleet or has most of it, and another is active.

    # These are refused before they are planned.
    SHED = auto()  # It is among the costliest in an overload.
    TOO_MANY_STREAMS = auto()  # Streams fill the fleet, and its tenant has more than its share of them.
    RESUMES_FIRST = auto()  # A resume of its tenant's waits for the same pods, or for the same share.

    # These are refused later.
    NO_ROOM = auto()  # No pod took it in the time that it could wait.
    NO_ADAPTER = auto()  # Every pod with its adapter stayed out of service.
    OUT_OF_TIME = auto()  # Its deadline came first.
    CUT_OFF = auto()  # This region is cut off, and its client can go to another.


REFUSALS = tuple(Verdict)[3:]


class Admission:
    """Combines each model's rules, and exchanges what tenants use of all the models with the other schedulers."""

    def __init__(
        self, node: Node, sequencer: TokenSequencer, tenants: TenantDirectory, buckets: TokenBuckets
    ) -> None:
        self.tenants = tenants
        self.exchange = UsageExchange(node, buckets)
        self.retry_debt = RetryDebt()
        self._sequencer = sequencer

    def review(self, pools: Mapping[str, "Pool"]) -> None:
        """Called each second."""
        self.retry_debt.review()
        streams = self._sequencer.by_request.values()
        step = len(streams) // (_SAMPLED_STREAMS if self.tenants.has_several else _SAMPLED_OF_ONE_TENANT) + 1
        for stream in islice(streams, 0, None, step):
            if stream.live:
                stream.pool.fair_share.note_running(stream, self._sequencer.position(stream), step)
        own = {model: pool.fair_share.take_report() for model, pool in pools.items()}
        others = self.exchange.exchange(own) if self._has_anything_to_share() else {}
        for model, pool in pools.items():
            pool.fair_share.review(own[model], others.get(model) or Usage())

    def _has_anything_to_share(self) -> bool:
        """Whether there are several tenants, or else the only one has a limit on tokens."""
        return self.tenants.has_several or any(
            tenant.max_tokens_per_min or tenant.model_tokens_per_min
            for tenant in self.tenants.in_force.values()
        )

    def decide(self, request: Request, pool: "Pool") -> Verdict:
        """Counts a new request against its tenant's share, and judges it. Call it once for each."""
        tenant = request.tenant
        tokens = len(request.tokens) // TOKEN_BYTES
        is_over_share = pool.fairness.note_asked(tenant, tokens + pool.fair_share.reply_tokens(request))
        pool.fair_share.note_asked(tenant)
        is_spared = pool.fair_share.is_blameless(tenant)
        if not is_spared and pool.availability.has_pods() and pool.shedder.sheds(request):
            return Verdict.SHED
        is_throttled = is_over_share and not is_spared and self._throttles(request, pool)
        quota_status = self._quota_status(request, pool)
        if quota_status is QuotaStatus.FULL or pool.fair_share.has_no_spare_for(request):
            return Verdict.TOO_MANY_STREAMS
        if pool.fair_share.held_resumes.go_before(tenant):
            return Verdict.RESUMES_FIRST
        if pool.fair_share.floods(tenant):
            return Verdict.DOMINANT
        # A short prefill commits no lane for long, so the finer choice of throttling or shedding stands.
        is_already_judged = (is_over_share or pool.shedder.is_coping) and tokens <= SHORT_PROMPT_TOKENS
        if quota_status is QuotaStatus.DOMINANT and not is_already_judged:
            return Verdict.DOMINANT
        return Verdict.OVER_SHARE if is_throttled else Verdict.ORDINARY

    def _throttles(self, request: Request, pool: "Pool") -> bool:
        """Leaves all but a flood to the shedder while that is coping, since it knows more of costs."""
        if pool.shedder.is_coping and not pool.fairness.is_flooding(request.tenant):
            return False
        cold_tokens = len(request.tokens) // TOKEN_BYTES - cached_tokens_of(pool.cluster_state, request)
        return pool.fairness.throttles(request.tenant, cold_tokens)

    def _quota_status(self, request: Request, pool: "Pool") -> QuotaStatus:
        """Looks up the prompt only for a dominant tenant, whose short prefills may still be within its share."""
        quota_status = pool.fair_share.quota_status(request.tenant)
        if quota_status is not QuotaStatus.DOMINANT:
            return quota_status
        cached_tokens = cached_tokens_of(pool.cluster_state, request)
        prefill_s = pool.profile.work_s(len(request.tokens) // TOKEN_BYTES - cached_tokens, cached_tokens)
        return pool.fair_share.quota_status(request.tenant, prefill_s)

    def is_in_debt(self, stream: Stream) -> bool:
        """Whether it gets few retries. The part of a flood that is not throttled is bounded, and keeps them."""
        tenant = stream.request.tenant
        if not self.retry_debt.is_high(tenant) or stream.request.flex:
            return False
        return stream.throttled or not (
            stream.pool.fairness.is_over_share(tenant) and stream.pool.fairness.is_flooding(tenant)
        )
