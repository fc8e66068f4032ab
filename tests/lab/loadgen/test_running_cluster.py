import pytest

from lanternfall.config.errors import InputError
from lanternfall_lab.loadgen.target import running_cluster
from lanternfall_lab.options import Options


@pytest.mark.parametrize(
    ("name", "value"), [("fleet", "small-kv"), ("scale", 0.5), ("policy", "dynamo"), ("sizer", "dpp")]
)
def test_an_option_that_a_running_cluster_would_ignore_is_refused_by_name(tmp_path, name, value):
    options = Options(**{name: value})
    with (
        pytest.raises(InputError, match=f"--{name} cannot"),
        running_cluster(options, tmp_path / "cluster.json"),
    ):
        pass
