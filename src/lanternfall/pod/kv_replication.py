"""Copies KV cache to neighbouring pods, so that losing this pod costs less prefill.

Running contexts are replicated as they grow, and cached conversations are handed over when a preemption notice
comes. Both are best effort, and nothing waits for them: KV cache that is lost can always be computed again.
"""

from dataclasses import dataclass
from functools import partial
from heapq import heappop, heappush
from itertools import count
from typing import Any

from lanternfall.engine.interface import ALL_LAYERS, Replication, Sequence
from lanternfall.pod.prefill_queue import Prefill
from lanternfall.pod.state import DecodeStream, PodNode
from lanternfall.protocol.serving import (
    AskCacheTargets,
    CacheTargets,
    DropReplica,
    Keep,
    KeepWanted,
    Offer,
    Replicate,
    ReplicaWanted,
    Urgency,
)
from lanternfall.protocol.tokens import BLOCK_TOKENS, HASH_BYTES, TOKEN_BYTES

_TICK_S = 0.1
_ASK_EVERY_TICKS = 10
_SHARE_OF_FABRIC = _SHARE_OF_MEMORY = 0.5
_MIN_BLOCKS = 4
_MAX_MEMORY_FILL = 0.9
_EXPORT_DUE_S = 0.3


class CacheHandover:
    """Sends cached contexts to a KV owner that has evicted them, or to neighbours before a preemption.

    A preemption notice is used to save the pod's warmest KV cache before it vanishes with the pod. The neighbours'
    memories are full too, so each context that they take pushes out their coldest. That is a gain only for what is
    warmer than theirs, so the newest go first, and no more than half of the pod's memory goes at all. Migrating
    streams need the fabric too, so this takes only part of it.

    An engine need not list what it holds: the agent remembers the conversations that it owns. Each is exported as
    any cached prefix is, by a one-token request on a stock engine, and is stored as a reply is. Nothing is
    acknowledged, since a lost context is only computed again.
    """

    def __init__(self, pod: PodNode) -> None:
        self._pod, self._io, self._engine = pod, pod.io, pod.engine
        self._block_bytes = pod.profile.kv_bytes_per_token * BLOCK_TOKENS
        self._targets: list[str] = []
        self._sent_to: dict[bytes, str] = {}  # By block hash.
        self._turns = count()
        self._left_blocks = 0.0
        self._fabric_free_s = 0.0
        self._has_started = False
        self._exports = 0  # Those that have begun, and have not yet been sent.

    @property
    def is_running(self) -> bool:
        return self._exports > 0 or (self._left_blocks > 0 and not self._pod.kept.is_empty)

    def start(self) -> None:
        if not self._has_started and self._engine.capabilities.stores_blocks:
            self._has_started = True
            self._left_blocks = _SHARE_OF_MEMORY * self._pod.kept.capacity_blocks
            self._tick(0)

    def _tick(self, number: int) -> None:
        pod, now_s = self._pod, self._io.now_s()
        if self._left_blocks <= 0 or now_s > pod.empty_by_s:
            return
        self._io.call_at(now_s + _TICK_S, self._tick, number + 1)
        schedulers = [] if number % _ASK_EVERY_TICKS else pod.names_of("scheduler", self._io.me.region)
        if schedulers:
            self._io.send(self._io.rng.choice(schedulers), AskCacheTargets())
        while self._targets and self._fabric_free_s < now_s + _TICK_S and (hashes := pod.kept.take_newest()):
            self._hand_over(hashes, now_s)

    def on_targets(self, _: str, targets: CacheTargets) -> None:
        self._targets = [name for name in targets.pods if name != self._io.me.name]

    def on_keep_wanted(self, kv_owner: str, wanted: KeepWanted) -> None:
        # No memory limit applies: a decode pod is nearly full, and this pins only what a stream has just freed.
        self._export(wanted.hashes, wanted.first_block, kv_owner, 1.0)

    def _hand_over(self, hashes: bytes, now_s: float) -> None:
        keys = [hashes[at : at + HASH_BYTES] for at in range(0, len(hashes), HASH_BYTES)]
        first_block = next((n for n, key in enumerate(keys) if key not in self._sent_to), len(keys))
        if len(keys) - first_block < _MIN_BLOCKS:
            return
        # A context that mostly repeats another goes to the same pod. Sharing a system prompt is not enough.
        target = self._sent_to[keys[first_block - 1]] if 2 * first_block > len(keys) else ""
        if target not in self._targets:
            target, first_block = self._targets[next(self._turns) % len(self._targets)], 0
        if blocks := self._export(hashes, first_block, target, _MAX_MEMORY_FILL):
            self._sent_to |= dict.fromkeys(keys[: first_block + blocks], target)
            self._left_blocks -= blocks
            send_s = blocks * self._block_bytes / self._engine.profile.fabric_bytes_per_s
            self._fabric_free_s = max(self._fabric_free_s, now_s) + send_s / _SHARE_OF_FABRIC

    def _export(self, hashes: bytes, first_block: int, target: str, max_fraction: float) -> int:
        """Sends as much of the context as is cached, from that block on. Returns how many blocks."""
        length, now_s = len(hashes) // HASH_BYTES * BLOCK_TOKENS + 1, self._io.now_s()
        offer = Offer(0, "", (), b"", hashes, length, 0, b"", Urgency.BEST_EFFORT, 0.0, 0.0)
        sequence = self._engine.open(offer, prefix_is_used=True)
        self._engine.skip_offload(sequence)
        end_block: int = sequence.cached_blocks
        if end_block - first_block < _MIN_BLOCKS or not self._engine.reserve(
            sequence, end_block, max_fraction, receives=False
        ):
            self._engine.close(sequence, 0)
            return 0
        self._exports += 1
        send = partial(self._send, sequence, hashes[: end_block * HASH_BYTES], first_block, target)
        if self._engine.capabilities.exports_at_once:
            send()
        else:
            tokens, prefills = end_block * BLOCK_TOKENS, self._pod.prefills
            work_s = prefills.profile.work_s(1, tokens)
            task = Prefill(sequence, tokens - 1, tokens, work_s, now_s + _EXPORT_DUE_S, send, exports=True)
            prefills.enqueue(task)
            self._io.call_at(max(sequence.ready_s, now_s), prefills.release, task, task.done_tokens)
        return end_block - first_block

    def _send(self, sequence: Sequence, hashes: bytes, first_block: int, target: str) -> None:
        sent_s = self._io.now_s()
        if sequence.failure is None:
            kv_chunk, size_bytes = self._engine.export(
                sequence, first_block, len(hashes) // HASH_BYTES, ALL_LAYERS
            )
            sent_s = self._engine.send_on_fabric(sequence, size_bytes)
            self._io.call_at(sent_s, self._io.send, target, Keep(hashes, kv_chunk))
        self._io.call_at(sent_s, self._finish, sequence)

    def _finish(self, sequence: Sequence) -> None:
        self._exports -= 1
        self._engine.close(sequence, 0)


