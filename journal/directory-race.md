# Racing directories

**Problem.** A scheduler must know which pods hold a prefix, but the fleet evicts blocks faster than a Python
replica can follow. We began with a fixed, lossy table of a few keys for each extent. Is that the right trade?

All figures are simulated, one run each: seed 11, 60 s after 150 s of warm-up, on a busy machine. Only the directory
differs. Repeat with `python -m lanternfall_lab.studies.prefix_index_race POLICY WORKLOAD SCALE LOAD`.

## Four designs

`peak`, scale 0.05, load 0.8. CPU is microseconds a request, summed over all 12 replicas or all pods.

| Design | Hits | Idle | Good | Declined as stale | Lookup | Upkeep | At pods | Memory a replica |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Lossy table of keys (ours) | 56.6% | 18.1% | 100% | 0.12% | 28 | 16 | 4 | 4.2 MB |
| Exact index of every block | 56.3% | 17.9% | 100% | 0.17% | 47 | 204 | 6 | 155 MB |
| Bit-sliced Bloom filters, every 2 s | 53.5% | 13.8% | 99.97% | 3.26% | 72 | 108 | 182 | 6.3 MB |
| Rendezvous homes, no directory | 43.1% | 1.5% | 98.78% | none asked | 44 | 0 | 1 | 0.1 MB |

**We keep the table.** Exactness bought no hits, at 13 times the upkeep and 37 times the memory.

The first design was to be Bloom filters with homes, because their upkeep does not grow with evictions. That was
a wrong guess. Building and sending whole filters cost more than following sparse keys, and hit less. We did
not separate the causes: filters are up to 2 s old, have false positives, say nothing of prefills in progress, and
do not tell far regions of long documents. Homes cannot know that a request was served away from its home.

The rivals were written once and not tuned, and the planner was tuned with the table. Tuning might close the
filters' three points, but hardly their CPU.

## A stale directory

`stale-directory`, scale 0.1, load 0.72: a tenth of unpinned cache is dropped every 10 s, and updates are 5 s late.

| Policy | Started on a hit that was gone | Hits | Good | Declined as stale |
|---|--:|--:|--:|--:|
| `trust-directory` (defence off) | 1.95% | 54.1% | 100% | 0.01% |
| `lanternfall` | 0 | 54.2% | 100% | 1.35% |
| `fresh-directory` (no delay at all) | 0 | 54.3% | 100% | 0.75% |

Both aims are met at this scale: under 0.1%, and within three points of a fresh directory.

At 25,137 requests a second (simulated, `cc3aa80`, seed 11, 30 s after 100 s) it is the same. That was on 600 pods (`--scale 1.25 --load 0.8`), since 480
that keep losing a tenth of their cache cannot carry the rate:

| Policy | Started on a hit that was gone | Hits | Good |
|---|--:|--:|--:|
| `trust-directory` | 1.09% | 52.8% | 100.00% |
| `lanternfall` | 0 of 754,118 | 52.8% | 100.00% |
| `fresh-directory` | 0 | 53.0% | 99.99% |

The surprise is how little the delay costs, defended or not. A conversation's next turn comes after about two
minutes, so 5 s hides almost nothing, and a hit that is gone must be recomputed whoever notices. With 22% of
lanes idle, the undefended pods absorbed the extra work. What confirming buys is that a pod's promise of time is
true; we did not measure that near goodput. Even the fresh directory has offers declined, probably for prefixes
that were announced while still being computed.
