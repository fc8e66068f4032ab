"""Passes on what a client wants of the attempt that it left running: to keep it, or to stop it.

Both go by the headers alone, so that neither waits for a body, a renderer, the records or a place. Only the
request in `Last-Event-ID` can be verified then. The rest may be forged, but names only that request's attempts.
"""

import asyncio
from collections.abc import Callable

from lanternfall.api.errors import invalid
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.http.request import HttpRequest, Routed
from lanternfall.api.reply.services import ReplyServices
from lanternfall.api.reply.stream import ResponseStream
from lanternfall.api.resume.ids import claimed_in
from lanternfall.api.tenants.accounts import Account
from lanternfall.protocol.attempts import AWAIT_INTERVAL_S, AwaitAttempt, StopRequest

STOP_PATH = b"/v1/stream"
_USUAL_CLAIM_S = 0.1


class Claimants:
    def __init__(self, services: ReplyServices, stop_here: Callable[[str], None]) -> None:
        self._node, self._id_signer, self._stop_here = services.node, services.id_signer, stop_here
        self._node.handlers[StopRequest] = lambda _, stop: stop_here(stop.request_id)

    def keep_running(self, event_id: bytes, connection: HttpConnection, routed: Routed) -> None:
        """Has the pod hold the attempt until this resume has claimed it, or has ended."""
        loop = asyncio.get_running_loop()

        def remind() -> None:
            stream = connection.responder if connection.queue.serving is routed else None
            has_claimed = isinstance(stream, ResponseStream) and stream.slot is not None
            if has_claimed or not connection.queue.has(routed):
                return
            request_id, stem = claimed_in(event_id)
            if stem and stem.attempt:
                if stream or self._node.incarnation_of(stem.plan.decode_pod):
                    self._node.io.send(stem.plan.decode_pod, AwaitAttempt(request_id, stem.attempt.number))
                loop.call_later(AWAIT_INTERVAL_S, remind)

        loop.call_later(_USUAL_CLAIM_S, remind)

    def stop(self, account: Account | None, connection: HttpConnection, http: HttpRequest) -> None:
        """Serves `DELETE /v1/stream`. The pod tells the scheduler that has the attempt, if that is another."""
        assert account
        request_id, stem = claimed_in(event_id := http.headers.get(b"last-event-id", b""))
        if not stem:
            raise invalid("Last-Event-ID", "must be the id of one of the stream's events", "invalid_event_id")
        self._id_signer.check_owner(account.name, event_id)
        self._stop_here(request_id)
        if self._node.incarnation_of(stem.plan.decode_pod):
            self._node.io.send(stem.plan.decode_pod, StopRequest(request_id))
        connection.respond(200, b"{}")
