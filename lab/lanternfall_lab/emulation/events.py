"""What can happen to the world during a run. Both runtimes act on the same events."""

from typing import Annotated, Literal

from msgspec import Meta, Struct, field

from lanternfall.config.cost_model import Count, NotNegative, Positive
from lanternfall.protocol.node import Role

Fraction = Annotated[float, Meta(gt=0, le=1)]


class _Event(Struct, tag_field="event", frozen=True, kw_only=True, forbid_unknown_fields=True):
    at_s: NotNegative = 0.0


class OnNodes(_Event, frozen=True, kw_only=True):
    """Falls on `count` nodes, or `fraction` of them rounded up, or one. Without a region or role, any."""

    role: Role | None = None
    region: str | None = None
    count: Count | None = None
    fraction: Fraction | None = None


class SetLink(_Event, tag="link", frozen=True, kw_only=True):
    source: str = field(name="from")
    target: str = field(name="to")
    gbps: NotNegative


class SetPrice(_Event, tag="price", frozen=True, kw_only=True):
    factor: Positive
    region: str | None = None


class Preempt(OnNodes, tag="preempt", frozen=True, kw_only=True):
    notice_s: NotNegative = 0.0
    pick: Literal["busiest", "random"] = "random"


class Reclaim(_Event, tag="reclaim", frozen=True, kw_only=True):
    """The market takes back `fraction` of a region's spot pods, and sells none for `for_s`."""

    region: str
    fraction: Annotated[float, Meta(ge=0, le=1)]
    notice_s: NotNegative = 0.0
    for_s: NotNegative = 0.0


class SetBootFailures(_Event, tag="boot_failures", frozen=True, kw_only=True):
    """From now on, this share of launches boots, is billed, and never serves."""

    fraction: Annotated[float, Meta(ge=0, le=1)]


class Kill(OnNodes, tag="kill", frozen=True, kw_only=True):
    for_s: NotNegative = 0.0


class Pause(OnNodes, tag="pause", frozen=True, kw_only=True):
    for_s: NotNegative


class Wipe(OnNodes, tag="wipe", frozen=True, kw_only=True):
    for_s: NotNegative = 0.0


class Slow(OnNodes, tag="slow", frozen=True, kw_only=True):
    factor: Positive
    for_s: NotNegative


class Evict(_Event, tag="evict", frozen=True, kw_only=True):
    fraction: Fraction
    region: str | None = None


class Partition(_Event, tag="partition", frozen=True, kw_only=True):
    """With `one_way`, only what those regions send to the rest is lost."""

    regions: tuple[str, ...]
    for_s: NotNegative
    one_way: bool = False


MarketEvent = SetPrice | Reclaim | SetBootFailures  # What `Cloud.apply` takes.
Event = SetLink | MarketEvent | Preempt | Kill | Pause | Wipe | Slow | Evict | Partition
