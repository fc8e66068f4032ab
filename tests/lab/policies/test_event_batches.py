"""The core that answers in batches of events gives clients the same bytes, and the records the same facts."""

import pytest

from lanternfall_lab.policies import cores_for
from tests.api.transcripts.recording import difference, path_of, record
from tests.api.transcripts.stories import STORIES


@pytest.mark.parametrize("name", list(STORIES))
def test_a_storys_bytes_and_facts_are_as_recorded(name, monkeypatch):
    monkeypatch.setattr("lanternfall_lab.fuzz.api.world.Cores", lambda: cores_for("event-batches"))
    assert not difference(path_of(name).read_text(encoding="utf-8"), record(STORIES[name], seed=0))
