"""Puts a finished reply's cache where the conversation's next turn will look for it.

That is with its prompt, at the *keeper*. Decode pods' memory is mostly live streams, so the keeper is usually
the prefill pod, and only the reply's few blocks have to go back.
"""

from lanternfall.model.blocks import BLOCK_TOKENS, HASH_BYTES, PrefixHasher
from lanternfall.model.messages.serving import Keep
from lanternfall.pod import pieces, shares
from lanternfall.pod.rack import Rack
from lanternfall.pod.stream import Stream

_MEMORY_LIMIT = 0.95


class Replies:
    def __init__(self, rack: Rack) -> None:
        self._rack, self._port, self._memory = rack, rack.port, rack.memory
        self._hasher = PrefixHasher(rack.charter.secret)
        rack.handlers[Keep] = self._on_keep

    def keep(self, stream: Stream, reply: bytes) -> None:
        made = reply[stream.inherited_bytes :]
        added = self._hasher.chain(stream.hashes[-HASH_BYTES:] or stream.root, stream.tail_tokens + made)
        if not added:
            return
        hashes, first_block = stream.hashes + added, stream.context_tokens // BLOCK_TOKENS
        rows = shares.compute(made, stream.context_tokens, stream.last_row)
        rows = rows[: len(added) // HASH_BYTES * shares.ROW_BYTES]
        if stream.reply.keeper != self._port.me.name:
            self._port.send(stream.reply.keeper, Keep(hashes, pieces.cut(rows, hashes, first_block)))
        elif stream.hold.tip.end == first_block:
            self._memory.commit(stream.hold, hashes, rows, first_block)
            self._memory.keep(stream.hold, stream.audience, self._port.now_s())

    def _on_keep(self, _: str, keep: Keep) -> None:
        memory, piece, now_s = self._memory, keep.piece, self._port.now_s()
        hold = memory.pin(keep.hashes, piece.first_block, now_s, is_hit=False)
        if (
            hold.tip.end == piece.first_block
            and piece.layer_group == pieces.ALL_LAYERS
            and pieces.is_sound(piece, keep.hashes)
            and shares.state_before(piece.data) == shares.state_after(hold.tip.rows)
            and memory.reserve_to(hold, len(keep.hashes) // HASH_BYTES, now_s, _MEMORY_LIMIT)
        ):
            audience = hold.tip.audience | self._rack.announcer.home_bit
            memory.commit(hold, keep.hashes, piece.data, piece.first_block)
            memory.keep(hold, audience, now_s)
        memory.release(hold, now_s)
