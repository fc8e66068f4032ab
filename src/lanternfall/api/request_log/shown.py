"""The completions that a scheduler has been shown, each of which may have been made final on its answer.

It must hold any later resume to those, even if it has restarted since and can reach nobody. So they are also kept
in a log of their own, which is never shipped, and is read back at the start. As with records, a disk that is slow,
full or broken is waited for only briefly. No clock says when a file goes, since one that is wrong would take it
too soon: the oldest makes room for the newest.
"""

import logging
from collections import OrderedDict
from pathlib import Path

from lanternfall.api.request_log.records import decisive, pack, unpack
from lanternfall.api.request_log.wal import WriteAheadLog, read

log = logging.getLogger(__name__)

_MAX_SHOWN = 65_536
_MAX_BYTES = 24 * 1024 * 1024  # More than that many take.
_MAX_FILES = 1024  # Each process begins a new one.


class ShownCompletions:
    def __init__(self, folder: Path) -> None:
        self.wal = WriteAheadLog(folder, lambda: None)
        self._packed: OrderedDict[str, bytes] = OrderedDict()  # By request id. The first is the next to go.
        for segment in self.wal.closed:
            try:
                for record in unpack(read(segment)):
                    self._keep(record.id, pack(record))
            except OSError as error:
                log.error("completions that this scheduler was shown cannot be read: %s", error)

    def recall(self, request_id: str) -> bytes:
        return self._packed.get(request_id, b"")

    def note(self, request_id: str, shown: bytes, *, can_resume: bool) -> None:
        """One that is past its deadline is not written, and takes the place of no other."""
        known = self.recall(request_id)
        if not (best := decisive(unpack(known + shown))) or (packed := pack(best)) == known:
            return
        if not can_resume and not known:
            self._packed[request_id] = packed
            self._packed.move_to_end(request_id, last=False)
        self._keep(request_id, packed)
        if can_resume:
            wal = self.wal
            while wal.closed and (wal.size_bytes > _MAX_BYTES or len(wal.closed) > _MAX_FILES):
                wal.drop_oldest()
            wal.append(packed)

    def _keep(self, request_id: str, packed: bytes) -> None:
        self._packed[request_id] = packed
        if len(self._packed) > _MAX_SHOWN:
            self._packed.popitem(last=False)
