"""What a plan costs: its prefill first, and then that joined to a decode pod.

    lane seconds x their congestion price  +  egress  +  rent on duplicated memory  +  delay x its price
    +  a toll, if it leaves the client's region

Either half is `None` if it cannot be on time, needs a transfer that its pods or links cannot make, or would
send more of the prompt than a jammed road has room for.
"""

from lanternfall.model.blocks import BLOCK_TOKENS, TOKEN_BYTES
from lanternfall.model.messages.links import URGENT_S
from lanternfall.model.messages.serving import Urgency
from lanternfall.scheduler.holdings import WORTH_FETCHING_BLOCKS, Holdings
from lanternfall.scheduler.options import NO_CROSSING, Crossing, Option, PrefillOption, crossing
from lanternfall.scheduler.plan import Need
from lanternfall.scheduler.view import FleetView, PodView

_DELAY_PRICE = 0.15  # Lane seconds, for each second that the first token takes.
# In a large fleet a far stream has a connection to itself, and five packets a second, so fewer and larger
# requests should travel. In a small one they share frames, and cost a link next to nothing.
_TOLL_S = 0.3  # Lane seconds.
_TOLL_FROM_PODS, _WHOLE_TOLL_PODS = 100, 400
# As shares of the time to recompute a token. A second copy pushes out cache that would have been hit.
_REPLICA_RENT = 1.0  # Kept for a cache lifetime.
_FAR_REPLICA_RENT = 0.5  # Less, since recomputing it in this region would make a copy too.
_TRANSIT_RENT = 0.15  # Held while one reply is decoded.

_QUEUE_JUMPED = 0.7  # Pods order by slack, so a request in a hurry passes about this share of a queue.
_THRIFTY_WAIT_S = 0.1
_MOST_RELAYED_TOKENS = 100_000 // TOKEN_BYTES  # A pod's fixed share of a link carries no longer a prompt.
_NOTICED_ON_FABRIC_TOKENS = 16_000  # Less crosses a fabric too quickly to matter.


