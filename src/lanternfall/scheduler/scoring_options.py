"""The parts of a plan, and what it takes to move KV cache between two pods.

A context splits into blocks that are *already at* the decode pod, blocks *moved* there and blocks *computed*
there. Reuse, ship, stream and recompute are the corners of that split, and no rule picks among them: each way
of filling it gets a cost, and the least wins.
"""

from msgspec import Struct

from lanternfall.protocol.control_messages_links import MAX_BACKLOG_S, URGENT_S
from lanternfall.protocol.request import Transport
from lanternfall.protocol.request_blocks import BLOCK_TOKENS, LAYER_GROUPS
from lanternfall.scheduler.cluster_state import ClusterState, PodState

_FABRIC_SHARING = 1.5  # A transfer takes about this many times longer than it would on an idle fabric.
# A server's fabric is narrow, and whole caches come in bursts that delay others.
_SERVER_STREAM_IF_SAVES_S = 0.02
_STREAM_IF_SAVES_S = 0.045  # Less is a tie: even a complete cache has one short iteration left to overlap.


class TransferCost(Struct, frozen=True, gc=False):
    """Cache moving from one pod to another."""

    seconds: float  # From when the last of it exists until it has landed.
    usd: float
    layered: bool = False
    wait_s: float = 0.0  # The part of `seconds` before its sender can begin.


NO_TRANSFER = TransferCost(0.0, 0.0)


class PrefillOption(Struct, gc=False):
    pod: PodState
    source: PodState | None
    own_blocks: int
    cached_blocks: int  # With the source's.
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
    """Moving that many tokens' cache, which takes `prefill_s` to make. `None` if no link can carry it."""
    size_bytes = tokens * sender.profile.kv_bytes_per_token
    if sender.region is receiver.region:
        send_s, wait_s, delay_s, usd = (
            _FABRIC_SHARING * size_bytes / sender.profile.fabric_bytes_per_s,
            0.0,
            0.0,
            0.0,
        )
    else:
        pair = sender.region.spec.name, receiver.region.spec.name
        state, link = sender.region.links.get(pair[1]), cluster_state.fleet.link_between[pair]
        if state is None or state.leased_bytes_per_s <= 0:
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
    min_saving_s = _SERVER_STREAM_IF_SAVES_S if sender.is_server else _STREAM_IF_SAVES_S
    if whole_s - layered_s > min_saving_s and sender.load.by_layer:
        return TransferCost(layered_s + delay_s, usd, True)
    return TransferCost(whole_s + delay_s, usd)
