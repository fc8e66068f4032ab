# A11: Admission accepted more long replies than could finish

**Status:** given up

**Found by:** the outside review of 0.2.0

**How it showed.** With no fault, a server accepted 100 replies of known length, and 6 completed. On vLLM 16 were accepted, each with twice
the time that it needed alone, and none completed.

**Cause.** Admission counted only the next 192 tokens of memory, and asked only whether a step stays within the TPOT objective.

**Fix.** An offer says how long its reply is known to be (`ignore_eos`, `min_tokens`), and how long recent ones were. The pod reserves
memory for the longer. If a known length needs quicker steps than the objective to end in time, the pod promises them: its admission, its
lanes and its mixed prefills all work to that target until the reply ends. It declines a request that it cannot give them to, unless that
request was too long for its deadline even alone, when it arrived. A guess at a length is never held against a deadline.

A review found that the guess was shared: after one tenant's long replies, 150 of another's 200 short ones were refused for memory that they
would never use. Each tenant now has its own guess, which `ignore_eos` replies do not move.

**Test.** `tests/scheduler/test_what_can_finish.py`. `long_replies_are_overbooked` (18 of 18 complete) and `admission_ignores_deadlines` (8
of 8) exit with 0. Two tests of replies that outgrow memory, and one of what a whole reply reserves, now ask for replies of unknown length,
since known ones no longer can.
The second script needs idle cores, since admission plans with the speed that the engine has had so far. It once exited with 1 on shared ones,
and did again when six busy processes joined its three cores after calibration: 5 were accepted, and all ended with `deadline_exceeded`.
The shared guess: `tests/scheduler/test_other_tenants.py`, its first test.

**Cost.** None was seen near goodput, for this and all other fixes to admission and recovery together (`lanternfall sim --scale 0.025 --seed 11
--warmup 150 --seconds 60`, one run each):

| Good share | Load | Requests a second | `09c286b` | After |
|---|--:|--:|--:|--:|
| `peak`, racks | 1.0 | 637 | 99.67% | 99.67% |
| `tool-loops`, racks | 1.2 | 1,079 | 99.99% | 99.99% |
| `peak`, servers | 0.85 | 544 | 99.01% | 99.22% |
| `tool-loops`, servers | 1.0 | 877 | 99.61% | 99.93% |

Those workloads state no lengths. Replies of known length
hold all their memory from the start, so fewer run at once, and one with a tight deadline lowers its whole pod's capacity while it runs.
`Reply` has five new last fields.
One request could so have kept a pod from every other tenant. So in a fleet of several tenants a promise takes at most half of a pod's
decode time from the others. It holds in full against its own tenant's streams and prefills, which are declined there. Memory that is
reserved counts against its tenant's share.

That half was also given away when nobody needed it. Servers pack their streams, so another tenant's went beside the tight reply while other
servers stood idle. A pod now reports that it has such a promise (`Load` has one more field), and a new request is planned without those pods
first. No pod declines anything more, and there is no such preference if it would lose a cache hit, or if over half of a region's decoders have one.
Replies with 1.15 to 2.2 times the time that they need alone, on two or four simulated servers beside another tenant's work, missed 20 times in 180, and now 6.
The cost fell on the other tenant only where its long prefills nearly filled the fleet: 84% were accepted where 97% had been, and on two servers 59% where 69% had.
`lanternfall sim --scale 0.025 --seed 11 --warmup 30 --seconds 30 --workload peak` gives the same figures as before, since it makes no such promise.
The test is `test_another_tenants_streams_are_not_packed_beside_a_tight_deadline_while_other_pods_have_room`, and the two after it guard the other tenant.

What is left cannot be fixed on one pod. A reply that needs over half of it, and another tenant that comes later, cannot both be served. To
keep the promise would let one request shut the others out, and to make none would refuse it on an idle fleet, where it nearly always ends in
time. One case of `test_among_several_tenants_later_prefills_do_not_make_a_very_tight_deadline_be_missed` is expected to fail, and shows the miss.

Nor can a pod keep a promise if its engine then slows below the pace that the reply needs even alone. It cannot know that when it accepts, and planning for half of every
engine's speed would refuse replies that nearly always end in time. Such a reply is moved only once its pod is too slow for `tpot_ms`. On a real engine a move makes it
again from its start, for which a tight deadline has no time. One case of `test_a_tight_deadline_is_kept_if_its_engine_then_slows` is expected to fail.

**Known issue.** A reply whose deadline needs much quicker tokens than `tpot_ms` can be accepted and still miss it if its engine then slows, or if other tenants' work has no other pod to go to, is cached on that one, or comes in its first half second, so allow `tpot_ms` for each token.

**A last attempt (K26).** Pods held every promised step against all tenants, and made no promise that needs over half of a pod among several. That deleted code, but an idle fleet then refused replies with 2.4 times the time that they needed, which nearly always complete. With [the refusal of replies that are too long](bug-reply-too-long-for-its-deadline-is-accepted.md), over 40 of about 2,000 tests failed. It was undone.

## The exact conditions of the limit

**A reply whose deadline needs much quicker tokens than `tpot_ms` can be accepted and still miss it.** It happens if its engine then slows, or other tenants' work has to share its pod. Allow `tpot_ms` for each token in the deadline. *Why:* Admission cannot foresee an engine's speed.
