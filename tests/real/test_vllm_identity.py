"""Real vLLM servers whose models differ by less than bfloat16 rounds, and one that can load weights."""

import hashlib
import json
import shutil
import socket
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, aclosing, contextmanager, nullcontext, suppress
from select import select
from socketserver import BaseRequestHandler, ThreadingTCPServer
from threading import Event, Thread
from urllib.error import HTTPError
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.engine.remote.exact_answers import RETAKE_S
from lanternfall.engine.remote.health import QUIET_S
from lanternfall.engine.vllm import chat_probes, text_probes
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.metrics import READY, STARTED, Metrics
from tests.cluster.live import eventually
from tests.engine.vllm.rig import ask, counted, plan_of, wrapping
from tests.real.cut_replies import with_qwens_template
from tests.real.servers import CPU_ENGINE, prompt_of, up_with, vllm_servers

pytestmark = pytest.mark.timeout(1200)


@pytest.fixture(scope="module")
def engines(tools, model, tmp_path_factory) -> Iterator[list[str]]:
    """The model itself, a copy with one weight's last bit flipped, and a copy with other RoPE scaling."""
    folder = tmp_path_factory.mktemp("identity")
    tuned, scaled = [shutil.copytree(model, folder / name) for name in ("tuned", "scaled")]
    weights = bytearray((model / "model.safetensors").read_bytes())
    weights[-4] ^= 1
    (tuned / "model.safetensors").write_bytes(weights)
    scaling = {"rope_scaling": {"rope_type": "linear", "factor": 1.0001}}
    (scaled / "config.json").write_text(json.dumps(json.loads((model / "config.json").read_text()) | scaling))
    flags = [["--dtype=bfloat16", f"--model={each}"] for each in (model, tuned, scaled)]
    with vllm_servers(tools, model, folder / "log", *flags) as pids:
        yield list(pids)


def verdicts(cluster) -> list[str]:
    """Waits until each pod has accepted or refused its engine. Returns their faults."""

    def verdict(pod) -> list[str] | None:
        try:
            urllib.request.urlopen(f"{pod.url}/health").close()
        except HTTPError as error:
            fault = json.load(error)["fault"]
            return [fault] if error.code == 503 and "refused" in fault else None
        return [""]

    return [eventually(lambda pod=pod: verdict(pod), 300)[0] for pod in cluster.nodes("decode")]


def sha256_of(path) -> str:
    listing = f"{hashlib.sha256(path.read_bytes()).hexdigest()}  {path.name}\n"
    return hashlib.sha256(listing.encode()).hexdigest()


def test_with_nothing_declared_only_one_of_them_serves(engines, start_cluster):
    faults = verdicts(start_cluster(wrapping(engines, CPU_ENGINE)))
    assert sorted("digest" in fault for fault in faults) == [False, True, True], faults


def test_declared_digests_say_which(engines, model, start_cluster):
    fleet = replace(
        wrapping(engines, CPU_ENGINE),
        config_sha256=sha256_of(model / "config.json"),
        weights_sha256=sha256_of(model / "model.safetensors"),
    )
    cluster = start_cluster(fleet)
    own, tuned, scaled = verdicts(cluster)
    assert (own, "weights_sha256" in tuned, "config_sha256" in scaled) == ("", True, True)
    before = counted(engines[1:], "vllm:prompt_tokens_total")
    for seed in range(4):
        url = cluster.nodes("scheduler")[0].url
        assert (
            len(
                eventually(
                    lambda url=url, seed=seed: ask(url, cluster.api_key, prompt_of(seed, 3000), 3)
                ).tokens
            )
            == 3
        )
    assert counted(engines[1:], "vllm:prompt_tokens_total") - before < 3000


def test_an_engine_shows_when_it_began_and_when_it_had_loaded_its_model(engines):
    metrics = Metrics(urllib.request.urlopen(f"{engines[0]}/metrics").read())
    assert time.time() - 1200 < metrics.total(STARTED) < metrics.total(READY) - 2 < time.time()


def test_an_engine_with_development_routes_serves_only_on_a_promise(tools, model, tmp_path, start_cluster):
    with vllm_servers(tools, model, tmp_path / "log", [], VLLM_SERVER_DEV_MODE="1") as (url,):
        refused, promised = verdicts(start_cluster(wrapping([url, f"{url}?weights=fixed"], CPU_ENGINE)))
    assert ("VLLM_SERVER_DEV_MODE" in refused, promised) == (True, "")


