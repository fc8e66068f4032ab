"""What clients sent and got, one JSON object a line. `bench --history` writes it, and `check` judges it."""

from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec import Struct

from lanternfall.config.cost_model import Count
from lanternfall.config.errors import InputError

FINISH_REASONS = ("stop", "length")
GIVING_UP = ("deadline_exceeded", "resume_timed_out", "internal_error")  # No request is to blame for these.


class Attempt(Struct, gc=False):
    """One HTTP request. Times are seconds on the client's clock."""

    url: str
    sent_s: float
    resumed_after: int | None = None  # How many tokens its `Last-Event-ID` covered.
    status: int | None = None  # None if no status line came.
    request_id: str | None = None
    retry_after: str | None = None
    move_to: str | None = None  # The response's `X-Move-To`.
    tokens: list[int] = []
    deliveries: list[tuple[float, int]] = []  # The time of each event with tokens, and how many it had.
    finish_reason: str | None = None
    done: bool = False  # Whether `[DONE]` came.
    error: str | None = None  # The code of an error event or an error response.
    closed_cleanly: bool = False  # Whether the response came to its end, rather than to a reset or silence.
    ended_s: float | None = None

    @property
    def completed(self) -> bool:
        return self.done and self.finish_reason in FINISH_REASONS and self.error is None


class Exchange(Struct, tag="request", tag_field="kind", kw_only=True, gc=False):
    """One request, through all its attempts."""

    prompt_tokens: Count
    prompt_state: int  # The reference state, which is all that a reply takes from its prompt.
    max_tokens: Count
    ignore_eos: bool = False
    sim_output_tokens: int | None = None
    deadline_s: float
    text_agrees: bool = True  # Whether the text that came was the text of the ids that came.
    no_scheduler_ran: bool = False  # Whether its deadline fell while every scheduler was stopped.
    attempts: list[Attempt]


class Alphabet(Struct, tag="alphabet", tag_field="kind"):
    """Comes before any request."""

    ids: list[int]


class Limits(Struct, tag="limits", tag_field="kind"):
    """What the memory audits and link meters counted, which clients cannot see."""

    violations: int


Record = Alphabet | Exchange | Limits


def line_of(record: Record) -> bytes:
    return msgspec.json.encode(record) + b"\n"


def read_history(path: Path) -> Iterator[tuple[int, Record]]:
    decoder: msgspec.json.Decoder[Record] = msgspec.json.Decoder(Record)
    try:
        with path.open("rb") as lines:
            for number, line in enumerate(lines, 1):
                try:
                    if line.strip():
                        yield number, decoder.decode(line)
                except (msgspec.DecodeError, UnicodeDecodeError) as error:
                    raise InputError(f"{path}, line {number}: {error}") from None
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
