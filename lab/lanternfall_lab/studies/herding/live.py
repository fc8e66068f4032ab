"""Watches `herding` on real processes: polls the gates, then asks the request log about each request."""

import asyncio
import time
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from aiohttp import ClientError, ClientSession

from lanternfall_lab.limits import MAX_GAP_S, TPOT_LIMIT_S, ttft_limit_s
from lanternfall_lab.loadgen.history import Exchange, read_history
from lanternfall_lab.loadgen.result import summarise
from lanternfall_lab.loadgen.run import LiveRun
from lanternfall_lab.loadgen.target import Target, own_cluster
from lanternfall_lab.options import Options
from lanternfall_lab.score import Result
from lanternfall_lab.studies.herding.findings import SAMPLE_S, HerdingFindings, Story, judge
from lanternfall_lab.workloads.herding import FLEX_TENANT, RECEIVER, SENDER

_GENERATOR_READY_S = 20.0


def watch_live(options: Options) -> tuple[Result, HerdingFindings]:
    with own_cluster(options) as target, TemporaryDirectory(prefix="lanternfall-herding-") as scratch:
        return asyncio.run(_watch(options, target, Path(scratch) / "history.jsonl"))


async def _watch(options: Options, target: Target, history: Path) -> tuple[Result, HerdingFindings]:
    start_s = time.time() + _GENERATOR_READY_S
    estimates: list[tuple[float, float]] = []

    async def poll(url: str) -> None:
        while True:
            with suppress(ClientError, KeyError):  # A standby has no estimate.
                async with http.get(f"{url}/health") as response:
                    estimate = (await response.json())["capacity_bytes_per_s"][RECEIVER]
                estimates.append((time.time() - start_s, estimate))
            await asyncio.sleep(SAMPLE_S)

    async with ClientSession() as http, asyncio.TaskGroup() as tasks:
        polls = [tasks.create_task(poll(gate.url)) for gate in target.cluster.nodes("link", SENDER)]
        part = await LiveRun(options, target, start_unix_s=start_s, history=history).run(lambda *_: None)
        for task in polls:
            task.cancel()
        exchanges = [record for _, record in read_history(history) if isinstance(record, Exchange)]
        stories = [await _story(http, target, exchange, start_s) for exchange in exchanges]
    return summarise([part])[0], judge(target.scenario, estimates, stories)


async def _story(http: ClientSession, target: Target, exchange: Exchange, start_unix_s: float) -> Story:
    first, last = exchange.attempts[0], exchange.attempts[-1]
    start_s = start_unix_s - time.time() + time.monotonic()  # On the clients' clock.
    story = Story(first.sent_s - start_s, completed=last.completed)
    if last.status != 200:
        return story
    tenant, record = await _look_up(http, target, last.request_id)
    for step in record["timeline"]:
        if "prefill_pod" in step:
            at_s = step["at"] - start_unix_s
            story.note_plan(at_s, step["source_pod"], step["prefill_pod"], step["moved_tokens"])
    if deliveries := [at_s for attempt in exchange.attempts for at_s, _ in attempt.deliveries]:
        story.first_token_s = deliveries[0] - start_s
    limit_s = ttft_limit_s(target.scenario.fleet.default_profile, exchange.prompt_tokens)
    story.good = story.completed and (tenant == FLEX_TENANT or _on_time(exchange, first.sent_s + limit_s))
    return story


def _on_time(exchange: Exchange, first_due_s: float) -> bool:
    tokens, before_s = 0, None
    for at_s, count in (delivery for attempt in exchange.attempts for delivery in attempt.deliveries):
        if at_s > first_due_s + tokens * TPOT_LIMIT_S or at_s - (before_s or at_s) > MAX_GAP_S:
            return False
        tokens, before_s = tokens + count, at_s
    return True


async def _look_up(http: ClientSession, target: Target, request_id: str | None) -> tuple[str, dict[str, Any]]:
    """A history does not say whose a request was, and only that tenant's key finds it."""
    url = f"{target.cluster.nodes('scheduler')[0].url}/v1/requests/{request_id}"
    for tenant, key in target.keys.items():
        async with http.get(url, headers={"Authorization": f"Bearer {key}"}) as response:
            if response.status == 200:
                return tenant, await response.json()
    raise RuntimeError(f"the ledger has no record of {request_id}")
