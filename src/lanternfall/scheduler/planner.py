"""Chooses prefix source, prefill pod, decode pod and transport together: the cheapest by `Pricing`.

Candidates are few whatever the fleet's size: the prefix's holders, two lightly loaded pods at home, and two in
one cheaper region. Only when none of those will do does it look at every region, and at moving cache between
them; it does that sooner where links are so cheap that cache beats recomputing. A long context that a server holds
is not computed again for want of room while the request can still wait.
"""

from bisect import bisect
from itertools import accumulate, chain, islice
from operator import attrgetter
from random import Random

from lanternfall.protocol.messages import Urgency
from lanternfall.protocol.request_blocks import BLOCK_TOKENS, HASH_BYTES
from lanternfall.scheduler.cluster_state import FleetView, PodView, RegionView
from lanternfall.scheduler.cluster_state_split import Duty
from lanternfall.scheduler.planner_verdict import plan_from
from lanternfall.scheduler.scoring import Pricing
from lanternfall.scheduler.scoring_holdings import Holdings
from lanternfall.scheduler.scoring_options import Option, PrefillOption
from lanternfall.scheduler.scoring_recovery import Recovery
from lanternfall.scheduler.stream_plan import LONG_CONTEXT_TOKENS, Need, Plan, Planner

_USUAL_DECODE_LANE_S = 0.1
_ALTERNATE_CACHED_SHARE = 0.2
_POOL_SERVERS_A_NEWCOMER = (
    40  # A large pool grows by several servers at once, or the newcomer's fabric is swamped.
)


