# Bound requests missed their deadlines while their models took turns

**Status:** fixed

**Found by:** the campaign, with twelve models and a geography of three or four pods.

**How it showed.** A request that could have been served by the next free pod timed out, while that pod loaded a model whose requests could have waited, or for which nobody waited at all.

**Cause.** There were two. Turns went by the time waited alone. And a model whose requests were all bound still claimed a pod anywhere while it waited for its turn inside, so it took the pod that was meant for another's turn, or a useless one outside.

**Fix.** Schedulers report each need's first deadline that a new pod could still meet. A model that could sit out another load lends its claim to one that could not. A model with only bound requests is left out until it is in turn.

| Rule, on 16 seeds with no faults | Bound requests served, of 292 | Others, of 5,577 |
|---|--:|--:|
| By the time waited | 133 | 4,452 |
| With claims lent | 143 | 4,468 |
| And with no pod before its turn | 153 | 4,557 |

Of those 292, 106 have a deadline of 20 s, which no load of 120 s can meet, and some of the rest are cancelled.

**What was rejected.** The earliest deadline first, among all: a stream of lone requests could then make a hundred miss theirs. A model that is asked for again and again with deadlines that no load can meet lends nothing, or it would never have a turn.

**Test.** `tests/controller/test_turns_inside.py`.

**Cost.** A patient request can wait a turn longer. Schedulers of 0.4.0 report no deadlines, so their requests keep the old order.
