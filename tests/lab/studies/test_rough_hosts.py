"""The simulator with what borrowed machines add to it."""

from lanternfall.pod import frames
from lanternfall_lab.options import Options
from lanternfall_lab.studies.rough_hosts import simulation_of


def test_rough_hosts_make_streams_fall_behind_unless_early_frames_allow_for_them(monkeypatch):
    def run():
        result = simulation_of(24, Options(workload="peak", load=0.6, warmup_s=5, seconds=25, seed=1)).run()
        assert result.kept_promises and result.gap_p99_ms > 210
        return result.not_good.get("fell_behind", 0)

    as_shipped = run()
    monkeypatch.setattr(frames.EarlyFrames, "add", lambda *_: None)
    assert 2 * as_shipped < run()
