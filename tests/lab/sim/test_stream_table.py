import numpy as np
import pytest

from lanternfall.protocol.tokens import COUNT, ROW_WORDS, TOKENS
from lanternfall_lab.sim.stream_table import NO_STREAM, StreamProgress, StreamTable

REPLY = np.arange(10, 16, dtype=np.uint32)


def deliver(table, stream, tokens, at_s):
    rows = np.zeros((1, ROW_WORDS), np.uint32)
    rows[0, COUNT], rows[0, TOKENS : TOKENS + len(tokens)] = len(tokens), tokens
    table.deliver(np.array([stream]), rows, at_s)


def seen(*deliveries):
    gaps, progress = {}, StreamProgress(due_s=1.0)
    table = StreamTable(gaps)
    stream = table.open(REPLY, progress, delay_s=0, measured=True)
    for at_s, tokens in deliveries:
        deliver(table, stream, tokens, at_s)
    table.close(stream, progress)
    return progress, gaps


WRONG = {
    "changed": [[10, 99]],
    "repeated": [[10, 11], [11, 12]],
    "skipped": [[10], [12]],
    "reordered": [[12, 13], [10, 11]],
    "one too many": [[10, 11, 12, 13, 14, 15], [0]],
}


@pytest.mark.parametrize("batches", WRONG.values(), ids=WRONG)
def test_a_bad_token_is_caught(batches):
    assert seen(*[(0.5, tokens) for tokens in batches])[0].wrong


def test_an_exact_stream_is_timed_token_by_token():
    progress, gaps = seen((0.9, [10, 11]), (0.9, [12]), (1.2, [13, 14, 15]))
    assert (progress.wrong, progress.tokens, progress.first_s, gaps) == (False, 6, 0.9, {300: 1})
    assert progress.worst_late_s == pytest.approx(1.2 - (1.0 + 3 * 0.05))


def test_a_resumed_stream_keeps_its_place_and_its_gap():
    progress, _ = seen((0.5, [10, 11]))
    elsewhere = StreamTable({})
    stream = elsewhere.open(REPLY, progress, delay_s=0.1, measured=True)
    deliver(elsewhere, stream, [12, 13], 3.0)
    elsewhere.close(stream, progress)
    assert (progress.wrong, progress.tokens, progress.longest_gap_s) == (False, 4, pytest.approx(2.6))


def test_tokens_after_the_end_are_counted():
    table = StreamTable({})
    deliver(table, NO_STREAM, [10], 0.5)
    table.check()
    assert table.strays == 1
