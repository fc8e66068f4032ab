"""Holds each tenant to its tokens a minute, and reports them in OpenAI's `x-ratelimit-*` headers.

Only tokens that are really used count. A prompt is charged as its request begins, and is given back if no pod
takes that. A reply is charged as it is sent. A reply is never cut, so a tenant can run into debt, which it then
waits out.
"""

import math
from collections.abc import Callable, Hashable
from dataclasses import dataclass

from lanternfall.api.errors import ApiError
from lanternfall.api.tenants.token_claims import TokenClaims
from lanternfall.protocol.peers import ClaimTokens
from lanternfall.protocol.tenants import TokenLimit
from lanternfall.scheduler.admission.token_buckets import BUCKET_S, TokenBuckets


@dataclass(slots=True)
class _Meter:
    limits: list[TokenLimit]
    extent: Callable[
        [], tuple[int, int]
    ]  # The positions from and to which its reply is this stream's to pay.
    charged_position: int
    prompt_tokens: int


class TokenLimits:
    def __init__(self, buckets: TokenBuckets) -> None:
        self._buckets = buckets
        self._meters: dict[Hashable, _Meter] = {}  # By stream, for those that have a limit.

    def check(self, limits: list[TokenLimit], prompt_tokens: int) -> None:
        """Raises a `429` unless every limit has room for that prompt."""
        smallest = min(limits, key=lambda limit: limit[2])
        if prompt_tokens > smallest[2]:
            problem = f"{_rule_of(smallest)}, and this prompt alone has {prompt_tokens}."
            raise ApiError(429, "rate_limit_exceeded", problem, retry_after_s=math.inf)
        limit = max(limits, key=lambda limit: self._wait_s(limit, prompt_tokens))
        if (wait_s := self._wait_s(limit, prompt_tokens)) > 0:
            left = self._remaining(limit)
            problem = f"{_rule_of(limit)}. It has {left} left, and this prompt has {prompt_tokens}."
            raise ApiError(429, "rate_limit_exceeded", problem, retry_after_s=wait_s)

    def claims(self, claims: TokenClaims, limits: list[TokenLimit], prompt_tokens: int) -> list[ClaimTokens]:
        """Returns those that a prompt needs. Call it before that is charged."""
        needed = [claims.needed(limit, self._buckets.used_s(limit), prompt_tokens) for limit in limits]
        return [each for each in needed if each]

    def headers(self, limits: list[TokenLimit]) -> bytes:
        """Describes whichever limit has the fewest tokens left."""
        limit = min(limits, key=self._remaining)
        reset = _duration(self._buckets.used_s(limit))
        return (
            b"x-ratelimit-limit-tokens: %d\r\nx-ratelimit-remaining-tokens: %d\r\nx-ratelimit-reset-tokens: %b\r\n"
            % (
                limit[2],
                self._remaining(limit),
                reset.encode(),
            )
        )

    def open(
        self,
        stream: Hashable,
        limits: list[TokenLimit],
        prompt_tokens: int,
        extent: Callable[[], tuple[int, int]],
    ) -> None:
        meter = self._meters[stream] = _Meter(limits, extent, extent()[1], prompt_tokens)
        self._spend(meter, prompt_tokens)

    def close(self, stream: Hashable, *, was_accepted: bool) -> None:
        self.charge_reply(stream)
        if (meter := self._meters.pop(stream, None)) and not was_accepted:
            self._spend(meter, -meter.prompt_tokens)

    def charge_replies(self) -> None:
        """Called each second."""
        for stream in self._meters:
            self.charge_reply(stream)

    def charge_reply(self, stream: Hashable) -> None:
        if not (meter := self._meters.get(stream)):
            return
        start, end = meter.extent()
        if (tokens := end - max(start, meter.charged_position)) > 0:
            meter.charged_position = end
            self._spend(meter, tokens)

    def _spend(self, meter: _Meter, tokens: int) -> None:
        for limit in meter.limits:
            self._buckets.spend(limit, tokens)

    def _wait_s(self, limit: TokenLimit, tokens: int) -> float:
        return self._buckets.used_s(limit) + BUCKET_S * (tokens / limit[2] - 1)

    def _remaining(self, limit: TokenLimit) -> int:
        return max(round(limit[2] * (1 - self._buckets.used_s(limit) / BUCKET_S) - 0.499), 0)


def taken_elsewhere(limit: TokenLimit, wait_s: float) -> ApiError:
    problem = f"{_rule_of(limit)}. Its other requests have just taken what this prompt needs."
    return ApiError(429, "rate_limit_exceeded", problem, retry_after_s=wait_s)


def _rule_of(limit: TokenLimit) -> str:
    _, model, tokens = limit
    return f"This tenant may use {tokens} tokens a minute{f' of {model}' if model else ''}"


def _duration(seconds: float) -> str:
    """Writes a time as OpenAI does, such as `120ms`, `7.5s` or `6m0s`."""
    minutes, ms = divmod(round(1000 * seconds), 60_000)
    if minutes:
        return f"{minutes}m{ms / 1000:g}s"
    return f"{ms}ms" if 0 < ms < 1000 else f"{ms / 1000:g}s"
