"""Who is believed to hold how much of one context."""

from operator import itemgetter

from lanternfall.protocol.request import Request
from lanternfall.protocol.request_blocks import BLOCK_TOKENS, HASH_BYTES, TOKEN_BYTES, reusable_blocks
from lanternfall.scheduler.cluster_state import FleetView, PodView, RegionView

WORTH_FETCHING_BLOCKS = 2
_MOST_HOLDERS = 3


class Holdings:
    def __init__(self, view: FleetView, hashes: bytes) -> None:
        self.blocks: dict[PodView, int] = {}  # Deepest first, as are the lists.
        self.gpu_blocks: dict[PodView, int] = {}  # The rest of `blocks` are in host memory.
        self.by_region: dict[RegionView, list[PodView]] = {}
        found = view.directory.holders(hashes) if hashes else {}
        for number, blocks in sorted(found.items(), key=itemgetter(1), reverse=True):
            pod = view.by_number.get(number)
            if not (pod and pod.up) or pod.load.ejected:
                continue
            if number == pod.number:
                self.gpu_blocks[pod] = blocks
            if pod not in self.blocks:
                self.blocks[pod] = blocks
                self.by_region.setdefault(pod.region, []).append(pod)
        self.most_blocks = next(iter(self.blocks.values()), 0)

    def deepest_blocks(self, region: RegionView) -> int:
        return self.blocks[self.by_region[region][0]] if region in self.by_region else 0

    def best_from(self, home: RegionView) -> list[PodView]:
        """The deepest holders. One abroad counts only if it has clearly more than any at home."""
        least_blocks = self.deepest_blocks(home) + WORTH_FETCHING_BLOCKS
        worth_it = [
            pod for pod, blocks in self.blocks.items() if pod.region is home or blocks >= least_blocks
        ]
        return worth_it[:_MOST_HOLDERS]


def cached_tokens_of(view: FleetView, request: Request) -> int:
    """The most of its prompt that any pod is believed to hold. It is never all."""
    hashes = request.hashes[: reusable_blocks(len(request.tokens) // TOKEN_BYTES) * HASH_BYTES]
    return Holdings(view, hashes).most_blocks * BLOCK_TOKENS
