"""The fleet file: what exists, where, and what it costs."""

import math
from functools import cached_property
from typing import Annotated

from msgspec import Meta, Struct, field
from msgspec.structs import replace

from lanternfall.config.cost_model import Count, NotNegative, Positive, Profile
from lanternfall.config.fleet_objectives import Objectives, TenantObjectives

BYTES_PER_S_PER_GBPS = 125_000_000
DEFAULT_PROFILE = "default"
_REAL_ENGINES_ADMISSION_WAIT_S = 60.0

Name = Annotated[str, Meta(pattern=r"^[a-z0-9][a-z0-9-]{0,31}$")]
Url = Annotated[str, Meta(pattern=r"^https?://\S+$")]
Size = Annotated[int, Meta(ge=0)]


class Region(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    name: Name
    cloud: str
    prefill_pods: Size
    decode_pods: Size
    schedulers: Size = 2
    gates: Count = 2  # One owns the region's outbound links; the rest stand by.
    # Quota leases in the links' shares, for nodes started by hand.
    guests: Annotated[int, Meta(ge=0, le=16)] = 0
    min_prefill_pods: Size = 0
    min_decode_pods: Size = 0
    max_pods: Count | None = None  # The cloud's quota; twice the starting size if not given.
    prefill_profile: str = DEFAULT_PROFILE
    decode_profile: str = DEFAULT_PROFILE
    spot_price_factor: Positive = 1.0  # The base spot price here, as a multiple of the profile's.
    preemption_notice_s: NotNegative = 30.0
    utc_offset_h: float = 0.0
    engines: tuple[Url, ...] = ()  # A vLLM server for each pod, prefill pods first. Else they are simulated.
    engines_hand_off: bool = False  # Whether they can pass cache to each other, with `kv_transfer_params`.

    @property
    def pods(self) -> int:
        return self.prefill_pods + self.decode_pods

    @property
    def min_pods(self) -> int:
        """The fewest that a sizer may leave. A region that starts with a decode pod always keeps one."""
        decode_pods = max(self.min_decode_pods, min(self.decode_pods, 1))
        return min(self.min_prefill_pods + decode_pods, self.quota_pods)

    @property
    def quota_pods(self) -> int:
        return self.max_pods or 2 * self.pods

    @property
    def planned_pods(self) -> int:
        """As many as it should be arranged for. No sizer adds to engines that are listed by name."""
        return self.max_pods or len(self.engines) or self.quota_pods


class Link(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """One direction between two regions."""

    source: str = field(name="from")
    target: str = field(name="to")
    reserved_gbps: Annotated[float, Meta(ge=0.1)]  # Our share: never exceeded in any one second.
    rtt_ms: NotNegative
    egress_usd_per_gb: NotNegative = 0.0
    emulated_gbps: Positive | None = None  # True capacity at the start. Only the emulated world reads it.

    @property
    def reserved_bytes_per_s(self) -> float:
        return self.reserved_gbps * BYTES_PER_S_PER_GBPS

    @property
    def delay_s(self) -> float:
        return self.rtt_ms / 2000


class Tenant(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    name: Name
    key_sha256: tuple[Annotated[str, Meta(pattern="^[0-9a-f]{64}$")], ...] = ()  # Several, for rotation.
    weight: Positive = 1.0  # Its share of capacity when there is not enough.
    cache_domain: str | None = None  # Tenants of one domain share prefixes. By default each has its own.
    max_requests_per_s: Positive | None = None  # At each scheduler.
    max_streams: Count | None = None  # At each scheduler.
    objectives: TenantObjectives = TenantObjectives()


class Sizing(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The controller's settings."""

    v: Positive = 1.5  # Higher saves dollars, lower saves delay.
    slot_s: Annotated[float, Meta(ge=1)] = 15.0
    preemptions_per_pod_hour: NotNegative = 0.44  # What to expect of spot pods, until it has been measured.
    surge_share: NotNegative = 0.5  # The largest sudden rise in demand that room is ever kept for.
    surge_trial_s: NotNegative = 600.0  # All of that room is kept for this long at first, and half for ever.
    miss_share: Annotated[float, Meta(gt=0, le=0.02)] = 0.005  # Of requests: more than this builds up debt.
    # A shortage that misses this share of a minute's requests costs twice its misses, and a deeper one more.
    miss_share_in_a_minute: Annotated[float, Meta(gt=0, le=1)] = 0.05


class Fleet(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True, dict=True):
    name: str
    regions: Annotated[tuple[Region, ...], Meta(min_length=1, max_length=32)]
    links: tuple[Link, ...] = ()
    profiles: dict[str, Profile] = field(default_factory=lambda: {DEFAULT_PROFILE: Profile()})
    tenants: tuple[Tenant, ...] = (Tenant(name="default"),)
    model: str = "lanternfall"
    tokenizer: str | None = None  # The path of a tokenizer.json.
    chat_template: str | None = None  # The path of a Jinja template.
    adapters: tuple[str, ...] = ()  # LoRA adapters that clients may name, as the real engines name them.
    engines_parse_reasoning: bool = False  # They run with a reasoning parser, so every chat is relayed.
    stores: Count = 3
    controllers: Size = 2
    boot_s: NotNegative = 120.0
    role_change_s: NotNegative = 10.0
    objectives: Objectives = Objectives()
    sizing: Sizing = Sizing()
    rents_engines: bool = False  # Whether pods have real engines that the controller starts and stops.
    pod_doors: bool = False  # Whether simulated pods also serve vLLM's HTTP dialect, for other routers.
    cache_shrink: Count = 1000  # Cache crosses a link as this many times fewer real bytes than it is charged.
    scale: Positive = 1.0  # What this fleet has been scaled by. Built-in workloads scale their rates with it.

    @cached_property
    def region_named(self) -> dict[str, Region]:
        return {region.name: region for region in self.regions}

    @cached_property
    def link_between(self) -> dict[tuple[str, str], Link]:
        return {(link.source, link.target): link for link in self.links}

    @cached_property
    def _tenant_objectives(self) -> dict[str, Objectives]:
        return {tenant.name: tenant.objectives.over(self.objectives) for tenant in self.tenants}

    @cached_property
    def max_shed(self) -> float:
        """The highest limit on shedding that any tenant has."""
        return max([each.shed for each in (self.objectives, *self._tenant_objectives.values())])

    def objectives_of(self, tenant: str) -> Objectives:
        return self._tenant_objectives.get(tenant, self.objectives)

    def ttft_s(self, tenant: str, prompt_tokens: int) -> float:
        """How long that tenant's request may wait for its first token."""
        return self.objectives_of(tenant).ttft_s(self.default_profile, prompt_tokens)

    def admission_wait_s(self, tenant: str) -> float:
        """How long that tenant's request may wait for a pod. Clients of real engines are used to being queued."""
        if (wait_ms := self.objectives_of(tenant).admission_wait_ms) is not None:
            return wait_ms / 1000
        return _REAL_ENGINES_ADMISSION_WAIT_S if self.has_real_engines else 0.0

    @property
    def has_real_engines(self) -> bool:
        return self.rents_engines or any(region.engines for region in self.regions)

    @property
    def default_profile(self) -> Profile:
        """The profile that latency limits are stated in."""
        return self.profiles[DEFAULT_PROFILE]

    def profile_of(self, region: str, role: str) -> Profile:
        place = self.region_named[region]
        return self.profiles[place.prefill_profile if role == "prefill" else place.decode_profile]

    def delay_s(self, source: str, target: str) -> float:
        return 0.0 if source == target else self.link_between[source, target].delay_s

    def rtt_s(self, one: str, other: str) -> float:
        return self.delay_s(one, other) + self.delay_s(other, one)

    def scaled(self, factor: float) -> "Fleet":
        """More or fewer pods and schedulers, on the same links."""
        if factor == 1:
            return self
        regions = tuple(_scale_region(region, factor) for region in self.regions)
        return replace(self, regions=regions, scale=self.scale * factor)


def _scale_region(region: Region, factor: float) -> Region:
    def scale(pods: int) -> int:
        return max(round(pods * factor), 1) if pods else 0

    pods = scale(region.pods)
    decode_pods = min(pods, math.ceil(region.decode_pods * factor - 1e-9))
    return replace(
        region,
        prefill_pods=pods - decode_pods,
        decode_pods=decode_pods,
        # A square root, so that a small fleet still has a replica to resume at.
        schedulers=math.ceil(region.schedulers * math.sqrt(factor)),
        min_prefill_pods=min(scale(region.min_prefill_pods), pods - decode_pods),
        min_decode_pods=min(scale(region.min_decode_pods), decode_pods),
        max_pods=region.max_pods and max(scale(region.max_pods), pods),
    )
