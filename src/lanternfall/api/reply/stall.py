"""Notices a reply that has stopped. A default deadline can be hours away, too long for a client to wait."""

from lanternfall.api.intake import ParsedRequest
from lanternfall.protocol.request import DEFAULT_DEADLINE_S, deadline_margin_s

MAX_QUIET_S = DEFAULT_DEADLINE_S - deadline_margin_s(DEFAULT_DEADLINE_S)
# A resume counts from the last token of its event, or a client that kept resuming would never be given an ending.
# Even one from an old event has this long for its next token.
_RESUME_GRACE_S = 5.0


class StallWatch:
    """It is asked only about streams that are quiet, so that writing a token costs nothing here."""

    __slots__ = ("_position", "_request", "token_s")

    def __init__(self, parsed: ParsedRequest) -> None:
        self._request = request = parsed.request
        self._position = 0
        self.token_s = request.arrived_s  # Its stream sets this for a token that may not be written yet.
        if token := parsed.resume_token:
            self._position = token.position
            if parsed.streamed and not token.end:
                token_s = request.deadline_s - (parsed.signed_id.deadline_ms - token.token_at_ms) / 1000
                self.token_s = max(token_s, request.arrived_s - MAX_QUIET_S + _RESUME_GRACE_S)

    def has_stalled(self, position: int, now_s: float) -> bool:
        """`position` is the number of tokens that have been written."""
        request = self._request
        if position != self._position:
            self._position = position
            self.token_s = now_s
        quiet_s = now_s - max(self.token_s, request.worked_s)
        return request.has_default_deadline and quiet_s > MAX_QUIET_S
