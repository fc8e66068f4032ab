"""The first stage of a reply: what the scheduler core delivers goes in, and `ReplyEvent`s come out."""

from collections.abc import Callable
from typing import Protocol

from lanternfall.api.intake import ParsedRequest
from lanternfall.api.reply.text import TextSource
from lanternfall.api.reply.transcript import DeltaSource, Transcript
from lanternfall.protocol.reply import Delta, Finish, ReplyEvent, WholeReply
from lanternfall.protocol.tokens import GOES_ON


class Source(Protocol):
    """`position` is always the number of tokens that have been written to the client."""

    end: int  # Whether and why the reply has ended, though some of it may still be held here.

    @property
    def mark(self) -> str:
        """What a resume must know beyond its position. It is signed into each event id."""

    @property
    def may_be_bypassed(self) -> bool:
        """Whether the next tokens can go straight to the native writer."""

    @property
    def has_matched_stop(self) -> bool:
        """Whether the reply was ended here, as by a stop string, while its pod may decode on."""

    @property
    def end_to_keep(self) -> int:
        """The `end` with which another source would make the same reply of the same tokens."""

    @property
    def reasoning_tokens(self) -> int | None: ...

    def take(self, tokens: list[int], end: int) -> None: ...

    def take_deltas(self, deltas: list[Delta], *, from_start: bool, position: int = 0) -> None:
        """Only a passthrough has any. `position` is as in `next_event`."""

    def start_afresh(self) -> None:
        """Forgets the tokens that it has not given out. They will be delivered again."""

    def next_event(self, position: int) -> ReplyEvent | None:
        """Returns the next event that is ready, unless that is the reply's last."""

    def ending(self, position: int) -> tuple[ReplyEvent | None, Finish] | None:
        """Returns the last event and the finish, once the reply has ended and `next_event` has no more."""

    def whole(self) -> WholeReply: ...

    def recall(self, reply: bytes) -> None:
        """Is given all the tokens of a reply that has ended, since most of them never passed through here."""

    def said(self, field: str) -> str:
        """As `Said` in `dialects/base.py`."""

    def may_wait(self, reserve_unread: Callable[[int], bool]) -> bool:
        """Whether the tenant has room for what is held here while the client does not read."""

    def packed_deltas(self) -> bytes | None:
        """Returns what `load_deltas` needs besides the tokens, or None if that was not all kept."""

    def load_deltas(self, packed: bytes, tokens: bytes) -> bool:
        """Prepares to take the tokens of a kept reply. False if it cannot go on from them."""

    def close(self) -> None:
        """Gives back the room that it holds."""


def source_for(parsed: ParsedRequest) -> Source:
    token, sampling = parsed.resume_token, parsed.request.sampling
    end, mark = (token.end, token.source_mark) if token else (GOES_ON, "")
    # A resume from the last event is owed no token. But if its ending repeats the reply, it must wait for them all.
    known_end = GOES_ON
    if parsed.repeats_reply:
        end, known_end = GOES_ON, end
    if sampling and sampling.passthrough:
        return DeltaSource(
            parsed.account.quota,
            sampling.choices,
            Transcript(mark, keeps_text=parsed.streamed and parsed.dialect.has_blocks),
            is_resumable=parsed.is_resumable,
            in_blocks=parsed.dialect.has_blocks,
            end=end,
            spell=parsed.model.tokenizer.decode
            if parsed.dialect.has_blocks and b'"stop"' in sampling.passthrough.fields
            else None,
        )
    return TextSource(
        parsed.model.tokenizer,
        parsed.stops,
        has_real_engine=sampling is not None,
        end=end,
        mark=mark,
        known_end=known_end,
    )
