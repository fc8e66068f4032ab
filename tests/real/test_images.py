"""Chats with images on SmolVLM-256M, from Hugging Face, in float32. Replies must be vLLM's own."""

import asyncio
import json
import os
import signal
from base64 import b64encode
from collections.abc import Iterator
from contextlib import contextmanager
from io import BytesIO
from pathlib import Path

import anthropic
import httpx2
import openai
import pytest
from huggingface_hub import snapshot_download
from msgspec import Raw
from msgspec.structs import replace
from PIL import Image, ImageDraw

import lanternfall.client
from lanternfall.api.options.fields import read_options
from lanternfall.api.prompt.images import checked_image_chat
from lanternfall.config.engines import endpoints_in
from lanternfall.config.objectives import Objectives
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.remote.cache_index import CacheIndex
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.kv_events import BlockIndex, EventSubscriber
from lanternfall.engine.vllm.renderer import Renderer
from lanternfall.protocol.serving import Render
from lanternfall.protocol.sizing import NOTICE_MIGRATIONS_S
from lanternfall.protocol.tokens import BLOCK_BYTES, PrefixHasher
from lanternfall_lab.emulation.fake_images import data_url
from lanternfall_lab.studies.peers.processes import free_port, kill, running
from tests.api.rig import eventually
from tests.cluster.live import fetch
from tests.engine.vllm.rig import await_engines, counted, wrapping
from tests.real.servers import CPU_ENGINE, LANTERNFALL, WINDOW_TOKENS, vllm_servers

pytestmark = pytest.mark.timeout(1800)

# One tile for each image, since each takes seconds on a core.
FLAGS = [
    "--enable-scale-out",
    "--enable-prompt-tokens-details",
    '--mm-processor-kwargs={"do_image_splitting":false}',
]
PROFILE = replace(CPU_ENGINE, layers=30, kv_bytes_per_token=46080, prefill_b_ms=4, decode_d_ms=80)
BEFORE = "You are shown drawings, one at a time. " * 16  # Over a block.
QUESTION = "Describe the shape and its colour. " * 24
GREEDY = {"model": "tiny", "temperature": 0}


def drawing(colour: str, kind: str = "PNG", **options) -> bytes:
    image, file = Image.new("RGB", (640, 480), "white"), BytesIO()
    ImageDraw.Draw(image).polygon([(320, 40), (80, 420), (560, 420)], colour)
    image.save(file, kind, **options)
    return file.getvalue()


def chat_about(file: bytes) -> list[dict]:
    image = {"type": "image_url", "image_url": {"url": data_url(file), "detail": "auto"}}
    parts = [{"type": "text", "text": BEFORE}, image, {"type": "text", "text": QUESTION}]
    return [{"role": "user", "content": parts}]


def message_about(file: bytes) -> list[dict]:
    source = {"type": "base64", "media_type": "image/png", "data": b64encode(file).decode()}
    (chat,) = chat_about(file)
    chat["content"][1] = {"type": "image", "source": source}
    return [chat]


def openai_at(url: str, key: str = "none") -> openai.OpenAI:
    return openai.OpenAI(base_url=f"{url}/v1", api_key=key, max_retries=0)


def smol_vlm() -> Path:
    files = ["*.json", "*.safetensors", "*.txt"]
    return Path(snapshot_download("HuggingFaceTB/SmolVLM-256M-Instruct", allow_patterns=files))


def flags_with_events_at(port: int) -> list[str]:
    events = {"enable_kv_cache_events": True, "endpoint": f"tcp://*:{port}"}
    return [*FLAGS, f"--kv-events-config={json.dumps(events)}"]


@pytest.fixture
def start(tools, tmp_path, start_cluster):
    @contextmanager
    def start(engines: int, with_plugin: range = range(0)) -> Iterator:
        folder, ports = smol_vlm(), [free_port() for _ in range(engines)]
        flags = map(flags_with_events_at, ports)
        with vllm_servers(tools, folder, tmp_path / "log", *flags, with_plugin=with_plugin) as pids:
            urls = [f"{url}?device=cpu&kv_events={port}" for url, port in zip(pids, ports, strict=True)]
            fleet = replace(
                wrapping(urls, PROFILE),
                model="tiny",
                inputs=("text", "image"),
                tokenizer=str(folder / "tokenizer.json"),
                objectives=Objectives(tpot_ms=2000, ttft_base_ms=30_000),
            )
            await_engines(cluster := start_cluster(fleet))
            yield cluster, pids

    return start


