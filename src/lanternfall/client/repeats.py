"""Joins the tries of a stream that has several prompts, which has no event ids and so cannot be resumed.

It is sent again under its call key. A choice goes on only once the new try has repeated all of it that was
delivered, so the whole choice is then that try's own.
"""

import json
from collections import defaultdict
from dataclasses import dataclass, field
from hashlib import blake2s
from typing import Any


class Mismatch(Exception):
    """A try has not repeated what an earlier one delivered."""


@dataclass
class _Series:
    """One field of a choice, such as its text. Each try may cut it into other pieces."""

    delivered: int = 0  # Items, by earlier tries.
    delivered_digest: bytes = b""
    seen: int = 0  # In this try.
    digest: blake2s = field(default_factory=blake2s)

    def begin_try(self) -> None:
        if self.seen > self.delivered:
            self.delivered, self.delivered_digest = self.seen, self.digest.digest()
        self.seen, self.digest = 0, blake2s()

    def new_part(self, piece: Any, *, must_match: bool = True) -> Any:
        old = piece[: max(self.delivered - self.seen, 0)]
        self._add(old)
        if (
            must_match
            and old
            and self.seen == self.delivered
            and self.digest.digest() != self.delivered_digest
        ):
            raise Mismatch
        self._add(new := piece[len(old) :])
        return new

    def _add(self, piece: Any) -> None:
        self.seen += len(piece)
        text = piece if isinstance(piece, str) else "".join([f"{item!r}," for item in piece])
        self.digest.update(text.encode(errors="surrogatepass"))


class RepeatedChoices:
    def __init__(self) -> None:
        self._choices = defaultdict[int, defaultdict[str, _Series]](lambda: defaultdict(_Series))

    def begin_try(self) -> None:
        for fields in self._choices.values():
            for series in fields.values():
                series.begin_try()

    def new_part(self, data: bytes) -> bytes:
        """Returns the event with that data, less all that was delivered before, or nothing. Raises `Mismatch`."""
        event = json.loads(data)
        if choices := event.get("choices"):
            event["choices"] = [choice for choice in choices if self._trim(choice)]
            if not event["choices"]:
                return b""
        return b"data: %b\n\n" % json.dumps(event, separators=(",", ":")).encode()

    def _trim(self, choice: dict[str, Any]) -> bool:
        """Returns whether anything is left of it."""
        fields, logprobs = self._choices[choice["index"]], choice.get("logprobs") or {}
        is_new = False
        for holder, names in (choice, ("text", "token_ids")), (logprobs, tuple(logprobs)):
            for name in filter(holder.get, names):
                must_match = holder is choice or name == "tokens"  # An engine's probabilities vary a little.
                holder[name] = fields[name].new_part(holder[name], must_match=must_match)
                is_new |= bool(holder[name])
        ending, reason = fields["finish_reason"], choice.get("finish_reason")
        if is_new and ending.delivered:
            raise Mismatch
        if reason:
            is_new |= bool(ending.new_part([reason]))
            if any(series.seen < series.delivered for series in fields.values()):
                raise Mismatch
        return is_new
