"""Learns from unanswered offers which pods cannot be reached, and which cannot reach each other.

A pod's reports show only that it can reach this scheduler. An offer goes the other way, and then from pod to pod,
and if it is lost nothing says where. So each pair on its route is kept apart for a while, which costs little since
either has other partners. And each pod on it is asked a question, and gets no work while it does not answer.

An idle scheduler makes no offers, and knows other regions' pods only by hearsay. So pods are also probed when
somebody is about to rely on them: `drain`, or a load balancer if the region has no decode pod of its own.
"""

from collections.abc import Sequence
from itertools import islice, pairwise

from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.serving import QUESTION
from lanternfall.scheduler.state.fleet_state import FleetState
from lanternfall.scheduler.state.pods import Knowledge, PodState

_ANSWER_S = 0.3  # Beyond the round trip.
_MIN_CUT_S, _MAX_CUT_S = 2.0, 60.0
_PROBE_INTERVAL_S, _FRESH_S = 0.5, 2.0
PROBING_S = 3.0  # There may be a connection to make each way.
MAX_PROBED = 32


class Reachability:
    def __init__(self, io: NodeIO, fleet_state: FleetState) -> None:
        self._io, self._fleet_state = io, fleet_state
        self._asked: dict[str, float] = {}  # The pods that owe an answer, and when each was last asked.

    def on_unanswered(self, route: tuple[str, ...]) -> None:
        pods = [pod for name in route if (pod := self._fleet_state.pods.get(name))]
        for one, other in pairwise(pods):
            self._cut(one, other)
        for pod in pods:
            if pod.name not in self._asked:
                self._ask(pod)

    def on_answer(self, name: str) -> None:
        self._asked.pop(name, None)
        if pod := self._fleet_state.pods.get(name):
            pod.is_deaf, pod.answered_s = False, self._io.now_s()
            pod.up |= pod.knowledge is Knowledge.HEARSAY

    def probe(self, names: Sequence[str]) -> list[str]:
        """Gives those that have not answered just now, and asks them."""
        now_s, unreached = self._io.now_s(), []
        for name in names:
            pod = self._fleet_state.pods.get(name)
            if not pod or now_s > pod.answered_s + _FRESH_S:
                unreached.append(name)
                if pod and now_s > pod.probed_s + _PROBE_INTERVAL_S:
                    pod.probed_s = now_s
                    self._io.send(name, QUESTION)
                    self._io.call_at(now_s + PROBING_S, self._check_probe, pod, now_s)
        return unreached

    def probe_other_regions(self) -> None:
        """If it has only their pods to serve with."""
        if not self._fleet_state.local.decoders:
            regions = self._fleet_state.regions.values()
            self.probe(list(islice((pod.name for each in regions for pod in each.decoders), MAX_PROBED)))

    def _check_probe(self, pod: PodState, probed_s: float) -> None:
        if pod.answered_s < probed_s:
            self.on_unanswered((pod.name,))

    def _cut(self, one: PodState, other: PodState) -> None:
        """For far longer each time, unless the last was long ago, since only a request can try the pair again."""
        now_s = self._io.now_s()
        if not one.is_cut_from(other, now_s):
            for pod in (one, other):
                pod.cuts = {name: cut for name, cut in pod.cuts.items() if now_s < cut[0] + _MAX_CUT_S}
            cut_s = min(4 * one.cuts[other.name][1], _MAX_CUT_S) if other.name in one.cuts else _MIN_CUT_S
            one.cuts[other.name] = other.cuts[one.name] = now_s + cut_s, cut_s

    def _ask(self, pod: PodState) -> None:
        """A pod that is silent is out of use anyway, and is asked only once it reports again."""
        now_s = self._asked[pod.name] = self._io.now_s()
        if pod.up:
            self._io.send(pod.name, QUESTION)
        answer_s = _ANSWER_S + pod.region.rtt_s + 2 * pod.region.stall_s
        self._io.call_at(now_s + answer_s, self._check, pod, now_s, pod.up)

    def _check(self, pod: PodState, asked_s: float, was_sent: bool) -> None:
        if self._asked.get(pod.name) != asked_s:
            return
        if pod.knowledge is Knowledge.HEARSAY:  # Nothing else would show that it is gone.
            pod.up = False
            del self._asked[pod.name]
        elif self._fleet_state.pods.get(pod.name) is pod:
            pod.is_deaf |= was_sent and pod.heard_s > asked_s
            self._ask(pod)
        else:
            del self._asked[pod.name]
