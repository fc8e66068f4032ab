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
