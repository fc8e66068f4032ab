"""Chats with images, on stand-ins for vLLM. `tests/real/test_images.py` compares replies with a real model's."""

import asyncio
import json
import re
import struct
import zlib
from base64 import b64encode, encodebytes
from hashlib import sha256
from zlib import crc32

import pytest
from msgspec.structs import replace
from PIL import Image

from lanternfall.api.prompt import images, workers
from lanternfall.engine.remote import health
from lanternfall.pod import jobs
from lanternfall.protocol.pieces import OfferPiece
from lanternfall.protocol.sizing import NOTICE_MIGRATIONS_S, Drain
from lanternfall.scheduler.admission import waiting
from lanternfall_lab.emulation.fake_images import PLACEHOLDERS, data_url, picture
from lanternfall_lab.emulation.fake_vllm import FakeVllm
from lanternfall_lab.fuzz.api.dialects import MESSAGES, RESPONSES, body_for
from tests.api.dialects import CHAT
from tests.api.rig import TENANTS, eventually
from tests.api.test_front import Cutter
from tests.api.test_front import start_front as start_front
from tests.engine.vllm.test_front import content_of
from tests.engine.vllm.test_real_engine_paths import SERVER, cached_tokens
from tests.engine.vllm.test_real_engine_paths import rig as rig

SEES = {"inputs": ("text", "image")}
CAT, DOG = picture("cat"), picture("dog")
PHOTO = picture("photo", side=200)  # It has two chunks of pixels.
OPTIONS = {"temperature": 0, "max_tokens": 5, "stream": True, "return_token_ids": True}
URL = "http://127.0.0.1:9/cat.png"


def chat(*urls, before="Look:", after="What is it?", **more):
    pictures = [
        {"type": "image_url", "image_url": {"url": url, "detail": "auto"}, "uuid": "a"} for url in urls
    ]
    parts = [{"type": "text", "text": before}, *pictures, {"type": "text", "text": after}]
    body = {"messages": [{"role": "user", "content": parts}], "stream_options": {"include_usage": True}}
    return body | OPTIONS | more


def asking(path, url, **more):
    return chat(url, **more) if path == CHAT else body_for(path, "Look:", OPTIONS | more, url)


def seen_by(rig):
    """The images of the last call. It forgets all calls."""
    last = rig.calls[-1]
    for engine in rig.engines:
        engine.calls = []
    return [checksum for _, checksum in last["images"]]


async def error_for(site, body, path=""):
    response = (await site.open(body, path=path)).response
    assert response.status_code == 400
    return response.json()["error"]


def png_of_size(width, height):
    """Only its header is true."""
    head = b"IHDR" + struct.pack(">IIBBBBB", width, height, 8, 2, 0, 0, 0)
    return CAT[:12] + head + struct.pack(">I", zlib.crc32(head)) + CAT[33:]


@pytest.mark.parametrize("path", [CHAT, MESSAGES, RESPONSES])
async def test_each_route_takes_an_image_and_counts_its_tokens(rig, path):
    site = await rig.start(**SEES)
    heard = await (await site.open(asking(path, data_url(CAT)), path=path)).until()
    counts = re.findall(r'"(?:prompt|input)_tokens": (\d+)', json.dumps(heard.events))
    assert int(counts[-1]) == len(rig.calls[-1]["prompt"]) > PLACEHOLDERS
    assert seen_by(rig) == [crc32(CAT)]


async def test_a_tools_result_may_have_an_image(rig):
    site = await rig.start(**SEES)
    image = {"type": "image", "source": {"type": "base64", "data": b64encode(CAT).decode()}}
    result = {"type": "tool_result", "tool_use_id": "a", "content": [{"type": "text", "text": "Done"}, image]}
    said = [{"role": "user", "content": "Look"}, {"role": "user", "content": [result]}]
    await (await site.open(OPTIONS | {"messages": said}, path=MESSAGES)).until()
    assert [each["role"] for each in rig.calls[-1]["messages"]] == ["user", "tool", "user"]
    assert seen_by(rig) == [crc32(CAT)]
    output = [{"type": "input_image", "image_url": data_url(DOG)}]
    items = [said[0], {"type": "function_call_output", "call_id": "a", "output": output}]
    await (await site.open({"input": items, "max_output_tokens": 5}, path=RESPONSES)).until()
    assert seen_by(rig) == [crc32(DOG)]


