# The third audit from outside

After [the second audit](audit-second.md), much of the serving path was rewritten, a good deal of it in C. So nothing
that was shown before could be taken as still true. This is by someone who wrote none of it. Runs are live unless marked, on
the `laptop` fleet, on one 32-core machine whose load average was 15 to 45 from other work.

## What is promised

[The first list](audit-first.md#what-is-promised-and-what-checked-it) and the second's stand. These are new in the documents, or were never checked:

| Promise | Checked by |
|---|---|
| A resume that finds no room gets `503` with `Retry-After`, never `429` | `resumes_anywhere`, which now wants the header; `test_resume.py` |
| `failed` is final at once only if no other leg can have completed | `is_settled` and `is_true`, as they were |
| A slow reader gets its whole reply and holds up nobody, with TLS too | `python -m tools.audit.readers`, which is new |
| The Python twins give the same answers | An audit with `LANTERNFALL_PURE=1` |
| Strands share one rate and meter, and may die | An audit with three to a wire, nine of them killed |
| An id from one release resumes at the next | By hand: 7 ids each way between `291540a` and `d98c35f`, and from C to the twin |
| Text is that of the whole reply, however characters are split | By hand: 1,500 random replies full of part characters, 545 with a stop |

The audit can still fail. With a line planted in `events.c` that drops one row in 500, it broke promises 1 and 2, and the ledger's usage.

**Not checked from outside:** the 3 s wait when the last pod goes, a wire near its limit of open files, retention, power
loss, separate real machines, and every speed figure. Promise 5 still rests on the system's own meters.

## Findings

**An exception left holes in replies, which then completed.** Fixed in `7badd6f`. The core releases each token once, and the
door trusted itself to write them all. If anything raised part-way through a table, the runtime logged it and went on, and the
remaining rows were gone. One token beyond the tokenizer's last is enough, and real engines' vocabularies are often padded.
In the test, *another* client's reply ended with `length` after 15 of its 20 tokens. The flaw is older than the C, and a simulated
pod cannot set it off, which is why no run had. It came from asking what the callers of `write_rows` do with its exception.
Now the stream ends with `internal_error`. If a write itself raises, so does every stream of that table, since it is not known
which were written. We did not just break the connection: a resuming client would have met the same token until its deadline.

**A slow reader's time was overstated.** By the code, once the last bytes are written the connection may be closed 30 s
later, whatever the deadline. The reader can then resume. We corrected `docs/api.md` and left the code.

**Nothing was found in the C,** by reading all of it or with the address and undefined-behaviour sanitizers (on all but `heap.c`,
which replaces the allocator). Those covered the native and door tests, 400 hostile seeds, 40,000 fuzzed requests to a real cluster,
and 900 clients that stalled, reset, half-closed or sent junk, half of them over TLS. Our wrong guess was that it would write to
a closed descriptor: it holds none, and calls the transport. Its BLAKE2s and SHA-256 are compared with `hashlib` on random input.

## Tests and checkers that had been changed

Every change since `291540a` was read. Four were weaker than what they replaced:

| Change | What it let through | Now |
|---|---|---|
| The campaign's leak check (`d344ed4`) | It catches a renewed expiry, which the old one missed. But it gave an *old* reply a second jump if an offer named it again | Both conditions |
| The emulator's 5% test took the fastest of three (`0a9f00b`) | A link that is slow two times in three | Each of the three must also be on time, less the stalls that were measured. One 15% slow in two of three fails |
| Triage's bounds rose with its policy | The windows grew. With 10% finding no room, it refuses 54% of long prompts, and was 28% | As narrow as before, around the new figures |
| `test_inflow.py` followed its limit from 25 to 150 ms | 50 ms of slack, where there had been 5 | 5 ms |

The last two accept what the old tests refused, because the policies were changed on purpose. The emulator's test still forgives
a stall in two transfers of three, where the original forgave none.

The load generator's skimmer compares every byte, and hands anything unusual to the old parsers. The simulator's checker in C makes
the same comparisons, and counts every stray row rather than one a round. The rest were renames, or added assertions.
`tools.audit.doors` now looks at the listeners of nodes' children too.

## Runs

| Commit | Run | Requests, resumes, faults | Verdict | Excused |
|---|---|---|---|---|
| `b8437fe` | 300 s, a fault every 10 s | 3,992, 1,914, 31 | Pass | None |
| `0a9f00b` | The twins, 150 s, every 5 s | 2,176, 829, 28 | Pass | 64 outcomes |
| `37710ec` | Strands, 150 s, every 5 s | 2,177, 943, 29 | Pass | 1 outcome, 2 endings |
| `b8437fe` | The HTTP fuzzer, on a door alone | 1,000,000 | No crash, hang or `500` | |
| `7badd6f` | The same, on a real cluster | 1,000,000, of which 376,677 got `200` | The same, and nothing held after | |
| `d98c35f` | `tools.audit.doors` | | Pass | |
| `e215c71` | `tools.audit.readers` | 64 | Pass. With TLS, **fail**: see below | |
| `d98c35f` | The same, with TLS and a longer stall | 64 | Pass | |
| `d98c35f` | 10,000 seeds, simulated | 872,367, 84,686, 138,809 | Pass | |
| `d98c35f` | 30 minutes, every 10 s | 21,871, 10,792, 184 | Pass | 226 outcomes, 4 endings |
| `4062ffa` | 10,000 seeds, simulated | 872,367, 84,686, 138,809 | Pass | |
| `4062ffa` | 30 minutes, every 10 s | 21,739, 10,752, 184 | Pass | 200 outcomes |
| `033f262` | 10,000 seeds, simulated | 872,367, 84,649, 138,809 | Pass | |
| `033f262` | 15 minutes, every 10 s | 11,184, 5,376, 93 | Pass | 131 outcomes, 2 endings |

Each was run once; the long ones were repeated only because the code had changed. `033f262` is the last change to `src/`, one price in
the planner, and came too late for 30 minutes. In the last two audits the opening burst was served whole, so promise 4 was tried
there by the `503`s of the faults, and by only four `429`s. Schedulers stayed at 240 or 241 MB after their first quarter. No decode pod,
controller or store lived over 380 s, so their trend is still unknown.

An excused *outcome* was on a scheduler's disk that was wiped before the store could have it, so the ledger says `failed` or `cancelled` of a reply
that may have completed. An excused *ending* is a deadline of under 8 s that fell while the client was leaving a frozen scheduler.
Both are limits that the documents name. We matched those of the three long runs to the faults. All but one of the outcomes come
from wipes during, or at the end of, a minute with no store. Each ending had a scheduler stopped at its deadline: one came 0.36 s
late, and five never. The machine's load excused nothing.

The failure with TLS was the new tool's own guard. Every reply was exact, but a stall of 40 s had not filled the buffers, so it
had shown nothing. It now stalls for 80 s.

## On separate machines

The same checker ran on the final `src/`, with the `laptop` fleet on three machines: `--cluster ... --no-faults --seconds 170 --burst 900`. From outside came a 20 s
partition, a power loss, a one-way partition, an 8 s freeze, and a machine destroyed and replaced with an empty one. The larger burst drew 269 `429`s.
Of 2,855 requests and 777 resumes no token was wrong, and the verdict was a pass. It excused four: three short-deadline requests sent during a partition ended
1.4–3.5 s late, and one reply that completed as its scheduler's machine was destroyed is recorded as failed.
