"""At the edge of an option's range, or of the vocabulary, a request gets the engine's own answer or a refusal."""

import pytest

from lanternfall_lab.emulation.fake_vllm import SAYS_SPARE_TOKENS, WINDOW_TOKENS, reply_to
from tests.api.rig import completion
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_slow_engines import outcome


@pytest.mark.parametrize("more", [{}, {"stream": False}, {"stop": "never said"}], ids=str)
async def test_a_token_that_the_tokenizer_does_not_have_is_delivered(rig, more):
    site, body = await rig.start(), completion(prompt=[SAYS_SPARE_TOKENS], temperature=0) | more
    assert outcome(await (site.run if body["stream"] else site.open)(body)) == reply_to(body)


async def test_choices_whose_seeds_the_engine_would_not_take_are_refused(rig):
    site = await rig.start()
    for seed, n in ((-2, 2), (-4, 8), (2**63 - 1, 2)):
        response = (await site.open(completion(2, seed=seed, n=n, stream=False))).response
        assert (response.status_code, response.json().get("error", {}).get("param")) == (400, "seed")
    for seed, n in ((-2, 1), (-3, 2), (-1, 2), (2**63 - 2, 2)):
        assert (await site.open(completion(2, seed=seed, n=n, stream=False))).response.status_code == 200


async def test_min_tokens_beyond_the_window_is_refused_and_not_lowered(rig):
    site, body = (
        await rig.start(),
        completion(40, prompt=[5] * (WINDOW_TOKENS - 2), min_tokens=30, temperature=0),
    )
    response = (await site.open(body | {"stream": False})).response
    assert (response.status_code, "min_tokens" in response.text) == (400, True)
