"""No step on a large image holds an event loop. `studies.image_crowd` times that, and these tests count bytes."""

import json
from base64 import b64encode, encodebytes
from zlib import crc32

import msgspec
import pytest

from lanternfall.api.options import body as bodies
from lanternfall.api.prompt import image_data
from lanternfall_lab.emulation.fake_images import data_url, picture
from lanternfall_lab.fuzz.api.dialects import MESSAGES, RESPONSES
from tests.api.dialects import CHAT
from tests.api.test_front import start_front as start_front
from tests.engine.vllm.test_images import PHOTO, SEES, asking, chat, seen_by
from tests.engine.vllm.test_real_engine_paths import rig as rig

ADA = {"Authorization": "Bearer ada"}


@pytest.mark.parametrize("path", [CHAT, MESSAGES, RESPONSES])
async def test_no_node_encodes_or_decodes_a_whole_image(rig, start_front, monkeypatch, path):
    def count(module, name):
        act = getattr(module, name)

        def counted(value, *more, **options):
            result = act(value, *more, **options)
            sizes.extend(len(each) for each in (value, result) if isinstance(each, bytes | bytearray))
            return result

        monkeypatch.setattr(module, name, counted)

    site, file, sizes = await rig.start(**SEES), picture("large", side=1200), []
    rig.http = site.http
    front = await start_front(site.url)
    for module in (msgspec.json, msgspec.msgpack):
        count(module, "encode")
        count(module, "decode")
    count(bodies, "read_json")
    (
        await site.http.post(front.url + path, json=asking(path, data_url(file)), headers=ADA)
    ).raise_for_status()
    assert seen_by(rig) == [crc32(file)]
    assert 2**18 < max(sizes) < 2**18 + 100


@pytest.mark.parametrize("slice_bytes", [6, 1001])
async def test_escapes_in_a_large_images_data_are_read(rig, monkeypatch, slice_bytes):
    monkeypatch.setattr(image_data, "_SLICE_BYTES", slice_bytes)
    site, file = await rig.start(**SEES), picture("small", side=60)
    sent = json.dumps(chat(f"data:image/png;base64,{encodebytes(file).decode()}"))
    for text in (sent, sent.replace("/", "\\/"), sent.replace("+", "\\u002B").replace("=", "\\u003d")):
        (await site.http.post(site.url + CHAT, content=text, headers=ADA)).raise_for_status()
        assert seen_by(rig) == [crc32(file)]
    broken = await site.http.post(site.url + CHAT, content=sent.replace("\\n", "\\x", 1), headers=ADA)
    assert broken.json()["error"]["code"] == "invalid_json"


async def test_text_that_looks_like_an_image_stays_as_it_is(rig):
    site, url, data = await rig.start(**SEES), data_url(PHOTO), b64encode(PHOTO[:9000]).decode()
    await site.run(chat(url, url, before=url, after=f'{{"data": "{data}", "url": "{url}"}}'))
    before, *_, after = rig.calls[-1]["messages"][0]["content"]
    assert (before["text"], json.loads(after["text"])) == (url, {"data": data, "url": url})
    assert seen_by(rig) == [crc32(PHOTO)] * 2
    body = asking(MESSAGES, url)
    body["messages"][0]["content"].append({"type": "document", "source": {"type": "text", "data": data}})
    await (await site.open(body, path=MESSAGES)).until()
    assert data in json.dumps(rig.calls[-1]["messages"]) and seen_by(rig) == [crc32(PHOTO)]


async def test_calls_that_differ_only_in_a_large_image_have_different_keys(rig):
    del rig.engines[1:]
    site, seeds = await rig.start(**SEES), []
    for name in ("one", "other", "one"):
        await site.run(chat(data_url(picture(name, side=60)), temperature=1), x_call_key="same")
        seeds.append(rig.calls[-1]["seed"])
    assert seeds[0] == seeds[2] != seeds[1]


async def test_only_images_may_pass_the_limit_for_text(rig):
    site = await rig.start(**SEES)
    for text in ("x" * 2**24, "data:;base64," + "x" * 2**24):
        assert (await site.open(chat(data_url(PHOTO), before=text))).response.status_code == 413
