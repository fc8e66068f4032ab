"""Between pods that wrap real engines, which move cache themselves once they are told where it is."""

from lanternfall.model.messages.base import Id, Message


class Prefilled(Message):
    """Follows the prefill pod's `Granted`, in place of `Blocks`."""

    attempt: Id
    transfer_params: bytes  # JSON from one engine to the other. No pod reads it.
    omitted: bytes  # The tokens that the offer left out. An engine needs the whole prompt, cached or not.
