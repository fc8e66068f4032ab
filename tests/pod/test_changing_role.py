"""A controller repeats its order to change role until it hears that the pod has."""

import pytest

from lanternfall.protocol.sizing import Drain
from tests.scheduler.rig import Rig, pod_of

TURN = Drain(term=1, within_s=30, then_role="decode")


@pytest.mark.parametrize("is_repeated_first", [False, True])
def test_a_repeated_order_that_meets_the_change_leaves_the_pod_open(is_repeated_first):
    rig = Rig(decode=1, prefill=1)
    pod = next(pod for _, pod in rig.world.pods() if pod.role == "prefill")
    change_role = pod._change_role

    def meet():
        steps = [change_role, lambda: pod.on_message("controller-0", TURN)]
        for step in reversed(steps) if is_repeated_first else steps:
            step()

    pod._change_role = meet
    pod.on_message("controller-0", TURN)
    rig.run_for(rig.cluster.config.fleet.role_change_s + 3)
    (other,) = (host.me.name for host, each in rig.world.pods() if each is not pod)
    rig.cluster.kill(other)
    client = rig.ask(100)
    rig.finish()
    assert client.outcome == "length" and pod_of(client) == pod.io.me.name


@pytest.mark.parametrize("is_also_retired", [False, True])
def test_a_pod_whose_change_of_model_is_called_off_opens_again_unless_it_is_leaving(is_also_retired):
    ((_, pod),) = Rig(decode=1).world.pods()
    for model in ["new", *[""] * is_also_retired, pod.model.name]:
        pod.on_message("controller-0", Drain(term=1, within_s=30, then_model=model))
    assert pod.open != is_also_retired
