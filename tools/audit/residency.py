"""Looks for bound content on the wires of a live cluster: `python -m tools.audit.residency [OPTIONS OF up]`.

Two regions are in `eu`, and one in `us`. A tenant that is bound to `eu`, and requests that narrow themselves to it,
keep streaming while first one of those regions is lost, and then both. The link emulators copy every byte that
crosses a link, the store's included. Those copies, and every file that the cluster wrote, are then searched for the
prompts and replies. One request asks for `us` from `eu`, to show that the search finds what does cross.
"""

import asyncio
import json
import os
import subprocess
import sys
import tempfile
from array import array
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from importlib.resources import files
from pathlib import Path
from random import Random
from time import monotonic

import numpy as np

from tools.audit.oracle import Oracle
from tools.audit.record import Json
from tools.audit.site import COMMAND, NETWORK_ERRORS, Site, running

INSIDE, OUTSIDE = ("eu-west", "eu-north"), "us-east"
CLIENTS, DEADLINE_S, SILENCE_S = 8, 20, 3
OUTAGE_S = 12
NOTICED_S = 4  # After a fault or a repair, requests may fare either way for this long.
RUN_TOKENS = 3  # So many in a row are no accident.
MAX_TOKEN = 2**18
KV_KINDS = ("RemoteBlocks", "Blocks", "Keep", "Replicate")
PODS = ("prefill", "decode")


@dataclass
class Call:
    key: str
    body: Json
    sent_s: float = field(default_factory=monotonic)
    id: str = ""
    event_id: str = ""
    tokens: list[int] = field(default_factory=list)
    ending: str = ""  # `completed`, or an error's code.
    answers: list[tuple[str, int]] = field(default_factory=list)  # The region and status of each try.


async def try_once(site: Site, call: Call, scheduler: Json, most_tokens: int) -> None:
    headers = {
        "Authorization": f"Bearer {call.key}",
        "X-Resumable": "1",
        "X-Deadline-Ms": str(1000 * DEADLINE_S),
    }
    headers |= {"Last-Event-ID": call.event_id} if call.event_id else {}
    if "inference_geo" not in call.body and len(call.body["prompt"]) > 100:  # These come through a gateway.
        headers |= site.key | {"X-Tenant": "bound"}
    with suppress(*NETWORK_ERRORS):
        post = site.http.post(scheduler["url"] + "/v1/completions", json=call.body, headers=headers)
        async with await asyncio.wait_for(post, SILENCE_S if call.id else DEADLINE_S) as response:
            call.answers.append((scheduler["region"], response.status))
            if response.status != 200:
                if response.status != 421 and not (call.id and response.status == 503):
                    call.ending = (await response.json())["error"]["code"]
                return
            call.id, event_id = response.headers["X-Request-Id"], ""
            while len(call.tokens) < most_tokens:
                line = (await asyncio.wait_for(response.content.readline(), SILENCE_S)).decode()
                name, _, value = line.strip().partition(": ")
                if not line.endswith("\n"):
                    return
                if name == "id":
                    event_id = value
                elif value == "[DONE]":
                    call.ending = "completed"
                elif name == "data":
                    event = json.loads(value)
                    call.ending = event.get("error", {}).get("code", "")
                    call.tokens += [t for each in event.get("choices", ()) for t in each.get("token_ids", ())]
                    call.event_id = event_id or call.event_id


async def make(site: Site, call: Call, rng: Random) -> None:
    """Calls any scheduler, inside or not. Half of the calls hang up once, and resume at another."""
    most_tokens = rng.choice((20, 10**6))
    while not call.ending and monotonic() < call.sent_s + DEADLINE_S + (1 if call.id else -DEADLINE_S / 2):
        site.refresh()
        await try_once(site, call, rng.choice(site.nodes("scheduler")), most_tokens)
        most_tokens = 10**6 if call.tokens else most_tokens
        await asyncio.sleep(0.05)


def body_for(rng: Random, oracle: Oracle, opening: list[int], **fields: object) -> Json:
    prompt = opening + rng.choices(oracle.alphabet, k=rng.choice((20, 400)))
    options = {
        "max_tokens": rng.choice((40, 150)),
        "ignore_eos": True,
        "stream": True,
        "return_token_ids": True,
    }
    return {"prompt": prompt, **options, **fields}


