"""How each published router picks a prefill pod and a decode pod: re-implemented from public code and papers.

The defaults here are the best that tuning found on racks, and comments give the authors' own values. A rack is 18
of the authors' workers, so it wants a hit weighed far more heavily against load. `baselines` has the settings
for servers. Both are recorded in journal/tuning-the-baselines.md.
"""

from dataclasses import dataclass

from lanternfall.scheduler.state.pods import PodState


@dataclass(slots=True)
class Candidate:
    """One pod as a router sees it for one request. Loads count what replicas have sent since its report."""

    pod: PodState
    hit_tokens: float  # Those in host memory count for `Rule.host_weight` each.
    requests: float  # Prefills waiting or running, and one for each lane that decodes.
    prefill_tokens: float  # In those prefills.
    decode_tokens: float
    wait_s: float = 0.0  # Until a new prefill would start.

    @property
    def decode_load(self) -> float:
        """The fuller of its batch and its memory, counting streams that are still in prefill."""
        return max(self.pod.decode_fill, self.pod.load.memory_fill)


@dataclass(frozen=True, kw_only=True)
class Rule:
    """The settings that all share. `Router` and `stock_pod` use them. A switch is 0 or 1."""

    # Below, "off" is the default for racks. Every figure is simulated, and is the share of good requests.

    # Gain: none on racks, where `dynamo` had 98.8% with six prefill pods of eight, and 100% with none. Why off: a
    # split holds a running context twice. Turn on: for servers, as `rule_of` does.
    # See journal/tuning-the-baselines.md.
    prefill_share: float = 0.0  # Of a region's pods. With none, each pod prefills its own requests.
    most_wait_s: float = 0.1  # A pod with a longer queue is skipped, unless `patience` allows it.
    patience: float = 2.0  # The extra wait may be up to this many times what the pod's cache hit saves.
    refuse_wait_s: float = 0.5  # As `most_wait_s`, but applied by the pod to its true queue.
    # Gain: from 83.6% to 93.5%, for `mooncake` on servers. Why off: on racks it was worse in nearly every run.
    # Turn on: for servers, as `rule_of` does. See journal/tuning-the-baselines.md.
    refuses_late: float = 0.0  # Whether a pod also refuses a prefill that its queue would make late.
    takes_turns: float = 1.0  # 1 for `TakingTurns`, 0 for `FirstCome`.
    # Gain: from 98.8% to 99.8%, for `dynamo` on servers and `flex-batch`. Why off: no result on racks is
    # recorded. Turn on: for servers, as `rule_of` does. See journal/tuning-the-baselines.md.
    flex_last: float = 0.0  # Whether a server runs work that can wait at a lower priority, as vLLM can.
    chunk_s: float = 0.3  # The longest iteration of a server: vLLM's token budget, in seconds of work.
    overflow_from: float = 0.6  # The occupancy above which a region's lanes start to look expensive.
    # Gain: work leaves a busy region sooner; not measured alone on servers. Why off: on racks schedulers herded,
    # and slopes of 0, 1.5, 4 and 10 gave 99.1, 97.6, 93.6 and 91.9%. Turn on: for servers, as `rule_of` does.
    # See journal/tuning-the-baselines.md.
    overflow_slope: float = 0.0  # How fast their price then rises.
    # Gain: a region with full decode pods stops drawing in others' overflow; not measured alone. Why off: no
    # result on racks is recorded. Turn on: for servers, as `rule_of` does. There 2 is enough, and 12 gave only 91
    # to 98%. See journal/tuning-the-baselines.md.
    decode_slope: float = 0.0  # A region looks this much more occupied for each share of decode above 75%.
    # Gain: from 98.1% to 99.3% with 0.25 s, for `mooncake` on servers. Why off: no result on racks is recorded.
    # Turn on: for servers, as `rule_of` does. See journal/tuning-the-baselines.md.
    abroad_wait_s: float = 0.0  # Added to the wait at another region's pod, whose report is older.
    # Gain: from 92.4% to 97.5% with 512, for `llm-d` on `small-kv`. Why off: on servers, 256 cost `dynamo` one to
    # two points, and 1,024 six. Turn on: where decode pods have spare lanes, as on `small-kv`.
    # See journal/tuning-the-baselines.md.
    local_tokens: float = 0.0  # A prefill shorter than this stays on the decode pod.
    # Gain: from 97.7% to 99.0%, for `dynamo` on servers. Why off: it needs prefill pods, and racks by default
    # have none. Turn on: for servers, as `rule_of` does. See journal/tuning-the-baselines.md.
    by_layer: float = 0.0  # Whether KV cache is sent layer by layer, during the prefill.
    # Gain: from 91.9% to 99.2% with write-back, for `mooncake` on servers and `tool-loops`; within the noise on
    # `peak`. Why off: it needs prefill pods, and racks by default have none. Turn on: for servers, as `rule_of`
    # does for most rules. See journal/keeping-conversations.md.
    returns_reply: float = 0.0  # Whether a reply's KV cache goes back to the prefill pod, for the next turn.
    stays: float = 1.0  # Whether a long context that can wait does so, and is not computed again.
    # Gain: from 96.0% to 98.7%, for `mooncake` on `servers-tiered` and `peak`. Why off: it needs prefill pods and
    # host memory. Turn on: where there are both, as `rule_of` does for `mooncake`.
    # See journal/keeping-conversations.md.
    decode_keeps: float = 0.0  # The share of new conversations that rest in a decode pod's host memory.
    # 1 gives long conversations homes, as our planner does. Gain: with our pods it holds as many agents as we do.
    # Why off: no published router does it. Turn on: to compare on agents. See journal/homes-for-agents.md.
    homes: float = 0
    host_weight: float = 1.0  # What a hit in host memory counts for, where one in GPU memory counts for 1.
    # Gain: a conversation returns to the decode pod that has its KV cache; not measured alone. Why off: it needs
    # prefill pods, and racks by default have none. Turn on: on servers with no host memory, as `rule_of` does for
    # `dynamo` and `mooncake`. See journal/switches-that-are-off.md.
    decode_overlap_weight: float = 0.0  # How much a decode pod's hit counts against its load.
    every_block: float = 1.0  # 0 indexes only our few keys of each radix node, in much less memory.

    def choose(self, candidates: list[Candidate], tokens: int) -> Candidate:
        """The pod to prefill on."""
        raise NotImplementedError

    def choose_decode(self, candidates: list[Candidate], tokens: int) -> Candidate:
        return min(
            candidates,
            key=lambda each: each.decode_load - self.decode_overlap_weight * each.hit_tokens / tokens,
        )

    def fetches(self, hit_tokens: float, best_hit_tokens: float) -> bool:
        """Whether a pod takes the region's best prefix from its holder."""
        return False


