"""Two releases of the chart, each on a control plane of its own, with real vLLM on CPU."""

import asyncio
import json
import os
import subprocess
import time
from copy import deepcopy
from itertools import pairwise

import httpx2
import openai
import pytest

from lanternfall.client.transports import AsyncPools, AsyncResumingTransport
from lanternfall_lab.emulation.fake_vllm import reply_to
from tests.deploy.manifests import DEPLOY
from tests.kubernetes.rig import PROGRAMS, Site, client_of, new_site, until
from tests.kubernetes.test_chart import VALUES
from tests.kubernetes.test_pools import with_stand_ins

pytestmark = [pytest.mark.timeout(2400), pytest.mark.filterwarnings("ignore:deprecated")]

LONG = {"model": "tiny", "max_tokens": 900, "temperature": 0, "extra_body": {"ignore_eos": True}}


def values_for(sites: dict[str, Site]) -> dict:
    values = deepcopy(VALUES) | {"tls": {}, "pods": {"min": 1, "max": 2}, "scheduler": {"replicas": 2}}
    values["links"] = {"rtt_ms": 5, "reserved_gbps": 5}
    values["regions"] = [
        {
            "name": name,
            "stores": [f"store-{n}.store.{name}.svc" for n in range(stores)],
            "networks": ["127.0.0.0/8"],
            "kubernetes": {"server": site.plane.server, "namespace": name},
        }
        for (name, site), stores in zip(sites.items(), (2, 1), strict=True)
    ]
    values["fleet"]["kv_crosses_regions"] = True
    values["engine"]["shelfGB"] = 1
    values["engine"]["env"]["LANTERNFALL_SHELF_DIR"] = "/dev/shm/shelf"  # So that the kubelet moves it.
    return values


async def join(sites: dict[str, Site]) -> None:
    configs = ":".join(str(site.plane.folder / "kubeconfig") for site in sites.values())
    env = {"KUBECONFIG": configs, "PATH": f"{PROGRAMS}:{os.defpath}", "HOME": str(sites["east"].plane.folder)}
    places = [f"{name}={name}/{name}" for name in sites]
    await asyncio.to_thread(subprocess.run, [DEPLOY / "join-regions.sh", *places], env=env, check=True)


async def stream_through_the_loss_of(lost: Site, other: Site, prompt: str) -> None:
    async with client_of(f"{other.ready('pod')[0].address}:8001", "none", None) as engine:
        expected = (await engine.completions.create(prompt=prompt, **LONG)).choices[0].text
    urls = [f"https://{site.ready('scheduler')[0].address}:8000" for site in (lost, other)]
    http = httpx2.AsyncClient(transport=AsyncResumingTransport(urls, inner=AsyncPools(verify=other.tls)))
    texts, times_s = [], []
    async with openai.AsyncOpenAI(base_url=f"{urls[0]}/v1", api_key=other.key, http_client=http) as client:
        async for chunk in await client.completions.create(prompt=prompt, stream=True, **LONG):
            if len(texts) == 2:
                lost.kubelet.freeze(True)
            texts.append(chunk.choices[0].text)
            times_s.append(time.monotonic())
    pause_s = max(later - earlier for earlier, later in pairwise(times_s))
    print(f"The stream paused for {pause_s:.1f} s.", flush=True)
    assert "".join(texts) == expected
    assert pause_s > 0.5, "the stream was not in the region that was lost"


async def test_two_releases_are_two_regions_and_a_stream_outlives_either(tmp_path_factory):
    first, second = (tmp_path_factory.mktemp("k") for _ in range(2))
    (second / "models").symlink_to(first / "models")
    async with new_site(first, "east") as east, new_site(second, "west") as west:
        sites = {"east": east, "west": west}
        values = values_for(sites)
        await west.kubectl("wait", "--for=create", "serviceaccount/default")
        assert "join-regions.sh" in await west.helm(values | {"region": "west"})
        assert "not one of `regions`" in await west.helm(values)
        await join(sites)
        installs = [site.helm(values | {"region": name}, "--timeout=10m") for name, site in sites.items()]
        assert await asyncio.gather(*installs) == ["", ""]
        await until(lambda: east.ready("pod") and west.ready("pod"))
        for site in sites.values():
            await site.learn_replies(f"{site.ready('pod')[0].address}:8001")
        await join(sites)  # It changes nothing.
        assert east.key == west.key and east.key in await east.lanternfall("keys")

        def is_whole(status: str) -> bool:
            found = json.loads(status)
            abilities = [pod["abilities"] for region in found["regions"] for pod in region["pods"]]
            troubles = found["down"] + found["provider_troubles"] + found["needs_restart"]
            able = [{"continues", "shelf"} <= set(each or ()) for each in abilities]
            return able == [True, True] and not troubles

        await west.until_status(is_whole)
        moved = deepcopy(values) | {"region": "west"}
        moved["regions"][1]["stores"] = ["elsewhere.example"]
        assert "cannot change" in await west.helm(moved)
        async with west.under_load("a new tenant, from each region in turn"):
            values["fleet"]["tenants"] = [{"name": "default"}, {"name": "new"}]
            for name, site in sites.items():
                assert not await site.helm(values | {"region": name})

        try:
            await stream_through_the_loss_of(west, east, "The region with one store node")
            await east.lanternfall("prices", "set", "east", "spot", "300")  # The store still takes writes.
            west.kubelet.freeze(False)
            await east.until_status(is_whole)
            east.completed = west.completed + 1
            await east.until_all_are_billed()

            await stream_through_the_loss_of(east, west, "The region with the majority")
            async with west.under_load("without the store's majority"):
                await asyncio.sleep(15)
            east.kubelet.freeze(False)
            west.completed += 2
            await west.until_status(is_whole)
            await west.until_all_are_billed()
        finally:
            for site in sites.values():
                site.kubelet.freeze(False)


async def test_a_fleet_of_one_region_gains_a_second(tmp_path_factory):
    first, second = (tmp_path_factory.mktemp("k") for _ in range(2))
    (second / "models").symlink_to(first / "models")
    async with new_site(first, "east") as east, new_site(second, "west") as west:
        sites = {"east": east, "west": west}
        values = values_for(sites) | {"engine": with_stand_ins()["engine"], "region": "east"}
        values["regions"][0]["stores"], values["regions"][1]["stores"] = ["store-0.store.east.svc"], []
        assert not await east.helm(values | {"regions": values["regions"][:1]})
        await until(lambda: east.ready("pod"), 180)
        await east.learn_key()
        assert "cannot gain or lose" in await east.helm(values | {"regions": []})

        await join(sites)
        assert not await east.helm(values)
        assert not await west.helm(values | {"region": "west"})
        await until(lambda: west.ready("pod"), 180)
        await west.learn_key()
        assert west.key == east.key
        body = {"prompt": [5, 6, 7], "max_tokens": 12, "temperature": 0}
        for site in sites.values():
            async with client_of(f"{site.ready('scheduler')[0].address}:8000", east.key, east.tls) as client:
                reply = await client.completions.create(
                    model="tiny", extra_body={"return_token_ids": True}, **body
                )
                assert reply.choices[0].token_ids == reply_to(body)
        east.completed = 2
        await east.until_all_are_billed()
        await until(lambda: east.ready("pod") and east.ready("pod")[0].name != "east-pod-0", 180)
        await west.until_status(lambda status: not json.loads(status)["needs_restart"])
