"""Chooses the moment at which each stream of a real engine should leave a draining pod.

An engine exports only whole blocks, so a greedy reply's next engine must repeat the tokens after the last of them.
The client waits meanwhile, and any of those tokens may come out differently. So such a reply is offered just after
it has filled a block, and again after each later one if that fails. Its scheduler makes the move.
"""

from collections import defaultdict
from collections.abc import Iterable
from operator import attrgetter

from lanternfall.config.abilities import Recovery
from lanternfall.pod.state import DecodeStream, PodNode
from lanternfall.protocol.serving import Migrate, Mobility, Offer, Urgency
from lanternfall.protocol.tokens import TOKEN_BYTES, reusable_blocks

LAST_CHANCE_S = 6.0  # With so little time left, no stream waits for its next block.
_ASK_AGAIN_S = 2.0  # Longer than a move may hold a stream's tokens, so that it gets some between two tries.
# Exports take turns in the engine, and a stream is paused while its own waits.
_MOVES_AT_ONCE, _MOVE_S = 4, 0.5


def ask_for_moves(pod: PodNode, streams: Iterable[DecodeStream]) -> None:
    """Call just after the streams' tokens were sent, so that each scheduler has all that is counted here."""
    if pod.open and not pod.winding_down:
        return
    now_s = pod.io.now_s()
    is_last_chance = now_s > pod.gone_s - LAST_CHANCE_S
    movable = sorted([each for each in streams if each.reply.mobility], key=attrgetter("asked_to_migrate_s"))
    # The pace is raised as far as is needed to offer them all in half the time that is left.
    at_once = max(_MOVES_AT_ONCE, 2 * _MOVE_S * len(movable) / max(pod.gone_s - now_s, _MOVE_S))
    under_way = sum([now_s - stream.asked_to_migrate_s < _MOVE_S for stream in movable])
    attempts = defaultdict[str, list[int]](list)
    for stream in movable:
        has_its_moment = stream.reply.mobility is Mobility.AT_BLOCKS and _has_fresh_block(pod, stream)
        may_go = is_last_chance or stream.reply.mobility is Mobility.AT_ANY_TOKEN
        has_its_turn = may_go and under_way < at_once
        if (has_its_moment or has_its_turn) and now_s - stream.asked_to_migrate_s > _ASK_AGAIN_S:
            stream.asked_to_migrate_s = now_s
            under_way += 1
            attempts[stream.scheduler].append(stream.attempt)
    for scheduler, own_attempts in attempts.items():
        pod.io.send(scheduler, Migrate(own_attempts, is_last_chance))


def _has_fresh_block(pod: PodNode, stream: DecodeStream) -> bool:
    """Whether it has filled a block since the last call."""
    made_bytes = len(pod.engine.reply_of(stream.sequence)) - len(stream.reply.given)
    before = stream.whole_blocks
    stream.whole_blocks = reusable_blocks(stream.context_tokens + made_bytes // TOKEN_BYTES)
    return before is not None and stream.whole_blocks > before


def would_be_stranded(pod: PodNode, offer: Offer) -> bool:
    """Whether it is a new reply that could not leave this pod, and might outlast its notice."""
    reply = offer.reply
    if not reply or reply.recovery is Recovery.CONTINUE or reply.mobility or offer.urgency < Urgency.NEW:
        return False
    return pod.io.now_s() + offer.due_in_s + reply.max_tokens * pod.objectives.tpot_s > pod.gone_s
