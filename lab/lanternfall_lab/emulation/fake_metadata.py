"""A stand-in, on loopback, for the metadata services of AWS, GCP and Azure. It refuses what they refuse."""

import json
import re
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from email.message import Message
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit


class Machine:
    """What one machine is told about itself."""

    def __init__(self) -> None:
        self.token, self.polls, self.ahead_s = "first", 0, 0.0
        self.gone_at: float | None = None
        self.broken: tuple[int, str] | None = None
        self.events = [_event("Preempt", "neighbour", 0), _event("Freeze", "own", 0)]

    def now(self) -> float:
        return time.time() + self.ahead_s

    def give_notice(self, within_s: float) -> None:
        self.gone_at = self.now() + within_s
        self.events.append(_event("Preempt", "own", self.gone_at))

    def answer(self, method: str, target: str, headers: Message) -> tuple[int, str]:
        url = urlsplit(target)
        is_azure = headers["Metadata"] == "true" and "api-version" in parse_qs(url.query)
        match method, url.path:
            case "PUT", "/latest/api/token" if headers["X-aws-ec2-metadata-token-ttl-seconds"]:
                return 200, self.token
            case "GET", "/metadata/instance/compute/name" if is_azure and "format=text" in url.query:
                return 200, "own"
        self.polls += 1
        if self.broken:
            return self.broken
        match method, url.path:
            case "GET", "/latest/meta-data/spot/instance-action":
                if headers["X-aws-ec2-metadata-token"] != self.token:
                    return 401, ""
                at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(self.gone_at))
                return (200, json.dumps({"action": "terminate", "time": at})) if self.gone_at else (404, "")
            case "GET", "/computeMetadata/v1/instance/preempted" if headers["Metadata-Flavor"] == "Google":
                return 200, "TRUE" if self.gone_at else "FALSE"
            case "GET", "/metadata/scheduledevents" if is_azure:
                return 200, json.dumps({"DocumentIncarnation": len(self.events), "Events": self.events})
        return 400, ""


class MetadataService(Machine, ThreadingHTTPServer):
    """It is one machine's service, and under `/machines/NAME` that of each of `machines`."""

    def __init__(self) -> None:
        Machine.__init__(self)
        ThreadingHTTPServer.__init__(self, ("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.machines: dict[str, Machine] = defaultdict(Machine)


def _event(kind: str, machine: str, at: float) -> dict[str, object]:
    return {"EventType": kind, "Resources": [machine], "NotBefore": formatdate(at, usegmt=True) if at else ""}


class _Handler(BaseHTTPRequestHandler):
    server: MetadataService

    def respond(self) -> None:
        named = re.fullmatch(r"/machines/([^/]+)(/.*)", self.path)
        machine, target = (self.server.machines[named[1]], named[2]) if named else (self.server, self.path)
        status, body = machine.answer(self.command, target, self.headers)
        self.send_response_only(status)
        self.send_header("Date", formatdate(machine.now(), usegmt=True))
        self.end_headers()
        self.wfile.write(body.encode())

    do_GET = do_PUT = respond


@contextmanager
def metadata_service() -> Iterator[MetadataService]:
    with MetadataService() as service:
        threading.Thread(target=service.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield service
        finally:
            service.shutdown()
