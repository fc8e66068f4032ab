"""State directories of earlier releases open with their keys, settings and final answers unchanged."""

import pytest

from tests.migrations.frozen_state import NAMES, FrozenState

pytestmark = pytest.mark.live


@pytest.mark.parametrize("name", NAMES)
def test_an_earlier_releases_state_opens_whole(name, tmp_path):
    frozen = FrozenState(name, tmp_path)
    with frozen.running():
        frozen.check_keys_and_settings()
        frozen.check_answers()