async def strike(site: Site, roles: Iterable[str], regions: Iterable[str]) -> tuple[float, float]:
    """Kills those nodes, and returns once they are back. Gives the time for which they were surely missed."""
    key = {"Authorization": "Bearer " + site.listing["operator_key"]}
    from_s = monotonic()
    for region in regions:
        for role in roles:
            event = {"event": "kill", "role": role, "region": region, "fraction": 1.0, "for_s": OUTAGE_S}
            status, text = await site.fetch(site.listing["world"] + "/admin/event", event, key, within_s=30)
            if status != 200:
                raise SystemExit(f"The world did not take {event}: {status} {text}")
    missed_s = monotonic() + NOTICED_S
    await asyncio.sleep(OUTAGE_S + 15)
    return missed_s, from_s + OUTAGE_S - NOTICED_S


async def load(
    site: Site, oracle: Oracle, bound_key: str
) -> tuple[list[Call], dict[str, tuple[float, float]]]:
    calls: list[Call] = []
    spans: dict[str, tuple[float, float]] = {}
    opening = Random(0).choices(oracle.alphabet, k=1500)  # So that there is a prefix to fetch and replicate.

    async def client(number: int) -> None:
        rng = Random(number)
        key, fields = (bound_key, {}) if number % 2 else (site.listing["api_key"], {"inference_geo": "eu"})
        while "healed" not in spans:
            calls.append(call := Call(key, body_for(rng, oracle, rng.choice(([], opening)), **fields)))
            await make(site, call, rng)
            await asyncio.sleep(0.2)

    async def arrivals() -> None:
        """These keep coming while the clients' own streams wait out a fault."""
        rng = Random(CLIENTS)
        while "healed" not in spans:
            key, fields = rng.choice([(bound_key, {}), (site.listing["api_key"], {"inference_geo": "eu"})])
            calls.append(call := Call(key, body_for(rng, oracle, [], **fields)))
            group.create_task(make(site, call, Random(rng.random())))
            await asyncio.sleep(0.5)

    async with asyncio.TaskGroup() as group:
        for work in (*map(client, range(CLIENTS)), arrivals()):
            group.create_task(work)
        await asyncio.sleep(8)
        spans["one region lost"] = await strike(site, (*PODS, "scheduler", "link"), INSIDE[:1])
        spans["all pods lost"] = await strike(site, PODS, INSIDE)
        spans["all regions lost"] = await strike(site, (*PODS, "scheduler", "link"), INSIDE)
        from_s = monotonic()
        await asyncio.sleep(8)
        spans["healed"] = from_s, monotonic()
    return calls, spans


def runs_in(texts: Iterable[list[int]]) -> set[bytes]:
    packed = (array("I", tokens).tobytes() for tokens in texts)
    size = 4 * RUN_TOKENS
    return {text[at : at + size] for text in packed for at in range(0, len(text) - size + 1, 4)}


