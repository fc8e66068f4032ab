"""Tests against other people's programs. `make test-real` installs those and runs these; `make test` does not."""

import os
from pathlib import Path

import pytest

from lanternfall_lab.studies.peers.tiny_model import write_model


@pytest.fixture(scope="session")
def tools() -> Path:
    return Path(os.environ.get("PEERS", ".peers"))


@pytest.fixture(scope="session")
def model(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return write_model(tmp_path_factory.mktemp("model"))
