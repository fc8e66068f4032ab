"""How the API server and the scheduler core call each other inside one process.

The API server submits a `Request` through the `SchedulerInterface`, with its prompt's token ids and block hashes.
The core answers through the `ApiServerInterface`.
"""

from typing import Protocol

from lanternfall.protocol.placement import Placement
from lanternfall.protocol.reply import CUT_OFF, Delta, Ending, EngineFailure, Refusal
from lanternfall.protocol.request import Request
from lanternfall.protocol.tokens import Rows

ANY_OTHER = "*"  # A redirect hint that names no region: any other scheduler would do better.


class ApiServerInterface(Protocol):
    """The API server, as the scheduler core sees it.

    For each request it gets `refused`, or else `accepted`, tokens and `ended`. After `cancel` it gets nothing.
    The methods that only `return` are optional.

    Any of these may be called before `submit` returns. A resume is accepted at once, and never refused.
    """

    def refused(self, request: Request, why: Refusal) -> None: ...

    def accepted(self, request: Request, slot: int) -> None:
        """`slot` is a small number that names the stream in `deliver`. It is reused after the stream ends."""

    def placed(self, request: Request, placement: Placement, attempt_number: int | None = None) -> None:
        """Just before a new request's `accepted`, and again after each failover or migration."""

    def deliver(self, rows: Rows) -> None:
        """The next tokens of many streams: in order, never repeated, and at most one row for each.

        The API server may keep the table.
        """

    def ended(self, request: Request, ending: Ending) -> None: ...

    def hint(self, request: Request, move_to: str) -> None:
        """Suggests that the client go to that region, or to `ANY_OTHER` scheduler.

        Before `accepted`, the hint is passed on only if the request is refused.
        """
        return

    def let_go(self, request: Request, why: str = CUT_OFF) -> None:
        """Its client is better off elsewhere, or is there already. A resumable stream should be cancelled."""
        return

    def set_degraded(self, is_degraded: bool) -> None:
        """Whether this scheduler is much slower than its neighbours, so that new requests should avoid it."""
        return

    def set_patience(self, patience_s: float) -> None:
        """How much silence beyond their heartbeat to ask of the clients of the streams that begin from now on."""
        return

    def started(self, request: Request) -> None:
        """The engine has made the first token of a reply that is not streamed."""
        return

    def measured(self, request: Request, cached_tokens: int | None) -> None:
        """How much of the context was really cached, if its placement did not know or was wrong.

        It is None if a resume's first token came from an earlier attempt, whose pod does not know.
        """
        return

    def recomputed(self, request: Request) -> None:
        """The decode pod of its placement went without the hand-off."""
        return

    def pass_through(self, request: Request, deltas: list[Delta], *, from_start: bool) -> None:
        """The next deltas of a passthrough reply, or the first of another attempt.

        `deliver` brings their tokens.
        """
        return

    def is_other_text(self, request: Request, deltas: list[Delta]) -> bool:
        """Whether an attempt that begins with those deltas differs from what the client has."""
        return False

    def has_sent_tokens(self, request: Request) -> bool:
        """Whether its client has any of the reply. One that is not streamed has none until the end."""
        return True

    def attempt_stopped(self, request: Request, incarnation: int = 0) -> None:
        """Says that a resume's pod is well, but no longer runs the attempt. The core will start another.

        The API server prevents that by cancelling the request, and may submit it again later.
        `incarnation` is the pod's, if it said.
        """
        return

    def start_afresh(self, request: Request) -> None:
        """Forgets the tokens so far, of which the client has none. `deliver` then begins again."""
        return

    def failed(self, request: Request, failure: EngineFailure) -> None:
        """In place of `refused` or `ended`, when real engines will not or cannot finish the request."""
        return


class SchedulerInterface(Protocol):
    """The scheduler core, as an API server sees it.

    All its calls are safe from inside an `ApiServerInterface` callback.
    """

    def submit(self, request: Request) -> None: ...

    def engines_repeat_themselves(self, model: str) -> bool:
        """Whether the model's real engines are known to make the same reply every time."""

    def reply_so_far(self, request: Request) -> bytes:
        """Its packed tokens from the very first, or none once it has ended."""

    def cancel(self, request: Request) -> None:
        """Frees all that the request holds, but an attempt that a resume may claim. Harmless if it has ended."""

    def stop_left_attempts(self, request_id: str) -> None:
        """Frees those too."""
