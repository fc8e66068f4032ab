# A24: Accepted streams ran out of time when most overloaded servers were lost

**Status:** given up

**Found by:** the outside review of 0.2.0

**How it showed.** Ten of twelve slow, overloaded servers are killed, a region is cut off, and its schedulers freeze. Two to twelve accepted
streams in 1,000 missed a deadline of 40 s. Live, one stood at 117 of 120 tokens for 31 s while new requests were admitted.

**Cause.** Traced in the simulator, with each pod's queue printed beside each missed request's offers. There were many.

1. A server that had started a few recovered streams gave the next recoveries 2 ms of each step, and went on taking new streams.
2. A recovery was awaited for as long as the planner's guess, and later for half as long again as its pod's quote. It stayed in that queue
   when idle servers returned, when its prefix had been computed elsewhere, and when the pod's region was cut off.
3. A recovery that shared a prefix waited for the job that was computing it, which kept its own place at the back of the queue. Whole
   servers stood idle for 15 s behind one such job, and declined other recoveries because their queues looked long.
4. A busy server would not hand over a prefix that it held, so most servers spent 6 s computing the same one.
5. A reply that was nearly done went last, though another failure would mean making all of it again.
6. Recoveries slowed a server's running streams to a third of their speed, whatever those streams' deadlines.
7. A resume whose pod was out of reach made its reply again from the start, and never asked that pod again.

**Fix.** In the same order:

1. A recovery within a minute of its deadline gets over half of a server's time, and a server takes no new work while recoveries want its lane.
2. Such a recovery is looked at each second. It is hedged if its region is silent, or if another pod would take about half as long.
3. The job takes the place of the most pressed recovery that waits for it. An idle lane takes any recovery that can start at once, and nothing
   waits for a job whose own prefix is overdue.