class JointPlanner(Planner):
    pricing_kind = Pricing

    def __init__(self, view: FleetView, rng: Random) -> None:
        super().__init__(view, rng)
        self.pricing = self.pricing_kind(view)
        self._recovery = Recovery(rng)

    def plan(self, need: Need) -> Plan | None:
        view, held = self.view, Holdings(self.view, need.hashes)
        pods = [*held.best_from(view.home), *self._some(view.home.light_pods)]
        if abroad := self._cheaper_region(need, held):
            pods += [*held.by_region.get(abroad, ())[:1], *self._some(abroad.light_pods)]
        options = self._options(need, held, pods, across=self.pricing.links_are_cheap)
        if need.can_wait and (holder := _holder_to_wait_for(held, options)):
            near = holder.region.light_pods
            options += self._options(need, held, [*self._some(near), *self._some(near)], across=False)
            if _holder_to_wait_for(held, options):
                return None
        if not options:
            tried_in = {view.pods[name].region for name in need.avoid if name in view.pods}
            for region in view.regions.values():
                untried = region.light_pods
                if region in tried_in:  # Only then, since the list grows with the fleet.
                    untried = [pod for pod in untried if pod.name not in need.avoid]
                pods += self._some(untried or region.pods)
            options = self._options(need, held, pods, across=True)
        return self._choose(need, held, options)

    def plan_on(self, need: Need, pods: list[PodView]) -> Plan | None:
        """The best plan that prefills on one of those pods."""
        held = Holdings(self.view, need.hashes)
        return self._choose(need, held, self._options(need, held, pods, across=False))

    def _choose(self, need: Need, held: Holdings, options: list[Option]) -> Plan | None:
        if not options:
            return None
        if need.urgency is Urgency.RECOVERY:
            self._recovery.choose(need, held, options)
        else:
            options.sort(key=attrgetter("cost_usd"))
        prefill = options[0].prefill
        prefill.pod.add_prefill(prefill.work_s)
        options[0].decode.add_stream(need.context_tokens)
        decode_keeps = self._decode_keeps(need, options[0])
        plan = plan_from(options, need.context_tokens, self.view.home, decode_keeps=decode_keeps)
        if alternates := self._alternates(need, options[0]):
            plan.alternates, plan.first_block = alternates, 0
        return plan

    def _decode_keeps(self, need: Need, option: Option) -> bool:
        """Whether the conversation should rest in its decode server's host memory, which would otherwise be empty.

        The decode pool takes its share of the conversations that are not yet on their prefill server, so that all
        the region's host memory turns over at about the same rate.
        """
        decode, prefill, profile = option.decode, option.prefill, option.decode.profile
        if not (decode.is_server and profile.host_memory_bytes) or decode is prefill.pod:
            return False
        if 2 * prefill.own_blocks * BLOCK_TOKENS > need.context_tokens:
            return False
        pool_share = len(decode.region.decode_pool) / max(len(decode.region.pods), 1)
        return self.rng.random() < pool_share * min(profile.host_memory_bytes / profile.memory_bytes, 1.0)

    def _alternates(self, need: Need, option: Option) -> tuple[str, ...]:
        """Other servers of a far region that would do nearly as well, if little of the prompt is cached."""
        pod, region = option.prefill.pod, option.decode.region
        is_handed_on = pod.is_server and pod is not option.decode and pod.region is region
        if not is_handed_on or region is self.view.home or need.urgency is not Urgency.NEW:
            return ()
        cached_share = option.prefill.cached_blocks * BLOCK_TOKENS / need.context_tokens
        if cached_share > _ALTERNATE_CACHED_SHARE or not need.can_reach(region, 0):
            return ()
        others = dict.fromkeys([*self._some(region.light_pods), *self._some(region.light_pods)])
        able = [other.name for other in others if other.duty is Duty.PREFILL and other.usable]
        return tuple([name for name in able if name != pod.name and name not in need.avoid])

    def _some(self, pods: list[PodView]) -> list[PodView]:
        """Two at random, so that replicas with the same view do not all pick the same."""
        if len(pods) <= 2:
            return pods
        random = self.rng.random
        return [pods[int(random() * len(pods))], pods[int(random() * len(pods))]]

    def _cheaper_region(self, need: Need, held: Holdings) -> RegionView | None:
        """One where this request's saving would repay the round trip. So large, cold requests leave first."""
        home, delay_usd_per_s = self.view.home, self.pricing.delay_usd_per_s
        cached_blocks = held.deepest_blocks(home)
        cold_tokens = need.context_tokens - cached_blocks * BLOCK_TOKENS
        lane_s = self.view.fleet.default_profile.work_s(cold_tokens, 0) + _USUAL_DECODE_LANE_S
        regions, gains, toll_usd = [], [], self.pricing.toll_usd(need)
        for region in self.view.regions.values():
            gain = (home.usd_per_lane_s - region.usd_per_lane_s) * lane_s - region.rtt_s * delay_usd_per_s
            gain -= toll_usd
            is_worth_it = gain > 0 and region.pods and region.rtt_s < need.budget_s
            if is_worth_it and need.can_reach(region, held.deepest_blocks(region) * BLOCK_TOKENS):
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
        """Every way to prefill on one of those pods. With `across`, cache may cross between regions."""
        prefills = self._prefills(need, held, pods, across=across)
        regions = (
            [pod.region for pod in pods] + [self.view.home] if across else [p.pod.region for p in prefills]
        )
        decoder_in = {region: self._decoder(need, region) for region in dict.fromkeys(regions)}
        far = [*decoder_in.values(), *list(held.blocks)[:2]] if across else []
        # The server that decoded the last turn may still have it, and then little has to move.
        last = next((pod for pod in held.blocks if pod.duty is Duty.DECODE), None)
        options = []
        is_long = need.context_tokens > LONG_CONTEXT_TOKENS and need.urgency is not Urgency.RECOVERY
        for prefill in prefills:
            pod = prefill.pod
            own = pod if pod.duty.decodes or need.urgency is Urgency.RECOVERY else None
            again = last if last and last.region is pod.region else None
            # A server has no replicas, so the prefill pod's copy is all that would outlive the decode pod.
            must_leave = is_long and pod.is_server and pod.region.has_prefill_pool
            for decode in dict.fromkeys(
                [own if pod.load.decodes else pod.partner, decoder_in[pod.region], again, *far]
            ):
                if (
                    decode
                    and not (must_leave and decode is pod)
                    and _decodes(need, decode)
                    and (option := self.pricing.join(need, held, prefill, decode))
                ):
                    options.append(option)
        return options

    def _prefills(
        self, need: Need, held: Holdings, pods: list[PodView], *, across: bool
    ) -> list[PrefillOption]:
        ways, price = [], self.pricing.prefill
        far = next(iter(held.blocks), None) if across else None  # The deepest holder anywhere.
        for pod in dict.fromkeys(pods):
            if pod.usable and pod.name not in need.avoid:
                near = held.by_region.get(pod.region)
                ways.append(fetched := price(need, held, pod, near[0]) if near else None)
                # A server that would stand idle until the prefix came may do better to compute it.
                if not fetched or (pod.is_server and fetched.fetch.seconds > pod.wait_s):
                    ways.append(price(need, held, pod, None))
                if far and far.region is not pod.region:
                    ways.append(price(need, held, pod, far))
        return [way for way in ways if way]

    def _decoder(self, need: Need, region: RegionView) -> PodView | None:
        """The cheaper of two, or else another with room, or else one of the first in line.

        A large pool always has some servers that only just seem to have room, and have none by now. A long context
        would use up its offers on those, so each time that the pool declines, the next must have room for one more.
        """
        if need.urgency is Urgency.RECOVERY and (chosen := self._recovery.decoder(need, region)):
            return chosen
        known = self.view.pods
        declines = sum([name in known and known[name].duty is Duty.DECODE for name in need.avoid])

        def fits(pod: PodView) -> bool:
            return pod.has_room(need.context_tokens * (1 + declines)) and _decodes(need, pod)

        if pods := list(filter(fits, self._some(region.light_decoders))):
            return min(pods, key=attrgetter("decode_usd_per_s"))
        drawn = self.draw_from_pool(region)
        if pod := next(filter(fits, drawn), None):
            return pod
        line = region.decoders if need.urgency is Urgency.RECOVERY else region.next_decoders
        if first := list(islice(filter(fits, line), 1 + len(region.decode_pool) // _POOL_SERVERS_A_NEWCOMER)):
            return self.rng.choice(first) if len(first) > 1 else first[0]
        return next((pod for pod in chain(drawn, line) if _decodes(need, pod)), None)


def _holder_to_wait_for(held: Holdings, options: list[Option]) -> PodView | None:
    """The server with the most of the context, if every option would compute a long run of that again."""
    cached_blocks = max([option.prefill.cached_blocks for option in options], default=0)
    if (held.most_blocks - cached_blocks) * BLOCK_TOKENS < LONG_CONTEXT_TOKENS:
        return None
    holder = next(iter(held.blocks))
    return holder if holder.is_server else None


def _decodes(need: Need, pod: PodView) -> bool:
    """A recovery may go anywhere, and best-effort work is left to the pod's own, lower limits."""
    if not (pod.load.decodes and pod.usable) or pod.name in need.avoid:
        return False
    if need.urgency is Urgency.THRIFTY:
        return pod.duty.decodes
    return need.urgency is Urgency.RECOVERY or (
        pod.duty is not Duty.PREFILL and pod.has_room(need.context_tokens)
    )
