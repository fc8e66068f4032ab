"""Sends a job's KV cache to the next pod on its route.

Sending each layer as it is computed hides most of the transfer behind the prefill. Inside a region the KV cache
goes straight over the fabric. Between regions it goes only as fast as the link's gate grants credits, so that the
link's reserved share holds however many pods are sending.
"""

from functools import partial

from msgspec.structs import replace

from lanternfall.engine.interface import ALL_LAYERS
from lanternfall.pod.state import Job, Phase, PodNode, RemoteTransfer
from lanternfall.protocol.links import (
    CREDIT_VALID_S,
    CreditAsk,
    LinkAsk,
    LinkDone,
    LinkGrant,
    LinkRefusal,
    LinkReport,
    SendCredit,
)
from lanternfall.protocol.node import Node
from lanternfall.protocol.serving import Blocks, KvChunk, RemoteBlocks
from lanternfall.protocol.tokens import BLOCK_TOKENS, LAYER_GROUPS

_GATE_SILENT_S = 1.5
_CONNECTING_POLL_S = 0.01


class RemoteKvSender:
    """Sends KV cache to another region, never faster than the link's gate allows.

    No byte leaves without a send credit, and a credit is spent at once or not at all. A transfer asks for its next
    credit as soon as it has spent the last, so its rate does not depend on the link's round trip. It stays open
    until the gate has seen it arrive, so that it can still be revoked if its last bytes are stuck on the link.
    """

    def __init__(self, pod: Node) -> None:
        self._io = pod.io
        self._transfers: dict[int, RemoteTransfer] = {}
        self._gate, self._gate_heard_s = "", float("-inf")

    def open(self, transfer: RemoteTransfer, to_region: str, ready_in_s: float, within_s: float) -> bool:
        """False if no gate owns the links now."""
        if self._io.now_s() - self._gate_heard_s > _GATE_SILENT_S:
            return False
        transfer.gate = self._gate
        if transfer.source:
            transfer.source.on_ready = partial(self._on_ready, transfer)
        self._io.ready_for_bulk(transfer.receiver)  # Connects while the gate and the prefill do their work.
        self._transfers[transfer.attempt] = transfer
        self._io.send(
            self._gate, LinkAsk(transfer.attempt, to_region, transfer.size_bytes, ready_in_s, within_s)
        )
        return True

    def add(self, transfer: RemoteTransfer, kv_chunk: KvChunk, size_bytes: int) -> None:
        transfer.kv_chunks.append((transfer.ready_bytes + size_bytes, kv_chunk))
        self._on_ready(transfer, transfer.ready_bytes + size_bytes)

    def _on_ready(self, transfer: RemoteTransfer, ready_bytes: int) -> None:
        if transfer.sent_bytes == transfer.ready_bytes < ready_bytes:
            transfer.asked_s = None  # The last request for credit had no bytes waiting, so ask again.
        transfer.ready_bytes = ready_bytes
        self._ask(transfer)

    def close(self, transfer: RemoteTransfer) -> None:
        if self._transfers.pop(transfer.attempt, None):
            self._io.send(transfer.gate, LinkDone(transfer.attempt))

    def _ask(self, transfer: RemoteTransfer) -> None:
        """Asks for credit even with nothing ready, so that the gate can tell a long prefill from a dead sender."""
        if transfer.granted and transfer.asked_s is None:
            transfer.number += 1
            transfer.asked_s = self._io.now_s()
            # Without a connection, a credit would expire before its bytes could leave.
            if not self._io.ready_for_bulk(transfer.receiver):
                again_s = transfer.asked_s + _CONNECTING_POLL_S
                self._io.call_at(again_s, self._ask_again, transfer, transfer.number)
                return
            waiting_bytes = transfer.ready_bytes - transfer.sent_bytes
            ask = CreditAsk(transfer.attempt, transfer.number, waiting_bytes, transfer.sent_bytes)
            self._io.send(transfer.gate, ask)
            self._io.call_at(transfer.asked_s + CREDIT_VALID_S, self._ask_again, transfer, transfer.number)

    def _ask_again(self, transfer: RemoteTransfer, number: int) -> None:
        if transfer.number != number or self._transfers.get(transfer.attempt) is not transfer:
            return
        if transfer.gate != self._gate or self._io.now_s() - self._gate_heard_s > _GATE_SILENT_S:
            self.close(transfer)
            transfer.on_refused()
        else:
            transfer.asked_s = None
            self._ask(transfer)

    def on_report(self, sender: str, report: LinkReport) -> None:
        self._gate = report.gate or sender
        self._gate_heard_s = self._io.now_s()

    def on_grant(self, gate: str, grant: LinkGrant) -> None:
        transfer = self._transfers.get(grant.transfer)
        if transfer and not transfer.granted and transfer.gate == gate:
            transfer.granted = True
            transfer.on_granted(grant.arrives_in_s)
            self._ask(transfer)

    def on_refusal(self, gate: str, refusal: LinkRefusal) -> None:
        transfer = self._transfers.get(refusal.transfer)
        if transfer and transfer.gate == gate:
            del self._transfers[refusal.transfer]
            transfer.on_refused()

    def on_credit(self, gate: str, granted: SendCredit) -> None:
        transfer = self._transfers.get(granted.transfer)
        if (
            not transfer
            or transfer.asked_s is None
            or (gate, granted.number) != (transfer.gate, transfer.number)
        ):
            return
        if self._io.now_s() - transfer.asked_s < CREDIT_VALID_S:
            size_bytes = min(granted.size_bytes, transfer.ready_bytes - transfer.sent_bytes)
            start, transfer.sent_bytes = transfer.sent_bytes, transfer.sent_bytes + size_bytes
            data = transfer.source.read(start, transfer.sent_bytes) if transfer.source else b""
            kv_chunks = []
            while transfer.kv_chunks and transfer.kv_chunks[0][0] <= transfer.sent_bytes:
                kv_chunks.append(transfer.kv_chunks.popleft()[1])
            self._io.send(
                transfer.receiver,
                RemoteBlocks(
                    size_bytes,
                    transfer.attempt,
                    kv_chunks,
                    gate,
                    granted.number,
                    transfer.residency,
                    data,
                    start,
                ),
            )
        transfer.asked_s = None
        self._ask(transfer)

    def on_done(self, gate: str, done: LinkDone) -> None:
        transfer = self._transfers.get(done.transfer)
        if transfer and transfer.gate == gate:
            del self._transfers[done.transfer]
            transfer.on_arrived()


