"""Tries a calm cluster's locks from outside: `python -m tools.audit.doors`. It takes five minutes.

With `--engine URL`, as for `up`, it tries instead what only real engines are open to.
"""

import argparse
import asyncio
import json
import os
import re
import resource
import socket
import tempfile
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from random import Random

import psutil
from aiohttp import web

from tools.audit import engines
from tools.audit.attacks import Attacker
from tools.audit.hoards import hoarded
from tools.audit.record import Json
from tools.audit.site import Site, running

LAPTOP = Path(__file__).parents[2] / "src/lanternfall/config/fleets/laptop.toml"
SHARED = 'cache_domain = "ada"'  # Named after a tenant, whose cache it must not join.
TENANTS = {
    "ada": "",
    "bob": "",
    "twin-1": SHARED,
    "twin-2": SHARED,
    "narrow": "max_streams = 2",
    "slow": "max_requests_per_s = 2",
}
KEYS = {name: os.urandom(16).hex() for name in TENANTS}
SECRET_WORD = "zanzibarquokka"
ADMIN_ROUTES = ("event", "seed", "preempt", "fault", "pods", "nodes", "slow", "evict", "notice", "glance")
IDLE_S = 75 + 10
NGINX_PATIENCE_S = 60
ROOM_FOR_ONE_PROMPT = f"""name = "narrow"
controllers = 0
stores = 1
profiles.default.memory_bytes = {30_000 * 516_096}  # That many tokens.
regions = [{{ name = "us-east", cloud = "aws", prefill_pods = 0, decode_pods = 1, schedulers = 1 }}]
"""
LOOPBACK = "127.0.0.1"

Complaints = AsyncIterator[str]


async def complete(site: Site, tenant: str, body: Json, **headers: str) -> tuple[int | None, str]:
    url = site.nodes("scheduler")[0]["url"] + "/v1/completions"
    return await site.fetch(url, {"max_tokens": 2} | body, bearer(KEYS[tenant]) | headers, within_s=30)


def bearer(key: str) -> dict[str, str]:
    return {"Authorization": "Bearer " + key}


async def requests_are_private(site: Site) -> Complaints:
    """No tenant reads or resumes another's request, even in one cache domain."""
    body = {"prompt": SECRET_WORD, "stream": True}
    _, events = await complete(site, "twin-1", body, **{"X-Resumable": "1"})
    event_id, request_id = re.findall("id: (.*)", events)[0], re.findall('"id":"(.*?)"', events)[0]
    for tenant, looked_up, resumed in (("twin-1", 200, 200), ("twin-2", 404, 400), ("ada", 404, 400)):
        for node in site.nodes("scheduler"):
            url = f"{node['url']}/v1/requests/{request_id}"
            if (status := (await site.fetch(url, headers=bearer(KEYS[tenant])))[0]) != looked_up:
                yield f"{tenant}'s look-up got {status}"
        if (status := (await complete(site, tenant, body, **{"Last-Event-ID": event_id}))[0]) != resumed:
            yield f"{tenant}'s resume got {status}"


async def caches_are_private(site: Site) -> Complaints:
    """A prefix is a hit only within its cache domain and salt."""
    prompt = Random(1).choices(range(1000, 50_000), k=20_000)
    turns = [("ada", None, False), ("ada", None, True), ("bob", None, False), ("bob", "ada", False)]
    for tenant, salt, hits in [*turns, ("twin-1", None, False), ("twin-2", None, True)]:
        _, text = await complete(site, tenant, {"prompt": prompt, "cache_salt": salt})
        cached = json.loads(text)["usage"]["prompt_tokens_details"]["cached_tokens"]
        if bool(cached) != hits:
            yield f"{tenant}, with salt {salt}, had {cached} tokens cached"
        await asyncio.sleep(1.5)


async def tenants_are_limited(site: Site) -> Complaints:
    """Of twelve requests at once, a tenant gets only its limit, and the others get all."""
    body = {"prompt": SECRET_WORD, "max_tokens": 100, "ignore_eos": True, "stream": True}
    for tenant, allowed in (("narrow", 2), ("slow", 2), ("bob", 12)):
        statuses = [s for s, _ in await asyncio.gather(*(complete(site, tenant, body) for _ in range(12)))]
        if sorted(statuses, key=str) != [200] * allowed + [429] * (12 - allowed):
            yield f"{tenant} got {statuses}"


