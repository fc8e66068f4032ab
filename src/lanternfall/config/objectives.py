"""The latency objectives (SLOs) of a fleet and of its tenants."""

from functools import cached_property
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import asdict, replace

from lanternfall.config.cost_model import Profile

Milliseconds = Annotated[float, Meta(gt=0, le=3_600_000)]
Wait = Annotated[float, Meta(ge=0, le=600_000)]
Factor = Annotated[float, Meta(ge=1, le=1000)]
Share = Annotated[float, Meta(ge=0, le=1)]

# Decode steps aim a little below the TPOT SLO, so that a stream which was held up catches up again.
_STEP_SHARE_OF_TPOT = 0.99


class Objectives(Struct, frozen=True, kw_only=True, dict=True):
    """The latency objectives (SLOs) that an operator sets in the fleet file, and how much load may be shed.

    Schedulers refuse a request that cannot meet its TTFT SLO, and pods pack decode batches up to the TPOT
    SLO. TTFT, waiting and shedding concern one request, so a tenant may have its own. TPOT and the
    delivery interval belong to a batch that tenants share, so the whole fleet has one of each.
    """

    ttft_base_ms: Milliseconds = 500.0
    ttft_prefill_factor: Factor = 2.0  # Times the prompt's cold prefill time, added to the base.
    # How long a request that no pod can serve on time may queue. For the default, see `config.abilities`.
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

    @cached_property
    def tpot_s(self) -> float:
        return self.tpot_ms / 1000

    @cached_property
    def delivery_interval_s(self) -> float:
        return self.delivery_interval_ms / 1000

    @cached_property
    def step_target_s(self) -> float:
        """The decode step that batches are packed up to, since a step has a large fixed cost."""
        return _STEP_SHARE_OF_TPOT * self.tpot_s

    @cached_property
    def first_step_s(self) -> float:
        """The usual time to a new stream's first token: it waits for the step in progress, then takes one."""
        return 1.5 * self.step_target_s

    @cached_property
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


class TenantObjectives(Struct, frozen=True, kw_only=True):
    """One tenant's overrides of the fleet's `Objectives`."""

    ttft_base_ms: Milliseconds | None = None
    ttft_prefill_factor: Factor | None = None
    admission_wait_ms: Wait | None = None
    shed: Share | None = None

    def over(self, usual: Objectives) -> Objectives:
        return replace(usual, **{key: value for key, value in asdict(self).items() if value is not None})
