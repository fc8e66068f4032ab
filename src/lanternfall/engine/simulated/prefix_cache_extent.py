"""One node of the prefix cache's tree."""

from lanternfall.engine.simulated.kv_chunks_shares import ROW_BYTES
from lanternfall.protocol.request_blocks import HASH_BYTES


class RadixNode:
    __slots__ = (
        "announced_s",
        "children",
        "end",
        "forks",
        "hashes",
        "host_children",
        "host_rows",
        "kept",
        "kind",
        "loaded_s",
        "offloads",
        "on_host",
        "parent",
        "pins",
        "push",
        "replicas",
        "rows",
        "start",
        "subscribers",
        "turn",
        "used_s",
        "uses",
    )

    def __init__(self, hashes: bytes, rows: bytes, start: int, parent: "RadixNode | None") -> None:
        self.hashes, self.parent = hashes, parent
        # The KV cache is in one of these two, so what is in host memory cannot be computed on by mistake.
        self.rows, self.host_rows, self.on_host = rows, b"", False
        self.loaded_s = 0.0  # When its last load from host memory ends.
        self.start, self.end = start, start + len(hashes) // HASH_BYTES  # In blocks.
        self.children = 0
        self.host_children = 0  # Those of them that are in host memory.
        self.pins = 0  # Jobs that use it or anything below it.
        self.replicas = (
            0  # Other pods' streams whose replicas end with it. It may be offloaded, but not dropped.
        )
        self.kept = False
        self.offloads = False  # Whether any request that used it allowed it to be demoted to host memory.
        self.used_s = 0.0
        self.uses = 0  # Requests that found it here.
        self.forks = 0  # Those of them that began a branch of their own at its end.
        self.turn = 0  # How many turns of its conversation came before it, as far as can be told.
        self.kind = 0  # What `EvictionPolicy` makes of those.
        self.push = 0  # Which of its entries in the eviction heaps is current.
        self.subscribers = 0  # A bit for each region whose schedulers have been told of it.
        self.announced_s = 0.0

    def path(self) -> list["RadixNode"]:
        """From here up, leaving out the root."""
        path, node = [], self
        while node.parent is not None:
            path.append(node)
            node = node.parent
        return path

    def cut_off_start(self, blocks: int) -> "RadixNode":
        """Makes the first blocks a new parent."""
        hash_bytes, row_bytes = blocks * HASH_BYTES, blocks * ROW_BYTES
        upper = RadixNode(self.hashes[:hash_bytes], self.rows[:row_bytes], self.start, self.parent)
        upper.children, upper.pins, upper.kept, upper.loaded_s = 1, self.pins, self.kept, self.loaded_s
        upper.uses, upper.forks, upper.turn, upper.kind = self.uses, self.forks, self.turn, self.kind
        upper.used_s, upper.subscribers, upper.announced_s = self.used_s, self.subscribers, self.announced_s
        upper.offloads = self.offloads
        if self.on_host:
            upper.on_host, upper.host_children = True, 1
            upper.host_rows, self.host_rows = self.host_rows[:row_bytes], self.host_rows[row_bytes:]
        self.hashes, self.rows = self.hashes[hash_bytes:], self.rows[row_bytes:]
        self.start, self.parent = upper.end, upper
        return upper