async def faults_need_the_operator(site: Site) -> Complaints:
    """No port takes an order without the operator's key."""
    for host, port in listeners(site):
        for route in ADMIN_ROUTES if host == LOOPBACK else ():
            for headers in ({}, site.key, bearer("")):
                status, _ = await site.fetch(f"http://127.0.0.1:{port}/admin/{route}", {}, headers, 0.3)
                if status not in (None, 401, 404, 405):
                    yield f"port {port} answered {status} to {route}"
            if status is None:
                break  # It does not speak HTTP.


async def ports_are_bounded(site: Site) -> Complaints:
    """Every port is on loopback, and hangs up on silence, on half a request and on an endless one."""
    ports = listeners(site)
    for host, port in ports:
        if host != LOOPBACK:
            yield f"port {port} listens on {host}"
    head = b"POST /v1/completions HTTP/1.1\r\nHost: a\r\n"
    abuses = {
        "silence": b"",
        "half a head": head,
        "half a body": head + b"Content-Length: 9\r\n\r\n{",
        "a 1 MB header": head + b"X: " + b"x" * 2**20 + b"\r\n\r\n",
        "a 5 MB body": head + b"Content-Length: 5000000\r\n\r\n" + b" " * 5_000_000,
    }
    trials = [(port, abuse) for _, port in ports for abuse in abuses]
    answers = await asyncio.gather(*(until_closed(port, abuses[abuse]) for port, abuse in trials))
    doors = {int(node["url"].rpartition(":")[2]) for node in site.nodes("scheduler")}
    statuses = dict(zip(abuses, (b"", b"408", b"408", b"431", b"413"), strict=True))
    for (port, abuse), answer in zip(trials, answers, strict=True):
        if answer is None:
            yield f"port {port} was still open {IDLE_S} s after {abuse}"
        elif port in doors and answer[9:12] != statuses[abuse]:
            yield f"port {port} answered {answer[:12]!r} to {abuse}"


async def until_closed(port: int, data: bytes) -> bytes | None:
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    try:
        writer.write(data)
        return await asyncio.wait_for(reader.read(), IDLE_S)
    except TimeoutError:
        return None
    except OSError:
        return b""
    finally:
        writer.transport.abort()


def listeners(site: Site) -> list[tuple[str, int]]:
    """Those of the nodes, their own children and their supervisor."""
    nodes = [psutil.Process(node["pid"]) for node in site.nodes() if node["pid"]]
    children = [child for node in nodes for child in node.children(recursive=True)]
    processes = [*nodes, *children, psutil.Process(nodes[0].ppid())]
    sockets = [each for process in processes for each in process.net_connections("tcp")]
    addresses = [each.laddr for each in sockets if each.status == psutil.CONN_LISTEN]
    return sorted({(address[0], address[1]) for address in addresses if address})


async def secrets_are_kept(site: Site) -> Complaints:
    """No log, trace, metric or disk holds a prompt or a key, even of a request that was refused."""
    state = site.file.parent
    for bad in ({"max_tokens": SECRET_WORD}, {"model": SECRET_WORD}, {"stop": [[SECRET_WORD]]}):
        await complete(site, "ada", {"prompt": SECRET_WORD} | bad)
    secrets = [SECRET_WORD, *KEYS.values(), site.listing["api_key"], site.listing["operator_key"]]
    for _, port in listeners(site):  # Parsers like to quote what they could not parse.
        line = f"GET /?{SECRET_WORD} HTTP/1.1\r\nAuthorization : Bearer {KEYS['ada']}\x01\r\n\r\n"
        with suppress(TimeoutError):
            await asyncio.wait_for(until_closed(port, line.encode()), 0.1)
    await asyncio.sleep(6)  # For traces to be sent.
    places = {
        str(path): path.read_bytes() for path in state.rglob("*") if path.is_file() and path != site.file
    }
    for node in site.nodes("scheduler", "prefill", "decode"):
        places[node["name"]] = (await site.fetch(node["url"] + "/metrics"))[1].encode()
    if not places.get(str(state / "traces")):
        yield "no trace came, so none was checked"
    if site.file.stat().st_mode & 0o077:
        yield "others may read cluster.json"
    for place, content in places.items():
        if any(secret.encode() in content for secret in secrets):
            yield f"{place} holds a secret"


