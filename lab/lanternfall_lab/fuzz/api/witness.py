"""What really befell the cluster, so that a fault excuses only the requests that it touched.

Times are on the clients' clock.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from itertools import product
from math import inf
from typing import Any, NamedTuple, cast

from aiohttp import web

from lanternfall_lab.emulation.fake_vllm import UNBOUNDED, FakeVllm
from lanternfall_lab.fuzz.api.pipes import Pipe

Parts = Callable[[str, str], bool]


@dataclass
class Strike:
    from_s: float
    until_s: float
    parts: Parts  # Whether it keeps two nodes from hearing each other. A stopped node does not hear itself.


@dataclass
class Run:
    """One engine's attempt at a reply."""

    pod: str
    from_s: float
    is_broken: bool = False  # Its engine hung up on it, or turned it away.


class Loss(NamedTuple):
    """A scheduler stopped while a request was open there, or before it had saved all its facts about it."""

    scheduler: str
    at_s: float


class Witness:
    def __init__(self, now_s: Callable[[], float]) -> None:
        self.strikes: list[Strike] = []
        self.runs = defaultdict[int, list[Run]](list)  # By their prompt's first token.
        self.losses = defaultdict[str, list[Loss]](list)  # By request id.
        self.unkept: set[str] = (
            set()
        )  # The completed replies whose last copy was in a scheduler that stopped.
        # When a recorder restarted on a disk that cannot be believed, after another of its trio had.
        self.gaps_s: list[float] = []
        self.floods = defaultdict[tuple[str, str], list[Strike]](list)  # By tenant and scheduler.
        self.lost_power: set[str] = set()  # The schedulers whose shared memory went with them.
        self.now_s = now_s

    def strike(self, parts: Parts, for_s: float = inf) -> Strike:
        self.strikes.append(strike := Strike(now_s := self.now_s(), now_s + for_s, parts))
        return strike

    def stop(self, names: Collection[str], for_s: float = inf) -> Strike:
        return self.strike(lambda one, other: one in names or other in names, for_s)

    def between(
        self, some: Iterable[str], others: Iterable[str], from_s: float, until_s: float
    ) -> list[Strike]:
        """Returns the strikes of that time that kept one of some nodes from one of the others."""
        pairs = list(product(some, others))
        timely = (each for each in self.strikes if each.from_s <= until_s and each.until_s >= from_s)
        return [each for each in timely if any(each.parts(*pair) for pair in pairs)]


class WatchedVllm(FakeVllm):
    def __init__(self, pod: str, witness: Witness) -> None:
        super().__init__()
        self.pod = pod
        self._witness = witness

    async def _complete(self, http: web.Request) -> web.StreamResponse:
        body: dict[str, Any] = await http.json()
        prompt = body.get("kv_transfer_params", {}).get("prompt_token_ids") or body.get("prompt")
        is_sent_as_messages = not prompt and not body.get("cache_salt", "probe").startswith(
            ("probe", b"probe".hex())
        )
        prompt = self.prompt_for(body) if is_sent_as_messages else prompt or [None]
        run = Run(self.pod, self._witness.now_s(), self.is_draining)
        if isinstance(prompt[0], int):
            self._witness.runs[prompt[0]].append(run)
        is_faulty = self.max_queued < UNBOUNDED or not self.can_fetch
        pipe = cast(Pipe, http.transport)
        response = await super()._complete(http)
        run.is_broken |= (is_faulty and response.status != 200) or bool(
            pipe and pipe.is_closing() > pipe.other.is_closing()
        )
        return response
