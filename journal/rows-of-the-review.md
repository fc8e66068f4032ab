# What became of each row of the review of 4dbbd817

Models made these lists and judged each row. A row that is *given up* stays among [the known issues](../docs/known-issues.md), as does an *open* one that is a bug.
A *cost* is the price of fixing a worse bug. [Second readers](changed-tests-checked.md) have read only some of the verdicts.

## What the checkers excused

| Row | Outcome | Why |
|---|---|---|
| X1 | fixed | `engine_error` needs two attempts of that request that an engine broke, and `resume_mismatch` a lost attempt of its own; an absence of 10 s still passes, which is A35 ([journal](excusing-only-what-a-fault-touched.md)). |
| X2 | fixed | Doubt needs that request's own lost connection, unsaved fact or rival, or two bad disks; no crash excuses a late verdict, and a bill in doubt is compared with what was written and read ([journal](excusing-only-what-a-fault-touched.md)). |
| X3 | fixed | Every accepted request must be on record; a mismatch on a completed record passes only if its last kept copy was lost or its client went back uncounted, which is A35 ([journal](excusing-only-what-a-fault-touched.md)). |
| X4 | fixed | A missing ending needs its own scheduler stopped, and a timeout must follow a fault on that scheduler's paths by under 8.5 s plus the reply's time ([journal](excusing-only-what-a-fault-touched.md)). |
| X5 | fixed | A liar's tokens may change only from where it lied, `429` needs that tenant's own flood, and `503` a scheduler that cannot reach the store ([journal](excusing-only-what-a-fault-touched.md)). |
| X6 | open | It is narrowed: the campaign changes trios, and ends some seeds with a trimmed log, a restore that may lose writes, or the loss of every disk; none of those meets an open request, and it has no duplicate name, front or discovery ([journal](excusing-only-what-a-fault-touched.md)). |
| X7 | fixed | An unknown outcome must become final once its scheduler is back, and hold what its other connections delivered; the last 1.5 s need trouble at its own schedulers or the store ([journal](excusing-only-what-a-fault-touched.md)). |
| X8 | given up | It is narrowed: on the calm cluster each repeated prompt must have its exact hit, and an only resume may lack its hit only near a fault, a stall or its deadline; under load, evictions cannot be seen from outside, so only the core campaign catches a low hit ([journal](excusing-only-what-a-fault-touched.md)). |
| X9 | fixed | A late or missing ending needs its own scheduler hindered at that time; a stock call whose record names no scheduler may still wait for any frozen one, until it wakes ([journal](excusing-only-what-a-fault-touched.md)). |
| X10 | fixed | A short deadline that is ample must be met, unless a fault other than of the store or a controller overlaps it ([journal](excusing-only-what-a-fault-touched.md)). |
| X11 | fixed | CI now looks for leaks in virtual time, and an emulated link must show its meter; a simulated pod's memory exists only inside it, where the campaign recounts it ([journal](excusing-only-what-a-fault-touched.md)). |
| X12 | fixed | The store's audit writes, reads and searches the `usage` table too ([journal](excusing-only-what-a-fault-touched.md)). |
| X13 | fixed | In the audit the slack must be the exact prompts of unanswered requests, and in the drill a stream that was read to its error has none; the drill still compares sums for its other unfinished requests ([journal](excusing-only-what-a-fault-touched.md)). |
| X14 | fixed | The margin is 1.7 s, the sum of the documented ones, and no ending was excused unless the client's own probes also went unanswered ([journal](excusing-only-what-a-fault-touched.md)). |
| X15 | no bug | A live meter cannot know when bytes came during its own stall; in virtual time the same meter is exact, and both campaigns read it ([journal](excusing-only-what-a-fault-touched.md)). |

## Tests that were unsteady or loosened