@pytest.fixture(scope="module")
def afar(tools, model, tmp_path_factory) -> Iterator[list[str]]:
    """Two like engines, and one with RoPE scaled by 1.0001. No pod is to read their files, as on other machines."""
    scaled = (
        '--hf-overrides={"rope_parameters": {"rope_type": "linear", "factor": 1.0001, "rope_theta": 10000.0}}'
    )
    log, half = tmp_path_factory.mktemp("afar") / "log", "--dtype=bfloat16"
    flags = [[half], [half], [half, scaled]]
    with vllm_servers(tools, model, log, *flags) as pids, ExitStack() as stack:
        yield [stack.enter_context(forwarded(url)) + "?model_dir=&device=cpu" for url in pids]


@contextmanager
def forwarded(url: str) -> Iterator[str]:
    """Hides the server's process, and so its flags, behind another port."""

    class Forwarder(BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", urlsplit(url).port)) as server, suppress(OSError):
                other = {server: self.request, self.request: server}
                while data := (ready := select(list(other), [], [])[0][0]).recv(2**16):
                    other[ready].sendall(data)

    with ThreadingTCPServer(("127.0.0.1", 0), Forwarder) as proxy:
        proxy.daemon_threads = True
        Thread(target=proxy.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{proxy.server_address[1]}"
        proxy.shutdown()


@contextmanager
def kept_busy(urls: list[str], streams: int = 3) -> Iterator[None]:
    def keep_asking(url):
        while not is_over.is_set():
            ask(url.partition("?")[0], "", [5, 6], 400)

    is_over = Event()
    with ThreadPoolExecutor(len(urls) * streams) as pool:
        asking = [pool.submit(keep_asking, url) for url in urls * streams]
        try:
            yield
        finally:
            is_over.set()
    assert [each.exception() for each in asking] == [None] * len(asking)


def streams_from_each(cluster, urls) -> bool:
    url = cluster.nodes("scheduler")[0].url
    with ThreadPoolExecutor(8) as pool:
        replies = list(pool.map(lambda seed: ask(url, cluster.api_key, prompt_of(seed, 300), 60), range(16)))
    pods = {plan_of(cluster, reply)["plan"]["decode_pod"] for reply in replies}
    return len(pods) == len(urls) and all(len(reply.tokens) == 60 for reply in replies)


@pytest.mark.parametrize("is_busy", [False, True])
def test_up_streams_from_two_like_engines_that_are_unproven(afar, tmp_path, is_busy):
    with ExitStack() as load:
        load.enter_context(kept_busy(afar[1:2]) if is_busy else nullcontext())
        with up_with(afar[:2], tmp_path / "state") as cluster:
            assert verdicts(cluster) == ["", ""] and streams_from_each(cluster, afar[:2])
            load.close()
            time.sleep(RETAKE_S + 2 * QUIET_S)  # The busy one is compared now.
            assert verdicts(cluster) == ["", ""] and streams_from_each(cluster, afar[:2])


def test_like_engines_that_are_all_busy_serve(afar, start_cluster):
    with kept_busy(afar[:2]):
        cluster = start_cluster(wrapping(afar[:2], CPU_ENGINE))
        assert verdicts(cluster) == ["", ""]
    time.sleep(RETAKE_S + 2 * QUIET_S)
    assert verdicts(cluster) == ["", ""]


@pytest.mark.parametrize("trust", [0, 1])
def test_up_refuses_an_unlike_engine_that_is_unproven(afar, tmp_path, trust):
    with up_with([afar[0], f"{afar[2]}&trust={trust}"], tmp_path / "state") as cluster:
        faults = verdicts(cluster)
    assert sorted("trust=1" in fault for fault in faults) == [False, not trust], faults


async def test_probes_tell_engines_by_their_tool_parsers_and_added_tokens(tools, model, tmp_path):
    own, other = [with_qwens_template(tools, model, tmp_path / name) for name in ("own", "other")]
    vocabulary = (own / "tokenizer.json").read_text()
    (other / "tokenizer.json").write_text(vocabulary.replace("fim▁hole", "fim▁gap"))
    usual = ["--enable-scale-out", "--enable-auto-tool-choice", "--tool-call-parser=hermes"]
    flags = usual, [*usual, "--tool-call-parser=qwen3_coder", f"--model={other}"]
    taken = []
    with vllm_servers(tools, own, tmp_path / "log", *flags) as urls:
        for url in [*urls, *urls]:
            async with aclosing(VllmClient(url)) as client:
                await client.check()
                chats, _ = await chat_probes.take(client, takes_images=False)
                taken.append(chats | await text_probes.take(client, load_tokenizer().alphabet))
    assert taken[:2] == taken[2:]
    for name in "added tokens", "tool call", "forced call":
        one, another = taken[0][name], taken[1][name]
        assert one.prompt == another.prompt and one.reply != another.reply
