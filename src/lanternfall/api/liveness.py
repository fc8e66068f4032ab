"""Tells waiting clients that this scheduler is running."""

from math import inf

from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.http.request import HttpRequest
from lanternfall.api.reply.sweep import SWEEP_S
from lanternfall.protocol.request import FAST_QUIET_S, QUIET_S

_PROCESSING = b"HTTP/1.1 102 Processing\r\n\r\n"
_STALL_S = 0.25  # No client leaves sooner than this.
_BACKLOG_S = 5.0  # After a stall, for the requests that queued up during it to be read.


def asks_for_heartbeats(http: HttpRequest) -> bool:
    # Gain: a client can tell a queueing scheduler from a frozen one; not measured alone. Why off: some proxies
    # take a `102` for the final answer. Turn on: in a client or proxy that reads `102`, as the shipped client
    # does. See journal/leaving-a-bad-scheduler.md.
    return http.chunked and b"heartbeat" in http.headers.get(b"connection", b"")


class EarlyHeartbeats:
    """Sends heartbeats to clients that still wait for a status line, and spots those who left during a stall.

    A stream's keep-alives begin with its `200`, and admission can take seconds. Until then a client cannot tell a
    queueing scheduler from a frozen one. So a client may ask for `102 Processing` lines meanwhile. It asks with
    the token `heartbeat` in its `Connection` header, because that header stops at a proxy, and some proxies take
    a `102` for the final answer. Each `102` renews a blocking client's read timeout, so one that must not wait
    for ever says when they are to stop.

    The kernel goes on accepting requests for a frozen process. By the time it wakes, their clients have gone
    elsewhere. To serve them would waste prefill, and a stale resume would take its stream away from the
    scheduler that now has it.
    """

    def __init__(self, now_s: float) -> None:
        self.swept_s = now_s
        self._stalled_s = float("-inf")
        # For each connection: how many responses it had begun, its last heartbeat, and when those are to stop.
        self._waiting: dict[HttpConnection, tuple[int, float, float]] = {}

    def watch(self, connection: HttpConnection, http: HttpRequest) -> None:
        if asks_for_heartbeats(http) or (http.chunked and b"x-proxy-takes-heartbeats" in http.headers):
            responses, _, _ = self._waiting.get(connection, (None, 0.0, 0.0))
            if responses != connection.responses:
                for_ms = http.headers.get(b"x-heartbeats-for-ms", b"").strip()
                until_s = http.arrived_s + (float(for_ms) / 1000 if for_ms.isdigit() else inf)
                # Envoy gives a resume only 0.4 s, round trip included, so its first heartbeat comes sooner.
                is_urgent = b"last-event-id" in http.headers and not asks_for_heartbeats(http)
                heard_s = http.arrived_s - (QUIET_S - FAST_QUIET_S) * is_urgent
                self._waiting[connection] = connection.responses, heard_s, until_s

    def sweep(self, now_s: float) -> None:
        if now_s - self.swept_s > _STALL_S:
            self._stalled_s = now_s
        self.swept_s = now_s
        for connection, (responses, heard_s, until_s) in list(self._waiting.items()):
            if connection.responses != responses or connection.closing or now_s > until_s:
                del self._waiting[connection]
            elif (now_s - heard_s > QUIET_S or until_s - now_s < 2 * SWEEP_S) and not connection.congested:
                self._waiting[connection] = responses, now_s, until_s
                connection.transport.write(_PROCESSING)

    def is_abandoned(self, connection: HttpConnection, now_s: float) -> bool:
        """Whether the client has already hung up. That costs a system call, so it is asked only after a stall."""
        return now_s - self._stalled_s <= _BACKLOG_S and connection.has_hung_up()
