"""The policies that ours is measured against. Any setting can follow a name: `dynamo,prefill_share=0.75`.

A baseline's defaults depend on the kind of pod in the fleet, since each was tuned on `peak` for each kind.
"""

import dataclasses

from lanternfall.config.cost_model import Profile
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.runtime.cores import Cores, read_settings
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.policies.baselines.router import Router, split
from lanternfall_lab.policies.baselines.rules import Dynamo, LlmD, Mooncake, RoundRobin, Rule, SkyWalker, Smg
from lanternfall_lab.policies.baselines.stock_pods import stock_pod

RULES: dict[str, Rule] = {
    "round-robin": RoundRobin(),
    "smg": Smg(),
    "dynamo": Dynamo(),
    "llm-d": LlmD(),
    "mooncake": Mooncake(),
    "skywalker": SkyWalker(),
    "colocated-packed": Dynamo(prefill_share=0),
}

_ON_EVERY_SERVER = {
    "prefill_share": 0.75,
    "takes_turns": 0,
    "flex_last": 1,
    "chunk_s": 0.6,
    "refuses_late": 1,
    "most_wait_s": 5,
    "refuse_wait_s": 5,
    "by_layer": 1,
    "returns_reply": 1,
    "overflow_from": 0.4,
    "overflow_slope": 3,
    "decode_slope": 2,
    "abroad_wait_s": 0.2,
}
_REPLY_STAYS = {"returns_reply": 0, "decode_overlap_weight": 0.1}
_ON_SERVERS: dict[str, dict[str, float]] = {
    "round-robin": {"prefill_share": 0.79, "most_wait_s": 0},
    "smg": {"least_match": 0.03},
    "dynamo": {"overlap_weight": 4} | _REPLY_STAYS,
    "llm-d": {"prefix_weight": 6, "token_load": 1},
    "mooncake": {"fetch_weight": 100, "most_wait_s": 0.1, "decode_overlap_weight": 0.1},
    "skywalker": {"least_match": 0.05, "most_wait_s": 0.15, "patience": 4},
    "colocated-packed": {"prefill_share": 0, "overlap_weight": 4},
}
# Host memory raises hits, so fewer pods need to prefill.
_RETURNS_REPLY = {"returns_reply": 1, "decode_overlap_weight": 0}
_ON_TIERED_SERVERS: dict[str, dict[str, float]] = {
    "smg": {"prefill_share": 0.72},
    "dynamo": {"prefill_share": 0.72} | _RETURNS_REPLY,
    "llm-d": {"prefill_share": 0.72, "prefix_weight": 20},
    "mooncake": {"prefill_share": 0.694, "fetch_weight": 200, "decode_keeps": 0.3} | _RETURNS_REPLY,
    "skywalker": {"prefill_share": 0.72},
}


def rule_of(variant: str, profile: Profile) -> Rule:
    """Its defaults for that kind of pod, with the settings that follow its name."""
    name = variant.partition(",")[0]
    settings = read_settings(variant, [field.name for field in dataclasses.fields(RULES[name])])
    for key, value in settings.items():
        if not (0.01 if key == "chunk_s" else 0) <= value <= (1 if key == "prefill_share" else 1e9):
            raise InputError(f"--policy {variant}: {key} is out of range")
    tuned: dict[str, float] = {}
    if profile.engine == "server":
        tuned = _ON_EVERY_SERVER | _ON_SERVERS.get(name, {})
        tuned |= _ON_TIERED_SERVERS.get(name, {}) if profile.host_memory_bytes else {}
    return dataclasses.replace(RULES[name], **tuned | settings)


def cores_of(variant: str) -> Cores:
    rule_of(variant, Profile())  # So that a bad setting is refused before anything starts.

    def rule_for(fleet: Fleet) -> Rule:
        return rule_of(variant, fleet.default_profile)

    def scheduler(io: NodeIO, config: ClusterConfig) -> Scheduler:
        return Scheduler(
            io,
            config,
            lambda cluster_state, rng: Router(cluster_state, rng, rule_for(cluster_state.fleet), io.now_s),
        )

    return Cores(
        scheduler=scheduler,
        pod=lambda io, config: stock_pod(rule_for(config.fleet), config.fleet.objectives)(io, config),
        split=lambda fleet: split(rule_for(fleet).prefill_share, fleet),
    )
