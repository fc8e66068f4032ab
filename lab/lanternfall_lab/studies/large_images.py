"""Times chats with small and large images through each route, and how long each node keeps other callers waiting.

The engine is the stand-in, in a process of its own. A node's wait is its slowest answer to `/live` meanwhile.
"""

import http.client
import json
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.objectives import Objectives
from lanternfall_lab.emulation.fake_images import data_url, picture
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.peers.processes import HOST, await_reply, free_port, running
from lanternfall_lab.studies.peers.stands import one_region

_CHAT, _MESSAGES, _RESPONSES = "/v1/chat/completions", "/v1/messages", "/v1/responses"
_SIDES = (8, 500, 1200, 2800)  # Their bodies have about 500 bytes, 1 MB, 6 MB and 31 MB.
_RUNS = 5


def body_of(path: str, url: str) -> bytes:
    part = {
        _CHAT: {"type": "image_url", "image_url": {"url": url}},
        _MESSAGES: {"type": "image", "source": {"type": "base64", "data": url.partition(",")[2]}},
        _RESPONSES: {"type": "input_image", "image_url": url},
    }[path]
    said, limit = ("input", "max_output_tokens") if path == _RESPONSES else ("messages", "max_tokens")
    return json.dumps({said: [{"role": "user", "content": [part]}], limit: 1, "stream": True}).encode()


def seconds_for(url: str, path: str, body: bytes, key: str) -> float:
    started_s, connection = time.monotonic(), http.client.HTTPConnection(url.removeprefix("http://"))
    connection.request("POST", path, body, {"Authorization": f"Bearer {key}"})
    response = connection.getresponse()
    said = response.read()
    assert response.status == 200 and b'"error":{' not in said, said
    connection.close()
    return time.monotonic() - started_s


def longest_wait_s(url: str, stop: Path) -> float:
    connection, longest_s = http.client.HTTPConnection(url.removeprefix("http://")), 0.0
    while not stop.exists():
        started_s = time.monotonic()
        connection.request("GET", "/live")
        connection.getresponse().read()
        longest_s = max(longest_s, time.monotonic() - started_s)
        time.sleep(0.01)
    return longest_s


@contextmanager
def cluster_with_a_front(folder: Path) -> Iterator[tuple[Cluster, str]]:
    engine, front, log = free_port(), free_port(), folder / "log"
    fleet = one_region(0, 1, Profile(), schedulers=1)
    region = replace(fleet.regions[0], engines=(f"http://{HOST}:{engine}",))
    roomy = Objectives(ttft_base_ms=10_000)
    fleet = replace(fleet, regions=(region,), inputs=("text", "image"), objectives=roomy)
    with (
        running(
            [sys.executable, "-m", "lanternfall_lab.emulation.fake_vllm", "--port", str(engine)], log, {}
        ),
        Cluster.start(fleet, folder / "state") as cluster,
    ):
        command = ["lanternfall", "front", cluster.nodes("scheduler")[0].url, f"--port={front}"]
        with running([sys.executable, "-m", *command], log, {}):
            await_reply(f"http://{HOST}:{front}", cluster.api_key, fleet.model, log)
            yield cluster, f"http://{HOST}:{front}"


def main() -> None:
    with TemporaryDirectory() as name, cluster_with_a_front(Path(name)) as (cluster, front):
        scheduler, stop = cluster.nodes("scheduler")[0].url, Path(name) / "stop"
        ways = [(scheduler, path) for path in (_CHAT, _MESSAGES, _RESPONSES)] + [(front, _CHAT)]
        print("MB, then median ms: chat, Messages, Responses, front. Longest wait: scheduler, pod, front")
        for side in _SIDES:
            url, nodes = data_url(picture(side, side)), [scheduler, cluster.nodes("decode")[0].url, front]
            with ProcessPoolExecutor(len(nodes)) as processes:
                waits = [processes.submit(longest_wait_s, node, stop) for node in nodes]
                try:
                    times_s = [
                        median(seconds_for(to, path, body, cluster.api_key) for _ in range(_RUNS))
                        for to, path in ways
                        if (body := body_of(path, url))
                    ]
                finally:
                    stop.touch()
            stop.unlink()
            figures = [*times_s, *[each.result() for each in waits]]
            print(f"{len(url) / 1e6:5.1f}", *[f"{1000 * each:6.0f}" for each in figures], flush=True)


if __name__ == "__main__":
    main()
