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

- [lanes-not-pods](lanes-not-pods.md): why prefill and decode are parted lane by lane, inside a pod.
- [one-agent-over-an-engine](one-agent-over-an-engine.md): one pod for racks, stock servers and vLLM, and host memory as a second tier.
- [servers-as-one-machine](servers-as-one-machine.md): how much of a rack's goodput ordinary servers can have, and where the rest goes.
- [keeping-conversations](keeping-conversations.md): waiting for the server that holds a context, what to demote to host memory, and why one copy lost.
- [binding-late](binding-late.md): putting off when a prefill runs pays, and putting off where does not.
- [noisy-engines](noisy-engines.md): early frames for streams that are short of slack, and telling noise from a slowdown.
- [room-for-jitter](room-for-jitter.md): why live servers missed what the simulator held: margins of milliseconds, and too few schedulers.
- [large-regions](large-regions.md): why long prompts failed among 288 servers, and what 1,440 cost a scheduler and the store.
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
- [a-second-copy](a-second-copy.md): replicas against the prefill pod's copy, and what each failure now costs.

## Links

- [dividing-a-links-share](dividing-a-links-share.md): staying within a share although any sender may freeze.
- [measuring-a-link](measuring-a-link.md): finding its capacity from receipts alone.
- [herding](herding.md): thirty schedulers trust one link, and it collapses.
- [jammed-links](jammed-links.md): prompts fill a link, and the jam outlasts its cause.
- [collapsed-links](collapsed-links.md): probes that strand little, prompts that fill what is left, and `herding` at twice its load.
- [strands](strands.md): emulating one link with more sockets than a process may open.

## Sizing the fleet

- [sizing-rule](sizing-rule.md): drift plus penalty, and how far it gets.
- [a-cheaper-reserve](a-cheaper-reserve.md): what the sizer did not know, and what learning it saved.
- [safe-sizing](safe-sizing.md): room for a surge, a floor for each region, and what they cost.
- [letting-the-reserve-earn](letting-the-reserve-earn.md): flex work on idle pods, where it waits, and the egress that spoiled the first try.
- [spot-market](spot-market.md): how hard the market hits, and what a preemption costs.
- [controller-leadership](controller-leadership.md): spending money safely when the leader can die at any moment.
- [renting-pods-from-kubernetes](renting-pods-from-kubernetes.md): fencing an old leader with one ConfigMap.

## Serving

- [the-http-server](the-http-server.md): a bare protocol, and one loop for all streams.
- [a-digest-that-cannot-be-forged](a-digest-that-cannot-be-forged.md): why an event id hides a keyed digest of the reply, where it had a CRC.
- [collecting-when-memory-grows](collecting-when-memory-grows.md): seven leaks with one cause, and a guard that honest load never sets off.
- [room-for-a-quiet-tenant](room-for-a-quiet-tenant.md): a reserve in the store, so that a flood cannot erase another tenant's outcomes.
- [charging-every-caller](charging-every-caller.md): keeping one tenant, or a stranger, from shutting out the rest.
- [leaving-a-bad-scheduler](leaving-a-bad-scheduler.md): heartbeats, margins and hints that move clients off a frozen, slow or cut-off scheduler.
- [a-cheaper-scheduler](a-cheaper-scheduler.md): native delivery, shelved prompts, and first tokens at 70% CPU.
- [where-a-schedulers-cpu-went](where-a-schedulers-cpu-went.md): a profile against `8471fd1`, and a tokenizer's cache for each thread.
- [native-code-and-libraries](native-code-and-libraries.md): what each C module saves alone, and what a library's hashes, exporter and Kubernetes client cost.
- [a-tokenizer-for-each-domain](a-tokenizer-for-each-domain.md): closing a timing leak inside a library.
- [the-outcome-ledger](the-outcome-ledger.md): one final answer for each request, without a write for each.
- [a-full-disk](a-full-disk.md): a store that stayed dead, and green, after its disk had room again.
- [saying-unknown](saying-unknown.md): completed replies that were recorded as failed, and why a verdict needs every scheduler.
- [wrapping-a-real-engine](wrapping-a-real-engine.md): making a vLLM server look like any other pod.
- [the-engines-own-answer](the-engines-own-answer.md): sampling across a failover, a seed that kills vLLM, and Hugging Face's prompts.
- [relayed-replies](relayed-replies.md): tools and grammars through a failover, and an adapter that leaked into other replies.
- [the-engine-makes-the-prompt](the-engine-makes-the-prompt.md): why our own rendering could not be proved right, and what the engine's costs.
- [waiting-at-admission](waiting-at-admission.md): a burst that the engine alone would serve, and a queue that costs the same however long it is.
- [a-drop-in-front](a-drop-in-front.md): a benchmark that reported false times through us, and starting with no fleet file.
- [one-agent-on-vllm](one-agent-on-vllm.md): slices, KV events and memory on a real engine, and a first try at a race.
- [the-race-on-vllm](the-race-on-vllm.md): a cost that the model left out, and no lead over the real routers.
- [the-socket-port](the-socket-port.md): what a message costs, and keeping the link's share on real sockets.
- [membership-without-consumers](membership-without-consumers.md): how seven hundred nodes know of each other.
- [nats-across-slow-links](nats-across-slow-links.md): making the store's traffic cross the emulated links.
- [store-admission](store-admission.md): a confirmed write that was lost, and keeping a forgetful node from voting.
- [trusting-no-disk](trusting-no-disk.md): why dates could not tell a good disk, and a rule for restarts that neither loses nor deadlocks.
- [forking-nodes-from-the-supervisor](forking-nodes-from-the-supervisor.md): starting thirty processes on two cores.

