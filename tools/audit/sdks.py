"""Real SDKs, straight and behind real proxies, while nodes fail and settings are published.

    python -m tools.audit.sdks [--seconds S] [--rate R] [--seed N]

The stock SDK may be cut off with its scheduler, but must then raise. The shipped client, which is the one thing
of ours that this imports, must complete every call that was accepted and has the time. Calls are streamed or not,
with a long deadline, a short one or none. nginx is used if it is installed.
"""

import argparse
import asyncio
import gc
import json
import shutil
import signal
import tempfile
import warnings
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextlib import ExitStack
from functools import partial
from itertools import count
from pathlib import Path
from random import Random
from time import monotonic
from typing import Any

import msgspec
import openai

from lanternfall.client import connect_async
from tools.audit import client, outcomes, proxies, streams
from tools.audit.causes import faults_during
from tools.audit.doors import bearer, laptop_with
from tools.audit.faults import Faults, send
from tools.audit.judge import label, print_findings
from tools.audit.oracle import Oracle
from tools.audit.record import Attempt, Exchange, Lookup, Record
from tools.audit.site import COMMAND, Site, running
from tools.audit.streams import EXCUSED
from tools.audit.watch import scrape

FAULT_EVERY_S, PUBLISH_EVERY_S = 7, 11
SHORT_S, DEADLINE_S, DEFAULT_DEADLINE_S = 6, 40, 600  # The last is not sent.
WAKING_S = 2


def fleet_file(version: int) -> str:
    """Each version replaces a key, and changes the weights, the wait at admission and shedding."""
    tenants = {"steady": f"weight = {1 + version % 3}", "rotated": ""}
    fleet = laptop_with(tenants, {"steady": "steady", "rotated": f"rotated-{version}"})
    return (
        f"{fleet}\n[objectives]\nadmission_wait_ms = {5000 * (1 - version % 2)}\nshed = {version % 3 / 2}\n"
    )


async def publish_often(site: Site, record: Record, out: Path) -> None:
    for version in count(1):
        await asyncio.sleep(PUBLISH_EVERY_S)
        if monotonic() > record.until_s:
            return
        (out / "next.toml").write_text(fleet_file(version))
        options = "publish", "--fleet", out / "next.toml", "--state", site.file.parent
        process = await asyncio.create_subprocess_exec(COMMAND, *options, stdout=asyncio.subprocess.PIPE)
        said = (await process.communicate())[0].decode()
        for node in site.nodes("scheduler") if process.returncode == 0 else ():
            status, _ = await site.fetch(node["url"] + "/v1/models", None, bearer(f"rotated-{version - 1}"))
            if status == 200 and node["name"] not in said:
                record.probes["A key is revoked wherever `publish` does not say otherwise."] = node["name"]


async def ask(sdk: openai.AsyncOpenAI, exchange: Exchange) -> None:
    """The SDK hides its connections, so they are recorded as one attempt."""
    made, body = exchange.attempts[0], exchange.body
    headers = {}
    if exchange.allowed_s != DEFAULT_DEADLINE_S:
        headers["X-Deadline-Ms"] = str(round(exchange.allowed_s * 1000))
        if exchange.manner.startswith("stock"):  # Each of its retries would start the deadline again.
            sdk = sdk.with_options(max_retries=0)
    create: Callable[..., Awaitable[Any]] = partial(
        sdk.completions.create,
        model="lanternfall",
        prompt="",  # `extra_body` replaces it. The SDK would check each token, while other calls wait.
        extra_body=body,
        extra_headers=headers,
    )
    try:
        if body["stream"]:
            events = await create(stream=True, stream_options={"include_usage": True})
            made.status, made.request_id = 200, events.response.headers["X-Request-Id"]
            async for chunk in events:
                client.note(made, None, chunk.to_dict(warnings=False))
        else:
            whole = await create()
            made.status, made.request_id = 200, whole.id
            client.note(made, None, whole.to_dict(warnings=False))
        made.done, made.closed = True, "cleanly"
    except openai.APIError as error:
        made.error = {"code": error.code or type(error).__name__}
    made.closed_s = monotonic()


