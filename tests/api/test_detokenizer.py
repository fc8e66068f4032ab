"""Replies from a real model: any token may come, and a character may take several."""

import asyncio

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfall.api.prompt.tokenizer import IncrementalDetokenizer
from lanternfall.protocol.reply import Ending
from lanternfall.protocol.sampling import Sampling
from lanternfall.protocol.tokens import AT_LENGTH, GOES_ON
from tests.api.rig import TOKENIZER, completion, eventually
from tests.engine.vllm.agents import added_up

TEXT = "a 𓀀𓀁 b ꙮ 龘, end"
END_OF_SENTENCE, HALF_A_CHARACTER = 1, 3574
WONDERFUL = TOKENIZER.texts.index(" wonderful")
SPELLED = [b"a", b"", b"\xe4", b"\xb8", b"\xad", b"\xb8\xad\xe4", b"x\xf0\x9f", b"\x98\x80", b"\xff"]
DETOKENIZER = IncrementalDetokenizer(["a", ""], dict(enumerate(SPELLED[2:], start=2)))


@given(st.lists(st.lists(st.integers(0, len(SPELLED) - 1), max_size=4)))
def test_text_is_the_same_however_tokens_are_batched(batches):
    held, shown = [], ""
    for batch in batches:
        held += batch
        count = DETOKENIZER.whole(held)
        shown, held = shown + DETOKENIZER.text(held[:count]), held[count:]
    whole = b"".join(SPELLED[token] for batch in batches for token in batch).decode(errors="replace")
    assert shown + DETOKENIZER.text(held) == whole


async def test_endless_first_bytes_do_not_hold_a_stream_up(rig):
    site = await rig.start(stepping=True)
    heard = await site.open(completion(5000))
    site.core.jobs[site.core.last].left = [HALF_A_CHARACTER] * 5000
    for _ in range(1024 // 7 + 1):  # No more than two events' worth is held back.
        site.core.emit(7)
    assert set((await heard.until(lambda heard: heard.tokens)).text) == {"\ufffd"}


@pytest.mark.parametrize("stream", [True, False])
async def test_as_in_vllm_a_reply_never_ends_in_part_of_a_character(rig, stream):
    site = await rig.start(stepping=True)
    opening = asyncio.create_task(site.open(completion(3, stream=stream)))
    await eventually(lambda: site.core.jobs)
    tokens = [*memoryview(TOKENIZER.encoder.encode("a")).cast("I"), HALF_A_CHARACTER, HALF_A_CHARACTER]
    site.core.jobs[site.core.last].left = list(tokens)
    while site.core.jobs:
        site.core.emit(1)
    heard = await (await opening).until()
    total = added_up(heard.events or [heard.response.json()])[0]
    assert (total["text"], total["token_ids"]) == ("a", tokens)


@pytest.mark.parametrize(
    ("stop", "text", "stop_reason"),
    [(["wonderful", "nd"], "a wo", "nd"), (["erful", "ful"], "a wond", "erful"), ([], "a", WONDERFUL)],
)
async def test_stop_reason_names_what_ended_the_reply(rig, monkeypatch, stop, text, stop_reason):
    monkeypatch.setitem(TOKENIZER.stop_tokens, WONDERFUL, WONDERFUL)
    site = await rig.start(stepping=True)
    heard = await site.open(completion(100, stop=stop))
    job = site.core.jobs[site.core.last]
    job.left, job.ending = [TOKENIZER.texts.index("a"), WONDERFUL], Ending.STOP
    site.core.emit(2)
    total = added_up((await heard.until()).events)[0]
    assert (total["text"], total["stop_reason"]) == (text, stop_reason)


@pytest.mark.parametrize(("stop", "shown"), [([], TEXT), (["ꙮ"], "a 𓀀𓀁 b "), (["𓀁x"], TEXT)])
async def test_an_api_server_never_parts_a_character(rig, stop, shown):
    site = await rig.start(stepping=True)
    tokens = memoryview(TOKENIZER.encoder.encode(TEXT)).cast("I").tolist()
    assert not TOKENIZER.detokenizer.are_plain(tokens)
    heard = await site.open(completion(100, stop=stop))
    site.core.jobs[site.core.last].left = [*tokens, END_OF_SENTENCE]
    while site.core.jobs:
        site.core.emit(1)
    await heard.until()
    assert heard.text == shown
    assert heard.tokens == [*tokens, END_OF_SENTENCE][: len(heard.tokens)]
    assert all(TEXT.startswith(TOKENIZER.detokenizer.text(heard.tokens[:count])) for _, count in heard.marks)


@pytest.mark.parametrize("is_listed", [True, False])
@pytest.mark.parametrize("stop", [[], ["wonder"]])
async def test_the_token_that_a_real_engine_stops_on_has_no_text(rig, monkeypatch, stop, is_listed):
    """The engine may have been started with stop tokens that the model's files do not name."""
    if is_listed:
        monkeypatch.setitem(TOKENIZER.stop_tokens, WONDERFUL, WONDERFUL)
    site = await rig.start(stepping=True)
    begin = site.api_server.streams.begin

    def begin_sampled(connection, parsed):
        parsed.request.sampling = Sampling(seed=1)
        begin(connection, parsed)

    site.api_server.streams.begin, site.core.engines_repeat_themselves = begin_sampled, lambda model: True
    heard = await site.open(completion(100, stop=stop))
    job = site.core.jobs[site.core.last]
    job.left, job.ending = [TOKENIZER.texts.index("a"), WONDERFUL], Ending.STOP
    site.core.emit(2)
    total = added_up((await heard.until()).events)[0]
    assert (total["text"], total["stop_reason"], len(total["token_ids"])) == ("a", WONDERFUL, 2)


@pytest.mark.parametrize(
    ("tokens", "stop", "text"),
    [
        ([2, *[5] * 1100, 3, 4], [], "中" * 1101),
        ([0, 6, 7, *[1] * 1100, 2, 3, 4, 0], ["😀中"], "ax"),
    ],
    ids=["characters that straddle tokens", "a stop string across tokens with no text"],
)
async def test_a_long_backlog_is_not_parted_where_that_changes_its_text(rig, monkeypatch, tokens, stop, text):
    monkeypatch.setattr(TOKENIZER, "detokenizer", DETOKENIZER)
    site = await rig.start(stepping=True)
    heard = await site.open(completion(5000, stop=stop))
    site.core.last.client.take(tokens[:-1], GOES_ON)
    if not stop:
        site.core.last.client.take(tokens[-1:], AT_LENGTH)
    assert (await heard.until()).text == text
