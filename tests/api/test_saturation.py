"""A scheduler that has more work than CPU time turns new requests away, and serves the streams that it has."""

import time
from types import SimpleNamespace

import pytest

from lanternfall.api import server
from lanternfall.api.http.request import HttpRequest
from lanternfall.api.liveness import LoopSaturation
from tests.api.rig import completion, eventually, expected

ON_TIME, LONG_TURN, PAUSE = (
    (0.05, 0.03),
    (0.3, 0.08),
    (2.0, 0.001),
)  # Seconds since the last sweep, and CPU seconds.
SWEEPS = {
    "one long turn after another": ([LONG_TURN] * 8, True),
    "one very long turn": ([(1.0, 1.0)], True),
    "a burst of requests": ([LONG_TURN] * 3, False),
    "long turns with time to spare between them": ([LONG_TURN, ON_TIME] * 20 + [LONG_TURN], False),
    "an idle scheduler that keeps being paused": ([PAUSE] * 20, False),
    "it has caught up": ([LONG_TURN] * 8 + [ON_TIME], False),
    "it falls behind again at once": ([LONG_TURN] * 8 + [ON_TIME] + [LONG_TURN] * 2, True),
    "a burst long afterwards": ([LONG_TURN] * 8 + [ON_TIME] * 200 + [LONG_TURN] * 3, False),
}


@pytest.mark.parametrize("sweep_s", [0.05, 0.5, 5.0])
def test_it_knows_how_much_of_a_core_the_loop_has_had(sweep_s):
    saturation = LoopSaturation(0.0, 0.0)
    for number in range(1, 200):
        saturation.sweep(number * sweep_s, number * sweep_s / 10)
    assert saturation.recent_use() == pytest.approx(0.1, rel=0.01)


@pytest.mark.parametrize(("sweeps", "is_saturated"), SWEEPS.values(), ids=SWEEPS)
def test_when_the_event_loop_counts_as_saturated(sweeps, is_saturated):
    now_s = cpu_s = 0.0
    saturation = LoopSaturation(now_s, cpu_s)
    for elapsed_s, used_s in sweeps:
        saturation.sweep(now_s := now_s + elapsed_s, cpu_s := cpu_s + used_s)
    assert saturation.is_saturated(cpu_s) == is_saturated


def test_a_flood_of_requests_is_noticed_before_its_turn_of_the_loop_ends():
    saturation = LoopSaturation(0.0, 0.0)
    assert not saturation.is_saturated(0.3) and saturation.is_saturated(1.0)


async def test_a_slow_round_of_keep_alives_is_not_repeated_for_each_request_that_waited(rig, monkeypatch):
    def sweep_slowly(now_s):
        sweeps.append(now_s)
        clock.skipped_s += 10

    api_server, sweeps = (await rig.start()).api_server, []
    clock = SimpleNamespace(skipped_s=1.0, monotonic=lambda: time.monotonic() + clock.skipped_s)
    with monkeypatch.context() as starved:
        starved.setattr(server, "time", clock)
        starved.setattr(api_server.streams, "sweep", sweep_slowly)
        for _ in range(100):
            assert api_server._is_wanted(SimpleNamespace(has_hung_up=lambda: False), HttpRequest(0.0))
    assert len(sweeps) == 1


async def test_a_saturated_scheduler_refuses_only_its_largest_tenants_new_requests(rig, monkeypatch):
    site, reply = await rig.start(stepping=True), expected([1, 2, 3], 20)
    del site.api_server._check_cpu_time  # The rig turns it off.
    running = await site.open(completion())
    site.core.emit(7)
    await running.until(lambda heard: heard.tokens)
    with monkeypatch.context() as every_sweep_is_late:
        every_sweep_is_late.setattr("lanternfall.api.liveness.LATE_SWEEP_S", 0.01)
        every_sweep_is_late.setattr("lanternfall.api.liveness._MIN_BUSY_CPU_S", -1)
        await eventually(lambda: site.api_server._saturation.is_saturated(time.thread_time()))
        refused = (await site.open(completion())).response
        assert refused.status_code == 429 and {"retry-after", "x-move-to"} <= refused.headers.keys()
        assert (await site.http.get(f"{site.url}/health")).status_code == 200
        site.core.stepping = False
        assert (await site.run(completion(), "bob")).tokens == reply
        assert (await site.run(completion(), last_event_id=running.marks[-1][0])).tokens == reply[7:]
        assert (await running.until()).tokens == reply
    await eventually(lambda: not site.api_server._saturation.is_saturated(time.thread_time()))
    assert (await site.run(completion())).tokens == reply
