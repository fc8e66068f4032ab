"""Measures a workload itself: its sizes, and what an ideal cache could reuse.

    python -m lanternfall_lab.studies.census [WORKLOAD [SCALE [REUSABLE]]]

The cache is one for all regions, starts empty, has no size limit, and holds replies as well as prompts.
"""

import math
import sys
from bisect import bisect
from collections import Counter
from dataclasses import dataclass

from lanternfall_lab.options import Options, prepare
from lanternfall_lab.score import BANDS, band_of
from lanternfall_lab.workloads.scenario import Scenario, Shard, Thread, length_of

RETENTIONS_S = (30, 60, 100, 150, 300, 600, math.inf)


@dataclass(frozen=True)
class Census:
    requests_per_s: float
    mean_prompt_tokens: float
    mean_reply_tokens: float
    bands: dict[str, float]  # Both this and `regions` are shares of requests.
    regions: dict[str, float]
    reusable: dict[str, float]  # Shares of prompt tokens, by where they come from.
    hits: dict[float, float]  # If a prefix is forgotten that many seconds after its last use.


def take_census(scenario: Scenario) -> Census:
    requests = prompt_tokens = reply_tokens = 0
    bands: Counter[str] = Counter()
    regions: Counter[str] = Counter()
    reusable: Counter[str] = Counter()
    by_age = [0] * len(RETENTIONS_S)
    used_s: dict[int, float] = {}  # By the hash of a prefix.
    threads: dict[Thread, tuple[float, int]] = {}  # When each last spoke, and the tokens that it then had.
    for arrival in scenario.arrivals(Shard()):
        hits, prefix, thread = [], 0, arrival.thread
        for n, (key, tokens) in enumerate(arrival.context or arrival.message):
            prefix = hash((prefix, key))
            if prefix in used_s:
                own = n > 0 and thread in threads
                hits.append(
                    ("own document" if own else "document" if n else "system", tokens, used_s[prefix])
                )
            used_s[prefix] = arrival.at_s
        history_tokens = 0
        if thread in threads:
            spoke_s, history_tokens = threads[thread]
            hits.append(("history", history_tokens, spoke_s))
        elif thread:
            history_tokens = sum(length_of(message) + reply[2] for message, reply in thread.history)
        own_tokens = history_tokens + length_of(arrival.message)
        if thread:
            threads[thread] = arrival.at_s, own_tokens + arrival.reply_tokens - arrival.dropped_tokens
        for source, tokens, last_s in hits:
            reusable[source] += tokens
            by_age[bisect(RETENTIONS_S, arrival.at_s - last_s)] += tokens
        requests += 1
        prompt_tokens += length_of(arrival.context) + own_tokens
        reply_tokens += arrival.reply_tokens
        bands[band_of(length_of(arrival.context) + own_tokens)] += 1
        regions[arrival.region] += 1
    return Census(
        requests_per_s=requests / scenario.duration_s,
        mean_prompt_tokens=prompt_tokens / requests,
        mean_reply_tokens=reply_tokens / requests,
        bands={band: bands[band] / requests for band in BANDS},
        regions={region: count / requests for region, count in regions.most_common()},
        reusable={source: tokens / prompt_tokens for source, tokens in reusable.items()},
        hits={kept_s: sum(by_age[: n + 1]) / prompt_tokens for n, kept_s in enumerate(RETENTIONS_S)},
    )


def _main(workload: str = "peak", scale: str = "0.1", reusable: str = "0.7") -> None:
    options = Options(
        fleet="lanternfall",
        workload=workload,
        scale=float(scale),
        reusable=float(reusable),
        warmup_s=0,
        seconds=900,
    )
    for name, value in vars(take_census(prepare(options))).items():
        parts = value.items() if isinstance(value, dict) else ()
        print(f"{name:20}", ", ".join(f"{part}: {share:.1%}" for part, share in parts) or f"{value:.0f}")


if __name__ == "__main__":
    _main(*sys.argv[1:])