def has_any(data: bytes, runs: set[bytes]) -> bool:
    """Token ids are packed four bytes each, wherever in a message they begin."""
    for shift in range(min(4, len(data) // 4)):
        words = np.frombuffer(data, np.uint32, (len(data) - shift) // 4, shift)
        is_token = (words > 0) & (words < MAX_TOKEN)
        for at in shift + 4 * np.flatnonzero(is_token[:-2] & is_token[1:-1] & is_token[2:]):
            if data[at : at + 4 * RUN_TOKENS] in runs:
                return True
    return False


def carried(tap: Path, link: str) -> bytes:
    return b"".join([file.read_bytes() for file in tap.glob(f"{link}.*")])


def escapes(out: Path, oracle: Oracle, calls: list[Call], control: Call) -> Iterator[str]:
    def replies_of(calls: Iterable[Call]) -> set[bytes]:
        return runs_in(oracle.reply(call.body["prompt"], call.body).tokens for call in calls)

    prompts = runs_in(call.body["prompt"] for call in calls)
    # A narrowed reply may go to the scheduler that its client called.
    callers = [call for call in calls if "inference_geo" in call.body and OUTSIDE in dict(call.answers)]
    owed = replies_of(callers)
    outward, inward = carried(out / "tap", f"*.{OUTSIDE}"), carried(out / "tap", f"{OUTSIDE}.*")
    print(f"{len(outward):,} bytes left eu, and {len(inward):,} entered it.")
    if has_any(outward, prompts):
        yield "a bound prompt left eu"
    if has_any(outward, replies_of(calls) - owed):
        yield "a bound reply left eu"
    for kind in KV_KINDS:  # As MessagePack spells a message's tag.
        if bytes([0xA0 + len(kind)]) + kind.encode() in outward:
            yield f"KV cache left eu, in a {kind}"
    if not (has_any(outward, runs_in([control.body["prompt"]])) and has_any(inward, replies_of([control]))):
        yield "the search did not find the request that was meant to cross"
    written = [file for file in (out / "state").rglob("*") if file.is_file()]
    content = prompts | replies_of(calls)
    texts = [oracle.spell(call.tokens[:6]).encode() for call in calls if len(call.tokens) >= 6]
    for file in written:
        data = file.read_bytes()
        if has_any(data, content) or any(text in data for text in texts):
            yield f"{file} holds content"
        if b"where its content may not go" in data:
            yield f"{file} says that content had to be withheld"


async def wrongs(site: Site, oracle: Oracle, call: Call) -> str:
    expected = oracle.reply(call.body["prompt"], call.body).tokens
    if call.tokens != (expected if call.ending == "completed" else expected[: len(call.tokens)]):
        return f"{call.id} got another reply"
    if "inference_geo" not in call.body and any(s != 421 for region, s in call.answers if region == OUTSIDE):
        return f"a scheduler outside answered a bound tenant with other than 421: {call.answers}"
    if not call.id:
        return ""
    if not call.ending:
        return f"{call.id} heard no ending: {call.answers}"
    url = f"{site.nodes('scheduler')[0]['url']}/v1/requests/{call.id}"
    status, text = await site.fetch(url, headers={"Authorization": f"Bearer {call.key}"})
    if status == 200 and f"{OUTSIDE}-pod" in text:
        return f"{call.id} was planned outside: {text}"
    return "" if status == 200 else f"the look-up of {call.id} got {status}"


def shortfalls(calls: list[Call], spans: dict[str, tuple[float, float]]) -> Iterator[str]:
    for name, (from_s, until_s) in spans.items():
        endings = Counter([call.ending or "unanswered" for call in calls if from_s < call.sent_s < until_s])
        print(f"{name}: {dict(endings)}")
        if name.startswith("all"):
            if not endings["no_pods"]:
                yield f"{name}: no request was refused"
        elif not endings or endings["completed"] < 0.9 * endings.total():
            yield f"{name}: bound requests were not served"


async def audit(file: Path, bound_key: str, oracle: Oracle) -> tuple[list[Call], Call, list[str]]:
    site = Site(file)
    async with site.http:
        control = Call(site.listing["api_key"], body_for(Random(-99), oracle, [], inference_geo="us"))
        await try_once(
            site, control, next(n for n in site.nodes("scheduler") if n["region"] in INSIDE), 10**6
        )
        calls, spans = await load(site, oracle, bound_key)
        complaints = [await wrongs(site, oracle, call) for call in calls]
    print(f"{len(calls)} calls: {dict(Counter(call.ending or 'unanswered' for call in calls))}")
    return calls, control, [*filter(None, complaints), *shortfalls(calls, spans)]


def main() -> int:
    out, oracle = Path(tempfile.mkdtemp(prefix="residency-")), Oracle.load(None)
    laptop = (files("lanternfall") / "config/fleets/laptop.toml").read_text()
    (out / "fleet.toml").write_text(
        laptop.replace('west"\ngeo = "us"', 'west"\ngeo = "eu"').replace("us-west", INSIDE[1])
    )
    (out / "tap").mkdir()
    os.environ["LANTERNFALL_LINK_TAP"] = str(out / "tap")
    with running(
        out / "state", ["--fleet", str(out / "fleet.toml"), "--sizer", "fixed", *sys.argv[1:]]
    ) as file:
        add = [COMMAND, "tenants", "add", "bound", "geos=eu", "--state", str(file.parent)]
        bound_key = subprocess.run(add, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
        gateway = [COMMAND, "tenants", "set", "default", "may_act_for=bound", "--state", str(file.parent)]
        subprocess.run(gateway, check=True)
        calls, control, complaints = asyncio.run(audit(file, bound_key, oracle))
    complaints += escapes(out, oracle, calls, control)
    print(
        *complaints,
        f"VERDICT: {'FAIL' if complaints else 'PASS'}. The cluster's files are in {out}.",
        sep="\n",
    )
    return bool(complaints)


if __name__ == "__main__":
    raise SystemExit(main())
