"""Notices a tenant that floods one model's pods, from what all the schedulers have granted to it."""

import math
from collections import defaultdict
from collections.abc import Callable
from enum import Enum, auto

from lanternfall.config.directory import TenantDirectory
from lanternfall.protocol.request import Request
from lanternfall.protocol.tenants import EVERYONE, Usage, Work
from lanternfall.protocol.tokens import TOKEN_BYTES
from lanternfall.scheduler.admission.floods import Floods, StreamLives
from lanternfall.scheduler.admission.held_resumes import HeldResumes
from lanternfall.scheduler.admission.usage import plus, sum_of, trimmed
from lanternfall.scheduler.routing.scoring import cached_tokens_of
from lanternfall.scheduler.state.pods import ClusterState, PodState, RegionState
from lanternfall.scheduler.streams.stream import Stream

# A tenant's prefill is a leaky bucket that drains at its share of the lanes. These are in seconds of draining.
_BURST_S, _MAX_BACKLOG_S = 1.0, 30.0
_SHORT_PREFILL_S = 0.6
_LONG_LIFE_S = 30.0
_LEAST_SPARE = 0.02  # A flood's backlog drains at this share of the lanes, even if nothing is spare.
_ACTIVE_S = 60.0  # A tenant that asked for something this recently is expected back.
_CLAIMED_POD_KEPT_S = 2.0  # As long as the pod keeps the room.
# A tenant may have this many times its weighted share against its heaviest rival. Between equals that is 70% of
# the fleet: ordinary traffic is uneven, and a tenant with half of it is left to `Fairness`, which throttles no
# more than it must.
_TOLERANCE = 1.4
_SCARCE = 0.7  # The share of all lanes that streams may fill before any tenant is refused more of them.
_NEARLY_SCARCE = 0.6
_MOST_KEPT = 0.2  # Of a region's servers, from one tenant of several. Other pods keep room by themselves.


class QuotaStatus(Enum):
    UNCONTESTED = auto()  # No other tenant is active.
    WITHIN_SHARE = auto()
    DOMINANT = auto()
    FULL = auto()  # It may start no more streams.