@dataclass(frozen=True, kw_only=True)
class RoundRobin(Rule):
    """Candidates come in an order that turns by one with each request."""

    def choose(self, candidates: list[Candidate], tokens: int) -> Candidate:
        return candidates[0]

    def choose_decode(self, candidates: list[Candidate], tokens: int) -> Candidate:
        return candidates[0]


@dataclass(frozen=True, kw_only=True)
class Smg(Rule):
    """The SGLang gateway's `cache_aware`, fed by events: follow the prefix until load is skewed.

    Its decode pool has a policy of its own. This is `least_load`, which is no worse than `power_of_two`.
    """

    balance_requests: float = 64.0
    balance_ratio: float = 1.5
    least_match: float = 0.1  # 0.3

    def choose(self, candidates: list[Candidate], tokens: int) -> Candidate:
        lightest = min(candidates, key=lambda each: each.requests)
        most = max([each.requests for each in candidates])
        if most - lightest.requests > self.balance_requests and most > self.balance_ratio * lightest.requests:
            return lightest
        return _best_match(candidates, self.least_match * tokens) or lightest


@dataclass(frozen=True, kw_only=True)
class Dynamo(Rule):
    """The least weighted sum of this prefill, the pod's active prefills and its active decodes.

    A prefill pool has no decodes, and a decode pod is chosen by its load alone.
    """

    overlap_weight: float = 128.0  # 1
    decode_weight: float = 0.02  # 1
    host_weight: float = 0.75

    def choose(self, candidates: list[Candidate], tokens: int) -> Candidate:
        def cost(each: Candidate) -> float:
            own = self.overlap_weight * (tokens - each.hit_tokens)
            return own + each.prefill_tokens + self.decode_weight * each.decode_tokens

        return min(candidates, key=cost)


