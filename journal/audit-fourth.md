# The fourth audit from outside

Since `f336e95` the store's admission, the back-off before far offers, a tokenizer for each cache domain, the ledger's look-ups and the
expiry of members have changed. This is by someone who wrote none of them. Runs are live unless marked, on the `laptop` fleet.

## What is promised

The lists of [the first](audit-first.md#what-is-promised-and-what-checked-it), [second](audit-second.md) and [third](audit-third.md#what-is-promised) audits
stand: the five promises, resuming anywhere, the ledger's outcomes, and serving without a store. These are new, or were never checked:

| Promise | Checked by |
|---|---|
| A confirmed write, and a final outcome, survive a power cut of one, two or all store machines | The run on separate machines |
| A machine that crashes is brought back by running its command again | The same |
| A node with an empty or old disk waits, cannot outvote the one that has the data, and then catches up | The same, with a machine destroyed |
| With the store away, a look-up is answered by the scheduler that knows, or is `503` | `is_known` and `is_settled`, in both runs |
| Holding prompts back spoils no accepted stream | Both runs, whose partitions leave offers unanswered; the campaign |
| Each cache domain has its own tokenizer, and they agree | Agreement only: chat prompts are tokenised without a key, and then sent with one |

**Not checked from outside:** the tokenizers' timing, a real saturated network, damaged files, wrong clocks, and every speed figure.

## Tests that had been changed

Every change to an older test or checker since `f336e95` was read. Two were weaker than what they replaced:

| Change | What it let through | Now |
|---|---|---|
| The audit starts a deadline when the request leaves, and not before connecting (`8973832`) | A scheduler that is slow to accept, or to shake hands | An ending that is late by the old clock is shown. It is a breach if connecting took over 0.6 s while `/health` kept answering |
| `test_jams.py` stopped the gates after it had failed (`404ebe2`) | A real shortfall: see below | Both set-ups run. The link's use with gates running is a strict expected failure, at the old bound |

The first still excuses up to 0.6 s of connecting, which the old clock did not. The rest were renames, new tests, and two branches of the
stand-in kubelet that no manifest uses.

**A gate's probe crowds a link that has collapsed (since [fixed in part](measuring-a-link.md)).** The flood test wants over 75 of the 125 prompts that fit. Simulated:

| | Served | The recovery's stall |
|---|--:|--:|
| Gates stopped | 84 | 0.55 s |
| Gates running | 20 | 0.62 s |
| ...120 s after the fall | 18 | 0.60 s |
| ...400 s after | 61 | 0.52 s |
| No back-off, gates stopped | 21 | 58 s |
| No back-off, gates running | 10 | 119 s |

When a tiny probe is overdue the gate sends a full one, sized for the rate before the fall: here 31 MB into 2 Mb/s. It takes a fall of thousands of times to
matter, and it costs refusals, never an accepted stream.
