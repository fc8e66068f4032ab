"""What only pods with real engines say to schedulers."""

from lanternfall.model.messages.base import Amount, Id, Message


class Regenerating(Message):
    """A reply that is being made again from its start has advanced, but has no new token to deliver yet."""

    attempt: Id


class CacheHit(Message):
    """How much of the context an engine says that it had cached. It corrects the figure in `Granted`."""

    attempt: Id
    cached_tokens: Amount
