import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from lanternfall.engine.simulated.executor import DecodeBatch
from lanternfall.protocol import reference
from lanternfall.protocol.serving import Reply
from lanternfall.protocol.tokens import AT_LENGTH, COUNT, END, GOES_ON, SLOT, STOPPED, TOKENS, unpack_rows
from tests.scheduler.rig import text

ALPHABET = reference.STAND_IN_ALPHABET
REASONS = {STOPPED: "stop", AT_LENGTH: "length"}

replies = st.builds(
    lambda max_tokens, ignore_eos, sim: Reply("", b"", max_tokens, ignore_eos, sim, 60.0, ""),
    st.integers(1, 700),
    st.booleans(),
    st.just(0) | st.integers(1, 700),
)


def join(batch, prompt, reply, attempt=1):
    token, end, state = batch.first_token(reference.state_of(prompt), len(prompt), 0, reply)
    made = np.uint32(token).tobytes()
    return (
        token,
        end,
        None if end else batch.add(attempt, 1 + attempt % 3, state, len(prompt) + 1, made, reply, 0),
    )


@settings(max_examples=40, deadline=None)
@given(st.lists(replies, min_size=1, max_size=20), st.integers(1, 30))
def test_streams_stepped_together_each_equal_the_reference(asked, stride):
    batch, got, running = DecodeBatch(ALPHABET), [], {}
    for n, reply in enumerate(asked):
        token, end, slot = join(batch, text(n + 1, n), reply, attempt=n)
        got.append([[token], REASONS.get(end)])
        if slot is not None:
            batch.set_room(slot, 1000)
            running[n] = slot
    step = 0
    while running:
        frames, _, endings = batch.step_to(step := step + stride)
        for row in unpack_rows(b"".join(rows for _, rows in frames)).tolist():
            seen = got[row[SLOT]]
            seen[0] += row[TOKENS : TOKENS + row[COUNT]]
            if row[END] != GOES_ON:
                slot, seen[1] = running.pop(row[SLOT]), REASONS[row[END]]
                assert (slot, row[END]) in endings
                assert np.frombuffer(batch.reply(slot), np.uint32).tolist() == seen[0]
                batch.remove(slot)
    for n, reply in enumerate(asked):
        options = {"ignore_eos": reply.ignore_eos, "sim_output_tokens": reply.sim_output_tokens or None}
        assert tuple(got[n]) == reference.reply(text(n + 1, n), ALPHABET, reply.max_tokens, **options)


def test_a_stream_never_grows_beyond_its_room():
    batch = DecodeBatch(ALPHABET)
    _, _, slot = join(batch, text(100), Reply("", b"", 500, True, 0, 60.0, ""))
    batch.set_room(slot, 128)
    for step in range(10, 100, 10):
        batch.step_to(step)
    assert (batch.context_tokens(slot), batch.short_of_room()) == (128, [slot])
