"""Signs of life for clients that are still waiting for a status line, and what to do on waking from a freeze.

A stream's keep-alives begin with its `200`, and admission can take seconds. Until then a client cannot tell a
patient scheduler from a frozen one. So a client may ask for `102 Processing` lines meanwhile. It asks with the
token `heartbeat` in its `HttpConnection` header, because that header stops at a proxy, and some proxies take a
`102` for the final answer.

The kernel goes on accepting requests for a frozen process. By the time it wakes, their clients have gone elsewhere.
To serve them would waste prefill, and a stale resume would take its stream away from the scheduler that now has it.
"""

from lanternfall.api.http import HttpConnection, HttpRequest
from lanternfall.protocol.request import QUIET_S

_PROCESSING = b"HTTP/1.1 102 Processing\r\n\r\n"
_STALL_S = 0.25  # No client leaves sooner than this.
_BACKLOG_S = 5.0  # After a stall, for the requests that queued up during it to be read.


def asks_for_heartbeats(http: HttpRequest) -> bool:
    return http.chunked and b"heartbeat" in http.headers.get(b"connection", b"")


class EarlyHeartbeats:
    def __init__(self, now_s: float) -> None:
        self.swept_s = now_s
        self._stalled_s = float("-inf")
        # For each connection, how many responses it had begun, and when it last had a sign of life.
        self._waiting: dict[HttpConnection, tuple[int, float]] = {}

    def watch(self, connection: HttpConnection, http: HttpRequest) -> None:
        if asks_for_heartbeats(http):
            responses, _ = self._waiting.get(connection, (None, 0.0))
            if responses != connection.responses:
                self._waiting[connection] = connection.responses, http.arrived_s

    def sweep(self, now_s: float) -> None:
        if now_s - self.swept_s > _STALL_S:
            self._stalled_s = now_s
        self.swept_s = now_s
        for connection, (responses, heard_s) in list(self._waiting.items()):
            if connection.responses != responses or connection.closing:
                del self._waiting[connection]
            elif now_s - heard_s > QUIET_S and not connection.congested:
                self._waiting[connection] = responses, now_s
                connection.transport.write(_PROCESSING)

    def is_abandoned(self, connection: HttpConnection, now_s: float) -> bool:
        """Whether the client has already hung up. That costs a system call, so it is asked only after a stall."""
        return now_s - self._stalled_s <= _BACKLOG_S and connection.has_hung_up()