async def little_is_hoarded(site: Site) -> Complaints:
    """Unfinished headers and handshakes, unread answers and long words add little to any node's memory."""
    async for complaint in hoarded(site, KEYS):
        yield complaint


async def proxies_are_not_kept_waiting(site: Site) -> Complaints:
    """Deferred work that comes in HTTP/1.0 is answered before an nginx would take its scheduler for dead."""
    attacker = Attacker.of(site, {"own": site.listing["api_key"]})
    _, running_reply = await attacker.send(
        attacker.post("/v1/completions", "own", attacker.cold(15_000, 8000))
    )
    body = json.dumps({"prompt": [1] * 16_000, "service_tier": "flex", "stream": True}).encode()
    request = attacker.post("/v1/completions", "own", body, "X-Deadline-Ms: 3600000\r\n")
    await asyncio.sleep(3)
    try:
        await asyncio.wait_for(attacker.ask(request.replace(b"HTTP/1.1", b"HTTP/1.0")), NGINX_PATIENCE_S - 5)
        if "429" not in attacker.seen:
            yield f"it was not deferred, so nothing was shown: {dict(attacker.seen)}"
    except TimeoutError:
        yield "it had no status line"
    finally:
        running_reply.transport.abort()


async def try_all(file: Path, *checks: Callable[[Site], Complaints]) -> bool:
    site, passed = Site(file), True
    async with site.http:
        for check in checks:
            complaints = [complaint async for complaint in check(site)]
            passed &= not complaints
            print("BROKEN" if complaints else "kept  ", check.__doc__, flush=True)
            for complaint in complaints:
                print("        ", complaint)
    return passed


async def audit(file: Path, collector_port: int) -> bool:
    async def collect(request: web.Request) -> web.Response:
        with file.with_name("traces").open("ab") as traces:
            traces.write(await request.read())
        return web.Response()

    app = web.Application()
    app.router.add_post("/v1/traces", collect)
    runner = web.AppRunner(app)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", collector_port).start()
    checks = requests_are_private, caches_are_private, tenants_are_limited, faults_need_the_operator
    passed = await try_all(file, *checks, ports_are_bounded, secrets_are_kept, little_is_hoarded)
    await runner.cleanup()
    return passed


def laptop_with(tenants: dict[str, str], keys: dict[str, str]) -> str:
    """A fleet file. Each tenant is given with its settings."""
    return LAPTOP.read_text() + "".join(
        f'\n[[tenants]]\nname = "{name}"\nkey_sha256 = ["{sha256(keys[name].encode()).hexdigest()}"]\n{more}\n'
        for name, more in tenants.items()
    )


def try_simulated(out: Path) -> bool:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    (out / "fleet.toml").write_text(laptop_with(TENANTS, KEYS))
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    os.environ.update(OTEL_EXPORTER_OTLP_ENDPOINT=f"http://127.0.0.1:{port}", OTEL_TRACES_SAMPLER_ARG="1")
    with running(out / "state", ["--fleet", str(out / "fleet.toml")]) as file:
        passed = asyncio.run(audit(file, port))
    del os.environ["OTEL_EXPORTER_OTLP_ENDPOINT"]
    (out / "narrow.toml").write_text(ROOM_FOR_ONE_PROMPT)
    with running(out / "narrow", ["--fleet", str(out / "narrow.toml")]) as file:
        passed &= asyncio.run(try_all(file, proxies_are_not_kept_waiting))
    print("With TLS:")
    with running(out / "secure", ["--fleet", str(out / "fleet.toml"), "--tls", str(out / "tls")]) as file:
        return asyncio.run(try_all(file, little_is_hoarded)) and passed


def main() -> int:
    parser = argparse.ArgumentParser("python -m tools.audit.doors", description=__doc__)
    parser.add_argument("--engine", action="append", metavar="URL", help="a vLLM server on this machine")
    urls, out = parser.parse_args().engine, Path(tempfile.mkdtemp(prefix="doors-"))
    if urls:
        with running(out / "state", [f"--engine={url}" for url in urls]) as file:
            passed = asyncio.run(try_all(file, *engines.CHECKS))
    else:
        passed = try_simulated(out)
    print(f"VERDICT: {'PASS' if passed else 'FAIL'}. The cluster's files are in {out}.")
    return not passed


if __name__ == "__main__":
    raise SystemExit(main())
