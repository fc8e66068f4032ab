"""What only pods with real engines say, to each other and to schedulers."""

from lanternfall.model.messages.base import Amount, Id, Message


class Prefilled(Message):
    """Follows the prefill pod's `Granted`, in place of `Blocks`: engines move the KV cache themselves."""

    attempt: Id
    transfer_params: bytes  # JSON from one engine to the other. No pod reads it.
    omitted: bytes  # The tokens that the offer left out. An engine needs the whole prompt, cached or not.
    cached_tokens: Amount | None = None  # The prefill engine's own figure, if it gave one.


class Regenerating(Message):
    """A reply that is being made again from its start has advanced, but has no new token to deliver yet."""

    attempt: Id


class CacheHit(Message):
    """How much of the context an engine says that it had cached. It corrects the figure in `Granted`."""

    attempt: Id
    cached_tokens: Amount
