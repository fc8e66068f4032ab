# Saying `unknown`: a verdict needs every scheduler's word

**Problem.** The first reader 20 s after a deadline took silence for failure, and wrote that down for good. A test from outside cut a region off
for 50 s, and 25 of 25 completed requests became `failed` and final. Usage was the last connection's, so a resume from an earlier event, or a frozen
scheduler that woke with an old resume in its socket, turned 398 tokens into 20. We had known that a wiped disk did the first, and had
written it down as a limit and taught the audit to excuse it.

**The wrong guess** was that the request's own scheduler is the one to wait for. A resume goes to any scheduler, which tells nobody. So
"it did not complete" is a claim about all of them, including those that membership has dropped.

## Options

Only the last was built, so the others were rejected by argument.

| Option | Why not |
|---|---|
| Wait longer | Any wait is too short for some partition |
| Write each resume to the store before serving it | Puts the store on the serving path, and resumes matter most when things are broken |
| Never call `failed` or `cancelled` final | Safe and simple, but a calm cluster could then never settle a bill for a hang-up |
| Ask every member, and finalize if all answer | A region that has been cut off for 15 s has no members. A wiped scheduler answers, wrongly |
| **Each scheduler keeps an entry in the store: shipped through this time, but for these gaps** | |

It costs each scheduler one read and one write every 2 s, and each request a connection number in its records. That write also
tells an operator whether the store can take one.

## What it costs in answers

Every restart is a gap, even with the disk intact. So hang-ups and failures whose lifetime (600 s by default) spans any scheduler's restart stay
`unknown`, with what is known under `last_known`. We looked for a sound way to trust the disk. A boot id misses a volume that was rolled back, a marker
on the disk is rolled back with it, and a counter in shared memory does not outlive a container. And a killed scheduler never wrote down how far its open
streams had got, so their usage is unknown anyway. A witness outside the disk would narrow this, and is the next thing to try.

A failure used to be final at once if every scheduler answered. That raced with a resume that arrived between two of the answers, so it now waits for the deadline.

A final answer's `plan` and `timeline` used to grow as late records came. It is now made from a fixed beginning of the page, so a plan that was cut off at that moment stays `null`.

## Measured (live)

In one audit of 300 s on `laptop`, with 31 faults, four of which restarted schedulers, all 3,125 replies that clients saw complete were `completed` and final. Of the 391 that did not
complete, 251 became final and 140 stayed `unknown`. Most deadlines there are 40 s. The default of 600 s would leave more.

## Could a pod settle them? No

Three more audits (live, `laptop`, seed 1, 300 s, 31 faults, no burst, every stream resumable) left 148 of 366, 139 of 396 and 150 of 412 unfinished requests
`unknown`: 40%, 35% and 36%. Nothing that bears on this changed between them. All but four of those 437 had an ending on record, a hang-up or a deadline, with its usage
under `last_known`. So what is missing is not how far the stream got. It is whether a scheduler that later restarted had served a resume.

The stream's pod cannot say. A scheduler that cannot reach it serves the resume from another pod, and does not wait to tell the first. To rule that out a reader
would need the word of every pod that ran meanwhile, with those that were preempted, or else a resume would have to wait for a witness just when things are broken.
A verdict on one pod's word could be contradicted by a client that has the whole reply, so we did not build it.

What does settle them is not being resumable. A stream without `X-Resumable` has no event ids, so any ending on its one connection is final at once.

## The 312, by cause

[The seventh audit](audit-seventh.md) left 312 of 605 unfinished resumable requests `unknown`. We went through their records, and settled none.

| A scheduler cannot vouch for the request's lifetime, because | Requests | Why no answer is safe |
|---|--:|---|
| Its disk was wiped meanwhile | 68 | It may have completed a resume, and the only record was on that disk |
| It was killed meanwhile | 100 | Its next process cannot tell an intact disk from one that lost power or was rolled back |
| It was stopped in good order meanwhile | 27 | Its last report is whole. But a scheduler serves without the store, so another process may have run and been wiped before the next report |
| It stopped afterwards, before it could report | 117 | As for a kill. For 109 of them the store was down for a minute, and for six a partition or another fault was in the way |

In 215 cases that scheduler was not one that the client had used, which only the client knows. For 296 an ending is on record: `deadline_exceeded` for 191, and a hang-up for 105. Nine were last seen running, and seven have no record.

So no class has a pod that knows the truth. A pod knows what it made, and the question is what another pod made for another scheduler. Even `deadline_exceeded` settles nothing: a client may leave a
cut-off scheduler without that scheduler noticing, and complete the reply elsewhere, while the error is written to a dead connection.

The last two rows could be narrowed, though not by a pod. For the third, a restarted scheduler would have to refuse resumes until the store had heard from it, and so would fail clients just when the store is down.
For the fourth, schedulers could lodge their watermarks and records with one another while the store is away. That is a second replicated log, and we did not build it.
