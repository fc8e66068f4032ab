"""Scores a candidate plan in one unit, so that reusing, moving and recomputing KV cache can be compared.

A context splits into blocks that are *already at* the decode pod, blocks *moved* there and blocks *computed*
there. Reuse, ship, stream and recompute are the corners of that split, and no rule picks among them: each way
of filling it gets a cost, and the least wins.
"""

from operator import itemgetter

from msgspec import Struct

from lanternfall.config.cost_model import Profile
from lanternfall.config.objectives import Objectives
from lanternfall.protocol.control import STATUS_INTERVAL_S
from lanternfall.protocol.links import MAX_BACKLOG_S, URGENT_S
from lanternfall.protocol.placement import Transport
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import Urgency, is_warm
from lanternfall.protocol.tokens import BLOCK_TOKENS, HASH_BYTES, LAYER_GROUPS, TOKEN_BYTES, reusable_blocks
from lanternfall.scheduler.routing.plan import RoutingRequest
from lanternfall.scheduler.state.decode_pool import CurrentRole
from lanternfall.scheduler.state.pods import ClusterState, Knowledge, PodState, RegionState

_FABRIC_SHARING = 1.5  # A transfer takes about this many times longer than it would on an idle fabric.


class TransferCost(Struct, frozen=True, gc=False):
    """The time and cost of moving KV cache from one pod to another."""

    seconds: float  # From when the last of it exists until it has landed.
    usd: float
    layered: bool = False
    wait_s: float = 0.0  # The part of `seconds` before its sender can begin.


NO_TRANSFER = TransferCost(0.0, 0.0)


class PrefillOption(Struct, gc=False):
    pod: PodState
    source: PodState | None
    own_blocks: int
    cached_blocks: int  # Including what is fetched from the source.
    work_s: float
    fetch: TransferCost
    soonest_s: float  # If it went to the head of the pod's queue.
    likely_s: float
    usd: float


class Option(Struct, gc=False):
    cost_usd: float
    predicted_s: float
    prefill: PrefillOption
    decode: PodState
    decode_blocks: int  # What the decode pod holds already.
    handoff: TransferCost

    def transport(self, context_tokens: int) -> Transport:
        reused = self.decode_blocks * BLOCK_TOKENS
        if self.prefill.pod is not self.decode:
            return name_of(reused, context_tokens - reused, 0, layered=self.handoff.layered)
        cached = self.prefill.cached_blocks * BLOCK_TOKENS
        return name_of(reused, cached - reused, context_tokens - cached, layered=False)


def name_of(reused_tokens: int, moved_tokens: int, recomputed_tokens: int, *, layered: bool) -> Transport:
    """A mixed plan is named for its largest part."""
    if reused_tokens >= max(moved_tokens, recomputed_tokens):
        return "reuse"
    if recomputed_tokens > moved_tokens:
        return "recompute"
    return "stream" if layered else "ship"


def transfer_cost(
    cluster_state: ClusterState,
    sender: PodState,
    receiver: PodState,
    tokens: int,
    budget_s: float,
    prefill_s: float = 0.0,
) -> TransferCost | None:
    """The cost of moving that many tokens' KV, which takes `prefill_s` to make. `None` if no link can carry it."""
    size_bytes = tokens * sender.profile.kv_bytes_per_token
    if sender.region is receiver.region:
        send_s = _FABRIC_SHARING * size_bytes / sender.profile.fabric_bytes_per_s
        wait_s = delay_s = usd = 0.0
    else:
        pair = sender.region.spec.name, receiver.region.spec.name
        state, link = sender.region.links.get(pair[1]), cluster_state.fleet.link_between.get(pair)
        if link is None or state is None or state.leased_bytes_per_s <= 0:
            return None
        send_s, delay_s = size_bytes / state.leased_bytes_per_s, cluster_state.fleet.rtt_s(*pair)
        wait_s = state.urgent_backlog_s if budget_s <= URGENT_S else state.backlog_s
        if wait_s + send_s > MAX_BACKLOG_S:
            return None
        # A link's time is priced like a lane's, and rises with its queue, so that a flat rate is not free.
        usd = (
            size_bytes * link.egress_usd_per_gb / 1e9 + send_s * (0.25 + wait_s) * sender.base_usd_per_lane_s
        )
    whole_s = wait_s + send_s
    # Layered, sending starts when the first layer exists, and cannot end before the last has been sent.
    layered_s = max(whole_s - prefill_s * (1 - 1 / LAYER_GROUPS), send_s / LAYER_GROUPS)
    if whole_s - layered_s > sender.timing.stream_if_saves_s and (
        sender.load.by_layer or sender.region is not receiver.region
    ):
        return TransferCost(layered_s + delay_s, usd, True)
    return TransferCost(whole_s + delay_s, usd)


