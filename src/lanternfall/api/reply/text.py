"""The source of an ordinary reply: it turns token ids into text, and finds stop strings.

Nothing that it has given out is ever taken back, and the text does not depend on how the tokens were batched. So a
stream can be cut after any event, and resumed by a scheduler that has no memory of it.
"""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Sequence
from itertools import accumulate

from lanternfall.api.prompt.tokenizer import IncrementalDetokenizer, Tokenizer
from lanternfall.protocol.reply import Delta, Finish, ReplyEvent, StopReason, Text, WholeReply
from lanternfall.protocol.tokens import AT_LENGTH, FINISH_REASON_OF, GOES_ON, STOPPED, TOKEN_BYTES

_EVENT_TOKENS = 512


class StopMatcher:
    """Finds stop strings in a reply as its tokens arrive.

    A token is held back, whole, for as long as any of its text could be the start of a stop string. So nothing
    delivered is ever taken back, and a resumed stream needs no memory of what the matcher had seen. The result
    is the same however the tokens are batched.
    """

    def __init__(self, stops: list[str], detokenizer: IncrementalDetokenizer) -> None:
        self._stops, self._detokenizer = stops, detokenizer
        self._held: list[int] = []
        self.matched: str | None = None
        self.cut_characters = 0  # Once a stop has matched: how much of the released text is not to be shown.

    def release(self, tokens: list[int], last: bool) -> list[int]:
        """The tokens that can now be sent. After a match, they run to the one that completed it."""
        held = self._held + tokens
        pieces = self._detokenizer.pieces(held)
        text, ends = "".join(pieces), list(accumulate(map(len, pieces)))
        if found := {stop: at + len(stop) for stop in self._stops if (at := text.find(stop)) >= 0}:
            # As in vLLM, the one that is completed first wins, and then the one that was listed first.
            self.matched = stop = min(found, key=found.__getitem__)
            final = bisect_left(ends, found[stop])
            self.cut_characters = ends[final] - found[stop] + len(stop)
            return held[: final + 1]
        clear = bisect_right(ends, min(_partial_match_at(text, stop) for stop in self._stops))
        clear = len(held) if last else self._detokenizer.whole(held[:clear])
        self._held = held[clear:]
        return held[:clear]


def _partial_match_at(text: str, stop: str) -> int:
    """The start of the longest suffix of `text` that is a prefix of `stop`."""
    at = text.find(stop[0], max(0, len(text) - len(stop)))
    while at >= 0 and not stop.startswith(text[at:]):
        at = text.find(stop[0], at + 1)
    return len(text) if at < 0 else at


