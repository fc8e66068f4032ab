"""Chooses prefix source, prefill pod, decode pod and transport together.

Among plans that may be on time it takes the least

    lane seconds x their congestion price  +  egress  +  rent on duplicated memory  +  delay x its price

Candidates are few whatever the fleet's size: the prefix's holders, two lightly loaded pods at home, and two in
one cheaper region. Only when none of those will do does it look at every region, and at moving cache between
them; it does that sooner where links are so cheap that cache beats recomputing.
"""

from bisect import bisect
from itertools import accumulate
from operator import attrgetter, itemgetter
from random import Random

from lanternfall.model.blocks import BLOCK_TOKENS, HASH_BYTES, TOKEN_BYTES
from lanternfall.model.cost import STEP_TARGET_S
from lanternfall.model.messages.serving import Leg, Urgency
from lanternfall.model.request import Alternative
from lanternfall.scheduler.options import FIRST_STEP_S, NO_CROSSING, Option, PrefillOption, crossing
from lanternfall.scheduler.plan import Need, Plan, Planner
from lanternfall.scheduler.triage import Triage
from lanternfall.scheduler.view import FleetView, PodView, RegionView

# In lane seconds, so that they follow the fleet's own prices.
_DELAY_PRICE = 0.15  # For each second that the first token takes.
# As shares of the time to recompute a token. A second copy pushes out cache that would have been hit.
_REPLICA_RENT = 0.5  # Kept for a cache lifetime.
_TRANSIT_RENT = 0.15  # Held while one reply is decoded.

_USUAL_DECODE_LANE_S = 0.1
_MOST_HOLDERS = 3
_COMMON_HOLDERS = 3  # A prefix on this many pods of a region is taken to be on all of them.
_WORTH_FETCHING_BLOCKS = 2
_QUEUE_JUMPED = 0.7  # Pods order by slack, so a request in a hurry passes about this share of a queue.
_MOST_FILL = {Urgency.RECOVERY: 1e9, Urgency.MOVE: 1.0, Urgency.NEW: 0.97, Urgency.THRIFTY: 1e9}
_MOST_RELAYED_TOKENS = 100_000 // TOKEN_BYTES  # A pod's fixed share of a link carries no longer a prompt.


class Holdings:
    """Who is believed to hold how much of one context."""

    def __init__(self, view: FleetView, need: Need) -> None:
        self.blocks: dict[PodView, int] = {}  # Deepest first.
        self.by_region: dict[RegionView, list[PodView]] = {}
        found = view.directory.holders(need.hashes) if need.hashes else {}
        for number, blocks in sorted(found.items(), key=itemgetter(1), reverse=True):
            pod = view.by_number.get(number)
            if pod and pod.up:
                self.blocks[pod] = blocks
                self.by_region.setdefault(pod.region, []).append(pod)

    def deepest_blocks(self, region: RegionView) -> int:
        return self.blocks[self.by_region[region][0]] if region in self.by_region else 0

    def best_from(self, home: RegionView) -> list[PodView]:
        """The deepest holders. One abroad counts only if it has clearly more than any at home."""
        least_blocks = self.deepest_blocks(home) + _WORTH_FETCHING_BLOCKS
        return [pod for pod, n in self.blocks.items() if pod.region is home or n >= least_blocks][
            :_MOST_HOLDERS
        ]

    def common_blocks(self, region: RegionView) -> int:
        holders = self.by_region.get(region, ())
        return self.blocks[holders[_COMMON_HOLDERS - 1]] if len(holders) >= _COMMON_HOLDERS else 0


