"""The errors for a request that does not fit its model's context window.

Clients know them by their words, and then shorten the conversation or lower the limit. LiteLLM, LangChain and
Claude Code look for "prompt is too long" or "exceed context limit", and Claude Code reads the numbers that follow.
In a stream, LangChain looks for "exceeds the context window". Others know only OpenAI's "maximum context length".
"""

from lanternfall.api.errors import ApiError

OVERFLOW = "context_length_exceeded"


def overflow(why: str, field: str | None) -> ApiError:
    """For any request that would fit with a shorter prompt."""
    return ApiError(
        400, OVERFLOW, f"{why} The prompt is too long, so the request exceeds the context window.", field
    )


def prompt_too_long(field: str, prompt_tokens: int | None, window_tokens: int) -> ApiError:
    """`prompt_tokens` is None if they were not all counted."""
    count = prompt_tokens or f"at least {window_tokens}"
    message = (
        f"The prompt is too long: {count} tokens > {window_tokens - 1} maximum. {_rule(window_tokens)}, "
        f"so `{field}` exceeds the context window."
    )
    return ApiError(400, OVERFLOW, message, field)


def limit_too_large(field: str, prompt_tokens: int, limit_tokens: int, window_tokens: int) -> ApiError:
    why = (
        f"The input length and `{field}` exceed context limit: {prompt_tokens} + {limit_tokens} > {window_tokens}. "
        f"{_rule(window_tokens)}."
    )
    return overflow(why, field) if limit_tokens < window_tokens else ApiError(400, OVERFLOW, why, field)


def _rule(window_tokens: int) -> str:
    return f"This model's maximum context length is {window_tokens} tokens, for prompt and reply together"