class TextSource:
    """Holds a reply's unsent tokens as bare ids, four bytes each. So a slow reader holds up no pod."""

    reasoning_tokens: int | None = None

    def __init__(
        self,
        tokenizer: Tokenizer,
        stops: list[str],
        *,
        has_real_engine: bool,
        end: int = GOES_ON,
        mark: str = "",
        known_end: int = GOES_ON,
    ) -> None:
        """With a `known_end`, the client has every token, and the reply ends as soon as the core has them too."""
        self.end = end
        self._known_end = known_end
        self._tokenizer = tokenizer
        self._reply = b""
        self._length = 0  # Of the whole reply, once it has ended.
        # The stop string's index or the stop token, once known. A resume from the last event sees neither.
        self.mark = mark
        self._detokenizer = tokenizer.detokenizer
        self._stop_tokens = tokenizer.stop_tokens
        self._stops = stops
        self._has_real_engine = has_real_engine
        self._matcher = StopMatcher(stops, self._detokenizer) if stops else None
        self._backlog = array("I")

    @property
    def may_be_bypassed(self) -> bool:
        return not (self._matcher or self._backlog or self.end)

    @property
    def has_matched_stop(self) -> bool:
        return bool((self._matcher and self._matcher.matched) or (self._known_end and self.end))

    @property
    def end_to_keep(self) -> int:
        """A resume finds the stop string again, and must not take its last token for a stop token."""
        return AT_LENGTH if self.mark.startswith("s") else self.end

    def take(self, tokens: list[int], end: int) -> None:
        if self._known_end:
            tokens, end = [], self._known_end
        elif matcher := self._matcher:
            # As in vLLM, no stop string is looked for in the token that a real engine stopped on.
            unspoken = tokens[-1:] if end == STOPPED and self._has_real_engine else []
            tokens = matcher.release(tokens[: len(tokens) - len(unspoken)], last=bool(end))
            tokens += [] if matcher.matched else unspoken
            end = STOPPED if matcher.matched else end
        self._backlog.extend(tokens)
        self.end = end

    def take_deltas(self, deltas: list[Delta], *, from_start: bool, position: int = 0) -> None:
        raise TypeError("only a passthrough reply has deltas")

    def start_afresh(self) -> None:
        del self._backlog[:]
        self.end = GOES_ON
        self._matcher = self._matcher and StopMatcher(self._stops, self._detokenizer)

    def next_event(self, position: int) -> ReplyEvent | None:
        if not self._backlog:
            return None
        count = self._first_part() if len(self._backlog) >= 2 * _EVENT_TOKENS else 0
        if not (count or self.end):
            count = self._whole_tokens()
        return self._event(count, GOES_ON) if count else None

    def ending(self, position: int) -> tuple[ReplyEvent | None, Finish]:
        self._length = position + len(self._backlog)
        finish = self._finish()
        return self._event(len(self._backlog), self.end) if self._backlog else None, finish

    def whole(self) -> WholeReply:
        finish = self._finish()
        text = self._event(len(self._backlog), self.end)
        return WholeReply(text.tokens, text, finish)

    def recall(self, reply: bytes) -> None:
        self._reply = reply

    def said(self, field: str) -> str:
        tokens = array("I", self._reply)[: self._length]
        assert len(tokens) == self._length
        again = TextSource(self._tokenizer, self._stops, has_real_engine=self._has_real_engine)
        again.take(tokens.tolist(), self.end_to_keep)
        return again._text(again._backlog, again.end)

    def may_wait(self, reserve_unread: Callable[[int], bool]) -> bool:
        return not self.end or reserve_unread(len(self._backlog) * TOKEN_BYTES)

    def packed_deltas(self) -> bytes | None:
        return b""

    def load_deltas(self, packed: bytes, tokens: bytes) -> bool:
        return True

    def close(self) -> None:
        return

    def _event(self, count: int, end: int) -> Text:
        tokens = self._backlog[:count]
        del self._backlog[:count]
        return Text(tokens, self._text(tokens, end))

    def _first_part(self) -> int:
        """How many tokens of a long backlog can go as one event, with no change to the text."""
        detokenizer, first = self._detokenizer, self._backlog[:_EVENT_TOKENS]
        cut = self._matcher.cut_characters if self._matcher else 0
        if cut and len(detokenizer.text(self._backlog[-_EVENT_TOKENS:]).lstrip("\ufffd")) < cut:
            return 0  # The stop string must be all in the last event.
        return detokenizer.whole(first) or detokenizer.last_start(first)

    def _whole_tokens(self) -> int:
        if len(self._backlog) >= 2 * _EVENT_TOKENS and self._detokenizer.ends_unfinished(self._backlog):
            return 0  # It could not be parted, and is too long to read again for each token.
        return self._detokenizer.whole(self._backlog)

    def _text(self, tokens: "array[int]", end: int) -> str:
        if not end:
            return self._detokenizer.text(tokens)
        if self._matcher and (cut := self._matcher.cut_characters):
            return "".join(self._detokenizer.pieces(tokens))[:-cut]
        if self._ends_in_stop_token(tokens, end):
            tokens = tokens[:-1]
        return self._detokenizer.text(tokens[: self._detokenizer.whole(tokens)])

    def _ends_in_stop_token(self, tokens: Sequence[int], end: int) -> bool:
        """A real engine is not sent the stop strings, and may have stop tokens that the model's files lack."""
        return (
            end == STOPPED and len(tokens) > 0 and (self._has_real_engine or tokens[-1] in self._stop_tokens)
        )

    def _reason_for(self, stop_token: int) -> int | None:
        is_eos_known = None in self._stop_tokens.values()
        return self._stop_tokens.get(stop_token, stop_token if is_eos_known else None)

    def _finish(self) -> Finish:
        backlog = self._backlog
        if self._matcher and self._matcher.matched:
            self.mark = f"s{self._stops.index(self._matcher.matched)}"
        elif self._ends_in_stop_token(backlog, self.end) and self._reason_for(backlog[-1]) is not None:
            self.mark = f"t{backlog[-1]}"
        return Finish(FINISH_REASON_OF[self.end], self._stop_reason())

    def _stop_reason(self) -> StopReason:
        if not self.mark:
            return None
        number = int(self.mark[1:])
        return self._stops[number] if self.mark[0] == "s" else self._reason_for(number)
