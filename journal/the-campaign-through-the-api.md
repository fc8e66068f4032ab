# The campaign through the API

The fault campaign ran the cores behind a stand-in API server, on engines that always repeat themselves. Nearly every open
bug about records was in the two things that it left out. One test file did run real API servers in virtual time, but on
one region, with no pauses or wrong clocks. All figures here are simulated, and times are from cores of a busy machine.

## How to run asyncio code under faults

| Option | Why, or why not |
|---|---|
| One virtual event loop for all nodes, as that test file had | A "kill" cancelled a list of tasks, so `finally` blocks ran and anything not on the list lived on. A pause was impossible, and all nodes shared one clock |
| Live processes | That is the audit. A run takes minutes and does not repeat |
| **A loop for each simulated host, on the simulator's clock** | Chosen. It is about 130 lines. Pauses, kills, links with their meters, lost messages and membership all come from the simulator, and `time.time` is the current host's |

A seed takes 0.6 to 2.3 CPU-seconds, against 0.4 for the cores alone. The profile is flat: most of it is idle nodes' timers,
and a fifth is health checks over real HTTP. One seed in seven runs more than twice as long, because nothing else reaches the
30 s rules.

A doubt settles after six hours, which no seed can wait out. So the run puts every clock forward at once, as if all machines had
been suspended, and then requires a verdict for every request in the log.

## What it found

About 3,700 seeds were run while the code was changing, against a target of 5,000 on finished code. The last 750, from seed 40,000, all passed:
12,000 requests, 25,207 tries and 129,322 look-ups.

| Bug | Shown by | Cause |
|---|---|---|
| A delivered token changed | 2 of 12 seeds with only partitions | A checked resume was replayed a kept completion without comparing it with what other connections had been sent |
| A quarter of all requests were never billed | 3 of 510 seeds | When a child of a `TaskGroup` fails, Python 3.11 leaves its parent marked as cancelled. One outage of the store so ended a partition's settler for good |
| A client that counted its tries was taken for a late one | Reading a failed seed | Rank was the event's rank plus the count, so going back to an old event could lower it. It is now the greater of the two |
| A finished reply could not be fetched | 1 of 750 seeds | Kept replies were keyed by request, so an abandoned rival that completed later replaced the one that counted |
| Every stream without `X-Resumable` crashed | The first run | Its encoder was given no key |

Porting the older tests found two more. A failed reply was continued, because its error did not wait for its record. And a checked
resume that had seen the last connection still open waited on a dead pod until its deadline. The first fix for that had a race of its
own, which submitted one request twice and raised in the scheduler. The campaign caught it in 3 of about 800 seeds.

Two more faults, since fixed, failed three of 2,000 seeds: [a claim names no attempt](bugs/bug-new-a-claim-names-no-attempt.md), and
[a resume gives up on open legs](bugs/bug-new-a-resume-gave-up-on-open-legs.md). The model missed both, because
its pods always send the attempt that is asked for, and it judges only a latest resume's failure.

With those fixed and its excuses tightened, 2,000 of 2,000 new seeds passed: 400 each from 7,400,000 and 7,500,000, 560 from 7,600,000, and 640 from 7,700,000. They ran on four
commits, after the last of those fixes. Before that, two of 650 had shown [a wrong clock](bugs/bug-new-an-unconfirmed-clock-timed-resumes-out.md). None of them showed
[a changed token](bugs/bug-new-a-lost-claim-began-another-reply.md) that 100 seeds of `test_rival_replies.py` did, whose partitions are far more frequent. After its fix, 200 more of those passed.

Later, 3,499 of 3,500 more passed, on four commits. They were 250 each from 4,100,000, 4,110,000, 4,120,000, 4,130,000, 5,410,000, 6,410,000, 8,410,000, 12,410,000 and 14,110,000, and from each
hundred thousand between 141,000,000 and 141,400,000. All but the first 500 also compared every later answer with the final one. We have not seen a seed reach the bug for which that check was added: it takes a
partition that heals before the way to the store does, which only `tests/api/test_across_regions.py` stages.

In the seed that failed, 141200114, there was no fault. A client lost the end of a completed reply, went back after `X-Is-Latest`, and got `resume_mismatch`, since it looked like a late try. Such a resume is now sent the completed
reply, if its event is on that branch and every other connection has ended. The model passes with that rule, in 600,000 random histories, and so do that seed and the last 500.

One check was wrong. Seed 7100059 waived an unheard try because another had completed, on a branch that its client then left for an error. The client was billed for the one token that it had.
The check wanted a billed try whose status is `completed`, and now wants one with a completed connection.

## What it excuses

Each of these began as a failing seed. None is a bug in the code, and the first four are in the docs as limits.

