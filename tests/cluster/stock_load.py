"""Open-loop load from OpenAI's own SDK, with its retries off, so that it hides nothing."""

import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from random import Random

import openai

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.protocol import reference

OPTIONS = {"model": "lanternfall", "extra_body": {"ignore_eos": True, "return_token_ids": True}}
_FIRST_S, _EACH_S, _GAP_S = 0.5, 0.05, 2.0  # As for a good request, with no allowance for its prefill.
_MAX_REQUESTS = 20_000


def stock_client(url: str, key: str) -> openai.OpenAI:
    return openai.OpenAI(base_url=f"{url}/v1", api_key=key, max_retries=0, timeout=120)


def reply_to(prompt: list[int], length: int) -> list[int]:
    return reference.reply(prompt, load_tokenizer(None).alphabet, length, ignore_eos=True)[0]


class EndlessStream:
    def __init__(self, url, key):
        self._client = stock_client(url, key)
        self._stream = self._client.completions.create(prompt=[7], max_tokens=100_000, stream=True, **OPTIONS)
        self._tokens = []

    def read_exactly(self, chunks):
        before = len(self._tokens)
        self._tokens += [
            t for chunk in [next(self._stream) for _ in range(chunks)] for t in chunk.choices[0].token_ids
        ]
        assert len(self._tokens) > before and self._tokens == reply_to([7], len(self._tokens))

    def close(self):
        self._stream.close()


@dataclass
class Tally:
    is_good: list[bool] = field(default_factory=list)  # For each reply that was whole and exact.
    errors: list[str] = field(default_factory=list)
    longest_gap_s: float = 0.0
    tokens: list[int] = field(default_factory=list)


def _call(client: openai.OpenAI, seed: int, longest: int, tally: Tally) -> None:
    rng = Random(seed)
    prompt, length = [rng.randrange(1000, 9000) for _ in range(300)], round(longest ** rng.uniform(0.3, 1))
    tokens, is_good = [], True
    sent_s = last_s = time.monotonic()
    try:
        if seed % 5:
            chunks = client.completions.create(prompt=prompt, max_tokens=length, stream=True, **OPTIONS)
        else:
            chunks = [client.completions.create(prompt=prompt, max_tokens=length, **OPTIONS)]
            sent_s, last_s = sent_s + _EACH_S * (length - 1), time.monotonic()
        for chunk in chunks:
            gap_s, last_s = time.monotonic() - last_s, time.monotonic()
            tally.longest_gap_s = max(tally.longest_gap_s, gap_s)
            is_good &= gap_s <= _GAP_S and last_s - sent_s <= _FIRST_S + _EACH_S * len(tokens)
            tokens += chunk.choices[0].token_ids
        assert tokens == reply_to(prompt, length), "the reply is wrong"
    except Exception as error:
        tally.errors.append(f"{time.time():.2f} {client.base_url} {error!r} {error.__cause__!r}")
    else:
        tally.is_good.append(is_good)
        tally.tokens.append(length)


@contextmanager
def stock_load(urls: Sequence[str], key: str, per_s: float = 5, longest: int = 100) -> Iterator[Tally]:
    """Each URL has its own client, which never goes to another. Most replies are far shorter than `longest`."""
    clients, tally, enough = [stock_client(url, key) for url in urls], Tally(), threading.Event()
    _call(clients[0], 1, 1, Tally())  # The SDK builds its models at the first call.

    def keep_sending() -> None:
        rng = Random()
        for seed in rng.sample(range(2**30), _MAX_REQUESTS):
            if enough.wait(rng.expovariate(per_s)):
                return
            threads.submit(_call, rng.choice(clients), seed, longest, tally)

    with ThreadPoolExecutor(200) as threads:
        sending = threads.submit(keep_sending)
        try:
            yield tally
        finally:
            enough.set()
            sending.result()
    for client in clients:
        client.close()
