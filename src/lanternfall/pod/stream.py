"""One reply that a pod is decoding."""

from dataclasses import dataclass

from lanternfall.model.messages.serving import Reply
from lanternfall.pod.memory import Hold


@dataclass(slots=True, eq=False)
class Stream:
    attempt: int
    scheduler: str
    reply: Reply
    hold: Hold
    audience: int
    deadline_s: float

    # The context that it was offered, as far as is needed to name and build the blocks that follow it.
    context_tokens: int
    root: bytes
    hashes: bytes
    tail_tokens: bytes  # Those after the last whole block.
    last_row: bytes

    early: bytes  # The reply before this pod's first token.
    slot: int = -1  # In the batch, from its first token on.
    asked_to_move_s: float = float("-inf")

    @property
    def inherited_bytes(self) -> int:
        """How much of the reply was part of the offered context."""
        return len(self.reply.so_far)