WORTH_FETCHING_BLOCKS = 2
_MAX_HOLDERS = 3


class OverlapScores:
    """How many blocks of one context each pod is believed to hold."""

    def __init__(self, cluster_state: ClusterState, hashes: bytes) -> None:
        self.blocks: dict[PodState, int] = {}  # Deepest first, as are the lists.
        self.gpu_blocks: dict[PodState, int] = {}  # The rest of `blocks` are in host memory.
        self.by_region: dict[RegionState, list[PodState]] = {}
        found = cluster_state.prefix_index.holders(hashes) if hashes else {}
        for number, blocks in sorted(found.items(), key=itemgetter(1), reverse=True):
            pod = cluster_state.by_number.get(number)
            if not (pod and pod.up) or pod.load.ejected or pod.is_deaf:
                continue
            if pod.unread:
                cluster_state.refresh((pod,))
            elif pod.knowledge is Knowledge.HEARSAY and not pod.region.pods:
                continue
            if number == pod.number:
                self.gpu_blocks[pod] = blocks
            if pod not in self.blocks:
                self.blocks[pod] = blocks
                self.by_region.setdefault(pod.region, []).append(pod)
        self.max_blocks = next(iter(self.blocks.values()), 0)

    def deepest_blocks(self, region: RegionState) -> int:
        return self.blocks[self.by_region[region][0]] if region in self.by_region else 0

    def best_from(self, local: RegionState) -> list[PodState]:
        """The pods with the most blocks. A remote one counts only if it has clearly more than any local one."""
        min_blocks = self.deepest_blocks(local) + WORTH_FETCHING_BLOCKS
        worth_it = [pod for pod, blocks in self.blocks.items() if pod.region is local or blocks >= min_blocks]
        return worth_it[:_MAX_HOLDERS]