4. A recovery's export goes before all else, even at a server that has just declined its prefill.
5. Its place allows for its whole reply.
6. They do so only while every stream can afford it. (At first one long reply forbade it, however much time that had, or even if it could
   never end in time. Now only a reply's next 192 tokens count as slow, and one that must miss does not count.) A recovery is promised quick steps when it starts to decode, and not while it is queued.
7. It asks that pod each second.

The second and last apply to simulated engines only. Simulated misses fell from 16 of 28,392 to 2 of 37,011, and streams that took over 30 s
from 3.6% to 1.4%. Seeds that nothing was tuned on had 1 of 32,708. Keeping recoveries' streams off prefill servers, and having the waiters of a cancelled job choose a new one, did not help.

The two that were traced had waited 12 s for a first token, as their objective allows, then lost their pod, and then the next with its region. The
other way to miss has no fix in the servers: if pod and scheduler are lost together, only the client has the tokens, and making them again may
take longer than is left. Only copying every stream's tokens to another region as they are made would help, and not on real engines, which make a reply again from its start.

A later search for a miss to trace found none. The same faults were simulated with one tenant and the campaign's clients, half of whose resumes send
no text back: none of 56,000 accepted requests missed in 35 seeds, and none of 18,000 in 12 more that killed six servers a second time.

**Test.** `tests/scheduler/test_mass_failure.py`, one of whose tests is expected to fail. `overloaded_servers_miss_deadline` is a matter of
chance, and exited with 0: none of 1,639 timed out. Two live checks of the promises had none of 1,752 and none of 1,350, where they had had 3 of 1,549 and 6 of 1,366.

**Cost.** Running streams with time to spare slow to a third or a half of their speed while their server recovers others (a server that really is slow may then be ejected later), and it refuses new
requests meanwhile. A hedged recovery holds memory on two pods, and counts as a failover.

**With four tenants.** A later live run had 4 misses in 1,263, three of them stalled for over 30 s. Their records show the same prefix of 6,000 tokens, which
takes 6 s to compute, granted to three servers within 13 s of the kill, and ready on none until 30 s after it. For 26 s the fleet took next to no new work, since recoveries
had every lane. The tenants matter because each cache domain has its own copy of a prefix to compute. Simulated so, about one accepted request in 1,000 missed,
nearly all with such a context. A server runs recoveries in the order in which they are needed, so a long one is overtaken until it has no time to spare. Five things made that worse, and are fixed:

1. A server that slowed its streams for recoveries was ejected for being slow, about seven times a run, and its cache went out of use. `Load` has one more field, and such a pod is allowed 0.15 s more for a step.
2. A recovery that was overtaken expired in its queue, with what had been computed for it. It now stays until it is needed.
3. A recovery got no plan at all if the pods' reports made it look too late, though a pod would have slowed its streams for it. It is now offered if it could be in time at best.
4. Long replies went before short ones that could not wait, since each token was allowed all of `tpot_ms`. It is now 70%.
5. Streams gave way only if they could end in time at 0.15 s a token. It is now 0.1 s. A tester of this found that where `tpot_ms` is 190, three healthy streams then
   gave away time that they needed, and missed. A stream now also keeps `tpot_ms` for each token, and 2 s. In that case, a true shortage, they complete and 5 of 8 recoveries miss, as before this list.

On 48 seeds that nothing was tuned on, with prefills 15% slower, streams that took over 35 s fell from 102 to 73. Misses did not measurably fall: 20 of 35,115 before, and 19 of 36,256 after.
Each of the five has a test in which it decides the outcome. The live run, repeated once with its seed, had no miss in 1,547.
`lanternfall sim --scale 0.025 --seed 11 --warmup 30 --seconds 30 --workload peak` gives the same figures as before.

What is left is a shortage. In the 20 s after the servers return, 93% of their time is busy. Of what they compute, about 40% is a second copy, for a hedge or on a server that
cannot fetch the first in time. Putting long recoveries first, queueing them sooner, or not hedging them gave more misses. Not letting them be overtaken, and packing streams on
fewer servers, made no clear difference. Only accepting less would be sure: no more contexts than could all be computed again within their deadlines, which would refuse much that nearly always ends in time.

**Two later misses,** among 4,696 accepted requests in three live runs, were alike. Each waited 13 to 15 s for its first token, lost its server, moved to another region, and lost that one to a partition that outlasted its deadline.
One then had 10.3 s for a prefill of over 6.2 s and 103 tokens. The other had 7.6 s for a prefill of over 6.6 s and the rest of its reply. The servers that had been killed were 3 s old, with empty caches, and neither request was granted one.
That is read from their records. The servers' queues were not recorded, so it is not shown that no order would have served them. Nothing was changed.

**After a starvation.** An independent tester of the core starved overloaded pods for about 30 s, among other faults. Of 355 accepted requests with 25 s to spare, 5 missed their deadlines.
They were not traced, the run was not repeated, and they have no test of their own. [A later fix](bug-new-stalls-were-waited-out-after-they-ended.md) shortens a wait after starvation, but is not shown to be their cure.

**A last attempt (K27).** [Putting last the recoveries that must miss](bug-short-recovery-is-overtaken.md) was the fix that was left. With deadlines cut to 30 s, ten simulated seeds had 5 misses of 9,752 before, and 9 of 9,866 after.
Further seeds, run for the same time with and without that order and the new backoff, had 14 and 15. So it makes no measurable difference. Of four misses that were traced, three had lost a pod and then their scheduler, and one a pod just after a prefill of 13 s.
Each had 250 tokens to make, on servers that were full of other recoveries. The capacity is gone, and the error is explicit.

**Live, with one tenant.** The script's runs were made one at a time, on two cores. One of 1,469 accepted streams missed before those changes, and one of 2,181 after, with none in the controls. Both had resumed, and had every token but no ending. That does not look like a shortage of pods, and was not traced.

**Known issue.** When most of an overloaded fleet is lost, a stream with a long context can still miss a deadline of under a minute (at 40 s with four tenants, 4 of 1,263 in one live run before the last fixes, and about 1 in 2,000 simulated), and a client that does not send its text back when it resumes may need time for its whole reply again. In one live run, 5 of 355 also missed after overloaded pods had been starved of CPU for about 30 s.

## The exact conditions of the limit

**When most of an overloaded fleet is lost, a stream with a long context can miss a deadline of under a minute.** About 1 in 2,000 did in simulation, at 40 s, and some also do when overloaded pods are starved of CPU. Allow a longer deadline, and send the text so far with a resume, so that the reply need not be made again. *Why:* The pods that are left cannot make every reply again in time.
