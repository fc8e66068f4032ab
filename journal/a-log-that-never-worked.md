# A log that never worked

**The problem.** In [the second run at full size](where-the-time-goes.md#what-stands-in-the-way), some streams never ended, and facts crossed each link at 22 MB/s.

**Wrong guesses.** We thought that recorders were full, and that completions waited for them. Neither was so. Each recorder took 270 to 310 MB of memory, and the 300 to 600 MB were facts on its disk.

## What the run's files showed

- Of 2,684 stuck connections, 94% had received 60 to 80 bytes a second, which is keep-alives and no token. They were resumes.
- All 72 recorders had `lanternfall_recorder_caught_up 0`. One partition of the log had never opened, so no trio had been listed.
- Settlers wait only for listed trios, so an unlisted one must refuse every resume. It takes all other facts, so the fleet accepted streams that it could never resume. Each such resume waited for its deadline, 600 s away.

Two things then made the traffic. Every refused resume was sent again twice a second, to two trios, to 16 probed recorders and to the store. And a refusal made its recorder count as silent, so all other facts went to other regions' trios too.

## Options

| Option | Verdict |
|---|---|
| End a resume with an error after 30 s | It breaks the promise that a fault costs only time |
| Have settlers wait for every trio of the fleet file | A trio that is never started would hold up every verdict |
| Name the unlisted trio in the request's event ids and facts, and have its settler wait for that trio | It would serve everyone. But an older settler ignores the name, and a recorder's first mark could no longer say that no earlier run took a resume. Not built |
| Let a trio take resumes while none of its three knows of a mark | Built, and a new fleet then saved resumes. But let the store first work for a fourth scheduler, while the trio is cut off. That scheduler marks the time, and the log then covered a saved resume that it lacked, which is a wrong verdict |
| Have an unlisted recorder refuse all facts | Endings that were already accepted would hang instead |
| Accept nothing until a resume can be saved | Built first. It stopped plain calls that a new fleet used to serve without its store, and a live test caught that |
| Accept no resumable request until then | Built next, with a stamp on an empty batch as its probe, and removed. Our client always asks to be resumable, so a store that took over 5 s to start made a fleet refuse all of its work, to spare the few streams that would break |
| **Serve, and let a resume wait** | Chosen, as in earlier releases. It is served as soon as the log works, or else ends with `resume_timed_out`. To fail it sooner would lose a reply that a slow store only delays |

Recorders that refuse stamps are now avoided only by stamped batches. While no trio takes any, one resume at a time looks for a taker, and the rest follow its success at once.

| Facts that one scheduler sent in 120 s, with 400 waiting resumes and 6,000 endings | Before | After |
|---|--:|--:|
| Resumes, within its region | 223,660 | 540 |
| Resumes, abroad | 75,722 | 594 |
| Endings, abroad | 13,625 | 6,000 |

That is one run in virtual time, on three regions. The campaign's seeds from 310,000,000 start with no log, or lose it while every recorder's disk is full.
In that second case an ending does wait, until something takes it or its deadline comes, since no client may hear of a completion that is on no disk.

## The exact conditions of the limit

**A new fleet serves no resume until its store has worked once.** The resume gets keep-alives, and `resume_timed_out` if its deadline comes first. Wait for `lanternfall_recorder_caught_up` before you send traffic. *Why:* Settlers wait only for trios that the log lists.
