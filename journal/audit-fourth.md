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

## On separate machines

`dc3ab53`, on three machines of four cores, each with a region and a store node. A fourth ran `tools.audit --cluster ... --no-faults --seconds 640 --burst 900 --seed 2`
and the nine writers of `tools.audit.store`. A power cut drops whatever was not synced. In order, there came:

- a 20 s partition, then power cuts of one machine, of two, and of all three, and then a one-way partition;
- one machine cut off for 18 s, and then a power cut of the two that had its missing writes, one of which stayed off for 25 s;
- an 8 s freeze, and all three off for 68 s, so that every disk was old;
- one machine cut off, and another destroyed and replaced. All three lost power while the new one was catching up;
- the first machine destroyed and replaced.

**No confirmed write was lost.** The 16,037 of this run were served through each node, and found in each node's own files. A waiting node was
admitted within 19 s of its last start, in the five cases that we timed. Of 8,019 requests and 2,963 resumes no token was wrong, and no final outcome changed.

**The verdict was a failure: a resume added tokens to a reply that had ended. Fixed in `eae40ea`.** Two of 317 streams that got `deadline_exceeded` were resumed
at once on another machine, and got 2 and 4 more tokens before the same error. That scheduler's give-up time was 9 and 23 ms later. Schedulers compare clocks only to
within half a round trip, and on one machine they share a clock, which is why no run there had shown it. A resume in the last 0.2 s now gets the error at once.
A test in `test_resume.py` fails without that. **The fix was not rerun on separate machines.**

Excused were 33 endings and 14 outcomes, which we matched to the faults. Of the endings, 29 fell due while no scheduler was running anywhere, and 4 within
seconds of their own scheduler's loss. The outcomes are of replies that completed within about a second of their scheduler's losing power (12) or being
destroyed (2), and are recorded as `failed`. None had been called final before. `docs/api.md` did not name the power cut among its limits, and now does.

**An earlier attempt is void, by our own mistakes.** Its auditor died after 146 s, on a copy of `cluster.json` that a power cut had spoiled. Its writers were restarted on a history
that had been cut short, which made 2,270 swaps look lost: two nodes had just served them all, and the break in the chain is at that cut. Its other writes were all found at the end.

## Runs on one machine

| Commit | Run | Requests, resumes, faults | Verdict | Excused |
|---|---|---|---|---|
| `eae40ea` | 10,000 seeds, simulated | 872,367, 84,512, 138,809 | Pass | |
| `eae40ea` | 15 minutes, a fault every 10 s, `--burst 900` | 11,647, 5,316, 93 | Pass | 147 outcomes, 1 ending |

Each was run once, after the last change to `src/`. The burst drew 277 `429`s. All but one of the outcomes come from two wipes of a scheduler in, or at the end of, a minute with no
store; the other completed 0.2 s before a wipe. The ending was a deadline of 1.2 s at a stopped scheduler. No request took over 0.09 s to connect, and none was late by the old clock.
The longest-lived scheduler stayed at 287 MB after its first quarter. No decode pod, controller or store lived over 341 s, so their trend is still unknown.
