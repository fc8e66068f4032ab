"""Times one search of the dealer, from an even deal and from its own result.

python -m lanternfall_lab.studies.sizing.dealing_cost
"""

import time
from dataclasses import replace

import numpy as np

from lanternfall.controller.moves import share_out
from lanternfall.controller.sharing import Objective, Table, Weights

_SIZES = (216, 12, 6), (8640, 12, 6), (8640, 40, 20), (8640, 200, 6), (8640, 200, 20)
_DEALS = 8


def table_of(pods: int, models: int, regions: int) -> Table:
    """Demand follows a power law and fills four fifths of the pods, which are dealt without regard to it."""
    rng = np.random.default_rng(1)
    shares = np.outer(np.arange(1.0, models + 1) ** -1.5, np.linspace(3, 1, regions))
    places = rng.uniform(0, 0.15, (regions, 2))
    owners = np.arange(pods) * 3 * models // pods % models  # Each model starts in three runs of pods.
    movable = np.zeros((models, regions))
    np.add.at(movable, (owners, np.arange(pods) * regions // pods), 1)
    return Table(
        demand_pods=0.8 * pods * shares / shares.sum(),
        rise_pods=np.zeros(models),
        debt=np.zeros(models),
        fewest=np.ones(models),
        movable=movable,
        fixed=np.zeros_like(movable),
        may_grow=np.ones_like(movable),
        kept=np.zeros_like(movable),
        pod_capacity=np.ones(regions),
        rtt_s=np.linalg.norm(places[:, None] - places[None], axis=2),
        lanes=1,
    )


def main() -> None:
    for size in _SIZES:
        table, seconds = table_of(*size), []
        for _ in range(_DEALS):
            began_s = time.process_time()
            table = replace(table, movable=share_out(Objective(table, Weights())))
            seconds.append(time.process_time() - began_s)
        objective = Objective(table, Weights())
        cost = sum([objective(row, pods[None])[0] for row, pods in enumerate(table.movable)])
        print(f"{size}: first {seconds[0]:.3f} s, last {seconds[-1]:.3f} s, cost {cost:.1f}")


if __name__ == "__main__":
    main()
