"""Real pods send KV cache over a falling link while gates, pods and the store fail and messages go astray."""

from dataclasses import replace
from random import Random

import msgspec
import pytest

from lanternfall.link.gate import Gate
from lanternfall_lab.emulation.events import Kill, Partition, Pause, SetLink, Wipe
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.sim.network import Mischief
from lanternfall_lab.sim.run import Simulation
from lanternfall_lab.workloads.herding import RECEIVER, SENDER, herding_fleet


def draw_fault(rng, at_s):
    for_s = rng.choice([0.15, 1, 4, 20])
    match rng.randrange(5):
        case 0:
            return SetLink(at_s=at_s, source=SENDER, target=RECEIVER, gbps=rng.choice([0, 0.4, 10, 40]))
        case 1:
            regions, one_way = (rng.choice([SENDER, RECEIVER]),), rng.random() < 0.5
            return Partition(at_s=at_s, regions=regions, for_s=for_s, one_way=one_way)
    role = rng.choice(["link", "link", "prefill", "decode", "store"])
    return rng.choice([Kill, Pause, Wipe])(at_s=at_s, role=role, fraction=rng.choice([0.3, 1]), for_s=for_s)


@pytest.mark.parametrize("seed", range(4))
def test_nothing_is_wrong_lost_over_the_share_or_left_behind(seed):
    rng, options = Random(seed), Options(workload="herding", seed=seed)
    scenario = prepare(options)
    events = [draw_fault(rng, at_s) for at_s in range(5, 80, 5)]
    events.append(SetLink(at_s=80, source=SENDER, target=RECEIVER, gbps=10))
    fleet = msgspec.structs.replace(scenario.fleet, regions=herding_fleet(schedulers=4).regions)
    simulation = Simulation(options, scenario=replace(scenario, fleet=fleet, events=events))
    cluster = simulation.cluster
    cluster.network.mischief = Mischief(rng, lost=0.002, late=0.005, repeated=0.005)
    result = simulation.run()
    assert (result.wrong, result.lost, result.limit_violations, result.errors) == (0, 0, 0, 0)

    cluster.network.mischief = None
    cluster.clock.run_until(cluster.clock.now_s + 60)
    assert not any(pod.jobs_now for _, pod in simulation.world.pods())
    states = [s for host in cluster.hosts.values() if isinstance(host.node, Gate) for s in host.node.states()]
    assert [(round(s.capacity_bytes_per_s / 125e6), s.backlog_s < 0.1) for s in states] == [(10, True)] * 2
