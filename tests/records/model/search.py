"""Searches every state of a small model, and checks safety and liveness.

A model has two kinds of step. A *fault* may happen but need not: a crash, a lost disk, a client's whim. A *move*
is something that a working node does sooner or later. Delays, pauses and partitions need no step of their own,
since every order of moves is tried.

Safety must hold in every state. Liveness is checked in a strong form: from any state, once faults stop, every
order of moves comes to rest, and the model's goal holds there.
"""

import random
from collections import deque
from graphlib import CycleError, TopologicalSorter
from typing import NamedTuple


class Violation(Exception):
    pass


def require(is_true, promise):
    if not is_true:
        raise Violation(promise)


def replaced(items, index, item):
    return (*items[:index], item, *items[index + 1 :])


class Result(NamedTuple):
    states: int
    broken: str | None
    history: list[str]

    def __str__(self):
        return "\n  ".join([f"{self.broken or 'Holds'}, after {self.states:,} states", *self.history])


def search(model):
    """Returns the first broken promise, with a shortest history that breaks it."""
    parents = {model.start: None}
    moves = {}
    queue = deque(parents)
    try:
        while queue:
            state = queue.popleft()
            model.check(state)
            moves[state] = [after for _, after in model.moves(state) if after != state]
            if not moves[state]:
                model.check_at_rest(state)
            for after in (*moves[state], *(after for _, after in model.faults(state))):
                if after not in parents:
                    parents[after] = state
                    queue.append(after)
        TopologicalSorter(moves).prepare()
    except Violation as violation:
        return Result(len(parents), str(violation), _history(model, parents, state))
    except CycleError as cycle:
        return Result(len(parents), "moves come to rest", _history(model, parents, cycle.args[1][0]))
    return Result(len(parents), None, [])


def _history(model, parents, state):
    steps = []
    while (before := parents[state]) is not None:
        steps.append(next(name for name, to in (*model.moves(before), *model.faults(before)) if to == state))
        state = before
    return steps[::-1]


def wander(model, histories, seed=1):
    """Follows random histories to their rest, for bounds that are too large to search."""
    rng = random.Random(seed)
    states = 0
    for _ in range(histories):
        state = model.start
        history = []
        fault_share = rng.uniform(0.1, 0.5)
        patience = rng.choice((1, 10, 100))  # Time passes slowly in some, so that much happens within a tick.
        try:
            while moves := [step for step in model.moves(state) if step[1] != state]:
                weights = [1 / patience if "passes" in name else 1 for name, _ in moves]
                name, after = rng.choices(moves, weights)[0]
                is_idle = len(moves) == 1 and "passes" in name
                if (is_idle or rng.random() < fault_share) and (faults := list(model.faults(state))):
                    name, after = rng.choice([*faults, (name, after)])
                history.append(name)
                state = after
                states += 1
                model.check(state)
            model.check_at_rest(state)
        except Violation as violation:
            return Result(states, str(violation), history)
    return Result(states, None, [])
