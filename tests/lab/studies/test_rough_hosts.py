"""The simulator with what borrowed machines add to it."""

from lanternfall_lab.options import Options
from lanternfall_lab.studies import rough_hosts


def test_rough_hosts_lengthen_gaps_but_break_no_promise(monkeypatch):
    options = Options(workload="peak", load=0.6, warmup_s=5, seconds=25, seed=1)
    rough = rough_hosts.simulation_of(24, options).run()
    assert rough.kept_promises
    monkeypatch.setattr(rough_hosts, "roughen", lambda *_: None)
    assert rough.gap_p99_ms > rough_hosts.simulation_of(24, options).run().gap_p99_ms + 10
