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