class FairShareLimiter:
    """Notices a tenant that is taking most of the fleet, before anybody else has been refused.

    `Fairness` acts on refusals, and on those of one scheduler. That is too late and too narrow for a flood of long
    prompts: a few seconds of them commit every lane for a minute, and they may all come through schedulers that the
    other tenants do not use. So schedulers learn, once a second, what pods have granted to the heaviest tenants
    (`usage.py`).

    A tenant is *dominant* while it has most of the fleet's prefill time, or of the decode pods' room, and another
    tenant is active. All its new work is then best effort, which pods take only where it delays nobody. That wastes
    no capacity, and leaves the headroom to the others. A running stream cannot be asked to wait, though, so once
    streams fill most of all the lanes, a tenant that has more than its share of them gets no more.

    A tenant's share goes to its short prefills first: they are best effort only if they alone exceed it.
    Otherwise a large tenant would lose turns of its conversations at random, and those would come back cold and
    costlier. Its resumes go before even those (`held_resumes.py`).

    Work is charged when it is granted, so disconnecting does not undo it. Lost reports only make the figures low.
    """

    def __init__(
        self, now_s: Callable[[], float], cluster_state: ClusterState, tenants: TenantDirectory
    ) -> None:
        self._now_s = now_s
        self._cluster_state = cluster_state
        self._tenants = tenants
        self._floods = Floods(tenants.weight_of)
        self.flooders: frozenset[str] = frozenset()
        self._lives = StreamLives()
        self._asked: dict[str, tuple[float, float]] = {}  # The two weightiest tenants here: weight, and when.
        # The same two of the whole fleet: the first's name, and both weights.
        self._weightiest, self._first_weight, self._second_weight = "", 0.0, 0.0
        self._unreported: defaultdict[str, Work] = defaultdict(Work)
        self._unnamed_lanes: dict[str, float] = {}  # The streams of those that the last report left out.
        self.held_resumes = HeldResumes(now_s, cluster_state)
        self._claimed_pods: dict[str, tuple[str, float]] = {}  # By tenant, with when it was last asked.
        # Fleet-wide as of the last review, with what has been granted here since. Prefill is in lane seconds.
        self._granted: defaultdict[str, Work] = defaultdict(Work)
        self._reviewed_s = now_s()
        self.read_cost_model()
        self._lanes = 1.0
        self._prefill_lanes = 1.0
        self._memory_lanes = 0.0  # How many more lanes all streams fill by their memory than by their time.
        self._room_lanes = (
            1.0  # How many lanes' worth of streams would fill the decode pods, or their memory.
        )

    def quota_status(
        self, tenant: str, prefill_s: float = math.inf, *, is_resume: bool = False
    ) -> QuotaStatus:
        """The tenant's status, for a request with that much to prefill."""
        share = self._share_of(tenant)
        if share is None:
            return QuotaStatus.UNCONTESTED
        granted = self._granted[tenant]
        if granted.decode > share * self._lanes and self._granted[EVERYONE].decode > _SCARCE * self._lanes:
            return QuotaStatus.FULL
        granted_s = granted.short_prefill if prefill_s <= _SHORT_PREFILL_S else granted.prefill
        granted_s, lanes = (
            (granted.resumed_prefill, self._lanes) if is_resume else (granted_s, self._prefill_lanes)
        )
        allowed_s = share * lanes * (_BURST_S + self._now_s() - self._reviewed_s)
        if granted_s > allowed_s or granted.decode > share * self._room_lanes:
            return QuotaStatus.DOMINANT
        return QuotaStatus.WITHIN_SHARE

    def has_no_spare_for(self, request: Request) -> bool:
        """Whether it is long work of a flood that already has all that the other tenants leave.

        Pods would take it as best effort, and could not give the room back when it was next needed.
        """
        if not self.floods(request.tenant):
            return False
        spare, granted = self._floods.spare[request.tenant], self._granted[request.tenant]
        is_room_scarce = self._granted[EVERYONE].decode > _SCARCE * self._room_lanes
        decode_lanes = spare.decode * (self._room_lanes if is_room_scarce else self._lanes)
        if granted.decode + self._memory_lanes > decode_lanes and self._life_s(request) > _LONG_LIFE_S:
            return True
        allowed_s = spare.prefill * self._lanes * (self._now_s() - self._reviewed_s)
        return granted.prefill > allowed_s and self._prefill_s(request) > _SHORT_PREFILL_S

    def regions_kept_from(self, tenant: str) -> list[RegionState]:
        """Those whose servers have less free than it holds. This is the rule of `pod/tenants.py`, for a region."""
        own_lanes = self._granted[tenant].decode if tenant in self._granted else 0.0
        if not (self._tenants.has_several and own_lanes):
            return []
        share = own_lanes / max(self._granted[EVERYONE].decode, own_lanes)
        return [
            region
            for region in self._cluster_state.regions.values()
            if 1 - region.servers_fill < min(share * region.servers_fill, _MOST_KEPT)
        ]

    def _prefill_s(self, request: Request) -> float:
        cached_tokens = cached_tokens_of(self._cluster_state, request)
        cold_tokens = max(len(request.tokens) // TOKEN_BYTES - cached_tokens, 0)
        return self._cluster_state.fleet.default_profile.work_s(cold_tokens, cached_tokens)

    def floods(self, tenant: str) -> bool:
        return tenant in self._floods.spare and self._share_of(tenant) is not None

    @property
    def flood_share(self) -> float:
        return self._floods.share if self.flooders else 0.0

    def is_blameless(self, tenant: str) -> bool:
        """Whether there is a shortage only because other tenants flood."""
        floods = self._floods
        return bool(floods.spare) and floods.others_fit and tenant not in floods.spare

    def _share_of(self, tenant: str) -> float | None:
        """Returns None if it has no rival, or if no pod is in sight, since a refusal must give that reason."""
        rival_weight = self._second_weight if tenant == self._weightiest else self._first_weight
        if not (rival_weight and self._lanes):
            return None
        weight = self._tenants.weight_of(tenant)
        return _TOLERANCE * weight / (weight + rival_weight)

    def note_asked(self, tenant: str) -> None:
        self._asked[tenant] = self._tenants.weight_of(tenant), self._now_s()
        if len(self._asked) > 2:
            del self._asked[min(self._asked, key=self._asked.__getitem__)]

    def may_claim_room(self, tenant: str, pod: str) -> bool:
        """Resumes after hanging up keep new work off one pod at a time, or one of them could empty the fleet."""
        if self._share_of(tenant) is None:
            return True
        now_s = self._now_s()
        claimed, at_s = self._claimed_pods.get(tenant, (pod, -math.inf))
        if is_allowed := claimed == pod or now_s - at_s > _CLAIMED_POD_KEPT_S:
            self._claimed_pods[tenant] = pod, now_s
        return is_allowed

    def note_refused(self, request: Request) -> None:
        if self._tenants.has_several:
            asked_s = self._prefill_s(request) + self._decode_s(request)
            self._unreported[request.tenant].asked += asked_s
            self._unreported[EVERYONE].asked += asked_s

    def _decode_s(self, request: Request) -> float:
        """Returns the lane time that the request's reply is expected to take."""
        step_s = self._cluster_state.fleet.objectives.step_target_s
        life_s = self._life_s(request)
        return life_s * self._lanes_for(len(request.tokens) // TOKEN_BYTES + life_s / step_s / 2)

    def reply_tokens(self, request: Request) -> int:
        """How long its reply is known to be, or else how long its tenant's streams have been running."""
        return round(self._life_s(request) / self._cluster_state.fleet.objectives.step_target_s)

    def _life_s(self, request: Request) -> float:
        step_s = self._cluster_state.fleet.objectives.step_target_s
        return step_s * request.known_tokens or min(
            self._lives.life_s(request.tenant), step_s * request.max_tokens
        )

    def note_granted(self, stream: Stream, context_tokens: int, cached_tokens: int) -> None:
        request = stream.request
        prefill_s = stream.pool.profile.work_s(max(context_tokens - cached_tokens, 0), cached_tokens)
        short_s = prefill_s if prefill_s <= _SHORT_PREFILL_S or request.resume else 0.0
        resumed_s = asked_s = 0.0
        if request.resume:
            # Only a failure entitles it to a share of the lanes that decode, so a hang-up costs that much more.
            factor = max(self._lanes / self._prefill_lanes, 1) if stream.running.was_hung_up else 1
            resumed_s = factor * prefill_s
        else:
            asked_s = prefill_s + self._decode_s(request)
        self._lives.note_started(request.tenant)
        known_tokens = len(request.tokens) // TOKEN_BYTES + request.known_tokens
        decode_lanes = self._lanes_for(max(context_tokens, known_tokens))
        for tenant in request.tenant, EVERYONE:
            for work in self._unreported[tenant], self._granted[tenant]:
                work.prefill += prefill_s
                work.short_prefill += short_s
                work.resumed_prefill += resumed_s
                work.asked += asked_s
            self._granted[tenant].decode += decode_lanes

    def note_running(self, stream: Stream, position: int, count: int) -> None:
        """Counts that many streams like this one in the next report."""
        request = stream.request
        step_s = self._cluster_state.fleet.objectives.step_target_s
        # A reply of known length holds all of its memory from the start.
        reply_tokens: float = max(position, request.known_tokens)
        if request.tenant in self.flooders:  # It is charged for the size that its young streams will grow to.
            reply_tokens = max(reply_tokens, self._life_s(request) / step_s / 2)
        lanes = count * self._lanes_for(len(request.tokens) // TOKEN_BYTES + reply_tokens)
        self._unreported[request.tenant].decode += lanes
        self._unreported[EVERYONE].decode += lanes
        self._lives.note_running(request.tenant, count, position * step_s)

    def take_report(self) -> Usage:
        """Returns what this scheduler has granted since it was last asked."""
        since_s = self._now_s() - _ACTIVE_S
        self._asked = {tenant: asked for tenant, asked in self._asked.items() if asked[1] > since_s}
        rivals = {tenant: weight for tenant, (weight, _) in self._asked.items()}
        usage = trimmed(Usage(self._unreported, rivals, *self.held_resumes.take_report()))
        usage.lanes = sum([count * pod.profile.lanes for pod, count in _sample(self._cluster_state.local)])
        self._unnamed_lanes = {t: work.decode for t, work in self._unreported.items() if t not in usage.work}
        self._unreported.clear()
        return usage

    def review(self, own: Usage, others: Usage) -> None:
        """Called each second, with this scheduler's report and the sum of all the other schedulers'."""
        now_s = self._reviewed_s = self._now_s()
        rivals = others.rivals | own.rivals
        self._weightiest = max(rivals, key=rivals.__getitem__, default="")
        self._first_weight = rivals.pop(self._weightiest, 0.0)
        self._second_weight = max(rivals.values(), default=0.0)
        are_lanes_scarce = self._granted[EVERYONE].decode >= _NEARLY_SCARCE * self._lanes
        self.held_resumes.review(others, are_lanes_scarce=are_lanes_scarce)
        self._claimed_pods = {
            t: c for t, c in self._claimed_pods.items() if now_s - c[1] < _CLAIMED_POD_KEPT_S
        }
        decode_lanes = sum([usage.work.get(EVERYONE, Work()).decode for usage in (own, others)])
        self._measure_pods(decode_lanes, others.lanes)
        for tenant, work in others.work.items():
            self._granted[tenant] = plus(self._granted[tenant], work)
        backlogs = {
            tenant: self._drained(tenant, work)
            for tenant, work in self._granted.items()
            if work.prefill or work.short_prefill or work.resumed_prefill  # Most have only running streams.
        }
        self._granted = defaultdict(Work, {t: work for t, work in backlogs.items() if work != Work()})
        for tenant, work in (*own.work.items(), *others.work.items()):
            self._granted[tenant].decode += work.decode
        for tenant, lanes in self._unnamed_lanes.items():
            self._granted[tenant].decode += lanes
        self._lives.review()
        self._floods.review(sum_of([own, others]).work, self._lanes)
        self.flooders = frozenset(filter(self.floods, self._floods.spare))

    def _drained(self, tenant: str, granted: Work) -> Work:
        """Returns the tenant's backlog of prefill after another second of its share."""
        share = self._share_of(tenant) or 1.0
        prefill_lanes = self._prefill_lanes
        if spare := self._floods.spare.get(tenant):
            prefill_lanes = min(prefill_lanes, max(spare.prefill, _LEAST_SPARE) * self._lanes / share)

        def left_s(backlog_s: float, lanes: float) -> float:
            return min(max(backlog_s - share * lanes, 0.0), share * lanes * _MAX_BACKLOG_S)

        # A recovery may prefill on any lane, and after a failure there may be none that only prefills.
        return Work(
            left_s(granted.prefill, prefill_lanes),
            left_s(granted.short_prefill, self._prefill_lanes),
            left_s(granted.resumed_prefill, self._lanes),
        )

    def _lanes_for(self, context_tokens: float) -> float:
        return self._stream_lanes + self._token_lanes * context_tokens

    def read_cost_model(self) -> None:
        profile, objectives = self._cluster_state.fleet.default_profile, self._cluster_state.fleet.objectives
        self._stream_lanes = profile.decode_load_s(1, 0) / objectives.decode_room_s(profile)
        self._token_lanes = profile.decode_load_s(0, 1) / objectives.decode_room_s(profile)

    def _measure_pods(self, decode_lanes: float, reported_lanes: float) -> None:
        """Usage may come from a region whose summaries do not. The pods in sight then stand for its pods too."""
        regions = self._cluster_state.regions.values()
        pods = [each for region in regions for each in _sample(region)]
        if pods and not all(region.pods for region in regions):
            scale = max(reported_lanes / sum([count * pod.profile.lanes for pod, count in pods]), 1)
            pods = [(pod, scale * count) for pod, count in pods]
        decoders = [(pod, count) for pod, count in pods if pod.load.decodes]
        self._lanes = sum([count * pod.profile.lanes for pod, count in pods])
        self._prefill_lanes = max(sum([count * pod.load.prefill_lanes for pod, count in pods]), 1)
        self._room_lanes = max(sum([count * pod.profile.lanes for pod, count in decoders]), 1)
        memory_fill = sum([pod.load.memory_fill for pod, _ in decoders]) / max(len(decoders), 1)
        self._memory_lanes = max(memory_fill * self._room_lanes - decode_lanes, 0.0)
        if memory_fill > 0 and decode_lanes:
            self._room_lanes = min(self._room_lanes, decode_lanes / memory_fill)


def _sample(region: RegionState) -> list[tuple[PodState, float]]:
    """Usage is that of whole regions, so each pod that is followed here stands for that many."""
    return [(pod, region.size / len(region.pods)) for pod in region.pods]
