# One region of 1,440 servers, live

**The question.** The overload gate, tenants, cells, the registry of pods and several models had each been measured alone, and at size only in the
simulator or against played peers. Do they hold 3,667 requests a second together, on real processes, and come through overload, a flood and
restarts with every bill right?

**Why it needs many machines.** 40 schedulers take about 0.6 of a core each, and 1,440 pods take 5 cores and 28 GB before any request. With serving and load
generators we expect 60 to 70 cores, and over 100 at twice the load. A smaller region has fewer than ten cells, and pools of a few servers for most
of the dozen models, which is another question. So the plan is 20 machines of 6 cores, each with two schedulers and 72 pods.

The first run, on 20 machines of 8 cores, was short of CPU. So the same question goes to 40 machines, with five more for the store.

**The answer is no: the load was not held.** All runs are [drills](../docs/drills.md) on seed 61, with default shedding, one each. The machines were virtual, their traffic went through
tunnels on their own cores, and at any moment several had 25 to 50% of their CPU time withheld by their hosts. Shares in this table are of requests as they ended.

| Run | Machines | Good | The store |
|---|---|---|---|
| 1, stopped at 280 s | 20 of 8 cores, 60 to 90% busy | 62% at the end | Took no writes by 150 s |
| 2, stopped at 640 s | 40 of 8 cores, and 5 of 4 | 94 to 98% from 240 to 450 s, and then down to 54% | Stalled from about 475 s |
| 3, with peeks shared | The same | About 91% from 180 to 280 s, and then down to 70% | Refused some schedulers' writes by 550 s |

None of the 6.2 million requests that ended was wrong, lost or failed. But **usage and limits were not checked in any run.** We stopped the first two, and in the third
some load generators' last reports came cut short, which ended the drill with no result. An unbuffered write that is interrupted does that, so reports are now buffered. That has not been run at size.
Usage was exact in two drills of 169 and 500 requests on one machine.

Run 3 was already degraded when its phases began. These figures are from its machines' progress lines, and include the flooder:

| Phase | Good a second | Good share |
|---|--:|--:|
| The best 20 s | 3,750 | 92% |
| Twice the load, for 60 s | 2,390 | 33% |
| The next 60 s | 2,190 | 53% |
| A flood of cold prompts | 2,050 | 59% |
| A store node's restart | 1,970 | 58% |
| A cell with no schedulers | 1,820 | 49% |
| Each 20 s after every node was killed | 50, 360, 1,180, 1,680 | 1, 10, 36, 49% |

With no load, the whole region served 15 to 24 s after it was started.

## What we found

- **Our estimate of CPU was half the truth.** The first run used about 105 cores at the usual load.
- **A slow host costs its clients.** In 30 s of run 2, clients of undisturbed machines were about 99% good, and those of the worst were 70%.
- **A resume reads far too much.** Slow schedulers send their streams away, which made 37,561 resumes in 420 s of run 2, and 189,396 in 550 s of run 3. Each reads its request's
  whole page, of about a thousand requests. In run 1 the store's nodes wrote 61 GB, nearly all to sockets, for a log of 0.34 GB.
- **A surging model lags.** Early in its surge, schedulers counted it 82% good, while the other models were at 98% or more and 96 pods were idle.
- **The dealer starts badly.** At 35 s it had cut the busiest model to 372 pods, of about 590 that it came to have. Run 1 restarted 900 pods for a change of model, and
  following the member list was 18% of 228 samples from six pods.
- **Under `up`, a region's schedulers all read from one store node,** since its five are equally near.

## A fix that was not enough

A resume's first, quick read of a page was neither shared nor kept, and we took that for the whole cause. With that fixed, the schedulers that read most had still each fetched about 300 MB after
230 s, which is about the whole log. Resumes go to any scheduler, so every scheduler comes to read every page. The next thing to try is an answer that has only the request's own facts.

Reading the code afterwards showed who asks. On engines that repeat themselves, a resume needs no record to be served. The reads come from
`ReplyCounter._count_if_first`, which polls the log after each resumed completion only so that the metrics count it once. Asking the earlier connection's scheduler would do for that.

We did not prove that resumes cause the decline. They rise with it, and records and the store's client were 15% of schedulers' samples then. But undisturbed machines were also half again as busy
as earlier, and the hosts may have slowed. A run whose clients ignore hints would tell the two apart.

On two cores, a drill of 36 servers at half of their load, with the cores full, served no good request and was still resuming streams two minutes after its last. We did not trace that.

[The second attempt](a-region-that-recovers.md) found the causes.
