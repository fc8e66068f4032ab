import pytest

from tests.api.transcripts.recording import FOLDER, difference, path_of, record
from tests.api.transcripts.stories import STORIES


@pytest.mark.parametrize("name", STORIES)
def test_a_storys_bytes_and_facts_are_as_recorded(name):
    if changes := difference(path_of(name).read_text(encoding="utf-8"), record(STORIES[name], seed=0)):
        pytest.fail(f"{changes}\nIf that is meant, run `python -m tests.api.transcripts`.", pytrace=False)


def test_every_recording_has_a_story():
    assert set(FOLDER.iterdir()) == set(map(path_of, STORIES))