class Pricing:
    def __init__(self, view: FleetView) -> None:
        self._view = view
        profile = view.fleet.default_profile
        self._lane_usd_per_s = profile.spot_usd_per_hour / 3600 / profile.lanes
        self._block_usd = profile.work_s(BLOCK_TOKENS, 0) * self._lane_usd_per_s  # To recompute one.
        pods = sum(region.pods for region in view.fleet.regions)
        share_of_toll = min(max((pods - _TOLL_FROM_PODS) / (_WHOLE_TOLL_PODS - _TOLL_FROM_PODS), 0.0), 1.0)
        self._toll_usd = share_of_toll * _TOLL_S * self._lane_usd_per_s
        block_gb = profile.kv_bytes_per_token * BLOCK_TOKENS / 1e9
        egress_usd = [link.egress_usd_per_gb * block_gb for link in view.fleet.links]
        self.links_are_cheap = any(usd < 3 * self._block_usd for usd in egress_usd)

    @property
    def delay_usd_per_s(self) -> float:
        return _DELAY_PRICE * self._lane_usd_per_s * self._view.delay_factor

    def toll_usd(self, need: Need) -> float:
        """For being served in another region. A recovery goes wherever there is room."""
        return 0.0 if need.urgency is Urgency.RECOVERY else self._toll_usd

    def prefill(
        self, need: Need, held: Holdings, pod: PodView, source: PodView | None
    ) -> PrefillOption | None:
        cached_blocks = own_blocks = held.blocks.get(pod, 0)
        fetch, usd = NO_CROSSING, 0.0
        if source and held.blocks[source] - own_blocks >= WORTH_FETCHING_BLOCKS and _can_move(source, pod):
            cached_blocks = held.blocks[source]
            fetched_blocks = cached_blocks - own_blocks
            # A stalled stream must not queue at the few pods that hold its context.
            rent = _TRANSIT_RENT if need.urgency is Urgency.RECOVERY else _REPLICA_RENT
            usd = fetched_blocks * self._block_usd * rent
            if source.region is not pod.region:
                far_fetch = crossing(self._view, source, pod, fetched_blocks * BLOCK_TOKENS, need.budget_s)
                if far_fetch is None:
                    return None
                fetch, usd = far_fetch, fetched_blocks * self._block_usd * _FAR_REPLICA_RENT
        elif source and source.region is not pod.region:
            return None
        else:
            source = None
        cached_tokens = cached_blocks * BLOCK_TOKENS
        if not need.can_reach(pod.region, cached_tokens):
            return None
        work_s = pod.profile.prefill_s(need.context_tokens - cached_tokens, cached_tokens)
        running_s = fetch.seconds + work_s * pod.prefill_stretch
        ahead_s = pod.urgent_wait_s if need.budget_s <= URGENT_S else pod.wait_s
        soonest_s, likely_s = running_s + ahead_s * (1 - _QUEUE_JUMPED), running_s + pod.wait_s
        if soonest_s > need.budget_s or (need.urgency is Urgency.THRIFTY and pod.wait_s > _THRIFTY_WAIT_S):
            return None
        usd += fetch.usd + work_s * pod.load.pace * pod.prefill_usd_per_s
        return PrefillOption(pod, source, own_blocks, cached_blocks, work_s, fetch, soonest_s, likely_s, usd)

    def join(self, need: Need, held: Holdings, prefill: PrefillOption, decode: PodView) -> Option | None:
        if not need.can_reach(decode.region, prefill.cached_blocks * BLOCK_TOKENS):
            return None
        decode_blocks, profile = held.blocks.get(decode, 0), decode.profile
        stays = decode is prefill.pod or _hands_off(prefill.pod, decode)
        handoff = NO_CROSSING if stays else self._handoff(need, prefill, decode, decode_blocks)
        if handoff is None:
            return None
        objectives = decode.objectives
        after_s = handoff.seconds + objectives.first_step_s + decode.region.rtt_s
        if prefill.soonest_s + after_s > need.budget_s:
            return None
        share_of_lane = profile.decode_load_s(1, need.context_tokens) / objectives.decode_room_s(
            profile, decode.load.pace
        )
        reply_s = objectives.step_target_s * need.expected_output_tokens
        decode_usd = share_of_lane * reply_s * decode.decode_usd_per_s
        predicted_s = prefill.likely_s + after_s
        usd = prefill.usd + handoff.usd + decode_usd + predicted_s * self.delay_usd_per_s
        if decode.region is not self._view.home:
            usd += self.toll_usd(need)
        return Option(usd, predicted_s, prefill, decode, decode_blocks, handoff)

    def _handoff(
        self, need: Need, prefill: PrefillOption, decode: PodView, held_blocks: int
    ) -> Crossing | None:
        pod, moved_tokens = prefill.pod, need.context_tokens - held_blocks * BLOCK_TOKENS
        is_far = pod.region is not decode.region
        relayed_tokens = need.context_tokens - prefill.cached_blocks * BLOCK_TOKENS
        if not _can_move(pod, decode) or (is_far and relayed_tokens > _MOST_RELAYED_TOKENS):
            return None
        way: Crossing | None = NO_CROSSING
        if is_far or moved_tokens > _NOTICED_ON_FABRIC_TOKENS:
            way = crossing(self._view, pod, decode, moved_tokens, need.budget_s, prefill.work_s)
        # A prefill pod's partner probably has much of the same prefix pinned already.
        shared_blocks = prefill.cached_blocks / 2 if decode is pod.partner else 0
        rent_usd = (moved_tokens / BLOCK_TOKENS - shared_blocks) * self._block_usd * _TRANSIT_RENT
        return way and Crossing(way.seconds, way.usd + rent_usd, way.layered)


def _can_move(sender: PodView, receiver: PodView) -> bool:
    return sender.load.transfers and receiver.load.transfers


def _hands_off(sender: PodView, receiver: PodView) -> bool:
    """Real engines do it among themselves, whole, at a cost that the planner does not model."""
    return sender.load.hands_off and receiver.load.hands_off and sender.region is receiver.region
