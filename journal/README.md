# The journal

One file for each key decision: the problem, what was tried, the figures, the wrong guesses and the choice. Figures are
marked *live* (real processes) or *simulated* (virtual time).

Each entry describes the code as it was when it was written, and [the docs](../docs/README.md) describe it as it is. Entries from
before [the code was reshaped](reshaping.md) name files that have since moved, and use these older words:

| In the journal | Now |
|---|---|
| cache; first token limit; objective | KV cache; TTFT SLO; SLO |
| door; pod door; desk; intake | API server; vLLM frontend; scheduler interface; preprocessor |
| stranger; errand; pen; relayed | unauthenticated caller; task; SSE encoder; passthrough |
| notary; ticket; bookmark | id signer; request id; resume token |
| witness; glance; tally | tracer; stats snapshot; counters |
| ledger; spool; coverage; verdict | request log; write-ahead log; watermark; final record |
| placer; trial; need; shortage | dispatcher; pending offer; routing request; decline reason |
| leg | a hop of a plan's route, or one connection of a resumed request |
| directory; holdings; view; gossip | prefix index; overlap scores; cluster state; state sync |
| outlet; inflow | token sequencer; frame batcher |
| thrifty; held back; dominance | best effort; throttled; fair-share limiter |
| road; jammed; toll; rent | backpressure to a region; congested; cross-region penalty; duplication cost |
| home; far, abroad | local region; remote region |
| split; duty; parted | decode pool; current role; disaggregated |
| move; evacuate; backup; keeper | migrate; drain; replica holder; KV owner |
| slice (of a prefill); pace; lingering; seal | prefill chunk; slowdown; replay buffer; checksum |
| hold; extent; retention; spare; piece | allocation; radix node; eviction policy; duplicate; KV chunk |
| announcer; foretell; followers | KV event publisher; pending blocks; in-flight prefix sharing |
| slice (of a link); receipt; allowance | send credit; ack; sender quota |
| guest; seat | dynamic node; quota lease |
| port; charter; station | node I/O; cluster config; node runtime |
| roll; warden; roster | member list; failure detector; cluster manifest |
| outlook; survey; doubt; book | demand forecast; observation; rejected input; desired state |
| world; wire; strand | emulation; link emulator; relay shard |
| twin; storm; breakages; omissions | Python fallback; fault schedule; mutants; ablations |

## Placing requests

- [keeping-content-in-its-geography](keeping-content-in-its-geography.md): data residency, its three checks, and what it promises.
- [lanes-not-pods](lanes-not-pods.md): why prefill and decode are parted lane by lane, inside a pod.
- [one-agent-over-an-engine](one-agent-over-an-engine.md): one pod for racks, stock servers and vLLM, and host memory as a second tier.
- [servers-as-one-machine](servers-as-one-machine.md): how much of a rack's goodput ordinary servers can have, and where the rest goes.
- [homes-for-agents](homes-for-agents.md): one decode server keeps each long conversation, in a pool that is sized by memory.
- [keeping-conversations](keeping-conversations.md): waiting for the server that holds a context, what to demote to host memory, and why one copy lost.
- [binding-late](binding-late.md): putting off when a prefill runs pays, and putting off where does not.
- [noisy-engines](noisy-engines.md): early frames for streams that are short of slack, and telling noise from a slowdown.
- [room-for-jitter](room-for-jitter.md): why live servers missed what the simulator held: margins of milliseconds, and too few schedulers.
- [large-regions](large-regions.md): why long prompts failed among 288 servers, and what 1,440 cost a scheduler and the store.
- [one encoder for all tenants](one-encoder-for-all-tenants.md): tokenising with no word cache, and what timing still shows.
- [cells](cells.md): cells and aggregators against one pool a region, simulated, and the design that follows.
- [pods-off-the-store](pods-off-the-store.md): pods register with schedulers, and what a cold start then costs the store.
- [link-quotas-for-cells](link-quotas-for-cells.md): sharing a link among thousands of pods.
- [a-census-of-nodes](a-census-of-nodes.md): how each node's cost is measured against the size of the fleet.
- [one-region-live](one-region-live.md): 1,440 servers, 12 models and 10,000 tenants on real processes, and what that found.
- [racks-at-a-tenth](racks-at-a-tenth.md): the first target on this release.
- [a-region-that-recovers](a-region-that-recovers.md): what ended the collapse, where a machine's CPU goes, and 8,640 servers live.
- [a-drill-that-proves-itself](a-drill-that-proves-itself.md): why a large drill's events had no effect, how slow machines are replaced, and where its first minutes go.
- [where-the-time-goes](where-the-time-goes.md): 8,640 servers at the full load, beside the limit of their machines, and what each packet was.
- [the-target-for-ten-minutes](the-target-for-ten-minutes.md): 8,640 servers for ten minutes, and then through a preemption, a flood and a rolling restart.
- [one-region-and-the-racks](one-region-and-the-racks.md): the smaller runs on many machines, each with its question.
- [what-the-last-runs-refused-and-lost](what-the-last-runs-refused-and-lost.md): a client that probed itself to a standstill, and bursts of refusals.
- [what-the-round-reached](what-the-round-reached.md): each aim of release 0.4.0 for trouble at peak, for CPU and for real vLLM, beside what was measured.
- [racks-at-a-tenth](racks-at-a-tenth.md): the first target on this release, and the three failures on servers.
- [counting-a-resumed-reply](counting-a-resumed-reply.md): why the metrics ask the scheduler that accepted a request, and not the log.
- [splitting-the-scheduler](splitting-the-scheduler.md): which file has which job, and how the split was checked.
- [travelling-offers](travelling-offers.md): how up to three pods and a gate agree to one plan.
- [one-regional-cache](one-regional-cache.md): keeping one copy of each prefix in a region.
- [eviction](eviction.md): what to drop, when memory turns over about as fast as people reply.
- [directory-race](directory-race.md): ways to know which pods hold a prefix, raced against each other.
- [running-nearly-full](running-nearly-full.md): how close to 100% lanes can run while requests stay on time.
- [objectives-and-shedding](objectives-and-shedding.md): latency objectives in the fleet file, and shedding as a limit.
- [past-the-limit](past-the-limit.md): why more load gave fewer good requests, and the queue bound, retry throttle and shedding that cure it.
- [recovering-from-a-lost-pod](recovering-from-a-lost-pod.md): moving 3,000 live streams at once.
- [time-in-hand](time-in-hand.md): why accepted requests missed a 40 s deadline when overloaded servers were killed.
- [noticing-a-bad-pod](noticing-a-bad-pod.md): hedging after a third of a second, ejecting outliers, and false alarms.
- [never-amplifying-trouble](never-amplifying-trouble.md): what collapsed the full-size runs, and a budget for every reaction.
- [a-scheduler-out-of-cpu](a-scheduler-out-of-cpu.md): why a starved scheduler kept newcomers waiting for a minute, and when it now refuses them.
- [holding-load-on-stalling-hosts](holding-load-on-stalling-hosts.md): how short stalls on every node made streams late, and slack that follows them.
- [holding-a-region-live](holding-a-region-live.md): what the live misses were, a margin on early frames, why decoding on steady hosts lost, and what is left.
- [trouble-at-peak](trouble-at-peak.md): a new pod without the store's majority, the SDKs' retries, letting go after a surge, cold starts, nodes that stutter, and cheap scrapes.
- [evacuating-a-region](evacuating-a-region.md): moving conversations and their KV cache out within a notice.
- [refusing-at-the-headers](refusing-at-the-headers.md): why overload fed itself, the queue that replaced that rule, and pods that are short of CPU.
- [a-deadline-that-grows](a-deadline-that-grows.md): the default deadline for long replies, and what it costs the records.
- [a-second-copy](a-second-copy.md): replicas against the prefill pod's copy, and what each failure now costs.

## Links

- [trunks](trunks.md): one connection between paired cells, raced against fewer direct ones.
- [far-traffic-on-36-machines](far-traffic-on-36-machines.md): what trunks do to the packets on real links, and where the time then goes.
- [the-racks-for-ten-minutes](the-racks-for-ten-minutes.md): 25,000 requests/s on 480 racks, what broke, and where the time goes.
- [what-no-fix-can-remove](what-no-fix-can-remove.md): the argument behind each limit.
- [two-nodes-of-one-name](two-nodes-of-one-name.md): which of them stops, and how a share holds until it has, and while counts change.
- [dividing-a-links-share](dividing-a-links-share.md): staying within a share although any sender may freeze.
- [measuring-a-link](measuring-a-link.md): finding its capacity from receipts alone.
- [herding](herding.md): thirty schedulers trust one link, and it collapses.
- [jammed-links](jammed-links.md): prompts fill a link, and the jam outlasts its cause.
- [collapsed-links](collapsed-links.md): probes that strand little, prompts that fill what is left, and `herding` at twice its load.
- [strands](strands.md): emulating one link with more sockets than a process may open.

## Sizing the fleet

- [needs-as-constraints](needs-as-constraints.md): demand as a table of needs, and the campaign that checks it.
- [sizing-rule](sizing-rule.md): drift plus penalty, and how far it gets.
- [a-cheaper-reserve](a-cheaper-reserve.md): what the sizer did not know, and what learning it saved.
- [safe-sizing](safe-sizing.md): room for a surge, a floor for each region, and what they cost.
- [keeping-the-whole-reserve](keeping-the-whole-reserve.md): what it costs to hold every surge that a threshold holds.
- [dealing-in-a-large-region](dealing-in-a-large-region.md): work that was counted twice, who bears an overload, and noticing a surge sooner.
- [dealing-servers-to-models](dealing-servers-to-models.md): twelve models on one fleet, what small pools waste, and a pool for each model as the baseline.
- [more-from-small-pools](more-from-small-pools.md): why small pools missed requests before they were full, and rare models that take turns.
- [twelve-models-at-the-limit](twelve-models-at-the-limit.md): why idle servers cannot cure small pools, two faults of the dealer on 1,440 servers, and what a real day costs.
- [moving-fewer-pods](moving-fewer-pods.md): why a live drill changed the models of 1,668 pods, and how far ahead a rise is worth providing for.
- [a-controller-that-hears-no-pod](a-controller-that-hears-no-pod.md): digests, rosters and a paged listing, up to 34,560 servers.
- [letting-the-reserve-earn](letting-the-reserve-earn.md): flex work on idle pods, where it waits, and the egress that spoiled the first try.
- [spot-market](spot-market.md): how hard the market hits, and what a preemption costs.
- [controller-leadership](controller-leadership.md): spending money safely when the leader can die at any moment.
- [a-helm-chart](a-helm-chart.md): who owns a rented pod, discovery by label, and when to publish.
- [one-chart-for-each-region](one-chart-for-each-region.md): what a release is told of its peers, and when a taint was written.
- [two-agents-on-one-engine](two-agents-on-one-engine.md): how a discovered engine changes hands without being overbooked.
- [pools](pools.md): several kinds of capacity in a region, and what choosing among them saves.
- [real-notices-and-prices](real-notices-and-prices.md): how a real cloud's notices and prices reach pods and the controller.
- [renting-pods-from-kubernetes](renting-pods-from-kubernetes.md): fencing an old leader with one ConfigMap.

## Serving

- [where-a-settlers-time-goes](where-a-settlers-time-goes.md): one partition at its full rate, on a slow store.
- [settling-in-stages](settling-in-stages.md): reading, appending and saving apart, so that being behind slows no settler.
- [telling-a-late-fact-from-a-repeat](telling-a-late-fact-from-a-repeat.md): what the archive may drop, so that a backlog is billed once.
- [continuing-only-on-proof](continuing-only-on-proof.md): when a greedy or seeded reply may go on at another engine.
- [everything-but-the-harmless](everything-but-the-harmless.md): which of an engine's settings are its identity.
- [one-gate-for-a-clients-content](one-gate-for-a-clients-content.md): where our client and the front may send a bound key's prompts.
- [turns-by-deadline](turns-by-deadline.md): the order of a crowd of resumes, and what is still late.
- [keeping-the-only-copy](keeping-the-only-copy.md): how long a reply is kept for its client, and who pays.
- [roll-calls](roll-calls.md): resuming without the store.
- [tenants-behind-a-gateway](tenants-behind-a-gateway.md): `X-Tenant`, and why it is no way round `geos` or `models`.
- [the-http-server](the-http-server.md): a bare protocol, and one loop for all streams.
- [a-digest-that-cannot-be-forged](a-digest-that-cannot-be-forged.md): why an event id hides a keyed digest of the reply, where it had a CRC.
- [collecting-when-memory-grows](collecting-when-memory-grows.md): seven leaks with one cause, and a guard that honest load never sets off.
- [room-for-a-quiet-tenant](room-for-a-quiet-tenant.md): a reserve in the store, so that a flood cannot erase another tenant's outcomes.
- [an-id-for-each-tenant](an-id-for-each-tenant.md): telling apart the tenants that have had one name.
- [recording-before-telling](recording-before-telling.md): no `200` and no ending before its record is saved, and what that costs.
- [withdrawing-after-a-crash](withdrawing-after-a-crash.md): why the note before an ending is in shared memory, and not a message.
- [limits-of-resuming](limits-of-resuming.md): the cases in which no scheduler can serve a resume.
- [an-attempt-that-a-resume-awaits](an-attempt-that-a-resume-awaits.md): keeping an attempt running while its resume waits for the store.
- [what-a-copy-holds](what-a-copy-holds.md): archives and backups that say what they have, and what they lack.
- [closing-a-recorder](closing-a-recorder.md): how a recorder leaves its trio without holding up verdicts.
- [limits-at-a-shared-port](limits-at-a-shared-port.md): tenants' limits while two processes serve one port.
- [tests-on-starved-cores](tests-on-starved-cores.md): why live tests failed when CPU was short.
- [cases-of-the-stale-scripts](cases-of-the-stale-scripts.md): the test that covers each earlier case.
- [what-the-fixes-cost](what-the-fixes-cost.md): the benchmark before and after the fixes since 4dbbd817.
- [confirming-a-command](confirming-a-command.md): who must confirm an edit, and keeping a late copy of one from undoing another.
- [a-record-for-each-tenant](a-record-for-each-tenant.md): adding tenants by command, and records that merge so that no old copy revives a key.
- [tokens-a-minute](tokens-a-minute.md): a limit for the whole fleet with no central counter.
- [floods-by-work](floods-by-work.md): telling a flood from an overload, and one aggregator a region.
- [naming-a-flood-of-long-replies](naming-a-flood-of-long-replies.md): charging streams for what they will grow to, with twelve models.
- [giving-way-to-resumes](giving-way-to-resumes.md): which new requests a waiting resume may hold back.
- [charging-every-caller](charging-every-caller.md): keeping one tenant, or a stranger, from shutting out the rest.
- [leaving-in-a-crowd](leaving-in-a-crowd.md): patience that stops stampedes of resumes, and what still makes a crowd's pause long.
- [leaving-a-bad-scheduler](leaving-a-bad-scheduler.md): heartbeats, margins and hints that move clients off a frozen, slow or cut-off scheduler.
- [a request on cold caches](a-request-on-cold-caches.md): why a request's CPU did not halve, and remembering a conversation's tokens.
- [trimming-without-changing-behaviour](trimming-without-changing-behaviour.md): small gains in the simulator, pods and passthrough, and how to time them on a busy machine.
- [a-smaller-product](a-smaller-product.md): why refactoring saved 71 lines and not 2,500, and what removing each feature would save.
- [a-cheaper-scheduler](a-cheaper-scheduler.md): native delivery, shelved prompts, and first tokens at 70% CPU.
- [a-leaner-reply-path](a-leaner-reply-path.md): gathering new requests, one column for all of a stream's timers, and what is left.
- [cheap-steps-for-cpu](cheap-steps-for-cpu.md): resting pods, ticks and lasting connections, what each gains alone, and the rigs that count.
- [what a wake-up costs](what-a-wake-up-costs.md): a chunk's layers in one message, pods that wake less often, and why timers in C gained nothing.
- [what sleeping costs](what-sleeping-costs.md): timers with slack, one connection for both directions, and why compilers and huge pages gain little.
- [watchers-and-tables-of-pods](watchers-and-tables-of-pods.md): one scheduler hears a cell's pods, digests carry only changes, and pods are ranked on demand.
- [gossip-at-full-size](gossip-at-full-size.md): late summaries made every scheduler ask for its own, which filled the links.
- [less-gossip](less-gossip.md): flow control for summaries, fewer digests and questions about members, and why no pods moved at full size.
- [where-a-schedulers-cpu-went](where-a-schedulers-cpu-went.md): a profile against `8471fd1`, and a tokenizer's cache for each thread.
- [native-code-and-libraries](native-code-and-libraries.md): what each C module saves alone, and what a library's hashes, exporter and Kubernetes client cost.
- [a-tokenizer-for-each-domain](a-tokenizer-for-each-domain.md): closing a timing leak inside a library.
- [limits-on-a-body](limits-on-a-body.md): limits that follow the window, and count nothing inside strings.
- [recording-first](recording-first.md): recorders in place of witnesses, what a batch of facts costs, and four bugs that seeded faults found.
- [how-the-records-work](how-the-records-work.md): facts, shipping, marks and verdicts, and why a verdict misses no resume.
- [the-outcome-ledger](the-outcome-ledger.md): one final answer for each request, without a write for each.
- [a-full-disk](a-full-disk.md): a store that stayed dead, and green, after its disk had room again.
- [records-at-full-load](records-at-full-load.md): shipping each fact once, settling plain requests in bulk, and studies that play captured facts.
- [records-under-overload](records-under-overload.md): what each stage costs on 32 cores, a storm of retries, and why 50,000 requests/s still misses.
- [records-at-the-targets-shape](records-at-the-targets-shape.md): 540 schedulers, an outage and a kill on 32 cores, two tunings that showed no gain, and whether late totals were wrong.
- [a-log-that-never-worked](a-log-that-never-worked.md): why streams never ended at full size, and a refusal that was built and removed.
- [a-cheaper-settler](a-cheaper-settler.md): a settler waits for memory, and what did and did not help.
- [settling-from-afar](settling-from-afar.md): why usage stopped at full size, and a settler that overlaps its round trips.
- [settling-from-the-log](settling-from-the-log.md): verdicts, waivers and usage totals from a settler with no disk and no lease.
- [saying-unknown](saying-unknown.md): completed replies that were recorded as failed, and why a verdict needs every scheduler.
- [wrapping-a-real-engine](wrapping-a-real-engine.md): making a vLLM server look like any other pod.
- [the-engines-own-answer](the-engines-own-answer.md): sampling across a failover, a seed that kills vLLM, and Hugging Face's prompts.
- [relayed-replies](relayed-replies.md): tools and grammars through a failover, and an adapter that leaked into other replies.
- [images-in-chat](images-in-chat.md): how an image's hash gets into the tokens, why its KV cache stays put, and what large bodies cost.
- [the-engine-makes-the-prompt](the-engine-makes-the-prompt.md): why our own rendering could not be proved right, and what the engine's costs.
- [waiting-at-admission](waiting-at-admission.md): a burst that the engine alone would serve, and a queue that costs the same however long it is.
- [one-path-for-every-dialect](one-path-for-every-dialect.md): Responses and Messages as translations of a chat, how their streams resume, and what they cost.
- [a-drop-in-front](a-drop-in-front.md): a benchmark that reported false times through us, and starting with no fleet file.
- [vllm-as-it-is-deployed](vllm-as-it-is-deployed.md): ranks, hybrid models, bounded queues, drains and drafts, and why llama.cpp has no backend.
- [timing-an-engine-in-a-minute](timing-an-engine-in-a-minute.md): cheapest timings first, under a deadline.
- [one-agent-on-vllm](one-agent-on-vllm.md): slices, KV events and memory on a real engine, and a first try at a race.
- [the-race-on-vllm](the-race-on-vllm.md): a cost that the model left out, and why short slices lost to the real routers.
- [the-socket-port](the-socket-port.md): what a message costs, and keeping the link's share on real sockets.
- [membership-without-consumers](membership-without-consumers.md): how seven hundred nodes know of each other.
- [the-stores-majority](the-stores-majority.md): why the store failed at 8,640 servers, and the rules that leave it only slow.
- [the-stores-routes](the-stores-routes.md): why round trips between store nodes took many seconds, and the fair queue that lets leases and answers pass facts.
- [nats-across-slow-links](nats-across-slow-links.md): making the store's traffic cross the emulated links.
- [store-admission](store-admission.md): a confirmed write that was lost, and keeping a forgetful node from voting.
- [how-members-are-listed](how-members-are-listed.md): registrars, who knows whom, when a silent node is dropped, and the storm of lists when schedulers are slow.
- [trusting-no-disk](trusting-no-disk.md): why dates could not tell a good disk, and a rule for restarts that neither loses nor deadlocks.
- [archiving-the-store](archiving-the-store.md): Parquet files beside each node, a live log that only two archives may trim, and a restore that replays nothing.
- [restoring-from-a-bucket](restoring-from-a-bucket.md): tables and unsettled records first, then the newest history that fits, past any unusable file.
- [migrating-the-request-log](migrating-the-request-log.md): copying old answers into verdicts, and the frozen state directories that check it.
- [forking-nodes-from-the-supervisor](forking-nodes-from-the-supervisor.md): starting thirty processes on two cores.
- [a-pool-for-each-model](a-pool-for-each-model.md): several models on one fleet, what they share, and prompts too long for a link's quota.
- [changing-models-while-serving](changing-models-while-serving.md): names that keep their meaning, aliases without state, and a call that was billed twice.
- [choosing-the-billed-try](choosing-the-billed-try.md): which of a call's tries is billed.
- [moving-a-calls-bill](moving-a-calls-bill.md): corrections when the right try turns up late.
- [a-trio-that-has-stopped](a-trio-that-has-stopped.md): settling without it.
- [an-aged-store](an-aged-store.md): what five years of totals cost.
- [whose-silence](whose-silence.md): how a client tells a frozen scheduler from a full link.

