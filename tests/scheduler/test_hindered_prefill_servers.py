"""A server that is too slow or cut off for any plan is also idle, and so looks like the best for every prefill."""

import pytest

from tests.scheduler.rig import Rig


@pytest.mark.parametrize(("servers", "slow"), [(2, [1]), (5, [1, 2])])
def test_slow_servers_do_not_keep_work_from_one_that_is_well(servers, slow):
    rig = Rig(decode=servers, engine="server", lanes=1, decode_d_ms=25.0)
    for number in slow:
        pod = rig.pod(f"r0-pod-{number}")
        pod.hardware.set_slowdown(1000)
        pod.prefills.slowdown, pod.prefills.measure_slowdown = 1000, lambda: None
    rig.run_for(1)
    client = rig.ask(500)
    rig.run_for(0.5)
    assert client.tokens


@pytest.mark.parametrize(("servers", "cut"), [(2, [1]), (5, [1, 2])])
def test_servers_that_are_cut_from_the_decode_pool_do_not_get_every_request_refused(servers, cut):
    rig = Rig(decode=servers, engine="server", lanes=1, decode_d_ms=25.0)
    for number in cut:
        rig.faults.cut("r0-pod-0", f"r0-pod-{number}", 1000)
    clients = []
    for _ in range(15):
        clients.append(rig.ask(500, 2))
        rig.run_for(2)
    assert [client.outcome for client in clients] == ["length"] * 15
