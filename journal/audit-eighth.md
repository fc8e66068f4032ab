# The eighth audit: real machines, and flex work that waits

The checker wrote none of the system. It found four faults, and three are fixed, each with a test. No run showed a wrong, repeated or retracted token, a clean short reply, a final
answer that changed, or a limit exceeded. Runs are live, with default shedding, unless marked. Those on one machine had four cores each, shared at times with the checker's own small jobs.

## What is promised

| Promise | Result |
|---|---|
| A completed stream is the reference's, and no token is ever changed | Kept, on racks, servers and real vLLM, and across machines |
| An accepted request ends before its deadline | Kept, counting from its arrival. See "A slow connection" |
| Shortage is met at admission, and a resume never gets `429` | **Broken** by fault 1. Two accepted requests also ran out of time, with an explicit error |
| No memory and no link's share is exceeded, and nothing is held afterwards | No limit was exceeded. Memory was **held** too long once, in simulation: fault 4 |
| A final answer never changes, and nothing reported is false | Kept. 5,571 answers were the same after one machine was replaced and all three were killed |
| A revoked key stays revoked, and `publish` names whoever has not heard | Kept, also for a request that is deferred |
| One tenant cannot shut the others out | **Broken** by fault 2. Kept in all 22 rounds of attacks |
| Deferred `flex` work starts at once on an idle fleet | **Broken** on servers by fault 3 |
| What the store has confirmed is kept | Kept in 23 of 25 rounds. The other two damaged all three disks: see below |

## The faults

1. **Deferred requests held their tenant's `max_streams` against a resume.** They had been promised nothing, yet an accepted stream waited behind them for 28 s and timed out. Now the newest of them gets `429`.
2. **Deferred requests had one queue for all tenants.** Behind one tenant's thousand, another's single request had not started after a minute. Tenants now take turns.
3. **Live, every idle server looked busy.** A pod read the clock twice, and so reported a wait of 40 µs, which schedulers took for a queue. The simulator's clock stands still, so no simulation showed it.
   403 of 410 deferred requests waited 450 to 675 s, mostly beside an idle fleet, and the audit's own verdict was a pass: we noticed because the run was slow. Now the last starts 32 s after the load ends.
   The same figure sets prices and the size of the decode pool, so live results on servers from before `bedb093` were made with it. Racks, and real engines with no KV connector, were not affected.
4. **Not fixed: `lanternfall campaign --seeds 1 --seed 180024` fails,** as it does at `4162fe8`. Two streams whose scheduler was wiped stay on their pod for over a minute, with no token, and are then freed.
   By reading, the simulated engine does not move a first token's timer when a thousandfold slowdown ends. No client was harmed.

## On real machines

Three virtual machines of three cores ran `laptop` at `4162fe8`, and a fourth ran the clients. **This was not repeated on the final code.** Beside the audit's 10,756 requests, the stock SDK and the shipped client sent 5,351,
directly and (but for the TLS run) through Envoy, and settings were published 51 times. The shipped client completed every stream that was accepted.

| Faults | Requests | Verdict |
|---|--:|---|
| Partitions: two-way, one-way, three-way, and from the clients too. Machines frozen for 8 and 25 s, and one killed | 2,908 | Passed |
| Clocks an hour fast and ten minutes slow. 10% loss with reordering, 300 ms of delay, a slow disk. A machine destroyed, and replaced with an empty one | 3,252 | **Failed**, by one request |
| Hostile tenants throughout. Partial and one-way partitions, a restart with a wrong clock, and all three machines killed at once | 2,311 | Passed |
| TLS on every hop. A one-way partition, a stop, a freeze, a full disk, 30% loss, and a link of 1 Mbit/s | 2,285 | Passed |

`publish` took up to 37 s while faults followed one another, against 4 s in calm. Under the hostile tenants a scheduler grew to 654 MB.

## On one machine

