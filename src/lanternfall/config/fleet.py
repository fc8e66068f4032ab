"""The fleet file: the regions, pods, links and tenants that exist, and the SLOs that they are held to.

Every node reads the same file and works out its own limits from it, such as its quota on each link. No node has
to ask another for them, so they still hold while the store or a link gate is away.
"""

import math
from collections import Counter
from functools import cached_property
from typing import Annotated

from msgspec import Meta, Struct, field
from msgspec.structs import asdict, replace

from lanternfall.config.abilities import REAL, SIMULATED
from lanternfall.config.aliases import Split
from lanternfall.config.cost_model import Count, NotNegative, Positive, Profile
from lanternfall.config.fields import Delay, Gbps, Name, PositiveSize, Sha256, Size, Url
from lanternfall.config.models import (
    DEFAULT_MODEL,
    MAX_MODELS,
    TOP_LEVEL_KEYS,
    Aliases,
    Inputs,
    Lineage,
    Model,
    ModelSpec,
    first_deal,
    salt_of,
)
from lanternfall.config.models import DEFAULT_PROFILE as DEFAULT_PROFILE
from lanternfall.config.objectives import Objectives
from lanternfall.config.pools import KvKind, Pool, relative_speed
from lanternfall.config.tenants import Tenant

ANY_GEO = "global"  # As a request's `inference_geo`, it narrows nothing.
BYTES_PER_S_PER_GBPS = 125_000_000
STORE_COUNTS = (1, 3, 5)  # Odd, for a majority. Each node has everything, and NATS keeps at most five copies.
SCHEDULERS_PER_TRIO = 12  # Of recorders.
_LARGE_FLEET_PODS = 1000  # As planned. With fewer, a settler takes a few hundredths of a core.
MIN_CELL_SCHEDULERS = 2  # So that the loss of one leaves no cell without any.