- Two recorders of a trio restart, one with an empty disk and one whose disk was full. Neither can be believed, so checked resumes time out.
- A scheduler that is cut off from everything sends an ending after 0.25 s, and then loses its memory or its disk.
- A client loses the end of a reply, and the schedulers that kept it crash. In one seed the copy had been sent into a partition, so one crash was enough.
- A client goes back after `X-Is-Latest`, and does not count its tries.
- The only running scheduler starts with its clock 100 s fast. Nobody can tell it so, and its requests' deadlines are then wrong. The
  campaign no longer starts a lone scheduler with a wrong clock.
- A seeded reply is resumed half a minute after its attempt was stopped, on engines that cannot make it again.

## Wrong guesses

- Seeds did not repeat at first. `os.urandom` was bound as a default argument, before it could be replaced.
- Closing a finished run's coroutines by hand broke every async generator that was in the middle of a step. They are now cancelled,
  and unwound with the clock stopped.
- "A resume is served unsaved" was planted, and 50 seeds missed it. Nearly every client completed in the end, and a completion hides
  what was recorded wrongly on the way. Now a third of them give up readily. It still takes about 70 seeds to find.

## What it does not do

It has no restore or trimming of the store, no change of trios, no second machine under one name, and never two lost disks. The models
cover the first three as designs, and `tests/records` has the code's own tests. Its store is a stand-in that never loses a write.

## The seeds for 0.4

The aim was 5,000 new seeds of each campaign with no failure. **Both missed it:** 12 of 6,359 seeds through the API failed, and 3 of 8,873 on the cores. None showed a wrong token,
a request with no ending, or content outside its geography. No checker was changed, and none of these failures is fixed.

| Campaign | Commit | Seeds from | Run | Failed |
|---|---|---|--:|--:|
| API | be52114d | 712,000,000, an earlier run that the totals leave out | 2,500 | 6 |
| API | 73a16748 | 713,000,000 | 774 | 0 |
| API | bfecdbc5 | 713,100,000 (603) and 713,200,000 (790) | 1,393 | 2 |
| API | 32b1a50c | 714,000,000 (2,620), 714,100,000 (746) and 714,200,000 (826) | 4,192 | 10 |
| Cores | 73a16748 | 715,000,000 | 1,741 | 0 |
| Cores | bfecdbc5 | 715,100,000 | 2,047 | 0 |
| Cores | 32b1a50c | 715,200,000 | 512 | 0 |
| Cores | 6220c825 | 715,300,000 | 4,573 | 3 |

Of the seeds on the cores, 7,094 had bound requests, and all three failures were among them. Each run was stopped by the clock, so it lacks up to six seeds near its end. The runs at 73a16748 used Python 3.11. The others used an optimised 3.14, which took 27% less CPU on six seeds.

### Faults that were not known

- **A restart that the scheduler had not heard of (714001534, 714200463).** A pod restarted, and answered a latest resume's claim with no tokens. The resolver compares the pod's incarnation with the one in the event id, and its scheduler
  still had the old one. So the pod seemed to have stopped the attempt by itself, which a tenant can arrange. The resume was then held to all that had been sent, which the engine could not repeat. `Replay` should name the pod's incarnation.
- **A gap in the marks after a regrouping (714002562).** A region changed its trios while the store was away and one recorder was killed. The old trio's marks lack 9.6 s, and one of its recorders has no closing mark. [A node had been removed too early](bugs/bug-a-regrouping-left-a-gap.md).
  Two requests were left in doubt, and one was final late. Both bills are what their clients received.
- **A hedge that keeps its own successor out (715303614).** A recovery was granted, and its first token never came. It was kept as a hedge, which held three quarters of the memory of the only decode pod. Its successor was declined for memory until the deadline, 47 s later.
- **Deferred work beside an idle pod (715303307).** The planner drew only prefill pods of one kind, whose only running decoder had been slowed. An idle pod of another kind could have done it all, but was considered only as a decoder, to which no cache could go.

We ran the first of those at be52114d, and the last two at 73a16748, where they fail too. Seed 714200463 passes at be52114d, and we did not find out whether that is chance.

### Known bugs and limits, for which the campaign has no excuse

| Seeds | Cause |
|---|---|
| 714001927, 714200274 | A retired trio came back, and its region was regrouped at once. Verdicts wait until it is retired again, which the campaign does not do |
| 713200291 | A completed reply lost every kept copy, and a resume got `resume_mismatch` before the completion was final. It is `unknown`, and billed |
| 714000955, 714001482 | A reply completed, and another connection of a client that sends neither `X-Is-Latest` nor `X-Sent-Before` got an error. It is `unknown`, and billed |
| 713100223, 714000199, 714002454 | A client went back after `X-Is-Latest` without counting its tries, which the API forbids. The campaign excuses that only after a fault, and these seeds had none |

### Where the checker asks too much

- In 714002295 one try of a call completed, and so a second that its client had given up was waived. The client had missed the first one's end, and its resume failed, so it was billed for the 29 tokens that it read.
  One rule of the checker allows that waiver, and another wants the only completed try to be billed.
- In 715302819 a deferred request was bound to a geography with one decode pod for its model, whose memory other streams had filled. The controller was frozen for good. The checker assumes that there is room.
