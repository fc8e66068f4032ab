"""The manifests, run as processes: installed from nothing, and then replaced node by node under load."""

import asyncio
import json
import subprocess
import sys
from collections import Counter
from contextlib import AsyncExitStack, closing
from itertools import count
from random import Random

import msgspec
import openai
import pytest
from msgspec.structs import replace

from lanternfall.client import connect_async
from lanternfall.config.fleet import Fleet
from tests.api.rig import TOKENIZER, expected, tenant
from tests.cluster.live import small_fleet
from tests.deploy.api_server import ApiServer, api_server
from tests.deploy.kubelet import Container, Kubelet
from tests.deploy.manifests import REGIONS, manifest, self_signed

pytestmark = [pytest.mark.live, pytest.mark.filterwarnings("ignore:deprecated")]  # The SDK's `completions`.

REQUESTS_PER_S = 10
REPLY_TOKENS = (20, 100, 300, 1500)  # The longest outlast any drain.


def two_regions() -> Fleet:
    """To fit two cores, one region is whole, one has one of everything, and the third only its store."""
    fleet = small_fleet(2)
    whole = replace(fleet.regions[0], schedulers=2, gates=2, decode_pods=2, min_decode_pods=2)
    return replace(fleet, regions=(whole, fleet.regions[1]), controllers=2, boot_s=5)


def secrets_in(folder) -> dict[str, str]:
    (folder / "secret").write_text(secret := "a secret for this rollout")
    command = [sys.executable, "-m", "lanternfall", "keys", f"--secret-file={folder / 'secret'}"]
    return {"SECRET": secret} | dict(
        line.split("=") for line in subprocess.check_output(command, text=True).split()
    )


async def until(condition) -> None:
    while not condition():
        await asyncio.sleep(0.1)


async def publish(kubelet: Kubelet, fleet: Fleet) -> None:
    kubelet.files["fleet.toml"] = "\n".join(
        f"{k} = {toml(v)}" for k, v in msgspec.to_builtins(fleet).items() if v
    )
    await kubelet.start(
        "us-east", "publish", manifest("us-east", "Job", "publish")["spec"]["template"]
    ).until_done()


def toml(value) -> str:
    if isinstance(value, dict):
        return (
            "{" + ", ".join(f"{key} = {toml(each)}" for key, each in value.items() if each is not None) + "}"
        )
    return f"[{', '.join(map(toml, value))}]" if isinstance(value, list | tuple) else json.dumps(value)


async def stateful_set(kubelet: Kubelet, region: str, name: str, replicas: int) -> list[Container]:
    spec = manifest(region, "StatefulSet", name)["spec"]
    first = spec.get("ordinals", {}).get("start", 0)
    containers = [kubelet.start(region, f"{name}-{first + n}", spec["template"]) for n in range(replicas)]
    await asyncio.gather(*(container.until_ready() for container in containers))
    return containers


async def run_pods(kubelet: Kubelet, server: ApiServer) -> None:
    """Whatever pods the controller makes, until it or the test deletes them."""

    async def run(name: str) -> None:
        container = kubelet.start(server.region, name, server.pods()[name])
        await container.until_ready()
        server.set_ready(name)
        await until(lambda: "deletionTimestamp" in server.pods()[name]["metadata"])
        await container.stop()
        server.remove(name)

    started: set[str] = set()
    async with asyncio.TaskGroup() as group:
        while True:
            for name in server.pods().keys() - started:
                started.add(name)
                group.create_task(run(name))
            await asyncio.sleep(0.2)


async def roll(kubelet: Kubelet, containers: list[Container]) -> None:
    for old in reversed(containers):
        await old.stop()
        await kubelet.start(old.region, old.name, old.pod).until_ready()


async def roll_pods(kubelet: Kubelet, server: ApiServer) -> None:
    pods = kubelet.running(server.region, "pod")
    for old in pods:
        server.evict(old.name)
        await until(
            lambda name=old.name: (
                name not in server.pods() and len(kubelet.running(server.region, "pod")) >= len(pods)
            )
        )


