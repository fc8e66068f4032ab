"""Keeps a second copy of each running context in a neighbour's host memory, so that a lost pod costs little.

One context cannot be prefilled in parallel, and a full rack's contexts are hundreds of lane seconds of work. So
when a stream starts, its pod names the context to the *replica holder* that the scheduler chose. The replica
holder holds what it already has and asks for the rest. Each block of the reply follows as it is completed, so a
failover computes less than a block and a frame. Nothing waits for any of this. A lost message leaves a gap,
which the next block shows, and a replica that is not renewed expires.
"""

from dataclasses import dataclass
from heapq import heappop, heappush
from typing import Any

from lanternfall.engine.interface import Replication
from lanternfall.pod.state_node import PodNode
from lanternfall.pod.state_stream import DecodeStream
from lanternfall.protocol.messages import DropReplica, Replicate, ReplicaWanted
from lanternfall.protocol.request_blocks import BLOCK_TOKENS, HASH_BYTES, TOKEN_BYTES

_LEASE_BLOCKS = 1.5  # A replica lasts as long as this many blocks take to decode.


@dataclass(slots=True)
class Source:
    stream: DecodeStream
    sent_blocks: int = 0


class Replicas:
    """Both ends: this pod's streams that have a replica holder, and the replicas that it holds for others."""

    def __init__(self, pod: PodNode, replication: Replication[Any]) -> None:
        self._io, self._engine, self._replication = pod.io, pod.engine, replication
        self._pod = pod
        self._sources: dict[int, Source] = {}
        self._due: list[tuple[float, int]] = []  # A heap of the step at which each source completes a block.
        self._expires_s: dict[int, float] = {}
        pod.handlers |= {
            Replicate: self._on_replicate,
            ReplicaWanted: self._on_wanted,
            DropReplica: self._on_drop,
        }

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

    def _on_wanted(self, _: str, wanted: ReplicaWanted) -> None:
        if (source := self._sources.get(wanted.replica)) and wanted.first_block < source.sent_blocks:
            self._send(source, wanted.first_block)

    # As the replica holder.

    def expire(self) -> None:
        now_s = self._io.now_s()
        for replica in [replica for replica, at_s in self._expires_s.items() if at_s < now_s]:
            self._release(replica)

    def _on_replicate(self, sender: str, message: Replicate) -> None:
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

    def _on_drop(self, _: str, drop: DropReplica) -> None:
        self._release(drop.replica)

    def _release(self, replica: int) -> None:
        self._expires_s.pop(replica, None)
        self._replication.release(replica)
