"""The agent of an engine that the fleet file lists."""

from contextlib import closing

import pytest

from tests.cluster.bare import BareCluster
from tests.cluster.test_without_the_lab import FLEET

pytestmark = pytest.mark.live


def test_it_is_told_to_leave_out_the_engine_that_an_added_pod_must_name(tmp_path):
    with closing(BareCluster(tmp_path)) as bare:
        url = f"http://127.0.0.1:{bare.ports.take()}"
        (tmp_path / "fleet.toml").write_text(FLEET.format(engine=url))
        bare.run("publish", f"--fleet={tmp_path / 'fleet.toml'}")
        agent = "node", "decode", "--region=here", f"--state={tmp_path}"
        assert "leave out --engine" in bare.run(*agent, "--name=here-pod-0", f"--engine={url}", status=2)
        assert "must have it" in bare.run(*agent, "--name=added", status=2)
