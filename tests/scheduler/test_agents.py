"""Agents' long conversations, on servers that are bound by memory. Each story goes otherwise without its rule."""

import pytest

from lanternfall.protocol.control import Load
from lanternfall.protocol.serving import DeclineReason
from lanternfall.scheduler.state.decode_pool import CurrentRole, Split
from lanternfall_lab.policies import cores_for
from tests.scheduler.rig import Rig, memory_of, pod_of, text
from tests.scheduler.test_conversations import declining, evict
from tests.scheduler.test_servers import HOST_LINK, SERVER, longer

PROMPT = text(20_000)
SIZES = {"memory_bytes": memory_of(1200), "host_memory_bytes": memory_of(4000)}


def region_of(rig):
    host = next(host for host in rig.cluster.hosts.values() if host.me.role == "scheduler")
    return host.node.pool.cluster_state.local


def busy_rig(policy="lanternfall", streams=12):
    """Long replies on long contexts fill the memory of about two servers."""
    rig = Rig(decode=8, cores=cores_for(policy), **SERVER | HOST_LINK | SIZES)
    for _ in range(streams):
        rig.ask(20_000, 3000, ignore_eos=True)
        rig.run_for(1)
    rig.run_for(30)
    assert region_of(rig).split.is_bound_by_memory
    return rig


def turn(rig, prompt, reply_tokens=2):
    client = rig.ask(prompt, reply_tokens, ignore_eos=True)
    rig.run_for(6)
    return client


def push_out_of_gpu_memory(rig):
    for _, pod in rig.world.pods():
        pod.hardware.memory.cache.evict(10**6, pod.io.now_s())
    rig.run_for(1)


def pool_servers_with_host_blocks(rig):
    pool = region_of(rig).decode_pool
    return [pod.name for pod in pool if rig.pod(pod.name).hardware.memory.cache.host_blocks]


def test_only_its_home_keeps_a_conversation_and_later_turns_return_there():
    rig = busy_rig()
    for _, pod in rig.world.pods():
        pod.hardware.evict(1.0)
    first = turn(rig, PROMPT)
    home = pod_of(first)
    declining(rig, DeclineReason.MEMORY, lambda to, _: to == home, for_s=3)
    away = turn(rig, prompt := longer(PROMPT, 500))
    assert pod_of(away) != home
    push_out_of_gpu_memory(rig)
    assert pool_servers_with_host_blocks(rig) == [home]
    evict(rig, away.placements[0].prefill_pod)
    rig.run_for(1)
    back = turn(rig, longer(prompt, 500))
    assert pod_of(back) == home
    assert back.placements[0].cached_tokens > 19_000
    rig.finish()
    rig.run_for(3)
    assert rig.held() == {}


@pytest.mark.parametrize(("policy", "is_in_place"), [("lanternfall", True), ("no-lending", False)])
def test_a_home_prefills_a_turn_itself_and_is_not_taken_for_slow(policy, is_in_place):
    rig = busy_rig(policy)
    first = turn(rig, PROMPT)
    evict(rig, first.placements[0].prefill_pod)
    rig.run_for(1)
    second = rig.ask(longer(PROMPT, 10_000), 2)
    for _ in range(40):
        rig.run_for(0.1)
        assert len(region_of(rig).pods) == 8
    assert (second.placements[0].prefill_pod == pod_of(first)) == is_in_place
    rig.finish()


def test_a_turn_queues_at_its_home_behind_another_rather_than_fetch_its_context():
    rig = busy_rig()
    first = turn(rig, PROMPT)
    evict(rig, first.placements[0].prefill_pod)
    rig.run_for(1)
    turns = [rig.ask(longer(PROMPT, 1500), 2) for _ in range(2)]
    rig.run_for(6)
    assert [each.placements[0].prefill_pod for each in turns] == [pod_of(first)] * 2


@pytest.mark.parametrize(("policy", "is_served"), [("lanternfall", True), ("few-tries", False)])
def test_a_request_goes_on_asking_while_it_could_still_be_on_time(policy, is_served):
    rig = busy_rig(policy)
    declining(rig, DeclineReason.MEMORY, lambda *_: True, for_s=4)
    client = rig.ask(60_000, 2)
    rig.run_for(20)
    assert bool(client.deliveries_s) == is_served