def cached_tokens_of(cluster_state: ClusterState, request: Request) -> int:
    """The most of its prompt that any pod is believed to hold. It is never all."""
    hashes = request.hashes[: reusable_blocks(len(request.tokens) // TOKEN_BYTES) * HASH_BYTES]
    return OverlapScores(cluster_state, hashes).max_blocks * BLOCK_TOKENS


_DELAY_PRICE = 0.15  # Lane seconds, for each second that the first token takes.
# In a large fleet a remote stream has a connection to itself, and five packets a second, so fewer and larger
# requests should leave their region. In a small one they share frames, and cost a link next to nothing.
_CROSS_REGION_PENALTY_S = 0.3  # Lane seconds.
# Reports of a remote server's one lane are stale, so forwarded requests are often declined, and one with little
# time cannot ask again. For the others the penalty is low, so that conversations leave a busy region at their
# start.
_SERVER_CROSS_REGION_PENALTY_S, _HURRIED_SERVER_CROSS_REGION_PENALTY_S = 0.1, 0.5
_HURRIED_S = 0.75
_CROSS_REGION_PENALTY_FROM_PODS, _WHOLE_CROSS_REGION_PENALTY_PODS = 100, 400
# As shares of the time to recompute a token. A second copy pushes out blocks that would have been hit.
_DUPLICATION_COST = 1.0  # Kept for a cache lifetime.
_REMOTE_DUPLICATION_COST = 0.5  # Less, since recomputing it in this region would make a copy too.
TRANSIT_DUPLICATION_COST = 0.15  # Held while one reply is decoded.

# A server cannot be told to drop its old copy, and its memory is too small for more than the commonest prefixes.
_SERVER_DUPLICATION_COST = 4.0
_UNSPLIT_DUPLICATION_COST = 2.0  # Among servers that do both jobs. Anything from 1 to 4 does as well.
# Streams push a conversation out of such a server long before its next turn.
_DECODE_POOL_DUPLICATION_COST = 0.5

# A turn may queue behind about one other at its home. Elsewhere it would first have to fetch its whole context.
_MAX_IN_PLACE_WAIT_S = 0.7
# A prefill in place keeps every stream there for longer, which matters only when memory is nearly full.
_IN_PLACE_PREMIUM = 2.5
_WARM_DELAY_PRICE = 1.0  # Added to `_DELAY_PRICE` where memory binds, since an agent waits for every turn.
_EXPORT_WAIT_S, _EXPORT_LANE_S = 0.08, 0.01  # For the one-token request with which a server exports a prefix.
_BLOCKED_SHARE = 0.5  # Of a server's wait for a prefix. Other work arrives to fill the rest.
# At best, for a prefill that goes first on a pod whose streams give way. Its reports do not show that beforehand.
_PRESSED_STRETCH = 1.25
_BEST_EFFORT_WAIT_S = 0.2  # A wait this long may have passed since the pod reported it.
_MANY_IDLE = 0.2  # Of the prefill servers.
# A pod's fixed quota on a link cannot carry a longer prompt.
_MAX_FORWARDED_TOKENS = 100_000 // TOKEN_BYTES


class Weights(Struct, frozen=True):
    """The parts of a price that depend on which planner asks."""

    cross_region: float = 1.0  # A factor on the penalty for leaving the client's region.
    fetched_copy: float = _DUPLICATION_COST
    server_copy: float = _SERVER_DUPLICATION_COST


class Pricing:
    """What a plan costs: its prefill first, and then that joined to a decode pod.

        lane seconds x their congestion price  +  egress  +  duplication cost  +  delay x its price
        +  a cross-region penalty, if it leaves the client's region

    Either half is `None` if it cannot be on time, needs a transfer that its pods or links cannot make, or would
    send more of the prompt than a congested link has room for.
    """

    def __init__(self, cluster_state: ClusterState, weights: Weights) -> None:
        self._cluster_state, self._weights = cluster_state, weights
        profile = cluster_state.fleet.default_profile
        self._lane_usd_per_s = profile.spot_usd_per_hour / 3600 / profile.lanes
        self._block_usd = profile.work_s(BLOCK_TOKENS, 0) * self._lane_usd_per_s  # To recompute one.
        pods = sum(region.pods for region in cluster_state.fleet.regions)
        ramp_pods = _WHOLE_CROSS_REGION_PENALTY_PODS - _CROSS_REGION_PENALTY_FROM_PODS
        share = min(max((pods - _CROSS_REGION_PENALTY_FROM_PODS) / ramp_pods, 0.0), 1.0)
        self._penalty_s = self._hurried_penalty_s = share * _CROSS_REGION_PENALTY_S
        if profile.lanes == 1:
            self._penalty_s = max(self._penalty_s, _SERVER_CROSS_REGION_PENALTY_S)
            self._hurried_penalty_s = _HURRIED_SERVER_CROSS_REGION_PENALTY_S
        links = cluster_state.fleet.links
        self.links_are_cheap = any(profile.is_cheap_to_send(link.egress_usd_per_gb) for link in links)

    @property
    def delay_usd_per_s(self) -> float:
        return (
            _DELAY_PRICE
            * self._lane_usd_per_s
            * self._cluster_state.unit_factor
            * self._cluster_state.delay_factor
        )

    def cross_region_penalty_usd(self, routing: RoutingRequest) -> float:
        """The penalty for being served in another region."""
        penalty_s = self._hurried_penalty_s if routing.budget_s < _HURRIED_S else self._penalty_s
        return self._weights.cross_region * penalty_s * self._lane_usd_per_s * self._cluster_state.unit_factor

    def region_usd(self, routing: RoutingRequest, decode: PodState) -> float:
        return 0.0 if decode.region is self._cluster_state.local else self.cross_region_penalty_usd(routing)

    def _memory_usd(self, blocks: float) -> float:
        """The cost of evicting as much KV cache as would take `blocks` to recompute."""
        return blocks * self._block_usd * self._cluster_state.unit_factor

    def prefill(
        self, routing: RoutingRequest, overlap: OverlapScores, pod: PodState, source: PodState | None
    ) -> PrefillOption | None:
        """Prices a prefill on that pod, after fetching whatever more of the prefix `source` holds."""
        cached_blocks = own_blocks = overlap.blocks.get(pod, 0)
        fetch, usd = NO_TRANSFER, 0.0
        if source:
            cached_blocks = overlap.blocks[source]
            if cached_blocks - own_blocks < WORTH_FETCHING_BLOCKS or not _can_transfer(routing, source, pod):
                return None
            if (way := self._fetch(routing, overlap, source, pod, cached_blocks - own_blocks)) is None:
                return None
            fetch = way
        cached_tokens = cached_blocks * BLOCK_TOKENS
        if not routing.can_reach(pod.region, cached_tokens):
            return None
        ready_s = fetch.seconds
        if host_blocks := own_blocks - overlap.gpu_blocks.get(pod, 0):
            ready_s = max(ready_s, pod.profile.host_load_s(host_blocks * BLOCK_TOKENS))
        work_s = pod.profile.prefill_s(routing.context_tokens - cached_tokens, cached_tokens)
        is_in_place = prefills_in_place(routing, pod, own_blocks)
        if not (ends_s := pod.timing.prefill_ends_s(routing, pod, ready_s, work_s, is_in_place)):
            return None
        soonest_s, likely_s = ends_s
        if is_in_place:
            usd += work_s * pod.base_usd_per_lane_s * _IN_PLACE_PREMIUM * pod.load.memory_fill**4
        elif pod.timing.keeps_every_copy:
            usd += self._server_usd(routing, overlap, pod, ready_s)
        if routing.is_hopeful:
            soonest_s = min(soonest_s, ready_s + work_s * pod.load.slowdown * _PRESSED_STRETCH)
        if soonest_s > routing.budget_s or (
            routing.urgency is Urgency.BEST_EFFORT and pod.wait_s > _best_effort_wait_s(pod)
        ):
            return None
        usd += fetch.usd + work_s * pod.load.slowdown * pod.prefill_usd_per_s
        return PrefillOption(pod, source, own_blocks, cached_blocks, work_s, fetch, soonest_s, likely_s, usd)

    def _server_usd(
        self, routing: RoutingRequest, overlap: OverlapScores, pod: PodState, ready_s: float
    ) -> float:
        """A server's extra cost: the duplicate that it makes, and standing idle until its prefix comes."""
        duplicated_blocks = (overlap.max_blocks - overlap.blocks.get(pod, 0)) * self._weights.server_copy
        if pod.current_role is CurrentRole.DECODE:
            duplicated_blocks += routing.context_tokens / BLOCK_TOKENS * _DECODE_POOL_DUPLICATION_COST
        blocked_s = max(ready_s - pod.wait_s, 0.0) * _BLOCKED_SHARE
        return self._memory_usd(duplicated_blocks) + blocked_s * pod.prefill_usd_per_s

    def _fetch(
        self, routing: RoutingRequest, overlap: OverlapScores, source: PodState, pod: PodState, blocks: int
    ) -> TransferCost | None:
        if not (
            way := transfer_cost(self._cluster_state, source, pod, blocks * BLOCK_TOKENS, routing.budget_s)
        ):
            return None
        is_suspect = routing.has_stalled and source.name in routing.avoid
        if is_suspect or _is_too_slow(routing, way, source, pod, blocks * BLOCK_TOKENS):
            return None
        wait_s, usd = 0.0, way.usd
        if not pod.timing.keeps_every_copy:  # Otherwise `_server_usd` prices the copy, however it is made.
            cost = self._weights.fetched_copy if source.region is pod.region else _REMOTE_DUPLICATION_COST
            usd += self._memory_usd(blocks * cost)
        if host_blocks := min(overlap.blocks[source] - overlap.gpu_blocks.get(source, 0), blocks):
            wait_s = source.profile.host_load_s(host_blocks * BLOCK_TOKENS)
        if not source.load.exports_at_once:
            # One that had no room for the prefill may well have room for an export.
            if source.name in routing.avoid and not (routing.can_wait or source.name == routing.busy_pod):
                return None
            wait_s = max(wait_s, source.load.next_lane_s) + _EXPORT_WAIT_S
            lane_s = _EXPORT_LANE_S + source.profile.request_s + pod.profile.request_s
            usd += lane_s * source.base_usd_per_lane_s * source.region.congestion
        return TransferCost(way.seconds + wait_s, usd, wait_s=wait_s)

    def join(
        self, routing: RoutingRequest, overlap: OverlapScores, prefill: PrefillOption, decode: PodState
    ) -> Option | None:
        if not routing.can_reach(decode.region, prefill.cached_blocks * BLOCK_TOKENS):
            return None
        decode_blocks, profile = overlap.blocks.get(decode, 0), decode.profile
        stays = decode is prefill.pod
        handoff = NO_TRANSFER if stays else self._handoff(routing, prefill, decode, decode_blocks)
        if handoff is None:
            return None
        objectives = decode.objectives
        after_s = handoff.seconds + objectives.first_step_s + decode.region.rtt_s
        if prefill.soonest_s + after_s > routing.budget_s:
            # Only a full pod's steps take as long as a loose objective allows.
            is_roomy = is_loose(objectives, profile) and decode.decode_fill < 0.5
            if not is_roomy or prefill.soonest_s + after_s - objectives.first_step_s > routing.budget_s / 2:
                return None
        share_of_lane = profile.decode_load_s(1, routing.context_tokens) / objectives.decode_room_s(
            profile, decode.load.slowdown
        )
        reply_s = objectives.step_target_s * routing.expected_output_tokens
        decode_usd = share_of_lane * reply_s * decode.decode_usd_per_s
        predicted_s = prefill.likely_s + after_s
        usd = prefill.usd + handoff.usd + decode_usd + predicted_s * self.delay_usd_per_s
        usd += self.region_usd(routing, decode)
        if profile.engine == "server" and not decode.is_server and routing.urgency >= Urgency.NEW:
            usd += self._copies_usd(routing, overlap, prefill, decode)
        if self._cluster_state.local.split.is_bound_by_memory:
            is_turn = is_warm(routing.context_tokens, overlap.max_blocks * BLOCK_TOKENS)
            usd += (
                is_turn
                * predicted_s
                * _WARM_DELAY_PRICE
                * self._lane_usd_per_s
                * self._cluster_state.unit_factor
            )
        return Option(usd, predicted_s, prefill, decode, decode_blocks, handoff)

    def _copies_usd(
        self, routing: RoutingRequest, overlap: OverlapScores, prefill: PrefillOption, decode: PodState
    ) -> float:
        """Prices the second copies that a plan leaves among a few servers that each do both jobs.

        A server keeps a copy for as long as anything else, whether it was fetched, handed on or computed again.
        """
        profile, own_tokens = decode.profile, prefill.own_blocks * BLOCK_TOKENS
        copies_s = profile.work_s(overlap.max_blocks * BLOCK_TOKENS - own_tokens, own_tokens)
        if decode is not prefill.pod and prefill.pod.load.decodes:
            held_tokens = overlap.blocks.get(decode, 0) * BLOCK_TOKENS
            copies_s += profile.work_s(routing.context_tokens - held_tokens, held_tokens)
        return _UNSPLIT_DUPLICATION_COST * copies_s * self._lane_usd_per_s * self._cluster_state.unit_factor

    def _handoff(
        self, routing: RoutingRequest, prefill: PrefillOption, decode: PodState, held_blocks: int
    ) -> TransferCost | None:
        pod, moved_tokens = prefill.pod, routing.context_tokens - held_blocks * BLOCK_TOKENS
        is_remote = pod.region is not decode.region
        forwarded_tokens = routing.context_tokens - prefill.cached_blocks * BLOCK_TOKENS
        if not _can_transfer(routing, pod, decode) or (
            is_remote and forwarded_tokens > _MAX_FORWARDED_TOKENS
        ):
            return None
        way: TransferCost | None = NO_TRANSFER
        if is_remote or moved_tokens > pod.timing.noticed_on_fabric_tokens:
            way = transfer_cost(
                self._cluster_state, pod, decode, moved_tokens, routing.budget_s, prefill.work_s
            )
            if way and _is_too_slow(routing, way, pod, decode, moved_tokens):
                return None
        # A prefill pod's partner probably has much of the same prefix pinned already.
        shared_blocks = prefill.cached_blocks / 2 if decode is pod.partner else 0
        duplication_usd = self._memory_usd(
            (moved_tokens / BLOCK_TOKENS - shared_blocks) * TRANSIT_DUPLICATION_COST
        )
        request_usd = decode.profile.request_s * decode.prefill_usd_per_s
        return way and TransferCost(way.seconds, way.usd + duplication_usd + request_usd, way.layered)


def prefills_in_place(routing: RoutingRequest, pod: PodState, own_blocks: int) -> bool:
    """Whether a server of the decode pool may prefill a warm turn itself, in time that its streams lend."""
    return (
        pod.region.split.is_bound_by_memory
        and pod.current_role is CurrentRole.DECODE
        and pod.load.lent_s > 0
        and pod.wait_s <= _MAX_IN_PLACE_WAIT_S
        and routing.urgency is Urgency.NEW
        and is_warm(routing.context_tokens, own_blocks * BLOCK_TOKENS)
    )


def _is_too_slow(
    routing: RoutingRequest, way: TransferCost, sender: PodState, receiver: PodState, tokens: int
) -> bool:
    """A late request has a loose budget, so it would otherwise wait many seconds on a link that has collapsed."""
    is_remote = sender.region is not receiver.region
    return routing.is_late and is_remote and way.seconds > receiver.profile.prefill_s(tokens)


def _can_transfer(routing: RoutingRequest, sender: PodState, receiver: PodState) -> bool:
    one, other = sender.load, receiver.load
    if sender.region is receiver.region:
        is_in_reach = one.transfers and other.transfers
    else:
        is_unlike = one.model and other.model and one.model.kv_layout != other.model.kv_layout
        is_in_reach = one.crosses_links and other.crosses_links and not is_unlike
    is_cut = bool(sender.cuts) and sender.is_cut_from(receiver, routing.now_s)
    return is_in_reach and not is_cut and sender.kv_kind == receiver.kv_kind


def _best_effort_wait_s(pod: PodState) -> float:
    """A server that is sent its next prefill only once it reports being nearly free stands idle in between."""
    has_idle_servers = pod.is_server and pod.region.prefill_idle > _MANY_IDLE
    return _BEST_EFFORT_WAIT_S + STATUS_INTERVAL_S * has_idle_servers


def is_loose(objectives: Objectives, profile: Profile) -> bool:
    """Whether the allowance for a stream's first steps is so far above their time that it must be capped."""
    return objectives.step_target_s > 0.5 and objectives.step_target_s > 4 * profile.step_s(0, 0)
