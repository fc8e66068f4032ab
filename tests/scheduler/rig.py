"""A small simulated cluster for stories about the cores. Its clients check every token."""

from itertools import pairwise, permutations, zip_longest
from random import Random

from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Link, Region
from lanternfall.config.loader import with_models
from lanternfall.config.tenants import Tenant
from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall.runtime.cores import Cores
from lanternfall_lab.fuzz.leftovers import leftovers
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.fuzz.traffic import Ask, words


def text(tokens, seed=0):
    return words(Random(seed), tokens)


def memory_of(blocks):
    return blocks * BLOCK_TOKENS * Profile().kv_bytes_per_token


class Rig(Stage):
    def __init__(
        self,
        *,
        decode=2,
        prefill=0,
        schedulers=1,
        regions=1,
        rtt_ms=40,
        cores=None,
        seed=0,
        cell_pods=144,
        models=(),  # A count, or the models themselves.
        gbps=10,
        geos=(),  # One for each region.
        **profile,
    ):
        names = [f"r{n}" for n in range(regions)]
        pods = {"prefill_pods": prefill, "decode_pods": decode, "schedulers": schedulers}
        fleet = Fleet(
            name="rig",
            regions=tuple(
                Region(name=name, cloud="any", geo=geo, **pods) for name, geo in zip_longest(names, geos)
            ),
            links=tuple(
                Link(source=a, target=b, reserved_gbps=gbps, rtt_ms=rtt_ms) for a, b in permutations(names, 2)
            ),
            profiles={"default": Profile(**profile)},
            tenants=(Tenant(name="large"), Tenant(name="small")),
            controllers=0,
            cell_pods=cell_pods,
        )
        self.tamper = lambda sender, to, message: message  # May change a message, or lose it by giving None.
        fleet = with_models(fleet, models) if isinstance(models, int) else replace(fleet, models=models)
        super().__init__(fleet, cores or Cores(), seed)
        self.run_for(2.5)

    def send(self, sender, to, message):
        if (message := self.tamper(sender.me.name, to, message)) is not None:
            super().send(sender, to, message)

    def lose_next(self, kind):
        def tamper(sender, to, message):
            if not isinstance(message, kind):
                return message
            self.tamper = lambda sender, to, message: message
            return None

        self.tamper = tamper

    def ask(self, prompt, max_tokens=20, *, region="r0", tenant="large", **more):
        prompt = text(prompt, self.clients.seen["requests"] + 1000) if isinstance(prompt, int) else prompt
        return self.clients.send(Ask(0.0, region, tenant, prompt, max_tokens, **more))

    def finish(self):
        while self.clients.open:
            self.run_for(0.1)
        assert self.clients.breaches == []
        assert self.world.limit_violations == 0

    def held(self):
        hosts = [host for host in self.cluster.hosts.values() if host.alive]
        return {host.me.name: held for host in hosts if (held := leftovers(host.node))}


def pod_of(client):
    return client.placements[-1].decode_pod


def stall_s(client):
    return max(later - earlier for earlier, later in pairwise(client.deliveries_s))