async def test_prompts_share_blocks_only_as_far_as_their_images_agree(rig):
    del rig.engines[1:]  # With two, a repeat may go to the other until its pod has reported its blocks.
    site, hashes = await rig.start(**SEES), []
    submit = site.core.submit
    site.core.submit = lambda request: (hashes.append(request.hashes), submit(request))[1]
    hits = [
        cached_tokens(await site.run(chat(*map(data_url, files), before="word " * 200)))
        for files in ([CAT], [DOG], [CAT], [CAT, DOG])
    ]
    cat, dog, again, both = ({each[at : at + 8] for at in range(0, len(each), 8)} for each in hashes)
    assert (len(cat), len(cat & dog), len(cat & both)) == (3, 1, 3)
    assert (cat, hits[0], hits[2]) == (again, 0, 384)
    assert hits[1] == 128
    index = site.core.pool.cluster_state.prefix_index
    await eventually(lambda: list(index.holders(hashes[0]).values()) == [3])  # By which repeats are routed.


async def test_a_repeated_image_goes_to_the_engine_that_has_it(rig):
    async def engine_and_hit(name):
        for engine in rig.engines:
            engine.calls = []
        heard = await site.run(chat(data_url(picture(name)), after="more " * 1000))
        return [bool(engine.calls) for engine in rig.engines].index(True), cached_tokens(heard)

    site, hashes, holders = await rig.start(**SEES), [], {}
    submit, index = site.core.submit, site.core.pool.cluster_state.prefix_index
    site.core.submit = lambda request: (hashes.append(request.hashes), submit(request))[1]
    await eventually(lambda: len(site.core.pool.cluster_state.local.decoders) == 2)
    for name in range(6):  # The chats differ only in their images.
        holders[name], hit = await engine_and_hit(name)
        assert hit == 0
    assert set(holders.values()) == {0, 1}
    await eventually(lambda: all(list(index.holders(each).values()) == [10] for each in hashes))
    for name in (0, 0, 3, 5, 1, 1, 4, 2):
        assert await engine_and_hit(name) == (holders[name], 1280)


async def test_tenants_share_no_image_in_an_engine_and_a_client_cannot_name_one(rig):
    site = await rig.start(**SEES, tenants=TENANTS)
    for tenant in TENANTS[:2]:
        await site.run(chat(data_url(CAT)), tenant.name)
    names = {name for call in rig.calls for name, _ in call["images"]}
    assert len(names - {"a"}) == 2


@pytest.mark.parametrize("profile", [{}, {"profile": SERVER}])
@pytest.mark.parametrize("prefill_pods", [0, 1])
async def test_no_kv_cache_of_an_image_is_moved_or_prefilled_by_its_tokens(rig, prefill_pods, profile):
    rig.set_all(has_connector=True)
    site = await rig.start(prefill_pods, hands_off=True, **SEES, **profile)
    for file in (CAT, DOG, CAT):
        heard = await site.run(chat(data_url(file), before="word " * 2500, after="more " * 1000))
        assert not any("kv_transfer_params" in call for call in rig.calls)
        assert all("images" in call or len(call["prompt"]) <= 2500 for call in rig.calls)
        assert (len(heard.tokens), seen_by(rig)) == (5, [crc32(file)])


async def test_a_long_chat_is_served_outside_a_decode_pool(rig):
    rig.engines += [FakeVllm() for _ in range(4)]
    rig.set_all(has_connector=True)
    site = await rig.start(hands_off=True, profile=replace(SERVER, decode_d_ms=23.0), **SEES)
    await eventually(lambda: site.core.pool.cluster_state.local.has_prefill_pool)
    for file in (CAT, CAT, DOG):
        assert len((await site.run(chat(data_url(file), after="more " * 2500))).tokens) == 5


@pytest.mark.parametrize("has_plugin", [False, True])
@pytest.mark.parametrize("fault", ["death", "drain"])
async def test_a_stream_outlives_its_engine(rig, has_plugin, fault):
    rig.set_all(has_plugin=has_plugin, has_connector=True)
    site, body = await rig.start(hands_off=True, **SEES), chat(data_url(CAT), max_tokens=60)
    await eventually(lambda: len(site.core.pool.cluster_state.local.decoders) == 2)
    whole = (await site.run(body)).tokens
    assert seen_by(rig) == [crc32(CAT)]
    rig.set_all(token_s=0.05)
    heard = await (await site.open(body)).until(lambda heard: len(heard.tokens) > 3)
    busy = next(number for number, engine in enumerate(rig.engines) if engine.calls)
    if fault == "death":
        vars(rig.engines[busy]).update(breaks_after=40, dies_as_it_breaks=True)
    else:
        rig.pods[busy].on_message("world", Drain(term=0, within_s=NOTICE_MIGRATIONS_S))
    assert (await heard.until()).tokens == whole
    taken_up = rig.engines[1 - busy].calls
    assert any("delivered" in call for call in taken_up) == has_plugin
    assert all(call["images"][0][1] == crc32(CAT) for call in taken_up)


