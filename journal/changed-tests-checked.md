# The changed tests, checked

Every test, rig and checker that was changed or deleted since 30afe4a was read by someone who had not written it, and so were those that the sixth audit left.
"Planted" means that the bug was put into a copy of the code. All figures are simulated, except the store's, which are live on one machine.

| Test | What changed | Verdict | Evidence |
|---|---|---|---|
| `test_store_turns.py` | Log positions for dates; the same nine rows, and more | As strict. One row added | Planted: order reversed, 8 fail; no wait for a learner, 1 fails. Counting a peer that has joined as still out passed, hence the row |
| `test_store_admission.py`, `test_store_disk.py` | Three tests of dates gave way to tests of logs and damage. The live tests' assertions are unchanged | As strict. **The rule had a hole**, below | Planted: trusting an old disk, a blank one, or a new one beside a used one. Each fails its tests |
| `test_admission.py`, a small tenant in a flood | One seed became the mean of 16, after that seed fell to 0.90 | **Weaker, and it hid a regression.** Restored, below | 16 of 120 seeds were under the old bound, against 1 at 30afe4a |
| `test_shedding.py` | Rewritten for a new shedder | **Weaker.** Restored | Planted: a shedder blind to the KV cache passed, as did the tests of overload. It fails now. The limit is again checked after every request |
| `test_policies.py`, overload | No longer requires that shedding helps short prompts | The old claim is false now, but nothing took its place. Over 95% of them must now be good either way | With and without shedding, 59% and 30% were good at 30afe4a, and 98% and 99% now |
| `test_jams.py` | Runs with `shed=0`; its control also lacks the retry throttle | As strict, but it left out the default. It runs both now | Planted: with no backing off, 10 of 17 fail, this one among them |
| `bench/test_hints.py`, the partition | Its precondition reads a third run, without early frames | As strict: the claims about hints, the load and the seed are the same, and a better control makes a tenth harder | Planted: a client that ignores hints fails. A scheduler that hints but never redirects passes, as it did at 30afe4a |
| `controller/rig.py` | Keeps no room for surges | As strict, but no old test ran the default sizing. Ten now run both | With the default, 69 of 77 pass. The other 8 look at reserves or estimates that the room hides |
| `test_steady_demand_leaves_the_fleet_still` | Exactly one retirement from 400 to 4,000 s | Stricter than after 35e066f. Before it, none was allowed up to 1,000 s, which holds again | By default it adds a pod at 420 s, sheds seven by 1,180 s and is then still. That test allowed a later launch, and now allows none |
| `test_a_fleet_that_lives_on_its_cache...` (35e066f) | New there | Sound, by reading | It bounds the size, the step and the misses |
| `controller/test_live.py`, surge, spike and lull | Its fleet keeps no room for surges, and may miss | The same assertions, on **other settings** | It fails on the defaults, by design. No live test follows a surge with the defaults; the fault tests there keep them |
| `test_prices.py`, `test_sizing.py`, `test_hashing.py`, `test_servers.py` | Deleted, or no longer look for moves | They went with their code | A server with one long reply now stays in the decode pool until that ends |
| `test_ledger.py` | The tenants' reserve is off in the old tests | As strict, but no test lost the reserve's records. Two now do | With it on, 42 of 48 pass. The other 6 name the first shard |
| `test_characters.py` | Endless first bytes are held back, as vLLM holds them | **Looser, by design.** Tightened from 2,100 tokens to the 1,024 that the code holds | With a stop string they are held until the reply ends, by reading |
| `test_cache_domains.py`, `test_door.py`, `test_relayed_replies.py`, `test_real_engine_paths.py`, `test_compare.py`, `test_settings.py` | Inputs follow new defaults; assertions are the same | As strict | By reading |
| `test_events.py`, `test_outlet.py`, `test_resume.py`, the rigs | A digest for a CRC; `X-Resumable` | As strict. Streams without ids have tests of their own | By reading |
| `tools/audit` | A null `cached_tokens` is a finding. Half of the plain clients ask for no ids | Stricter on `unknown`. Streams without ids were no longer checked for `X-Request-Id`. Restored | By reading |
| `test_nothing_is_shipped_without_a_connector` | Counts hand-offs in the engines' log | Stricter | Planted, on real vLLM: a pod that believes in its connector fails, with 9 hand-offs asked for 2 |
| `test_what_the_engine_rejects...` | Counts from the test's start | As strict: exactly 5 | By reading |
| `real/test_vllm_relay.py` | Arguments are compared as text. In adc658d its engines got a second adapter slot | Stricter. The one-slot engine that failed has a test of its own, and is refused | By reading |
| `test_each_turn_goes_to_the_engine...` | Hits are prompt tokens less those computed | As strict: the old counter included slices that hit earlier slices | By reading |
| `test_a_full_mirror_forgets...` | Ported to the announcer | As strict | Planted: forgetting a prompt's start first fails |
| The sixth audit's two, in `test_resume.py` and `test_sized_engines.py` | One new; one requires the exact list of actions | Sound, and stricter | Planted: without the rounding, both rows fail |

Most new tests were read too, and none was found that cannot fail. `test_a_pod_that_is_lost_after_its_first_tokens...` did not assert that the pod was lost, and now does.

## The store's rule

The argument holds if the logs are ranked truly. But a replica that "looks damaged" ranks last, so a false doubt leaves the good copy out. One arose whenever a replica had fewer messages than its last Raft snapshot
counted, which expiry also causes. With one node lagging, one restored from a backup and all three restarted, the two elected each other, and **a confirmed write was lost**, with one bad disk.
It was shown on a table with expiring keys. The stream of outcomes was ranked as falsely after a clean stop, once its oldest records had expired.

