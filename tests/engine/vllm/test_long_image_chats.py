"""A chat with images that is over the window is counted and refused just as one of text is."""

import pytest

from lanternfall_lab.emulation.fake_images import data_url
from tests.api.dialects import CHAT, MESSAGES, RESPONSES
from tests.engine.vllm.test_images import CAT, SEES, body_for, chat
from tests.engine.vllm.test_real_engine_paths import rig as rig

COUNTING = {CHAT: "/tokenize", MESSAGES: f"{MESSAGES}/count_tokens", RESPONSES: f"{RESPONSES}/input_tokens"}


def body_of(path, words, *image):
    text = "word " * words
    return chat(*image, before=text) if path == CHAT else body_for(path, text, {"max_tokens": 1}, *image)


@pytest.mark.parametrize("path", COUNTING)
async def test_it_has_its_count_and_the_refusal_that_clients_know(rig, path):
    async def count_of(words, *image):
        body = body_of(path, words, *image)
        answer = (await site.open(body, path=COUNTING[path])).response.raise_for_status().json()
        return answer.get("count") or answer["input_tokens"]

    async def refusal_of(*image):
        return (await site.open(body_of(path, 5000, *image), path=path)).response.json()["error"]

    rig.set_all(checks_window=True)
    site, image = await rig.start(**SEES), data_url(CAT)
    image_tokens = await count_of(5, image) - await count_of(5)
    assert await count_of(5000, image) - await count_of(5000) == image_tokens > 0
    assert await refusal_of(image) == await refusal_of()
