# Timing an engine in a minute

## The problem

`up --engine` said that it would time an engine for a minute. SmolLM2-135M on one thread was still being timed after 339 s in one
trial, and after nine minutes in another. A first fix shortened the prompts, but kept three repeats, 32 steps and five timings of each
phase. The cost of a request and of a hand-off were timed with no limit at all. It only changed the promise to "two or more".

## Options

| Option | Verdict |
|---|---|
| A timeout around the same timings | An engine cannot abandon a step, so a long prefill that is cut off spoils the timings after it. A slow engine would also be left with too few for a fit |
| Serve on a guessed profile, and fit it from traffic | Not built. The objectives come from the profile, so a slow engine would refuse its first requests |
| **The cheapest timings first, each predicting the next, under a deadline** | Chosen |

Prefills and decode steps have 45 s, from the engine's first token, and the other two have 7 s each. A timing that is slow takes fewer
samples. If a phase ends with too few for three terms, it gets a line through two, and the fleet file has a caution. In virtual time,
engines from 0.1 to 300 ms a prompt token, and from 20 ms to 2 s a step, are timed within 60 s and to within 5%.

## A wrong guess

Going strictly by cost left no time for a long context, so the cost of context was fitted to noise. One long context now comes second.
SmolLM2-135M, one thread on busy cores, one run each:

| | Longest context of one stream | `decode_f_ms` | `tpot_ms` in the fleet file |
|---|--:|--:|--:|
| Strictly by cost | 518 | 0.033 | 653 |
| One long context early | 2,061 | 0 | 121 |

In the second run the fleet file was written 51 s after `up` began. In the first, `up` said `Serving` after 82 s. The pod's examination of
its engine, with a prefill of 4,000 tokens, is no part of the minute.
