"""The schedulers that a pod's streams belong to: one frame for each, and a check that each still listens."""

from lanternfall.native.decoding import Frames
from lanternfall.protocol.messages import Listening, TokenFrame
from lanternfall.protocol.node import Node
from lanternfall.protocol.request_token_rows import ROW_BYTES

_ASK_EVERY_S = 3.0
_SILENT_S = 5.0  # Long enough for a client to resume elsewhere and claim its stream while it still runs.
_FRAME_BYTES = 1000 * ROW_BYTES  # Small enough for a pod's fixed share of any link.


class Owners:
    def __init__(self, pod: Node) -> None:
        self._io = pod.io
        self._names = [""]  # Numbers start at 1.
        self._numbers: dict[str, int] = {}
        self._heard_s: dict[str, float] = {}
        self._asked_s: dict[str, float] = {}  # When the oldest unanswered question went out.
        pod.handlers[Listening] = self._on_listening

    def number_of(self, scheduler: str) -> int:
        if scheduler not in self._numbers:
            self._numbers[scheduler] = len(self._names)
            self._names.append(scheduler)
            self._heard_s[scheduler] = self._io.now_s()
        return self._numbers[scheduler]

    def send_frames(self, frames: Frames) -> None:
        for owner, packed in frames:
            self.send_rows(self._names[owner], packed)

    def send_rows(self, scheduler: str, packed: bytes) -> None:
        """In as many frames as they need. Now and then these ask the scheduler for a sign of life."""
        now_s = self._io.now_s()
        wants_answer = now_s - self._heard_s.setdefault(scheduler, now_s) > _ASK_EVERY_S
        if wants_answer:
            self._asked_s.setdefault(scheduler, now_s)
        for start in range(0, len(packed), _FRAME_BYTES):
            self._io.send(scheduler, TokenFrame(packed[start : start + _FRAME_BYTES], wants_answer))

    def take_silent(self) -> set[str]:
        """Schedulers that have stopped listening."""
        now_s = self._io.now_s()
        silent = {name for name, asked_s in self._asked_s.items() if now_s - asked_s > _SILENT_S}
        for name in silent:
            del self._asked_s[name]
        return silent

    def _on_listening(self, scheduler: str, _: Listening) -> None:
        self._heard_s[scheduler] = self._io.now_s()
        self._asked_s.pop(scheduler, None)