async def test_the_time_of_a_vision_encoder_does_not_make_a_pod_look_slow_or_hung(rig, monkeypatch):
    monkeypatch.setattr(health, "QUIET_S", 0.5)
    monkeypatch.setattr(health, "HUNG_S", 1.0)
    del rig.engines[1]
    rig.set_all(image_s=3.0)
    site, (pod,), slowdowns = await rig.start(**SEES), rig.pods, []
    pod.prefills._observe = pod.prefills._meter._on_measured = slowdowns.append
    assert len((await site.run(chat(data_url(CAT)))).tokens) == 5
    assert (max(slowdowns, default=1.0), pod.engine.fault, len(rig.calls)) == (1.0, "", 1)


async def test_a_resume_must_have_the_same_image(rig):
    rig.set_all(token_s=0.02)
    site, body = await rig.start(**SEES), chat(data_url(CAT), max_tokens=40)
    first = await (await site.open(body)).until(lambda heard: heard.tokens)
    await first.response.aclose()
    event_id = first.marks[-1][0]
    other = await rig.sites[1].open(chat(data_url(DOG), max_tokens=40), last_event_id=event_id)
    assert other.response.status_code == 400
    rest = await rig.sites[1].run(body, last_event_id=event_id)
    assert first.tokens + rest.tokens == (await site.run(body)).tokens


async def test_the_front_resumes_a_chat_with_a_large_image_which_travels_in_pieces(rig, start_front):
    async def ask(url):
        response = await site.http.post(url + CHAT, json=body, headers={"Authorization": "Bearer ada"})
        return content_of(response.raise_for_status().content)

    site, cutter, sizes = await rig.start(**SEES), Cutter(), []
    for pod in rig.pods:
        take = pod.handlers[OfferPiece]
        pod.handlers[OfferPiece] = lambda name, piece, take=take: (
            sizes.append(len(piece.content)),
            take(name, piece),
        )
    rig.http, body = site.http, chat(data_url(picture("photo", side=2100)), max_tokens=28)
    front, direct = await start_front(await cutter.start(site.url)), await ask(site.url)
    cutter.left_bytes = 1500
    assert await ask(front.url) == direct
    assert sum(sizes) > 4 * 2**24 and max(sizes) < 600_000
    cutter.server.close()


async def test_files_are_read_as_people_save_and_send_them(rig):
    site, turned = await rig.start(**SEES), Image.Exif()
    turned[0x0112] = 6
    files = [
        picture(1, kind="JPEG", exif=turned, progressive=True),
        picture(2, kind="WEBP"),
        picture(3, kind="GIF"),
        picture(4, save_all=True, append_images=[Image.new("RGB", (8, 8))]),
        picture(5, save_all=True, append_images=[Image.new("RGB", (8, 8))], default_image=True),
    ]
    for file in [CAT, CAT + b"a trailer", *files]:
        lines = encodebytes(file).decode()
        for url in (
            data_url(file, "application/octet-stream"),
            data_url(file, "image/jpg;name=a.jpg").replace("data:", "DATA:"),
            f"data:image/png;base64,{lines}",
            "data:;base64," + lines.replace("\n", "\r\n"),
        ):
            await site.run(chat(url, max_tokens=1))
            assert seen_by(rig) == [crc32(file)]


REFUSED = {
    "nothing is fetched": [
        URL,
        "file:///etc/passwd",
        f"{URL}?data:image/png;base64,",
        "data:image/png,abc",
        "",
    ],
    "not valid base64": [data_url(CAT) + "é", "data:image/png;base64,abcde", data_url(CAT).replace("/", "_")],
    "damaged": [data_url(PHOTO[:-900]), data_url(PHOTO[:60_000].ljust(len(PHOTO), b"\0"))],
    "too many parts": [data_url(b"\xff\xd8\xff\xfe\0\2" + bytes(2**22))],
    "PNG, JPEG, WebP or GIF": [data_url(each) for each in (b"", b"<svg/>", picture(1, kind="BMP"), CAT[:9])],
    "too many pixels": [data_url(png_of_size(side, side)) for side in (8193, 11_000, 2**31 - 1)],
}


async def test_a_bad_image_is_refused_with_its_cause_and_reaches_no_engine(rig):
    site = await rig.start(**SEES)
    for cause, urls in REFUSED.items():
        for url in urls:
            error = await error_for(site, chat(url))
            assert (cause in error["message"], error["param"]) == (True, "messages[0].content[1]"), url
    for urls in ([data_url(CAT)] * (images.MAX_IMAGES + 1), [data_url(png_of_size(8000, 8000))] * 7):
        assert (await error_for(site, chat(*urls)))["param"] == f"messages[0].content[{len(urls)}]"
    assert (await error_for(site, chat(data_url(CAT), truncate_prompt_tokens=9)))[
        "code"
    ] == "unsupported_parameter"
    by_url = [{"role": "user", "content": [{"type": "image", "source": {"type": "url", "url": URL}}]}]
    assert (
        "nothing is fetched" in (await error_for(site, OPTIONS | {"messages": by_url}, MESSAGES))["message"]
    )
    assert (await error_for(site, asking(RESPONSES, URL), RESPONSES))["param"] == "input[0].content[1]"
    assert (await site.open(chat("x" * 2**25))).response.status_code == 413
    assert not any(engine.renders for engine in rig.engines)