def test_each_sdk_gets_the_engines_own_reply_and_only_the_same_image_is_a_hit(start):
    with start(2) as (cluster, pids):
        url = cluster.nodes("scheduler")[0].url
        ours, theirs = openai_at(url, cluster.api_key), openai_at(next(iter(pids)))
        turned = Image.Exif()
        turned[0x0112] = 3
        files = [drawing("red"), drawing("blue", "JPEG", exif=turned), drawing("green", "WEBP")]
        texts = []
        for number, file in enumerate([*files, drawing("black", "GIF")]):
            body = GREEDY | {"messages": chat_about(file), "max_tokens": 12}
            own, first, again = (each.chat.completions.create(**body) for each in (theirs, ours, ours))
            texts.append(own.choices[0].message.content)
            for reply in (first, again):
                assert reply.choices[0].message.content == texts[-1]
                assert reply.usage.prompt_tokens == own.usage.prompt_tokens
            assert first.usage.prompt_tokens_details.cached_tokens <= 128 * bool(number)
            assert (
                again.usage.prompt_tokens_details.cached_tokens == own.usage.prompt_tokens // 128 * 128 > 128
            )
        print(texts)
        assert len(set(texts)) > 2

        claude = anthropic.Anthropic(base_url=url, api_key=cluster.api_key, max_retries=0)
        asked = {"model": "tiny", "messages": message_about(files[0])}
        said = claude.messages.create(**asked, max_tokens=12, extra_body={"temperature": 0})
        assert said.content[0].text == texts[0]
        assert claude.messages.count_tokens(**asked).input_tokens == own.usage.prompt_tokens
        image = {"type": "input_image", "image_url": data_url(files[0]), "detail": "auto"}
        parts = [{"type": "input_text", "text": BEFORE}, image, {"type": "input_text", "text": QUESTION}]
        said = ours.responses.create(
            **GREEDY, input=[{"role": "user", "content": parts}], max_output_tokens=12
        )
        assert said.output_text == texts[0]
        over_by_its_image = WINDOW_TOKENS - own.usage.prompt_tokens + 20
        for words in over_by_its_image, WINDOW_TOKENS:
            asked["messages"][0]["content"][2]["text"] = QUESTION + "word " * words
            assert claude.messages.count_tokens(**asked).input_tokens == own.usage.prompt_tokens + words
            with pytest.raises(anthropic.BadRequestError, match="The prompt is too long"):
                claude.messages.create(**asked, max_tokens=1)
        with pytest.raises(openai.BadRequestError, match="truncated"):
            ours.chat.completions.create(**GREEDY, messages=chat_about(files[1][:-500]))


@pytest.mark.parametrize("has_plugin", [False, True])
def test_a_stream_about_an_image_outlives_two_engines_and_its_scheduler(start, has_plugin):
    def kill_the_busy_engine():
        kill(pids.pop(next(url for url in pids if counted([url], "vllm:num_requests_running"))))

    with start(3, range(3 * has_plugin)) as (cluster, pids):
        file, long = drawing("red"), {"max_tokens": 60, "extra_body": {"ignore_eos": True, "temperature": 0}}
        body = {"model": "tiny", "messages": chat_about(file)} | long
        own = openai_at(next(iter(pids))).chat.completions.create(**body).choices[0].message.content
        first, second = cluster.nodes("scheduler")

        text, claude = "", anthropic.Anthropic(base_url=first.url, api_key=cluster.api_key, max_retries=0)
        with claude.messages.stream(model="tiny", messages=message_about(file), **long) as stream:
            for piece in stream.text_stream:
                if len(text := text + piece) > 20 and len(pids) == 3:
                    kill_the_busy_engine()
        assert (text, len(pids)) == (own, 2)

        text, faults = "", [kill_the_busy_engine, lambda: os.kill(first.pid, signal.SIGKILL)]
        client = lanternfall.client.connect([first.url, second.url], cluster.api_key)
        for chunk in client.chat.completions.create(**body, stream=True):
            text += chunk.choices[0].delta.content or ""
            if faults and len(text) > 60 - 20 * len(faults):
                faults.pop(0)()
        assert (text, faults) == (own, [])
        assert httpx2.get(f"{second.url}/health").is_success


def test_a_stream_through_the_front_moves_off_a_draining_pod(start, tmp_path):
    with start(2, range(2)) as (cluster, pids):
        port, urls = free_port(), ",".join(node.url for node in cluster.nodes("scheduler"))
        body = GREEDY | {"messages": chat_about(drawing("red")), "max_tokens": 300}
        body["extra_body"] = {"ignore_eos": True}
        with running([*LANTERNFALL, "front", urls, f"--port={port}"], tmp_path / "front.log", {}):
            own = openai_at(next(iter(pids))).chat.completions.create(**body).choices[0].message.content
            front, text, busy = openai_at(f"http://127.0.0.1:{port}", cluster.api_key), "", None
            for chunk in front.chat.completions.create(**body, stream=True):
                text += chunk.choices[0].delta.content or ""
                if busy is None and len(text) > 10:
                    busy = [counted([url], "vllm:num_requests_running") for url in pids].index(1)
                    cluster.drain(cluster.nodes("decode")[busy].name, NOTICE_MIGRATIONS_S)
        assert text == own
        look_up = f"{cluster.nodes('scheduler')[0].url}/v1/requests/{chunk.id}"
        assert json.loads(fetch(cluster, look_up))["continued"]


async def test_the_engines_cache_events_name_the_blocks_that_a_scheduler_would(tools, tmp_path):
    port, hasher = free_port(), PrefixHasher(b"secret")
    with vllm_servers(tools, smol_vlm(), tmp_path / "log", flags_with_events_at(port)) as (url,):
        publisher = KvEventPublisher("pod", "us-east", wrapping([url], PROFILE))
        cache, root, client = CacheIndex(publisher, 100), hasher.root("ours"), VllmClient(url)
        events = EventSubscriber(endpoints_in(f"{url}?kv_events={port}"), BlockIndex(cache, hasher, 1).apply)
        following, renderer = asyncio.create_task(events.keep_receiving()), Renderer(client)
        await client.check()

        def chat_of(colour, root):
            options = read_options({"messages": chat_about(drawing(colour))}, 0, samples=True)
            return checked_image_chat(options, root, {})

        chats = [chat_of("red", root), chat_of("blue", root), chat_of("red", hasher.root("theirs"))]
        red, blue, elsewhere = [
            (await renderer.render(Render(0, b"{}", True, image_chat=c))).tokens for c in chats
        ]
        body = {"messages": Raw(chats[0]), "max_tokens": 1, "cache_salt": root.hex()}
        await client.post("/v1/chat/completions", body, Raw)
        await eventually(lambda: len(cache))
        following.cancel()
        await client.aclose()
    found = [len(cache.prefix(hasher.chain(root, prompt))) // BLOCK_BYTES for prompt in (red, blue)]
    assert (found, elsewhere) == ([len(red) // BLOCK_BYTES, 1], red)
