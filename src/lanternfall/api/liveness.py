"""Tells waiting clients that this scheduler is running, and notices when its event loop is overloaded."""

from math import exp, inf

from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.http.request import HttpRequest
from lanternfall.api.reply.delivery import SWEEP_S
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


LATE_SWEEP_S = 2 * SWEEP_S  # Since the one before.
# With less CPU time than this between two sweeps, the loop was only paused, and refusing would not help.
_MIN_BUSY_CPU_S = 0.005
# A burst of requests, or catching up after a pause, is over sooner than the first of these.
_LATE_SWEEPS_TO_SATURATE, _LATE_SWEEPS_TO_RELAPSE, _RELAPSE_S = 8, 2, 5.0


class LoopSaturation:
    """Whether the event loop has more work than CPU time, as told by its sweeps coming late, one after another.

    Pods decline what they have no room for, but nothing else protects a scheduler's own CPU. Each stream that it
    accepts commits it to many writes, so past its limit it would fall ever further behind with all of them. It
    refuses new requests instead, until a sweep is on time again.
    """

    def __init__(self, now_s: float, cpu_s: float) -> None:
        self._swept_s, self._cpu_s = now_s, cpu_s
        self._late_sweeps, self._saturated_s = 0.0, -inf
        self._recent_use = 1.0

    def recent_use(self) -> float:
        """The share of a core that the loop has had in about the last second."""
        return self._recent_use

    def is_saturated(self, cpu_s: float) -> bool:
        """A flood of requests is read in one long turn, so the sweeps that it is holding up count too."""
        is_recent = self._swept_s - self._saturated_s < _RELAPSE_S
        limit = _LATE_SWEEPS_TO_RELAPSE if is_recent else _LATE_SWEEPS_TO_SATURATE
        return self._late_sweeps + (cpu_s - self._cpu_s) / LATE_SWEEP_S >= limit

    def sweep(self, now_s: float, cpu_s: float) -> None:
        used_s = cpu_s - self._cpu_s
        if (elapsed_s := now_s - self._swept_s) > 0:
            self._recent_use += (used_s / elapsed_s - self._recent_use) * (1 - exp(-elapsed_s))
        is_late = now_s - self._swept_s > LATE_SWEEP_S and used_s > _MIN_BUSY_CPU_S
        self._late_sweeps = self._late_sweeps + max(used_s / LATE_SWEEP_S, 1) if is_late else 0
        self._swept_s, self._cpu_s = now_s, cpu_s
        if self.is_saturated(cpu_s):
            self._saturated_s = now_s