## Operating

- [one-source-of-settings](one-source-of-settings.md): why `up` publishes its fleet file, and what nodes do when the order of two publications is in doubt.
- [the-dashboard](the-dashboard.md): watching 480 pods at no cost to requests.
- [observing-cheaply](observing-cheaply.md): metrics, traces and logs for under 3% of a scheduler's CPU.
- [long-runs](long-runs.md): whether memory is flat, and CPU outside the schedulers.
- [fitting-a-profile](fitting-a-profile.md): from timings to the cost model's six coefficients.
- [handing-over-a-port](handing-over-a-port.md): long drains, and an interim scheduler, so that no name runs twice.
- [rolling-upgrades](rolling-upgrades.md): what neighbouring releases must keep, and how `up` gets new code.
- [one-call-for-client-and-front](one-call-for-client-and-front.md): one machine that resumes, and why it saved 143 lines and not 900.
- [a-front-that-resumes](a-front-that-resumes.md): stock streams through a crash, at 2.1 ms a reply.

## Measuring and checking

- [the-promises-checked-for-0.4](the-promises-checked-for-0.4.md): an independent check of clients' records, with residency and real engines.
- [the-new-records-under-faults](the-new-records-under-faults.md): what 16 live scenarios found.
- [cpu-across-releases](cpu-across-releases.md): what `make bench` cost in earlier releases.
- [what-a-record-can-know](what-a-record-can-know.md): settling a request whose scheduler died, and the wrong endings that no system can avoid.
- [tracing-the-last-broken-promises](tracing-the-last-broken-promises.md): what each alarm of a live check was, and why part of an answer is a `503`.
- [resolving-a-resume](resolving-a-resume.md): one resolver on the records in place of asking every scheduler, and a reply as a pipeline.
- [the-campaign-through-the-api](the-campaign-through-the-api.md): real API servers and records in virtual time, and the bugs that it found.
- [modelling-the-records](modelling-the-records.md): four small models of the records, and the holes that they found in its rules.
- [peak-workload](peak-workload.md): what `peak` is made of, and which parts are assumed.
- [workloads-for-the-target](workloads-for-the-target.md): mixes that vary by seed, agents and floods, and the scores to beat.
- [finding-warm-turns](finding-warm-turns.md): scoring warm turns exactly and cheaply, across many load generators.
- [tuning-the-baselines](tuning-the-baselines.md): showing each published rule at its best.
- [real-routers-on-our-pods](real-routers-on-our-pods.md): letting other routers drive our pods, fairly.
- [full-size-live](full-size-live.md): the full fleet as real processes, on 48 machines.
- [baseline](baseline.md): the commit that later versions are timed against.
- [checking-every-token-cheaply](checking-every-token-cheaply.md): comparing every token without drowning the measurement.
- [operating-without-up](operating-without-up.md): finding nodes through the store, changing tenants in place, and what a health check may say.
- [starting-real-engines](starting-real-engines.md): a provider made of an operator's two commands, and how it is fenced.
- [simulator-speed](simulator-speed.md): twice the speed in half the memory, and why not more.
- [the-fault-campaign](the-fault-campaign.md): random faults on small, odd fleets, and what they found.
- [what-the-checkers-check](what-the-checkers-check.md): the seeds, breaches and excuses of the campaigns and the audit.
- [why-the-promises-hold](why-the-promises-hold.md): the argument for each promise, for the records and for the store.
- [a-suite-for-two-cores](a-suite-for-two-cores.md): running the live tests side by side, and what made them flaky.
- [three-flaky-live-tests](three-flaky-live-tests.md): a store with no id, a calibration with one sample, and a `publish` that named the wrong obstacle.
- [audit-first](audit-first.md): the promises, checked from outside.
- [audit-second](audit-second.md): what the first left open, and the locks and clocks that it did not check.
- [audit-third](audit-third.md): the rewritten serving path and its C, and the tests that changed with it.
- [founding-a-store-once](founding-a-store-once.md): a store's id, streams that open only on every node, and the four mechanisms that those and `restore` replaced.
- [pacing-the-store](pacing-the-store.md): a relay that holds the store's routes to the links' shares, and what it leaves open.
- [what-the-store-spends](what-the-store-spends.md): the store's CPU by process and by cause, a cheaper pacer, fewer wake-ups, and the writes that remain.
- [audit-of-the-store](audit-of-the-store.md): every write recorded while store nodes are wiped and restored, and what that lost.
- [audit-fourth](audit-fourth.md): power cuts and a destroyed machine under load, and a probe that crowds a collapsed link.
- [audit-fifth](audit-fifth.md): a completion that its client never saw, and four more ways to shut others out.
- [keeping-final-answers-true](keeping-final-answers-true.md): a resume that denied a completion, and coverage that outlived its records.
- [audit-sixth](audit-sixth.md): a rounding error that let a resume add to an ended reply, and what a lost ending still costs.
- [audit-seventh](audit-seventh.md): real SDKs behind real proxies, on real engines and in an overload; five faults, and what stays `unknown`.
- [audit-eighth](audit-eighth.md): real machines, and flex work that waits; four faults, of which one made every live server look busy.
- [changed-tests-checked](changed-tests-checked.md): whether each changed test is as strict as before, a write that the store lost, and a small tenant that was refused more.
- [excusing-only-what-a-fault-touched](excusing-only-what-a-fault-touched.md): how the checkers' excuses were narrowed, and what that found.
- [older-cases-still-covered](older-cases-still-covered.md): the tests of cases whose scripts can no longer be set up.
- [rows-of-the-review](rows-of-the-review.md): what became of each excuse, loosened test, weakened promise and admitted fault of 4dbbd817.
- [checkers-tightened](checkers-tightened.md): what the audit used to let pass, and what it still cannot see.
- [unstreamed-replies](unstreamed-replies.md): vLLM's two kinds of parser disagree, and a last token that left without its ending.
- [a-declared-identity](a-declared-identity.md): a record in the store in place of an election, and digests of the files in place of watching for loads.
- [what-proves-an-engine](what-proves-an-engine.md): templates, parsers and flags in the identity, and exact answers for hand-offs.
- [an-attempt-that-is-only-slow](an-attempt-that-is-only-slow.md): failover on engines that do not repeat themselves.
- [moving-streams-on-vllm](moving-streams-on-vllm.md): streams leave a draining engine with their KV cache, or stay unharmed.
- [continuing-a-reply](continuing-a-reply.md): a plugin that gives vLLM a lost reply as its own output, and offers that are safe for pods without it.
- [the-shelf](the-shelf.md): real engines' KV cache across regions, through files in shared memory and the gate's credits.
- [the-door](the-door.md): a cheaper path through vLLM's own routes, and why most of the gain was in waking its API server less often.
- [what-a-pod-does-with-vllm](what-a-pod-does-with-vllm.md): the finer rules behind the manual's page on real engines.

## The code

- [reshaping](reshaping.md): two distributions, whole ideas in whole files, and the field's words, by one script that changed no result.
- [two-planners-and-a-models-abilities](two-planners-and-a-models-abilities.md): recovery split from the planner, a timing for each kind of pod, and rules for each model.
- [switches-that-are-off](switches-that-are-off.md): the reasons for the small switches that have no entry of their own.

## Bugs

One file for each: how it showed, its cause, the fix, its test and what it cost. The numbered ones come from an outside review of 0.2.0. All are fixed unless marked.

### Wrong answers

