# What the fixes since 4dbbd817 cost

`make bench` ran three times at each commit, in turn, on a virtual machine with 32 cores that ran nothing else. Each run offers 78,552 requests in 90 s. Nothing was tuned.

| | `4dbbd817` | `e4f938ee` |
|---|---|---|
| A scheduler's CPU for a request, in ms | 4.64, 4.52, 4.55 | 5.63, 5.43, 5.82 |
| The cores that the whole cluster used | 8.41, 8.16, 8.24 | 9.97, 9.76, 10.43 |
| The median time to the first token, in ms | 197, 195, 195 | 197, 197, 218 |
| Its 99th percentile, in ms | 3,711, 3,714, 3,685 | 3,706, 3,664, 3,727 |
| The 99th percentile of gaps between tokens, in ms | 210, 210, 209 | 211, 210, 263 |
| Requests that were late, or fell behind | 1, 0, 0 | 3, 0, 72 |
| Requests that were refused, lost or wrong | 0, 0, 0 | 0, 0, 0 |
| The load was held | yes, yes, yes | yes, yes, **no** |
| The time that the cores waited for their host, in s | 1.9, 1.8, 4.7 | 2.4, 1.5, 358 |

The run that did not hold its load is the one in which the host was busy. No run of `4dbbd817` met such a host, so the table does not say whether that release would have held.