class Region(Struct, frozen=True, kw_only=True, dict=True):
    name: Name
    cloud: str
    prefill_pods: Size
    decode_pods: Size
    schedulers: Size = 2
    # One owns the region's outbound links, and one stands by. Each further three record.
    gates: PositiveSize = 2
    # How many nodes may be started by hand here. Each needs a quota lease on the region's links.
    # Gain: nodes can be added without putting a link over its share; not measured. Why off: an unused lease is
    # share that nobody else may use. Turn on: before starting a node that this file does not name.
    # See journal/renting-pods-from-kubernetes.md.
    guests: Annotated[int, Meta(ge=0, le=16)] = 0
    # Both minimums. Gain: a floor under the sizer. Simulated, regions of eight servers made 0.3% of requests
    # late, and regions of two 1.5 to 3%. Why off: those pods are paid for while they idle. Turn on: with eight in
    # all for a region of servers, or for bursts shorter than `boot_s`. See journal/a-cheaper-reserve.md.
    min_prefill_pods: Size = 0
    min_decode_pods: Size = 0
    max_pods: PositiveSize | None = None  # The cloud's quota; twice the starting size if not given.
    prefill_profile: str = DEFAULT_PROFILE
    decode_profile: str = DEFAULT_PROFILE
    # The base spot price here, as a multiple of the profile's.
    spot_price_factor: Annotated[float, Meta(ge=1e-9, le=1e6)] = 1.0
    preemption_notice_s: Delay = 30.0
    utc_offset_h: Annotated[float, Meta(ge=-24, le=24)] = 0.0
    engines: tuple[Url, ...] = ()  # A vLLM server for each pod, prefill pods first. Else they are simulated.
    # Whether they can transfer KV cache to each other, with `kv_transfer_params`.
    # Gain: separate prefill pods, and fetched prefixes. Simulated on four CPU engines it gained nothing: 6.6
    # requests/s against 6.8 with no transfers on `peak`, and 8.8 either way on agents. Not measured on GPUs.
    # Why off: the engines need a KV connector. Turn on: if they have one, and the region has prefill pods.
    # See journal/the-race-on-vllm.md.
    engines_hand_off: bool = False
    geo: Name | None = None  # Its geography. With none, it gets no content that is bound to one.
    pools: tuple[Pool, ...] = ()

    @cached_property
    def pool_named(self) -> dict[str, Pool]:
        """Its pools, which between them have all its starting pods. If it lists none, each market is one."""
        pools = [replace(pool, pods=pool.pods or len(pool.engines)) for pool in self.pools] or [
            Pool(name="spot", market="spot", profile=self.decode_profile),
            Pool(name="on-demand", market="on-demand", profile=self.decode_profile),
        ]
        rest = max(self.pods - sum(pool.pods for pool in pools), 0)
        first = min(pools, key=lambda pool: (pool.is_reserved, pool.quota_pods(self.pods) < pool.pods + rest))
        return {pool.name: pool for pool in pools} | {first.name: replace(first, pods=first.pods + rest)}

    def pod_name(self, pool: str, number: int) -> str:
        return f"{self.name}-pod-{pool}-{number}" if self.pools else f"{self.name}-pod-{number}"

    def pool_named_in(self, pod: str) -> Pool | None:
        """The listed pool that a pod's name gives. A pod with none has the region's own profiles."""
        name = pod.removeprefix(prefix := f"{self.name}-pod-").rpartition("-")[0]
        return self.pool_named.get(name) if self.pools and pod.startswith(prefix) else None

    def is_rented_name(self, pod: str) -> bool:
        """Whether it is a name that the controller gives its pods."""
        pool, (stem, _, serial) = self.pool_named_in(pod), pod.rpartition("-")
        return serial.isdecimal() and (not pool.engines if pool else stem == f"{self.name}-pod")

    def pool_of(self, pod: str, *, spot: bool = True) -> Pool:
        """The pool that a rented pod counts in. If its name gives none, that is the first of its market."""
        return self.pool_named_in(pod) or min(
            self.pool_named.values(), key=lambda pool: (pool.is_reserved, (pool.market == "spot") != spot)
        )

    @cached_property
    def starting_pods(self) -> dict[str, Pool]:
        """By name, with the prefill pods first."""
        return {self.pod_name(p.name, n): p for p in self.pool_named.values() for n in range(p.pods)}

    @cached_property
    def engine_urls(self) -> dict[str, str]:
        """The engines that the fleet file lists here, by the name of the pod that wraps each."""
        return {f"{self.name}-pod-{n}": url for n, url in enumerate(self.engines)} | {
            self.pod_name(pool.name, n): url for pool in self.pools for n, url in enumerate(pool.engines)
        }

    def quota_of(self, pool: Pool) -> int:
        return pool.quota_pods(self.quota_pods)

    @property
    def pods(self) -> int:
        return self.prefill_pods + self.decode_pods

    @property
    def min_pods(self) -> int:
        """The fewest that a sizer may leave. A region that starts with a decode pod always keeps one."""
        decode_pods = max(self.min_decode_pods, min(self.decode_pods, 1))
        return min(self.min_prefill_pods + decode_pods, self.quota_pods)

    @cached_property
    def quota_pods(self) -> int:
        quotas = [pool.quota_pods(2 * self.pods) for pool in self.pool_named.values() if self.pools]
        return self.max_pods or sum(quotas) or 2 * self.pods

    @property
    def planned_pods(self) -> int:
        """The size that the region's pools are planned for. No sizer adds to engines that are listed by name."""
        return self.max_pods or len(self.engines) or self.quota_pods


class Link(Struct, frozen=True, kw_only=True):
    """One direction between two regions."""

    source: str = field(name="from")
    target: str = field(name="to")
    reserved_gbps: Gbps  # Our share: never exceeded in any one second.
    rtt_ms: Annotated[float, Meta(ge=0, le=10_000)]
    egress_usd_per_gb: NotNegative = 0.0
    # True capacity at the start. Only the link emulator reads it.
    emulated_gbps: Annotated[float, Meta(ge=1e-6, le=1e6)] | None = None

    @property
    def reserved_bytes_per_s(self) -> float:
        return self.reserved_gbps * BYTES_PER_S_PER_GBPS

    @property
    def delay_s(self) -> float:
        return self.rtt_ms / 2000


class Sizing(Struct, frozen=True, kw_only=True):
    """The controller's settings."""

    v: Positive = 1.5  # Higher saves dollars, lower saves delay.
    slot_s: Annotated[float, Meta(ge=1, le=86_400)] = 15.0
    preemptions_per_pod_hour: NotNegative = 0.44  # What to expect of spot pods, until it has been measured.
    surge_share: NotNegative = 0.45  # The largest sudden rise in demand that headroom is ever kept for.
    # After this long without a surge, half of that headroom is given up.
    # Gain: at 600, about 10% less rent (fluid model). Why off: a first large surge or reclaim is then not held.
    # Turn on: if a few bad minutes on some days are acceptable. See journal/keeping-the-whole-reserve.md.
    surge_trial_s: NotNegative = 1e9
    # Of requests: more than this builds up debt.
    miss_share: Annotated[float, Meta(ge=1e-9, le=0.02)] = 0.005
    # When this share of a minute's requests miss their SLO, each miss counts twice, and more in a deeper shortage.
    miss_share_in_a_minute: Annotated[float, Meta(ge=1e-9, le=1)] = 0.05