- [W1: A greedy reply that failed over lost the model's default penalty](bugs/bug-w1-greedy-failover-forgot-the-penalty.md)
- [W2: In bfloat16, a greedy reply that failed over ended with other tokens](bugs/bug-w2-greedy-failover-in-bfloat16.md)
- [W3: An engine that came back with another model went on serving](bugs/bug-w3-another-model-was-spliced-in.md) (**partly fixed**)
- [W4: A late hand-off read KV cache whose lease had ended](bugs/bug-w4-late-hand-off-read-reused-blocks.md)
- [W5: Pods with two vocabularies served side by side](bugs/bug-w5-an-old-model-rejoins.md)
- [W6: A gateway that dropped `Last-Event-ID` got two replies spliced together](bugs/bug-w6-resume-spliced-behind-a-gateway.md)
- [W7: One bad byte in the write-ahead log cancelled completed replies](bugs/bug-w7-a-bad-byte-cancels-completions.md)
- [W8: Setting one clock of two moved every deadline](bugs/bug-w8-a-clock-step-moves-deadlines.md)
- [W9: A scheduler of a newer fleet file was taken for gone](bugs/bug-w9-a-new-scheduler-is-taken-for-gone.md)
- [W10: A connection that died in silence was billed, and called running](bugs/bug-w10-a-dead-connection-is-billed.md)
- [W11: The end of a completed reply could not be fetched in the last 1.45 s](bugs/bug-w11-end-of-reply-cannot-be-fetched.md) (**given up for what is left**)
- [W12: A slow reader lost the end of its reply](bugs/bug-w12-a-slow-reader-is-cut-off.md)
- [W13: One unstreamed call was completed and billed twice](bugs/bug-w13-unstreamed-call-billed-twice.md)
- [W14: A stream that the application had closed was resumed](bugs/bug-w14-closed-stream-is-resumed.md)
- [W15: Behind a proxy that compresses, one call became over 100 requests](bugs/bug-w15-compressing-proxy-repeats-request.md)
- [W16: The usage gave the cache hit of an attempt that never ran](bugs/bug-w16-hit-of-an-attempt-that-never-ran.md)
- [W17: A handoff by layer lost the corrected cache hit](bugs/bug-w17-layered-handoff-loses-the-hit.md)
- [W18: A scheduler that was cut off contradicted a final answer](bugs/bug-w18-a-final-answer-goes-back.md)
- [W19: A final answer named pods that the stream had left](bugs/bug-w19-earlier-pods-are-named.md)
- [W20: A resume's first token was taken for the request's](bugs/bug-w20-the-first-token-is-misdated.md)
- [W21: A resume from the last event lost `stop_reason`](bugs/bug-w21-resume-loses-stop-reason.md)
- [W22: After a cut just past the headers, the response named a cancelled request](bugs/bug-w22-response-names-cancelled-request.md)

### Lost data

- [L1: A vanished file of the store passed for expired](bugs/bug-l1-vanished-file.md)
- [L2: A running store node served a damaged file](bugs/bug-l2-damage-under-a-running-node.md)
- [L3: `up` with another number of store nodes dropped final outcomes](bugs/bug-l3-another-number-of-stores.md)
- [L4: A store of five nodes lost writes, and could stop for good](bugs/bug-l4-five-store-nodes.md)
- [L5: A fleet with `stores = 1` was kept on one disk of three](bugs/bug-l5-one-copy-on-three-nodes.md)
- [L6: Completions were lost with one disk](bugs/bug-l6-completions-rest-on-one-disk.md)
- [L7: A power cut lost the last completions](bugs/bug-l7-a-power-cut-loses-completions.md)
- [L8: A disk that stalled stopped every stream](bugs/bug-l8-a-stalled-disk-stops-streams.md)
- [L9: The last copy of confirmed writes was set aside](bugs/bug-l9-last-copy-set-aside.md)
- [L10: An expired departure made a whole disk look damaged](bugs/bug-l10-expired-departure.md)
- [L11: One store node's wrong clock erased outcomes](bugs/bug-l11-a-store-clock-erases-outcomes.md)
- [L12: A restart left every recent hang-up unknown](bugs/bug-l12-a-restart-leaves-outcomes-unknown.md) (**given up for what is left**)
- [L13: One unreadable file stopped shipping, and then the start](bugs/bug-l13-an-unreadable-file-stops-shipping.md)
- [L14: The request log did not grow with the fleet](bugs/bug-l14-the-log-does-not-grow.md)
- [L15: A second store process opened a live disk](bugs/bug-l15-second-store-process.md)
- [L16: A store node's port was closed while it read its disk](bugs/bug-l16-port-closed-while-reading.md)
- [L17: One vanished snapshot stopped the store](bugs/bug-l17-lost-snapshot.md)
- [L18: Two nodes waited for ever on a teacher that was rolled back](bugs/bug-l18-teacher-rolled-back.md)
- [L19: An old store node opened its port before it had caught up](bugs/bug-l19-answers-before-catching-up.md)
- [L20: A stream that one node had never seen needed an operator](bugs/bug-l20-stream-that-a-node-never-saw.md)

### Security

- [X1: A text part made an engine fetch any URL](bugs/bug-x1-a-text-part-makes-an-engine-fetch.md)
- [X2: Padding from a stranger froze a node](bugs/bug-x2-padding-freezes-nodes.md)
- [X3: One long text stalled every engine](bugs/bug-x3-one-tokenize-stalls-every-engine.md) (**given up**)
- [X4: Unfinished TLS handshakes filled a node's memory](bugs/bug-x4-unfinished-handshakes-fill-memory.md)
- [X5: Unfinished headers filled any node's memory](bugs/bug-x5-unfinished-headers-fill-memory.md)
- [X6: Requests with several choices killed every CPU engine](bugs/bug-x6-several-choices-killed-every-engine.md)
- [X7: One tenant's unread answers shut the others out](bugs/bug-x7-unread-answers-shut-out-tenants.md)
- [X8: One slow schema held up every pod](bugs/bug-x8-slow-schema-blocked-every-pod.md)
- [X9: A scheduler stayed with a store node that was cut off](bugs/bug-x9-an-isolated-store-node-holds-its-clients.md)
- [X10: A scheduler that lost only the store took a revoked key](bugs/bug-x10-cut-from-the-store-keeps-a-key.md)
- [X11: After the store was restored, a revoked key worked, and no other could be revoked](bugs/bug-x11-a-restored-store-revives-keys.md)
- [X12: Settings that a full disk refused were never saved](bugs/bug-x12-a-failed-save-revives-a-key.md)
- [X13: `--state` was ignored if `LANTERNFALL_STORE` was exported](bugs/bug-x13-the-environment-overrides-state.md)
- [X14: `up` let in a key that its fleet file no longer listed](bugs/bug-x14-up-revives-a-key.md)
- [X15: The cluster's first API key could not be revoked](bugs/bug-x15-the-first-key-cannot-be-revoked.md)
- [X16: One long word kept a tokenizer large](bugs/bug-x16-a-long-word-stays-in-its-tokenizer.md)
- [X17: One tenant's costly text got another refused](bugs/bug-x17-costly-text-gets-others-refused.md) (**given up**)
- [X18: Deferred work made nginx refuse everybody](bugs/bug-x18-deferred-work-makes-nginx-refuse-all.md)
- [X19: Forged block hashes crashed a pod's prefix cache](bugs/bug-x19-forged-hashes-spoil-the-prefix-cache.md)
- [X20: A small tenant's refusals, open routes, salts and memory limits](bugs/bug-x20-small-tenants-rates-salts-and-memory.md)

### Accepted requests, and limits

- [A1: Failover destroyed the streams of pods that were only starved](bugs/bug-a1-starved-pods-lose-their-streams.md)
- [A2: A scheduler that was cut off from the other nodes held its streams until their deadlines](bugs/bug-a2-cut-off-scheduler-strands-streams.md)
- [A3: The client resumed at a scheduler that had said that it had no pod](bugs/bug-a3-resume-at-scheduler-without-pods.md)
- [A4: Two gates owned one link after the store was wiped](bugs/bug-a4-two-gates-after-a-wipe.md)
- [A5: A store node's copying put a link over its share](bugs/bug-a5-store-catch-up-exceeds-a-share.md)
- [A6: The last working decode pod stayed ejected](bugs/bug-a6-last-decode-pod-stays-ejected.md)
- [A7: Requests hung on connections that their engine had forgotten](bugs/bug-a7-vanished-engine-hung-its-streams.md)
- [A8: A resume ended a sampled stream, with every engine well](bugs/bug-a8-sampled-stream-died-on-resume.md)
- [A9: A sampled stream with no seed died with its engine](bugs/bug-a9-sampled-stream-died-with-its-engine.md) (**partly fixed**)
- [A10: Replies outgrew the memory, and ended with an error](bugs/bug-a10-full-memory-ended-streams.md)
- [A11: Admission accepted more long replies than could finish](bugs/bug-a11-admission-overbooks-long-replies.md) (**given up**)
- [A12: Resumes starved behind their own tenant's new requests](bugs/bug-a12-resumes-starve-behind-new-requests.md)
- [A13: Stalled prefill servers looked idle, and went on granting](bugs/bug-a13-stalled-servers-look-idle.md)
- [A14: A request that waited at a frozen scheduler got a fresh deadline](bugs/bug-a14-frozen-scheduler-restarts-deadline.md)
- [A15: A reply that could not be resumed was failed well inside its deadline](bugs/bug-a15-reply-fails-inside-deadline.md)
- [A16: A queued resume outlived its deadline](bugs/bug-a16-a-queued-resume-outlives-its-deadline.md)
- [A17: A resume got `503` at every scheduler until its deadline](bugs/bug-a17-resume-refused-everywhere.md)
- [A18: Hundreds of streams that broke together ended after their deadline](bugs/bug-a18-many-streams-end-late.md)
- [A19: A long reply that lost its scheduler and its pod was decoded again](bugs/bug-a19-long-reply-decoded-again.md)
- [A20: A long reply could not be resumed across a link](bugs/bug-a20-a-long-reply-cannot-resume-across-a-link.md)
- [A21: A recovery crawled on a full server, beside an idle one](bugs/bug-a21-recovery-crawls-beside-an-idle-server.md)
- [A22: New requests took the memory that a recovery waited for](bugs/bug-a22-new-requests-starve-a-recovery.md)
- [A23: An idle pod declined a recovery for ever](bugs/bug-a23-idle-pod-declines-a-recovery.md)
- [A24: Accepted streams ran out of time when most overloaded servers were lost](bugs/bug-a24-overloaded-servers-miss-deadlines.md) (**given up**)
- [A25: A request was accepted with no time for a token](bugs/bug-a25-accepted-with-no-time-for-a-token.md)
- [A26: A request that no pod could hold was accepted, or told to try again](bugs/bug-a26-reply-larger-than-any-pod.md)
- [A27: Resumes got `400` after a change of cache domain, or in another time zone](bugs/bug-a27-new-cache-domain-breaks-resumes.md) (**given up in part**)
- [A28: Behind our Envoy, a request began again with its whole deadline](bugs/bug-a28-envoy-restarts-deadline.md)
- [A29: A token beyond the tokenizer ended its reply](bugs/bug-a29-token-beyond-the-tokenizer.md)
- [A30: A first token waited out a slowdown that had ended](bugs/bug-a30-first-token-waits-out-a-slowdown.md)
- [A31: One exception stopped a timer for good](bugs/bug-a31-an-exception-stops-a-timer.md)
- [A32: A link's share could be exceeded while counts change, or by two nodes of one name](bugs/bug-a32-shares-while-counts-change.md)
- [A33: Waiting at a frozen scheduler shrank the margin before the deadline](bugs/bug-a33-waiting-shrinks-the-margin.md)

### Outages

- [O1: A short network fault made the controller stop every engine](bugs/bug-o1-a-network-blip-stops-every-engine.md)
- [O2: The sizer retired pods that were full of streams](bugs/bug-o2-the-sizer-retires-busy-pods.md)
- [O3: The last decode pod was never replaced](bugs/bug-o3-the-last-decode-pod-is-not-replaced.md)
- [O4: A region whose pods could not reach the controller was emptied](bugs/bug-o4-an-unheard-region-is-emptied.md)
- [O5: Removing a region wedged the controller, and leaked a machine](bugs/bug-o5-a-removed-region-wedges-the-controller.md)
- [O6: A pod that lost only the store got half of a light load refused](bugs/bug-o6-a-pod-without-the-store.md)
- [O7: A pod that could not be reached, or one cut pair, blocked a region](bugs/bug-o7-unreachable-pod-blocks-a-region.md)
- [O8: `drain` took the last decode pod while a scheduler was frozen](bugs/bug-o8-drain-takes-the-last-pod.md)
- [O9: A step of the controller's clock stopped all renting](bugs/bug-o9-a-clock-step-stops-renting.md)
- [O10: The shipped client stayed with a proxy that answered `502`](bugs/bug-o10-bad-gateway-never-fails-over.md)
- [O11: Our Envoy sent a request that waited at admission four times](bugs/bug-o11-envoy-multiplies-waiting-requests.md)
- [O12: In a stock-out, `fixed` cancelled the pods that it had rented on demand](bugs/bug-o12-fixed-cancels-its-fallback.md)
- [O13: A new leader rented a region twice while its API server was away](bugs/bug-o13-an-api-outage-rents-a-region-twice.md)
- [O14: A lowered `max_pods` was ignored](bugs/bug-o14-a-lowered-quota-is-ignored.md)
- [O15: Dead nodes of a removed region were never expired](bugs/bug-o15-a-dead-region-is-listed-for-ever.md)
- [O16: The load shedder divided by zero](bugs/bug-o16-shedder-divides-by-zero.md)
- [O17: A scheduler hung at the 16,384th pod](bugs/bug-o17-scheduler-hangs-at-the-16384th-pod.md)
- [O18: Values passed the fleet file's checks, and then broke the cluster](bugs/bug-o18-fleet-values-pass-and-then-break.md)
- [O19: While a region's schedulers were all down, its pods got no work](bugs/bug-o19-pods-idle-without-their-schedulers.md)

### Untrue reports

- [U1: A scheduler's own refusals were not counted](bugs/bug-u1-refusals-for-cpu-are-not-counted.md)
- [U2: A reply that was resumed after it had been written was counted twice](bugs/bug-u2-resumed-reply-counted-twice.md) (**partly fixed**)
- [U3: Two alerts were silent in the outage that they name](bugs/bug-u3-alerts-silent-in-their-outage.md)
- [U4: Some options were accepted and ignored](bugs/bug-u4-openai-options-are-ignored.md)
- [U5: The shipped client ignored the SDK's `timeout`](bugs/bug-u5-client-ignores-sdk-timeout.md)
- [U6: Extreme seeds with several choices, and min_tokens past the window](bugs/bug-u6-options-at-their-edges.md)
- [U7: A long delivery interval broke the objective for time per token](bugs/bug-u7-eleven-tokens-a-frame.md)
- [U8: `bench` recorded options that it ignored, and figures that it never measured](bugs/bug-u8-bench-records-what-it-did-not-do.md)
- [U9: An expired outcome looked like a request that never was](bugs/bug-u9-an-expired-outcome-is-denied.md)

### Beyond a fix

- [H1: Behind two nginx a broken stream ends cleanly](bugs/bug-h1-two-proxies-end-a-stream-cleanly.md) (**given up**)
- [H2: With one store node dead, restarting another stops all writes](bugs/bug-h2-dead-node-and-a-restart.md) (**given up**)

### Found while fixing the others

- [A scheduler that was cut off from its pods hid them from other regions](bugs/bug-new-a-blind-scheduler-hides-its-region.md)
- [A store node did not notice a checksum that was spoiled as it was written](bugs/bug-new-a-checksum-spoiled-as-it-is-written.md)
- [A flipped length in a store node's file changed a value, or made up a key](bugs/bug-new-a-flipped-length-passes-the-checksum.md)
- [A completed reply of a real engine could not be fetched once its pod had forgotten it](bugs/bug-new-a-completed-sample-could-not-be-fetched.md)
- [One damaged disk wrote its garbage into the healthy store](bugs/bug-new-a-damaged-disk-gives-back-garbage.md)
- [A completed request's final outcome named no pods](bugs/bug-new-a-completion-without-its-pods.md)
- [A cut-off region kept its streams for a pod that had all but stopped](bugs/bug-new-a-crawling-pod-keeps-a-cut-off-regions-streams.md)
- [A cut-off region keeps streams that its slow pods cannot finish in time](bugs/bug-new-a-slow-pod-keeps-a-cut-off-regions-streams.md)
- [A cut-off region kept a resume that could not catch up in time](bugs/bug-new-a-cut-off-region-keeps-a-resume.md)
- [A pod kept a dead socket for KV events, and the cache of an engine that was gone](bugs/bug-new-a-dead-kv-event-socket-is-kept.md)
- [A deposed leader kept a waiting store node out, and stopped writes](bugs/bug-new-a-deposed-leader-keeps-a-store-node-out.md)
- [A disk that was swapped out and back could hide a resume](bugs/bug-new-a-disk-swapped-twice-hides-a-resume.md)
- [A node reported that the store had refused its secret, which was right](bugs/bug-new-a-false-report-of-a-refused-secret.md)
- [A crash of the peer that holds a copy can take a completion whose own disk is lost](bugs/bug-new-a-holder-crashes-as-a-disk-is-lost.md)
- [The first large surge after a long calm is not held](bugs/bug-new-a-large-surge-after-a-calm.md)
- [A try that arrived late ended the one that its client was waiting for](bugs/bug-new-a-late-try-ends-the-live-one.md)
- [After the store lost its data, pods and schedulers ignored the controller](bugs/bug-new-a-leader-is-ignored-after-the-store-is-wiped.md)
- [A lost correction left a false cache hit in the usage](bugs/bug-new-a-lost-correction-leaves-a-false-hit.md)
- [One lost probe could keep a mended link closed to KV cache for 40 minutes](bugs/bug-new-a-lost-probe-keeps-a-link-closed.md)
- [Behind nginx, one frozen scheduler of two failed streams of the shipped client](bugs/bug-new-a-proxy-keeps-choosing-a-frozen-scheduler.md) (**given up**)
- [Restarts in an outage of the store left completions on one disk](bugs/bug-new-a-killed-holder-loses-its-copies.md)
- [A scheduler that restarted in an outage of the store could log its records twice](bugs/bug-new-a-refill-for-the-last-process.md)
- [A resumed request became final without its plan, though nothing was lost](bugs/bug-new-a-resume-was-final-before-its-plan.md)
- [A look-up on a damaged page could hang for ever](bugs/bug-new-a-read-that-never-stops.md)
- [Losing a region's disks took both copies of a completion](bugs/bug-new-a-regions-disks-take-both-copies.md) (**given up for what is left**)
- [A reply that was fetched again claimed a hit on its own prefill](bugs/bug-new-a-reply-made-again-hits-its-own-cache.md)
- [A resume after a failover reported the later attempt's cache hit](bugs/bug-new-a-resume-reports-a-later-hit.md)
- [A resume waited up to 10 s for the store or a peer](bugs/bug-new-a-resume-waited-for-its-trace.md) (**given up**)
- [A passthrough stream that was resumed from its last event had no `finish_reason`](bugs/bug-new-a-resumed-passthrough-has-no-finish-reason.md)
- [A pod took a role with less memory while it held more](bugs/bug-new-a-role-with-less-memory.md)
- [A restart with a slow clock and no store reopened a final request](bugs/bug-new-a-slow-clock-reopens-a-final-request.md)
- [A rolling restart forgot every kept reply](bugs/bug-new-a-rolling-restart-forgets-kept-replies.md)
- [A stream that moved before its first token kept another attempt's cache hit](bugs/bug-new-a-stream-that-moves-before-its-first-token.md)
- [A try that still waited was accepted as well as the next](bugs/bug-new-a-waiting-try-is-accepted-too.md)
- [A scheduler that was added to a fleet of one set the fleet's time](bugs/bug-new-an-added-scheduler-sets-the-fleets-time.md)
- [A resume that its client had left took the stream from the next one](bugs/bug-new-an-older-resume-takes-a-stream.md)
- [Schedulers grew by over a megabyte a minute](bugs/bug-new-cancelled-reads-keep-pages.md)
- [A connection accepted at a drain broke every stream's keep-alives](bugs/bug-new-connection-accepted-at-a-drain.md)
- [Under `up`, dead keys worked again](bugs/bug-new-dead-keys-under-up.md)
- [A small body became a huge prompt](bugs/bug-new-deep-json-grows-in-a-template.md)
- [A store leader that was cut off denied confirmed writes](bugs/bug-new-deposed-store-leader.md)
- [The shipped Envoy cut off a slow reader](bugs/bug-new-envoy-cuts-off-a-slow-reader.md)
- [A reply's `top_logprobs` were false if another request asked for `logprob_token_ids`](bugs/bug-new-false-top-logprobs.md)
- [A publication that the store had forgotten outranked a later one](bugs/bug-new-forgotten-publication-outranks-a-later-one.md)
- [Slow or cut-off servers kept all work from one that was well](bugs/bug-new-hindered-servers-hide-one-that-is-well.md)
- [KV chunks that overlapped were counted twice](bugs/bug-new-kv-chunks-that-overlap-are-counted-twice.md)
- [Numbers such as 1e308 froze a scheduler](bugs/bug-new-large-exponents-freeze-a-scheduler.md)
- [The reported latency left out the wait of an ending](bugs/bug-new-latency-leaves-out-a-held-ending.md)
- [A region whose pods stalled for seconds at a time accepted requests that it could not finish](bugs/bug-new-long-stalls-are-noticed-late.md)
- [A store disk that had lost its `floors` passed for one of 0.2.0](bugs/bug-new-lost-floors-hide-a-vanished-file.md)
- [A call whose `200` was lost became two requests](bugs/bug-new-lost-status-line.md) (**partly fixed**)
- [A machine whose fleet file was copied afresh ignored the published tenants](bugs/bug-new-machines-disagree-on-tenants.md)
- [The shipped nginx started a deadline again](bugs/bug-new-nginx-restarts-a-deadline.md)
- [One table's long election kept a cut-off region listed](bugs/bug-new-one-election-delays-every-expiry.md)
- [After an engine paused, a chat showed its reasoning as its content](bugs/bug-new-reasoning-shown-as-content.md)
- [A revoked key worked for a moment after `up` renamed its regions](bugs/bug-new-renamed-regions-revive-a-key.md)
- [Under `up`, a restarted node kept its old certificates](bugs/bug-new-restarted-nodes-keep-old-certificates.md)
- [Two nodes that restarted while the store was away never found each other](bugs/bug-new-restarted-nodes-lose-each-other.md) (**given up for two lone nodes**)
- [A resume could be sent other tokens than an earlier connection was](bugs/bug-new-resume-from-an-earlier-event.md)
- [A revocation waited for the tenants that were added with it](bugs/bug-new-revocation-waits-for-new-tenants.md)
- [A compare-and-swap that had lost was given back over the one that had won](bugs/bug-new-a-lost-swap-was-given-back.md)
- [A deposed leader that had lost its list of streams stayed out for minutes](bugs/bug-new-a-deposed-leader-without-its-list-of-streams.md)
- [Five store nodes stayed stuck after a wipe and a restart of all](bugs/bug-new-five-nodes-and-no-lender.md)
- [Restored peers wrote over the last copy, on a half-learned disk](bugs/bug-new-a-half-learned-disk-was-written-over.md)
- [A waiting store node logged an exception after a long answer](bugs/bug-new-an-exception-after-a-long-answer.md)
- [Nothing restarted a store node's monitor](bugs/bug-new-a-dead-monitor-stayed-dead.md)
- [A store node's monitor turned an orderly stop into a kill](bugs/bug-new-a-monitor-turned-a-stop-into-a-kill.md)
- [After a restore of the store, a controller that led again forgot another's starts](bugs/bug-new-a-controller-forgot-another-leaders-starts.md)
- [A scheduler that stops just after losing its trio drops its last ends](bugs/bug-new-a-stop-drops-the-last-ends.md)
- [`up` does not retire the recorders of an earlier fleet](bugs/bug-new-up-retires-no-trio.md)
- [A running node whose clock was ahead evicts its replacement](bugs/bug-new-a-fast-clock-evicts-a-replacement.md)
- [A restored store listed nodes at their old addresses for good](bugs/bug-new-a-restored-store-lists-earlier-starts.md)
- [After a restore of the store, a pod was started twice](bugs/bug-new-a-restored-store-starts-a-pod-twice.md) (**given up**)
- [A store let in a node with another name, count or address](bugs/bug-new-a-store-let-in-a-stranger.md)
- [`drain` took the last node that streams could use](bugs/bug-new-drain-took-the-last-usable-node.md)
- [`drain` and `/health` counted a pod that a scheduler had only heard of](bugs/bug-new-drain-trusted-hearsay.md)
- [A store let in a second node under a living node's name](bugs/bug-new-two-store-nodes-of-one-name.md)
- [One start of `up` with its clock behind brought back a dropped key](bugs/bug-new-a-slow-clock-revived-a-key.md)
- [`explain` denied a request whose record had expired](bugs/bug-new-explain-denied-an-expired-request.md)
- [Streams on slow pods were broken again and again while one scheduler was silent](bugs/bug-new-slow-streams-were-let-go-for-nothing.md)
- [Callers with no secret can make a store node grow](bugs/bug-new-strangers-at-the-stores-ports.md) (**given up for the port for clients**)
- [A store node with an empty log, or that had lent its vote, could elect a laggard](bugs/bug-new-empty-or-lent-votes.md)
- [After a leader was cut off, replacing another disk stopped the store for minutes](bugs/bug-new-a-deposed-leader-left-no-node-to-spare.md)
- [A store node with a corrupt snapshot on a half-copied disk never came back](bugs/bug-new-a-half-copied-disk-that-cannot-be-read.md)
- [A node that woke from a long pause logged an exception](bugs/bug-new-an-exception-after-a-long-pause.md)
- [The Kubernetes job could undo a later publication](bugs/bug-new-the-publish-job-undoes-a-later-publication.md)
- [After all of its nodes restarted under load, the store could take over 25 s to return](bugs/bug-new-the-store-can-be-slow-to-return.md)
- [With two damaged disks, one was let in as it was](bugs/bug-new-two-damaged-store-disks.md)
- [A mended store node led a stream, and answered no purge](bugs/bug-new-a-mended-store-node-answered-no-purge.md)
- [A final record had the usage of a reply that no client received](bugs/bug-new-two-completions-of-one-reply.md)
- [A stream that moved back to its first pod had a final record with no plan](bugs/bug-new-a-move-back-left-no-plan.md)
- [The upgrade changed answers that were already final](bugs/bug-new-the-upgrade-changed-final-answers.md)
- [Two resumes at once reported different cache hits](bugs/bug-new-two-resumes-report-two-hits.md) (**partly fixed**)
- [Between far regions, a look-up said that the store was unavailable](bugs/bug-new-a-far-store-was-taken-for-away.md)
- [A final record lacked a move, and showed a plan that never existed](bugs/bug-new-a-completion-overtook-its-move.md)
- [A final record lost its move, since a holder logged its copies out of order](bugs/bug-new-a-held-move-was-overtaken.md)
- [A holder confirmed a batch of copies and never logged it](bugs/bug-new-a-history-sent-ahead-voided-a-batch.md)
- [Without the store, a final request was shown with another plan](bugs/bug-new-another-plan-without-the-store.md)
- [A reply had the cache hit of an abandoned attempt](bugs/bug-new-the-hit-of-an-abandoned-attempt.md)
- [After two resumes at once, a final record had no plan](bugs/bug-new-twin-resumes-left-no-plan.md)
- [A final record lost its move when the holder of its copies changed](bugs/bug-new-a-change-of-holder-lost-a-move.md)
- [A client could void its bill with one resume](bugs/bug-new-a-failed-resume-voided-a-bill.md)
- [A client was held to a reply that its first connection had moved to](bugs/bug-new-a-first-connection-moves-in-a-partition.md)
- [After hundreds of resumes, a client could void its bill or be sent other tokens](bugs/bug-new-merged-connections-hid-their-replies.md)
- [Without the store, a failure that was already final named no pods](bugs/bug-new-a-failure-lost-its-pods.md)
- [A late try completed a reply whose client had been told of an error](bugs/bug-new-a-late-try-completed-after-an-error.md) (**given up for what is left**)
- [A resume was sent an older attempt than the one on its record](bugs/bug-new-a-claim-names-no-attempt.md)
- [After a failover, the rest of a tool call's arguments came as text](bugs/bug-new-arguments-became-text.md)
- [A request whose verdict a restore lacked was billed again](bugs/bug-new-a-lost-verdict-is-billed-again.md) (**given up for the requests that go free**)
- [A resume whose claim was lost began another reply](bugs/bug-new-a-lost-claim-began-another-reply.md)
- [A scheduler with an unconfirmed clock timed resumes out](bugs/bug-new-an-unconfirmed-clock-timed-resumes-out.md) (**given up for small errors**)
- [A resume failed while a connection that its client had left went on to complete](bugs/bug-new-a-resume-gave-up-on-open-legs.md)
- [Two late tries in a partition became the record of a reply that their client never had](bugs/bug-new-two-late-tries.md)
- [One resume just before the deadline could void a bill](bugs/bug-new-a-hurried-resume-voided-a-bill.md)
- [A restarted scheduler reused its connection ids](bugs/bug-new-connection-ids-were-reused.md)
- [A restarted scheduler overlooked the resume that it had crashed with](bugs/bug-new-a-crashed-resume-was-overlooked.md)
- [A long resume never learnt the hit of a completion that a short fault had hidden](bugs/bug-new-a-resume-asked-once-for-its-hit.md) (**partly fixed**)
- [A client that went back to an event before a partition was sent the reply that it had left](bugs/bug-new-going-back-past-a-partition.md) (**partly fixed**)
- [After a crash, a resume with a call key waited until its deadline](bugs/bug-new-a-call-key-made-resumes-wait.md) (**partly fixed**)
- [A store node ran on without its keeper](bugs/bug-new-a-store-node-outlives-its-keeper.md)
- [A misnamed replacement ended the rightful store node of that name](bugs/bug-new-a-misnamed-store-node-ended-the-rightful-one.md)
- [After the fleet grew, a store node with a smaller disk never came back](bugs/bug-new-a-small-disk-never-came-back.md)
- [After a restore of the store, one disk from a later backup outvoted the other two](bugs/bug-new-a-later-backup-outvoted-the-store.md)
- [A disk of the documented size could not hold a full request log](bugs/bug-new-the-documented-disk-was-too-small.md)
- [A restart near the end of a give-back lost the newest records](bugs/bug-new-an-interrupted-give-back-lost-the-newest-records.md)
- [Records that an old disk gave back pushed out all later ones](bugs/bug-new-old-records-pushed-out-new-ones.md)
- [A restart during a give-back stopped the store for good](bugs/bug-new-a-restart-during-a-give-back-stopped-the-store.md)
- [A replacement that began its copy again filled its disk](bugs/bug-new-a-second-copy-filled-the-disk.md)
- [A disk of an earlier store stopped one that was made anew](bugs/bug-new-an-earlier-stores-disk-stopped-a-new-one.md)
- [A disk from before a restore joined with its own messages](bugs/bug-new-a-later-backup-kept-its-own-messages.md)
- [One fast clock at an earlier start put a backup ahead of a restored store](bugs/bug-new-a-fast-clock-put-a-backup-ahead.md)
- [A damaged store node deleted its log before it had copied it](bugs/bug-new-a-log-was-deleted-before-it-was-copied.md)
- [A store node that had waited for a give-back stopped its server while it led](bugs/bug-new-a-giver-left-without-handing-over.md)
- [A store node that awaited a give-back kept the giver from lending its vote](bugs/bug-new-a-node-that-awaited-a-give-back-kept-out-a-lender.md)
- [A store node that stayed closed to give back was lent no vote](bugs/bug-new-a-closed-giver-was-lent-no-vote.md)
- [A half-learned store node lent its vote, and lost the only copy of its streams](bugs/bug-new-a-half-learned-lender-lost-its-streams.md)
- [Only half of what would fit was given back](bugs/bug-new-only-half-of-what-fits-is-given-back.md)
- [Two stranded streams stopped the store](bugs/bug-new-two-stranded-streams-stop-the-store.md)
- [Store data that was moved into an existing folder was deleted unread](bugs/bug-new-nested-data-was-deleted-unread.md)
- [A leftover `vouched` opened an empty store disk](bugs/bug-new-a-leftover-voucher-opened-an-empty-disk.md)
- [A backup without its seal was deleted, or stopped a new store](bugs/bug-new-a-backup-without-its-seal-was-deleted.md)
- [Records that several disks gave back changed their order](bugs/bug-new-given-back-records-changed-their-order.md)
- [`publish --force` over an unreadable fleet could change `stores`](bugs/bug-new-force-skipped-the-guard-on-stores.md)
- [`publish` exited with 2 after it had written](bugs/bug-new-publish-said-that-it-wrote-nothing.md)
- [Three nodes gave back the same records, and pushed the first copies out](bugs/bug-new-records-were-given-back-three-times.md)
- [With a store of one, a flipped bit and a crash made completed replies final as `cancelled`](bugs/bug-new-a-hole-in-the-log-made-a-false-ending.md)
- [Data that was set aside on every disk was not given back under `up`](bugs/bug-new-set-aside-data-was-not-given-back.md)
- [A final record said `completed` though its client was told of an error](bugs/bug-new-a-completion-outranked-a-later-error.md) (**given up for what is left**)
- [A resume was held to a reply that its client had left](bugs/bug-new-a-resume-was-held-to-a-reply-it-had-left.md)
- [A scheduler that had lost its disk vouched that it took no resume](bugs/bug-new-an-empty-disk-vouched-for-a-bill.md)
- [A reply's text could differ from the engine's own](bugs/bug-new-text-differed-from-the-engines.md)
- [`up --engine` took a tokenizer whose added tokens were not the engine's](bugs/bug-new-a-copy-with-other-added-tokens.md)
- [A scheduler that had stalled left an attempt running that nobody could resume](bugs/bug-new-a-stalled-scheduler-left-an-attempt-running.md)
- [The shipped Envoy gave up any resume that took over 0.4 s](bugs/bug-new-envoy-gave-up-a-slow-resume.md)
- [A request hung after a power cut that no health check saw](bugs/bug-new-a-power-cut-that-no-health-check-saw.md)
- [With one engine, a stream whose connection was lost between health checks was never tried again](bugs/bug-new-a-lost-stream-was-never-tried-again.md) (**given up in part**)
- [After an adapter was replaced, a CPU engine applied it to the base model's replies](bugs/bug-new-an-unloaded-adapter-kept-its-slot.md)
- [A hand-off that could not be fetched was tried seven times, and the request failed](bugs/bug-new-a-hand-off-that-cannot-be-fetched.md)
- [A caller with no key stalled the shipped Envoy](bugs/bug-new-json-stalled-envoy.md)
- [Asked in HTTP/1.0, the shipped nginx ended a broken stream cleanly](bugs/bug-new-our-nginx-answered-http-1-0.md)
- [Over HTTP/2 behind nginx, too large a body timed out instead of being refused](bugs/bug-new-http-2-hides-a-413.md) (**given up**)
- [With the SDK's `timeout` set, a call raised seconds after its deadline](bugs/bug-new-the-sdk-slept-through-a-deadline.md)
- [The blocking client failed once its program's main thread had returned](bugs/bug-new-the-blocking-client-needed-its-main-thread.md)
- [The shipped client passed on a `finish_reason` twice](bugs/bug-new-the-client-finished-twice.md)
- [Behind a proxy, the shipped client's own tries got its deferred calls refused](bugs/bug-new-the-clients-tries-got-flex-calls-refused.md)
- [Behind a proxy, a very slow reader lost the end of its reply](bugs/bug-new-a-proxy-left-a-reply-to-the-kernel.md)
- [A restarted pod used KV cache that another adapter had left](bugs/bug-new-a-new-pod-used-a-cache-that-was-given-up.md)
- [The shipped Envoy's hedge completed one short stream twice](bugs/bug-new-envoys-hedge-completed-twice.md)
- [A second pause ended a waiting call, a model's name was not found, and a bad field got `502`](bugs/bug-new-three-small-faults-of-clients.md)
- [An engine with other RoPE scaling passed for the fleet's model](bugs/bug-new-other-rope-scaling-passes.md) (**partly fixed**)
- [A record said `ship` for a prompt that was computed again](bugs/bug-new-a-record-said-ship-for-a-recomputed-prompt.md)
- [A rolling restart of engines was blamed on a long stream](bugs/bug-new-a-rolling-restart-was-blamed-on-a-stream.md)
- [After one lost health check, a slow step ended a healthy stream](bugs/bug-new-a-slow-step-was-taken-for-silence.md)
- [One quiet slot retired a pod in the middle of a surge](bugs/bug-new-one-quiet-slot-retired-a-pod.md)
- [One event with over 2 MiB of logprobs broke a stream](bugs/bug-new-one-large-event-broke-a-stream.md)
- [Over a slow uplink, the blocking client sent a long prompt again and again](bugs/bug-new-a-slow-upload-was-sent-again-and-again.md)
- [Slow uploads used up the SDK's timeout](bugs/bug-new-slow-uploads-used-up-the-timeout.md)
- [A slow or shared uplink passed for a scheduler's silence](bugs/bug-new-a-shared-uplink-passed-for-silence.md) (**given up**)
- [Under eventlet, every call with a body over 8 KiB failed](bugs/bug-new-eventlet-failed-long-calls.md)
- [Over TLS 1.3, an upload stayed for 10 s with a dead machine](bugs/bug-new-tls-tickets-passed-for-an-answer.md)
- [A busy event loop slowed uploads past their deadlines](bugs/bug-new-a-busy-loop-slowed-uploads.md) (**no bug in what remains**)
- [The blocking client waited for DNS past its deadline](bugs/bug-new-a-look-up-outlasted-the-deadline.md)
- [With slow DNS, the asyncio client found no scheduler](bugs/bug-new-a-look-up-outlasted-every-probe.md)
- [A full downlink passed for a scheduler's silence](bugs/bug-new-a-full-downlink-passed-for-silence.md)
- [An unstreamed call raised after its deadline](bugs/bug-new-a-whole-reply-raised-after-its-deadline.md)
- [Behind nginx, one dead machine failed a tenth of the shipped client's calls](bugs/bug-new-a-proxys-504-ended-a-call.md)
- [After two partitions, a stream waited 34 s with every node well](bugs/bug-new-stalls-were-waited-out-after-they-ended.md)
- [After a link fell, requests were accepted and then late](bugs/bug-new-late-behind-a-recovery.md) (**open**)
- [An edit of the fleet file at the upgrade revived a key that 0.2.0 had revoked](bugs/bug-new-an-edit-at-the-upgrade-revives-a-key.md)
- [After the store was made anew, `publish` took another `stores`, and completions became `cancelled`](bugs/bug-new-a-new-store-took-another-number-of-shards.md)
- [The first `publish` after an upgrade, or to a new store, could stop every scheduler](bugs/bug-new-publish-stopped-every-scheduler.md)
- [After the store was made anew, `publish` took another first tenant](bugs/bug-new-a-new-store-took-another-first-tenant.md)
- [Under `up`, a `publish` soon after the store lost its disks revoked nothing](bugs/bug-new-publish-before-up-had-restored-its-fleet.md)
- [`status` blamed the secret when every store node that ran was waiting](bugs/bug-new-status-blamed-the-secret.md)
- [`publish --check` named no change though it would revive a key](bugs/bug-new-publish-hid-a-revived-key.md)
- [Requests for an adapter failed though a healthy engine had it](bugs/bug-new-an-adapter-went-to-engines-without-it.md)
- [After an engine's pause, its healthy unstreamed replies were started again](bugs/bug-new-a-pause-restarted-whole-replies.md)
- [The client dropped the path of a scheduler's URL](bugs/bug-new-client-dropped-a-urls-path.md)
- [A repeated order to change role could leave a pod closed](bugs/bug-new-a-repeated-drain-closed-a-pod-again.md)
- [On two servers, one tenant's flood got another's short prompts refused](bugs/bug-new-a-flood-on-two-servers-got-others-refused.md)
- [Resumes of a request with a long history shut other tenants out](bugs/bug-new-resumes-of-a-long-history-shut-out-others.md)
- [Charging resumes for their questions slowed a mass failover](bugs/bug-new-charges-slowed-a-mass-failover.md)
- [A scheduler on an old disk overlooked a resume, and its client was sent other tokens](bugs/bug-new-an-old-disk-hid-a-resume.md)
- [A scheduler on an old disk turned a final `completed` into `running`](bugs/bug-new-an-old-disk-took-back-a-final-answer.md)
- [After a restore of the store, a quiet scheduler said `unknown` of a final completion](bugs/bug-new-pages-outlived-a-restore.md)
- [After a vouch for a stale disk, an honest disk was taken for another history](bugs/bug-new-an-honest-disk-could-not-be-vouched-for.md)
- [A damaged disk that was behind filled up as it copied beside an empty one](bugs/bug-new-a-small-disk-fills-beside-an-empty-one.md)
- [A short pause of an adapter's only engine failed its requests](bugs/bug-new-a-pause-failed-an-adapters-requests.md)
- [One passing failure of its only engine ended a late request](bugs/bug-new-one-engine-failure-ended-a-late-request.md)
- [A garbage collection during one scrape got the next refused](bugs/bug-new-a-pause-got-the-next-scrape-refused.md)
- [A scheduler's first request paid for reading the tokenizer](bugs/bug-new-the-first-request-read-the-tokenizer.md)
- [The shipped client began a deadline only after it had parsed the body](bugs/bug-new-the-clients-deadline-began-late.md)
- [A full engine was taken for hung, and its finished replies were held](bugs/bug-new-a-full-engine-was-taken-for-hung.md) (**given up in part**)
- [Loading an adapter failed a base reply that was right](bugs/bug-new-a-load-failed-a-reply-that-had-met-an-adapter.md)
- [An adapter's stream stands still while its engine has no free slot](bugs/bug-new-an-adapters-stream-waits-for-a-free-slot.md)
- [A load of somebody else's adapter threw away unstreamed replies](bugs/bug-new-an-unrelated-load-threw-away-replies.md)
- [With no generation prompt, a reply's role was not vLLM's](bugs/bug-new-a-replys-role-was-not-vllms.md)
- [A test on vLLM failed on a slower machine, since a request waits for only a minute](bugs/bug-new-a-test-needed-a-quick-engine.md)
- [A pod kept a prefill's memory after all requests had ended](bugs/bug-new-a-prefill-was-never-released.md)
- [A long prefill was given up while a resume waited for it](bugs/bug-new-a-long-prefill-was-given-up.md)
- [An accepted request had no token by a deadline of minutes](bugs/bug-new-a-request-got-no-token-in-minutes.md)
- [Deferred work waited on an idle fleet, since it asked only one pod](bugs/bug-new-deferred-work-asked-one-pod.md)
- [Tests could take each other's ports](bugs/bug-new-tests-took-each-others-ports.md)
- [A test's flood was held up by its own socket](bugs/bug-new-a-tests-flood-was-held-up.md)
- [Tests took a rightful second ask to render for a fault](bugs/bug-new-a-test-counted-second-asks.md)
- [A node could go on dialling a dead store node](bugs/bug-new-a-dead-store-was-dialled-too-long.md)
- [On Python 3.11.2, a node that could not run gave a traceback](bugs/bug-new-a-traceback-on-python-3-11-2.md)
- [A reply was `completed` though its ending was never sent](bugs/bug-new-completed-without-an-ending.md) (**given up for what is left**)
- [A node that lent its vote stalled on a backup with no seal, or deleted it](bugs/bug-new-a-lender-kept-unsealed-data.md)
- [A resume from the last event lost its count of reasoning tokens](bugs/bug-new-a-resume-lost-its-reasoning-tokens.md)
- [A backup that was copied over a store disk made look-ups fail](bugs/bug-new-a-backup-copied-over-a-disk.md)
- [A scheduler that was added to `up` kept a key that the fleet file had dropped](bugs/bug-new-an-added-node-kept-a-dropped-key.md)
- [A final answer had the old transport of a stream that was made again on the same pod](bugs/bug-new-a-move-to-the-same-pod-was-hidden.md)
- [A resume that hung up hid the plan of the one that completed](bugs/bug-new-a-hang-up-hid-the-plan-that-completed.md)
- [A scheduler kept a thread and a quota for tenants that had gone](bugs/bug-new-departed-tenants-kept-threads.md)
- [Tokens that were given back stayed spent at other schedulers](bugs/bug-new-tokens-given-back-stayed-spent.md)
- [A scheduler that had seen a wrong tokenizer file refused its model until a restart](bugs/bug-new-a-models-files-were-never-read-again.md)
- [`publish` let an adapter's name move to another base model](bugs/bug-new-an-adapters-name-could-change-its-base.md)
- [A test's overload could end before anything had to be shed](bugs/bug-new-a-test-shed-nothing.md)
- [An added scheduler that stopped for a later fleet file did not sign off](bugs/bug-new-an-added-scheduler-did-not-sign-off.md)
- [A test took a `503` for a wrong outcome as the store returned](bugs/bug-new-a-look-up-as-the-store-returned.md)
- [A store node was admitted with a copy of a damaged leader's log](bugs/bug-new-a-copy-of-a-damaged-leader.md)

### Found at 4dbbd817, or while fixing those

- [A cancelled call to a far store node logged an exception](bugs/bug-a-cancelled-store-call-logs-an-exception.md)
- [A checked resume times out while the store or a trio is away](bugs/bug-a-checked-resume-needs-every-trio.md) (**given up**)
- [A cell whose only decode pod crawls hides the rest of its region](bugs/bug-a-crawling-cell-hides-its-neighbours.md)
- [The error for a deadline can come late](bugs/bug-a-deadlines-error-comes-late.md) (**given up**)
- [A client that falsely says its event is its latest can be sent other tokens](bugs/bug-a-false-latest-resume-gets-other-tokens.md) (**given up**)
- [A flood of long replies keeps the streams that it has begun](bugs/bug-a-flood-keeps-its-streams.md) (**given up, and open for recoveries**)
- [A retry count that a gateway passed on made our client resume its previous call](bugs/bug-a-forwarded-retry-count-resumes-the-last-call.md)
- [A fact that came after its time was dropped was not billed](bugs/bug-a-late-fact-expires.md) (**given up between close neighbours**)
- [A late resume ends the live stream](bugs/bug-a-late-resume-ends-the-live-stream.md)
- [A long listing of pods always timed out](bugs/bug-a-long-listing-of-pods-times-out.md)
- [The end of a billed reply cannot be fetched across a partition](bugs/bug-a-lost-ending-cannot-cross-a-partition.md) (**given up**)
- [A lost receipt had a call billed twice](bugs/bug-a-lost-receipt-bills-a-call-twice.md) (**given up for which of two completed tries is billed**)
- [A metric of requests fell short of the clients' count](bugs/bug-a-metric-falls-short.md) (**no bug**)
- [A record seemed to name a decode pod that was down](bugs/bug-a-named-pod-was-down.md) (**no bug**)
- [A reply on a path with long gaps was resumed for ever](bugs/bug-a-path-with-gaps-is-resumed-for-ever.md)
- [A record was in doubt though no fact was lost](bugs/bug-a-record-is-in-doubt-with-no-fact-lost.md) (**not a bug**)
- [Metrics count a reply twice if it is fetched again after a restart](bugs/bug-a-refetched-reply-is-counted-twice.md) (**given up**)
- [A page that was reloaded before its verdicts were appended was decided twice](bugs/bug-a-reloaded-page-is-decided-twice.md)
- [A verdict can be wrong if a trio that was only cut off is retired](bugs/bug-a-retired-trio-was-only-cut-off.md) (**given up for what is left**)
- [A running request was called waived](bugs/bug-a-running-request-says-waived.md)
- [A store that restored itself overlooked backups that an earlier release had made](bugs/bug-a-self-restore-overlooks-earlier-backups.md)
- [A look-up got `503` though the store was sound](bugs/bug-a-slow-store-gives-503.md) (**given up for a store that answers no read in time**)
- [A small region had no recorders, and a small fleet has only one](bugs/bug-a-small-region-had-no-recorders.md) (**given up for what is left**)
- [Beside a flood, a light tenant was refused for want of CPU time](bugs/bug-a-stall-gets-a-light-tenant-refused.md)
- [A scheduler's start ended a request that it was still serving](bugs/bug-a-start-mark-ends-its-own-legs.md)
- [A stream with several prompts broke with its scheduler (A31)](bugs/bug-a-stream-with-several-prompts-breaks.md) (**given up**)
- [A request whose client was told of a timeout was on record as `cancelled` or `unknown`](bugs/bug-a-timeout-is-on-record-as-cancelled.md) (**given up for a resume that comes after the verdict**)
- [A13: The store went on from two disks that were rolled back together](bugs/bug-a13-two-rolled-back-disks-and-a-third.md)
- [A18: No metric showed a failed upload](bugs/bug-a18-no-metric-shows-a-failed-upload.md)
- [A21: One secret authenticates everything](bugs/bug-a21-one-secret-for-everything.md) (**no bug**)
- [A23: Some of the store's traffic is not paced](bugs/bug-a23-unpaced-store-traffic.md)
- [A24: More rented pods than `max_pods` exceeded a link's share](bugs/bug-a24-more-pods-than-quotas.md)
- [A39: A release that cannot adopt the nodes stops the machine](bugs/bug-a39-the-trial-adopts-no-node.md)
- [A44: A tenant could get more than its limits](bugs/bug-a44-a-burst-takes-several-buckets.md) (**given up for a burst**)
- [A45: A stream can outlast its scheduler's drain](bugs/bug-a45-a-stream-outlasts-a-drain.md) (**given up**)
- [A5: A store node could pass the chart's memory limit](bugs/bug-a5-a-slow-disk-fills-a-store-nodes-memory.md)
- [A6: A flood of bad input was said to restart a store node](bugs/bug-a6-bad-input-starves-the-store.md)
- [Abandoned calls escaped the limit on tokens](bugs/bug-abandoned-calls-escape-the-token-limit.md)
- [A tool call that its engine aborted passed as whole](bugs/bug-aborted-tool-call-passes-as-whole.md)
- [A20: A new tenant inherited a dropped one's bill, records and cache](bugs/bug-added-tenant-inherits-a-dropped-one.md)
- [Admitted faults of real engines that are no bugs](bugs/bug-admitted-engine-behaviour.md) (**no bug**)
- [A restarted settler could export no lag](bugs/bug-aged-cluster-never-pages-for-silent-recorders.md)
- [New weights of an alias moved conversations needlessly](bugs/bug-alias-moves-conversations-needlessly.md)
- [A seeded, greedy or passed-through reply can fail after its client was away](bugs/bug-an-absent-client-gets-a-mismatch.md) (**given up**)
- [An append that got no answer let a final answer stop being final](bugs/bug-an-unanswered-append-reopens-a-final-answer.md)
- [Our client and the front copied an unfinished event for each read](bugs/bug-an-unfinished-event-was-copied-for-each-read.md)
- [A completion's ending was sent though its record was only in memory](bugs/bug-an-unsaved-completion-was-sent.md)
- [Anthropic's SDK lost the token ids of a stop sequence](bugs/bug-anthropic-sdk-skips-token-ids.md)
- [The archive believed one witness, in three places](bugs/bug-archive-believed-one-witness.md)
- [Asking for a hit first computed a prompt's last block twice](bugs/bug-asking-for-a-hit-computes-a-block-twice.md)
- [A backup after a rollback of every disk lacked the new writes](bugs/bug-backup-after-rollback-lacks-writes.md)
- [A backup hung on one node's stalled disk](bugs/bug-backup-hangs-on-one-stalled-disk.md)
- [A backup lacked what one archive had dropped](bugs/bug-backup-omits-what-one-archive-dropped.md)
- [A backup trusted the damaged files at its place](bugs/bug-backup-trusts-its-damaged-files.md)
- [Backups stopped after about 47 days](bugs/bug-backups-stop-after-some-weeks.md)
- [A streamed call with several prompts hung after a loss of packets](bugs/bug-batch-hangs-after-a-network-blip.md)
- [Our client had a call with several prompts billed twice](bugs/bug-batch-is-billed-twice-by-our-client.md)
- [Bodies that vLLM reads were called bad JSON](bugs/bug-body-with-a-byte-order-mark-is-refused.md)
- [On real engines, one tenant's burst stopped a scheduler's event loop](bugs/bug-burst-of-bodies-stops-the-event-loop.md)
- [A busy machine refused part of a load that it had held](bugs/bug-busy-machine-refuses-its-load.md) (**no bug**)
- [`cache_domain=null` named a shared cache](bugs/bug-cache-domain-of-no-value-is-shared.md)
- [The chart could not start data-parallel engines](bugs/bug-chart-cannot-start-data-parallel-engines.md)
- [The chart failed obscurely on about 2,500 tenants](bugs/bug-chart-fails-on-many-tenants.md)
- [A checked resume times out after two recorders of a trio restart on bad disks](bugs/bug-checked-resume-times-out-after-two-bad-disks.md) (**given up**)
- [A chmod of the weights stopped a pod](bugs/bug-chmod-of-the-weights-stops-serving.md)
- [Several choices shared one window](bugs/bug-choices-share-one-window.md)
- [Our client cut a long call with several prompts at 600 s](bugs/bug-client-cuts-a-long-batch-at-600-s.md)
- [Our client dropped a stream with several prompts at a short pause](bugs/bug-client-drops-a-batch-at-a-short-pause.md)
- [Our client's own tries got a stream with `X-May-Defer` refused](bugs/bug-client-ignores-the-callers-may-defer.md)
- [`client_metadata` was refused](bugs/bug-client-metadata-is-refused.md)
- [Our client replaced its caller's call key](bugs/bug-client-replaces-the-callers-call-key.md)
- [The client waited at a frozen scheduler for a call with no heartbeats](bugs/bug-client-waits-at-a-frozen-scheduler.md)
- [A recorder that closed saves no resume until it reaches the store](bugs/bug-closed-scheduler-saves-no-resume.md) (**open for a pod**)
- [A19: A scheduler that nobody reaches takes a revoked key](bugs/bug-commands-overlook-a-silent-scheduler.md) (**given up for that scheduler itself**)
- [`usage` and `explain` tried only one region](bugs/bug-commands-try-only-one-region.md)
- [A controller's connections grow with the number of schedulers](bugs/bug-controller-hears-every-scheduler.md) (**no bug**)
- [A crash while a restored store was founded stopped it](bugs/bug-crash-while-founding-stops-store.md)
- [An unstreamed call with several prompts failed at a crash](bugs/bug-crashes-far-apart-fail-several-prompts.md)
- [A stream looked dead while a custom tool's input was made](bugs/bug-custom-tool-input-is-not-streamed.md)
- [A backup that was cut short restored short bills](bugs/bug-cut-backup-restores-short-bills.md)
- [A cut between schedulers hid a cell's pods](bugs/bug-cut-between-schedulers-hides-a-cell.md)
- [Two agents promised more KV cache than their engine had](bugs/bug-cut-off-agent-loses-its-claim.md)
- [A cut-off region refuses the models that it does not run](bugs/bug-cut-off-region-lacks-a-model.md) (**no bug**)
- [A19: `revoke` overlooked a scheduler that was cut off](bugs/bug-cut-off-scheduler-is-not-named.md)
- [A tool call that the limit cut passed as complete](bugs/bug-cut-tool-call-passes-as-complete.md)
- [A node deleted the bucket's good copy of a file that it had found damaged](bugs/bug-damaged-file-is-deleted-from-the-bucket.md)
- [A flipped bit in an archive's index hid final answers](bugs/bug-damaged-index-hides-final-answers.md)
- [A bad byte in a recorder's last frame passed for a torn write](bugs/bug-damaged-last-frame-passes-for-torn.md)
- [A lone store with a damaged table reported no usage](bugs/bug-damaged-lone-store-reports-no-usage.md)
- [A data-parallel engine passed with old weights](bugs/bug-data-parallel-engine-passes-with-old-weights.md)
- [A dead machine blocked every upgrade of the engines](bugs/bug-dead-machine-blocks-every-engine-upgrade.md)
- [A dead machine's engine was never replaced](bugs/bug-dead-machines-engine-is-never-replaced.md)
- [A dead recorder never left its peers' lists](bugs/bug-dead-recorder-stays-listed.md)
- [A frozen store node raised no alert under `up`](bugs/bug-dead-store-node-raises-no-alert.md)
- [A power cut could forgive tenants' debts of tokens](bugs/bug-debts-were-not-synced.md)
- [The default deadline allowed for one choice](bugs/bug-default-deadline-forgets-choices.md)
- [A deferred request was never billed](bugs/bug-deferred-request-is-never-billed.md)
- [Deleting a table's `.damaged` file emptied later backups](bugs/bug-deleted-damaged-file-empties-backups.md)
- [The chart and the manifests sent prompts and keys in the clear](bugs/bug-deployments-send-prompts-in-the-clear.md)
- [Disabled thinking got the greatest effort](bugs/bug-disabled-thinking-gets-most-effort.md)
- [Discovery left data-parallel ranks idle](bugs/bug-discovery-leaves-ranks-idle.md)
- [The error for a bare name with a point named nothing](bugs/bug-dotted-model-name-error-names-nothing.md)
- [`drain --within 0` hid the streams that it cut](bugs/bug-drain-at-once-hides-lost-streams.md)
- [`drain` called a running pod stopped](bugs/bug-drain-calls-a-running-pod-stopped.md)
- [A drain cut an upload](bugs/bug-drain-cuts-an-upload.md)
- [An idle pod's drain took all of its time](bugs/bug-drain-of-idle-pod-waits-out-its-time.md)
- [A recorder that left in good order was still waited for](bugs/bug-drained-pod-leaves-its-trio-short.md)
- [Unfinished TLS handshakes kept their memory after they had made way](bugs/bug-dropped-handshakes-keep-their-memory.md)
- [Migrated answers that were dropped became unknown](bugs/bug-dropped-migrated-answers-become-unknown.md)
- [After a stall, a stream that was left before its first token could not be resumed](bugs/bug-early-hang-up-after-a-stall-dooms-a-resume.md)
- [A resume from before the first token reported no cache hit](bugs/bug-early-resume-reports-a-null-hit.md)
- [A client was told one cache hit, and billed another](bugs/bug-a-told-hit-is-not-the-one-billed.md)
- [A truncated prompt of ids was echoed in part](bugs/bug-echo-differs-from-the-engines.md)
- [With `pod_doors`, every edit waited for pods that never ran](bugs/bug-edits-wait-for-pod-doors-that-never-ran.md)
- [An emptied bucket was never filled again (R11)](bugs/bug-emptied-bucket-is-never-filled-again.md)
- [An engine with another chat template served](bugs/bug-engine-with-another-template-serves.md)
- [Engines with different parsers served one model](bugs/bug-engine-with-other-parsers-serves.md) (**partly fixed**)
- [Envoy never passed on a resume that took over 0.4 s to send](bugs/bug-envoy-never-passes-a-long-resume.md)
- [Behind Envoy, a scheduler's death failed our client's calls with short deadlines](bugs/bug-envoys-503-fails-our-clients-call.md)
- [Many equal tenants got a light one refused](bugs/bug-equal-tenants-get-a-light-one-refused.md)
- [Tokens that came just as a connection closed were billed](bugs/bug-tokens-billed-into-a-closing-connection.md)
- [On a starved scheduler, a stream can get every token and miss its ending](bugs/bug-every-token-but-no-ending.md) (**open**)
- [An old disk made an expired request `unknown` for good](bugs/bug-expired-request-is-reopened.md)
- [A failed call with several prompts named none of its requests](bugs/bug-failed-batch-is-billed-under-hidden-ids.md)
- [A failed response had no `response.failed`](bugs/bug-failed-response-never-says-failed.md)
- [Pacing made far nodes and commands run out of time](bugs/bug-far-nodes-that-start-together-all-exit.md)
- [Nodes that start on a large fleet file stop the store's writes](bugs/bug-far-readers-starve-the-stores-writes.md)
- [A fault while trios changed held up verdicts until the old trio was retired](bugs/bug-fault-while-trios-change-stops-verdicts.md) (**given up for a lost disk together with a removed node that did not close**)
- [Running one scheduler fewer blocked verdicts](bugs/bug-fewer-schedulers-block-verdicts.md)
- [The fleet file merged its tenant with one that `add` had made](bugs/bug-file-merges-its-tenant-with-an-added-one.md)
- [A final answer stopped being final](bugs/bug-final-answer-stops-being-final.md)
- [A prompt that had finished failed its call ten minutes later](bugs/bug-finished-prompt-fails-its-batch.md)
- [The first chat's tools lifted the model's limit on a reply](bugs/bug-first-chats-tools-lift-the-reply-limit.md)
- [A new cluster's first edit was told that the store had no majority](bugs/bug-first-edit-denies-the-majority.md)
- [`--first-wins` restored the older of a place's two stores](bugs/bug-first-wins-restores-the-older-store.md)
- [A fine-tuned model's own tokens were missing from its replies](bugs/bug-fleets-tokenizer-is-not-compared.md)
- [New requests were taken for expired](bugs/bug-fresh-facts-are-taken-for-expired.md)
- [The front broke a stream that it could not resume](bugs/bug-front-breaks-a-stream-at-a-pause.md)
- [The front did not resume a list of one prompt](bugs/bug-front-does-not-resume-a-list-of-one-prompt.md)
- [The front's own `response.failed` had no id](bugs/bug-front-fails-a-response-with-no-id.md)
- [The front failed calls that it could repeat](bugs/bug-front-fails-calls-that-it-could-repeat.md)
- [The front gave up on a slow upload](bugs/bug-front-gives-up-on-a-slow-upload.md)
- [The front gave up every connection that took over 1.2 s](bugs/bug-front-gives-up-slow-handshakes.md)
- [The front had a call with several prompts billed twice](bugs/bug-front-has-a-batch-billed-twice.md)
- [The front was silent while it looked for a scheduler](bugs/bug-front-is-silent-while-it-looks-for-a-scheduler.md)
- [The front ended streams late while it connected to a silent machine](bugs/bug-front-overruns-deadlines-while-it-connects.md)
- [Frozen schedulers elsewhere broke sound streams](bugs/bug-frozen-cell-breaks-sound-streams.md)
- [A full archive never uploaded after a restart](bugs/bug-full-archive-never-uploads-after-a-restart.md)
- [On a full uplink, the front failed calls that completed without it](bugs/bug-full-uplink-fails-calls-at-the-front.md)
- [On part of a core, a tenant's share of the CPU was no limit](bugs/bug-half-a-core-was-no-limit.md)
- [A trio that was half retired blocked verdicts](bugs/bug-half-retired-trio-blocks-verdicts.md)
- [Hang-ups from before a restore waited six hours](bugs/bug-hang-ups-before-a-restore-wait-unseen.md)
- [Alerts paged for what the fleet does not have](bugs/bug-healthy-fleet-pages-for-a-controller.md)
- [A reply with hidden reasoning was billed for no tokens](bugs/bug-hidden-reasoning-is-billed-as-nothing.md)
- [A reply with hidden reasoning was not streamed](bugs/bug-hidden-reasoning-is-not-streamed.md)
- [A Responses stream repeated its request for each hidden token](bugs/bug-hidden-reasoning-repeats-the-request.md)
- [An offer of HTTP/2 dropped the query](bugs/bug-http2-offer-drops-the-query.md)
- [An idle fleet refused a large call however often it was sent](bugs/bug-idle-fleet-refuses-a-batch-for-ever.md)
- [A JSON fleet file lost the first of two equal keys](bugs/bug-json-fleet-repeated-key-is-dropped.md)
- [K16: A revoked key worked for a moment during a hand-over](bugs/bug-k16-revoked-key-during-a-hand-over.md)
- [Calls with a key were final later than promised](bugs/bug-keyed-calls-are-final-late.md) (**given up for the first**)
- [Nobody saw to an interim scheduler's records](bugs/bug-killed-interim-leaves-requests-unbilled.md)
- [Idle pods often refused a call of 128 prompts](bugs/bug-large-call-is-often-refused-by-idle-servers.md)
- [One tenant's large prompts held up others in the late queue](bugs/bug-large-prompts-block-the-late-queue.md)
- [A resume that was read after its deadline left no record](bugs/bug-late-read-resume-leaves-a-timeout-as-a-hang-up.md)
- [Messages could lose a later system message](bugs/bug-later-system-message-is-placed-otherwise.md)
- [The later of two completed tries was the one that was billed](bugs/bug-later-try-is-billed-and-first-is-waived.md) (**given up for a region that is cut off for over**)
- [A scheduler that restarted alone stopped the marks' time](bugs/bug-lone-restarted-scheduler-stops-the-marks.md)
- [A lone store forgot a log whose configuration had a bad byte](bugs/bug-lone-store-with-a-bad-config-byte-forgets-a-log.md)
- [A lone store whose log had lost its end stopped billing](bugs/bug-lone-store-with-a-short-log-stops-billing.md)
- [A long context could not fail over a narrow link](bugs/bug-long-context-cannot-fail-over-a-narrow-link.md)
- [A conversation over the window could not be counted](bugs/bug-long-conversation-cannot-be-counted.md)
- [A long overload gave few good replies](bugs/bug-long-overload-leaves-no-bad-state.md) (**no bug**)
- [A long prompt killed CPU engines that had no prefix cache](bugs/bug-long-prompt-kills-engines-without-a-cache.md)
- [A long recovery waited for a link behind new requests](bugs/bug-long-recovery-waits-behind-new-offers.md)
- [A long reply could not fail over a narrow link](bugs/bug-long-reply-cannot-fail-over-a-narrow-link.md)
- [Look-ups expired while two archives had the records](bugs/bug-lookups-expire-while-two-archives-have-them.md)
- [Loosely typed values were refused](bugs/bug-loosely-typed-values-are-refused.md)
- [A restore that lacked a day's key hid that day's totals](bugs/bug-lost-day-hides-its-totals.md)
- [A machine could not rejoin once the first model's tokenizer was gone](bugs/bug-machine-cannot-rejoin-with-another-tokenizer.md)
- [A machine could not return after a rollout](bugs/bug-machine-cannot-return-after-a-rollout.md) (**partly fixed**)
- [Messages dropped `is_error`, `input_examples` and `allowed_callers`](bugs/bug-messages-ignores-is-error.md)
- [Messages judged a chat template by the scheduler's copy](bugs/bug-messages-judges-the-schedulers-template.md)
- [The metrics counted each connection of a request as an unfinished request](bugs/bug-metrics-count-each-resume-as-a-failed-request.md)
- [A missing file of a table emptied later backups](bugs/bug-missing-table-file-empties-backups.md)
- [Mistral's settings escaped the digests](bugs/bug-mistral-settings-escape-the-digests.md)
- [A limit on a model lapsed in its rollout](bugs/bug-model-limit-lapses-in-a-rollout.md)
- [A name or a hash could end with a line break](bugs/bug-name-with-a-newline-cannot-be-removed.md)
- [New: A node could read half of a new pair of certificate files](bugs/bug-new-certificates-read-in-two-halves.md)
- [A new folder in the chart ended a model's only engine](bugs/bug-new-folder-in-the-chart-stops-serving.md)
- [A new volume in the chart ended a model's only engine](bugs/bug-new-volume-in-the-chart-stops-serving.md)
- [Our nginx file served `/metrics` and `/admin` to the public](bugs/bug-nginx-serves-metrics-and-admin.md)
- [Behind nginx or the front, flex work was not deferred](bugs/bug-nginx-stops-flex-work-from-waiting.md)
- [R6: A node on an IPv6 address crashed](bugs/bug-node-on-ipv6-crashes.md)
- [Null counts broke typed clients of Responses](bugs/bug-null-cached-tokens-break-responses.md)
- [An old gap in the log waived new requests at an upgrade](bugs/bug-old-gap-waives-bills-at-an-upgrade.md)
- [One bad file stopped every backup of a lone store](bugs/bug-one-bad-file-stops-backups-of-a-lone-store.md)
- [One call key bought many samples](bugs/bug-one-call-key-buys-free-samples.md) (**given up**)
- [One crash of a data-parallel server failed a stream](bugs/bug-one-crash-of-two-ranks-fails-a-stream.md)
- [One hang-up stopped the archive from dropping anything](bugs/bug-one-hang-up-stops-the-archive-dropping.md)
- [One large file stopped uploads for good (R10)](bugs/bug-one-large-file-stops-uploads-for-good.md)
- [One server under two addresses got two pods](bugs/bug-one-server-gets-two-pods.md)
- [One setting crashed every scheduler at every start](bugs/bug-one-setting-kills-every-scheduler.md)
- [`s3:/bucket` was taken for a directory](bugs/bug-one-slash-makes-a-bucket-a-directory.md)
- [One tenant filled the queue of a model with no pod](bugs/bug-one-tenant-fills-a-cold-models-queue.md)
- [One tenant's grammars could take an engine's whole compiler](bugs/bug-one-tenants-grammars-take-the-compiler.md)
- [One scheduler's unanswered name kept the front from the others](bugs/bug-one-unanswered-name-stops-the-front.md)
- [One unanswered upload stopped all others for an hour](bugs/bug-one-unanswered-upload-stops-all-for-an-hour.md)
- [An open stream got no pod for its model](bugs/bug-open-stream-gets-no-pod-for-its-model.md)
- [The operator was told that a request did not exist](bugs/bug-operator-is-told-a-request-does-not-exist.md)
- [The refusal of a server's tool did not name it](bugs/bug-optional-web-search-refuses-every-turn.md)
- [Edits that overlapped were told that the store had no majority (R18)](bugs/bug-overlapping-edits-deny-the-majority.md)
- [An adapter was served after its files were overwritten](bugs/bug-overwritten-adapter-is-served.md)
- [A path with a last slash got 404](bugs/bug-path-with-a-last-slash-is-refused.md)
- [A pause failed a stream that had tools and hidden reasoning](bugs/bug-pause-fails-a-stream-with-hidden-reasoning.md)
- [A paused or lost aggregator refilled token buckets](bugs/bug-paused-scheduler-refills-token-limits.md)
- [A settler that woke counted verdicts twice in its metrics](bugs/bug-paused-settler-counts-verdicts-twice.md)
- [A sampled passthrough on a CPU engine dies with one of its two agents](bugs/bug-plain-chat-dies-with-one-of-two-agents.md) (**given up**)
- [A plain chat kills the CPU engines of a model with Mamba layers](bugs/bug-plain-chat-kills-hybrid-engines.md)
- [A chat with no tools skipped the engine's tool parser](bugs/bug-plain-chat-skips-the-tool-parser.md)
- [Pods took keys that a command had revoked](bugs/bug-pod-doors-take-revoked-keys.md)
- [Streams timed out after a preemption on crowded cores](bugs/bug-preempted-streams-time-out-on-crowded-cores.md)
- [A rise in spot prices retired a model's last pod](bugs/bug-price-change-retires-a-models-last-pod.md)
- [A prompt that no pod read was billed](bugs/bug-prompt-that-no-pod-read-is-billed.md)
- [A prompt that none of its model's pods could hold got 429 for ever](bugs/bug-prompt-too-large-for-its-models-pods.md)
- [A publication by another release's command was dropped at the next `up`](bugs/bug-publication-by-the-other-release-is-dropped.md)
- [`publish` forgot the options of `up`](bugs/bug-publish-turns-shedding-back-on.md)
- [Pods ignored a published limit on their memory](bugs/bug-published-memory-limit-is-ignored.md)
- [Quick replies missed their deadlines from 17 streams on](bugs/bug-quick-replies-miss-deadlines-from-17-streams.md)
- [Rebuilding an old archive's index would take hours](bugs/bug-rebuilding-the-index-takes-hours.md)
- [A recorder that restarted beside a dead scheduler never marked again](bugs/bug-recorder-beside-a-dead-scheduler-never-marks.md)
- [One machine or one drain could take two recorders](bugs/bug-recorders-share-a-fate.md)
- [A recount after a restore billed expired facts again](bugs/bug-recount-after-restore-bills-expired-facts.md)
- [A recovery never tried another cell's decode pool](bugs/bug-recovery-overlooks-another-cells-decode-pool.md)
- [The metrics counted a prompt at its grant, before its call was accepted](bugs/bug-refused-prompts-are-counted-as-accepted.md)
- [A refused restore erased the finished one](bugs/bug-refused-restore-erases-the-finished-one.md)
- [A bucket that refused uploads kept the archive from dropping anything (R2)](bugs/bug-refusing-bucket-fills-the-disk.md)
- [A region without pods hid a reply that could not fit](bugs/bug-region-without-pods-hides-a-reply-that-cannot-fit.md)
- [Going back to an earlier trio made outcomes unknown](bugs/bug-regrouping-back-makes-outcomes-unknown.md)
- [A rejected request was quoted in a pod's log](bugs/bug-rejected-request-is-quoted-in-the-log.md)
- [The chart did not give a removed model its hour](bugs/bug-removed-model-is-not-given-its-hour.md)
- [Removing a drained region made `publish` exit with 1](bugs/bug-removing-a-region-fails-its-publish.md)
- [Removing a region in good order makes other regions' hang-ups `unknown`](bugs/bug-removing-a-region-makes-outcomes-unknown.md)
- [A repeated backup crawled after four weeks](bugs/bug-repeated-backup-crawls-after-weeks.md)
- [A repeated call was billed twice in a partition](bugs/bug-repeated-call-billed-twice-in-partition.md)
- [Replacing the store's disks in turn destroyed the archive](bugs/bug-replacing-disks-in-turn-loses-archive.md)
- [Many replays at once overflowed a link's queue](bugs/bug-replays-overflow-a-link.md)
- [A reply that is too long for its deadline is accepted](bugs/bug-reply-too-long-for-its-deadline-is-accepted.md) (**given up**)
- [A call that its engine rejected was billed](bugs/bug-request-that-got-400-is-billed.md)
- [Requests after a restore onto a small disk were not billed](bugs/bug-requests-after-restore-are-not-billed.md)
- [A second `migrate` billed old requests again](bugs/bug-rerun-of-migrate-bills-twice.md)
- [Responses answered a part that had no text](bugs/bug-responses-answers-a-part-with-no-text.md)
- [Responses dropped a message's `tool_calls`](bugs/bug-responses-drops-a-messages-tool-calls.md)
- [Responses dropped a tool's fields, and one of two tools of one name](bugs/bug-responses-ignores-allowed-callers.md)
- [A restart beside a dead recorder blocked verdicts, unseen](bugs/bug-restart-beside-a-dead-recorder-blocks-verdicts.md)
- [An engine's restart hid behind its folder of metrics](bugs/bug-restart-hides-behind-a-metrics-folder.md)
- [A restore can give a new tenant an old one's id](bugs/bug-restore-gives-a-new-tenant-the-old-ones-id.md)
- [A restore hid the keys that a disk had lost](bugs/bug-restore-hides-keys-that-a-disk-lost.md)
- [A restore from before a change of trios stopped verdicts](bugs/bug-restore-reopens-a-former-trio.md)
- [A restore skipped an archive behind a link](bugs/bug-restore-skips-a-linked-archive.md)
- [`up` did not migrate old disks that were restored](bugs/bug-restored-old-disks-are-not-migrated.md)
- [A resume without its call key had the call billed twice](bugs/bug-resume-forgets-its-call-key.md)
- [The resume of a removed model's stream never ended](bugs/bug-resume-of-a-removed-model-never-ends.md)
- [A resume kept returning to a cut-off region that lacked its model](bugs/bug-resume-returns-to-a-region-without-its-model.md) (**given up for a client with only a balancer's URL**)
- [A resume waited behind requests that had not been accepted](bugs/bug-resume-starves-behind-requests-for-a-cold-model.md)
- [A resume stays on a crawling prefill pod until its deadline](bugs/bug-resume-stays-on-a-crawling-prefill-pod.md)
- [A request whose resume had failed stayed unknown](bugs/bug-resumed-and-failed-request-stays-unknown.md)
- [A reply that was resumed before its first token lost its cache hit](bugs/bug-resumed-reply-loses-its-cache-hit.md)
- [A removed model's files were needed for ever](bugs/bug-retired-models-files-block-roll.md)
- [Retiring a trio did not settle the requests that waited for it](bugs/bug-retiring-a-trio-settles-nothing.md)
- [An archive that returned had requests billed twice](bugs/bug-returning-archive-bills-twice.md)
- [A region that returned made outcomes unknown](bugs/bug-returning-region-makes-outcomes-unknown.md)
- [An upgrade with `--reuse-values` failed on the new `tls` setting](bugs/bug-reused-values-lack-tls.md)
- [`revoke --all` left a key working](bugs/bug-revoke-all-leaves-a-key.md)
- [`revoke` denied that a working key existed](bugs/bug-revoke-denies-that-a-live-key-exists.md)
- [`revoke` could find no scheduler while no store node answered](bugs/bug-revoke-fails-while-no-store-node-serves.md) (**partly fixed**)
- [`roll` restarted a store node beside a hung one](bugs/bug-roll-stops-the-store.md)
- [A rollback can bill a repeated call twice](bugs/bug-rollback-forgets-a-calls-first-try.md)
- [A rollback forgets carried requests](bugs/bug-rollback-forgets-carried-requests.md)
- [Rolling back part of a small region holds up verdicts](bugs/bug-rollback-in-a-small-region-stops-verdicts.md)
- [A rollback to the first revision did not publish first](bugs/bug-rollback-to-the-install-has-no-hook.md)
- [A store that was rolled back spoiled its bucket](bugs/bug-rolled-back-disk-spoils-its-bucket.md)
- [A model that was rolled back left a pod closed](bugs/bug-rolled-back-model-leaves-a-pod-closed.md)
- [A pod that could not start kept its GPU after its model was rolled back](bugs/bug-rolled-back-models-pod-keeps-its-gpu.md)
- [A restarted scheduler could not resume a removed model's stream](bugs/bug-scheduler-restart-ends-stream-of-removed-model.md)
- [A schema that refers to itself was refused](bugs/bug-schema-that-refers-to-itself-is-refused.md)
- [The scrub never reached most files](bugs/bug-scrub-never-reaches-most-files.md)
- [Draining two schedulers in turn failed deferred calls at the front](bugs/bug-second-drain-fails-a-deferred-call.md)
- [A second upgrade overlooked a killed scheduler](bugs/bug-second-migrate-overlooks-a-killed-scheduler.md)
- [A second `roll` ended every node](bugs/bug-second-roll-kills-the-cluster.md)
- [A second stop without the store lost unsaved facts](bugs/bug-second-stop-loses-unsaved-facts.md)
- [A second `up` started pods for a model that had been replaced](bugs/bug-second-up-after-a-rollout-rejects-inputs.md)
- [A second `up` gave the cluster's key to another tenant](bugs/bug-second-up-gives-first-key-to-another-tenant.md)
- [A second upgrade was not migrated](bugs/bug-second-upgrade-is-not-migrated.md)
- [`set` gave a key that outlived its tenant](bugs/bug-set-gives-a-key-that-outlives-its-tenant.md)
- [Nobody settled when a settler and its stand-in lost the store](bugs/bug-settler-and-its-stand-in-lose-the-store.md)
- [A short pause failed our client's several prompts at the front](bugs/bug-short-pause-fails-several-prompts-at-the-front.md)
- [A resume got no token for seconds beyond its plan](bugs/bug-short-recovery-is-overtaken.md)
- [With a slow name server, the front answered `503` to every call](bugs/bug-slow-name-server-stops-the-front.md)
- [A failover to a smaller window cut a reply short](bugs/bug-smaller-window-cuts-a-reply-short.md)
- [A stalled archive reported fresh uploads](bugs/bug-stalled-archive-reports-fresh-uploads.md)
- [A leader whose disk stalled stopped billing](bugs/bug-stalled-leader-stops-usage.md)
- [`status` gave no reason for a booting pod that was refused](bugs/bug-status-hides-why-a-booting-pod-was-refused.md)
- [An orderly stop on a full or stalled disk lost facts](bugs/bug-stop-on-a-bad-disk-loses-facts.md)
- [A stop sequence hid a whole tool call](bugs/bug-stop-sequence-hides-tool-use.md)
- [A reply that a stop string ended lost its cache hit](bugs/bug-stop-string-loses-the-cache-hit.md)
- [Stopping every node at once lost the last scheduler's records](bugs/bug-stopping-every-node-loses-completions.md)
- [A store node did not stop while a far client's answer was stuck](bugs/bug-store-cannot-stop-behind-a-stalled-reader.md)
- [Killing the store crashed a scheduler](bugs/bug-store-kill-crashes-a-scheduler.md)
- [A scheduler waited for ever for a frozen one's port](bugs/bug-successor-waits-for-a-frozen-holder.md)
- [Text after a tool call was held back until the reply ended](bugs/bug-text-after-a-tool-call-is-not-streamed.md)
- [The audit of SDKs saw calls end after their deadlines](bugs/bug-the-audit-of-sdks-saw-late-endings.md) (**no bug beyond**)
- [The audits of tenants and doors fail on a crowded machine](bugs/bug-the-audits-of-tenants-and-doors-fail.md) (**open**)
- [The client could give up before a scheduler would (A37)](bugs/bug-the-client-gives-up-before-a-scheduler-would.md)
- [Behind a TCP balancer, the front stayed at a frozen scheduler](bugs/bug-the-front-waits-behind-a-balancer.md)
- [A rollout seemed to refuse requests beside sound pods, and to lose pods](bugs/bug-the-models-scenario-seems-to-lack-pods.md) (**not a bug**)
- [A limit of `90.000` was 90](bugs/bug-thousands-point-cuts-tenants-limit.md)
- [Tokens were billed to a client that had hung up during a pause](bugs/bug-tokens-after-a-hang-up-in-a-pause-are-billed.md)
- [Clients did not recognise our error for a long prompt](bugs/bug-too-long-prompt-is-not-recognised.md)
- [`tool_choice` with no tools was refused](bugs/bug-tool-choice-without-tools-is-refused.md)
- [Totals could stand still with no sign](bugs/bug-totals-stand-still-in-silence.md)
- [Our transport spoiled a gzipped stream](bugs/bug-transport-spoils-a-gzipped-stream.md)
- [`truncate_prompt_tokens: -1` cut a prompt that fitted](bugs/bug-truncation-cuts-a-prompt-that-fits.md)
- [Two agents of one CPU engine killed it](bugs/bug-two-agents-kill-a-cpu-engine.md)
- [Two lost disks of a trio leave outcomes unknown](bugs/bug-two-lost-disks-leave-outcomes-unknown.md) (**given up**)
- [In a handover, a request on both processes took its tenant past `max_streams`](bugs/bug-two-resumes-at-one-port-pass-max-streams.md)
- [Under uvloop, one unanswered name held up our client's other calls](bugs/bug-unanswered-name-stops-our-client-on-uvloop.md)
- [Tries that never complete are each billed](bugs/bug-unfinished-tries-are-each-billed.md) (**not a bug**)
- [A model with no pod raised no alert](bugs/bug-unserved-model-raises-no-alert.md)
- [An unstreamed resume started again when its pod stalled](bugs/bug-unstreamed-resume-starts-again-after-a-pod-stall.md)
- [An upgrade beside a dead store node stopped the store](bugs/bug-upgrade-beside-a-dead-store-node-stops-writes.md)
- [An upgrade refused engines that spelled a default out](bugs/bug-upgrade-refuses-engines-with-a-default-flag.md)
- [An upgrade removed the mark of a restored publication](bugs/bug-upgrade-vouches-for-restored-tenants.md)
- [An upgraded settler waived a call's only try](bugs/bug-upgraded-settler-waives-a-sole-try.md)
- [The first `up` after an upgrade dropped a publication](bugs/bug-upgraded-up-drops-published-tenants.md)
- [`lanternfall usage` did not say how far it had counted](bugs/bug-usage-command-omits-counted-through.md)
- [`usage` left a short CSV](bugs/bug-usage-csv-stops-at-a-name.md)
- [Usage stood still at full size](bugs/bug-usage-stood-still-at-full-size.md) (**open**)
- [A verdict made in a partition omitted the first plan](bugs/bug-verdict-in-a-partition-omits-the-first-plan.md)
- [Recovery is slow after every node is killed](bugs/bug-waiting-recoveries-flood-their-scheduler.md) (**open**)
- [A waiting stream had no event](bugs/bug-waiting-stream-has-no-event.md)
- [A waiver vanished after the final answer](bugs/bug-waiver-vanishes-after-final-answer.md)
- [A scheduler that had just woken answered look-ups with 503](bugs/bug-woken-scheduler-refuses-look-ups.md)
- [A scheduler that woke undid a confirmed setting](bugs/bug-woken-scheduler-undoes-a-confirmed-setting.md)

### Since 0.4.0

- [A backlog that was shipped again was billed twice](bugs/bug-a-backlog-that-was-shipped-again-was-billed-twice.md)
- [A bill moved to a reply that was never sent](bugs/bug-a-bill-moved-to-a-reply-never-sent.md)
- [A bound key's look-up waited for its frozen geography](bugs/bug-a-bound-keys-look-up-waited.md)
- [A bound key's look-ups need a scheduler inside its geos](bugs/bug-a-bound-keys-look-ups-needed-a-scheduler-inside.md)
- [A bound request got 503 while its only pod was replaced](bugs/bug-a-bound-request-was-refused-as-its-pod-was-made.md)
- [A call had several bills](bugs/bug-a-call-had-several-bills.md)
- [A clock that went back hid a scheduler's restart](bugs/bug-a-clock-that-went-back-hid-a-restart.md)
- [A crash left ten seconds of tokens unbilled](bugs/bug-a-crash-left-ten-seconds-of-tokens-unbilled.md)
- [A crowd of long offers pushed each other out](bugs/bug-a-crowd-of-long-offers-pushed-each-other-out.md)
- [A cut tool call passed as whole if its markers could not be read](bugs/bug-a-cut-call-with-unread-markers-passed-as-whole.md)
- [A request in a cut-off region was called expired](bugs/bug-a-cut-off-request-was-called-expired.md)
- [`drain` exited with 0 though a pod's streams had no room elsewhere](bugs/bug-a-drain-overlooked-streams-with-no-room.md)
- [kubectl drain took a pool's last engine](bugs/bug-a-drain-took-every-engine.md)
- [A dropped or closed trio saved requests that were in no hole](bugs/bug-a-dropped-trio-saved-in-no-hole.md)
- [One stream from abroad made its scheduler ping every scheduler of that region](bugs/bug-a-far-stream-pings-every-far-scheduler.md)
- [A fixed fleet kept an on-demand stand-in above its counts](bugs/bug-a-fixed-fleet-kept-its-stand-in.md)
- [A frozen pod passed for a short deadline](bugs/bug-a-frozen-pod-passed-for-a-short-deadline.md)
- [A frozen scheduler billed a call that had timed out](bugs/bug-a-frozen-scheduler-billed-a-call-that-timed-out.md)
- [A second settler's verdicts and copies changed bills once records had been dropped](bugs/bug-a-frozen-settlers-verdicts-were-counted-again.md)
- [A stream got no empty event while its ending was held](bugs/bug-a-held-ending-had-no-pings.md)
- [The error for a held ending came later than promised](bugs/bug-a-held-endings-error-came-late.md)
- [A hole missed the hour of its requests](bugs/bug-a-hole-missed-the-hour-of-its-requests.md)
- [A kept reply lacked the logprobs from before its failover](bugs/bug-a-kept-reply-lacked-its-first-logprobs.md)
- [A large hour could not be exported, and a smaller one paused streams](bugs/bug-a-large-hour-could-not-be-exported.md)
- [A late resume got the ending of a request that was final as cancelled](bugs/bug-a-late-resume-completed-a-cancelled-request.md)
- [A withdrawal that came after its verdict changed no bill](bugs/bug-a-late-withdrawal-changed-no-bill.md)
- [A store leader that has just been deposed can deny a write](bugs/bug-a-leader-is-trusted-for-a-second.md)
- [A plan that was left hid a resume's cache hit](bugs/bug-a-left-plan-hid-a-resumes-cache-hit.md)
- [Settling stopped for a minute when a region's only controller died](bugs/bug-a-lone-controllers-death-stopped-settling.md)
- [A sound store node that was far behind was called damaged](bugs/bug-a-long-absent-node-is-called-damaged.md)
- [A chat with images could not be counted if its text was over the window](bugs/bug-a-long-chat-with-images-could-not-be-counted.md)
- [A long hole was forgotten](bugs/bug-a-long-hole-was-forgotten.md)
- [A look-up watched for its verdict too late](bugs/bug-a-look-up-watched-for-its-verdict-too-late.md)
- [A loose `tpot_ms` made an idle fleet refuse short deadlines](bugs/bug-a-loose-tpot-refused-short-deadlines.md)
- [A lost scheduler stopped `counted_through`](bugs/bug-a-lost-scheduler-stopped-counted-through.md)
- [A missed batch waited for a holder that lacked it](bugs/bug-a-missed-batch-waited-for-a-holder-that-lacked-it.md)
- [A model that was just published answered 503 for three seconds](bugs/bug-a-new-model-could-not-be-waited-for.md)
- [A new region was retired with no hole](bugs/bug-a-new-region-was-retired-with-no-hole.md)
- [A new settler billed a try before it had loaded its rival](bugs/bug-a-new-settler-billed-a-try-before-its-rival.md)
- [A new settler stood still on a slow store](bugs/bug-a-new-settler-stood-still-on-a-slow-store.md)
- [A stream that was made during a cold start kept a store node out for ever](bugs/bug-a-new-stream-keeps-a-node-out.md)
- [A passthrough died with its pod while its client was away, even with the plugin](bugs/bug-a-passthrough-died-with-its-pod-while-its-client-was-away.md)
- [A pod under notice drained until it was too late to exit](bugs/bug-a-pod-drains-until-too-late-to-exit.md)
- [A pod that was loading a removed model counted for another](bugs/bug-a-pod-loading-a-removed-model-counted-for-another.md)
- [A pool with `max_pods = 0` kept its pod while a need relied on it](bugs/bug-a-pool-with-no-quota-kept-a-needed-pod.md)
- [A restore that counted usage again dropped its corrections](bugs/bug-a-recount-dropped-corrections.md)
- [A recount left out long requests, and read the whole log](bugs/bug-a-recount-drops-long-requests.md)
- [A recount tried every file in cold storage](bugs/bug-a-recount-tries-all-of-cold-storage.md)
- [A restore succeeded though its bucket refused the latest keys](bugs/bug-a-refused-restore-succeeds.md)
- [A regrouping without the store left a gap in the marks](bugs/bug-a-regrouping-left-a-gap.md)
- [A relayed status lengthened a stream's pause](bugs/bug-a-relayed-status-lengthened-a-pause.md)
- [The successor of a pod that was replaced waited for a `stop`, or had the old model](bugs/bug-a-replaced-pods-successor-waited-or-had-its-old-model.md)
- [A reply broke its schema, and completed as good](bugs/bug-a-reply-broke-its-schema.md)
- [A reply did not wait for the only pod with the plugin to restart](bugs/bug-a-reply-did-not-wait-for-the-plugins-pod.md)
- [A reserved pod was retired to make way for a need](bugs/bug-a-reserved-pod-made-way-for-a-need.md)
- [A reserved pool that was made smaller kept its extra machines](bugs/bug-a-reserved-pool-stayed-over-its-count.md)
- [A controller that restarted retired the only large pod](bugs/bug-a-restarted-controller-forgot-needs.md)
- [A pod that had restarted passed for one that had stopped the attempt](bugs/bug-a-restarted-pod-passed-for-one-that-had-stopped-the-attempt.md)
- [A scheduler that had just restarted refused the requests that had waited for a pod](bugs/bug-a-restarted-scheduler-refused-those-who-waited.md)
- [After a restore that lost a chunk of calls, their further tries were billed again](bugs/bug-a-restore-forgets-billed-calls.md)
- [A restore left running clients with a binding that it had lost](bugs/bug-a-restore-lowers-the-revision-of-geos.md)
- [Two kinds of restore lost bills and showed no hole](bugs/bug-a-restore-shows-no-hole.md)
- [A restore that might lack a key's revocation exited with 0](bugs/bug-a-restore-without-its-keys-succeeds.md)
- [With the store away, a resume went only to trios that its ids barred](bugs/bug-a-resume-went-only-to-barred-trios.md)
- [A blocking resume with no deadline could not wait for its turn](bugs/bug-a-resume-with-no-deadline-could-not-wait.md)
- [A resumed unstreamed call counted twice against its tenant's tokens a minute](bugs/bug-a-resumed-call-counted-twice-against-its-limit.md)
- [A resumed reply ran past its stop](bugs/bug-a-resumed-reply-ran-past-its-stop.md)
- [A resumed, unstreamed tool call lost its cache hit](bugs/bug-a-resumed-tool-call-lost-its-hit.md)
- [A retired trio's later requests were in no hole](bugs/bug-a-retired-trios-requests-were-in-no-hole.md)
- [A roll left a store node unrolled after a few brief pauses](bugs/bug-a-roll-gives-up-on-the-store.md)
- [A rollback forgot that a trio had stopped](bugs/bug-a-rollback-forgot-that-a-trio-had-stopped.md)
- [A scheduler forgot what only lost disks had](bugs/bug-a-scheduler-forgot-what-only-lost-disks-had.md)
- [A scheduler stayed on a dead trunk](bugs/bug-a-scheduler-stayed-on-a-dead-trunk.md)
- [A fleet's second model got `503` just after it was published](bugs/bug-a-second-model-could-not-be-waited-for.md)
- [Requests in a slow backlog were never billed](bugs/bug-a-slow-backlog-was-never-billed.md)
- [A store leader with a slow disk kept its lead](bugs/bug-a-slow-leader-keeps-its-lead.md)
- [A store node with a slow disk was given a partition's lead again and again](bugs/bug-a-slow-node-is-given-the-lead-again.md)
- [A slow follower kept a new disk out](bugs/bug-a-slow-peer-keeps-a-new-disk-out.md)
- [A store on a small disk stopped archiving its tables](bugs/bug-a-small-disk-stopped-archiving-its-tables.md)
- [A store node restarted itself under load, though its disk was then found sound](bugs/bug-a-sound-store-node-restarts-under-load.md)
- [A stalled attempt kept its successors from working](bugs/bug-a-stalled-attempt-kept-its-successors-from-working.md)
- [A client that was short of CPU searched itself to a standstill](bugs/bug-a-starved-client-searched-itself-to-a-standstill.md)
- [A scheduler kept a thread for each tenant](bugs/bug-a-thread-for-each-tenant.md)
- [A call that our client had given up kept its tenant's place for a minute](bugs/bug-a-timed-out-call-kept-its-place.md)
- [A timer outranked a withdrawal that was on its way](bugs/bug-a-timer-outranked-a-withdrawal.md)
- [Verdicts waited for a trio that had left](bugs/bug-a-trio-that-had-left-was-awaited.md)
- [The place that a model gave up for another's turn was rented for it again](bugs/bug-a-turn-was-rented-back-to-the-old-model.md)
- [A conversation's turn went to the rank without its cache](bugs/bug-a-turn-went-to-the-rank-without-its-cache.md)
- [In a full fleet, a bound request stayed without a pod](bugs/bug-a-useless-pod-held-the-last-place.md)
- [A whole tool call in plain JSON was reported as cut](bugs/bug-a-whole-json-call-is-called-cut.md)
- [A woken relay dropped its own tokens](bugs/bug-a-woken-relay-dropped-its-own-tokens.md)
- [`publish --allow-silent` succeeded though a silent scheduler would ignore a new binding](bugs/bug-allow-silent-excused-a-new-binding.md)
- [A smaller pool that was added took the only large pod](bugs/bug-an-added-small-pool-took-the-large-pod.md)
- [An ample deadline was called too short](bugs/bug-an-ample-deadline-was-called-too-short.md)
- [An archive of unsettled records filled every store disk, and the store stopped for good](bugs/bug-an-archive-filled-the-stores-disks.md)
- [A disk that had lost its file of tenants restored with no error](bugs/bug-an-emptied-table-passed-for-unwritten.md)
- [An engine's first grammar decided which schemas were enforced](bugs/bug-an-engines-first-grammar-decided-what-was-enforced.md)
- [A front or a program that exited left its replies running](bugs/bug-an-exit-said-no-farewell.md)
- [An export with many corrections paused streams](bugs/bug-an-export-of-corrections-paused-streams.md)
- [An export of usage paid for everyone's streams](bugs/bug-an-export-paid-for-everyones-streams.md)
- [One old backup with no manifest failed a sound restore](bugs/bug-an-old-backup-without-a-manifest-failed-a-restore.md)
- [Nodes of 0.3.1 could join, and served a bound tenant outside](bugs/bug-an-old-node-joins-and-ignores-residency.md)
- [A trio that the log had never listed saved requests that were in no hole](bugs/bug-an-unlisted-trio-saved-in-no-hole.md)
- [An unstreamed call that could not be recorded got `504`](bugs/bug-an-unrecorded-call-got-504.md)
- [An upgrade could leave a hole from 1969](bugs/bug-an-upgrade-could-leave-a-hole-from-1969.md)
- [Anthropic's SDK retried past the deadline](bugs/bug-anthropics-sdk-retried-past-the-deadline.md)
- [The example for Azure's prices could print that of Windows](bugs/bug-azure-price-is-that-of-windows.md)
- [A bound request never got a pod](bugs/bug-bound-request-got-no-pod.md)
- [A bound tenant used one scheduler](bugs/bug-bound-tenant-uses-one-scheduler.md)
- [A broken watch listed every Node and Pod each second](bugs/bug-broken-watch-listed-everything-each-second.md)
- [The chart turned large numbers into floats](bugs/bug-chart-garbled-large-numbers.md)
- [The chart had no upgrade for a pool with a flag of its own](bugs/bug-chart-has-no-upgrade-for-a-pools-flag.md)
- [Claims were lost on a dead trunk](bugs/bug-claims-were-lost-on-a-dead-trunk.md)
- [A client with no scheduler inside sent every prompt abroad](bugs/bug-client-with-no-scheduler-inside-sends-every-prompt.md)
- [A continued completion's offsets started again at 0](bugs/bug-continued-logprobs-restart-their-offsets.md)
- [A continued reply repeated its thinking budget's closing words](bugs/bug-continued-reply-repeats-its-closing-words.md)
- [`counted_through` ran ahead of the rows](bugs/bug-counted-through-ran-ahead-of-the-rows.md)
- [With vLLM's default flags, no cache hit was credited](bugs/bug-default-flags-credit-no-cache-hit.md)
- [Deferred work with a long default deadline never competed](bugs/bug-deferred-work-never-competed.md)
- [Deferred work waited beside an idle pod of another kind](bugs/bug-deferred-work-waited-beside-another-kind.md)
- [`drain` and `roll` refused for a bound tenant that could not call the pod's model](bugs/bug-drain-refused-for-a-model-that-the-tenant-lacks.md)
- [`drain` and `roll` took the last node of a geography](bugs/bug-drain-took-a-geographys-last-node.md)
- [`echo` garbled characters that span tokens, and `token_strs` were not vLLM's](bugs/bug-echo-garbled-characters-that-span-tokens.md)
- [An edit after a restore unbound a tenant](bugs/bug-edit-after-a-restore-unbinds-a-tenant.md)
- [Engines that prepared images differently passed as one model](bugs/bug-engines-that-see-images-differently.md)
- [Engines with other variables passed as one model](bugs/bug-engines-with-other-variables.md)
- [Entries on their way overran the room that is kept for verdicts](bugs/bug-entries-on-their-way-overran-the-kept-room.md)
- [Every stand-in took every partition while the log was full](bugs/bug-every-stand-in-settled-at-once.md)
- [Facts took the room that their verdicts needed](bugs/bug-facts-took-the-room-of-their-verdicts.md)
- [A failed trial of seeds stopped all continuing](bugs/bug-failed-seed-trial-stops-all-continuing.md)
- [A cloud whose starts failed got every order](bugs/bug-failing-cloud-kept-every-order.md)
- [Far traffic grew with streams, and filled the links with packets](bugs/bug-far-traffic-grew-with-streams.md)
- [Lowering `gates` left every region's cancelled requests in doubt](bugs/bug-fewer-gates-left-requests-in-doubt.md)
- [A first token from abroad waited for two dials](bugs/bug-first-token-abroad-waited-for-two-dials.md)
- [Five options were ignored](bugs/bug-five-options-were-ignored.md)
- [An engine in bfloat16 passed for exact if its head was in float32](bugs/bug-float32-head-hides-bfloat16.md)
- [Floors were missed](bugs/bug-floors-were-only-priced.md)
- [A gateway acted for a name's next holder](bugs/bug-gateway-acts-for-a-names-next-holder.md)
- [A hint sent a narrowed request abroad](bugs/bug-hint-sends-a-narrowed-request-abroad.md)
- [Karpenter's own plan ended every engine of a Node](bugs/bug-karpenters-plan-ended-every-engine.md)
- [`/tokenize` with no key listed private models](bugs/bug-keyless-tokenize-lists-private-models.md)
- [The only large pod was replaced by a small one](bugs/bug-large-pod-swapped-for-a-small-one.md)
- [A region whose summaries were late made a large tenant look like a flood](bugs/bug-late-summaries-refuse-beside-idle-pods.md)
- [A listed engine's agent was refused for having `--engine`, and told that it must have it](bugs/bug-listed-pod-is-told-that-it-must-have-engine.md)
- [A logged exception could quote a request](bugs/bug-logged-exception-may-quote-a-request.md)
- [Long prompts rented only one large pod, however many were refused](bugs/bug-long-prompts-rented-one-large-pod.md)
- [A second lost boot, or a dead pod beside a dead scheduler, got no stand-in](bugs/bug-lost-machines-got-no-stand-in.md)
- [Marks waited for a read of every mark](bugs/bug-marks-waited-for-a-read-of-every-mark.md)
- [Metrics named private models to anybody](bugs/bug-metrics-named-private-models.md)
- [A model was started outside its regions](bugs/bug-model-started-outside-its-regions.md)
- [A full fleet retired and started the same machine again and again](bugs/bug-needs-traded-one-place-for-ever.md)
- [A tenant's new requests cancelled its streams that were about to resume](bugs/bug-new-requests-cancelled-streams-that-were-resuming.md)
- [After seven months, no store node could restart](bugs/bug-no-store-node-restarts-after-seven-months.md)
- [A pod under notice got no successor under `fixed`](bugs/bug-noticed-pod-got-no-successor.md)
- [An older answer unbound a key](bugs/bug-older-answer-unbinds-a-key.md)
- [On a link that loses packets, one connection capped a trunk](bugs/bug-one-connection-capped-a-trunk.md)
- [One key in two headers went abroad](bugs/bug-one-key-in-two-headers-goes-abroad.md)
- [One pod with no notice kept long replies in a reclaimed region](bugs/bug-one-staying-pod-kept-long-replies-in-a-reclaimed-region.md)
- [One watcher sent 165 MB/s to 74 followers](bugs/bug-one-watcher-served-74-followers.md)
- [An open call resumed outside its geos](bugs/bug-open-call-resumes-outside-its-geos.md)
- [Lost pods were not replaced for open streams](bugs/bug-open-streams-were-no-demand.md)
- [Passages of the manual failed as written](bugs/bug-passages-of-the-manual-failed.md)
- [Three of eight pods on an Azure machine never read its notice](bugs/bug-pods-starve-at-azures-limit-on-polls.md)
- [A pool passed its quota while a stop ran](bugs/bug-pool-passed-its-quota-during-a-stop.md)
- [A probe made replies break their JSON schema](bugs/bug-probe-makes-schemas-be-ignored.md)
- [A proxy's 404 counted as inside](bugs/bug-proxys-404-counts-as-inside.md)
- [480 racks had a small fleet's quotas for the store and the records](bugs/bug-racks-had-a-small-fleets-quotas.md)
- [Resumes with images queued until their replies were lost](bugs/bug-resumes-with-images-queued-until-their-replies-were-lost.md)
- [Retries kept a weak store jammed](bugs/bug-retries-kept-a-weak-store-jammed.md)
- [Rival publications lost a binding](bugs/bug-rival-publications-lose-a-binding.md)
- [A rollback ignored a new binding](bugs/bug-rollback-ignores-a-new-binding.md)
- [Four faults of a large fleet's settlers](bugs/bug-settlers-outgrew-their-bounds.md)
- [Engines with shelves on one machine could fill its shared memory together](bugs/bug-shelves-filled-shared-memory-together.md)
- [Deadlines that could not be met bought prefill for nothing](bugs/bug-short-deadlines-bought-free-prefill.md)
- [Short deadlines waited behind a crowd of resumes](bugs/bug-short-deadlines-waited-behind-a-crowd-of-resumes.md) (**partly fixed**)
- [A pod with short stalls was never ejected](bugs/bug-short-stalls-ejected-no-pod.md)
- [status did not say when a pod could not read its notices](bugs/bug-status-hid-unread-notices.md)
- [Steady reclaims stopped engines from being rolled](bugs/bug-steady-reclaims-stopped-a-roll.md)
- [Recorders that had stopped in order stopped every verdict](bugs/bug-stopped-recorders-stopped-every-verdict.md)
- [A stray file beside the weights got every engine refused](bugs/bug-stray-file-refuses-an-engine.md)
- [The dashboard and `status` said false things](bugs/bug-the-dashboard-said-false-things.md)
- [The front forgot the text of a long reply](bugs/bug-the-front-forgot-the-text-of-long-replies.md)
- [The front took `"stream": 1.0` for false](bugs/bug-the-front-misread-a-float-as-unstreamed.md)
- [The longest try of a call was waived](bugs/bug-the-longest-try-of-a-call-was-waived.md)
- [The pacer ended routes that it had itself stopped reading](bugs/bug-the-pacer-ends-a-route-that-it-does-not-read.md)
- [The SDK slept through the deadline after a `429`](bugs/bug-the-sdk-slept-through-the-deadline.md)
- [Our client ignored the SDK's `data_residency`](bugs/bug-the-sdks-data-residency-was-ignored.md)
- [The roll from 0.4.0 restarted a bound tenant's only pod](bugs/bug-the-upgrading-roll-took-a-geos-last-pod.md)
- [`lanternfall usage` and the dashboard left corrections out](bugs/bug-the-usage-command-left-corrections-out.md)
- [Thousands of orders stopped the controller](bugs/bug-thousands-of-orders-stopped-the-controller.md)
- [Two store disks that are rolled back, and a third that is damaged, can deny confirmed writes](bugs/bug-three-bad-disks-deny-writes.md)
- [Three ways for a need to starve in a full fleet](bugs/bug-three-ways-for-a-need-to-starve.md)
- [Throttled requests were refused beside idle prefill servers](bugs/bug-throttled-requests-left-servers-idle.md)
- [The trial of seeds passed by luck](bugs/bug-trial-of-seeds-passes-by-luck.md)
- [Bound requests missed their deadlines while their models took turns](bugs/bug-turns-ignored-deadlines.md)
- [Two resumes that were open at once both completed, with other tokens](bugs/bug-two-open-resumes-both-completed.md)
- [Two different replies shared one branch](bugs/bug-two-replies-shared-one-branch.md)
- [`lanternfall_unfinished_total` seemed one short](bugs/bug-unfinished-total-seemed-one-short.md)
- [Unlike servers refused or failed what one of them could serve](bugs/bug-unlike-servers-refused-what-they-could-serve.md)
- [`up --engine` refused images for a model that takes them](bugs/bug-up-says-a-vision-model-takes-only-text.md)
- [An upgrade took a URL's short list of flags for all of them](bugs/bug-upgrade-takes-a-short-list-of-flags-for-all.md)
- [A waiting call got a 421 with the old geos](bugs/bug-waiting-call-gets-a-421-with-old-geos.md)
- [A waiting request kept its old `models` and `regions`](bugs/bug-waiting-request-keeps-old-models-and-regions.md)
