"""Hands cached contexts to other pods: to a KV owner that has evicted one, and to neighbours before a preemption.

A preemption notice is used to save the pod's warmest KV cache before it vanishes with the pod.
The neighbours' memories are full too, so each context that they take pushes out their coldest. That is a gain only
for what is warmer than theirs, so the newest go first, and no more than half of the pod's memory goes at all. An
engine need not list what it holds: the agent remembers the conversations that it keeps. Each is exported as any
cached prefix is, by a one-token request on a stock engine, and is stored as a reply is. Streams that are moving
need the fabric too, so this takes only part of it. Nothing is confirmed, since a lost context is only computed
again.
"""

from functools import partial
from itertools import count

from lanternfall.engine.interface import ALL_LAYERS, Sequence
from lanternfall.pod.prefill_queue import Prefill
from lanternfall.pod.state_node import PodNode
from lanternfall.protocol.messages import AskCacheTargets, CacheTargets, Keep, KeepWanted, Offer, Urgency
from lanternfall.protocol.request_blocks import BLOCK_TOKENS, HASH_BYTES

_TICK_S = 0.1
_ASK_EVERY_TICKS = 10
_SHARE_OF_FABRIC = _SHARE_OF_MEMORY = 0.5
_MIN_BLOCKS = 4
_MAX_MEMORY_FILL = 0.9
_EXPORT_DUE_S = 0.3


class CacheHandover:
    def __init__(self, pod: PodNode) -> None:
        self._pod, self._io, self._engine = pod, pod.io, pod.engine
        self._block_bytes = pod.profile.kv_bytes_per_token * BLOCK_TOKENS
        self._targets: list[str] = []
        self._sent_to: dict[bytes, str] = {}  # By block hash.
        self._turns = count()
        self._left_blocks = 0.0
        self._fabric_free_s = 0.0
        self._has_started = False
        self._exports = 0  # Begun, and not yet sent.
        pod.handlers |= {CacheTargets: self._on_targets, KeepWanted: self._on_keep_wanted}

    @property
    def is_running(self) -> bool:
        return self._exports > 0 or (self._left_blocks > 0 and not self._pod.kept.is_empty)

    def start(self) -> None:
        if not self._has_started and not self._engine.capabilities.is_external:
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

    def _on_targets(self, _: str, targets: CacheTargets) -> None:
        self._targets = [name for name in targets.pods if name != self._io.me.name]

    def _on_keep_wanted(self, kv_owner: str, wanted: KeepWanted) -> None:
        # A decode pod's memory is nearly all held, and this holds only what a stream has just let go.
        self._export(wanted.hashes, wanted.first_block, kv_owner, 1.0)

    def _hand_over(self, hashes: bytes, now_s: float) -> None:
        keys = [hashes[at : at + HASH_BYTES] for at in range(0, len(hashes), HASH_BYTES)]
        first_block = next((n for n, key in enumerate(keys) if key not in self._sent_to), len(keys))
        if len(keys) - first_block < _MIN_BLOCKS:
            return
        # A context that is mostly another's follows it. One that shares only a system prompt need not.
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
