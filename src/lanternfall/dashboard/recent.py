"""The requests that polls have seen. Each scheduler lists only its last few, so under load they are a sample."""

from collections.abc import Iterable
from heapq import nlargest
from typing import Any, get_args

from msgspec.structs import replace

from lanternfall.api.observe.stats import RequestStats
from lanternfall.records.facts import Ending

_KEPT_REQUESTS = 5000
_LISTED_REQUESTS = 12


class RecentRequests:
    def __init__(self) -> None:
        self._seen: dict[str, RequestStats] = {}
        self._running: list[str] = []

    def note(self, listed: Iterable[RequestStats]) -> None:
        for request_id in self._running:
            self._seen[request_id] = replace(self._seen[request_id], status=None)
        # A resumed request is listed by several schedulers. The one that knows most comes last, and wins.
        for request in sorted(listed, key=lambda each: (each.status == "running", each.moved)):
            before = self._seen.get(request.id)
            if not (before and before.status == "completed"):
                self._seen[request.id] = replace(request, scheduler=before.scheduler) if before else request
        while len(self._seen) > _KEPT_REQUESTS:
            del self._seen[next(iter(self._seen))]
        self._running = [request.id for request in self._seen.values() if request.status == "running"]

    def note_record(self, record: dict[str, Any]) -> None:
        """Takes the answer to a look-up, which knows how a request ended even if no poll saw that."""
        if record["status"] not in get_args(Ending) or not (usage := record["usage"]):
            return
        steps = record["timeline"]
        self._running = [each for each in self._running if each != record["id"]]
        self._seen[record["id"]] = RequestStats(
            record["id"],
            steps[0]["at"],
            next((step["scheduler"] for step in steps if step.get("scheduler")), ""),
            record["status"],
            usage["prompt_tokens"],
            usage["prompt_tokens_details"]["cached_tokens"],
            record["plan"] and record["plan"]["transport"],
            any(step["event"] in ("moved", "resumed") for step in steps),
            record.get("tenant") or "",
        )

    def newest(self, containing: str = "") -> list[RequestStats]:
        """Returns those that have every word, in any letter case."""
        words = containing.casefold().replace(",", " ").split()
        found = (each for each in self._seen.values() if all(word in _words_of(each) for word in words))
        return nlargest(_LISTED_REQUESTS, found, key=lambda each: each.at_s)


def _words_of(request: RequestStats) -> str:
    remarks = request.status, request.transport, "moved" if request.moved else None
    return " ".join([request.id, request.tenant, request.scheduler, *filter(None, remarks)]).casefold()
