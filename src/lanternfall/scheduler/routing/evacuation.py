"""Moves conversations out of a region that is about to be reclaimed, while their KV cache can still follow them.

A pod under notice hands its cache to its neighbours, which is no help if they are going too. Left alone, such a
region keeps its conversations to the end, and all are then computed again at once. So it is closed to new ones, and
each of its own leaves at one of its next turns. The planner chooses between fetching and recomputing, as usual.
Short contexts stay, since they are cheap to lose and have little time to travel. In the last minute, streams that
still run there migrate too. See journal/evacuating-a-region.md.
"""

from math import inf
from statistics import median_low

from lanternfall.protocol.residency import Residency
from lanternfall.protocol.serving import LONG_CONTEXT_TOKENS, is_warm
from lanternfall.protocol.sizing import NOTICE_DRAIN_S, NOTICE_MIGRATIONS_S
from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall.scheduler.routing.plan import RoutingRequest
from lanternfall.scheduler.routing.scoring import OverlapScores
from lanternfall.scheduler.state.pods import ClusterState, PodState, RegionState

# A turn leaves with odds of this over the time that is left. It is about two of an agent's turns.
_TURNS_S = 30.0
_DRAIN_EVERY_S = 4  # A pod moves a few streams each time that it is asked.


def _soon_s(leaving: PodState | None) -> float:
    return min((leaving and leaving.load.gone_in_s) or inf, NOTICE_DRAIN_S + _TURNS_S) + NOTICE_MIGRATIONS_S


class Evacuation:
    def __init__(self, cluster_state: ClusterState) -> None:
        self._cluster_state = cluster_state
        # For each region most of whose pods have a notice: the odds that a turn leaves it.
        self.odds: dict[RegionState, float] = {}
        self._last_gone_in_s: dict[RegionState, int] = {}  # For each region all of whose pods have one.
        self._draining: list[
            PodState
        ] = []  # The pods with a notice in those regions whose last minute has come.
        self._seconds = 0

    def review(self) -> None:
        """Called each second."""
        self.odds, self._last_gone_in_s, self._draining = {}, {}, []
        for region in self._cluster_state.regions.values():
            if not any(pod.load.gone_in_s for pod in region.pods):
                continue
            # The region's own list has only the working set, and another cell may be staying.
            pods = [pod for pod in self._cluster_state.pods.values() if pod.region is region and pod.usable]
            notices_s = [pod.load.gone_in_s for pod in pods if pod.load.gone_in_s]
            if 2 * len(notices_s) > len(pods):
                left_s = max(median_low(notices_s) - NOTICE_DRAIN_S, _TURNS_S)
                self.odds[region] = _TURNS_S / left_s * len(notices_s) / len(pods)
                if left_s <= _TURNS_S:
                    self._draining += [pod for pod in pods if pod.load.gone_in_s]
                if len(notices_s) == len(pods):
                    self._last_gone_in_s[region] = max(notices_s)

    def closed_to_streams_of(self, pod: PodState | None) -> list[RegionState]:
        """The regions whose pods will all be gone within about a minute, and hardly later than that one."""
        return [region for region, gone_in_s in self._last_gone_in_s.items() if gone_in_s <= _soon_s(pod)]

    def pods_closed_to_streams_of(self, pod: PodState | None) -> set[str]:
        """The same for single pods, where a few of their neighbours are staying."""
        return {each.name for each in self._draining if 0 < each.load.gone_in_s <= _soon_s(pod)}

    def pods_to_drain(self) -> list[PodState]:
        """Called each second. Long replies have no next turn in time, and must not all move at the last moment."""
        self._seconds += 1
        return [] if self._seconds % _DRAIN_EVERY_S else [pod for pod in self._draining if pod.load.streams]

    def regions_to_leave(self, routing: RoutingRequest, residency: Residency | None) -> list[RegionState]:
        """Those that a long context should avoid, if it may use a region that is staying."""
        if routing.context_tokens <= LONG_CONTEXT_TOKENS or not any(
            region.decoders and region not in self.odds and (not residency or residency.allows(name))
            for name, region in self._cluster_state.regions.items()
        ):
            return []
        overlap = OverlapScores(self._cluster_state, routing.hashes)
        draw = int.from_bytes(routing.hashes[-2:]) / 2**16  # So every offer of one turn draws the same.

        def keeps_it(region: RegionState) -> bool:
            blocks = overlap.deepest_blocks(region)
            is_home = blocks == overlap.max_blocks and is_warm(routing.context_tokens, blocks * BLOCK_TOKENS)
            return is_home and draw > self.odds[region]

        return [region for region in self.odds if not keeps_it(region)]
