"""The fleet file: the regions, pods, links and tenants that exist, and the SLOs that they are held to.

Every node reads the same file and works out its own limits from it, such as its quota on each link. No node has
to ask another for them, so they still hold while the store or a link gate is away.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from typing import Annotated, NamedTuple
from urllib.parse import parse_qs, urlsplit

from msgspec import UNSET, Meta, Struct, UnsetType, field
from msgspec.structs import asdict, replace

from lanternfall.config.cost_model import Count, NotNegative, Positive, Profile


class InputError(Exception):
    """A file or an option is wrong. The message names the field or line, and is shown with no traceback."""


BYTES_PER_S_PER_GBPS = 125_000_000
DEFAULT_PROFILE = "default"
STORE_COUNTS = (1, 3, 5)  # Odd, for a majority. Each node has everything, and NATS keeps at most five copies.
_REAL_ENGINES_ADMISSION_WAIT_S = 60.0

Name = Annotated[str, Meta(pattern=r"^[a-z0-9][a-z0-9-]{0,31}$")]
Url = Annotated[str, Meta(pattern=r"^https?://\S+$")]
Size = Annotated[int, Meta(ge=0, le=100_000)]
PositiveSize = Annotated[int, Meta(ge=1, le=100_000)]
Delay = Annotated[float, Meta(ge=0, le=86_400)]
Gbps = Annotated[float, Meta(ge=0.1, le=1e6)]


Milliseconds = Annotated[float, Meta(gt=0, le=3_600_000)]
Wait = Annotated[float, Meta(ge=0, le=600_000)]
Factor = Annotated[float, Meta(ge=1, le=1000)]
Share = Annotated[float, Meta(ge=0, le=1)]

# Decode steps aim a little below the TPOT SLO, so that a stream which was held up catches up again.
_STEP_SHARE_OF_TPOT = 0.99


class Objectives(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The latency objectives (SLOs) that an operator sets in the fleet file, and how much load may be shed.

    Schedulers refuse a request that cannot meet its TTFT SLO, and pods pack decode batches up to the TPOT
    SLO. TTFT, waiting and shedding concern one request, so a tenant may have its own. TPOT and the
    delivery interval belong to a batch that tenants share, so the whole fleet has one of each.
    """

    ttft_base_ms: Milliseconds = 500.0
    ttft_prefill_factor: Factor = 2.0  # Times the prompt's cold prefill time, added to the base.
    # How long a request that no pod can serve on time may queue. For the default, see `Fleet.admission_wait_s`.
    # It is off only with simulated engines. Gain: a burst is served and not refused. Live, on one CPU engine, all
    # 128 prompts were served, where a wait of 2 s refused 66 to 82. Why off: a wait costs goodput as an overload
    # begins, and without one the simulated figures do not move. Turn on: if callers would rather be late than
    # refused. See journal/waiting-at-admission.md.
    admission_wait_ms: Wait | None = None
    tpot_ms: Milliseconds = 50.0
    # A busy pod sends a stream its tokens this often. Silence is also how a lost pod is noticed.
    delivery_interval_ms: Annotated[float, Meta(ge=1, le=1000)] = 200.0
    # Where engines support it, a running context this long has its KV cache replicated, so that a failover is
    # quick.
    replicate_from_tokens: Annotated[int, Meta(ge=0, le=10**18)] = 0
    shed: Share = 1.0  # The largest share of requests that may be refused to make room for cheaper ones.
    shed_length_factor: Factor = 4.0  # Prompts of any one length may lose this many times that share.

    @property
    def tpot_s(self) -> float:
        return self.tpot_ms / 1000

    @property
    def delivery_interval_s(self) -> float:
        return self.delivery_interval_ms / 1000

    @property
    def step_target_s(self) -> float:
        """The decode step that batches are packed up to, since a step has a large fixed cost."""
        return _STEP_SHARE_OF_TPOT * self.tpot_s

    @property
    def first_step_s(self) -> float:
        """The usual time to a new stream's first token: it waits for the step in progress, then takes one."""
        return 1.5 * self.step_target_s

    @property
    def shed_of_one_length(self) -> float:
        return min(self.shed * self.shed_length_factor, 1.0)

    def ttft_s(self, profile: Profile, prompt_tokens: int) -> float:
        """How long a request may wait for its first token."""
        return self.ttft_base_ms / 1000 + self.ttft_prefill_factor * profile.prefill_s(prompt_tokens)

    def max_queue_s(self, slack_s: float, work_s: float) -> float:
        """How long a queue a new prefill may join, given how long it could wait and still be on time.

        A long prompt has a looser TTFT SLO, and that extra slack is kept for the more urgent prefills that will
        overtake it. If it were spent on queueing too, queues would fill with prefills that nothing can overtake,
        and only more long ones would fit.
        """
        return max(self.ttft_base_ms / 1000, slack_s - work_s)

    def decode_room_s(self, profile: Profile, slowdown: float = 1.0) -> float:
        """How much decode load one lane can carry and still keep its streams on time."""
        fixed_s = profile.decode_d_ms / 1000
        return max(self.step_target_s / slowdown - fixed_s, 0.05 * fixed_s)


