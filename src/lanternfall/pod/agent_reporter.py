"""Tells schedulers and controllers how a pod is doing."""

from collections.abc import Mapping

from lanternfall.pod.state_node import PodNode
from lanternfall.protocol.control_messages import (
    MAX_SLACK_S,
    MAX_STATUS_GAP_S,
    STATUS_INTERVAL_S,
    AllKeys,
    Load,
    Resync,
    Status,
)
from lanternfall.protocol.control_messages_control import Usage
from lanternfall.protocol.control_messages_links import URGENT_S
from lanternfall.protocol.node import Member

USAGE_INTERVAL_S = 1.0
_SMOOTHING, _FABRIC_SMOOTHING = 0.2, 0.15
_ALL_KEYS_FRESH_S = 1.0  # Listing them takes milliseconds, and schedulers that start together ask together.


class StatusReporter:
    def __init__(self, pod: PodNode) -> None:
        self._pod, self._io = pod, pod.io
        self._started_s = pod.io.now_s()
        self._number = 0
        self._sent_s = float("-inf")
        self._turned_away = self._fabric_fill = self._receiving_s = 0.0
        self._schedulers: list[str] = []
        self._controllers: list[str] = []
        self._members: Mapping[str, Member] = {}
        self._all_keys, self._all_keys_s = (b"", b""), float("-inf")
        pod.handlers[Resync] = self._on_resync

    def on_frames_sent(self) -> None:
        """A status that goes with them shares their write, and wakes no scheduler a second time."""
        if self._io.now_s() - self._sent_s > 0.8 * STATUS_INTERVAL_S:
            self.send_status()

    def start(self) -> None:
        """The second status comes at a random time, so that pods which start together do not report in step."""
        self.send_status()
        self._io.call_at(
            self._sent_s + self._io.rng.random() * STATUS_INTERVAL_S, self._keep_promise, self._number
        )

    def _keep_promise(self, number: int) -> None:
        if number == self._number:
            self.send_status()
        self._io.call_at(self._sent_s + MAX_STATUS_GAP_S, self._keep_promise, self._number)

    def send_status(self) -> None:
        since_s = min(max(self._io.now_s() - self._sent_s, STATUS_INTERVAL_S / 2), 1.0)
        self._sent_s = self._io.now_s()
        self._look_up_listeners()
        self._number += 1
        share = self._pod.turned_away_s / since_s / self._pod.profile.lanes
        self._turned_away += _SMOOTHING * (share - self._turned_away)
        self._pod.turned_away_s = 0.0
        before_s, self._receiving_s = self._receiving_s, self._pod.engine.receiving_s()
        self._fabric_fill += _FABRIC_SMOOTHING * (
            (self._receiving_s - before_s) / since_s - self._fabric_fill
        )
        self._io.broadcast(
            self._schedulers, Status(self._number, self.load(), self._pod.kv_publisher.take_changes())
        )

    def load(self) -> Load:
        pod, prefills, me, now_s = self._pod, self._pod.prefills, self._io.me, self._io.now_s()
        prefill_lanes, tasks, occupancy = (
            prefills.prefill_lanes(),
            prefills.queue.tasks,
            pod.engine.occupancy(),
        )
        streams, context_tokens = pod.engine.decode_batch()
        return Load(
            pod=me.name,
            incarnation=me.incarnation,
            decodes=pod.decodes,
            open=pod.open and not pod.engine.fault,
            prefill_lanes=prefill_lanes,
            busy_lanes=len(prefills.running),
            next_lane_s=max(min(prefills.free_at_s(prefill_lanes)) - now_s, 0.0),
            queued_s=prefills.queued_s() if tasks else 0.0,
            decode_fill=max(prefills.decode_fill(), 0.0),
            memory_fill=occupancy.held,
            slowdown=prefills.slowdown,
            waiting=len(tasks),
            queued_tokens=sum([task.end_tokens - task.done_tokens for task in tasks]),
            streams=streams,
            context_tokens=context_tokens,
            turned_away=self._turned_away,
            deferrable_s=prefills.queued_s(now_s + URGENT_S) if tasks else 0.0,
            slack_s=min(max(prefills.slack_s(), 0.0), MAX_SLACK_S) if tasks else MAX_SLACK_S,
            fabric_fill=self._fabric_fill,
            host_fill=occupancy.host,
            lent_s=prefills.lent_s,
            replicates=pod.engine.replicates,
            window_tokens=pod.engine.window_tokens,
            fault=pod.engine.fault,
            transfers=pod.engine.capabilities.transfers,
            crosses_links=pod.engine.capabilities.crosses_links,
            by_layer=pod.engine.capabilities.by_layer,
            exports_at_once=pod.engine.capabilities.exports_at_once,
        )

    def send_usage(self, usage: Usage) -> None:
        self._io.broadcast(self._controllers, usage)

    def usage(self, jobs: int) -> Usage:
        pod, prefills, occupancy = self._pod, self._pod.prefills, self._pod.engine.occupancy()
        prefills.settle()
        return Usage(
            incarnation=self._io.me.incarnation,
            role=pod.role,
            draining=not pod.open or bool(pod.engine.fault),  # If that lasts, the controller replaces it.
            uptime_s=self._io.now_s() - self._started_s,
            prefill_lane_s=prefills.prefill_lane_s,
            decode_lane_s=prefills.decode_lane_s,
            queued_s=prefills.queued_s(),
            jobs=jobs,
            held_fraction=min(occupancy.held, 1.0),  # The controller takes more for a corrupt report.
            cached_fraction=occupancy.cached,
        )

    def _look_up_listeners(self) -> None:
        pod = self._pod
        if self._members is not pod.members:
            self._members = pod.members
            # With no scheduler here to speak for it, a pod speaks to all of them.
            self._schedulers = pod.names_of("scheduler", self._io.me.region) or pod.names_of("scheduler")
            self._controllers = pod.names_of("controller")

    def _on_resync(self, scheduler: str, _: Resync) -> None:
        now_s = self._io.now_s()
        if now_s - self._all_keys_s > _ALL_KEYS_FRESH_S:
            self._all_keys, self._all_keys_s = self._pod.engine.published_keys(), now_s
        self._io.send(scheduler, AllKeys(self._io.me.incarnation, *self._all_keys))
