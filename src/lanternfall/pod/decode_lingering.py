"""Keeps a reply's tokens for a while after it stops, so that a client can resume through another scheduler."""

from collections import OrderedDict

from lanternfall.protocol.messages import Attach, Replay
from lanternfall.protocol.messages_engines import PassthroughDeltas, passthrough_messages
from lanternfall.protocol.request_blocks import TOKEN_BYTES
from lanternfall.protocol.request_generation import Delta
from lanternfall.protocol.request_token_rows import GOES_ON

REPLAY_BUFFER_S = 30.0


class ReplayBuffer:
    def __init__(self) -> None:
        # By request id, oldest first: until when it is kept, its tokens, and how it ended.
        self.replies: OrderedDict[str, tuple[float, bytes, int]] = OrderedDict()
        self._deltas: dict[str, list[Delta]] = {}  # Of those that were relayed.
        self.corrected_hit_tokens: dict[str, int] = {}  # Of those whose grant did not have the true figure.

    def keep(
        self, request_id: str, tokens: bytes, end: int, now_s: float, deltas: list[Delta] | None = None
    ) -> None:
        if deltas is not None:
            self._deltas[request_id] = deltas
        self.replies.pop(request_id, None)
        self.replies[request_id] = now_s + REPLAY_BUFFER_S, tokens, end

    def expire(self, now_s: float) -> None:
        while self.replies and next(iter(self.replies.values()))[0] < now_s:
            request_id, _ = self.replies.popitem(last=False)
            self._deltas.pop(request_id, None)
            self.corrected_hit_tokens.pop(request_id, None)

    def pass_through_again(self, attach: Attach) -> list[PassthroughDeltas]:
        deltas = self._deltas.get(attach.request_id)
        return (
            list(passthrough_messages(attach.attempt, deltas, self.replies[attach.request_id][2]))
            if deltas
            else []
        )

    def replay(self, attach: Attach) -> Replay:
        """It has no tokens if the request was never here, or has been forgotten."""
        _, tokens, end = self.replies.get(attach.request_id, (0.0, b"", GOES_ON))
        return replay_of(attach, tokens, end, running=False)


def replay_of(attach: Attach, tokens: bytes, end: int, *, running: bool, replica_holder: str = "") -> Replay:
    """The part of a reply that `attach` asks for."""
    position = min(attach.position, len(tokens) // TOKEN_BYTES)
    return Replay(attach.attempt, position, tokens[position * TOKEN_BYTES :], end, running, replica_holder)
