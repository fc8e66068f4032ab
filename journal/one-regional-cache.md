# One cache for a region, and a little for the world

**Problem.** Hits are capacity, and memory holds only about 100 s of traffic, so every duplicate is a miss for someone.

**What was built.**

- *Kept and spare copies.* A conversation passes through up to three pods, and one keeps it. The other copies go first.
- *Replies go back to their prompt.* Otherwise the prefill pod lacks the reply and the decode pod must keep it all.
- *A fetch moves a conversation* rather than copying it. What others share stays.
- *Extents, not blocks.* The cache is a tree of runs of blocks, so a request costs a few steps, not 47.
- *A directory of sparse keys* in a fixed, lossy table. The race against other designs is in [directory-race](directory-race.md).

**How near the ideal is it?** One pooled LRU cache with no scheduler and no duplicates hits 54.1% of `peak` with 14 M
tokens a pod. The first full system, on 24 pods in six regions, hit 54.2% with about 16 M (simulated, load 0.8).

**Rent.** The planner charges for a second copy, as a share of the time to recompute it. We derived 0.1 for a replica
and 0.025 for a copy held during one reply, from the slope of hits against memory. They were too low, because
the planner's other term, a pod's momentary load, is noisy, and noise kept outbidding them. One region of 8 decode
pods, load 0.92, simulated:

| Replica | In transit | Hits | Kept blocks that are unique |
|---|---|---|---|
| 0.1 | 0.025 | 55.9% | 94% |
| 0.1 | 0.15 | 56.0% | 94% |
| **0.5** | **0.15** | 56.3% | 96% |
| 1.5 | 0.4 | 56.4% | 97% |

The last row charges more than recomputing, which would make a busy holder's requests recompute rather than fetch.

**Other regions.** At first a scheduler heard only of what its own region's clients had used, so each region computed
each popular document for itself. A 10,000-token document costs 0.9 s of a lane and the trip to it 0.1 s of
waiting. On 24 pods at load 0.96, announcing every long extent everywhere raised hits from 51.0% to 52.9%, but it would
treble the directory. Announcing only every Nth block does as well (load 0.92, simulated):

| N | Hits | Good | Keys a request, to every scheduler |
|---|---|---|---|
| 8 | 54.6% | 99.72% | about 2.6 |
| 16 | 54.4% | 99.67% | 1.3 |
| **32** | 54.4% | 99.67% | 0.7 |

The spacing widens with the fleet beyond 1,000 pods, so what one scheduler hears stays bounded.

**Too much forwarding.** With six evenly loaded regions at 66% of their lanes, 43% of Mooncake's requests went abroad, and we
hit 38.7% against the colocated baseline's 39.7%. Every pod holds the trace's first block, so three *random* holders,
mostly abroad, were candidates for every request, and won whenever they looked a little idler. A holder abroad now counts
only if it has more than any at home, and a region's price starts to rise later. Forwarding fell to 1%, hits rose to
39.7%, and the median first token fell from 338 ms to 290 ms.

## Copies, again

All of the above was tuned with four to eight pods in a region. With sixteen, only 90% of kept blocks were unique, against 95%. A prefix
known on three pods of a region was taken to be on all, and so was copied for no rent. That is true of a region of four. Simulated:

| | Unique in their region | Good |
|---|--:|--:|
| 120 pods, cold, 15 s after 15: three holders mean all | 91.7% | 99.84% |
| No such rule | 94.2% | 99.89% |
| 24 pods, warm, 1,279 a second: rent 0.5, a pod's price rises by 1.5 with its occupancy | 96.3% | 98.85% |
| Rent 0.9, and 0.3 in transit | 97.1% | 99.19% |
| Rent 0.5, the price rises by 0.7 | 97.1% | 99.18% |

We took a rent of 1 and a slope of 0.7. Going on to 2.5, or to 0.3, removed a few more copies and served nobody more. The first
warning above, that rent over 1 would cause recomputing, was wrong: within a region the planner offers no such plan. A copy
fetched from another region keeps the old rent, because there it does compete with recomputing.

**Tried and left out,** on `long-documents` just after a cold start, where a fifth of kept blocks are copies in other regions:
adding the holder's neighbours as candidates, announcing long prefills in progress everywhere, and waiting for a busy holder rather
than recomputing. None moved good requests by more than the difference between two seeds.