## Operating

- [the-dashboard](the-dashboard.md): watching 480 pods at no cost to requests.
- [observing-cheaply](observing-cheaply.md): metrics, traces and logs for under 3% of a scheduler's CPU.
- [long-runs](long-runs.md): whether memory is flat, and CPU outside the schedulers.
- [fitting-a-profile](fitting-a-profile.md): from timings to the cost model's six coefficients.

## Measuring and checking

- [peak-workload](peak-workload.md): what `peak` is made of, and which parts are assumed.
- [tuning-the-baselines](tuning-the-baselines.md): showing each published rule at its best.
- [real-routers-on-our-pods](real-routers-on-our-pods.md): letting other routers drive our pods, fairly.
- [full-size-live](full-size-live.md): the full fleet as real processes, on 48 machines.
- [baseline](baseline.md): the commit that later versions are timed against.
- [checking-every-token-cheaply](checking-every-token-cheaply.md): comparing every token without drowning the measurement.
- [operating-without-up](operating-without-up.md): finding nodes through the store, changing tenants in place, and what a health check may say.
- [starting-real-engines](starting-real-engines.md): a provider made of an operator's two commands, and how it is fenced.
- [simulator-speed](simulator-speed.md): twice the speed in half the memory, and why not more.
- [the-fault-campaign](the-fault-campaign.md): random faults on small, odd fleets, and what they found.
- [a-suite-for-two-cores](a-suite-for-two-cores.md): running the live tests side by side, and what made them flaky.
- [audit-first](audit-first.md): the promises, checked from outside.
- [audit-second](audit-second.md): what the first left open, and the locks and clocks that it did not check.
- [audit-third](audit-third.md): the rewritten serving path and its C, and the tests that changed with it.
- [audit-of-the-store](audit-of-the-store.md): every write recorded while store nodes are wiped and restored, and what that lost.
- [audit-fourth](audit-fourth.md): power cuts and a destroyed machine under load, and a probe that crowds a collapsed link.
- [audit-fifth](audit-fifth.md): a completion that its client never saw, and four more ways to shut others out.
- [keeping-final-answers-true](keeping-final-answers-true.md): a resume that denied a completion, and coverage that outlived its records.
- [audit-sixth](audit-sixth.md): a rounding error that let a resume add to an ended reply, and what a lost ending still costs.
- [audit-seventh](audit-seventh.md): real SDKs behind real proxies, on real engines and in an overload; five faults, and what stays `unknown`.
- [audit-eighth](audit-eighth.md): real machines, and flex work that waits; four faults, of which one made every live server look busy.
- [changed-tests-checked](changed-tests-checked.md): whether each changed test is as strict as before, a write that the store lost, and a small tenant that was refused more.
- [unstreamed-replies](unstreamed-replies.md): vLLM's two kinds of parser disagree, and a last token that left without its ending.
- [an-attempt-that-is-only-slow](an-attempt-that-is-only-slow.md): failover on engines that do not repeat themselves.

## The code

- [reshaping](reshaping.md): two distributions, whole ideas in whole files, and the field's words, by one script that changed no result.
