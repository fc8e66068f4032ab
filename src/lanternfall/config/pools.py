"""A region's *pools*: the kinds of pod that it can have, each with its own profile and market.

A pod's name carries its pool, as in `us-pod-h100-7`. So every node knows any pod's speed and price from the fleet
file alone, and no report, order or stored record has to say it.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from lanternfall.config.cost_model import NotNegative, Positive, Profile
from lanternfall.config.fields import Name, Size, Url
from lanternfall.config.models import DEFAULT_PROFILE
from lanternfall.config.objectives import Objectives

Market = Literal["reserved", "spot", "on-demand"]
KvKind = tuple[int, int, str]  # Bytes for a token, layers and `kv_group`.
MAX_POOLS = 64  # In a fleet. The sizer weighs a move between every two.
_REFERENCE_TOKENS = 4096  # The ratio of two profiles' speeds changes little with the prompt.


class Pool(Struct, frozen=True, kw_only=True):
    name: Name
    market: Market
    profile: str = DEFAULT_PROFILE
    pods: Size = 0  # How many of the region's starting pods it has. A reserved pool always has that many.
    max_pods: Size | None = None  # A rented pool's quota. By default, the region's.
    # For one pod. By default, the profile's price in that market, and nothing for a reserved pool.
    usd_per_hour: NotNegative | None = None
    price_command: Annotated[str, Meta(pattern=r"\S")] | None = None  # It prints a rented pool's price now.
    price_every_s: Positive = 60.0
    engines: tuple[Url, ...] = ()  # A reserved pool's own engines, which no controller starts or stops.
    kv_group: str = ""  # Pods exchange KV cache only if they agree on this, and on the cache's shape.

    @property
    def is_reserved(self) -> bool:
        return self.market == "reserved"

    def billed_pods(self, pods: int) -> int:
        """A reserved pool is paid for whole."""
        return max(pods, self.pods * self.is_reserved)

    def quota_pods(self, default: int) -> int:
        return self.pods if self.is_reserved else default if self.max_pods is None else self.max_pods


def relative_speed(own: Profile, other: Profile, objectives: Objectives, decode_share: float) -> float:
    """How many pods of the other profile one pod is worth, for work of which `decode_share` is decode."""
    if own is other:
        return 1.0

    def decode_lanes(profile: Profile) -> float:
        return profile.decode_load_s(1, _REFERENCE_TOKENS) / objectives.decode_room_s(profile)

    prefill = own.prefill_s(_REFERENCE_TOKENS) / other.prefill_s(_REFERENCE_TOKENS)
    decode = max(decode_lanes(own), 1e-12) / max(decode_lanes(other), 1e-12)
    return own.lanes / other.lanes / ((1 - decode_share) * prefill + decode_share * decode)