async def sent_once(site: Site, sdks: dict[str, openai.AsyncOpenAI], oracle: Oracle) -> str | None:
    """No proxy sends a stream again while it waits at admission."""

    async def offered() -> float:
        readings = await asyncio.gather(*(scrape(site, node) for node in site.nodes("scheduler")))
        return sum(meters["lanternfall_scheduler_offered_total"] for meters in readings)

    body = {"prompt": [1, 2, 3], "max_tokens": 2, "stream": True, "return_token_ids": True}
    for manner in (manner for manner in sdks if manner.startswith("stock")):
        calls = [
            Exchange(manner, "", body, 3, oracle.reply([1, 2, 3], body), DEFAULT_DEADLINE_S)
            for _ in range(10)
        ]
        for call in calls:
            call.attempts.append(Attempt(manner, monotonic()))
        pods, before = site.nodes("prefill", "decode"), await offered()
        send(pods, signal.SIGSTOP)
        asyncio.get_running_loop().call_later(2, send, pods, signal.SIGCONT)
        await asyncio.gather(*(ask(sdks[manner].with_options(max_retries=0), call) for call in calls))
        await asyncio.sleep(3)
        if (seen := await offered() - before) != len(calls):
            return f"{len(calls)} were sent, and the schedulers had {seen:.0f} [{manner}]"
    return None


async def look_up(site: Site, exchange: Exchange, rng: Random) -> None:
    node, asked_s = rng.choice(site.nodes("scheduler")), monotonic()
    url = f"{node['url']}/v1/requests/{exchange.attempts[0].request_id}"
    status, text = await site.fetch(url, headers=bearer("steady"))
    exchange.lookups.append(Lookup(asked_s, node["name"], status, json.loads(text or "{}")))


def shipped_client_completes(record: Record, exchange: Exchange) -> Iterator[str]:
    """The shipped client completes every call that was accepted, if it has half a minute."""
    made = exchange.attempts[0]
    code = (made.error or {}).get("code")
    was_accepted = exchange.accepted or code in ("deadline_exceeded", "resume_timed_out", "resume_refused")
    is_owed = exchange.manner.startswith("shipped") and exchange.allowed_s >= streams.FAILOVER_S
    if is_owed and was_accepted and not made.completed:
        yield f"it ended with {made.error}"


def ends_in_time(record: Record, exchange: Exchange) -> Iterator[str]:
    """Every call ends before its deadline, unless the stock SDK is then waiting for a frozen scheduler."""
    if (late_s := exchange.attempts[0].closed_s - exchange.deadline_s) > 0:
        excused = exchange.manner.startswith("stock") and _awaited_a_frozen_scheduler(record, exchange)
        yield (
            EXCUSED * excused
            + f"it ended {late_s:.2f} s late, with {exchange.attempts[0].error or 'its reply'}"
        )


def _awaited_a_frozen_scheduler(record: Record, exchange: Exchange) -> bool:
    """Only its record says which scheduler a proxy chose. One that it reached frozen starts its deadline late."""
    made = exchange.attempts[0]
    steps = [step for lookup in exchange.lookups for step in lookup.body.get("timeline", ())]
    served_by = {step["scheduler"] for step in steps if "scheduler" in step}
    for freeze in faults_during(record, exchange.deadline_s - 1, exchange.deadline_s, "SIGSTOP scheduler"):
        was_sent_into_it = made.sent_s > freeze.from_s - WAKING_S
        is_its_own = was_sent_into_it or not served_by or not served_by.isdisjoint(freeze.victims)
        if is_its_own and made.closed_s < freeze.until_s + WAKING_S + exchange.allowed_s * was_sent_into_it:
            return True
    return False


