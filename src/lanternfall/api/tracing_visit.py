"""One request's stay on one connection. It holds no prompt, reply or key."""

from dataclasses import dataclass

from lanternfall.api.request_log.records import Event
from lanternfall.protocol.request import Placement


@dataclass(slots=True)
class RequestTrace:
    request_id: str
    tenant: str
    traceparent: bytes
    chat: bool
    connection_number: int  # How many times it had been resumed.
    event: Event
    reason: str
    prompt_tokens: int
    cached_tokens: int | None
    completion_tokens: int
    arrived_s: float  # Times are monotonic, and 0 for what never happened.
    accepted_s: float
    first_token_s: float
    ended_s: float
    plans: list[tuple[float, Placement]]  # The first, and one for each failover or move.

    @property
    def status(self) -> str:
        return "refused" if self.event == "failed" and not self.accepted_s else self.event