The count now matters only in a table that shows no key with a time to live. Gaps, the last sequence number and the comparison of keys with peers are as before. Both new tests fail without the change.
The list of members can still be doubted falsely, after a departure has expired and its file has gone. That was found by reading, is not fixed, and is in [guarantees](../docs/guarantees.md#what-the-store-has-confirmed-is-kept).

## The small tenant

| 120 seeds, default shedding | Its requests refused | Seeds under 0.95 | The large one is served |
|---|---|---|---|
| 30afe4a | 0.9% | 1 | 0.100 |
| When the test was replaced | 3.1% | 16 | 0.103 |
| With no retry throttle | 1.2% | 5 | 0.101 |
| **The part of a flood that is not held back keeps its retries** | 1.8% | 7 | 0.102 |

So half of the regression remains. The first seed must again reach 0.95, no seed may fall under 0.85, and the mean must reach 0.975.
It has since been cured, and every seed must now reach 0.95.

The old floor of 0.1 for the large tenant was a coin's toss: it is the baseline's mean. With the fix, the mean of the 16 seeds was exactly 0.100, and failed it. The floor is kept, on the mean of 64 seeds, which can
tell 0.102 from 0.100. That change is the checker's own.

## The checker's own change

Someone who did not write it read the last form of the small tenant's test. For the small tenant it is stricter than at `30afe4a`: the old bound on seed 0 stands, with two more over
64 seeds. For the large tenant the old bound now applies to the mean and not to seed 0, and the number of seeds was raised after that mean had failed it by less than 0.001.
That half is therefore not shown to be as strict.

## The later changes

The changes that the check above did not cover were read in the same way, up to 2569c77. Two of them needed tightening.

| Test | Was the old one wrong? | Verdict | Evidence |
|---|---|---|---|
| `test_tokenizer.py`, stop strings | Yes. Its oracle chose the stop that starts first, and vLLM chooses the one that is completed first | As strict, but it could miss a bug. One example added | Of 200,000 random cases, the old oracle differs from vLLM's `check_stop_strings` on 927, and the new one on none. The matcher passes them all, and 10,000 from Hypothesis. Planted: the earliest start, the last listed in a tie, and no holding back each fail. Always taking the first listed passed, hence the example |
| `test_a_long_prompt_is_tokenised_aside...` | Yes. It held up another tenant's encoder | The same assertions, without the race | Planted: tokenising on the event loop fails |
| `test_a_node_that_grows_with_its_load...` | Yes. It depended on earlier tests' garbage | The same assertion and sizes | After 300,000 dead cycles, the old form fails and the new one passes. Planted: with no allowance for objects, it fails |
| The audit's opening id (d0f4ff8) | Yes. It wanted an id from streams that must have none | As strict for every stream that asks for ids | By reading |
| The audit's null `cached_tokens` (505f094) | In part. The guarantees want an unknown figure to be reported as unknown | **Weaker than the documents.** Tightened | It excused every resume, even one that forgot a hit that was known. It now excuses only a resume from before the first token, and later resumes of that request. A new test shows both sides |
| The reshaping and rewording, with 24105e0 and 36a2afd | No. Names and labels changed | As strict | The edits of those two commits were read. A comparison of syntax trees with 505f094 found no number or operator changed in any test but those above |

The live audit passed with the tighter rule, in one run. The overload in which 2 of 998 completions had a null hit was not run again, so it is not shown that the rule excuses those two.
The tests that were added meanwhile, of a request's states, of flex work that loses its pod and of the demo's load, were read, and each can fail.

The audit's old rule for restarts was wrong, since a scheduler vouches for nothing before it runs, but its replacement (1e85e1d) was too wide: start-up also excused an `unknown` for a completion,
or for a stream without ids, that the new process had itself served. Start-up now counts only for a resumable stream that did not complete, and a new test fails without that change; the live audit was not run again.
The two tightenings in 93cc202 were read by someone who did not write them, and neither accepts anything that was refused before.

The real-engine test of unseeded replies was wrong to demand 16 tokens, since a random seed may rightly draw EOS; with `ignore_eos` (f8040c4) its assertions are the same and as strict, because neither the seed nor the default limit depends on that option.
That change and 453896b, which excuses no outcome that was refused before, were checked by reading only, by someone who wrote neither.

## From 4162fe8 to bedb093

These were checked in [the eighth audit](audit-eighth.md), by someone who wrote none of them. No test was removed, no assertion or bound was loosened, and `tools/audit` did not change. The scorer gained figures for `flex` work, and its limits are the same.

| Change | Verdict | Evidence |
|---|---|---|
| The API's rig and `test_real_engine_paths.py` turn off the new refusal for lack of CPU | As strict, since that refusal did not exist before. It hides no failure | With the refusal left on, all 317 of those tests pass. `test_saturation.py` turns it on again, and the live audits ran with it |
| `test_stampede.py`: the test of accepting connections moved into a helper | The same 200 connections, and the same bound of 20 turns | Planted: accepting one in each turn fails |
| `test_tracing.py`: two names follow the code to `api/otlp.py` | The same assertions | By reading: the patched timeout is the one that the exporter uses |
| `test_early_frames.py`: its story can add a delay on the way | The same for the older tests, whose delay is 0 | By reading |

## The simulated checkers and the scheduler's tests, since 02e2491

These were read by someone who wrote none of them.

| Change | Verdict | Evidence |
|---|---|---|
| The short campaign ran 20 of its 60 seeds, the hostile one 8 of its 12, and planted bugs were sought only in wide seeds | Looser, so restored beside the wide seeds | All pass |
| Frozen or unstarted nodes are not searched for leaks, and an ending is not owed within one turn of the event loop | As strict for the old seeds. Both are for faults that only wide seeds have | Neither excused anything in seeds 0 to 199 |
| Replies may be kept for 2% of a second longer after the clocks jump | That is the drift of the new clocks | By reading |
| Running out of time, cache hits, and serving again once idle | Stricter | Each has a planted bug |
| `make bench` | The same command, workload, limits and figures. A run is now also void if it gives up a stream early, or reports a hit longer than its prompt | By reading |
| The small tenant in a flood | Stricter: every one of 64 runs must reach 0.95, where one had to, and the rest 0.85 | By reading |
| A tight deadline among later prefills is now two cases | The old case is unchanged, and no longer expected to fail. The new one, of another tenant, is | Eleven other mixes of its own tenant's prefills passed too |
| A recovery's quick steps, and a reply that runs on while it is replayed | Both passed without their fixes, and a third never replayed a running reply. All were changed | Each now fails without its fix |

## All other tests and the audit, from 02e2491 to ff18761

Every line that was changed or removed was read by someone who wrote none of them. No test's case was dropped, but six things were looser, and are restored.

| Change | Verdict | Evidence |
|---|---|---|
| `test_sizing.py` no longer asserted that a small surge leaves the room halved | **Looser.** Restored | Its last assertion could have passed without the large surge. It passes as it was |
| `test_resumes.py` declared the pod gone as soon as it was hedged, and not once the other engine had been asked | **Looser** for the old cases. Restored for them | Only the two cases that also lose their scheduler need it, since no engine may then be asked |
| `test_campaign.py` counted rare paths and forgeries over old and wide seeds together, and repeated only a wide seed | **Looser**, in all three. Restored | The old seeds meet the old bounds alone |
| The audit stopped asking about a lawful `unknown` 40 s after the last fault, and not 180 s after it was due | **Looser:** it would miss one that later turns false. Restored, but for runs of under a minute | A new case in `test_excuses.py`. CI's run stays short, since the wait alone outlasted its time limit |
| The rest of the audit | Stricter. It has no excuse that 0.2.0's lacked, except for requests of kinds that are new | By reading. Two requests in five now have 15 s, and so need not complete, but a run is twice as long |
| `test_lease.py`: the backup is made, and the standby cut off, just at the rival's first claim | As strict | The old file passes unchanged, with its expected failures. With the old `Lease`, both of those still fail, as do ten new cases |
| `test_changing_counts.py`: real pacers in place of a formula | Stricter for nodes that have met. The old case is still expected to fail | Planted: ignoring others' counts fails |
| `test_rpc.py`: the newer twin keeps sending | As strict | The old form passes too. Planted: an older twin that is told and goes on sending fails |
| `test_corrected_hits.py`, `test_admission.py`: the hit is read at the client, or in `Replay` | As strict | Planted: dropping corrections fails 8 of 10, both old stories among them |
| `test_resume.py`: a completed reply's pod has until 0.6 s before the deadline, and not 0.3 s | The behaviour changed, [on purpose](bugs/bug-w11-end-of-reply-cannot-be-fetched.md), and the bound is as exact | By reading. Only replies that no scheduler keeps have less time than in 0.2.0 |
| `test_true_outcomes.py`: a resume never dates the first token | The old expectation was wrong, since two histories leave the same records | By reading |
| `test_costly_input.py` stubs the loop's use of CPU | As strict. The stub no longer tolerates a missing method | `test_saturation.py` tests the real one |
| The store: `test_replicas.py` writes true checksums and no empty `floors`, and `test_last_copies.py` reads settings as JSON and grows a stream of one copy | As strict, or stricter | By reading: missing floors and empty ones are the same to the reader |
| Settings, the request log, nginx, exposure and vLLM's other tests | Expected failures became passing tests of the same case, and what is left of each has a new one. The case of a resume that finds its attempt still running is now a test of its own | By reading. `test_vllm_pauses.py` allows 27 tokens after its start, where it allowed 30 in all. No test of real engines was run |

## Since ff18761

Every line of a test, rig or checker that was changed or removed was read by someone who wrote none of them. The simulated checkers and the scorer did not change. Two things were looser, and are restored.

| Change | Verdict | Evidence |
|---|---|---|
| `resume_without_its_pod` hid the schedulers' kept replies from every test | **Looser:** no such resume took the real path. Restored | Only the three tests of a completed reply hide them now, since a kept reply is the right answer there, and has its own test. The rest pass without |
| `test_resumes.py`: losing a scheduler now gives the others a store, where they had none | **Looser:** the old cases were dropped, and **three of them no longer end as they did.** Restored as new tests, of what now happens | That is the [recorded cost](bugs/bug-new-resume-from-an-earlier-event.md) of a fix. With scheduler, pod and store all lost, a resume sends no token and gets `resume_timed_out` by its deadline. It had got `resume_mismatch` or, with `X-Is-Latest`, its reply, which now takes a call key too. The two old cases whose pod lives were not run again without a store; that wait has a test of its own |
| `resume_without_its_pod` reports the pod gone each second, and not once | The same assertions | By reading: a dead pod fails every message, and the resume may not have sent one yet |
| `test_a_long_crash_leaves_it_unknown` now expects `cancelled`, with its usage | The old one required the bug. Stricter | The client had hung up, so that is the truth. Three new tests require `unknown` after a long crash that could hide a resume, and the one with no supervisor is unchanged |
| `test_a_restart_that_keeps_its_disk_...` is sent copies, and must log none twice | The old one required [a bug](bugs/bug-new-a-killed-holder-loses-its-copies.md). As strict on the log; the traffic is a recorded cost | Planted: with neither check for copies that it has, this test and the next fail |
| `test_unseeded_replies.py`: the resume that is not continued now loses its scheduler too | The old case was also an expected failure, with the opposite ending. That one now passes, unchanged | By reading. The refusal is still required where nobody knows what was sent |
| `test_strangers.py` floods a whole store node, and not NATS alone | Stricter: the same 200 callers and 32 MiB, over all its processes | By reading. The expected failure at the port for clients is new, and is not strict, since a slow machine passes it |
| `test_store_copying.py`, `test_last_copies.py`, the restarted pod in `test_resumes.py` | Expected failures must now pass, with the same assertions | By reading |
| `test_model_template.py`: a lag of 1 s must pass, in a fleet that has engines | As strict. 9 s is new, and 30 s is expected to fail | By reading: only such a fleet has prompts that an engine rendered |
| `test_vllm_relay.py` lost its two uses of `logprob_token_ids` | The field is now [refused](bugs/bug-new-false-top-logprobs.md), which `test_one_model.py` requires | By reading. No test of real engines was run |
| `fake_vllm.py` follows the new probes | As strict. It now also notes a call that would spoil others' logprobs | By reading. No older test forces a single token, which it answers apart |
| `test_turns.py`, `test_replicas.py`, `test_kv_events.py`, `test_unreadable_messages.py`, the API's rig | A set for a name, true checksums, a renamed constant, a byte that always changes, and a kill that closes both logs. As strict | By reading |
| `test_envoy.py` waits until Envoy knows of a scheduler that is not degraded | The old one could begin before Envoy had any other to choose. As strict | By reading: none of the same 20 requests may reach the degraded one |
| The restorations of c0700e7 | None accepts anything that ff18761 refused | By reading. Three rare paths that came with the wide seeds are still counted over all seeds |

## Since 8aa796a

Every line of a test or rig that was changed or removed was read by someone who wrote none of them. Nothing in `tools` changed, and two lines in `lab`. New tests were not checked, and no bug was planted. One thing was looser.

| Change | Verdict | Evidence |
|---|---|---|
| A power cut in `fake_vllm.py` no longer catches a health check or a look at the engine by chance. New tests say which it catches, but allow 25 s where the old one allows 12 s | **Looser, and it hid a miss.** The case is restored with 12 s, and is expected to fail | Run on busy cores: such a stream ended after 8.5 to 13.6 s, and most runs with 12 s missed. It is now a [known issue](bugs/bug-new-a-power-cut-that-no-health-check-saw.md). The old file passed once with the old way of catching |
| The rest of `fake_vllm.py`: new faults and metrics, and the pod's nonsense is not counted as a rendering | As strict | By reading. The new faults are off unless a test sets them |
| `test_two_completions.py` expects `cancelled` or `failed`, with the usage, in three cases that were `unknown` | The old ones required a bug. As exact, and one more case now has its outcome checked | The client there sends `X-Is-Latest`, so that is the truth. The old file was run on the new code: only those three differ, and its four expected failures that were unmarked now pass |
| Expected failures must now pass, in `test_flipped_lengths.py`, `test_keepers_life.py`, `test_lost_leaders.py`, `test_isolation.py` and `test_campaign.py` | Stricter. The same assertions, seeds and limits, and the later namesake must now end | By reading |
| `test_lending.py`: the test of five nodes runs a node's admission, where it asked two functions | Stricter on the result: that node must open, and join the stranded stream. Its peers and its server are stand-ins | By reading. The old one was expected to fail |
| `test_turns.py` and the first test of `test_keepers_life.py` supply a new input | The same cases and answers | By reading |
| `test_following_settings.py` waits for both the mark and the saved copy before it damages that (0de5e6a) | The old one raced with the saving thread. The same assertions | By reading. The damage can no longer be undone before the restart |
| `test_replicas.py` flips a bit of a checksum, where it wrote `!` (2ce9a3d) | The old one sometimes did no harm. Stricter, since the harm is the least there can be | By reading |
| The store's tests wait in their set-up for a leader, an answer that is no error, or a keeper, and hold their ports | As strict | By reading. The check after a hand-over in `test_restricted_servers.py` still does not wait for a leader |
| `test_rejoin.py` damages every snapshot once the node is frozen, and not one that it had found before | Stricter, since that one could have been replaced | By reading |
| `test_giving_back.py`: the test of a second copy sets how much room the disk has | The old cases keep their answers on a small disk. With room, everything must now be kept | By reading. The old ones required [a bug](bugs/bug-new-a-log-was-deleted-before-it-was-copied.md) on a large disk |
| `test_other_histories.py`: three expected failures must now pass | Stricter. The one with an empty disk must now set the backup aside, and neither of two honest disks | By reading |
| `test_vllm_cache.py` runs its engines without vLLM's development mode (928c129) | As strict, on the engines that a restarted pod may still trust. The old first test required a cache that [a fix](bugs/bug-new-a-new-pod-used-a-cache-that-was-given-up.md) gives up in that mode. The file's other tests leave that mode too | By reading. No real engine was run for this check. No assertion, limit, prompt or seed changed. `test_one_model.py` requires new salts in that mode, of a fake engine. The other real tests keep the mode, but none requires a cold cache after a restart |
| `vllm_servers` in `lab` takes settings for its engines (928c129) | As strict | By reading. Only `test_vllm_cache.py` passes any, so the other callers' engines are as before |
| `test_tracing.py`: a scrape waits out any number of `429`s (b648364) | **Looser, and it hid a bug.** The wait is removed. Its check of the status stays | Run. Polling does not get a scrape refused, as its comment said, but [a garbage collection did](bugs/bug-new-a-pause-got-the-next-scrape-refused.md) |

## Since 925873f

Every line of a test or rig that was changed or removed up to e242293 was read by someone who wrote none of them. Nothing in `tools` or `lab` changed. New tests were not checked, and no bug was planted. One thing is looser.

| Change | Verdict | Evidence |
|---|---|---|
| `test_what_engines_are_sent.py`: a short text may go to the busy engine too, after 0.5 s of silence from the other (3d36317) | **Looser, and it need not be.** All eight may now stall and go there. The old one was wrong only for the first, which waits for the word caches | Run, four at once on one core. The old test failed 4 of 4. With `warm_up` from `test_rendering.py` and its old assertion, it passed 4 of 4. That form has replaced this one |
| `test_rendering.py`: two tests fill the word caches before they begin | As strict on what they test, with the same deadlines and assertions | By reading. That wait is meant. The other cause of their failure was [a bug](bugs/bug-new-the-first-request-read-the-tokenizer.md), which has its own test |
| `test_other_histories.py`: two expected failures now pass, once the current disk is given the note of its era, and in one a group of its own | Stricter on the result, but **the cases changed** | Run: the old forms, with no note, still fail. A real cold start writes that note, and a new test requires it. So a disk is not given away by a peer that has yet to get the note, if they share no number |
| `test_giving_back.py` lost the test that a small disk drops what its peers have | The old one required [a bug](bugs/bug-new-a-log-was-deleted-before-it-was-copied.md). As strict | By reading. `test_making_room.py` has its four cases, with and without room, judged by the new copy on the same disk |
| `test_record_safety.py` waits for a request's acceptance and completion in each log, and not for a size | The old wait could end too soon, or never, since repeated copies raise a size. The same assertions | By reading |
| `test_server.py`: the slow reader's connection must become congested, and need not be so in one given turn | As strict. The bound on its buffer is checked once more | By reading. The kernel can make room in that turn |
| `test_nginx.py`: the unstreamed call, which is expected to fail, has a deadline of 2.8 s | Stricter. It would otherwise pass through the test's own 3 s timeout, which the shipped nginx does not have | By reading. The streamed case is unchanged |
| `test_vanished_engines.py`: the test with 12 s has a new reason for its expected failure | The same case and limit | By reading. It is still a [known issue](bugs/bug-new-a-power-cut-that-no-health-check-saw.md) |
| Expected failures must now pass, in `test_giving_back.py`, `test_one_model.py`, `test_passthrough.py` and `test_campaign.py` | Stricter. The same assertions, seeds and limits | By reading |
| `test_tracing.py` checks a scrape's status, and `fake_vllm.py` has a new fault | Stricter, and as strict | By reading. The fault is off unless a test sets it |

## Since 0bc8df5

Every line of a test that was changed or removed up to de92af8 was read by someone who wrote none of them. New tests were not checked. One case was given up with a fix. The looser form in `test_what_engines_are_sent.py`, above, was replaced just afterwards.

| Change | Verdict | Evidence |
|---|---|---|
| `test_long_histories.py`: the resume that must be charged for asking now has a long history | **Looser, by design.** The old case, a first resume, must now be free, since [charging it slowed a mass failover](bugs/bug-new-charges-slowed-a-mass-failover.md). The same assertions | Planted: with no charge it fails. No test covers a flood of resumes that is spread over many short histories |
| `test_long_histories.py`: the store and the copies are silent while a scheduler's brief answer is checked | As strict. Either could end the question before the answer that the test reads had come | Planted: with whole histories asked for, both cases fail |
| `test_unreadable_messages.py`: an archive has a connection, where it had none (9de2c6c) | As strict. The same assertions | By reading. A read now looks at its count of connections |

## Since 60145b9

The lines of tests and rigs that were changed or removed up to 5707b19 were read by people who wrote none of them. Three changes were looser. All three have been made as strict again. The last five rows are later, and were read in the same way.

| Change | Verdict | Evidence |
|---|---|---|
| `bare.py` and `test_machines.py` hold their ports. `test_true_outcomes.py` drops packets without root | As strict | Run, on busy cores |
| `test_moved_data.py`: a commit with a loan only, and new checks of what is set aside | As strict. One expected failure had been removed though its stall remains, and is back | Run |
| Two expected failures must now pass. `Rig.kill` closes one more log | Stricter, and as strict | Run |
| The campaign's client forgets its cache hit when it resumes with no token | **A little looser. Restored:** the real API keeps a measured hit in such an id, and so does that client again | Run: seed 15011394 then passes on the old code too. Three tests of the API fail there |
| `test_one_model.py`: a reply's two right endings after a load are tested apart, and RoPE's fault must be the model's | The old one was wrong. Stricter on tokens | By reading |
| `test_vanished_engines.py` waits for a failed health check | Stricter | By reading |
| The test of one death waits up to 60 s for news of a pod, and not 3 | **Looser: a limit changed. Restored** by a twin in virtual time, which keeps the 3 s and requires the same reply. On a busy machine the old one made an outage that is rightly refused | Planted: with four times the wait after a failed health check, the live test passes and the twin's four cases fail. A double count fails the live test and three of the four |
| `test_sized_engines.py` asks for more room for a surge | **Looser: a setting changed. Restored** by two tests with no real clock. One pins the threshold, on which the old surge lay. The other requires the load that the controller sees to be 1 to 1.4 times the engine's time on prompts, which are nearly all of that surge's load | Planted: half the load, in the pod's report or in the controller's sum, fails all three cases of the second |
| `test_link_emulator.py`: a flood catches up after its socket has blocked | The old one was wrong, since it could send less than twice the share. The same assertions | By reading. Its author planted two broken meters, which it caught |
| `test_what_engines_are_sent.py`: three tests that count asks give a pod 20 s to answer | As strict. None tested that timer, and a long text already had 9 s | By reading |
| `test_unconfirmed_tails.py`: an expected failure is skipped if its fault could not be set up in time | As strict. It can no longer pass, or count as failing, without its fault | By reading |
| `test_moved_data.py`: disks with doubles, in two streams | As strict. The four old cases remain | Planted: it caught six faults of six |
| `test_live_bench.py`: the overload lasts 12 s, and not 6 | The old one was wrong. The same shares, but **shedding may start later** | Planted: with half the gain, `test_an_overload_sheds_the_costliest_and_so_serves_more` fails |

## Since 5f4403d7

This is a partial reading, by someone who wrote none of the changes. It covers the rows below, as they were at 65b4b8f3, and the two checkers up to 6e84c2d9.

| Change | Verdict | Evidence |
|---|---|---|
| `tools/audit/outcomes.py`: when an outcome may stay `unknown` | Stricter on whose stop counts, which must now be a scheduler that had one of the request's connections. **Looser** in one way: a SIGTERM excuses it if any scheduler or gate had a fault at that time, and not only the one that was stopped | By reading |
| The same file: a final `unknown` with `usage_in_doubt` is accepted | It follows a changed promise. Nothing bounds such an answer's usage from above, though it should be only what is proven | By reading |
| The same file: the pods named may be those of any connection that completed | A little looser. They had to be the last plan's | By reading |
| `tools/audit/streams.py`: only a draining scheduler may answer `503` | Stricter | By reading |
| `tools/audit/store`: the new log's streams, and a seal with no time in it | As strict. It does not check the `usage` table, and no part of the live audit reads `/v1/usage` | By reading |
| The campaign's older files | As strict. Only imports and names changed | By reading |
| `fuzz/api/checks.py`, which is new | Two excuses were added after its first version: a crash that took a reply's last copy or its unsaved end, and any error on real engines once a client was away for over 10 s, **even with no fault**. Its lying client never counted its tries or sent a checked resume, so it missed a way to undo a bill | Run: `test_refused_resumes.py` has that case. After the fix, 1,056 clients that mix those headers at random were billed for all that they received |
| `test_share.py`: the flood must fill a part of the share less the spare quota | The limit is the same, and the floor is lower by design. **The spare could hide a sender that is over by one quota** | Run: all four storms also stay within the share less the spare, so that can be required |
| `test_changing_counts.py`: the expected failure for nodes that never meet | As strict. It asserts that those counts would exceed the share, and that `publish` refuses them. Room for a twin is checked by arithmetic only | By reading |
| `test_membership.py`: the older node of one name runs for 6 s, and not 3, and must now pass | Stricter on the result, but **the case changed**. The old one is back as an expected failure, in `test_close_starts.py` | Run: with 3 s it still fails |
| `test_following_settings.py`: `up` publishes its file, and added nodes no longer follow the bootstrap config | As strict on keys. Three cases went by design: an added node no longer stops for other timings, only the first machine's file counts, and a changed file needs the store. **The test that an outdated node stops in good order was deleted, and it no longer did** | Live: a node whose name was taken left 14 streams with no end on record. d47959e1 restored the orderly stop for both causes |
| `test_machines.py` waits for `/live`, and `test_certificates.py` for service after each restart | As strict. The same assertions | By reading |
| `test_large_regions.py`: the caches of 35,000 pods must all be followed | Stricter. The old test required the bug | By reading |
| `test_one_model.py`: the tests of weights that are loaded under a running reply are gone | By design, since such engines are now refused, and that is tested. With `?weights=fixed` nothing is promised or tested about a load | By reading |

**Not read:** every other changed or deleted test, among them all of `tests/api`, the old request log's and the store's. Nor were `fuzz/api/faults.py`, `loop.py`, `machine.py` and `pipes.py`, or the records' models. No bug was planted.

## Fixes and checkers that had had no second reader

| Change | Verdict | How checked |
|---|---|---|
| A late batch goes to the log once | Right. One other place still inferred that from whether a trio answers, so a resume whose trio was lost in those 50 ms waited 0.5 s more. Mended | By reading |
| `up` on one machine retires an earlier fleet's trios | Right. Only the first start of a child of `up` does it, and a failure only delays verdicts. It assumes that nobody has kept two of an old trio running by hand | By reading |
| A claim makes a pod forget a stopped attempt | Incomplete, and [replaced](bugs/bug-new-a-claim-names-no-attempt.md) | By reading |
| `tests/api/test_live.py` asks again after a `503`, once the store may be back | The excuse is fair, but it had **no limit of time. Restored,** to a minute | By reading |
| The outside check lets a request stay `unknown` if its last connection died with its scheduler | The right cases, but **looser** in three ways: it never had to become final, it could have usage with no flag, and for the shipped client the excuse came from a field that a final answer lacks. All three are mended | Run: 16 of 16 spoiled records are still caught |
| The audit's excuse for a SIGTERM, and the campaign's for errors on real engines | Both are tightened. The first needs another fault of the same node. The second allows `resume_mismatch` only where engines do not repeat themselves, and with no fault only for a reply that must be made again | Run |

## From cbdbbd76 to 0b952b36

Someone who wrote none of the changes read every hunk that removes a line from `tests`, the campaigns or the audit, but for the schema's snapshot. New files were not read.
Changes that are not listed are renames, or follow a documented change of behaviour.

| Change | Verdict | How checked |
|---|---|---|
| `test_reconfigure.py`: the test that a revocation does not wait for a tokenizer was deleted | **Looser,** since a new model still loads one. **Restored** | Planted: it fails without the early revocation |
| `test_full_engines.py`: a full engine with slow steps must now stay in service | **The case changed:** its profile now states those steps. With the old profile, which is 40 times quicker, it is still taken for hung | Run: the old test still fails as expected |
| `test_engine_race.py`: 15 requests/s, and not 12 | **The workload changed,** with the same assertion. At 12, only 5 requests now miss, against none, which is under its margin | Run |
| `test_sizing.py`: a region that keeps losing pods is left | **A setting changed.** Nothing now shows this at the default room for a surge | By reading |
| `fuzz/api/checks.py`: which try earns a waiver | **Looser.** A billed try need only have completed on some connection, and may end otherwise | By reading |
| The same file: late verdicts, errors on real engines, a reply's model, and where a reply may go on from | Stricter | By reading |
| `fuzz/api/faults.py`: engines also turn requests away | A new fault, but it takes a third of the hang-ups' draws, so **old seeds changed** | By reading. 240 new seeds of moves, dialects, cells and overload passed |
| `tools/audit/outcomes.py`: usage in doubt leaves out a lost connection's tokens | Looser, as the promise now is. Stricter in that doubt with no such loss is a breach | By reading |
| `test_rival_replies.py`: an expected failure passes under a new name | The same story and check. The resume may still fail: the outcome only admits its doubt | By reading |
| `test_vanished_engines.py`: two expected failures pass, in virtual time | They allow 15 s, where they allowed 9 and 10, but no longer shorten the interval of health checks | By reading |
| `test_saturation.py` and `test_cache_domains.py` are gone | By design. `test_overload.py` and `test_encoder.py` have the cases that still apply | By their names |
| `test_live_bench.py` sends 300 requests, and not 120; it and `test_rollout.py` keep a drain of 15 s | As strict | By reading |
| `test_real_engine_paths.py`: the stream that stays on a draining pod is seeded | By design, since a greedy one moves. `test_moves.py` covers that | By reading |
| `test_large_regions.py`: a summary need only fit for two cells | By design, since no scheduler informs a whole region now | By reading |

**Not read,** since they came later: `test_agents.py` expects 3 of 20 servers to prefill, and not 4, and `tests/real` changed its comparison with guidellm and one count of cache hits.

## The four that were looser

| Test | What was done | Evidence |
|---|---|---|
| `test_full_engines.py` | Nothing, since the old case no longer applies. It was an expected failure, and `test_so_is_one_that_crawls` requires the opposite of an engine that is so far below its profile | By reading |
| `test_engine_race.py` | The old load of 12 requests/s is back as a second test. The old margin cannot hold there, so it requires more misses, and a median first token that is later by twice a request's cost | Run: 5 misses against 0, and 206 and 239 ms against 150 and 156 |
| `test_sizing.py` | A new test has the old story at the default sizing. **The old claim is false there:** the region that loses pods keeps 6, like its neighbours. The test requires that it gets no more than any other, and that 99.9% stay good | Run, also with 90% of its pods reclaimed |
| `fuzz/api/checks.py`, waivers | The old rule is back, except for a client that resumes on real engines. No other can leave a completion for another branch | Run: 100 new seeds pass, with 98 waivers |

## The checkers, from 5f4403d7 to 5dd928bc

Someone who wrote none of the changes read the whole difference of each checker that has lost lines.

| Checker | Verdict |
|---|---|
| `score.py` | As strict. The limits for "held" are untouched, and "held for all" only adds rules. A run may now stop measuring before it ends, but wrong and lost requests count throughout |
| The campaign's `clients`, `fault_schedule`, `fleets`, `hits`, `hostile`, `leftovers`, `run`, `stage` and `traffic` | As strict. They gained models, cells and agents. With one model, healing boots a spare pod just when it did |
| The audit's `judge`, `probes` and `streams` | Stricter: the totals must add up, and fewer `503`s are excused |
| The audit's `store/` | As strict. It still leaves out the `usage` table |
| The audit's `outcomes` | It follows the changed promise about doubt, as above. **It was looser than that promise,** since a final `unknown` could be billed any amount. Its usage must now lie within the whole request, and a new test spoils both figures |

## From 0b952b36 to a1f8bd6a

Someone who wrote none of the changes below read every hunk that removes a line from `tests`, the campaigns, the scorer or the audit. No bug was planted, and new files were mostly not read.
Changes that are not listed are renames, hold a port, or add a case.

| Change | Verdict |
|---|---|
| `test_true_outcomes.py`: without the store, a resumable request's plan and hit are null | Looser, as the promise now is. It is still an exact comparison |
| `fuzz/api/checks.py`: answers that follow a final one | Stricter |
| `records/model/replies.py`: an overtaken resume may repeat a reply that is over | It follows the same change in `resume/rules.py`. The model's checks did not change |
| `test_long_histories.py`: a resume that completes is never charged | By design, since it no longer reads a history |
| `test_resume.py`: a resume whose first scheduler has died is counted | The same count, after a wait that the test shortens. In a real cluster that metric can now be 180 s late |
| `test_dealer.py`: an unwanted model gives up its last pod within 350 s, and not 120 | **Looser, by design.** A new test requires that it keeps the pod until then |
| `test_dealer.py`: prefill pods follow decode pods | **Looser by one pod,** since 8 to 4 now passes. It gained an upper bound, and 99% must still be good |
| `test_dealer.py`: all of a rare model's regions are cut off | As strict |
| `test_floods.py`: a flood of long replies is no part of `flood_share` | It follows a change of that figure's meaning. The old bounds on service are the same |
| `test_live_drill.py` has one store node, and not five | **A setting changed,** to need less CPU. The assertions are the same |
| `real/test_clients.py`: the clients' time for a token is worked out to the ending | As strict. It now compares like with like |
| `real/test_vllm_deployments.py`: second turns go one at a time, with replies of 2 tokens | **Looser.** Nothing shows on real ranks that a conversation stays on its own while that rank is busy |

## That reader's own changes, and the last ones up to 5c7880cf

Someone who wrote none of these read them. No test was run, and no bug was planted.

| Change | Verdict |
|---|---|
| 235de25a and `frozen_state.py` | Stricter. The new test of sizing also passes on a tie, so it does not show that a region is left |
| `records/model/replies.py`, `real/test_clients.py` and `planning.py` | As strict. The model allows a repeat from any branch, which is more than the code does |
| `api/rig.py` dates each start mark itself | The assertions are the same, but **its tests no longer check the date that `records/service.py` works out** |
| A lagging generator does not void a drill | Looser, even in the scored time, but sound: latency counts from when a request was due, and a silent generator still voids it |
| A drill's null `cached_tokens` may be billed as up to the whole prompt | Right for a resume, but **looser than that:** it excuses any completed request |
| The ports that a store node passes to its children | No bug was found |
| The buckets' levels, sent to a restarted region | **Two bugs, open at 5c7880cf,** both shown with `UsageExchange` on a stub network. The levels are sent once, so one lost message leaves a bucket whole (0 s used, against 50). With three regions, spending that is on its way counts twice if another region's levels bring it first (55 s used, against 25) |

The double count has since been fixed, by taking the levels 2.5 s later. A region now [asks for them until they come](tracing-the-last-broken-promises.md).

## From 96fb75aa to 08c76427

Someone who wrote none of these read them. No bug was planted, and no new way to fail by chance was found.

| Change | Verdict |
|---|---|
| `test_calibrate.py`, `test_small_disks.py` and the drill's `ledger.py` | Stricter, or as strict |
| `test_settler.py`: a dropped verdict comes with a gap in the log | The same assertion. A new test has the case with no gap |
| Six files expect `503` with `last_known` while the store is away | They follow the changed promise, and still compare the status and tokens where they did |
| `api/rig.py` waits for marks between two jumps of the clock | As strict. A condition replaces a sleep |
| A revocation has 10 ms to reach the other process at a port | A new test, in virtual time. The command can return before that process refuses the key |
| Hypothesis and `random` draw the same on every run | The same assertions, but **new examples now come only with `THOROUGH`** |
| `steady_clock` in six tests | The same limits. **Looser in one way:** a call that blocks while it holds the GIL is hidden too |
| `fuzz/api/clients.py`, since 5dd928bc | Stricter. It dates answers for the check of those that follow a final one |
| `drill/run.py`, since 5dd928bc | As strict. Usage goes unchecked if a machine gives no result, but the drill then fails |

Three changes of the product were also tried with throwaway scripts, and a fourth was read.

| Change | Result |
|---|---|
| Reading an engine's events, on 6,542 random streams with cuts, escapes, errors and truncation | The same deltas and kinds of error as at 96fb75aa. Joining grouped 1,141 of them differently, with the same text and tokens |
| Settling, on 177 seeds with kills, lost replies, repeated facts and settlers of 5dd928bc alongside | The count of requests was always exact. Lost entries were not tried |
| Three nodes found a store at once, 4 times | Each time, one id on all three disks |
| Ranking a region in fewer passes | **One bug, now fixed:** the ablation `no-decode-pool` listed no server as a light or next decoder |

## The bug fixes after 4dbbd817

Models that had written none of the changes read them, each for one part of the code. Files that only gained lines are left out.

| Change | Verdict |
|---|---|
| `api/test_request_cost.py` allows 0.85 to 1.0 syncs a request, and not 0.32 to 0.36. It also allows more messages and twice the room | **Looser.** It is the cost of [recording before telling](recording-before-telling.md) |
| `records/test_recorder.py`: the first ending after a cut may take 0.75 s, and not 0.25 s | It follows from trying every region first. The rest is stricter |
| `api/test_record_safety.py`: two tests that required an unsaved completion are a saved and an unsaved case | Stricter, but only the unsaved case tries the timer |
| `api/test_true_outcomes.py` takes the store away before one request, and not during it | Narrower. It follows from the new rule |
| `api/test_two_completions.py` and `records/test_settler.py`: a silent trio is waited for until it is retired | They follow the new rule. Two expected failures now pass |
| `api/test_outcomes.py`, `test_cache_hits.py` and `test_across_regions.py` | They follow the new bills and truncation. A stream's `null` hit is an expected failure |
| `records/test_lost_verdicts.py` | An expected failure now passes. It accepts that one request counts as both billed and waived, which is a known issue |
| The campaign's `checks.py`, `faults.py` and `run.py`, and the audit's `bills.py` | Stricter: the excuse for unsaved ends is gone, and a final answer must stay identical. A waived request must have no token, and a refused one may have no record |
| `store/test_other_histories.py` takes an operator's step where the store mended itself | The same assertions. The changelog states the cost |
| The archive's rig and mock bucket | As strict |
| The tests of tenants, publishing and `up` | Stricter, or as strict |
| The tests of the chart and manifests run over TLS | As strict. The rig does not check that the certificate names the Service |
| `alerts_test.yml` lost the cases of `RequestLogLosingRecords` | They went with their alert, since no fact is dropped |
| `api/test_true_outcomes.py` lets one reply end 4 s into a cut, and not at once | **Looser.** An earlier end may have a verdict, so it now gets `503`, which `records/test_bills.py` checks |
| The audit accepts `usage_in_doubt` on a completion whose scheduler was killed before it saved its receipt | The old rule forbade what the new records must say. The reader showed that the first version also excused a kill of another scheduler, or a much later one. Both are now refused, with tests. No wrong status or count can pass |
| The audit's `bills.py`, read again | It accepted a waiver for a client that hung up on an open stream. It now refuses that, with a test |
| The audit's probe of lost endings asked again for 30 s, after a verdict was late on a crowded machine | Undone. A look-up now waits 6.5 s for a verdict, and not 4.5 s. Why that verdict was late was not traced |
| `migrations/test_frozen_state.py` has 900 s, and not 300 | **A higher limit.** Its tests wait for each other's lock. The assertions and each step's limits are the same |
| `api/test_two_completions.py` holds the store away while one resume ends | The same assertions. It no longer covers a receipt that arrives apart from its completion |
| `api/test_flex.py` waits until its blockers are accepted | As strict. It had failed once on a crowded machine, which could not be repeated |
| The tests under `engine/vllm/` | Stricter, or as strict. The test of equal rendering times checks the padding, and no attack |

## The bug fixes after dc10bba2

Models that had written none of the changes read them. Changes that are stricter, or as strict, are left out. The last few changes had no reader: those to `test_jetstream.py`,
`test_vllm_frontend.py`, `sizing.py`, the frozen clusters' start, and the loop of `test_whole_identity.py`.

| Change | Verdict |
|---|---|
| The API campaign gained six allowances, for fast clocks, bad disks, late verdicts and a client that shuns a scheduler | Undone |
| Its excuses for a missing ending, a billed try with no token, an absent client of a dialect, doubt after two bad disks and an engine's `400` were wider in part | Narrowed as the reader advised, and not read again |
| The audit waits longer for a verdict by a scheduler's measured starvation, and holds a resume to its own event's pods | The reader found both sound. A plain wait of 30 s was rejected |
| `api/test_flex.py` bears 4 s of silence, and lets calls start at once for 45 s | **Looser.** It had failed on crowded cores |
| `api/test_slow_links.py` has an easier `admission_s` for a slower upload, and `test_nginx.py` a deadline of 30 s | **Looser** in those limits. Both check more |
| `api/test_heartbeats.py` no longer checks giving up after read timeouts | It follows from waiting as the stock SDK does |
| `api/test_resume.py` and `test_long_histories.py` let an early resume read the records | It is the cost of reporting the billed hit |
| `api/test_cache_hits.py`, `records/test_departures.py` and `cluster/test_repeated_commands.py` | **Each lost a case:** a first connection that is still open, a pod that returns at once, and a live check of another customer's id |
| `scheduler/test_open_refusals.py` takes a cut-off region's `503` for right | One reader agreed that it is no bug |
| Tests that fill a pod have one tenant, or two | They follow from the room that is kept for other tenants |
| Three tests freeze a lone store's keeper before they delete a stream | The same assertions, but the store is not run as shipped |
| `engine/vllm/test_slow_engines.py` waits for two failovers in the test of hidden tokens | Its form as an expected failure waited for five. The test beside it waits for two |

The readers disputed these rows of [the review](rows-of-the-review.md): A28's cause is not known, A38 fails where tenants fill the memory, K21 and K22 are not shown to be
impossible, and the arguments of K29 and W12 leave a case out.

## The changes that had no reader, and what was restored

A model that had written none of them read 118777c6, and every function that changed in `tests/api` and `tests/cluster/store` from 5f4403d7 to 65b4b8f3. The rigs' classes were left out. Over 200 tests
went with the old request log, the tracking of calls, and the store's lending and giving back. Those were judged by their names, and [the cases of old bugs](cases-of-the-stale-scripts.md) by their bodies.

| Change | Verdict |
|---|---|
| 118777c6, five excuses of the API campaign | Four are narrower. The one for a missing ending had become **wider** for a try in the last 2.5 s, since a fault before that try counted. It now needs both conditions |
| The store's tests | As strict, or they follow a decided rule: a disk of another history is kept aside, and not given back. One wait for a folder to go was added |
| `test_true_outcomes.py` had lost a restart with a clock that goes back, and a second `503` in a cut-off region | **Restored** |
| `test_two_completions.py` no longer checked an early answer's status and length, a late try's tokens, or that its verdict is prompt and sure | **Restored.** The early answer is now `running`, with the open resume's length |
| `test_resume.py` compared only the choices of a late whole reply | **Restored,** but its cache hit may be `null`, as the manual says |
| The other changes in `tests/api` | Renames, or they follow the new records. That a busy tenant cannot push out a quiet one's records is no longer promised or tested, which is A17 |
| The core campaign's client follows a region's hint (28a7b45e) | Sound. The shipped client follows that hint too, and nothing is excused |

These were found looser by earlier readers. The new cases passed while their processes were paused for 40% of the time, but for the last, which ran unpaused.

| Test | What was restored |
|---|---|
| `test_flex.py` | `test_flex_waits.py` has its old times in virtual time, and the client's default timeouts on the steady clock |
| `test_nginx.py` | The deadline of 3 s, beside 30 s. With 3 s, a call that took over 1.5 s is not judged |
| `test_true_outcomes.py` | A reply that ends as a cut begins, and a store that leaves during a request or as it ends |
| `test_two_completions.py` | A receipt that may arrive apart from its completion |
| `test_cache_hits.py` | A first connection that is still open. The resume must report the billed hit, or none |
| `test_slow_links.py` | The default timeouts and the short deadline. **That case still failed,** and came back as an expected failure |
| `test_departures.py` | A pod that returns at once. **That case failed,** and came back as an expected failure |
| `test_repeated_commands.py` | Another customer gets a new id, live |

Another model then read that reader's own changes.

| Change | Verdict |
|---|---|
| `test_nginx.py` forgot earlier answers after a slow one, and had lost its dead scheduler with 30 s | Both are mended |
| The check of upheavals compared no answer after a restore from a backup, and let any request expire after a trim | Mended: every verdict that the store kept must be answered as before |
| [The steadier tests](tests-on-starved-cores.md) | **Looser, live:** a transport need only be chosen once, the steady clock can hide the emulator's own stall, two tests have 900 s, and no probe fetches an ending that is both new and nearly due |
| `test_slow_links.py`, after the fix for its restored case | It checked a sum of waits, and no upload. The upload is back beside it, and passes |

## The changes since e4f938ee

Models that had written none of these changes read them. They found the others as strict as before.

| Change | Verdict |
|---|---|
| `test_expiry.py`, `test_regrouping.py` and `test_departures.py` | **Looser:** one passing case in each became an expected failure when its fix was undone. Each is a known issue |
| `test_publishing.py` breaks the scheduler's connection as the store loses its settings | It keeps its assertions, and **covers less** |
| `test_node_census.py` allows a controller's connections to grow with the schedulers | **Looser** than the expected failure that it replaces, whose bound was a target of scale |
| The core campaign's client follows hints | No check is looser, but a client that ignores hints is no longer covered |
| The load generator goes on adding tenants while it makes progress | **Looser,** though it is set-up and judges no promise |
| `tools.audit.sdks` runs without garbage collection, and the live audit runs alone on fewer than 23 cores | **Easier,** with no judgement changed |
| The store's audit accepts a write that is in a node's archive | No exemption, since each node must still hold and serve it |
| The tests of two agents' unseeded prompts, and of a restart during a freeze | Each had lost an assertion. Those were put back, and not read again |
| The test of ranks in virtual time, for T20 | **Not as strict** as the one on vLLM was, since its ranks have one speed |

Nobody else read the dating of a trimmed log in `upheavals.py`, or the count of hits in `tests/real/test_vllm_requests.py`.

## The changes since e35dca9a

A model that had written none of these changes read them. Tests that were only added are left out.

| Change | Verdict |
|---|---|
| Four tests of look-ups without the store, in `test_outcomes.py`, `test_true_outcomes.py` and `test_lookups.py`, demand `503` for an ended request that cannot be resumed | As strict about truth, since each now allows one status code. **Looser about answering:** they demanded a `200`, two of them with every field of the final answer, and now compare only `last_known`. That is [the cost of a fix](bugs/bug-an-unanswered-append-reopens-a-final-answer.md), and widens W7 |
| `test_bills.py` and `records/rig.py` lose `stored_nearby_ms` | As strict. The field went with its code |
| `test_merging.py` waits for a backup in three more cases | Stricter. The old case keeps its steps and assertions |
| `protocol/schema.txt` gains `FactsStranded` | As strict. No earlier message changed |
| A new test in `test_lookups.py` demands doubt after a resume got `resume_mismatch` | No checker changed, and the campaign still fails seed 230006027. But `docs/api.md` **widened** the meaning of `usage_in_doubt` as that case was [judged no bug](bugs/bug-a-record-is-in-doubt-with-no-fact-lost.md) |

## The changes since 130ed6e0

A model that had written none of these changes read them, through `fe038814`. Tests that were only added are left out.

| Change | Verdict |
|---|---|
| `test_request_cost.py` adds writes, looks and syncs into one count of system calls | **Was looser** for syncs, which could rise by half within the slack. They have a bound of their own again. The other counts are closer than before |
| The API campaign lets a reply that was received whole be `unknown`, if another connection failed | **A new exemption,** which is [a stated limit](../docs/limits.md#statuses). `checks.py` allows it only where a rival reply was possible, but `bills.py` allowed it for any call. It now demands real engines and a client that resumes |
| The same campaign excuses an unsent ending only if its scheduler lost power or was struck over more than 25 s, and an error on a completed request in fewer cases | Stricter. The 25 s run from a scheduler's first fault to its last, so two short ones also count |
| Two expected failures in `test_two_completions.py` pass with `unknown`, where they demanded `failed`. A third case, and one in `test_lookups.py`, go from `completed` to `unknown` | Each still allows one status and one bill. **The promise is weaker,** by that limit |
| `test_lost_legs.py` replaces the expected failure about a retired trio | It demands `unknown` and not `completed`. The model of the roster now explores that retirement in every run |
| `test_recorder.py` gives a lone recorder's first end 0.8 s without the store, and not 0.02 s | **Looser** for that one end, which is the cost of waiting for the store |
| `test_rival_replies.py` waits 0.3 s, and not 0.1 s, before its resume | As strict. A trace shows that the engine used to be called only after a first move was on record. Now it is called at once, and the move is saved 0.25 s later. With 0.02 to 0.2 s the resume gets the attempt that is still on record, and no wrong token |
| `test_slow_engines.py` keeps an engine paused until a reply has been made twice | As strict. The seed, the pauses' least lengths and the assertions are the same |
| `test_envoy.py` admits the try that Envoy kept, and gives one test's health checks 30 s | As strict. The first also demands that only one try is left. The second judges no timing, and the test of a frozen scheduler keeps the shipped timeout |
| `test_purged_logs.py` waits 180 s for a new stream, and `frozen_state.py` 400 s for a start or a command | **Easier,** with no judgement changed. The first comes before any fault |
| `crowding.py` starts fewer tests on a busy machine | **Easier,** with no test's limits changed |
| `test_deployments.py` gives a slow engine's examination 140 to 180 s, and not 80 to 120 s | **Looser,** since an unproven engine is now asked for exact answers |
| Three tests of engines that round differently give them `trust=1` | As strict, since the comparison within a tolerance still runs. The case without it was an expected failure, and now passes |
| Tests of rollbacks to releases before 0.3.1, and of serving beside them, are deleted | That is no longer promised. The frozen states still cover their data |
| `test_nginx.py` sends 17 and 18 MB to be refused, and `test_dialects.py` reads our code from `error.type` | As strict, after a change of the product |
| Many tests of the API run in virtual time | The same assertions, and they **cover less** of uvloop and real sockets |
| The core campaign excuses a missed ending while no scheduler ran that its client may call | It applies only to the new requests that are bound to a geography |

## The records' speed work, since 6b6e6315

A model that had written none of these changes read those in `tests/records`, `tests/api` and `tools/audit/store`, through `7be0e94e`. Tests that were only added are left out.

| Change | Verdict |
|---|---|
| The store audit's plan `last-copy-on-a-learner` ends with an operator's restore, if a node asks for one | **Looser about recovery:** the store used to have to open by itself. The manual asks for that restore, and it excuses no write. A store that stays shut without asking still fails |
| The same audit reads archives when it works out which writes a wipe destroyed (`dc9ca1b7`) | **A wider excuse, by the old rule:** a write is excused only if the audit destroyed its last copy. It applies only after such a restore, and only to writes that were owed at it. A restored record that is on no disk before the wipe is still owed. But this plan no longer shows whether a restored archive reaches the other nodes in time |
| `test_request_cost.py` has bounds on calls that are up to 2.7 times as high | Stricter, since the meter had missed message handlers, but the old and new figures cannot be compared. One later commit **raised** the pods' calls for a chat on servers by 5%, and says why |
| Its idle second is counted once the pods rest | Its bounds on messages are far lower. It **covers less:** nothing bounds the five seconds before a pod rests |
| `test_backlog.py` finds the totals that stand still by their second, and not by their index | As strict. It compares seconds 44 and 119 |
| `test_expiry.py` loses an expected failure, and the model of a trio gains receipts, marks beside a backlog and two planted bugs | Stricter. One new case pins a limit: a late request within 0.25 s of dropped neighbours is not billed |
| `test_settler.py` passes `round_bytes` where it patched a constant, and `test_overload.py` takes its client as an argument | As strict, with the same values |

## The store's and the dealer's later changes

A second model read the first three rows' changes, and wrote none of them. It made the last change itself, and nobody else has read that.

| Change | Verdict |
|---|---|
| The pacer's tests count bytes in `Pace.charge`, and not `wait_to_send`, and run on uvloop | As strict. Both paths to a write call `charge`, and the limits are the same. They count what is charged, so a write that skipped it would show only in the total |
| `test_stalled_readers.py` builds `RelayEnd`s | As strict. The sizes, the timeout and the assertion are the same |
| The store audit looks in archives for a last copy | As strict. It does so only for writes that an operator's restore brought back, and on the surviving disks as well as the destroyed one. The `operator` step takes a node's word that it may have a last copy, but only one story has that step |
| `test_dealer.py` demanded that no pod changes model when nine equal models have six pods | **Looser about changes,** since that left three models without a pod for ever. It now allows one change for each turn of each waiting model, and a new test demands that every model gets a pod. With ten equal models on six servers, the share of requests that the fluid fleet served without waiting fell from 0.60 to 0.44 |

## Two tests of the lab that depended on one run's luck

A second model read both changes and agrees with these verdicts. It also found `176c8587` as strict, which tells a store node's keeper from its pacer by name.

| Change | Verdict |
|---|---|
| `test_leaks.py` shrinks the table of recent prompts from 64 to 20, as it does other tables that are bounded by a count | As strict. Since `931fb2a7` the least used engine fills its table only in the last round. Over 14 rounds it stays at 64 from the eighth on. The test still fails if the bound is removed |
| The test of lending in `test_engine_race.py` bounds the mean of five replays of the same requests, of which the first is the old run | The same limits, but **one replay may now exceed them.** Since `16f1db13` pods rest before the first request, which changes later random choices, and the old run went from 3 misses to 14 in a burst 140 s later. In 170 replays there were 342 misses before and 336 after, though four replays had more than 7, where none had. In 77 further replays it was the other way round: one (8) with resting, and two (8 and 13) with resting turned off. The test still fails without lending |

## Trouble at peak, member lists, the store's cost and Kubernetes, since 9211946e

A model that had written none of them read the changed tests of `baef9551`, `3acac27f`, `3cb09d16`, `58fdabf7`, `47227fd0`, `b0bd46b3`, `b6aec753`, `aa287a6a` and `108b6e2e`.
Tests that were only added, and changes of imports or signatures, are left out. It made the last change itself.

| Change | Verdict |
|---|---|
| Two tests of `test_registry.py` also run as large fleets, which get 110 and 150 s to come right, where others get 10 and 60 s | As strict for small fleets. **Looser for large ones,** which hid a pod's list being wrong for over a minute. Two new tests allow 25 and 15 s |
| The model of a queue in `test_shedding.py` reports its idle time | As strict. Every assertion stands, and the new rule now acts in each test |
| `test_up_again.py` loses its test of the digest that an earlier release gave the file | The code went too. It served only a running `up` from before 0.3.1, which is no longer promised |
| `frozen_state.py` waits for a store that gives its name, where it waited for a greeting | As strict. It is only a wait |
| `Leader.settle` in `test_kubernetes.py` waits for the watch before each round | The same assertions, but they **cover less,** since no round sees a watch lag unless a test asks. That hid a pod being made twice, which now has a test |
| The test of a pod that only another leader has seen no longer turns off that leader's watch | As strict. That leader now lists by itself after it makes a pod |

## The dealer's tests of turns and rises

A second model read `3917cb91`, `f88f4c41`, `0fb1353f` and `2cca7e2b`, and wrote none of them. One test was changed, and the rest are new.

| Change | Verdict |
|---|---|
| The test of bound models that take turns is no longer expected to fail | Stricter. It tries 4, 6 and 8 models where it tried 4, and a pod that is draining no longer counts as a turn. It does not bound the wait, beyond its 900 s |
| The head start for short prompts came with no test | Its only evidence is one simulated run on 108 servers |

## The shelf's changes to tests

A second model read these, and wrote none of them. It made the changes in the last column, and nobody else has read those.

| Change | Verdict | Now |
|---|---|---|
| `tests/plugin/test_plugin.py` let three modules import vLLM, PyTorch and NumPy | **Looser than it had to be.** Each could import all three, and `from lanternfall_vllm.shelf import worker` in any other module would have passed | Each has its exact list. An interpreter with no packages must register the plugin on an untested vLLM. The plugin must still have no dependencies |
| Its fixture blanked the shelf's hooks | **Covered less:** nothing showed that they stay off with the rest | The shelf's own hook is installed on the stand-in. No hook may remain on another version, or if either ability misses an internal. With no size, it must add no connector |
| The virtual collapse in `test_shelves.py` fell 100-fold, where a draft fell 25-fold | **Looser, and no longer needed.** Falls of 25 to 1,000 all end in a recompute, with a first token at 4.2 s. After falls of 4 and 10 the transfer ends, at 2.5 and 4.9 s | 25-fold |
| `tests/real/test_shelf.py` no longer waits for a probe to find a slow link, and sends one more prompt first | **Looser, as the design is:** a collapse now costs one transfer, and the manual says so. That prompt's plan was not checked | It must lose exactly one plan, and load nothing |
| `test_shelf_files.py` reads runs of pages | Stricter: it reads all three blocks, and checks their places | |
| `test_geos_campaign.py` lists `RemoteBlocks` as judged | As strict: `Borders` has a case for it | |

Their other changes only add tests.

## The reply path and watchers

A second model read every change that these made to an existing test, and wrote none of them. It made the last two rows' changes itself, and nobody else has read those.

| Change | Verdict |
|---|---|
| 27 transcripts lose 42 lines (`db5dfa47`) | Each line was a completion with `is_unsent`, and no byte that a client gets has changed. They **cover less:** no transcript now shows that fact's fields. A gap in the steps still shows that it was made, and `test_record_safety.py` still demands that it is saved first |
| `test_nginx.py`, `test_quotas.py`, `test_resume.py`, `test_slow_callers.py`, `test_server.py` and `test_several_cells.py` follow names that moved | As strict, with the same values |
| `test_record_safety.py` loses an expected failure, `test_events.py` gains closing transports and due streams, and `test_request_cost.py` lowers its bounds | Stricter |
| `test_cells.py` expects 18 to 24 usage reports a second for 36, and under 120 statuses for 198 | As strict, for the new design |
| `test_watchers.py` lets a pause be 0.08 s longer than without the relay, for 0.02, when a pod is cut off from the follower alone (`f995854a`) | **Looser, and its commit does not say so.** It also compares only the longest pauses of four seeds. Of twelve seeds, the longest differ by 0.16 s, so the relay does not keep even the new limit in general |
| `test_cache_hits.py` expects `null` for a resume from before the first token whose scheduler was killed | **Looser about what the client is told,** and the same about the bill. [The old figure could be wrong](bugs/bug-a-told-hit-is-not-the-one-billed.md) |
| The drill's ledger allows any cache hit for a call with a try that got no answer | **Looser,** since that try may be the one billed. Its other columns are as strict |

## The records and the native modules, since 9211946e

A model that had written none of them read the changed tests of `7cd417f3`, `a3033cb4`, `92118678`, `1ca57be8`, `6d1b11ba`, `06b23291`, `f01b76d5`, `7304c00b`, `33fe3b04`,
`b0915801`, `71d39585`, `bd477f8a` and `7da8a6c9`. Tests that were only added, and changes of imports, names or signatures, are left out.

| Change | Verdict |
|---|---|
| The archive's rig waits for 15 subscriptions, where it waited for 14 | As strict. The service has one more |
| The test of a replica's own files flips a bit in the last message's body, and not 100 bytes before the file's end | As strict. It now always damages the message that it means to |
| `test_billing_live.py` also freezes the settlers' processes | Stricter |
| `test_it_gets_them_during_a_long_turn_of_the_loop_too` is no longer expected to fail | Stricter |
| `test_nginx.py` sets `MAX_PROXIED_WAIT_S` without `raising=False` | Stricter. A misspelt name now fails |
| `test_events.py` scans for streams that are quiet or due, and writes to transports that may be closing | Stricter. Each earlier kind of case remains |
| The tests of timers moved to `tests/native` and back | As strict for the timers in Python. Those in C went with their tests |

## The shared call, and the last changes to tests

A model that had written none of them read the changed tests of `b40fb2c8`, `76a079ad`, `c10e7c16`, `7a2bbac0` and `d7bb8dd0`. It made the changes in the last column, and nobody else has read those.

| Change | Verdict | Now |
|---|---|---|
| The test of schedulers that are slow in turn switches off the 30 s rule | As strict about the budget, but it **covered less:** its faults no longer met the shipped rules | It first runs them as shipped, which must keep every promise, move some streams, and move no more than the budget alone |
| The test of a publication that is cut short expects `NotDone` | **Covered less:** it lost the exit code and the message on standard error | It goes through `main`, and checks both again |
| `test_cache_hits.py` expects `null` after a kill before the first token | **Looser about what the client is told,** as the first reader found. It still demands exact values, of the bill too | |
| The ledger allows any hit for a call with an unanswered try | **Looser than it has to be.** A try whose connection was refused cannot be billed, but the history does not tell it from one that was sent. Requests and tokens are as strict | |
| The client's tests use `SdkCall` for `Journey`, and one helper sets their clock | As strict. Only names changed in their assertions, and no test or case went. The front's `relay_to` now takes its limit on silence from the product | |

## The chart's regions, and stand-ins for lost boots

A model that had written none of them read the changed tests of `f5909584`, `0a935138`, `aae18fc2` and `5214a5a2`. It made the changes in the last column, and nobody else has read those.

| Change | Verdict | Now |
|---|---|---|
| The test of a start that its leader did not see end expects `noticed`, for `booting` | As strict: one `start`, no `stop` before 1,200 s, and then a failed boot. The new state orders a stand-in, and nothing bounded how many | A new test allows a slow boot one stand-in |
| The two-region test accepts more abilities than `continues` and `shelf` | Looser, and harmless. It still demands both, of exactly two pods | |
| `_PROMISE_S` went from 12 s to 18 s | Justified: with 12, three of the new test's four cases fail, on gaps of up to 12.7 s. That test bounds the gap, and sends no request. With no controller, waiting requests now get their `503` 6 s later | |
| The test of a removed model still allowed 15 s | It was not changed, and the product was. But the manual now promises about 3 s | It allows 3 s, and fails without the product's change |
| The large region's test prints the mean of 20 quiet rounds, for the median of 7 | As strict, since it asserts no time. The mean counts skipped rounds, and the full ones are printed too | |
| The market audit counted a zombie as a pod that outlived its notice | **Wrong,** where orphans are reaped only every 2 s | It counts every process that is no zombie, at the same deadline. A test checks both kinds |

## Images in chat

A model that had written neither read the changed tests of `6b686d65` and `dbd91f08`.

| Change | Verdict |
|---|---|
| `test_long_contexts.py` equates the client's limit with the limit for images, and only bounds the one for text | As strict about the client, which still refuses only what no fleet takes. It **covered less,** since it no longer pinned the 16 MiB for text. `test_images.py` now sends a fleet of text more than that |
| `test_nginx.py` sends 34 and 35 MB, where it sent 17 and 18 | As strict. Both are just over the new limit, and the assertions and times are the same |

That reader then changed three tests of images, which nobody else has read. They cut short a JPEG in place of a PNG, so that the engine is still the one to refuse it.

## The cheaper settler, and the log that never worked

A model that had written none of them read the changed tests of `7bddadb1`, `c1867fe8`, `323bd0cf` and `ad5d4c36`. It made the last row's change itself, and nobody else has read that.

| Change | Verdict |
|---|---|
| Five `resumed-*` transcripts lose one line each | Each was the first leg's move, and the end after it has the same position, digest, hit and plan. No byte that a client gets has changed. 26 transcripts still show such a move, and 31 tests there fail if progress is never recorded |
| `test_plain.py` no longer compares a waived plain verdict | As strict. The quick way no longer makes one, but hands the request to `outcome`. If it ignores waivers, all 30 seeds of the comparison in that file fail |
| A stop on a bad disk that heals after 40 s is no longer expected to fail | Stricter |
| Three tests pack the verdicts that they append | As strict |
| The test and the seeds of a log that never worked demand service, where they allowed `503` | They now allow `resume_timed_out` by the deadline, since [the refusal is gone](a-log-that-never-worked.md#options). The bounds on traffic are the same |

## The door

A model that had written none of them read the changed tests of `8ac80e84`, `2f591b5d` and `07b02300`.

| Change | Verdict |
|---|---|
| The real `test_continuing.py` expects `(continues, door)` in the status | As strict. It is still the exact list |
| The new test of gaps allows 250 ms, rounded to a millisecond | It loosens no earlier test, and the rounding is under 0.5 ms. It has no slack, so it shows that the door adds nothing to the longest gap, and not that real gaps keep under 250 ms |
| A warm reply may cause no scrape, where it could cause one for each health check | Stricter |
| The swap of an engine comes at two times, where it came at one | Stricter |
| `test_plugin.py` also takes an internal of the door away | Stricter |

## The store's majority

A model that had written none of them read the changed tests of `16f23a8b` and `6d1ef9b1`, and ran each against code with its fix taken out.

| Change | Verdict |
|---|---|
| `test_reads_cross_no_link...` listens for other nodes' reads at one node, where it counted the links' bytes | As strict about where a direct read goes, and it fails without the routes' permission. It counts no bytes, but the old count included other traffic |
| `test_store_visits.py` runs the campaign's check of a start | Stricter about the crowd: all four seeds fail if the staying pods double again. It **covers less** of `Membership.read_once`, which it stands in for. By hand, three real pods that could not stay found a scheduler of another name in 11 s |
| The test of a starting scheduler in `test_far_clients.py` is no longer expected to fail, and its known issue is gone | Stricter, and it fails if only pods read from a replica. [The outage itself](the-stores-majority.md#what-a-second-tester-found) came back on `130ed6e0`, and not on this code |

That model then moved `Archiver.make_room`, which only tests called, unchanged into their `conftest.py`. Nobody else has read that.

## Early frames with a margin

A model that had written neither read the changed tests of `b291b0a6` and `2838aa8d`, and ran each on seeds 1 to 6.

| Change | Verdict |
|---|---|
| The test of shedding runs for 10 s, where it ran for 5 | **The product is no worse, and the old window was too short.** In 5 s, shedding refused 830 against 1,126 before `005c6c41`, and 841 against 1,122 after. In 10 s, it was 2,077 against 2,399, and then 2,071 against 2,406. In 5 s it sheds only 14 to 44 requests, and seed 1 had a margin of 8 where the others had 40 or more. In 10 s all twelve runs pass, by 19 or more, with the same assertions |
| `test_rough_hosts.py` no longer demands that early frames halve the streams that fall behind | **Looser, but the old test was chance.** It compared counts of 0 to 10, and holds on three of the six seeds. Together they had 17 against 45, though as many requests were good either way. The study does not run on the older commit. Two tests of `test_early_frames.py` fail without the margin, so that is still covered |

**`test_bound_models_take_turns_during_faults_and_stay_inside_their_geography` failed from `9ebf700f` until [it was split](#the-last-changes-since-88526b63).** Its first seed serves 4 of 20 bound requests, where it served 14, and breaks no promise.
Of the 20 seeds from 21000000, 18 serve exactly as many on that commit as on `019d712c`, just before it. But 8 of the 20 already missed the test's bound of a half, and two served none.
In this seed the controller's deals differ from 48 s on, and later faults then pick other pods. A turn takes about two minutes of a run of four, so few models get one. With the faults' events left out, it serves 12.
**Wrong guess:** that one preemption, which now hits the home region, was the cause. Without preemptions it serves 3. A replacement should count turns in a run that is long enough for all of them.

## The last changes, since 88526b63

A model that had written none of them read `af58c543`, `c6bb766f`, `7d11fac5` and `1a791090`. It ran their changed tests once, except the audit's, and planted no bugs. The counts of requests are the author's.

| Change | Verdict |
|---|---|
| The test of an image's blocks has one engine, where it had two | Stricter about blocks: another image must hit exactly 128 tokens, and the prefix index must learn all three blocks. It **covers less,** since it no longer shows that a repeat is routed to the engine that has its image. The old test failed once, with a hit of 128 for 384. That the other engine got the repeat is inferred, and was not reproduced |
| The test of bound models demands a turn and one served request on each seed. Its bound of a half is now an expected failure | **Looser.** No passing test bounds the share that is served. The expected failure stops at the first seed (3 of 20, earlier 14), so the second is unbounded too. The promises are checked as before, and the demand for a turn is new. Over 24 consecutive seeds, 222 of 457 were served at `88526b63`, and 223 now, so the old pass owed much to its seeds. But 226 are served without turns, which the old test also passed: **these seeds show no gain from turns** |
| Two tests and the seeds from 310000000 demand service before the log works, where they allowed `503` | Stricter about admission, and the ending must now come within 1 s of the deadline. **Looser about resumes:** an accepted stream had to complete, and may now end with `resume_timed_out`. That follows the product, which gave up the guarantee. The planted bug is now a refusal, so no test shows that the check catches a late resume |
| The market audit ignores zombies at the end of a notice | Looser only in name, since a zombie runs nothing. Any other process of the group still fails the audit at the same time, and a test checks both kinds |
| A drill judges the streams that are still open 120 s after its last phase | As strict or stricter. It used to wait without end. An accepted stream now counts as lost, even if its deadline is still to come, and any other as refused or an error. None can count as good |

It also skimmed the removed lines of all other tests and checkers since `88526b63`, and found no weakened assertion that lacked an entry. These changes had none:

| Change | Verdict |
|---|---|
| The tests' kube-scheduler looks again at an unschedulable pod after 10 s | **A kinder rig** than a cluster with the default, where a missed binding can outlast Helm's wait. No assertion changed |
| The campaign allows no continuation from any token for a reply about an image, and judges an offer's pieces as a whole | Stricter |
| The test of when a Kubernetes notice began is no longer expected to fail | Stricter |
| `test_leaks.py` no longer exempts the records' stores in memory, and `tests/providers/metadata.py` is gone | As strict. Both moved to the lab |

## Since be52114d

A model that had written none of them read every removed or changed line of the tests, the audit, the campaign's checks and the load generator's judge. The audit did not change.

| Change | Verdict |
|---|---|
| The test of a held resume set the new threshold to zero, in order to see its tenant refused elsewhere | **Looser, and restored.** Its whole file passed with the rule switched off. The far schedulers now see the lanes 65% or 50% full, and the test fails with a threshold of 0.4, 0.7 or 99. A third model read that, and found it stricter |
| A resume from before the first token, with logprobs, is no longer expected to fail | Stricter. Both cases fail without the fix. If pods start afresh for every resume, another test fails |
| A look-up beside a retired trio must be `unknown` before it is final, too | Stricter. It fails without the fix |
| The window for catching up is two round trips of the quota, where it was one | It follows the product, within the same 10%, and fails for three. A new test keeps the window within the pacer's queue. Nothing tested that the widest link now sets it. A later test does, and fails if the narrowest does |
| The pacer's tests of order and quota also run as a server's route | Stricter. The old cases remain |
| A stalled link may carry 1.2 times the usual summaries, where it could carry 4, and a changing cell twice, where it could carry 3 times | Stricter |
| A drill cuts deadlines to 70 s after its load, where it judged all open streams after 120 s | As strict about loss: a stream with no ending by its deadline is lost, and the test also demands its description. A stream that is only very slow now ends with an error |
| The first machine of a drill listens to the others, where it gathered from them for a bounded time | As strict about machines that left or are silent. It **covers less,** since the bound on the wait has moved to code that no test runs with a silent machine |
| A drill's rolling restart takes every pod, where it took as many as there was time for | Stricter about pods. It **covers less** of the store in a large fleet, where it restarts one store node for each 120 s, and not all |
| The tests of the front's uploads, the dashboard's view and real images pass other arguments | As strict. No assertion changed |
| Two cases of the campaign through the API are new expected failures | They loosen no test, and the campaign has no excuse for them. The limits describe both |
| The bound of a half on served bound requests is an ordinary test on its two seeds, and an expected failure on a third | Stricter. The bound and those seeds are the same, and each seed is now judged by itself |
| The three frozen states of `09c286b` were made again with a retention of 50 years, since their 48 hours had passed | As strict. No assertion changed, and each has as many keys, requests and answers of each status as before. A new test of every archive's retention fails on the three old ones. They are no longer quite what that release writes, so **nothing tests opening a log that still has its limit of 48 hours.** The changelog warns of that limit |
| The stand-in for vLLM skips a null text beside an image | As strict. No assertion changed |
| A reclaim in a fleet of two regions is a new expected failure | It loosens no test. The new test for three regions passed on 60 seeds, where it runs 6 |

## Since 0.4.0

Models that wrote none of the changes read most of the changed tests. What they found less strict in the tests of restores, of pools' flags and of a call's longest try was tightened again. These remain less strict, or were changed too late for a second reader:

- `test_bills.py`: the bound on free work grew by 164,000 tokens, and hopeless deadlines left it. An expected failure now shows those.
- `test_settler.py`: the test of pauses checks the formula and not the runner, and ten rounds became 30 s.
- `test_departures.py` kills a scheduler that it used to stop, since a stopped one now closes its trio. `test_retired_trios.py` forces a precondition that held by luck.
- `test_usage.py` expects a hole after a retirement. `test_expiry.py` has marks 30 s later. `test_full_log.py` fills the log through the recorders' own limit.
- `test_excused_cases.py` lost the expected failure of a regrouping, whose seed now passes with no fix.
- The campaign through the API requires one bill for each call once corrections are added. The rows alone may still bill a longer try that began after the first one's deadline. Its rule for a first try with no receipt was changed as a second reader asked, and that change had no reader of its own. A liar that itself stopped its reply may get a mismatch.
- The campaign of needs counts a failed start against its quota until its `stop` ends. Its new check `starved` asks only for turns of one step, and an expected failure shows two.
- The store's audit goes on after any restore that says "all else was restored", so it cannot see a sound restore being refused. It still demands every owed write.
- Gates that signals stop, and that are then dropped, now leave a hole. Only drained ones keep the assertion that there is none.
- The cap of eight kept attempts went with its two tests, so a tenant with no limits is bounded only by its fair share.
- The test of a long word's memory runs in a process of its own, after it failed once in a shared one. The cause is inferred. The real test of default flags has roomy objectives.
- The test that most bound requests are served was moved out of the faults, after one seed fell from 14 of 20 to 5 by an unrelated change. A second reader found that less strict, and it is back. Its figures still swing with any change.

## Loosened tests, taken up again

A model that had loosened none of them went through the list above, and the earlier ones that were still open. Nobody else has read these changes.

| Test or checker | Now |
|---|---|
| The settler's pauses, which had shrunk to a formula | **Restored** in `test_settling_pace.py`, on a running settler in virtual time |
| `test_departures.py` killed a scheduler that it used to stop | **Restored** in `test_unstarted_recorders.py`. Only the old last step is left out, which demanded that verdicts wait |
| Large fleets had 110 s to mend their lists after schedulers died | **Restored** to 10 s. They take 3 |
| They had 150 s after random faults | The old 60 s holds again for all but pods' lists. Those took up to 103 s, since a pod that moves rereads its list within 90 s by design, and they have 120 |
| No planted bug showed a late resume | **Restored** in `test_late_resumes.py` |
| A new fleet's resume may time out | It is an expected failure in `test_open_losses.py` |
| The audit passed a record whose totals it had not read | It fails |
| Hopeless deadlines had left the bound on free work | They have a passing test of their own. The further 164,000 tokens are the eight repeats that the manual allows |
| A repeated image's routing, and two stopped nodes of a trio | Both had been restored already |
| The test of a page that is read again waits 30 s, for ten rounds | Left. The settler has no rounds any more, and it asserts the same total |
| Lending is bounded on a mean of five, and early frames need not halve late streams | Left. The single runs were chance, as their rows above show |
| Completions that are `unknown`, and a resume's `null` hit | Left. They follow [a limit](what-no-fix-can-remove.md), and each still allows one answer |
| A lone recorder's 0.8 s, and an engine's 180 s | Left. They are the measured costs of fixes |

**Which excuses are needed.** 180 random seeds of the campaign through the API, with 2,880 clients, were judged again with each excuse narrowed or switched off. None failed with the excuses as they are.

| Excuse | Clients that needed it |
|---|--:|
| A connection's end was lost with its scheduler | 108 |
| A mismatch after a lost attempt | 44 |
| Two bad disks of a trio | 32 |
| A struck scheduler fell silent | 9 |
| A rival reply | 1 |
| A late or overtaken resume, a mismatch with no lost attempt, `engine_error`, and any recovery over 2 s | 0 |

So few seeds cannot show that a rare excuse is needless. Only those were narrowed whose bugs are known to be fixed.

## Since bb50bcaa

A model that had written none of them read every changed line of the existing tests, the campaign's checks and the audit. It ran the old versions of 13 doubtful files on the new code, and read the rest. It ran no test on real vLLM. Nobody else has read its own changes. All that this section does not name is as strict as before, or stricter.

| Test or checker | Verdict |
|---|---|
| `test_departures.py` drained a pod that it used to stop | **Looser, and it hid the cost of a fix.** If a pod that no controller rents is stopped by a signal, a peer's crash left a gap. That fix was undone, and the case is back and passes |
| `test_watchers.py` compares only the longest pauses within 20 ms | **Looser.** One seed still pauses for 0.38 s instead of 0.24, so the old expected failure is back. The passing bound for each seed is stricter, at 0.17 s for 0.22 |
| `test_counted_hits.py` gave the engine's counters one client instead of two | **Looser.** The case of two still fails, as the limits say, and is back |
| `test_true_replies.py` lost the draining engine whose flags are not known | **Looser.** It still fails, and is back |
| `test_vanished_engines.py` passes because its engine never preempts | **Looser.** A lost stream still waits for over a minute if its engine then preempts any request. That is a new expected failure |
| `test_limits_of_resuming.py` lost the seeded reply whose client is away | **Looser.** It now passes after 50 s, but gets `resume_mismatch` after 65, so it is back with that wait |
| `test_excused_cases.py` adds the corrections to a retired trio's bill | It follows the fix, but left the final answer's known issue with no test. Both cases now run. Its checked resume after two lost disks now demands the error that the limits state |
| `test_contests.py` has a new expected failure, and `test_bills.py` waits for the product's own constant | **Looser, and bounded again.** A keyed call must be final within 18 s of a cut. The tries in random order also run again after a silence of 5 s, with the far mark after its facts |
| `_right_try` and `_completed` in the campaign's bills | **Looser, within bounds.** A correction may raise a bill in doubt, but only to the tokens that were written. A waived, disputed try whose ending was never written no longer counts as completed. The old and the new check both passed all 1,930 calls of 83 fresh seeds, so neither allowance is often needed |
| `is_hopeless`, and the campaign's excuse for a late return | Stricter. The first excuses a refusal only by the reply's true length. A checked resume may now get a mismatch after two lost disks, as the limits say |
| `test_usage_exchange.py` lost its expected failure | As strict. `test_token_claims.py` shows the same burst through the API |
| `test_pauses.py` waits 10 s for a record, where it waited 5 | Looser only in patience, with the same assertion and one more case. It is left, since it runs in real time |
| `test_full_engines.py` lost the engine that crawls and answers probes | Such an engine still stays in service. The harm was that it kept a reply, and a new test shows that reply leaving it |
| `test_unlisted_settings.py` lets an examination force a tool call | Looser by design. `test_unenforced_schemas.py` checks the backend of an engine that has a tool parser |
| `real/test_default_flags.py` asks the engine for its own replies only afterwards | **Looser, and left.** Only the stand-in now shows hits beside another client |
| The tests of nodes from before 0.4.0 | They went with their code. A command can no longer lift a restriction while such a node is listed |
| `test_holdings.py`, `test_dialects.py`, `test_whole_identity.py`, `test_awaited_attempts.py`, `test_far_lookups.py` and `real/test_images.py`, since 0.4.0 | As strict or stricter. The chart's test moved to `test_unlisted_settings.py`. A resume must now lose a scheduler besides the store before it waits |
| The campaign's bills, since 0.4.0 | Stricter about two unfinished tries and about corrections. It is looser in one way that follows the product: a longest try that is billed may waive the others |

Three more known issues now have expected failures: a completion whose scheduler never returns, the place that a client of 0.4.0 keeps, and uploads that cannot be seen to advance. Unpaced small calls and an aged store's start still have none.
