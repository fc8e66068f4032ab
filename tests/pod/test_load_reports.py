"""What a pod tells schedulers of its load."""

from itertools import count

from lanternfall.pod.agent import Pod
from tests.scheduler.rig import Rig


def test_an_idle_server_reports_no_wait_although_a_real_clock_moves_between_readings(monkeypatch):
    """Schedulers take any wait to mean that a server is busy, and the simulator's own clock stands still."""
    rig = Rig(decode=1, engine="server", lanes=1)
    (host,) = [host for host in rig.cluster.hosts.values() if isinstance(host.node, Pod)]
    start_s, readings = host.now_s(), count()
    monkeypatch.setattr(host, "now_s", lambda: start_s + 1e-5 * next(readings))
    assert host.node.reporter.load().next_lane_s == 0