@pytest.mark.parametrize(("policy", "overtakes"), [("lanternfall", True), ("no-warm-first", False)])
def test_a_warm_turn_overtakes_a_cold_prompt_that_is_due_sooner_but_can_wait(policy, overtakes):
    rig = Rig(prefill=1, decode=1, cores=cores_for(policy), **SERVER | {"memory_bytes": memory_of(8000)})
    rig.ask(context := text(60_000), 2)
    rig.finish()
    declining(rig, DeclineReason.PREFILL, lambda _, offer: offer.reply and offer.route[0].computes, for_s=60)
    asked_s = rig.clock.now_s
    cold = rig.ask(30_000, 2)
    rig.run_for(0.3)
    warm = rig.ask(longer(context, 2500), 2)
    rig.finish()
    assert (warm.deliveries_s[0] < cold.deliveries_s[0]) == overtakes
    assert cold.deliveries_s[0] - asked_s < rig.cluster.config.fleet.ttft_s("large", 30_000)


def test_a_server_whose_memory_is_full_reports_itself_busy_although_its_steps_are_quick():
    rig = Rig(decode=1, **SERVER | {"memory_bytes": memory_of(180)})
    client = turn(rig, PROMPT, 1000)
    before = rig.pod(pod_of(client)).usage()
    rig.run_for(10)
    assert rig.pod(pod_of(client)).reporter.load().decode_fill < 0.05
    assert rig.pod(pod_of(client)).usage().decode_lane_s - before.decode_lane_s > 9
    assert region_of(rig).idle < 0.1


class Reports:
    """A region of 20 servers, whose streams are spread evenly over its decode pool."""

    def __init__(self):
        self.split = Split()
        self.now_s = 0.0
        self.roles = [CurrentRole.DECODE] * 10

    @property
    def size(self):
        return self.roles.count(CurrentRole.DECODE)

    def run(self, seconds, *, memory, prefill, time=None, waiting=0.0):
        """The needs are in servers. Returns every size that the pool had."""
        sizes = set()
        for _ in range(10 * seconds):
            self.now_s += 0.1
            each = min(memory / self.size, 1.0)
            fills = (time or 0.6 * memory) / self.size, min(each + waiting, 1.0) * 0.95
            loads = [
                Load(f"pod-{n}", 1, True, True, 0, 0, 0.0, 0.0, *fills, 1.0, 0, 0, 9, 0, streams_memory=each)
                if n < self.size
                else Load(f"pod-{n}", 1, True, True, 1, 0, 0.0, 0.0, 0.0, 0.0, 1.0, 0, 0, 0, 0)
                for n in range(20)
            ]
            idle = max(1 - prefill / max(20 - self.size, 1), 0.0)
            self.roles = list(self.split.roles(loads, 20, idle, self.now_s).values())
            sizes.add(self.size)
        return sizes


def test_a_pool_that_is_bound_by_memory_is_roomy_and_shrinks_only_after_a_lasting_fall():
    reports = Reports()
    reports.run(200, memory=9, prefill=5)
    assert 12 <= (size := reports.size) <= 14
    assert reports.run(3, memory=5, prefill=5) == {size}
    reports.run(200, memory=5, prefill=3)
    assert reports.size <= 8


def test_such_a_pool_leaves_prefill_its_share_of_the_servers_only_if_that_needs_them():
    reports = Reports()
    reports.run(200, memory=19, prefill=6)
    assert reports.roles.count(CurrentRole.PREFILL) == 3
    reports.run(200, memory=19, prefill=0.3)
    assert reports.size == 19


def test_prompts_that_wait_for_prefill_do_not_make_the_pool_take_more_of_its_servers():
    reports = Reports()
    reports.run(200, memory=8, prefill=6)
    size = reports.size
    assert max(reports.run(200, memory=8, prefill=9, waiting=0.2)) <= max(size, 12)


def test_a_pool_that_is_bound_by_time_follows_its_streams_at_once():
    reports = Reports()
    reports.run(100, memory=4, time=6, prefill=13)
    reports.run(1, memory=2, time=3, prefill=16)
    assert reports.size == 4
    assert not reports.split.is_bound_by_memory
