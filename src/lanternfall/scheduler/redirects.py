"""Notices that a region has been cut off, and sends clients round the cut.

Clients reach every region over the internet, even when our own links cannot. A stream whose decode pod is across
the cut is still running there, with its KV cache. If its client resumes in that region, nothing is recomputed.
Likewise a request that a cut-off region has no room for can be served by another region that stands idle.

Tokens from a region show that it can be reached. When they pause, two of its schedulers are pinged, so that a
lost pod or a reply that has simply ended is not taken for a cut. A hint is only advice: a client that ignores it,
or cannot reach that region either, stays and is failed over as usual.
"""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf

from lanternfall.protocol.control_messages import Ping, Pong
from lanternfall.protocol.node import Node
from lanternfall.scheduler.cluster_state import ClusterState, RegionState
from lanternfall.scheduler.dispatcher import Dispatcher
from lanternfall.scheduler.sequencer import TokenSequencer
from lanternfall.scheduler.stream import Stream

_PARTITION_TICK_S = 0.05
_PING_AFTER_S = 0.08  # Of silence, and between pings.
_CUT_AFTER_S = 0.24  # Of silence. A pod's frames come every 0.2 s.
_PONG_SLACK_S = 0.06  # Beyond the round trip.
# A cut that heals at once was a stall, and moved streams for nothing. That link is then given longer, for a while.
_STALL_S, _PATIENT_FOR_S = 1.0, 120.0
_IN_USE_S = 1.0  # A region that has sent no tokens for this long is not pinged, unless another is cut.
_PARTITION_HINT_EVERY_S = 0.25
# How long a cut-off scheduler waits before it looks whether a request has found a pod.
_LOCAL_ANSWER_S = 0.02


@dataclass(slots=True, eq=False)
class _Contact:
    """What has lately been heard from one remote region."""

    region: RegionState
    heard_s: float = -inf
    tokens_s: float = -inf
    pinged_s: float = -inf
    unanswered_since_s: float = inf
    is_cut: bool = False
    cut_s: float = -inf
    patient_until_s: float = -inf

    def hear(self, now_s: float) -> None:
        if self.is_cut and now_s - self.cut_s < _STALL_S:
            self.patient_until_s = now_s + _PATIENT_FOR_S
        self.heard_s, self.unanswered_since_s, self.is_cut = now_s, inf, False


