"""Which kept extent to evict next."""

from lanternfall.pod.extent import Extent


class Retention:
    """Least recently used."""

    def on_hit(self, tip: Extent, now_s: float) -> None:
        """A request found its prefix here, up to the end of `tip`. Called before it is pinned."""

    def on_kept(self, extent: Extent) -> None:
        """It is new, or was spare until now."""

    def on_evicted(self, extent: Extent, now_s: float) -> None:
        pass

    def rank(self, extent: Extent) -> float:
        """The lowest goes first."""
        return extent.used_s
