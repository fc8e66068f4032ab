"""Policies by name: ours, the baselines that it is measured against, and bugs planted to test the checkers."""

from lanternfall.bench.policies.transfers import TRANSFER_POLICIES
from lanternfall.model.errors import InputError
from lanternfall.runtime.cores import Cores

POLICIES: dict[str, Cores] = {
    "lanternfall": Cores(),
    **TRANSFER_POLICIES,
}


def cores_for(policy: str) -> Cores:
    if policy not in POLICIES:
        raise InputError(f"--policy {policy} is unknown; choose from {', '.join(POLICIES)}")
    return POLICIES[policy]
