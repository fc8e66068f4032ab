"""How long work waits on each kind of pod, and how full its reports show it to be.

A rack has many lanes and divides prefill from decode among them, so a prefill there waits only when all are busy. A
server has one lane, which its region gives one job at a time. Each `PodState` names its kind's timing. How fast a
pod computes is in its profile, and not here.
"""

from math import inf
from typing import TYPE_CHECKING

from lanternfall.protocol.links import URGENT_S
from lanternfall.protocol.serving import Urgency
from lanternfall.scheduler.state.decode_pool import CurrentRole

if TYPE_CHECKING:
    from lanternfall.scheduler.routing.plan import RoutingRequest
    from lanternfall.scheduler.state.pods import PodState

# A pod's queue stops growing once it declines, so the queue alone cannot tell full from overrun.
_TURNED_AWAY_WEIGHT = 10.0
_QUEUE_JUMPED = 0.7  # Pods order by slack, so a request in a hurry overtakes about this share of a queue.
_QUEUE_MET = 0.5  # One that is in no hurry waits for at least about this share.
_SHORT_PREFILL_S = 0.3  # A server that is soon to decode takes nothing longer.
_MAX_IN_PLACE_S = 1.5
_QUEUE_AHEAD = 0.8  # A prefill that cannot go first still overtakes some of the queue.


class RackTiming:
    """Also for a pod of one lane that does both jobs, because its region is small or it cannot hand KV cache on."""

    queue_scale_s = 0.5  # A queue this long on every lane weighs as much as every lane being busy.
    max_occupancy = 3.0  # One pod counts for no more than this in its region's mean.
    turned_away_pressure = 0.0  # What its refusals add to that mean, beyond its own occupancy.
    region_slope = 2.0  # How fast a region's price rises with that mean.
    crowding_slope = 20.0  # How fast its price for decoding rises once it is nearly full.
    declined_fill = 0.96  # How full it must be, if it has declined a stream.
    leaves_room = True  # Whether it keeps room for recoveries itself. Otherwise its region does.
    stream_if_saves_s = 0.045  # Less is a tie: even a fully cached prompt has one short iteration to overlap.
    noticed_on_fabric_tokens = 16_000.0  # Less crosses its fabric too quickly to matter.
    idles_during_fetch = False  # Whether its lane may stand still while a prefix comes.
    keeps_every_copy = False  # Whether it cannot be told to drop a prefix that another pod now has.

    def read_load(self, pod: "PodState") -> None:
        """Sets its wait and occupancy from a new report."""
        load = pod.load
        queue_s = load.queued_s * load.slowdown / max(load.prefill_lanes, 1)
        decoding = max(min(load.decode_fill, 1.5), load.streams_memory)
        pod.occupancy = decoding + load.busy_lanes / pod.profile.lanes + queue_s / self.queue_scale_s
        pod.occupancy += _TURNED_AWAY_WEIGHT * load.turned_away
        pod.wait_s = load.next_lane_s + queue_s

    def add_prefill(self, pod: "PodState", work_s: float) -> None:
        """Raises them, until its next report, by work that is being sent there."""
        if pod.occupancy >= 1:
            queue_s = work_s / max(pod.load.prefill_lanes, 1)
            pod.wait_s += queue_s
            pod.occupancy += queue_s / self.queue_scale_s
        else:
            pod.occupancy += min(work_s / self.queue_scale_s, 1.0) * 2 / pod.profile.lanes

    def prefill_ends_s(
        self, routing: "RoutingRequest", pod: "PodState", ready_s: float, work_s: float, is_in_place: bool
    ) -> tuple[float, float] | None:
        """When a prefill could end at the soonest, and when it is likely to. `None` if it should not go there."""
        is_urgent = routing.budget_s <= URGENT_S
        queues = routing.urgency is Urgency.NEW and not is_urgent and pod.profile.lanes > 1
        if queues and _QUEUE_MET * pod.wait_s > pod.objectives.max_queue_s(routing.budget_s - work_s, work_s):
            return None  # It would surely decline, so the prompt need not be sent to find out.
        running_s = ready_s + work_s * pod.prefill_stretch
        ahead_s = pod.urgent_wait_s if is_urgent else pod.wait_s
        return running_s + ahead_s * (1 - _QUEUE_JUMPED), running_s + pod.wait_s


class ServerTiming(RackTiming):
    # Its one lane is busy whenever anything waits, and a single long prompt makes a queue of seconds.
    queue_scale_s, max_occupancy = 1.0, 5.0
    # One refusal is a large share of one lane, so it counts only in the mean.
    turned_away_pressure = _TURNED_AWAY_WEIGHT
    region_slope = 0.8  # Its queue swings more, and a steeper price would send requests abroad for nothing.
    crowding_slope, declined_fill, leaves_room = 0.0, 1.0, False  # A decode pool is meant to be full.
    # Its fabric is narrow, and whole contexts come in bursts that delay others.
    stream_if_saves_s, noticed_on_fabric_tokens = 0.02, -inf
    idles_during_fetch = keeps_every_copy = True

    def read_load(self, pod: "PodState") -> None:
        load = pod.load
        pod.wait_s = load.next_lane_s + load.queued_s * pod.prefill_stretch
        busy = 1.0 if pod.wait_s else min(max(load.decode_fill, load.streams_memory), 1.0)
        pod.occupancy = busy + pod.wait_s / self.queue_scale_s

    def add_prefill(self, pod: "PodState", work_s: float) -> None:
        run_s = work_s * pod.prefill_stretch
        pod.wait_s, pod.slack_s = pod.wait_s + run_s, pod.slack_s - run_s
        pod.occupancy = max(pod.occupancy, 1.0) + run_s / self.queue_scale_s

    def prefill_ends_s(
        self, routing: "RoutingRequest", pod: "PodState", ready_s: float, work_s: float, is_in_place: bool
    ) -> tuple[float, float] | None:
        """A prefill can go first only if it is a recovery, or if all that waits has the slack for it."""
        is_recovery = routing.urgency is Urgency.RECOVERY
        is_long = work_s > (_MAX_IN_PLACE_S if is_in_place else _SHORT_PREFILL_S)
        decodes_soon = pod.current_role is CurrentRole.DECODE or (
            pod.current_role is CurrentRole.STANDBY and pod.region.split.is_nearly_full
        )
        if is_long and decodes_soon and pod.region.has_prefill_pool and not is_recovery:
            return None
        stretch = pod.prefill_stretch
        running_s = work_s * stretch
        if not pod.load.prefill_lanes:  # It shares decode steps, and so has no fixed cost of its own.
            running_s += pod.objectives.step_target_s - pod.profile.prefill_a_ms / 1000 * stretch
        goes_first = running_s <= pod.slack_s or is_recovery
        ahead_s = pod.load.next_lane_s if goes_first else pod.wait_s * _QUEUE_AHEAD
        ahead_s -= routing.now_s - pod.heard_s  # At best, nobody else has sent it work since its report.
        return max(ready_s, ahead_s) + running_s, max(ready_s, pod.wait_s) + running_s


RACK, SERVER = RackTiming(), ServerTiming()
