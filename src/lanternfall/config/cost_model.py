"""What work costs on one lane of a pod. A lane is a group of GPUs that runs one batch at a time.

One iteration of a lane takes, in milliseconds:

    work(chunk)     = b*new + c*new*(cached + new/2)
    prefill only    = a + sum of work(chunk)
    with any decode = d + e*batch + f*context_tokens + sum of work(chunk)

The coefficients keep the milliseconds that they were fitted in. Every method returns seconds.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

# Every number is bounded, so that it and what is derived from it fit JSON and the bounds of messages.
Positive = Annotated[float, Meta(ge=1e-9, le=1e9)]
NotNegative = Annotated[float, Meta(ge=0, le=1e9)]
Count = Annotated[int, Meta(ge=1, le=10**9)]
_Bandwidth = Annotated[float, Meta(ge=1, le=1e18)]
_Cost = Annotated[float, Meta(ge=0, le=1e6)]
_PositiveCost = Annotated[float, Meta(ge=1e-9, le=1e6)]

DEFAULT_CONTEXT_TOKENS = 128_000  # The context window of a simulated model that declares none.
MAX_CONTEXT_TOKENS = 2**20  # The largest context window of any model.
MAX_TOKENIZED_TOKENS = 2 * MAX_CONTEXT_TOKENS  # Enough for `/tokenize` to tell a caller how much to cut.


class Profile(Struct, frozen=True, kw_only=True):
    """One kind of pod. The defaults are a 72-GPU GB200 rack serving Llama-3.1-405B with 4-bit weights."""

    engine: Literal["rack", "server"] = "rack"  # A rack's lanes share memory. A server has one lane.
    lanes: Annotated[int, Meta(ge=1, le=10_000)] = 18
    layers: Count = 126
    kv_bytes_per_token: Count = 516_096
    memory_bytes: Annotated[int, Meta(ge=1, le=10**18)] = 9_288_000_000_000
    fabric_bytes_per_s: _Bandwidth = 1.8e12
    # A second tier of KV cache, which cannot be computed on.
    # Gain: more hits, and room for replicas. Simulated on `peak`, racks held 1,430 requests/s with it (on one
    # seed of three), and 1,214 without. Why off: not every engine offloads to host memory. Turn on: if pods have
    # such memory, as in the `-tiered` fleets. See journal/servers-as-one-machine.md and journal/a-second-copy.md.
    host_memory_bytes: Annotated[int, Meta(ge=0, le=10**18)] = 0
    host_read_bytes_per_s: _Bandwidth = 3.6e12
    host_write_bytes_per_s: _Bandwidth = 2.88e12
    host_load_ms: _Cost = 25.0  # Added to each load from host memory.
    prefill_a_ms: _Cost = 20.47
    prefill_b_ms: _PositiveCost = 0.07696
    prefill_c_ms: _Cost = 1.701e-6
    decode_d_ms: _PositiveCost = 23.36
    decode_e_ms: _Cost = 0.06814
    decode_f_ms: _Cost = 1.668e-5
    # What one more request takes from a server's other work. It matters where HTTP and the model share a core.
    # Gain: truer plans and predictions. Simulated on four CPU engines, 15 ms took the predicted goodput on `peak`
    # from 6.8 requests/s to 5.3, about the size of its error. Why off: it should be near 0 on a GPU, which was
    # not measured. Turn on: with what `calibrate` measures, 12 to 21 ms live on CPUs.
    # See journal/the-race-on-vllm.md.
    request_ms: _Cost = 0.0
    on_demand_usd_per_hour: Positive = 1025.0
    spot_usd_per_hour: Positive = 360.0

    @property
    def request_s(self) -> float:
        return self.request_ms / 1000

    def work_s(self, new_tokens: float, cached_tokens: float) -> float:
        """The part of an iteration that one chunk adds. It is the same however the tokens are chunked."""
        per_token_ms = self.prefill_b_ms + self.prefill_c_ms * (cached_tokens + new_tokens / 2)
        return new_tokens * per_token_ms / 1000

    def prefill_s(self, new_tokens: float, cached_tokens: float = 0) -> float:
        """One chunk alone on an idle lane."""
        return self.prefill_a_ms / 1000 + self.work_s(new_tokens, cached_tokens)

    def is_cheap_to_send(self, egress_usd_per_gb: float) -> bool:
        """Whether sending KV cache costs so little more than computing it that new requests may choose to."""
        compute_usd = self.work_s(1, 0) * self.spot_usd_per_hour / 3600 / self.lanes
        return egress_usd_per_gb * self.kv_bytes_per_token / 1e9 < 3 * compute_usd

    def host_load_s(self, tokens: float) -> float:
        """Loading that many tokens' KV cache from host memory, with no other load in progress."""
        return self.host_load_ms / 1000 + tokens * self.kv_bytes_per_token / self.host_read_bytes_per_s

    def decode_load_s(self, streams: float, context_tokens: float) -> float:
        """The part of a decode step that grows with the batch. `context_tokens` is summed over it."""
        return (self.decode_e_ms * streams + self.decode_f_ms * context_tokens) / 1000

    def step_s(self, streams: float, context_tokens: float) -> float:
        return self.decode_d_ms / 1000 + self.decode_load_s(streams, context_tokens)
