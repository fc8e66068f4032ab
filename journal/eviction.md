# What to evict

**Problem.** A region's memory turns over in about 100 s, and a conversation's next turn comes after a median
of about 110 s, so most history is evicted just before it is wanted. Prefill is three quarters of lane time, so
each point of hit ratio is worth nearly two points of goodput.

**How it was measured.** One `PrefixCache` alone, fed the hashes of real arrivals, with no scheduler: `peak`
(seed 1, 296,000 requests, 135 M tokens of memory) and Mooncake's two traces. Simulated. Each cell is the hit
ratio and the mean prefill time of a request. Lifetime is the average one times `worth ** power`, and never under
`least` times it.

| Order | `peak` | conversation, 4 M tokens | conversation, 10 M | synthetic, 5 M |
|---|---|---|---|---|
| Least recently used | 54.1%, 285 ms | 17.9%, 1,031 ms | 29.8%, 892 ms | 50.5%, 877 ms |
| power 1, least 0.25 | 53.2%, 287 | 18.9%, 1,015 | 30.5%, 874 | 50.9%, 867 |
| power 1, least 0.5 | 54.0%, 283 | 19.0%, 1,013 | 30.7%, 875 | 50.9%, 868 |
| power 0.5, least 0.5 | 54.5%, 281 | 19.0%, 1,014 | 30.7%, 876 | 51.4%, 857 |
| power 0.35, least 0.5 | 54.4%, 282 | 18.7%, 1,020 | 30.5%, 881 | 50.8%, 869 |
| **power 0.7, least 0.7** | 54.4%, 281 | 19.3%, 1,011 | 31.1%, 870 | 52.5%, 836 |

**Wrong guess.** We expected eviction by expected value to be worth several points. It saves 1.4% of prefill
time on `peak` and 2–5% on the traces, and the most aggressive setting was *worse* than plain recency. The reason
is the shape of think time. Hits per token-second of a conversation are almost flat between lifetimes of 80 s and
200 s, so moving memory from one conversation to another gains nothing, and cutting a lifetime short loses the
hump of the distribution. What is left is popular documents, and the dearer tokens deep in a long prompt.

**Chosen.** Power 0.7, least 0.7: never behind recency on any of the four, and it learns its odds from the pod's
own hits, so it has no setting for a workload. The settings were picked on these same four inputs, so the gain
on other traffic is probably a little smaller. Avoiding duplicates matters more than the order: see
[one-regional-cache](one-regional-cache.md).

## A second look: how much can any order gain?

The first design guessed at the shape of the answer, so we worked out its limit. Each rest of each passage of `peak` was put
in a class, and every class was given the lifetime that suits it best in hindsight, under one budget of byte-seconds (seed 1,
600 s, no blocks and no scheduler). This is the mean prefill of a request:

| The classes know | Prefill |
|---|--:|
| Nothing: least recently used | 246.0 ms |
| How deep in its prompt it is | 241.5 |
| and its size | 239.4 |
| and how often it has been used | 237.5 |
| and its readers of the last ten minutes, even if it was evicted since | 235.9 |
| Each document's true popularity | 235.1 |

So no order that does not know the future saves more than about 4.4%, and remembering evicted documents is worth too little to
build. The surprise was the *shape*: the best lifetime for a short, shallow, private passage is **zero**, and for nearly
everything else 85–200 s. Scaling lifetimes between 0.7 and 6 times could never find that, and "least 0.25" above was the worst of
both, since it paid for the first seconds and left before the hump.

**Now chosen: survival analysis** (`pod/odds.py`). A pod measures hits a second against age for each kind of extent, and
evicts the one whose best average from now on, times its cost to recompute, is least. Dropping at once falls out of that, when the
traffic has a hump, and not otherwise. Mean prefill in ms, with one real `PrefixCache` that also pins running requests:

| | `peak` | `tool-loops`, starved | `long-documents` | conversation, 4 M, 10 M | synthetic |
|---|--:|--:|--:|--:|--:|
| Least recently used | 258.2 | 687 | 298.7 | 1,054, 915 | 913 |
| Scaled lifetimes (`291540a`) | 255.1 | 679 | 298.7 | 1,038, 898 | 890 |
| Odds, reviewed every 5 s | 254.1 | 719 | 293.8 | 1,044, 905 | 921 |
| Reviewed by turnover, and a gentler guess for unseen ages | 252.3 | 660 | 295.5 | 1,044, 906 | 921 |
| **And rests counted by size** | 252.4 | 678 | 294.7 | 1,042, 900 | 896 |

It is a trade: 1.1% better on `peak`, and 0.3–0.7% worse on the two short traces, which end before it has learned much. The
trace figures move by 2% with small changes to when it reviews. In the whole system at 1,279 requests a second on 24 pods, good
requests rose from 98.30% to 98.78% (simulated, one run each). That is less than one 2% rung of a goodput search, and a
search on another seed found the same goodput for `lru-eviction` as for ours.

**What failed.** Assuming that hits fall by a quarter in each unseen band of age confirmed itself: nothing was kept long enough to
show otherwise. Counting each extent once let short replies, which a replayed trace never reuses, condemn the long documents of
their family (963 ms on the synthetic trace).
