"""One direction of a pod's fabric or host link. Its transfers share it by taking turns."""

from dataclasses import dataclass


@dataclass(slots=True)
class Channel:
    bytes_per_s: float
    free_s: float = 0.0

    def carry(self, size_bytes: float, start_s: float) -> float:
        """When a transfer that is ready at `start_s` will be through."""
        self.free_s = max(self.free_s, start_s) + size_bytes / self.bytes_per_s
        return self.free_s
