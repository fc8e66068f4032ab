from itertools import islice
from random import Random

import msgspec
import numpy as np
import pytest

from lanternfall.config.loader import load_fleet
from lanternfall_lab.limits import warm_ttft_limit_s
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.warm_turns import TurnLog, TurnLogger, find_warm_turns, prefixes_of
from lanternfall_lab.workloads.compose import STAND_IN, Composer
from lanternfall_lab.workloads.scenario import Shard

PROFILE = load_fleet("laptop").default_profile


def turn(blocks, at_s, *, tail=100, ttft_s=0.1, took_s=1.0, model="m"):
    """Each letter of `blocks` stands for 512 tokens. A reply with no `took_s` was not good."""
    pieces = [np.full(512, ord(block), np.uint32).tobytes() for block in blocks]
    pieces.append(np.full(tail, int(at_s), np.uint32).tobytes())
    return prefixes_of(pieces, model), 512 * len(blocks) + tail, at_s, ttft_s, took_s


def found(turns, generators=1, warmup_s=0):
    logs, whole = [TurnLog() for _ in range(generators)], TurnLog()
    loggers = [TurnLogger(log, warmup_s) for log in logs]
    for n, each in enumerate(turns):
        loggers[n % generators].note(PROFILE, *each)
    for log in logs:
        whole.add(msgspec.json.decode(msgspec.json.encode(log), type=TurnLog))
    return find_warm_turns(whole)


LONG = "a" * 100
CASES = {
    "a next turn": ([turn("ab", 0), turn("abc", 5)], (1, 1)),
    "the same whole blocks and another tail": ([turn("ab", 0), turn("ab", 5)], (1, 1)),
    "only some of the earlier blocks": ([turn("ab", 0), turn("ac", 5)], (0, 0)),
    "an earlier prompt with no whole block": ([turn("", 0), turn("a", 5)], (0, 0)),
    "another model": ([turn("ab", 0, model="other"), turn("abc", 5)], (0, 0)),
    "an earlier reply that was not good": ([turn("ab", 0, took_s=None), turn("abc", 5)], (0, 0)),
    "an earlier reply that had not ended": ([turn("ab", 0, took_s=6), turn("abc", 5)], (0, 0)),
    "a minute after the end": ([turn("ab", 0, took_s=9), turn("abc", 69)], (1, 1)),
    "over a minute after it": ([turn("ab", 0, took_s=9), turn("abc", 69.01)], (0, 0)),
    "a later ending hides no earlier one": ([turn("a", 0), turn("a", 0, took_s=7), turn("ab", 5)], (1, 1)),
    "a slow first token": ([turn("ab", 0), turn("abc", 5, ttft_s=2)], (1, 0)),
    "a refusal": ([turn("ab", 0), turn("abc", 5, ttft_s=None, took_s=None)], (1, 0)),
    "a long rest may take long": ([turn("a", 0), turn(LONG, 5, ttft_s=3)], (1, 1)),
    "the longest warm prefix counts": ([turn("a", 0), turn(LONG, 0), turn(LONG, 5, ttft_s=3)], (1, 0)),
}


@pytest.mark.parametrize("generators", [1, 3])
@pytest.mark.parametrize(("turns", "warm_and_prompt"), CASES.values(), ids=CASES)
def test_warm_and_prompt(turns, warm_and_prompt, generators):
    assert found(turns, generators)[:2] == warm_and_prompt


def test_the_warm_up_is_not_scored_but_warms_later_turns():
    assert found([turn("a", 0), turn("ab", 5), turn("abc", 15, ttft_s=0.25)], warmup_s=10) == (1, 1, {250: 1})


@pytest.mark.parametrize("workload", ["mixed", "long-documents", "peak"])
def test_the_logs_of_many_generators_agree_with_comparing_every_pair_of_prompts(workload):
    options = Options(fleet="lanternfall", scale=0.0125, workload=workload, load=0.02, seconds=600)
    composer, rng = Composer(STAND_IN), Random(1)
    turns, endings, warm, prompt = [], [], 0, 0
    for call in filter(None, composer.calls(islice(prepare(options).arrivals(Shard()), 800))):
        tokens, at_s = composer.prompt(call), round(call.arrival.at_s * 8) / 8
        ttft_s, took_s = rng.uniform(0, 3), rng.choice([None, 0.5, 4.0, 30.0])
        turns.append((prefixes_of(composer.pieces(call), "m"), call.prompt_tokens, at_s, ttft_s, took_s))
        recent = [blocks for blocks, ended_s in endings if 0 <= at_s - ended_s <= 60]
        if longest := max((len(blocks) // 4 for blocks in recent if tokens.startswith(blocks)), default=0):
            warm += 1
            prompt += ttft_s <= warm_ttft_limit_s(PROFILE, call.prompt_tokens, longest)
        if took_s:
            endings.append((tokens[: len(tokens) // 2048 * 2048], at_s + took_s))
    assert 20 < prompt < warm < len(turns)
    assert found(turns)[:2] == found(turns, generators=7)[:2] == (warm, prompt)
