"""Draws notices and prices for a fleet under load. Every stream must be exact, for a client that never resumes."""

import argparse
import asyncio
import json
import tempfile
from collections import Counter
from pathlib import Path
from random import Random
from time import monotonic

import aiohttp

from lanternfall_lab.emulation.fake_vllm import reply_to
from tools.audit.market.episodes import EPISODES, Broken, calm
from tools.audit.market.site import Site, running
from tools.audit.site import NETWORK_ERRORS

# Each client's prompt and reply, in tokens. The longest replies outlast a notice.
_CLIENTS = ((100, 3500), (100, 3500), (100, 150), (600, 8), (600, 8), (600, 8))
EXACT, REFUSED = "exact", "refused"


async def outcome_of(http: aiohttp.ClientSession, url: str, prompt: list[int], max_tokens: int) -> str:
    body = {"prompt": prompt, "max_tokens": max_tokens, "temperature": 0, "ignore_eos": True}
    tokens: list[int] = []
    try:
        async with http.post(
            f"{url}/v1/completions", json=body | {"stream": True, "return_token_ids": True}
        ) as response:
            if response.status != 200:
                return REFUSED if response.status in (429, 503) else f"status {response.status}"
            async for line in response.content:
                event = json.loads(line[6:]) if line.startswith(b"data: {") else {}
                if "error" in event:
                    return str(event["error"]["code"])
                tokens += [
                    token for choice in event.get("choices", ()) for token in choice.get("token_ids") or ()
                ]
    except NETWORK_ERRORS as error:
        return type(error).__name__
    return EXACT if tokens == reply_to(body) else "wrong"


async def audit(site: Site, seed: int, names: list[str]) -> list[str]:
    """Returns what was wrong."""
    outcomes, enough, rng, complaints = Counter[str](), asyncio.Event(), Random(seed), list[str]()

    async def keep_asking(own: Random, url: str, prompt_tokens: int, max_tokens: int) -> None:
        while not enough.is_set():
            prompt = own.choices(range(1000, 90_000), k=prompt_tokens)
            outcomes[await outcome_of(http, url, prompt, max_tokens)] += 1
            await asyncio.sleep(0.1)

    await calm(site)
    key = {"Authorization": f"Bearer {site.api_key}"}
    async with aiohttp.ClientSession(headers=key) as http, asyncio.TaskGroup() as clients:
        for number, sizes in enumerate(_CLIENTS):
            clients.create_task(keep_asking(Random(rng.random()), site.urls[number % 2], *sizes))
        try:
            for name in rng.sample(names, len(names)):
                began_s, what = monotonic(), await EPISODES[name](site, rng)
                print(f"{name} ({what}): {monotonic() - began_s:.0f} s, {dict(outcomes)}", flush=True)
            await calm(site)
        except Broken as error:
            complaints.append(str(error))
        enough.set()
    complaints += [
        f"{count} streams: {what}" for what, count in outcomes.items() if what not in (EXACT, REFUSED)
    ]
    if outcomes[REFUSED] >= outcomes[EXACT] / 100:
        complaints.append(f"{outcomes[REFUSED]} requests were refused, and {outcomes[EXACT]} served")
    logs = [path for path in site.folder.glob("**/logs/*.log") if '"exception":' in path.read_text()]
    return complaints + [f"{path} has an exception" for path in logs]


async def main() -> int:
    parser = argparse.ArgumentParser("python -m tools.audit.market", description=__doc__)
    parser.add_argument("episodes", nargs="*", help=f"by default each of {', '.join(EPISODES)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", type=Path, help="a new folder for the logs; by default a temporary one")
    options = parser.parse_args()
    if unknown := set(options.episodes) - EPISODES.keys():
        parser.error(f"there is no episode named {', '.join(unknown)}")
    out = (options.out or Path(tempfile.mkdtemp(prefix="market-"))).resolve()
    out.mkdir(parents=True, exist_ok=True)
    async with running(out) as site:
        complaints = await audit(site, options.seed, options.episodes or list(EPISODES))
    print(*complaints, f"The logs are in {out}.", "FAILED" if complaints else "PASSED", sep="\n")
    return bool(complaints)


if __name__ == "__main__":
    raise SystemExit(asyncio.run(main()))