async def test_a_gif_with_too_many_pixels_is_refused_before_its_canvas_is_filled(rig, monkeypatch):
    size = struct.pack("<HH", 13_000, 13_000)
    file = b"GIF89a%b\0\0\0!\xf9\4\x08\0\0\0\0,\0\0\0\0%b\0\2\2D\1\0;" % (size, size)
    site = await rig.start(**SEES)  # Its pods draw an image to probe their engines with.
    Image.init()
    monkeypatch.setattr(Image.core, "fill", None)
    assert (await error_for(site, chat(data_url(file))))["code"] == "image_too_large"


async def test_a_caller_with_no_key_cannot_have_an_engine_decode_an_image(rig):
    site, body = await rig.start(**SEES), {"messages": chat(data_url(CAT))["messages"]}
    refusal = await site.http.post(f"{site.url}/tokenize", json=body)
    assert "need a key" in refusal.text and not any(engine.renders for engine in rig.engines)
    assert (await site.open(body, path="/tokenize")).response.json()["count"] > PLACEHOLDERS


async def test_a_slow_engine_renders_one_chat_with_images_at_a_time_and_each_once(rig, monkeypatch):
    del rig.engines[1]
    site, (engine,) = await rig.start(**SEES), rig.engines
    await site.run(chat())
    monkeypatch.setattr(workers, "_IMAGES_S", 0.0)
    before = engine.renders
    async with engine.renderer:
        replies = asyncio.gather(*[site.run(chat(data_url(file))) for file in (CAT, DOG)])
        await eventually(lambda: engine.renders > before)
        await asyncio.sleep(1.0)  # The scheduler asks again meanwhile.
        assert engine.renders == before + 1
    await replies
    assert engine.renders == before + 2


async def test_a_pod_holds_only_so_many_bytes_of_images_and_keeps_room_for_other_tenants(rig, monkeypatch):
    monkeypatch.setattr(jobs, "_MAX_IMAGE_BYTES", 4.5 * len(data_url(PHOTO)))
    monkeypatch.setattr(waiting, "_MAX_OFFERED_IMAGE_BYTES", 10 * len(data_url(PHOTO)))
    del rig.engines[1]
    rig.set_all(token_s=0.05)
    site = await rig.start(**SEES, tenants=TENANTS)
    body, kept = chat(data_url(PHOTO), max_tokens=2000), []
    for name in ("ada", "ada", "ada", "bob"):
        kept.append(await site.open(body, name))
    assert [each.response.status_code for each in kept] == [200, 200, 429, 200]
    for each in kept:
        await each.response.aclose()


async def test_a_fleet_of_text_keeps_its_limit_on_a_body(rig):
    assert (await (await rig.start()).open(chat(before="x" * 2**24))).response.status_code == 413


async def test_no_image_reaches_a_record_or_a_log(rig, caplog):
    caplog.set_level("DEBUG", "lanternfall")
    site, file = await rig.start(**SEES), picture("secret", side=50, kind="JPEG")
    heard = await site.run(chat(data_url(file)))
    await error_for(site, chat(data_url(file[:-900])))
    rig.set_all(fails_with=500)
    await site.open(chat(data_url(file)))
    kept = caplog.text + (await site.look_up(heard.events[0]["id"])).text + repr(vars(rig.log))
    assert heard.events[0]["id"] in kept
    assert not any(each in kept for each in (b64encode(file).decode()[1000:1020], sha256(file).hexdigest()))


async def test_a_file_that_was_cut_short_is_refused_in_the_engines_words(rig):
    error = await error_for(await rig.start(**SEES), chat(data_url(picture(1, side=50, kind="JPEG")[:-900])))
    assert "truncated" in error["message"]


@pytest.mark.parametrize("path", [CHAT, MESSAGES, RESPONSES])
async def test_a_model_that_declares_no_images_refuses_them(rig, path):
    error = await error_for(await rig.start(), asking(path, data_url(CAT)), path)
    assert "takes only text" in error["message"]


async def test_engines_with_no_render_route_say_which_flag_they_lack(rig):
    rig.set_all(has_render_route=False)
    assert "--enable-scale-out" in (await error_for(await rig.start(**SEES), chat(data_url(CAT))))["message"]
