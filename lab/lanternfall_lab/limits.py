"""The limits that requests are scored by.

They belong to the scorer, and the system under test never reads them: it takes its objectives from the fleet
file. So a fleet file with looser objectives changes what the system does, but not what counts as good.
"""

from lanternfall.config.cost_model import Profile

TPOT_LIMIT_S = 0.050  # Token i of a good reply arrives within the TTFT limit plus i of these.
MAX_GAP_S = 2.0  # No gap between the tokens of a good reply is longer.
PROMPT_BAND_TOKENS = (2000, 8000, 32_001)  # Prompts of every length between these must be served well.
HELD_OVERALL, HELD_IN_EACH_PART, HELD_GAP_P99_MS = 0.99, 0.95, 250
HELD_TOKENS = 0.99  # To be held for all, this share of the tokens offered belongs to good requests.
HELD_WARM_TURNS = 0.95  # To be held for all, this share of warm turns is prompt.
WARM_FOR_S = 60.0  # A good reply's prompt makes later turns warm for this long after it has ended.
WARM_BLOCK_TOKENS = 512  # A trace's block, since a trace says nothing of any finer sharing.


def ttft_limit_s(profile: Profile, prompt_tokens: int) -> float:
    """How long a good request may wait for its first token."""
    return 0.5 + 2 * profile.prefill_s(prompt_tokens)


def warm_ttft_limit_s(profile: Profile, prompt_tokens: int, warm_tokens: int) -> float:
    """How long a prompt turn may wait for its first token, if that many of its tokens are warm."""
    return 1.0 + 2 * profile.prefill_s(prompt_tokens - warm_tokens, warm_tokens)


def decode_lane_s(profile: Profile, prompt_tokens: float, reply_tokens: float) -> float:
    """How much of a full lane's time a reply takes, if its tokens come as slowly as they may."""
    share_of_lane = profile.decode_load_s(1, prompt_tokens + reply_tokens / 2) / (
        TPOT_LIMIT_S - profile.decode_d_ms / 1000
    )
    return share_of_lane * (reply_tokens - 1) * TPOT_LIMIT_S