class JointPlanner(Planner):
    def __init__(self, view: FleetView, rng: Random) -> None:
        super().__init__(view, rng)
        profile = view.fleet.default_profile
        self._triage = Triage(profile)
        self._lane_usd_per_s = profile.spot_usd_per_hour / 3600 / profile.lanes
        self._block_usd = profile.work_s(BLOCK_TOKENS, 0) * self._lane_usd_per_s  # To recompute one.
        block_gb = profile.kv_bytes_per_token * BLOCK_TOKENS / 1e9
        self._links_are_cheap = any(
            k.egress_usd_per_gb * block_gb < 3 * self._block_usd for k in view.fleet.links
        )

    def plan(self, need: Need) -> Plan | None:
        held = Holdings(self.view, need)
        pods = [*held.best_from(self.view.home), *self._some(self.view.home.light_pods)]
        if abroad := self._cheaper_region(need, held):
            pods += [*held.by_region.get(abroad, ())[:1], *self._some(abroad.light_pods)]
        options = self._options(need, held, pods, across=self._links_are_cheap)
        if not options:
            for region in self.view.regions.values():
                pods += self._some(
                    [pod for pod in region.light_pods if pod.name not in need.avoid] or region.pods
                )
            options = self._options(need, held, pods, across=True)
        if not options:
            return None
        options.sort(key=attrgetter("cost_usd"))
        best = options[0].prefill
        if need.is_first and self._triage.turns_away(need.context_tokens, best.work_s, self.view.occupancy):
            need.turned_away = True
            return None
        return self._adopt(need, options)

    def _some(self, pods: list[PodView]) -> list[PodView]:
        """Two at random, so that replicas with the same view do not all pick the same."""
        if len(pods) <= 2:
            return pods
        random = self.rng.random
        return [pods[int(random() * len(pods))], pods[int(random() * len(pods))]]

    def _cheaper_region(self, need: Need, held: Holdings) -> RegionView | None:
        """One where this request's saving would repay the round trip. So large, cold requests leave first."""
        home = self.view.home
        cached_blocks = held.deepest_blocks(home)
        cold_tokens = need.context_tokens - cached_blocks * BLOCK_TOKENS
        lane_s = self.view.fleet.default_profile.work_s(cold_tokens, 0) + _USUAL_DECODE_LANE_S
        delay_usd_per_s = _DELAY_PRICE * self._lane_usd_per_s * self.view.delay_factor
        regions, gains = [], []
        for region in self.view.regions.values():
            gain = (home.usd_per_lane_s - region.usd_per_lane_s) * lane_s - region.rtt_s * delay_usd_per_s
            if gain > 0 and region.pods and region.rtt_s < need.budget_s:
                regions.append(region)
                gains.append(gain * len(region.pods))
        if not regions:
            return None
        # Drawn by the first cold block, so that requests for one new document tend to meet.
        cold = need.hashes[cached_blocks * HASH_BYTES :][:HASH_BYTES]
        draw = int.from_bytes(cold, "little") / 2**64 if cold else self.rng.random()
        totals = list(accumulate(gains))
        return regions[min(bisect(totals, draw * totals[-1]), len(regions) - 1)]

    def _options(self, need: Need, held: Holdings, pods: list[PodView], *, across: bool) -> list[Option]:
        prefills = []
        for pod in dict.fromkeys(pods):
            if pod.usable and pod.name not in need.avoid:
                sources = held.by_region.get(pod.region, ())[:1] or (None,)
                if across and (deepest := next(iter(held.blocks), pod)).region is not pod.region:
                    sources = [*sources, deepest]
                prefills += [way for source in sources if (way := self._prefill(need, held, pod, source))]
        decoders: dict[RegionView, list[PodView]] = {}
        places = pods if across else [prefill.pod for prefill in prefills]
        for region in dict.fromkeys([pod.region for pod in places] + [self.view.home] * across):
            choices = [pod for pod in self._some(region.light_decoders) if self._decodes(need, pod)]
            choices = choices or [pod for pod in region.decoders if self._decodes(need, pod)][:1]
            decoders[region] = sorted(choices, key=attrgetter("decode_usd_per_s"))[:1]
        far = (
            [pod for choices in decoders.values() for pod in choices] + list(held.blocks)[:2]
            if across
            else []
        )
        options = []
        for prefill in prefills:
            pod = prefill.pod
            for decode in dict.fromkeys(
                [pod if pod.load.decodes else pod.partner, *decoders[pod.region], *far]
            ):
                if (
                    decode
                    and self._decodes(need, decode)
                    and (option := self._join(need, held, prefill, decode))
                ):
                    options.append(option)
        return options

    def _decodes(self, need: Need, pod: PodView) -> bool:
        load = pod.load
        has_room = pod.decode_fill < _MOST_FILL[need.urgency]
        return has_room and load.decodes and load.open and pod.up and pod.name not in need.avoid

    def _prefill(
        self, need: Need, held: Holdings, pod: PodView, source: PodView | None
    ) -> PrefillOption | None:
        cached_blocks = own_blocks = held.blocks.get(pod, 0)
        fetch, usd = NO_CROSSING, 0.0
        if source and held.blocks[source] - own_blocks >= _WORTH_FETCHING_BLOCKS and _can_move(source, pod):
            cached_blocks = held.blocks[source]
            fetched_blocks = max(cached_blocks - max(own_blocks, held.common_blocks(pod.region)), 0)
            usd = fetched_blocks * self._block_usd * _REPLICA_RENT
            if source.region is not pod.region:
                far_fetch = crossing(self.view, source, pod, fetched_blocks * BLOCK_TOKENS, need.budget_s)
                if far_fetch is None:
                    return None
                fetch = far_fetch
        elif source and source.region is not pod.region:
            return None
        else:
            source = None
        cached_tokens = cached_blocks * BLOCK_TOKENS
        work_s = pod.profile.prefill_s(need.context_tokens - cached_tokens, cached_tokens)
        running_s = fetch.seconds + work_s * pod.prefill_stretch
        soonest_s = running_s + pod.wait_s * (1 - _QUEUE_JUMPED)
        if soonest_s > need.budget_s or (need.urgency is Urgency.THRIFTY and pod.wait_s > 0.1):
            return None
        usd += fetch.usd + work_s * pod.load.pace * pod.prefill_usd_per_s
        return PrefillOption(
            pod, source, own_blocks, cached_blocks, work_s, fetch, soonest_s, running_s + pod.wait_s, usd
        )

    def _join(self, need: Need, held: Holdings, prefill: PrefillOption, decode: PodView) -> Option | None:
        pod, profile, length = prefill.pod, decode.profile, need.context_tokens
        decode_blocks, handoff, usd = held.blocks.get(decode, 0), NO_CROSSING, prefill.usd
        if decode is not pod and not _hands_off(pod, decode):
            is_far = pod.region is not decode.region
            moved_tokens = length - decode_blocks * BLOCK_TOKENS
            if not _can_move(pod, decode) or (
                is_far and length - prefill.cached_blocks * BLOCK_TOKENS > _MOST_RELAYED_TOKENS
            ):
                return None
            if is_far or moved_tokens > 16_000:  # Less crosses a fabric too quickly to matter.
                priced = crossing(self.view, pod, decode, moved_tokens, need.budget_s, prefill.work_s)
                if priced is None:
                    return None
                handoff = priced
            shared_blocks = prefill.cached_blocks / 2 if decode is pod.partner else 0
            usd += (
                handoff.usd + (moved_tokens / BLOCK_TOKENS - shared_blocks) * self._block_usd * _TRANSIT_RENT
            )
        after_s = handoff.seconds + FIRST_STEP_S + decode.region.rtt_s
        if prefill.soonest_s + after_s > need.budget_s:
            return None
        pace = decode.load.pace
        lane_s = profile.decode_load_s(1, length) / profile.decode_room_s(pace) * STEP_TARGET_S
        usd += lane_s * need.expected_output_tokens * decode.decode_usd_per_s
        predicted_s = prefill.likely_s + after_s
        usd += predicted_s * _DELAY_PRICE * self._lane_usd_per_s * self.view.delay_factor
        return Option(usd, predicted_s, prefill, decode, decode_blocks, handoff)

    def _adopt(self, need: Need, options: list[Option]) -> Plan:
        best, length = options[0], need.context_tokens
        prefill, decode, pod = best.prefill, best.decode, best.prefill.pod
        pod.add_prefill(prefill.work_s)
        decode.add_stream(length)
        route = [Leg(pod.name, True, prefill.own_blocks, best.handoff.layered, best.handoff.seconds)]
        if decode is not pod:
            route.insert(0, Leg(decode.name, False, best.decode_blocks))
        if source := prefill.source:
            gives_up = source.region is pod.region
            route.append(
                Leg(source.name, False, prefill.cached_blocks, False, prefill.fetch.seconds, gives_up)
            )
        alternatives = tuple(
            Alternative(
                lost.prefill.pod.name,
                lost.decode.name,
                lost.transport(length),
                lost.predicted_s,
                lost.cost_usd,
            )
            for lost in options[1:3]
        )
        keeper = pod if pod.region is decode.region else decode
        reason = _reason(options, self.view.home)
        return Plan(
            tuple(route),
            prefill.cached_blocks,
            keeper.name,
            best.predicted_s,
            best.cost_usd,
            reason,
            alternatives,
        )


def _can_move(sender: PodView, receiver: PodView) -> bool:
    return sender.load.transfers and receiver.load.transfers


def _hands_off(sender: PodView, receiver: PodView) -> bool:
    """Real engines do it among themselves, whole, at a cost that the planner does not model."""
    return sender.load.hands_off and receiver.load.hands_off and sender.region is receiver.region


def _reason(options: list[Option], home: RegionView) -> str:
    """What set the winner apart from the next best."""
    if len(options) == 1:
        return "the only plan that could be on time"
    best, second = options[0], options[1]
    if best.prefill.cached_blocks > second.prefill.cached_blocks:
        edge = "more of the prompt is cached there"
    elif best.decode.region is not second.decode.region:
        edge = (
            "it stays in the client's region"
            if best.decode.region is home
            else "lanes are cheaper in that region"
        )
    elif best.prefill.own_blocks > second.prefill.own_blocks:
        edge = "its prefill pod already holds the prefix"
    elif best.prefill.pod is not second.prefill.pod:
        edge = "its prefill pod is less busy"
    elif best.prefill.pod is best.decode:
        edge = "no cache has to move"
    else:
        edge = "its decode pod has more room, or more of the prefix"
    return f"cheapest of {len(options)} plans: {edge}"
