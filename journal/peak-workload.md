# What `peak` is made of

**Problem.** Only its totals were given: prompts of 6,000 tokens, replies of 300, and 70% reusable by an infinite cache over
15 minutes. Those leave the question that decides goodput open. The fleet forgets a prefix in 100-150 s, so 70%
that is all hot system prompts is nearly all hit, and 70% that is all slow conversations is mostly missed.
Whoever writes the workload can pick the result. So what could be fitted to data was, and the rest is stated.

## Fitted: the time between turns

In Mooncake's production trace, 38.7% of requests share two or more blocks with an earlier one. The time since
that prefix was last used has quartiles of 66, 123 and 264 s, and its logarithm a deviation of 0.98. We use a
second, plus the reply at 50 ms a token, plus a log-normal think time (mean 160 s, sigma 1): a median near 115 s.

Our first thought was a median think time of 30-60 s, which sounds like a person chatting. The trace says that
is two to four times too quick, and it would have put most of the history inside the fleet's memory.

## Assumed

- Half of all turns are followed by another.
- Shared tokens are half system prompt (5,000 of them) and half document (a million; mean 10,000 tokens, in 15%
  of conversations). Both are Zipf with exponent 1, the same in all regions, and shrink with the scale.
- A document follows the system prompt of one product. Otherwise it would never be a shared prefix.
- The user's own message is whatever makes the totals come out: a mean of 1,310 tokens, very heavy-tailed, which
  stands for pasted files and search results. `--reusable` moves this and the odds of a follow-up.
- Replies count as reusable, since a pod has computed them. Leaving them out would have let us put less fresh
  text in, and made the workload easier.

## Measured

By `python -m lanternfall_lab.studies.census`: 900 s, one cache for all regions, starting empty. No system is involved.

| Scale, `--reusable` | Prompt | Reusable | System | Others' document | Own document | History |
|---|---|---|---|---|---|---|
| 0.01, 0.7 | 5,990 | 69.7% | 25.7% | 12.0% | 10.4% | 21.6% |
| 0.1, 0.7 | 5,999 | 70.0% | 25.7% | 12.4% | 10.3% | 21.6% |
| 0.5, 0.7 | 5,997 | 70.3% | 25.7% | 12.5% | 10.4% | 21.7% |
| 0.05, 0.4 | 6,006 | 39.9% | 10.9% | 6.1% | 2.6% | 20.3% |
| 0.05, 0.8 | 5,991 | 79.9% | 34.6% | 16.9% | 13.9% | 14.5% |

| Kept after last use, s | 30 | 60 | 100 | 150 | 300 | 600 | for ever |
|---|---|---|---|---|---|---|---|
| Hits, scale 0.1, 0.7 | 43.7% | 49.9% | 56.7% | 61.9% | 67.8% | 69.8% | 70.0% |
| Hits, scale 0.05, 0.4 | 18.0% | 22.8% | 28.5% | 33.0% | 38.0% | 39.8% | 39.9% |
| Hits, scale 0.05, 0.8 | 58.3% | 63.8% | 69.3% | 73.5% | 78.1% | 79.7% | 79.9% |

The bands hold 32.9%, 45.1%, 20.2% and 1.8% of requests.

## What follows

480 pods need about 63% hits for 25,000 requests/s. That takes 150 s of retention even with one cache for the
whole world, and six regional caches do worse on documents. Eviction by recency alone will probably fall short.

Short runs understate hits. The traffic is steady from the first second, but the cache is not: a conversation
that was under way at the start is cold. A 60 s run after 20 s of warm-up hit 42.6% (simulated, scale 0.1, load 0.5).

## Two traps

- With heavy tails, the length that the most popular prompt happens to draw moves the whole mean. Lengths are
  laid on even quantiles and stretched until the mean over reads is right, so they do not depend on the seed.
- Starting with only new conversations halves the rate, and it takes many minutes to fill. Generating the past
  would cost more than a short run. `chat.py` explains how follow-ups with an unseen past are drawn directly.
