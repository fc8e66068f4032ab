# Fitting a pod profile

**Problem.** Plans are only as good as six coefficients, and every engine has its own.

## The fit

On the 98 prefill timings behind the default profile:

| Method | `a`, ms | Mean error | Worst |
|---|---|---|---|
| Ordinary least squares | −10.8 | 19%, on the points that it was fitted to | 100% |
| Relative error, nothing below zero (chosen) | 20.47 | 3.1%, held out | 8.6% |

Long prompts swamp the ordinary fit, and it predicts no time at all for short ones. With three terms, the constrained problem is solved exactly by trying all seven
subsets, so SciPy is not needed.

Against 27 fits of the same timings that were made independently, every coefficient agrees within 0.11%. Held-out error agrees within 0.1 of a point on 24. On the other
three ours is worse, by 0.5, 3.0 and 4.9 points. The 4.9 is a set of only 13 points, where the draw of folds matters. Repeats of one size share a fold here.

## Timing an engine from outside

Checked against a one-lane simulated pod with known coefficients, through its scheduler (live, one run of 29 s, on a busy machine):

| | a | b | c | d | e | f |
|---|---|---|---|---|---|---|
| True | 10 | 0.050 | 4.0e-6 | 12.0 | 0.200 | 5.0e-5 |
| Fitted | 32.7 | 0.051 | 4.5e-6 | 12.3 | 0.191 | 5.1e-5 |

Held-out error was 4.0% for prefill and 2.4% for decode. So a low error does not mean that `a` is right: it takes in all that lies between the lane and the client, here a
first decode step, the scheduler and HTTP. Nothing outside can tell these apart, so the documentation says so.

The first version started a batch's streams all at once, and was refused with a 429 at four prompts of 4,096 tokens. They now start one after another, and only the time
in which all of them decode is counted. The step is time over tokens between two deliveries, not the gap between chunks, because a chunk may carry several tokens.

**Not done.** It has not timed a real vLLM, or anything on a GPU.

## More about the simulated engines

Every lane that decodes pays `d`, whatever it carries. So when there is prefill to do, a pod packs its streams onto as
few lanes as keep a step under 49.5 ms, and prefills on the rest.

A pod's network, or *fabric*, is shared by its transfers: those that it sends take turns, and those that it receives get
equal shares. A chunk's layers go in one message at its end, and the earlier ones count as having crossed whenever the fabric was idle.

With `host_memory_bytes`, what GPU memory evicts is written to host memory, and the room is not free until it has been.
A hit there is loaded a layer at a time, while the prefill runs, and all of a pod's loads share one rate, as its writes do. Host memory cannot be computed on, vanishes with its pod, and counts as declared memory under
[the fifth promise](../docs/guarantees.md#5-no-pods-memory-and-no-links-reserved-share-is-exceeded).
