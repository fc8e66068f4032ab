"""Gives each long conversation one *home* in the decode pool, where that pool is bound by memory.

The few prefill servers there forget a conversation within a minute. If every server that decoded one of its turns
kept it, stale copies would turn the pool's host memory over just as quickly. So only its home keeps it. Each turn
decodes there if there is room, and otherwise leaves nothing behind. No engine is ever told to evict anything.

The prefix index shows which server is the home, so clients need not name their sessions, and schedulers need not
agree on anything.
"""

from lanternfall.protocol.serving import LONG_CONTEXT_TOKENS, Stay, is_warm
from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall.scheduler.routing.plan import RoutingRequest
from lanternfall.scheduler.routing.scoring import OverlapScores
from lanternfall.scheduler.state.decode_pool import CurrentRole
from lanternfall.scheduler.state.pods import PodState

HOME_SHARE = 0.6  # A server with less of a context than this is no longer its home.


def is_home(routing: RoutingRequest, overlap: OverlapScores, pod: PodState) -> bool:
    has_most = overlap.blocks.get(pod, 0) * BLOCK_TOKENS >= HOME_SHARE * routing.context_tokens
    return has_most and pod.current_role is CurrentRole.DECODE and _needs_home(routing, pod)


def stay_on(routing: RoutingRequest, overlap: OverlapScores, decode: PodState) -> Stay:
    """Says what that server is to do with the context. It becomes the home of a conversation that has none."""
    if not _needs_home(routing, decode):
        return Stay.PASSING
    homes = [pod for pod in overlap.by_region.get(decode.region, ()) if is_home(routing, overlap, pod)]
    return Stay.AWAY if decode not in homes and any(home.usable for home in homes) else Stay.HOME


def prefill_holder(routing: RoutingRequest, overlap: OverlapScores, decode: PodState) -> PodState | None:
    """Finds the server outside that one's decode pool that has been prefilling the conversation, if any."""
    for pod in overlap.by_region.get(decode.region, ()):
        if pod.usable and not pod.current_role.decodes:
            return pod if is_warm(routing.context_tokens, overlap.blocks[pod] * BLOCK_TOKENS) else None
    return None


def _needs_home(routing: RoutingRequest, pod: PodState) -> bool:
    has_homes = pod.region.split.is_bound_by_memory and pod.profile.host_memory_bytes > 0
    return has_homes and routing.context_tokens > LONG_CONTEXT_TOKENS
