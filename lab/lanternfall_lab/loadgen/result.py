"""What one machine measured in a live run, and how the parts of many add up to one result."""

from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec import Struct

from lanternfall.config.errors import InputError
from lanternfall_lab.loadgen.judge import Effort
from lanternfall_lab.options import Options
from lanternfall_lab.score import Books, Result, ScoreCounters, percentile, score
from lanternfall_lab.workloads.scenario import Shard


class Footprint(Struct):
    """What the cluster's processes took after the warm-up."""

    cpu_s: dict[str, float] = {}  # By role.
    over_s: float = 0.0
    scheduler_rss_bytes: int = 0  # The largest.


class Part(Struct, kw_only=True, rename={"counters": "tally"}):
    options: Options
    shard: Shard
    start_unix_s: float
    seconds: float
    truncated: int
    counters: ScoreCounters
    effort: Effort
    books: Books  # Only the first shard keeps these and the footprint.
    footprint: Footprint


class _ResultFile(Struct):
    part: Part


def summarise(parts: Sequence[Part]) -> tuple[Result, dict[str, float]]:
    """The score, and the figures that only a live run has."""
    first = min(parts, key=lambda part: part.shard)
    counters, effort, footprint = ScoreCounters(first.counters.measure_from_s), Effort(), first.footprint
    for part in parts:
        counters.add(part.counters)
        effort.add(part.effort)
    result = score(counters, first.books, "live", first.seconds, first.truncated)
    figures = {
        "scheduler_cpu_ms_per_request": 1000 * footprint.cpu_s.get("scheduler", 0) / max(result.offered, 1),
        "scheduler_rss_mb": footprint.scheduler_rss_bytes / 1e6,
        "cluster_cores": sum(footprint.cpu_s.values()) / (footprint.over_s or 1),
        "tokens_per_write": effort.tokens / max(effort.writes, 1),
        "generator_lag_p99_ms": percentile(effort.lag_ms, 0.99),
        "generator_cpu_ms_per_request": 1000 * effort.cpu_s / max(sum(effort.lag_ms.values()), 1),
    }
    return result, figures


def read_parts(paths: Sequence[Path]) -> list[Part]:
    """From the result files of every shard of one run."""
    parts = []
    for path in paths:
        try:
            parts.append(msgspec.json.decode(path.read_bytes(), type=_ResultFile).part)
        except OSError as error:
            raise InputError(f"{path}: {error.strerror}") from None
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"{path} is not the result of a `bench --shard`: {error}") from None
        if (parts[-1].options, parts[-1].start_unix_s) != (parts[0].options, parts[0].start_unix_s):
            raise InputError(f"{path} and {paths[0]} are from different runs")
    shards = sorted(part.shard for part in parts)
    if shards != [Shard(n, shards[0].of) for n in range(shards[0].of)]:
        raise InputError(
            f"each shard is needed once, and these are {', '.join(f'{n}/{of}' for n, of in shards)}"
        )
    return parts