def pays_to_split(profile: Profile, objectives: Objectives, servers: int) -> bool:
    """Disaggregation pays only if the fixed costs of all the decode steps add up to one server's time or more.

    That is the most that a split can save, and it has costs of its own: transfers, second copies, and shorter lists
    of servers to choose from. Otherwise each server does both jobs, and KV cache moves only when that is cheaper.
    """
    return servers * profile.step_s(0, 0) >= objectives.step_target_s


class TenantObjectives(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """One tenant's overrides of the fleet's `Objectives`."""

    ttft_base_ms: Milliseconds | None = None
    ttft_prefill_factor: Factor | None = None
    admission_wait_ms: Wait | None = None
    shed: Share | None = None

    def over(self, usual: Objectives) -> Objectives:
        return replace(usual, **{key: value for key, value in asdict(self).items() if value is not None})


class Region(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    name: Name
    cloud: str
    prefill_pods: Size
    decode_pods: Size
    schedulers: Size = 2
    gates: PositiveSize = 2  # One owns the region's outbound links; the rest stand by.
    # How many nodes may be started by hand here. Each needs a quota lease on the region's links.
    # Gain: nodes can be added without putting a link over its share; not measured. Why off: an unused lease is
    # share that nobody else may use. Turn on: before starting a node that this file does not name.
    # See journal/renting-pods-from-kubernetes.md.
    guests: Annotated[int, Meta(ge=0, le=16)] = 0
    # Both minimums. Gain: a floor under the sizer. Simulated, regions of eight servers made 0.3% of requests
    # late, and regions of two 1.5 to 3%. Why off: no reason is recorded. Turn on: with eight in all for a region
    # of servers, or for bursts shorter than `boot_s`. See journal/a-cheaper-reserve.md.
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
        """The size that the region's pools are planned for. No sizer adds to engines that are listed by name."""
        return self.max_pods or len(self.engines) or self.quota_pods


class Link(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """One direction between two regions."""

    source: str = field(name="from")
    target: str = field(name="to")
    reserved_gbps: Gbps  # Our share: never exceeded in any one second.
    rtt_ms: Annotated[float, Meta(ge=0, le=10_000)]
    egress_usd_per_gb: NotNegative = 0.0
    emulated_gbps: Annotated[float, Meta(ge=1e-6, le=1e6)] | None = (
        None  # True capacity at the start. Only the link emulator reads it.
    )

    @property
    def reserved_bytes_per_s(self) -> float:
        return self.reserved_gbps * BYTES_PER_S_PER_GBPS

    @property
    def delay_s(self) -> float:
        return self.rtt_ms / 2000


class Tenant(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    name: Name
    key_sha256: tuple[Annotated[str, Meta(pattern="^[0-9a-f]{64}$")], ...] = ()  # Several, for rotation.
    # False revokes the key that is derived from the secret. Unset, it is not encoded, so 0.2.0 can read the rest.
    has_cluster_key: bool | UnsetType = UNSET
    weight: Positive = 1.0  # Its share of capacity when there is not enough.
    # Gain: hits on other tenants' prefixes; not measured. Why off: timing shows a tenant what others of its
    # domain have sent. Turn on: for tenants that may know that of each other.
    # See journal/a-tokenizer-for-each-domain.md.
    cache_domain: str | None = None  # Tenants of one domain share prefixes. By default each has its own.
    # Both limits. Gain: a hard cap on one tenant; not measured. Why off: no reason is recorded, but fair shares
    # hold back a flood without them. Turn on: to cap a tenant even while there is room. Fair shares are in
    # journal/charging-every-caller.md, and these limits in docs/api.md.
    max_requests_per_s: Positive | None = None  # At each scheduler.
    max_streams: Count | None = None  # At each scheduler.
    objectives: TenantObjectives = TenantObjectives()


class Sizing(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The controller's settings."""

    v: Positive = 1.5  # Higher saves dollars, lower saves delay.
    slot_s: Annotated[float, Meta(ge=1, le=86_400)] = 15.0
    preemptions_per_pod_hour: NotNegative = 0.44  # What to expect of spot pods, until it has been measured.
    surge_share: NotNegative = 0.5  # The largest sudden rise in demand that headroom is ever kept for.
    # All of that headroom is kept for this long after the start, and half of it from then on.
    surge_trial_s: NotNegative = 600.0
    miss_share: Annotated[float, Meta(ge=1e-9, le=0.02)] = (
        0.005  # Of requests: more than this builds up debt.
    )
    # When this share of a minute's requests miss their SLO, each miss counts twice, and more in a deeper shortage.
    miss_share_in_a_minute: Annotated[float, Meta(ge=1e-9, le=1)] = 0.05


class Fleet(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True, dict=True):
    name: str
    regions: Annotated[tuple[Region, ...], Meta(min_length=1, max_length=32)]
    links: tuple[Link, ...] = ()
    profiles: dict[str, Profile] = field(default_factory=lambda: {DEFAULT_PROFILE: Profile()})
    tenants: tuple[Tenant, ...] = (Tenant(name="default"),)
    model: str = "lanternfall"
    tokenizer: str | None = None  # The path of a tokenizer.json.
    chat_template: str | None = None  # The path of a Jinja template.
    # Gain: clients can use them; not measured. Why off: the engines must have them. Turn on: for each that they
    # serve. A CPU engine also needs a spare slot. See journal/relayed-replies.md.
    adapters: tuple[str, ...] = ()  # LoRA adapters that clients may name, as the real engines name them.
    # Gain: clients get the engine's own parsing of reasoning; not measured. Why off: vLLM 0.32 shows by itself
    # that it has a parser. Turn on: for an engine that has one and does not show it.
    # See journal/the-engine-makes-the-prompt.md.
    engines_parse_reasoning: bool = False  # They run with a reasoning parser, so every chat is a passthrough.
    stores: Count = 3
    controllers: Size = 2
    boot_s: Delay = 120.0
    role_change_s: Delay = 10.0
    objectives: Objectives = Objectives()
    sizing: Sizing = Sizing()
    # Gain: real engines follow demand. Live, on CPUs, a second one was serving 78 and 41 s into a surge (two
    # runs); the saving was not measured. Why off: every site starts engines differently, so it needs the
    # operator's commands. Turn on: with `node controller --commands`. See journal/starting-real-engines.md.
    rents_engines: bool = False  # Whether pods have real engines that the controller starts and stops.
    # Gain: other routers can be compared with us on the same pods; no gain to serving was measured. Why off: no
    # reason is recorded. Turn on: for such a comparison. See journal/real-routers-on-our-pods.md.
    pod_doors: bool = False  # Whether simulated pods also serve vLLM's HTTP dialect, for other routers.
    # Simulated KV cache is sent as this many times fewer real bytes than the link is charged for.
    cache_shrink: Annotated[int, Meta(ge=1, le=10**6)] = 1000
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


_USUAL_FIXED_FRACTION = 0.15
# Added to the senders' minimums. Without it, a large region's schedulers have too little to report on its pods.
_MIN_SPARE_FRACTION = 0.05
_MAX_FIXED_FRACTION = 0.75
# The minimum sender quota is this many of the sender's largest messages: two for bursts, one for the steady rate.
_MIN_MESSAGES = 3


@dataclass(frozen=True)
class _SenderKind:
    largest_message_bytes: int
    weight: float  # This kind's claim on what is left once every sender has its minimum.


_KINDS = {
    "scheduler": _SenderKind(600_000, 45),  # The longest prompt is 512 KB.
    "pod": _SenderKind(128_000, 40),
    "control": _SenderKind(32_000, 2),  # Gates, controllers and the cloud.
    # Started by hand, in any role. It sends only while it holds a quota lease.
    "guest": _SenderKind(600_000, 10),
    "store": _SenderKind(300_000, 13),  # The store and its clients. Only copying and backlogs are paced.
}
_KIND_OF_ROLE = {
    "scheduler": "scheduler",
    "prefill": "pod",
    "decode": "pod",
    "guest": "guest",
    "store": "store",
}


@dataclass(frozen=True)
class SenderQuota:
    bytes_per_s: float  # In any one second.
    burst_bytes: float  # At one instant, and so the largest message.


def senders_in(fleet: Fleet, name: str) -> dict[str, int]:
    """How many of each kind could ever send from that region."""
    region = fleet.region_named[name]
    return {
        "scheduler": region.schedulers,
        "pod": region.quota_pods,
        "control": region.gates + fleet.controllers + 1,
        "guest": region.guests,
        "store": 1,
    }


class LinkQuotas:
    """How a link's reserved share is divided, by the fleet file alone.

    A fixed part goes to everything that could ever send from the link's region, each with its own quota. That
    needs no lease, so prompts and tokens flow with every gate and the store gone. The rest is the gate's to lease
    out for KV cache. The parts add up to the share, so the link stays within it as long as every sender keeps to
    its part.
    """

    def __init__(self, fleet: Fleet, link: Link, stated_counts: Iterable[tuple[int, ...]] = ()) -> None:
        """Room is made for the most senders of each kind that any of `stated_counts` has, or the fleet file."""
        self._senders = senders_in(fleet, link.source)
        for counts in stated_counts:
            for kind, count in zip(self._senders, counts, strict=False):
                self._senders[kind] = max(self._senders[kind], count)
        share = link.reserved_bytes_per_s
        minimum = _MIN_MESSAGES * sum(n * _KINDS[k].largest_message_bytes for k, n in self._senders.items())
        self.min_reserved_bytes_per_s = minimum / _MAX_FIXED_FRACTION
        wanted = max(minimum + share * _MIN_SPARE_FRACTION, share * _USUAL_FIXED_FRACTION)
        self.fixed_bytes_per_s = min(wanted, share * _MAX_FIXED_FRACTION)
        self.leased_bytes_per_s = share - self.fixed_bytes_per_s
        self._squeeze = min(1.0, self.fixed_bytes_per_s / minimum)  # Below 1 only while counts change.
        weights = sum(_KINDS[kind].weight for kind, senders in self._senders.items() if senders)
        self._spare_per_weight = max(0.0, self.fixed_bytes_per_s - minimum) / weights

    def sender_quota(self, role: str) -> SenderQuota:
        """What one node of that role may send without a lease. Nothing, if the fleet file has none there."""
        name = _KIND_OF_ROLE.get(role, "control")
        kind, senders = _KINDS[name], self._senders[name]
        if not senders:
            return SenderQuota(0.0, 0.0)
        largest_bytes = kind.largest_message_bytes * self._squeeze
        spare = self._spare_per_weight * kind.weight / senders
        return SenderQuota(_MIN_MESSAGES * largest_bytes + spare, largest_bytes + spare / 10)


class EngineEndpoints(NamedTuple):
    """Where an engine publishes and replays its KV events. It does not report these, so its URL names them."""

    # `kv_events` and `kv_replay`. Gain: the pod learns what the engine evicts, and `replay` recovers dropped
    # events; not measured. Why off: vLLM must be started with them, and does not protect the prompts' tokens that
    # they hold. Turn on: wherever those ports can be kept private. See journal/one-agent-on-vllm.md.
    events: str | None
    replay: str | None


def _settings_in(url: str) -> dict[str, str]:
    return {
        name: values[-1] for name, values in parse_qs(urlsplit(url).query, keep_blank_values=True).items()
    }


def device_in(url: str) -> str | None:
    """From `http://host:8000?device=cpu`."""
    if (device := _settings_in(url).get("device")) not in ("cpu", "gpu", None):
        raise InputError(f"`device` of engine {url} must be `cpu` or `gpu`")
    return device


def step_tokens_in(url: str) -> int:
    """From `http://host:8000?step_tokens=1024`: its `--max-num-batched-tokens`, which no route shows."""
    given = _settings_in(url).get("step_tokens", "2048")
    if not given.isdecimal() or int(given) < 512:
        raise InputError(f"`step_tokens` of engine {url} must be a number from 512 up")
    return int(given)


def endpoints_in(url: str) -> EngineEndpoints:
    """From `http://host:8000?kv_events=5557&kv_replay=5558`. Each is a port on that host, or a ZeroMQ address."""
    parts = urlsplit(url)
    given = {
        name: value for name, value in _settings_in(url).items() if name not in ("device", "step_tokens")
    }
    host = f"[{parts.hostname}]" if ":" in (parts.hostname or "") else parts.hostname
    for name, value in given.items():
        if name not in ("kv_events", "kv_replay") or "kv_events" not in given:
            raise InputError(
                f"engine {url} may have only `kv_events`, `kv_replay` with that, `device` and `step_tokens`"
            )
        if value.isdecimal():
            given[name] = f"tcp://{host}:{value}"
        elif not value.startswith(("tcp://", "ipc://")):
            raise InputError(f"`{name}` of engine {url} must be a port, or start with tcp:// or ipc://")
    return EngineEndpoints(given.get("kv_events"), given.get("kv_replay"))
