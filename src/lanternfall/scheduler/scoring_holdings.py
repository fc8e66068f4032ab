"""Who is believed to hold how much of one context."""

from operator import itemgetter

from lanternfall.protocol.request import Request
from lanternfall.protocol.request_blocks import BLOCK_TOKENS, HASH_BYTES, TOKEN_BYTES, reusable_blocks
from lanternfall.scheduler.cluster_state import ClusterState, PodState, RegionState

WORTH_FETCHING_BLOCKS = 2
_MAX_HOLDERS = 3


class OverlapScores:
    def __init__(self, cluster_state: ClusterState, hashes: bytes) -> None:
        self.blocks: dict[PodState, int] = {}  # Deepest first, as are the lists.
        self.gpu_blocks: dict[PodState, int] = {}  # The rest of `blocks` are in host memory.
        self.by_region: dict[RegionState, list[PodState]] = {}
        found = cluster_state.prefix_index.holders(hashes) if hashes else {}
        for number, blocks in sorted(found.items(), key=itemgetter(1), reverse=True):
            pod = cluster_state.by_number.get(number)
            if not (pod and pod.up) or pod.load.ejected:
                continue
            if number == pod.number:
                self.gpu_blocks[pod] = blocks
            if pod not in self.blocks:
                self.blocks[pod] = blocks
                self.by_region.setdefault(pod.region, []).append(pod)
        self.max_blocks = next(iter(self.blocks.values()), 0)

    def deepest_blocks(self, region: RegionState) -> int:
        return self.blocks[self.by_region[region][0]] if region in self.by_region else 0

    def best_from(self, local: RegionState) -> list[PodState]:
        """The deepest holders.

        One in another region counts only if it has clearly more than any in the local region.
        """
        min_blocks = self.deepest_blocks(local) + WORTH_FETCHING_BLOCKS
        worth_it = [pod for pod, blocks in self.blocks.items() if pod.region is local or blocks >= min_blocks]
        return worth_it[:_MAX_HOLDERS]


def cached_tokens_of(cluster_state: ClusterState, request: Request) -> int:
    """The most of its prompt that any pod is believed to hold. It is never all."""
    hashes = request.hashes[: reusable_blocks(len(request.tokens) // TOKEN_BYTES) * HASH_BYTES]
    return OverlapScores(cluster_state, hashes).max_blocks * BLOCK_TOKENS
