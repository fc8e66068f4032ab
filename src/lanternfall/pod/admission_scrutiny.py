"""Whether the parts of a message agree with each other. A peer's bug must not become a wrong token here."""

from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS
from lanternfall.protocol.messages import Granted, Offer
from lanternfall.protocol.request_blocks import (
    BLOCK_TOKENS,
    HASH_BYTES,
    TOKEN_BYTES,
    blocks_for,
    reusable_blocks,
)


def is_whole(offer: Offer) -> bool:
    hop, length = offer.route[0], offer.context_tokens
    counted_on_blocks = max(offer.first_block, *(each.expected_blocks for each in offer.route))
    if length == 0 or len(offer.hashes) != length // BLOCK_TOKENS * HASH_BYTES:
        return False
    if counted_on_blocks > reusable_blocks(length):
        return False
    if offer.alternates and not (
        offer.reply and not hop.computes and len(offer.route) > 1 and offer.route[1].computes
    ):
        return False
    if not (offer.reply or hop.computes):
        return len(offer.route) == 1
    return (
        not hop.takes_over
        and (hop.computes or len(offer.route) > 1)
        and len(offer.tokens) == (length - offer.first_block * BLOCK_TOKENS) * TOKEN_BYTES
        and _has_tokens_left(offer, b"")
    )


def grant_fits(granted: Granted, offer: Offer) -> bool:
    """Whether the next pod on the route promises what this one asked it for."""
    length = offer.context_tokens
    if granted.ahead and not offer.route[1].takes_over:
        return False
    if offer.route[0].computes:
        return granted.supplies_blocks <= reusable_blocks(length) and not granted.ahead
    return granted.supplies_blocks == blocks_for(length) and _has_tokens_left(offer, granted.ahead)


def _has_tokens_left(offer: Offer, ahead: bytes) -> bool:
    """Whether the reply goes on after those tokens, and ends inside the context window."""
    if (reply := offer.reply) is None:
        return not ahead
    if len(reply.so_far) % TOKEN_BYTES or len(ahead) % TOKEN_BYTES:
        return False
    left_tokens = reply.max_tokens - len(reply.so_far) // TOKEN_BYTES
    return len(ahead) // TOKEN_BYTES < left_tokens <= MAX_CONTEXT_TOKENS - offer.context_tokens
