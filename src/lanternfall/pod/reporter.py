"""Tells schedulers and controllers how a pod is doing."""

from collections.abc import Mapping

from lanternfall.model.messages.control import Usage
from lanternfall.model.messages.links import URGENT_S
from lanternfall.model.messages.status import AllKeys, Load, Resync, Status
from lanternfall.model.node import Member
from lanternfall.pod.rack import Rack

STATUS_INTERVAL_S = 0.2
USAGE_INTERVAL_S = 1.0
_SMOOTHING = 0.2
_ALL_KEYS_FRESH_S = 1.0  # Listing them takes milliseconds, and schedulers that start together ask together.


class Reporter:
    def __init__(self, rack: Rack) -> None:
        self._rack, self._port = rack, rack.port
        self._started_s = rack.port.now_s()
        self._number = 0
        self._sent_s = self._rode_s = float("-inf")
        self._turned_away = 0.0
        self._schedulers: list[str] = []
        self._controllers: list[str] = []
        self._members: Mapping[str, Member] = {}
        self._all_keys, self._all_keys_s = b"", float("-inf")
        rack.handlers[Resync] = self._on_resync

    def on_frames_sent(self) -> None:
        """A status that goes with them shares their write, and wakes no scheduler a second time."""
        if self._port.now_s() - self._sent_s > 0.8 * STATUS_INTERVAL_S:
            self.send_status()
            self._rode_s = self._sent_s

    def on_interval(self) -> None:
        if self._port.now_s() - self._rode_s > 1.2 * STATUS_INTERVAL_S:
            self.send_status()

    def send_status(self) -> None:
        since_s = min(max(self._port.now_s() - self._sent_s, STATUS_INTERVAL_S / 2), 1.0)
        self._sent_s = self._port.now_s()
        self._look_up_listeners()
        self._number += 1
        share = self._rack.turned_away_s / since_s / self._rack.profile.lanes
        self._turned_away += _SMOOTHING * (share - self._turned_away)
        self._rack.turned_away_s = 0.0
        self._port.broadcast(
            self._schedulers, Status(self._number, self.load(), self._rack.announcer.take_changes())
        )

    def load(self) -> Load:
        rack, lanes, me = self._rack, self._rack.lanes, self._port.me
        prefill_lanes = lanes.prefill_lanes()
        return Load(
            pod=me.name,
            incarnation=me.incarnation,
            decodes=rack.role == "decode",
            open=rack.open,
            prefill_lanes=prefill_lanes,
            busy_lanes=len(lanes.running),
            next_lane_s=max(min(lanes.free_at_s(prefill_lanes)) - self._port.now_s(), 0.0),
            queued_s=lanes.queue.work_s,
            decode_fill=max(lanes.decode_fill(), 0.0),
            memory_fill=rack.memory.held_fraction,
            pace=lanes.pace,
            waiting=len(lanes.queue.tasks),
            queued_tokens=sum([task.end_tokens - task.done_tokens for task in lanes.queue.tasks]),
            streams=lanes.streams,
            context_tokens=lanes.context_tokens,
            turned_away=self._turned_away,
            deferrable_s=lanes.queue.work_after_s(self._port.now_s() + URGENT_S),
        )

    def send_usage(self, usage: Usage) -> None:
        self._port.broadcast(self._controllers, usage)

    def usage(self, jobs: int) -> Usage:
        rack, lanes, memory = self._rack, self._rack.lanes, self._rack.memory
        lanes.steps()
        return Usage(
            incarnation=self._port.me.incarnation,
            role=rack.role,
            draining=not rack.open,
            uptime_s=self._port.now_s() - self._started_s,
            prefill_lane_s=lanes.prefill_lane_s,
            decode_lane_s=lanes.decode_lane_s,
            queued_s=lanes.queue.work_s,
            jobs=jobs,
            held_fraction=memory.held_fraction,
            cached_fraction=(memory.cache.blocks - memory.cache.pinned_blocks)
            / max(memory.capacity_blocks, 1),
        )

    def _look_up_listeners(self) -> None:
        rack = self._rack
        if self._members is not rack.members:
            self._members = rack.members
            # With no scheduler here to speak for it, a pod speaks to all of them.
            self._schedulers = rack.names_of("scheduler", self._port.me.region) or rack.names_of("scheduler")
            self._controllers = rack.names_of("controller")

    def _on_resync(self, scheduler: str, _: Resync) -> None:
        now_s = self._port.now_s()
        if now_s - self._all_keys_s > _ALL_KEYS_FRESH_S:
            extents, keys_in = self._rack.memory.cache.extents.values(), self._rack.announcer.keys_in
            self._all_keys = b"".join([keys_in(each.hashes, each.start) for each in extents if each.audience])
            self._all_keys_s = now_s
        self._port.send(scheduler, AllKeys(self._port.me.incarnation, self._all_keys))
