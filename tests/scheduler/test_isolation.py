"""A scheduler that its clients can reach, and that can reach no pod."""

from tests.scheduler.rig import Rig


def test_a_scheduler_that_is_cut_off_from_the_other_nodes_lets_its_streams_go():
    rig = Rig(schedulers=2)
    client = rig.ask(100, 200, ignore_eos=True, deadline_s=30)
    rig.run_for(1)
    name = client.connection[0].host.me.name
    rig.tamper = lambda sender, to, message: None if name in (sender, to) else message
    rig.finish()
    assert client.outcome == "length" and client.ended_s - client.sent_s < 10


def test_streams_stay_while_no_scheduler_has_a_pod():
    rig = Rig(schedulers=2)
    client = rig.ask(100, 200, ignore_eos=True, deadline_s=30)
    rig.run_for(1)
    rig.tamper = lambda sender, to, message: None if "-pod-" in sender + to else message
    rig.run_for(8)
    assert not any(scheduler.has_pods() for scheduler in rig.schedulers())
    rig.tamper = lambda sender, to, message: message
    rig.finish()
    assert (client.outcome, rig.clients.seen["resumes"]) == ("length", 0)