async def observe(file: Path, options: argparse.Namespace, out: Path) -> Record:
    site, rng, oracle = Site(file), Random(options.seed), Oracle.load(None)
    urls = [node["url"] for node in site.nodes("scheduler")]
    openings = [rng.choices(oracle.alphabet, k=size) for size in (0, 128, 700, 6000)]

    async def visit(manner: str) -> None:
        prompt = rng.choice(openings) + rng.choices(oracle.alphabet, k=rng.randint(1, 300))
        body = {"prompt": prompt, "max_tokens": rng.choice((2, 40, 300)), "return_token_ids": True}
        body["stream"] = rng.random() < 0.7
        allowed_s = rng.choice((SHORT_S, DEADLINE_S, DEADLINE_S, DEFAULT_DEADLINE_S))
        exchange = Exchange(manner, "", body, len(prompt), oracle.reply(prompt, body), allowed_s)
        exchange.attempts.append(Attempt(manner, monotonic()))
        record.exchanges.append(exchange)
        await ask(sdks[manner], exchange)
        for wait_s in (0, 3, DEADLINE_S) if exchange.accepted else ():
            await asyncio.sleep(wait_s)
            await look_up(site, exchange, rng)

    with ExitStack() as stack:
        fronts = {"envoy": proxies.envoy} | ({"nginx": proxies.nginx} if shutil.which("nginx") else {})
        routes = {name: [stack.enter_context(front(out, urls))] for name, front in fronts.items()}
        sdks = {}
        for name, route in ({"direct": urls} | routes).items():
            sdks[f"shipped, {name}"] = connect_async(route, "steady")
            sdks[f"stock, {name}"] = openai.AsyncOpenAI(base_url=route[0] + "/v1", api_key="steady")
        await asyncio.sleep(3)  # For the proxies to start, and find the schedulers well.
        complaint = await sent_once(site, sdks, oracle)
        record = Record(due_s := monotonic(), monotonic() + options.seconds)
        record.probes[str(sent_once.__doc__)] = complaint
        async with site.http, asyncio.TaskGroup() as tasks:
            tasks.create_task(Faults(site, record, Random(options.seed)).strike(FAULT_EVERY_S))
            tasks.create_task(publish_often(site, record, out))
            while (due_s := due_s + rng.expovariate(options.rate)) < record.until_s:
                await asyncio.sleep(due_s - monotonic())
                tasks.create_task(visit(rng.choice(list(sdks))))
    return record


CHECKS = (
    streams.exact,
    streams.unchanged,
    streams.never_closes_quietly,
    shipped_client_completes,
    ends_in_time,
    outcomes.is_settled,
    outcomes.never_denies,
    outcomes.names_its_pods,
)


def report(record: Record) -> bool:
    fates = Counter(
        (e.manner, (e.attempts[0].error or {}).get("code", "completed")) for e in record.exchanges
    )
    print(*(f"{manner}: {number} {fate}" for (manner, fate), number in sorted(fates.items())), sep="\n")
    found = {promise: [complaint] if complaint else [] for promise, complaint in record.probes.items()}
    for check in CHECKS:
        found[str(check.__doc__)] = [
            f"{line} [{label(record, e)}]" for e in record.exchanges for line in check(record, e)
        ]
    return not print_findings(found) and any(fate == "completed" for _, fate in fates)


def main() -> int:
    parser = argparse.ArgumentParser("python -m tools.audit.sdks", description=__doc__)
    parser.add_argument("--seconds", type=float, default=150)
    parser.add_argument("--rate", type=float, default=10, help="requests a second")
    parser.add_argument("--seed", type=int, default=1, help="for the traffic and the faults")
    warnings.filterwarnings("ignore", "deprecated")  # The SDK's `completions`.
    options, out = parser.parse_args(), Path(tempfile.mkdtemp(prefix="sdks-"))
    (out / "fleet.toml").write_text(fleet_file(0))
    with running(out / "state", ["--fleet", str(out / "fleet.toml")]) as file:
        gc.disable()  # A full collection would stop every client for a quarter of a second.
        record = asyncio.run(observe(file, options, out))
    (out / "record.json").write_bytes(msgspec.json.encode(record))
    passed = report(record)
    print(f"VERDICT: {'PASS' if passed else 'FAIL'}. The cluster's files are in {out}.")
    return not passed


if __name__ == "__main__":
    raise SystemExit(main())