class PartitionDetector:
    def __init__(
        self,
        node: Node,
        cluster_state: ClusterState,
        sequencer: TokenSequencer,
        dispatcher: Dispatcher,
        on_cut: Callable[[str], None],
    ) -> None:
        self.token_senders: set[str] = set()  # Since the last tick. The scheduler adds to it.
        self._node, self._io, self._cluster_state = node, node.io, cluster_state
        self._sequencer, self._dispatcher, self._on_cut = sequencer, dispatcher, on_cut
        self._contacts = {
            name: _Contact(each)
            for name, each in cluster_state.regions.items()
            if each is not cluster_state.local
        }
        self._unreachable: list[RegionState] = []
        self._ticked_s, self._hinted_s = self._io.now_s(), -inf
        self._pings = 0
        node.handlers |= {Ping: self._on_ping, Pong: self._on_pong}

    def start(self) -> None:
        if self._contacts:
            self._io.call_at(self._io.now_s() + _PARTITION_TICK_S, self._tick)

    def watch_admission(self, stream: Stream) -> None:
        """A cut-off scheduler does not keep a new request waiting for room, if its client can go elsewhere.

        The hint is given first, so that it goes with a refusal of any kind. Near regions that had idle lanes are
        the likeliest to be named.
        """
        if not self._is_cut_off or stream.accepted or not self._sequencer.holds(stream):
            return
        regions = self._unreachable
        weights = [region.spec.pods * (region.idle + 0.01) / (region.rtt_s + 0.02) ** 2 for region in regions]
        self._sequencer.api_server.hint(stream.request, self._io.rng.choices(regions, weights)[0].spec.name)
        if stream.request.follows_hints:
            self._io.call_at(self._io.now_s(), self._redirect, stream)

    @property
    def _is_cut_off(self) -> bool:
        return 2 * len(self._unreachable) > len(self._contacts)

    def _redirect(self, stream: Stream) -> None:
        if stream.accepted or not (self._sequencer.holds(stream) and self._is_cut_off):
            return
        if stream.pending:
            self._io.call_at(self._io.now_s() + _LOCAL_ANSWER_S, self._redirect, stream)
        else:
            self._dispatcher.refuse(stream)

    def _on_ping(self, sender: str, _: Ping) -> None:
        self._io.send(sender, Pong())

    def _on_pong(self, sender: str, _: Pong) -> None:
        if (member := self._node.members.get(sender)) and (contact := self._contacts.get(member.region)):
            contact.hear(self._io.now_s())

    def _tick(self) -> None:
        now_s, contacts = self._io.now_s(), self._contacts.values()
        self._io.call_at(now_s + _PARTITION_TICK_S, self._tick)
        was_stalled, self._ticked_s = now_s - self._ticked_s > 2 * _PARTITION_TICK_S, now_s
        for sender in self.token_senders:
            if contact := self._contact_of(sender):
                contact.hear(now_s - _PARTITION_TICK_S / 2)
                contact.tokens_s = now_s
        self.token_senders.clear()
        is_any_new_cut = any(c.is_cut and now_s - c.tokens_s < 2 * _IN_USE_S for c in contacts)
        for contact in contacts:
            if was_stalled:  # The answers are probably waiting to be read.
                contact.unanswered_since_s = inf
            if is_any_new_cut or contact.is_cut or now_s - contact.tokens_s < _IN_USE_S:
                self._check(contact, now_s)
            else:
                contact.unanswered_since_s = inf
        # A region that has never been heard of is starting up, and is no sign of a partition.
        known = [c for c in contacts if c.region.spec.pods and (c.is_cut or c.region.occupancy)]
        self._unreachable = [c.region for c in known if c.is_cut or not c.region.pods]
        if any(contact.is_cut for contact in contacts) and now_s - self._hinted_s > _PARTITION_HINT_EVERY_S:
            self._hinted_s = now_s
            self._route_round_cuts()

    def _check(self, contact: _Contact, now_s: float) -> None:
        region, silent_s = contact.region, now_s - contact.heard_s
        interval_s = _PARTITION_HINT_EVERY_S if contact.is_cut else _PING_AFTER_S
        if silent_s > _PING_AFTER_S and now_s - contact.pinged_s > interval_s:
            names = self._node.names_of("scheduler", region.spec.name)
            contact.pinged_s, self._pings = now_s, self._pings + 1
            if names:
                contact.unanswered_since_s = min(contact.unanswered_since_s, now_s)
                self._io.broadcast(sorted({names[(self._pings + n) % len(names)] for n in (0, 1)}), Ping())
        is_overdue = now_s - contact.unanswered_since_s > region.rtt_s + _PONG_SLACK_S
        cut_after_s = _STALL_S if now_s < contact.patient_until_s else _CUT_AFTER_S
        if is_overdue and silent_s > cut_after_s and not contact.is_cut:
            contact.is_cut, contact.cut_s, self._hinted_s = True, now_s, -inf
            self._on_cut(region.spec.name)
            for stream in list(self._sequencer.by_request.values()):  # Their offers will never be answered.
                is_new = stream.pending and not stream.accepted and self._sequencer.holds(stream)
                if (
                    is_new
                    and stream.pending
                    and self._contact_of(stream.pending.plan.route[0].pod) is contact
                ):
                    self._dispatcher.fail_over(stream, stream.pending.plan.route[0].pod)
                    self.watch_admission(stream)

    def _route_round_cuts(self) -> None:
        for request, stream in list(self._sequencer.by_request.items()):
            pods = (
                stream.hedge.pods if stream.hedge else stream.pods
            )  # A hedged stream still runs on its first.
            contact = self._contact_of(pods[0]) if stream.accepted and pods else None
            if contact and contact.is_cut and self._sequencer.holds(stream):
                self._sequencer.api_server.hint(request, contact.region.spec.name)

    def _contact_of(self, pod_name: str) -> _Contact | None:
        pod = self._cluster_state.pods.get(pod_name)
        return self._contacts.get(pod.region.spec.name) if pod else None