@dataclass(frozen=True, kw_only=True)
class LlmD(Rule):
    """The highest weighted sum of prefix, queue and memory scores."""

    prefix_weight: float = 40.0  # 3
    queue_weight: float = 2.0
    memory_weight: float = 2.0
    host_weight: float = 0.8
    # 1 is its later guide for disaggregation: queues are measured in tokens, and decode pods by load alone.
    # Gain: not measured alone. Why off: that guide is for a split, and racks by default have none. Turn on: for
    # servers, as `rule_of` does. journal/tuning-the-baselines.md has that tuning, but does not name this setting.
    token_load: float = 0.0

    def choose(self, candidates: list[Candidate], tokens: int) -> Candidate:
        queues = [each.prefill_tokens if self.token_load else each.requests for each in candidates]
        longest = max(queues)
        spread = max(longest - min(queues), 1e-9)

        def score(pair: tuple[Candidate, float]) -> float:
            each, queue = pair
            return (
                self.prefix_weight * each.hit_tokens / tokens
                + self.queue_weight * (longest - queue) / spread
                + self.memory_weight * (1 - each.pod.load.memory_fill)
            )

        return max(zip(candidates, queues, strict=True), key=score)[0]

    def choose_decode(self, candidates: list[Candidate], tokens: int) -> Candidate:
        return (
            super().choose_decode(candidates, tokens) if self.token_load else self.choose(candidates, tokens)
        )


@dataclass(frozen=True, kw_only=True)
class Mooncake(Rule):
    """The soonest predicted first token, where a pod may fetch the best prefix from any pod of its region."""

    fetch_ratio: float = 1.1  # The paper's threshold, whose value it does not give.
    # Gain: fewer small fetches; not measured. Why off: no value is known to help. Turn on: only to tune it, since
    # no fleet's defaults do. See journal/switches-that-are-off.md.
    least_fetch_tokens: float = 0.0  # A shorter prefix is computed again.
    fetch_weight: float = 400.0  # 1. On so fast a fabric, a fetch costs mainly the memory for a second copy.
    request_s: float = 0.002  # The wait expected from each request already there.
    work_weight: float = 1.0  # Above 1, a pod that must compute more is worse than one with as long a wait.
    by_layer: float = 1.0

    def choose(self, candidates: list[Candidate], tokens: int) -> Candidate:
        best = max([each.hit_tokens for each in candidates])

        def first_token_s(each: Candidate) -> float:
            profile = each.pod.profile
            cached = best if self.fetches(each.hit_tokens, best) else each.hit_tokens
            fetch_s = (cached - each.hit_tokens) * profile.kv_bytes_per_token / profile.fabric_bytes_per_s
            wait_s = each.wait_s + self.request_s * each.requests
            return (
                self.fetch_weight * fetch_s
                + wait_s
                + self.work_weight * profile.work_s(tokens - cached, cached)
            )

        return min(candidates, key=first_token_s)

    def fetches(self, hit_tokens: float, best_hit_tokens: float) -> bool:
        return best_hit_tokens > self.fetch_ratio * hit_tokens + self.least_fetch_tokens


@dataclass(frozen=True, kw_only=True)
class SkyWalker(Rule):
    """The longest match among pods where nothing waits; with none, another region.

    It was published without a split, so its decode pod is simply the least loaded.
    """

    least_match: float = 0.1  # 0.5

    def choose(self, candidates: list[Candidate], tokens: int) -> Candidate:
        best = _best_match(candidates, self.least_match * tokens)
        return best or min(candidates, key=lambda each: each.requests)


def _best_match(candidates: list[Candidate], least_tokens: float) -> Candidate | None:
    best = max(candidates, key=lambda each: (each.hit_tokens, -each.requests))
    return best if best.hit_tokens > least_tokens else None