| Row | Outcome | Why |
|---|---|---|
| T1 | given up | It was not reproduced. It was cut off at 560 s, and later whole runs took 567 and 581 s, so it was most likely only slow; a hang at the exit would now print its stacks ([journal](tests-on-starved-cores.md)). |
| T2 | cost | The six tests keep [the clock that hides the machine's stalls](changed-tests-checked.md), with their limits unchanged; the death of nine workers was not traced. |
| T3 | cost | CI keeps fixed examples, so that it repeats; one run of the 30 Hypothesis tests with new examples passed ([journal](excusing-only-what-a-fault-touched.md)). |
| T4 | no bug | The `503` is true while the only holder of the records does not answer, and the test allows it only once the store may be back ([journal](bugs/bug-new-a-look-up-as-the-store-returned.md)). |
| T5 | restored | The test is stricter on one pod, which is what `calibrate` measures. The miss with several pods is a stale directory, which the first promise allows, since keys come with a pod's next report. In virtual time a prefix of 256 or 768 tokens hit 9 times in 20 at once, 19 after 0.25 s and 20 after 1 s, and one of 8,192 always did. |
| T6 | given up | One probe's flake is mended, but beside another live test on two cores the audit failed one run of two, so it runs alone unless three cores are spare, and stalls of half a second can still fail it ([journal](tests-on-starved-cores.md)). |
| T7 | restored | It no longer runs alone, and passed eight runs of eight on two cores, most of them beside the audit ([journal](tests-on-starved-cores.md)). |
| T8 | restored | The case of the default sizing now runs in virtual time and must pass, in `tests/controller/test_sizing.py` ([journal](changed-tests-checked.md)). |
| T9 | restored | The test no longer skips itself ([journal](bugs/bug-new-a-deposed-leader-left-no-node-to-spare.md)). |
| T10 | restored | Both planted bugs now run in CI, each in the order of faults that it needs ([journal](excusing-only-what-a-fault-touched.md)). |
| T11 | restored | The two tests have their limits of 9 and 10 s again, and the third's old case is an expected failure again. |
| T12 | restored | Its case passes in `tests/api/test_overload.py`, which also has the expected failure of K19 ([journal](bugs/bug-x17-costly-text-gets-others-refused.md)). |
| T13 | restored | Starts that are 3 s apart pass again, with claimed incarnations ([journal](bugs/bug-new-a-fast-clock-evicts-a-replacement.md)). |
| T14 | restored | A lone ending has its 20 ms again; endings in a row keep 50 ms, [the cost of batching](recording-first.md). |
| T15 | restored | The stalls are 0.08 s again, but with 16 streams and not 8, since that is the documented threshold ([journal](refusing-at-the-headers.md)). |
| T16 | open | The test waits as long as the manual says that a verdict may take, but [the run with 80 tokens and 72 on record](changed-tests-checked.md) was never traced. |
| T17 | restored | The drill has its load of 0.3, its overload and its five store nodes again; its one failure was probably a slow page of its 10,000 tenants, which no longer ends it ([journal](tests-on-starved-cores.md)). |
| T18 | no bug | At the defaults the reserve covers those losses, every second was fully served in four runs, and the manual does not promise to leave such a region ([journal](changed-tests-checked.md)). |
| T19 | no bug | A new controller waits on purpose before it takes a last pod, and another test requires that ([journal](changed-tests-checked.md)). |
| T20 | open | A test in virtual time keeps six conversations on two busy ranks. The test on vLLM is still the looser one. |
| T21 | no bug | It is no fault test: at the old load only 5 requests now miss, against none, and a second test holds that load to the request's cost in the first token ([journal](excusing-only-what-a-fault-touched.md)). |
| T22 | open | CI still runs neither real vLLM nor Kubernetes, and says so; no whole run on two cores was made ([journal](excusing-only-what-a-fault-touched.md)). |
| T23 | restored | A second reader read each changed function, judged the deleted tests by their names, and restored what was looser in nine files ([journal](changed-tests-checked.md)). |

## Promises that were weakened

| Row | Outcome | Why |
|---|---|---|
| W1 | restored | [The `200` waits for the record](recording-before-telling.md). |
| W2 | given up | It is [K7](bugs/bug-l12-a-restart-leaves-outcomes-unknown.md). |
| W3 | given up | It is [K12](bugs/bug-two-lost-disks-leave-outcomes-unknown.md). |
| W4 | restored | A key fails once `revoke` has succeeded, also during a hand-over ([journal](bugs/bug-k16-revoked-key-during-a-hand-over.md)). |
| W5 | open | The caveats of 5% and of several tenants are gone, and the rest is K15 ([journal](bugs/bug-a-flood-keeps-its-streams.md)). |
| W6 | open | It is [K5](bugs/bug-totals-stand-still-in-silence.md). |
| W7 | cost | A look-up without the store gets `503` where an answer [could contradict a final one](recording-first.md), which now covers [every request that has ended](bugs/bug-an-unanswered-append-reopens-a-final-answer.md). |
| W8 | restored | It was K14. |
| W9 | given up | It is [K11](bugs/bug-new-a-lost-verdict-is-billed-again.md). |
| W10 | cost | [The first try to complete is billed again](choosing-the-billed-try.md); the caps keep one key from buying free samples. |
| W11 | given up | It is [K31](bugs/bug-new-a-resume-waited-for-its-trace.md). |
| W12 | cost | One archive for all tenants [replaced the old log](archiving-the-store.md); a reserve for each tenant was not tried. |
| W13 | cost | A hang-up can be resumed until its deadline, and [long replies need distant deadlines](bugs/bug-default-deadline-forgets-choices.md). |
| W14 | cost | Set-aside data [needs a restore](founding-a-store-once.md), which nodes [run themselves](bugs/bug-l18-teacher-rolled-back.md) for a rolled-back teacher unless they know of a backup. |
| W15 | given up | It is [A15](bugs/bug-a-retired-trio-was-only-cut-off.md). |
| W16 | cost | An ending [waits for as long as its record takes](recording-before-telling.md). |
| W17 | no bug | `503` tells a client to try elsewhere, which is right for a model out of reach ([journal](bugs/bug-cut-off-region-lacks-a-model.md)). |
| W18 | restored | A reply that moves [keeps its hit](bugs/bug-stop-string-loses-the-cache-hit.md). |
| W19 | given up | It is [A41](bugs/bug-a-refetched-reply-is-counted-twice.md). |
| W20 | stays | It is about speed. |
| W21 | given up | [A restore leaves a gap in the marks](bugs/bug-two-lost-disks-leave-outcomes-unknown.md), though its requests now settle promptly. |
| W22 | given up | It is part of A44 ([journal](bugs/bug-a44-a-burst-takes-several-buckets.md)). |
| W23 | given up | It is [A12](bugs/bug-a-false-latest-resume-gets-other-tokens.md); ids expire after a day so that a request can become final. |
| W24 | open | It is what is left of [A23](bugs/bug-a23-unpaced-store-traffic.md). |
| W25 | no bug | The option is not ignored, since the reply names the tier that it got, as OpenAI's does ([manual](../docs/api.md#options)). |
| W26 | restored | The third promise says again that such a request counts as lost ([manual](../docs/guarantees.md)). [The manual](../docs/cluster.md) says again that nodes die with a killed `up`, which a test checks. `docs/engines.md` says again that an engine which would finish a request alone finishes it here. The manual again says that a stream with ample time completes, and that nothing is granted on an old estimate after a second ([journal](collapsed-links.md)). |
| W27 | cost | Continuing a greedy reply [changed its text](bugs/bug-w2-greedy-failover-in-bfloat16.md), which is worse than an error. |
| W28 | given up | No completion rests on memory now, and the rest is [K6](bugs/bug-new-completed-without-an-ending.md). |
| W29 | given up | It is A32 ([journal](bugs/bug-reply-too-long-for-its-deadline-is-accepted.md)). |
| W30 | restored | The README lists every open bug. |
| W31 | stays | It is about cost. |
| W32 | cost | The checks on engines that replace their weights let wrong replies through, and refusing such engines does not. |
| W33 | given up | A checked resume after two bad disks is [a listed bug](bugs/bug-checked-resume-times-out-after-two-bad-disks.md), whose excuse now needs both disks in one trio; the other case is a client that breaks a rule which the API has always had. |

## Documents that disagreed

| Row | Outcome | Why |
|---|---|---|
| D1 | stated | The README's limits say that this release has not run at full load. |
| D2 | fixed | [Every accepted request has a record](recording-before-telling.md). |
| D3 | open | The double bills are fixed, and the lag at full size is [K5](bugs/bug-totals-stand-still-in-silence.md). |
| D4 | given up | `completed` means written unless it is in doubt, which is [K6](bugs/bug-new-completed-without-an-ending.md). |
| D5 | fixed | Both pages say that [an ending waits for its record](recording-before-telling.md), and for a far copy unless the region is cut off. |
| D6 | no bug | `docs/api.md` lists the causes of `503`, and another scheduler may cure each ([journal](bugs/bug-cut-off-region-lacks-a-model.md)). |
| D7 | fixed | `docs/architecture.md` now says when a request waits for the store or the controller ([journal](recording-before-telling.md)). |
| D8 | given up | It is [A34](bugs/bug-a-checked-resume-needs-every-trio.md) and W7. |
| D9 | fixed | [The manual](../docs/tenants.md) now says throughout that a key fails once the command has succeeded. |
| D10 | fixed | The README gives the drain's 300 s, and the rest is [A45](bugs/bug-a45-a-stream-outlasts-a-drain.md). |
| D11 | fixed | The front resumes gzipped bodies, and its page and help now agree on several prompts, which is a known issue ([bug](bugs/bug-a-stream-with-several-prompts-breaks.md)). |
| D12 | open | The known issues now list [A23](bugs/bug-a23-unpaced-store-traffic.md) and [A24](bugs/bug-a24-more-pods-than-quotas.md), which can still exceed a share. |
| D13 | given up | It is A32, which `docs/guarantees.md` now calls a known issue ([journal](bugs/bug-reply-too-long-for-its-deadline-is-accepted.md)). |
| D14 | fixed | The manual now says which figure belongs to which test, and that one seed missed ([journal](naming-a-flood-of-long-replies.md)). |
| D15 | given up | Clocks may be set to any time but for [A36](bugs/bug-new-an-unconfirmed-clock-timed-resumes-out.md) and A15. |
| D16 | fixed | A metric and an alert show a bucket that is behind ([journal](bugs/bug-stalled-archive-reports-fresh-uploads.md)). |
| D17 | fixed | The alert [is silent for a fleet with no controller](bugs/bug-healthy-fleet-pages-for-a-controller.md). |
| D18 | fixed | [`UsageBehind` also watches how far a settler has read](bugs/bug-totals-stand-still-in-silence.md). |
| D19 | fixed | The pages agree: at its deadline, [or after a day if that is sooner](recording-first.md). |
| D20 | fixed | `docs/guarantees.md` names the rule of real engines. |
| D21 | no bug | Both defaults are [documented](../docs/cli.md#drain), and `drain` exits with 1 if it cut a stream. |
| D22 | fixed | [The manual](../docs/upgrading.md) now names `5dd928bc`, as the changelog does. |
| D23 | stated | The README's limits say that KV cache of real engines is not streamed by layer, and crosses no region. |
| D24 | fixed | `docs/vllm.md` says which flags matter. |

## The known issues of 4dbbd817, in their order

| Row | Outcome | Why |
|---|---|---|
| K1 | given up | No answer shows a change as small as rounding, so an engine whose files cannot be read stays [unproven](what-proves-an-engine.md). |
| K2 | given up | No route shows an engine's flags, so one whose process cannot be seen stays [unproven](bugs/bug-engine-with-other-parsers-serves.md). |
| K3 | fixed | A cold store whose disks are of two histories waits for an operator ([journal](bugs/bug-new-a-later-backup-outvoted-the-store.md)). |
| K4 | given up | The whole backlog now leaves once the partition heals, but [nothing can leave a region while it is cut off](bugs/bug-new-a-regions-disks-take-both-copies.md). |
| K5 | open | [Totals say how far they have counted, and catch up exactly](bugs/bug-totals-stand-still-in-silence.md); whether they keep up at full size takes a fleet that we cannot run. |
| K6 | given up | A completion is withdrawn or in doubt if its ending was not written, but [a crash can always fall between the two](bugs/bug-new-completed-without-an-ending.md). |
| K7 | given up | Every accepted request has a record, but [a crash leaves up to 10 s of tokens unbilled](bugs/bug-l12-a-restart-leaves-outcomes-unknown.md). |
| K8 | given up | It remains only for [an uncounted resume that cannot read the records in time](bugs/bug-new-a-late-try-completed-after-an-error.md). |
| K9 | given up | [A client that read a completion looks like one that lost it](bugs/bug-new-a-completion-outranked-a-later-error.md). |
| K10 | fixed | A request waits for a silent trio until that marks or [is retired](bugs/bug-retiring-a-trio-settles-nothing.md). |
| K11 | given up | Lost facts that are shipped again are no longer billed twice, but [requests that lost entries may have counted go free](bugs/bug-new-a-lost-verdict-is-billed-again.md). |
| K12 | given up | [A hang-up and a lost resume leave the same records](bugs/bug-two-lost-disks-leave-outcomes-unknown.md). |
| K13 | no bug | [A tenant could otherwise stream and hang up for free](bugs/bug-unfinished-tries-are-each-billed.md). |
| K14 | fixed | A cut-off agent keeps its claim, and [a frozen one claims afresh](bugs/bug-cut-off-agent-loses-its-claim.md). |
| K15 | open | Many flooding tenants now leave room for a light one. Replies of unknown length can grow into it, which is given up, since reserving all of `max_tokens` refused 182 of 200 ordinary chats. A flood's recoveries take it too, and no fix for that has been tried ([journal](bugs/bug-a-flood-keeps-its-streams.md)). |
| K16 | fixed | Every process at a port confirms a revocation ([journal](bugs/bug-k16-revoked-key-during-a-hand-over.md)). |
| K17 | fixed | Among several tenants, rendering takes as long as unseen text would. |
| K18 | given up | A lone engine renders on [one thread](bugs/bug-x3-one-tokenize-stalls-every-engine.md). |
| K19 | given up | Connections look alike until their keys are read ([journal](bugs/bug-x17-costly-text-gets-others-refused.md)). |
| K20 | given up | A whole disk and a rolled-back one look alike, and `roll` refuses that restart ([journal](bugs/bug-h2-dead-node-and-a-restart.md)). |
| K21 | fixed | The keeper has the running server cut its tail ([journal](bugs/bug-new-a-deposed-leader-left-no-node-to-spare.md)). |
| K22 | given up | Three earlier attempts to bound strangers each shut the cluster's own nodes out ([journal](bugs/bug-new-strangers-at-the-stores-ports.md)). |
| K23 | no bug | No key that anything reads is changed or lost ([journal](bugs/bug-new-a-flipped-length-passes-the-checksum.md)). |
| K24 | given up | Without the header, the client [may hold later tokens](bugs/bug-a9-sampled-stream-died-with-its-engine.md). |
| K25 | given up | [A scheduler that reaches no holder in time cannot know that the reply completed](bugs/bug-w11-end-of-reply-cannot-be-fetched.md). |
| K26 | given up | Holding every promised step made an idle fleet refuse replies that it could finish ([journal](bugs/bug-a11-admission-overbooks-long-replies.md)). |
| K27 | given up | Putting last the recoveries that must miss made no measurable difference, and the traced misses were a true shortage after several faults ([journal](bugs/bug-a24-overloaded-servers-miss-deadlines.md)). |
| K28 | given up | A wider search made resumes time out, and an engine does not say [which time it printed](bugs/bug-a27-new-cache-domain-breaks-resumes.md). |
| K29 | given up | With no metrics, [a full engine and a hung one look alike](bugs/bug-new-a-full-engine-was-taken-for-hung.md), and excusing both was worse. |
| K30 | given up | It is fixed wherever the engine's counts show which call is lost, and [not where they do not](bugs/bug-new-a-lost-stream-was-never-tried-again.md). |
| K31 | given up | [Serving such a resume made false final answers](bugs/bug-new-a-resume-waited-for-its-trace.md). |
| K32 | open | No late request waits for the collapsed link, but an idle pod still serves a cold prompt late instead of refusing it ([journal](bugs/bug-new-late-behind-a-recovery.md)). |
| K33 | fixed | Such a resume is sent to look elsewhere for a while ([journal](bugs/bug-new-a-cut-off-region-keeps-a-resume.md)). |
| K34 | fixed | Nodes outlive a new store's other models, and refuse peers that have them ([journal](bugs/bug-new-publish-stopped-every-scheduler.md)). |
| K35 | given up | A lost `start` and none look alike, and each other choice leaks a machine or ends a serving pod ([bug](bugs/bug-new-a-restored-store-starts-a-pod-twice.md)). |
| K36 | fixed | Each start claims its incarnation in the store ([journal](bugs/bug-new-a-fast-clock-evicts-a-replacement.md)). |
| K37 | given up | A third node now introduces two that have moved. Two lone nodes have no address for each other, which has no fix ([journal](bugs/bug-new-restarted-nodes-lose-each-other.md)). |
| K38 | given up | A proxy that can only close hides a break, and our files refuse such a caller ([bug](bugs/bug-h1-two-proxies-end-a-stream-cleanly.md)). |
| K39 | fixed | In our Envoy file a TCP proxy keeps the client's socket ([bug](bugs/bug-new-a-proxy-left-a-reply-to-the-kernel.md)). |
| K40 | given up | Our nginx file passes over a frozen scheduler, and our client leaves one behind a proxy that it knows, but otherwise a freeze looks like an answer that is held back ([bug](bugs/bug-new-a-proxy-keeps-choosing-a-frozen-scheduler.md)). |
| K41 | given up | Our client now gets `413`, and the stock SDK's wait is in httpcore ([bug](bugs/bug-new-http-2-hides-a-413.md)). |
| K42 | given up | It is fixed for large bodies sent straight to a scheduler, but behind a balancer a probe says nothing of the call's scheduler ([bug](bugs/bug-new-a-shared-uplink-passed-for-silence.md)). |
| K43 | fixed | A connection is kept while its scheduler is heard on others ([bug](bugs/bug-new-a-full-downlink-passed-for-silence.md)). |
| K44 | cost | What remains is speed, which the fix for slow uploads cost ([bug](bugs/bug-new-a-busy-loop-slowed-uploads.md)). |
| K45 | fixed | The deadline covers a look-up through any transport, and under gevent and eventlet ([bug](bugs/bug-new-a-look-up-outlasted-the-deadline.md)). |
| K46 | fixed | If every probe times out, the request itself is sent ([bug](bugs/bug-new-a-look-up-outlasted-every-probe.md)). |

## Faults that the manual admitted

| Row | Outcome | Why |
|---|---|---|
| A1 | no bug | It is [what failover promises](bugs/bug-admitted-engine-behaviour.md). |
| A2 | no bug | The manual states both bounds, and without them [one key buys any number of samples](bugs/bug-one-call-key-buys-free-samples.md). |
| A3 | fixed | [No ending is sent before its completion is saved](bugs/bug-an-unsaved-completion-was-sent.md). |
| A4 | fixed | The chart and the manifests [use TLS](bugs/bug-deployments-send-prompts-in-the-clear.md). |
| A5 | fixed | A follower with a slow disk grew without limit, and is now cut off at 1.5 GiB ([journal](bugs/bug-a5-a-slow-disk-fills-a-store-nodes-memory.md)). |
| A6 | fixed | The restart was a deposed leader's, which no longer needs one, though the soak itself never showed it again ([journal](bugs/bug-a6-bad-input-starves-the-store.md)). |
| A7 | fixed | Each tenant has one grammar compiled at a time. |
| A8 | given up | [A reply cannot cross a partition](bugs/bug-a-lost-ending-cannot-cross-a-partition.md); the two old cases have no records left to trace. |
| A9 | given up | [Three more causes are fixed](bugs/bug-a-timeout-is-on-record-as-cancelled.md), but a resume that comes after the verdict cannot change it. |
| A10 | fixed | The hit is [taken first](bugs/bug-stop-string-loses-the-cache-hit.md). An engine that never reports hits stays listed. |
| A11 | fixed | An adapter whose files have changed is refused, and `weights=fixed` is the operator's word. |
| A12 | given up | [A false header looks like a true one](bugs/bug-a-false-latest-resume-gets-other-tokens.md). |
| A13 | fixed | The store waits for a restore if any disk shows the later writes ([journal](bugs/bug-a13-two-rolled-back-disks-and-a-third.md)). |
| A14 | fixed | A copy is compared with every replica ([journal](bugs/bug-new-a-copy-of-a-damaged-leader.md)). |
| A15 | given up | [An alert now shows the contradiction](bugs/bug-a-retired-trio-was-only-cut-off.md), but a final answer cannot change. |
| A16 | given up | Every region of several has a trio, but [the smallest fleet has one lasting disk](bugs/bug-a-small-region-had-no-recorders.md). |
| A17 | given up | A region that returns is billed, unless [its backlog is itself dropped as it arrives](bugs/bug-a-late-fact-expires.md). |
| A18 | fixed | A metric and an alert show a failed upload ([journal](bugs/bug-a18-no-metric-shows-a-failed-upload.md)). |
| A19 | given up | A cut-off scheduler cannot know, but no command or publishing job now succeeds beside one that may take a removed key ([journal](bugs/bug-commands-overlook-a-silent-scheduler.md)). |
| A20 | fixed | Each holder of a name has [an id](an-id-for-each-tenant.md), also [after a restore](bugs/bug-restore-gives-a-new-tenant-the-old-ones-id.md). |
| A21 | no bug | One secret is [the documented trust model](../docs/operations.md). |
| A22 | no bug | It is [the engine's own behaviour](bugs/bug-admitted-engine-behaviour.md). |
| A23 | open | Answers and large writes are paced, but small calls are not, nor a client that cannot reach the pacer ([journal](bugs/bug-a23-unpaced-store-traffic.md)). |
| A24 | given up | It is fixed for pods that hear of each other, and the rest cannot tell their case from a partition ([journal](bugs/bug-a24-more-pods-than-quotas.md)). |
| A25 | no bug | [The engine keeps the limit](bugs/bug-admitted-engine-behaviour.md). |
| A26 | fixed | A long prompt goes to a CPU engine with no prefix cache without a seed. |
| A27 | open | Waiting recoveries now back off, but the live cold start was not repeated, so its time is not shown to be shorter ([journal](bugs/bug-waiting-recoveries-flood-their-scheduler.md)). |
| A28 | no bug | A scheduler that is short of CPU is meant to refuse, and refusals followed the machine's speed in both releases, though the original run's cause is only inferred ([journal](bugs/bug-busy-machine-refuses-its-load.md)). |
| A29 | no bug | `503` is the promised answer with no pod of the model in reach ([journal](bugs/bug-cut-off-region-lacks-a-model.md)). |
| A30 | fixed | A recovery that must miss its deadline goes last ([journal](bugs/bug-short-recovery-is-overtaken.md)). |
| A31 | given up | The front now resumes gzipped bodies, but repeating a stream with several prompts could bill it twice, and was undone ([bug](bugs/bug-a-stream-with-several-prompts-breaks.md)). |
| A32 | given up | Refusing such a reply was tried twice, and breaks a use that the manual of `4dbbd817` allows ([journal](bugs/bug-reply-too-long-for-its-deadline-is-accepted.md)). |
| A33 | cost | The limit [keeps one request from killing every engine](bugs/bug-admitted-engine-behaviour.md). |
| A34 | given up | [Any trio may know of more tokens](bugs/bug-a-checked-resume-needs-every-trio.md). |
| A35 | given up | [A reply that must be made again may differ](bugs/bug-an-absent-client-gets-a-mismatch.md). |
| A36 | given up | [A lone scheduler cannot know that its clock is a little fast](bugs/bug-new-an-unconfirmed-clock-timed-resumes-out.md). |
| A37 | fixed | The client gives up only inside the scheduler's margin ([bug](bugs/bug-the-client-gives-up-before-a-scheduler-would.md)). |
| A38 | fixed | A light tenant is served beside twenty heavy ones, and what is left is K15 ([journal](bugs/bug-equal-tenants-get-a-light-one-refused.md)). |
| A39 | fixed | The trial adopts stand-ins ([journal](bugs/bug-a39-the-trial-adopts-no-node.md)). |
| A40 | no bug | [The check counted hang-ups that were not yet final](bugs/bug-a-metric-falls-short.md), which a counter cannot. |
| A41 | given up | [Both versions that read the log overloaded the store](bugs/bug-a-refetched-reply-is-counted-twice.md). |
| A42 | fixed | [A resume reports the hit that is billed](bugs/bug-early-resume-reports-a-null-hit.md), or `null` while that is not known. |
| A43 | fixed | [Totals could stand still with no sign](bugs/bug-totals-stand-still-in-silence.md). |
| A44 | given up | Debts now outlast a restart and limits cover an interim. Of three prototypes for a burst, two refused tenants that had tokens, and the third held only while nothing failed and made requests wait in a partition ([bug](bugs/bug-a44-a-burst-takes-several-buckets.md)). |
| A45 | given up | A connection cannot outlive a process that was told to stop ([journal](bugs/bug-a45-a-stream-outlasts-a-drain.md)). |

## Bugs that were found by reading

| Row | Outcome | Why |
|---|---|---|
| R1 | fixed | [An upgrade beside a dead store node stopped the store](bugs/bug-upgrade-beside-a-dead-store-node-stops-writes.md). |
| R2 | fixed | What a refusing bucket has makes room ([journal](bugs/bug-refusing-bucket-fills-the-disk.md)). |
| R3 | fixed | [Mistral's settings escaped the digests](bugs/bug-mistral-settings-escape-the-digests.md). |
| R4 | fixed | [A dead machine blocked every upgrade of the engines](bugs/bug-dead-machine-blocks-every-engine-upgrade.md). |
| R5 | fixed | [The chart could not start data-parallel engines](bugs/bug-chart-cannot-start-data-parallel-engines.md). |
| R6 | fixed | [R6: A node on an IPv6 address crashed](bugs/bug-node-on-ipv6-crashes.md). |
| R7 | fixed | [The chart did not give a removed model its hour](bugs/bug-removed-model-is-not-given-its-hour.md). |
| R8 | fixed | [A rollback to the first revision did not publish first](bugs/bug-rollback-to-the-install-has-no-hook.md). |
| R9 | fixed | [One machine or one drain could take two recorders](bugs/bug-recorders-share-a-fate.md). |
| R10 | fixed | A large file gets more time, and holds back no other ([journal](bugs/bug-one-large-file-stops-uploads-for-good.md)). |
| R11 | fixed | The bucket is audited, and filled again ([journal](bugs/bug-emptied-bucket-is-never-filled-again.md)). |
| R12 | given up | [One call key bought many samples](bugs/bug-one-call-key-buys-free-samples.md). |
| R13 | fixed | [A prompt that no pod read was billed](bugs/bug-prompt-that-no-pod-read-is-billed.md). |
| R14 | fixed | [Responses dropped a tool's fields, and one of two tools of one name](bugs/bug-responses-ignores-allowed-callers.md). |
| R15 | fixed | [Responses answered a part that had no text](bugs/bug-responses-answers-a-part-with-no-text.md). |
| R16 | fixed | [Discovery left data-parallel ranks idle](bugs/bug-discovery-leaves-ranks-idle.md). |
| R17 | fixed | [A long listing of pods always timed out](bugs/bug-a-long-listing-of-pods-times-out.md). |
| R18 | fixed | A write that overlaps another is tried again ([journal](bugs/bug-overlapping-edits-deny-the-majority.md)). |
| R19 | fixed | [The chart failed obscurely on about 2,500 tenants](bugs/bug-chart-fails-on-many-tenants.md). |
