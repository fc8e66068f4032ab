"""Takes a wrapped engine's tokens to their schedulers, and keeps them a while for clients that resume.

A real engine may not make the same reply twice, so a resume that finds its tokens here is the only kind
that is sure to succeed.
"""

from collections import OrderedDict, defaultdict

from lanternfall.engines.work import Errand, Work
from lanternfall.model.blocks import TOKEN_BYTES
from lanternfall.model.messages.serving import Attach, Listening, Replay, TokenFrame
from lanternfall.model.node import Node
from lanternfall.model.token_rows import GOES_ON, ROW_TOKENS, pack_row

FLUSH_INTERVAL_S = 0.05
_LINGER_S = 30.0
_ASK_EVERY_S, _SILENT_S = 3.0, 5.0
_FRAME_ROWS = 1000
_RUN_BYTES = ROW_TOKENS * TOKEN_BYTES


class Outflow:
    def __init__(self, pod: Node, work: Work) -> None:
        self._port, self._work = pod.port, work
        self._lingering: OrderedDict[str, tuple[float, bytes, int]] = OrderedDict()  # Until, tokens, end.
        self._heard_s: dict[str, float] = {}
        self._asked_s: dict[str, float] = {}  # When the oldest unanswered question went out.
        pod.handlers |= {Attach: self._on_attach, Listening: self._on_listening}

    def flush(self, *errands: Errand) -> None:
        rows, now_s = defaultdict[str, list[bytes]](list), self._port.now_s()
        for errand in errands:
            reply, first = errand.reply, errand.sent_bytes
            # An ending that comes after its last token was sent gets a row of its own.
            for start in range(first, len(reply), _RUN_BYTES) or [first] * bool(errand.end):
                end = errand.end if start + _RUN_BYTES >= len(reply) else GOES_ON
                run = reply[start : start + _RUN_BYTES]
                rows[errand.asker].append(pack_row(errand.attempt, start // TOKEN_BYTES, run, end))
            errand.sent_bytes = len(reply)
        for scheduler, own in rows.items():
            wants_answer = now_s - self._heard_s.setdefault(scheduler, now_s) > _ASK_EVERY_S
            if wants_answer:
                self._asked_s.setdefault(scheduler, now_s)
            for start in range(0, len(own), _FRAME_ROWS):
                self._port.send(
                    scheduler, TokenFrame(b"".join(own[start : start + _FRAME_ROWS]), wants_answer)
                )

    def keep(self, errand: Errand) -> None:
        """It has stopped, for whatever reason."""
        now_s = self._port.now_s()
        while self._lingering and next(iter(self._lingering.values()))[0] < now_s:
            self._lingering.popitem(last=False)
        if reply := errand.offer.reply:
            self._lingering.pop(reply.request_id, None)
            self._lingering[reply.request_id] = now_s + _LINGER_S, errand.reply, errand.end

    def take_silent(self) -> set[str]:
        """Schedulers that have stopped listening."""
        silent = {name for name, asked_s in self._asked_s.items() if self._port.now_s() - asked_s > _SILENT_S}
        for name in silent:
            del self._asked_s[name]
        return silent

    def _on_listening(self, scheduler: str, _: Listening) -> None:
        self._heard_s[scheduler] = self._port.now_s()
        self._asked_s.pop(scheduler, None)

    def _on_attach(self, scheduler: str, attach: Attach) -> None:
        errands = self._work.by_attempt
        same = [
            e for e in errands.values() if e.offer.reply and e.offer.reply.request_id == attach.request_id
        ]
        errand = errands.get(attach.attempt) or next((e for e in same if not e.supplier), None)
        if errand and attach.claim:
            errands[attach.attempt] = errands.pop(errand.attempt)
            errand.attempt, errand.asker = attach.attempt, scheduler
        if errand:
            reply, end = errand.reply, errand.end
        else:
            _, reply, end = self._lingering.get(attach.request_id, (0.0, b"", GOES_ON))
        position = min(attach.position, len(reply) // TOKEN_BYTES)
        running = errand is not None and errand.attempt == attach.attempt
        self._port.send(
            scheduler, Replay(attach.attempt, position, reply[position * TOKEN_BYTES :], end, running)
        )