| | `77929d3` | `bedb093`, after fault 3 |
|---|---|---|
| `tools.audit` on `laptop`: requests, faults | 2,545, 30: passed | 2,561, 30: passed |
| The same on 12 tiered servers | 3,019, 20: passed | 2,981, 20: passed |
| The overloaded servers of [the seventh audit](audit-seventh.md), unchanged | 2,759, 8: **failed**, by one request | 2,763, 8: passed |
| Those servers, with a quarter of the requests deferred | 1,976, 8: exact, but **fault 3** | 1,890, 8: passed |
| Deferred work while schedulers, pods and the store fail, keys are revoked and clients hang up | Passed, on racks | Passed, on servers |
| `tools.audit.sdks` | 1,453: passed | 1,563: passed |
| Two real vLLM servers at one request a second, a quarter with deferrable deadlines | 170, 19: passed | 171, 19: exact, but **one ran out of time** |
| The 31 scripts that reproduce known defects | All pass | The six on real vLLM pass |
| `campaign` (simulated) | 599 of 600, and 200 hostile | The same 599 of 600 |
| `tools.audit.tenants`, `doors` and `readers` | Passed; the worst round was 99.3% good | |
| A flooded scheduler with a tenth of a core | 1,045: passed. Only the flooding tenant was refused | |
| `tools.audit.store` | 25 rounds: one **lost** writes, and one **stuck** | |

Before those, at `5c80d0c`, 15 deferred requests waited eight minutes beside a full fleet, and then completed.

## The other failures

- **A slow connection.** Under 10% loss a client took 1.00 s to connect, which is what a lost SYN costs. Its `deadline_exceeded` came 0.95 s early counting from when it sent the request, and 0.05 s late counting from when it began to connect.
  [A deadline counts from arrival](../docs/guarantees.md), so no scheduler could have known. The checker's rule was left as it is.
- **The overloaded servers are better, and not cured.** One request missed, where 11 to 15 had. It lost its pod, then its scheduler, which was frozen and cut off, and then its next scheduler, and had 246 of 250 tokens.
  Fault 3 is not known to be why, so the later pass does not clear it. The runs are also easier than before: the kill takes the servers that hold streams, now 6 or 7 and then 8 to 10. And [refusing sooner](time-in-hand.md) has a price:
  918 and 951 requests completed, and 1,043 on a trial copy of the fix, which also passed. The older code completed 1,072 and 1,128.
- **The real engine was too slow after its partner was killed.** The one that was left had about 20 streams on one thread. A reply of 400 tokens had 389 at its 40 s deadline, and got its error in time.
- **The store's two rounds** are [the known ones](audit-of-the-store.md), in code that has not changed. With all three disks wiped within seconds, 27 confirmed appends that a learner had copied were not in the store. With two wiped and the third rolled back, it stuck.
- **nginx with its default settings** takes a scheduler for dead when a deferred request waits for 60 s, and then answers `502` to everything. [The API's page](../docs/api.md#flex-work-that-waits) now says what to set.
- **A tenant whose work is deferred counts as active,** so the others are held to their shares. Simulated on `laptop` at 86% load, with no shedding, that cost another tenant 21 refusals in 20,617. The same work from its own tenant cost none.

## What stays `unknown`

Of the accepted requests that did not complete, in each set of four audits:

| | Real machines | `77929d3` | `bedb093` |
|---|--:|--:|--:|
| Resumable | 199 of 846 | 231 of 580 | 224 of 605 (37%; from 16% to 58% by run) |
| Without `X-Resumable`, or not streamed | 0 of 289 | 3 of 230 | 8 of 234 (3%) |
| All | 18% | 29% | 28% |

The seventh audit had 41%. No rule has changed, so that is a difference in the faults that were dealt, and not a gain. [None can be settled by a pod](saying-unknown.md).

## Not covered

Power cuts, Kubernetes, the full-size fleet, and real engines with a KV connector or on several machines. The campaign has no deferred work. The runs on real machines, on real engines, with deferred work and with a starved scheduler used scratch scripts.
