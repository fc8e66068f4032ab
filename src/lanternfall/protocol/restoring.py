"""Offers for a reply that is *restored*: its engine takes the delivered tokens as the reply's own output.

The attempt is planned with the prompt and those tokens as its context. But a pod that took that context for a
prompt would make wrong tokens, and a scheduler cannot be sure that a pod still has the ability. So the offer
travels as one to make the reply again, which is right for a pod of any release, and a pod that can restore it
puts the tokens back.
"""

from msgspec.structs import replace

from lanternfall.protocol.serving import Offer
from lanternfall.protocol.tokens import (
    BLOCK_BYTES,
    HASH_BYTES,
    TOKEN_BYTES,
    PrefixHasher,
    reusable_blocks,
)


def with_only_the_prompt(offer: Offer, prompt: bytes) -> Offer:
    prompt_tokens = len(prompt) // TOKEN_BYTES
    most_blocks = reusable_blocks(prompt_tokens)
    first_block = min(offer.first_block, most_blocks)
    return replace(
        offer,
        route=tuple(
            [replace(hop, expected_blocks=min(hop.expected_blocks, most_blocks)) for hop in offer.route]
        ),
        hashes=offer.hashes[: len(prompt) // BLOCK_BYTES * HASH_BYTES],
        context_tokens=prompt_tokens,
        first_block=first_block,
        tokens=prompt[first_block * BLOCK_BYTES :],
    )


def with_the_reply(offer: Offer, seed: int, hasher: PrefixHasher) -> Offer:
    reply = offer.reply
    assert reply and reply.sampling
    tokens, omitted_bytes = offer.tokens + reply.so_far, offer.first_block * HASH_BYTES
    unhashed = tokens[(len(offer.hashes) - omitted_bytes) // HASH_BYTES * BLOCK_BYTES :]
    return replace(
        offer,
        hashes=offer.hashes + hasher.chain(offer.hashes[-HASH_BYTES:] or offer.root, unhashed),
        context_tokens=offer.context_tokens + len(reply.so_far) // TOKEN_BYTES,
        tokens=tokens,
        reply=replace(reply, continues=True, sampling=replace(reply.sampling, seed=seed)),
    )