_LEASE_BLOCKS = 1.5  # A replica lasts as long as this many blocks take to decode.


@dataclass(slots=True)
class Source:
    """A stream of this pod that is being replicated."""

    stream: DecodeStream
    sent_blocks: int = 0


class Replicas:
    """Keeps a second copy of each running context in a neighbour's host memory, so that a lost pod costs little.

    One context cannot be prefilled in parallel, and a full rack's contexts are hundreds of lane seconds of work.
    So when a stream starts, its pod sends the context's hashes to the *replica holder* that the scheduler chose.
    The holder pins what it already has and asks for the rest. Each block of the reply follows as it is completed,
    so a failover computes less than a block and a frame. Nothing waits for any of this. A lost message leaves a
    gap, which the next block shows, and a replica that is not renewed expires.

    This class is both ends: it replicates this pod's streams, and holds replicas for other pods.
    """

    def __init__(self, pod: PodNode, replication: Replication[Any]) -> None:
        self._io, self._engine, self._replication = pod.io, pod.engine, replication
        self._pod = pod
        self._sources: dict[int, Source] = {}
        self._due: list[tuple[float, int]] = []  # A heap of the step at which each source completes a block.
        self._expires_s: dict[int, float] = {}

    # As the pod that decodes.

    def start(self, stream: DecodeStream, replica_holder: str) -> None:
        self.stop(stream)
        if replica_holder not in ("", self._io.me.name):
            stream.replica_holder, stream.replica = replica_holder, self._io.rng.getrandbits(63) | 1
            source = self._sources[stream.replica] = Source(stream)
            self._send(source, None)
            self._plan(source)

    def stop(self, stream: DecodeStream) -> None:
        if self._sources.pop(stream.replica, None):
            self._io.send(stream.replica_holder, DropReplica(stream.replica))

    def on_polled(self) -> None:
        steps = self._engine.steps()
        while self._due and self._due[0][0] <= steps:
            if source := self._sources.get(heappop(self._due)[1]):
                self._send(source, source.sent_blocks)
                self._plan(source)

    def _plan(self, source: Source) -> None:
        stream = source.stream
        made_tokens = (len(self._engine.reply_of(stream.sequence)) - len(stream.reply.so_far)) // TOKEN_BYTES
        left_tokens = BLOCK_TOKENS - (stream.context_tokens + made_tokens) % BLOCK_TOKENS
        heappush(self._due, (self._engine.steps() + left_tokens + 1, stream.replica))

    def _send(self, source: Source, first_block: int | None) -> None:
        stream = source.stream
        blocks, lands_s = self._replication.export(stream.sequence, first_block)
        source.sent_blocks = len(blocks.hashes) // HASH_BYTES
        lands_in_s = max(lands_s - self._io.now_s(), 0.0) if blocks.kv_chunk.data else 0.0
        self._io.send(stream.replica_holder, Replicate(stream.replica, blocks, lands_in_s))

    def on_wanted(self, _: str, wanted: ReplicaWanted) -> None:
        if (source := self._sources.get(wanted.replica)) and wanted.first_block < source.sent_blocks:
            self._send(source, wanted.first_block)

    # As the replica holder.

    def expire(self) -> None:
        now_s = self._io.now_s()
        for replica in [replica for replica, at_s in self._expires_s.items() if at_s < now_s]:
            self._release(replica)

    def on_replicate(self, sender: str, message: Replicate) -> None:
        now_s = self._io.now_s()
        self._expires_s[message.replica] = now_s + _LEASE_BLOCKS * BLOCK_TOKENS * self._pod.objectives.tpot_s
        if message.lands_in_s:
            self._io.call_at(now_s + message.lands_in_s, self._hold, sender, message)
        else:
            self._hold(sender, message)

    def _hold(self, sender: str, message: Replicate) -> None:
        if message.replica in self._expires_s:
            blocks = self._replication.hold(message.replica, message.blocks)
            if blocks is not None and blocks < message.blocks.kv_chunk.first_block:
                self._io.send(sender, ReplicaWanted(message.replica, blocks))

    def on_drop(self, _: str, drop: DropReplica) -> None:
        self._release(drop.replica)

    def _release(self, replica: int) -> None:
        self._expires_s.pop(replica, None)
        self._replication.release(replica)
