import pytest

from lanternfall.config.errors import InputError
from lanternfall_lab.studies.peers.contest import Run, as_markdown, plan
from lanternfall_lab.studies.peers.probes import overheads
from lanternfall_lab.studies.peers.processes import program


def test_contenders_take_turns_and_dynamo_climbs_no_stairs():
    runs = plan(["stairs"], ["regular"], ["lanternfall", "dynamo", "smg"], runs=2)
    assert [(run.contender, run.seed) for run in runs] == [
        ("lanternfall", 0),
        ("smg", 0),
        ("lanternfall", 1),
        ("smg", 1),
    ]


def test_the_table_shows_every_run_unless_all_agree():
    runs = [
        Run("probe", "regular", "smg", seed, {"cpu_ms": cpu_ms, "survived_router": 0, "machine_load": 9})
        for seed, cpu_ms in enumerate((3.0, 9.0))
    ]
    assert "| regular | smg | 3.0 / 9.0 |  |  |  |  | 0% |" in as_markdown(runs)


def test_a_busy_trial_in_which_nothing_was_answered_shows_its_failures_and_no_times():
    figures = overheads([]) | {"probe_failures": 1000, "machine_load": 90}
    table = as_markdown([Run("busy", "regular", "lanternfall", 0, figures)])
    assert "| regular | lanternfall |  |  |  |  |  | 1000 |" in table


def test_a_missing_peer_says_how_to_install_it(tmp_path):
    with pytest.raises(InputError, match=r"make \.peers/routers"):
        program(tmp_path, "routers", "smg")