class RemovedModel(Struct, frozen=True):
    """A model as it was before it, or one of its adapters, was removed."""

    model: Model
    profile: Profile


class Fleet(Struct, frozen=True, kw_only=True, dict=True):
    name: str
    regions: Annotated[tuple[Region, ...], Meta(min_length=1, max_length=32)]
    links: tuple[Link, ...] = ()
    profiles: dict[str, Profile] = field(default_factory=lambda: {DEFAULT_PROFILE: Profile()})
    tenants: tuple[Tenant, ...] = (Tenant(name="default"),)
    models: Annotated[tuple[Model, ...], Meta(max_length=MAX_MODELS)] = ()
    aliases: Aliases = field(default_factory=dict)
    first_model: str = ""  # The first that the fleet was ever published with, if that is not the first now.
    # `publish` fills in these three. Each name that running nodes may have served has its `meaning_digest`.
    model_digests: dict[str, str] = field(default_factory=dict)
    lineage: Lineage | None = None
    # By tokenizer, packed, since pods have no tokenizer files. That of the top-level `tokenizer` may be left out.
    alphabets: dict[str, bytes] = field(default_factory=dict)
    # This key and the next seven describe the one model of a fleet that lists no `models`.
    model: str = DEFAULT_MODEL
    revision: str = ""  # Any name for this version of the model. Other weights need another.
    config_sha256: Sha256 = ""  # Of its configuration files, as in docs/engines.md.
    weights_sha256: Sha256 = ""
    tokenizer: str | None = None  # The path of a tokenizer.json.
    chat_template: str | None = None  # The path of a Jinja template.
    # Gain: clients can use them; not measured. Why off: the engines must have them. Turn on: for each that they
    # serve. A CPU engine also needs a spare slot. See journal/relayed-replies.md.
    adapters: tuple[str, ...] = ()  # LoRA adapters that clients may name, as the real engines name them.
    # Gain: clients get the engine's own parsing of reasoning; not measured. Why off: vLLM 0.32 shows by itself
    # that it has a parser. Turn on: for an engine that has one and does not show it.
    # See journal/the-engine-makes-the-prompt.md.
    engines_parse_reasoning: bool = False  # They run with a reasoning parser, so every chat is a passthrough.
    inputs: Inputs = ("text",)  # As in `Model`.
    # Gain: pages of those origins can call the API from a browser. Why off: such a page holds a key. Turn on: for
    # your own web applications. See journal/one-path-for-every-dialect.md.
    cors_origins: tuple[
        Annotated[str, Meta(pattern=r"\A(\*|[a-z][-+.a-z0-9]*://[-.:a-z0-9\[\]]+)\Z")], ...
    ] = ()
    stores: Count = 3
    store_regions: tuple[Name, ...] = ()  # One for each store node. By default, the first regions in turn.
    controllers: Size = 2
    # A region has a cell for each this many pods, if it has the schedulers for them. See docs/cells.md.
    cell_pods: PositiveSize = 144
    boot_s: Delay = 120.0
    role_change_s: Delay = 10.0
    objectives: Objectives = Objectives()
    sizing: Sizing = Sizing()
    # Gain: real engines follow demand. Live, on CPUs, a second one was serving 78 and 41 s into a surge (two
    # runs); the saving was not measured. Why off: every site starts engines differently, so it needs the
    # operator's commands. Turn on: with `--commands` or `--kubernetes`. See journal/starting-real-engines.md.
    rents_engines: bool = False  # Whether pods have real engines that the controller starts and stops.
    # Gain: engines that Kubernetes already runs are served; not measured. Why off: the fleet then has no pods of
    # its own. Turn on: with `lanternfall discover`. See journal/a-helm-chart.md.
    discovers_engines: bool = False  # Whether pods have real engines that something else starts and stops.
    # Gain: other routers can be compared with us on the same pods; no gain to serving was measured. Why off:
    # requests there pass no scheduler, so they are neither recorded nor billed. Turn on: for such a comparison.
    # See journal/real-routers-on-our-pods.md.
    pod_doors: bool = False  # Whether simulated pods also serve vLLM's HTTP dialect, for other routers.
    # Gain: real engines' KV cache is shipped and streamed between regions where that beats computing it again. Why
    # off: gates then learn a link's capacity only from transfers. Turn on: if the engines have a shelf, and the
    # links are cheap. See journal/the-shelf.md.
    kv_crosses_regions: bool = False
    # Simulated KV cache is sent as this many times fewer real bytes than the link is charged for.
    cache_shrink: Annotated[int, Meta(ge=1, le=10**6)] = 1000
    scale: Positive = 1.0  # What this fleet has been scaled by. Built-in workloads scale their rates with it.
    # `publish` fills in these two as well. The models, newest first, are kept for their last streams' resumes.
    removed_models: tuple[RemovedModel, ...] = ()
    alias_splits: dict[str, Split] = field(default_factory=dict)

    @property
    def bulk_shrink(self) -> int:
        """How many bytes a link is charged for each real byte of KV cache or of a probe."""
        return 1 if self.kv_crosses_regions else self.cache_shrink

    @property
    def top_level_model(self) -> Model:
        return Model(name=self.model, **{key: getattr(self, key) for key in TOP_LEVEL_KEYS})

    @property
    def served_models(self) -> tuple[Model, ...]:
        return self.models or (self.top_level_model,)

    @cached_property
    def model_named(self) -> dict[str, ModelSpec]:
        return {
            model.name: self._spec_of(model, self.profiles[model.profile_name])
            for model in self.served_models
        }

    @cached_property
    def removed_specs(self) -> list[ModelSpec]:
        return [self._spec_of(each.model, each.profile) for each in self.removed_models]

    def spec_of(self, name: str) -> ModelSpec | None:
        """A model that is listed, or that was removed and may still have streams."""
        return self.model_named.get(name) or next((s for s in self.removed_specs if s.name == name), None)

    def _spec_of(self, model: Model, profile: Profile) -> ModelSpec:
        return ModelSpec(
            **asdict(model),
            profile=profile,
            abilities=REAL if self.has_real_engines else SIMULATED,
            salt=salt_of(model.name, self.first_model or self.served_models[0].name),
        )

    @cached_property
    def default_model(self) -> ModelSpec:
        """The model of a request that names none."""
        return next(iter(self.model_named.values()))

    @cached_property
    def starting_models(self) -> dict[str, ModelSpec]:
        """The model of each simulated pod that the fleet starts with, by its name."""
        models = list(self.model_named.values())
        if len(models) == 1 or self.has_real_engines:
            return {}
        pods = [
            (n < region.prefill_pods, name)
            for region in self.regions
            for n, name in enumerate(region.starting_pods)
        ]
        dealt: dict[str, ModelSpec] = {}
        for prefills in (False, True):
            names = [name for is_prefill, name in pods if is_prefill == prefills]
            dealt.update(zip(names, first_deal(models, len(names), len(self.regions)), strict=True))
        for region in self.regions:
            for name in [name for name in region.starting_pods if not dealt[name].may_run_in(region.name)]:
                counts = Counter([model.name for model in dealt.values()])
                allowed = [model for model in models if model.may_run_in(region.name)]
                dealt[name] = min(allowed, key=lambda model: counts[model.name] / model.share)
        return dealt

    def for_model(self, model: ModelSpec) -> "Fleet":
        """Returns the fleet as it would be if that were its only model, and ran on every pod."""
        profiles = self.profiles
        if model.profile_name != DEFAULT_PROFILE:
            profiles = dict.fromkeys([*profiles, model.profile_name], model.profile)
        entry = Model(**{key: getattr(model, key) for key in Model.__struct_fields__})
        return replace(
            self,
            models=(entry,),
            aliases={},
            first_model=self.first_model or self.served_models[0].name,
            profiles=profiles,
            model=model.name,
            **{key: getattr(model, key) for key in TOP_LEVEL_KEYS},
        )

    @cached_property
    def region_named(self) -> dict[str, Region]:
        return {region.name: region for region in self.regions}

    @cached_property
    def geos(self) -> list[str]:
        return sorted({region.geo for region in self.regions if region.geo})

    @cached_property
    def link_between(self) -> dict[tuple[str, str], Link]:
        return {(link.source, link.target): link for link in self.links}

    @cached_property
    def _tenant_objectives(self) -> dict[str, Objectives]:
        return {tenant.id: tenant.objectives.over(self.objectives) for tenant in self.tenants}

    def objectives_of(self, tenant: str) -> Objectives:
        return self._tenant_objectives.get(tenant, self.objectives)

    def ttft_s(self, tenant: str, prompt_tokens: int, model: ModelSpec | None = None) -> float:
        """How long that tenant's request may wait for its first token."""
        return self.objectives_of(tenant).ttft_s((model or self.default_model).profile, prompt_tokens)

    @cached_property
    def has_real_engines(self) -> bool:
        """Says how pods are started and identified. To serve a request, ask its model's `abilities`."""
        return self.rents_engines or self.discovers_engines or any(each.engine_urls for each in self.regions)

    @cached_property
    def default_profile(self) -> Profile:
        """The profile that latency limits are stated in."""
        return self.profiles[DEFAULT_PROFILE]

    def profile_of(self, region: str, role: str, model: ModelSpec | None = None, pod: str = "") -> Profile:
        if model and model.profile_name != DEFAULT_PROFILE:
            return model.profile
        place = self.region_named[region]
        if place.pools and (pool := place.pool_named_in(pod)):
            return self.profiles[pool.profile]
        return self.profiles[place.prefill_profile if role == "prefill" else place.decode_profile]

    def size_of(self, region: str, pool: Pool, decode_share: float) -> float:
        """How many pods of the region's decode profile one of that pool is worth. Loads are summed in those."""
        unit = self.profile_of(region, "decode")
        return relative_speed(self.profiles[pool.profile], unit, self.objectives, decode_share)

    def kv_kind_of(self, region: str, pod: str, model: ModelSpec | None = None) -> KvKind:
        """Two pods of one model can exchange KV cache only if they have the same."""
        profile = self.profile_of(region, "decode", model, pod)
        pool = self.region_named[region].pool_named_in(pod)
        return profile.kv_bytes_per_token, profile.layers, pool.kv_group if pool else ""

    def listed_prices(self, region: str, role: str = "decode") -> dict[str, float]:
        """By pool: the fleet file's dollars for one pod and hour."""
        place, prices = self.region_named[region], {}
        for name, pool in place.pool_named.items():
            profile = self.profile_of(region, role, pod=place.pod_name(name, 0))
            spot_usd = profile.spot_usd_per_hour * place.spot_price_factor
            usual = {"reserved": 0.0, "spot": spot_usd, "on-demand": profile.on_demand_usd_per_hour}
            prices[name] = usual[pool.market] if pool.usd_per_hour is None else pool.usd_per_hour
        return prices

    @cached_property
    def has_pools(self) -> bool:
        return any(region.pools for region in self.regions)

    def cells_in(self, region: str) -> int:
        """Counts a region's cells. They grow with it, to about twice their size at its quota."""
        place = self.region_named[region]
        by_pods = max(place.pods, place.quota_pods // 2) // self.cell_pods
        return max(min(by_pods, place.schedulers // MIN_CELL_SCHEDULERS), 1)

    def delay_s(self, source: str, target: str) -> float:
        return 0.0 if source == target else self.link_between[source, target].delay_s

    def rtt_s(self, one: str, other: str) -> float:
        return self.delay_s(one, other) + self.delay_s(other, one)

    @property
    def is_large(self) -> bool:
        return sum(region.planned_pods for region in self.regions) >= _LARGE_FLEET_PODS

    def scaled(self, factor: float) -> "Fleet":
        """More or fewer pods and schedulers, on the same links."""
        if factor == 1:
            return self
        regions = tuple(_scale_region(region, factor, self.cells_in(region.name)) for region in self.regions)
        return replace(self, regions=regions, scale=self.scale * factor)


def _scale_region(region: Region, factor: float, cells: int) -> Region:
    def scale(pods: int) -> int:
        return max(round(pods * factor), 1) if pods else 0

    pools = tuple(
        replace(pool, pods=scale(pool.pods), max_pods=pool.max_pods and scale(pool.max_pods))
        for pool in region.pools
    )
    pods = max(scale(region.pods), sum(pool.pods for pool in pools))
    decode_pods = min(pods, math.ceil(region.decode_pods * factor - 1e-9))
    return replace(
        region,
        prefill_pods=pods - decode_pods,
        decode_pods=decode_pods,
        # In proportion down to one cell. Below that by a square root, which leaves a replica to resume at.
        schedulers=math.ceil(region.schedulers * max(factor, math.sqrt(factor / cells)) - 1e-9),
        min_prefill_pods=min(scale(region.min_prefill_pods), pods - decode_pods),
        min_decode_pods=min(scale(region.min_decode_pods), decode_pods),
        max_pods=region.max_pods and max(scale(region.max_pods), pods),
        pools=pools,
    )
