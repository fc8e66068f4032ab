"""The policies that ours is measured against. Any setting can follow a name: `dynamo,prefill_share=0.75`."""

import dataclasses
from functools import partial

from lanternfall.bench.policies.router import Router, split
from lanternfall.bench.policies.rules import Dynamo, LlmD, Mooncake, RoundRobin, Rule, SkyWalker, Smg
from lanternfall.bench.policies.stock_pods import stock_pod
from lanternfall.bench.settings import read_settings
from lanternfall.model.errors import InputError
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.core import Scheduler

RULES: dict[str, Rule] = {
    "round-robin": RoundRobin(),
    "smg": Smg(),
    "dynamo": Dynamo(),
    "llm-d": LlmD(),
    "mooncake": Mooncake(),
    "skywalker": SkyWalker(),
    "colocated-packed": Dynamo(prefill_share=0),
}


def cores_of(rule: Rule) -> Cores:
    return Cores(
        scheduler=partial(Scheduler, planner=partial(Router, rule=rule)),
        pod=stock_pod(rule),
        split=partial(split, rule.prefill_share),
    )


def rule_of(variant: str) -> Rule:
    name = variant.partition(",")[0]
    settings = read_settings(variant, [field.name for field in dataclasses.fields(RULES[name])])
    for key, value in settings.items():
        if not 0 <= value <= (1 if key == "prefill_share" else 1e9):
            raise InputError(f"--policy {variant}: {key} is out of range")
    return dataclasses.replace(RULES[name], **settings)
