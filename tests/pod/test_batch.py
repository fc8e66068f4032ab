import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from lanternfall.model import reference
from lanternfall.model.messages.serving import Reply
from lanternfall.model.token_rows import AT_LENGTH, COUNT, END, GOES_ON, STOPPED, TOKENS
from lanternfall.pod.batch import Batch
from tests.scheduler.rig import text

ALPHABET = reference.STAND_IN_ALPHABET
REASONS = {STOPPED: "stop", AT_LENGTH: "length"}

replies = st.builds(
    lambda max_tokens, ignore_eos, sim: Reply("", b"", max_tokens, ignore_eos, sim, 60.0, ""),
    st.integers(1, 700),
    st.booleans(),
    st.just(0) | st.integers(1, 700),
)


def join(batch, prompt, reply):
    token, end, state = batch.first_token(reference.state_of(prompt), len(prompt), 0, reply)
    made = np.uint32(token).tobytes()
    return token, end, None if end else batch.add(1, 1, state, len(prompt) + 1, made, reply, 0)


@settings(max_examples=40, deadline=None)
@given(st.lists(replies, min_size=1, max_size=20), st.integers(1, 30))
def test_streams_stepped_together_each_equal_the_reference(asked, stride):
    batch, got, running = Batch(ALPHABET), [], {}
    for n, reply in enumerate(asked):
        token, end, slot = join(batch, text(n + 1, n), reply)
        got.append([[token], REASONS.get(end)])
        if slot is not None:
            batch.set_room(slot, 1000)
            running[slot] = got[-1]
    step = 0
    while running:
        slots, _, rows = batch.step_to(step := step + stride)
        for slot, row in zip(slots.tolist(), rows.tolist(), strict=True):
            running[slot][0] += row[TOKENS : TOKENS + row[COUNT]]
            if row[END] != GOES_ON:
                assert np.frombuffer(batch.log.read(slot), np.uint32).tolist() == running[slot][0]
                running.pop(slot)[1] = REASONS[row[END]]
                batch.remove(slot)
    for n, reply in enumerate(asked):
        options = {"ignore_eos": reply.ignore_eos, "sim_output_tokens": reply.sim_output_tokens or None}
        assert tuple(got[n]) == reference.reply(text(n + 1, n), ALPHABET, reply.max_tokens, **options)


def test_a_stream_never_grows_beyond_its_room():
    batch = Batch(ALPHABET)
    _, _, slot = join(batch, text(100), Reply("", b"", 500, True, 0, 60.0, ""))
    batch.set_room(slot, 128)
    for step in range(10, 100, 10):
        batch.step_to(step)
    assert (batch.context_tokens(slot), batch.short_of_room()) == (128, [slot])