_REMOTE_KV_CHUNK_BLOCKS = 4  # Small, so that a revoked transfer has delivered most of what it sent.


class KvSender:
    """Sends a job's KV cache downstream: whole, or each layer as it is made."""

    def __init__(self, pod: PodNode) -> None:
        self.remote = RemoteKvSender(pod)
        self._io, self._engine = pod.io, pod.engine
        self._fabric_free_s = 0.0

    def send_whole(self, job: Job, end_block: int) -> float:
        """Sends every layer of the unsent blocks before `end_block`. Returns when the fabric is done with them."""
        if job.remote and job.remote.source:  # It says by itself when it has bytes.
            return self._fabric_free_s
        stride = _REMOTE_KV_CHUNK_BLOCKS if job.remote else max(end_block, 1)
        for first in range(job.sent_blocks, end_block, stride):
            self.send_kv_chunk(
                job, *self._engine.export(job.sequence, first, min(first + stride, end_block), ALL_LAYERS)
            )
        job.sent_blocks = max(job.sent_blocks, end_block)
        return self._fabric_free_s

    def send_layer(self, job: Job, end_tokens: int, layer_group: int) -> None:
        """The engine has made one layer group, or all, of the chunk that ends at that token."""
        is_last = end_tokens == job.offer.context_tokens
        end_block = job.answer.supplies_blocks if is_last else end_tokens // BLOCK_TOKENS
        if job.phase is Phase.PREFILLING and end_block > job.sent_blocks:
            self.send_kv_chunk(
                job, *self._engine.export(job.sequence, job.sent_blocks, end_block, layer_group)
            )
            if layer_group in (LAYER_GROUPS - 1, ALL_LAYERS):
                job.sent_blocks = end_block

    def send_kv_chunk(self, job: Job, kv_chunk: KvChunk, size_bytes: int) -> None:
        if job.measured_hit_tokens is not None:
            kv_chunk = replace(kv_chunk, cached_tokens=job.measured_hit_tokens)
        if job.remote:
            self.remote.add(job.remote, kv_chunk, size_bytes)
        else:
            self._fabric_free_s = self._engine.send_on_fabric(job.sequence, size_bytes)
            lands_in_s = self._fabric_free_s - self._io.now_s()
            self._io.send(job.downstream, Blocks(job.offer.attempt, kv_chunk, lands_in_s))