async def ask(client: openai.AsyncOpenAI, number: int) -> str:
    rng = Random(number)
    prompt, tokens = (
        [rng.randrange(1000, 9000) for _ in range(rng.randrange(10, 3000))],
        rng.choice(REPLY_TOKENS),
    )
    options = {"model": "lanternfall", "stream": True, "extra_body": {"ignore_eos": True}}
    try:
        chunks = await client.completions.create(prompt=prompt, max_tokens=tokens, **options)
    except (openai.RateLimitError, openai.InternalServerError, openai.APIConnectionError):
        return "not accepted"
    try:
        text = "".join([chunk.choices[0].text async for chunk in chunks])
    except Exception as error:
        return f"lost: {error!r}"
    return "exact" if text == TOKENIZER.decode(expected(prompt, tokens)) else "wrong"


async def test_every_node_is_replaced_by_a_later_release_under_load_and_no_stream_is_lost(
    tmp_path, monkeypatch
):
    monkeypatch.setenv("LANTERNFALL_DRAIN_SECONDS", "15")
    fleet, secrets = two_regions(), secrets_in(tmp_path) | self_signed(tmp_path)
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "tls.crt"))
    async with AsyncExitStack() as stack:
        kubelet = stack.enter_context(closing(Kubelet(tmp_path, secrets)))
        apis = {
            name: await stack.enter_async_context(api_server(name, tmp_path)) for name in fleet.region_named
        }
        kubelet.files["places.toml"] = "\n".join(
            f"{n} = {toml(msgspec.to_builtins(p))}" for n, (_, p) in apis.items()
        )
        services = [await kubelet.serve(name) for name in apis]
        urls = [f"https://127.0.0.1:{service.sockets[0].getsockname()[1]}" for service in services]
        clients = [connect_async(order, secrets["API_KEY"], max_retries=0) for order in (urls, urls[::-1])]
        for each in services:
            stack.callback(each.close)
        group = await stack.enter_async_context(asyncio.TaskGroup())
        keepers = [group.create_task(run_pods(kubelet, server)) for server, _ in apis.values()]

        stores = await asyncio.gather(*(stateful_set(kubelet, region, "store", 1) for region in REGIONS))
        await publish(kubelet, fleet)
        *sets, first, second = await asyncio.gather(
            *(stateful_set(kubelet, region.name, "scheduler", region.schedulers) for region in fleet.regions),
            *(stateful_set(kubelet, region.name, "gate", region.gates) for region in fleet.regions),
            *(stateful_set(kubelet, region.name, "controller", 1) for region in fleet.regions),
        )
        await until(lambda: all(len(kubelet.running(r.name, "pod")) >= r.pods for r in fleet.regions))

        async def offer_load() -> None:
            for number in count():
                asks.append(group.create_task(ask(clients[number % 2], number)))
                await asyncio.sleep(1 / REQUESTS_PER_S)

        asks: list[asyncio.Task[str]] = []
        loading = group.create_task(offer_load())
        await publish(kubelet, replace(fleet, tenants=(*fleet.tenants, tenant("newcomer"))))
        await until(lambda: len(asks) > 5 * REQUESTS_PER_S)
        originals, kubelet.releases_ahead = list(kubelet.containers), 1
        await asyncio.gather(  # As in Kubernetes, no set waits for another.
            *(roll(kubelet, each) for each in (*sets, first + second, [store for (store,) in stores])),
            *(roll_pods(kubelet, server) for server, _ in apis.values()),
        )
        loading.cancel()
        outcomes = Counter(await asyncio.gather(*asks))
        with_the_new_key = await ask(connect_async(urls, "newcomer"), 0)
        assert all(container.process.poll() == 0 for container in originals)
        for keeper in keepers:
            keeper.cancel()

    outputs = (line for container in kubelet.containers for line in container.output.read_text().splitlines())
    lines = [json.loads(line) for line in outputs if line.startswith("{")]
    resumed = sum(line.get("leg", 0) > 0 for line in lines)
    moved = sum(len(set(line.get("decode_pods", ()))) > 1 for line in lines)
    left = [line["jobs_left"] for line in lines if "jobs_left" in line]
    print(f"{dict(outcomes)}, {resumed} resumed, {moved} moved, jobs left by each pod: {left}")
    assert outcomes.keys() - {"not accepted"} == {"exact"}
    assert resumed and moved
    assert with_the_new_key == "exact"
    assert not [line for line in lines if "exception" in line]
