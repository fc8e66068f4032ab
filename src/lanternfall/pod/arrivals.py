"""Takes in the cache that other pods send for this pod's jobs, over the fabric or over a link."""

from collections.abc import Callable

from lanternfall.model.messages.links import Receipt
from lanternfall.model.messages.serving import Blocks, FarBlocks, Piece
from lanternfall.pod.job import Job
from lanternfall.pod.pieces import share_of_blocks
from lanternfall.pod.rack import Rack


class Arrivals:
    def __init__(
        self,
        rack: Rack,
        supplied_by: Callable[[str, int], Job | None],
        on_taken: Callable[[Job], None],
        on_unsound: Callable[[Job], None],
    ) -> None:
        self._rack, self._port = rack, rack.port
        self._supplied_by, self._on_taken, self._on_unsound = supplied_by, on_taken, on_unsound
        self._fabric_free_s = 0.0
        rack.handlers |= {Blocks: self._on_blocks, FarBlocks: self._on_far_blocks}

    def _on_blocks(self, sender: str, blocks: Blocks) -> None:
        if job := self._supplied_by(sender, blocks.attempt):
            now_s = self._port.now_s()
            size_bytes = int(share_of_blocks(blocks.piece) * self._rack.memory.block_bytes)
            took_s = size_bytes / self._rack.lanes.profile.fabric_bytes_per_s
            self._fabric_free_s = max(self._fabric_free_s, now_s) + took_s
            self._take(job, [blocks.piece], max(self._fabric_free_s, now_s + blocks.lands_in_s))

    def _on_far_blocks(self, sender: str, blocks: FarBlocks) -> None:
        """The gate measures its link by receipts, so even bytes that nobody wants any more get one."""
        now_s = self._port.now_s()
        self._port.send(
            blocks.gate, Receipt(sender, blocks.attempt, blocks.number, blocks.charged_bytes, now_s)
        )
        if job := self._supplied_by(sender, blocks.attempt):
            self._take(job, blocks.pieces, now_s)

    def _take(self, job: Job, pieces: list[Piece], lands_s: float) -> None:
        assert job.inbound is not None
        if all(job.inbound.take(piece, lands_s) for piece in pieces):
            self._on_taken(job)
        else:
            self._on_unsound(job)
